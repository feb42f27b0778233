"""Reads the files of `qcx export` with DuckDB, and compares them with the clients' receipts."""

import asyncio
import json
import random
import re
from datetime import UTC, datetime
from decimal import Decimal

import duckdb
import pytest
from local_cluster import REPOSITORY

from qcx import wire

PAIRS = ["BTC-USD", "SOL-USD"]
TABLES = ["trades", "orders", "operations", "balances"]
DEPOSIT = Decimal("1000000.000000000000000001")


async def place_random_orders(accounts, seed):
    """Places only a few, because one account's consecutive orders cancel each other."""
    generator = random.Random(seed)
    orders = (
        generator.choice(accounts).place_order(
            generator.choice(PAIRS),
            generator.choice(["buy", "sell"]),
            Decimal(generator.randrange(1, 300)) / 100,
            price=Decimal(generator.randrange(9990, 10010)) / 100,
        )
        for _ in range(10)
    )
    return await asyncio.gather(*orders)


async def read_fills(account, pair):
    """Ends the account's trading in `pair`, and returns every fill of its feed."""
    last, fills = await account.cancel_all_orders(pair), []
    async with account.open_feed(pair, first_index=1) as feed:
        async for update in feed:
            fills.extend(update.fills)
            if last in update.executions:
                return fills


def convert_fill(account_id, fill):
    origin = fill.trade_id, fill.side, fill.time, account_id, fill.order_number, fill.pair
    return *origin, fill.price, fill.quantity, fill.price * fill.quantity, fill.fee, fill.is_maker


def export_tables(cluster, directory):
    """Returns a database with the Parquet tables, each of which equals its CSV files."""
    end_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    config, database = cluster.directory / "nodes/node-0/node.toml", duckdb.connect()
    for file_format in ["csv", "parquet"]:
        command = f"export --json --to {end_time} --format {file_format} --config {config} --output"
        assert json.loads(cluster.run_command(command, directory))["uncredited_transfer_count"] == 1
    for name in TABLES:
        table = database.read_parquet(f"{directory}/{name}-*.parquet")
        types = dict(zip(table.columns, map(str, table.types), strict=True))
        assert (
            database.read_csv(f"{directory}/{name}-*.csv", dtype=types).fetchall()
            == table.fetchall()
        )
        table.create_view(name)
    return database


@pytest.mark.parametrize("cluster", ["--groups 2"], indirect=True)
async def test_exports_match_receipts_and_balances(cluster, client, tmp_path):
    for pair in PAIRS:
        cluster.run_command(f"admin set-rules {pair} --maker-fee-ppm 137 --taker-fee-ppm 751")
        for account_id in [1, 2, 2**64 - 1]:
            for asset in pair.split("-"):
                cluster.run_command(f"deposit {DEPOSIT} {asset} --pair {pair} -a {account_id}")
    accounts = [cluster.open_account(client, account_id) for account_id in [1, 2, 2**64 - 1]]
    executions = [
        order for seed in range(40) for order in await place_random_orders(accounts, seed)
    ]
    await accounts[0].buy_with_quote("SOL-USD", 500)
    await accounts[0].withdraw_funds("BTC-USD", "USD", 7, 'an,"address"', number=1)
    source, destination = [await client.get_market(pair) for pair in PAIRS]
    usd = (await accounts[1].transfer_escrow(*PAIRS, "USD", 3, number=1)).debit.action.asset
    for action in [
        wire.ActionTransferOut(destination.shard, usd, Decimal(5)),
        wire.ActionCancel(99, 1),
    ]:
        await accounts[0]._submit_action(source.name, lambda _, action=action: action, None)
    fills = [
        convert_fill(account.account_id, fill)
        for account in accounts
        for pair in PAIRS
        for fill in await read_fills(account, pair)
    ]
    await accounts[0].place_order("BTC-USD", "buy", 1, price=1)

    database = export_tables(cluster, tmp_path / "reports")
    query = " UNION ALL ".join(
        f"SELECT trade_id, '{side}', time, {side}er_account, {side}er_order_id, pair, price,"
        f" quantity, value, {side}er_fee, taker_side != '{side}' FROM trades"
        for side in ["buy", "sell"]
    )
    assert len(fills) > 100
    assert sorted(database.sql(query).fetchall()) == sorted(fills)
    query = "SELECT trade_id, side, time, account, order_id, pair, price, quantity FROM orders"
    rows = database.sql(f"{query} WHERE event LIKE '%fill'").fetchall()
    assert sorted(rows) == sorted(fill[:8] for fill in fills)
    query = "SELECT order_id, sequence, open_quantity, cancelled_quantity FROM orders"
    rows = database.sql(f"{query} WHERE event = 'place' AND price > 1").fetchall()
    assert sorted(rows) == sorted(
        (order.number, order.sequence, order.open_quantity, order.cancelled_quantity)
        for order in executions
    )
    query = "SELECT sum(quote_amount), count(raw_record), max(reject_reason) FROM orders"
    assert database.sql(query).fetchall() == [(500, 1, "unknown_pair")]

    query = "SELECT shard, account, asset, available, reserved FROM balances WHERE account NOT NULL"
    assert set(database.sql(query).fetchall()) == {
        (market.shard, account.account_id, asset, balance.available, balance.reserved)
        for market in [source, destination]
        for account in accounts
        for asset, balance in (await account.get_balances(market.name)).items()
    }
    [(fees,)] = database.sql("SELECT sum(total) FROM balances WHERE account IS NULL").fetchall()
    assert fees == sum(fill[9] for fill in fills)
    manual = (REPOSITORY / "docs/reports.md").read_text()
    liabilities = dict(
        database.sql(re.search(r"SELECT asset.*?;", manual, re.DOTALL)[0]).fetchall()
    )
    assert liabilities == {"BTC": 3 * DEPOSIT, "SOL": 3 * DEPOSIT, "USD": 6 * DEPOSIT - 7 - fees}
