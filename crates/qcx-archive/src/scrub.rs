//! Finds lost and damaged archived segments while peers can still replace them.

use crate::ObjectDirectory;
use crate::catalog::Catalog;
use qcx_storage::Disk;
use qcx_storage::names::FileName;
use qcx_storage::verification::verify_file;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// For each group. An object store may charge for each byte.
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;
/// A larger archive is read faster, so that no pass takes longer.
const MAX_PASS_DURATION: Duration = Duration::from_secs(30 * 24 * 3600);

pub struct ArchiveScrub {
    /// The heights from which the next existence check and the next read select their segments.
    check_height: u64,
    read_height: u64,
    next_read_at: Instant,
}

/// Returns the segment from `next_height` on, or else the first one, and advances `next_height`.
fn select_segment(catalog: &Catalog, next_height: &mut u64) -> Option<(Range<u64>, u64)> {
    let (heights, size) = catalog.find_segment(*next_height).or_else(|| catalog.find_segment(0))?;
    *next_height = heights.start + 1;
    Some((heights, size))
}

fn get_end_height(catalog: &Catalog) -> u64 {
    let last_file = catalog.get_last_name().and_then(|name| FileName::parse(&name));
    last_file.and_then(|file| file.get_end_height()).unwrap_or(1)
}

/// Returns the time until the next read, after a segment of `size` bytes that has `height_count` of
/// the archive's `total_height_count` heights.
fn compute_read_interval(size: u64, height_count: u64, total_height_count: u64) -> Duration {
    let share = height_count as f64 / total_height_count.max(height_count) as f64;
    Duration::from_secs(size / MIN_BYTES_PER_SECOND).min(MAX_PASS_DURATION.mul_f64(share))
}

impl ArchiveScrub {
    /// It starts at an arbitrary height, because a node may restart more often than a pass ends.
    pub fn new(catalog: &Catalog) -> Self {
        let end_height = get_end_height(catalog);
        let height = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64 % end_height;
        Self { check_height: height, read_height: height, next_read_at: Instant::now() }
    }

    /// Requests one segment, which costs less than a listing, and records whether the archive answers.
    pub fn has_lost_segment(&mut self, catalog: &Catalog, archive: &ObjectDirectory) -> bool {
        let result =
            select_segment(catalog, &mut self.check_height).map_or(Ok(false), |(heights, size)| {
                let name = FileName::SealedSegment { heights }.to_string();
                archive.find_file_size(&name).map(|actual| actual != Some(size))
            });
        catalog.is_unreachable.store(result.is_err(), Ordering::Relaxed);
        result.unwrap_or(false)
    }

    /// Verifies one segment if its read is due. Returns it if it is damaged and a local file can replace it.
    pub fn read_segment(
        &mut self,
        catalog: &Catalog,
        archive: &ObjectDirectory,
        local: &dyn Disk,
    ) -> io::Result<Option<FileName>> {
        if Instant::now() < self.next_read_at {
            return Ok(None);
        }
        let Some((heights, size)) = select_segment(catalog, &mut self.read_height) else {
            return Ok(None);
        };
        let first_height = catalog.find_segment(0).map_or(0, |(heights, _)| heights.start);
        let total_height_count = get_end_height(catalog).saturating_sub(first_height);
        let interval = compute_read_interval(size, heights.end - heights.start, total_height_count);
        self.next_read_at = Instant::now() + interval;
        let file = FileName::SealedSegment { heights: heights.clone() };
        let name = file.to_string();
        let verification = verify_file(&file, Arc::new(archive.open_reader(&name, size)))?;
        // Only a listing shows whether an absent file is lost.
        if verification.is_intact || archive.find_file_size(&name)? != Some(size) {
            return Ok(None);
        }
        tracing::warn!(name, "an archived segment is damaged");
        if local.open_reader(&name).is_ok() {
            return Ok(Some(file));
        }
        let gaps = verification.intact_heights.gaps(&heights);
        gaps.for_each(|gap| catalog.report_damage(heights.clone(), gap));
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_over_a_large_archive_takes_a_bounded_time() {
        let compute_pass_duration = |segment_count: u32| {
            compute_read_interval(256 << 20, 1000, 1000 * u64::from(segment_count)) * segment_count
        };
        assert_eq!(compute_pass_duration(4), Duration::from_secs(4096));
        // 1 TiB and 64 TiB.
        for segment_count in [1 << 12, 1 << 18] {
            let duration = compute_pass_duration(segment_count);
            assert!(duration.abs_diff(MAX_PASS_DURATION) < Duration::from_secs(1), "{duration:?}");
        }
    }
}
