"""The interfaces that connect to the nodes: the Rust SDK, Python and the command line."""

import asyncio
import itertools
import json
import os
from asyncio.subprocess import PIPE
from contextlib import AsyncExitStack
from dataclasses import asdict

import qcx
from record import PAIRS, Answer, Json, Request, Status, extract_values, format_decimal
from venue import REQUEST_TIMEOUT_S, STEP_TIMEOUT_S, kill_process

from .base import Adapter, PendingCalls, stop_task

STATUS_BY_EXIT_CODE = {4: Status.UNKNOWN, 6: Status.UNAVAILABLE, 7: Status.CONFLICT}


class RustAdapter(Adapter):
    """Runs `crates/qcx/examples/conformance_adapter.rs`."""

    async def open_resources(self, stack: AsyncExitStack) -> None:
        arguments = map(str, [self.venue.cluster_directory, self.account, REQUEST_TIMEOUT_S])
        process = await asyncio.create_subprocess_exec(
            os.environ["QCX_SDK_ADAPTER"], *arguments, stdin=PIPE, stdout=PIPE
        )
        assert process.stdin and process.stdout
        self._input, self._calls, self._call_ids = process.stdin, PendingCalls(), itertools.count()
        stack.push_async_callback(kill_process, process)
        stack.push_async_callback(
            stop_task, asyncio.create_task(self._read_answers(process.stdout))
        )

    async def _read_answers(self, output: asyncio.StreamReader) -> None:
        async for line in output:
            fields = json.loads(line)
            self._calls.set_answer(fields.pop("id"), Answer(Status(fields.pop("status")), **fields))

    async def send_request(self, request: Request) -> Answer:
        call = asdict(request) | {
            "id": next(self._call_ids),
            "pair": request.pair,
            "destination_pair": PAIRS[request.destination_shard],
        }
        self._input.write(f"{json.dumps(call)}\n".encode())
        answer = await self._calls.wait_for_answer(call["id"], self._input.drain(), STEP_TIMEOUT_S)
        assert answer.status != Status.DISCONNECTED, f"the SDK did not answer {request}"
        return answer


class PythonAdapter(Adapter):
    async def open_resources(self, stack: AsyncExitStack) -> None:
        directory = self.venue.cluster_directory
        client = qcx.Client.from_directory(directory, timeout=REQUEST_TIMEOUT_S)
        await stack.enter_async_context(client)
        key = qcx.SigningKey.from_file(directory / f"keys/account-{self.account}.key")
        self._account = client.open_account(self.account, key)

    async def send_request(self, request: Request) -> Answer:
        try:
            return Answer(Status.FINAL, await self._call_method(request))
        except qcx.UnknownOutcomeError as error:
            return Answer(Status.UNKNOWN, message=str(error))
        except qcx.UnavailableError as error:
            return Answer(Status.UNAVAILABLE, message=str(error))
        except qcx.NumberConflictError:
            return Answer(Status.CONFLICT)
        except qcx.QcxError as error:
            return Answer(Status.ERROR, message=repr(error))

    async def _call_method(self, request: Request) -> Json:
        account, pair, number = self._account, request.pair, request.number
        side, quantity, price = request.side, request.quantity, request.price
        match request.kind:
            case "place":
                execution = await account.place_order(
                    pair,
                    side,
                    quantity,
                    price=price,
                    stop_price=request.stop_price,
                    take_profit_price=request.take_profit_price,
                    time_in_force=request.time_in_force,
                    number=number,
                )
            case "replace":
                execution = await account.replace_order(
                    pair, request.target, side, quantity, price=price, number=number
                )
            case "cancel":
                execution = await account.cancel_order(pair, request.target, number=number)
            case "withdraw":
                execution = await account.withdraw_funds(
                    pair, "USD", quantity, "address", number=number
                )
            case "transfer":
                transfer = await account.transfer_escrow(
                    pair, PAIRS[request.destination_shard], "USD", quantity, number=number
                )
                if not transfer.is_complete:
                    raise qcx.UnknownOutcomeError(number, "the transfer is incomplete")
                execution = transfer.debit
            case "read":
                orders = await account.get_open_orders(pair)
                quantities = {order.number: order.open_quantity for order in orders}
                return {"open_quantity": format_decimal(quantities.get(request.target, "0"))}
        fills = execution.fills
        return {
            "sequence": execution.sequence,
            "is_rejected": execution.reject_reason is not None,
            "cause": execution.remainder_cause,
            "fills": [
                [format_decimal(fill.price), format_decimal(fill.quantity)] for fill in fills
            ],
            "open_quantity": format_decimal(execution.open_quantity),
        }


class CliAdapter(Adapter):
    async def open_resources(self, stack: AsyncExitStack) -> None:
        """Each attempt is a new process."""

    async def send_request(self, request: Request) -> Answer:
        pair, quantity = request.pair, request.quantity
        order = f"{request.side} {quantity} {pair} --price {request.price}"
        if request.stop_price:
            order += f" --stop-price {request.stop_price}"
        if request.take_profit_price:
            order += f" --take-profit {request.take_profit_price}"
        destination = PAIRS[request.destination_shard]
        command = {
            "place": f"order {order}" + (" --tif ioc" if request.time_in_force == "ioc" else ""),
            "replace": f"replace {request.target} {order}",
            "cancel": f"cancel {request.target} {pair}",
            "withdraw": f"withdraw {quantity} USD --pair {pair} --to address",
            "transfer": f"transfer {quantity} USD --from {pair} --to {destination}",
            "read": f"status {request.target} {pair}",
        }[request.kind]
        if request.kind != "read":
            command += f" --id {request.number}"
        command += f" --account {self.account}"
        process = await self.venue.spawn_command(command, REQUEST_TIMEOUT_S)
        output, _ = await process.communicate()
        if (exit_code := await process.wait()) not in (0, 3):
            return Answer(STATUS_BY_EXIT_CODE.get(exit_code, Status.ERROR), message=output.decode())
        result = json.loads(output)
        if request.kind == "read":
            open_quantity = result["order"]["open_quantity"] if result["order"] else "0"
            return Answer(Status.FINAL, {"open_quantity": open_quantity})
        return Answer(Status.FINAL, extract_values(result))
