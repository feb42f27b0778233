//! Partitions: a second copy of old index entries, arranged so that a search reads few files.
//!
//! A *set* holds the entries of 32 adjacent final runs, or of 32 adjacent sets of the level below.
//! It is divided by fingerprint into files of bounded size, so a search reads one file of it. Every
//! file is optional: without it, a search reads the lower level, and the file is written again.

use super::run::Run;
use crate::names::Partition;
use std::collections::BTreeMap;
use std::ops::Range;

/// Each level stores all entries once more, and leaves a search up to this many files less one.
pub const FAN_IN: usize = 32;
/// A partition has at most about this many times the pages of the smallest final run.
const MAX_SIZE_FACTOR: u64 = 8;

/// The heights and the partition of a file that is not written yet.
pub type PlannedFile = (Range<u64>, Partition);

struct PartitionSet {
    end_height: u64,
    bit_count: u32,
    /// By `Partition::index`.
    page_counts: BTreeMap<u64, u64>,
}

/// A run or a set, as an input of the next level.
pub struct Unit {
    pub heights: Range<u64>,
    /// `None` for a run that is not final, and 0 for one that is.
    pub level: Option<u32>,
    pub page_count: u64,
}

#[derive(Default)]
pub struct PartitionCatalog {
    /// By level and first height.
    sets: BTreeMap<(u32, u64), PartitionSet>,
}

impl PartitionCatalog {
    /// Ignores a file of a second set with the same level and first height, which an archive can
    /// hold after a disk replacement.
    pub fn insert_file(&mut self, Run { heights, page_count, partition }: Run) {
        let Partition { level, bit_count, index } = partition;
        let new_set =
            PartitionSet { end_height: heights.end, bit_count, page_counts: BTreeMap::new() };
        let set = self.sets.entry((level, heights.start)).or_insert(new_set);
        if (set.end_height, set.bit_count) == (heights.end, bit_count) {
            set.page_counts.insert(index, page_count);
        }
    }

    /// Returns whether `file` was known.
    pub fn remove_file(&mut self, file: &Run) -> bool {
        let set = self.sets.get_mut(&(file.partition.level, file.heights.start));
        set.is_some_and(|set| set.page_counts.remove(&file.partition.index).is_some())
    }

    /// Returns the level and heights of each set that covers `height`, from the highest level down.
    fn iter_sets(&self, height: u64) -> impl Iterator<Item = (u32, Range<u64>, &PartitionSet)> {
        let top_level = self.sets.last_key_value().map_or(0, |(&(level, _), _)| level);
        (1..=top_level).rev().filter_map(move |level| {
            let (&(_, start), set) = self.sets.range((level, 0)..=(level, height)).next_back()?;
            (height < set.end_height).then_some((level, start..set.end_height, set))
        })
    }

    /// Returns the file of the highest level that covers `height` and all fingerprints of `target`.
    pub fn find_file(&self, height: u64, target: Partition) -> Option<Run> {
        self.iter_sets(height).find_map(|(level, heights, set)| {
            let index = target.index >> target.bit_count.checked_sub(set.bit_count)?;
            let partition = Partition { level, bit_count: set.bit_count, index };
            Some(Run { heights, page_count: *set.page_counts.get(&index)?, partition })
        })
    }

    /// Returns the rest of the highest set that covers `height`, and a file that this set lacks.
    pub fn find_unit(&self, height: u64) -> Option<(Unit, Option<PlannedFile>)> {
        let (level, heights, set) = self.iter_sets(height).next()?;
        let (bit_count, page_count) = (set.bit_count, set.page_counts.values().sum());
        let missing_index = (0..1 << bit_count).find(|index| !set.page_counts.contains_key(index));
        let unit = Unit { heights: height..heights.end, level: Some(level), page_count };
        Some((unit, missing_index.map(|index| (heights, Partition { level, bit_count, index }))))
    }
}

/// Returns the first file of a new set. `units` is ordered by height. A set also takes the units of
/// lower levels between its `FAN_IN` inputs, such as the short runs at the ends of a backfill.
pub fn plan_set(units: &[Unit], final_run_page_count: u64) -> Option<PlannedFile> {
    let top_level = units.iter().filter_map(|unit| unit.level).max()?;
    (0..=top_level).find_map(|level| {
        let sequences = units.chunk_by(|left, right| left.heights.end == right.heights.start);
        let mut sequences =
            sequences.flat_map(|units| units.split(|unit| unit.level > Some(level)));
        let inputs = sequences.find_map(|units| {
            let mut indexes = (0..units.len()).filter(|&index| units[index].level == Some(level));
            Some(&units[..=indexes.nth(FAN_IN - 1)?])
        })?;
        let page_count: u64 = inputs.iter().map(|unit| unit.page_count).sum();
        let file_count = page_count.div_ceil(MAX_SIZE_FACTOR * final_run_page_count);
        let partition = Partition {
            level: level + 1,
            bit_count: file_count.next_power_of_two().ilog2(),
            index: 0,
        };
        Some((inputs.first()?.heights.start..inputs.last()?.heights.end, partition))
    })
}
