"""The state that a client shares with its accounts and feeds: groups, listings and tasks."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from . import wire
from ._catalog import Catalog
from ._group import Group
from .errors import QcxError, UnauthorizedError, UnavailableError
from .venue import OPERATOR_COUNT, Topology, Venue

MAX_ROW_COUNT = 10_000
"""The most rows that one read returns."""

_Result = TypeVar("_Result")


class Session:
    def __init__(self, venue: Venue, topology: Topology, timeout: float) -> None:
        self.venue = venue
        self.topology = topology
        self.timeout = timeout
        self.last_number = 0
        self.catalog = Catalog(venue.genesis, self.read_markets)
        self._groups: dict[int, Group] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    def check_open(self) -> None:
        if self._is_closed:
            raise QcxError("the client is closed")

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Starts a task that `close` cancels."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def get_group(self, shard: int) -> Group:
        """Returns the group of `shard`, and starts its connections on first use."""
        self.check_open()
        group_id = self.venue.genesis.shard_groups[shard]
        if group_id not in self._groups:
            group = self._groups[group_id] = Group(group_id, self.venue, lambda: self.topology)
            for operator in range(OPERATOR_COUNT):
                self.start_task(group.maintain_connection(operator))
        return self._groups[group_id]

    async def read_state(self, shard: int, query: wire.Query, expected: type[_Result]) -> _Result:
        group = self.get_group(shard)
        try:
            async with asyncio.timeout(self.timeout):
                result = await group.read_state(shard, query)
        except TimeoutError:
            raise UnavailableError(
                f"no verified answer from shard {shard} within {self.timeout} s "
                f"({group.describe_connections()})"
            ) from None
        if isinstance(result.value, expected):
            return result.value
        if result.value is wire.QueryError.UNAUTHORIZED and isinstance(query, wire.QueryAccount):
            raise UnauthorizedError(
                f"account {query.account} is not registered in shard {shard}, "
                f"or key {query.key.hex()} may not read it"
            )
        raise QcxError(f"shard {shard} answered {query} with {result.value}")

    async def read_markets(self, shard: int) -> wire.ShardMarkets:
        return (await self.read_state(shard, wire.QueryMarkets(), wire.QueryResultMarkets)).value
