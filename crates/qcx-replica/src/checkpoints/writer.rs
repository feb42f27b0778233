//! Encodes and writes one of this replica's snapshots, a chunk at a time.

use super::manifest::{CHUNK_DOMAIN, CHUNK_SIZE};
use super::{Manifest, Snapshot};
use crate::ReplicaContext;
use bytes::Bytes;
use qcx_storage::checkpoint::CheckpointWriter;
use std::io;

pub struct SnapshotWriter {
    pub manifest: Manifest,
    pub file: CheckpointWriter,
    /// `None` once every part is written, which frees the state that execution has replaced.
    snapshot: Option<Box<Snapshot>>,
    unwritten_bytes: Bytes,
}

impl SnapshotWriter {
    pub fn new(context: &ReplicaContext, snapshot: Box<Snapshot>, file: CheckpointWriter) -> Self {
        let manifest = Manifest {
            cluster_id: context.committee.cluster_id,
            group: context.group,
            height: snapshot.ordering.height,
            part_sizes: Vec::new(),
            chunk_digests: Vec::new(),
        };
        Self { manifest, file, snapshot: Some(snapshot), unwritten_bytes: Bytes::new() }
    }

    pub fn is_complete(&self) -> bool {
        self.snapshot.is_none()
    }

    /// Writes about `CHUNK_SIZE` bytes, and returns how many.
    pub fn write_chunks(&mut self) -> io::Result<usize> {
        let mut byte_count = 0;
        while let Some(snapshot) = self.snapshot.as_ref().filter(|_| byte_count < CHUNK_SIZE) {
            if !self.unwritten_bytes.is_empty() {
                let chunk =
                    self.unwritten_bytes.split_to(self.unwritten_bytes.len().min(CHUNK_SIZE));
                self.manifest.chunk_digests.push(CHUNK_DOMAIN.hash_bytes(&chunk));
                self.file.append_record(&chunk)?;
                byte_count += chunk.len();
            } else if let Some(part) = snapshot.encode_part(self.manifest.part_sizes.len()) {
                self.manifest.part_sizes.push(part.len() as u64);
                self.unwritten_bytes = part.into();
            } else {
                (self.snapshot, self.unwritten_bytes) = (None, Bytes::new());
            }
        }
        Ok(byte_count)
    }
}
