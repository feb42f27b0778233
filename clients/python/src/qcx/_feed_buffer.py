"""Orders a feed's verified updates by index, and looks up the missing ones."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import Generic, Self, TypeVar

from . import wire
from ._certifier import CertifiedMarketUpdate
from ._session import Session

_MAX_BUFFERED_COUNT = 4096
_POLL_INTERVAL_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 0.05

_Certified = TypeVar("_Certified", wire.Receipt, CertifiedMarketUpdate)


class FeedBuffer(Generic[_Certified]):
    """Adds itself to `handlers`, the group's list for the feed, until it is closed."""

    def __init__(
        self,
        session: Session,
        start: wire.LookupAccountFeed | wire.LookupMarketFeed,
        latest_index: int,
        handlers: list[Callable[[_Certified], None]],
    ) -> None:
        if start.first_index < 1:
            raise ValueError(f"first_index is {start.first_index}, but feed indexes start at 1")
        self.next_index = start.first_index
        self._group = session.get_group(start.shard)
        self._start = start
        self._missing_index = start.first_index  # The first index neither delivered nor buffered.
        self._highest_seen_index = latest_index
        self._buffer: dict[int, _Certified] = {}
        self._is_readable = asyncio.Event()
        self._has_gap = asyncio.Event()
        self._handlers: list[Callable[[_Certified], None]] = handlers
        self._handlers.append(self._on_update)
        self._group.update_market_subscription(start.shard)
        self._task = session.start_task(self._repair_gaps())
        self._task.add_done_callback(self._on_closed)

    def close(self) -> None:
        self._task.cancel()

    async def peek_update(self) -> _Certified:
        """Waits for update `next_index`. Raises `StopAsyncIteration` once the feed is closed."""
        while self.next_index not in self._buffer:
            if self._task.cancelled():
                raise StopAsyncIteration
            if self._task.done():
                self._task.result()
            self._is_readable.clear()
            await self._is_readable.wait()
        return self._buffer[self.next_index]

    def consume_update(self) -> None:
        """Removes the update that `peek_update` returned."""
        del self._buffer[self.next_index]
        self.next_index += 1
        self._detect_gap()

    def _on_closed(self, _: asyncio.Task[None]) -> None:
        self._handlers.remove(self._on_update)
        self._group.update_market_subscription(self._start.shard)
        self._is_readable.set()

    def _on_update(self, certified: _Certified) -> None:
        index = certified.update.feed_index
        if index is None or index < self._missing_index:
            return
        self._highest_seen_index = max(self._highest_seen_index, index)
        # A slow consumer's excess updates are dropped here and looked up later.
        if index < self.next_index + _MAX_BUFFERED_COUNT:
            self._buffer[index] = certified
            while self._missing_index in self._buffer:
                self._missing_index += 1
            self._is_readable.set()
        self._detect_gap()

    def _has_capacity(self) -> bool:
        return self._missing_index - self.next_index <= _MAX_BUFFERED_COUNT // 2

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


class BufferedFeed(Generic[_Certified]):
    """The public methods that account feeds and market feeds share."""

    _buffer: FeedBuffer[_Certified]

    @property
    def next_index(self) -> int:
        """The `first_index` with which a new feed resumes this one."""
        return self._buffer.next_index

    def close(self) -> None:
        self._buffer.close()

    def __aiter__(self) -> Self:
        return self
