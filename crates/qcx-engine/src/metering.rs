//! Counts the work of a batch. The count depends only on the replicated state and the batch, so it
//! is equal on all replicas, whatever their restart history.

use crate::book::BookSide;
use qcx_protocol::{AccountId, Sequence};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// One unit is the cost of reading one resting order, roughly 50 ns.
pub type WorkUnits = u64;

/// The cost of an event, without its book changes and scans.
pub const EVENT_WORK: WorkUnits = 16;
/// The cost of adding, filling, reducing or removing one resting order.
pub(crate) const BOOK_CHANGE_WORK: WorkUnits = 8;
pub(crate) const SIGNATURE_WORK: WorkUnits = 512;
pub(crate) const INDEX_SEARCH_WORK: WorkUnits = 64;
pub(crate) const INDEX_BUILD_WORK_PER_ORDER: WorkUnits = 4;
const SCAN_BUDGET: WorkUnits = 1 << 18;
const SCAN_REFILL_PER_EVENT: WorkUnits = 64;
/// An event with less work than this costs its sender no more than any other event.
const MIN_ATTRIBUTED_WORK: WorkUnits = 128;
const PROGRESS_INTERVAL: WorkUnits = 1024;

/// Decides which sides of the shard's books have a depth index. A scan that ends in a rejection
/// consumes no order, so it can be repeated without bound. The index makes such checks cheap, but
/// slows every change of its side, so a side gets one only when those scans exceed a budget.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ScanState {
    spent: WorkUnits,
    updated_at: Sequence,
    /// The last event that uses each side's index.
    pub index_expiries: BTreeMap<BookSide, Sequence>,
}

impl ScanState {
    pub fn get_index_expiry(&self, side: BookSide, sequence: Sequence) -> Option<Sequence> {
        self.index_expiries.get(&side).copied().filter(|&expires_at| sequence <= expires_at)
    }

    /// Returns whether `work` has exhausted the budget. The shard's events refill it, rather than
    /// time, so the work between two checkpoints is bounded by their event count.
    pub fn spend_budget(&mut self, work: WorkUnits, sequence: Sequence) -> bool {
        let event_count = sequence.saturating_sub(self.updated_at);
        let refill = event_count.saturating_mul(SCAN_REFILL_PER_EVENT);
        self.spent = self.spent.saturating_sub(refill).saturating_add(work).min(SCAN_BUDGET);
        self.updated_at = sequence;
        self.spent == SCAN_BUDGET
    }
}

#[derive(Default)]
pub(crate) struct WorkMeter {
    total: WorkUnits,
    by_account: BTreeMap<AccountId, WorkUnits>,
    progress: Arc<AtomicU64>,
    published_total: WorkUnits,
    last_batch_total: WorkUnits,
}

impl WorkMeter {
    pub fn total(&self) -> WorkUnits {
        self.total
    }

    pub fn last_batch_total(&self) -> WorkUnits {
        self.last_batch_total
    }

    pub fn progress(&self) -> &Arc<AtomicU64> {
        &self.progress
    }

    #[inline]
    pub fn add_work(&mut self, work: WorkUnits) {
        self.total += work;
        if self.total - self.published_total >= PROGRESS_INTERVAL {
            self.published_total = self.total;
            self.progress.store(self.total, Relaxed);
        }
    }

    #[inline]
    pub fn attribute_work(&mut self, account: AccountId, work: WorkUnits) {
        if work >= MIN_ATTRIBUTED_WORK {
            *self.by_account.entry(account).or_default() += work;
        }
    }

    pub fn finish_batch(&mut self) -> BTreeMap<AccountId, WorkUnits> {
        self.last_batch_total = std::mem::take(&mut self.total);
        self.published_total = 0;
        std::mem::take(&mut self.by_account)
    }
}
