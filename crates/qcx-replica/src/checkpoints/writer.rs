//! Writes one of this replica's snapshots, a chunk at a time.

use super::manifest::{CHUNK_DOMAIN, CHUNK_SIZE};
use super::{Manifest, Snapshot};
use crate::ReplicaContext;
use qcx_engine::ShardSnapshot;
use qcx_protocol::{Sequence, ShardId, codec};
use qcx_storage::checkpoint::{CheckpointStore, CheckpointWriter};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;

/// A shard is hot if it has more than this many times the mean event count.
const HOT_SHARD_FACTOR: u64 = 2;

enum Part {
    Shard(Box<ShardSnapshot>),
    Encoded(Vec<u8>),
}

pub struct SnapshotWriter {
    pub manifest: Manifest,
    pub file: CheckpointWriter,
    queued_parts: VecDeque<Part>,
    current_part: Vec<u8>,
    /// Of the first unwritten byte of `current_part`.
    offset: usize,
}

impl SnapshotWriter {
    /// Execution copies each page that it changes until the shard is encoded, so hot shards are
    /// encoded at once. The others are encoded as they are written, into a reused buffer, which limits
    /// heap growth. `sequences` holds each shard's sequence at the previous call.
    pub fn create(
        context: &ReplicaContext,
        Snapshot { ordering, execution }: Snapshot,
        sequences: &mut BTreeMap<ShardId, Sequence>,
        store: &mut CheckpointStore,
    ) -> io::Result<Self> {
        let header = execution.encode_part(0);
        let shards = execution.into_shards();
        let mut event_counts = Vec::from_iter(shards.iter().enumerate().map(|(index, shard)| {
            let previous = sequences.insert(shard.shard(), shard.sequence());
            (index, shard.sequence().saturating_sub(previous.unwrap_or(0)))
        }));
        event_counts.sort_by_key(|&(_, count)| Reverse(count));
        let total_count: u64 = event_counts.iter().map(|&(_, count)| count).sum();
        let shard_count = shards.len() as u64;
        event_counts.retain(|&(_, count)| count * shard_count > HOT_SHARD_FACTOR * total_count);
        let mut parts = VecDeque::from_iter(shards.into_iter().map(Box::new).map(Part::Shard));
        for (index, _) in event_counts {
            if let Part::Shard(shard) = &parts[index] {
                parts[index] = Part::Encoded(shard.encode());
            }
        }
        parts.push_front(Part::Encoded(header));
        parts.push_front(Part::Encoded(codec::encode(&ordering)));
        let manifest = Manifest {
            cluster_id: context.cluster_id,
            group: context.group,
            height: ordering.height,
            part_sizes: Vec::new(),
            chunk_digests: Vec::new(),
        };
        let file = store.create_checkpoint()?;
        Ok(Self { manifest, file, queued_parts: parts, current_part: Vec::new(), offset: 0 })
    }

    pub fn is_complete(&self) -> bool {
        self.queued_parts.is_empty() && self.offset == self.current_part.len()
    }

    /// Writes about `CHUNK_SIZE` bytes, and returns how many.
    pub fn write_chunks(&mut self) -> io::Result<usize> {
        let mut byte_count = 0;
        while byte_count < CHUNK_SIZE {
            if let Some(chunk) = self.current_part[self.offset..].chunks(CHUNK_SIZE).next() {
                self.manifest.chunk_digests.push(CHUNK_DOMAIN.hash_bytes(chunk));
                self.file.append_record(chunk)?;
                self.offset += chunk.len();
                byte_count += chunk.len();
                continue;
            }
            self.current_part = match self.queued_parts.pop_front() {
                None => break,
                Some(Part::Encoded(bytes)) => bytes,
                Some(Part::Shard(shard)) => {
                    shard.encode_with_buffer(std::mem::take(&mut self.current_part))
                }
            };
            self.manifest.part_sizes.push(self.current_part.len() as u64);
            self.offset = 0;
        }
        Ok(byte_count)
    }
}
