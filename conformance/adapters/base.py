"""The adapter interface, and the matching of answers to concurrent calls."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Hashable
from contextlib import AsyncExitStack
from dataclasses import replace
from typing import ClassVar

import aiohttp

from record import Answer, Kind, Request, Status, StreamedFill
from venue import REQUEST_TIMEOUT_S, Venue

# The gateway reports `unknown` up to 4 s after its timeout.
GATEWAY_TIMEOUT_S = REQUEST_TIMEOUT_S + 5
RECONNECT_DELAY_S = 0.05
CONNECTION_ERRORS = (OSError, aiohttp.ClientError)


class Adapter(ABC):
    unsupported_kinds: ClassVar[tuple[Kind, ...]] = ()
    uses_gateway: ClassVar[bool] = False
    streams_fills: ClassVar[bool] = False
    keeps_call_order: ClassVar[bool] = False

    def __init__(self, venue: Venue, account: int) -> None:
        self.venue = venue
        self.account = account
        self.streamed_fills: list[StreamedFill] = []
        self.protocol_errors: list[str] = []

    @abstractmethod
    async def open_resources(self, stack: AsyncExitStack) -> None: ...

    @abstractmethod
    async def send_request(self, request: Request) -> Answer:
        """Makes one attempt."""


class PendingCalls:
    def __init__(self) -> None:
        self._futures: dict[Hashable, asyncio.Future[Answer]] = {}
        self._connection_count = 0

    async def wait_for_answer(self, key: Hashable, send: Awaitable[None], timeout_s: int) -> Answer:
        self._futures[key] = asyncio.get_running_loop().create_future()
        try:
            await send
            return await asyncio.wait_for(self._futures[key], timeout_s)
        except CONNECTION_ERRORS as error:
            return Answer(Status.DISCONNECTED, message=repr(error))
        finally:
            del self._futures[key]

    def set_answer(self, key: Hashable, answer: Answer) -> None:
        if (future := self._futures.get(key)) and not future.done():
            future.set_result(replace(answer, connection_id=self._connection_count or None))

    def fail_calls(self, message: str) -> None:
        for key in self._futures:
            self.set_answer(key, Answer(Status.DISCONNECTED, message=message))

    async def maintain_connection(self, run_connection: Callable[[], Awaitable[None]]) -> None:
        while True:
            self._connection_count += 1
            message = "the gateway closed the connection"
            try:
                await run_connection()
            except CONNECTION_ERRORS as error:
                message = repr(error)
            self.fail_calls(message)
            await asyncio.sleep(RECONNECT_DELAY_S)


async def stop_task(task: asyncio.Task[None]) -> None:
    """Raises the task's exception if it has failed."""
    task.cancel()
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()
