"""A local cluster with two groups, and its gateway processes."""

import asyncio
import contextlib
import fcntl
import json
import os
import re
import signal
import socket
import weakref
from asyncio.subprocess import PIPE, Process
from dataclasses import dataclass
from pathlib import Path

from record import PAIRS, Json

EXECUTABLE = os.environ["QCX_EXECUTABLE"]
# The timeout that every interface is configured with.
REQUEST_TIMEOUT_S = 2
# The limit for steps that must succeed, such as a start or a recovery.
STEP_TIMEOUT_S = 60
DEPOSIT_AMOUNT = 10**9
BAND_PERCENT = 10
# The tier of every account.
MAKER_REBATE_PPM = 100
TAKER_FEE_PPM = 300


@dataclass
class FixSession:
    """The initiator's sequence numbers."""

    next_outbound: int = 1
    next_inbound: int = 1


class Venue:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.cluster_directory = directory / "qcx-local"
        self.gateway_directory = self.cluster_directory / "gateway"
        self.gateways: dict[str, Process] = {}
        # The addresses of the gateway that started last.
        self.addresses: Json = {}
        # The addresses of a further active gateway.
        self.second_addresses: Json = {}
        # By the name of the gateway's data directory.
        self.fix_sessions: dict[str, FixSession] = {}
        self.gateway_name = ""
        # The times at which a gateway was paused and resumed.
        self.gateway_pauses: list[tuple[float, float]] = []
        self.phase = "start"
        # The shards whose pair has traded, and therefore has its dynamic band around 100.
        self.traded_shards: set[int] = set()

    async def spawn_command(self, command: str, timeout_s: int = STEP_TIMEOUT_S) -> Process:
        arguments = f"{command} --cluster qcx-local --json --timeout {timeout_s}s".split()
        with (self.directory / f"{arguments[0]}.log").open("ab") as log:
            return await asyncio.create_subprocess_exec(
                EXECUTABLE, *arguments, cwd=self.directory, stdout=PIPE, stderr=log, limit=1 << 24
            )

    async def run_command(self, command: str) -> Json:
        process = await self.spawn_command(command)
        output, _ = await process.communicate()
        assert process.returncode == 0, f"qcx {command} failed: {output.decode()}"
        return dict(json.loads(output))

    def _lock_ports(self) -> None:
        """Keeps a concurrent test from taking the port of a stopped node; see `reserve_ports`."""
        manifest = (self.cluster_directory / "cluster.toml").read_text()
        for port in re.findall(r'"127\.0\.0\.1:(\d+)"', manifest):
            lock = socket.socket(type=socket.SOCK_DGRAM)
            weakref.finalize(self, lock.close)
            # The bind fails while another launcher probes the port.
            with contextlib.suppress(OSError):
                lock.bind(("127.0.0.1", int(port)))

    async def start(self, accounts: list[int], gateway_accounts: list[int]) -> None:
        await self.run_command(f"cluster up --groups {len(PAIRS)}")
        self._lock_ports()
        for pair in PAIRS:
            options = f"--band-percent {BAND_PERCENT} --band-window 24h"
            await self.run_command(f"admin set-protection {pair} {options}")
            await self.run_command(f"admin set-rules {pair} --taker-fee-ppm {2 * TAKER_FEE_PPM}")
        for account in accounts:
            rates = f"--maker-rebate-ppm {MAKER_REBATE_PPM} --taker-fee-ppm {TAKER_FEE_PPM}"
            await self.run_command(f"admin set-fee-tier --account {account} {rates}")
            for pair in PAIRS:
                for asset in pair.split("-"):
                    deposit = f"deposit {DEPOSIT_AMOUNT} {asset} --pair {pair} --account {account}"
                    await self.run_command(deposit)
        options = " ".join(f"--account {account}" for account in gateway_accounts)
        await self.run_command(
            f"gateway init {options} --listen 127.0.0.1:0 --fix-listen 127.0.0.1:0"
        )
        await self.start_gateway("primary")

    async def stop(self) -> None:
        for name in list(self.gateways):
            await self.kill_gateway(name)
        await self.run_command("cluster down")

    def get_token(self, account: int) -> str:
        return (self.gateway_directory / f"account-{account}.token").read_text().strip()

    async def start_gateway(self, name: str) -> None:
        """Starts a gateway with the data directory `name`, and directs new connections to it."""
        self.addresses, self.gateway_name = await self.spawn_gateway(name), name

    async def spawn_gateway(self, name: str) -> Json:
        """Returns the gateway's addresses."""
        config = (self.gateway_directory / "gateway.toml").read_text()
        timeout_ms = REQUEST_TIMEOUT_S * 1000
        settings = {"data_directory": name, "request_timeout_ms": timeout_ms, "can_withdraw": True}
        for key, value in settings.items():
            config = re.sub(f"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", config)
        (self.gateway_directory / f"{name}.toml").write_text(config)
        process = await self.spawn_command(f"gateway --config qcx-local/gateway/{name}.toml")
        self.gateways[name] = process
        assert process.stdout
        report = await asyncio.wait_for(process.stdout.readline(), STEP_TIMEOUT_S)
        assert b"http_address" in report, f"gateway {name} did not start: {report.decode()}"
        return dict(json.loads(report))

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
    await process.wait()
