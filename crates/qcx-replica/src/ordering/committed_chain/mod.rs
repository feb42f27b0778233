//! Applies committed blocks to the sequencer, and hands the sequenced requests to execution.

mod checkpoint_schedule;
#[cfg(test)]
mod tests;

pub use checkpoint_schedule::CheckpointSchedule;
pub(crate) use checkpoint_schedule::{BlockSummary, CheckpointPlanner};

use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::{CertifiedBlock, CommittedBlock, OrderingSnapshot};
use crate::ReplicaInput;
use crate::execution::ExecutionInput;
use crate::history::HistoryInput;
use foldhash::HashMap;
use qcx_consensus::{Block, QuorumCertificate, StoredBlock, View};
use qcx_protocol::{Height, SignedRequest, Timestamp};
use qcx_sequencer::{Cut, RequestKey, Sequencer};
use std::collections::VecDeque;
use std::sync::Arc;

/// Stored blocks that stay in memory for peers that are slightly behind.
const RETAINED_BLOCK_COUNT: usize = 32;
/// What memory holds besides the encodings: the results of an event, and the parts of a block. Measured.
const RESULT_BYTES_PER_EVENT: u64 = 256;
const BYTES_PER_BLOCK: u64 = 4096;
/// A follower repeats its request more often.
const STAGGERING_SUSPENSION: std::time::Duration = std::time::Duration::from_secs(1);

/// A committed block whose sequenced requests are not all held and opened yet.
struct IncompleteBlock {
    block: Arc<Block>,
    certificate: QuorumCertificate,
    /// Each is `None` while it is in `missing_indexes`. Once none is, they move to `requests`.
    slots: Vec<Option<SignedRequest>>,
    missing_indexes: HashMap<RequestKey, usize>,
    requests: Vec<SignedRequest>,
    min_wal_sequence: u64,
}

struct RecentBlock {
    certified: Arc<CertifiedBlock>,
    /// The horizon after it.
    time: Timestamp,
    /// The oldest write-ahead log record that holds the block or one of its requests.
    min_wal_sequence: u64,
    /// The value of `delivered_event_count` before this block.
    preceding_event_count: u64,
    /// The same for `delivered_byte_count`.
    preceding_byte_count: u64,
    /// The same for `delivered_admitted_count`.
    preceding_admitted_count: u64,
}

#[derive(Default)]
pub(super) struct CommittedChain {
    sequencer: Sequencer,
    /// The last height handed to execution.
    height: Height,
    executed_height: Height,
    certified_height: Height,
    /// The last height that is durable in history.
    stored_height: Height,
    /// The earliest consensus time for which execution waits.
    execution_deadline: Option<Timestamp>,
    /// The block at `height + 1`, if it is the tree's root and already applied to the sequencer.
    incomplete: Option<IncompleteBlock>,
    /// The latest blocks up to `height`, including all that are not stored or not certified.
    recent: VecDeque<RecentBlock>,
    delivered_event_count: u64,
    /// An estimate of the memory that the delivered blocks and their results took.
    delivered_byte_count: u64,
    /// The events of all applied blocks that a frontend of this node had admitted.
    applied_admitted_count: u64,
    /// The same without the incomplete block.
    delivered_admitted_count: u64,
    was_latest_block_pooled: bool,
    checkpoint_planner: CheckpointPlanner,
    staggering_resumes_at: Timestamp,
}

impl CommittedChain {
    pub fn new(env: &Environment, snapshot: OrderingSnapshot) -> Self {
        let interval = env.genesis.checkpoint_interval;
        Self {
            checkpoint_planner: CheckpointPlanner::new(snapshot.schedule, interval),
            sequencer: snapshot.sequencer,
            height: snapshot.height,
            ..Self::default()
        }
    }

    pub fn install_snapshot(&mut self, env: &Environment, snapshot: OrderingSnapshot) {
        assert!(snapshot.height > self.height, "a snapshot must not lower the height");
        let Self { execution_deadline, stored_height, .. } = *self;
        *self = Self { execution_deadline, stored_height, ..Self::new(env, snapshot) };
    }

    /// Keeps to the scheduled checkpoint heights, so that two operators have the same checkpoint.
    pub fn suspend_staggering(&mut self, now: Timestamp) {
        self.staggering_resumes_at = now + STAGGERING_SUSPENSION;
    }

    pub fn sequencer(&self) -> &Sequencer {
        &self.sequencer
    }

    /// The last height handed to execution.
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn executed_height(&self) -> Height {
        self.executed_height
    }

    pub fn certified_height(&self) -> Height {
        self.certified_height
    }

    /// The horizon after the first uncertified block, or after the last one if all are certified.
    pub fn get_certified_time(&self) -> Timestamp {
        let first = self.list_recent_above(self.certified_height).next();
        first.map_or(self.sequencer.horizon(), |block| block.time)
    }

    /// Whether the block at `height + 1` is committed, but lacks a request, a verdict or its committee.
    pub fn has_incomplete_block(&self) -> bool {
        self.incomplete.is_some()
    }

    /// Whether that block has all its requests.
    pub fn is_awaiting_verdicts(&self) -> bool {
        self.incomplete.as_ref().is_some_and(|block| block.missing_indexes.is_empty())
    }

    /// The requests of that block that are held.
    pub fn iter_undelivered_requests(&self) -> impl Iterator<Item = &SignedRequest> {
        let block = self.incomplete.iter();
        block.flat_map(|block| block.slots.iter().flatten().chain(&block.requests))
    }

    /// That block, with the requests that are held. It repeats no peer's verdict as this replica's.
    pub fn copy_incomplete_block(&self) -> Option<CertifiedBlock> {
        let IncompleteBlock { block, certificate, .. } = self.incomplete.as_ref()?;
        let requests = self.iter_undelivered_requests().cloned();
        let requests = requests.map(SignedRequest::into_original).collect();
        Some(CertifiedBlock { block: block.clone(), certificate: certificate.clone(), requests })
    }

    /// Whether this is an added group's replica that has executed nothing. Before the move, no
    /// replica of the group has history or a checkpoint.
    pub fn is_awaiting_final_state(&self, env: &Environment) -> bool {
        self.executed_height == 0 && env.group.is_added()
    }

    /// Whether the pool held all requests of the latest block that sequenced any.
    pub fn was_latest_block_pooled(&self) -> bool {
        self.was_latest_block_pooled
    }

    /// The last height whose block is certified and stored, or has a view of at most `view`.
    pub fn find_height_at_view(&self, view: View) -> Height {
        let blocks = self.list_recent_above(self.stored_height.min(self.certified_height));
        self.height - blocks.filter(|block| block.certified.block.view > view).count() as Height
    }

    /// The height of the block tree's root.
    pub fn get_root_height(&self) -> Height {
        self.height + Height::from(self.has_incomplete_block())
    }

    /// The times that the horizon must reach for a pending request, for execution and for a checkpoint.
    pub fn list_deadlines(&self) -> impl Iterator<Item = Timestamp> {
        [
            self.sequencer.next_deadline(),
            self.get_execution_deadline(),
            self.checkpoint_planner.get_deadline(),
        ]
        .into_iter()
        .flatten()
    }

    /// The earliest time above the horizon for which a read or a timer waits.
    pub fn get_execution_deadline(&self) -> Option<Timestamp> {
        self.execution_deadline.filter(|&time| time > self.sequencer.horizon())
    }

    /// Applies the next committed block, and returns how many requests it sequences. `take_requests`
    /// removes them from the pool, and returns each with its write-ahead log sequence number.
    pub fn apply_block(
        &mut self,
        mut stored: StoredBlock,
        certificate: QuorumCertificate,
        take_requests: impl FnOnce(&[RequestKey]) -> Vec<Option<(SignedRequest, u64)>>,
    ) -> usize {
        assert!(
            self.incomplete.is_none(),
            "the block after height {} is not delivered",
            self.height
        );
        let keys = stored.apply_to_sequencer(&mut self.sequencer);
        let mut incomplete = IncompleteBlock {
            block: stored.block,
            certificate,
            slots: Vec::with_capacity(keys.len()),
            missing_indexes: HashMap::default(),
            requests: Vec::new(),
            min_wal_sequence: stored.wal_sequence.unwrap_or(u64::MAX),
        };
        let mut attached_requests = stored.attached_requests.into_iter().peekable();
        let pooled_requests = take_requests(&keys);
        if !keys.is_empty() {
            self.was_latest_block_pooled = pooled_requests.iter().all(Option::is_some);
        }
        for (index, (pooled, key)) in pooled_requests.into_iter().zip(keys).enumerate() {
            // A peer omits those that this replica has reported as held.
            let attached = attached_requests.next_if(|request| RequestKey::from(request) == key);
            let pooled = pooled.map(|(request, wal_sequence)| {
                incomplete.min_wal_sequence = incomplete.min_wal_sequence.min(wal_sequence);
                request
            });
            let request = pooled.or(attached);
            if request.is_none() {
                incomplete.missing_indexes.insert(key, index);
            }
            incomplete.slots.push(request);
        }
        self.incomplete.insert(incomplete).slots.len()
    }

    /// Records how many events of the applied block a frontend of this node had admitted.
    pub fn add_admitted_events(&mut self, event_count: u64) {
        self.applied_admitted_count += event_count;
    }

    /// Offers a body to the incomplete block. Its digest authenticates it.
    pub fn supply_request(&mut self, request: &SignedRequest) {
        if let Some(incomplete) = &mut self.incomplete
            && let Some(index) = incomplete.missing_indexes.remove(&request.into())
        {
            qcx_protocol::compact_requests([incomplete.slots[index].insert(request.clone())]);
        }
    }

    /// Hands the applied block, which ends at `cut`, to execution if it is complete. `try_open` gets
    /// its QC, its time and all its requests, and returns whether the sealed ones have their verdicts.
    pub fn try_deliver_block(
        &mut self,
        env: &mut Environment,
        health: &PeerHealth,
        cut: &Cut,
        try_open: impl FnOnce(
            &mut Environment,
            (&QuorumCertificate, Timestamp),
            &mut Vec<SignedRequest>,
        ) -> bool,
    ) -> bool {
        let time = self.sequencer.horizon();
        let is_complete = |block: &mut IncompleteBlock| {
            let IncompleteBlock { certificate, slots, missing_indexes, requests, .. } = block;
            missing_indexes.is_empty()
                && certificate.statement.epoch <= env.committees().epoch()
                && {
                    requests.extend(slots.drain(..).flatten());
                    try_open(env, (certificate, time), requests)
                }
        };
        let Some(complete) = self.incomplete.take_if(is_complete) else { return false };
        let IncompleteBlock { block, certificate, requests, min_wal_sequence, .. } = complete;
        let event_count: u64 = requests.iter().map(|request| request.event_count() as u64).sum();
        let record_sizes = block.segments().map(|segment| segment.count_record_bytes());
        let request_sizes = requests.iter().map(|request| request.as_bytes().len());
        let byte_count = record_sizes.chain(request_sizes).sum::<usize>() as u64;
        let (id, epoch) = (certificate.block(), certificate.statement.epoch);
        let certified = Arc::new(CertifiedBlock { block, certificate, requests });
        self.recent.push_back(RecentBlock {
            certified: certified.clone(),
            time,
            min_wal_sequence,
            preceding_event_count: self.delivered_event_count,
            preceding_byte_count: self.delivered_byte_count,
            preceding_admitted_count: self.delivered_admitted_count,
        });
        self.delivered_admitted_count = self.applied_admitted_count;
        self.height += 1;
        self.delivered_event_count += event_count;
        self.delivered_byte_count +=
            BYTES_PER_BLOCK + byte_count + event_count * RESULT_BYTES_PER_EVENT;
        let height = self.height;
        let request_count = certified.requests.len() as u64;
        let summary = BlockSummary { time, epoch, request_count, event_count };
        let mut peers = env.operator.peers().into_iter();
        let may_stagger = env.now >= self.staggering_resumes_at
            && peers.all(|peer| health[peer].is_responsive(env.now));
        let turn = may_stagger.then_some(env.operator);
        let planner = &mut self.checkpoint_planner;
        let snapshot =
            planner.record_block(env.genesis.checkpoint_interval, summary, turn).then(|| {
                let (sequencer, schedule) = (self.sequencer.clone(), planner.schedule);
                Box::new(OrderingSnapshot {
                    height,
                    block: id,
                    epoch,
                    cut: *cut,
                    sequencer,
                    schedule,
                })
            });
        let committed = CommittedBlock { height, time, certified, snapshot };
        env.deliver_input(ReplicaInput::Execution(ExecutionInput::Execute(committed)));
        true
    }

    pub fn record_execution(
        &mut self,
        env: &mut Environment,
        executed_height: Height,
        certified_height: Height,
        deadline: Option<Timestamp>,
    ) {
        (self.executed_height, self.certified_height) = (executed_height, certified_height);
        self.execution_deadline = deadline;
        self.free_stale_blocks(env);
    }

    pub fn stored_height(&self) -> Height {
        self.stored_height
    }

    pub fn record_storage(&mut self, env: &mut Environment, stored_height: Height) {
        self.stored_height = stored_height;
        self.free_stale_blocks(env);
    }

    /// Sends the blocks that memory no longer needs to hold to the history stage, which frees them.
    fn free_stale_blocks(&mut self, env: &mut Environment) {
        let needed_count =
            self.height.saturating_sub(self.stored_height.min(self.certified_height));
        let retained_count = RETAINED_BLOCK_COUNT.max(needed_count as usize);
        let stale = self.recent.drain(..self.recent.len().saturating_sub(retained_count));
        let blocks: Vec<_> = stale.map(|block| block.certified).collect();
        if !blocks.is_empty() {
            env.deliver_input(ReplicaInput::History(HistoryInput::Free(blocks)));
        }
    }

    fn list_recent_above(&self, height: Height) -> impl DoubleEndedIterator<Item = &RecentBlock> {
        let count = self.height.saturating_sub(height) as usize;
        self.recent.range(self.recent.len().saturating_sub(count)..)
    }

    fn count_events_above(&self, height: Height) -> u64 {
        let first = self.list_recent_above(height).next();
        first.map_or(0, |block| self.delivered_event_count - block.preceding_event_count)
    }

    /// Whether a crash would lose a committed block.
    pub fn has_unstored_block(&self) -> bool {
        self.has_incomplete_block() || self.list_recent_above(self.stored_height).next().is_some()
    }

    pub fn count_unexecuted_events(&self) -> u64 {
        self.count_events_above(self.executed_height)
    }

    pub fn count_uncertified_events(&self) -> u64 {
        self.count_events_above(self.certified_height)
    }

    /// The uncertified events, also of the incomplete block, that a frontend of this node had admitted.
    pub fn count_admitted_events(&self) -> u64 {
        let first = self.list_recent_above(self.certified_height).next();
        self.applied_admitted_count
            - first.map_or(self.delivered_admitted_count, |block| block.preceding_admitted_count)
    }

    /// The memory of the unstored blocks whose view is at most `view`.
    pub fn count_unstored_bytes(&self, view: View) -> u64 {
        let Some(first) = self.list_recent_above(self.stored_height).next() else { return 0 };
        let newest = self.list_recent_above(self.stored_height).rev();
        let first_later = newest.take_while(|block| block.certified.block.view > view).last();
        first_later.map_or(self.delivered_byte_count, |block| block.preceding_byte_count)
            - first.preceding_byte_count
    }

    /// The blocks above `height`, or `None` if memory no longer holds them all.
    pub fn list_blocks_above(
        &self,
        height: Height,
    ) -> Option<impl Iterator<Item = &Arc<CertifiedBlock>>> {
        let is_in_memory = self.height.saturating_sub(height) <= self.recent.len() as u64;
        is_in_memory.then(|| self.list_recent_above(height).map(|block| &block.certified))
    }

    /// The delivered block at `height` with the horizon after it, if memory holds it.
    pub fn find_recent_block(&self, height: Height) -> Option<(&CertifiedBlock, Timestamp)> {
        let block = self.recent.iter().nth_back(self.height.checked_sub(height)? as usize)?;
        Some((&block.certified, block.time))
    }

    /// Sequenced requests, newest block first.
    pub fn list_latest_requests(&self) -> impl Iterator<Item = &SignedRequest> {
        let blocks = self.recent.iter().rev().take(RETAINED_BLOCK_COUNT);
        blocks.flat_map(|block| &block.certified.requests)
    }

    /// The oldest write-ahead log record that a block outside durable history depends on.
    pub fn find_min_wal_sequence(&self) -> Option<u64> {
        let unstored =
            self.list_recent_above(self.stored_height).map(|block| block.min_wal_sequence);
        unstored.chain(self.incomplete.as_ref().map(|block| block.min_wal_sequence)).min()
    }
}
