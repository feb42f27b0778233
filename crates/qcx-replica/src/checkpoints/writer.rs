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
        let (manifest, chunks) = snapshot.into_chunks(context.cluster_id, context.group);
        Ok(Self { manifest, file: store.create_checkpoint()?, unwritten_chunks: chunks.into() })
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
