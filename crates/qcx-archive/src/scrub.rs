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
const BYTES_PER_SECOND: u64 = 256 << 10;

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

impl ArchiveScrub {
    /// It starts at an arbitrary height, because a node may restart more often than a pass ends.
    pub fn new(catalog: &Catalog) -> Self {
        let last_file = catalog.get_last_name().and_then(|name| FileName::parse(&name));
        let end_height = last_file.and_then(|file| file.get_end_height()).unwrap_or(1);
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
        self.next_read_at = Instant::now() + Duration::from_secs(size / BYTES_PER_SECOND);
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
