"""Trading, reads and feeds of one account."""

import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from datetime import UTC, datetime, timedelta
from typing import Literal, TypeAlias, TypeVar

from . import wire
from ._session import MAX_ROW_COUNT, Session
from ._submitter import Submitter
from .amounts import DecimalLike, from_units, to_units
from .crypto import SigningKey
from .errors import NumberConflictError, QcxError, UnauthorizedError, UnknownOutcomeError
from .feed import AccountFeed
from .results import Balance, Execution, Market, OpenOrder, SideLike, Transfer

TimeInForce: TypeAlias = Literal["gtc", "ioc", "fok", "post_only"] | datetime
SelfTrade: TypeAlias = Literal["cancel_maker", "cancel_taker", "cancel_both"]

_Result = TypeVar("_Result")
_MANAGEMENT = wire.Authorizer.ACCOUNT_MANAGEMENT
_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)
_TIME_IN_FORCE_BY_NAME: dict[str, wire.TimeInForce] = {
    "gtc": wire.TimeInForceGtc(),
    "ioc": wire.TimeInForceIoc(),
    "fok": wire.TimeInForceFok(),
    "post_only": wire.TimeInForcePostOnly(),
}


class Account:
    """An account and the key that acts for it. Created by `Client.open_account`.

    A trading method returns only with a verified receipt, and a rejection is such a result. After
    the client's timeout it raises `UnknownOutcomeError`. An event's `number` executes at most once,
    so repeating a call with the same `number` is always safe.

    Escrow, numbers, feeds and the dead-man switch are per shard. Their methods take any `pair` of
    the shard.
    """

    def __init__(self, session: Session, account_id: int, key: SigningKey) -> None:
        self.account_id = account_id
        self._session = session
        self._key = key
        self._submitters: dict[tuple[int, wire.Authorizer], Submitter] = {}

    def allocate_number(self) -> int:
        """Returns a new event number: the Unix time in microseconds, made strictly increasing."""
        self._session.last_number = max(self._session.last_number + 1, time.time_ns() // 1000)
        return self._session.last_number

    async def place_order(
        self,
        pair: str,
        side: SideLike,
        quantity: DecimalLike,
        *,
        price: DecimalLike | None,
        time_in_force: TimeInForce = "gtc",
        self_trade: SelfTrade = "cancel_maker",
        number: int | None = None,
    ) -> Execution:
        """Places an order. `price=None` is a market order, and a datetime is good-till-time."""
        market = await self._session.catalog.find_market(pair)
        order = _build_order(market, side, quantity, price, time_in_force, self_trade)
        return await self._submit_action(market, wire.ActionPlace(order), number)

    async def replace_order(
        self,
        pair: str,
        target: int,
        side: SideLike,
        quantity: DecimalLike,
        *,
        price: DecimalLike | None,
        time_in_force: TimeInForce = "gtc",
        self_trade: SelfTrade = "cancel_maker",
        number: int | None = None,
    ) -> Execution:
        """Atomically replaces order `target`. The new order has the result's `number`."""
        market = await self._session.catalog.find_market(pair)
        order = _build_order(market, side, quantity, price, time_in_force, self_trade)
        return await self._submit_action(market, wire.ActionReplace(target, order), number)

    async def cancel_order(self, pair: str, target: int, *, number: int | None = None) -> Execution:
        """Cancels the order whose number is `target`."""
        market = await self._session.catalog.find_market(pair)
        return await self._submit_action(market, wire.ActionCancel(market.pair_id, target), number)

    async def reduce_order(
        self, pair: str, target: int, quantity: DecimalLike, *, number: int | None = None
    ) -> Execution:
        """Lowers the open quantity of order `target` by `quantity`, and keeps its priority."""
        market = await self._session.catalog.find_market(pair)
        action = wire.ActionReduce(market.pair_id, target, market.to_lots(quantity))
        return await self._submit_action(market, action, number)

    async def cancel_all_orders(self, pair: str, *, number: int | None = None) -> Execution:
        """Cancels the account's orders in `pair`."""
        market = await self._session.catalog.find_market(pair)
        return await self._submit_action(market, wire.ActionCancelAll(market.pair_id), number)

    async def set_dead_man_switch(
        self, pair: str, delay: timedelta | None, *, number: int | None = None
    ) -> Execution:
        """Cancels all orders in the shard after `delay`, unless it is set again. None disarms."""
        market = await self._session.catalog.find_market(pair)
        timeout_ms = None if delay is None else delay // timedelta(milliseconds=1)
        return await self._submit_action(market, wire.ActionSetDeadManSwitch(timeout_ms), number)

    async def withdraw_funds(
        self, pair: str, asset: str, amount: DecimalLike, address: str, *, number: int
    ) -> Execution:
        """Debits escrow in the shard of `pair`. The receipt instructs custodians to pay `address`.

        Store `number` before the call, so that a repetition cannot withdraw again.
        """
        market = await self._session.catalog.find_market(pair)
        asset_id = await self._session.catalog.find_asset(market.shard, asset)
        action = wire.ActionWithdraw(asset_id, from_units(to_units(amount)), address)
        return await self._submit_action(market, action, number, _MANAGEMENT)

    async def transfer_escrow(
        self,
        source_pair: str,
        destination_pair: str,
        asset: str,
        amount: DecimalLike,
        *,
        number: int,
    ) -> Transfer:
        """Debits the shard of `source_pair`, and credits that of `destination_pair`.

        Store `number` before the call. After an error, a crash or a rejected credit, repeat the
        call with it: the debit and the credit each take effect once.
        """
        catalog = self._session.catalog
        source = await catalog.find_market(source_pair)
        destination = await catalog.find_market(destination_pair)
        asset_id = await catalog.find_asset(source.shard, asset)
        action = wire.ActionTransferOut(destination.shard, asset_id, from_units(to_units(amount)))
        await self._check_destination(destination.shard, asset)
        debit = await self._submit_action(source, action, number, _MANAGEMENT)
        if not isinstance(debit.outcome, wire.OutcomeTransferredOut):
            return Transfer(debit, None)
        credit = wire.ActionTransferIn(_build_transfer_proof(debit, action, debit.outcome))
        try:
            return Transfer(
                debit, await self._submit_action(destination, credit, None, _MANAGEMENT)
            )
        except QcxError as error:
            # The credit's number stays out of the error: a repetition with it would debit again.
            cause = f"the debit is final, but the credit raised {type(error).__name__}"
            raise UnknownOutcomeError(number, cause) from None

    async def _check_destination(self, shard: int, asset: str) -> None:
        """Refuses a transfer whose credit would fail, before its debit."""
        await self._session.catalog.find_asset(shard, asset)
        query, key = wire.AccountQuerySettings(), self._key.public_key
        settings = (await self._read_state(shard, query, wire.QueryResultSettings)).value
        api_keys = [entry.key for entry in settings.api_keys if entry.scopes.withdraw]
        if key not in (settings.owner_key, *api_keys):
            raise UnauthorizedError(f"key {key.hex()} lacks the withdraw scope in shard {shard}")

    async def get_balances(self, pair: str) -> dict[str, Balance]:
        """Reads the escrow in the shard of `pair`, by asset name."""
        catalog = self._session.catalog
        shard = (await catalog.find_market(pair)).shard
        return {
            await catalog.get_asset_name(shard, row.asset): Balance(row.available, row.reserved)
            for row in (await self._read_summary(shard)).balances
        }

    async def get_open_orders(self, pair: str) -> list[OpenOrder]:
        """Reads the open orders in `pair`. Each page of 10,000 is a separate verified read."""
        catalog = self._session.catalog
        market = await catalog.find_market(pair)
        orders: list[OpenOrder] = []
        first_number = 0
        while True:
            query = wire.AccountQueryOpenOrders(first_number, MAX_ROW_COUNT)
            rows = (await self._read_state(market.shard, query, wire.QueryResultOpenOrders)).value
            for row in rows:
                if row.pair == market.pair_id:
                    orders.append(await catalog.convert_order(market.shard, row))
            if len(rows) < MAX_ROW_COUNT:
                return orders
            first_number = rows[-1].number + 1

    async def get_order_status(
        self, pair: str, number: int
    ) -> OpenOrder | Literal["unused", "closed", "below_floor"]:
        """Reads the state of event `number`. An `unused` number in flight can still execute."""
        shard = (await self._session.catalog.find_market(pair)).shard
        query = wire.AccountQueryOrderStatus(wire.Authorizer.ACCOUNT, number)
        status = (await self._read_state(shard, query, wire.QueryResultOrderStatus)).value
        match status:
            case wire.OrderStatusOpen(value=order):
                return await self._session.catalog.convert_order(shard, order)
            case wire.OrderStatusUnused():
                return "unused"
            case wire.OrderStatusClosed():
                return "closed"
            case wire.OrderStatusBelowFloor():
                return "below_floor"

    @asynccontextmanager
    async def open_feed(
        self, pair: str, *, first_index: int | None = None
    ) -> AsyncIterator[AccountFeed]:
        """Follows the account in the shard of `pair` from `first_index`, by default from now."""
        shard = (await self._session.catalog.find_market(pair)).shard
        latest_index = (await self._read_summary(shard)).feed_index
        first_index = latest_index + 1 if first_index is None else first_index
        start = wire.LookupAccountFeed(shard, self.account_id, self._key.public_key, first_index)
        with closing(AccountFeed(self._session, start, latest_index)) as feed:
            yield feed

    async def _submit_action(
        self,
        market: Market,
        action: wire.Action,
        number: int | None,
        authorizer: wire.Authorizer = wire.Authorizer.ACCOUNT,
    ) -> Execution:
        shard = market.shard
        if (shard, authorizer) not in self._submitters:
            self._submitters[shard, authorizer] = Submitter(
                self._session, shard, self.account_id, self._key, authorizer
            )
        event = wire.Event(self.allocate_number() if number is None else number, action)
        record, receipt = await self._submitters[shard, authorizer].submit_event(event)
        execution = await self._session.catalog.convert_execution(record, receipt)
        if record.event != event:
            raise NumberConflictError(execution)
        return execution

    async def _read_summary(self, shard: int) -> wire.AccountSummary:
        query = wire.AccountQuerySummary()
        return (await self._read_state(shard, query, wire.QueryResultSummary)).value

    async def _read_state(
        self, shard: int, query: wire.AccountQuery, expected: type[_Result]
    ) -> _Result:
        self._session.get_group(shard).add_key(self._key)
        account_query = wire.QueryAccount(self.account_id, self._key.public_key, query)
        return await self._session.read_state(shard, account_query, expected)


def _build_transfer_proof(
    debit: Execution, action: wire.ActionTransferOut, outcome: wire.OutcomeTransferredOut
) -> wire.TransferProof:
    receipt = debit.receipt
    assert receipt.update.feed_index is not None, "an executed record has a feed_index"
    return wire.TransferProof(
        source=receipt.update.shard,
        transfer_index=outcome.transfer_index,
        asset=action.asset,
        asset_name=outcome.asset_name,
        amount=action.amount,
        number=debit.number,
        sequence=debit.sequence,
        feed_index=receipt.update.feed_index,
        proof=receipt.proof,
        certificate=receipt.certificate,
        signer_epoch=len(receipt.committee_changes),
    )


def _build_order(
    market: Market,
    side: SideLike,
    quantity: DecimalLike,
    price: DecimalLike | None,
    time_in_force: TimeInForce,
    self_trade: SelfTrade,
) -> wire.Order:
    return wire.Order(
        pair=market.pair_id,
        side=wire.Side(side),
        price=None if price is None else market.to_ticks(price),
        quantity=market.to_lots(quantity),
        time_in_force=_convert_time_in_force(time_in_force),
        self_trade=wire.SelfTradePrevention(self_trade),
    )


def _convert_time_in_force(value: TimeInForce) -> wire.TimeInForce:
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"time_in_force {value} has no time zone")
        microseconds = (value - _UNIX_EPOCH) // timedelta(microseconds=1)
        return wire.TimeInForceGoodTillTime(1000 * microseconds)
    if value not in _TIME_IN_FORCE_BY_NAME:
        names = ", ".join(_TIME_IN_FORCE_BY_NAME)
        raise ValueError(f"time_in_force {value!r} is not a datetime or one of {names}")
    return _TIME_IN_FORCE_BY_NAME[value]
