# CCXT has no type information.
# mypy: ignore-errors
"""The REST methods, which the synchronous and the asynchronous class share."""

import functools
import json
import urllib.parse
import uuid

import ccxt

from ._formats import PARTS_PER_MILLION, Parsers, convert_error

MAX_PAGE_SIZE = 10_000
MAX_PUBLIC_ROWS = 1_000
DEFAULT_LIMIT = 100
TIMEFRAMES = {name: name for name in ["1s", "1m", "5m", "15m", "30m", "1h", "4h", "1d"]}
CAPABILITIES = [
    "spot", "cancelAllOrders", "cancelOrder", "createLimitOrder", "createMarketBuyOrderWithCost",
    "createMarketOrder", "createOrder", "createOrders", "createPostOnlyOrder",
    "createStopLimitOrder", "createStopMarketOrder", "createStopOrder", "createTriggerOrder",
    "editOrder", "fetchBalance", "fetchClosedOrders", "fetchMarkets", "fetchMyTrades",
    "fetchOHLCV", "fetchOpenOrders", "fetchOrder", "fetchOrderBook", "fetchTicker",
    "fetchTickers", "fetchTime", "fetchTrades", "fetchTradingFee",
]  # fmt: skip


def adapt_generator(generator_function):
    """Makes a method from a generator that yields each call which the asynchronous class awaits."""

    @functools.wraps(generator_function)
    def run_method(self, *arguments, **keywords):
        return self._run_generator(generator_function(self, *arguments, **keywords))

    return run_method


class RestMethods(Parsers):
    def describe(self):
        return self.deep_extend(
            super().describe(),
            {
                "id": "qcx",
                "name": "qcx",
                "countries": [],
                "rateLimit": 1,
                # The gateway's default timeout is 10 s, and `unknown` follows up to 4 s later.
                "timeout": 20_000,
                "urls": {"api": "http://127.0.0.1:8080"},
                "requiredCredentials": {"apiKey": True, "secret": False},
                "has": dict.fromkeys(CAPABILITIES, True) | {"fetchCurrencies": False},
                "timeframes": TIMEFRAMES,
                "precisionMode": ccxt.TICK_SIZE,
                "features": {"spot": {"fetchOHLCV": {"limit": MAX_PUBLIC_ROWS}}},
                # A repetition has the same client order ID, so it cannot execute twice.
                "options": {
                    "autoFund": True,
                    "maxRetriesOnFailure": 2,
                    "maxRetriesOnFailureDelay": 500,
                },
            },
        )

    def sign(self, path, api="public", method="GET", params=None, headers=None, body=None):
        url = f"{self.urls['api']}/v1/{path}"
        fields = {key: value for key, value in (params or {}).items() if value is not None}
        if method == "POST":
            body = json.dumps(fields)
        elif fields:
            url += f"?{urllib.parse.urlencode(fields)}"
        return {"url": url, "method": method, "body": body, "headers": self._create_headers()}

    def handle_errors(self, code, reason, url, method, headers, body, response, *request):
        if isinstance(response, dict) and "error" in response:
            raise convert_error(response["error"])

    def _create_headers(self):
        return {"Authorization": f"Bearer {self.apiKey}"} if self.apiKey else {}

    def _send_request(self, method, segments, fields=None, params=None):
        path = "/".join(urllib.parse.quote(segment, safe=":") for segment in segments)
        return self.fetch2(path, "private", method, (fields or {}) | (params or {}))

    def _get_pair(self, symbol):
        return symbol and self.market(symbol)["id"]

    def _identify_request(self, params):
        """Returns a copy of `params` with a `client_order_id`."""
        fields = dict(params or {})
        return {"client_order_id": fields.pop("clientOrderId", None) or uuid.uuid4().hex} | fields

    def _create_placement(self, symbol, type, side, amount, price=None, params=None):
        params = self._identify_request(params)
        fields = {"pair": self._get_pair(symbol), "type": type, "side": side}
        fields["auto_fund"] = self.options["autoFund"]
        if (cost := params.pop("cost", None)) is None:
            fields["quantity"] = self.amount_to_precision(symbol, amount)
        else:
            fields["quote_amount"] = self.number_to_string(cost)
        if type == "limit":
            fields["price"] = self.price_to_precision(symbol, price)
        for key in ("triggerPrice", "stopPrice", "stopLossPrice"):
            if (stop_price := params.pop(key, None)) is not None:
                fields["type"] = f"stop_{type}"
                fields["stop_price"] = self.price_to_precision(symbol, stop_price)
        if time_in_force := params.pop("timeInForce", None):
            names = {"PO": "post_only", "GTD": "gtt"}
            # Bots send their default, GTC, with market orders too.
            if (type, time_in_force) != ("market", "GTC"):
                fields["time_in_force"] = names.get(time_in_force, time_in_force.lower())
        if params.pop("postOnly", False):
            fields["time_in_force"] = "post_only"
        return fields | params

    def _list_history(self, path, key, symbol, since, limit, params):
        """Returns rows oldest first: the first `limit` from `since` on, or else the last."""
        yield self.load_markets()
        limit = limit or (DEFAULT_LIMIT if since is None else MAX_PAGE_SIZE)
        fields = {"pair": self._get_pair(symbol), "limit": min(limit, MAX_PAGE_SIZE)}
        fields["sort"] = "descending" if since is None else "ascending"
        fields |= self._convert_range(since, params)
        rows = yield from self._read_pages(path, key, fields, limit)
        return rows[::-1] if since is None else rows

    def _read_pages(self, path, key, fields, limit=None):
        rows, cursor = [], None
        while limit is None or len(rows) < limit:
            page = yield self._send_request("GET", [path], fields, {"after": cursor})
            rows += page[key]
            if not (cursor := page.get("next")):
                break
        return rows[:limit]

    def _convert_range(self, since, params):
        fields = dict(params or {})
        until = fields.pop("until", None)
        return {"start_time": self.iso8601(since), "end_time": self.iso8601(until)} | fields

    @adapt_generator
    def fetch_time(self, params=None):
        return self.parse8601((yield self._send_request("GET", ["time"], params))["time"])

    @adapt_generator
    def fetch_markets(self, params=None):
        response = yield self._send_request("GET", ["markets"], params)
        if shards := response["unavailable_shards"]:
            raise ccxt.ExchangeNotAvailable(f"qcx cannot list the pairs of shards {shards}")
        markets = [self.parse_market(row) for row in response["markets"] if not row["is_delisted"]]
        symbols = set()
        for market in sorted(
            markets, key=lambda m: (m["id"] != f"{m['base']}-{m['quote']}", m["id"])
        ):
            # A further pair of the same assets has its name as its symbol.
            if market["symbol"] in symbols:
                market["symbol"] = market["id"]
            symbols.add(market["symbol"])
        return markets

    @adapt_generator
    def fetch_tickers(self, symbols=None, params=None):
        yield self.load_markets()
        response = yield self._send_request("GET", ["tickers"], params)
        return self.parse_tickers(response["tickers"], symbols)

    @adapt_generator
    def fetch_ticker(self, symbol, params=None):
        yield self.load_markets()
        response = yield self._send_request(
            "GET", ["tickers"], {"pair": self._get_pair(symbol)}, params
        )
        if not response["tickers"]:
            raise ccxt.ExchangeNotAvailable(f"qcx has no ticker of {symbol}")
        return self.parse_ticker(response["tickers"][0])

    @adapt_generator
    def fetch_order_book(self, symbol, limit=None, params=None):
        yield self.load_markets()
        path = ["markets", self._get_pair(symbol), "book"]
        response = yield self._send_request("GET", path, {"limit": limit}, params)
        return self.parse_book(response, self.symbol(symbol))

    @adapt_generator
    def fetch_trades(self, symbol, since=None, limit=None, params=None):
        yield self.load_markets()
        path = ["markets", self._get_pair(symbol), "trades"]
        response = yield self._send_request(
            "GET", path, {"limit": limit}, self._convert_range(since, params)
        )
        return [self.parse_trade(row, self.market(symbol)) for row in response["trades"][::-1]]

    @adapt_generator
    def fetch_ohlcv(self, symbol, timeframe="1m", since=None, limit=None, params=None):
        yield self.load_markets()
        path = ["markets", self._get_pair(symbol), "candles"]
        fields = {"interval_seconds": self.parse_timeframe(timeframe), "limit": limit}
        response = yield self._send_request("GET", path, fields, self._convert_range(since, params))
        return [self.parse_ohlcv(row) for row in response["candles"]]

    @adapt_generator
    def fetch_balance(self, params=None):
        return self.parse_balance((yield self._send_request("GET", ["balances"], params)))

    @adapt_generator
    def fetch_trading_fee(self, symbol, params=None):
        yield self.load_markets()
        market = self.market(symbol)
        response = yield self._send_request("GET", ["account"], {"pair": market["id"]}, params)
        tier = next((shard["fee_tier"] for shard in response["shards"]), None)
        maker, taker = market["maker"], market["taker"]
        if tier:
            maker = min(maker, tier["maker_fee_ppm"] / PARTS_PER_MILLION)
            maker -= tier["maker_rebate_ppm"] / PARTS_PER_MILLION
            taker = min(taker, tier["taker_fee_ppm"] / PARTS_PER_MILLION)
        fees = {"maker": maker, "taker": taker, "percentage": True, "tierBased": True}
        return fees | {"symbol": market["symbol"], "info": response}

    @adapt_generator
    def create_order(self, symbol, type, side, amount, price=None, params=None):
        yield self.load_markets()
        fields = self._create_placement(symbol, type, side, amount, price, params)
        return self.parse_order((yield self._send_request("POST", ["orders"], fields))["order"])

    def create_market_buy_order_with_cost(self, symbol, cost, params=None):
        return self.create_order(
            symbol, "market", "buy", None, None, (params or {}) | {"cost": cost}
        )

    @adapt_generator
    def create_orders(self, orders, params=None):
        """An order that failed has the status `rejected`, or None if its outcome is unknown."""
        yield self.load_markets()
        placements = [self._create_placement(**order) for order in orders]
        calls = [{"method": "place_order", "params": fields} for fields in placements]
        response = yield self._send_request("POST", ["batch"], {"calls": calls}, params)
        return [
            self.parse_order(entry["result"]["order"])
            if "result" in entry
            else self.safe_order(
                {
                    "clientOrderId": fields["client_order_id"],
                    "status": None if entry["error"]["code"] == "unknown" else "rejected",
                    "info": entry,
                }
            )
            for fields, entry in zip(placements, response["results"], strict=True)
        ]

    @adapt_generator
    def edit_order(self, id, symbol, type, side, amount=None, price=None, params=None):
        """Replaces the order atomically. The new order has a new ID, and `amount` open."""
        if amount is None:
            raise ccxt.ArgumentsRequired("qcx edit_order requires amount")
        yield self.load_markets()
        params = self._identify_request(params)
        prices = {"price": price, "stop_price": params.pop("triggerPrice", None)}
        fields = {
            key: value and self.price_to_precision(symbol, value) for key, value in prices.items()
        }
        fields |= {
            "pair": self._get_pair(symbol),
            "quantity": self.amount_to_precision(symbol, amount),
        }
        response = yield self._send_request("POST", ["orders", id, "replace"], fields, params)
        return self.parse_order(response["order"])

    @adapt_generator
    def cancel_order(self, id, symbol=None, params=None):
        yield self.load_markets()
        fields = {"pair": self._get_pair(symbol)} | self._identify_request(params)
        return self.parse_order(
            (yield self._send_request("DELETE", ["orders", id], fields))["order"]
        )

    @adapt_generator
    def cancel_all_orders(self, symbol=None, params=None):
        yield self.load_markets()
        fields = {"pair": self._get_pair(symbol)} | self._identify_request(params)
        return [self.safe_order({"info": (yield self._send_request("DELETE", ["orders"], fields))})]

    @adapt_generator
    def fetch_order(self, id, symbol=None, params=None):
        yield self.load_markets()
        fields = {"pair": self._get_pair(symbol)}
        return self.parse_order((yield self._send_request("GET", ["orders", id], fields, params)))

    @adapt_generator
    def fetch_open_orders(self, symbol=None, since=None, limit=None, params=None):
        yield self.load_markets()
        fields = {"pair": self._get_pair(symbol), "limit": MAX_PAGE_SIZE} | (params or {})
        rows = yield from self._read_pages("orders", "orders", fields)
        return self.parse_orders(rows, None, since, limit)

    @adapt_generator
    def fetch_closed_orders(self, symbol=None, since=None, limit=None, params=None):
        """Includes cancelled orders. `since` refers to the time of the closing."""
        rows = yield from self._list_history(
            "closed-orders", "orders", symbol, since, limit, params
        )
        return [self.parse_order(row) for row in rows]

    @adapt_generator
    def fetch_my_trades(self, symbol=None, since=None, limit=None, params=None):
        rows = yield from self._list_history("fills", "fills", symbol, since, limit, params)
        return [self.parse_trade(row) for row in rows]


class Exchange(RestMethods, ccxt.Exchange):
    """The synchronous class. `apiKey` is the gateway's token, and `urls["api"]` its address."""

    def _run_generator(self, generator):
        result = None
        try:
            while True:
                result = generator.send(result)
        except StopIteration as stop:
            return stop.value
