"""Market feeds and local books on real nodes."""

import asyncio
import random
from signal import SIGKILL

import pytest

import qcx

PAIR = "BTC-USD"


async def test_market_feed_delivers_one_pair_and_resumes(client, maker, taker):
    async with client.open_market_feed(PAIR) as feed:
        first_index = feed.next_index
        await taker.place_order("ETH-USD", "buy", 1, price=1)
        ask = await maker.place_order(PAIR, "sell", 3, price=100)
        (fill,) = (await taker.place_order(PAIR, "buy", 1, price=None)).fills
        updates = [await anext(feed), await anext(feed)]
    assert updates[0].changes == (qcx.BookChange("added", ask.sequence, "sell", 100, 3),)
    assert updates[1].trades == (qcx.BookChange("traded", ask.sequence, "sell", 100, 1),)
    assert (updates[1].trades[0].trade_id, updates[1].time) == (fill.trade_id, fill.time)
    assert updates[1].header_time == fill.header_time >= fill.time
    async with client.open_market_feed(PAIR, first_index=first_index) as feed:
        assert [await anext(feed), await anext(feed)] == updates


async def test_book_from_a_paged_snapshot_under_load_matches_the_venue(
    cluster, client, maker, taker
):
    # The bids exceed a page, and later bids at this price are on the second page.
    await asyncio.gather(
        *(taker.place_order(PAIR, "buy", "0.0001", price=102) for _ in range(10_050))
    )
    generator = random.Random(1)

    async def place_random_orders(order_count):
        for _ in range(order_count):
            account, side, price = generator.choice([(maker, "sell", 105), (taker, "buy", 100)])
            await account.place_order(PAIR, side, "0.01", price=price + generator.randrange(10))

    await asyncio.gather(*(place_random_orders(5) for _ in range(20)))
    traffic = asyncio.gather(*(place_random_orders(50) for _ in range(4)))
    async with client.open_book(PAIR) as book:
        cluster.signal_nodes(SIGKILL, 0)
        await traffic
        last = await taker.place_order(PAIR, "buy", 1, price=1)
        async for update in book:
            if update.changes[-1].order_sequence == last.sequence:
                break
        assert book.get_depth() == await client.get_depth(PAIR)
        asks = sorted(await maker.get_open_orders(PAIR), key=lambda order: order.price)
        assert [order.price for order in book.get_orders("sell")] == [ask.price for ask in asks]


async def test_feed_position_from_before_a_disaster_recovery_is_checked(cluster, tmp_path):
    cluster.run_command("deposit 1 BTC --account 1")
    cluster.run_command("cluster down")
    for step in ["join", "approve", "apply"]:
        for config in sorted(cluster.directory.rglob("node.toml")):
            cluster.run_command(f"disaster-recovery {step} --config", config, tmp_path / "plan")
    cluster.start_nodes()
    async with qcx.Client.from_directory(cluster.directory, timeout=60) as client:
        account = cluster.open_account(client, 1)
        for open_feed in [account.open_feed, client.open_market_feed]:
            async with open_feed(PAIR) as feed:
                await account.place_order(PAIR, "sell", "0.1", price=100)
                await anext(feed)
            await account.place_order(PAIR, "sell", "0.1", price=100)
            index, epoch = feed.next_index, feed.recovery_epoch
            async with open_feed(PAIR, first_index=index) as feed:
                with pytest.raises(qcx.StaleFeedCursorError):
                    await anext(feed)
            async with open_feed(PAIR, first_index=index, recovery_epoch=epoch) as feed:
                assert (await anext(feed)).feed_index == index
