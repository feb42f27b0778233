"""The CCXT classes against a real gateway and venue."""

import asyncio
import contextlib
import json
import re
import subprocess

import ccxt
import ccxt.pro
import pytest
from known_issues import expect_failure
from local_cluster import EXECUTABLE

from qcx.ccxt import register_exchange

register_exchange()


class Gateway:
    def __init__(self, cluster):
        self.cluster = cluster
        self.directory = cluster.directory / "gateway"
        cluster.run_command("gateway init --account 1 --account 2")
        self.config_path = self.directory / "gateway.toml"
        self.set_port(0)

    def set_port(self, port):
        config = re.sub(r'127\.0\.0\.1:\d+"', '127.0.0.1:0"', self.config_path.read_text())
        self.config_path.write_text(config.replace("127.0.0.1:0", f"127.0.0.1:{port}", 1))

    def start_process(self):
        command = [EXECUTABLE, "gateway", "--json", "--cluster", self.cluster.directory]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.address = json.loads(self.process.stdout.readline())["http_address"]
        self.set_port(self.address.split(":")[1])

    def kill_process(self):
        self.process.kill()
        self.process.communicate()

    def create_config(self, account_id):
        token = (self.directory / f"account-{account_id}.token").read_text().strip()
        return {"apiKey": token, "urls": {"api": f"http://{self.address}"}}


@pytest.fixture
def gateway(cluster):
    """SOL-USD is in another shard than BTC-USD, so the buyer's orders there need funding."""
    for deposit in ["10 BTC -a 1", "100 SOL -a 1", "10000 USD --pair BTC-USD -a 2"]:
        cluster.run_command(f"deposit {deposit}")
    gateway = Gateway(cluster)
    gateway.start_process()
    yield gateway
    gateway.kill_process()


def select_fields(row, keys):
    return [row[key] for key in keys.split()]


def test_funded_orders_fills_and_market_data(cluster, gateway):
    cluster.run_command("admin set-rules SOL-USD --maker-fee-ppm 1000 --taker-fee-ppm 2000")
    cluster.run_command("admin set-fee-tier -a 1 --maker-rebate-ppm 500 --taker-fee-ppm 1000")
    seller, buyer = (ccxt.qcx(gateway.create_config(account_id)) for account_id in (1, 2))
    start_time = seller.fetch_time()
    assert select_fields(seller.fetch_trading_fee("SOL/USD"), "maker taker") == [-0.0005, 0.001]

    asks = [
        {"symbol": "SOL/USD", "type": "limit", "side": "sell", "amount": amount, "price": price}
        for amount, price in [(1, 100), (2, 101), (1000, 102)]
    ]
    first, second, third = seller.create_orders(asks)
    assert [order["status"] for order in (first, second, third)] == ["open", "open", "rejected"]
    assert buyer.fetch_order_book("SOL/USD")["asks"] == [[100, 1], [101, 2]]

    for _ in range(2):
        order = buyer.createOrder("SOL/USD", "market", "buy", 2, None, {"clientOrderId": "a/b?"})
        assert select_fields(order, "status filled cost average") == ["closed", 2, 201, 100.5]
    assert buyer.fetch_order("client:a/b?")["fee"] == {"cost": 0.402, "currency": "USD"}
    assert buyer.fetch_balance()["total"] == {"SOL": 2, "USD": 9798.598}
    assert select_fields(seller.fetch_balance()["SOL"], "free used total") == [97, 1, 98]

    [fill] = seller.fetch_my_trades("SOL/USD", start_time, 1)
    assert select_fields(fill, "order price takerOrMaker") == [first["id"], 100, "maker"]
    assert fill["fee"]["cost"] == -0.05
    assert [trade["price"] for trade in seller.fetch_my_trades(limit=1)] == [101]
    assert [trade["price"] for trade in buyer.fetch_trades("SOL/USD")] == [100, 101]
    assert buyer.fetch_ohlcv("SOL/USD", "1m", start_time - 60_000)[0][1:] == [100, 101, 100, 101, 2]
    assert select_fields(buyer.fetch_ticker("SOL/USD"), "last ask baseVolume") == [101, 101, 2]
    assert list(buyer.fetch_tickers(["BTC/USD"])) == ["BTC/USD"]

    edited = seller.edit_order(second["id"], "SOL/USD", "limit", "sell", 3, 110)
    stop = seller.create_order("SOL/USD", "market", "sell", 1, None, {"triggerPrice": 90})
    assert select_fields(stop, "status type triggerPrice") == ["open", "market", 90]
    assert {order["id"] for order in seller.fetch_open_orders()} == {edited["id"], stop["id"]}
    assert buyer.create_market_buy_order_with_cost("SOL/USD", 110.22)["filled"] == 1
    assert select_fields(seller.cancel_order(edited["id"]), "status remaining") == ["canceled", 2]
    seller.cancel_all_orders()
    statuses = [order["status"] for order in seller.fetch_closed_orders(since=start_time)]
    assert statuses == ["closed", "canceled", "rejected", "canceled", "canceled"]


def test_errors_have_ccxt_types(gateway):
    seller, buyer = (ccxt.qcx(gateway.create_config(account_id)) for account_id in (1, 2))
    ask = seller.create_limit_sell_order("BTC/USD", 1, 100, {"clientOrderId": "ask"})
    for error_type, amount, params in [
        (ccxt.InsufficientFunds, 1000, {}),
        (ccxt.OrderImmediatelyFillable, 1, {"postOnly": True}),
        (ccxt.OrderNotFillable, 2, {"timeInForce": "FOK"}),
        (ccxt.BadRequest, 1, {"trailingPercent": 1}),
    ]:
        with pytest.raises(error_type):
            buyer.create_limit_buy_order("BTC/USD", amount, 100, params)
    with pytest.raises(ccxt.DuplicateOrderId):
        seller.create_limit_sell_order("BTC/USD", 2, 100, {"clientOrderId": "ask"})
    seller.cancel_order(ask["id"])
    for method in (seller.cancel_order, buyer.fetch_order):
        with pytest.raises(ccxt.OrderNotFound):
            method(ask["id"], "BTC/USD")
    with pytest.raises(ccxt.AuthenticationError):
        ccxt.qcx(gateway.create_config(1) | {"apiKey": "invalid"}).fetch_balance()


def test_order_whose_response_is_lost_executes_once(gateway):
    seller = ccxt.qcx(gateway.create_config(1))
    seller.load_markets()
    send_request = seller.fetch

    def lose_response(*arguments):
        seller.fetch = send_request
        send_request(*arguments)
        raise ccxt.RequestTimeout

    seller.fetch = lose_response
    order = seller.create_limit_sell_order("BTC/USD", 1, 100)
    assert [row["id"] for row in seller.fetch_open_orders()] == [order["id"]]


async def watch_until(watch_method, is_expected):
    async with asyncio.timeout(60):
        while not is_expected(result := await watch_method()):
            pass
    return result


async def test_streams_and_fills_across_a_gateway_restart(cluster, gateway):
    async with ccxt.pro.qcx(gateway.create_config(1)) as seller:
        await seller.load_markets()
        watches = [
            seller.watch_orders(),
            seller.watch_my_trades("BTC/USD"),
            seller.watch_trades("BTC/USD"),
        ]
        orders, fills, trades = map(asyncio.create_task, watches)
        # A connection answers these after the earlier subscriptions have started.
        assert (await seller.watch_order_book("BTC/USD"))["asks"] == []
        assert (await seller.watch_balance())["BTC"]["free"] == 10

        ask = await seller.create_limit_sell_order("BTC/USD", 3, 100)
        assert [order["id"] for order in await orders] == [ask["id"]]
        await asyncio.to_thread(cluster.run_command, "order buy 1 BTC-USD -p 100 -a 2")
        [[fill], [trade]] = await fills, await trades
        assert [fill["id"], fill["side"], trade["side"]] == [trade["id"], "sell", "buy"]
        assert [order["filled"] for order in await seller.watch_orders()] == [1]
        await watch_until(
            lambda: seller.watch_order_book("BTC/USD"), lambda book: book["asks"] == [[100, 2]]
        )
        await watch_until(lambda: seller.watch_ticker("BTC/USD"), lambda row: row["last"] == 100)
        await watch_until(seller.watch_balance, lambda balance: balance["BTC"]["total"] == 9)
        assert (await seller.watch_ohlcv("BTC/USD"))[-1][1:] == [100, 100, 100, 100, 1]
        with pytest.raises(ccxt.BadRequest):
            await seller.watch_ohlcv("BTC/USD", "7m")

        fills = asyncio.create_task(seller.watch_my_trades("BTC/USD"))
        await asyncio.to_thread(gateway.kill_process)
        with pytest.raises(ccxt.NetworkError):
            await fills
        cluster.run_command("order buy 2 BTC-USD -p 100 -a 2")
        gateway.start_process()
        assert [fill["amount"] for fill in await seller.watch_my_trades("BTC/USD")] == [2]


def test_edit_honours_or_refuses_each_argument(gateway):
    seller = ccxt.qcx(gateway.create_config(1))
    stop = seller.create_order("BTC/USD", "market", "sell", 1, 100, {"triggerPrice": 90})
    for key, stop_price in [("triggerPrice", 91), ("stopPrice", 92), ("stopLossPrice", 93)]:
        stop = seller.edit_order(stop["id"], "BTC/USD", "market", "sell", 1, 100, {key: stop_price})
        assert select_fields(stop, "type price triggerPrice") == ["market", None, stop_price]
    stop = seller.edit_order(stop["id"], "BTC/USD", "limit", "sell", 1, 80)
    assert select_fields(stop, "type price triggerPrice") == ["limit", 80, 93]

    params = {"clientOrderId": "ask", "postOnly": True}
    ask = seller.create_limit_sell_order("BTC/USD", 1, 200, params)
    for arguments in [
        ("BTC/USD", "limit", "buy", 1, 80),
        ("BTC/USD", "market", "sell", 1, 80),
        ("BTC/USD", "limit", "sell", 1, 80, {"timeInForce": "IOC"}),
        ("BTC/USD", "limit", "sell", 1, 80, {"postOnly": False}),
    ]:
        with pytest.raises(ccxt.InvalidOrder, match="cannot edit"):
            seller.edit_order(ask["id"], *arguments)
    ask = seller.edit_order(ask["id"], "BTC/USD", "limit", "sell", 2, None, params)
    assert select_fields(ask, "amount price postOnly") == [2, 200, True]
    edits = [
        seller.edit_order(ask["id"], "BTC/USD", "limit", "sell", 3, 201, {"clientOrderId": "next"})
        for _ in range(2)
    ]
    assert edits[0]["id"] == edits[1]["id"] == seller.fetch_order_with_client_order_id("next")["id"]

    ask = seller.edit_order_with_client_order_id("next", "BTC/USD", "limit", "sell", 1, 202)
    cancelled = seller.cancel_order(ask["id"], None, {"clientOrderId": ask["clientOrderId"]})
    assert select_fields(cancelled, "price status") == [202, "canceled"]
    assert seller.cancel_order_with_client_order_id(stop["clientOrderId"])["id"] == stop["id"]


def test_order_parameters_are_converted_or_refused(gateway):
    seller, buyer = (ccxt.qcx(gateway.create_config(account_id)) for account_id in (1, 2))
    for params in [
        {"postOnly": True, "timeInForce": "IOC"},
        {"postOnly": True, "timeInForce": "GTD"},
        {"triggerPrice": 90, "stopLossPrice": 80},
    ]:
        with pytest.raises(ccxt.InvalidOrder):
            seller.create_limit_sell_order("BTC/USD", 1, 100, params)
    order = {"symbol": "BTC/USD", "type": "limit", "side": "sell", "amount": 1, "price": 1}
    params = {"timeInForce": "po", "reduceOnly": False, "triggerPrice": None}
    [ask] = seller.create_orders([order], params)
    assert seller.fetch_open_orders() == [ask]
    assert ask["postOnly"]
    order = buyer.create_market_buy_order_with_cost("BTC/USD", 0.01 / 3)
    assert order["info"]["quote_amount"] == "0.003333333333333333"
    assert order["filled"] == 0.0033


def test_trading_fee_follows_the_rules(cluster, gateway):
    seller = ccxt.qcx(gateway.create_config(1))
    cluster.run_command("admin set-fee-tier -a 1 --maker-rebate-ppm 500 --taker-fee-ppm 3000")
    assert select_fields(seller.fetch_trading_fee("BTC/USD"), "maker taker") == [0, 0]
    cluster.run_command("admin set-rules BTC-USD --maker-fee-ppm 1000 --taker-fee-ppm 2000")
    assert select_fields(seller.fetch_trading_fee("BTC/USD"), "maker taker") == [-0.0005, 0.002]


def test_trading_fee_has_the_tier_before_the_first_order_in_a_shard(cluster, gateway):
    cluster.run_command("admin set-rules SOL-USD --maker-fee-ppm 1000 --taker-fee-ppm 2000")
    cluster.run_command("admin set-fee-tier -a 2 --maker-fee-ppm 0 --taker-fee-ppm 500")
    buyer = ccxt.qcx(gateway.create_config(2))
    assert select_fields(buyer.fetch_trading_fee("SOL/USD"), "maker taker") == [0, 0.0005]


def test_history_ranges_include_both_ends(gateway):
    seller, buyer = (ccxt.qcx(gateway.create_config(account_id)) for account_id in (1, 2))
    ask = seller.create_limit_sell_order("BTC/USD", 1, 100)
    buyer.create_market_buy_order("BTC/USD", 1)
    [fill] = seller.fetch_my_trades(params={"paginate": True})
    for method, timestamp in [
        (seller.fetch_my_trades, fill["timestamp"]),
        (seller.fetch_trades, fill["timestamp"]),
        (seller.fetch_closed_orders, ask["timestamp"]),
    ]:
        counts = [
            len(method("BTC/USD", since, None, {"until": until, "paginate": True}))
            for since, until in [
                (timestamp, timestamp),
                (None, timestamp - 1),
                (timestamp + 1, None),
            ]
        ]
        assert counts == [1, 0, 0]


async def test_concurrent_edits_do_not_count_the_same_balance(cluster, gateway):
    cluster.run_command("deposit 450 USD --shard 1 -a 2")
    async with ccxt.pro.qcx(gateway.create_config(2)) as buyer:
        bids = [await buyer.create_limit_buy_order("SOL/USD", 1, 100) for _ in range(3)]
        edits = [buyer.edit_order(bid["id"], "SOL/USD", "limit", "buy", 2, 100) for bid in bids]
        assert [bid["remaining"] for bid in await asyncio.gather(*edits)] == [2, 2, 2]


def test_edit_moves_only_the_funds_that_it_lacks(cluster, gateway):
    cluster.run_command("admin set-rules SOL-USD --maker-fee-ppm 1000 --taker-fee-ppm 2000")
    cluster.run_command("deposit 10 BTC --shard 1 -a 1")
    api_key = json.loads(cluster.run_command("keygen --json", gateway.directory / "api.key"))
    cluster.run_command(f"api-key add {api_key['public_key']} --scopes read,trade -a 2")
    gateway.kill_process()
    config = gateway.config_path.read_text()
    gateway.config_path.write_text(config.replace("account-2.key", "api.key"))
    gateway.set_port(0)
    gateway.start_process()
    seller, buyer = (ccxt.qcx(gateway.create_config(account_id)) for account_id in (1, 2))
    ask = seller.create_limit_sell_order("BTC/USD", 10, 100)
    assert seller.edit_order(ask["id"], "BTC/USD", "limit", "sell", 15, 100)["remaining"] == 15

    bid = buyer.create_limit_buy_order("SOL/USD", 10, 100)
    balance = buyer.fetch_balance({"pair": "BTC-USD"})["USD"]
    for price in (99.99, 99.98, 100):
        bid = buyer.edit_order(bid["id"], "SOL/USD", "limit", "buy", 10, price)
    assert buyer.fetch_balance({"pair": "BTC-USD"})["USD"] == balance
    with pytest.raises(ccxt.InsufficientFunds):
        buyer.edit_order(bid["id"], "SOL/USD", "limit", "buy", 20, 100, {"auto_fund": False})
    with pytest.raises(ccxt.InsufficientFunds):
        buyer.edit_order(bid["id"], "SOL/USD", "limit", "buy", 200, 100)
    for amount, price in [(10, 100.01), (20, 100), (5, 90)]:
        bid = buyer.edit_order(bid["id"], "SOL/USD", "limit", "buy", amount, price)
        assert select_fields(bid, "status amount price") == ["open", amount, price]
    assert 7990 < float(buyer.fetch_balance({"pair": "BTC-USD"})["USD"]["free"]) < 8000

    stop = buyer.create_stop_market_order("SOL/USD", "buy", 1, 200)
    stop = buyer.edit_order(stop["id"], "SOL/USD", "market", "buy", 20, None, {"triggerPrice": 300})
    assert select_fields(stop, "status amount") == ["open", 20]
    assert buyer.fetch_balance()["USD"]["total"] == 10000


def test_edit_that_needs_funds_in_transit_keeps_its_id(gateway):
    buyer = ccxt.qcx(gateway.create_config(2) | {"timeout": 60_000})
    bid = buyer.create_limit_buy_order("SOL/USD", 1, 100)
    arguments = bid["id"], "SOL/USD", "limit", "buy", 90, 100, {"clientOrderId": "edit"}
    send_request = buyer._send_request

    def report_transit(method, path, *fields):
        response = send_request(method, path, *fields)
        if "totals" in response:
            response["balances"] = [row for row in response["balances"] if row["shard"] != 0]
            response["totals"] = [{"asset": "USD", "in_transit": "9900"}]
        return response

    buyer._send_request = report_transit
    with pytest.raises(ccxt.OperationFailed, match="in transit"):
        buyer.edit_order(*arguments)
    buyer._send_request = send_request
    assert select_fields(buyer.edit_order(*arguments), "status amount") == ["open", 90]


def test_fee_of_an_unentered_shard_ignores_the_tier_of_another(cluster, gateway):
    cluster.run_command("admin set-rules SOL-USD --taker-fee-ppm 2000")
    cluster.run_command("admin set-fee-tier -a 2 --shard 0 --maker-fee-ppm 0 --taker-fee-ppm 1000")
    buyer = ccxt.qcx(gateway.create_config(2) | {"timeout": 60_000})
    # After this order, the gateway's reads of shard 0 have the tier.
    buyer.create_order("BTC/USD", "limit", "buy", 1, 100)
    fee = buyer.fetch_trading_fee("SOL/USD")
    assert fee["taker"] == 0.002, "the fee is that of another shard's tier"


@expect_failure("the call has read all orders")
def test_known_issue_closed_orders_since_reads_only_the_rows_that_it_needs(gateway):
    seller, row_counts = ccxt.qcx(gateway.create_config(1) | {"timeout": 60_000}), []
    order = {"symbol": "SOL/USD", "type": "limit", "side": "sell", "amount": 1, "price": 100}
    seller.create_orders([order] * 50, {"timeInForce": "IOC"})
    send_request = seller._send_request

    def count_rows(*arguments):
        response = send_request(*arguments)
        row_counts.append(len(response["orders"]))
        return response

    seller._send_request = count_rows
    assert len(seller.fetch_closed_orders("SOL/USD", since=1, limit=1)) == 1
    assert sum(row_counts) < 50, "the call has read all orders"


@expect_failure("the payable edit was rejected")
def test_known_issue_another_order_spends_the_funds_of_an_edit(gateway):
    buyer, other = (ccxt.qcx(gateway.create_config(2) | {"timeout": 60_000}) for _ in range(2))
    bid = buyer.create_limit_buy_order("SOL/USD", 1, 100)
    send_request = buyer._send_request

    def spend_before_replace(method, path, *fields):
        if path[-1] == "replace":
            other.create_limit_buy_order("SOL/USD", 1, 100)
        return send_request(method, path, *fields)

    buyer._send_request = spend_before_replace
    with contextlib.suppress(ccxt.InsufficientFunds):
        bid = buyer.edit_order(bid["id"], "SOL/USD", "limit", "buy", 2, 100)
    assert bid["amount"] == 2, "the payable edit was rejected"
