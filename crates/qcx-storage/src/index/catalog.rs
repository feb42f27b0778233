//! The memtables and runs of an index, which the writing thread shares with the searching ones.

use super::memtable::Memtable;
use super::run::{self, Entry, Run};
use super::summary::RunSummary;
use crate::disk::FileReader;
use crate::listing::{ListingKind, UnreadListings};
use crate::names::FileName;
use crate::open_files::OpenFiles;
use crate::{Disk, is_data_loss};
use parking_lot::Mutex;
use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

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
    /// indexed, which includes a run that this call finds damaged.
    pub fn search_key(
        &self,
        key_hash: u64,
        height: u64,
        direction: Direction,
    ) -> io::Result<Option<SearchResult>> {
        let (fingerprint, mut catalog) = (run::compute_fingerprint(key_hash), self.0.lock());
        let mut result = SearchResult { next_height: height, candidates: Vec::new() };
        while result.candidates.is_empty() {
            match catalog.start_search(fingerprint, result.next_height)? {
                KeySearch::NotIndexed => break,
                KeySearch::Finished { heights, candidates } => {
                    let next_height = direction.get_next_height(&heights);
                    result = SearchResult { next_height, candidates };
                }
                KeySearch::InRun { run, file, first_page } => {
                    drop(catalog);
                    let next_height = direction.get_next_height(&run.heights);
                    match run.find_heights(&*file, fingerprint, first_page) {
                        Ok(candidates) => result = SearchResult { next_height, candidates },
                        Err(error) => self.0.lock().handle_search_error(run, error)?,
                    }
                    break;
                }
            }
        }
        Ok((result.next_height != height).then_some(result))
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
    /// By the first and the end height of their runs.
    summaries: BTreeMap<(u64, u64), RunSummary>,
    unread_listings: UnreadListings,
    open_runs: OpenFiles<Arc<dyn FileReader>>,
    /// No longer in `runs`, and not deleted yet.
    pub damaged_runs: Vec<Run>,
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
            summaries: BTreeMap::new(),
            open_runs: OpenFiles::new(),
            damaged_runs: Vec::new(),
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

    /// Searches the memtable or run that covers `height`, as far as that needs no read.
    fn start_search(&mut self, fingerprint: u64, height: u64) -> io::Result<KeySearch> {
        self.load_listing(height)?;
        if let Some(table) = self.find_memtable(height) {
            let candidates = table.find_heights(fingerprint);
            return Ok(KeySearch::Finished { heights: table.heights.clone(), candidates });
        }
        let run = self.runs.get(self.runs.partition_point(|run| run.heights.end <= height));
        let Some(run) = run.filter(|run| run.heights.contains(&height)).cloned() else {
            return Ok(KeySearch::NotIndexed);
        };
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
            if let FileName::IndexRun { heights, page_count } = file
                && !self.indexed_heights.overlaps(&heights)
            {
                self.add_run(Run { heights, page_count }, None);
            }
        }
        Ok(())
    }

    /// Another search may have reported `run`, and its heights may be indexed again.
    fn handle_search_error(&mut self, run: Run, error: io::Error) -> io::Result<()> {
        if self.runs.contains(&run) { self.handle_read_error(run, error) } else { Err(error) }
    }

    /// Stops using `run` if it is damaged, and returns any other error.
    pub fn handle_read_error(&mut self, run: Run, error: io::Error) -> io::Result<()> {
        if !is_data_loss(&error) {
            return Err(error);
        }
        tracing::warn!(file = run.to_file_name(), %error, "index run is damaged; rebuilding it");
        self.release_run(&run);
        self.runs.retain(|other| *other != run);
        self.indexed_heights.remove(run.heights.clone());
        self.damaged_runs.push(run);
        Ok(())
    }
}
