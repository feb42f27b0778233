//! Executes one block in some shards, on any thread. No result depends on which shards share a job.

use super::routing::{LaneIndex, RoutedBlock};
use crate::frontend::KeyChange;
use bytes::Bytes;
use qcx_engine::{AccountWork, LeafBuffer, Recipients, ShardEngine, ShardSnapshot, StateHasher};
use qcx_protocol::merkle::hash_leaf;
use qcx_protocol::{AccountId, Digest, Height, PublicKey};
use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

/// Scratch buffers are freed after a job whose leaves exceed this size.
const MAX_RETAINED_LEAF_BYTES: usize = 4 * 1024 * 1024;

thread_local! {
    static SCRATCH: RefCell<(LeafBuffer, StateHasher)> = RefCell::default();
}

/// Owns the engines of its shards until `GroupState::finish_job` takes them back.
pub struct ShardJob {
    /// Identifies the state that the engines belong to, which a checkpoint may replace meanwhile.
    pub(super) generation: u64,
    pub(super) block: Arc<RoutedBlock>,
    pub(super) lanes: Vec<LaneIndex>,
    /// One for each of `lanes`. An engine has several kilobytes, so it moves in a box.
    #[expect(clippy::vec_box)]
    pub(super) engines: Vec<Box<ShardEngine>>,
}

pub struct FinishedJob {
    pub(super) job: ShardJob,
    /// One for each lane of `job`.
    pub(super) outputs: Vec<ShardOutput>,
}

/// The result of one block in one shard.
pub(super) struct ShardOutput {
    pub height: Height,
    pub state_root: Digest,
    pub snapshot: Option<Box<ShardSnapshot>>,
    pub key_changes: Vec<KeyChange>,
    pub account_work: Vec<(AccountId, AccountWork)>,
    /// Those of all shards of the job.
    leaves: Arc<HashedLeaves>,
    leaf_range: Range<usize>,
}

struct HashedLeaves {
    bytes: Bytes,
    keys: Vec<PublicKey>,
    entries: Vec<LeafEntry>,
}

struct LeafEntry {
    hash: Digest,
    byte_range: Range<usize>,
    /// `None` for a market leaf.
    key_range: Option<Range<usize>>,
}

pub(super) struct HashedLeaf<'a> {
    pub bytes: Bytes,
    pub hash: Digest,
    pub recipients: Recipients<'a>,
}

impl std::fmt::Debug for FinishedJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "FinishedJob(height {}, lanes {:?})",
            self.job.block.height, self.job.lanes
        )
    }
}

impl ShardJob {
    pub fn run(mut self) -> FinishedJob {
        let outputs = SCRATCH.with_borrow_mut(|scratch| {
            let (buffer, hasher) = scratch;
            let outputs = self.execute_block(buffer, hasher);
            if buffer.as_bytes().len() > MAX_RETAINED_LEAF_BYTES {
                *scratch = Default::default();
            }
            scratch.0.clear();
            outputs
        });
        FinishedJob { job: self, outputs }
    }

    fn execute_block(
        &mut self,
        buffer: &mut LeafBuffer,
        hasher: &mut StateHasher,
    ) -> Vec<ShardOutput> {
        let Self { block, lanes, engines, .. } = self;
        let parts = (lanes.iter().enumerate())
            .flat_map(|(index, &lane)| block.iter_parts(lane).map(move |part| (index, part)));
        qcx_engine::execute_requests(engines, parts, block.time);
        let leaf_ranges = Vec::from_iter(engines.iter_mut().map(|engine| {
            let start = buffer.len();
            engine.finish_batch(block.time, buffer);
            start..buffer.len()
        }));
        hasher.update_roots(engines.iter_mut().map(Box::as_mut));
        let leaves = Arc::new(HashedLeaves::new(buffer));
        let outputs = engines.iter().zip(leaf_ranges).map(|(engine, leaf_range)| {
            let key_changes = (buffer.key_changes().iter())
                .filter(|change| change.shard == engine.shard())
                .map(|&qcx_engine::KeyChange { account, key, is_added, .. }| KeyChange {
                    account,
                    key,
                    is_added,
                });
            ShardOutput {
                height: block.height,
                state_root: engine.state_root(),
                snapshot: block.is_checkpoint.then(|| Box::new(engine.create_snapshot())),
                key_changes: key_changes.collect(),
                account_work: buffer.list_account_work(engine.shard()).collect(),
                leaves: leaves.clone(),
                leaf_range,
            }
        });
        outputs.collect()
    }
}

impl HashedLeaves {
    fn new(buffer: &LeafBuffer) -> Self {
        let (mut keys, mut offset) = (Vec::with_capacity(buffer.len()), 0);
        let entries = Vec::from_iter(buffer.iter().map(|leaf| {
            offset += leaf.bytes.len();
            let key_range = match leaf.recipients {
                Recipients::Keys(recipients) => {
                    keys.extend_from_slice(recipients);
                    Some(keys.len() - recipients.len()..keys.len())
                }
                Recipients::MarketSubscribers => None,
            };
            let byte_range = offset - leaf.bytes.len()..offset;
            LeafEntry { hash: hash_leaf(leaf.bytes), byte_range, key_range }
        }));
        Self { bytes: Bytes::copy_from_slice(buffer.as_bytes()), keys, entries }
    }
}

impl ShardOutput {
    pub fn iter_leaves(&self) -> impl ExactSizeIterator<Item = HashedLeaf<'_>> {
        let HashedLeaves { bytes, keys, entries } = &*self.leaves;
        entries[self.leaf_range.clone()].iter().map(|entry| HashedLeaf {
            bytes: bytes.slice(entry.byte_range.clone()),
            hash: entry.hash,
            recipients: (entry.key_range.clone())
                .map_or(Recipients::MarketSubscribers, |range| Recipients::Keys(&keys[range])),
        })
    }
}
