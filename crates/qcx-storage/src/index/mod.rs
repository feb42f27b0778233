//! Maps key hashes to the heights whose records may hold the key: a log-structured merge index.
//!
//! Every memtable and run covers a range of heights completely, so a search knows which heights it
//! has ruled out. The index is derived data. A crash or a damaged run only shrinks
//! `indexed_heights`, and the caller indexes those heights again.

mod merge;
mod run;

use crate::disk::{FileReader, PAGE_SIZE};
use crate::listing::{ListingKind, UnreadListings};
use crate::names::FileName;
use crate::open_files::OpenFiles;
use crate::{Disk, is_data_loss};
use merge::Merge;
use rangemap::RangeSet;
use run::{Entry, FINGERPRINT_BITS, Run, RunWriter};
use std::io;
use std::ops::Range;
use std::sync::Arc;

const TEMPORARY_NAME: &str = "index-flush.tmp";
/// One for new batches, one for backfill and one for reindexing.
const MAX_MEMTABLE_COUNT: usize = 3;
/// Ends the names of the obsolete files that version 0.1.0 kept for overwriting.
const OBSOLETE_FILE_SUFFIX: &str = "-spare";
const BUCKET_BITS: u32 = 10;
/// A height counts as this many entries, which bounds the records to index again after a restart.
const HEIGHT_WEIGHT: usize = 16;

struct Memtable {
    heights: Range<u64>,
    /// Unsorted entries, partitioned by the high bits of their fingerprints.
    buckets: Vec<Vec<Entry>>,
    weight: usize,
}

fn get_bucket_index(fingerprint: u64) -> usize {
    (fingerprint >> (FINGERPRINT_BITS - BUCKET_BITS)) as usize
}

/// The result of searching one memtable or run.
#[derive(Debug, PartialEq, Eq)]
pub struct SearchResult {
    pub searched_heights: Range<u64>,
    /// Every searched height that holds the key and, rarely, one that does not.
    pub candidates: Vec<u64>,
}

pub enum KeySearch {
    Finished(Option<SearchResult>),
    InRun(RunSearch),
}

/// The reads of a search, which need no access to the index.
pub struct RunSearch {
    run: Run,
    file: Arc<dyn FileReader>,
    fingerprint: u64,
}

impl RunSearch {
    /// An error goes to `HistoryIndex::handle_search_error`.
    pub fn read_result(&self) -> io::Result<SearchResult> {
        let candidates = self.run.find_heights(&*self.file, self.fingerprint)?;
        Ok(SearchResult { searched_heights: self.run.heights.clone(), candidates })
    }
}

/// Must not be used after `insert_keys` or `merge_runs` fails.
pub struct HistoryIndex {
    disk: Arc<dyn Disk>,
    memtable_entry_count: usize,
    indexed_heights: RangeSet<u64>,
    /// Least recently written first.
    memtables: Vec<Memtable>,
    /// Ordered by height. No run contains another.
    runs: Vec<Run>,
    unread_listings: UnreadListings,
    open_runs: OpenFiles<Arc<dyn FileReader>>,
    damaged_runs: Vec<Run>,
    merge: Option<Merge>,
    is_merge_check_due: bool,
}

impl HistoryIndex {
    /// A memtable is written as a run once it has `memtable_entry_count` entries.
    pub fn open(disk: Arc<dyn Disk>, memtable_entry_count: usize) -> io::Result<Self> {
        disk.remove_file(TEMPORARY_NAME)?;
        disk.remove_file(merge::TEMPORARY_NAME)?;
        let unread_listings = UnreadListings::new(&*disk, ListingKind::IndexRuns);
        let mut index = Self {
            disk,
            memtable_entry_count,
            indexed_heights: unread_listings.iter_heights().collect(),
            unread_listings,
            memtables: Vec::new(),
            runs: Vec::new(),
            open_runs: OpenFiles::new(),
            damaged_runs: Vec::new(),
            merge: None,
            is_merge_check_due: false,
        };
        for name in index.disk.list_files()? {
            if let Some(FileName::IndexRun { heights, page_count }) = FileName::parse(&name) {
                index.add_run(Run { heights, page_count })?;
            } else if name.ends_with(OBSOLETE_FILE_SUFFIX) {
                index.disk.remove_file(&name)?;
            }
        }
        Ok(index)
    }

    pub fn indexed_heights(&self) -> &RangeSet<u64> {
        &self.indexed_heights
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    /// Adds all keys of one height, unless it is indexed. The hashes must be uniform.
    pub fn insert_keys(&mut self, height: u64, key_hashes: &[u64]) -> io::Result<()> {
        if self.indexed_heights.contains(&height) {
            return Ok(());
        }
        let mut memtable = match self.memtables.iter().position(|table| table.heights.end == height)
        {
            Some(index) => self.memtables.remove(index),
            None => {
                let buckets = vec![Vec::new(); 1 << BUCKET_BITS];
                Memtable { heights: height..height, buckets, weight: 0 }
            }
        };
        for fingerprint in key_hashes.iter().copied().map(run::compute_fingerprint) {
            memtable.buckets[get_bucket_index(fingerprint)].push(Entry::new(fingerprint, height));
        }
        memtable.heights.end += 1;
        memtable.weight += key_hashes.len() + HEIGHT_WEIGHT;
        self.indexed_heights.insert(height..height + 1);
        let is_gap_closed = self.indexed_heights.contains(&(height + 1));
        if is_gap_closed || memtable.weight >= self.memtable_entry_count {
            return self.flush_memtable(memtable);
        }
        self.memtables.push(memtable);
        if self.memtables.len() > MAX_MEMTABLE_COUNT {
            let evicted = self.memtables.remove(0);
            self.flush_memtable(evicted)?;
        }
        Ok(())
    }

    /// Searches the memtable or run that covers `height`. Returns `None` if `height` is not
    /// indexed, which includes a run that this call finds damaged.
    pub fn search_key(&mut self, key_hash: u64, height: u64) -> io::Result<Option<SearchResult>> {
        match self.start_search(key_hash, height)? {
            KeySearch::Finished(result) => Ok(result),
            KeySearch::InRun(search) => (search.read_result().map(Some))
                .or_else(|error| self.handle_search_error(search, error).map(|()| None)),
        }
    }

    /// The part of `search_key` that reads no run.
    pub fn start_search(&mut self, key_hash: u64, height: u64) -> io::Result<KeySearch> {
        self.load_listing(height)?;
        let fingerprint = run::compute_fingerprint(key_hash);
        if let Some(table) = self.memtables.iter().find(|table| table.heights.contains(&height)) {
            let bucket = &table.buckets[get_bucket_index(fingerprint)];
            let candidates = run::filter_heights(bucket, fingerprint).collect();
            let result = SearchResult { searched_heights: table.heights.clone(), candidates };
            return Ok(KeySearch::Finished(Some(result)));
        }
        let run = self.runs.get(self.runs.partition_point(|run| run.heights.end <= height));
        let Some(run) = run.filter(|run| run.heights.contains(&height)).cloned() else {
            return Ok(KeySearch::Finished(None));
        };
        match self.open_runs.get_or_open(&run.heights, || run.open_file(&*self.disk).map(Arc::from))
        {
            Ok(file) => Ok(KeySearch::InRun(RunSearch { run, file, fingerprint })),
            Err(error) => self.handle_read_error(run, error).map(|()| KeySearch::Finished(None)),
        }
    }

    /// Stops using the searched run if it is damaged, and returns any other error.
    pub fn handle_search_error(&mut self, search: RunSearch, error: io::Error) -> io::Result<()> {
        // Another search may have reported the run, and its heights may be indexed again.
        if self.runs.contains(&search.run) {
            self.handle_read_error(search.run, error)
        } else {
            Err(error)
        }
    }

    /// Closes the files that searches have opened, so that a removed one frees its space.
    pub fn close_files(&mut self) {
        self.open_runs.close_all();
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
                self.add_run(Run { heights, page_count })?;
            }
        }
        Ok(())
    }

    pub fn has_merge_work(&self) -> bool {
        self.merge.is_some() || self.is_merge_check_due
    }

    /// Merges about 1 MiB. A merge starts only if its output leaves `min_free_bytes` available.
    pub fn merge_runs(&mut self, min_free_bytes: u64) -> io::Result<()> {
        self.remove_damaged_runs()?;
        let Some(mut merge) = self.merge.take() else { return self.start_merge(min_free_bytes) };
        if let Err((run, error)) = merge.read_step(&*self.disk) {
            return self.handle_read_error(run, error);
        }
        if merge.write_step()? {
            self.close_files();
            return self.add_run(merge.publish_run(&*self.disk)?);
        }
        if self.disk.get_available_bytes()? < min_free_bytes {
            return self.disk.remove_file(merge::TEMPORARY_NAME);
        }
        self.merge = Some(merge);
        Ok(())
    }

    fn start_merge(&mut self, min_free_bytes: u64) -> io::Result<()> {
        self.is_merge_check_due = false;
        let Some(inputs) = merge::select_inputs(&self.runs) else { return Ok(()) };
        let output_bytes = merge::count_pages(inputs) * PAGE_SIZE as u64;
        if self.disk.get_available_bytes()?.saturating_sub(min_free_bytes) > output_bytes {
            self.merge = Some(Merge::new(&*self.disk, inputs)?);
        }
        Ok(())
    }

    /// Stops using `run` if it is damaged, and returns any other error.
    fn handle_read_error(&mut self, run: Run, error: io::Error) -> io::Result<()> {
        if !is_data_loss(&error) {
            return Err(error);
        }
        tracing::warn!(file = run.to_file_name(), %error, "index run is damaged; rebuilding it");
        self.close_files();
        self.runs.retain(|other| *other != run);
        self.indexed_heights.remove(run.heights.clone());
        self.damaged_runs.push(run);
        (self.merge, self.is_merge_check_due) = (None, true);
        Ok(())
    }

    /// Runs before any new run is written, because a rebuilt run can have a damaged run's name.
    fn remove_damaged_runs(&mut self) -> io::Result<()> {
        for run in std::mem::take(&mut self.damaged_runs) {
            self.disk.remove_file(&run.to_file_name())?;
            self.disk.remove_file(merge::TEMPORARY_NAME)?;
        }
        Ok(())
    }

    fn flush_memtable(&mut self, memtable: Memtable) -> io::Result<()> {
        self.remove_damaged_runs()?;
        let mut writer = RunWriter::create(&*self.disk, TEMPORARY_NAME, memtable.heights)?;
        for mut bucket in memtable.buckets {
            bucket.sort_unstable();
            writer.append_entries(&bucket)?;
        }
        self.add_run(writer.publish_run(&*self.disk)?)
    }

    /// Registers a durable run, and deletes the runs that another run contains.
    fn add_run(&mut self, run: Run) -> io::Result<()> {
        let Range { start, end } = run.heights;
        self.indexed_heights.insert(start..end);
        self.is_merge_check_due = true;
        let successor = self.runs.get(self.runs.partition_point(|other| other.heights.end < end));
        match successor.filter(|other| other.heights.start <= start) {
            Some(container) if *container == run => return Ok(()),
            Some(_) => return self.disk.remove_file(&run.to_file_name()),
            None => {}
        }
        let first_index = self.runs.partition_point(|other| other.heights.start < start);
        let end_index = self.runs.partition_point(|other| other.heights.end <= end);
        let mut contained = self.runs.splice(first_index..end_index, [run]);
        contained.try_for_each(|run| self.disk.remove_file(&run.to_file_name()))
    }
}
