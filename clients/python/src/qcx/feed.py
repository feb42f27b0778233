"""Feeds, whose updates are delivered in order, exactly once and without gaps."""

from __future__ import annotations

import asyncio
from typing import TYPE_CHECKING, Generic, Self, TypeVar

from . import wire
from ._native import NativeError
from ._session import Session
from .codec import decode
from .errors import QcxError
from .results import FeedUpdate

if TYPE_CHECKING:
    from ._native import Token

_MAX_UPDATES_PER_ITERATION = 32

_Update = TypeVar("_Update")


def check_first_index(first_index: int | None, recovery_epoch: int) -> None:
    if not 0 <= recovery_epoch < 2**64:
        raise ValueError(f"recovery_epoch is {recovery_epoch}, but epochs are 0 to 2^64 - 1")
    if first_index is not None and not 1 <= first_index < 2**64:
        raise ValueError(f"first_index is {first_index}, but feed indexes are 1 to 2^64 - 1")


class Feed(Generic[_Update]):
    """An asynchronous iterator of verified updates.

    Cancelling a wait for the next update loses nothing. Iteration ends when the feed or its client
    is closed.
    """

    def __init__(self, session: Session, token: Token[int | _Update], subject: str) -> None:
        self._session = session
        self._client = session.bridge.client
        self._token = token
        self._subject = subject
        self._next_index = 0
        self._recovery_epoch = 0
        self._output_count = 0
        self._is_closed = False
        self._is_ready = asyncio.Event()
        session.bridge.watch_operation(token, self._on_ready)

    @property
    def next_index(self) -> int:
        """The `first_index` with which a new feed resumes this one."""
        return self._next_index

    @property
    def recovery_epoch(self) -> int:
        """The `recovery_epoch` that belongs to `next_index`. It is 0 until a disaster recovery."""
        return self._recovery_epoch

    def close(self) -> None:
        self._is_closed = True
        self._is_ready.set()
        self._session.bridge.drop_operation(self._token)

    def __aiter__(self) -> Self:
        return self

    async def wait_until_open(self, pair: str, timeout: float) -> None:
        async with self._session.limit_reads(pair, timeout):
            next_index = await self._receive_output()
        if not isinstance(next_index, int):
            raise QcxError("the client was closed")
        self._next_index = next_index

    def _on_ready(self) -> None:
        if self._session.bridge.is_closed:
            self.close()
        self._is_ready.set()

    async def _receive_update(self) -> _Update:
        output = await self._receive_output()
        if output is None:
            raise StopAsyncIteration
        assert not isinstance(output, int), "wait_until_open has consumed the first output"
        return output

    async def _receive_output(self) -> int | _Update | None:
        """Returns None once the feed is closed. Never suspends after it has taken an output."""
        self._output_count += 1
        if self._output_count % _MAX_UPDATES_PER_ITERATION == 0:
            await asyncio.sleep(0)  # A backlog must not starve the loop's other tasks.
        while not self._is_closed:
            try:
                if (output := self._client.poll_operation(self._token)) is not None:
                    self._recovery_epoch = self._client.get_recovery_epoch(self._token)
                    return output
            except NativeError as error:
                raise await self._session.convert_error(error, self._subject) from None
            self._is_ready.clear()
            await self._is_ready.wait()
        return None


class AccountFeed(Feed[bytes]):
    """An account's updates in one shard. Created by `Account.open_feed`."""

    def __init__(self, session: Session, token: Token[int | bytes], subject: str) -> None:
        super().__init__(session, token, subject)
        self._lock = asyncio.Lock()
        # A conversion that reads a new listing can fail or be cancelled. Its receipt stays here.
        self._receipt: wire.Receipt | None = None

    async def __anext__(self) -> FeedUpdate:
        async with self._lock:
            receipt = self._receipt or decode(await self._receive_update(), wire.Receipt)
            self._receipt = receipt
            update = await self._session.catalog.convert_update(self._next_index, receipt)
            self._receipt = None
            self._next_index += 1
            return update
