//! An account's balances in one shard, together with the transfers that relate them to the others.

use crate::event::Action;
use crate::query::Balance;
use crate::{Amount, AssetId, OrderNumber, Sequence, ShardId};
use serde::{Deserialize, Serialize};

/// A shard lists this many of an account's latest debits, and as many of its credits. From rules
/// version 6, it also lists every earlier debit until an `Action::SettleDebits` covers it.
pub const RECENT_TRANSFER_COUNT: usize = 128;
/// A shard that lists this many debits of an account skips another as `TooManyUnsettledDebits`.
pub const MAX_LISTED_DEBITS: usize = 4096;

/// The debits whose sequence numbers are in this inclusive range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DebitRange {
    pub first_sequence: Sequence,
    pub last_sequence: Sequence,
}

/// Identifies a transfer in its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferId {
    pub source: ShardId,
    pub transfer_index: u64,
}

/// A successful `Action::TransferOut` that has not been refunded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentDebit {
    pub number: OrderNumber,
    pub sequence: Sequence,
    pub destination: ShardId,
    pub transfer_index: u64,
    pub asset: AssetId,
    pub amount: Amount,
}

/// The credit of a transfer other than a refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentCredit {
    pub source: ShardId,
    /// The sequence number of the debit in `source`.
    pub debit_sequence: Sequence,
    pub asset: AssetId,
    pub amount: Amount,
}

/// The transfers under rules version 5 or later, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentTransfers {
    pub debits: Vec<RecentDebit>,
    pub credits: Vec<RecentCredit>,
}

/// What `AccountQuery::Funds` returns. It has no balance and no transfer for an unregistered account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardFunds {
    /// In asset order.
    pub balances: Vec<Balance>,
    pub transfers: RecentTransfers,
    /// Whether this shard has credited each transfer of the query.
    pub credited_flags: Vec<bool>,
}

/// A guard prices a market buy at this many resting asks, and a client at as many price levels.
pub const MAX_PRICED_ASKS: u32 = 1000;

/// What the sender of an event has read about the account's funds. If that no longer holds, the
/// shard skips the event as `SkipCause::FundsChanged`, and the sender reads again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FundsGuard {
    /// Skips a new order that lacks escrow, unless `other_funds` cannot cover its shortfall either.
    Order {
        /// The order needs at least this escrow. A market buy has no requirement of its own, except
        /// with `Capability::MarketBuyGuard`.
        min_escrow: Amount,
        /// The most that the account can move to the shard, or `None` if that is unknown.
        other_funds: Option<Amount>,
    },
    /// Skips a `TransferOut` if a `RecentDebit` with its destination and asset follows `sequence`.
    Debit { sequence: Sequence },
}

impl FundsGuard {
    pub fn applies_to(self, action: &Action) -> bool {
        match action {
            Action::Place(_) | Action::BuyWithQuote { .. } => matches!(self, Self::Order { .. }),
            Action::PlaceStop(stop) => stop.target.is_none() && matches!(self, Self::Order { .. }),
            Action::TransferOut { .. } => matches!(self, Self::Debit { .. }),
            _ => false,
        }
    }
}
