"""Sends each line of standard input as an event, and prints its ID once it has a receipt."""

import asyncio
import os
import sys

import qcx


async def send_event(account: qcx.Account, numbers: dict[str, int], line: bytes) -> None:
    """`numbers` maps IDs to order numbers. A `target` or `price` of 0 in `line` means none."""
    event_id, pair, side, target, price = line.decode().split()
    if price == "0":
        await account.cancel_order(pair, numbers.pop(target))
    elif target == "0":
        execution = await account.place_order(pair, qcx.Side(side.lower()), 1, price=price)
        numbers[event_id] = execution.number
    else:
        await account.replace_order(pair, numbers[target], qcx.Side(side.lower()), 1, price=price)
    os.write(sys.stdout.fileno(), f"{event_id}\n".encode())


async def main(pair: str, account_id: str, directory: str) -> None:
    numbers: dict[str, int] = {}
    lines = asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    key = qcx.SigningKey.from_file(f"{directory}/keys/account-{account_id}.key")
    async with qcx.Client.from_directory(directory) as client, asyncio.TaskGroup() as tasks:
        account = client.open_account(int(account_id), key)
        await account.get_balances(pair)
        print(flush=True)  # Signals that the client is connected.
        async for line in lines:
            tasks.create_task(send_event(account, numbers, line))


asyncio.run(main(*sys.argv[1:]))
