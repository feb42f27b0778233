//! The stored form of a certified batch.
//!
//! A record's parts are the summary, the buckets of the key table, the groups of leaves and the
//! block. A lookup reads one of each of the first three, whatever the size of the batch.
//!
//! A bucket has three bytes per key: the low 24 bits of its index hash, of which the lowest
//! ⌈log₂ `group_count`⌉ are replaced by its group. A key's bucket is the hash's high 32 bits ×
//! `bucket_count` / 2³². A group has one leaf, or up to 16 and their salts with at most 4 KiB in
//! all. All parts but the buckets are in postcard encoding.

mod block;
mod key_table;
mod leaf_group;
mod parts;
mod reader;
mod version_1;

pub use leaf_group::{VerifiedGroup, verify_group};
pub use reader::RecordReader;
pub use version_1::ConversionCache;

use super::BatchError;
use super::batch::derive_from_leaves;
use super::keys::BatchKeys;
use crate::execution::CertifiedBatch;
use block::StoredBlock;
use bytes::Bytes;
use key_table::TableShape;
use leaf_group::LeafGroup;
use parts::{PartReader, PartWriter};
use qcx_protocol::codec;
use qcx_protocol::decode_limit::decode_with_limit;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::merkle::MerkleTree;
use qcx_storage::RecordParts;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// A request's length, its entries in the four arrival logs, and its share of the unsequenced keys.
const TYPICAL_REQUEST_OVERHEAD_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
struct Summary {
    certificate: SignedHeader,
    shape: TableShape,
}

impl Summary {
    const PART_INDEX: usize = 0;

    fn bucket_parts(&self) -> Range<usize> {
        1..1 + self.shape.bucket_count as usize
    }

    fn group_parts(&self) -> Range<usize> {
        let start = self.bucket_parts().end;
        start..start + self.shape.group_count as usize
    }

    fn block_part(&self) -> usize {
        self.group_parts().end
    }
}

pub struct EncodedBatch {
    pub record: Vec<u8>,
    /// The size of the parts before the block, which are all that a lookup reads.
    pub results_size: usize,
    pub keys: BatchKeys,
}

pub fn encode_batch(batch: &CertifiedBatch) -> Vec<u8> {
    encode_batch_with_keys(batch).record
}

pub fn encode_batch_with_keys(batch: &CertifiedBatch) -> EncodedBatch {
    let derived = (batch.derived.as_ref())
        .map_or_else(|| Cow::Owned(derive_from_leaves(&batch.leaves)), Cow::Borrowed);
    let keys = BatchKeys::new(&batch.leaves, &derived.outcomes);
    let block = (StoredBlock::new(&batch.block), &batch.invalid_indexes);
    let request_sizes = (batch.block.requests.iter())
        .map(|request| request.as_bytes().len() + TYPICAL_REQUEST_OVERHEAD_BYTES);
    let (certificate, block_size) = (batch.certificate.clone(), request_sizes.sum());
    let mut writer = write_results(certificate, &batch.leaves, &derived.tree, &keys, block_size);
    let results_size = writer.size();
    writer.append_part(|bytes| codec::encode_into(&block, bytes));
    EncodedBatch { record: writer.into_record(), results_size, keys }
}

/// Writes all parts except the block, for which it reserves `block_size` bytes.
fn write_results(
    certificate: SignedHeader,
    leaves: &[Bytes],
    tree: &MerkleTree,
    keys: &BatchKeys,
    block_size: usize,
) -> PartWriter {
    let groups = leaf_group::split_leaves(leaves);
    let summary =
        Summary { certificate, shape: TableShape::new(keys.hashes().len(), groups.len()) };
    let leaf_size: usize = leaves.iter().map(Bytes::len).sum();
    let mut writer = PartWriter::new(summary.block_part() + 1, 1024 + 2 * leaf_size + block_size);
    writer.append_part(|bytes| codec::encode_into(&summary, bytes));
    let group_hashes = groups.iter().map(|group| keys.get_leaf_hashes(group.clone()));
    for bucket in summary.shape.fill_buckets(group_hashes) {
        writer.append_part(|bytes| bytes.extend_from_slice(bucket.as_flattened()));
    }
    for group in groups {
        writer.append_part(|bytes| leaf_group::encode_group(leaves, group, tree, bytes));
    }
    writer
}

/// Returns a record of the same certificate and block, without reading the leaves.
pub fn remove_leaves(record: RecordParts) -> io::Result<Bytes> {
    let Some(reader) = PartReader::open(record.clone())? else {
        let batch = version_1::decode_batch(&record.read_whole()?, usize::MAX)?;
        return Ok(encode_batch(&CertifiedBatch { leaves: Vec::new(), ..batch }).into());
    };
    let summary: Summary =
        codec::decode(&reader.read_part(Summary::PART_INDEX)?).map_err(BatchError::from)?;
    let block = reader.read_part(summary.block_part())?;
    let (tree, keys) = (MerkleTree::new([]), BatchKeys::new(&[], &[]));
    let mut writer = write_results(summary.certificate, &[], &tree, &keys, block.len());
    writer.append_part(|bytes| bytes.extend_from_slice(&block));
    Ok(writer.into_record().into())
}

pub fn decode_batch(record: &[u8]) -> Result<CertifiedBatch, BatchError> {
    decode_batch_with_limit(&Bytes::copy_from_slice(record), usize::MAX)
}

/// Returns the size of `record` after any decompression, without verifying it.
pub fn get_declared_size(record: &[u8]) -> usize {
    if parts::has_parts(record) { record.len() } else { version_1::get_declared_size(record) }
}

/// Like `decode_batch`, if the batch needs less than `max_bytes` besides its byte strings.
pub fn decode_batch_with_limit(
    record: &Bytes,
    mut max_bytes: usize,
) -> Result<CertifiedBatch, BatchError> {
    let Some(reader) = PartReader::open(record.clone().into())? else {
        return version_1::decode_batch(record, max_bytes);
    };
    let (summary, leaves) = read_results(&reader, &mut max_bytes)?;
    let ((block, invalid_indexes), _): ((StoredBlock, _), _) =
        decode_with_limit(&reader.read_part(summary.block_part())?, max_bytes)?;
    let (certificate, block) = (summary.certificate, Arc::new(block.restore_block()?));
    Ok(CertifiedBatch { certificate, leaves, block, invalid_indexes, derived: None })
}

pub fn decode_leaves(record: &Bytes) -> Result<Vec<Bytes>, BatchError> {
    Ok(match PartReader::open(record.clone().into())? {
        Some(reader) => read_results(&reader, &mut { usize::MAX })?.1,
        None => version_1::decode_results(record)?.1,
    })
}

/// Subtracts the memory that the leaves need from `max_bytes`.
fn read_results(
    reader: &PartReader,
    max_bytes: &mut usize,
) -> Result<(Summary, Vec<Bytes>), BatchError> {
    let (summary, _): (Summary, _) =
        decode_with_limit(&reader.read_part(Summary::PART_INDEX)?, *max_bytes)?;
    let mut leaves = Vec::new();
    for index in summary.group_parts() {
        let part = reader.read_part(index)?;
        let (group, size): (LeafGroup, _) = decode_with_limit(&part, *max_bytes)?;
        *max_bytes -= size;
        leaves.extend(group.leaves.iter().map(|leaf| part.slice_ref(leaf)));
    }
    Ok((summary, leaves))
}
