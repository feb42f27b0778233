//! The times at which a replica's recent blocks passed each step from proposal to execution.
//!
//! A decorator reads them from the effects of the ordering and execution stages, so the stages hold
//! no instrumentation. It costs five clock readings per block.

use qcx_protocol::{Height, Timestamp};
use qcx_replica::execution::ExecutionInput;
use qcx_replica::frontend::FrontendNotice;
use qcx_replica::ordering::OrderingMessage;
use qcx_replica::{Effect, Outbox, PeerMessage, Replica, ReplicaInput, Stage};
use qcx_transport::Clock;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

/// All groups of a node together retain this many blocks, which take 4 MiB.
const MAX_BLOCKS_PER_NODE: usize = 1 << 16;
const MAX_BLOCKS_PER_PAGE: usize = 256;
/// The number of latest views whose times are kept until their block commits.
const OPEN_VIEW_COUNT: usize = 16;

/// Local times. A step that this replica has not performed has `Timestamp::ZERO`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockTimes {
    pub height: Height,
    pub view: u64,
    pub consensus_time: Timestamp,
    /// Only the block's leader has this time.
    pub proposed_at: Timestamp,
    /// When the vote was sent, after its log write.
    pub voted_at: Timestamp,
    pub order_voted_at: Timestamp,
    pub committed_at: Timestamp,
    /// When the signed header and the results left for the frontends.
    pub executed_at: Timestamp,
}

pub(crate) struct Timeline {
    clock: Clock,
    max_block_count: usize,
    /// In ascending order of height.
    blocks: Mutex<VecDeque<BlockTimes>>,
}

impl Timeline {
    /// `group_count` is the number of the node's groups.
    pub fn new(clock: Clock, group_count: usize) -> Arc<Self> {
        let max_block_count = MAX_BLOCKS_PER_NODE.div_ceil(group_count);
        let blocks = VecDeque::with_capacity(max_block_count).into();
        Arc::new(Self { clock, max_block_count, blocks })
    }

    pub fn observe_replica(self: &Arc<Self>, mut replica: Replica) -> Replica {
        replica.ordering = self.observe_stage(replica.ordering);
        replica.execution = self.observe_stage(replica.execution);
        replica
    }

    fn observe_stage<T: 'static>(
        self: &Arc<Self>,
        stage: Box<dyn Stage<Input = T>>,
    ) -> Box<dyn Stage<Input = T>> {
        Box::new(ObservedStage { stage, timeline: self.clone(), open_views: Default::default() })
    }

    /// Returns one page of the retained blocks, from `first_height` on.
    pub fn list_blocks(&self, first_height: Height) -> Vec<BlockTimes> {
        let blocks = self.lock_blocks();
        let start = blocks.partition_point(|block| block.height < first_height);
        blocks.range(start..).take(MAX_BLOCKS_PER_PAGE).copied().collect()
    }

    fn record_commit(&self, block: BlockTimes) {
        let mut blocks = self.lock_blocks();
        if blocks.len() == self.max_block_count {
            blocks.pop_front();
        }
        blocks.push_back(BlockTimes { committed_at: self.clock.now(), ..block });
    }

    fn record_execution(&self, height: Height) {
        let mut blocks = self.lock_blocks();
        let mut latest = blocks.iter_mut().rev().take_while(|block| block.height >= height);
        if let Some(block) = latest.find(|block| block.height == height) {
            block.executed_at = self.clock.now();
        }
    }

    fn lock_blocks(&self) -> MutexGuard<'_, VecDeque<BlockTimes>> {
        self.blocks.lock().expect("no code panics while it holds the timeline's lock")
    }
}

struct ObservedStage<T> {
    stage: Box<dyn Stage<Input = T>>,
    timeline: Arc<Timeline>,
    /// Indexed by the view modulo `OPEN_VIEW_COUNT`.
    open_views: [BlockTimes; OPEN_VIEW_COUNT],
}

impl<T> ObservedStage<T> {
    fn get_view_mut(&mut self, view: u64) -> &mut BlockTimes {
        let times = &mut self.open_views[view as usize % OPEN_VIEW_COUNT];
        if times.view != view {
            *times = BlockTimes { view, ..BlockTimes::default() };
        }
        times
    }

    fn record_message(&mut self, message: &OrderingMessage) {
        let clock = self.timeline.clock;
        let time = match message {
            OrderingMessage::Proposal(proposal) => {
                &mut self.get_view_mut(proposal.block.view).proposed_at
            }
            OrderingMessage::Vote(vote) => {
                &mut self.get_view_mut(vote.statement.block.view).voted_at
            }
            OrderingMessage::OrderVote { block, .. } => {
                &mut self.get_view_mut(block.view).order_voted_at
            }
            _ => return,
        };
        // A retransmission keeps the first time.
        if *time == Timestamp::ZERO {
            *time = clock.now();
        }
    }

    fn record_effects(&mut self, effects: &[Effect]) {
        for effect in effects {
            match effect {
                Effect::Broadcast(_, PeerMessage::Ordering(message)) => {
                    self.record_message(message)
                }
                Effect::Deliver(_, ReplicaInput::Execution(ExecutionInput::Execute(block))) => {
                    let times = *self.get_view_mut(block.certified.block.view);
                    let (height, consensus_time) = (block.height, block.time);
                    self.timeline.record_commit(BlockTimes { height, consensus_time, ..times });
                }
                Effect::NotifyFrontends(_, FrontendNotice::Batch(batch, ..)) => {
                    self.timeline.record_execution(batch.header.height)
                }
                _ => {}
            }
        }
    }
}

impl<T> Stage for ObservedStage<T> {
    type Input = T;

    fn handle(&mut self, input: T, now: Timestamp, outbox: &mut Outbox) {
        let first_index = outbox.len();
        self.stage.handle(input, now, outbox);
        self.record_effects(outbox.get(first_index..).unwrap_or_default());
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let first_index = outbox.len();
        let deadline = self.stage.poll(now, outbox);
        self.record_effects(outbox.get(first_index..).unwrap_or_default());
        deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeline_retains_the_latest_blocks_and_lists_them_in_pages() {
        let timeline = Timeline::new(Clock::start(), 64);
        for height in 1..=2000 {
            timeline.record_commit(BlockTimes { height, ..BlockTimes::default() });
        }
        timeline.record_execution(1999);
        let first_page = timeline.list_blocks(0);
        assert_eq!((first_page[0].height, first_page.len()), (977, MAX_BLOCKS_PER_PAGE));
        let last_page = timeline.list_blocks(1998);
        let is_executed = last_page.iter().map(|block| block.executed_at >= block.committed_at);
        assert_eq!(Vec::from_iter(is_executed), [false, true, false]);
    }
}
