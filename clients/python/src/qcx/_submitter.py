"""Batches one account's events in one shard, and resubmits them until they are final."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeAlias

from . import wire
from ._session import Session
from .codec import encode
from .crypto import Domain, SigningKey, compute_hash, encode_statement
from .errors import NumberBelowFloorError, QcxError, UnauthorizedError, UnknownOutcomeError
from .venue import QUORUM

_MAX_EVENT_COUNT = 256
_REQUEST_LIFETIME_SECONDS = 3
_MIN_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 0.5
_MIN_HOLDER_COUNT = 2
# Other actions have their own number spaces: a deposit can have the same number as an order.
_TRADING_ACTIONS = (
    wire.ActionPlace,
    wire.ActionCancel,
    wire.ActionReduce,
    wire.ActionReplace,
    wire.ActionConditionalReplace,
    wire.ActionCancelAll,
    wire.ActionSetDeadManSwitch,
)
_FUNDS_ACTIONS = (wire.ActionWithdraw, wire.ActionTransferOut, wire.ActionTransferIn)
_KEY_ACTIONS = (wire.ActionSetKey, wire.ActionRevokeKey)

Result: TypeAlias = tuple[wire.RecordExecuted, wire.Receipt]


def find_authorizer(action: wire.Action) -> wire.Authorizer | None:
    """Returns the number space of `action`, or None if it needs the venue's approvals."""
    if isinstance(action, _TRADING_ACTIONS):
        return wire.Authorizer.ACCOUNT
    if isinstance(action, _FUNDS_ACTIONS + _KEY_ACTIONS):
        return wire.Authorizer.ACCOUNT_MANAGEMENT
    return None


def sign_request(request: wire.Request, key: SigningKey, cluster_id: bytes) -> tuple[bytes, bytes]:
    """Returns the signed request and its digest."""
    signature = key.sign_message(encode_statement(Domain.REQUEST, cluster_id, request))
    signed_request = signature + encode(request)
    return signed_request, compute_hash(b"qcx/1/request", signed_request)


@dataclass(eq=False)
class _Batch:
    """Events that travel in one request, and the state of the request's latest attempt."""

    unresolved: dict[int, wire.Event] = field(default_factory=dict)
    task: asyncio.Task[None] | None = None
    attempt_count: int = 0
    digest: bytes = b""
    holders: set[int] = field(default_factory=set)
    duplicates: set[int] = field(default_factory=set)
    last_refusal: wire.RefusalCause | None = None
    attempt_ended: asyncio.Event = field(default_factory=asyncio.Event)

    def on_refusal(self, operator: int, cause: wire.RefusalCause) -> None:
        self.last_refusal = cause
        self.holders.discard(operator)
        if len(self.holders) < _MIN_HOLDER_COUNT:
            self.attempt_ended.set()


class Submitter:
    def __init__(
        self,
        session: Session,
        shard: int,
        account: int,
        key: SigningKey,
        authorizer: wire.Authorizer,
    ) -> None:
        self._authorizer = authorizer
        self._session = session
        self._shard = shard
        self._account = account
        self._key = key
        self._pending: dict[int, tuple[_Batch, asyncio.Future[Result]]] = {}
        self._batches: list[_Batch] = []  # In submission order.
        self._group = session.get_group(shard)
        self._group.add_key(key)
        self._group.receipt_handlers[shard, account].append(self._on_receipt)

    async def submit_event(self, event: wire.Event) -> Result:
        self._session.check_open()
        encode(event)  # An out-of-range field must fail this call only, not its whole batch.
        if event.number in self._pending:
            raise ValueError(f"number {event.number} is already in flight")
        batch = self._get_open_batch()
        batch.unresolved[event.number] = event
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Result] = loop.create_future()
        entry = self._pending[event.number] = (batch, future)
        timer = loop.call_later(self._session.timeout, self._on_timeout, batch, event.number)
        try:
            return await future
        finally:
            timer.cancel()
            if self._pending.get(event.number) is entry:
                self._remove_event(event.number)

    def _get_open_batch(self) -> _Batch:
        if self._batches:
            last = self._batches[-1]
            if not last.attempt_count and 0 < len(last.unresolved) < _MAX_EVENT_COUNT:
                return last
        batch = _Batch()
        self._batches.append(batch)
        batch.task = self._session.start_task(self._run_batch(batch))
        batch.task.add_done_callback(partial(self._on_batch_ended, batch))
        return batch

    def _remove_event(self, number: int) -> asyncio.Future[Result] | None:
        """Stops resubmitting `number`, and returns its future if a caller still waits for it."""
        if number not in self._pending:
            return None
        batch, future = self._pending.pop(number)
        del batch.unresolved[number]
        if not batch.unresolved and batch.task:
            batch.task.cancel()
        return None if future.done() else future

    def _fail_event(self, batch: _Batch, number: int, error: QcxError) -> None:
        if number in batch.unresolved and (future := self._remove_event(number)):
            future.set_exception(error)

    def _on_timeout(self, batch: _Batch, number: int) -> None:
        details = self._group.describe_connections()
        if batch.last_refusal:
            details += f", last refusal: {batch.last_refusal}"
        cause = f"no receipt within {self._session.timeout} s ({details})"
        self._fail_event(batch, number, UnknownOutcomeError(number, cause))

    def _on_batch_ended(self, batch: _Batch, task: asyncio.Task[None]) -> None:
        self._batches.remove(batch)
        self._group.refusal_handlers.pop(batch.digest, None)
        cause = "the client was closed" if task.cancelled() else str(task.exception())
        for number in list(batch.unresolved):
            self._fail_event(batch, number, UnknownOutcomeError(number, cause))

    async def _run_batch(self, batch: _Batch) -> None:
        """Resubmits until cancelled, which happens when no event of `batch` is unresolved."""
        backoff = _MIN_BACKOFF_SECONDS
        while True:
            if batch.unresolved.keys() - batch.duplicates:
                self._send_request(batch, await self._group.get_shard_time())
                with suppress(TimeoutError):
                    async with asyncio.timeout(_REQUEST_LIFETIME_SECONDS):
                        await batch.attempt_ended.wait()
            for number in sorted(batch.duplicates):
                await self._fetch_original(batch, number)
            await asyncio.sleep(backoff)
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)

    def _find_predecessor(self, batch: _Batch) -> int | None:
        for index in reversed(range(self._batches.index(batch))):
            earlier = self._batches[index]
            for number in reversed(earlier.unresolved):
                if number not in earlier.duplicates:
                    return number
        return None

    def _send_request(self, batch: _Batch, shard_time: int) -> None:
        request = wire.Request(
            shard=self._shard,
            account=self._account,
            key=self._key.public_key,
            after=self._find_predecessor(batch),
            expires_at=shard_time + _REQUEST_LIFETIME_SECONDS * 10**9,
            events=tuple(batch.unresolved.values()),
            approvals=(),
        )
        self._group.refusal_handlers.pop(batch.digest, None)
        signed_request, batch.digest = sign_request(request, self._key, self._group.cluster_id)
        self._group.refusal_handlers[batch.digest] = batch.on_refusal
        batch.attempt_count += 1
        batch.attempt_ended.clear()
        batch.holders = self._group.broadcast_message(wire.ClientMessageSubmit(signed_request))

    async def _fetch_original(self, batch: _Batch, number: int) -> None:
        """Looks up the outcome of a duplicate. `_on_receipt` resolves the event if it is found."""
        key, authorizer = self._key.public_key, self._authorizer
        lookup = wire.LookupOutcome(self._shard, self._account, key, authorizer, number)
        try:
            empty_count = await self._group.fetch_receipts(
                lookup, lambda: number not in batch.unresolved
            )
        except UnauthorizedError:
            cause = "it is a duplicate, and only a key with the read scope can fetch the original"
            self._fail_event(batch, number, UnknownOutcomeError(number, cause))
            return
        if empty_count < QUORUM or number not in batch.unresolved:
            return
        status_query = wire.AccountQueryOrderStatus(authorizer, number)
        query = wire.QueryAccount(self._account, key, status_query)
        result = await self._group.read_state(self._shard, query)
        if result.value == wire.QueryResultOrderStatus(wire.OrderStatusBelowFloor()):
            message = f"number {number} is below the deduplication floor; use a larger number"
            self._fail_event(batch, number, NumberBelowFloorError(message))

    def _on_receipt(self, receipt: wire.Receipt) -> None:
        for record in receipt.update.records:
            if not isinstance(record, wire.RecordExecuted | wire.RecordSkipped):
                continue
            event = record.event
            if (
                event.number not in self._pending
                or find_authorizer(event.action) is not self._authorizer
            ):
                continue
            if isinstance(record, wire.RecordSkipped):
                self._on_skipped(record)
            elif future := self._remove_event(event.number):
                future.set_result((record, receipt))

    def _on_skipped(self, record: wire.RecordSkipped) -> None:
        number = record.event.number
        batch, _ = self._pending[number]
        if record.cause is wire.SkipCause.DUPLICATE:
            batch.duplicates.add(number)
        elif record.request != batch.digest:
            return
        elif record.cause is wire.SkipCause.UNAUTHORIZED:
            scope = "trade" if self._authorizer is wire.Authorizer.ACCOUNT else "withdraw"
            cause = (
                f"account {self._account} is not registered in shard {self._shard}, "
                f"or key {self._key.public_key.hex()} may not {scope} for it"
            )
            # An earlier attempt may have executed before the key was revoked.
            is_certain = batch.attempt_count == 1
            error = UnauthorizedError(cause) if is_certain else UnknownOutcomeError(number, cause)
            self._fail_event(batch, number, error)
        batch.attempt_ended.set()
