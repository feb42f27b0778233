"""Compares the gateway's history, market data and notices with the accounts' certified feeds."""

from collections import defaultdict
from datetime import UTC, datetime
from decimal import Decimal
from itertools import groupby

import pytest

from adapters import GATEWAY_ACCOUNTS
from gateway_record import CANDLE_INTERVALS_S, HISTORY_LISTS, TRADE_COUNT
from history import AccountHistory
from record import (
    ORDER_KINDS,
    PAIRS,
    Json,
    format_decimal,
    format_time,
    select_columns,
    to_microseconds,
)
from run import RunRecord

TRADE_COLUMNS = "trade_id time price quantity"
FUNDS_ACTIONS = {
    "deposits": ["deposit"],
    "withdrawals": ["withdraw"],
    "transfers": ["transfer_out", "transfer_in"],
}
for_each_listener = pytest.mark.parametrize("has_token", [True, False])
for_each_pair = pytest.mark.parametrize("pair", PAIRS)


def replay_orders(history: AccountHistory) -> tuple[list[Json], list[Json]]:
    """Returns the open orders, and the closed ones with the time and receipt of their closing."""
    open_orders: dict[tuple[int, int], Json] = {}
    closed_orders = []

    def update_order(record: Json, number: int, open_quantity: str) -> None:
        open_orders[record["shard"], number]["open_quantity"] = open_quantity
        if open_quantity == "0":
            closing = {key: record[key] for key in ["time", "receipt_id"]}
            order_id = f"{record['shard']}-{number}"
            closed_orders.append(
                open_orders.pop((record["shard"], number)) | closing | {"order_id": order_id}
            )

    for record in history.records:
        if "target" in record:
            # A rejected replace creates no order.
            if record["status"] == "rejected":
                continue
            update_order(record, record["target"], "0")
        if is_order := record.get("action") in ORDER_KINDS:
            open_orders[record["shard"], record["id"]] = {"side": "buy"} | record
        if is_order or record["type"] == "maker_fill" or "cause" in record:
            update_order(record, record["id"], record.get("open_quantity", "0"))
    return list(open_orders.values()), closed_orders


def list_expected_rows(history: AccountHistory, name: str) -> tuple[list[Json], str]:
    """Returns the rows of a history list in feed order, and their columns."""
    if name == "fills":
        return history.fills, "trade_id pair side price quantity fee liquidity"
    if name == "closed-orders":
        return replay_orders(history)[1], "order_id pair side"
    rows = [row for row in history.list_funds_changes() if row["action"] in FUNDS_ACTIONS[name]]
    rows = [row | {"kind": row["action"].replace("withdraw", "withdrawal")} for row in rows]
    return rows, "kind shard asset amount"


@pytest.mark.parametrize("has_range", [False, True])
@pytest.mark.parametrize("name", HISTORY_LISTS)
@pytest.mark.parametrize("interface", GATEWAY_ACCOUNTS)
def test_history_pages_equal_the_feed(
    run_record: RunRecord, interface: str, name: str, has_range: bool
) -> None:
    rows, columns = list_expected_rows(run_record.interfaces[interface].history, name)
    start_time, end_time = run_record.gateway.time_range
    rows = [row for row in rows if not has_range or start_time <= row["time"] < end_time]
    actual = run_record.gateway.history[interface, name, has_range]
    if name == "closed-orders":
        actual = [row | {"time": row["updated_at"]} for row in actual]
    assert [row["time"] for row in actual] == sorted((row["time"] for row in rows), reverse=True)
    # Times have microseconds here, which do not always decide the order between shards.
    for shard in range(len(PAIRS)):
        actual_rows, expected_rows = (
            select_columns(
                (row for row in table if row["receipt_id"].startswith(f"{shard}-")),
                f"time receipt_id {columns}",
            )
            for table in (actual, rows[::-1])
        )
        assert actual_rows == expected_rows


def summarize_trades(trades: list[Json]) -> Json:
    prices = [trade["price"] for trade in trades]
    values = [Decimal(trade["price"]) * Decimal(trade["quantity"]) for trade in trades]
    return {
        "open": prices[0],
        "high": max(prices, key=Decimal),
        "low": min(prices, key=Decimal),
        "volume": format_decimal(sum((Decimal(trade["quantity"]) for trade in trades), Decimal())),
        "quote_volume": format_decimal(sum(values, Decimal())),
    }


@for_each_listener
@for_each_pair
@pytest.mark.parametrize("interval_s", CANDLE_INTERVALS_S)
def test_candles_equal_the_accounts_fills(
    run_record: RunRecord, interval_s: int, pair: str, has_token: bool
) -> None:
    def get_start_time(trade: Json) -> str:
        seconds = to_microseconds(trade["time"]) // 10**6
        return format_time(datetime.fromtimestamp(seconds - seconds % interval_s, UTC))

    expected = []
    for time, group in groupby(run_record.list_trades(pair), get_start_time):
        trades = list(group)
        expected.append({"time": time, "close": trades[-1]["price"], **summarize_trades(trades)})
    path = f"markets/{pair}/candles?interval_seconds={interval_s}"
    assert run_record.gateway.market_data[path, has_token]["candles"] == expected


def list_levels(run_record: RunRecord, pair: str, side: str) -> list[list[str]]:
    levels: dict[str, Decimal] = defaultdict(Decimal)
    for record in run_record.interfaces.values():
        for order in replay_orders(record.history)[0]:
            if (order["pair"], order["side"]) == (pair, side):
                levels[order["price"]] += Decimal(order["open_quantity"])
    prices = sorted(levels, key=Decimal, reverse=side == "buy")
    return [[price, format_decimal(levels[price])] for price in prices]


@for_each_listener
@for_each_pair
def test_book_and_ticker_equal_the_accounts_orders_and_fills(
    run_record: RunRecord, pair: str, has_token: bool
) -> None:
    answers, trades = run_record.gateway.market_data, run_record.list_trades(pair)
    bids, asks = (list_levels(run_record, pair, side) for side in ["buy", "sell"])
    book = answers[f"markets/{pair}/book", has_token]
    assert (book["bids"], book["asks"]) == (bids, asks)
    best_levels = {"bid": next(iter(bids), None), "ask": next(iter(asks), None)}
    expected = {"last": trades[-1]["price"], **best_levels, **summarize_trades(trades)}
    [ticker] = (row for row in answers["tickers", has_token]["tickers"] if row["pair"] == pair)
    assert {key: ticker[key] for key in expected} == expected


@for_each_listener
@for_each_pair
def test_recent_trades_equal_the_accounts_fills(
    run_record: RunRecord, pair: str, has_token: bool
) -> None:
    answer = run_record.gateway.market_data[f"markets/{pair}/trades?limit={TRADE_COUNT}", has_token]
    expected = run_record.list_trades(pair)[::-1][:TRADE_COUNT]
    assert select_columns(answer["trades"], TRADE_COLUMNS) == select_columns(
        expected, TRADE_COLUMNS
    )


@for_each_pair
def test_each_subscription_gets_consecutive_trades(run_record: RunRecord, pair: str) -> None:
    expected = select_columns(run_record.list_trades(pair), TRADE_COLUMNS)
    streams = [trades for name, trades in run_record.gateway.streamed_trades if name == pair]
    for actual in (select_columns(trades, TRADE_COLUMNS) for trades in streams if trades):
        assert actual == expected[expected.index(actual[0]) :][: len(actual)]
    assert select_columns(streams[-1], TRADE_COLUMNS)[-1] == expected[-1]


def test_subscribers_and_metrics_report_an_outage_and_its_end(run_record: RunRecord) -> None:
    notices, shards = run_record.gateway.notices["pause_two_nodes"], list(range(len(PAIRS)))
    outage = max(notices, key=lambda notice: len(notice.unavailable_shards))
    for notice, expected in [(outage, shards), (notices[-1], [])]:
        assert notice.unavailable_shards == expected
        for shard in shards:
            is_available = notice.metrics[f'qcx_gateway_shard_available{{shard="{shard}"}}']
            assert is_available == (shard not in expected)
