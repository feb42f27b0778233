"""An account's certified history, against which the clients' answers are checked."""

import asyncio
import json
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal

from record import PAIRS, Json, Request, StreamedFill, extract_values, truncate_time
from venue import STEP_TIMEOUT_S, Venue, kill_process


@dataclass(frozen=True)
class Execution:
    values: Json
    time: float


@dataclass(frozen=True)
class OrderVersion:
    sequence: int
    time: float
    open_quantity: str


class AccountHistory:
    """`executions` and `order_versions` are keyed by `Request.number`."""

    def __init__(self, requests: list[Request], updates: list[Json]) -> None:
        self.executions: dict[int, list[Execution]] = defaultdict(list)
        self.order_versions: dict[int, list[OrderVersion]] = defaultdict(list)
        self.fills: list[StreamedFill] = []
        self.maker_fills: list[Json] = []
        self.triggers: list[Json] = []
        self.balances: dict[tuple[int, str], Decimal] = defaultdict(Decimal)
        self.unrequested_records: list[Json] = []
        # The first request with each quantity. A later one reuses its ID on purpose.
        self._requests = {request.quantity: request for request in reversed(requests)}
        self._cancellations = {
            request.target: request for request in requests if request.kind == "cancel"
        }
        # `Request.number` by shard and event number, which the gateway chooses itself.
        self._numbers: dict[tuple[int, int], int] = defaultdict(int)
        for update in updates:
            for record in update["records"]:
                self._apply_record(update, record)

    def _apply_record(self, update: Json, record: Json) -> None:
        shard, time = update["shard"], datetime.fromisoformat(update["time"]).timestamp()
        receipt_id = f"{shard}-{update['feed_index']}"

        def add_version(event_number: int, open_quantity: str) -> None:
            version = OrderVersion(record["sequence"], time, open_quantity)
            self.order_versions[self._numbers[shard, event_number]].append(version)

        fills = [record] if record["type"] == "maker_fill" else record.get("fills", [])
        self.fills += [
            StreamedFill(
                receipt_id,
                fill["price"],
                fill["quantity"],
                Decimal(fill["fee"]),
                truncate_time(update["time"]),
            )
            for fill in fills
        ]
        self._update_balances(shard, record, fills)
        if record["type"] == "rebate":
            self.fills[-1] = self.fills[-1]._replace(commission=-Decimal(record["rebate"]))
        if record["type"] == "maker_fill":
            self.maker_fills.append(record | {"time": update["time"]})
        if record.get("action") in (
            "place",
            "place_stop",
            "replace",
            "conditional_replace",
            "cancel",
            "withdraw",
            "transfer_out",
        ):
            if request := self._find_request(shard, record):
                if request.kind in ("place", "replace"):
                    self._numbers[shard, record["id"]] = request.number
                values = extract_values(record) | {"receipt_id": receipt_id}
                self.executions[request.number].append(Execution(values, time))
            else:
                self.unrequested_records.append(record)
        if record["type"] == "remainder_cancelled":
            execution = self.executions[self._numbers[shard, record["id"]]][-1]
            execution.values["cause"] = record["cause"]
        if record["type"] == "triggered":
            self.triggers.append(record)
        if "cause" in record or record.get("reason") in ("outside_dynamic_band", "would_trigger"):
            add_version(record["id"], "0")
        elif "open_quantity" in record and record.get("status") != "rejected":
            if "target" in record:
                add_version(record["target"], "0")
            if record.get("action") != "cancel":
                add_version(record["id"], record["open_quantity"])

    def _find_request(self, shard: int, record: Json) -> Request | None:
        target = self._numbers[shard, record["target"]] if "target" in record else 0
        if record["action"] == "cancel":
            return self._cancellations.get(target)
        request = self._requests.get(record.get("quantity") or record["amount"])
        if not request or (request.shard, request.target) != (shard, target):
            return None
        keys = record.keys() & {
            "pair",
            "side",
            "price",
            "time_in_force",
            "stop_price",
            "take_profit_price",
        }
        has_same_terms = all(record[key] == getattr(request, key) for key in keys)
        return request if has_same_terms and request.kind in record["action"] else None

    def _update_balances(self, shard: int, record: Json, fills: list[Json]) -> None:
        base, quote = PAIRS[shard].split("-")
        for fill in fills:
            quantity = Decimal(fill["quantity"]) * (1 if record["side"] == "buy" else -1)
            self.balances[shard, base] += quantity
            self.balances[shard, quote] -= quantity * Decimal(fill["price"]) + Decimal(fill["fee"])
        self.balances[shard, quote] += Decimal(record.get("rebate", 0))
        if "amount" in record and record["status"] == "applied":
            sign = 1 if record["action"] in ("deposit", "transfer_in") else -1
            self.balances[shard, record["asset"]] += sign * Decimal(record["amount"])


# The amount of the USD deposit that marks the end of a feed.
MARKER_AMOUNT = 1


async def read_feed(venue: Venue, account: int, shard: int) -> list[Json]:
    """Returns all updates of `account` in `shard`. The command line verifies their receipts."""
    options = f"--account {account} --shard {shard}"
    marker = await venue.run_command(f"deposit {MARKER_AMOUNT} USD {options}")
    process = await venue.spawn_command(f"watch account --from 1 {options}")
    assert process.stdout
    updates: list[Json] = []
    try:
        async with asyncio.timeout(STEP_TIMEOUT_S):
            while not updates or updates[-1]["height"] < marker["height"]:
                updates.append(json.loads(await process.stdout.readline()))
                assert updates[-1]["feed_index"] == len(updates)
    finally:
        await kill_process(process)
    return updates
