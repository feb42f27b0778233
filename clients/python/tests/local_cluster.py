"""A cluster of four real `qcx node` processes on loopback, in a temporary directory."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import weakref
from pathlib import Path

import qcx

REPOSITORY = Path(__file__).resolve().parents[3]
EXECUTABLE = Path(os.environ.get("QCX_EXECUTABLE", REPOSITORY / "target/debug/qcx")).resolve()


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(self, command: str, *paths: Path) -> str:
        environment = {name: value for name, value in os.environ.items() if name[:4] != "QCX_"}
        environment |= {"QCX_CLUSTER": str(self.directory), "QCX_TIMEOUT": "60s"}
        result = subprocess.run(
            [EXECUTABLE, *command.split(), *paths],
            env=environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert result.returncode == 0, f"qcx {command}: {result.stdout}{result.stderr}"
        return result.stdout

    def start_nodes(self, options: str = "") -> None:
        """Starts the nodes that are not running."""
        self.run_command(f"cluster up {options}")
        self._lock_ports()
        status = json.loads(self.run_command("cluster status --json"))
        self._process_ids = [node["pid"] for node in status["nodes"]]

    def _lock_ports(self) -> None:
        """Keeps a concurrent test from taking the port of a stopped node; see `reserve_ports`."""
        manifest = (self.directory / "cluster.toml").read_text()
        for port in re.findall(r'"127\.0\.0\.1:(\d+)"', manifest):
            lock = socket.socket(type=socket.SOCK_DGRAM)
            weakref.finalize(self, lock.close)
            # An earlier call may already hold the lock.
            with contextlib.suppress(OSError):
                lock.bind(("127.0.0.1", int(port)))

    def signal_nodes(self, signal_number: signal.Signals, *operators: int) -> None:
        for operator in operators:
            os.kill(self._process_ids[operator], signal_number)

    def open_account(self, client: qcx.Client, account_id: int) -> qcx.Account:
        key = qcx.SigningKey.from_file(self.directory / f"keys/account-{account_id}.key")
        return client.open_account(account_id, key)

    def fund_account(self, client: qcx.Client, account_id: int) -> qcx.Account:
        self.run_command(f"deposit 10 BTC --account {account_id}")
        self.run_command(f"deposit 1000000 USD --pair BTC-USD --account {account_id}")
        return self.open_account(client, account_id)
