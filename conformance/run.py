"""Runs the scenarios under the faults, and collects everything that the invariants need."""

import asyncio
import json
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from dataclasses import asdict, dataclass
from pathlib import Path

import aiohttp

from adapters import ADAPTERS
from faults import Faults
from history import AccountHistory, read_feed
from record import PAIRS, Attempt, Json, StreamedFill
from scenarios import Client, Worker
from venue import REQUEST_TIMEOUT_S, STEP_TIMEOUT_S, Venue

WORKERS_PER_INTERFACE = 6
SCENARIOS_PER_PHASE = 20
NODE_COUNT = 4


@dataclass
class InterfaceRecord:
    attempts: list[Attempt]
    streamed_fills: list[StreamedFill] | None
    protocol_errors: list[str]
    history: AccountHistory
    final_balances: list[Json]
    gateway_pauses: list[tuple[float, float]]


@dataclass
class RunRecord:
    interfaces: dict[str, InterfaceRecord]
    audits: list[Json]
    candles: dict[str, list[Json]]


async def wait_until(condition: Callable[[], bool]) -> bool:
    """Returns whether `condition` held within `STEP_TIMEOUT_S`."""
    deadline = time.monotonic() + STEP_TIMEOUT_S
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(0.05)
    return condition()


async def wait_for_progress(venue: Venue, workers: list[Worker]) -> None:
    expected_counts = {worker: worker.scenario_count + SCENARIOS_PER_PHASE for worker in workers}

    def list_blocked_adapters() -> set[str]:
        blocked = (worker for worker in workers if worker.scenario_count < expected_counts[worker])
        return {type(worker.client.adapter).__name__ for worker in blocked}

    has_progressed = await wait_until(lambda: not list_blocked_adapters())
    assert has_progressed, f"{list_blocked_adapters()} made no progress in phase {venue.phase}"


async def run_workload(venue: Venue, clients: dict[str, Client]) -> None:
    workers = [
        Worker(client, shard=index % len(PAIRS), seed=f"{name}-{index}")
        for name, client in clients.items()
        for index in range(WORKERS_PER_INTERFACE)
    ]
    stop = asyncio.Event()
    try:
        async with asyncio.TaskGroup() as tasks:
            runs = [tasks.create_task(worker.run_scenarios(stop)) for worker in workers]
            runs += [tasks.create_task(worker.send_without_retry(stop)) for worker in workers]
            runs += [tasks.create_task(worker.cancel_without_waiting(stop)) for worker in workers]
            runs += [tasks.create_task(worker.share_ids_between_shards(stop)) for worker in workers]
            try:
                await Faults(venue, lambda: wait_for_progress(venue, workers)).inject_all()
            finally:
                # Before Python 3.12, `wait_for` can swallow the cancellation of a worker.
                stop.set()
            await asyncio.wait_for(asyncio.gather(*runs), STEP_TIMEOUT_S)
    finally:
        for name, client in clients.items():
            write_lines(
                venue.directory / f"{name}-attempts.jsonl",
                [asdict(attempt) for attempt in client.attempts],
            )
    # A request that was falsely denied gets the time to execute.
    await asyncio.sleep(REQUEST_TIMEOUT_S)


def write_lines(path: Path, rows: list[Json]) -> None:
    path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))


async def collect_record(name: str, client: Client) -> InterfaceRecord:
    adapter, venue = client.adapter, client.adapter.venue
    updates = []
    for shard in range(len(PAIRS)):
        updates += await read_feed(venue, adapter.account, shard)
    write_lines(venue.directory / f"{name}-feed.jsonl", updates)
    history = AccountHistory([attempt.request for attempt in client.attempts], updates)
    fills = None
    if adapter.streams_fills:
        await wait_until(lambda: len(adapter.streamed_fills) >= len(history.fills))
        fills = adapter.streamed_fills
    balances = (await venue.run_command(f"balance --account {adapter.account}"))["balances"]
    return InterfaceRecord(
        client.attempts, fills, adapter.protocol_errors, history, balances, venue.gateway_pauses
    )


async def read_candles(venue: Venue, account: int, pair: str) -> list[Json]:
    """Returns the one-minute candles, once the gateway has read all earlier trades."""
    url = f"http://{venue.addresses['http_address']}/v1/markets/{pair}/candles"
    headers = {"Authorization": f"Bearer {venue.get_token(account)}"}
    async with asyncio.timeout(STEP_TIMEOUT_S):
        while True:
            async with aiohttp.request("GET", url, headers=headers) as response:
                body = await response.json()
            if response.ok and body.get("complete_since") is None:
                return list(body["candles"])


async def run_suite(directory: Path) -> RunRecord:
    venue = Venue(directory)
    adapters = [create(venue, account) for account, create in enumerate(ADAPTERS.values(), 1)]
    clients = {name: Client(adapter) for name, adapter in zip(ADAPTERS, adapters, strict=True)}
    async with AsyncExitStack() as stack:
        stack.push_async_callback(venue.stop)
        gateway_accounts = [adapter.account for adapter in adapters if adapter.uses_gateway]
        await venue.start([adapter.account for adapter in adapters], gateway_accounts)
        for adapter in adapters:
            await adapter.open_resources(stack)
        await run_workload(venue, clients)
        records = await asyncio.gather(*map(collect_record, clients, clients.values()))
        candles = {pair: await read_candles(venue, gateway_accounts[0], pair) for pair in PAIRS}
    configs = [f"qcx-local/nodes/node-{index}/node.toml" for index in range(NODE_COUNT)]
    audits = await asyncio.gather(
        *(venue.run_command(f"audit --config {path}") for path in configs)
    )
    return RunRecord(dict(zip(clients, records, strict=True)), audits, candles)
