"""Combines the batches that single operators sign into receipts. Performs no I/O."""

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TypeAlias

from . import wire
from .codec import decode
from .errors import VerificationError
from .receipts import RECEIPT_FORMAT_VERSION, CommitteeHistory, verify_merkle_path
from .venue import OPERATOR_COUNT, QUORUM

# Both limits apply per operator, so that one operator's headers cannot displace the others'.
_MAX_HEADER_COUNT = 4096
_MAX_PENDING_BYTES = 64 << 20


@dataclass(frozen=True)
class CertifiedMarketUpdate:
    update: wire.MarketUpdate
    certificate: wire.SignedHeader


CertifiedLeaf: TypeAlias = wire.Receipt | CertifiedMarketUpdate


@dataclass
class _Vote:
    signature: wire.OperatorSignature
    leaves: list[wire.ProvenLeaf] = field(default_factory=list)
    byte_count: int = 0


@dataclass
class _CertifiedHeader:
    certificate: wire.SignedHeader
    signing_epoch: int
    seen_leaf_indexes: set[int] = field(default_factory=set)


class Certifier:
    def __init__(self, committees: CommitteeHistory) -> None:
        self._committees = committees
        self._votes = [OrderedDict[wire.Header, _Vote]() for _ in range(OPERATOR_COUNT)]
        self._pending_byte_counts = [0] * OPERATOR_COUNT
        self._certified = OrderedDict[wire.Header, _CertifiedHeader]()
        self._retired_headers = [set[wire.Header]() for _ in range(OPERATOR_COUNT)]

    def discard_votes(self, operator: int) -> None:
        """Drops the votes of a replaced operator, which cannot join its successors' quorum."""
        self._votes[operator].clear()
        self._pending_byte_counts[operator] = 0

    def add_batch(
        self, operator: int, batch: wire.ProvenLeaves, byte_count: int
    ) -> list[CertifiedLeaf]:
        """Records `operator`'s batch and returns the leaves that became final."""
        header = batch.header.header
        if certified := self._certified.get(header):
            return self._verify_leaves(certified, batch.leaves)
        self._add_vote(operator, batch, byte_count)
        signers = [index for index, votes in enumerate(self._votes) if header in votes]
        if len(signers) < QUORUM:
            return []
        quorum = [self._remove_vote(signer, header) for signer in signers]
        certificate = wire.SignedHeader(header, tuple(vote.signature for vote in quorum))
        self._certified[header] = _CertifiedHeader(certificate, self._committees.epoch)
        if len(self._certified) > _MAX_HEADER_COUNT:
            self._certified.popitem(last=False)
        leaves = (leaf for vote in quorum for leaf in vote.leaves)
        return self._verify_leaves(self._certified[header], leaves)

    def verify_batch(self, operator: int, batch: wire.ProvenLeaves) -> list[CertifiedLeaf]:
        """Returns the leaves in a batch of a lookup reply, which carries its own quorum.

        Leaked keys can forge a retired committee's quorum, so its header needs a second operator.
        """
        header, epoch = batch.header.header, self._committees.find_signing_epoch(batch.header)
        if self._committees.is_retired(header.epoch):
            if len(self._retired_headers[operator]) == _MAX_HEADER_COUNT:
                self._retired_headers[operator].clear()
            self._retired_headers[operator].add(header)
            if sum(header in headers for headers in self._retired_headers) == 1:
                return []
        return self._verify_leaves(_CertifiedHeader(batch.header, epoch), batch.leaves)

    def _add_vote(self, operator: int, batch: wire.ProvenLeaves, byte_count: int) -> None:
        header, votes = batch.header.header, self._votes[operator]
        if (vote := votes.get(header)) is None:
            signatures = [entry for entry in batch.header.signatures if entry.operator == operator]
            if not signatures:
                raise VerificationError(f"batch {header.height} lacks its sender's signature")
            self._committees.verify_header_signature(header, signatures[0])
            vote = votes[header] = _Vote(signatures[0])
        vote.leaves.extend(batch.leaves)
        vote.byte_count += byte_count
        self._pending_byte_counts[operator] += byte_count
        while (
            len(votes) > _MAX_HEADER_COUNT
            or self._pending_byte_counts[operator] > _MAX_PENDING_BYTES
        ):
            self._remove_vote(operator, next(iter(votes)))

    def _remove_vote(self, operator: int, header: wire.Header) -> _Vote:
        vote = self._votes[operator].pop(header)
        self._pending_byte_counts[operator] -= vote.byte_count
        return vote

    def _verify_leaves(
        self, certified: _CertifiedHeader, leaves: Iterable[wire.ProvenLeaf]
    ) -> list[CertifiedLeaf]:
        certificate, seen_indexes = certified.certificate, certified.seen_leaf_indexes
        changes = self._committees.changes[: certified.signing_epoch]
        verified: list[CertifiedLeaf] = []
        for proven in leaves:
            proof = proven.proof
            if proof.leaf_index in seen_indexes:
                continue
            try:
                verify_merkle_path(proven.bytes, proof, certificate.header.outcomes_root)
            except VerificationError:
                continue  # An honest signer sends the valid leaf.
            seen_indexes.add(proof.leaf_index)
            if isinstance(leaf := decode(proven.bytes, wire.Leaf), wire.LeafAccount):
                verified.append(
                    wire.Receipt(RECEIPT_FORMAT_VERSION, leaf.value, proof, certificate, changes)
                )
            else:
                verified.append(CertifiedMarketUpdate(leaf.value, certificate))
        return verified
