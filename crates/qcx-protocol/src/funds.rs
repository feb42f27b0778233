//! An account's balances in one shard, together with the transfers that relate them to the others.

use crate::query::Balance;
use crate::{Amount, AssetId, OrderNumber, Sequence, ShardId};
use serde::{Deserialize, Serialize};

/// A shard lists this many of an account's latest debits, and as many of its credits.
pub const RECENT_TRANSFER_COUNT: usize = 128;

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
