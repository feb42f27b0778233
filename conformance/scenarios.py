"""The scenarios that every interface runs. `invariants` checks their record."""

import asyncio
import itertools
import random
import time
from dataclasses import replace
from decimal import Decimal
from typing import Any

from adapters.base import Adapter
from record import Answer, Attempt, Kind, Request, Status, format_decimal
from venue import DEPOSIT_AMOUNT

RETRY_DELAY_S = 0.1
MAX_SCENARIO_DELAY_S = 0.1
MAX_ORDER_INTERVAL_S = 2
PIPELINED_ORDER_INTERVAL_S = 1


class Client:
    """One interface with its account, and the record of its attempts."""

    def __init__(self, adapter: Adapter) -> None:
        self.adapter = adapter
        self.attempts: list[Attempt] = []
        self._first_number = time.time_ns() // 1000
        self._request_indexes = itertools.count(1)

    def create_request(self, kind: Kind, shard: int, **fields: Any) -> Request:
        index = next(self._request_indexes)
        quantity = format_decimal(Decimal(index) / 100)
        return Request(kind, self._first_number + index, shard, quantity, **fields)

    async def send_request(self, request: Request) -> Answer:
        sent_at, phase = time.time(), self.adapter.venue.phase
        answer = await self.adapter.send_request(request)
        self.attempts.append(Attempt(request, answer, sent_at, time.time(), phase))
        if answer.values.get("fills"):
            self.adapter.venue.traded_shards.add(request.shard)
        return answer


class Worker:
    """Runs the scenarios one after another, in random order, in one shard."""

    def __init__(self, client: Client, shard: int, seed: str) -> None:
        self.client = client
        self.shard = shard
        self.scenario_count = 0
        self._random = random.Random(seed)
        self._executed: list[Request] = []
        self._resting_orders: list[Request] = []

    async def run_scenarios(self, stop: asyncio.Event) -> None:
        scenarios = [
            self.trade_and_cancel,
            self.exceed_escrow,
            self.exceed_band,
            self.place_stop,
            self.replace_old_order,
            self.move_funds,
            self.repeat_old_request,
            self.reuse_order_id,
        ]
        while not stop.is_set():
            await self._random.choice(scenarios)()
            self.scenario_count += 1
            await asyncio.sleep(self._random.uniform(0, MAX_SCENARIO_DELAY_S))

    async def send_without_retry(self, stop: asyncio.Event) -> None:
        """Sends orders without awaiting answers, so that some start at every stage of a fault."""
        async with asyncio.TaskGroup() as tasks:
            while not stop.is_set():
                order = replace(self._create_crossing_order(), time_in_force="ioc")
                tasks.create_task(self.client.send_request(order))
                await asyncio.sleep(self._random.uniform(0, MAX_ORDER_INTERVAL_S))

    async def trade_and_cancel(self) -> None:
        """The cancellation races with other interfaces' orders."""
        order = self._create_crossing_order()
        if await self._execute_request(order):
            await self._read_order(order)
            await self._execute_request(self._create_change("cancel", order))
            await self._read_order(order)

    async def cancel_without_waiting(self, stop: asyncio.Event) -> None:
        """Sends orders that rest, each directly followed by its cancellation."""
        async with asyncio.TaskGroup() as tasks:
            while self.client.adapter.keeps_call_order and not stop.is_set():
                order = self.client.create_request("place", self.shard, is_pipelined=True)
                cancellation = replace(self._create_change("cancel", order), is_pipelined=True)
                for request in (order, cancellation):
                    tasks.create_task(self.client.send_request(request))
                await asyncio.sleep(PIPELINED_ORDER_INTERVAL_S)

    async def share_ids_between_shards(self, stop: asyncio.Event) -> None:
        """Uses an ID in both shards: for two orders in turn, and for two withdrawals at once."""
        adapter = self.client.adapter
        while adapter.uses_gateway and not stop.is_set():
            orders = self._create_requests_with_one_id("place")
            for order in [*orders, *orders]:
                await self._retry_request(replace(order, time_in_force="ioc"))
            if "withdraw" not in adapter.unsupported_kinds:
                withdrawals = self._create_requests_with_one_id("withdraw")
                await asyncio.gather(*map(self._retry_request, withdrawals))

    async def exceed_escrow(self) -> None:
        order = self.client.create_request("place", self.shard)
        quantity = format_decimal(Decimal(order.quantity) + 2 * DEPOSIT_AMOUNT)
        await self._execute_request(replace(order, quantity=quantity))

    async def exceed_band(self) -> None:
        """Without the band, the order would rest, and trade with the next sell order."""
        if self.shard in self.client.adapter.venue.traded_shards:
            order = self.client.create_request("place", self.shard, side="buy", price="500")
            if await self._execute_request(order):
                await self._read_order(order)

    async def place_stop(self) -> None:
        """Other interfaces' trades trigger the stop or fill its take-profit order, or neither."""
        side, price, other_price = self._random.choice(
            [("buy", "101", "99"), ("sell", "99", "101")]
        )
        prices = {
            "stop_price": price,
            "take_profit_price": self._random.choice([None, other_price]),
        }
        order = self.client.create_request("place", self.shard, side=side, price=price, **prices)
        if await self._execute_request(order):
            await self._read_order(order)
            await asyncio.sleep(self._random.uniform(0, MAX_SCENARIO_DELAY_S))
            await self._execute_request(self._create_change("cancel", order))
            await self._read_order(order)

    async def replace_old_order(self) -> None:
        """The target rests far from the market, and is old enough to precede a fault."""
        order = self.client.create_request("place", self.shard)
        if await self._execute_request(order):
            self._resting_orders.append(order)
        if len(self._resting_orders) > 3:
            target = self._resting_orders.pop(0)
            await self._read_order(target)
            replacement = self._create_change("replace", target)
            if await self._execute_request(replacement):
                await self._read_order(replacement)
                await self._execute_request(self._create_change("cancel", replacement))

    async def move_funds(self) -> None:
        kind: Kind = "withdraw" if self._random.random() < 0.5 else "transfer"
        if kind not in self.client.adapter.unsupported_kinds:
            await self._execute_request(self.client.create_request(kind, self.shard))

    async def repeat_old_request(self) -> None:
        if self._executed:
            await self._retry_request(self._random.choice(self._executed))

    async def reuse_order_id(self) -> None:
        if orders := [request for request in self._executed if request.kind == "place"]:
            await self._retry_request(replace(self._random.choice(orders), price="999"))

    def _create_crossing_order(self) -> Request:
        side, price = self._random.choice(["buy", "sell"]), str(self._random.randint(99, 101))
        return self.client.create_request("place", self.shard, side=side, price=price)

    def _create_requests_with_one_id(self, kind: Kind) -> list[Request]:
        first = self.client.create_request(kind, self.shard)
        second = self.client.create_request(kind, first.destination_shard)
        return [replace(request, shared_id=first.number) for request in (first, second)]

    def _create_change(self, kind: Kind, target: Request) -> Request:
        return self.client.create_request(kind, self.shard, side=target.side, target=target.number)

    async def _read_order(self, order: Request) -> None:
        await self._retry_request(self._create_change("read", order))

    async def _retry_request(self, request: Request) -> Status:
        """Repeats `request` until the interface gives a definite answer about its ID."""
        indefinite = (Status.UNKNOWN, Status.DISCONNECTED, Status.UNAVAILABLE)
        while (status := (await self.client.send_request(request)).status) in indefinite:
            await asyncio.sleep(RETRY_DELAY_S)
        return status

    async def _execute_request(self, request: Request) -> bool:
        """Returns whether it executed. Half of the denials are trusted, and half are retried."""
        status = (await self.client.send_request(request)).status
        while status not in (Status.FINAL, Status.CONFLICT, Status.ERROR):
            if status in (Status.NOT_EXECUTED, Status.UNAVAILABLE) and self._random.random() < 0.5:
                return False
            status = await self._retry_request(request)
        if status == Status.FINAL:
            self._executed.append(request)
        return status == Status.FINAL
