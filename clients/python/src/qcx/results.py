"""Markets and verified results, with pair names and decimals instead of IDs, ticks and lots."""

from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Literal, TypeAlias

from . import wire
from .amounts import DecimalLike, from_units, to_units

SideLike: TypeAlias = wire.Side | Literal["buy", "sell"]
_UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


def convert_time(time_ns: int) -> datetime:
    return _UNIX_EPOCH + timedelta(microseconds=time_ns // 1000)


class Market:
    """A pair and its price and quantity grids. Conversions never round."""

    def __init__(self, definition: wire.Market) -> None:
        self.name = definition.name
        self.pair_id = definition.pair
        self.shard = definition.shard
        self.tick_size = definition.tick_size
        self.lot_size = definition.lot_size
        self._tick_units = to_units(self.tick_size)
        self._lot_units = to_units(self.lot_size)

    def __repr__(self) -> str:
        return f"<Market {self.name}, tick_size {self.tick_size:f}, lot_size {self.lot_size:f}>"

    def to_ticks(self, price: DecimalLike) -> int:
        return self._count_steps("price", price, "tick_size", self._tick_units)

    def to_lots(self, quantity: DecimalLike) -> int:
        return self._count_steps("quantity", quantity, "lot_size", self._lot_units)

    def to_price(self, tick_count: int) -> Decimal:
        return from_units(tick_count * self._tick_units)

    def to_quantity(self, lot_count: int) -> Decimal:
        return from_units(lot_count * self._lot_units)

    def _count_steps(self, name: str, value: DecimalLike, step_name: str, step_units: int) -> int:
        count, remainder = divmod(to_units(value, name), step_units)
        if remainder or not count:
            raise ValueError(
                f"{name} {value} is not a positive multiple of the "
                f"{step_name} {from_units(step_units):f} of {self.name}"
            )
        return count


@dataclass(frozen=True, slots=True)
class Rules:
    """A pair's current trading rules. Each band is its lowest and its highest price."""

    status: wire.MarketStatus
    mode: wire.TradingMode
    maker_fee_ppm: int
    taker_fee_ppm: int
    min_notional: Decimal
    price_band: tuple[Decimal, Decimal] | None
    band_ppm: int
    dynamic_band: tuple[Decimal, Decimal] | None


@dataclass(frozen=True, slots=True)
class Fill:
    """The account's side of one trade. `fee` and `rebate` are in the quote asset.

    The orders matched at `time`. The header that certifies the trade has `header_time`.
    """

    pair: str
    order_number: int
    side: wire.Side
    price: Decimal
    quantity: Decimal
    fee: Decimal
    is_maker: bool
    trade_id: str = field(default="", compare=False)
    time: datetime = field(default=_UNIX_EPOCH, compare=False)
    header_time: datetime = field(default=_UNIX_EPOCH, compare=False)
    rebate: Decimal = Decimal(0)


@dataclass(frozen=True, slots=True)
class Execution:
    """The one, final outcome of an event. The quantities are those right after the event.

    `remainder_cause` says why the shard cancelled a remainder, unless the order's terms do.
    """

    number: int
    sequence: int
    reject_reason: wire.RejectReason | None
    fills: tuple[Fill, ...]
    filled_quantity: Decimal
    open_quantity: Decimal
    cancelled_quantity: Decimal
    action: wire.Action = field(repr=False)
    outcome: wire.Outcome = field(repr=False)
    receipt: wire.Receipt = field(repr=False, compare=False)
    remainder_cause: wire.RemovalCause | None = None


@dataclass(frozen=True, slots=True)
class Transfer:
    """The two events of a transfer. `credit` is None if the source shard rejected the debit."""

    debit: Execution
    credit: Execution | None

    @property
    def is_complete(self) -> bool:
        """Whether this call or an earlier one credited the destination."""
        accepted_reasons = (None, wire.RejectReason.TRANSFER_ALREADY_CREDITED)
        return self.credit is not None and self.credit.reject_reason in accepted_reasons


@dataclass(frozen=True, slots=True)
class Removal:
    """An order that the shard removed without a cancellation."""

    pair: str
    order_number: int
    quantity: Decimal
    cause: wire.RemovalCause


@dataclass(frozen=True, slots=True)
class Trigger:
    """The execution of a stop order. A rejection closes the order."""

    pair: str
    order_number: int
    sequence: int
    reject_reason: wire.RejectReason | None
    fills: tuple[Fill, ...]
    open_quantity: Decimal
    cancelled_quantity: Decimal
    remainder_cause: wire.RemovalCause | None


@dataclass(frozen=True, slots=True)
class FeedUpdate:
    """One update of an account's feed. `fills` has both its maker and its taker fills."""

    feed_index: int
    executions: tuple[Execution, ...]
    fills: tuple[Fill, ...]
    removals: tuple[Removal, ...]
    receipt: wire.Receipt = field(repr=False, compare=False)
    triggers: tuple[Trigger, ...] = ()


@dataclass(frozen=True, slots=True)
class Balance:
    available: Decimal
    reserved: Decimal


@dataclass(frozen=True, slots=True)
class TotalBalance:
    """One asset over all shards. `in_transit` has left one shard and not yet reached another."""

    available: Decimal
    reserved: Decimal
    in_transit: Decimal
    total: Decimal


@dataclass(frozen=True, slots=True)
class Stop:
    """The prices of a stop order that has not been triggered. A stop-market has no limit price."""

    stop_price: Decimal
    limit_price: Decimal | None
    take_profit_price: Decimal | None


@dataclass(frozen=True, slots=True)
class OpenOrder:
    """With a `stop`, `price` is the first of its take-profit, limit and stop price that it has."""

    number: int
    pair: str
    side: wire.Side
    price: Decimal
    open_quantity: Decimal
    stop: Stop | None = None


@dataclass(frozen=True, slots=True)
class Level:
    price: Decimal
    quantity: Decimal


@dataclass(frozen=True, slots=True)
class Depth:
    """A pair's price levels, best first."""

    bids: tuple[Level, ...]
    asks: tuple[Level, ...]
