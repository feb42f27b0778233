from datetime import timedelta
from decimal import Decimal

import pytest

import qcx

PAIR = "BTC-USD"


async def test_each_bot_has_its_own_dead_man_switch(maker):
    bots = [maker.with_bot(1), maker.with_bot(2)]
    orders = [await bot.place_order(PAIR, "sell", 1, price=100) for bot in bots]
    await bots[1].set_dead_man_switch(PAIR, timedelta(hours=1))
    await bots[0].set_dead_man_switch(PAIR, timedelta(0))
    assert [order.number for order in await maker.get_open_orders(PAIR)] == [orders[1].number]
    with pytest.raises(ValueError, match="1 to 255"):
        maker.with_bot(0)


async def test_clients_follow_a_new_tick_size(cluster, maker):
    await maker.place_order(PAIR, "sell", 1, price=100)
    async with (
        qcx.Client.from_directory(cluster.directory, timeout=60) as reader,
        qcx.Client.from_directory(cluster.directory, timeout=60) as unused_client,
    ):
        await reader.get_depth(PAIR)
        cluster.run_command(f"admin set-tick-size {PAIR} 0.001")
        await cluster.open_account(unused_client, 1).place_order(PAIR, "sell", 1, price="100.001")
        assert (await reader.get_depth(PAIR)).asks[0].price == Decimal("100.001")
    for expected_reason in ["pair_delisted", None]:
        number = maker.allocate_number()
        execution = await maker.place_order(PAIR, "sell", 1, price=100, number=number)
        assert execution.reject_reason == expected_reason
    assert [order.price for order in await maker.get_open_orders(PAIR)] == [Decimal("100.001"), 100]


async def test_number_of_another_bot_is_a_conflict(maker):
    bot, delay = maker.with_bot(1), timedelta(hours=1)
    original = await bot.set_dead_man_switch(PAIR, delay, number=7)
    assert await bot.set_dead_man_switch(PAIR, delay, number=7) == original
    for other in (maker, maker.with_bot(2)):
        with pytest.raises(qcx.NumberConflictError):
            await other.set_dead_man_switch(PAIR, delay, number=7)


async def test_calls_of_a_bot_do_not_conflict_with_themselves(maker):
    bot = maker.with_bot(1)

    async def run_calls():
        return [
            await bot.place_order(PAIR, "sell", 1, price=100, number=1),
            await bot.place_order(PAIR, "buy", 1, price=100, number=2),  # Removes order 1.
            await bot.replace_order(PAIR, 2, "buy", 2, price=99, number=3),
            await bot.cancel_order(PAIR, 3, number=4),
            await bot.withdraw_funds(PAIR, "USD", 1, "iban", number=5),
        ]

    assert await run_calls() == await run_calls()
