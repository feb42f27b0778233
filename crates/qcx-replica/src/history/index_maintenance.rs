//! Paces the merging of index files, and the indexing of stored batches that the index lacks.

use super::store::{BatchStore, ignore_read_error};
use qcx_protocol::Timestamp;
use std::io;
use std::time::Duration;

/// An index merge writes 1 MiB per interval, or per this many appended bytes if that is sooner.
/// A faster merge would delay the fsyncs of the write-ahead log.
const MERGE_INTERVAL: Duration = Duration::from_millis(50);
const APPENDED_BYTES_PER_MERGE_STEP: u64 = 3 << 19;
const REINDEX_INTERVAL: Duration = Duration::from_millis(2);
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub struct IndexMaintenance {
    min_free_bytes: u64,
    next_step_at: Timestamp,
    /// The value of `BatchStore::appended_bytes` at the latest merge step.
    appended_bytes_at_merge: u64,
}

impl IndexMaintenance {
    pub fn new(min_free_bytes: u64) -> Self {
        Self { min_free_bytes, next_step_at: Timestamp::ZERO, appended_bytes_at_merge: 0 }
    }

    /// Returns when to call it again.
    pub fn run_step(
        &mut self,
        store: &mut BatchStore,
        now: Timestamp,
    ) -> io::Result<Option<Timestamp>> {
        let unindexed_heights = store.find_unindexed_heights();
        if unindexed_heights.is_none() && !store.lock_index().has_merge_work() {
            return Ok(None);
        }
        let appended_bytes = store.appended_bytes - self.appended_bytes_at_merge;
        if now >= self.next_step_at || appended_bytes >= APPENDED_BYTES_PER_MERGE_STEP {
            self.appended_bytes_at_merge = store.appended_bytes;
            store.lock_index().merge_runs(self.min_free_bytes)?;
            self.next_step_at = now + MERGE_INTERVAL;
            if let Some(heights) = unindexed_heights {
                let records = ignore_read_error(store.read_records(heights.clone()));
                store.index_records(heights.start, &records)?;
                let delay = if records.is_empty() { READ_RETRY_INTERVAL } else { REINDEX_INTERVAL };
                self.next_step_at = now + delay;
            }
        }
        Ok(Some(self.next_step_at))
    }
}
