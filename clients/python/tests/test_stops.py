import pytest

import qcx

PAIR = "BTC-USD"


async def test_bracket_is_listed_replaced_and_triggered(maker, taker):
    with pytest.raises(ValueError, match="requires a stop_price"):
        await taker.place_order(PAIR, "sell", 2, price=None, take_profit_price=120)
    first = await taker.place_order(PAIR, "sell", 2, price=None, stop_price=80)
    bracket = await taker.replace_order(
        PAIR, first.number, "sell", 2, price=89, stop_price=90, take_profit_price=120
    )
    (order,) = await taker.get_open_orders(PAIR)
    assert (order.price, order.stop) == (120, qcx.Stop(90, 89, 120))
    assert await taker.get_order_status(PAIR, bracket.number) == order

    await maker.place_order(PAIR, "buy", 2, price=90)
    async with taker.open_feed(PAIR) as feed:
        sale = await taker.place_order(PAIR, "sell", 1, price=90)
        update = await anext(feed)
    (trigger,) = update.triggers
    assert (trigger.order_number, trigger.sequence) == (bracket.number, sale.sequence + 1)
    assert (trigger.open_quantity, update.fills) == (1, sale.fills + trigger.fills)
    assert await taker.get_open_orders(PAIR) == [
        qcx.OpenOrder(bracket.number, PAIR, qcx.Side.SELL, 89, 1)
    ]
