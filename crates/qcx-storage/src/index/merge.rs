//! Merges adjacent runs into one, in steps of bounded size.

use super::run::{self, Entry, Run, RunWriter};
use super::summary::RunSummary;
use crate::disk::{Disk, FileReader};
use crate::names::FINAL_RUN_PAGE_COUNT;
use std::io;

pub const TEMPORARY_NAME: &str = "index-merge.tmp";
pub const INPUT_COUNT: usize = 16;
/// The output is at least this many times larger than any input, which bounds write amplification.
const MIN_GROWTH_FACTOR: u64 = 8;
const PAGES_PER_READ: u64 = 8;

/// Returns the cheapest sequence of runs that is due for merging. `runs` is ordered by height.
pub fn select_inputs(runs: &[Run]) -> Option<&[Run]> {
    let candidates = runs.windows(INPUT_COUNT).filter(|inputs| {
        let max_page_count =
            (count_pages(inputs) / MIN_GROWTH_FACTOR).min(FINAL_RUN_PAGE_COUNT - 1);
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
    file: Option<Box<dyn FileReader>>,
    next_page: u64,
    entries: Vec<Entry>,
}

impl MergeInput {
    fn has_unread_pages(&self) -> bool {
        self.next_page < self.run.page_count
    }

    fn refill_entries(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let is_buffer_full = self.entries.len() >= PAGES_PER_READ as usize * run::ENTRIES_PER_PAGE;
        if is_buffer_full || !self.has_unread_pages() {
            return Ok(());
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.run.open_file(disk)?),
        };
        let end = self.run.page_count.min(self.next_page + PAGES_PER_READ);
        self.entries.extend(self.run.read_pages(&**file, self.next_page..end)?);
        self.next_page = end;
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
            run,
            file: None,
            next_page: 0,
            entries: Vec::new(),
        });
        let heights = runs[0].heights.start..runs[INPUT_COUNT - 1].heights.end;
        let entry_count = count_pages(runs) as usize * run::ENTRIES_PER_PAGE;
        let summary = RunSummary::new(entry_count, max_summary_bytes);
        let output = RunWriter::create(disk, TEMPORARY_NAME, heights, summary)?;
        Ok(Self { inputs: inputs.collect(), output, merged_entries: Vec::new() })
    }

    /// Reads the input of the next step. An error names the run that caused it.
    pub fn read_step(&mut self, disk: &dyn Disk) -> Result<(), (Run, io::Error)> {
        (self.inputs.iter_mut()).try_for_each(|input| {
            input.refill_entries(disk).map_err(|error| (input.run.clone(), error))
        })
    }

    /// Writes the buffered entries that precede all unread ones. Returns whether all are written.
    pub fn write_step(&mut self) -> io::Result<bool> {
        let unfinished = self.inputs.iter().filter(|input| input.has_unread_pages());
        let limit = unfinished.filter_map(|input| input.entries.last().copied()).min();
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A search for an old or unused ID reads every run.
    #[test]
    #[should_panic(expected = "no runs are merged")]
    fn known_issue_index_file_count_grows_with_the_history() {
        let create_run =
            |height| Run { heights: height..height + 1, page_count: FINAL_RUN_PAGE_COUNT };
        let runs = Vec::from_iter((1..10_000).map(create_run));
        assert!(select_inputs(&runs).is_some(), "no runs are merged");
    }
}
