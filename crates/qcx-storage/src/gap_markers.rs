//! Empty files that name the missing heights that no peer has either. A backup does not wait for them.

use crate::Disk;
use std::io;
use std::ops::Range;

fn format_marker_name(Range { start, end }: &Range<u64>) -> String {
    format!("{start:014}-{end:014}.gap")
}

pub fn list_marked_gaps(disk: &dyn Disk) -> io::Result<Vec<Range<u64>>> {
    let gaps = disk.list_local_files()?.into_iter().filter_map(|name| {
        let (start, end) = name.strip_suffix(".gap")?.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?).filter(|gap| !gap.is_empty())
    });
    Ok(gaps.collect())
}

pub struct GapMarkers {
    marked_gaps: Vec<Range<u64>>,
    was_exhausted: bool,
}

impl GapMarkers {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        Ok(Self { marked_gaps: list_marked_gaps(disk)?, was_exhausted: false })
    }

    /// Marks `gaps` when `is_exhausted` becomes true, because no peer has answered for a later gap.
    /// Removes the marker of a gap that has changed.
    pub fn update_markers(
        &mut self,
        disk: &dyn Disk,
        gaps: &[Range<u64>],
        is_exhausted: bool,
    ) -> io::Result<()> {
        for gap in self.marked_gaps.extract_if(.., |gap| !gaps.contains(gap)) {
            disk.remove_file(&format_marker_name(&gap))?;
        }
        if !std::mem::replace(&mut self.was_exhausted, is_exhausted) && is_exhausted {
            gaps.iter().try_for_each(|gap| disk.open_writer(&format_marker_name(gap)).map(drop))?;
            self.marked_gaps = gaps.to_vec();
        }
        Ok(())
    }
}
