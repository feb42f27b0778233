"""How the client uses the event loop and the interpreter, with real nodes."""

import asyncio
import subprocess
import sys
from contextlib import suppress

import pytest

import qcx
from qcx._bridge import Bridge

PAIR = "BTC-USD"
EXIT_SCRIPT = """
import asyncio, sys, qcx

client = qcx.Client.from_directory(sys.argv[1], timeout=60)
account = client.open_account(1, qcx.SigningKey.from_file(f"{sys.argv[1]}/keys/account-1.key"))

async def place_orders():
    while True:
        await account.place_order("BTC-USD", "buy", 1, price=1)

async def main():
    tasks = [asyncio.create_task(place_orders()) for _ in range(10)]
    await asyncio.wait(tasks, timeout=float(sys.argv[2]))

asyncio.run(main())
"""


async def test_burst_shares_requests_receipts_and_wakeups(maker, monkeypatch):
    wakeups, on_readable = [], Bridge._on_readable
    monkeypatch.setattr(Bridge, "_on_readable", lambda self: wakeups.append(on_readable(self)))
    await maker.get_balances(PAIR)
    orders = [maker.place_order(PAIR, "buy", 1, price=1) for _ in range(2560)]
    executions = await asyncio.gather(*orders)
    assert 0 < len(wakeups) < len(orders) / 10
    assert len({id(execution.receipt) for execution in executions}) < len(orders) / 10


async def test_call_that_is_cancelled_before_it_is_sent_has_no_effect(maker):
    order = asyncio.create_task(maker.place_order(PAIR, "sell", 1, price=100))
    asyncio.get_running_loop().call_soon(order.cancel)
    await asyncio.wait([order])
    assert (await maker.cancel_all_orders(PAIR)).outcome.order_count == 0


async def test_cancelled_waits_lose_no_update_and_a_backlog_yields_to_other_tasks(client, maker):
    async def place_orders():
        return [await maker.place_order(PAIR, "buy", 1, price=1) for _ in range(100)]

    async with maker.open_feed(PAIR) as feed, client.open_book(PAIR) as book:
        orders, executions = asyncio.create_task(place_orders()), []
        while len(executions) < 100:
            with suppress(TimeoutError):
                async with asyncio.timeout(0):
                    executions += (await anext(feed)).executions
        assert executions == await orders
        other_task = asyncio.create_task(asyncio.sleep(0))
        for order_count in range(1, 101):
            await anext(book)
            assert book.get_depth().bids == (qcx.Level(1, order_count),)
        assert other_task.done()


@pytest.mark.usefixtures("maker")
def test_interpreter_exits_cleanly_with_an_open_client(cluster):
    for duration in ("0", "0.001", "0.003", "0.2"):
        command = [sys.executable, "-c", EXIT_SCRIPT, cluster.directory, duration]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert (result.returncode, result.stderr) == (0, "")
