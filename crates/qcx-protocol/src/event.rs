//! What a request can ask a shard to do. `docs/extending.md` says how to add an action.

use crate::entry::EntryProof;
use crate::envelope::{Envelope, FIELD_INDEXES, Instruction};
use crate::fees::FeeTierChange;
use crate::funds::DebitRange;
use crate::genesis::{Authority, Market};
use crate::open_enum::{UnrecognizedVariant, impl_open_enum};
use crate::protection::ProtectionChange;
use crate::rules::{MarketRules, MarketStatus, RulesNumber};
use crate::shard_move::MovePlan;
use crate::stop::StopPlacement;
use crate::transfer::TransferProof;
use crate::*;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU8;

/// Largest number of API keys per account and shard.
pub const MAX_API_KEYS: usize = 64;
/// Largest size of an asset name, a pair name or a withdrawal address.
pub const MAX_TEXT_BYTES: usize = 128;
/// The smallest event number that counts as a Unix time in microseconds.
pub const MIN_CLOCK_NUMBER: u64 = 1_700_000_000_000_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// Executes at most once per account, shard and `Action::authorizer`.
    pub number: OrderNumber,
    pub action: Action,
    pub envelope: Envelope,
}

impl Event {
    #[inline]
    pub fn new(number: OrderNumber, instruction: impl Into<Instruction>) -> Self {
        let Instruction { action, envelope } = instruction.into();
        Self { number, action, envelope }
    }

    /// It differs from `Action::authorizer` only if the event has a bot that its action cannot have.
    #[inline]
    pub fn get_authorizer(&self) -> Authorizer {
        if self.envelope.bot.is_some() { Authorizer::Account } else { self.action.authorizer() }
    }

    #[inline]
    pub fn get_bot(&self) -> Option<NonZeroU8> {
        self.envelope.bot.and_then(NonZeroU8::new)
    }

    /// Whether `executed`, from a `Record::Executed`, is this event without its envelope.
    pub fn executes_as(&self, executed: &Self) -> bool {
        self.number == executed.number
            && match &self.action {
                Action::ReturnTransfer(proof) => proof.to_transfer_back() == executed.action,
                action => *action == executed.action,
            }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum Action {
    Place(Order),
    Cancel {
        pair: PairId,
        target: OrderNumber,
    },
    /// Lowers the open quantity of `target` by `quantity` and keeps its priority.
    Reduce {
        pair: PairId,
        target: OrderNumber,
        quantity: Quantity,
    },
    /// Atomically cancels `target` and places `order` under this event's number.
    Replace {
        target: OrderNumber,
        order: Order,
    },
    CancelAll {
        pair: PairId,
    },
    /// Creates the account in this shard, with `owner_key` as its key of every scope.
    Register {
        owner_key: PublicKey,
    },
    Deposit {
        asset: AssetId,
        amount: Amount,
    },
    /// Debits available escrow. The receipt instructs the custodians to pay `address`.
    Withdraw {
        asset: AssetId,
        amount: Amount,
        address: String,
    },
    /// Debits available escrow for the same account in the shard `destination`.
    TransferOut {
        destination: ShardId,
        asset: AssetId,
        amount: Amount,
    },
    /// Credits a certified `TransferOut`, exactly once whatever this event's number is.
    TransferIn(Box<TransferProof>),
    /// Adds an API key or replaces its scopes. Only the owner key may sign it.
    SetKey(ApiKey),
    /// Removes an API key. Only the owner key may sign it.
    RevokeKey {
        key: PublicKey,
    },
    /// Cancels all of the account's orders in the shard after `timeout_ms` of consensus time,
    /// unless it is sent again before. `None` disarms the switch.
    SetDeadManSwitch {
        timeout_ms: Option<u32>,
    },
    /// Lists an asset in this shard.
    ListAsset {
        asset: AssetId,
        name: String,
    },
    ListPair {
        market: Box<Market>,
        rules: Box<MarketRules>,
    },
    SetRules {
        pair: PairId,
        rules: Box<MarketRules>,
        /// The event is rejected unless these are the pair's rules. Whoever holds approvals chooses
        /// when they execute, so with `None` the event can revert a later change.
        expected_rules: Option<Box<MarketRules>>,
    },
    /// Moves the shard's accrued fees in `asset` to the request's account.
    CollectFees {
        asset: AssetId,
    },
    /// A `TransferIn` that the custodians approve, because its signers have been retired.
    ApprovedTransferIn(Box<TransferProof>),
    /// A `Replace` that is rejected unless `target` has exactly `open_quantity` open, so that no
    /// fill can occur between the sender's last report and the replace.
    ConditionalReplace {
        target: OrderNumber,
        order: Order,
        open_quantity: Quantity,
    },
    /// Switches the shard to a later version of the execution rules, from the next event on. A
    /// node whose release lacks that version stops.
    ActivateRules {
        version: RulesNumber,
    },
    /// Before rules version 5: a `MoveShards` to the dedicated group, without a certificate.
    MoveShard,
    /// A market buy of the whole lots that `amount` of the quote asset pays for, fees included.
    BuyWithQuote {
        pair: PairId,
        amount: Amount,
        self_trade: SelfTradePrevention,
    },
    /// Sets a status for all pairs of the shard. The stricter of it and a pair's own applies.
    /// `crate::controls` explains `proposed_at`.
    SetVenueStatus {
        status: MarketStatus,
        proposed_at: Timestamp,
    },
    /// Removes the pair's orders and closes its ID permanently. Its name can be listed again.
    DelistPair {
        pair: PairId,
    },
    /// Delists `pair`, and lists its name and rules under the ID `successor`. A price is a number
    /// of ticks, so an ID that changed its tick size would misprice orders in flight and old fills.
    ChangeTickSize {
        pair: PairId,
        successor: PairId,
        tick_size: Amount,
    },
    /// Replaces the administrators, with their own approval.
    SetAdministrators {
        authority: Box<Authority>,
        proposed_at: Timestamp,
    },
    /// Replaces the custodians, with their own approval.
    SetCustodians {
        authority: Box<Authority>,
        proposed_at: Timestamp,
    },
    /// A frozen account has no orders, and can neither trade, withdraw nor start a transfer.
    SetFrozen {
        is_frozen: bool,
        proposed_at: Timestamp,
    },
    /// Replaces the owner key, and removes the account's API keys, orders and dead-man switches.
    SetOwnerKey {
        owner_key: PublicKey,
        proposed_at: Timestamp,
    },
    /// Debits available escrow that was deposited in error. Nobody is paid.
    ReverseDeposit {
        asset: AssetId,
        amount: Amount,
    },
    /// Makes a transfer's destination send it back instead of crediting it. If the account is not
    /// registered there, the proof alone authorizes this. It is recorded as a `TransferBack`.
    ReturnTransfer(Box<TransferProof>),
    /// The record of a `ReturnTransfer`, whose receipt gives the proof of a `TransferIn` in the shard
    /// `source`. `asset` is the ID in that shard. No key may submit it.
    TransferBack {
        source: ShardId,
        asset: AssetId,
        amount: Amount,
    },
    /// With a tag, records only that tag. It uses neither its number nor a sequence number,
    /// and has no `Record::Executed`. The key needs the trade or the withdraw scope.
    NoOperation,
    /// A `SetKey` in the registry whose key is also valid in each shard that the account enters.
    /// In the registry, a `RevokeKey` ends the grant, and a `SetKey` can only remove its scopes.
    GrantKey(ApiKey),
    /// Records in the registry that the account may enter this shard, and certifies its keys.
    AuthorizeEntry(ShardId),
    /// Registers the account if the shard lacks it, and brings its grants up to date.
    EnterShard(Box<EntryProof>),
    /// Changes a pair's trading mode or dynamic band.
    SetProtection(Box<ProtectionChange>),
    /// Freezes the shard at the end of this batch. It continues in the plan's group that has it.
    MoveShards(Box<MovePlan>),
    /// Releases the operators from keeping these batches online. It has an effect only in a shard of
    /// that group, and a lower height than an earlier one has none.
    PruneHistory(HistoryPrefix),
    /// Places a stop order or a bracket. Its execution has a `Record::Triggered`.
    PlaceStop(Box<StopPlacement>),
    /// Sets the fee tier of the request's account, which need not be registered in the shard.
    SetFeeTier(FeeTierChange),
    /// States that the destinations have credited these debits. The shard stops listing them, except
    /// the account's latest `RECENT_TRANSFER_COUNT`. It needs the scope of a transfer.
    SettleDebits(DebitRange),
    /// Has the outcome `Outcome::Echoed` with the same value.
    #[cfg(feature = "next-rules")]
    Echo(u64),
    /// An action of a later release. A shard of this release skips it.
    Unrecognized(UnrecognizedVariant),
}

impl_open_enum!(Action, first_prefixed_index: 41, reserved_indexes: FIELD_INDEXES);

/// The batches of `group` below `end_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPrefix {
    pub group: GroupId,
    pub end_height: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApiKey {
    pub key: PublicKey,
    pub scopes: Scopes,
}

/// What a key may do. Every key receives the results of the events that it signs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scopes {
    /// Account queries, history and the account's feed.
    pub read: bool,
    /// Orders, cancellations and the dead-man switch. For a grant, also transfers.
    pub trade: bool,
    /// Withdrawals and both halves of a transfer.
    pub withdraw: bool,
}

impl Scopes {
    pub const ALL: Self = Self { read: true, trade: true, withdraw: true };

    /// Whether a key with these scopes can sign any event.
    pub fn can_sign(self) -> bool {
        self.trade || self.withdraw
    }
}

/// Who authorizes an action. Each has its own space of event numbers per account and shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Authorizer {
    /// The key that signed the request, which must belong to the account.
    Account,
    /// Approvals by a threshold of the shard's custodians. Any key may sign the request.
    Custodians,
    /// Approvals by a threshold of the shard's administrators. Any key may sign the request.
    Administrators,
    /// Like `Account`, for withdrawals, transfers and key changes. Their numbers are separate so
    /// that a key with only the trade scope cannot block them by raising the deduplication floor.
    /// A grant of that scope can transfer, but only under a number from `MIN_CLOCK_NUMBER` on.
    AccountManagement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub pair: PairId,
    pub side: Side,
    /// `None` makes a market order.
    pub price: Option<Price>,
    pub quantity: Quantity,
    pub time_in_force: TimeInForce,
    pub self_trade: SelfTradePrevention,
}

impl Order {
    /// The terms of an `Action::BuyWithQuote`, apart from its amount.
    pub fn new_market_buy(
        pair: PairId,
        quantity: Quantity,
        self_trade: SelfTradePrevention,
    ) -> Self {
        let time_in_force = TimeInForce::Ioc;
        Self { pair, side: Side::Buy, price: None, quantity, time_in_force, self_trade }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Buy,
    Sell,
}

impl Side {
    pub fn opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    #[default]
    Gtc,
    Ioc,
    Fok,
    PostOnly,
    /// Rests until consensus time reaches the timestamp.
    GoodTillTime(Timestamp),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SelfTradePrevention {
    #[default]
    CancelMaker,
    CancelTaker,
    CancelBoth,
}
