"""What clients sent and received, in terms that all interfaces share."""

from dataclasses import dataclass, field
from decimal import Decimal
from enum import StrEnum, auto
from typing import Any, Literal, NamedTuple, TypeAlias

Json: TypeAlias = dict[str, Any]
Kind: TypeAlias = Literal["place", "replace", "cancel", "withdraw", "transfer", "read"]

# Indexed by shard. Each shard is in its own group.
PAIRS = ("BTC-USD", "SOL-USD")


@dataclass(frozen=True)
class Request:
    """An event with the ID `number`, or a read of the open quantity of the order `target`.

    `quantity` is unique in the account, so it identifies the event in the certified history
    without trusting the interface. A cancellation is identified by its target.
    """

    kind: Kind
    number: int
    shard: int
    quantity: str
    side: Literal["buy", "sell"] = "sell"
    price: str = "1000"
    time_in_force: Literal["gtc", "ioc"] = "gtc"
    stop_price: str | None = None
    take_profit_price: str | None = None
    target: int = 0
    # Whether the request must use the adapter's ordered connection.
    is_pipelined: bool = False
    # If set, the ID that is sent in place of `number`, and that the other shard gets too.
    shared_id: int = 0

    @property
    def client_order_id(self) -> str:
        return str(self.shared_id or self.number)

    @property
    def pair(self) -> str:
        return PAIRS[self.shard]

    @property
    def stop_prices(self) -> dict[str, str]:
        prices = {"stop_price": self.stop_price, "take_profit_price": self.take_profit_price}
        return {name: price for name, price in prices.items() if price}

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
    # Set if the attempts with this value execute in the order of sending.
    connection_id: int | None = None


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
    # The fee less the rebate.
    commission: Decimal
    # When the trade matched, in RFC 3339 form without a zone, to the millisecond.
    time: str


def truncate_time(time: str) -> str:
    return time[: len("2000-01-01T00:00:00.000")]


def format_decimal(value: Decimal | str) -> str:
    return f"{Decimal(value).normalize():f}"


def list_fills(fills: list[Json]) -> list[list[str]]:
    return [[fill["price"], fill["quantity"]] for fill in fills]


def extract_values(record: Json) -> Json:
    """Converts an execution that the command line printed."""
    return {
        "sequence": record["sequence"],
        "reason": record.get("reason"),
        "cause": record.get("cause"),
        "is_rejected": record["status"] == "rejected",
        "fills": list_fills(record.get("fills", [])),
        "open_quantity": record.get("open_quantity", "0"),
    }
