"""The gateway's REST and WebSocket interfaces."""

import asyncio
import itertools
import random
from contextlib import AsyncExitStack, suppress
from decimal import Decimal

import aiohttp

from record import PAIRS, Answer, Json, Request, Status, StreamedFill, list_fills, truncate_time

from .base import CONNECTION_ERRORS, GATEWAY_TIMEOUT_S, Adapter, PendingCalls, stop_task

STATUS_BY_ERROR_CODE = {
    "client_order_id_conflict": Status.CONFLICT,
    "not_executed": Status.NOT_EXECUTED,
    "overloaded": Status.NOT_EXECUTED,
    "unavailable": Status.UNAVAILABLE,
    "unknown": Status.UNKNOWN,
}
POLL_INTERVAL_S = 0.02


def create_target_parameters(request: Request) -> Json:
    """Half of the requests that have a target state its pair, which is optional."""
    return {"pair": request.pair} if request.target and request.number % 2 else {}


def convert_fill(receipt_id: str, fill: Json) -> StreamedFill:
    commission = Decimal(fill["fee"]) - Decimal(fill["rebate"])
    return StreamedFill(
        receipt_id, fill["price"], fill["quantity"], commission, truncate_time(fill["time"])
    )


def create_parameters(request: Request) -> Json:
    size = {"price": request.price, "quantity": request.quantity}
    funds = {"asset": "USD", "amount": request.quantity}
    terms = {"pair": request.pair, "side": request.side, "time_in_force": request.time_in_force}
    if request.stop_price:
        terms |= {"type": "stop_limit", **request.stop_prices}
    shards = {"source_shard": request.shard, "destination_shard": request.destination_shard}
    parameters: dict[str, Json] = {
        "place": {**size, **terms},
        "replace": size,
        "withdraw": {**funds, "shard": request.shard, "address": "address"},
        "transfer": {**funds, **shards},
    }
    identity = {} if request.kind == "read" else {"client_order_id": request.client_order_id}
    return identity | parameters.get(request.kind, {}) | create_target_parameters(request)


def create_call(request: Request) -> Json:
    call: Json = {"method": f"{request.kind}_order", "params": create_parameters(request)}
    if request.target:
        call["order"] = f"client:{request.target}"
    return call


def parse_answer(body: Json) -> Answer:
    if error := body.get("error"):
        if error["code"] == "rejected":
            return Answer(Status.FINAL, {key: error[key] for key in ("reason", "receipt_id")})
        return Answer(STATUS_BY_ERROR_CODE.get(error["code"], Status.ERROR), message=str(error))
    if "open_quantity" in body:
        return Answer(Status.FINAL, {"open_quantity": body["open_quantity"]})
    values = {"reason": None, "receipt_id": body["receipt_id"]}
    if order := body.get("order"):
        values |= {"open_quantity": order["open_quantity"], "fills": list_fills(body["fills"])}
        values["cause"] = order["removal_cause"]
    return Answer(Status.FINAL, values)


class HttpAdapter(Adapter):
    uses_gateway = True
    streams_fills = True

    async def open_resources(self, stack: AsyncExitStack) -> None:
        session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {self.venue.get_token(self.account)}"},
            timeout=aiohttp.ClientTimeout(total=GATEWAY_TIMEOUT_S),
        )
        self._session = await stack.enter_async_context(session)
        self._random = random.Random(self.account)

    def _choose_second_gateway(self, request: Request) -> Json:
        """Returns no addresses if the attempt goes to the first gateway."""
        is_second = not request.is_pipelined and self._random.random() < 0.5
        return self.venue.second_addresses if is_second else {}

    def _get_url(self, path: str, addresses: Json | None = None) -> str:
        return f"http://{(addresses or self.venue.addresses)['http_address']}/v1/{path}"

    async def send_request(self, request: Request) -> Answer:
        return await self._send_over_http(request, self._choose_second_gateway(request))

    async def _send_over_http(self, request: Request, addresses: Json) -> Answer:
        target = f"orders/client:{request.target}"
        method, path = {
            "place": ("POST", "orders"),
            "replace": ("POST", f"{target}/replace"),
            "cancel": ("DELETE", target),
            "withdraw": ("POST", "withdrawals"),
            "transfer": ("POST", "transfers"),
            "read": ("GET", target),
        }[request.kind]
        options: Json = {"json" if method == "POST" else "params": create_parameters(request)}
        # The attempts of one request can use both forms.
        if request.kind in ("place", "replace", "cancel") and self._random.random() < 0.25:
            method, path, options = "POST", "batch", {"json": {"calls": [create_call(request)]}}
        url = self._get_url(path, addresses)
        try:
            async with self._session.request(method, url, **options) as response:
                body = await response.json()
                [body] = body.get("results", [body])
                return parse_answer(body.get("result", body))
        except CONNECTION_ERRORS as error:
            return Answer(Status.DISCONNECTED, message=repr(error))


class RestAdapter(HttpAdapter):
    """Polls the fills of all shards from the newest time that it has received."""

    async def open_resources(self, stack: AsyncExitStack) -> None:
        await super().open_resources(stack)
        stack.push_async_callback(stop_task, asyncio.create_task(self._poll_fills()))

    async def _poll_fills(self) -> None:
        start_time, trade_ids = "1970-01-01T00:00:00.000000Z", set()
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            for fill in await self._list_fills(start_time):
                start_time = max(start_time, fill["time"])
                if fill["trade_id"] not in trade_ids:
                    trade_ids.add(fill["trade_id"])
                    self.streamed_fills.append(convert_fill(fill["receipt_id"], fill))

    async def _list_fills(self, start_time: str) -> list[Json]:
        """Returns no fill unless it has read all pages."""
        fills: list[Json] = []
        sort = self._random.choice(["ascending", "descending"])
        parameters = {"start_time": start_time, "sort": sort}
        with suppress(*CONNECTION_ERRORS):
            while True:
                async with self._session.get(self._get_url("fills"), params=parameters) as response:
                    page = await response.json()
                if not response.ok:
                    break
                fills += page["fills"]
                if "next" not in page:
                    return fills
                parameters["after"] = page["next"]
        return []


class WebSocketAdapter(HttpAdapter):
    """Follows the account channel across reconnections. Reads use REST."""

    unsupported_kinds = ("withdraw", "transfer")
    keeps_call_order = True

    async def open_resources(self, stack: AsyncExitStack) -> None:
        await super().open_resources(stack)
        self._socket: aiohttp.ClientWebSocketResponse | None = None
        self._calls, self._call_ids = PendingCalls(), itertools.count(1)
        self._feed_indexes = dict.fromkeys(range(len(PAIRS)), 0)
        task = asyncio.create_task(self._calls.maintain_connection(self._run_connection))
        stack.push_async_callback(stop_task, task)

    async def _run_connection(self) -> None:
        async with self._session.ws_connect(self._get_url("ws"), heartbeat=3) as socket:
            parameters = {"channel": "account", "after": self._feed_indexes}
            await socket.send_json({"id": 0, "method": "subscribe", "params": parameters})
            self._socket = socket
            async for frame in socket:
                if frame.type != aiohttp.WSMsgType.TEXT:
                    return
                message = frame.json()
                if message["type"] == "update":
                    self._record_update(message)
                elif message["id"]:
                    answer = parse_answer(message.get("result", message))
                    self._calls.set_answer(message["id"], answer)
                elif message["type"] == "error":
                    return

    def _record_update(self, update: Json) -> None:
        expected_index = self._feed_indexes[update["shard"]] + 1
        if update["feed_index"] != expected_index:
            self.protocol_errors.append(f"expected feed_index {expected_index}: {update}")
        self._feed_indexes[update["shard"]] = update["feed_index"]
        self.streamed_fills += [
            convert_fill(update["receipt_id"], fill)
            for report in update["reports"]
            if (fill := report["fill"])
        ]

    async def send_request(self, request: Request) -> Answer:
        if (addresses := self._choose_second_gateway(request)) or request.kind == "read":
            return await self._send_over_http(request, addresses)
        if self._socket is None or self._socket.closed:
            return Answer(Status.UNAVAILABLE, message="the WebSocket is not connected")
        call = create_call(request) | {"id": next(self._call_ids)}
        send = self._socket.send_json(call)
        return await self._calls.wait_for_answer(call["id"], send, GATEWAY_TIMEOUT_S)
