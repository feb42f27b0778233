//! One shard's progress through the group's blocks. Lanes advance independently of each other.

use super::lag;
use super::matched_block::{BatchTiming, EngineStatus, MatchedBatch, MatchedBlock};
use super::routing::{LaneIndex, RoutedBlock};
use super::shard_job::{LaneEngine, ShardTask, SharedExecution};
use super::shard_output::{OutputSummary, ShardOutput, StoredOutput};
use qcx_engine::{ShardEngine, ShardSnapshot, StateTree, WorkProgress};
use qcx_protocol::capability::Capability;
use qcx_protocol::{Digest, Height, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// After this nominal duration of one shard's batch, another thread takes the rest of its job.
const JOB_HANDOVER_DURATION: Duration = Duration::from_millis(1);
/// A job takes no further block of a backlog beyond this, because lookups wait for the engine. The
/// shard is idle between two jobs, so a small limit lowers its capacity.
const MAX_EVENTS_PER_MATCH_JOB: u32 = 32_768;
/// A shard with this fraction of a block's events is hot. A node has about as many workers.
const HOT_SHARE_DIVISOR: u32 = 8;

pub struct Lane {
    pub shard: ShardId,
    index: LaneIndex,
    /// `None` while a job executes the block after `executed_height`.
    engine: Option<Box<ShardEngine>>,
    /// `None` while a job hashes the batch after the last of `outputs`.
    tree: Option<Box<StateTree>>,
    /// The job that has the engine, if it has other shards and has not been handed over.
    pub shared_execution: Option<Arc<SharedExecution>>,
    work_progress: Arc<WorkProgress>,
    /// Whether the shard was hot in any block of its latest `take_match_task`.
    pub is_hot: bool,
    /// The engine's, at `executed_height`.
    pub status: EngineStatus,
    /// How many committees the lane has given the engine.
    committee_count: usize,
    pub executed_height: Height,
    /// The batches that follow `outputs` and are not hashed yet, oldest first.
    unhashed_timings: VecDeque<BatchTiming>,
    /// The results of those of `unhashed_timings` that no job has taken.
    pub unhashed_blocks: Vec<MatchedBlock>,
    /// Results that no header covers yet, oldest first.
    outputs: VecDeque<ShardOutput>,
    /// With its root, once the engine is frozen. It is available while a job owns the engine.
    final_state: Option<(Digest, Box<ShardSnapshot>)>,
    /// The shard's state root in the latest header.
    pub published_root: Digest,
    /// The nominal end of the last published batch if a later batch must start after it, and
    /// otherwise zero.
    published_end: Timestamp,
    /// The first height after which the engine has `Capability::NominalQueue`.
    nominal_queue_height: Option<Height>,
}

/// A checkpoint's record of a shard whose results are not all in the checkpoint's header, or
/// whose last batch nominally ends after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaggingShard {
    published_root: Digest,
    published_end: Timestamp,
    outputs: Vec<StoredOutput>,
}

impl LaggingShard {
    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// Omits an output without any effect. An earlier checkpoint causes one, but only on the
    /// replicas that did not skip it.
    pub fn push_output(&mut self, output: &ShardOutput) {
        let OutputSummary { duration, state_root, .. } = output.summary;
        let previous_root =
            self.outputs.last().map_or(self.published_root, |last| last.summary.state_root);
        if state_root != previous_root || !duration.is_zero() || !output.leaf_range.is_empty() {
            self.outputs.push(output.into());
        }
    }
}

impl Lane {
    pub fn new(
        index: LaneIndex,
        engine: ShardEngine,
        tree: StateTree,
        executed_height: Height,
    ) -> Self {
        Self {
            shard: engine.shard(),
            index,
            shared_execution: None,
            work_progress: engine.work_progress().clone(),
            is_hot: false,
            status: EngineStatus::new(&engine),
            committee_count: 0,
            executed_height,
            unhashed_timings: VecDeque::new(),
            unhashed_blocks: Vec::new(),
            outputs: VecDeque::new(),
            published_root: tree.root(),
            published_end: Timestamp::ZERO,
            nominal_queue_height: (engine.has_capability(Capability::NominalQueue))
                .then_some(executed_height),
            final_state: (engine.is_frozen())
                .then(|| (tree.root(), Box::new(engine.create_snapshot()))),
            engine: Some(Box::new(engine)),
            tree: Some(Box::new(tree)),
        }
    }

    pub fn restore_lag(&mut self, lagging: LaggingShard) {
        // Without outputs, the engine's own root must be the one in the header.
        if lagging.has_outputs() {
            self.published_root = lagging.published_root;
        }
        self.published_end = lagging.published_end;
        self.outputs = lagging.outputs.into_iter().map(ShardOutput::from).collect();
    }

    /// Returns what a checkpoint at `height` needs besides the shard's state. The caller adds the
    /// outputs when they are known.
    pub fn describe_lag(&self, height: Height) -> Option<(ShardId, LaggingShard)> {
        let Self { shard, published_root, published_end, .. } = *self;
        (self.is_lagging(height) || published_end > Timestamp::ZERO)
            .then(|| (shard, LaggingShard { published_root, published_end, outputs: Vec::new() }))
    }

    pub fn iter_outputs(&self) -> impl Iterator<Item = &ShardOutput> {
        self.outputs.iter()
    }

    /// Lists the executed batches that no header covers, oldest first.
    fn iter_unpublished(&self) -> impl Iterator<Item = BatchTiming> {
        let hashed = self.outputs.iter().map(|output| {
            let OutputSummary { height, time, duration, .. } = output.summary;
            BatchTiming { height, time, duration }
        });
        hashed.chain(self.unhashed_timings.iter().copied())
    }

    /// Whether the headers up to `height` lack any result of the blocks up to `height`.
    pub fn is_lagging(&self, height: Height) -> bool {
        self.get_published_height() < height
    }

    /// The last executed block whose results are in a header.
    pub fn get_published_height(&self) -> Height {
        self.iter_unpublished().next().map_or(self.executed_height, |batch| batch.height - 1)
    }

    /// Returns the frozen state, if the latest header covers the move.
    pub fn get_published_final_state(&self) -> Option<&ShardSnapshot> {
        let (root, snapshot) = self.final_state.as_ref()?;
        (*root == self.published_root).then_some(snapshot)
    }

    /// The engine may be ahead of the latest header.
    pub fn get_engine(&self) -> Option<&ShardEngine> {
        self.engine.as_deref()
    }

    pub fn get_engine_mut(&mut self) -> Option<&mut ShardEngine> {
        self.engine.as_deref_mut()
    }

    /// Returns the engine if its state is the one in the header at `height`.
    pub fn get_published_engine(&self, height: Height) -> Option<&ShardEngine> {
        let is_published = self.iter_unpublished().next().is_none();
        self.get_engine().filter(|_| is_published && self.executed_height >= height)
    }

    /// Returns the consensus time at which the lane needs a block after the one at `height`.
    pub fn get_deadline(&self, height: Height) -> Option<Timestamp> {
        if !self.is_lagging(height) {
            return self.status.next_deadline;
        }
        let BatchTiming { time, duration, .. } = self.iter_unpublished().next()?;
        Some(lag::compute_publication_time(lag::compute_end(self.published_end, time, duration)))
    }

    /// Passes the blocks that leave the shard unchanged. `blocks` follow `executed_height`.
    pub fn skip_idle_blocks<'a>(&mut self, blocks: impl Iterator<Item = &'a RoutedBlock>) {
        let idle_blocks = blocks.take_while(|block| {
            self.engine.is_some()
                && block.routes.event_counts[self.index] == 0
                && !block.is_checkpoint
                && !block.skips_lost_sequences
                && self.status.next_deadline.is_none_or(|deadline| deadline > block.time)
        });
        self.executed_height += idle_blocks.count() as Height;
    }

    fn take_engine(&mut self, block: &RoutedBlock) -> LaneEngine {
        assert_eq!(block.height, self.executed_height + 1, "a lane executes blocks in order");
        let mut engine = self.engine.take().expect("a lane has at most one engine job");
        if std::mem::replace(&mut self.committee_count, block.committees.len())
            != block.committees.len()
        {
            engine.set_committees(block.committees.clone());
        }
        (self.index, engine)
    }

    /// Whether one job can both match and hash the next block.
    pub fn is_hashed(&self) -> bool {
        self.unhashed_timings.is_empty()
    }

    /// The lane has its engine, and `is_hashed` holds.
    pub fn take_engine_and_tree(&mut self, block: &RoutedBlock) -> (LaneEngine, Box<StateTree>) {
        (self.take_engine(block), self.tree.take().expect("a hashed lane has its tree"))
    }

    /// `first` follows `executed_height`. The task also has the first `later_blocks` with events.
    pub fn take_match_task<'a>(
        &mut self,
        first: &'a Arc<RoutedBlock>,
        later_blocks: impl Iterator<Item = &'a Arc<RoutedBlock>>,
    ) -> ShardTask {
        let mut total_count = first.routes.event_counts[self.index];
        let later_blocks = later_blocks.take_while(|block| {
            let event_count = block.routes.event_counts[self.index];
            total_count += event_count;
            event_count > 0
                && total_count <= MAX_EVENTS_PER_MATCH_JOB
                && block.committees.len() == first.committees.len()
        });
        let blocks = Vec::from_iter(std::iter::once(first).chain(later_blocks).cloned());
        self.is_hot = blocks.iter().any(|block| {
            let event_counts = &block.routes.event_counts;
            event_counts[self.index] > event_counts.iter().sum::<u32>() / HOT_SHARE_DIVISOR
        });
        ShardTask::Match(self.take_engine(first), blocks)
    }

    pub fn take_hash_task(&mut self) -> Option<ShardTask> {
        let tree = self.tree.take_if(|_| !self.unhashed_blocks.is_empty())?;
        Some(ShardTask::Hash((self.index, tree), std::mem::take(&mut self.unhashed_blocks)))
    }

    pub fn add_batch(&mut self, MatchedBatch { timing, status, .. }: MatchedBatch) {
        assert_eq!(timing.height, self.executed_height + 1, "a job reports its blocks in order");
        (self.executed_height, self.status) = (timing.height, status);
        if status.rules_version.has_capability(Capability::NominalQueue) {
            self.nominal_queue_height.get_or_insert(timing.height);
        }
        self.unhashed_timings.push_back(timing);
    }

    pub fn add_output(&mut self, mut output: ShardOutput) {
        let height = self.unhashed_timings.pop_front().map(|timing| timing.height);
        assert_eq!(height, Some(output.summary.height), "a lane hashes its batches in order");
        if let Some(snapshot) = output.final_state.take() {
            self.final_state = Some((output.summary.state_root, snapshot));
        }
        self.outputs.push_back(output);
    }

    pub fn return_engine(&mut self, engine: Box<ShardEngine>) {
        (self.engine, self.shared_execution) = (Some(engine), None);
    }

    pub fn return_tree(&mut self, tree: Box<StateTree>) {
        self.tree = Some(tree);
    }

    /// Returns a lower bound of the nominal duration of `block`, which follows `executed_height`.
    fn get_min_duration(&self, block: &RoutedBlock) -> Duration {
        if !self.status.rules_version.has_capability(Capability::ShardLag) {
            return Duration::ZERO;
        }
        let EngineStatus { rules_version, batch_count, .. } = self.status;
        let work = self.work_progress.get_min_work(batch_count);
        lag::compute_duration(rules_version, block.routes.event_counts[self.index], work)
    }

    /// Returns the task that executes `block`, once, if this shard holds up its other shards.
    pub fn take_blocked_task(&mut self, block: &RoutedBlock) -> Option<ShardTask> {
        self.shared_execution.as_ref()?;
        let is_blocked = self.get_min_duration(block) > JOB_HANDOVER_DURATION;
        self.shared_execution.take_if(|_| is_blocked).map(ShardTask::Execute)
    }

    /// Returns how many outputs the header of `block` covers, or `None` if that is not known yet.
    /// `next_block` follows `executed_height`.
    pub fn count_due_outputs(
        &self,
        block: &RoutedBlock,
        next_block: Option<&RoutedBlock>,
    ) -> Option<usize> {
        let running = next_block.map(|next| BatchTiming {
            height: next.height,
            time: next.time,
            duration: self.get_min_duration(next),
        });
        let mut end = self.published_end;
        let due = self.iter_unpublished().chain(running).take_while(|batch| {
            let BatchTiming { height, time, duration } = *batch;
            end = lag::compute_end(end, time, duration);
            height <= block.height && lag::compute_publication_time(end) <= block.time
        });
        Some(due.count()).filter(|&count| count <= self.outputs.len())
    }

    /// Passes the first `count` outputs, which the header of `block` covers, to `add_output`.
    pub fn publish_outputs(
        &mut self,
        count: usize,
        block: &RoutedBlock,
        mut add_output: impl FnMut(ShardOutput),
    ) {
        for output in self.outputs.drain(..count) {
            let OutputSummary { time, duration, state_root, .. } = output.summary;
            self.published_end = lag::compute_end(self.published_end, time, duration);
            self.published_root = state_root;
            add_output(output);
        }
        let is_queued = self.published_end > block.time
            && self.nominal_queue_height.is_some_and(|height| height <= block.height);
        if !is_queued && !self.is_lagging(block.height) {
            self.published_end = Timestamp::ZERO;
        }
    }
}
