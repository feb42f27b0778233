//! Reads the local history over and over, so that damage becomes a gap while peers can still fill it.
//!
//! The marker `<seconds>.verified` says that the replica had no gap at that Unix time. The first pass
//! after a start, for which readiness waits, omits the segments that have not changed since.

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
const MARKER_SUFFIX: &str = ".verified";
/// The marker is renewed after this much new history, and at most once per `MIN_PASS_INTERVAL`.
const MARKER_RENEWAL_BYTES: u64 = 32 << 20;

pub struct Scrub {
    step_interval: Duration,
    /// The heights that this pass has not read, in descending order.
    remaining: Vec<Range<Height>>,
    next_step_at: Timestamp,
    next_pass_at: Timestamp,
    pub is_archive_verified: bool,
    /// Since the start, and since the last failed read.
    pub has_finished_pass: bool,
    /// The end height of the segment that the first pass has last selected.
    started_segment_end: Option<Height>,
    /// Of the stored marker.
    verified_time: Option<u64>,
    /// The time and the `BatchStore::appended_bytes` from which the marker is due.
    next_renewal: (Timestamp, u64),
}

impl Scrub {
    pub fn open(step_interval: Duration, disk: &dyn Disk) -> io::Result<Self> {
        let names = disk.list_local_files()?;
        let mut times =
            names.iter().filter_map(|name| name.strip_suffix(MARKER_SUFFIX)?.parse().ok());
        let verified_time = times.next();
        // A copy of the directory can have collected several.
        times.try_for_each(|time| disk.remove_file(&format_marker(time)))?;
        let (remaining, next_step_at, next_pass_at, is_archive_verified) = Default::default();
        Ok(Self {
            step_interval,
            remaining,
            next_step_at,
            next_pass_at,
            is_archive_verified,
            has_finished_pass: false,
            started_segment_end: None,
            verified_time,
            next_renewal: Default::default(),
        })
    }

    /// A restart forgets a gap, so the marker must not outlive one.
    pub fn update_marker(
        &mut self,
        has_gap: bool,
        appended_bytes: u64,
        disk: &dyn Disk,
        now: Timestamp,
    ) -> io::Result<()> {
        let (renewal_time, renewal_bytes) = self.next_renewal;
        if has_gap {
            self.remove_marker(disk)?;
        } else if self.has_finished_pass && now >= renewal_time && appended_bytes >= renewal_bytes {
            self.remove_marker(disk)?;
            // File times come from a coarser clock.
            let time = convert_to_seconds(now).saturating_sub(1);
            match disk.open_writer(&format_marker(time)) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                result => self.verified_time = result.map(|_| Some(time))?,
            }
            self.next_renewal = (now + MIN_PASS_INTERVAL, appended_bytes + MARKER_RENEWAL_BYTES);
        }
        Ok(())
    }

    fn remove_marker(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.next_renewal.1 = 0;
        self.verified_time.take().map_or(Ok(()), |time| disk.remove_file(&format_marker(time)))
    }

    fn is_unchanged(&self, heights: Range<Height>, disk: &dyn Disk, now: Timestamp) -> bool {
        let time = self.verified_time.filter(|&time| time <= convert_to_seconds(now));
        time.is_some_and(|verified_time| {
            let file = disk.open_reader(&FileName::SealedSegment { heights }.to_string());
            file.ok()
                .and_then(|file| file.get_change_time())
                .is_some_and(|time| time < verified_time)
        })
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
            self.remove_marker(disk)?;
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
            if self.has_finished_pass {
                // A node that restarts more often than a pass ends still reads every segment in time.
                let count = convert_to_seconds(now) as usize % self.remaining.len().max(1);
                self.remaining.rotate_left(count);
            }
        }
        let mut byte_count = 0;
        while byte_count < BYTES_PER_STEP
            && let Some(heights) = self.remaining.last().cloned()
        {
            if !self.has_finished_pass
                && self.started_segment_end.replace(heights.end) != Some(heights.end)
                && self.is_unchanged(heights, disk, now)
            {
                self.remaining.pop();
                byte_count += MIN_CHARGED_BYTES;
                continue;
            }
            let heights = self.remaining.last_mut().expect("the loop condition has found it");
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

fn format_marker(time: u64) -> String {
    format!("{time}{MARKER_SUFFIX}")
}

fn convert_to_seconds(time: Timestamp) -> u64 {
    (time - Timestamp::ZERO).as_secs()
}

fn list_local_heights(store: &BatchStore, disk: &dyn Disk) -> io::Result<Vec<Range<Height>>> {
    let names = disk.list_local_files()?;
    let sealed = names.iter().filter_map(|name| match FileName::parse(name)? {
        FileName::SealedSegment { heights } => Some(heights),
        _ => None,
    });
    Ok(sealed.chain(store.records.list_open_heights()).rev().collect())
}
