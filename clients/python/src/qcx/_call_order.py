"""Holds calls until the listing of their pair has been read, and releases them in call order."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeAlias, TypeVar

from ._catalog import Catalog
from ._native import NativeError
from .results import Market

_Result = TypeVar("_Result")
# A shard whose listings are read, or a pair name whose shard the Rust SDK searches.
_ReadTarget: TypeAlias = int | str


@dataclass(slots=True, eq=False)
class _Waiter:
    pair: str
    # `None` for a call that takes no part in call order.
    account_id: int | None
    callback: Callable[[Market], Any]
    future: asyncio.Future[Any]
    # Reads from this index on start after the call.
    first_read_index: int


class CallQueue:
    """No call passes an earlier one of its account and shard.

    Each waiting call has a pending read, or follows a call that has one.
    """

    def __init__(self, catalog: Catalog, timeout: float) -> None:
        self._catalog = catalog
        self._timeout = timeout
        self._waiters: dict[_Waiter, None] = {}  # An ordered set.
        self._reads: dict[_ReadTarget, asyncio.Task[None]] = {}
        self._read_count = 0
        # The index and the error of each target's latest completed read.
        self._read_results: dict[_ReadTarget, tuple[int, BaseException | None]] = {}
        # The account and the shard of each waiting call whose shard is known.
        self._held_origins: set[tuple[int | None, int]] = set()
        # By account and pair, the latest waiting call whose shard is unknown.
        self._searching_waiters: dict[int | None, dict[str, _Waiter]] = {}

    async def run_with_market(
        self, pair: str, callback: Callable[[Market], _Result], account_id: int | None = None
    ) -> _Result:
        """Runs the callbacks of one `account_id` and shard in call order.

        A `ValueError` from `callback` may be due to an outdated listing, so it is raised only
        after a new read.
        """
        market = self._catalog.get_current_market(pair)
        if market and not self._is_held(account_id, market.shard):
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

    def _is_held(self, account_id: int | None, shard: int) -> bool:
        """Whether an earlier call of the account may be for `shard`. Starts the read that tells."""
        for earlier in self._searching_waiters.get(account_id, {}).values():
            is_read, error = self._get_read_result(shard, earlier)
            if not is_read:
                self._start_read(shard)
            if not is_read or error or self._catalog.has_listing(shard, earlier.pair):
                return True
        return (account_id, shard) in self._held_origins

    def _get_read_result(
        self, target: _ReadTarget, waiter: _Waiter
    ) -> tuple[bool, BaseException | None]:
        """Returns whether a read of `target` has run since the call, and its error."""
        read_index, error = self._read_results.get(target, (-1, None))
        return (True, error) if read_index >= waiter.first_read_index else (False, None)

    def _update_waiter(self, waiter: _Waiter) -> None:
        """Completes `waiter`, or makes it hold the later calls of its account."""
        market = self._catalog.get_known_market(waiter.pair)
        if not market or not self._is_held(waiter.account_id, market.shard):
            self._complete_or_read(waiter, market)
        if waiter.future.done() or waiter.account_id is None:
            return
        if market:
            self._held_origins.add((waiter.account_id, market.shard))
        else:
            self._searching_waiters.setdefault(waiter.account_id, {})[waiter.pair] = waiter

    def _complete_or_read(self, waiter: _Waiter, market: Market | None) -> None:
        target = market.shard if market else waiter.pair
        is_read, error = self._get_read_result(target, waiter)
        if market and ((is_read and not error) or self._catalog.get_current_market(waiter.pair)):
            try:
                waiter.future.set_result(waiter.callback(market))
                return
            except Exception as callback_error:
                error = error or callback_error
        if is_read and error:
            waiter.future.set_exception(error)
        else:
            self._start_read(target)

    def _start_read(self, target: _ReadTarget) -> None:
        if target not in self._reads:
            catalog = self._catalog
            read = self._reads[target] = asyncio.create_task(
                catalog.load_pair(target) if isinstance(target, str) else catalog.load_shard(target)
            )
            read.add_done_callback(partial(self._on_read_done, target, self._read_count))
            self._read_count += 1

    def _on_read_done(self, target: _ReadTarget, read_index: int, read: asyncio.Task[None]) -> None:
        del self._reads[target]
        if not read.cancelled():
            self._read_results[target] = read_index, read.exception()
        self._held_origins.clear()
        self._searching_waiters.clear()
        for waiter in self._waiters:
            if not waiter.future.done():
                self._update_waiter(waiter)
        if isinstance(target, str):  # Misspelled names must not accumulate.
            self._read_results.pop(target, None)


def _time_out_waiter(waiter: _Waiter) -> None:
    if not waiter.future.done():
        cause = "the listing was not read within the timeout"
        waiter.future.set_exception(NativeError("unavailable", cause))
