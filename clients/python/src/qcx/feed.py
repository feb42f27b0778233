"""An account's feed in one shard, delivered in order, exactly once and without gaps."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from typing import Self

from . import wire
from ._session import Session
from .results import FeedUpdate

_MAX_BUFFERED_COUNT = 4096
_POLL_INTERVAL_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 0.05


class AccountFeed:
    """An asynchronous iterator of verified updates. Created by `Account.open_feed`.

    Cancelling a wait for the next update loses nothing. Iteration ends when the feed or its client
    is closed.
    """

    def __init__(self, session: Session, start: wire.LookupAccountFeed, latest_index: int) -> None:
        self._catalog = session.catalog
        self._group = session.get_group(start.shard)
        self._start = start
        self._next_index = start.first_index
        self._missing_index = start.first_index  # The first index neither delivered nor buffered.
        self._highest_seen_index = latest_index
        self._buffer: dict[int, wire.Receipt] = {}
        self._is_readable = asyncio.Event()
        self._has_gap = asyncio.Event()
        self._handlers = self._group.receipt_handlers[start.shard, start.account]
        self._handlers.append(self._on_receipt)
        self._task = session.start_task(self._repair_gaps())
        self._task.add_done_callback(self._on_closed)

    @property
    def next_index(self) -> int:
        """The `first_index` with which a new feed continues where this one stands."""
        return self._next_index

    def close(self) -> None:
        self._task.cancel()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> FeedUpdate:
        while self._next_index not in self._buffer:
            if self._task.cancelled():
                raise StopAsyncIteration
            if self._task.done():
                self._task.result()
            self._is_readable.clear()
            await self._is_readable.wait()
        index = self._next_index
        update = await self._catalog.convert_update(index, self._buffer[index])
        del self._buffer[index]
        self._next_index += 1
        self._detect_gap()
        return update

    def _on_closed(self, _: asyncio.Task[None]) -> None:
        self._handlers.remove(self._on_receipt)
        self._is_readable.set()

    def _on_receipt(self, receipt: wire.Receipt) -> None:
        index = receipt.update.feed_index
        if index is None or index < self._missing_index:
            return
        self._highest_seen_index = max(self._highest_seen_index, index)
        # A slow consumer's excess updates are dropped here and looked up later.
        if index < self._next_index + _MAX_BUFFERED_COUNT:
            self._buffer[index] = receipt
            while self._missing_index in self._buffer:
                self._missing_index += 1
            self._is_readable.set()
        self._detect_gap()

    def _has_capacity(self) -> bool:
        return self._missing_index - self._next_index <= _MAX_BUFFERED_COUNT // 2

    def _detect_gap(self) -> None:
        if self._highest_seen_index >= self._missing_index and self._has_capacity():
            self._has_gap.set()

    async def _fetch_updates(self) -> bool:
        """Looks up the first missing update, and returns whether it has arrived."""
        index = self._missing_index
        lookup = replace(self._start, first_index=index)
        await self._group.fetch_receipts(lookup, lambda: self._missing_index > index)
        return self._missing_index > index

    async def _repair_gaps(self) -> None:
        while True:
            has_advanced = self._has_capacity() and await self._fetch_updates()
            if not has_advanced:
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            self._has_gap.clear()
            self._detect_gap()
            # No later update reveals the loss of the newest one, so the feed also polls.
            with suppress(TimeoutError):
                async with asyncio.timeout(_POLL_INTERVAL_SECONDS):
                    await self._has_gap.wait()
