"""Holds calls until the listing of their pair has been read, and releases them in call order."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

from ._catalog import Catalog
from ._native import NativeError
from .errors import QcxError
from .results import Market

_LOGGER = logging.getLogger("qcx")
# A pair trades without the other shards, so they get only this long to answer.
_SEARCH_TIMEOUT_SECONDS = 1

_Result = TypeVar("_Result")


@dataclass(slots=True, eq=False)
class _Waiter:
    pair: str
    # `None` for a call that takes no part in call order.
    account_id: int | None
    callback: Callable[[Market], Any]
    future: asyncio.Future[Any]
    # Reads from this index on start after the call.
    first_read_index: int


class Resolver:
    """No call passes an earlier one of its account and shard.

    While a call waits, either its shard has a pending read, which holds all of the shard's calls,
    or a search holds the calls of its account in that shard.
    """

    def __init__(self, catalog: Catalog, shard_count: int, timeout: float) -> None:
        self._catalog = catalog
        self._shards = range(shard_count)
        self._timeout = timeout
        self._waiters: dict[_Waiter, None] = {}  # An ordered set.
        self._reads: dict[int, asyncio.Task[None]] = {}
        self._read_count = 0
        # By shard, the search of the other shards for second listings of its names.
        self._searches: dict[int, asyncio.Task[None]] = {}
        # The account and the shard of each call that waits for a search.
        self._held_origins: set[tuple[int, int]] = set()
        # The index and the error of each shard's latest completed read.
        self._read_indexes = [-1] * shard_count
        self._read_errors: list[BaseException | None] = [None] * shard_count

    async def run_with_market(
        self, pair: str, callback: Callable[[Market], _Result], account_id: int | None = None
    ) -> _Result:
        """Runs the callbacks of one `account_id` and shard in call order.

        A `ValueError` from `callback` may be due to an outdated listing, so it is raised only
        after a new read.
        """
        market = self._catalog.get_current_market(pair)
        if (
            market
            and not self._is_held(account_id, market)
            and pair in self._catalog.resolved_names
        ):
            with suppress(ValueError):
                return callback(market)
        loop = asyncio.get_running_loop()
        future: asyncio.Future[_Result] = loop.create_future()
        waiter = _Waiter(pair, account_id, callback, future, self._read_count)
        self._waiters[waiter] = None
        timer = loop.call_later(self._timeout, _time_out_waiter, waiter)
        self._update_waiter(waiter)
        try:
            return await future
        finally:
            timer.cancel()
            del self._waiters[waiter]

    def _is_held(self, account_id: int | None, market: Market) -> bool:
        return market.shard in self._reads or (account_id, market.shard) in self._held_origins

    def _update_waiter(self, waiter: _Waiter) -> None:
        """Completes `waiter`, or starts the reads or the search that it needs."""
        error: BaseException = ValueError(
            f"pair {waiter.pair!r} is not listed; names are case-sensitive"
        )
        market = self._catalog.get_known_market(waiter.pair)
        shards = [market.shard] if market else self._shards
        unread = [shard for shard in shards if self._read_indexes[shard] < waiter.first_read_index]
        read_error = next(filter(None, (self._read_errors[shard] for shard in shards)), None)
        is_current = self._catalog.get_current_market(waiter.pair) or not (unread or read_error)
        if self._catalog.is_ambiguous(waiter.pair):
            error = ValueError(f"pair {waiter.pair!r} is listed in several shards")
        elif market and is_current and waiter.pair not in self._catalog.resolved_names:
            if waiter.account_id is not None:
                self._held_origins.add((waiter.account_id, market.shard))
            self._start_search(market.shard)
            return
        elif market and is_current and not self._is_held(waiter.account_id, market):
            try:
                waiter.future.set_result(waiter.callback(market))
                return
            except Exception as callback_error:
                error = callback_error
        elif market and (is_current or market.shard in self._reads):
            return
        if not unread:
            waiter.future.set_exception(read_error or error)
        for shard in unread:
            self._start_read(shard)

    def _start_read(self, shard: int) -> None:
        if shard not in self._reads:
            read = self._reads[shard] = asyncio.create_task(self._catalog.load_shard(shard))
            read.add_done_callback(partial(self._on_read_done, shard, self._read_count))
            self._read_count += 1

    def _start_search(self, shard: int) -> None:
        if shard not in self._searches:
            search = self._searches[shard] = asyncio.create_task(self._search_names(shard))
            search.add_done_callback(partial(self._on_search_done, shard))

    async def _search_names(self, shard: int) -> None:
        """Searches the other shards for the names in `shard` that calls wait for."""
        names = {waiter.pair for waiter in self._list_waiters(shard)}
        others = (other for other in self._shards if other != shard)
        await asyncio.gather(*map(self._search_shard, others))
        self._catalog.resolved_names |= names

    def _list_waiters(self, shard: int) -> list[_Waiter]:
        return [
            waiter
            for waiter in self._waiters
            if (market := self._catalog.get_known_market(waiter.pair)) and market.shard == shard
        ]

    async def _search_shard(self, shard: int) -> None:
        try:
            async with asyncio.timeout(min(_SEARCH_TIMEOUT_SECONDS, self._timeout / 2)):
                await self._catalog.load_shard(shard)
        except (TimeoutError, QcxError):
            _LOGGER.warning("cannot check shard %d for a second listing of a pair name", shard)

    def _on_read_done(self, shard: int, read_index: int, read: asyncio.Task[None]) -> None:
        del self._reads[shard]
        if not read.cancelled():
            self._read_indexes[shard], self._read_errors[shard] = read_index, read.exception()
        self._update_waiters()

    def _on_search_done(self, shard: int, search: asyncio.Task[None]) -> None:
        del self._searches[shard]
        if not search.cancelled() and (error := search.exception()):
            for waiter in self._list_waiters(shard):
                if not waiter.future.done() and waiter.pair not in self._catalog.resolved_names:
                    waiter.future.set_exception(error)
        self._update_waiters()

    def _update_waiters(self) -> None:
        self._held_origins.clear()
        for waiter in self._waiters:
            if not waiter.future.done():
                self._update_waiter(waiter)


def _time_out_waiter(waiter: _Waiter) -> None:
    if not waiter.future.done():
        cause = "the listing was not read within the timeout"
        waiter.future.set_exception(NativeError("unavailable", cause))
