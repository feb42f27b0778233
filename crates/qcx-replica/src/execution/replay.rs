//! The replay of blocks that local history already holds.
//!
//! Their headers and leaves are stored, so only the engines' state is computed. Each shard executes
//! a whole run of blocks by itself, and the state root is compared at the end of the run.

use super::partition::{BoxedEngine, get_executable_parts};
use crate::checkpoints::Snapshot;
use crate::ordering::{CertifiedBlock, CommittedBlock};
use crate::verification::complete_verdicts;
use crate::workers::Workers;
use qcx_engine::{LeafBuffer, StateHasher};
use qcx_protocol::header::Header;
use qcx_protocol::{Digest, Height, ShardId, Timestamp};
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

/// A shard, the index of a request in its block, and the index of a part in that request.
type Route = (ShardId, u32, u16);

struct RoutedBlock {
    block: Arc<CertifiedBlock>,
    time: Timestamp,
    /// The parts of the validly signed requests, sorted.
    routes: Vec<Route>,
    event_count: u64,
}

impl RoutedBlock {
    fn new(cluster_id: Digest, block: Arc<CertifiedBlock>, time: Timestamp) -> Self {
        // A block that was committed from the write-ahead log has no verdicts.
        complete_verdicts(cluster_id, &block.requests, &Workers::default());
        let (mut routes, mut event_count) = (Vec::with_capacity(block.requests.len()), 0);
        for (request, request_index) in block.requests.iter().zip(0..) {
            for (part, part_index) in get_executable_parts(request).iter().zip(0..) {
                routes.push((part.shard, request_index, part_index));
                event_count += part.events.len() as u64;
            }
        }
        routes.sort_by_key(|route| route.0);
        Self { block, time, routes, event_count }
    }

    fn get_routes(&self, shard: ShardId) -> &[Route] {
        let routes = &self.routes[self.routes.partition_point(|route| route.0 < shard)..];
        &routes[..routes.partition_point(|route| route.0 == shard)]
    }
}

/// Applies `blocks` to `engines`, which are in shard order, and returns the number of events.
pub fn replay_blocks(
    cluster_id: Digest,
    engines: &mut Vec<BoxedEngine>,
    blocks: &[CommittedBlock],
    workers: &Workers,
) -> u64 {
    let jobs = blocks.iter().map(|block| {
        let (certified, time) = (block.certified.clone(), block.time);
        move || RoutedBlock::new(cluster_id, certified, time)
    });
    let blocks: Arc<[RoutedBlock]> = workers.run_jobs(jobs.collect()).into();
    let jobs = engines.drain(..).map(|engine| {
        let (blocks, shard) = (blocks.clone(), engine.shard());
        let request_count = blocks.iter().map(|block| block.get_routes(shard).len()).sum();
        (request_count, move || replay_shard(engine, &blocks))
    });
    *engines = workers.run_weighted_jobs(jobs.collect());
    blocks.iter().map(|block| block.event_count).sum()
}

fn replay_shard(mut engine: BoxedEngine, blocks: &[RoutedBlock]) -> BoxedEngine {
    let mut leaves = LeafBuffer::default();
    for routed @ RoutedBlock { block, time, .. } in blocks {
        let routes = routed.get_routes(engine.shard()).iter();
        let requests = routes.map(|&(_, request, part)| {
            (0, &block.requests[request as usize].parts()[usize::from(part)])
        });
        qcx_engine::execute_requests(std::slice::from_mut(&mut engine), requests, *time);
        // The leaves are discarded, but their number advances the feed indexes.
        engine.finish_batch(*time, &mut leaves);
        leaves.clear();
    }
    StateHasher::default().update_roots([&mut *engine]);
    engine
}
