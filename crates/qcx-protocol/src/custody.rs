//! What a shard's state tells the custodians about debits, which outlasts the debits' batches.

use crate::funds::{RecentDebit, TransferId};
use crate::hash::HashDomain;
use crate::{Amount, AssetId, Digest, OrderNumber, Sequence};
use serde::{Deserialize, Serialize};

/// A shard keeps the digests of this many of an account's latest withdrawals.
pub const MAX_LISTED_WITHDRAWALS: usize = 4096;

const WITHDRAWAL_DOMAIN: HashDomain = HashDomain::new("qcx/1/withdrawal");

/// Covers everything that determines the payment, given the shard and the account.
pub fn compute_withdrawal_digest(
    sequence: Sequence,
    number: OrderNumber,
    asset: AssetId,
    amount: Amount,
    address: &str,
) -> Digest {
    WITHDRAWAL_DOMAIN.hash_value(&(sequence, number, asset, amount, address))
}

/// What `AccountQuery::Debits` returns, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountDebits {
    pub transfers: Vec<RecentDebit>,
    /// The `compute_withdrawal_digest` of each withdrawal under rules version 6 or later.
    pub withdrawals: Vec<Digest>,
}

/// A destination records a credit by the transfer's ID, and a return by the debit's sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DebitId {
    pub transfer: TransferId,
    pub sequence: Sequence,
}

/// What the destination has done with a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferState {
    Pending,
    Credited,
    Returned,
}
