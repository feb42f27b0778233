from decimal import Decimal

from local_cluster import LocalCluster

import qcx

PAIR = "BTC-USD"


async def test_band_of_the_genesis_file_stops_a_market_order(tmp_path):
    markets = tmp_path / "markets.csv"
    markets.write_text(
        f"pair,base,quote,tick_size,lot_size,shard,band_percent\n{PAIR},BTC,USD,0.01,0.01,0,2.5\n"
    )
    cluster = LocalCluster(tmp_path / "qcx-local")
    try:
        cluster.start_nodes(f"--markets {markets}")
        async with qcx.Client.from_directory(cluster.directory, timeout=60) as client:
            maker, taker = (cluster.fund_account(client, account) for account in (1, 2))
            for price in (100, "0.01"):
                await maker.place_order(PAIR, "buy", 1, price=price)
            execution = await taker.place_order(PAIR, "sell", 5, price=None)
            assert (execution.filled_quantity, execution.cancelled_quantity) == (1, 4)
            assert execution.remainder_cause is qcx.RemovalCause.DYNAMIC_BAND
            rules = await client.get_rules(PAIR.lower())
            assert rules.dynamic_band == (Decimal("97.5"), Decimal("102.5"))
    finally:
        cluster.run_command("cluster down")


async def test_status_feed_has_each_change(cluster, client, taker):
    async with client.open_status_feed(PAIR) as feed:
        await taker.place_order(PAIR, "sell", 1, price=100)
        for command in ("halt", f"set-protection {PAIR} --mode post-only", "resume"):
            cluster.run_command(f"admin {command}")
        updates = [await anext(feed) for _ in range(3)]
    assert [(row.status, row.mode) for update in updates for row in update.statuses] == [
        ("halted", "normal"),
        ("halted", "post_only"),
        ("open", "post_only"),
    ]
    async with client.open_status_feed(PAIR, first_index=updates[1].feed_index + 1) as feed:
        assert await anext(feed) == updates[2]
    assert (await client.get_rules(PAIR)).mode is qcx.TradingMode.POST_ONLY
    execution = await taker.place_order(PAIR, "buy", 1, price=None)
    assert execution.reject_reason is qcx.RejectReason.POST_ONLY_MODE
