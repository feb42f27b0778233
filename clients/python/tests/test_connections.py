"""Connections to real nodes that are shared, lost and opened again."""

import asyncio
import logging
from signal import SIGHUP, SIGKILL

import pytest
from proxy import Proxy

import qcx

PAIR = "BTC-USD"


@pytest.fixture
async def proxy():
    proxy = Proxy()
    yield proxy
    proxy.close()


async def create_proxied_client(cluster, proxy, timeout=60):
    venue = qcx.Venue.from_file(cluster.directory / "genesis.toml")
    topology = qcx.Topology.from_file(cluster.directory / "topology.toml")
    return qcx.Client(venue, await proxy.start_servers(topology), timeout=timeout)


@pytest.mark.usefixtures("maker")
async def test_client_dials_a_listed_follower_and_reads_without_it(cluster, tmp_path):
    is_dialed = asyncio.Event()

    def close_connection(_, writer):
        is_dialed.set()
        writer.close()

    async with await asyncio.start_server(close_connection, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        path = tmp_path / "followed.toml"
        key = "01" * 32
        entry = f'[[followers]]\ngroups = [0]\nclient_address = "{address}"\ntls_key = "{key}"\n'
        path.write_text((cluster.directory / "topology.toml").read_text() + entry)
        venue = qcx.Venue.from_file(cluster.directory / "genesis.toml")
        async with qcx.Client(venue, qcx.Topology.from_file(path), timeout=60) as client:
            assert not (await client.get_depth(PAIR)).bids
            await asyncio.wait_for(is_dialed.wait(), 60)


@pytest.mark.parametrize("cluster", ["--groups 2"], indirect=True)
@pytest.mark.usefixtures("maker")
async def test_trading_in_two_groups_closes_no_connection(cluster, proxy):
    cluster.run_command("deposit 1000 USD --pair SOL-USD --account 1")
    async with await create_proxied_client(cluster, proxy) as client:
        assert client.venue.genesis.shard_groups == (0, 1)
        account = cluster.open_account(client, 1)
        for pair in [PAIR, "SOL-USD"] * 5:
            assert (await account.place_order(pair, "buy", 1, price=1)).open_quantity == 1
        assert proxy.disconnection_count == 0


@pytest.mark.usefixtures("maker")
async def test_lost_request_is_resent_on_reconnection_before_it_expires(cluster, proxy):
    # The timeout is below the 3 s after which an unanswered request is signed again.
    async with await create_proxied_client(cluster, proxy, timeout=2.95) as client:
        account = cluster.open_account(client, 1)
        await account.place_order(PAIR, "sell", 1, price=100)
        order = asyncio.create_task(account.place_order(PAIR, "sell", 1, price=100))
        await proxy.discard_request()
        proxy.reset_connections()
        assert (await order).open_quantity == 1
        assert (await account.get_balances(PAIR))["BTC"] == qcx.Balance(8, 2)


@pytest.mark.usefixtures("maker")
async def test_cancelled_call_is_not_resent_and_unblocks_its_successor(cluster, proxy):
    async with await create_proxied_client(cluster, proxy) as client:
        account = cluster.open_account(client, 1)
        await account.cancel_all_orders(PAIR)
        cancelled, successor = (
            asyncio.create_task(account.place_order(PAIR, "sell", 1, price=price))
            for price in (100, 101)
        )
        await proxy.discard_request()
        cancelled.cancel()
        await asyncio.wait([cancelled])
        proxy.reset_connections()
        await successor
        assert [order.price for order in await account.get_open_orders(PAIR)] == [101]


@pytest.mark.usefixtures("maker")
async def test_closing_the_client_ends_events_reads_and_feeds(cluster, proxy):
    client = await create_proxied_client(cluster, proxy)
    account = cluster.open_account(client, 1)
    await account.place_order(PAIR, "sell", 1, price=100)
    async with account.open_feed(PAIR) as feed, client.open_book(PAIR) as book:
        order = asyncio.create_task(account.place_order(PAIR, "sell", 1, price=100))
        await proxy.discard_request()
        read = asyncio.create_task(client.get_depth(PAIR))
        update = asyncio.ensure_future(anext(feed, None))
        await asyncio.sleep(0)
        await client.close()
    with pytest.raises(qcx.UnknownOutcomeError, match="closed"):
        await order
    for call in (read, client.get_depth(PAIR), account.cancel_all_orders(PAIR)):
        with pytest.raises(qcx.QcxError, match="closed"):
            await call
    assert await update is None
    assert book.get_depth() == qcx.Depth((), (qcx.Level(100, 1),))


@pytest.mark.usefixtures("maker", "taker")
async def test_feed_recovers_a_fill_that_happened_while_disconnected(cluster, proxy):
    async with await create_proxied_client(cluster, proxy) as client:
        maker = cluster.open_account(client, 1)
        order = await maker.place_order(PAIR, "sell", 1, price=100)
        async with maker.open_feed(PAIR) as feed:
            # These calls block the proxy, so the client cannot reconnect before the trade.
            cluster.run_command("cluster down")
            cluster.start_nodes()
            cluster.run_command("order buy 1 BTC-USD --market --account 2")
            update = await anext(feed)
        assert [(fill.order_number, fill.quantity) for fill in update.fills] == [(order.number, 1)]
        async with maker.open_feed(PAIR, first_index=1) as feed:
            history = [await anext(feed) for _ in range(update.feed_index)]
        assert history[-1] == update
        assert history[-2].executions == (order,)


async def test_set_topology_moves_a_pending_call_to_new_addresses(cluster, proxy):
    async with await create_proxied_client(cluster, proxy) as client:
        read = asyncio.create_task(client.get_depth(PAIR))
        await proxy.discard_request()
        with pytest.raises(ValueError, match="0 operators for group 0"):
            client.set_topology(qcx.Topology({}))
        client.set_topology(qcx.Topology.from_file(cluster.directory / "topology.toml"))
        assert await read == qcx.Depth((), ())


async def test_client_follows_the_topology_that_the_nodes_serve(cluster, proxy):
    path = cluster.directory / "topology.toml"
    async with await create_proxied_client(cluster, proxy) as client:
        await client.get_depth(PAIR)
        path.write_text(f"version = 1\n{path.read_text()}")
        cluster.signal_nodes(SIGHUP, 0, 1, 2, 3)
        proxy_disconnections = proxy.disconnection_count
        async with asyncio.timeout(60):
            while proxy.disconnection_count == proxy_disconnections:
                await asyncio.sleep(0.05)
        proxy.close()
        assert await client.get_depth(PAIR) == qcx.Depth((), ())


async def test_added_groups_of_a_topology_file_are_validated(cluster, client, tmp_path):
    path = tmp_path / "added.toml"
    text = (cluster.directory / "topology.toml").read_text()
    path.write_text(f"version = 1\n{text}[[added_groups]]\ngroup = 20000\nshards = [99]\n")
    with pytest.raises(ValueError, match="added group 20000 has shard 99"):
        client.set_topology(qcx.Topology.from_file(path))


async def test_connection_failures_are_logged_and_named_in_errors(cluster, caplog):
    caplog.set_level(logging.INFO, "qcx")
    cluster.signal_nodes(SIGKILL, 1, 2, 3)
    async with qcx.Client.from_directory(cluster.directory, timeout=1) as client:
        with pytest.raises(qcx.UnavailableError, match=r"operator 3 at 127\.0\.0\.1:\d+: "):
            await client.get_depth(PAIR)
        async with asyncio.timeout(60):
            while "refused" not in caplog.text:
                await asyncio.sleep(0.05)
