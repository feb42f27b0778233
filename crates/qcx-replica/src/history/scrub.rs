//! Reads the local history over and over, so that damage becomes a gap while peers can still fill it.

use super::store::BatchStore;
use qcx_protocol::{Height, Timestamp};
use qcx_storage::Disk;
use qcx_storage::names::FileName;
use std::io;
use std::ops::Range;
use std::time::Duration;

/// A step ends with the record that reaches this size.
const BYTES_PER_STEP: usize = 512 << 10;
/// Bounds the reads of one step.
const MIN_CHARGED_BYTES: usize = 4096;
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(60);
/// Between two passes, the stage still has to notice what the archive has lost.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// The node is not ready until the first pass has ended, so that one runs this many times faster.
const FIRST_PASS_SPEEDUP: u32 = 16;

pub struct Scrub {
    step_interval: Duration,
    /// The heights that this pass has not read, in descending order.
    remaining: Vec<Range<Height>>,
    next_step_at: Timestamp,
    next_pass_at: Timestamp,
    pub is_archive_verified: bool,
    /// Since the start, and since the last failed read.
    pub has_finished_pass: bool,
}

impl Scrub {
    pub fn new(step_interval: Duration) -> Self {
        let (remaining, next_step_at, next_pass_at, is_archive_verified) = Default::default();
        Self {
            step_interval,
            remaining,
            next_step_at,
            next_pass_at,
            is_archive_verified,
            has_finished_pass: false,
        }
    }

    /// Returns when to call it again.
    pub fn run_step(
        &mut self,
        store: &BatchStore,
        disk: &dyn Disk,
        now: Timestamp,
    ) -> io::Result<Timestamp> {
        if now < self.next_step_at {
            return Ok(self.next_step_at);
        }
        let changes = disk.take_segment_changes();
        self.is_archive_verified = changes.is_some();
        for change in changes.iter().flatten() {
            store.records.catalog().lock().apply_change(change)?;
        }
        let result = self.read_records(store, disk, now);
        if let Err(error) = &result {
            tracing::warn!(%error, "the scrub cannot read local history");
        }
        let is_idle = result.is_err() || (self.remaining.is_empty() && self.is_archive_verified);
        self.has_finished_pass =
            result.is_ok() && (self.has_finished_pass || self.remaining.is_empty());
        let speedup = if self.has_finished_pass { 1 } else { FIRST_PASS_SPEEDUP };
        self.next_step_at =
            now + if is_idle { IDLE_INTERVAL } else { self.step_interval / speedup };
        Ok(self.next_step_at)
    }

    /// The heights of a failed read stay in the pass, after all others.
    fn read_records(
        &mut self,
        store: &BatchStore,
        disk: &dyn Disk,
        now: Timestamp,
    ) -> io::Result<()> {
        if self.remaining.is_empty() && now >= self.next_pass_at {
            self.remaining = list_local_heights(store, disk)?;
            self.next_pass_at = now + MIN_PASS_INTERVAL;
        }
        let mut byte_count = 0;
        while byte_count < BYTES_PER_STEP
            && let Some(heights) = self.remaining.last_mut()
        {
            let Some(height) = heights.next() else {
                self.remaining.pop();
                continue;
            };
            match store.records.read_record(height) {
                Ok(record) => {
                    byte_count += record.map_or(0, |record| record.len()).max(MIN_CHARGED_BYTES)
                }
                // The segment has moved to the archive.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => _ = self.remaining.pop(),
                Err(error) => {
                    heights.start = height;
                    self.remaining.rotate_right(1);
                    return Err(io::Error::other(format!("height {height}: {error}")));
                }
            }
        }
        Ok(())
    }
}

fn list_local_heights(store: &BatchStore, disk: &dyn Disk) -> io::Result<Vec<Range<Height>>> {
    let names = disk.list_local_files()?;
    let sealed = names.iter().filter_map(|name| match FileName::parse(name)? {
        FileName::SealedSegment { heights } => Some(heights),
        _ => None,
    });
    Ok(sealed.chain(store.records.list_open_heights()).rev().collect())
}
