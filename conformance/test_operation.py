"""Changes that a venue or a broker makes to a running system, each on a cluster of its own."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from dataclasses import replace
from pathlib import Path

import aiohttp
import pytest

from adapters import ADAPTERS, GATEWAY_ACCOUNTS
from faults import Faults
from gateway_record import READER_ACCOUNT
from record import PAIRS, Answer, Request, Status
from run import open_clients, run_suite
from scenarios import RETRY_DELAY_S, Client
from venue import NODE_COUNT, STEP_TIMEOUT_S, Venue

NEW_ACCOUNTS = range(100, 160)
IDLE_DURATION_S = 6


@pytest.fixture
def venue(tmp_path: Path) -> Venue:
    return Venue(tmp_path)


@pytest.fixture
async def clients(venue: Venue) -> AsyncIterator[dict[str, Client]]:
    async with contextlib.AsyncExitStack() as stack:
        yield await open_clients(venue, stack)


async def execute_request(client: Client, request: Request) -> Answer:
    deadline = time.monotonic() + STEP_TIMEOUT_S
    while (answer := await client.send_request(request)).status != Status.FINAL:
        is_definite = answer.status in (Status.CONFLICT, Status.ERROR)
        assert not is_definite and time.monotonic() < deadline, (client.adapter, request, answer)
        await asyncio.sleep(RETRY_DELAY_S)
    return answer


async def assert_orders(clients: dict[str, Client], reason: str | None) -> None:
    """Places an order in each shard through each interface, and expects the reject `reason`."""
    for name, client in clients.items():
        for shard in range(len(PAIRS)):
            values = (await execute_request(client, client.create_request("place", shard))).values
            assert values.get("reason", reason) == reason, name
            assert values.get("is_rejected", bool(reason)) == bool(reason), name


async def test_halt_and_freeze_hold_at_every_interface_after_a_crash(
    venue: Venue, clients: dict[str, Client]
) -> None:
    accounts = [f"--account {client.adapter.account}" for client in clients.values()]
    for commands, reason in [
        (["admin halt"], "market_halted"),
        (["admin resume"], None),
        ([f"account freeze {account}" for account in accounts], "account_frozen"),
        ([f"account unfreeze {account}" for account in accounts], None),
    ]:
        for command in commands:
            await venue.run_command(command)
        await venue.kill_nodes(*range(NODE_COUNT))
        await venue.run_command("cluster up")
        await assert_orders(clients, reason)


async def test_repetition_after_a_tick_change_gets_the_original_outcome(
    venue: Venue, clients: dict[str, Client]
) -> None:
    originals = []
    for client in clients.values():
        order = client.create_request("place", 0)
        replacement = client.create_request("replace", 0, target=order.number)
        cancellation = client.create_request("cancel", 0, target=replacement.number)
        for request in [order, replacement, cancellation]:
            originals.append((client, request, await execute_request(client, request)))
    await venue.run_command(f"admin set-tick-size {PAIRS[0]} 0.5")
    for client in clients.values():
        # If this is rejected with `pair_delisted`, the client reads the new listing.
        await execute_request(client, client.create_request("place", 0))
    for client, request, original in originals:
        assert (await execute_request(client, request)).values.items() <= original.values.items()
        if request.kind == "place":
            conflicting = await client.retry_request(replace(request, price="999"))
            assert conflicting.status == Status.CONFLICT, client.adapter


async def wait_for_metric(venue: Venue, name: str, expected: int) -> None:
    async with asyncio.timeout(STEP_TIMEOUT_S):
        while (await venue.read_gateway_metrics(READER_ACCOUNT))[name] != expected:
            await asyncio.sleep(RETRY_DELAY_S)


async def wait_for_token(venue: Venue, account: int) -> None:
    async with asyncio.timeout(STEP_TIMEOUT_S):
        while True:
            with contextlib.suppress(aiohttp.ClientResponseError):
                await venue.read_gateway_metrics(account)
                return
            await asyncio.sleep(RETRY_DELAY_S)


async def wait_for_all_connections(venue: Venue) -> None:
    async with asyncio.timeout(STEP_TIMEOUT_S):
        while (await venue.fetch_json("health", READER_ACCOUNT))["status"] != "healthy":
            await asyncio.sleep(RETRY_DELAY_S)


async def count_reads(venue: Venue) -> list[float]:
    """Returns the number of reads and history lookups that each node has answered."""
    prefixes = ("qcx_reads_total", "qcx_history_lookups_total")
    nodes = [await venue.read_node_metrics(index) for index in range(NODE_COUNT)]
    return [sum(node[name] for name in node if name.startswith(prefixes)) for node in nodes]


async def onboard_accounts(venue: Venue) -> None:
    """Submits one approved file twice: while a node is down, and after all nodes have crashed."""
    rows = ["account,owner_key,shard,asset,amount"]
    for account in NEW_ACCOUNTS:
        key = await venue.run_command(f"keygen qcx-local/keys/account-{account}.key")
        rows.append(f"{account},{key['public_key']},0,BTC,{account}")
    (venue.directory / "accounts.csv").write_text("\n".join(rows))
    await venue.run_command("onboard accounts.csv --propose onboard.json")
    keys = [f"--key qcx-local/keys/custodian-{index}.key" for index in range(2)]
    for option in keys:
        await venue.run_command(f"approve onboard.json --yes {option}")
    for killed_nodes in [[0], range(NODE_COUNT)]:
        await venue.kill_nodes(*killed_nodes)
        submission = venue.run_command(f"submit onboard.json {keys[0]}")
        result, _ = await asyncio.gather(submission, venue.run_command("cluster up"))
        assert result["applied_count"] == 2 * len(NEW_ACCOUNTS)


@pytest.fixture
async def new_clients(venue: Venue) -> AsyncIterator[list[Client]]:
    """Onboards `NEW_ACCOUNTS`, adds them to the running gateway, and places one order for each."""
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(venue.stop)
        await venue.start([READER_ACCOUNT], [READER_ACCOUNT])
        await onboard_accounts(venue)
        for account in NEW_ACCOUNTS:
            await venue.run_command(f"gateway add-client --account {account}")
        venue.write_gateway_config("primary")
        await wait_for_token(venue, NEW_ACCOUNTS[-1])
        interfaces, clients = list(GATEWAY_ACCOUNTS), []
        for index, account in enumerate(NEW_ACCOUNTS):
            adapter = ADAPTERS[interfaces[index % len(interfaces)]](venue, account)
            await adapter.open_resources(stack)
            clients.append(Client(adapter))
        await asyncio.gather(
            *(execute_request(client, client.create_request("place", 0)) for client in clients)
        )
        yield clients


async def test_onboarded_accounts_trade_without_a_restart_and_cause_no_polling(
    venue: Venue, new_clients: list[Client]
) -> None:
    for account in NEW_ACCOUNTS:
        [deposit] = (await venue.fetch_json("deposits", account))["deposits"]
        assert deposit["amount"] == str(account)
        assert len((await venue.fetch_json("orders", account))["orders"]) == 1
    metrics = await venue.read_gateway_metrics(READER_ACCOUNT)
    assert metrics["qcx_gateway_followed_accounts"] >= len(new_clients)
    for protocol in GATEWAY_ACCOUNTS:
        request_count = metrics[f'qcx_gateway_request_seconds_count{{protocol="{protocol}"}}']
        assert request_count >= len(new_clients) // len(GATEWAY_ACCOUNTS)

    # A new connection synchronizes the feeds, and an answer needs only two of the four nodes.
    await wait_for_all_connections(venue)
    await asyncio.sleep(IDLE_DURATION_S)
    start_time, initial_counts = time.monotonic(), await count_reads(venue)
    await asyncio.sleep(IDLE_DURATION_S)
    final_counts = await count_reads(venue)
    # The health check reads each shard once a second.
    max_count = len(PAIRS) * (time.monotonic() - start_time + 2)
    for initial_count, final_count in zip(initial_counts, final_counts, strict=True):
        assert final_count - initial_count <= max_count


async def test_removed_account_is_not_followed_and_misses_nothing(
    venue: Venue, new_clients: list[Client]
) -> None:
    name, account = "qcx_gateway_followed_accounts", new_clients[-1].adapter.account
    followed_count = int((await venue.read_gateway_metrics(READER_ACCOUNT))[name])
    path = venue.gateway_directory / "primary.toml"
    path.write_text(path.read_text().rpartition("[[clients]]")[0])
    await wait_for_metric(venue, name, followed_count - 1)
    await venue.run_command(f"cancel-all {PAIRS[0]} --account {account}")
    venue.write_gateway_config("primary")
    await wait_for_token(venue, account)
    [order] = (await venue.fetch_json("closed-orders", account))["orders"]
    assert order["status"] == "cancelled"


async def test_failed_run_ends_all_its_tasks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def raise_error(_: Faults) -> None:
        raise RuntimeError("injected failure")

    monkeypatch.setattr(Faults, "kill_one_node", raise_error)
    with pytest.RaisesGroup(RuntimeError):
        await run_suite(tmp_path)
    assert asyncio.all_tasks() == {asyncio.current_task()}
