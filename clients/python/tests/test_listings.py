"""Pair names, repeated calls and subscriptions while the listings change, with real nodes."""

import asyncio
from decimal import Decimal
from signal import SIGCONT, SIGSTOP

import pytest

import qcx

PAIR = "BTC-USD"
LIST_PAIR = "admin list-pair ETH BTC --shard 0 --tick-size 0.001 --lot-size 0.01"


@pytest.mark.parametrize("first_pair", [PAIR, "ETH-BTC"])
async def test_call_order_holds_from_the_first_call(cluster, maker, first_pair):
    cluster.run_command(LIST_PAIR)
    tasks = [asyncio.create_task(maker.cancel_all_orders(first_pair))]
    while not tasks[0].done() and len(tasks) < 5000:
        tasks.append(asyncio.create_task(maker.place_order(PAIR, "buy", 1, price=1)))
        await asyncio.sleep(0)
    sequences = [execution.sequence for execution in await asyncio.gather(*tasks)]
    assert sequences == sorted(sequences)


async def test_price_on_a_new_grid_is_accepted_in_call_order(cluster, client, maker):
    await client.get_market(PAIR)
    cluster.run_command(f"admin set-tick-size {PAIR} 0.001")
    _, cancellation = await asyncio.gather(
        maker.place_order(PAIR, "buy", 1, price="100.005"), maker.cancel_all_orders(PAIR)
    )
    assert cancellation.outcome.order_count == 1
    cluster.run_command(f"admin set-tick-size {PAIR} 0.5")
    assert (await client.get_market(PAIR)).tick_size == Decimal("0.5")


async def test_first_call_after_a_tick_change_uses_the_new_listing(cluster, client, maker):
    await client.get_market(PAIR)
    cluster.run_command(f"admin set-tick-size {PAIR} 0.5")
    assert (await maker.place_order(PAIR, "buy", 1, price=100)).reject_reason is None
    assert [order.price for order in await maker.get_open_orders(PAIR)] == [100]
    cluster.run_command(f"admin set-tick-size {PAIR} 2")
    with pytest.raises(ValueError, match="tick_size"):
        await maker.place_order(PAIR, "buy", 1, price=101)


async def test_order_for_a_replaced_listing_never_follows_a_later_call(cluster, client, maker):
    await client.get_market(PAIR)
    cluster.run_command(f"admin set-tick-size {PAIR} 0.5")
    await asyncio.gather(maker.place_order(PAIR, "buy", 1, price=1), maker.cancel_all_orders(PAIR))
    assert not await maker.get_open_orders(PAIR)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rejection uses the number")
async def test_known_issue_numbered_call_after_a_tick_change_is_rejected(cluster, client, maker):
    await client.get_market(PAIR)
    cluster.run_command(f"admin set-tick-size {PAIR} 0.5")
    assert (await maker.place_order(PAIR, "buy", 1, price=100, number=1)).reject_reason is None


async def test_repeat_after_a_tick_change_returns_the_original_outcome(cluster, client, maker):
    prices = {1: "100", 2: "100.01"}
    originals = [
        await maker.place_order(PAIR, "buy", 1, price=price, number=number)
        for number, price in prices.items()
    ]
    cluster.run_command(f"admin set-tick-size {PAIR} 0.1")
    await client.get_market(PAIR)
    for original in originals:
        arguments = {"price": prices[original.number], "number": original.number}
        assert await maker.place_order(PAIR, "buy", 1, **arguments) == original
        for account, quantity in [(maker, 2), (maker.with_bot(1), 1)]:
            with pytest.raises(qcx.NumberConflictError):
                await account.place_order(PAIR, "buy", quantity, **arguments)
    with pytest.raises(ValueError, match="tick_size"):
        await maker.place_order(PAIR, "buy", 1, price="100.01", number=3)


@pytest.mark.usefixtures("maker")
async def test_outage_never_selects_the_genesis_listing(cluster):
    cluster.signal_nodes(SIGSTOP, 0, 1)
    try:
        async with qcx.Client.from_directory(cluster.directory, timeout=0.5) as client:
            account = cluster.open_account(client, 1)
            calls = [account.cancel_all_orders(pair) for pair in [PAIR, "ETH-BTC"] * 100]
            async with asyncio.timeout(30):  # Consecutive timeouts would take 50 s.
                results = await asyncio.gather(*calls, return_exceptions=True)
    finally:
        cluster.signal_nodes(SIGCONT, 0, 1)
    assert {type(result) for result in results} == {qcx.UnavailableError}


@pytest.mark.parametrize("cluster", ["--groups 2"], indirect=True)
async def test_pair_listed_after_genesis_needs_only_its_own_group(cluster, client, maker):
    cluster.run_command(LIST_PAIR)
    addresses = qcx.Topology.from_file(cluster.directory / "topology.toml").addresses
    async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1") as server:
        unavailable = {(1, operator): server.sockets[0].getsockname() for operator in range(4)}
        client.set_topology(qcx.Topology(addresses | unavailable))
        order = await maker.place_order("ETH-BTC", "buy", 1, price="0.05")
    assert order.open_quantity == 1


async def test_subscriptions_do_not_stay_on_a_replaced_listing(cluster, client, maker):
    async with client.open_book(PAIR) as book, client.open_market_feed(PAIR) as market_feed:
        await maker.place_order(PAIR, "sell", 1, price=100)
        cluster.run_command(f"admin set-tick-size {PAIR} 0.5")
        cluster.run_command(f"order sell 1 {PAIR} -p 100.5 -a 1")
        for feed in [book, market_feed]:
            assert [(await anext(feed)).changes[0].price for _ in range(2)] == [100, 100]
        async with asyncio.timeout(60):
            assert (await anext(market_feed)).changes[0].price == Decimal("100.5")
            with pytest.raises(qcx.PairReplacedError):
                await anext(book)
    async with client.open_book(PAIR) as book:
        assert book.get_depth().asks[0].price == Decimal("100.5")
    async with client.open_market_feed(PAIR, first_index=1) as feed:
        prices = [(await anext(feed)).changes[0].price]
        while prices[-1] == 100:
            prices.append((await anext(feed)).changes[0].price)
        assert prices == [100, 100, Decimal("100.5")]


async def test_listing_read_and_opening_of_a_feed_share_one_timeout(cluster, client, maker):
    await client.get_market(PAIR)
    client._session.start_timeout = lambda: lambda: 0  # The listing read has used the timeout.
    cluster.signal_nodes(SIGSTOP, 0, 1, 2, 3)
    try:
        with pytest.raises(qcx.UnavailableError):
            async with asyncio.timeout(30), maker.open_feed(PAIR):
                pass
    finally:
        cluster.signal_nodes(SIGCONT, 0, 1, 2, 3)


async def test_repeated_call_and_its_listing_read_share_one_timeout(client, maker):
    await maker.place_order(PAIR, "buy", 1, price=1, number=1)
    client._session.start_timeout = lambda: iter([60, 0]).__next__  # The event uses the timeout.
    client._session.catalog.load_shard = lambda _: asyncio.Event().wait()
    with pytest.raises(qcx.UnavailableError):
        async with asyncio.timeout(30):
            await maker.place_order(PAIR, "buy", 1, price=2, number=1)
