"""Runs the operations of the Rust client on an asyncio event loop."""

from __future__ import annotations

import asyncio
import os
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any, Generic, TypeAlias, TypeVar

from . import _native
from .errors import QcxError

if TYPE_CHECKING:
    from ._native import Token, _Submission

_Output = TypeVar("_Output")
ExecutionLocation: TypeAlias = tuple[_native.Update, int]


@dataclass(slots=True)
class Call(Generic[_Output]):
    """An operation with one output. An event gets its `token` and `number` when it is sent."""

    future: asyncio.Future[_Output]
    token: Token[_Output] | None = None
    number: int | None = None


class Bridge:
    def __init__(self, client: _native.Client) -> None:
        self.is_closed = False
        self._client = client
        self._process_id = os.getpid()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._callbacks: dict[int, Callable[[], None]] = {}
        self._queued_events: list[tuple[_Submission, Call[Any]]] = []
        self._has_dropped_events = False
        self._is_flush_scheduled = False
        # Also runs at interpreter exit, so the client's thread never outlives the interpreter.
        weakref.finalize(self, client.close)

    @property
    def client(self) -> _native.Client:
        self._check_open()
        return self._client

    async def close(self) -> None:
        """Runs every callback with `is_closed` set, and stops the client's thread."""
        if self.is_closed or os.getpid() != self._process_id:
            return
        self.flush_events()
        self.is_closed = True
        if self._loop:
            self._loop.remove_reader(self._client)
        for callback in list(self._callbacks.values()):
            callback()
        loop = asyncio.get_running_loop()
        await asyncio.shield(loop.run_in_executor(None, self._client.close))

    def watch_operation(self, token: Token[object], callback: Callable[[], None]) -> None:
        """Runs `callback` when a poll of `token` that had no output should be repeated."""
        self._attach_loop()
        self._callbacks[token] = callback

    def drop_operation(self, token: Token[object]) -> None:
        if self._callbacks.pop(token, None):
            self._client.drop_operation(token)

    def start_call(self, token: Token[_Output], number: int | None = None) -> Call[_Output]:
        call: Call[_Output] = Call(self._attach_loop().create_future(), token, number)
        self._watch_call(token, call.future)
        return call

    def queue_event(self, submission: _Submission) -> Call[tuple[ExecutionLocation, bool]]:
        """The events of one loop iteration are submitted together, so that they share requests."""
        call: Call[Any] = Call(self._attach_loop().create_future())
        self._queued_events.append((submission, call))
        self._schedule_flush()
        return call

    async def wait_for_output(self, call: Call[_Output]) -> _Output:
        """A cancellation also stops the retries of the call's events."""
        try:
            return await call.future
        except asyncio.CancelledError:
            self.cancel_call(call)
            raise

    def cancel_call(self, call: Call[Any]) -> None:
        call.future.cancel()
        if call.token is not None and not self.is_closed:
            self.drop_operation(call.token)
            self._has_dropped_events |= call.number is not None
            self._schedule_flush()

    def _check_open(self) -> None:
        if self.is_closed:
            raise QcxError("the client is closed")
        if os.getpid() != self._process_id:
            raise RuntimeError("the client's thread does not survive a fork; create a new client")

    def _attach_loop(self) -> asyncio.AbstractEventLoop:
        self._check_open()
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            if self._loop and not self._loop.is_closed():
                raise RuntimeError("the client is in use by another event loop")
            loop.add_reader(self._client, self._on_readable)
            self._loop, self._is_flush_scheduled = loop, False
        return loop

    def _on_readable(self) -> None:
        for token in self._client.take_ready_tokens():
            if callback := self._callbacks.get(token):
                callback()

    def _watch_call(self, token: Token[_Output], future: asyncio.Future[_Output]) -> None:
        self._callbacks[token] = partial(self._poll_call, token, future)
        self._poll_call(token, future)

    def _poll_call(self, token: Token[_Output], future: asyncio.Future[_Output]) -> None:
        if not future.cancelled():
            try:
                if (output := self._client.poll_operation(token)) is not None:
                    future.set_result(output)
                elif self.is_closed:
                    future.set_exception(_native.NativeError("unknown", "the client was closed"))
                else:
                    return
            except Exception as error:
                future.set_exception(error)
        self.drop_operation(token)

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self.flush_events)

    def flush_events(self) -> None:
        self._is_flush_scheduled = False
        if self.is_closed:
            return
        if self._has_dropped_events:
            self._has_dropped_events = False
            self._client.stop_dropped_events()
        events = [(event, call) for event, call in self._queued_events if not call.future.done()]
        self._queued_events.clear()
        started = self._client.start_events([submission for submission, _ in events])
        for (_, call), (token, number) in zip(events, started, strict=True):
            call.token, call.number = token, number
            self._watch_call(token, call.future)
