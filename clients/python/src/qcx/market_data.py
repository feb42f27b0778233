"""A pair's certified trades and book changes, and a local book that follows them."""

from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from heapq import nsmallest

from . import wire
from ._certifier import CertifiedMarketUpdate
from ._feed_buffer import BufferedFeed, FeedBuffer
from ._session import MAX_ROW_COUNT, Session
from .results import Depth, Level, Market, SideLike


@dataclass(frozen=True, slots=True)
class BookChange:
    """`quantity` was added to, removed from or traded with a resting order of `side`."""

    kind: wire.BookChangeKind
    order_sequence: int
    side: wire.Side
    price: Decimal
    quantity: Decimal


@dataclass(frozen=True, slots=True)
class BookOrder:
    """A resting order. `order_sequence` is the `sequence` of the execution that placed it."""

    order_sequence: int
    price: Decimal
    quantity: Decimal


@dataclass(frozen=True, slots=True)
class MarketUpdate:
    """One pair's changes in execution order. `feed_index` counts the updates of its shard."""

    feed_index: int
    time: datetime
    changes: tuple[BookChange, ...]

    @property
    def trades(self) -> tuple[BookChange, ...]:
        """The changes of kind `traded`. Their `side` is the maker's."""
        return tuple(change for change in self.changes if change.kind is wire.BookChangeKind.TRADED)


class MarketFeed(BufferedFeed[CertifiedMarketUpdate]):
    """An asynchronous iterator of verified updates. Created by `Client.open_market_feed`.

    Cancelling a wait for the next update loses nothing. Iteration ends when the feed or its client
    is closed.
    """

    def __init__(
        self, session: Session, market: Market, first_index: int, latest_index: int
    ) -> None:
        self._market = market
        start = wire.LookupMarketFeed(market.shard, first_index)
        handlers = session.get_group(market.shard).market_handlers[market.shard]
        self._buffer = FeedBuffer(session, start, latest_index, handlers)

    async def __anext__(self) -> MarketUpdate:
        while True:
            certified = await self._receive_update()
            if changes := tuple(map(self._convert_change, certified.update.changes)):
                elapsed = timedelta(microseconds=certified.certificate.header.time // 1000)
                time = datetime.fromtimestamp(0, UTC) + elapsed
                return MarketUpdate(certified.update.feed_index, time, changes)

    async def _receive_update(self) -> CertifiedMarketUpdate:
        """Returns the shard's next update, without the changes of other pairs."""
        certified = await self._buffer.peek_update()
        self._buffer.consume_update()
        pair_id = self._market.pair_id
        changes = tuple(change for change in certified.update.changes if change.pair == pair_id)
        return replace(certified, update=replace(certified.update, changes=changes))

    def _convert_change(self, change: wire.BookChange) -> BookChange:
        market = self._market
        price, quantity = market.to_price(change.price), market.to_quantity(change.quantity)
        return BookChange(change.kind, change.order_sequence, change.side, price, quantity)


class _BookSide:
    """The pages of a snapshot have different feed indexes, and each covers a range of priorities.

    A change applies only if it is newer than the page that covers it.
    """

    def __init__(self, side: wire.Side, pages: list[wire.BookOrders]) -> None:
        # Prices are stored multiplied by `_sign`, so that the best one sorts first.
        self._sign = -1 if side is wire.Side.BUY else 1
        self.order_lots = Counter[tuple[int, int]]()
        self.level_lots = Counter[int]()
        self.page_indexes = [page.feed_index for page in pages]
        self._page_ends = [self._get_priority(page.orders[-1]) for page in pages[:-1]]
        for page in pages:
            for order in page.orders:
                self._add_lots(self._get_priority(order), order.quantity)

    def apply_change(self, feed_index: int, change: wire.BookChange) -> None:
        priority = self._get_priority(change)
        if feed_index > self.page_indexes[bisect_left(self._page_ends, priority)]:
            is_added = change.kind is wire.BookChangeKind.ADDED
            self._add_lots(priority, change.quantity if is_added else -change.quantity)

    def _get_priority(self, order: wire.BookOrder | wire.BookChange) -> tuple[int, int]:
        return self._sign * order.price, order.order_sequence

    def _add_lots(self, priority: tuple[int, int], lot_count: int) -> None:
        price, _ = priority
        self.order_lots[priority] += lot_count
        self.level_lots[price] += lot_count
        if not self.order_lots[priority]:
            del self.order_lots[priority]
        if not self.level_lots[price]:
            del self.level_lots[price]


async def read_book_side(session: Session, market: Market, side: wire.Side) -> _BookSide:
    pages, after = [], None
    while True:
        query = wire.QueryBookOrders(market.pair_id, side, after, MAX_ROW_COUNT)
        page = (await session.read_state(market.shard, query, wire.QueryResultBookOrders)).value
        pages.append(page)
        if len(page.orders) < MAX_ROW_COUNT:
            return _BookSide(side, pages)
        after = (page.orders[-1].price, page.orders[-1].order_sequence)


class BookFeed(MarketFeed):
    """A `MarketFeed` with the book after the last update delivered. See `Client.open_book`."""

    def __init__(self, session: Session, market: Market, sides: dict[wire.Side, _BookSide]) -> None:
        indexes = [index for side in sides.values() for index in side.page_indexes]
        self._sides = sides
        self._newest_page_index = max(indexes)
        super().__init__(session, market, min(indexes) + 1, self._newest_page_index)

    async def wait_until_consistent(self) -> None:
        """Applies the updates that lie between the pages of the snapshot."""
        while self.next_index <= self._newest_page_index:
            await self._receive_update()

    def get_depth(self, max_levels: int = 20) -> Depth:
        """Returns the best price levels. `max_levels=1` gives the best bid and offer."""
        market = self._market
        bids, asks = (
            tuple(
                Level(market.to_price(abs(price)), market.to_quantity(lot_count))
                for price, lot_count in nsmallest(max_levels, self._sides[side].level_lots.items())
            )
            for side in (wire.Side.BUY, wire.Side.SELL)
        )
        return Depth(bids, asks)

    def get_orders(self, side: SideLike) -> list[BookOrder]:
        """Returns the resting orders of `side` in execution priority."""
        market, orders = self._market, self._sides[wire.Side(side)].order_lots
        return [
            BookOrder(sequence, market.to_price(abs(price)), market.to_quantity(lot_count))
            for (price, sequence), lot_count in sorted(orders.items())
        ]

    async def _receive_update(self) -> CertifiedMarketUpdate:
        certified = await super()._receive_update()
        for change in certified.update.changes:
            self._sides[change.side].apply_change(certified.update.feed_index, change)
        return certified
