//! The memtables and runs of an index, which the writing thread shares with the searching ones.

use super::memtable::Memtable;
use super::partitions::{self, PartitionCatalog, PlannedFile, Unit};
use super::run::{self, Entry, Run};
use super::summary::RunSummary;
use crate::disk::FileReader;
use crate::listing::{ListingKind, UnreadListings};
use crate::names::Partition;
use crate::open_files::OpenFiles;
use crate::{Disk, is_data_loss};
use parking_lot::Mutex;
use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// While a search waits for one archived file, it also starts on this many earlier ones. That
/// covers four levels, or a million final runs.
const MAX_SPECULATIVE_FILE_COUNT: usize = 4 * partitions::FAN_IN;

/// The order in which a search visits heights.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Ascending,
    Descending,
}

#[derive(Debug, PartialEq, Eq)]
pub struct SearchResult {
    /// The first height in the search's direction that it has not covered.
    pub next_height: u64,
    /// Every searched height that holds the key and, rarely, one that does not.
    pub candidates: Vec<u64>,
}

enum KeySearch {
    NotIndexed,
    Finished { heights: Range<u64>, candidates: Vec<u64> },
    InRun { run: Run, file: Arc<dyn FileReader>, first_page: Option<u64> },
}

impl Direction {
    fn get_next_height(self, searched_heights: &Range<u64>) -> u64 {
        match self {
            Self::Ascending => searched_heights.end,
            Self::Descending => searched_heights.start - 1,
        }
    }
}

/// Searches on any thread. It holds no lock while it reads a page.
pub struct IndexReader(pub(super) Arc<Mutex<IndexCatalog>>);

impl IndexReader {
    /// Searches the memtable or run that covers `height`, and then the adjacent ones, until it has
    /// a candidate or has read a file. Heights start at 1. Returns `None` if `height` is not
    /// indexed, which includes a run that this call finds damaged. Any error but `WouldBlock` is
    /// that of the file that covers `height`, so the caller can tell whether that file is pruned.
    pub fn search_key(
        &self,
        key_hash: u64,
        height: u64,
        direction: Direction,
    ) -> io::Result<Option<SearchResult>> {
        let mut result = SearchResult { next_height: height, candidates: Vec::new() };
        match self.advance_search(run::compute_fingerprint(key_hash), direction, &mut result) {
            Err(error)
                if result.next_height == height || error.kind() == io::ErrorKind::WouldBlock =>
            {
                Err(error)
            }
            _ => Ok((result.next_height != height).then_some(result)),
        }
    }

    fn advance_search(
        &self,
        fingerprint: u64,
        direction: Direction,
        result: &mut SearchResult,
    ) -> io::Result<()> {
        let mut catalog = self.0.lock();
        while result.candidates.is_empty() {
            match catalog.start_search(fingerprint, result.next_height)? {
                KeySearch::NotIndexed => break,
                KeySearch::Finished { heights, candidates } => {
                    let next_height = direction.get_next_height(&heights);
                    *result = SearchResult { next_height, candidates };
                }
                KeySearch::InRun { run, file, first_page } => {
                    drop(catalog);
                    let next_height = direction.get_next_height(&run.heights);
                    match run.find_heights(&*file, fingerprint, first_page) {
                        Ok(candidates) => *result = SearchResult { next_height, candidates },
                        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                            if direction == Direction::Descending {
                                self.prefetch_pages(fingerprint, next_height);
                            }
                            return Err(error);
                        }
                        Err(error) => {
                            let is_partition = run.is_partition();
                            catalog = self.0.lock();
                            catalog.handle_search_error(run, error)?;
                            // The level below has the same entries.
                            if is_partition {
                                continue;
                            }
                        }
                    }
                    break;
                }
            }
        }
        Ok(())
    }

    /// Advances the searches of the archived files from `height` down by one read each. The result
    /// of each is in the archive's cache when `search_key` reaches its file.
    fn prefetch_pages(&self, fingerprint: u64, mut height: u64) {
        for _ in 0..MAX_SPECULATIVE_FILE_COUNT {
            let mut catalog = self.0.lock();
            let Ok(Some(run)) = catalog.find_file(height, run::select_partition(fingerprint))
            else {
                return;
            };
            let file = catalog.disk.open_speculative_reader(&run.to_file_name());
            drop(catalog);
            let error = file.and_then(|file| run.find_heights(&*file, fingerprint, None).err());
            if error.is_some_and(|error| error.kind() != io::ErrorKind::WouldBlock) {
                return;
            }
            height = Direction::Descending.get_next_height(&run.heights);
        }
    }

    /// Returns 0 if there is none.
    pub fn find_indexed_height_below(&self, height: u64) -> u64 {
        let catalog = self.0.lock();
        let lower_range = catalog.indexed_heights.overlapping(0..height).next_back();
        lower_range.map_or(0, |heights| heights.end.min(height) - 1)
    }
}

pub struct IndexCatalog {
    disk: Arc<dyn Disk>,
    pub indexed_heights: RangeSet<u64>,
    /// Least recently written first.
    pub memtables: Vec<Memtable>,
    /// Ordered by height. No run contains another.
    pub runs: Vec<Run>,
    pub partitions: PartitionCatalog,
    /// By the first and the end height of their runs.
    summaries: BTreeMap<(u64, u64), RunSummary>,
    unread_listings: UnreadListings,
    open_runs: OpenFiles<Arc<dyn FileReader>>,
    /// No longer in `runs`, and not deleted yet.
    pub damaged_runs: Vec<Run>,
    /// The files below this height may be offline, so no partition is made from them.
    pub retention_height: u64,
}

fn get_summary_key(run: &Run) -> (u64, u64) {
    (run.heights.start, run.heights.end)
}

impl IndexCatalog {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let unread_listings = UnreadListings::new(&*disk, ListingKind::IndexRuns);
        Self {
            disk,
            indexed_heights: unread_listings.iter_heights().collect(),
            unread_listings,
            memtables: Vec::new(),
            runs: Vec::new(),
            partitions: PartitionCatalog::default(),
            summaries: BTreeMap::new(),
            open_runs: OpenFiles::new(),
            damaged_runs: Vec::new(),
            retention_height: 1,
        }
    }

    /// Returns the weight of the memtable that has `height`, which is now the last one.
    pub fn insert_keys(&mut self, height: u64, key_hashes: &[u64]) -> usize {
        let is_predecessor = |table: &mut Memtable| table.heights.end == height && !table.is_closed;
        let predecessor = self.memtables.extract_if(.., is_predecessor).next();
        let table = self.memtables.push_mut(predecessor.unwrap_or_else(|| Memtable::new(height)));
        table.append_height(key_hashes);
        self.indexed_heights.insert(height..height + 1);
        table.weight
    }

    pub fn copy_bucket(&self, height: u64, bucket_index: usize) -> Vec<Entry> {
        let table =
            self.find_memtable(height).expect("only the end of its flush removes a memtable");
        table.buckets[bucket_index].clone()
    }

    fn find_memtable(&self, height: u64) -> Option<&Memtable> {
        self.memtables.iter().find(|table| table.heights.contains(&height))
    }

    /// Replaces the memtable of the same heights. Returns the runs that another run now contains.
    pub fn add_run(&mut self, run: Run, summary: Option<RunSummary>) -> Vec<Run> {
        let Range { start, end } = run.heights;
        self.indexed_heights.insert(start..end);
        self.memtables.retain(|table| table.heights != run.heights);
        let successor = self.runs.get(self.runs.partition_point(|other| other.heights.end < end));
        if let Some(container) = successor.filter(|other| other.heights.start <= start) {
            return Vec::from_iter((*container != run).then_some(run));
        }
        let first_index = self.runs.partition_point(|other| other.heights.start < start);
        let end_index = self.runs.partition_point(|other| other.heights.end <= end);
        let contained_runs = Vec::from_iter(self.runs.splice(first_index..end_index, [run]));
        contained_runs.iter().for_each(|run| self.release_run(run));
        self.summaries.extend(summary.map(|summary| ((start, end), summary)));
        contained_runs
    }

    /// Drops the summaries of the lowest heights.
    pub fn limit_summaries(&mut self, max_bytes: usize) {
        while self.summaries.values().map(RunSummary::count_bytes).sum::<usize>() > max_bytes {
            self.summaries.pop_first();
        }
    }

    pub fn close_files(&mut self) {
        self.open_runs.close_all();
    }

    fn release_run(&mut self, run: &Run) {
        self.close_files();
        self.summaries.remove(&get_summary_key(run));
    }

    /// Returns the widest file that has the entries of `height` for all fingerprints of `target`.
    fn find_file(&mut self, height: u64, target: Partition) -> io::Result<Option<Run>> {
        if let Some(file) = self.partitions.find_file(height, target) {
            return Ok(Some(file));
        }
        self.load_listing(height)?;
        let run = self.runs.get(self.runs.partition_point(|run| run.heights.end <= height));
        Ok(run.filter(|run| run.heights.contains(&height)).cloned())
    }

    /// Returns the next file to write, and its inputs.
    pub fn plan_partition(
        &mut self,
        final_run_page_count: u64,
    ) -> io::Result<Option<(PlannedFile, Vec<Run>)>> {
        let (mut units, mut missing_files, mut height) =
            (Vec::new(), Vec::new(), self.retention_height);
        while let Some(heights) = self.indexed_heights.overlapping(height..u64::MAX).next().cloned()
        {
            height = height.max(heights.start);
            let unit = if let Some((unit, missing_file)) = self.partitions.find_unit(height) {
                missing_files.extend(
                    missing_file.filter(|(heights, _)| heights.start >= self.retention_height),
                );
                unit
            } else if let Some(Run { heights, page_count, .. }) =
                self.find_file(height, Partition::WHOLE)?
            {
                let level = (page_count >= final_run_page_count).then_some(0);
                Unit { heights: height..heights.end, level, page_count }
            } else {
                height = self.find_memtable(height).map_or(height + 1, |table| table.heights.end);
                continue;
            };
            height = unit.heights.end;
            units.push(unit);
        }
        // A set takes the size of its inputs from their files, so they must be complete.
        let target = missing_files
            .into_iter()
            .next()
            .or_else(|| partitions::plan_set(&units, final_run_page_count));
        let Some((heights, partition)) = target else { return Ok(None) };
        let (mut inputs, mut height) = (Vec::new(), heights.start);
        while height < heights.end {
            // The heights of a damaged run are indexed again first.
            let Some(input) = self.find_file(height, partition)? else { return Ok(None) };
            height = input.heights.end;
            inputs.push(input);
        }
        Ok(Some(((heights, partition), inputs)))
    }

    /// Searches the memtable or run that covers `height`, as far as that needs no read.
    fn start_search(&mut self, fingerprint: u64, height: u64) -> io::Result<KeySearch> {
        let run = self.find_file(height, run::select_partition(fingerprint))?;
        if let Some(table) = self.find_memtable(height) {
            let candidates = table.find_heights(fingerprint);
            return Ok(KeySearch::Finished { heights: table.heights.clone(), candidates });
        }
        let Some(run) = run else { return Ok(KeySearch::NotIndexed) };
        if run.is_partition() {
            return match run.open_file(&*self.disk) {
                Ok(file) => Ok(KeySearch::InRun { run, file: file.into(), first_page: None }),
                Err(error) => self
                    .handle_read_error(run, error)
                    .and_then(|()| self.start_search(fingerprint, height)),
            };
        }
        let summary = self.summaries.get(&get_summary_key(&run));
        let first_page = summary.and_then(|summary| summary.find_page(fingerprint));
        if summary.is_some() && first_page.is_none() {
            return Ok(KeySearch::Finished { heights: run.heights, candidates: Vec::new() });
        }
        match self.open_runs.get_or_open(&run.heights, || run.open_file(&*self.disk).map(Arc::from))
        {
            Ok(file) => Ok(KeySearch::InRun { run, file, first_page }),
            Err(error) => self.handle_read_error(run, error).map(|()| KeySearch::NotIndexed),
        }
    }

    /// A listed run that another overlaps was found damaged and rebuilt, or is known already.
    fn load_listing(&mut self, height: u64) -> io::Result<()> {
        let Some((listed_heights, files)) =
            self.unread_listings.take_listing(&*self.disk, height)?
        else {
            return Ok(());
        };
        self.indexed_heights.remove(listed_heights);
        self.indexed_heights.extend(self.runs.iter().map(|run| run.heights.clone()));
        self.indexed_heights.extend(self.memtables.iter().map(|table| table.heights.clone()));
        for file in files {
            if let Some(run) = Run::from_file_name(file)
                && !self.indexed_heights.overlaps(&run.heights)
            {
                self.add_run(run, None);
            }
        }
        Ok(())
    }

    /// Another search may have reported `run`, and its heights may be indexed again.
    pub fn handle_search_error(&mut self, run: Run, error: io::Error) -> io::Result<()> {
        if run.is_partition() || self.runs.contains(&run) {
            self.handle_read_error(run, error)
        } else {
            Err(error)
        }
    }

    /// Stops using `run` if it is damaged, and returns any other error.
    pub fn handle_read_error(&mut self, run: Run, error: io::Error) -> io::Result<()> {
        if !is_data_loss(&error) {
            return Err(error);
        }
        tracing::warn!(file = run.to_file_name(), %error, "index run is damaged; rebuilding it");
        if run.is_partition() {
            self.damaged_runs.extend(self.partitions.remove_file(&run).then_some(run));
            return Ok(());
        }
        self.release_run(&run);
        self.runs.retain(|other| *other != run);
        self.indexed_heights.remove(run.heights.clone());
        self.damaged_runs.push(run);
        Ok(())
    }
}
