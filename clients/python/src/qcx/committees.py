"""The receipt verifier's committee changes and quorums."""

from collections.abc import Sequence

from . import wire
from .crypto import Domain, encode_statement, has_small_order, is_valid_signature
from .errors import VerificationError

QUORUM = 3


class CommitteeHistory:
    """The latest operators, derived from those of the genesis through verified `changes`."""

    def __init__(
        self,
        cluster_id: bytes,
        genesis_operators: Sequence[wire.Operator],
        changes: Sequence[wire.CertifiedCommitteeChange],
    ) -> None:
        self.cluster_id = cluster_id
        self.operators = list(genesis_operators)
        self.changes: list[wire.CertifiedCommitteeChange] = []
        for change in changes:
            self._apply_change(change)

    @property
    def epoch(self) -> int:
        return len(self.changes)

    def _apply_change(self, certified: wire.CertifiedCommitteeChange) -> None:
        change, operators = certified.change, self.operators
        if change.epoch != self.epoch + 1:
            raise VerificationError(
                f"committee change has epoch {change.epoch}, expected {self.epoch + 1}"
            )
        new_keys = {change.operator.signing_key, change.operator.tls_key}
        if any(new_keys & {operator.signing_key, operator.tls_key} for operator in operators):
            raise VerificationError(f"committee change {change.epoch} reuses an operator's key")
        if any(map(has_small_order, new_keys)):
            raise VerificationError(f"committee change {change.epoch} has a key of small order")
        if operators[change.seat].sealing_key and not change.operator.sealing_key:
            raise VerificationError(f"committee change {change.epoch} has no sealing_key")
        self._verify_quorum(Domain.COMMITTEE_CHANGE, change, certified.signatures)
        operators[change.seat] = change.operator
        self.changes.append(certified)

    def verify_certificate(self, certificate: wire.SignedHeader) -> None:
        """Requires a quorum of the latest operators."""
        self._verify_quorum(Domain.HEADER, certificate.header, certificate.signatures)

    def _verify_quorum(
        self, domain: Domain, statement: object, signatures: Sequence[wire.OperatorSignature]
    ) -> None:
        _check_quorum_size(signatures)
        message = encode_statement(domain, self.cluster_id, statement)
        for entry in signatures:
            key = self.operators[entry.operator].signing_key
            if not is_valid_signature(key, message, entry.signature):
                raise VerificationError(
                    f"invalid signature of operator {entry.operator} "
                    f"over {type(statement).__name__}"
                )


def _check_quorum_size(signatures: Sequence[wire.OperatorSignature]) -> None:
    signers = {signature.operator for signature in signatures}
    if len(signers) != len(signatures):
        raise VerificationError("an operator appears twice among the signatures")
    if len(signers) < QUORUM:
        raise VerificationError(f"{len(signers)} signatures, but a quorum needs {QUORUM}")
