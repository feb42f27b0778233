"""The entry point: a client of one venue."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from os import PathLike
from pathlib import Path
from typing import Self

from . import wire
from ._session import Session
from .account import Account
from .crypto import SigningKey
from .market_data import BookFeed, MarketFeed, read_book_side
from .results import Depth, Level, Market
from .venue import Topology, Venue

_DEFAULT_TIMEOUT_SECONDS = 10.0


class Client:
    """Connects to a group's four nodes on first use. Use it from one event loop.

    `timeout` limits each event and each read, in seconds.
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
        """Loads `genesis.toml` and `topology.toml` from `directory`."""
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
        """Sets the addresses for later connections, such as those of a replacement operator."""
        self._session.topology = topology

    def open_account(self, account_id: int, key: SigningKey) -> Account:
        """Returns a handle that signs with `key`, the owner key or an API key. Sends nothing."""
        if type(account_id) is not int or not 0 <= account_id < 2**64:
            raise ValueError(f"account_id {account_id!r} is not an unsigned 64-bit integer")
        account = Account(self._session, account_id, key)
        return self._accounts.setdefault((account_id, key.public_key), account)

    async def get_market(self, pair: str) -> Market:
        """Returns the grids and the shard of `pair`, which may have been listed after genesis."""
        return await self._session.catalog.find_market(pair)

    async def get_depth(self, pair: str, *, max_levels: int = 20) -> Depth:
        """Reads the best `max_levels` price levels of each side, as two operators signed them."""
        market = await self.get_market(pair)
        depth = await self._read_depth(market, max_levels)

        def convert_level(level: wire.DepthLevel) -> Level:
            return Level(market.to_price(level.price), market.to_quantity(level.lot_count))

        return Depth(tuple(map(convert_level, depth.bids)), tuple(map(convert_level, depth.asks)))

    @asynccontextmanager
    async def open_market_feed(
        self, pair: str, *, first_index: int | None = None
    ) -> AsyncIterator[MarketFeed]:
        """Follows the trades and book changes of `pair` from `first_index`, by default from now."""
        market = await self.get_market(pair)
        latest_index = (await self._read_depth(market, 0)).feed_index
        first_index = latest_index + 1 if first_index is None else first_index
        with closing(MarketFeed(self._session, market, first_index, latest_index)) as feed:
            yield feed

    @asynccontextmanager
    async def open_book(self, pair: str) -> AsyncIterator[BookFeed]:
        """Reads all resting orders of `pair`. Iterating over the result keeps them current."""
        market = await self.get_market(pair)
        sides = {side: await read_book_side(self._session, market, side) for side in wire.Side}
        with closing(BookFeed(self._session, market, sides)) as book:
            await book.wait_until_consistent()
            yield book

    async def _read_depth(self, market: Market, max_levels: int) -> wire.Depth:
        query = wire.QueryDepth(market.pair_id, max_levels)
        return (await self._session.read_state(market.shard, query, wire.QueryResultDepth)).value
