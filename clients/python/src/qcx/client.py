"""The entry point: a client of one venue."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from decimal import Decimal
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Self

from . import wire
from ._native import SigningKey
from ._session import Session, convert_topology
from .account import Account
from .feed import check_first_index
from .market_data import BookFeed, MarketFeed, StatusFeed, convert_depth
from .results import Depth, Market, Rules
from .venue import Topology, Venue

if TYPE_CHECKING:
    from ._native import Token, _MarketUpdate

_DEFAULT_TIMEOUT_SECONDS = 10.0


class Client:
    """Connects to a group's four nodes on first use. Use it from one event loop.

    `timeout` limits each call, in seconds.
    """

    def __init__(
        self, venue: Venue, topology: Topology, *, timeout: float = _DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        if not timeout > 0:
            raise ValueError(f"timeout must be positive, not {timeout}")
        self.venue = venue
        self._session = Session(venue, topology, timeout)
        self._accounts: dict[tuple[int, bytes], Account] = {}

    @classmethod
    def from_directory(
        cls, directory: str | PathLike[str], *, timeout: float = _DEFAULT_TIMEOUT_SECONDS
    ) -> Self:
        """Loads `genesis.toml`, `topology.toml` and any `committee.toml` from `directory`."""
        venue = Venue.from_file(Path(directory, "genesis.toml"))
        return cls(venue, Topology.from_file(Path(directory, "topology.toml")), timeout=timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Disconnects. Events in flight raise `UnknownOutcomeError`, and open orders stay."""
        await self._session.close()

    def set_topology(self, topology: Topology) -> None:
        """Follows changed addresses, such as those of a replacement operator."""
        self._session.bridge.client.set_topology(convert_topology(topology))

    def open_account(self, account_id: int, key: SigningKey) -> Account:
        """Returns a handle that signs with `key`, the owner key or an API key. Sends nothing."""
        if type(account_id) is not int or not 0 <= account_id < 2**64:
            raise ValueError(f"account_id {account_id!r} is not an unsigned 64-bit integer")
        identity = (account_id, key.public_key)
        if identity not in self._accounts:
            self._accounts[identity] = Account(self._session, account_id, key)
        return self._accounts[identity]

    async def get_market(self, pair: str) -> Market:
        """Reads the current grids of `pair` and its shard. It may be listed after genesis."""
        async with self._session.limit_reads(pair):
            return await self._session.read_market(pair)

    async def get_rules(self, pair: str) -> Rules:
        """Reads the status, mode, fees and price bands of `pair`."""
        session = self._session
        async with session.limit_reads(pair):
            shard = await session.find_shard(pair)
            answer = await session.read_state(shard, wire.QueryCatalog(), wire.QueryResultCatalog)
        rows = zip(answer.value.markets.listings, answer.value.protections, strict=True)
        listing, state = [row for row in rows if row[0].market.name.upper() == pair.upper()][-1]
        market, rules = Market(listing.market), listing.rules

        def convert_band(band: wire.PriceBand | None) -> tuple[Decimal, Decimal] | None:
            return (market.to_price(band.min), market.to_price(band.max)) if band else None

        return Rules(
            status=rules.status,
            mode=state.protection.mode,
            maker_fee_ppm=rules.maker_fee_ppm,
            taker_fee_ppm=rules.taker_fee_ppm,
            min_notional=rules.min_notional,
            price_band=convert_band(rules.price_band),
            band_ppm=state.protection.band_ppm,
            dynamic_band=convert_band(state.band),
        )

    async def get_depth(self, pair: str, *, max_levels: int = 20) -> Depth:
        """Reads the best `max_levels` price levels of each side, as two operators signed them."""
        session = self._session
        async with session.limit_reads(pair):
            market = session.catalog.get_current_market(pair) or await session.read_market(pair)
            while True:
                depth = await self._read_depth(market, max_levels)
                # A change of the tick size empties the old listing.
                if (
                    depth.bids
                    or depth.asks
                    or (latest := await session.read_market(pair)) is market
                ):
                    return convert_depth(market, depth, max_levels)
                market = latest

    @asynccontextmanager
    async def open_market_feed(
        self, pair: str, *, first_index: int | None = None, recovery_epoch: int = 0
    ) -> AsyncIterator[MarketFeed]:
        """Follows the trades and book changes of `pair` from `first_index`, by default from now."""
        get_timeout = self._session.start_timeout()
        market, token = await self._start_feed(pair, first_index, recovery_epoch, False)
        with closing(MarketFeed(self._session, token, market)) as feed:
            await feed.wait_until_open(pair, get_timeout())
            yield feed

    @asynccontextmanager
    async def open_status_feed(
        self, pair: str, *, first_index: int | None = None, recovery_epoch: int = 0
    ) -> AsyncIterator[StatusFeed]:
        """Follows the status and the mode of `pair`. The indexes are those of its market feed."""
        get_timeout = self._session.start_timeout()
        market, token = await self._start_feed(pair, first_index, recovery_epoch, True)
        with closing(StatusFeed(self._session, token, f"shard {market.shard}")) as feed:
            await feed.wait_until_open(pair, get_timeout())
            yield feed

    async def _start_feed(
        self, pair: str, first_index: int | None, recovery_epoch: int, is_status_feed: bool
    ) -> "tuple[Market, Token[int | _MarketUpdate]]":
        check_first_index(first_index, recovery_epoch)
        async with self._session.limit_reads(pair):
            market = await self._session.run_with_market(pair, lambda market: market)
        return market, self._session.bridge.client.start_market_feed(
            market.shard, market.pair_id, first_index, recovery_epoch, is_status_feed
        )

    @asynccontextmanager
    async def open_book(self, pair: str) -> AsyncIterator[BookFeed]:
        """Reads all resting orders of `pair`. Iterating over the result keeps them current."""
        get_timeout = self._session.start_timeout()
        market = await self.get_market(pair)
        token = self._session.bridge.client.start_book_feed(market.shard, market.pair_id)
        with closing(BookFeed(self._session, token, market)) as book:
            await book.wait_until_open(pair, get_timeout())
            yield book

    async def _read_depth(self, market: Market, max_levels: int) -> wire.Depth:
        query = wire.QueryDepth(market.pair_id, max_levels)
        return (await self._session.read_state(market.shard, query, wire.QueryResultDepth)).value
