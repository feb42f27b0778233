"""What a client shares with its accounts and feeds. Decodes the results and errors of Rust."""

import asyncio
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from datetime import timedelta
from functools import lru_cache
from typing import TYPE_CHECKING, TypeVar

from . import _native, wire
from ._bridge import Bridge, Call, ExecutionLocation
from ._call_order import CallQueue
from ._catalog import Catalog
from .codec import decode, encode
from .errors import (
    NumberBelowFloorError,
    PairReplacedError,
    PrunedError,
    QcxError,
    StaleFeedCursorError,
    UnauthorizedError,
    UnavailableError,
    UnknownOutcomeError,
)
from .results import Execution, Market
from .venue import Topology, Venue

if TYPE_CHECKING:
    from ._native import _Topology

_LOGGER = logging.getLogger("qcx")
_CONNECTION_CHECK_INTERVAL_SECONDS = 1
# Lets a read's own timeout, whose error has more detail, fire first.
_TIMEOUT_MARGIN_SECONDS = 0.1
_MAX_TIMEOUT_SECONDS = 10**9  # Stands for `math.inf`.

_Result = TypeVar("_Result")


class Session:
    def __init__(self, venue: Venue, topology: Topology, timeout: float) -> None:
        self._timeout = min(timeout, _MAX_TIMEOUT_SECONDS)
        client = _native.Client(
            genesis=venue.encoded_genesis,
            committee_changes=encode(
                venue.committees.changes, tuple[wire.CertifiedCommitteeChange, ...]
            ),
            topology=convert_topology(topology),
            timeout=timedelta(seconds=self._timeout),
            seed=secrets.randbits(64),
        )
        self.bridge = Bridge(client)
        self.catalog = Catalog(client.get_directory(), self._read_directory)
        # Identifies each account's latest call that takes part in call order.
        self.latest_calls: dict[int, object] = {}
        self._call_queue = CallQueue(self.catalog, self._timeout)
        self._logging_task: asyncio.Task[None] | None = None

    async def close(self) -> None:
        if self._logging_task:
            self._logging_task.cancel()
        await self.bridge.close()

    def start_timeout(self) -> Callable[[], float]:
        """Returns a function that gives the seconds left of a timeout that starts now."""
        deadline = time.monotonic() + self._timeout
        return lambda: max(0, deadline - time.monotonic())

    @asynccontextmanager
    async def limit_reads(self, pair: str, timeout: float | None = None) -> AsyncIterator[None]:
        """Makes the reads of one call share the timeout. They must have no effect."""
        timeout = self._timeout if timeout is None else timeout
        try:
            async with asyncio.timeout(timeout + _TIMEOUT_MARGIN_SECONDS):
                yield
        except TimeoutError:
            error = _native.NativeError("unavailable", "no answer arrived within the timeout")
            raise await self.convert_error(error, f"pair {pair}") from None

    async def run_with_market(
        self, pair: str, callback: Callable[[Market], _Result], account_id: int | None = None
    ) -> _Result:
        """See `CallQueue.run_with_market`."""
        try:
            return await self._call_queue.run_with_market(pair, callback, account_id)
        except _native.NativeError as error:
            raise await self.convert_error(error, f"pair {pair}") from None

    async def find_shard(self, pair: str) -> int:
        """A name never changes its shard, so a resolved name needs no read."""
        market = self.catalog.get_known_market(pair)
        if market:
            return market.shard
        return await self.run_with_market(pair, lambda market: market.shard)

    async def read_market(self, pair: str) -> Market:
        await self.catalog.load_shard(await self.find_shard(pair))
        return await self.run_with_market(pair, lambda market: market)

    async def complete_call(self, call: Call[_Result], subject: str) -> _Result:
        """Returns the call's output. `subject` names its shard and its account in an error."""
        if not self._logging_task or self._logging_task.done():
            self._logging_task = asyncio.create_task(self._log_connection_failures())
        try:
            return await self.bridge.wait_for_output(call)
        except _native.NativeError as error:
            raise await self.convert_error(error, subject, call.number) from None

    async def convert_error(
        self, error: _native.NativeError, subject: str, number: int | None = None
    ) -> QcxError:
        kind, cause = error.args
        details = [subject]
        if kind in ("unknown", "unavailable"):
            details += await self._list_connection_failures()
        message = f"{cause} ({'; '.join(details)})"
        if kind == "unknown" and number is not None:
            return UnknownOutcomeError(number, message)
        error_types: dict[str, type[QcxError]] = {
            "below_floor": NumberBelowFloorError,
            "pair_replaced": PairReplacedError,
            "pruned": PrunedError,
            "stale_cursor": StaleFeedCursorError,
            "unauthorized": UnauthorizedError,
            "unavailable": UnavailableError,
        }
        return error_types.get(kind, QcxError)(message)

    async def convert_execution(self, location: ExecutionLocation) -> Execution:
        update, record_index = location
        return await self.catalog.convert_execution(_decode_receipt(update), record_index)

    async def read_state(self, shard: int, query: wire.Query, expected: type[_Result]) -> _Result:
        call = self.bridge.start_call(
            self.bridge.client.start_read(shard, encode(query, wire.Query))
        )
        account = f"account {query.account}, " if isinstance(query, wire.QueryAccount) else ""
        result = decode(await self.complete_call(call, f"{account}shard {shard}"), wire.QueryResult)
        if not isinstance(result, expected):
            raise QcxError(f"shard {shard} answered {query} with {result}")
        return result

    async def _read_directory(self, target: int | str) -> _native.Directory:
        """Reads the listings of a shard, or those that resolve a pair's name."""
        client = self.bridge.client
        if isinstance(target, str):
            token, subject = client.start_pair_search(target), f"pair {target}"
        else:
            token, subject = client.start_listing_read(target), f"shard {target}"
        await self.complete_call(self.bridge.start_call(token), subject)
        # Concurrent reads can complete in any order, so only the current directory has them all.
        return client.get_directory()

    async def _list_connection_failures(self) -> list[str]:
        try:
            call = self.bridge.start_call(self.bridge.client.start_connection_check())
            return await self.bridge.wait_for_output(call)
        except (QcxError, _native.NativeError):  # The client is closed.
            return []

    async def _log_connection_failures(self) -> None:
        logged_failures: set[str] = set()
        while not self.bridge.is_closed:
            await asyncio.sleep(_CONNECTION_CHECK_INTERVAL_SECONDS)
            if _LOGGER.isEnabledFor(logging.INFO):
                failures = set(await self._list_connection_failures())
                for failure in sorted(failures - logged_failures):
                    _LOGGER.info("no connection to %s", failure)
                logged_failures = failures


@lru_cache(maxsize=64)
def _decode_receipt(update: _native.Update) -> wire.Receipt:
    """The executions of one request share a receipt."""
    receipt: wire.Receipt = decode(update.encode_receipt(), wire.Receipt)
    return receipt


def convert_topology(topology: Topology) -> "_Topology":
    """Returns the version, the nodes, the added groups and the followers."""
    groups_by_node = defaultdict[tuple[int, str], list[int]](list)
    for (group, operator), (host, port) in topology.addresses.items():
        address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        groups_by_node[operator, address].append(group)
    nodes = [(operator, groups, address) for (operator, address), groups in groups_by_node.items()]
    added_groups = [(group, list(shards)) for group, shards in topology.added_groups.items()]
    followers = [
        (list(follower.groups), follower.client_address, follower.tls_key)
        for follower in topology.followers
    ]
    return topology.version, nodes, added_groups, followers
