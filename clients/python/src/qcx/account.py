"""Trading, reads and feeds of one account."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from copy import copy
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Literal, Self, TypeAlias, TypeVar

from . import wire
from ._bridge import Call, ExecutionLocation
from ._native import SigningKey, read_clock
from ._session import Session
from .amounts import DecimalLike, from_units, to_units
from .codec import decode, encode
from .errors import NumberConflictError, QcxError, UnauthorizedError
from .feed import AccountFeed, check_first_index
from .results import Balance, Execution, Market, OpenOrder, SideLike, TotalBalance, Transfer

TimeInForce: TypeAlias = Literal["gtc", "ioc", "fok", "post_only"] | datetime
SelfTrade: TypeAlias = Literal["cancel_maker", "cancel_taker", "cancel_both"]

NumberSpace: TypeAlias = Literal["account", "account_management"]
_ActionBuilder: TypeAlias = Callable[[Market], wire.Action]

_TransferLocations: TypeAlias = tuple[ExecutionLocation, ExecutionLocation | None]
_Result = TypeVar("_Result")
_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)
_TIME_IN_FORCE_BY_NAME: dict[str, wire.TimeInForce] = {
    "gtc": wire.TimeInForceGtc(),
    "ioc": wire.TimeInForceIoc(),
    "fok": wire.TimeInForceFok(),
    "post_only": wire.TimeInForcePostOnly(),
}


def _compute_deadline(get_timeout: Callable[[], float]) -> float:
    """A duration would grow by the time until the extension module receives it."""
    return read_clock() + get_timeout()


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
        self._bot: int | None = None
        self._entry_locks: dict[int, asyncio.Lock] = {}
        self._entered_shards: set[int] = set()
        self._account_index = session.bridge.client.open_account(account_id, key)

    def with_bot(self, bot: int) -> Self:
        """Returns a handle for `bot`, 1 to 255. Its dead-man switch cancels only its own orders."""
        if type(bot) is not int or not 1 <= bot <= 255:
            raise ValueError(f"bot {bot!r} is not an integer from 1 to 255")
        account = copy(self)
        account._bot = bot
        return account

    def allocate_number(self) -> int:
        """Returns a new event number: the Unix time in microseconds, made strictly increasing."""
        return self._session.bridge.client.allocate_number()

    async def place_order(
        self,
        pair: str,
        side: SideLike,
        quantity: DecimalLike,
        *,
        price: DecimalLike | None,
        stop_price: DecimalLike | None = None,
        take_profit_price: DecimalLike | None = None,
        time_in_force: TimeInForce = "gtc",
        self_trade: SelfTrade = "cancel_maker",
        number: int | None = None,
        auto_fund: bool = False,
    ) -> Execution:
        """Places an order. `price=None` is a market order, and a datetime is good-till-time.

        With `stop_price`, it reserves its funds and waits until a trade reaches that price. With
        `take_profit_price` too, it rests at that price until then.

        With `auto_fund`, it first moves what the order lacks from the account's other shards.
        """

        def build_action(market: Market) -> wire.Action:
            order = _build_order(market, side, quantity, price, time_in_force, self_trade)
            stop_order = _build_stop_order(market, order, stop_price, take_profit_price)
            if stop_order:
                return wire.ActionPlaceStop(wire.StopPlacement(stop_order, None))
            return wire.ActionPlace(order)

        return await self._submit_action(pair, build_action, number, auto_fund=auto_fund)

    async def buy_with_quote(
        self,
        pair: str,
        amount: DecimalLike,
        *,
        self_trade: SelfTrade = "cancel_maker",
        number: int | None = None,
        auto_fund: bool = False,
    ) -> Execution:
        """Buys at market the lots that `amount` of the quote asset pays for, fees included."""
        terms = (from_units(to_units(amount)), wire.SelfTradePrevention(self_trade))
        return await self._submit_action(
            pair,
            lambda market: wire.ActionBuyWithQuote(market.pair_id, *terms),
            number,
            auto_fund=auto_fund,
        )

    async def replace_order(
        self,
        pair: str,
        target: int,
        side: SideLike,
        quantity: DecimalLike,
        *,
        price: DecimalLike | None,
        stop_price: DecimalLike | None = None,
        take_profit_price: DecimalLike | None = None,
        time_in_force: TimeInForce = "gtc",
        self_trade: SelfTrade = "cancel_maker",
        expected_open_quantity: DecimalLike | None = None,
        number: int | None = None,
    ) -> Execution:
        """Atomically replaces order `target`. The new order has the result's `number`.

        It is rejected with `target_changed` if the target's open quantity differs from
        `expected_open_quantity`. With `stop_price`, the target must still wait for its own.
        """

        def build_action(market: Market) -> wire.Action:
            order = _build_order(market, side, quantity, price, time_in_force, self_trade)
            expected = expected_open_quantity
            lot_count = None if expected is None else market.to_lots(expected)
            if stop_order := _build_stop_order(market, order, stop_price, take_profit_price):
                replaced = wire.ReplaceTarget(target, lot_count)
                return wire.ActionPlaceStop(wire.StopPlacement(stop_order, replaced))
            if lot_count is None:
                return wire.ActionReplace(target, order)
            return wire.ActionConditionalReplace(target, order, lot_count)

        return await self._submit_action(pair, build_action, number)

    async def cancel_order(self, pair: str, target: int, *, number: int | None = None) -> Execution:
        """Cancels the order whose number is `target`."""
        return await self._submit_action(
            pair, lambda market: wire.ActionCancel(market.pair_id, target), number
        )

    async def reduce_order(
        self, pair: str, target: int, quantity: DecimalLike, *, number: int | None = None
    ) -> Execution:
        """Lowers the open quantity of order `target` by `quantity`, and keeps its priority."""
        return await self._submit_action(
            pair,
            lambda market: wire.ActionReduce(market.pair_id, target, market.to_lots(quantity)),
            number,
        )

    async def cancel_all_orders(self, pair: str, *, number: int | None = None) -> Execution:
        """Cancels the account's orders in `pair`."""
        return await self._submit_action(
            pair, lambda market: wire.ActionCancelAll(market.pair_id), number
        )

    async def set_dead_man_switch(
        self, pair: str, delay: timedelta | None, *, number: int | None = None
    ) -> Execution:
        """Cancels all orders in the shard after `delay`, unless it is set again. None disarms."""
        timeout_ms = None if delay is None else delay // timedelta(milliseconds=1)
        return await self._submit_action(
            pair, lambda _: wire.ActionSetDeadManSwitch(timeout_ms), number
        )

    async def withdraw_funds(
        self, pair: str, asset: str, amount: DecimalLike, address: str, *, number: int
    ) -> Execution:
        """Debits escrow in the shard of `pair`. The receipt instructs custodians to pay `address`.

        Store `number` before the call, so that a repetition cannot withdraw again.
        """

        def build_action(market: Market) -> wire.Action:
            asset_id = self._session.catalog.find_asset(market.shard, asset)
            return wire.ActionWithdraw(asset_id, from_units(to_units(amount)), address)

        return await self._submit_action(pair, build_action, number)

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
        session = self._session
        bridge, get_timeout = session.bridge, session.start_timeout()
        destination, units = await session.find_shard(destination_pair), to_units(amount)

        def start_transfer(market: Market) -> tuple[Call[_TransferLocations], wire.Action]:
            asset_id = session.catalog.find_asset(market.shard, asset)
            action = wire.ActionTransferOut(destination, asset_id, from_units(units))
            encode(wire.Event(number, action))  # Checks the ranges.
            bridge.flush_events()  # Earlier calls precede the debit.
            token = bridge.client.start_transfer(
                self._account_index,
                number,
                (market.shard, destination),
                asset_id,
                units,
                _compute_deadline(get_timeout),
            )
            return bridge.start_call(token, number), action

        source, call, action = await self._start_in_order(source_pair, start_transfer)
        subject = f"{self._describe_shard(source.shard)} to shard {destination}"
        debit_location, credit_location = await session.complete_call(call, subject)
        debit = await session.convert_execution(debit_location)
        if debit.action != action:
            raise NumberConflictError(debit)
        return Transfer(
            debit, await session.convert_execution(credit_location) if credit_location else None
        )

    async def refund_transfer(self, source_pair: str, *, number: int) -> Execution:
        """Undoes transfer `number`, and returns the credit in the shard of `source_pair`.

        Raises `QcxError` if the destination has credited it. A repetition credits nothing more.
        """
        _check_number(number)
        session = self._session
        get_timeout, shard = session.start_timeout(), await session.find_shard(source_pair)
        token = session.bridge.client.start_refund(
            self._account_index, shard, number, _compute_deadline(get_timeout)
        )
        location, _ = await session.complete_call(
            session.bridge.start_call(token, number), self._describe_shard(shard)
        )
        return await session.convert_execution(location)

    async def get_balances(self, pair: str) -> dict[str, Balance]:
        """Reads the escrow in the shard of `pair`, by asset name."""
        catalog = self._session.catalog
        async with self._session.limit_reads(pair):
            shard = await self._session.find_shard(pair)
            return {
                await catalog.get_asset_name(shard, row.asset): Balance(row.available, row.reserved)
                for row in (await self._read_summary(shard)).balances
            }

    async def get_total_balances(self) -> dict[str, TotalBalance]:
        """Reads the funds in all shards and in transit between them, by asset name."""
        session = self._session
        token = session.bridge.client.start_totals_read(
            self._account_index, _compute_deadline(session.start_timeout())
        )
        rows = await session.complete_call(
            session.bridge.start_call(token), f"account {self.account_id}"
        )
        return {asset: TotalBalance(*map(Decimal, amounts)) for asset, amounts in rows}

    async def get_fee_tier(self, pair: str) -> wire.FeeRates | None:
        """Reads the tier in the shard of `pair`. Each fee is the lower of it and the pair's."""
        session = self._session
        async with session.limit_reads(pair):
            shard = await session.find_shard(pair)
            token = session.bridge.client.start_fee_tier_read(self._account_index, shard)
            encoded = await session.complete_call(
                session.bridge.start_call(token), self._describe_shard(shard)
            )
        tiers: tuple[wire.FeeRates, ...] = decode(encoded, tuple[wire.FeeRates, ...])
        return tiers[0] if tiers else None

    async def get_open_orders(self, pair: str) -> list[OpenOrder]:
        """Reads the open orders in `pair`. Each page of 10,000 is a separate verified read."""
        async with self._session.limit_reads(pair):
            orders = await self._read_orders(await self._session.find_shard(pair))
        return [order for order in orders if order.pair.upper() == pair.upper()]

    async def _read_orders(self, shard: int, number: int | None = None) -> list[OpenOrder]:
        session = self._session
        token = session.bridge.client.start_open_orders_read(self._account_index, shard, number)
        rows = await session.complete_call(
            session.bridge.start_call(token), self._describe_shard(shard)
        )
        return [
            await session.catalog.convert_order(shard, row)
            for row in decode(rows, tuple[wire.DetailedOrder, ...])
        ]

    async def get_order_status(
        self, pair: str, number: int, *, number_space: NumberSpace | None = None
    ) -> OpenOrder | Literal["unused", "closed", "below_floor"]:
        """Reads the state of event `number`. An `unused` number in flight can still execute.

        Orders have the `number_space` "account". Withdrawals, transfers and key changes have
        "account_management". The argument is required if only the latter has executed `number`.
        """
        _check_number(number)
        async with self._session.limit_reads(pair):
            shard = await self._session.find_shard(pair)
            status = await self._read_status(shard, number_space or "account", number)
            if (
                number_space is None
                and status in ("unused", "below_floor")
                and await self._read_status(shard, "account_management", number) == "closed"
            ):
                raise ValueError(
                    f"number {number} has executed as a withdrawal, transfer or key change, but "
                    'not as an order; pass number_space="account" or "account_management"'
                )
        return status

    async def _read_status(
        self, shard: int, number_space: NumberSpace, number: int
    ) -> OpenOrder | Literal["unused", "closed", "below_floor"]:
        bridge, authorizer = self._session.bridge, encode(wire.Authorizer(number_space))
        token = bridge.client.start_status_read(self._account_index, shard, authorizer, number)
        encoded = await self._session.complete_call(
            bridge.start_call(token), self._describe_shard(shard)
        )
        status: wire.OrderStatus = decode(encoded, wire.OrderStatus)
        match status:
            case wire.OrderStatusOpen():
                orders = await self._read_orders(shard, number)
                return orders[0] if orders else "closed"
            case wire.OrderStatusUnused():
                return "unused"
            case wire.OrderStatusClosed():
                return "closed"
            case wire.OrderStatusBelowFloor():
                return "below_floor"

    @asynccontextmanager
    async def open_feed(
        self, pair: str, *, first_index: int | None = None, recovery_epoch: int = 0
    ) -> AsyncIterator[AccountFeed]:
        """Follows the account in the shard of `pair` from `first_index`, by default from now."""
        get_timeout, shard = self._session.start_timeout(), await self._session.find_shard(pair)
        check_first_index(first_index, recovery_epoch)
        token = self._session.bridge.client.start_account_feed(
            self._account_index, shard, first_index, recovery_epoch
        )
        with closing(AccountFeed(self._session, token, self._describe_shard(shard))) as feed:
            await feed.wait_until_open(pair, get_timeout())
            yield feed

    async def _start_in_order(
        self, pair: str, start_call: Callable[[Market], tuple[Call[_Result], wire.Action]]
    ) -> tuple[Market, Call[_Result], wire.Action]:
        started: list[tuple[Market, Call[_Result], wire.Action]] = []
        self._session.latest_calls[self.account_id] = start_call
        try:
            await self._session.run_with_market(
                pair, lambda market: started.append((market, *start_call(market))), self.account_id
            )
        except asyncio.CancelledError:
            for _, call, _ in started:  # The call starts before this task resumes.
                self._session.bridge.cancel_call(call)
            raise
        return started[0]

    async def _submit_action(
        self,
        pair: str,
        build_action: _ActionBuilder,
        number: int | None,
        running_timeout: Callable[[], float] | None = None,
        auto_fund: bool = False,
    ) -> Execution:
        if number is not None:
            _check_number(number)
        session, bot = self._session, self._bot or 0
        bridge, get_timeout = session.bridge, running_timeout or session.start_timeout()

        def queue_event(market: Market) -> tuple[Call[tuple[ExecutionLocation, bool]], wire.Action]:
            action = build_action(market)
            encoded = encode(action, wire.Action)
            deadline = _compute_deadline(get_timeout)
            submission = (self._account_index, market.shard, encoded, number, bot, deadline)
            if auto_fund:
                bridge.flush_events()  # Earlier calls precede the order.
                return bridge.start_call(*bridge.client.start_funded_event(submission)), action
            return bridge.queue_event(submission), action

        entered_count = len(self._entered_shards)
        try:
            market, call, action = await self._start_in_order(pair, queue_event)
        except ValueError:
            if number is not None and (
                original := await self._find_original(pair, build_action, number, get_timeout)
            ):
                return original
            raise
        try:
            location, is_conflict = await session.complete_call(
                call, self._describe_shard(market.shard)
            )
        except UnauthorizedError:
            await self._enter_shard(market.shard, get_timeout)
            has_new_entry = len(self._entered_shards) > entered_count
            # After a later call, a new event would break call order.
            if has_new_entry and session.latest_calls[self.account_id] is queue_event:
                return await self._submit_action(pair, build_action, number, get_timeout, auto_fund)
            raise
        execution = await session.convert_execution(location)
        if not is_conflict and execution.action != action:
            async with session.limit_reads(pair, get_timeout()):
                await session.catalog.load_shard(market.shard)
            is_conflict = execution.action not in self._list_variants(market, build_action)
        if is_conflict:
            raise NumberConflictError(execution)
        if number is None and execution.reject_reason is wire.RejectReason.PAIR_DELISTED:
            with suppress(QcxError):  # The certified rejection stays the result.
                async with session.limit_reads(pair, get_timeout()):
                    await session.catalog.load_shard(market.shard)
            has_successor = session.catalog.get_known_market(pair) is not market
            # After a later call, a new event would break call order.
            if has_successor and session.latest_calls[self.account_id] is queue_event:
                return await self._submit_action(pair, build_action, None, get_timeout, auto_fund)
        return execution

    async def _enter_shard(self, shard: int, get_timeout: Callable[[], float]) -> None:
        """Gives the account's grants to a shard that the custodians registered after them, once."""
        bridge = self._session.bridge
        async with self._entry_locks.setdefault(shard, asyncio.Lock()):
            if shard not in self._entered_shards:
                deadline = _compute_deadline(get_timeout)
                call = bridge.start_call(
                    bridge.client.start_entry(self._account_index, shard, deadline)
                )
                if await self._session.complete_call(call, self._describe_shard(shard)):
                    self._entered_shards.add(shard)

    def _list_variants(self, market: Market, build_action: _ActionBuilder) -> list[wire.Action]:
        """Returns the actions that one call has under the successive listings of its pair."""
        actions = []
        for listing in self._session.catalog.list_listings(market):
            with suppress(ValueError):
                encode(action := build_action(listing), wire.Action)
                actions.append(action)
        return actions

    async def _find_original(
        self, pair: str, build_action: _ActionBuilder, number: int, get_timeout: Callable[[], float]
    ) -> Execution | None:
        """Looks up a call that is invalid now, but may have executed under an earlier listing."""
        session, market = self._session, self._session.catalog.get_current_market(pair)
        if not market or not (variants := self._list_variants(market, build_action)):
            return None
        token = session.bridge.client.start_outcome_lookup(
            self._account_index,
            market.shard,
            number,
            self._bot or 0,
            _compute_deadline(get_timeout),
        )
        (result,) = await session.complete_call(
            session.bridge.start_call(token, number), self._describe_shard(market.shard)
        )
        if not result:
            return None
        location, is_conflict = result
        execution = await session.convert_execution(location)
        if is_conflict or execution.action not in variants:
            raise NumberConflictError(execution) from None
        return execution

    def _describe_shard(self, shard: int) -> str:
        return f"account {self.account_id}, shard {shard}"

    async def _read_summary(self, shard: int) -> wire.AccountSummary:
        query = wire.AccountQuerySummary()
        return (await self._read_state(shard, query, wire.QueryResultSummary)).value

    async def _read_state(
        self, shard: int, query: wire.AccountQuery, expected: type[_Result]
    ) -> _Result:
        account_query = wire.QueryAccount(self.account_id, self._key.public_key, query)
        return await self._session.read_state(shard, account_query, expected)


def _check_number(number: int) -> None:
    if type(number) is not int or not 0 <= number < 2**64:
        raise ValueError(f"number {number!r} is not an unsigned 64-bit integer")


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


def _build_stop_order(
    market: Market,
    order: wire.Order,
    stop_price: DecimalLike | None,
    take_profit_price: DecimalLike | None,
) -> wire.StopOrder | None:
    take_profit_ticks = None if take_profit_price is None else market.to_ticks(take_profit_price)
    if stop_price is not None:
        return wire.StopOrder(order, market.to_ticks(stop_price), take_profit_ticks)
    if take_profit_price is not None:
        raise ValueError("take_profit_price requires a stop_price")
    return None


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
