"""Sends each line of standard input as an event, and prints its number once it has a receipt."""

import asyncio
import os
import sys

import qcx


async def send_event(account: qcx.Account, pair: str, line: bytes) -> None:
    number, operation, operand = line.decode().lower().split()
    if operation == "cancel":
        await account.cancel_order(pair, int(operand), number=int(number))
    else:
        await account.place_order(pair, qcx.Side(operation), 1, price=operand, number=int(number))
    os.write(sys.stdout.fileno(), f"{number}\n".encode())


async def main(pair: str, account_id: str, directory: str) -> None:
    lines = asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    key = qcx.SigningKey.from_file(f"{directory}/keys/account-{account_id}.key")
    async with qcx.Client.from_directory(directory) as client, asyncio.TaskGroup() as tasks:
        account = client.open_account(int(account_id), key)
        await account.get_balances(pair)
        print(flush=True)  # Signals that the client is connected.
        async for line in lines:
            tasks.create_task(send_event(account, pair, line))


asyncio.run(main(*sys.argv[1:]))
