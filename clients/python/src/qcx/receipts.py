"""Offline verification of receipts: Merkle paths, committee changes and quorums."""

import json
from collections.abc import Sequence
from contextlib import suppress
from operator import eq
from os import PathLike
from pathlib import Path

from . import wire
from .codec import encode
from .crypto import Domain, compute_hash, encode_statement, has_small_order, is_valid_signature
from .errors import VerificationError
from .text import from_text, to_text
from .venue import QUORUM, Venue

RECEIPT_FORMAT_VERSION = 1
_MAX_SIBLING_COUNT = 32


class CommitteeHistory:
    """The operators of each epoch, derived from the genesis through verified changes."""

    def __init__(self, venue: Venue) -> None:
        self.cluster_id = venue.cluster_id
        self.changes: tuple[wire.CertifiedCommitteeChange, ...] = ()
        self._committees = [list(venue.genesis.operators)]

    @property
    def epoch(self) -> int:
        return len(self.changes)

    @property
    def operators(self) -> Sequence[wire.Operator]:
        """The operators of the latest known epoch."""
        return self._committees[-1]

    def check_epoch(self, epoch: int) -> None:
        if epoch > self.epoch:
            raise VerificationError(f"epoch {epoch} is above the latest known epoch {self.epoch}")

    def is_retired(self, epoch: int) -> bool:
        """Whether two seats differ between the latest committee and one from `epoch` on."""
        return any(
            sum(map(eq, operators, self.operators)) < QUORUM
            for operators in self._committees[epoch:]
        )

    def apply_change(self, certified: wire.CertifiedCommitteeChange) -> None:
        change, operators = certified.change, list(self.operators)
        if change.epoch != self.epoch + 1:
            raise VerificationError(
                f"committee change has epoch {change.epoch}, expected {self.epoch + 1}"
            )
        new_keys = {change.operator.signing_key, change.operator.tls_key}
        if any(new_keys & {operator.signing_key, operator.tls_key} for operator in operators):
            raise VerificationError(f"committee change {change.epoch} reuses an operator's key")
        if any(map(has_small_order, new_keys)):
            raise VerificationError(f"committee change {change.epoch} has a key of small order")
        _check_quorum_size(certified.signatures)
        self._verify_signatures(self.epoch, Domain.COMMITTEE_CHANGE, change, certified.signatures)
        operators[change.seat] = change.operator
        self._committees.append(operators)
        self.changes += (certified,)

    def verify_certificate(self, certificate: wire.SignedHeader, epoch: int) -> None:
        """Requires a quorum of the operators of `epoch`."""
        _check_quorum_size(certificate.signatures)
        self._verify_signatures(epoch, Domain.HEADER, certificate.header, certificate.signatures)

    def find_signing_epoch(self, certificate: wire.SignedHeader) -> int:
        """Returns the first epoch, from the header's on, under which `certificate` verifies."""
        self.check_epoch(certificate.header.epoch)
        for epoch in range(certificate.header.epoch, self.epoch):
            with suppress(VerificationError):
                self.verify_certificate(certificate, epoch)
                return epoch
        self.verify_certificate(certificate, self.epoch)
        return self.epoch

    def verify_header_signature(
        self, header: wire.Header, signature: wire.OperatorSignature
    ) -> None:
        self.check_epoch(header.epoch)
        self._verify_signatures(self.epoch, Domain.HEADER, header, [signature])

    def _verify_signatures(
        self,
        epoch: int,
        domain: Domain,
        statement: object,
        signatures: Sequence[wire.OperatorSignature],
    ) -> None:
        message = encode_statement(domain, self.cluster_id, statement)
        for entry in signatures:
            key = self._committees[epoch][entry.operator].signing_key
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


def verify_merkle_path(leaf: bytes, proof: wire.MerkleProof, root: bytes) -> None:
    sibling_count = len(proof.siblings)
    if sibling_count > _MAX_SIBLING_COUNT:
        raise VerificationError(f"proof has {sibling_count} siblings, above {_MAX_SIBLING_COUNT}")
    if proof.leaf_index >> sibling_count:
        raise VerificationError(f"leaf_index {proof.leaf_index} is not below 2^{sibling_count}")
    digest = compute_hash(b"qcx/1/merkle-leaf", leaf)
    for level, sibling in enumerate(proof.siblings):
        children = sibling + digest if proof.leaf_index >> level & 1 else digest + sibling
        digest = compute_hash(b"qcx/1/merkle-node", children)
    if digest != root:
        raise VerificationError("the Merkle path does not lead to the header's outcomes_root")


def verify_receipt(venue: Venue, receipt: wire.Receipt) -> wire.AccountUpdate:
    """Returns the update that `receipt` proves final, or raises `VerificationError`."""
    if receipt.format_version != RECEIPT_FORMAT_VERSION:
        raise VerificationError(
            f"format_version is {receipt.format_version}, expected {RECEIPT_FORMAT_VERSION}"
        )
    try:
        encode(receipt)  # Checks the ranges and lengths in a receipt that the caller constructed.
    except ValueError as error:
        raise VerificationError(f"malformed receipt: {error}") from None
    header = receipt.certificate.header
    leaf = encode(wire.LeafAccount(receipt.update), wire.Leaf)
    verify_merkle_path(leaf, receipt.proof, header.outcomes_root)
    committees = CommitteeHistory(venue)
    for change in receipt.committee_changes:
        committees.apply_change(change)
    if header.epoch > committees.epoch:
        raise VerificationError(
            f"header has epoch {header.epoch}, but committee_changes end at {committees.epoch}"
        )
    committees.verify_certificate(receipt.certificate, committees.epoch)
    return receipt.update


def load_receipt(path: str | PathLike[str]) -> wire.Receipt:
    """Parses a JSON receipt, such as one from `qcx order --receipt`, without verifying it."""
    try:
        receipt: wire.Receipt = from_text(json.loads(Path(path).read_bytes()), wire.Receipt)
    except (ValueError, RecursionError) as error:
        raise VerificationError(f"malformed receipt {path}: {error}") from None
    return receipt


def save_receipt(receipt: wire.Receipt, path: str | PathLike[str]) -> None:
    """Writes JSON that `qcx verify` accepts. Raises `FileExistsError` if `path` exists."""
    with Path(path).open("x", encoding="utf-8") as file:
        json.dump(to_text(receipt), file, indent=2)
