//! A snapshot is a list of encoded parts, each split into chunks. The manifest lists the hashes of
//! the chunks, so its hash, the checkpoint's root, covers all replicated state.

use super::Snapshot;
use crate::execution::ExecutionSnapshot;
use crate::ordering::OrderingSnapshot;
use bytes::Bytes;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::{Digest, Genesis, GroupId, Height, Signature};
use serde::{Deserialize, Serialize};
use std::io;

/// Small enough that a chunk does not delay the consensus messages on its connection.
pub(super) const CHUNK_SIZE: usize = 256 * 1024;
pub(super) const CHUNK_DOMAIN: HashDomain = HashDomain::new("qcx/1/checkpoint-chunk");
const MANIFEST_DOMAIN: HashDomain = HashDomain::new("qcx/1/checkpoint-manifest");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster_id: Digest,
    pub group: GroupId,
    pub height: Height,
    pub part_sizes: Vec<u64>,
    /// The chunks of all parts, in order. Only a part's last chunk is below the full size.
    pub chunk_digests: Vec<Digest>,
}

/// What a replica signs for a checkpoint that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CheckpointStatement {
    pub group: GroupId,
    pub height: Height,
    pub root: Digest,
}

impl Statement for CheckpointStatement {
    const DOMAIN: SignatureDomain = SignatureDomain::Checkpoint;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedManifest {
    pub manifest: Manifest,
    /// The sender's signature of `manifest.compute_statement()`.
    pub signature: Signature,
}

impl Manifest {
    pub fn compute_statement(&self) -> CheckpointStatement {
        let root = MANIFEST_DOMAIN.hash_value(self);
        CheckpointStatement { group: self.group, height: self.height, root }
    }

    pub(super) fn count_bytes(&self) -> u64 {
        self.part_sizes.iter().sum()
    }

    pub(super) fn verify_chunk(&self, index: usize, chunk: &[u8]) -> bool {
        chunk.len() <= CHUNK_SIZE
            && self.chunk_digests.get(index) == Some(&CHUNK_DOMAIN.hash_bytes(chunk))
    }

    /// The manifest must be trusted, and `chunks` verified against it.
    pub(super) fn decode_snapshot(
        &self,
        genesis: &Genesis,
        chunks: Vec<Bytes>,
    ) -> io::Result<Snapshot> {
        let mut chunks = chunks.into_iter();
        let mut parts = self.part_sizes.iter().map(|&size| {
            Vec::from_iter(chunks.by_ref().take((size as usize).div_ceil(CHUNK_SIZE)))
        });
        let ordering_chunks = parts.next().unwrap_or_default();
        let (execution, ordering) = rayon::join(
            || ExecutionSnapshot::decode(genesis, self.group, parts),
            || OrderingSnapshot::decode(&ordering_chunks.concat()).map_err(io::Error::other),
        );
        Ok(Snapshot { ordering: ordering?, execution: execution.map_err(io::Error::other)? })
    }
}

impl Snapshot {
    /// The manifest has no `chunk_digests` yet.
    pub(super) fn into_chunks(self, cluster_id: Digest, group: GroupId) -> (Manifest, Vec<Bytes>) {
        let height = self.ordering.height;
        let parts =
            std::iter::once(self.ordering.encode()).chain(self.execution.into_encoded_parts());
        let parts = Vec::from_iter(parts.map(Bytes::from));
        let part_sizes = parts.iter().map(|part| part.len() as u64).collect();
        let chunks = parts
            .iter()
            .flat_map(|part| part.chunks(CHUNK_SIZE).map(|chunk| part.slice_ref(chunk)));
        (
            Manifest { cluster_id, group, height, part_sizes, chunk_digests: Vec::new() },
            chunks.collect(),
        )
    }
}
