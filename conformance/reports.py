"""What the operators produce from their stored history while the nodes run."""

import asyncio
import json
from asyncio.subprocess import Process
from dataclasses import dataclass
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Self

import duckdb

from record import PAIRS, Json, format_decimal, format_time
from venue import NODE_COUNT, STEP_TIMEOUT_S, Venue, kill_process

TABLES = ("trades", "orders", "operations", "balances")


@dataclass
class Reports:
    """Each list is indexed by node."""

    export_directories: list[Path]
    # Node 0's exports of the history before and from `split_time`.
    split_time: str
    split_directories: tuple[Path, Path]
    audits: list[Json]
    checkpoint_audits: list[Json]
    # By group, the first line of `qcx audit --follow` on node 0 that covers the whole run.
    followed_groups: dict[int, Json]
    metrics: list[dict[str, float]]
    archive_directory: Path


def get_config_option(node_index: int) -> str:
    return f"--config qcx-local/nodes/node-{node_index}/node.toml"


@dataclass
class ReportCollector:
    venue: Venue
    follower: Process

    @classmethod
    async def start(cls, venue: Venue) -> Self:
        command = f"audit --from-checkpoint --follow {get_config_option(0)}"
        return cls(venue, await venue.spawn_command(command))

    async def collect_reports(self, split_time: str) -> Reports:
        nodes, end_time = range(NODE_COUNT), format_time(datetime.now(UTC))
        before, after, *directories = await asyncio.gather(
            self._export_tables(0, "before", f"--to {split_time}"),
            self._export_tables(0, "after", f"--from {split_time} --to {end_time}"),
            *(self._export_tables(index, f"node-{index}", f"--to {end_time}") for index in nodes),
        )
        return Reports(
            export_directories=directories,
            split_time=split_time,
            split_directories=(before, after),
            audits=await self._audit_nodes(""),
            checkpoint_audits=await self._audit_nodes("--from-checkpoint"),
            followed_groups=await self._read_follower(end_time),
            metrics=[await self.venue.read_node_metrics(index) for index in nodes],
            archive_directory=self.venue.archive_directory,
        )

    async def _export_tables(self, node_index: int, name: str, options: str) -> Path:
        options += f" {get_config_option(node_index)} --output exports/{name}"
        for file_format in ["csv", "parquet"]:
            await self.venue.run_command(f"export --format {file_format} {options}")
        return self.venue.directory / "exports" / name

    async def _audit_nodes(self, options: str) -> list[Json]:
        commands = (f"audit {get_config_option(index)} {options}" for index in range(NODE_COUNT))
        return await asyncio.gather(*map(self.venue.run_command, commands))

    async def _read_follower(self, end_time: str) -> dict[int, Json]:
        assert self.follower.stdout
        groups: dict[int, Json] = {}
        async with asyncio.timeout(STEP_TIMEOUT_S):
            while len(groups) < len(PAIRS):
                line = await self.follower.stdout.readline()
                assert b'"height"' in line, f"qcx audit --follow failed: {line.decode()}"
                if (progress := json.loads(line))["time"] >= end_time:
                    groups.setdefault(progress["group"], progress)
        await kill_process(self.follower)
        return groups


def read_table(directory: Path, name: str, file_format: str = "parquet") -> list[Json]:
    """Returns amounts and times as the clients' interfaces format them."""
    with duckdb.connect() as database:
        table = database.read_parquet(f"{directory}/{name}-*.parquet")
        if file_format == "csv":
            types = dict(zip(table.columns, map(str, table.types), strict=True))
            # DuckDB would infer the quoting from the first file, which may have no quoted field.
            pattern = f"{directory}/{name}-*.csv"
            table = database.read_csv(pattern, dtype=types, quotechar='"', escapechar='"')
        columns = table.columns
        return [dict(zip(columns, map(format_value, row), strict=True)) for row in table.fetchall()]


def format_value(value: object) -> object:
    if isinstance(value, datetime):
        return format_time(value)
    return format_decimal(value) if isinstance(value, Decimal) else value
