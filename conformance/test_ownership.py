"""Sends one client order ID to two gateways, for different shards."""

import asyncio
import copy
from contextlib import AsyncExitStack
from dataclasses import replace
from pathlib import Path

from adapters import ADAPTERS
from history import AccountHistory, read_feed
from record import PAIRS, Request, Status
from scenarios import RETRY_DELAY_S, Client
from venue import STEP_TIMEOUT_S, Venue

ID_COUNT = 10


async def send_until_answered(client: Client, request: Request) -> Status:
    async with asyncio.timeout(STEP_TIMEOUT_S):
        definite = (Status.FINAL, Status.CONFLICT, Status.ERROR)
        while (status := (await client.send_request(request)).status) not in definite:
            await asyncio.sleep(RETRY_DELAY_S)
    return status


async def check_reused_ids(clients: list[Client]) -> None:
    """`clients` has one client of the same account for each shard, each on its own gateway."""
    requests: list[Request] = []
    for _ in range(ID_COUNT):
        first, second = (clients[0].create_request("place", shard) for shard in range(2))
        requests += [first, replace(second, number=first.number)]
        # A FIX session can first get the report of the order that the other gateway has placed.
        await asyncio.gather(*map(send_until_answered, clients, requests[-2:]))
        statuses = await asyncio.gather(*map(send_until_answered, clients, requests[-2:]))
        assert set(statuses) == {Status.FINAL, Status.CONFLICT}
    adapter, updates = clients[0].adapter, []
    for shard in range(len(PAIRS)):
        updates += await read_feed(adapter.venue, adapter.account, shard)
    history = AccountHistory(requests, updates)
    assert list(map(len, history.executions.values())) == [1] * ID_COUNT
    assert not history.unrequested_records


async def check_interfaces(directory: Path) -> None:
    gateway_adapters = (create for create in ADAPTERS.values() if create.uses_gateway)
    adapter_types = dict(enumerate(gateway_adapters, 1))
    venue = Venue(directory)
    async with AsyncExitStack() as stack:
        stack.push_async_callback(venue.stop)
        await venue.start(list(adapter_types), list(adapter_types))
        # The copy keeps the addresses of the first gateway.
        venues = [copy.copy(venue), venue]
        await venue.start_gateway("second")
        for account, create_adapter in adapter_types.items():
            clients = [Client(create_adapter(target, account)) for target in venues]
            for client in clients:
                await client.adapter.open_resources(stack)
            await check_reused_ids(clients)


def test_client_order_id_executes_in_one_shard(tmp_path: Path) -> None:
    asyncio.run(check_interfaces(tmp_path))
