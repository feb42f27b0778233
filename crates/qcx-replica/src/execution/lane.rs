//! One shard's progress through the group's blocks. Lanes advance independently of each other.

use super::routing::{LaneIndex, RoutedBlock};
use super::shard_job::ShardOutput;
use qcx_engine::ShardEngine;
use qcx_protocol::{Digest, Height, ShardId, Timestamp};
use std::collections::VecDeque;

pub struct Lane {
    pub shard: ShardId,
    /// `None` while a job executes the block after `executed_height`.
    engine: Option<Box<ShardEngine>>,
    /// How many committees the engine knows.
    committee_count: usize,
    pub executed_height: Height,
    /// The engine's, at `executed_height`.
    pub next_deadline: Option<Timestamp>,
    /// Results that no header covers yet, oldest first.
    pub outputs: VecDeque<ShardOutput>,
    /// The shard's state root in the latest header.
    pub published_root: Digest,
}

impl Lane {
    pub fn new(engine: ShardEngine, executed_height: Height) -> Self {
        Self {
            shard: engine.shard(),
            committee_count: 1,
            executed_height,
            next_deadline: engine.next_deadline(),
            outputs: VecDeque::new(),
            published_root: engine.state_root(),
            engine: Some(Box::new(engine)),
        }
    }

    /// The engine may be ahead of the latest header.
    pub fn get_engine(&self) -> Option<&ShardEngine> {
        self.engine.as_deref()
    }

    /// Returns the engine if its state is the one in the header at `height`.
    pub fn get_published_engine(&self, height: Height) -> Option<&ShardEngine> {
        self.get_engine().filter(|_| self.outputs.is_empty() && self.executed_height >= height)
    }

    /// Passes the blocks that leave the shard unchanged. `blocks` follow `executed_height`.
    pub fn skip_idle_blocks<'a>(
        &mut self,
        index: LaneIndex,
        blocks: impl Iterator<Item = &'a RoutedBlock>,
    ) {
        let idle_blocks = blocks.take_while(|block| {
            self.engine.is_some()
                && block.routes.event_counts[index] == 0
                && !block.is_checkpoint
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
        (self.executed_height, self.next_deadline) = (output.height, engine.next_deadline());
        self.engine = Some(engine);
        self.outputs.push_back(output);
    }
}
