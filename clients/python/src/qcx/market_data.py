"""A pair's certified trades and book changes, and a local book that follows them."""

from __future__ import annotations

import asyncio
import sys
from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from typing import TYPE_CHECKING

from . import wire
from ._session import Session
from .codec import decode, encode
from .feed import Feed
from .results import Depth, Level, Market, SideLike, convert_time

if TYPE_CHECKING:
    from ._native import Token, _MarketUpdate


@dataclass(frozen=True, slots=True)
class BookChange:
    """`quantity` was added to, removed from or traded with a resting order of `side`.

    A trade has a `trade_id`, except under rules version 1.
    """

    kind: wire.BookChangeKind
    order_sequence: int
    side: wire.Side
    price: Decimal
    quantity: Decimal
    trade_id: str | None = field(default=None, compare=False)


@dataclass(frozen=True, slots=True)
class BookOrder:
    """A resting order. `order_sequence` is the `sequence` of the execution that placed it."""

    order_sequence: int
    price: Decimal
    quantity: Decimal


@dataclass(frozen=True, slots=True)
class MarketUpdate:
    """One pair's changes in execution order. `feed_index` counts the updates of its shard.

    The changes happened at `time`. The header that certifies them has `header_time`.
    """

    feed_index: int
    time: datetime
    changes: tuple[BookChange, ...]
    header_time: datetime

    @property
    def trades(self) -> tuple[BookChange, ...]:
        """The changes of kind `traded`. Their `side` is the maker's."""
        return tuple(change for change in self.changes if change.kind is wire.BookChangeKind.TRADED)


class MarketFeed(Feed["_MarketUpdate"]):
    """A pair's trades and book changes. Created by `Client.open_market_feed`."""

    def __init__(self, session: Session, token: Token[int | _MarketUpdate], market: Market) -> None:
        super().__init__(session, token, f"shard {market.shard}")
        self._market = market
        self._lock = asyncio.Lock()
        # A conversion that reads a new listing can fail or be cancelled. Its update stays here.
        self._update: _MarketUpdate | None = None

    async def __anext__(self) -> MarketUpdate:
        async with self._lock:
            self._update = self._update or await self._receive_update()
            feed_index, time_ns, header_time_ns, encoded_changes = self._update
            decoded = decode(encoded_changes, tuple[tuple[wire.BookChange, str | None], ...])
            changes = [await self._convert_change(change, trade_id) for change, trade_id in decoded]
            self._update, self._next_index = None, feed_index + 1
            time, header_time = convert_time(time_ns), convert_time(header_time_ns)
            return MarketUpdate(feed_index, time, tuple(changes), header_time)

    async def _convert_change(self, change: wire.BookChange, trade_id: str | None) -> BookChange:
        market = await self._session.catalog.get_market(self._market.shard, change.pair)
        price, quantity = market.to_price(change.price), market.to_quantity(change.quantity)
        return BookChange(
            change.kind, change.order_sequence, change.side, price, quantity, trade_id
        )


@dataclass(frozen=True, slots=True)
class PairStatus:
    status: wire.MarketStatus
    mode: wire.TradingMode


@dataclass(frozen=True, slots=True)
class StatusUpdate:
    """The statuses that a pair took at `time`, in order. The last one holds afterwards."""

    feed_index: int
    time: datetime
    statuses: tuple[PairStatus, ...]


class StatusFeed(Feed["_MarketUpdate"]):
    """Each change of a pair's status or mode. Created by `Client.open_status_feed`."""

    async def __anext__(self) -> StatusUpdate:
        feed_index, time_ns, _, encoded = await self._receive_update()
        rows = decode(encoded, tuple[wire.PairStatus, ...])
        self._next_index = feed_index + 1
        statuses = tuple(PairStatus(row.status, row.mode) for row in rows)
        return StatusUpdate(feed_index, convert_time(time_ns), statuses)


class BookFeed(MarketFeed):
    """A `MarketFeed` with the book after the last update delivered. See `Client.open_book`."""

    # The encoded state of a closed feed.
    _final_depth: bytes | None = None
    _final_orders: dict[wire.Side, bytes] | None = None

    def get_depth(self, max_levels: int = 20) -> Depth:
        """Returns the best price levels. `max_levels=1` gives the best bid and offer."""
        encoded = self._final_depth or self._client.encode_book_depth(self._token, max_levels)
        return convert_depth(self._market, decode(encoded, wire.Depth), max_levels)

    def get_orders(self, side: SideLike) -> list[BookOrder]:
        """Returns the resting orders of `side` in execution priority."""
        to_price, to_quantity = self._market.to_price, self._market.to_quantity
        return [
            BookOrder(order.order_sequence, to_price(order.price), to_quantity(order.quantity))
            for order in decode(self._encode_orders(wire.Side(side)), tuple[wire.BookOrder, ...])
        ]

    def close(self) -> None:
        if self._next_index and not self._is_closed:
            self._final_depth = self._client.encode_book_depth(self._token, sys.maxsize)
            self._final_orders = {side: self._encode_orders(side) for side in wire.Side}
        super().close()

    def _encode_orders(self, side: wire.Side) -> bytes:
        if self._final_orders:
            return self._final_orders[side]
        return self._client.encode_book_orders(self._token, encode(side))


def convert_depth(market: Market, depth: wire.Depth, max_levels: int) -> Depth:
    bids, asks = (
        tuple(
            Level(market.to_price(level.price), market.to_quantity(level.lot_count))
            for level in levels[:max_levels]
        )
        for levels in (depth.bids, depth.asks)
    )
    return Depth(bids, asks)
