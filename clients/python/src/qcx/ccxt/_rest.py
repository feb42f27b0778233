# CCXT has no type information.
# mypy: ignore-errors
"""The REST methods, which the synchronous and the asynchronous class share."""

import functools
import json
import math
import urllib.parse

import ccxt

from ._formats import (
    PARTS_PER_MILLION,
    UNKNOWN_OUTCOME_CODES,
    HistoryPruned,
    Parsers,
    convert_error,
)
from ._funding import Funding
from ._order_fields import OrderFields, identify_request, identify_target

MAX_PAGE_SIZE = 10_000
MAX_PUBLIC_ROWS = 1_000
MAX_BATCH_SIZE = 100
DEFAULT_LIMIT = 100
# The `params` that `_select_orders` applies.
ORDER_FILTERS = ["until", "trigger", "stop"]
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


def convert_paging(params, limit, default_limit=None):
    """Returns a copy of `params` without CCXT's `paginate`, and the limit that it implies."""
    params = dict(params or {})
    is_paginated = params.pop("paginate", False)
    return params, limit or (None if is_paginated else default_limit)


class RestMethods(Funding, OrderFields, Parsers):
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
                "has": dict.fromkeys(CAPABILITIES, True)
                | dict.fromkeys(["fetchCurrencies", "fetchCurrenciesWs"], False),
                "timeframes": TIMEFRAMES,
                "precisionMode": ccxt.TICK_SIZE,
                "features": {
                    "spot": {
                        "createOrders": {"max": MAX_BATCH_SIZE},
                        "fetchOHLCV": {"limit": MAX_PUBLIC_ROWS},
                    }
                },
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

    def _read_pages(self, path, key, fields, add_rows):
        """Passes each page's rows to `add_rows`, until that returns true."""
        cursor = None
        while True:
            page = yield self._send_request("GET", [path], fields, {"after": cursor})
            if add_rows(page[key]) or not (cursor := page.get("next")):
                return

    def _convert_range(self, since, params):
        fields = dict(params or {})
        # CCXT's `until` is inclusive, and the gateway's `end_time` is exclusive.
        until = self.safe_integer(fields, "until")
        fields.pop("until", None)
        end_time = None if until is None else self.iso8601(until + 1)
        return {"start_time": self.iso8601(since and int(since)), "end_time": end_time} | fields

    def _create_history_query(self, symbol, since, page_size, params):
        return {
            "pair": self._get_pair(symbol),
            "limit": min(page_size or MAX_PAGE_SIZE, MAX_PAGE_SIZE),
            "sort": "descending" if since is None else "ascending",
        } | self._convert_range(since, params)

    def _read_public_rows(self, symbol, key, fields, since, limit, params):
        yield self.load_markets()
        params, limit = convert_paging(params, limit, DEFAULT_LIMIT)
        # The gateway keeps fewer rows than `MAX_PAGE_SIZE`.
        fields = fields | {"limit": limit or MAX_PAGE_SIZE} | self._convert_range(since, params)
        response = yield self._send_request("GET", ["markets", self._get_pair(symbol), key], fields)
        return response[key]

    def _select_orders(self, rows, since, limit, params):
        """Returns rows by creation time: the first `limit` from `since` on, or else the last."""
        until = self.safe_integer(params, "until", math.inf)
        is_trigger = self.safe_bool_2(params, "trigger", "stop")
        rows = [
            row
            for row in rows
            if (since or 0) <= self.parse8601(row["created_at"]) <= until
            and (row["stop_price"] or not is_trigger)
        ]
        rows.sort(key=lambda row: (row["created_at"], row["order_id"]))
        return rows[-limit:] if limit and since is None else rows[:limit]

    def _read_listing(self, pair):
        """Returns the pair's current rules, which may differ from those of the loaded markets."""
        listings = (yield self._send_request("GET", ["markets"], {"pair": pair}))["markets"]
        if not listings:
            raise ccxt.ExchangeNotAvailable(f"qcx cannot read the listing of {pair}")
        # A change of the tick size leaves a delisted pair of the same name.
        return min(listings, key=lambda row: row["is_delisted"])

    def _send_cancellation(self, segments, symbol, params):
        fields = {"pair": self._get_pair(symbol)} | identify_request(params)
        try:
            return (yield self._send_request("DELETE", segments, fields))
        except HistoryPruned:
            # Such a gateway cannot check an ID, but cancels without one. The caller's own ID may
            # have executed before.
            if any((params or {}).get(key) for key in ("clientOrderId", "client_order_id")):
                raise
            return (yield self._send_request("DELETE", segments, fields, {"client_order_id": None}))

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
        tickers = self.parse_tickers(response["tickers"], symbols or None)
        missing_symbols = set(self.market_symbols(symbols) or []) - set(tickers)
        if missing_symbols and response["unavailable_shards"]:
            raise ccxt.ExchangeNotAvailable(f"qcx has no ticker of {sorted(missing_symbols)}")
        return tickers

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
        rows = yield from self._read_public_rows(symbol, "trades", {}, since, limit, params)
        return [self.parse_trade(row, self.market(symbol)) for row in rows[::-1]]

    @adapt_generator
    def fetch_ohlcv(self, symbol, timeframe="1m", since=None, limit=None, params=None):
        fields = {"interval_seconds": self.parse_timeframe(timeframe)}
        rows = yield from self._read_public_rows(symbol, "candles", fields, since, limit, params)
        return [self.parse_ohlcv(row) for row in rows]

    @adapt_generator
    def fetch_balance(self, params=None):
        return self.parse_balance((yield self._send_request("GET", ["balances"], params)))

    @adapt_generator
    def fetch_trading_fee(self, symbol, params=None):
        yield self.load_markets()
        fields = {"pair": self._get_pair(symbol)}
        listing = yield from self._read_listing(fields["pair"])
        # A shard shows no tier before the account enters it.
        response = yield self._send_request("GET", ["account"], fields | {"enter": "true"}, params)
        shards = response["shards"]
        maker, taker = listing["maker_fee_ppm"], listing["taker_fee_ppm"]
        if shards and (tier := shards[0]["fee_tier"]):
            # A rebate never exceeds the taker's fee.
            maker = min(maker, tier["maker_fee_ppm"]) - min(taker, tier["maker_rebate_ppm"])
            taker = min(taker, tier["taker_fee_ppm"])
        return {
            "symbol": self.symbol(symbol),
            "maker": maker / PARTS_PER_MILLION if shards else None,
            "taker": taker / PARTS_PER_MILLION if shards else None,
            "percentage": True,
            "tierBased": True,
            "info": response,
        }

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
        """An order that failed has the status `rejected`, or None if it may have executed.

        `params` has the defaults of each order's `params`.
        """
        yield self.load_markets()
        placements = [
            self._create_placement(
                **order | {"params": (params or {}) | (order.get("params") or {})}
            )
            for order in orders
        ]
        calls = [{"method": "place_order", "params": fields} for fields in placements]
        response = yield self._send_request("POST", ["batch"], {"calls": calls})
        return [
            self.parse_order(entry["result"]["order"])
            if "result" in entry
            else self.safe_order(
                {
                    "clientOrderId": fields["client_order_id"],
                    "symbol": self.symbol(fields["pair"]),
                    "status": None
                    if entry["error"]["code"] in UNKNOWN_OUTCOME_CODES
                    else "rejected",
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
        params = dict(params or {})
        # A replace takes its side and time in force from the target, which never changes them.
        target = yield self.fetch_order(id, symbol, {"clientOrderId": params.get("clientOrderId")})
        if params.get("clientOrderId") == target["clientOrderId"]:
            params.pop("clientOrderId", None)
        fields = self._create_replacement(target, type, side, amount, price, params)
        with self._open_escrow_claim() as claim_id:
            if fields.pop("auto_fund", self.options["autoFund"]):
                yield from self._fund_replacement(target["info"], fields, claim_id)
            response = yield self._send_request("POST", ["orders", target["id"], "replace"], fields)
        return self.parse_order(response["order"])

    @adapt_generator
    def cancel_order(self, id, symbol=None, params=None):
        yield self.load_markets()
        reference, params = identify_target(id, params)
        response = yield from self._send_cancellation(["orders", reference], symbol, params)
        if response["order"]:
            return self.parse_order(response["order"])
        symbol = symbol and self.symbol(symbol)
        return self.safe_order({"id": id, "symbol": symbol, "status": "canceled", "info": response})

    @adapt_generator
    def cancel_all_orders(self, symbol=None, params=None):
        yield self.load_markets()
        response = yield from self._send_cancellation(["orders"], symbol, params)
        return [self.safe_order({"info": response})]

    @adapt_generator
    def fetch_order(self, id, symbol=None, params=None):
        yield self.load_markets()
        reference, params = identify_target(id, params)
        fields = {"pair": self._get_pair(symbol)} | params
        return self.parse_order((yield self._send_request("GET", ["orders", reference], fields)))

    @adapt_generator
    def fetch_open_orders(self, symbol=None, since=None, limit=None, params=None):
        yield self.load_markets()
        params, limit = convert_paging(params, limit)
        fields = {"pair": self._get_pair(symbol), "limit": MAX_PAGE_SIZE}
        fields |= self.omit(params, ORDER_FILTERS)
        rows = []
        yield from self._read_pages("orders", "orders", fields, rows.extend)
        return [self.parse_order(row) for row in self._select_orders(rows, since, limit, params)]

    @adapt_generator
    def fetch_closed_orders(self, symbol=None, since=None, limit=None, params=None):
        """Includes cancelled orders.

        The gateway lists them by closing time, and CCXT by creation time. An order can close at any
        later time, so a call with `since` reads all that have closed since.
        """
        yield self.load_markets()
        default_limit = DEFAULT_LIMIT if since is None else MAX_PAGE_SIZE
        params, limit = convert_paging(params, limit, default_limit)
        # The orders that closed last are rarely just those that were created last.
        page_size = limit and since is None and max(2 * limit, MAX_PUBLIC_ROWS)
        query = self.omit(params, ORDER_FILTERS)
        fields = self._create_history_query(symbol, since, page_size, query)
        rows = []

        def add_rows(page):
            rows.extend(self._select_orders(page, since, limit, params))
            if not page or not limit or len(rows) < limit:
                return False
            rows[:] = self._select_orders(rows, since, limit, {})
            return since is None and page[-1]["updated_at"] < rows[0]["created_at"]

        yield from self._read_pages("closed-orders", "orders", fields, add_rows)
        return [self.parse_order(row) for row in self._select_orders(rows, since, limit, {})]

    @adapt_generator
    def fetch_my_trades(self, symbol=None, since=None, limit=None, params=None):
        """Returns fills oldest first: the first `limit` from `since` on, or else the last."""
        yield self.load_markets()
        default_limit = DEFAULT_LIMIT if since is None else MAX_PAGE_SIZE
        params, limit = convert_paging(params, limit, default_limit)
        rows = []

        def add_rows(page):
            rows.extend(page)
            return limit and len(rows) >= limit

        fields = self._create_history_query(symbol, since, limit, params)
        yield from self._read_pages("fills", "fills", fields, add_rows)
        trades = [self.parse_trade(row) for row in rows[:limit]]
        return trades[::-1] if since is None else trades


class Exchange(RestMethods, ccxt.Exchange):
    """The synchronous class. `apiKey` is the gateway's token, and `urls["api"]` its address."""

    def _run_generator(self, generator):
        result = None
        try:
            while True:
                result = generator.send(result)
        except StopIteration as stop:
            return stop.value
