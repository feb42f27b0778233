//! The deterministic state machine of a group: blocks in, headers and leaves out.
//!
//! It is a pipeline. `push_block` queues a block, `take_jobs` hands out the shards that can advance,
//! `apply_result` takes their results, and `take_batch` assembles the next header. No result depends on
//! the order or the timing of these calls.

use super::lane::Lane;
use super::partial_snapshot::PartialSnapshot;
use super::routing::{LaneIndex, RoutedBlock, ShardRouter};
use super::shard_job::{JobResult, ShardJob, ShardTask, SharedExecution};
use super::shard_output::ShardOutput;
use super::{ApprovedHeights, ExecutedBatch, ExecutionSnapshot, SnapshotError};
use crate::disaster_recovery::decode_lost_moves;
use crate::frontend::KeyChange;
use crate::verification::VerifiedBlock;
use bytes::Bytes;
use qcx_engine::{Recipients, ShardEngine, ShardSnapshot, StateTree, Venue};
use qcx_protocol::capability::Capability;
use qcx_protocol::header::{Header, compute_requests_digest};
use qcx_protocol::merkle::{MerkleProof, MerkleTree, hash_leaf};
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::salt::PADDING_LEAF;
use qcx_protocol::shard_move::{GroupDefinition, SourceBlock};
use qcx_protocol::{
    AccountId, Committee, Digest, Genesis, GroupId, Height, PublicKey, ShardId, Timestamp,
};
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// More jobs than threads let the others make up for a thread that starts late.
const MAX_JOBS_PER_BLOCK: usize = 24;
/// The job of such a batch returns its engine before hashing, because a burst's next block is near.
const MIN_LARGE_BATCH_EVENTS: usize = 512;
const MIN_REPORTED_SHARD_DELAY: Duration = Duration::from_millis(20);
/// No shard executes more of the group's events than this ahead of the shards that the next header
/// waits for. Work on later blocks would take their threads; see journal/oldest-blocks-first.md.
const MAX_LEAD_EVENTS: u64 = 16_384;
/// The job size of `execute_block`.
const OFFLINE_EVENTS_PER_JOB: usize = 256;

/// The engines of a group's shards and the latest header. It has no key, clock or I/O.
pub struct GroupState {
    venue: Arc<Venue>,
    group: GroupId,
    /// `None` at genesis.
    header: Option<Header>,
    committees: Arc<[Committee]>,
    router: ShardRouter,
    /// In shard order.
    lanes: Vec<Lane>,
    /// The argument of `ShardEngine::set_group_time`.
    start_time: Timestamp,
    /// The consecutive blocks that lack a header, or that some lane has not executed.
    blocks: VecDeque<Arc<RoutedBlock>>,
    snapshots: VecDeque<PartialSnapshot>,
    /// The number of installed snapshots.
    generation: u64,
    missing_rules: Option<MissingRules>,
    /// The last block that `take_delayed_senders` has covered.
    listed_height: Height,
    pub(super) approved_heights: ApprovedHeights,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the administrators have activated rules version {version} in shard {shard} at height {height}, \
     but this release supports only versions up to {latest}. Install a release that has version \
     {version}, and start it with the same data directory",
    latest = RulesVersion::LATEST.to_number()
)]
pub struct MissingRules {
    pub shard: ShardId,
    pub height: Height,
    pub version: RulesNumber,
}

impl GroupState {
    /// Creates the genesis state. `genesis` must have passed `Genesis::validate`.
    pub fn new(genesis: &Genesis, group: GroupId) -> Self {
        let (venue, shards) = (Venue::new(genesis), genesis.list_shards(group));
        let engines = shards.into_iter().map(|shard| ShardEngine::new(&venue, shard));
        Self::from_engines(genesis, group, engines.collect())
    }

    pub fn restore(genesis: &Genesis, snapshot: ExecutionSnapshot) -> Result<Self, SnapshotError> {
        let (venue, group) = (Venue::new(genesis), snapshot.header.group);
        snapshot.check_possible_shards(genesis, group)?;
        let engines = snapshot.shards.iter().map(|shard| ShardEngine::new(&venue, shard.shard()));
        let mut state = Self::from_engines(genesis, group, engines.collect());
        state.install_snapshot(snapshot).map(|()| state)
    }

    /// Creates the state at height 0. `engines` are in shard order.
    pub fn from_engines(genesis: &Genesis, group: GroupId, engines: Vec<ShardEngine>) -> Self {
        let engines = engines.into_par_iter().with_max_len(1).map(add_tree);
        Self::from_hashed_engines(genesis, group, engines.collect())
    }

    pub fn from_hashed_engines(
        genesis: &Genesis,
        group: GroupId,
        engines: Vec<(ShardEngine, StateTree)>,
    ) -> Self {
        let shards = Vec::from_iter(engines.iter().map(|(engine, _)| engine.shard()));
        let mut approved_heights = ApprovedHeights::default();
        approved_heights
            .raise_heights(engines.iter().flat_map(|(engine, _)| engine.iter_released_prefixes()));
        let (lanes, start_time) = create_lanes(engines, group, 0);
        Self {
            approved_heights,
            venue: Venue::new(genesis),
            group,
            header: None,
            committees: Arc::default(),
            router: ShardRouter::new(genesis, &shards),
            lanes,
            start_time,
            blocks: VecDeque::new(),
            snapshots: VecDeque::new(),
            generation: 0,
            missing_rules: None,
            listed_height: 0,
        }
    }

    /// Queues the block after `get_queued_height`. `committees` lead from genesis to the one that
    /// formed its QC, and `time` is the sequencer's horizon after it. With `is_checkpoint`,
    /// `take_snapshot` later returns the state after it.
    pub fn push_block(
        &mut self,
        block: VerifiedBlock,
        committees: &[Committee],
        time: Timestamp,
        is_checkpoint: bool,
    ) {
        if self.committees.len() != committees.len() {
            self.committees = committees.into();
        }
        let routes = self.router.route_block(&block);
        let preceding_count = self.blocks.back().map_or(0, |last| last.total_event_count);
        self.blocks.push_back(Arc::new(RoutedBlock {
            height: self.get_queued_height() + 1,
            time,
            total_event_count: preceding_count + routes.count_events(),
            routes,
            requests_digest: compute_requests_digest(block.iter_requests()),
            skips_lost_sequences: block.certified().block.skips_lost_sequences(),
            lost_moves: decode_lost_moves(&block.certified().block),
            block,
            committees: self.committees.clone(),
            is_checkpoint,
        }));
        (0..self.lanes.len()).for_each(|index| self.skip_idle_blocks(index));
    }

    fn get_block_index(&self, height: Height) -> usize {
        self.blocks.front().map_or(0, |first| (height - first.height) as usize)
    }

    fn skip_idle_blocks(&mut self, index: LaneIndex) {
        let blocks =
            self.blocks.range(self.get_block_index(self.lanes[index].executed_height + 1)..);
        self.lanes[index].skip_idle_blocks(blocks.map(Arc::as_ref));
    }

    /// Returns the last block that any shard may execute now. A hot shard holds back no other, because
    /// it can use only two threads. Nor does a lagging one, for which no header waits.
    fn compute_max_height(&self) -> Height {
        let cold_lanes = self.lanes.iter().filter(|lane| !lane.is_hot);
        let min_height = cold_lanes.map(|lane| lane.executed_height).min();
        let index = min_height.map(|height| self.get_block_index(height.max(self.height()) + 1));
        let Some(first) = index.and_then(|index| self.blocks.get(index)) else {
            return Height::MAX;
        };
        let max_count = first.total_event_count + MAX_LEAD_EVENTS;
        let block_count = self.blocks.partition_point(|block| block.total_event_count <= max_count);
        self.blocks[block_count - 1].height
    }

    /// Returns jobs for all shards that can advance: first those of the shards with a backlog or a large
    /// batch, and then lowest block first. A shard for which `has_reader` holds stays within one block
    /// of the header, so that it can be read at each.
    pub fn take_jobs(
        &mut self,
        min_events_per_job: usize,
        has_reader: impl Fn(ShardId) -> bool,
    ) -> Vec<ShardJob> {
        let (height, mut runnable, mut tasks) = (self.height(), Vec::new(), Vec::new());
        let max_height = self.compute_max_height();
        for index in 0..self.lanes.len() {
            let block_index = self.get_block_index(self.lanes[index].executed_height + 1);
            let Some(block) = self.blocks.get(block_index) else { continue };
            let lane = &mut self.lanes[index];
            tasks.extend(lane.take_blocked_task(block));
            if lane.get_engine().is_none() {
                continue;
            }
            let max_height = if has_reader(lane.shard) { height + 1 } else { max_height };
            if block.height > max_height {
                continue;
            }
            let mut later_blocks = (self.blocks.range(block_index + 1..))
                .take_while(|block| block.height <= max_height)
                .peekable();
            let event_count = block.routes.event_counts[index] as usize;
            // Small batches of shards that keep up with the header are faster in a shared job.
            let has_backlog = (event_count >= min_events_per_job || block.height <= height)
                && later_blocks.peek().is_some();
            if has_backlog || event_count >= MIN_LARGE_BATCH_EVENTS || !lane.is_hashed() {
                tasks.push(lane.take_match_task(block, later_blocks));
            } else {
                runnable.push((block_index, Reverse(event_count), index));
            }
        }
        tasks.extend(self.lanes.iter_mut().filter_map(Lane::take_hash_task));
        runnable.sort_unstable();
        for shards in runnable.chunk_by(|left, right| left.0 == right.0) {
            let block = &self.blocks[shards[0].0];
            let event_counts = shards.iter().map(|&(_, Reverse(count), index)| (index, count));
            for indexes in divide_lanes(event_counts, min_events_per_job) {
                let shards =
                    indexes.iter().map(|&index| self.lanes[index].take_engine_and_tree(block));
                let execution = SharedExecution::new(block.clone(), shards.collect());
                for &index in indexes.iter().filter(|_| indexes.len() > 1) {
                    self.lanes[index].shared_execution = Some(execution.clone());
                }
                tasks.push(ShardTask::Execute(execution));
            }
        }
        let create_job = |task| {
            let is_critical = match task {
                ShardTask::Match((index, _), _) | ShardTask::Hash((index, _), _) => {
                    self.lanes[index].is_hot
                }
                ShardTask::Execute(_) => false,
            };
            ShardJob { generation: self.generation, task, is_critical }
        };
        tasks.into_iter().map(create_job).collect()
    }

    pub fn apply_result(&mut self, result: JobResult) {
        let JobResult { generation, batches, mut unhashed, outputs, engines, trees } = result;
        if generation != self.generation {
            return;
        }
        for batch in batches {
            let lane = &mut self.lanes[batch.lane];
            if let Some(version) = batch.status.missing_rules {
                let (shard, height) = (lane.shard, batch.timing.height);
                self.missing_rules.get_or_insert(MissingRules { shard, height, version });
            }
            lane.add_batch(batch);
            lane.unhashed_blocks.extend(unhashed.take().map(|matched| *matched));
        }
        outputs.into_iter().for_each(|(index, output)| self.lanes[index].add_output(output));
        trees.into_iter().for_each(|(index, tree)| self.lanes[index].return_tree(tree));
        for (index, engine) in engines {
            self.approved_heights.raise_heights(engine.iter_released_prefixes());
            self.lanes[index].return_engine(engine);
            self.skip_idle_blocks(index);
        }
    }

    /// After an error, `take_batch` never returns another batch, so nothing invalid is signed.
    pub fn check_rules(&self) -> Result<(), MissingRules> {
        self.missing_rules.map_or(Ok(()), Err)
    }

    /// Returns the batch at the next height, once every shard has the results that it covers.
    pub fn take_batch(&mut self) -> Option<ExecutedBatch> {
        self.check_rules().ok()?;
        let height = self.height() + 1;
        let block = self.blocks.get(self.get_block_index(height))?;
        let due_counts = self.lanes.iter().map(|lane| {
            let next_block = self.blocks.get(self.get_block_index(lane.executed_height + 1));
            lane.count_due_outputs(block, next_block.map(Arc::as_ref))
        });
        let due_counts: Vec<_> = due_counts.collect::<Option<_>>()?;
        let (block, mut outputs) = (block.clone(), Vec::with_capacity(self.lanes.len()));
        for (lane, count) in self.lanes.iter_mut().zip(due_counts) {
            let shard = lane.shard;
            lane.publish_outputs(count, &block, |output| outputs.push((shard, output)));
        }
        let mut batch = self.assemble_batch(&block, &outputs);
        batch.delayed_senders = self.take_delayed_senders(&batch.shard_delays);
        self.header = Some(batch.header);
        let min_height = self.lanes.iter().map(|lane| lane.executed_height).fold(height, Ord::min);
        self.blocks.drain(..self.get_block_index(min_height + 1));
        if block.is_checkpoint {
            self.snapshots.push_back(PartialSnapshot::new(batch.header, &self.lanes));
        }
        for snapshot in &mut self.snapshots {
            for (shard, output) in &mut outputs {
                snapshot.add_output(&batch.header, *shard, output);
            }
        }
        Some(batch)
    }

    fn assemble_batch(
        &self,
        block: &RoutedBlock,
        outputs: &[(ShardId, ShardOutput)],
    ) -> ExecutedBatch {
        let leaf_count = outputs.iter().map(|(_, output)| output.iter_leaves().len()).sum();
        let (mut leaves, mut hashes) =
            (Vec::with_capacity(leaf_count), Vec::with_capacity(leaf_count));
        let (mut recipients, mut market_leaves) = (Vec::with_capacity(leaf_count), Vec::new());
        let mut outcomes = Vec::with_capacity(2 * leaf_count);
        let (mut key_changes, mut account_work) = (Vec::new(), Vec::new());
        for (shard, output) in outputs {
            key_changes.extend_from_slice(&output.key_changes);
            account_work.extend(&output.account_work);
            if leaves.len() % 2 == 1 && output.has_salts() {
                leaves.push(Bytes::from_static(&PADDING_LEAF));
                hashes.push(hash_leaf(&PADDING_LEAF));
            }
            outcomes.extend(output.iter_outcomes(leaves.len() as u32));
            for leaf in output.iter_leaves() {
                let index = leaves.len() as u32;
                match leaf.recipients {
                    Recipients::Keys(keys) => {
                        recipients.extend(keys.iter().map(|&key| (key, index)))
                    }
                    Recipients::MarketSubscribers => market_leaves.push((*shard, index)),
                }
                leaves.push(leaf.bytes);
                hashes.push(leaf.hash);
            }
        }
        let tree = MerkleTree::new(hashes);
        let header = Header {
            epoch: block.committees.last().map_or(0, |latest| latest.epoch),
            group: self.group,
            height: block.height,
            parent: self.header.as_ref().map_or(Digest::ZERO, Header::compute_digest),
            block: block.block.certified().block.compute_id().digest,
            requests_digest: block.requests_digest,
            time: block.time,
            outcomes_root: tree.root(),
            state_root: build_state_tree(&self.lanes).root(),
        };
        let event_count = block.routes.count_events();
        ExecutedBatch {
            header,
            tree,
            leaves,
            recipients,
            market_leaves,
            outcomes,
            key_changes,
            account_work,
            shard_delays: self.list_shard_delays(),
            delayed_senders: Vec::new(),
            event_count,
        }
    }

    fn list_shard_delays(&self) -> Vec<(ShardId, Duration)> {
        let delays = self.lanes.iter().filter_map(|lane| {
            let next_block = self.blocks.get(self.get_block_index(lane.executed_height + 1))?;
            let delay = self.blocks.back()?.time - next_block.time;
            (delay >= MIN_REPORTED_SHARD_DELAY).then_some((lane.shard, delay))
        });
        delays.collect()
    }

    fn take_delayed_senders(
        &mut self,
        delays: &[(ShardId, Duration)],
    ) -> Vec<((AccountId, PublicKey), ShardId)> {
        let (mut senders, listed_height) = (Vec::new(), self.listed_height);
        for &(shard, _) in delays {
            let lane = self.router.find_lane(shard).expect("a lane has reported the delay");
            for block in self.blocks.iter().rev().take_while(|it| it.height > listed_height) {
                let requests = &block.block.certified().requests;
                let parts = block.list_parts(lane).iter();
                let requests = parts.map(|&(index, _)| &requests[index as usize]);
                let sealed_requests = requests.filter(|request| request.seal_state().is_some());
                senders
                    .extend(sealed_requests.map(|request| ((request.account, request.key), shard)));
            }
            self.listed_height = self.get_queued_height();
        }
        senders.dedup();
        senders
    }

    /// Returns the state after the oldest checkpoint block that every shard has published.
    pub fn take_snapshot(&mut self) -> Option<ExecutionSnapshot> {
        self.snapshots
            .pop_front_if(|snapshot| snapshot.is_complete())
            .map(PartialSnapshot::into_snapshot)
    }

    /// Executes the block at the next height at once. No block may be queued.
    pub fn execute_block(
        &mut self,
        block: VerifiedBlock,
        committees: &[Committee],
        time: Timestamp,
    ) -> ExecutedBatch {
        self.push_block(block, committees, time, false);
        while let jobs = self.take_jobs(OFFLINE_EVENTS_PER_JOB, |_| false)
            && !jobs.is_empty()
        {
            let run_job = |job: ShardJob| job.run(|_| unreachable!("one block is no backlog"));
            let results: Vec<_> = jobs.into_par_iter().map(run_job).collect();
            results.into_iter().for_each(|result| self.apply_result(result));
        }
        self.take_batch().expect("every shard has executed the block")
    }

    /// # Panics
    /// At genesis, which needs no snapshot, and while a block is queued.
    pub fn create_snapshot(&self) -> ExecutionSnapshot {
        let header = self.header.expect("create_snapshot was called before the first block");
        let shards = self.iter_engines().map(ShardEngine::create_snapshot).collect();
        assert!(self.blocks.is_empty(), "create_snapshot was called while a block is queued");
        let lagging_shards = self.lanes.iter().filter_map(|lane| {
            let (shard, mut lagging) = lane.describe_lag(header.height)?;
            lane.iter_outputs().for_each(|output| lagging.push_output(output));
            Some((shard, lagging))
        });
        let lagging_shards = lagging_shards.collect();
        ExecutionSnapshot { height: header.height, header, shards, lagging_shards }
    }

    /// Replaces the state and drops the queued blocks. After an error, nothing has changed.
    pub fn install_snapshot(&mut self, snapshot: ExecutionSnapshot) -> Result<(), SnapshotError> {
        snapshot.check_shards(self.group, self.lanes.iter().map(|lane| lane.shard))?;
        let (ExecutionSnapshot { header, shards, mut lagging_shards, .. }, venue) =
            (snapshot, &self.venue);
        let engines =
            shards.into_par_iter().with_max_len(1).map(|shard| ShardEngine::restore(venue, shard));
        let (mut lanes, start_time) =
            create_lanes(engines.map(add_tree).collect(), header.group, header.height);
        for lane in &mut lanes {
            if let Some(lagging) = lagging_shards.remove(&lane.shard) {
                lane.restore_lag(lagging);
            }
        }
        let (expected, actual) = (header.state_root, build_state_tree(&lanes).root());
        if actual != expected {
            return Err(SnapshotError::WrongStateRoot { expected, actual });
        }
        let engines = lanes.iter().filter_map(Lane::get_engine);
        self.approved_heights.raise_heights(engines.flat_map(ShardEngine::iter_released_prefixes));
        (self.header, self.lanes, self.start_time) = (Some(header), lanes, start_time);
        self.generation += 1;
        self.blocks.clear();
        self.snapshots.clear();
        Ok(())
    }

    /// The header of the latest block, or `None` at genesis.
    pub fn header(&self) -> Option<&Header> {
        self.header.as_ref()
    }

    pub fn height(&self) -> Height {
        self.header().map_or(0, |header| header.height)
    }

    pub fn time(&self) -> Timestamp {
        self.header().map_or(Timestamp::ZERO, |header| header.time)
    }

    pub fn get_queued_height(&self) -> Height {
        self.blocks.back().map_or(self.height(), |block| block.height)
    }

    /// In shard order.
    ///
    /// # Panics
    /// While a job is running.
    pub fn iter_engines(&self) -> impl ExactSizeIterator<Item = &ShardEngine> {
        self.lanes.iter().map(|lane| lane.get_engine().expect("a job owns the engine"))
    }

    /// Whether the latest header covers the shard's move out of this group.
    pub fn is_shard_frozen(&self, shard: ShardId) -> bool {
        self.router
            .find_lane(shard)
            .is_some_and(|index| self.lanes[index].get_published_final_state().is_some())
    }

    /// Returns the number of shards for which `is_shard_frozen` holds.
    pub fn count_frozen_shards(&self) -> usize {
        self.lanes.iter().filter(|lane| lane.get_published_final_state().is_some()).count()
    }

    /// Whether each shard that `definition` takes from this group can move there, or has moved there.
    pub fn can_supply_shards(&self, definition: &GroupDefinition) -> bool {
        definition.iter_shards_of_source(self.group).all(|shard| {
            self.router.find_lane(shard).map(|index| &self.lanes[index]).is_some_and(|lane| {
                let final_state = lane.get_published_final_state();
                (lane.status.rules_version.has_capability(Capability::MovePlans)
                    || definition.group == shard.to_dedicated_group())
                    && final_state.is_none_or(|state| state.get_destination() == Some(definition))
            })
        })
    }

    /// Returns the path from a frozen shard's root to the latest header's `state_root`.
    pub fn prove_final_state(&self, shard: ShardId) -> Option<MerkleProof> {
        let index = self.router.find_lane(shard).filter(|_| self.is_shard_frozen(shard))?;
        Some(build_state_tree(&self.lanes).prove_leaf(index as u32))
    }

    /// Returns the shard's latest state with its height, unless a job owns it.
    pub fn share_latest_snapshot(&mut self, shard: ShardId) -> Option<(Height, ShardSnapshot)> {
        let lane = &mut self.lanes[self.router.find_lane(shard)?];
        Some((lane.executed_height, lane.get_engine_mut()?.share_snapshot()))
    }

    /// Returns what `shards` execute of each queued block above `height`.
    pub fn list_source_blocks(&self, height: Height, shards: &[ShardId]) -> Vec<SourceBlock> {
        let blocks = self.blocks.iter().filter(|block| block.height > height).map(|block| {
            let lanes = shards.iter().filter_map(|&shard| self.router.find_lane(shard));
            let requests = &block.block.certified().requests;
            let mut indexes = Vec::from_iter(lanes.flat_map(|lane| {
                // A mirror does not know `start_time`.
                let rules = self.lanes[lane].status.rules_version;
                let min_expiry =
                    rules.has_capability(Capability::GroupStartTime).then_some(self.start_time);
                let indexes = block.list_parts(lane).iter().map(|&(index, _)| index as usize);
                indexes.filter(move |&index| Some(requests[index].expires_at) >= min_expiry)
            }));
            indexes.sort_unstable();
            indexes.dedup();
            SourceBlock {
                height: block.height,
                epoch: block.committees.last().map_or(0, |latest| latest.epoch),
                time: block.time,
                skips_lost_sequences: block.skips_lost_sequences,
                requests: indexes.into_iter().map(|index| requests[index].clone()).collect(),
            }
        });
        blocks.collect()
    }

    pub fn hosts_shard(&self, shard: ShardId) -> bool {
        self.router.find_lane(shard).is_some()
    }

    /// Returns the shard's state at `height`, unless it has already advanced.
    pub fn find_engine(&self, shard: ShardId) -> Option<&ShardEngine> {
        self.lanes[self.router.find_lane(shard)?].get_published_engine(self.height())
    }

    /// Returns the block after which the shard had the state that is in the latest header.
    pub fn find_published_height(&self, shard: ShardId) -> Option<Height> {
        Some(self.lanes[self.router.find_lane(shard)?].get_published_height())
    }

    /// Returns the shard's latest state, which no header may cover yet, unless a job owns it.
    pub fn find_latest_engine(&self, shard: ShardId) -> Option<&ShardEngine> {
        self.lanes[self.router.find_lane(shard)?].get_engine()
    }

    /// Returns the earliest consensus time at which a shard changes without a request.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.lanes.iter().filter_map(|lane| lane.get_deadline(self.height())).min()
    }

    /// Returns one addition for each key that may send events, in each shard at `height`. Returns
    /// `None` if a shard has already advanced.
    pub fn list_account_keys(&self) -> Option<Vec<KeyChange>> {
        let engines = self.lanes.iter().map(|lane| lane.get_published_engine(self.height()));
        let keys =
            engines.collect::<Option<Vec<_>>>()?.into_iter().flat_map(ShardEngine::list_keys);
        Some(keys.collect())
    }
}

fn add_tree(engine: ShardEngine) -> (ShardEngine, StateTree) {
    let tree = StateTree::new(&engine);
    (engine, tree)
}

/// Also returns the latest time of `engines`.
fn create_lanes(
    engines: Vec<(ShardEngine, StateTree)>,
    group: GroupId,
    height: Height,
) -> (Vec<Lane>, Timestamp) {
    let time = engines.iter().map(|(engine, _)| engine.time()).max().unwrap_or_default();
    let lanes = engines.into_iter().enumerate().map(|(index, (mut engine, tree))| {
        engine.set_host_group(group);
        engine.set_group_time(time);
        Lane::new(index, engine, tree, height)
    });
    (lanes.collect(), time)
}

/// Divides lanes, which are listed with their event counts in descending order, into jobs of equal size.
fn divide_lanes(
    event_counts: impl ExactSizeIterator<Item = (LaneIndex, usize)> + Clone,
    min_events_per_job: usize,
) -> impl Iterator<Item = Vec<LaneIndex>> {
    let total_count: usize = event_counts.clone().map(|(_, count)| count).sum();
    let job_count = (total_count / min_events_per_job.max(1))
        .clamp(1, MAX_JOBS_PER_BLOCK.min(event_counts.len()));
    let mut selections = vec![(0, Vec::new()); job_count];
    for (index, event_count) in event_counts {
        let smallest = selections.iter_mut().min_by_key(|(load, _)| *load);
        let (load, indexes) = smallest.expect("job_count is at least 1");
        *load += event_count + 1;
        indexes.push(index);
    }
    selections.into_iter().map(|(_, indexes)| indexes)
}

/// Shard roots are the tree's leaf hashes. Their hash domain differs from that of its nodes.
fn build_state_tree(lanes: &[Lane]) -> MerkleTree {
    MerkleTree::new(lanes.iter().map(|lane| lane.published_root))
}
