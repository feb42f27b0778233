"""An asyncio client and an offline receipt verifier for the qcx matching engine."""

from ._native import SigningKey
from .account import Account
from .client import Client
from .errors import (
    NumberBelowFloorError,
    NumberConflictError,
    PairReplacedError,
    QcxError,
    RetiredSignersError,
    StaleFeedCursorError,
    UnauthorizedError,
    UnavailableError,
    UnknownOutcomeError,
    VerificationError,
)
from .feed import AccountFeed
from .market_data import BookChange, BookFeed, BookOrder, MarketFeed, MarketUpdate
from .receipts import load_receipt, save_receipt, verify_receipt
from .results import (
    Balance,
    Depth,
    Execution,
    FeedUpdate,
    Fill,
    Level,
    Market,
    OpenOrder,
    Removal,
    TotalBalance,
    Transfer,
)
from .venue import Topology, Venue
from .wire import BookChangeKind, Receipt, RejectReason, RemovalCause, Side

__all__ = [
    "Account",
    "AccountFeed",
    "Balance",
    "BookChange",
    "BookChangeKind",
    "BookFeed",
    "BookOrder",
    "Client",
    "Depth",
    "Execution",
    "FeedUpdate",
    "Fill",
    "Level",
    "Market",
    "MarketFeed",
    "MarketUpdate",
    "NumberBelowFloorError",
    "NumberConflictError",
    "OpenOrder",
    "PairReplacedError",
    "QcxError",
    "Receipt",
    "RejectReason",
    "Removal",
    "RemovalCause",
    "RetiredSignersError",
    "Side",
    "SigningKey",
    "StaleFeedCursorError",
    "Topology",
    "TotalBalance",
    "Transfer",
    "UnauthorizedError",
    "UnavailableError",
    "UnknownOutcomeError",
    "Venue",
    "VerificationError",
    "load_receipt",
    "save_receipt",
    "verify_receipt",
]
