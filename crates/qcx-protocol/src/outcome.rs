//! The results of execution. `docs/extending.md` says how to add a variant.

use crate::entry::RegistryKeys;
use crate::event::{Event, Side};
use crate::fees::Rebate;
use crate::header::Header;
use crate::market_data::MarketUpdate;
use crate::open_enum::{UnrecognizedVariant, impl_open_enum, impl_open_unit_enum};
use crate::stop::TriggeredOrder;
use crate::tag::Tag;
use crate::*;
use serde::{Deserialize, Serialize};

/// One leaf of the Merkle tree under `Header::outcomes_root`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "crate::legacy::EncodedLeaf")]
pub enum Leaf {
    Account(AccountUpdate),
    Market(MarketUpdate),
}

/// Records for one account in one shard, in execution order. It names no counterparty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountUpdate {
    pub shard: ShardId,
    pub account: AccountId,
    /// Position in the account's feed in this shard, starting at 1, without gaps. It is `None`
    /// exactly when the records are those of skipped events, which are not part of the feed.
    pub feed_index: Option<u64>,
    pub records: Vec<Record>,
    /// The consensus time at which the shard executed the records. It is `None` before rules
    /// version 5, for skipped events, and for an event of `Authorizer::AccountManagement`, whose
    /// leaf custodians and other shards rebuild. Prefer `get_time`.
    pub time: Option<Timestamp>,
}

impl AccountUpdate {
    /// Returns the time of the update's events and trades. `header` certifies the update. Its time
    /// can be up to 1 s later, and is the result only for an update without a time of its own.
    pub fn get_time(&self, header: &Header) -> Timestamp {
        self.time.unwrap_or(header.time)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum Record {
    /// The one outcome of an event. Its number is now used.
    Executed { sequence: Sequence, event: Event, outcome: Outcome },
    /// A resting order traded as fill `fill_index` of the taker's execution at `sequence`.
    MakerFill {
        sequence: Sequence,
        fill_index: u32,
        pair: PairId,
        order: OrderNumber,
        side: Side,
        fill: Fill,
        open_quantity: Quantity,
    },
    /// The shard cancelled a resting order, during or after the event at `sequence`.
    OrderRemoved {
        sequence: Sequence,
        pair: PairId,
        order: OrderNumber,
        quantity: Quantity,
        cause: RemovalCause,
    },
    /// The event changed nothing and did not use its number. This is not an outcome.
    /// `request` is the digest of its request: another request with the same event may execute.
    Skipped { request: Digest, event: Event, cause: SkipCause },
    /// The tag of the feed's next `Executed` record, which can be in the batch's next update, if that
    /// has `number`. The tag of an `Action::NoOperation` has no such record. `tag_count` is the
    /// number of tags that the account has used in the shard, including this one.
    Tagged { number: OrderNumber, event_tag: Tag, tag_count: u64 },
    /// The bot that sent the event `number`, whose `Executed` record follows.
    Bot { number: OrderNumber, bot: u8 },
    /// Like `Skipped`, for all events of a part whose payload the shard could not decode.
    SkippedPart { request: Digest, cause: SkipCause },
    /// Explains the `cancelled_quantity` of the preceding record, which is in the same update.
    RemainderCancelled(CancelledRemainder),
    /// A trade has reached the stop price of one of the account's orders.
    Triggered(Box<TriggeredOrder>),
    /// The rebate for the preceding `MakerFill`, which is in the same update.
    Rebate(Rebate),
    /// A record of a later release. The records around it are complete without it.
    Unrecognized(UnrecognizedVariant),
}

impl_open_enum!(Record, first_prefixed_index: 7, reserved_indexes: []);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelledRemainder {
    pub sequence: Sequence,
    pub order: OrderNumber,
    pub cause: RemovalCause,
}

impl Record {
    /// Whether the record is always in the update of the record before it.
    #[inline]
    pub fn is_annotation(&self) -> bool {
        matches!(self, Self::RemainderCancelled(_) | Self::Rebate(_))
    }

    /// Returns the cause of a `RemainderCancelled`.
    pub fn get_remainder_cause(&self) -> Option<RemovalCause> {
        if let Self::RemainderCancelled(remainder) = self { Some(remainder.cause) } else { None }
    }

    /// Returns the outcome of an `Executed` or a `Triggered`.
    pub fn get_outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Executed { outcome, .. } => Some(outcome),
            Self::Triggered(triggered) => Some(&triggered.outcome),
            _ => None,
        }
    }

    pub fn get_sequence(&self) -> Option<Sequence> {
        match *self {
            Self::Executed { sequence, .. }
            | Self::MakerFill { sequence, .. }
            | Self::RemainderCancelled(CancelledRemainder { sequence, .. })
            | Self::Rebate(Rebate { sequence, .. })
            | Self::OrderRemoved { sequence, .. } => Some(sequence),
            Self::Triggered(ref triggered) => Some(triggered.sequence),
            Self::Skipped { .. }
            | Self::Tagged { .. }
            | Self::Bot { .. }
            | Self::SkippedPart { .. }
            | Self::Unrecognized(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum Outcome {
    /// A place or replace. The fills and both quantities sum to the order's quantity.
    /// A `BuyWithQuote` cancels the lots that its unspent amount pays for at the last price reached.
    Placed {
        fills: Vec<Fill>,
        open_quantity: Quantity,
        cancelled_quantity: Quantity,
    },
    /// A cancel or reduce. The target is closed if `open_quantity` is 0.
    Reduced {
        cancelled_quantity: Quantity,
        open_quantity: Quantity,
    },
    CancelledAll {
        order_count: u64,
    },
    /// Any other action succeeded.
    Applied,
    Rejected(RejectReason),
    /// A `TransferOut`. `transfer_index` counts the transfers between the two shards from 1.
    TransferredOut {
        transfer_index: u64,
        /// Identifies the asset, because shards can list different assets under one ID.
        asset_name: String,
    },
    FeesCollected {
        amount: Amount,
    },
    /// An `AuthorizeEntry`.
    EntryAuthorized(Box<RegistryKeys>),
    #[cfg(feature = "next-rules")]
    Echoed(u64),
    /// An outcome of a later release. The event has executed.
    Unrecognized(UnrecognizedVariant),
}

impl_open_enum!(Outcome, first_prefixed_index: 7, reserved_indexes: []);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    pub price: Price,
    pub quantity: Quantity,
    /// What this account paid the venue, in the quote asset.
    pub fee: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum RemovalCause {
    SelfTrade,
    Expired,
    DeadManSwitch,
    AccountFrozen,
    OwnerKeyReplaced,
    PairDelisted,
    /// Only in a `Record::RemainderCancelled`.
    DynamicBand,
    #[serde(skip)]
    Unrecognized(u32),
}

impl_open_unit_enum!(RemovalCause);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum SkipCause {
    #[error("the event number is used or below the account's deduplication floor")]
    Duplicate,
    #[error(
        "the key or the approvals do not authorize this event for the account, or an approval has expired"
    )]
    Unauthorized,
    #[error("the event named by `after` did not execute before the deadline")]
    PredecessorMissing,
    #[error(
        "too many events of the account are waiting for their predecessors, or are in this block"
    )]
    TooManyWaiting,
    #[error("the account has used too many numbers that are future Unix times in microseconds")]
    TooManyFutureNumbers,
    #[error("a tag that the sender has not read has the same ID")]
    DuplicateTag,
    #[error("the shard no longer has all tags after known_tag_count; read the account's feed")]
    StaleTagCount,
    #[error("the tag's size, its known_tag_count, or the action of a tag or a guard is invalid")]
    InvalidTag,
    #[error(
        "tags and client order IDs need rules version 2, which the venue's administrators have not activated in this shard"
    )]
    UnsupportedTag,
    #[error("bot must be 1 to 255, on an order or a dead-man switch, under rules version 2")]
    InvalidBot,
    #[error("the event's predecessor was not the last event to execute in its request")]
    PredecessorSkipped,
    #[error("the event needs a later rules version than the shard applies")]
    UnsupportedEvent,
    #[error("the payload does not hold the number of events that the request declares")]
    MalformedPayload,
    #[error("the event does not have the class that its request declares")]
    WrongClass,
    #[error("the account's funds have changed since the sender read them")]
    FundsChanged,
    #[error(
        "the shard lists 4,096 debits of the account that are not settled; complete or refund its transfers"
    )]
    TooManyUnsettledDebits,
    #[error("skip cause {0} of a later release")]
    #[serde(skip)]
    Unrecognized(u32),
}

impl_open_unit_enum!(SkipCause);

/// When several reasons apply, the first in this order is reported, except that `AlreadyExpired`
/// precedes `Overflow`, and `UnsupportedAction`, `PairDelisted` and `AccountFrozen` precede
/// `UnknownPair`, `MarketHalted` and `CancelOnly` respectively. `LimitOnlyMode` and `PostOnlyMode`
/// follow `CancelOnly`, `TargetWithoutStop` follows `UnknownTarget`, `OutsideDynamicBand` follows
/// `InsufficientEscrow`, and `InvalidTakeProfit` and `WouldTrigger` precede that. For the credit of a
/// transfer, `Overflow` comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum RejectReason {
    #[error("the pair is not listed in this shard")]
    UnknownPair,
    #[error("the pair is halted")]
    MarketHalted,
    #[error("the pair accepts only cancellations")]
    CancelOnly,
    #[error("the target is not an open order of this account and pair")]
    UnknownTarget,
    #[error("the quantity or amount is zero, or the amount pays for no lot")]
    InvalidQuantity,
    #[error("the price is zero, or missing from a post-only order")]
    InvalidPrice,
    #[error("an amount overflows 128 bits, or a quote amount pays for 2^64 lots or more")]
    Overflow,
    #[error("the good-till-time timestamp is not after consensus time")]
    AlreadyExpired,
    #[error("the price is outside the pair's price_band")]
    OutsidePriceBand,
    #[error("price × quantity is below the pair's min_notional")]
    BelowMinNotional,
    #[error("the account has max_open_orders open orders in this shard")]
    TooManyOpenOrders,
    #[error("the account's available escrow in this shard is insufficient")]
    InsufficientEscrow,
    #[error("the post-only order would cross a resting order")]
    WouldCross,
    #[error(
        "the fill-or-kill order cannot fill completely, or a buy with a quote amount finds no ask"
    )]
    InsufficientLiquidity,
    #[error("the asset is not listed")]
    UnknownAsset,
    #[error("the account is already registered in this shard")]
    AlreadyRegistered,
    #[error("the account is not registered in this shard")]
    UnknownAccount,
    #[error("the withdrawal address does not have 1 to 128 bytes without control characters")]
    InvalidAddress,
    #[error("the destination is not another shard of this venue")]
    InvalidDestination,
    #[error("the proof does not certify a transfer to this account and shard")]
    InvalidTransferProof,
    #[error("the transfer has already been credited")]
    TransferAlreadyCredited,
    #[error("the key is the owner key, has no scope, or has small order")]
    InvalidKey,
    #[error("the key is not an API key of the account in this shard")]
    UnknownKey,
    #[error("the account has 64 API keys in this shard")]
    TooManyKeys,
    #[error("the ID or the name is already listed")]
    AlreadyListed,
    #[error("the name, shard, assets or tick_size × lot_size of the listing is invalid")]
    InvalidListing,
    #[error(
        "a rate exceeds 100,000 ppm, a maker has both a fee and a rebate, price_band is empty, or band_ppm or band_window_s is out of range"
    )]
    InvalidRules,
    #[error("fewer than 2 signers of the proof are current; custodians must approve the credit")]
    RetiredTransferSigners,
    #[error("the target's open quantity changed before the replace executed")]
    TargetChanged,
    #[error("this shard has not reached the proof's signer_epoch yet; send the proof again")]
    FutureTransferEpoch,
    #[error("the order would fill against more than 250,000 resting orders; split it")]
    TooManyFills,
    #[error("the pair's rules changed after this change was proposed; propose it again")]
    RulesChanged,
    #[error("the shard already applies this rules version or a later one")]
    RulesAlreadyActive,
    #[error("checking the order exceeds a scan budget; send a smaller order")]
    ScanLimitExceeded,
    #[error(
        "the shard is not in the move's source group, or its rules or the readiness certificate do not allow the move"
    )]
    ShardNotMovable,
    #[error("the action needs a later rules version than this shard has activated")]
    UnsupportedAction,
    #[error("the custodians have frozen the account")]
    AccountFrozen,
    #[error("the pair is delisted or has a new tick size; read the markets again")]
    PairDelisted,
    #[error("a change of this setting that was proposed later has executed; propose it again")]
    Superseded,
    #[error(
        "an authority needs 1 to 64 distinct keys, none of small order, and a threshold from 1 to their count"
    )]
    InvalidAuthority,
    #[error("the transfer has been returned to its source, which refunds it")]
    TransferReturned,
    #[error("the account has another owner key in this shard than the event names")]
    WrongOwner,
    #[error("only shard 0 grants keys and authorizes entries")]
    NotRegistry,
    #[error("the proof does not certify, with current signers, an entry into this shard")]
    InvalidEntryProof,
    #[error("the shard has applied this entry or a later one")]
    AlreadyEntered,
    #[error("the pair accepts no market orders")]
    LimitOnlyMode,
    #[error("the pair accepts only limit orders that rest without a trade")]
    PostOnlyMode,
    #[error("the order could trade or rest only beyond the pair's dynamic band")]
    OutsideDynamicBand,
    #[error("the pair's last trade has already reached stop_price")]
    WouldTrigger,
    #[error("take_profit_price must be above the stop_price of a sell, and below that of a buy")]
    InvalidTakeProfit,
    #[error(
        "a stop order can replace only a waiting stop order; the target is triggered or has no stop"
    )]
    TargetWithoutStop,
    #[error("rejection reason {0} of a later release")]
    #[serde(skip)]
    Unrecognized(u32),
}

impl_open_unit_enum!(RejectReason);
