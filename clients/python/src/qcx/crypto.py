"""The hashes and the signature rule of the receipt verifier."""

from enum import IntEnum

from blake3 import blake3
from ed25519_zebra import ed_verify  # type: ignore[import-untyped]

from .codec import encode


class Domain(IntEnum):
    REQUEST = 1
    APPROVAL = 2
    LOGIN = 3
    HEADER = 4
    READ_ANSWER = 5
    COMMITTEE_CHANGE = 6


def compute_hash(label: bytes, data: bytes) -> bytes:
    return blake3(data, key=label.ljust(32, b"\0")).digest()


def encode_statement(domain: Domain, cluster_id: bytes, statement: object) -> bytes:
    """Returns the bytes that a signature over `statement` covers."""
    return b"\x25qcx1" + bytes([domain]) + cluster_id + encode(statement)


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Applies the ZIP-215 rule. OpenSSL and libsodium would reject some final receipts."""
    return bool(ed_verify(signature, message, public_key))


def has_small_order(public_key: bytes) -> bool:
    """Only such a key accepts the signature whose R is the identity and whose s is 0."""
    return is_valid_signature(public_key, b"", b"\x01" + bytes(63))
