"""The CCXT classes against a scripted gateway, for answers whose timing or cause is rare."""

import asyncio
import random

import ccxt
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from qcx.ccxt import AsyncExchange
from qcx.ccxt._buffers import MAX_UNREAD_ROWS, RowBuffer

PAIR, SYMBOL = "kPEPE-USD", "KPEPE/USD"
TIME = "2027-01-01T00:00:00.000000Z"
MARKET = {
    "pair": PAIR, "base": "KPEPE", "quote": "USD", "status": "open", "is_delisted": False,
    "tick_size": "1", "lot_size": "1", "min_notional": "0", "maker_fee_ppm": 0, "taker_fee_ppm": 0,
}  # fmt: skip


def create_order(order_id, created_at=TIME, updated_at=TIME):
    return {
        "order_id": str(order_id), "client_order_id": None, "pair": PAIR, "type": "limit",
        "side": "sell", "time_in_force": "gtc", "status": "open", "price": "5", "stop_price": None,
        "quantity": "1", "filled_quantity": "0", "filled_value": "0", "fees": "0", "rebates": "0",
        "created_at": created_at, "updated_at": updated_at,
    }  # fmt: skip


def create_trade(index):
    return {
        "trade_id": str(index),
        "time": TIME,
        "price": "5",
        "quantity": "1",
        "taker_side": "buy",
    }


def create_message(channel, index):
    """Returns an update whose row has `index` as its ID or value."""
    message = {"type": "update", "channel": channel}
    if channel == "account":
        reports = [{"order": create_order(index), "fill": create_trade(index)}]
        position = {"shard": 0, "feed_index": index, "receipt_id": f"0-{index}-R1"}
        return message | position | {"reports": reports}
    if channel == "balances":
        return message
    values = dict.fromkeys(
        ["open", "high", "low", "close", "last", "volume", "quote_volume"], index
    )
    rows = {
        "depth": {"bids": [], "asks": [[index, 1]], "sequence": index},
        "trades": {"trades": [create_trade(index)]},
        "tickers": {"tickers": [values | {"pair": PAIR, "bid": None, "ask": None}]},
        "candles": {"candles": [values | {"time": TIME}], "interval_seconds": 60},
    }
    # Some channels have the pair's name in upper case.
    return message | {"pair": PAIR.upper()} | rows[channel]


class ScriptedGateway:
    def __init__(self):
        self.calls = asyncio.Queue()
        self.handlers = {"markets": lambda _: {"markets": [MARKET], "unavailable_shards": []}}

    async def handle_request(self, request):
        path = request.match_info["path"]
        if path != "ws":
            return web.json_response(self.handlers[path](request))
        self.socket = socket = web.WebSocketResponse(compress=False)
        await socket.prepare(request)
        async for message in socket:
            self.calls.put_nowait(message.json())
        return socket

    async def accept_subscription(self, result=None):
        call = await self.calls.get()
        result = result or {"after": {"0": 0}}
        await self.socket.send_json({"type": "result", "id": call["id"], "result": result})
        return call["params"]

    async def send_error(self, call_id, code):
        await self.socket.send_json({"type": "error", "id": call_id, "error": {"code": code}})

    async def deliver_message(self, exchange, message):
        """Returns once `exchange` has handled `message`, which a later call's error proves."""
        await self.socket.send_json(message)
        barrier = asyncio.create_task(exchange.watch_ohlcv(SYMBOL, "7m"))
        await self.send_error((await self.calls.get())["id"], "invalid_request")
        with pytest.raises(ccxt.BadRequest):
            await barrier


@pytest.fixture
def gateway():
    return ScriptedGateway()


@pytest.fixture
async def exchange(gateway):
    application = web.Application()
    application.router.add_route("*", "/v1/{path:.*}", gateway.handle_request)
    async with TestServer(application) as server:
        config = {
            "urls": {"api": f"http://{server.host}:{server.port}"},
            "options": {"maxRetriesOnFailure": 0},
            "streaming": {"keepAlive": 0},
        }
        async with AsyncExchange(config) as exchange:
            await exchange.load_markets()
            yield exchange


def list_ids(rows):
    return [int(row["id"]) for row in rows]


# The channel, the cache, and a function that returns the indexes in a result or in the cache.
WATCH_METHODS = {
    "watch_orders": ("account", lambda exchange: exchange.orders, list_ids),
    "watch_my_trades": ("account", lambda exchange: exchange.myTrades, list_ids),
    "watch_trades": ("trades", lambda exchange: exchange.trades[SYMBOL], list_ids),
    "watch_ticker": (
        "tickers", lambda exchange: exchange.tickers[SYMBOL], lambda row: [row["last"]]
    ),
    "watch_order_book": (
        "depth", lambda exchange: exchange.orderbooks[SYMBOL], lambda book: [book["asks"][0][0]]
    ),
    "watch_ohlcv": (
        "candles", lambda exchange: exchange.ohlcvs[SYMBOL]["1m"], lambda rows: [rows[0][4]]
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", WATCH_METHODS)
async def test_waiting_calls_share_rows_and_outlast_a_cancelled_call(gateway, exchange, name):
    channel, get_cache, list_indexes = WATCH_METHODS[name]
    cancelled, *tasks = (asyncio.create_task(getattr(exchange, name)(SYMBOL)) for _ in range(3))
    await gateway.accept_subscription()
    cancelled.cancel()
    await gateway.deliver_message(exchange, create_message(channel, 1))
    assert [list_indexes(await task) for task in tasks] == [[1], [1]]
    assert list_indexes(get_cache(exchange)) == [1]

    await gateway.deliver_message(exchange, create_message(channel, 2))
    assert list_indexes(get_cache(exchange))[-1] == 2
    assert list_indexes(await getattr(exchange, name)(SYMBOL)) == [2]

    exchange.newUpdates = False
    await gateway.deliver_message(exchange, create_message(channel, 3))
    assert list_indexes(await getattr(exchange, name)(SYMBOL)) == list_indexes(get_cache(exchange))


@pytest.mark.parametrize("name", WATCH_METHODS)
async def test_only_account_rows_outlast_their_connection(gateway, exchange, name):
    channel, _, list_indexes = WATCH_METHODS[name]
    task = asyncio.create_task(getattr(exchange, name)(SYMBOL))
    await gateway.accept_subscription()
    for index in (1, 2):
        await gateway.deliver_message(exchange, create_message(channel, index))
        await task
    await exchange.close()
    exchange.open()
    if channel == "account":
        assert list_indexes(await getattr(exchange, name)(SYMBOL)) == [2]
    task = asyncio.create_task(getattr(exchange, name)(SYMBOL))
    await gateway.accept_subscription()
    await gateway.socket.send_json(create_message(channel, 3))
    assert list_indexes(await task) == [3]


async def test_balance_change_outlasts_a_failed_read(gateway, exchange):
    gateway.handlers["balances"] = lambda _: {"error": {"code": "unavailable"}}
    task = asyncio.create_task(exchange.watch_balance())
    await gateway.accept_subscription()
    await gateway.socket.send_json(create_message("balances", 1))
    with pytest.raises(ccxt.ExchangeNotAvailable):
        await task
    totals = [{"asset": "USD", "available": "1", "total": "3"}]
    gateway.handlers["balances"] = lambda _: {"totals": totals}
    assert (await exchange.watch_balance())["used"] == exchange.balance["used"] == {"USD": 2}


async def test_update_from_two_gateways_is_returned_once(gateway, exchange):
    task = asyncio.create_task(exchange.watch_my_trades())
    await gateway.accept_subscription()
    first_socket = gateway.socket
    await first_socket.send_json(create_message("account", 1))
    assert list_ids(await task) == [1]
    exchange.urls["api"] = exchange.urls["api"].replace("127.0.0.1", "localhost")
    task = asyncio.create_task(exchange.watch_my_trades())
    await gateway.accept_subscription()
    await first_socket.send_json(create_message("account", 2))
    while len(exchange.myTrades) < 2:
        await asyncio.sleep(0.01)
    await gateway.socket.send_json(create_message("account", 2))
    assert list_ids(await task) == [2]
    await gateway.deliver_message(exchange, create_message("account", 3))
    assert list_ids(await exchange.watch_my_trades()) == [3]
    for index in (3, 4):
        await first_socket.send_json(create_message("account", index))
    while len(exchange.myTrades) < 4:
        await asyncio.sleep(0.01)
    assert list_ids(await exchange.watch_my_trades()) == [4]


async def test_update_above_10_mib_arrives(gateway, exchange):
    task = asyncio.create_task(exchange.watch_orders())
    await gateway.accept_subscription()
    await gateway.socket.send_json(create_message("account", 1) | {"padding": "x" * (11 << 20)})
    assert list_ids(await task) == [1]


async def test_account_stream_resumes_at_receipt_ids_and_reports_a_gap_once(gateway, exchange):
    result = {"after": {"0": 0, "1": 7}, "receipt_ids": {"1": "1-7-R1"}}
    tasks = [
        asyncio.create_task(call) for call in (exchange.watch_orders(), exchange.watch_my_trades())
    ]
    assert "after" not in await gateway.accept_subscription(result)
    await gateway.socket.send_json(create_message("account", 1))
    await asyncio.gather(*tasks)

    for _ in range(2):
        task = asyncio.create_task(exchange.watch_orders())
        if not exchange.clients:
            params = await gateway.accept_subscription({"after": {"0": 1, "1": 7}})
            assert params["after"] == {"0": "0-1-R1", "1": "1-7-R1"}
        await gateway.send_error(None, "expired")
        with pytest.raises(ccxt.NetworkError):
            await task

    task = asyncio.create_task(exchange.watch_orders())
    call = await gateway.calls.get()
    assert call["params"]["after"] == {"0": "0-1-R1", "1": "1-7-R1"}
    await gateway.send_error(call["id"], "expired")
    for call in (task, exchange.watch_my_trades()):
        with pytest.raises(ccxt.ExchangeError, match="expired"):
            await call
    task = asyncio.create_task(exchange.watch_orders())
    assert "after" not in await gateway.accept_subscription()
    await gateway.socket.send_json(create_message("account", 9))
    assert list_ids(await task) == [9]


async def test_buffer_drops_rows_only_without_a_waiter_and_reports_it():
    buffer, message = RowBuffer(OverflowError), asyncio.Event()
    rows = {index: index for index in range(MAX_UNREAD_ROWS + 1)}
    task = asyncio.create_task(buffer.read_rows(message.wait))
    await asyncio.sleep(0)
    for new_rows in (rows, {"last": -1}):
        buffer.add_rows(new_rows)
    message.set()
    assert await task == [*rows, -1]

    for new_rows in (rows, {"last": -1}):
        buffer.add_rows(new_rows)
    with pytest.raises(OverflowError):
        await buffer.read_rows(message.wait)
    assert await buffer.read_rows(message.wait) == [*list(rows)[-MAX_UNREAD_ROWS // 2 :], -1]


async def test_order_that_may_have_executed_is_not_reported_as_failed(gateway, exchange):
    statuses = {"unknown": None, "pruned": None, "expired": None, "not_executed": "rejected"}
    gateway.handlers["batch"] = lambda _: {"results": [{"error": {"code": c}} for c in statuses]}
    order = {"symbol": SYMBOL, "type": "limit", "side": "sell", "amount": 1, "price": 5}
    rows = await exchange.create_orders([order] * len(statuses))
    assert [row["status"] for row in rows] == list(statuses.values())
    gateway.handlers["orders"] = lambda _: {"error": {"code": "pruned"}}
    with pytest.raises(ccxt.OperationFailed):
        await exchange.create_order(**order)


async def test_cancellations_omit_their_id_if_history_is_pruned(gateway, exchange):
    def cancel_orders(request):
        is_refused = "client_order_id" in request.query
        return {"error": {"code": "pruned"}} if is_refused else {"order": None}

    gateway.handlers["orders"] = gateway.handlers["orders/0-1"] = cancel_orders
    order = await exchange.cancel_order("0-1", SYMBOL)
    assert [order[key] for key in ("id", "symbol", "status")] == ["0-1", SYMBOL, "canceled"]
    assert (await exchange.cancel_all_orders())[0]["info"] == {"order": None}
    for key in ("clientOrderId", "client_order_id"):
        with pytest.raises(ccxt.OperationFailed):
            await exchange.cancel_all_orders(SYMBOL, {key: "all"})


async def test_closed_orders_are_selected_by_creation_time(gateway, exchange):
    generator = random.Random(1)
    times = range(1000, 1040)
    rows = [
        create_order(time, exchange.iso8601(time), exchange.iso8601(time + generator.randrange(20)))
        for time in times
    ]
    rows.sort(key=lambda row: row["updated_at"])

    def list_page(request):
        selected = [row for row in rows if row["updated_at"] >= request.query.get("start_time", "")]
        selected = selected[:: -1 if request.query["sort"] == "descending" else 1]
        start = int(request.query.get("after", 0))
        page = {"orders": selected[start : start + 7]}
        return page | ({"next": str(start + 7)} if start + 7 < len(selected) else {})

    gateway.handlers["closed-orders"] = list_page
    for _ in range(40):
        since, until = (generator.choice([None, generator.choice(times)]) for _ in range(2))
        limit = generator.randint(1, 12)
        expected = [time for time in times if (since or time) <= time <= (until or time)]
        orders = await exchange.fetch_closed_orders(SYMBOL, since, limit, {"until": until})
        assert list_ids(orders) == (expected[:limit] if since else expected[-limit:])
