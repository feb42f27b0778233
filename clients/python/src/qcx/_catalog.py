"""Resolves pair and asset names, and converts wire records to results."""

from collections.abc import Awaitable, Callable
from decimal import Decimal

from . import wire
from ._native import format_trade_id
from .results import Execution, FeedUpdate, Fill, Market, OpenOrder, Removal, convert_time


class Catalog:
    """The genesis listings, extended by verified reads when a name or an ID is unknown."""

    def __init__(
        self, genesis: wire.Genesis, read_markets: Callable[[int], Awaitable[wire.ShardMarkets]]
    ) -> None:
        self._genesis = genesis
        self._read_markets = read_markets
        self._markets = {(entry.shard, entry.pair): Market(entry) for entry in genesis.markets}
        self._markets_by_name = {market.name: market for market in self._markets.values()}
        self._asset_names: dict[tuple[int, int], str] = {}
        self._current_shards: set[int] = set()
        # By upper-case name, the shards that list it. The Rust SDK ignores the case of a name.
        self._genesis_shards = {entry.name.upper(): entry.shard for entry in genesis.markets}
        self._listing_shards: dict[str, set[int]] = {}
        # The names that need no search for a second listing. A genesis name keeps its shard.
        self.resolved_names = set(self._markets_by_name)

    def get_known_market(self, name: str) -> Market | None:
        return self._markets_by_name.get(name)

    def get_current_market(self, name: str) -> Market | None:
        """Returns None until the pair's shard is read, because its tick size may have changed."""
        market = self._markets_by_name.get(name)
        is_current = market and market.shard in self._current_shards
        return market if is_current and not self.is_ambiguous(name) else None

    def is_ambiguous(self, name: str) -> bool:
        """Whether several shards have listed a `name` that the genesis lacks, in any case."""
        return len(self._listing_shards.get(name.upper(), ())) > 1

    def list_listings(self, market: Market) -> list[Market]:
        """Returns all known listings of the name of `market`, including replaced ones."""
        key = (market.shard, market.name)
        return [other for other in self._markets.values() if (other.shard, other.name) == key]

    def invalidate_shard(self, shard: int) -> None:
        """Makes the next call in `shard` read its listings again."""
        self._current_shards.discard(shard)

    def find_asset(self, shard: int, name: str) -> int:
        if name in self._genesis.assets:
            return self._genesis.assets.index(name)
        for (listing_shard, asset), asset_name in self._asset_names.items():
            if (listing_shard, asset_name) == (shard, name):
                return asset
        raise ValueError(f"asset {name!r} is not listed in shard {shard}; names are case-sensitive")

    async def get_asset_name(self, shard: int, asset: int) -> str:
        if asset < len(self._genesis.assets):
            return self._genesis.assets[asset]
        if (shard, asset) not in self._asset_names:
            await self.load_shard(shard)
        return self._asset_names[shard, asset]

    async def convert_order(self, shard: int, order: wire.OpenOrder) -> OpenOrder:
        market = await self.get_market(shard, order.pair)
        price, quantity = market.to_price(order.price), market.to_quantity(order.open_quantity)
        return OpenOrder(order.number, market.name, order.side, price, quantity)

    async def convert_execution(
        self, record: wire.RecordExecuted, receipt: wire.Receipt
    ) -> Execution:
        number, action, outcome = record.event.number, record.event.action, record.outcome
        reject_reason = outcome.value if isinstance(outcome, wire.OutcomeRejected) else None
        if reject_reason is wire.RejectReason.PAIR_DELISTED:
            self.invalidate_shard(receipt.update.shard)
        fills: tuple[Fill, ...] = ()
        filled_quantity = open_quantity = cancelled_quantity = Decimal(0)
        match action, outcome:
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
        )

    async def convert_update(self, feed_index: int, receipt: wire.Receipt) -> FeedUpdate:
        shard = receipt.update.shard
        executions, removals = [], []
        fills: list[Fill] = []
        for record in receipt.update.records:
            match record:
                case wire.RecordExecuted():
                    executions.append(await self.convert_execution(record, receipt))
                    fills.extend(executions[-1].fills)
                case wire.RecordMakerFill(pair=pair, side=side, fill_index=fill_index, fill=fill):
                    market = await self.get_market(shard, pair)
                    fills.append(_convert_fill(market, receipt, record, side, fill_index, fill))
                case wire.RecordOrderRemoved():
                    if record.cause is wire.RemovalCause.PAIR_DELISTED:
                        self.invalidate_shard(shard)
                    market = await self.get_market(shard, record.pair)
                    quantity = market.to_quantity(record.quantity)
                    removals.append(Removal(market.name, record.order, quantity, record.cause))
        return FeedUpdate(feed_index, tuple(executions), tuple(fills), tuple(removals), receipt)

    async def get_market(self, shard: int, pair_id: int) -> Market:
        if (shard, pair_id) not in self._markets:
            await self.load_shard(shard)
        return self._markets[shard, pair_id]

    async def load_shard(self, shard: int) -> None:
        listed = await self._read_markets(shard)
        for listing in listed.listings:
            if (shard, listing.market.pair) not in self._markets:
                market = self._markets[shard, listing.market.pair] = Market(listing.market)
                upper_case_name = market.name.upper()
                if upper_case_name not in self._genesis_shards:
                    self._listing_shards.setdefault(upper_case_name, set()).add(shard)
                elif self._genesis_shards[upper_case_name] != shard:
                    continue
                predecessor = self._markets_by_name.get(market.name)
                if not predecessor or predecessor.shard == shard:
                    self._markets_by_name[market.name] = market
        for asset in listed.assets:
            self._asset_names[shard, asset.asset] = asset.name
        self._current_shards.add(shard)


def _get_pair_and_side(action: wire.Action) -> tuple[int, wire.Side]:
    match action:
        case (
            wire.ActionPlace(value=order)
            | wire.ActionReplace(order=order)
            | wire.ActionConditionalReplace(order=order)
        ):
            return order.pair, order.side
        case wire.ActionBuyWithQuote(pair=pair):
            return pair, wire.Side.BUY
    raise ValueError(f"action {action} places no order")


def _convert_fill(
    market: Market,
    receipt: wire.Receipt,
    record: wire.RecordExecuted | wire.RecordMakerFill,
    side: wire.Side,
    fill_index: int,
    fill: wire.Fill,
) -> Fill:
    price, quantity = market.to_price(fill.price), market.to_quantity(fill.quantity)
    if isinstance(record, wire.RecordMakerFill):
        number, is_maker = record.order, True
    else:
        number, is_maker = record.event.number, False
    trade_id = format_trade_id(market.shard, record.sequence, fill_index)
    header_time = convert_time(receipt.certificate.header.time)
    time = header_time if receipt.update.time is None else convert_time(receipt.update.time)
    return Fill(
        market.name, number, side, price, quantity, fill.fee, is_maker, trade_id, time, header_time
    )
