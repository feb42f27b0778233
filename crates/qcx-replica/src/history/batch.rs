//! The stored form of a certified batch, and the verification of one from an untrusted source.
//!
//! A record is an LZ4 block, preceded by its decompressed size, of `certificate ‖ leaves ‖ block`
//! and the indexes of the requests with invalid signatures.
//! Compression removes the request digests that the four arrival logs repeat.

use crate::execution::CertifiedBatch;
use crate::verification::pair_with_verdicts;
use bytes::Bytes;
use qcx_protocol::codec::{self, DecodeError};
use qcx_protocol::committee::CertificateError;
use qcx_protocol::decode_limit::decode_with_limit;
use qcx_protocol::header::{SignedHeader, compute_requests_digest};
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::{CommitteeChain, GroupId, Height};

const MAX_BATCH_BYTES: usize = 1 << 30;
/// The LZ4 format cannot exceed this ratio.
const MAX_COMPRESSION_RATIO: usize = 255;

#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    #[error("the record declares an invalid decompressed size of {0} bytes")]
    InvalidSize(usize),
    #[error("the record does not decompress: {0}")]
    Decompress(#[from] lz4_flex::block::DecompressError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("invalid header certificate: {0}")]
    HeaderCertificate(CertificateError),
    #[error("invalid quorum certificate: {0}")]
    QuorumCertificate(CertificateError),
    #[error("the batch's {0} does not match")]
    Mismatch(&'static str),
}

/// The part of a batch that lookups need.
pub(super) struct BatchResults {
    pub certificate: SignedHeader,
    pub leaves: Vec<Bytes>,
}

pub fn encode_batch(batch: &CertifiedBatch) -> Vec<u8> {
    let mut encoding = Vec::with_capacity(1024 + 512 * batch.block.requests.len());
    let fields = (&batch.certificate, &batch.leaves, &batch.block, &batch.invalid_indexes);
    codec::encode_into(&fields, &mut encoding);
    lz4_flex::block::compress_prepend_size(&encoding)
}

pub fn decode_batch(record: &[u8]) -> Result<CertifiedBatch, BatchError> {
    let (BatchResults { certificate, leaves }, block_bytes) = decode_results(record)?;
    let (block, invalid_indexes) = codec::decode(&block_bytes)?;
    Ok(CertifiedBatch { certificate, leaves, block, invalid_indexes })
}

/// Returns the decompressed size that `record` declares, or 0 if it declares none.
pub(super) fn get_declared_size(record: &[u8]) -> usize {
    lz4_flex::block::uncompressed_size(record).map_or(0, |(size, _)| size)
}

/// Like `decode_batch`, if the batch needs less than `max_bytes` besides its byte strings.
pub(super) fn decode_batch_with_limit(
    record: &[u8],
    max_bytes: usize,
) -> Result<CertifiedBatch, BatchError> {
    let ((certificate, leaves, block, invalid_indexes), _) =
        decode_with_limit(&decompress_record(record)?, max_bytes)?;
    Ok(CertifiedBatch { certificate, leaves, block, invalid_indexes })
}

fn decompress_record(record: &[u8]) -> Result<Vec<u8>, BatchError> {
    let (size, compressed) = lz4_flex::block::uncompressed_size(record)?;
    if size > MAX_BATCH_BYTES.min(compressed.len() * MAX_COMPRESSION_RATIO) {
        return Err(BatchError::InvalidSize(size));
    }
    Ok(lz4_flex::block::decompress(compressed, size)?)
}

/// Also returns the remainder of the encoding.
pub(super) fn decode_results(record: &[u8]) -> Result<(BatchResults, Bytes), BatchError> {
    let encoding = Bytes::from(decompress_record(record)?);
    let ((certificate, leaves), block_bytes): ((_, Vec<&[u8]>), _) =
        postcard::take_from_bytes(&encoding).map_err(DecodeError::from)?;
    let leaves = leaves.into_iter().map(|leaf| encoding.slice_ref(leaf)).collect();
    Ok((BatchResults { certificate, leaves }, encoding.slice_ref(block_bytes)))
}

pub(super) fn build_outcome_tree(leaves: &[Bytes]) -> MerkleTree {
    MerkleTree::new(leaves.iter().map(|leaf| hash_leaf(leaf)))
}

/// Checks that quorums certified every part of `batch` as the batch of `group` at `height`.
pub fn verify_batch(
    batch: &CertifiedBatch,
    committees: &CommitteeChain,
    group: GroupId,
    height: Height,
) -> Result<(), BatchError> {
    let require_match =
        |name, is_equal: bool| is_equal.then_some(()).ok_or(BatchError::Mismatch(name));
    let (header, block) = (&batch.certificate.header, &batch.block);
    require_match("group", header.group == group)?;
    require_match("height", header.height == height)?;
    committees
        .find_signers(header.epoch, |committee| batch.certificate.verify_quorum(committee))
        .map_err(BatchError::HeaderCertificate)?;
    let (block_id, vote) = (block.block.compute_id(), &block.certificate.statement);
    require_match("block digest", block_id.digest == header.block)?;
    require_match("quorum certificate", vote.block == block_id && vote.group == group)?;
    require_match("parent block", vote.parent == block.block.parent)?;
    let requests_digest =
        compute_requests_digest(pair_with_verdicts(&block.requests, &batch.invalid_indexes));
    let indexes = batch.invalid_indexes.iter().copied().chain([block.requests.len() as u32]);
    require_match("list of invalid requests", indexes.is_sorted_by(|left, right| left < right))?;
    require_match("requests_digest", requests_digest == header.requests_digest)?;
    let outcomes_root = build_outcome_tree(&batch.leaves).root();
    require_match("outcomes_root", outcomes_root == header.outcomes_root)?;
    require_match("epoch", vote.epoch == header.epoch)?;
    let signatures = &block.certificate.signatures;
    committees
        .get_committee(vote.epoch)
        .and_then(|committee| committee.verify_quorum(vote, signatures))
        .map_err(BatchError::QuorumCertificate)
}
