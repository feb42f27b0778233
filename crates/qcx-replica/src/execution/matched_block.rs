//! The two steps of a batch: matching, which needs the shard's engine, and hashing, which needs only
//! its state tree.

use super::routing::{LaneIndex, RoutedBlock};
use super::shard_output::{HashedLeaves, OutputSummary, ShardOutput};
use bytes::Bytes;
use qcx_engine::{BatchOutput, LeafBuffer, ShardEngine, ShardSnapshot, StateChanges, StateTree};
use qcx_protocol::capability::Capability;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::{Height, PartBuffer, ShardId, Timestamp};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// What a lane knows about its engine while a job owns it.
#[derive(Clone, Copy, Debug)]
pub struct EngineStatus {
    pub rules_version: RulesVersion,
    pub missing_rules: Option<RulesNumber>,
    pub next_deadline: Option<Timestamp>,
    pub batch_count: u64,
}

impl EngineStatus {
    pub fn new(engine: &ShardEngine) -> Self {
        Self {
            rules_version: engine.rules_version(),
            missing_rules: engine.missing_rules(),
            next_deadline: engine.next_deadline(),
            batch_count: engine.batch_count(),
        }
    }
}

/// The inputs of the lag rule for one batch.
#[derive(Clone, Copy, Debug)]
pub struct BatchTiming {
    pub height: Height,
    pub time: Timestamp,
    /// The result of `lag::compute_duration`.
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct MatchedBatch {
    pub lane: LaneIndex,
    pub timing: BatchTiming,
    pub status: EngineStatus,
}

struct MatchedShard {
    batch: MatchedBatch,
    shard: ShardId,
    /// The shard's range in `MatchedBlock::leaves`.
    leaf_range: Range<usize>,
    snapshot: Option<Box<ShardSnapshot>>,
    final_state: Option<Box<ShardSnapshot>>,
}

/// The results of one block in some shards, before hashing.
#[derive(Default)]
pub struct MatchedBlock {
    shards: Vec<MatchedShard>,
    leaves: LeafBuffer,
    changes: StateChanges,
}

/// Executes the parts of `block` that belong to `lane`, without ending the batch. `decoded_range` is
/// their range in `parts`, if the caller has decoded and prefetched them. The engine keeps `output`
/// until `MatchedBlock::finish_batch`.
pub fn match_parts(
    block: &RoutedBlock,
    (lane, engine): (LaneIndex, &mut ShardEngine),
    (parts, output): &mut (PartBuffer, BatchOutput),
    decoded_range: Option<Range<usize>>,
) {
    engine.swap_output(output);
    if block.skips_lost_sequences {
        engine.skip_lost_sequences();
    }
    engine.advance_time(block.time);
    if let Some(range) = decoded_range {
        return engine.execute_parts(parts[range].iter(), block.time);
    }
    let event_count = block.routes.event_counts[lane] as usize;
    for indexes in qcx_engine::split_into_windows(block.list_parts(lane), event_count) {
        block.decode_parts(indexes.iter(), parts);
        qcx_engine::prefetch_requests(std::iter::once((&*engine, &parts[..])));
        engine.execute_parts(parts.iter(), block.time);
    }
}

impl MatchedBlock {
    pub fn with_capacity(shard_count: usize, event_count: usize) -> Self {
        Self {
            shards: Vec::with_capacity(shard_count),
            leaves: LeafBuffer::with_capacity(event_count),
            changes: StateChanges::with_capacity(shard_count, event_count),
        }
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = MatchedBatch> {
        self.shards.iter().map(|shard| shard.batch)
    }

    /// Copies the results while the engine's changes are in the cache, and takes `output` back.
    pub fn finish_batch(
        &mut self,
        block: &RoutedBlock,
        (lane, engine): (LaneIndex, &mut ShardEngine),
        output: &mut BatchOutput,
    ) {
        let (start, was_frozen) = (self.leaves.len(), engine.is_frozen());
        engine.finish_batch(block.time, &mut self.leaves);
        engine.swap_output(output);
        self.changes.collect_changes(engine);
        let can_lag = engine.has_capability(Capability::ShardLag);
        let duration = can_lag.then(|| block.compute_duration(lane, engine.last_batch_work()));
        let (height, time, duration) = (block.height, block.time, duration.unwrap_or_default());
        let timing = BatchTiming { height, time, duration };
        let is_final = engine.is_frozen() && !was_frozen;
        self.shards.push(MatchedShard {
            batch: MatchedBatch { lane, timing, status: EngineStatus::new(engine) },
            shard: engine.shard(),
            leaf_range: start..self.leaves.len(),
            snapshot: block.is_checkpoint.then(|| Box::new(engine.share_snapshot())),
            final_state: is_final.then(|| Box::new(engine.share_snapshot())),
        });
    }

    /// Hashes all shards together, which fills the SIMD lanes. `trees` are those of `iter_batches`.
    pub fn hash_results(
        self,
        trees: &mut [(LaneIndex, Box<StateTree>)],
    ) -> impl Iterator<Item = (LaneIndex, ShardOutput)> {
        let Self { shards, leaves: buffer, changes } = self;
        changes.update_trees(trees.iter_mut().map(|(_, tree)| &mut **tree));
        let entries = buffer.iter().map(|leaf| (leaf.bytes.len(), leaf.recipients));
        let leaves = Arc::new(HashedLeaves::new(
            Bytes::copy_from_slice(buffer.as_bytes()),
            entries,
            buffer.outcomes().into(),
        ));
        shards.into_iter().zip(trees).map(move |(matched, (lane, tree))| {
            let MatchedShard { batch, shard, leaf_range, snapshot, final_state } = matched;
            assert_eq!(batch.lane, *lane, "trees has the order of the matched shards");
            let BatchTiming { height, time, duration } = batch.timing;
            let output = ShardOutput {
                summary: OutputSummary { height, time, duration, state_root: tree.root() },
                snapshot,
                final_state,
                key_changes: buffer.list_key_changes(shard).collect(),
                account_work: buffer.list_account_work(shard).collect(),
                leaves: leaves.clone(),
                leaf_range,
            };
            (batch.lane, output)
        })
    }
}
