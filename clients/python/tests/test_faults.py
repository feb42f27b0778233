"""Trading on real nodes that are killed, paused and restarted."""

import asyncio
import time
from contextlib import suppress
from decimal import Decimal
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

import qcx

PAIR = "BTC-USD"


@pytest.mark.parametrize("operator", range(4))
async def test_every_order_fills_once_while_a_node_is_killed(
    cluster, client, maker, taker, operator
):
    order_count, worker_count, quantity = 200, 20, Decimal("0.01")
    executions = []

    async def run_worker():
        for _ in range(order_count // worker_count):
            executions.append(await taker.place_order(PAIR, "buy", quantity, price=100))
            if len(executions) == order_count // 4:
                # The delay lets the workers' next request reach the nodes first.
                loop = asyncio.get_running_loop()
                loop.call_later(0.002, cluster.signal_nodes, SIGKILL, operator)

    await maker.place_order(PAIR, "sell", 10, price=100)
    async with maker.open_feed(PAIR) as feed:
        await asyncio.gather(*(run_worker() for _ in range(worker_count)))
        cancellation = await maker.cancel_all_orders(PAIR)
        updates = [await anext(feed)]
        while cancellation not in updates[-1].executions:
            updates.append(await anext(feed))
    assert [execution.filled_quantity for execution in executions] == [quantity] * order_count
    maker_quantities = [fill.quantity for update in updates for fill in update.fills]
    assert maker_quantities == [quantity] * order_count
    for result in [*executions, *updates]:
        qcx.verify_receipt(client.venue, result.receipt)
    assert operator not in {entry.operator for entry in cancellation.receipt.certificate.signatures}
    assert (await taker.get_balances(PAIR))["BTC"].available == 12
    assert (await maker.get_balances(PAIR))["BTC"] == qcx.Balance(8, 0)


async def read_listing(client):
    """Outlasts the short timeout of `client` on a loaded machine."""
    async with asyncio.timeout(60):
        while True:
            with suppress(qcx.UnavailableError):
                return await client.get_market(PAIR)


async def test_timeout_is_unknown_and_the_retry_executes_once(cluster, maker):
    async with qcx.Client.from_directory(cluster.directory, timeout=1) as other_client:
        account = cluster.open_account(other_client, 1)
        await read_listing(other_client)
        cluster.signal_nodes(SIGSTOP, 0, 1)
        try:
            with pytest.raises(qcx.UnknownOutcomeError) as unknown:
                await account.place_order(PAIR, "sell", 1, price=100)
            with pytest.raises(qcx.UnavailableError):
                await account.get_balances(PAIR)
        finally:
            cluster.signal_nodes(SIGCONT, 0, 1)
    execution = await maker.place_order(PAIR, "sell", 1, price=100, number=unknown.value.number)
    assert execution.open_quantity == 1
    assert (await maker.get_balances(PAIR))["BTC"] == qcx.Balance(9, 1)


async def test_blocked_event_loop_does_not_extend_the_timeout(cluster, maker):
    async with qcx.Client.from_directory(cluster.directory, timeout=1) as other_client:
        account = cluster.open_account(other_client, 1)
        await read_listing(other_client)
        call = asyncio.create_task(account.place_order(PAIR, "sell", 1, price=100, number=1))
        # This runs after the call has queued its event, and before the queue is flushed.
        asyncio.get_running_loop().call_soon(time.sleep, 1.5)
        with pytest.raises(qcx.QcxError):
            await call
    assert await maker.get_order_status(PAIR, 1) == "unused"


async def test_slow_consumer_loses_no_update(maker):
    # Each withdrawal is an update of its own, and a feed buffers 8,192 updates.
    numbers = range(1, 8500)
    async with maker.open_feed(PAIR) as feed:
        await asyncio.gather(
            *(maker.withdraw_funds(PAIR, "USD", 1, "iban", number=number) for number in numbers)
        )
        assert [(await anext(feed)).executions[0].number for _ in numbers] == list(numbers)
