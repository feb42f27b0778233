//! One shard's progress through the group's blocks. Lanes advance independently of each other.

use super::lag;
use super::routing::{LaneIndex, RoutedBlock};
use super::shard_job::ShardJob;
use super::shard_output::{OutputSummary, ShardOutput, StoredOutput};
use qcx_engine::{ShardEngine, ShardSnapshot};
use qcx_protocol::capability::Capability;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{Digest, Height, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// After this nominal duration of one shard's batch, another thread takes the rest of its job.
const JOB_HANDOVER_DURATION: Duration = Duration::from_millis(1);

pub struct Lane {
    pub shard: ShardId,
    index: LaneIndex,
    /// `None` while a job executes the block after `executed_height`.
    engine: Option<Box<ShardEngine>>,
    /// That job, if it has other shards and has not been handed over.
    pub shared_job: Option<ShardJob>,
    /// A lower bound of the work of the block after `executed_height`.
    work_progress: Arc<AtomicU64>,
    /// The engine's, at `executed_height`.
    rules_version: RulesVersion,
    /// The engine's, at `executed_height`.
    next_deadline: Option<Timestamp>,
    /// The engine's, at `executed_height`.
    pub record_count: u64,
    /// How many committees the engine knows.
    committee_count: usize,
    pub executed_height: Height,
    /// Results that no header covers yet, oldest first.
    outputs: VecDeque<ShardOutput>,
    /// With its root, once the engine is frozen. It is available while a job owns the engine.
    final_state: Option<Box<(Digest, ShardSnapshot)>>,
    /// The shard's state root in the latest header.
    pub published_root: Digest,
    /// The nominal end of the last published batch while the shard lags, and otherwise zero.
    published_end: Timestamp,
}

/// A checkpoint's record of a shard whose results are not all in the checkpoint's header.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaggingShard {
    published_root: Digest,
    published_end: Timestamp,
    outputs: Vec<StoredOutput>,
}

impl LaggingShard {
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

fn capture_final_state(engine: &ShardEngine) -> Option<Box<(Digest, ShardSnapshot)>> {
    engine.is_frozen().then(|| Box::new((engine.state_root(), engine.create_snapshot())))
}

impl Lane {
    pub fn new(index: LaneIndex, engine: ShardEngine, executed_height: Height) -> Self {
        Self {
            shard: engine.shard(),
            index,
            shared_job: None,
            work_progress: engine.work_progress().clone(),
            rules_version: engine.rules_version(),
            next_deadline: engine.next_deadline(),
            record_count: engine.count_records(),
            committee_count: 1,
            executed_height,
            outputs: VecDeque::new(),
            published_root: engine.state_root(),
            published_end: Timestamp::ZERO,
            final_state: capture_final_state(&engine),
            engine: Some(Box::new(engine)),
        }
    }

    pub fn restore_lag(&mut self, lagging: LaggingShard) {
        (self.published_root, self.published_end) = (lagging.published_root, lagging.published_end);
        self.outputs = lagging.outputs.into_iter().map(ShardOutput::from).collect();
    }

    /// The caller adds the outputs when they are known.
    pub fn describe_lag(&self) -> LaggingShard {
        let Self { published_root, published_end, .. } = *self;
        LaggingShard { published_root, published_end, outputs: Vec::new() }
    }

    /// Whether the headers up to `height` lack any result of the blocks up to `height`.
    pub fn is_lagging(&self, height: Height) -> bool {
        self.executed_height < height
            || self.outputs.front().is_some_and(|output| output.summary.height <= height)
    }

    /// The last executed block whose results are in a header.
    pub fn get_published_height(&self) -> Height {
        self.outputs.front().map_or(self.executed_height, |output| output.summary.height - 1)
    }

    /// Returns the frozen state, if the latest header covers the move.
    pub fn get_published_final_state(&self) -> Option<&ShardSnapshot> {
        let (root, snapshot) = self.final_state.as_deref()?;
        (*root == self.published_root).then_some(snapshot)
    }

    /// The engine may be ahead of the latest header.
    pub fn get_engine(&self) -> Option<&ShardEngine> {
        self.engine.as_deref()
    }

    /// Returns the engine if its state is the one in the header at `height`.
    pub fn get_published_engine(&self, height: Height) -> Option<&ShardEngine> {
        self.get_engine().filter(|_| self.outputs.is_empty() && self.executed_height >= height)
    }

    /// Returns the consensus time at which the lane needs a block after the one at `height`.
    pub fn get_deadline(&self, height: Height) -> Option<Timestamp> {
        if !self.is_lagging(height) {
            return self.next_deadline;
        }
        let OutputSummary { time, duration, .. } = self.outputs.front()?.summary;
        Some(lag::compute_publication_time(lag::compute_end(self.published_end, time, duration)))
    }

    /// Passes the blocks that leave the shard unchanged. `blocks` follow `executed_height`.
    pub fn skip_idle_blocks<'a>(&mut self, blocks: impl Iterator<Item = &'a RoutedBlock>) {
        let idle_blocks = blocks.take_while(|block| {
            self.engine.is_some()
                && block.routes.event_counts[self.index] == 0
                && !block.is_checkpoint
                && !block.skips_lost_sequences
                && self.next_deadline.is_none_or(|deadline| deadline > block.time)
        });
        self.executed_height += idle_blocks.count() as Height;
    }

    pub fn take_engine(&mut self, block: &RoutedBlock) -> Box<ShardEngine> {
        assert_eq!(block.height, self.executed_height + 1, "a lane executes blocks in order");
        let mut engine = self.engine.take().expect("a lane has at most one job");
        if std::mem::replace(&mut self.committee_count, block.committees.len())
            != block.committees.len()
        {
            engine.set_committees(block.committees.clone());
        }
        engine
    }

    pub fn return_engine(&mut self, engine: Box<ShardEngine>, output: ShardOutput) {
        (self.executed_height, self.next_deadline) =
            (output.summary.height, engine.next_deadline());
        (self.rules_version, self.shared_job) = (engine.rules_version(), None);
        self.record_count = engine.count_records();
        self.work_progress.store(0, Relaxed);
        self.final_state = self.final_state.take().or_else(|| capture_final_state(&engine));
        self.engine = Some(engine);
        self.outputs.push_back(output);
    }

    /// Returns a lower bound of the nominal duration of `block`, which follows `executed_height`.
    fn get_min_duration(&self, block: &RoutedBlock) -> Duration {
        if !self.rules_version.has_capability(Capability::ShardLag) {
            return Duration::ZERO;
        }
        block.compute_duration(self.index, self.work_progress.load(Relaxed))
    }

    /// Returns the job that executes `block`, once, if this shard holds up its other shards.
    pub fn take_blocked_job(&mut self, block: &RoutedBlock) -> Option<ShardJob> {
        self.shared_job.as_ref()?;
        let is_blocked = self.get_min_duration(block) > JOB_HANDOVER_DURATION;
        self.shared_job.take_if(|_| is_blocked)
    }

    /// Returns how many outputs the header of `block` covers, or `None` if that is not known yet.
    /// `next_block` follows `executed_height`.
    pub fn count_due_outputs(
        &self,
        block: &RoutedBlock,
        next_block: Option<&RoutedBlock>,
    ) -> Option<usize> {
        let executed = self.outputs.iter().map(|output| output.summary);
        let executed = executed.map(|summary| (summary.height, summary.time, summary.duration));
        let running = next_block.map(|next| (next.height, next.time, self.get_min_duration(next)));
        let mut end = self.published_end;
        let due = executed.chain(running).take_while(|&(height, time, duration)| {
            end = lag::compute_end(end, time, duration);
            height <= block.height && lag::compute_publication_time(end) <= block.time
        });
        Some(due.count()).filter(|&count| count <= self.outputs.len())
    }

    /// Passes the first `count` outputs, which the header at `height` covers, to `add_output`.
    pub fn publish_outputs(
        &mut self,
        count: usize,
        height: Height,
        mut add_output: impl FnMut(ShardOutput),
    ) {
        for output in self.outputs.drain(..count) {
            let OutputSummary { time, duration, state_root, .. } = output.summary;
            self.published_end = lag::compute_end(self.published_end, time, duration);
            self.published_root = state_root;
            add_output(output);
        }
        if !self.is_lagging(height) {
            self.published_end = Timestamp::ZERO;
        }
    }
}
