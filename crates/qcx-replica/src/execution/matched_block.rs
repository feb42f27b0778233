//! The two steps of a batch: matching, which needs the shard's engine, and encoding and hashing,
//! which need only its state tree.

use super::lag;
use super::routing::{LaneIndex, RoutedBlock};
use super::shard_output::{HashedLeaves, OutputSummary, ShardOutput};
use qcx_engine::{BatchOutput, LeafBuffer, ShardEngine, ShardSnapshot, StateChanges, StateTree};
use qcx_protocol::capability::Capability;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::salt::SaltSecret;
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
    /// The start of the shard's range in `MatchedBlock::leaves`.
    first_leaf_index: usize,
    salt_secret: Option<SaltSecret>,
    snapshot: Option<Box<ShardSnapshot>>,
    final_state: Option<Box<ShardSnapshot>>,
}

/// The results of one block in some shards, before hashing.
#[derive(Default)]
pub struct MatchedBlock {
    shards: Vec<MatchedShard>,
    leaves: LeafBuffer,
    /// The output of the only one of `shards`, if `hash_results` must encode it.
    unencoded: Option<BatchOutput>,
    changes: StateChanges,
}

/// A batch whose parts have executed, and that has not ended.
pub struct OpenBatch {
    lane: LaneIndex,
    initial_rules: RulesVersion,
}

/// Executes the parts of `block` that belong to `lane`, without ending the batch. `decoded_range` is
/// their range in `parts`, if the caller has decoded and prefetched them. The engine keeps `output`
/// until `MatchedBlock::finish_batch`.
pub fn match_parts(
    block: &RoutedBlock,
    (lane, engine): (LaneIndex, &mut ShardEngine),
    (parts, output): (&mut PartBuffer, &mut BatchOutput),
    decoded_range: Option<Range<usize>>,
) -> OpenBatch {
    let batch = OpenBatch { lane, initial_rules: engine.rules_version() };
    engine.swap_output(output);
    if block.skips_lost_sequences {
        engine.skip_lost_sequences();
        if let Some(&group) = block.lost_moves.get(&engine.shard()) {
            engine.apply_lost_move(group);
        }
    }
    engine.advance_time(block.time);
    if let Some(range) = decoded_range {
        engine.execute_parts(parts[range].iter(), block.time);
        return batch;
    }
    let event_count = block.routes.event_counts[lane] as usize;
    qcx_engine::prefetch_engines(std::iter::once((&*engine, event_count)));
    for indexes in qcx_engine::split_into_windows(block.list_parts(lane), event_count) {
        block.decode_parts(indexes.iter(), parts);
        qcx_engine::prefetch_requests(std::iter::once((&*engine, &parts[..])));
        engine.execute_parts(parts.iter(), block.time);
    }
    batch
}

impl MatchedBlock {
    pub fn with_capacity(shard_count: usize, event_count: usize) -> Self {
        Self {
            shards: Vec::with_capacity(shard_count),
            leaves: LeafBuffer::with_capacity(event_count),
            unencoded: None,
            changes: StateChanges::with_capacity(shard_count, event_count),
        }
    }

    /// Executes `block` in one shard, and leaves all encoding to `hash_results`.
    pub fn match_shard(
        block: &RoutedBlock,
        (lane, engine): (LaneIndex, &mut ShardEngine),
        parts: &mut PartBuffer,
    ) -> Self {
        let event_count = block.routes.event_counts[lane] as usize;
        let mut output = BatchOutput::with_capacity(event_count);
        let batch = match_parts(block, (lane, engine), (parts, &mut output), None);
        let mut matched = Self::with_capacity(1, event_count);
        matched.end_batch(block, (batch, engine), &mut output);
        Self { unencoded: Some(output), ..matched }
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = MatchedBatch> {
        self.shards.iter().map(|shard| shard.batch)
    }

    /// Copies the results while the engine's changes are in the cache, and takes `output` back.
    pub fn finish_batch(
        &mut self,
        block: &RoutedBlock,
        (batch, engine): (OpenBatch, &mut ShardEngine),
        output: &mut BatchOutput,
    ) {
        self.end_batch(block, (batch, engine), output);
        output.write_leaves(&mut self.leaves);
    }

    fn end_batch(
        &mut self,
        block: &RoutedBlock,
        (OpenBatch { lane, initial_rules }, engine): (OpenBatch, &mut ShardEngine),
        output: &mut BatchOutput,
    ) {
        let was_frozen = engine.is_frozen();
        engine.end_batch(block.time);
        engine.swap_output(output);
        self.changes.collect_changes(engine);
        let can_lag = engine.has_capability(Capability::ShardLag);
        let (event_count, work) = (block.routes.event_counts[lane], engine.last_batch_work());
        let duration = can_lag.then(|| lag::compute_duration(initial_rules, event_count, work));
        let (height, time, duration) = (block.height, block.time, duration.unwrap_or_default());
        let timing = BatchTiming { height, time, duration };
        let is_final = engine.is_frozen() && !was_frozen;
        self.shards.push(MatchedShard {
            batch: MatchedBatch { lane, timing, status: EngineStatus::new(engine) },
            shard: engine.shard(),
            first_leaf_index: self.leaves.len(),
            salt_secret: engine.get_salt_secret(),
            snapshot: block.is_checkpoint.then(|| Box::new(engine.share_snapshot())),
            final_state: is_final.then(|| Box::new(engine.share_snapshot())),
        });
    }

    /// Hashes all shards together, which fills the SIMD lanes. `trees` are those of `iter_batches`.
    pub fn hash_results(
        self,
        trees: &mut [(LaneIndex, Box<StateTree>)],
    ) -> impl Iterator<Item = (LaneIndex, ShardOutput)> {
        let Self { shards, leaves: mut buffer, unencoded, changes } = self;
        unencoded.into_iter().for_each(|mut output| output.write_leaves(&mut buffer));
        let ends = shards.iter().map(|shard| shard.first_leaf_index).chain([buffer.len()]).skip(1);
        let mut ranges = Vec::from_iter(
            shards.iter().zip(ends).map(|(it, end)| (it.first_leaf_index..end, it.salt_secret)),
        );
        changes.update_trees(trees.iter_mut().map(|(_, tree)| &mut **tree));
        let leaves = Arc::new(HashedLeaves::from_buffer(&buffer, &mut ranges));
        let ranges = ranges.into_iter().map(|(range, _)| range);
        shards.into_iter().zip(ranges).zip(trees).map(
            move |((matched, leaf_range), (lane, tree))| {
                let MatchedShard { batch, shard, snapshot, final_state, .. } = matched;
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
            },
        )
    }
}
