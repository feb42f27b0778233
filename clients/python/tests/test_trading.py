"""The public API against real nodes."""

import asyncio
import re
import sys
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pytest
from local_cluster import REPOSITORY

import qcx

PAIR = "BTC-USD"


async def test_trade_is_reported_to_both_sides_and_in_reads(client, maker, taker):
    price, quantity, remainder = Decimal("64000.01"), Decimal("0.2"), Decimal("0.3")
    async with maker.open_feed(PAIR) as feed:
        ask = await maker.place_order(PAIR, "sell", "0.5", price=price)
        bid = await taker.place_order(PAIR, "buy", quantity, price=None)
        assert bid.fills == (qcx.Fill(PAIR, bid.number, "buy", price, quantity, 0, False),)
        assert (await anext(feed)).executions == (ask,)
        update = await anext(feed)
        assert update.fills == (qcx.Fill(PAIR, ask.number, "sell", price, quantity, 0, True),)
        assert update.fills[0].trade_id == bid.fills[0].trade_id == f"T0-{bid.sequence}-0"
        assert update.fills[0].time == bid.fills[0].time
        assert qcx.verify_receipt(client.venue, update.receipt).account == 1
    assert await client.get_depth(PAIR) == qcx.Depth((), (qcx.Level(price, remainder),))
    open_order = qcx.OpenOrder(ask.number, PAIR, "sell", price, remainder)
    assert await maker.get_open_orders(PAIR) == [open_order]
    assert await maker.get_open_orders("ETH-USD") == []
    assert await maker.get_order_status(PAIR, ask.number) == open_order
    assert await taker.get_order_status(PAIR, bid.number) == "closed"
    assert await taker.get_order_status(PAIR, taker.allocate_number()) == "unused"
    assert await maker.get_balances(PAIR) == {
        "BTC": qcx.Balance(Decimal("9.5"), remainder),
        "USD": qcx.Balance(Decimal("1012800.002"), 0),
    }


async def test_quote_buy_and_guarded_replace(maker, taker):
    ask = await maker.place_order(PAIR, "sell", 2, price=100)
    bid = await taker.buy_with_quote(PAIR, 50)
    assert (bid.filled_quantity, bid.cancelled_quantity) == (Decimal("0.5"), 0)
    for open_quantity, expected_reason in [(2, "target_changed"), ("1.5", None)]:
        result = await maker.replace_order(
            PAIR, ask.number, "sell", 1, price=101, expected_open_quantity=open_quantity
        )
        assert result.reject_reason == expected_reason


async def test_replace_reduce_cancel_and_expiry(maker):
    first = await maker.place_order(PAIR, "sell", 1, price=100)
    second = await maker.replace_order(PAIR, first.number, "sell", 3, price=101)
    assert (await maker.cancel_order(PAIR, first.number)).reject_reason == "unknown_target"
    assert (await maker.reduce_order(PAIR, second.number, 1)).open_quantity == 2
    assert (await maker.cancel_order(PAIR, second.number)).cancelled_quantity == 2
    rejected = await maker.place_order(PAIR, "sell", 11, price=100)
    assert rejected.reject_reason is qcx.RejectReason.INSUFFICIENT_ESCROW
    now, hour = datetime.now(UTC), timedelta(hours=1)
    expired = await maker.place_order(PAIR, "sell", 1, price=100, time_in_force=now - hour)
    assert expired.reject_reason == "already_expired"
    order = await maker.place_order(PAIR, "sell", 1, price=100, time_in_force=now + hour)
    async with maker.open_feed(PAIR) as feed:
        await maker.set_dead_man_switch(PAIR, timedelta(milliseconds=1))
        while not (removals := (await anext(feed)).removals):
            pass
    assert removals == (qcx.Removal(PAIR, order.number, 1, "dead_man_switch"),)


async def test_repeated_number_returns_the_original_outcome(cluster, maker):
    original = await maker.place_order(PAIR, "sell", 1, price=100)
    async with qcx.Client.from_directory(cluster.directory, timeout=60) as restarted:
        account = cluster.open_account(restarted, 1)
        repeated, new = await asyncio.gather(
            account.place_order(PAIR, "sell", 1, price=100, number=original.number),
            account.place_order(PAIR, "sell", 1, price=101),
        )
        assert repeated == original
        with pytest.raises(qcx.NumberConflictError) as conflict:
            await account.place_order(PAIR, "sell", 2, price=100, number=original.number)
        assert conflict.value.execution == original
    numbers = [order.number for order in await maker.get_open_orders(PAIR)]
    assert numbers == [original.number, new.number]


async def test_burst_keeps_its_order_and_exceeds_a_page_of_open_orders(maker):
    orders = [maker.place_order(PAIR, "buy", "0.0001", price=1) for _ in range(10_050)]
    invalid = maker.cancel_order(PAIR, -1)
    error, *executions = await asyncio.gather(invalid, *orders, return_exceptions=True)
    assert "target: -1 is not an unsigned 64-bit integer" in str(error)
    sequences = [execution.sequence for execution in executions]
    assert sequences == list(range(sequences[0], sequences[0] + len(orders)))
    numbers = [order.number for order in await maker.get_open_orders(PAIR)]
    assert numbers == [execution.number for execution in executions]
    assert (await maker.cancel_all_orders(PAIR)).outcome.order_count == len(orders)


async def test_key_scopes(cluster, client, maker):
    key = qcx.SigningKey(bytes(range(32)))
    for account_id in (maker.account_id, 99):
        account = client.open_account(account_id, key)
        with pytest.raises(qcx.UnauthorizedError, match=f"account {account_id}"):
            await account.place_order(PAIR, "sell", 1, price=100)
    cluster.run_command(f"api-key add {key.public_key.hex()} --scopes trade --account 1")
    account = client.open_account(maker.account_id, key)
    order = await account.place_order(PAIR, "sell", 1, price=100)
    assert order.open_quantity == 1
    with pytest.raises(qcx.UnknownOutcomeError, match="read scope"):
        await account.place_order(PAIR, "sell", 1, price=100, number=order.number)
    assert await maker.place_order(PAIR, "sell", 1, price=100, number=order.number) == order
    with pytest.raises(qcx.UnauthorizedError, match="may not read"):
        await account.get_balances(PAIR)


async def test_pair_listed_after_genesis(cluster, client, maker):
    with pytest.raises(ValueError, match='pair "XRP-USD" is not listed'):
        await client.get_market("XRP-USD")
    cluster.run_command("admin list-asset XRP --shard 0")
    cluster.run_command("admin list-pair XRP USD --shard 0 --tick-size 0.001 --lot-size 10")
    cluster.run_command("deposit 50 XRP --shard 0 --account 1")
    assert (await maker.get_balances(PAIR))["XRP"].available == 50
    assert (await maker.place_order("XRP-USD", "sell", 20, price="0.501")).open_quantity == 20


async def test_receipts_are_interchangeable_with_the_command_line(cluster, maker, tmp_path):
    python_path, cli_path = tmp_path / "python.json", tmp_path / "cli.json"
    qcx.save_receipt((await maker.place_order(PAIR, "sell", 1, price=100)).receipt, python_path)
    cluster.run_command("verify", python_path)
    cluster.run_command("order sell 0.5 BTC-USD --price 101 --account 1 --receipt", cli_path)
    cluster.run_command("cluster down")
    venue = qcx.Venue.from_file(cluster.directory / "genesis.toml")
    (record,) = qcx.verify_receipt(venue, qcx.load_receipt(cli_path)).records
    assert record.outcome.open_quantity == 5000
    cli_path.write_text(cli_path.read_text().replace('"price": 10100', '"price": 10101'))
    with pytest.raises(qcx.VerificationError, match="Merkle path"):
        qcx.verify_receipt(venue, qcx.load_receipt(cli_path))


async def test_example_market_maker(cluster, maker, taker):
    arguments = "BTC-USD --account 1 --price 64000 --spread 10 --quantity 0.1 --max-fills 2"
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        REPOSITORY / "clients/python/examples/market_maker.py",
        *arguments.split(),
        f"--cluster={cluster.directory}",
        stdout=asyncio.subprocess.PIPE,
    )
    try:
        for price in (64005, 64006):
            await process.stdout.readuntil(f"quote: sell 0.1 at {price}\n".encode())
            execution = await taker.place_order(PAIR, "buy", "0.1", price=None)
            assert [fill.price for fill in execution.fills] == [price]
        output, _ = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    assert process.returncode == 0
    assert b"fill: sell 0.1 at 64006, position -0.2" in output
    assert await maker.get_open_orders(PAIR) == []


@pytest.mark.usefixtures("maker", "taker")
def test_examples_in_the_manual(cluster, monkeypatch, capsys):
    monkeypatch.chdir(cluster.directory.parent)
    page = (REPOSITORY / "docs/python.md").read_text(encoding="utf-8")
    exec("\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL)), {})
    assert capsys.readouterr().out.splitlines() == re.findall(r"print\(.*# (.*)", page)
