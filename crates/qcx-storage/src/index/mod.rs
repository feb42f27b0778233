//! Maps key hashes to the heights whose records may hold the key: a log-structured merge index.
//!
//! Every memtable and run covers a range of heights completely, so a search knows which heights it
//! has ruled out. The index is derived data. A crash or a damaged run only shrinks
//! `indexed_heights`, and the caller indexes those heights again.

mod catalog;
mod memtable;
mod merge;
mod partition_writer;
mod partitions;
mod run;
mod summary;

pub use catalog::{Direction, IndexReader, SearchResult};

use crate::Disk;
use crate::disk::{FileReader, PAGE_SIZE};
use crate::names::{FINAL_RUN_PAGE_COUNT, FileName, Partition};
use crate::record_file::BUFFER_SIZE;
use catalog::IndexCatalog;
use memtable::BUCKET_COUNT;
use merge::Merge;
use parking_lot::Mutex;
use partition_writer::PartitionWriter;
use rangemap::RangeSet;
use run::{ENTRIES_PER_PAGE, Run, RunWriter};
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use summary::RunSummary;

const TEMPORARY_NAME: &str = "index-flush.tmp";
/// One each for new batches, three peers' streams, backfill, reindexing and a flush in progress.
const MAX_MEMTABLE_COUNT: usize = 7;
const ENTRIES_PER_FLUSH_STEP: usize = BUFFER_SIZE / PAGE_SIZE * ENTRIES_PER_PAGE;

pub(crate) fn verify_run(file: &dyn FileReader, name: &FileName) -> io::Result<()> {
    let run = Run::from_file_name(name.clone()).ok_or(io::ErrorKind::InvalidInput)?;
    (0..run.page_count).try_for_each(|index| run.read_pages(file, index..index + 1).map(drop))
}

/// Returns the runs of `local_files` that no merge will replace: the final ones, and each complete
/// sequence of smaller ones between two such runs if no merge is due in it. `other_heights` are those
/// of the runs that are no longer local.
pub fn list_settled_runs(
    local_files: &[FileName],
    other_heights: &RangeSet<u64>,
    final_page_count: Option<NonZeroU64>,
) -> Vec<FileName> {
    let final_page_count = final_page_count.map_or(FINAL_RUN_PAGE_COUNT, NonZeroU64::get);
    let runs = local_files.iter().cloned().filter_map(Run::from_file_name);
    let (mut settled, small): (Vec<_>, Vec<_>) =
        runs.filter(|run| !run.is_partition()).partition(|run| run.page_count >= final_page_count);
    let mut heights = other_heights.clone();
    heights.extend(settled.iter().map(|run| run.heights.clone()));
    for runs in small.chunk_by(|first, second| first.heights.end == second.heights.start) {
        let (start, end) = (runs[0].heights.start, runs[runs.len() - 1].heights.end);
        if (start == 1 || heights.contains(&(start - 1)))
            && heights.contains(&end)
            && merge::select_inputs(runs, final_page_count).is_none()
        {
            settled.extend_from_slice(runs);
        }
    }
    let files = settled.into_iter();
    files
        .map(|Run { heights, page_count, .. }| FileName::IndexRun { heights, page_count })
        .collect()
}

/// Writes a closed memtable, which stays in the catalog until its run replaces it.
struct Flush {
    first_height: u64,
    next_bucket: usize,
    output: RunWriter,
}

/// Must not be used after `insert_keys` or `write_step` fails.
pub struct HistoryIndex {
    disk: Arc<dyn Disk>,
    memtable_entry_count: usize,
    max_summary_bytes: usize,
    /// Not locked during any write or sync.
    catalog: Arc<Mutex<IndexCatalog>>,
    flush: Option<Flush>,
    merge: Option<Merge>,
    is_merge_check_due: bool,
    final_run_page_count: u64,
    partition_writer: PartitionWriter,
}

impl HistoryIndex {
    /// A memtable is written as a run once it has `memtable_entry_count` entries. The newest runs
    /// keep a summary in memory, of about one byte per entry and up to `max_summary_bytes` in all.
    pub fn open(
        disk: Arc<dyn Disk>,
        memtable_entry_count: usize,
        max_summary_bytes: usize,
    ) -> io::Result<Self> {
        disk.remove_file(TEMPORARY_NAME)?;
        disk.remove_file(merge::TEMPORARY_NAME)?;
        disk.remove_file(partition_writer::TEMPORARY_NAME)?;
        let mut index = Self {
            catalog: Arc::new(IndexCatalog::new(disk.clone()).into()),
            disk,
            memtable_entry_count,
            max_summary_bytes,
            flush: None,
            merge: None,
            is_merge_check_due: false,
            final_run_page_count: FINAL_RUN_PAGE_COUNT,
            partition_writer: PartitionWriter::default(),
        };
        for run in FileName::list_files(&*index.disk)?.into_iter().filter_map(Run::from_file_name) {
            if run.is_partition() {
                index.catalog.lock().partitions.insert_file(run);
            } else {
                index.add_run(run, None)?;
            }
        }
        Ok(index)
    }

    /// Scales the files down, so that a test can build the number that years of history have.
    #[must_use]
    pub fn with_final_run_page_count(self, page_count: NonZeroU64) -> Self {
        Self { final_run_page_count: page_count.get(), ..self }
    }

    /// Abandons a partition that is being written, because its inputs may go offline.
    pub fn set_retention_height(&mut self, height: u64) -> io::Result<()> {
        self.catalog.lock().retention_height = height;
        self.partition_writer = PartitionWriter::default();
        self.partition_writer.is_check_due = true;
        self.disk.remove_file(partition_writer::TEMPORARY_NAME)
    }

    pub fn create_reader(&self) -> IndexReader {
        IndexReader(self.catalog.clone())
    }

    pub fn indexed_heights(&self) -> RangeSet<u64> {
        self.catalog.lock().indexed_heights.clone()
    }

    pub fn run_count(&self) -> usize {
        self.catalog.lock().runs.len()
    }

    /// Adds all keys of one height, unless it is indexed. The hashes must be uniform.
    pub fn insert_keys(&mut self, height: u64, key_hashes: &[u64]) -> io::Result<()> {
        let mut catalog = self.catalog.lock();
        if catalog.indexed_heights.contains(&height) {
            return Ok(());
        }
        let is_gap_closed = catalog.indexed_heights.contains(&(height + 1));
        let is_full = catalog.insert_keys(height, key_hashes) >= self.memtable_entry_count;
        let has_too_many = catalog.memtables.len() > MAX_MEMTABLE_COUNT;
        let mut open_tables = catalog.memtables.iter_mut().filter(|table| !table.is_closed);
        let due_table = if is_gap_closed || is_full {
            open_tables.next_back()
        } else {
            open_tables.next().filter(|_| has_too_many)
        };
        let Some(table) = due_table else { return Ok(()) };
        table.is_closed = true;
        let (heights, entry_count) = (table.heights.clone(), table.count_entries());
        drop(catalog);

        while self.flush.is_some() {
            self.continue_flush()?;
        }
        self.remove_damaged_runs()?;
        let (first_height, summary) =
            (heights.start, RunSummary::new(entry_count, self.max_summary_bytes));
        let output =
            RunWriter::create(&*self.disk, TEMPORARY_NAME, heights, Partition::WHOLE, summary)?;
        self.flush = Some(Flush { first_height, next_bucket: 0, output });
        self.continue_flush()
    }

    /// Closes the files that searches have opened, so that an archived one frees its space.
    pub fn close_files(&mut self) {
        self.catalog.lock().close_files();
    }

    pub fn has_pending_writes(&self) -> bool {
        self.flush.is_some()
            || self.merge.is_some()
            || self.is_merge_check_due
            || self.partition_writer.has_pending_writes()
            || !self.catalog.lock().damaged_runs.is_empty()
    }

    /// Flushes about 256 KiB and merges about 512 KiB, or else 1 MiB for a partition. A merge starts only if its output leaves
    /// `min_free_bytes` available.
    pub fn write_step(&mut self, min_free_bytes: u64) -> io::Result<()> {
        self.remove_damaged_runs()?;
        self.continue_flush()?;
        if self.merge.is_none() && !self.is_merge_check_due {
            let (disk, page_count) = (&*self.disk, self.final_run_page_count);
            return self.partition_writer.write_step(
                disk,
                &self.catalog,
                page_count,
                min_free_bytes,
            );
        }
        let Some(mut merge) = self.merge.take() else { return self.start_merge(min_free_bytes) };
        if let Err((run, error)) = merge.read_step(&*self.disk) {
            if crate::is_data_loss(&error) {
                return self.catalog.lock().handle_read_error(run, error);
            }
            // After a damaged run is rebuilt, its archived neighbors can be inputs.
            if error.kind() == io::ErrorKind::WouldBlock {
                self.merge = Some(merge);
                return Ok(());
            }
            tracing::warn!(%error, "cannot read an input of an index merge");
            return self.disk.remove_file(merge::TEMPORARY_NAME);
        }
        if merge.write_step()? {
            return self.publish_run(merge.into_output());
        }
        if self.disk.get_available_bytes()? < min_free_bytes {
            return self.disk.remove_file(merge::TEMPORARY_NAME);
        }
        self.merge = Some(merge);
        Ok(())
    }

    fn continue_flush(&mut self) -> io::Result<()> {
        let Some(mut flush) = self.flush.take() else { return Ok(()) };
        let mut entry_count = 0;
        while entry_count < ENTRIES_PER_FLUSH_STEP && flush.next_bucket < BUCKET_COUNT {
            let mut bucket = self.catalog.lock().copy_bucket(flush.first_height, flush.next_bucket);
            bucket.sort_unstable();
            flush.output.append_entries(&bucket)?;
            flush.next_bucket += 1;
            entry_count += bucket.len();
        }
        if flush.next_bucket == BUCKET_COUNT {
            return self.publish_run(flush.output);
        }
        self.flush = Some(flush);
        Ok(())
    }

    fn start_merge(&mut self, min_free_bytes: u64) -> io::Result<()> {
        self.is_merge_check_due = false;
        let inputs = merge::select_inputs(&self.catalog.lock().runs, self.final_run_page_count)
            .map(<[Run]>::to_vec);
        let Some(inputs) = inputs else { return Ok(()) };
        let output_bytes = merge::count_pages(&inputs) * PAGE_SIZE as u64;
        if self.disk.get_available_bytes()?.saturating_sub(min_free_bytes) > output_bytes {
            self.merge = Some(Merge::new(&*self.disk, &inputs, self.max_summary_bytes)?);
        }
        Ok(())
    }

    /// Runs before any new run is written, because a rebuilt run can have a damaged run's name.
    fn remove_damaged_runs(&mut self) -> io::Result<()> {
        let damaged_runs = std::mem::take(&mut self.catalog.lock().damaged_runs);
        for run in damaged_runs {
            (self.merge, self.is_merge_check_due) = (None, true);
            self.partition_writer.is_check_due = true;
            self.disk.remove_file(&run.to_file_name())?;
            self.disk.remove_file(merge::TEMPORARY_NAME)?;
        }
        Ok(())
    }

    fn publish_run(&mut self, output: RunWriter) -> io::Result<()> {
        let (run, summary) = output.publish_run(&*self.disk)?;
        self.add_run(run, summary)
    }

    /// Registers a durable run, and deletes the runs that another run contains.
    fn add_run(&mut self, run: Run, summary: Option<RunSummary>) -> io::Result<()> {
        (self.is_merge_check_due, self.partition_writer.is_check_due) = (true, true);
        let obsolete_runs = {
            let mut catalog = self.catalog.lock();
            let obsolete_runs = catalog.add_run(run, summary);
            catalog.limit_summaries(self.max_summary_bytes);
            obsolete_runs
        };
        obsolete_runs.iter().try_for_each(|run| self.disk.remove_file(&run.to_file_name()))
    }
}
