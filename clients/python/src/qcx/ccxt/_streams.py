# CCXT has no type information.
# mypy: ignore-errors
"""The asynchronous class, with the `watch_` methods of CCXT Pro."""

import functools
import types
from collections.abc import Callable
from dataclasses import dataclass, field

import ccxt.async_support
from ccxt.async_support.base.ws.cache import (
    ArrayCache,
    ArrayCacheBySymbolById,
    ArrayCacheByTimestamp,
)
from ccxt.async_support.base.ws.client import Client

from ._buffers import MAX_UNREAD_ROWS, RowBuffer
from ._formats import convert_error
from ._rest import RestMethods

MAX_BOOK_LEVELS = 100
DEFAULT_CACHE_SIZE = 1_000
CAPABILITIES = [
    "ws",
    "watchBalance",
    "watchMyTrades",
    "watchOHLCV",
    "watchOrderBook",
    "watchOrders",
    "watchTicker",
    "watchTrades",
]


def identify_subscription(fields):
    """Accepts the `params` of a subscription, or one of its messages."""
    return ":".join(str(fields.get(k)) for k in ("channel", "pair", "interval_seconds")).upper()


ACCOUNT_SUBSCRIPTION = identify_subscription({"channel": "account"})


@dataclass
class Subscription:
    """A value of `client.subscriptions`, so its unread rows end with the connection."""

    # Updates CCXT's cache from a message, and returns the new rows.
    apply_message: Callable
    buffer: RowBuffer = field(default_factory=RowBuffer)


def create_unlimited_connection(client, session):
    """CCXT fixes the limit of a message at 10 MiB, which one mass cancel can exceed."""

    def connect(url, **options):
        return session.ws_connect(url, **options | {"max_msg_size": 0})

    proxy = types.SimpleNamespace(ws_connect=connect, cookie_jar=session.cookie_jar)
    return Client.create_connection(client, proxy)


def create_overflow_error():
    return ccxt.ExchangeError(f"qcx dropped rows because more than {MAX_UNREAD_ROWS} were unread")


class AsyncExchange(RestMethods, ccxt.async_support.Exchange):
    """Each `watch_` method returns what has arrived since its previous call, or waits for it."""

    def __init__(self, config=None):
        super().__init__(config or {})
        # By cache name and symbol. Like the cursors, they outlive a connection.
        self._account_buffers = {}
        self._account_cursors = {}
        # By shard, the `feed_index` of the last update applied.
        self._account_indexes = {}

    def describe(self):
        return self.deep_extend(
            super().describe(), {"pro": True, "has": dict.fromkeys(CAPABILITIES, True)}
        )

    async def _run_generator(self, generator):
        try:
            call = next(generator)
            while True:
                try:
                    result = await call
                except Exception as error:
                    call = generator.throw(error)
                else:
                    call = generator.send(result)
        except StopIteration as stop:
            return stop.value
        finally:
            generator.close()

    def client(self, url):
        client = super().client(url)
        client.options["headers"] = client.options.get("headers", {}) | self._create_headers()
        client.create_connection = functools.partial(create_unlimited_connection, client)
        return client

    def clean_ws_data(self):
        super().clean_ws_data()
        self._account_buffers, self._account_cursors, self._account_indexes = {}, {}, {}

    def _get_stream_url(self):
        return f"ws{self.urls['api'].removeprefix('http')}/v1/ws"

    def _wait_for_message(self, fields, subscription):
        key = identify_subscription(fields)
        call = {"id": key, "method": "subscribe", "params": fields}
        # Unlike `watch`, it gives each caller its own future, so a cancellation affects no other.
        return self.watch_multiple(self._get_stream_url(), [key], call, [key], subscription)

    def _get_subscription(self, fields, apply_message):
        """Returns the connection's subscription, or else one for `_read_rows` to start."""
        subscriptions = self.client(self._get_stream_url()).subscriptions
        return subscriptions.get(identify_subscription(fields)) or Subscription(apply_message)

    def _read_rows(self, fields, subscription):
        return subscription.buffer.read_rows(lambda: self._wait_for_message(fields, subscription))

    async def _read_pair_rows(self, symbol, fields, params, apply_message):
        await self.load_markets()
        market = self.market(symbol)
        fields = fields | {"pair": market["id"]} | (params or {})
        subscription = self._get_subscription(fields, functools.partial(apply_message, market))
        return await self._read_rows(fields, subscription)

    async def _read_account_rows(self, cache_name, symbol, since, limit, params):
        await self.load_markets()
        symbol = symbol and self.symbol(symbol)

        def wait_for_message():
            cursors = {"after": dict(self._account_cursors)} if self._account_cursors else {}
            fields = {"channel": "account"} | (params or {}) | cursors
            return self._wait_for_message(fields, Subscription(self._apply_account_update))

        buffer = self._account_buffers.setdefault(
            (cache_name, symbol), RowBuffer(create_overflow_error)
        )
        rows = await buffer.read_rows(wait_for_message)
        rows = rows if self.newUpdates else getattr(self, cache_name)
        return self.filter_by_symbol_since_limit(list(rows), symbol, since, limit, True)

    def handle_message(self, client, message):
        if message["type"] == "error":
            self._handle_error(client, message)
        elif message["type"] == "result":
            if message["id"] == ACCOUNT_SUBSCRIPTION:
                # A feed index cannot resume beyond a disaster recovery, but a receipt ID can.
                result = message["result"]
                cursors = result["after"] | result.get("receipt_ids", {})
                self._account_cursors = cursors | self._account_cursors
        elif subscription := client.subscriptions.get(key := identify_subscription(message)):
            subscription.buffer.add_rows(subscription.apply_message(message))
            client.resolve(None, key)

    def _handle_error(self, client, message):
        error, key = convert_error(message["error"]), message["id"]
        if key is None:
            # A running subscription has ended, and the message does not say which.
            client.on_error(ccxt.NetworkError(str(error)))
            return
        client.subscriptions.pop(key, None)
        if key == ACCOUNT_SUBSCRIPTION and message["error"]["code"] == "expired":
            # The gap is permanent, so each method reports it once, and then continues from now.
            self._account_cursors, self._account_indexes = {}, {}
            for buffer in self._account_buffers.values():
                buffer.set_error(error)
            client.resolve(None, key)
        else:
            client.reject(error, key)

    def _get_cache_size(self, option):
        return self.safe_integer(self.options, option, DEFAULT_CACHE_SIZE)

    def _apply_account_update(self, message):
        # After a change of `urls["api"]`, the connections to both gateways deliver each update.
        if message["feed_index"] <= self._account_indexes.get(message["shard"], 0):
            return {}
        self._account_indexes[message["shard"]] = message["feed_index"]
        if self.orders is None:
            self.orders = ArrayCacheBySymbolById(self._get_cache_size("ordersLimit"))
        if self.myTrades is None:
            self.myTrades = ArrayCacheBySymbolById(self._get_cache_size("tradesLimit"))
        reports = [report for report in message["reports"] if report["order"]]
        self._add_account_rows("orders", [self.parse_order(report["order"]) for report in reports])
        fills = [
            report["fill"] | {key: report["order"][key] for key in ("pair", "side", "order_id")}
            for report in reports
            if report["fill"]
        ]
        self._add_account_rows("myTrades", [self.parse_trade(fill) for fill in fills])
        self._account_cursors[str(message["shard"])] = message["receipt_id"]
        return {}

    def _add_account_rows(self, cache_name, rows):
        rows_by_symbol = {}
        for row in rows:
            # The cache changes its rows in place.
            getattr(self, cache_name).append(row.copy())
            for symbol in (None, row["symbol"]):
                rows_by_symbol.setdefault(symbol, {})[row["id"]] = row
        for symbol, new_rows in rows_by_symbol.items():
            if buffer := self._account_buffers.get((cache_name, symbol)):
                buffer.add_rows(new_rows)

    def _apply_depth(self, market, message):
        book = self.parse_book(message, market["symbol"])
        self.orderbooks.setdefault(market["symbol"], self.order_book()).reset(book)
        return {market["id"]: book}

    def _apply_tickers(self, _market, message):
        tickers = self.index_by([self.parse_ticker(row) for row in message["tickers"]], "symbol")
        self.tickers.update(tickers)
        return tickers

    def _apply_trades(self, market, message):
        if message["type"] == "snapshot":
            return {}
        trades = [self.parse_trade(row, market) for row in message["trades"]]
        cache_size = self._get_cache_size("tradesLimit")
        cache = self.trades.setdefault(market["symbol"], ArrayCache(cache_size))
        for trade in trades:
            cache.append(trade)
        return {id(trade): trade for trade in trades}

    def _apply_candles(self, market, message):
        candles = sorted(map(self.parse_ohlcv, message["candles"]))
        cache = self._get_candle_cache(market["symbol"], message["interval_seconds"])
        for candle in candles:
            cache.append(candle.copy())
        return {candle[0]: candle for candle in candles}

    def _get_candle_cache(self, symbol, interval_seconds):
        names = {self.parse_timeframe(name): name for name in self.timeframes}
        timeframe = names.get(interval_seconds, f"{interval_seconds}s")
        empty_cache = ArrayCacheByTimestamp(self._get_cache_size("OHLCVLimit"))
        return self.ohlcvs.setdefault(symbol, {}).setdefault(timeframe, empty_cache)

    async def watch_order_book(self, symbol, limit=None, params=None):
        fields = {"channel": "depth", "limit": MAX_BOOK_LEVELS}
        [book] = await self._read_pair_rows(symbol, fields, params, self._apply_depth)
        return book | {side: book[side][:limit] for side in ("bids", "asks")}

    async def watch_ticker(self, symbol, params=None):
        fields = {"channel": "tickers"}
        [ticker] = await self._read_pair_rows(symbol, fields, params, self._apply_tickers)
        return ticker

    async def watch_trades(self, symbol, since=None, limit=None, params=None):
        rows = await self._read_pair_rows(symbol, {"channel": "trades"}, params, self._apply_trades)
        rows = rows if self.newUpdates else self.trades[self.symbol(symbol)]
        return self.filter_by_since_limit(list(rows), since, limit, "timestamp", True)

    async def watch_ohlcv(self, symbol, timeframe="1m", since=None, limit=None, params=None):
        interval_seconds = self.parse_timeframe(timeframe)
        fields = {"channel": "candles", "interval_seconds": interval_seconds}
        rows = await self._read_pair_rows(symbol, fields, params, self._apply_candles)
        if not self.newUpdates:
            rows = self._get_candle_cache(self.symbol(symbol), interval_seconds)
        return self.filter_by_since_limit(sorted(rows), since, limit, 0, True)

    async def watch_orders(self, symbol=None, since=None, limit=None, params=None):
        return await self._read_account_rows("orders", symbol, since, limit, params)

    async def watch_my_trades(self, symbol=None, since=None, limit=None, params=None):
        return await self._read_account_rows("myTrades", symbol, since, limit, params)

    async def watch_balance(self, params=None):
        # The channel has one shard in each message, and their sum would miss transfers in transit.
        fields, change = {"channel": "balances"}, {"change": None}
        subscription = self._get_subscription(fields, lambda _: change)
        await self._read_rows(fields, subscription)
        try:
            self.balance = await self.fetch_balance(params)
        except BaseException:
            # After a failure or a cancellation, the next call must not wait for another change.
            subscription.buffer.add_rows(change)
            raise
        return self.balance
