//! What a request can ask a shard to do. Variants are encoded by position: only append.

use crate::condition::Condition;
use crate::genesis::{Authority, Market};
use crate::rules::{MarketRules, MarketStatus, RulesVersion};
use crate::tag::TaggedAction;
use crate::transfer::TransferProof;
use crate::*;
use serde::{Deserialize, Serialize};

/// Largest number of API keys per account and shard.
pub const MAX_API_KEYS: usize = 64;
/// Largest size of an asset name, a pair name or a withdrawal address.
pub const MAX_TEXT_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Executes at most once per account, shard and `Action::authorizer`.
    pub number: OrderNumber,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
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
    /// Switches the shard to a later version of the execution rules, from the next event on.
    ActivateRules {
        version: RulesVersion,
    },
    /// Executes the inner action unless its tag's ID is used. The feed gets a `Record::Tagged`, and
    /// then the records of the inner action under this event's number.
    Tagged(Box<TaggedAction>),
    /// Freezes the shard at the end of this batch. It continues in its dedicated group.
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
    /// Executes `action` for one of the account's bots. See `crate::bot`.
    Bot {
        bot: u8,
        #[serde(deserialize_with = "crate::bot::deserialize_bot_action")]
        action: Box<Action>,
    },
    /// Executes `action` only if the event that executed last in this request has the number
    /// `predecessor`. `action` is a `Tagged`, or one that can be tagged.
    Dependent {
        predecessor: OrderNumber,
        #[serde(deserialize_with = "crate::tag::deserialize_dependent_action")]
        action: Box<Action>,
    },
    /// Executes an approved `action` under `condition`. See `crate::condition`.
    Conditional {
        condition: Box<Condition>,
        #[serde(deserialize_with = "crate::condition::deserialize_conditional_action")]
        action: Box<Action>,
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
    /// Inside a `Tagged`, records only the tag. It uses neither its number nor a sequence number,
    /// and has no `Record::Executed`. The key needs the trade or the withdraw scope.
    NoOperation,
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
    /// Orders, cancellations and the dead-man switch.
    pub trade: bool,
    /// Withdrawals and both halves of a transfer.
    pub withdraw: bool,
}

impl Scopes {
    pub const ALL: Self = Self { read: true, trade: true, withdraw: true };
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
    AccountManagement,
}

impl Action {
    pub fn authorizer(&self) -> Authorizer {
        match self {
            Self::Place(_)
            | Self::BuyWithQuote { .. }
            | Self::Cancel { .. }
            | Self::Reduce { .. }
            | Self::Replace { .. }
            | Self::ConditionalReplace { .. }
            | Self::CancelAll { .. }
            | Self::Bot { .. }
            | Self::NoOperation
            | Self::SetDeadManSwitch { .. } => Authorizer::Account,
            Self::Withdraw { .. }
            | Self::TransferOut { .. }
            | Self::TransferIn(_)
            | Self::ReturnTransfer(_)
            | Self::TransferBack { .. }
            | Self::SetKey(_)
            | Self::RevokeKey { .. } => Authorizer::AccountManagement,
            Self::ListAsset { .. }
            | Self::ListPair { .. }
            | Self::SetRules { .. }
            | Self::ActivateRules { .. }
            | Self::MoveShard
            | Self::SetVenueStatus { .. }
            | Self::DelistPair { .. }
            | Self::ChangeTickSize { .. }
            | Self::SetAdministrators { .. }
            | Self::CollectFees { .. } => Authorizer::Administrators,
            Self::Register { .. }
            | Self::Deposit { .. }
            | Self::ReverseDeposit { .. }
            | Self::SetFrozen { .. }
            | Self::SetOwnerKey { .. }
            | Self::SetCustodians { .. }
            | Self::ApprovedTransferIn(_) => Authorizer::Custodians,
            Self::Tagged(tagged) => tagged.action.authorizer(),
            Self::Dependent { action, .. } | Self::Conditional { action, .. } => {
                action.authorizer()
            }
        }
    }

    pub fn has_transfer_proof(&self) -> bool {
        matches!(
            self.get_untagged(),
            Self::TransferIn(_) | Self::ApprovedTransferIn(_) | Self::ReturnTransfer(_)
        )
    }

    /// Whether the action only lowers exposure, or records a tag that such an action may need first.
    /// Admission control refuses these last.
    pub fn is_cancellation(&self) -> bool {
        matches!(
            self.get_untagged(),
            Self::Cancel { .. } | Self::Reduce { .. } | Self::CancelAll { .. } | Self::NoOperation
        )
    }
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
