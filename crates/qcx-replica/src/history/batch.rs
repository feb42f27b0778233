//! Verifies a certified batch from an untrusted source.

use crate::execution::{CertifiedBatch, DerivedFromLeaves};
use crate::verification::pair_with_verdicts;
use bytes::Bytes;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::committee::CertificateError;
use qcx_protocol::header::compute_requests_digest;
use qcx_protocol::merkle::{MerkleTree, hash_leaves};
use qcx_protocol::{CommitteeChain, GroupId, Height};
use std::io;

#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    #[error("the record declares an invalid decompressed size of {0} bytes")]
    InvalidSize(usize),
    #[error("the record does not decompress: {0}")]
    Decompress(#[from] lz4_flex::block::DecompressError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    InvalidPart(#[from] io::Error),
    #[error("an arrival log names request {0}, which the record lacks")]
    InvalidIndex(u32),
    #[error("invalid header certificate: {0}")]
    HeaderCertificate(CertificateError),
    #[error("invalid quorum certificate: {0}")]
    QuorumCertificate(CertificateError),
    /// The rest of the batch is valid. A peer sends a batch above the frame limit like this.
    #[error("the record has none of the batch's leaves")]
    MissingLeaves,
    #[error("the batch's {0} does not match")]
    Mismatch(&'static str),
}

/// A record with a valid checksum fails to decode only if another version wrote it.
impl From<BatchError> for io::Error {
    fn from(error: BatchError) -> Self {
        Self::new(io::ErrorKind::Unsupported, error)
    }
}

pub(super) fn build_outcome_tree(leaves: &[Bytes]) -> MerkleTree {
    MerkleTree::new(hash_leaves(leaves.iter().map(Bytes::as_ref)))
}

pub(super) fn derive_from_leaves(leaves: &[Bytes]) -> DerivedFromLeaves {
    DerivedFromLeaves { tree: build_outcome_tree(leaves), outcomes: super::list_outcomes(leaves) }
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
    let is_complete = build_outcome_tree(&batch.leaves).root() == header.outcomes_root;
    require_match("outcomes_root", is_complete || batch.leaves.is_empty())?;
    require_match("epoch", vote.epoch == header.epoch)?;
    let signatures = &block.certificate.signatures;
    committees
        .get_committee(vote.epoch)
        .and_then(|committee| committee.verify_quorum(vote, signatures))
        .map_err(BatchError::QuorumCertificate)?;
    is_complete.then_some(()).ok_or(BatchError::MissingLeaves)
}

/// Like `verify_batch`, but also accepts a batch that has none of its leaves.
pub(crate) fn verify_partial_batch(
    batch: &CertifiedBatch,
    committees: &CommitteeChain,
    group: GroupId,
    height: Height,
) -> Result<(), BatchError> {
    match verify_batch(batch, committees, group, height) {
        Err(BatchError::MissingLeaves) => Ok(()),
        result => result,
    }
}
