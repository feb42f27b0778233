//! The transfers between this shard and one other.

use crate::collections::NumberSet;
use qcx_protocol::transfer::REFUND_INDEX_OFFSET;
use serde::{Deserialize, Serialize};

/// Above the index of every transfer and refund.
const RETURN_MARK: u64 = 2 * REFUND_INDEX_OFFSET;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TransferState {
    Open,
    Credited,
    Returned,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TransferChannel {
    pub sent_count: u64,
    /// The index of each credited or returned transfer. The latter is also there with `RETURN_MARK`.
    /// Its floor stays 0, so a proof works at any age.
    closed_indexes: NumberSet,
}

impl TransferChannel {
    pub fn get_state(&self, transfer_index: u64) -> TransferState {
        if !self.closed_indexes.contains(transfer_index) {
            TransferState::Open
        } else if self.closed_indexes.contains(RETURN_MARK | transfer_index) {
            TransferState::Returned
        } else {
            TransferState::Credited
        }
    }

    pub fn record_credit(&mut self, transfer_index: u64) {
        self.closed_indexes.insert(transfer_index);
    }

    pub fn record_return(&mut self, transfer_index: u64) {
        self.closed_indexes.insert(transfer_index);
        self.closed_indexes.insert(RETURN_MARK | transfer_index);
    }

    /// A return counts as a credit and a debit.
    pub fn count_debits(&self) -> u64 {
        self.sent_count + self.closed_indexes.count_numbers(RETURN_MARK..=u64::MAX)
    }

    pub fn count_credits(&self) -> u64 {
        self.closed_indexes.count_numbers(1..=RETURN_MARK - 1)
    }

    pub fn is_valid(&self) -> bool {
        self.closed_indexes.is_valid()
    }
}
