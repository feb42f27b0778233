"""The two files that describe a venue: the trusted genesis and the untrusted topology."""

import tomllib
from collections.abc import Mapping
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from . import wire
from .codec import OperatorId, encode
from .crypto import compute_hash
from .text import from_text

OPERATOR_COUNT = 4
QUORUM = 3


class Venue:
    """A genesis and its cluster ID: all that a client or a verifier trusts."""

    def __init__(self, genesis: wire.Genesis) -> None:
        if genesis.format_version != 1:
            raise ValueError(f"format_version is {genesis.format_version}, expected 1")
        self.genesis = genesis
        self.cluster_id = compute_hash(b"qcx/1/genesis", encode(genesis))

    @classmethod
    def from_file(cls, path: str | PathLike[str]) -> Self:
        """Loads `genesis.toml`."""
        try:
            content = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
            return cls(from_text(content, wire.Genesis))
        except ValueError as error:
            raise ValueError(f"invalid genesis file {path}: {error}") from None


@dataclass(frozen=True)
class Topology:
    """Maps each `(group, operator)` to the `(host, port)` of its node."""

    addresses: Mapping[tuple[int, int], tuple[str, int]]

    @classmethod
    def from_file(cls, path: str | PathLike[str]) -> Self:
        """Loads `topology.toml`."""
        addresses = {}
        try:
            for node in tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))["nodes"]:
                operator = from_text(node["operator"], OperatorId)
                address = urlsplit(f"//{node['client_address']}")
                if not address.hostname or not address.port:
                    raise ValueError(f"client_address {address.netloc!r} is not HOST:PORT")
                for group in from_text(node["groups"], tuple[wire.GroupId, ...]):
                    addresses[group, operator] = (address.hostname, address.port)
        except KeyError as error:
            raise ValueError(f"invalid topology file {path}: missing field {error}") from None
        except (TypeError, ValueError) as error:
            raise ValueError(f"invalid topology file {path}: {error}") from None
        return cls(addresses)
