//! Splits a block's work into ranges of consecutive shards, which can execute in parallel.
//!
//! Shards share no state and leaves are in shard order, so the concatenated output of the
//! partitions does not depend on their number or boundaries.

use crate::frontend::KeyChange;
use bytes::Bytes;
use qcx_engine::{LeafBuffer, Recipients, ShardEngine, StateHasher};
use qcx_protocol::merkle::hash_leaf;
use qcx_protocol::{Digest, Genesis, PublicKey, RequestPart, ShardId, SignedRequest, Timestamp};
use std::sync::Arc;

/// Scratch buffers are freed after a block whose leaves exceed this size.
const MAX_RETAINED_LEAF_BYTES: usize = 4 * 1024 * 1024;

/// An engine has several kilobytes, and moves to a worker thread and back in every block.
pub type BoxedEngine = Box<ShardEngine>;

/// Returns no part unless the request's signature is known to be valid.
fn get_executable_parts(request: &SignedRequest) -> &[RequestPart] {
    if request.verdict() == Some(true) { request.parts() } else { &[] }
}

/// A shard's part of the current block.
#[derive(Default)]
pub struct ShardWork {
    /// Indices into the block's requests, and into their parts.
    pub part_indices: Vec<(usize, usize)>,
    pub event_count: usize,
}

/// Assigns the parts of requests to a group's engines. Cloning is cheap.
#[derive(Clone)]
pub struct ShardRouter {
    /// For each shard of the venue, the index of its engine.
    engine_indices: Arc<[Option<usize>]>,
    engine_count: usize,
}

impl ShardRouter {
    /// `shards` are those of the group, in order.
    pub fn new(genesis: &Genesis, shards: &[ShardId]) -> Self {
        let venue_shards = (0..genesis.shard_groups.len() as u16).map(ShardId);
        let engine_indices = venue_shards.map(|shard| shards.binary_search(&shard).ok()).collect();
        Self { engine_indices, engine_count: shards.len() }
    }

    pub fn find_engine_index(&self, shard: ShardId) -> Option<usize> {
        *self.engine_indices.get(usize::from(shard.0))?
    }

    /// Fills `work` and returns the number of events. A request with an invalid signature, or for
    /// a shard of another group, has no effect.
    pub fn distribute_requests(
        &self,
        requests: &[SignedRequest],
        work: &mut Vec<ShardWork>,
    ) -> usize {
        work.resize_with(self.engine_count, ShardWork::default);
        for work in work.iter_mut() {
            work.part_indices.clear();
            work.event_count = 0;
        }
        for (request, request_index) in requests.iter().zip(0..) {
            for (part, part_index) in get_executable_parts(request).iter().zip(0..) {
                if let Some(engine_index) = self.find_engine_index(part.shard) {
                    let work = &mut work[engine_index];
                    work.part_indices.push((request_index, part_index));
                    work.event_count += part.events.len();
                }
            }
        }
        work.iter().map(|work| work.event_count).sum()
    }
}

/// Buffers that one partition reuses between blocks.
#[derive(Default)]
pub struct Scratch {
    leaves: LeafBuffer,
    hasher: StateHasher,
}

/// A part of an `ExecutedBatch`. Leaf indices are relative to the partition.
#[derive(Default)]
pub struct PartitionOutput {
    pub leaves: Vec<Bytes>,
    pub leaf_hashes: Vec<Digest>,
    pub recipients: Vec<(PublicKey, u32)>,
    pub market_leaves: Vec<(ShardId, u32)>,
    pub key_changes: Vec<KeyChange>,
}

impl PartitionOutput {
    #[must_use]
    pub fn append_output(mut self, mut next: Self) -> Self {
        let offset = self.leaves.len() as u32;
        self.leaves.append(&mut next.leaves);
        self.leaf_hashes.append(&mut next.leaf_hashes);
        self.recipients.extend(next.recipients.iter().map(|&(key, index)| (key, index + offset)));
        let market_leaves =
            next.market_leaves.iter().map(|&(shard, index)| (shard, index + offset));
        self.market_leaves.extend(market_leaves);
        self.key_changes.append(&mut next.key_changes);
        self
    }
}

/// Owns its part of the group's state while it executes.
pub struct Partition {
    pub engines: Vec<BoxedEngine>,
    pub work: Vec<ShardWork>,
    pub scratch: Scratch,
}

impl Partition {
    pub fn execute_requests(
        &mut self,
        requests: &[SignedRequest],
        time: Timestamp,
    ) -> PartitionOutput {
        let routed_requests = self.work.iter().enumerate().flat_map(|(engine_index, work)| {
            let indices = work.part_indices.iter();
            indices.map(move |&(request, part)| (engine_index, &requests[request].parts()[part]))
        });
        qcx_engine::execute_requests(&mut self.engines, routed_requests, time);
        for engine in self.engines.iter_mut() {
            // Also for a shard without requests, because one of its deadlines may be due.
            engine.finish_batch(time, &mut self.scratch.leaves);
        }
        self.scratch.hasher.update_roots(self.engines.iter_mut().map(Box::as_mut));
        let output = collect_output(&self.scratch.leaves);
        if self.scratch.leaves.as_bytes().len() > MAX_RETAINED_LEAF_BYTES {
            self.scratch = Scratch::default();
        }
        self.scratch.leaves.clear();
        output
    }
}

fn collect_output(buffer: &LeafBuffer) -> PartitionOutput {
    let mut bytes = Bytes::copy_from_slice(buffer.as_bytes());
    let mut output = PartitionOutput {
        leaves: buffer.iter().map(|leaf| bytes.split_to(leaf.bytes.len())).collect(),
        leaf_hashes: buffer.iter().map(|leaf| hash_leaf(leaf.bytes)).collect(),
        recipients: Vec::with_capacity(buffer.len()),
        ..PartitionOutput::default()
    };
    for (leaf, index) in buffer.iter().zip(0..) {
        match leaf.recipients {
            Recipients::Keys(keys) => {
                output.recipients.extend(keys.iter().map(|&key| (key, index)))
            }
            Recipients::MarketSubscribers => output.market_leaves.push((leaf.shard, index)),
        }
    }
    for &qcx_engine::KeyChange { account, key, is_added, .. } in buffer.key_changes() {
        output.key_changes.push(KeyChange { account, key, is_added });
    }
    output
}

/// Moves all of `engines` and `work`, in order, to at most `max_count` partitions with similar event
/// counts.
pub fn split_shards(
    engines: &mut Vec<BoxedEngine>,
    work: &mut Vec<ShardWork>,
    scratches: &mut Vec<Scratch>,
    max_count: usize,
) -> Vec<Partition> {
    let (mut engines, mut work) = (engines.drain(..), work.drain(..));
    let mut partitions = Vec::with_capacity(max_count);
    while work.len() > 0 {
        let shard_count =
            count_first_partition_shards(work.as_slice(), max_count - partitions.len());
        partitions.push(Partition {
            engines: engines.by_ref().take(shard_count).collect(),
            work: work.by_ref().take(shard_count).collect(),
            scratch: scratches.pop().unwrap_or_default(),
        });
    }
    partitions
}

/// Returns the length of the prefix of `work` that is nearest to its share of the events.
fn count_first_partition_shards(work: &[ShardWork], partition_count: usize) -> usize {
    let share = work.iter().map(|shard| shard.event_count).sum::<usize>() / partition_count;
    let mut event_count = 0;
    let first_excluded = work.iter().position(|shard| {
        let is_excluded = event_count > 0 && event_count + shard.event_count / 2 > share;
        event_count += shard.event_count;
        is_excluded && shard.event_count > 0
    });
    first_excluded.unwrap_or(work.len())
}
