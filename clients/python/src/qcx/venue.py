"""The files that describe a venue: its genesis, its committee changes and its topology."""

import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from . import wire
from .codec import U64, OperatorId, PublicKey, encode
from .committees import CommitteeHistory
from .crypto import compute_hash
from .errors import VerificationError
from .text import from_text


@dataclass(frozen=True)
class _CommitteeFile:
    changes: tuple[wire.CertifiedCommitteeChange, ...]


class Venue:
    """The trusted genesis, and the known committee changes, which are verified against it."""

    def __init__(
        self,
        genesis: wire.Genesis,
        committee_changes: Sequence[wire.CertifiedCommitteeChange] = (),
        dynamic_bands: wire.InitialBands | None = None,
    ) -> None:
        if genesis.format_version not in range(1, 7):
            raise ValueError(f"format_version is {genesis.format_version}, expected 1 to 6")
        self.genesis = genesis
        suffix = b"" if dynamic_bands is None else b"\x01" + encode(dynamic_bands)
        self.encoded_genesis = encode(genesis) + suffix
        self.cluster_id = compute_hash(b"qcx/1/genesis", self.encoded_genesis)
        self.committees = CommitteeHistory(self.cluster_id, genesis.operators, committee_changes)

    @classmethod
    def from_file(cls, path: str | PathLike[str]) -> Self:
        """Loads `genesis.toml`, and the `committee.toml` in its directory if there is one."""
        try:
            content = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
            bands = from_text(content.pop("dynamic_bands", None), wire.InitialBands | None)
            venue = cls(from_text(content, wire.Genesis), (), bands)
        except ValueError as error:
            raise ValueError(f"invalid genesis file {path}: {error}") from None
        committee_path = Path(path).with_name("committee.toml")
        try:
            content = tomllib.loads(committee_path.read_text(encoding="utf-8-sig"))
            return cls(venue.genesis, from_text(content, _CommitteeFile).changes, bands)
        except FileNotFoundError:
            return venue
        except (ValueError, VerificationError) as error:
            raise ValueError(f"invalid committee file {committee_path}: {error}") from None


@dataclass(frozen=True)
class FollowerAddress:
    """A node without a seat, from which a client takes market data and history."""

    groups: tuple[wire.GroupId, ...]
    client_address: str
    tls_key: PublicKey


@dataclass(frozen=True)
class Topology:
    """Maps each `(group, operator)` to the `(host, port)` of its node."""

    addresses: Mapping[tuple[int, int], tuple[str, int]]
    followers: tuple[FollowerAddress, ...] = ()
    version: int = 0
    """A client follows a topology of a higher version that two operators serve."""
    added_groups: Mapping[int, tuple[int, ...]] = field(default_factory=dict)
    """The shards of each group that was added to the genesis."""

    @classmethod
    def from_file(cls, path: str | PathLike[str]) -> Self:
        """Loads `topology.toml`."""
        addresses = {}
        try:
            tables = tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
            followers = from_text(tables.get("followers", []), tuple[FollowerAddress, ...])
            version = from_text(tables.get("version", 0), U64)
            added_groups = {
                from_text(added["group"], wire.GroupId): from_text(
                    added["shards"], tuple[wire.ShardId, ...]
                )
                for added in tables.get("added_groups", [])
            }
            for node in tables["nodes"]:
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
        return cls(addresses, followers, version, added_groups)
