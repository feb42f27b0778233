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
    callback: Callable[[Market], Any]
    future: asyncio.Future[Any]
    # Reads from this index on start after the call.
    first_read_index: int


class Resolver:
    """A shard has a pending read while any call waits for it, so no later call passes that one."""

    def __init__(self, catalog: Catalog, shard_count: int, timeout: float) -> None:
        self._catalog = catalog
        self._shards = range(shard_count)
        self._timeout = timeout
        self._waiters: dict[_Waiter, None] = {}  # An ordered set.
        self._reads: dict[int, asyncio.Task[None]] = {}
        self._read_count = 0
        # The index and the error of each shard's latest completed read.
        self._read_indexes = [-1] * shard_count
        self._read_errors: list[BaseException | None] = [None] * shard_count

    async def run_with_market(self, pair: str, callback: Callable[[Market], _Result]) -> _Result:
        """Runs the callbacks of one shard in call order.

        A `ValueError` from `callback` may be due to an outdated listing, so it is raised only
        after a new read.
        """
        market = self._catalog.get_current_market(pair)
        if market and market.shard not in self._reads and pair in self._catalog.resolved_names:
            with suppress(ValueError):
                return callback(market)
        loop = asyncio.get_running_loop()
        future: asyncio.Future[_Result] = loop.create_future()
        waiter = _Waiter(pair, callback, future, self._read_count)
        self._waiters[waiter] = None
        timer = loop.call_later(self._timeout, _time_out_waiter, waiter)
        self._update_waiter(waiter)
        try:
            return await future
        finally:
            timer.cancel()
            del self._waiters[waiter]

    def _update_waiter(self, waiter: _Waiter) -> None:
        """Completes `waiter`, or starts the reads that it needs."""
        error: BaseException = ValueError(
            f"pair {waiter.pair!r} is not listed; names are case-sensitive"
        )
        market = self._catalog.get_known_market(waiter.pair)
        shards = [market.shard] if market else self._shards
        unread = [shard for shard in shards if self._read_indexes[shard] < waiter.first_read_index]
        read_error = next(filter(None, (self._read_errors[shard] for shard in shards)), None)
        is_current = self._catalog.get_current_market(waiter.pair) or not (unread or read_error)
        if waiter.pair in self._catalog.ambiguous_names:
            error = ValueError(f"pair {waiter.pair!r} is listed in several shards")
        elif market and is_current and waiter.pair not in self._catalog.resolved_names:
            # The search counts as a read of the pair's shard, which preserves the call order.
            if not read_error:
                unread = [market.shard]
        elif market and is_current and market.shard not in self._reads:
            try:
                waiter.future.set_result(waiter.callback(market))
                return
            except Exception as callback_error:
                error = callback_error
        elif market and market.shard in self._reads:
            return
        if not unread:
            waiter.future.set_exception(read_error or error)
        for shard in unread:
            self._start_read(shard)

    def _start_read(self, shard: int) -> None:
        if shard not in self._reads:
            read = self._reads[shard] = asyncio.create_task(self._read_listings(shard))
            read.add_done_callback(partial(self._on_read_done, shard, self._read_count))
            self._read_count += 1

    async def _read_listings(self, shard: int) -> None:
        """Reads `shard`, and searches the others for its unresolved names that calls wait for."""
        await self._catalog.load_shard(shard)
        markets = (self._catalog.get_known_market(waiter.pair) for waiter in self._waiters)
        names = {market.name for market in markets if market and market.shard == shard}
        if not names <= self._catalog.resolved_names:
            others = (other for other in self._shards if other != shard)
            await asyncio.gather(*map(self._search_shard, others))
            self._catalog.resolved_names |= names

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
        for waiter in self._waiters:
            if not waiter.future.done():
                self._update_waiter(waiter)


def _time_out_waiter(waiter: _Waiter) -> None:
    if not waiter.future.done():
        cause = "the listing was not read within the timeout"
        waiter.future.set_exception(NativeError("unavailable", cause))
