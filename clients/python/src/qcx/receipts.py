"""Offline verification of receipts. It shares no code with the Rust implementation."""

import json
from os import PathLike
from pathlib import Path

from . import wire
from .codec import encode
from .committees import CommitteeHistory
from .crypto import compute_hash
from .errors import RetiredSignersError, VerificationError
from .text import from_text, to_text
from .venue import Venue

RECEIPT_FORMAT_VERSION = 1
_MAX_SIBLING_COUNT = 32
_MIN_CURRENT_SIGNER_COUNT = 2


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


def _encode_leaf(update: wire.AccountUpdate) -> bytes:
    if update.time is not None:
        return encode(wire.LeafAccount(update), wire.Leaf)
    untimed = wire.UntimedAccountUpdate(
        update.shard, update.account, update.feed_index, update.records
    )
    return encode(wire.LeafUntimedAccount(untimed), wire.Leaf)


def verify_receipt(
    venue: Venue, receipt: wire.Receipt, *, allow_retired_signers: bool = False
) -> wire.AccountUpdate:
    """Returns the update that `receipt` proves final, or raises `VerificationError`.

    Retired keys can forge a receipt. So fewer than two signers in the latest committee of `venue`
    raise `RetiredSignersError`, unless `allow_retired_signers` is set.
    """
    if receipt.format_version != RECEIPT_FORMAT_VERSION:
        raise VerificationError(
            f"format_version is {receipt.format_version}, expected {RECEIPT_FORMAT_VERSION}"
        )
    try:
        encode(receipt)  # Checks the ranges and lengths in a receipt that the caller constructed.
    except ValueError as error:
        raise VerificationError(f"malformed receipt: {error}") from None
    header = receipt.certificate.header
    verify_merkle_path(_encode_leaf(receipt.update), receipt.proof, header.outcomes_root)
    committees = CommitteeHistory(
        venue.cluster_id, venue.genesis.operators, receipt.committee_changes
    )
    for known, claimed in zip(venue.committees.changes, committees.changes, strict=False):
        if known.change != claimed.change:
            raise VerificationError(
                f"committee.toml has a different change for epoch {known.change.epoch}"
            )
    if header.epoch > committees.epoch:
        raise VerificationError(
            f"header has epoch {header.epoch}, but committee_changes end at {committees.epoch}"
        )
    committees.verify_certificate(receipt.certificate)
    latest = venue.committees if venue.committees.epoch > committees.epoch else committees
    current_count = sum(
        committees.operators[entry.operator] == latest.operators[entry.operator]
        for entry in receipt.certificate.signatures
    )
    if current_count < _MIN_CURRENT_SIGNER_COUNT and not allow_retired_signers:
        raise RetiredSignersError(
            f"the committee of epoch {latest.epoch} has {current_count} of the receipt's signers, "
            f"expected at least {_MIN_CURRENT_SIGNER_COUNT}; retired keys may have forged it"
        )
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
