"""What clients sent and received, in terms that all interfaces share."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from enum import StrEnum, auto
from typing import Any, Literal, NamedTuple, TypeAlias

Json: TypeAlias = dict[str, Any]
Kind: TypeAlias = Literal[
    "place",
    "buy_with_quote",
    "replace",
    "conditional_replace",
    "cancel",
    "withdraw",
    "transfer",
    "read",
]

# Indexed by shard. Each shard is in its own group.
PAIRS = ("BTC-USD", "SOL-USD")
ORDER_KINDS = ("place", "buy_with_quote", "replace", "conditional_replace")


@dataclass(frozen=True)
class Request:
    """An event with the ID `number`, or a read of the open quantity of the order `target`.

    `quantity` is unique in the account, so it identifies the event in the certified history
    without trusting the interface. A cancellation is identified by its target. For
    `buy_with_quote`, `quantity` is the amount of the quote asset.
    """

    kind: Kind
    number: int
    shard: int
    quantity: str
    side: Literal["buy", "sell"] = "sell"
    price: str = "1000"
    time_in_force: Literal["gtc", "ioc"] = "gtc"
    target: int = 0
    expected_open_quantity: str = ""

    @property
    def pair(self) -> str:
        return PAIRS[self.shard]

    @property
    def destination_shard(self) -> int:
        return 1 - self.shard


class Status(StrEnum):
    FINAL = auto()  # A certified outcome, which may be a rejection, or the result of a read.
    CONFLICT = auto()  # The ID belongs to another request.
    NOT_EXECUTED = auto()  # No attempt so far has executed or can execute.
    UNAVAILABLE = auto()  # This attempt had no effect. Earlier attempts may have executed.
    UNKNOWN = auto()  # The interface reported a timeout.
    DISCONNECTED = auto()  # The gateway did not answer.
    ERROR = auto()  # An answer that the documentation does not allow for a valid request.


@dataclass(frozen=True)
class Answer:
    """`values` has those keys of `history.Execution.values` that the interface reports."""

    status: Status
    values: Json = field(default_factory=dict)
    message: str = ""


@dataclass(frozen=True)
class Attempt:
    """Times are Unix times in seconds."""

    request: Request
    answer: Answer
    sent_at: float
    answered_at: float
    phase: str


class StreamedFill(NamedTuple):
    receipt_id: str
    price: str
    quantity: str
    trade_id: str
    # FIX has this precision.
    time_ms: int


def create_streamed_fill(receipt_id: str, fill: Json) -> StreamedFill:
    time_ms = to_microseconds(fill["time"]) // 1000
    return StreamedFill(receipt_id, fill["price"], fill["quantity"], fill["trade_id"], time_ms)


def to_microseconds(time: datetime | str) -> int:
    time = datetime.fromisoformat(time) if isinstance(time, str) else time
    return (time - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)


def format_time(time: datetime) -> str:
    return time.astimezone(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def select_columns(rows: Iterable[Json], columns: str) -> list[tuple[Any, ...]]:
    """`columns` are separated by spaces."""
    return [tuple(row[column] for column in columns.split()) for row in rows]


def format_decimal(value: Decimal | str) -> str:
    return f"{Decimal(value).normalize():f}"


def list_fills(fills: list[Json]) -> list[list[str]]:
    return [[fill["price"], fill["quantity"], fill["trade_id"]] for fill in fills]


def extract_values(record: Json) -> Json:
    """Converts an execution that the command line printed."""
    return {
        "sequence": record["sequence"],
        "time_us": to_microseconds(record["time"]),
        "reason": record.get("reason"),
        "is_rejected": record["status"] == "rejected",
        "fills": list_fills(record.get("fills", [])),
        "open_quantity": record.get("open_quantity", "0"),
    }
