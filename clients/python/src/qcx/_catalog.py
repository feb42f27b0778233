"""Converts wire records to results, with the pairs and assets that the Rust SDK has read."""

from collections.abc import Awaitable, Callable
from dataclasses import replace
from decimal import Decimal

from . import wire
from ._native import Directory, format_trade_id
from .codec import decode
from .results import (
    Execution,
    FeedUpdate,
    Fill,
    Market,
    OpenOrder,
    Removal,
    Stop,
    Trigger,
    convert_time,
)


class Catalog:
    """The Rust SDK's directory, which verified reads extend when a name or an ID is unknown."""

    def __init__(
        self, directory: Directory, read_directory: Callable[[int | str], Awaitable[Directory]]
    ) -> None:
        self._directory = directory
        self._read_directory = read_directory
        self._markets: dict[tuple[int, int], Market] = {}
        self._current_shards: set[int] = set()

    async def load_shard(self, shard: int) -> None:
        self._directory = await self._read_directory(shard)
        self._current_shards.add(shard)

    async def load_pair(self, name: str) -> None:
        """Raises `ValueError` if the venue does not list `name`."""
        self._directory = await self._read_directory(name)

    def invalidate_shard(self, shard: int) -> None:
        """Makes the next call in `shard` read its listings again."""
        self._current_shards.discard(shard)

    def get_known_market(self, name: str) -> Market | None:
        key = self._directory.find_pair(name)
        return self._get_listing(*key) if key else None

    def get_current_market(self, name: str) -> Market | None:
        """Returns None until the pair's shard is read, because its tick size may have changed."""
        market = self.get_known_market(name)
        return market if market and market.shard in self._current_shards else None

    def has_listing(self, shard: int, name: str) -> bool:
        return self._directory.has_listing(shard, name)

    def list_listings(self, market: Market) -> list[Market]:
        """Returns all known listings of the name of `market`, including replaced ones."""
        pair_ids = self._directory.list_pair_ids(market.shard, market.pair_id)
        return [other for pair in pair_ids if (other := self._get_listing(market.shard, pair))]

    def _get_listing(self, shard: int, pair_id: int) -> Market | None:
        key = (shard, pair_id)
        if key not in self._markets and (encoded := self._directory.encode_market(*key)):
            self._markets[key] = Market(decode(encoded, wire.Market))
        return self._markets.get(key)

    async def get_market(self, shard: int, pair_id: int) -> Market:
        if not self._get_listing(shard, pair_id):
            await self.load_shard(shard)
        market = self._get_listing(shard, pair_id)
        assert market, "a shard lists every pair of its records"
        return market

    def find_asset(self, shard: int, name: str) -> int:
        return self._directory.find_asset(shard, name)

    async def get_asset_name(self, shard: int, asset: int) -> str:
        if not self._directory.get_asset_name(shard, asset):
            await self.load_shard(shard)
        name = self._directory.get_asset_name(shard, asset)
        assert name, "a shard lists every asset of its balances"
        return name

    async def convert_order(self, shard: int, detailed: wire.DetailedOrder) -> OpenOrder:
        order, stop = detailed.order, None
        market = await self.get_market(shard, order.pair)
        price, quantity = market.to_price(order.price), market.to_quantity(order.open_quantity)
        if terms := detailed.stop_order:
            limit_price, take_profit_price = (
                None if ticks is None else market.to_price(ticks)
                for ticks in (terms.order.price, terms.take_profit_price)
            )
            stop = Stop(market.to_price(terms.stop_price), limit_price, take_profit_price)
        return OpenOrder(order.number, market.name, order.side, price, quantity, stop)

    async def convert_execution(self, receipt: wire.Receipt, record_index: int) -> Execution:
        record = receipt.update.records[record_index]
        assert isinstance(record, wire.RecordExecuted), "record_index is that of an outcome"
        number, action, outcome = record.event.number, record.event.action, record.outcome
        reject_reason = outcome.value if isinstance(outcome, wire.OutcomeRejected) else None
        if reject_reason is wire.RejectReason.PAIR_DELISTED:
            self.invalidate_shard(receipt.update.shard)
        fills: tuple[Fill, ...] = ()
        filled_quantity = open_quantity = cancelled_quantity = Decimal(0)
        match action, outcome:
            case wire.ActionUnrecognized(), _:
                pass  # Its pair is unknown, so only `outcome` has its fills and quantities.
            case _, wire.OutcomePlaced() as placed:
                pair, side = _get_pair_and_side(action)
                market = await self.get_market(receipt.update.shard, pair)
                fills = tuple(
                    _convert_fill(market, receipt, record, side, fill_index, fill)
                    for fill_index, fill in enumerate(placed.fills)
                )
                filled_quantity = market.to_quantity(sum(fill.quantity for fill in placed.fills))
                open_quantity = market.to_quantity(placed.open_quantity)
                cancelled_quantity = market.to_quantity(placed.cancelled_quantity)
            case (
                wire.ActionCancel(pair=pair) | wire.ActionReduce(pair=pair),
                wire.OutcomeReduced() as reduced,
            ):
                market = await self.get_market(receipt.update.shard, pair)
                open_quantity = market.to_quantity(reduced.open_quantity)
                cancelled_quantity = market.to_quantity(reduced.cancelled_quantity)
        return Execution(
            number=number,
            sequence=record.sequence,
            reject_reason=reject_reason,
            fills=fills,
            filled_quantity=filled_quantity,
            open_quantity=open_quantity,
            cancelled_quantity=cancelled_quantity,
            action=action,
            outcome=outcome,
            receipt=receipt,
            remainder_cause=_find_remainder_cause(receipt, record_index),
        )

    async def _convert_trigger(
        self, receipt: wire.Receipt, record_index: int, triggered: wire.TriggeredOrder
    ) -> Trigger:
        market = await self.get_market(receipt.update.shard, triggered.order.pair)
        outcome = triggered.outcome
        placed = (
            outcome if isinstance(outcome, wire.OutcomePlaced) else wire.OutcomePlaced((), 0, 0)
        )
        return Trigger(
            pair=market.name,
            order_number=triggered.number,
            sequence=triggered.sequence,
            reject_reason=outcome.value if isinstance(outcome, wire.OutcomeRejected) else None,
            fills=tuple(
                _convert_fill(market, receipt, triggered, triggered.order.side, fill_index, fill)
                for fill_index, fill in enumerate(placed.fills)
            ),
            open_quantity=market.to_quantity(placed.open_quantity),
            cancelled_quantity=market.to_quantity(placed.cancelled_quantity),
            remainder_cause=_find_remainder_cause(receipt, record_index),
        )

    async def convert_update(self, feed_index: int, receipt: wire.Receipt) -> FeedUpdate:
        shard = receipt.update.shard
        executions, removals, triggers = [], [], []
        fills: list[Fill] = []
        for record_index, record in enumerate(receipt.update.records):
            match record:
                case wire.RecordExecuted():
                    executions.append(await self.convert_execution(receipt, record_index))
                    fills.extend(executions[-1].fills)
                case wire.RecordMakerFill(pair=pair, side=side, fill_index=fill_index, fill=fill):
                    market = await self.get_market(shard, pair)
                    fills.append(_convert_fill(market, receipt, record, side, fill_index, fill))
                case wire.RecordRebate(value=rebate):
                    fills[-1] = replace(fills[-1], rebate=rebate.amount)
                case wire.RecordTriggered(value=triggered):
                    triggers.append(await self._convert_trigger(receipt, record_index, triggered))
                    fills.extend(triggers[-1].fills)
                case wire.RecordOrderRemoved():
                    if record.cause is wire.RemovalCause.PAIR_DELISTED:
                        self.invalidate_shard(shard)
                    market = await self.get_market(shard, record.pair)
                    quantity = market.to_quantity(record.quantity)
                    removals.append(Removal(market.name, record.order, quantity, record.cause))
        return FeedUpdate(
            feed_index, tuple(executions), tuple(fills), tuple(removals), receipt, tuple(triggers)
        )


def _find_remainder_cause(receipt: wire.Receipt, record_index: int) -> wire.RemovalCause | None:
    match receipt.update.records[record_index + 1 : record_index + 2]:
        case (wire.RecordRemainderCancelled(value=remainder),):
            return remainder.cause
    return None


def _get_pair_and_side(action: wire.Action) -> tuple[int, wire.Side]:
    match action:
        case (
            wire.ActionPlace(value=order)
            | wire.ActionReplace(order=order)
            | wire.ActionPlaceStop(value=wire.StopPlacement(stop_order=wire.StopOrder(order=order)))
            | wire.ActionConditionalReplace(order=order)
        ):
            return order.pair, order.side
        case wire.ActionBuyWithQuote(pair=pair):
            return pair, wire.Side.BUY
    raise ValueError(f"action {action} places no order")


def _convert_fill(
    market: Market,
    receipt: wire.Receipt,
    record: wire.RecordExecuted | wire.RecordMakerFill | wire.TriggeredOrder,
    side: wire.Side,
    fill_index: int,
    fill: wire.Fill,
) -> Fill:
    price, quantity = market.to_price(fill.price), market.to_quantity(fill.quantity)
    if isinstance(record, wire.RecordMakerFill):
        number, is_maker = record.order, True
    elif isinstance(record, wire.TriggeredOrder):
        number, is_maker = record.number, False
    else:
        number, is_maker = record.event.number, False
    trade_id = format_trade_id(market.shard, record.sequence, fill_index)
    header_time = convert_time(receipt.certificate.header.time)
    time = header_time if receipt.update.time is None else convert_time(receipt.update.time)
    return Fill(
        market.name, number, side, price, quantity, fill.fee, is_maker, trade_id, time, header_time
    )
