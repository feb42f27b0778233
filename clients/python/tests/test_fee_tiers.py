from decimal import Decimal

import qcx

PAIR = "BTC-USD"


async def test_maker_fill_has_its_rebate(cluster, maker, taker):
    assert await maker.get_fee_tier(PAIR) is None
    cluster.run_command(f"admin set-rules {PAIR} --taker-fee-ppm 400")
    options = f"--account {maker.account_id} --maker-rebate-ppm 50 --taker-fee-ppm 200"
    cluster.run_command(f"admin set-fee-tier {options}")
    await maker.place_order(PAIR, "sell", 1, price=1000)
    assert await maker.get_fee_tier(PAIR) == qcx.FeeRates(0, 200, 50)
    async with maker.open_feed(PAIR) as feed:
        (taker_fill,) = (await taker.place_order(PAIR, "buy", 1, price=1000)).fills
        (maker_fill,) = (await anext(feed)).fills
    assert (taker_fill.fee, taker_fill.rebate) == (Decimal("0.4"), 0)
    assert (maker_fill.fee, maker_fill.rebate) == (0, Decimal("0.05"))
