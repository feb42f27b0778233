//! Computes which blocks' results a header covers, by the rule in `docs/architecture.md`.
//!
//! A lagging shard's leaves do not name their block. An engine supplies each block's metered work
//! and leaf count; the reference matcher alone checks the leaves' content.

use qcx_engine::{LeafBuffer, ShardEngine, Venue};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{Committee, Genesis, RequestPart, ShardId, Timestamp};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const TOLERANCE: Duration = Duration::from_millis(8);
const MAX_LAG: Duration = Duration::from_secs(1);

/// One block's execution in one shard.
pub(super) struct ShardBatch {
    pub time: Timestamp,
    pub committees: Arc<[Committee]>,
    pub requests: Vec<RequestPart>,
    pub leaf_count: usize,
    pub skips_lost_sequences: bool,
    nominal_end: Timestamp,
}

pub(super) struct LagModel {
    engine: ShardEngine,
    unpublished: VecDeque<ShardBatch>,
    /// The next batch starts no earlier than this.
    queue_end: Timestamp,
}

impl LagModel {
    pub fn new(genesis: &Genesis, shard: ShardId) -> Self {
        let engine = ShardEngine::new(&Venue::new(genesis), shard);
        Self { engine, unpublished: VecDeque::new(), queue_end: Timestamp::ZERO }
    }

    pub fn get_engine_mut(&mut self) -> &mut ShardEngine {
        &mut self.engine
    }

    /// Executes the next block, and returns the batches that its header must cover.
    pub fn execute_block(
        &mut self,
        requests: &[RequestPart],
        committees: Arc<[Committee]>,
        time: Timestamp,
        skips_lost_sequences: bool,
    ) -> Vec<ShardBatch> {
        let (shard, mut leaves, mut event_count) = (self.engine.shard(), LeafBuffer::default(), 0);
        let initial_rules = self.engine.rules_version();
        self.engine.set_committees(committees.clone());
        if skips_lost_sequences {
            self.engine.skip_lost_sequences();
        }
        let requests = Vec::from_iter(requests.iter().filter(|part| part.shard == shard).cloned());
        for request in &requests {
            self.engine.execute_request(request, time);
            event_count += request.events.len() as u64;
        }
        self.engine.finish_batch(time, &mut leaves);
        let work = self.engine.last_batch_work();
        let compute_extra = |work: u64| 100 * work.saturating_sub(32 * event_count);
        let duration = Duration::from_nanos(match self.engine.rules_version() {
            RulesVersion::V1 => 0,
            _ if initial_rules < RulesVersion::V5 => {
                200 * event_count + compute_extra(work.total())
            }
            _ => {
                400 * event_count
                    + 200 * work.book_change_count
                    + 250 * work.trade_count
                    + compute_extra(work.other_work)
            }
        });
        let start = self.queue_end.max(time);
        let (nominal_end, leaf_count) = ((start + duration).min(time + MAX_LAG), leaves.len());
        self.unpublished.push_back(ShardBatch {
            time,
            committees,
            requests,
            leaf_count,
            skips_lost_sequences,
            nominal_end,
        });
        let due_count =
            self.unpublished.partition_point(|batch| batch.nominal_end <= time + TOLERANCE);
        let has_queue =
            due_count < self.unpublished.len() || self.engine.rules_version() >= RulesVersion::V5;
        self.queue_end = if has_queue { nominal_end } else { Timestamp::ZERO };
        self.unpublished.drain(..due_count).collect()
    }

    /// Drops the source group's batches after the move, which are empty.
    pub fn resume_after_move(&mut self, group: qcx_protocol::GroupId) {
        self.unpublished.clear();
        self.queue_end = Timestamp::ZERO;
        self.engine.set_host_group(group);
    }
}
