"""Domain-separated hashes and signatures, and private keys."""

import tomllib
from enum import IntEnum
from os import PathLike
from pathlib import Path
from typing import Self

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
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


class SigningKey:
    """An account's Ed25519 owner key or API key."""

    def __init__(self, secret_seed: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(secret_seed)
        self.public_key = self._private_key.public_key().public_bytes_raw()

    @classmethod
    def from_file(cls, path: str | PathLike[str]) -> Self:
        """Loads a key file written by `qcx keygen`."""
        try:
            content = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
            if not isinstance(content.get("secret_seed"), str):
                raise ValueError("expected a hexadecimal string named secret_seed")
            key = cls(bytes.fromhex(content["secret_seed"]))
            if str(content.get("public_key")).lower() != key.public_key.hex():
                raise ValueError("public_key does not match secret_seed")
        except ValueError as error:
            raise ValueError(f"invalid key file {path}: {error}") from None
        return key

    def sign_message(self, message: bytes) -> bytes:
        return self._private_key.sign(message)
