# CCXT has no type information.
# mypy: ignore-errors
"""The asynchronous class, with the `watch_` methods of CCXT Pro."""

from collections import deque

import ccxt.async_support

from ._formats import convert_error
from ._rest import RestMethods

MAX_UNREAD_ROWS = 10_000
MAX_BOOK_LEVELS = 100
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
    return ":".join(str(fields.get(key)) for key in ("channel", "pair", "interval_seconds"))


class AsyncExchange(RestMethods, ccxt.async_support.Exchange):
    """Each `watch_` method returns what has arrived since its previous call, or waits for it."""

    def __init__(self, config=None):
        super().__init__(config or {})
        # By subscription, then by stream: a subscription can feed several `watch_` methods.
        self._unread_rows = {}
        self._last_receipt_ids = None

    def describe(self):
        return self.deep_extend(
            super().describe(), {"pro": True, "has": dict.fromkeys(CAPABILITIES, True)}
        )

    async def _run_generator(self, generator):
        result = None
        try:
            while True:
                result = await generator.send(result)
        except StopIteration as stop:
            return stop.value

    async def _read_stream(self, fields, stream=None, max_count=MAX_UNREAD_ROWS):
        subscription = identify_subscription(fields)
        streams = self._unread_rows.setdefault(subscription, {})
        rows = streams.setdefault(stream, deque(maxlen=max_count))
        url = f"ws{self.urls['api'].removeprefix('http')}/v1/ws"
        ws_options = {"ws": {"options": {"headers": self._create_headers()}}}
        self.options = self.deep_extend(self.options, ws_options)
        while not rows:
            if fields["channel"] == "account" and self._last_receipt_ids is not None:
                fields = fields | {"after": self._last_receipt_ids}
            call = {"id": subscription, "method": "subscribe", "params": fields}
            await self.watch(url, subscription, call, subscription)
        return [rows.popleft() for _ in range(len(rows))]

    async def _read_pair_stream(self, symbol, fields, params, max_count=MAX_UNREAD_ROWS):
        await self.load_markets()
        fields = fields | {"pair": self._get_pair(symbol)} | (params or {})
        return await self._read_stream(fields, None, max_count)

    async def _read_reports(self, kind, symbol, params):
        await self.load_markets()
        return await self._read_stream(
            {"channel": "account"} | (params or {}), (kind, self._get_pair(symbol))
        )

    def handle_message(self, client, message):
        if message["type"] == "error":
            subscription = message.get("id") or identify_subscription(message)
            client.subscriptions.pop(subscription, None)
            client.reject(convert_error(message["error"]), subscription)
        elif message["type"] == "result":
            if message["id"].startswith("account:"):
                self._last_receipt_ids = dict(message["result"]["after"])
        elif streams := self._unread_rows.get(subscription := identify_subscription(message)):
            for stream, rows in streams.items():
                rows.extend(self._select_rows(message, stream))
            if message["channel"] == "account" and self._last_receipt_ids is not None:
                self._last_receipt_ids[str(message["shard"])] = message["receipt_id"]
            client.resolve(None, subscription)

    def _select_rows(self, message, stream):
        match message["channel"]:
            case "trades":
                return message["trades"] if message["type"] == "update" else []
            case "tickers" | "candles" as channel:
                return message[channel]
            case "account":
                kind, pair = stream
                reports = [
                    r
                    for r in message["reports"]
                    if r["order"] and pair in (None, r["order"]["pair"])
                ]
                return [report for report in reports if report[kind]]
        return [message]

    async def watch_order_book(self, symbol, limit=None, params=None):
        fields = {"channel": "depth", "limit": MAX_BOOK_LEVELS}
        [row] = await self._read_pair_stream(symbol, fields, params, max_count=1)
        book = self.parse_book(row, self.symbol(symbol))
        return book | {side: book[side][:limit] for side in ("bids", "asks")}

    async def watch_ticker(self, symbol, params=None):
        [row] = await self._read_pair_stream(symbol, {"channel": "tickers"}, params, max_count=1)
        return self.parse_ticker(row)

    async def watch_trades(self, symbol, since=None, limit=None, params=None):
        rows = await self._read_pair_stream(symbol, {"channel": "trades"}, params)
        trades = [self.parse_trade(row, self.market(symbol)) for row in rows]
        return self.filter_by_since_limit(trades, since, limit, "timestamp", True)

    async def watch_ohlcv(self, symbol, timeframe="1m", since=None, limit=None, params=None):
        fields = {"channel": "candles", "interval_seconds": self.parse_timeframe(timeframe)}
        rows = await self._read_pair_stream(symbol, fields, params)
        candles = sorted(map(self.parse_ohlcv, {row["time"]: row for row in rows}.values()))
        return self.filter_by_since_limit(candles, since, limit, 0, True)

    async def watch_orders(self, symbol=None, since=None, limit=None, params=None):
        reports = await self._read_reports("order", symbol, params)
        latest = {report["order"]["order_id"]: report["order"] for report in reports}
        return self.parse_orders(list(latest.values()), None, since, limit)

    async def watch_my_trades(self, symbol=None, since=None, limit=None, params=None):
        trades = [
            self.parse_trade(
                report["fill"] | {key: report["order"][key] for key in ("pair", "side", "order_id")}
            )
            for report in await self._read_reports("fill", symbol, params)
        ]
        return self.filter_by_since_limit(trades, since, limit, "timestamp", True)

    async def watch_balance(self, params=None):
        # The channel has one shard in each message, and their sum would miss transfers in transit.
        await self._read_stream({"channel": "balances"}, max_count=1)
        return await self.fetch_balance(params)
