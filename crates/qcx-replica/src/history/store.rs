//! Certified batches on disk, with their index.

use super::HistoryConfig;
use super::batch::{self, BatchError};
use super::keys::visit_leaf_keys;
use super::results_cache::{CachedResults, ResultsCache};
use crate::execution::{CertifiedBatch, MAX_HEADERS_PER_MESSAGE};
use crate::ordering::CertifiedBlock;
use bytes::Bytes;
use qcx_protocol::Height;
use qcx_protocol::header::SignedHeader;
use qcx_storage::{Disk, HistoryIndex, HistoryStore};
use rayon::prelude::*;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// A range read ends with the record that reaches this size.
pub const MAX_READ_BYTES: usize = 1 << 20;
const MAX_READ_RECORD_COUNT: usize = MAX_HEADERS_PER_MESSAGE;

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

pub struct BatchStore {
    pub records: HistoryStore,
    pub index: HistoryIndex,
    pub cache: ResultsCache,
    pub appended_bytes: u64,
    key_hashes: Vec<u64>,
}

/// A record with a valid checksum fails to decode only if another version wrote it.
fn convert_decode_error(error: BatchError) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, error)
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
        let index = HistoryIndex::open(disk, config.memtable_entry_count)?;
        Ok(Self {
            records,
            index,
            cache: ResultsCache::new(config.lookup_cache_bytes),
            appended_bytes: 0,
            key_hashes: Vec::new(),
        })
    }

    /// Stores and indexes `batch`, unless that is already done.
    pub fn append_batch(&mut self, batch: &CertifiedBatch) -> io::Result<()> {
        let height = batch.certificate.header.height;
        if !self.records.stored_heights().contains(&height) {
            let record = batch::encode_batch(batch);
            self.appended_bytes += record.len() as u64;
            self.records.append_record(height, &record)?;
        }
        self.index_leaves(height, &batch.leaves)
    }

    /// Returns the records of a bounded prefix of `heights`, up to the first gap or failed read.
    /// Fails only if the first read fails.
    pub fn read_records(
        &mut self,
        heights: impl Iterator<Item = Height>,
    ) -> io::Result<Vec<Bytes>> {
        self.read_records_with_limit(heights, MAX_READ_BYTES)
    }

    fn read_records_with_limit(
        &mut self,
        heights: impl Iterator<Item = Height>,
        max_bytes: usize,
    ) -> io::Result<Vec<Bytes>> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for height in heights.take(MAX_READ_RECORD_COUNT) {
            match self.records.read_record(height) {
                Ok(Some(record)) => {
                    byte_count += record.len();
                    records.push(record);
                }
                Err(error) if records.is_empty() => return Err(error),
                Ok(None) | Err(_) => break,
            }
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(records)
    }

    /// Returns consecutive blocks from `first_height`, up to the record that reaches `max_bytes`.
    pub fn read_chain(
        &mut self,
        first_height: Height,
        max_bytes: usize,
    ) -> io::Result<StoredChain> {
        let records = self.read_records_with_limit(first_height..Height::MAX, max_bytes)?;
        let byte_count = records.iter().map(Bytes::len).sum();
        let batches = records.par_iter().with_min_len(16).map(|record| {
            let CertifiedBatch { certificate, block, invalid_indexes, .. } =
                batch::decode_batch(record)?;
            // Segments cache their digests, which ordering would otherwise compute on one thread.
            block.block.segments().for_each(|segment| _ = segment.digest());
            let verdicts = (certificate.header.height, invalid_indexes);
            Ok((certificate, (block, verdicts)))
        });
        let (certificates, (blocks, invalid_indexes)) =
            batches.collect::<Result<_, _>>().map_err(convert_decode_error)?;
        Ok(StoredChain { certificates, blocks, invalid_indexes, byte_count })
    }

    /// Returns the certificates of a prefix of `heights`, and the size of their records.
    pub fn read_certificates(
        &mut self,
        heights: impl Iterator<Item = Height>,
    ) -> io::Result<(Vec<SignedHeader>, usize)> {
        let records = self.read_records(heights)?;
        let decode_certificate = |record: &Bytes| Ok(batch::decode_results(record)?.0.certificate);
        let certificates: Result<_, _> = records.iter().map(decode_certificate).collect();
        Ok((certificates.map_err(convert_decode_error)?, records.iter().map(Bytes::len).sum()))
    }

    /// Returns stored heights that the index lacks, as after a restart or damage to an index file.
    pub fn find_unindexed_heights(&self) -> Option<Range<Height>> {
        let indexed_heights = self.index.indexed_heights();
        let mut stored_ranges = self.records.stored_heights().iter().rev();
        stored_ranges.find_map(|heights| indexed_heights.gaps(heights).last())
    }

    /// Indexes `records`, which are those of consecutive heights from `first_height`.
    pub fn index_records(&mut self, first_height: Height, records: &[Bytes]) -> io::Result<()> {
        (first_height..).zip(records).try_for_each(|(height, record)| {
            let (results, _) = batch::decode_results(record).map_err(convert_decode_error)?;
            self.index_leaves(height, &results.leaves)
        })
    }

    pub fn read_results(&mut self, height: Height) -> io::Result<Option<&CachedResults>> {
        if self.cache.get_results(height).is_none()
            && let Some(record) = self.records.read_record(height)?
        {
            let (results, block_bytes) =
                batch::decode_results(&record).map_err(convert_decode_error)?;
            self.cache.insert_results(results, block_bytes.len());
        }
        Ok(self.cache.get_results(height))
    }

    fn index_leaves(&mut self, height: Height, leaves: &[Bytes]) -> io::Result<()> {
        if self.index.indexed_heights().contains(&height) {
            return Ok(());
        }
        self.key_hashes.clear();
        for leaf in leaves {
            visit_leaf_keys(leaf, |key| self.key_hashes.push(key.compute_hash()));
        }
        self.index.insert_keys(height, &self.key_hashes)
    }
}
