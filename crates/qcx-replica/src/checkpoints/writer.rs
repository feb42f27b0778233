//! Writes one of this replica's snapshots, a chunk at a time.

use super::manifest::{CHUNK_DOMAIN, CHUNK_SIZE};
use super::{Manifest, Snapshot};
use crate::ReplicaContext;
use bytes::Bytes;
use qcx_storage::checkpoint::{CheckpointStore, CheckpointWriter};
use std::collections::VecDeque;
use std::io;

pub struct SnapshotWriter {
    pub manifest: Manifest,
    pub file: CheckpointWriter,
    unwritten_chunks: VecDeque<Bytes>,
}

impl SnapshotWriter {
    /// Encodes and drops `snapshot` at once: while it exists, execution copies each page that it
    /// changes. Only the writes are paced.
    pub fn create(
        context: &ReplicaContext,
        snapshot: Snapshot,
        store: &mut CheckpointStore,
    ) -> io::Result<Self> {
        let height = snapshot.ordering.height;
        let parts = snapshot.into_encoded_parts();
        let manifest = Manifest {
            cluster_id: context.cluster_id,
            group: context.group,
            height,
            part_sizes: parts.iter().map(|part| part.len() as u64).collect(),
            chunk_digests: Vec::new(),
        };
        let chunks = parts
            .iter()
            .flat_map(|part| part.chunks(CHUNK_SIZE).map(|chunk| part.slice_ref(chunk)));
        let file = store.create_checkpoint()?;
        Ok(Self { manifest, file, unwritten_chunks: chunks.collect() })
    }

    pub fn is_complete(&self) -> bool {
        self.unwritten_chunks.is_empty()
    }

    /// Writes about `CHUNK_SIZE` bytes, and returns how many.
    pub fn write_chunks(&mut self) -> io::Result<usize> {
        let mut byte_count = 0;
        while byte_count < CHUNK_SIZE
            && let Some(chunk) = self.unwritten_chunks.pop_front()
        {
            self.manifest.chunk_digests.push(CHUNK_DOMAIN.hash_bytes(&chunk));
            self.file.append_record(&chunk)?;
            byte_count += chunk.len();
        }
        Ok(byte_count)
    }
}
