//! Counts the work of a batch. The count depends only on the replicated state and the batch, so it
//! is equal on all replicas, whatever their restart history.

use crate::book::BookSide;
use qcx_protocol::{AccountId, Sequence};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// One unit is the cost of reading one resting order or price level, roughly 50 ns.
pub type WorkUnits = u64;

/// The cost of an event, without its book changes and scans.
pub const EVENT_WORK: WorkUnits = 16;
/// The cost of adding, filling, reducing or removing one resting order.
const BOOK_CHANGE_WORK: WorkUnits = 8;
pub(crate) const SIGNATURE_WORK: WorkUnits = 512;
pub(crate) const INDEX_SEARCH_WORK: WorkUnits = 64;
pub(crate) const INDEX_BUILD_WORK_PER_ORDER: WorkUnits = 4;
/// An event with less work than this costs its sender no more than any other event.
const MIN_ATTRIBUTED_WORK: WorkUnits = 128;
const PROGRESS_INTERVAL: WorkUnits = 1024;

/// The work of one account's expensive events in one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountWork {
    pub total: WorkUnits,
    /// The work of the scans that ended in a rejection. Unlike a fill or a removal, such a scan
    /// consumes no order, so it can be repeated without bound.
    pub rejected_scans: WorkUnits,
}

/// Limits rejected scans. The shard's events refill it, rather than time, so the work
/// between two checkpoints is bounded by their event count.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ScanBudget<const CAPACITY: WorkUnits, const REFILL_PER_EVENT: WorkUnits> {
    spent: WorkUnits,
    updated_at: Sequence,
}

/// Covers the three scans of the largest order that can fill.
pub(crate) type AccountScanBudget = ScanBudget<{ 1 << 20 }, 64>;
/// The budgets of four accounts. Spending it takes less than the second for which a shard may lag.
pub(crate) type ShardScanBudget = ScanBudget<{ 4 << 20 }, 256>;
/// Replaces both with `Capability::DepthIndex`. A scan that exceeds it gives its side a depth index.
pub(crate) type UnindexedScanBudget = ScanBudget<{ 1 << 18 }, INDEX_SEARCH_WORK>;

impl<const CAPACITY: WorkUnits, const REFILL_PER_EVENT: WorkUnits>
    ScanBudget<CAPACITY, REFILL_PER_EVENT>
{
    pub fn get_balance(self, sequence: Sequence) -> WorkUnits {
        let event_count = sequence.saturating_sub(self.updated_at);
        let refill = event_count.saturating_mul(REFILL_PER_EVENT);
        CAPACITY.saturating_sub(self.spent.saturating_sub(refill))
    }

    pub fn spend_work(&mut self, work: WorkUnits, sequence: Sequence) {
        let spent = CAPACITY - self.get_balance(sequence) + work;
        *self = Self { spent, updated_at: sequence };
    }
}

/// The replicated state that limits the scans of a shard.
#[derive(Clone, Default)]
pub(crate) struct ScanState {
    pub shard_budget: ShardScanBudget,
    pub unindexed_budget: UnindexedScanBudget,
    /// The last event that uses each side's depth index.
    pub index_expiries: BTreeMap<BookSide, Sequence>,
}

/// The work of one batch, in parts that never decrease while it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchWork {
    pub book_change_count: u64,
    /// The book changes that are trades.
    pub trade_count: u64,
    pub other_work: WorkUnits,
}

impl BatchWork {
    #[inline]
    pub fn total(self) -> WorkUnits {
        self.book_change_count * BOOK_CHANGE_WORK + self.other_work
    }
}

/// The work of an engine's running batch, which other threads can read. It lags by less than
/// `PROGRESS_INTERVAL` or one scan.
#[derive(Default)]
pub struct WorkProgress([AtomicU64; 3]);

impl WorkProgress {
    /// The other 24 bits of a counter identify the batch, because the engine can be ahead of the reader.
    const VALUE_BITS: u32 = 40;
    const MAX_VALUE: u64 = (1 << Self::VALUE_BITS) - 1;

    fn publish_work(&self, batch_index: u64, work: BatchWork) {
        let values = [work.book_change_count, work.trade_count, work.other_work];
        for (counter, value) in self.0.iter().zip(values) {
            counter.store(batch_index << Self::VALUE_BITS | value.min(Self::MAX_VALUE), Relaxed);
        }
    }

    /// Returns a lower bound of each part of the work of the batch at `batch_index`, which is fewer
    /// than 2^24 batches behind the engine.
    pub fn get_min_work(&self, batch_index: u64) -> BatchWork {
        let [book_change_count, trade_count, other_work] = self.0.each_ref().map(|counter| {
            let value = counter.load(Relaxed) ^ batch_index << Self::VALUE_BITS;
            if value <= Self::MAX_VALUE { value } else { 0 }
        });
        BatchWork { book_change_count, trade_count, other_work }
    }
}

#[derive(Default)]
pub(crate) struct WorkMeter {
    batch_count: u64,
    work: BatchWork,
    by_account: BTreeMap<AccountId, AccountWork>,
    progress: Arc<WorkProgress>,
    published_total: WorkUnits,
    last_batch: BatchWork,
}

impl WorkMeter {
    pub fn total(&self) -> WorkUnits {
        self.work.total()
    }

    pub fn last_batch(&self) -> BatchWork {
        self.last_batch
    }

    pub fn batch_count(&self) -> u64 {
        self.batch_count
    }

    pub fn progress(&self) -> &Arc<WorkProgress> {
        &self.progress
    }

    #[inline]
    pub fn add_work(&mut self, work: WorkUnits) {
        self.work.other_work += work;
        self.update_progress();
    }

    #[inline]
    pub fn add_book_change(&mut self, is_trade: bool) {
        self.work.trade_count += u64::from(is_trade);
        self.work.book_change_count += 1;
        self.update_progress();
    }

    #[inline]
    fn update_progress(&mut self) {
        if self.total() - self.published_total >= PROGRESS_INTERVAL {
            self.published_total = self.total();
            self.progress.publish_work(self.batch_count, self.work);
        }
    }

    #[inline]
    pub fn attribute_work(&mut self, account: AccountId, work: WorkUnits) {
        if work >= MIN_ATTRIBUTED_WORK {
            self.by_account.entry(account).or_default().total += work;
        }
    }

    pub fn record_rejected_scan(&mut self, account: AccountId, work: WorkUnits) {
        self.by_account.entry(account).or_default().rejected_scans += work;
    }

    pub fn finish_batch(&mut self) -> BTreeMap<AccountId, AccountWork> {
        // A stale value would otherwise match the batch index again after 2^24 small batches.
        if self.last_batch.total() >= PROGRESS_INTERVAL && self.published_total == 0 {
            self.progress.publish_work(self.batch_count, BatchWork::default());
        }
        self.last_batch = std::mem::take(&mut self.work);
        (self.batch_count, self.published_total) = (self.batch_count + 1, 0);
        std::mem::take(&mut self.by_account)
    }
}
