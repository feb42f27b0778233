//! Certified batches on disk, with their index.

use super::HistoryConfig;
use super::keys::BatchKeys;
use super::record::{self, ConversionCache, EncodedBatch, RecordReader};
use crate::execution::{CertifiedBatch, MAX_HEADERS_PER_MESSAGE};
use crate::ordering::CertifiedBlock;
use bytes::Bytes;
use parking_lot::Mutex;
use qcx_protocol::Height;
use qcx_protocol::header::SignedHeader;
use qcx_storage::index::IndexReader;
use qcx_storage::{Disk, HistoryIndex, HistoryStore, RecordCatalog};
use rayon::prelude::*;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A range read ends with the record that reaches this size.
pub const MAX_READ_BYTES: usize = 1 << 20;
pub const MAX_READ_RECORD_COUNT: usize = MAX_HEADERS_PER_MESSAGE;

/// Consecutive blocks.
#[derive(Default)]
pub struct StoredChain {
    pub certificates: Vec<SignedHeader>,
    pub blocks: Vec<Arc<CertifiedBlock>>,
    /// By height. They were checked against the certificate before the record was stored.
    pub invalid_indexes: Vec<(Height, Vec<u32>)>,
    /// The size of their records.
    pub byte_count: usize,
}

/// What the history stage shares with lookups. Neither holds a lock while it reads or writes a
/// record or an index page, so neither delays the other.
pub struct StoredHistory {
    records: Arc<Mutex<RecordCatalog>>,
    pub index: IndexReader,
    pub progress: Mutex<AppendProgress>,
    conversions: ConversionCache,
    retention_height: AtomicU64,
    max_sent_record_bytes: usize,
}

#[derive(Default)]
pub struct AppendProgress {
    /// Every batch up to this height is stored and indexed, or is a gap.
    pub certified_height: Height,
    /// Whether the lookup stage needs `LookupInput::Appended` when `certified_height` rises.
    pub is_awaited: bool,
}

impl StoredHistory {
    /// The batches below this height are served while they can be read, and never fetched again.
    pub fn get_retention_height(&self) -> Height {
        self.retention_height.load(Relaxed)
    }

    /// Whether all of `heights` are released, and none is stored.
    pub fn is_pruned(&self, heights: Range<Height>) -> bool {
        heights.end <= self.get_retention_height()
            && !self.records.lock().stored_heights().overlaps(&heights)
    }

    /// Calls `read` with the record and its size. Returns `None` for a gap, which includes a record
    /// that this call finds damaged.
    pub fn read_parts<T>(
        &self,
        height: Height,
        read: impl FnOnce(RecordReader, usize) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let Some(location) = self.records.lock().locate_record(height)? else { return Ok(None) };
        let result = location.open_record().and_then(|record| {
            let size = record.size();
            read(RecordReader::open(record, height, &self.conversions)?, size)
        });
        (result.map(Some))
            .or_else(|error| self.records.lock().handle_read_error(height, error).map(|()| None))
    }

    /// Returns the records of a bounded prefix of `heights`; see `read_prefix`.
    pub fn read_records(&self, heights: impl Iterator<Item = Height>) -> io::Result<Vec<Bytes>> {
        Ok(read_prefix(heights, MAX_READ_BYTES, |height| self.read_record(height))?.0)
    }

    fn read_record(&self, height: Height) -> io::Result<Option<(Bytes, usize)>> {
        let record = RecordCatalog::read_record(&self.records, height)?;
        Ok(record.map(|record| (record.clone(), record.len())))
    }

    /// Like `read_records`, but the result fits in one message, because a large record loses its leaves.
    pub fn read_sendable_records(&self, heights: Range<Height>) -> io::Result<Vec<Bytes>> {
        Ok(read_prefix(heights, MAX_READ_BYTES, |height| self.read_sendable_record(height))?.0)
    }

    fn read_sendable_record(&self, height: Height) -> io::Result<Option<(Bytes, usize)>> {
        let record = RecordCatalog::read_parts(&self.records, height, |record| {
            match record.size() > self.max_sent_record_bytes {
                true => record::remove_leaves(record),
                false => record.read_whole(),
            }
        })?;
        Ok(record.map(|record| (record.clone(), record.len())))
    }

    /// Also returns the size of the record.
    pub fn read_certificate(&self, height: Height) -> io::Result<Option<(SignedHeader, usize)>> {
        self.read_parts(height, |reader, size| Ok((reader.into_certificate(), size)))
    }
}

pub struct BatchStore {
    pub records: HistoryStore,
    pub index: HistoryIndex,
    pub history: Arc<StoredHistory>,
    pub appended_bytes: u64,
}

fn decode_record(record: &Bytes) -> io::Result<CertifiedBatch> {
    Ok(record::decode_batch_with_limit(record, usize::MAX)?)
}

/// Returns the values and the total size that `read` gives for a bounded prefix of `heights`, up to
/// the first gap or failed read. Fails only if the first read fails.
fn read_prefix<T>(
    heights: impl Iterator<Item = Height>,
    max_bytes: usize,
    mut read: impl FnMut(Height) -> io::Result<Option<(T, usize)>>,
) -> io::Result<(Vec<T>, usize)> {
    let (mut values, mut byte_count) = (Vec::new(), 0);
    for height in heights.take(MAX_READ_RECORD_COUNT) {
        match read(height) {
            Ok(Some((value, size))) => {
                byte_count += size;
                values.push(value);
            }
            Err(error) if values.is_empty() => return Err(error),
            Ok(None) | Err(_) => break,
        }
        if byte_count >= max_bytes {
            break;
        }
    }
    Ok((values, byte_count))
}

/// A failed read gives an empty answer. The requester then asks again or asks another replica.
pub fn ignore_read_error<T: Default>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::WouldBlock {
            tracing::warn!(%error, "cannot read history");
        }
        T::default()
    })
}

impl BatchStore {
    pub fn open(disk: Arc<dyn Disk>, config: &HistoryConfig) -> io::Result<Self> {
        let records = HistoryStore::open(disk.clone(), config.segment_bytes)?;
        let summary_bytes = config.lookup_cache_bytes / 2;
        let retention_height = qcx_storage::retention::read_retention_height(&*disk)?;
        let mut index = HistoryIndex::open(disk, config.memtable_entry_count, summary_bytes)?;
        if let Some(page_count) = config.final_index_page_count {
            index = index.with_final_run_page_count(page_count);
        }
        let history = Arc::new(StoredHistory {
            records: records.catalog().clone(),
            index: index.create_reader(),
            progress: Mutex::default(),
            retention_height: 1.into(),
            max_sent_record_bytes: config.max_sent_record_bytes,
            conversions: ConversionCache::new(config.lookup_cache_bytes - summary_bytes),
        });
        let mut store = Self { records, index, history, appended_bytes: 0 };
        store.set_retention_height(retention_height).map(|()| store)
    }

    pub fn set_retention_height(&mut self, height: Height) -> io::Result<()> {
        if self.history.retention_height.swap(height, Relaxed) == height {
            return Ok(());
        }
        self.index.set_retention_height(height)
    }

    /// Returns the required heights up to `last_height` that are not stored.
    pub fn list_gaps(&self, last_height: Height) -> Vec<Range<Height>> {
        let heights = self.history.get_retention_height()..last_height + 1;
        self.records.stored_heights().gaps(&heights).collect()
    }

    /// Stores and indexes `batch`, unless that is already done.
    pub fn append_batch(&mut self, batch: &CertifiedBatch) -> io::Result<()> {
        self.append_encoded(batch.certificate.header.height, record::encode_batch_with_keys(batch))
    }

    pub fn append_encoded(&mut self, height: Height, encoded: EncodedBatch) -> io::Result<()> {
        let EncodedBatch { record, results_size, keys } = encoded;
        if !self.records.contains_height(height) {
            self.appended_bytes += record.len() as u64;
            self.records.append_partly_cached(height, record.into(), results_size)?;
        }
        self.index.insert_keys(height, keys.hashes())
    }

    /// Returns consecutive blocks from `first_height`, up to the record that reaches `max_bytes`.
    pub fn read_chain(&self, first_height: Height, max_bytes: usize) -> io::Result<StoredChain> {
        let (records, byte_count) = read_prefix(first_height..Height::MAX, max_bytes, |height| {
            self.history.read_sendable_record(height)
        })?;
        let batches = records.par_iter().with_min_len(16).map(|record| {
            let CertifiedBatch { certificate, block, invalid_indexes, .. } = decode_record(record)?;
            // Segments cache their digests, which ordering would otherwise compute on one thread.
            block.block.segments().for_each(|segment| _ = segment.digest());
            let verdicts = (certificate.header.height, invalid_indexes);
            Ok((certificate, (block, verdicts)))
        });
        let (certificates, (blocks, invalid_indexes)) = batches.collect::<io::Result<_>>()?;
        Ok(StoredChain { certificates, blocks, invalid_indexes, byte_count })
    }

    /// Returns the certificates of a prefix of `heights`, and the size of their records.
    pub fn read_certificates(
        &self,
        heights: impl Iterator<Item = Height>,
    ) -> io::Result<(Vec<SignedHeader>, usize)> {
        read_prefix(heights, MAX_READ_BYTES, |height| self.history.read_certificate(height))
    }

    /// Returns the newest stored heights that the index lacks, as after a restart or damage to an index file.
    pub fn find_unindexed_heights(&self) -> Option<Range<Height>> {
        let (stored, indexed) = (self.records.stored_heights(), self.index.indexed_heights());
        stored.iter().rev().find_map(|heights| indexed.gaps(heights).last())
    }

    /// Indexes `records`, which are those of consecutive heights from `first_height`.
    pub fn index_records(&mut self, first_height: Height, records: &[Bytes]) -> io::Result<()> {
        (first_height..).zip(records).try_for_each(|(height, record)| {
            let leaves = record::decode_leaves(record)?;
            let keys = BatchKeys::new(&leaves, &super::list_outcomes(&leaves));
            self.index.insert_keys(height, keys.hashes())
        })
    }
}
