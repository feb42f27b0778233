//! The replay of blocks that local history already holds.
//!
//! Their headers and leaves are stored, so only the engines' state is computed. Each shard executes
//! a whole run of blocks by itself, and the state root is compared at the end of the run.

use super::partition::{BoxedEngine, ShardRouter, ShardWork};
use crate::checkpoints::Snapshot;
use crate::ordering::{CertifiedBlock, CommittedBlock};
use crate::verification::complete_verdicts;
use crate::workers::Workers;
use qcx_engine::{LeafBuffer, StateHasher};
use qcx_protocol::header::Header;
use qcx_protocol::{Digest, Height, Timestamp};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Ordering stays a bounded distance ahead, so it would be idle during a run of all queued blocks.
const MAX_RUN_REQUEST_COUNT: usize = 16_384;

pub struct Replay {
    /// The newest header in history.
    pub last_header: Header,
    pub newest_snapshot: Option<Box<Snapshot>>,
    /// Those of the blocks that history has read. A block without one, as after a damaged record,
    /// executes in full.
    pub stored_headers: BTreeMap<Height, Header>,
}

impl Replay {
    pub fn new(last_header: Header) -> Self {
        Self { last_header, newest_snapshot: None, stored_headers: BTreeMap::new() }
    }

    /// Returns the last header of the run at the start of `blocks`: stored blocks of one
    /// epoch that follow `executed_height`, of which only the last may be at a checkpoint height.
    pub fn take_run<'a>(
        &mut self,
        executed_height: Height,
        blocks: impl Iterator<Item = &'a CommittedBlock>,
    ) -> Option<Header> {
        let mut last_header: Option<Header> = None;
        let mut request_count = 0;
        for (block, height) in blocks.zip(executed_height + 1..=self.last_header.height) {
            let is_in_run = self.stored_headers.get(&height).is_some_and(|header| {
                (header.height, header.time) == (block.height, block.time)
                    && last_header.is_none_or(|previous| previous.epoch == header.epoch)
            });
            if !is_in_run {
                break;
            }
            last_header = self.stored_headers.remove(&height);
            request_count += block.certified.requests.len();
            if block.snapshot.is_some() || request_count >= MAX_RUN_REQUEST_COUNT {
                break;
            }
        }
        last_header
    }
}

struct RoutedBlock {
    block: Arc<CertifiedBlock>,
    time: Timestamp,
    /// One for each engine.
    work: Vec<ShardWork>,
    event_count: u64,
}

/// Applies `blocks` to `engines`, which are in shard order, and returns the number of events.
pub fn replay_blocks(
    cluster_id: Digest,
    router: &ShardRouter,
    engines: &mut Vec<BoxedEngine>,
    blocks: &[CommittedBlock],
    workers: &Workers,
) -> u64 {
    let jobs = blocks.iter().map(|block| {
        let (block, time, router) = (block.certified.clone(), block.time, router.clone());
        move || {
            // A block that was committed from the write-ahead log has no verdicts.
            complete_verdicts(cluster_id, &block.requests, &Workers::default());
            let mut work = Vec::new();
            let event_count = router.distribute_requests(&block.requests, &mut work) as u64;
            RoutedBlock { block, time, work, event_count }
        }
    });
    let blocks: Arc<[RoutedBlock]> = workers.run_jobs(jobs.collect()).into();
    let jobs = engines.drain(..).enumerate().map(|(index, engine)| {
        let blocks = blocks.clone();
        let event_count = blocks.iter().map(|block| block.work[index].event_count).sum();
        (event_count, move || replay_shard(engine, index, &blocks))
    });
    *engines = workers.run_weighted_jobs(jobs.collect());
    blocks.iter().map(|block| block.event_count).sum()
}

fn replay_shard(
    mut engine: BoxedEngine,
    engine_index: usize,
    blocks: &[RoutedBlock],
) -> BoxedEngine {
    let mut leaves = LeafBuffer::default();
    for RoutedBlock { block, time, work, .. } in blocks {
        let indices = work[engine_index].part_indices.iter();
        let requests = indices.map(|&(request, part)| (0, &block.requests[request].parts()[part]));
        qcx_engine::execute_requests(std::slice::from_mut(&mut engine), requests, *time);
        // The leaves are discarded, but their number advances the feed indexes.
        engine.finish_batch(*time, &mut leaves);
        leaves.clear();
    }
    StateHasher::default().update_roots([&mut *engine]);
    engine
}
