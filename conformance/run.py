"""Runs the scenarios under the faults, and collects everything that the invariants need."""

import asyncio
import json
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from dataclasses import asdict, dataclass
from pathlib import Path

from adapters import ADAPTERS, GATEWAY_ACCOUNTS
from faults import Faults
from gateway_record import GatewayObserver, GatewayRecord
from history import AccountHistory, read_feed
from record import PAIRS, Attempt, Json, StreamedFill
from reports import ReportCollector, Reports
from scenarios import Client, Worker
from venue import REQUEST_TIMEOUT_S, STEP_TIMEOUT_S, Venue

WORKERS_PER_INTERFACE = 6
SCENARIOS_PER_PHASE = 20
# These two nodes are killed and erased. The others keep the default storage settings.
ARCHIVING_NODES = (0, 3)


@dataclass
class InterfaceRecord:
    attempts: list[Attempt]
    streamed_fills: list[StreamedFill] | None
    protocol_errors: list[str]
    history: AccountHistory
    final_balances: list[Json]


@dataclass
class RunRecord:
    interfaces: dict[str, InterfaceRecord]
    gateway: GatewayRecord
    reports: Reports

    def list_fills(self) -> list[Json]:
        return [fill for record in self.interfaces.values() for fill in record.history.fills]

    def list_trades(self, pair: str) -> list[Json]:
        """Returns the makers' fills in execution order."""
        fills = (fill for fill in self.list_fills() if fill["liquidity"] == "maker")
        trades = (fill for fill in fills if fill["pair"] == pair)
        return sorted(trades, key=lambda trade: (trade["sequence"], trade["fill_index"]))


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
            await Faults(venue, lambda: wait_for_progress(venue, workers)).inject_all()
            stop.set()
            async with asyncio.timeout(STEP_TIMEOUT_S):
                await asyncio.gather(*runs)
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
    return InterfaceRecord(client.attempts, fills, adapter.protocol_errors, history, balances)


async def open_clients(venue: Venue, stack: AsyncExitStack) -> dict[str, Client]:
    """Starts `venue` with an account for each interface. Closing `stack` stops everything."""
    adapters = [create(venue, account) for account, create in enumerate(ADAPTERS.values(), 1)]
    stack.push_async_callback(venue.stop)
    await venue.start([adapter.account for adapter in adapters], list(GATEWAY_ACCOUNTS.values()))
    for adapter in adapters:
        await adapter.open_resources(stack)
    return {name: Client(adapter) for name, adapter in zip(ADAPTERS, adapters, strict=True)}


async def run_suite(directory: Path) -> RunRecord:
    venue = Venue(directory)
    async with AsyncExitStack() as stack:
        clients = await open_clients(venue, stack)
        await venue.enable_archive(*ARCHIVING_NODES)
        observer, collector = GatewayObserver(venue, stack), await ReportCollector.start(venue)
        await run_workload(venue, clients)
        records = await asyncio.gather(*map(collect_record, clients, clients.values()))
        times = sorted(fill["time"] for fill in records[GATEWAY_ACCOUNTS["rest"] - 1].history.fills)
        start_time, end_time = times[len(times) // 3], times[2 * len(times) // 3]
        gateway, reports = await asyncio.gather(
            observer.collect_record(start_time, end_time), collector.collect_reports(end_time)
        )
    return RunRecord(dict(zip(clients, records, strict=True)), gateway, reports)
