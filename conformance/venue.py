"""A local cluster with two groups, and its gateway processes."""

import asyncio
import contextlib
import fcntl
import json
import os
import re
import signal
import tomllib
from asyncio.subprocess import PIPE, Process
from pathlib import Path

import aiohttp

from record import PAIRS, Json

EXECUTABLE = os.environ["QCX_EXECUTABLE"]
# The timeout that every interface is configured with.
REQUEST_TIMEOUT_S = 2
# The limit for steps that must succeed, such as a start or a recovery.
STEP_TIMEOUT_S = 60
DEPOSIT_AMOUNT = 10**9
NODE_COUNT = 4
# Moves history to the archive within seconds, and retains every checkpoint.
ARCHIVE_SETTINGS = """archive = {{location = "{}", retained_local_bytes = 0}}
replica = {{history.segment_bytes = 1_000_000, checkpoints.retention_interval_ms = 1}}
"""


class Venue:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.cluster_directory = directory / "qcx-local"
        self.gateway_directory = self.cluster_directory / "gateway"
        self.archive_directory = directory / "archive"
        self._processes: list[Process] = []
        self.gateways: dict[str, Process] = {}
        # The addresses of the gateway that started last.
        self.addresses: Json = {}
        self.phase = "start"

    async def spawn_command(self, command: str, timeout_s: int = STEP_TIMEOUT_S) -> Process:
        arguments = f"{command} --cluster qcx-local --json --timeout {timeout_s}s".split()
        with (self.directory / f"{arguments[0]}.log").open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                EXECUTABLE, *arguments, cwd=self.directory, stdout=PIPE, stderr=log, limit=1 << 24
            )
        self._processes = [other for other in self._processes if other.returncode is None]
        self._processes.append(process)
        return process

    async def run_command(self, command: str) -> Json:
        process = await self.spawn_command(command)
        output, _ = await process.communicate()
        assert process.returncode == 0, f"qcx {command} failed: {output.decode()}"
        return dict(json.loads(output))

    async def start(self, accounts: list[int], gateway_accounts: list[int]) -> None:
        await self.run_command(f"cluster up --groups {len(PAIRS)}")
        for account in accounts:
            for pair in PAIRS:
                for asset in pair.split("-"):
                    deposit = f"deposit {DEPOSIT_AMOUNT} {asset} --pair {pair} --account {account}"
                    await self.run_command(deposit)
        options = " ".join(f"--account {account}" for account in gateway_accounts)
        ports = "--listen 127.0.0.1:0 --fix-listen 127.0.0.1:0 --public-listen 127.0.0.1:0"
        await self.run_command(f"gateway init {options} {ports}")
        await self.start_gateway("primary")

    async def enable_archive(self, *indexes: int) -> None:
        self.archive_directory.mkdir()
        await self.kill_nodes(*indexes)
        for index in indexes:
            path = self.get_node_directory(index) / "node.toml"
            path.write_text(ARCHIVE_SETTINGS.format(self.archive_directory) + path.read_text())
        await self.run_command("cluster up")

    async def stop(self) -> None:
        """Also ends the commands of cancelled tasks."""
        for process in self._processes:
            await kill_process(process)
        await self.run_command("cluster down")

    def get_token(self, account: int) -> str:
        return (self.gateway_directory / f"account-{account}.token").read_text().strip()

    async def fetch_text(self, path: str, account: int | None) -> str:
        """Reads `path` from the gateway. Without `account`, it uses the public listener."""
        address = self.addresses["http_address" if account else "public_address"]
        headers = {"Authorization": f"Bearer {self.get_token(account)}"} if account else {}
        return await fetch_url(f"http://{address}/{path}", headers)

    async def fetch_json(self, path: str, account: int | None) -> Json:
        return dict(json.loads(await self.fetch_text(f"v1/{path}", account)))

    async def read_gateway_metrics(self, account: int) -> dict[str, float]:
        return parse_metrics(await self.fetch_text("metrics", account))

    async def read_node_metrics(self, index: int) -> dict[str, float]:
        config = tomllib.loads((self.get_node_directory(index) / "node.toml").read_text())
        url = f"http://{config['status_listen_address']}/metrics"
        return parse_metrics(await fetch_url(url, {}))

    def write_gateway_config(self, name: str) -> None:
        """Copies the current clients of gateway.toml to the file of gateway `name`."""
        config = (self.gateway_directory / "gateway.toml").read_text()
        timeout_ms = REQUEST_TIMEOUT_S * 1000
        settings = {"data_directory": name, "request_timeout_ms": timeout_ms, "can_withdraw": True}
        for key, value in settings.items():
            config = re.sub(f"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", config)
        (self.gateway_directory / f"{name}.toml").write_text(config)

    async def start_gateway(self, name: str) -> None:
        """Starts a gateway with the data directory `name`, and directs new connections to it."""
        self.write_gateway_config(name)
        process = await self.spawn_command(f"gateway --config qcx-local/gateway/{name}.toml")
        self.gateways[name] = process
        assert process.stdout
        async with asyncio.timeout(STEP_TIMEOUT_S):
            report = await process.stdout.readline()
        assert b"http_address" in report, f"gateway {name} did not start: {report.decode()}"
        self.addresses = json.loads(report)

    async def kill_gateway(self, name: str) -> None:
        await kill_process(self.gateways.pop(name))

    def get_node_directory(self, index: int) -> Path:
        return self.cluster_directory / f"nodes/node-{index}"

    def signal_nodes(self, signal_number: int, *indexes: int) -> None:
        for index in indexes:
            os.kill(int((self.get_node_directory(index) / "node.pid").read_text()), signal_number)

    async def kill_nodes(self, *indexes: int) -> None:
        """Returns once the nodes have exited, which releases the locks on their PID files."""
        self.signal_nodes(signal.SIGKILL, *indexes)
        for index in indexes:
            with (self.get_node_directory(index) / "node.pid").open() as pid_file:
                await asyncio.to_thread(fcntl.flock, pid_file, fcntl.LOCK_EX)


async def kill_process(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    # `wait` alone blocks while a full buffer keeps the output pipe from being read to its end.
    await process.communicate()


async def fetch_url(url: str, headers: dict[str, str]) -> str:
    timeout = aiohttp.ClientTimeout(total=STEP_TIMEOUT_S)
    async with aiohttp.request("GET", url, headers=headers, timeout=timeout) as response:
        response.raise_for_status()
        return await response.text()


def parse_metrics(text: str) -> dict[str, float]:
    """The keys include the labels."""
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {name: float(value) for name, value in samples}
