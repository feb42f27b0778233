//! Merges adjacent runs into one, or their entries of one partition, in steps of bounded size.

use super::run::{self, Entry, Run, RunWriter};
use super::summary::RunSummary;
use crate::disk::Disk;
use crate::names::Partition;
use std::io;
use std::ops::Range;

pub const TEMPORARY_NAME: &str = "index-merge.tmp";
pub const INPUT_COUNT: usize = 16;
/// The output is at least this many times larger than any input, which bounds write amplification.
const MIN_GROWTH_FACTOR: u64 = 8;
/// A step takes at most this many pages from each input.
const PAGES_PER_STEP: u64 = 8;
const ENTRIES_PER_STEP: usize = PAGES_PER_STEP as usize * run::ENTRIES_PER_PAGE;
/// The inputs of a partition are mostly in the archive, where each read takes a round trip.
const PAGES_PER_PARTITION_READ: u64 = 64;

/// Returns the cheapest sequence of runs that is due for merging. `runs` is ordered by height.
pub fn select_inputs(runs: &[Run], final_run_page_count: u64) -> Option<&[Run]> {
    let candidates = runs.windows(INPUT_COUNT).filter(|inputs| {
        let max_page_count =
            (count_pages(inputs) / MIN_GROWTH_FACTOR).min(final_run_page_count - 1);
        inputs.iter().all(|run| run.page_count <= max_page_count)
            && inputs.windows(2).all(|pair| pair[0].heights.end == pair[1].heights.start)
    });
    candidates.min_by_key(|inputs| count_pages(inputs))
}

pub fn count_pages(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.page_count).sum()
}

struct MergeInput {
    run: Run,
    /// `None` until the output's first fingerprint has been found.
    unread_pages: Option<Range<u64>>,
    entries: Vec<Entry>,
}

impl MergeInput {
    fn has_unread_pages(&self) -> bool {
        self.unread_pages.as_ref().is_none_or(|pages| !pages.is_empty())
    }

    /// Buffers `ENTRIES_PER_STEP` entries of `output`, or all that are left. The file is opened each time,
    /// so that it can move to the archive meanwhile.
    fn refill_entries(&mut self, disk: &dyn Disk, output: &Run) -> io::Result<()> {
        let fingerprints = run::list_fingerprints(output.partition);
        let page_count =
            if output.is_partition() { PAGES_PER_PARTITION_READ } else { PAGES_PER_STEP };
        while self.entries.len() < ENTRIES_PER_STEP && self.has_unread_pages() {
            let file = self.run.open_file(disk)?;
            let pages = match &mut self.unread_pages {
                Some(pages) => pages,
                None => self.unread_pages.insert(
                    self.run.find_first_page(&*file, fingerprints.start)?..self.run.page_count,
                ),
            };
            let end = pages.end.min(pages.start + page_count);
            let entries = self.run.read_pages(&*file, pages.start..end)?;
            let is_last = entries.last().is_some_and(|last| last.fingerprint() >= fingerprints.end);
            pages.start = if is_last { pages.end } else { end };
            self.entries.extend(entries.into_iter().filter(|entry| {
                fingerprints.contains(&entry.fingerprint())
                    && output.heights.contains(&entry.height())
            }));
        }
        Ok(())
    }
}

pub struct Merge {
    inputs: Vec<MergeInput>,
    output: RunWriter,
    merged_entries: Vec<Entry>,
}

impl Merge {
    pub fn new(disk: &dyn Disk, runs: &[Run], max_summary_bytes: usize) -> io::Result<Self> {
        let inputs = (runs.iter().cloned()).map(|run| MergeInput {
            unread_pages: Some(0..run.page_count),
            run,
            entries: Vec::new(),
        });
        let heights = runs[0].heights.start..runs[INPUT_COUNT - 1].heights.end;
        let entry_count = count_pages(runs) as usize * run::ENTRIES_PER_PAGE;
        let summary = RunSummary::new(entry_count, max_summary_bytes);
        let output = RunWriter::create(disk, TEMPORARY_NAME, heights, Partition::WHOLE, summary)?;
        Ok(Self { inputs: inputs.collect(), output, merged_entries: Vec::new() })
    }

    /// Each of `files` has all fingerprints of the partition of `output`.
    pub fn for_partition(files: Vec<Run>, output: RunWriter) -> Self {
        let inputs = files.into_iter().map(|run| MergeInput {
            run,
            unread_pages: None,
            entries: Vec::new(),
        });
        Self { inputs: inputs.collect(), output, merged_entries: Vec::new() }
    }

    /// Reads the input of the next step. An error names the run that caused it. Every input is
    /// tried, so that the fetches from an archive overlap.
    pub fn read_step(&mut self, disk: &dyn Disk) -> Result<(), (Run, io::Error)> {
        let errors = self.inputs.iter_mut().filter_map(|input| {
            let error = input.refill_entries(disk, &self.output.run).err()?;
            Some((input.run.clone(), error))
        });
        errors
            .min_by_key(|(_, error)| error.kind() == io::ErrorKind::WouldBlock)
            .map_or(Ok(()), Err)
    }

    /// Writes buffered entries that precede all others. Returns whether all are written.
    pub fn write_step(&mut self) -> io::Result<bool> {
        // An input with unread pages has buffered at least `ENTRIES_PER_STEP`.
        let limit = self
            .inputs
            .iter()
            .filter_map(|input| input.entries.get(ENTRIES_PER_STEP - 1).copied())
            .min();
        self.merged_entries.clear();
        for MergeInput { entries, .. } in &mut self.inputs {
            let count = entries.partition_point(|&entry| limit.is_none_or(|limit| entry <= limit));
            self.merged_entries.extend(entries.drain(..count));
        }
        // The stable sort detects the sorted inputs and only merges them.
        self.merged_entries.sort();
        self.output.append_entries(&self.merged_entries)?;
        Ok(limit.is_none())
    }

    pub fn into_output(self) -> RunWriter {
        self.output
    }
}
