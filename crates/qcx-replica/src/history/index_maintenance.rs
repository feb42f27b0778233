//! Paces the writing of index files, and the indexing of stored batches that the index lacks.

use super::store::{BatchStore, ignore_read_error};
use qcx_protocol::Timestamp;
use std::io;
use std::time::Duration;

/// The index writes one step per interval, or per this many appended bytes if that is sooner.
/// Faster writes would delay the fsyncs of the write-ahead log.
const WRITE_INTERVAL: Duration = Duration::from_millis(25);
const APPENDED_BYTES_PER_STEP: u64 = 3 << 18;
const REINDEX_INTERVAL: Duration = Duration::from_millis(2);
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub struct IndexMaintenance {
    min_free_bytes: u64,
    next_step_at: Timestamp,
    /// The value of `BatchStore::appended_bytes` at the latest step.
    appended_bytes_at_step: u64,
}

impl IndexMaintenance {
    pub fn new(min_free_bytes: u64) -> Self {
        Self { min_free_bytes, next_step_at: Timestamp::ZERO, appended_bytes_at_step: 0 }
    }

    /// Returns when to call it again.
    pub fn run_step(
        &mut self,
        store: &mut BatchStore,
        now: Timestamp,
    ) -> io::Result<Option<Timestamp>> {
        let unindexed_heights = store.find_unindexed_heights();
        if unindexed_heights.is_none() && !store.index.has_pending_writes() {
            return Ok(None);
        }
        let appended_bytes = store.appended_bytes - self.appended_bytes_at_step;
        if now >= self.next_step_at || appended_bytes >= APPENDED_BYTES_PER_STEP {
            self.appended_bytes_at_step = store.appended_bytes;
            store.index.write_step(self.min_free_bytes)?;
            self.next_step_at = now + WRITE_INTERVAL;
            if let Some(heights) = unindexed_heights {
                let records = ignore_read_error(store.history.read_records(heights.clone()));
                store.index_records(heights.start, &records)?;
                let delay = if records.is_empty() { READ_RETRY_INTERVAL } else { REINDEX_INTERVAL };
                self.next_step_at = now + delay;
            }
        }
        Ok(Some(self.next_step_at))
    }
}
