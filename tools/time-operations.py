#!/usr/bin/env python3
"""Times `qcx` commands on a temporary local cluster with a history of a given size."""

import argparse
import itertools
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

SHARD_COUNT = 64
NODE_DIRECTORIES = [Path(f"qcx-local/nodes/node-{index}") for index in range(4)]
CONFIG_OPTION = f"--config {NODE_DIRECTORIES[0]}/node.toml"
ORDER_COLUMNS = "time_us,account,pair,action,order_id,side,price,quantity,time_in_force,target_id"
ARCHIVE_SECTION = '\n[archive]\nlocation = "archive"\nretained_local_bytes = 0\n'
ARCHIVE_WAIT_SECONDS = 20
IDLE_SECONDS = 10
RUN_COUNT = 21
RUN_INTERVAL_SECONDS = 0.05
RESUBMITTED_COUNT = 20_000


def run_command(arguments):
    result = subprocess.run(["qcx", "--json", *arguments.split()], stdout=subprocess.PIPE)
    if result.returncode != 0:
        sys.exit(f"`qcx {arguments}` failed: {result.stdout.decode()}")
    return result.stdout


def time_call(name, call, run_count=RUN_COUNT, prepare_run=lambda: None):
    """Returns the JSON output of the last `call`."""
    durations = []
    for _ in range(run_count):
        prepare_run()
        time.sleep(RUN_INTERVAL_SECONDS)
        start = time.perf_counter()
        output = call()
        durations.append(1000 * (time.perf_counter() - start))
    print(f"{name}: median {statistics.median(durations):.1f} ms, max {max(durations):.1f} ms")
    return json.loads(output)


def time_command(name, arguments, *options):
    return time_call(name, lambda: run_command(arguments), *options)


def write_table(name, header, rows):
    with open(name, "w") as file:
        file.writelines(f"{row}\n" for row in itertools.chain([header], rows))


def write_workload(event_count):
    """Account 1 has one open order per 100 events. The other accounts trade with each other."""
    markets = (f"A{shard}-USD,A{shard},USD,1,1,{shard}" for shard in range(SHARD_COUNT))
    write_table("markets.csv", "pair,base,quote,tick_size,lot_size,shard", markets)
    traders = range(2, 2 + max(2, event_count // 300))
    shards = {1: 0} | {account: 1 + account % (SHARD_COUNT - 1) for account in traders}
    deposits = (
        f"{account},{shard},{asset},{10**12}"
        for account, shard in shards.items()
        for asset in ("USD", f"A{shard}")
    )

    def format_order(number):
        if number <= event_count // 100:
            return f"-1,1,A0-USD,place,{number},sell,{number},1,gtc,"
        account, side = random.choice(traders), random.choice(("buy", "sell"))
        price = random.randint(100, 110)
        return f"-1,{account},A{shards[account]}-USD,place,{number},{side},{price},1,gtc,"

    write_table("orders.csv", ORDER_COLUMNS, map(format_order, range(1, event_count + 1)))
    step = event_count // RESUBMITTED_COUNT
    for name, row_count in (("funding", 0), ("sample", RESUBMITTED_COUNT)):
        Path(name).mkdir()
        shutil.copy("markets.csv", name)
        with open("orders.csv") as file:
            rows = itertools.islice(file, 1, 1 + step * row_count, step)
            write_table(f"{name}/orders.csv", ORDER_COLUMNS, (f"0{row[2:-1]}" for row in rows))
    for name, rows in (("funding", deposits), ("sample", ()), (".", ())):
        write_table(f"{name}/deposits.csv", "account,shard,asset,amount", rows)


def read_node_cpu_seconds():
    process_ids = ((path / "node.pid").read_text().strip() for path in NODE_DIRECTORIES)
    threads = (path for pid in process_ids for path in Path(f"/proc/{pid}/task").iterdir())
    return sum(int((path / "schedstat").read_text().split()[0]) for path in threads) / 1e9


def time_resubmissions(name, event_count):
    def resubmit_order():
        number = random.randint(1, event_count // 100)
        return run_command(f"order sell 1 A0-USD -p {number} -a 1 --id {number}")

    assert time_call(name, resubmit_order)["is_resubmission"]
    result = time_command(f"{name} of {RESUBMITTED_COUNT} IDs", "load --workload sample", 1)
    assert result["events_resubmitted"] == RESUBMITTED_COUNT, result


def time_gateway():
    run_command("gateway init -a 1 --listen 127.0.0.1:0 --fix-listen 127.0.0.1:0")
    token = Path("qcx-local/gateway/account-1.token").read_text().strip()
    gateway = subprocess.Popen(["qcx", "--json", "gateway"], stdout=subprocess.PIPE)

    def send_request(method, path, body=None):
        connection.request(method, f"/v1/{path}", body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        output = response.read()
        assert response.status == 200, output
        return output

    def place_order():
        order = {"pair": "A0-USD", "side": "buy", "type": "market", "quantity": "1"}
        order["client_order_id"] = str(time.time_ns())
        return send_request("POST", "orders", json.dumps(order))

    try:
        connection = HTTPConnection(json.loads(gateway.stdout.readline())["http_address"])
        time_call("first answer of a new gateway", partial(send_request, "GET", "balances"), 1)
        time_call("POST orders", place_order)
        for path in ("balances", "orders?pair=A0-USD", "markets/A0-USD/book"):
            time_call(f"GET {path}", partial(send_request, "GET", path))
    finally:
        gateway.terminate()
        gateway.wait()


def time_trading(event_count):
    result = time_command("open orders", "orders -a 1 --pair A0-USD", 5)
    assert len(result["open_orders"]) == event_count // 100
    time_command("balances, all shards", "balance -a 1")
    time_command("book, 10 levels", "book A0-USD")
    time_command("book, 10,000 levels", "book A0-USD --levels 10000")
    time_command("order", "order buy 1 A0-USD --market -a 1 --receipt receipt.json")
    time_command("deposit", "deposit 1 USD --pair A0-USD -a 1")
    time_command("verify", "verify receipt.json")
    time_resubmissions("resubmission", event_count)
    cpu_seconds = read_node_cpu_seconds()
    time.sleep(IDLE_SECONDS)
    idle_share = (read_node_cpu_seconds() - cpu_seconds) / IDLE_SECONDS / len(NODE_DIRECTORIES)
    print(f"idle CPU: {idle_share:.2%} of a core per node")


def time_maintenance():
    time_command("audit", f"audit {CONFIG_OPTION}", 3)
    result = time_command(
        "backup", f"backup backup {CONFIG_OPTION}", 3, lambda: shutil.rmtree("backup", True)
    )
    print(f"backup size: {result['groups'][0]['copied_bytes'] / 1e6:.1f} MB")
    time_command("repeated backup", f"backup backup {CONFIG_OPTION}", 3)
    replacement = Path("qcx-local/nodes/replacement")

    def create_replacement():
        shutil.rmtree(replacement, ignore_errors=True)
        replacement.mkdir()
        shutil.copy(NODE_DIRECTORIES[0] / "node.toml", replacement)

    time_command(
        "restore", f"restore backup --config {replacement}/node.toml", 3, create_replacement
    )


def time_archive(event_count):
    run_command("cluster down")
    for directory in NODE_DIRECTORIES:
        (directory / "archive").mkdir()
        with open(directory / "node.toml", "a") as file:
            file.write(ARCHIVE_SECTION)
    run_command("cluster up")
    time.sleep(ARCHIVE_WAIT_SECONDS)
    if all(any(path.glob("archive/**/*00000000001-*.history")) for path in NODE_DIRECTORIES):
        # The restart closes the local copies.
        run_command("cluster down")
        run_command("cluster up")
        time_resubmissions("archived resubmission", event_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("event_count", type=int, help=f"at least {RESUBMITTED_COUNT}")
    event_count = parser.parse_args().event_count
    if event_count < RESUBMITTED_COUNT:
        parser.error(f"event_count {event_count} is below {RESUBMITTED_COUNT}")
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["QCX_CLUSTER"] = "qcx-local"
        write_workload(event_count)
        run_command("cluster up --markets markets.csv")
        try:
            time_command("load of the deposits", "load --workload funding", 1)
            time_command("load of the orders", "load --workload .", 1)
            time_trading(event_count)
            time_gateway()
            time_maintenance()
            time_archive(event_count)
        finally:
            run_command("cluster down")


if __name__ == "__main__":
    main()
