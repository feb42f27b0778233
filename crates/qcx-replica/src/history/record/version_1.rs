//! Reads records of format version 1: an LZ4 block, preceded by its decompressed size, of
//! `certificate ‖ leaves ‖ block` and the indexes of the requests with invalid signatures.

use crate::execution::CertifiedBatch;
use crate::history::BatchError;
use crate::history::batch::derive_from_leaves;
use crate::history::keys::BatchKeys;
use bytes::Bytes;
use parking_lot::Mutex;
use qcx_protocol::Height;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::decode_limit::decode_with_limit;
use qcx_protocol::header::SignedHeader;
use std::collections::{BTreeMap, VecDeque};

const MAX_BATCH_BYTES: usize = 1 << 30;
/// The LZ4 format cannot exceed this ratio.
const MAX_COMPRESSION_RATIO: usize = 255;

/// Returns the decompressed size that `record` declares, or 0 if it declares none.
pub fn get_declared_size(record: &[u8]) -> usize {
    lz4_flex::block::uncompressed_size(record).map_or(0, |(size, _)| size)
}

fn decompress_record(record: &[u8]) -> Result<Vec<u8>, BatchError> {
    let (size, compressed) = lz4_flex::block::uncompressed_size(record)?;
    if size > MAX_BATCH_BYTES.min(compressed.len() * MAX_COMPRESSION_RATIO) {
        return Err(BatchError::InvalidSize(size));
    }
    Ok(lz4_flex::block::decompress(compressed, size)?)
}

pub fn decode_batch(record: &[u8], max_bytes: usize) -> Result<CertifiedBatch, BatchError> {
    let ((certificate, leaves, block, invalid_indexes), _) =
        decode_with_limit(&decompress_record(record)?, max_bytes)?;
    Ok(CertifiedBatch { certificate, leaves, block, invalid_indexes, derived: None })
}

pub fn decode_results(record: &[u8]) -> Result<(SignedHeader, Vec<Bytes>), BatchError> {
    let encoding = Bytes::from(decompress_record(record)?);
    let (certificate, leaves): (_, Vec<&[u8]>) =
        postcard::from_bytes(&encoding).map_err(DecodeError::from)?;
    Ok((certificate, leaves.into_iter().map(|leaf| encoding.slice_ref(leaf)).collect()))
}

/// Records in the current format without their blocks, for lookups. A conversion hashes a whole
/// batch, and lookups cluster: a resubmitted request asks for up to 256 outcomes of one batch.
pub struct ConversionCache {
    /// Only a single record exceeds it.
    max_bytes: usize,
    contents: Mutex<CacheContents>,
}

#[derive(Default)]
struct CacheContents {
    records: BTreeMap<Height, Bytes>,
    insertion_order: VecDeque<Height>,
    byte_count: usize,
}

impl ConversionCache {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, contents: Mutex::default() }
    }

    pub fn get_record(&self, height: Height) -> Option<Bytes> {
        self.contents.lock().records.get(&height).cloned()
    }

    pub fn convert_record(&self, height: Height, record: &[u8]) -> Result<Bytes, BatchError> {
        let (certificate, leaves) = decode_results(record)?;
        let derived = derive_from_leaves(&leaves);
        let keys = BatchKeys::new(&leaves, &derived.outcomes);
        let writer = super::write_results(certificate, &leaves, &derived.tree, &keys, 0);
        let converted = Bytes::from(writer.into_record().into_boxed_slice());

        let CacheContents { records, insertion_order, byte_count } = &mut *self.contents.lock();
        while *byte_count + converted.len() > self.max_bytes
            && let Some(oldest) = insertion_order.pop_front()
        {
            *byte_count -= records.remove(&oldest).expect("it was inserted").len();
        }
        records.entry(height).or_insert_with(|| {
            insertion_order.push_back(height);
            *byte_count += converted.len();
            converted.clone()
        });
        Ok(converted)
    }
}
