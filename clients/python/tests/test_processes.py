"""Clients and errors in programs with several processes."""

import pickle
import subprocess
import sys

import qcx

FORK_SCRIPT = """
import asyncio, os, signal, sys, qcx

client = qcx.Client.from_directory(sys.argv[1], timeout=60)
if os.fork() == 0:
    signal.alarm(30)
    try:
        asyncio.run(client.get_depth("BTC-USD"))
    except RuntimeError as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
print(asyncio.run(client.get_depth("BTC-USD")))
"""


def test_forked_client_fails_at_once_and_its_parent_continues(cluster):
    command = [sys.executable, "-c", FORK_SCRIPT, cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    child_output, parent_output = result.stdout.splitlines()
    assert "create a new client" in child_output
    assert parent_output == str(qcx.Depth((), ()))


async def test_errors_survive_pickling(maker):
    execution = await maker.place_order("BTC-USD", "buy", 1, price=1)
    for error in (qcx.UnknownOutcomeError(1, "timeout"), qcx.NumberConflictError(execution)):
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
