//! Applies committed blocks to the sequencer and hands the released requests to execution.

use super::checkpoint_schedule::CheckpointSchedule;
use super::pool::RequestPool;
use super::{CertifiedBlock, CommittedBlock, Ordering, OrderingSnapshot};
use crate::ReplicaInput;
use crate::execution::ExecutionInput;
use crate::history::HistoryInput;
use foldhash::HashMap;
use qcx_consensus::{Block, BlockId, QuorumCertificate, StoredBlock};
use qcx_protocol::{Epoch, Height, SignedRequest};
use qcx_sequencer::{PreparedRelease, RequestKey, Sequencer};
use std::collections::VecDeque;
use std::sync::Arc;

/// Archived blocks that stay in memory for peers that are slightly behind.
const RETAINED_BLOCK_COUNT: usize = 32;

/// A committed block whose released requests are not all held yet.
struct IncompleteBlock {
    block: Arc<Block>,
    certificate: QuorumCertificate,
    requests: Vec<Option<SignedRequest>>,
    missing_indexes: HashMap<RequestKey, usize>,
    min_log_sequence: u64,
}

struct RecentBlock {
    certified: Arc<CertifiedBlock>,
    /// The oldest write-ahead log record that holds the block or one of its requests.
    min_log_sequence: u64,
    /// The value of `delivered_event_count` before this block.
    preceding_event_count: u64,
}

#[derive(Default)]
pub(super) struct CommittedChain {
    pub sequencer: Sequencer,
    /// The last height handed to execution.
    pub height: Height,
    pub executed_height: Height,
    pub certified_height: Height,
    pub archived_height: Height,
    /// The block at `height + 1`, if it is the tree's root and already applied to the sequencer.
    incomplete: Option<IncompleteBlock>,
    /// The latest blocks up to `height`, including all that are not archived or not certified.
    recent: VecDeque<RecentBlock>,
    /// The sequencer's result for the block that is expected to commit next.
    prepared: Option<(BlockId, PreparedRelease)>,
    delivered_event_count: u64,
    checkpoint_schedule: CheckpointSchedule,
}

impl CommittedChain {
    pub fn new(snapshot: OrderingSnapshot) -> Self {
        Self {
            checkpoint_schedule: CheckpointSchedule::new(&snapshot),
            sequencer: snapshot.sequencer,
            height: snapshot.height,
            ..Self::default()
        }
    }

    /// The height of the block tree's root.
    pub fn root_height(&self) -> Height {
        self.height + Height::from(self.incomplete.is_some())
    }

    /// Whether a log entry for `key` needs no fetch.
    pub fn is_available(&self, pool: &RequestPool, key: &RequestKey) -> bool {
        pool.get(key).is_some() || self.sequencer.is_settled(key)
    }

    /// Offers a body to the incomplete block. Its digest authenticates it.
    pub fn supply_request(&mut self, request: &SignedRequest) {
        if let Some(incomplete) = &mut self.incomplete
            && let Some(index) = incomplete.missing_indexes.remove(&request.into())
        {
            incomplete.requests[index] = Some(request.clone());
        }
    }

    /// Removes the blocks that memory no longer needs to hold.
    pub fn take_stale_blocks(&mut self) -> Vec<Arc<CertifiedBlock>> {
        let needed_count =
            self.height.saturating_sub(self.archived_height.min(self.certified_height));
        let retained_count = RETAINED_BLOCK_COUNT.max(needed_count as usize);
        let stale = self.recent.drain(..self.recent.len().saturating_sub(retained_count));
        stale.map(|block| block.certified).collect()
    }

    fn list_recent_above(&self, height: Height) -> impl Iterator<Item = &RecentBlock> {
        let count = self.height.saturating_sub(height) as usize;
        self.recent.range(self.recent.len().saturating_sub(count)..)
    }

    pub fn count_events_above(&self, height: Height) -> u64 {
        let first = self.list_recent_above(height).next();
        first.map_or(0, |block| self.delivered_event_count - block.preceding_event_count)
    }

    /// The blocks above `height`, or `None` if memory no longer holds them all.
    pub fn list_blocks_above(
        &self,
        height: Height,
    ) -> Option<impl Iterator<Item = &Arc<CertifiedBlock>>> {
        let is_in_memory = self.height.saturating_sub(height) <= self.recent.len() as u64;
        is_in_memory.then(|| self.list_recent_above(height).map(|block| &block.certified))
    }

    /// Released requests, newest block first.
    pub fn list_latest_requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.recent
            .iter()
            .rev()
            .take(RETAINED_BLOCK_COUNT)
            .flat_map(|block| &block.certified.requests)
    }

    /// The oldest write-ahead log record that a block outside durable history depends on.
    pub fn min_log_sequence(&self) -> Option<u64> {
        let unarchived =
            self.list_recent_above(self.archived_height).map(|block| block.min_log_sequence);
        unarchived.chain(self.incomplete.as_ref().map(|block| block.min_log_sequence)).min()
    }
}

impl Ordering {
    pub(super) fn commit_blocks(&mut self) {
        let old_root = self.tree.root();
        let targets = [Some(self.get_commit_target()), self.order_votes.commit_target];
        let paths = targets.into_iter().filter_map(|target| self.tree.find_path(target?));
        let mut path = paths.max_by_key(Vec::len).unwrap_or_default().into_iter();
        while self.deliver_block()
            && let Some((stored, certificate)) =
                path.next().and_then(|id| self.tree.commit_child(id))
        {
            self.apply_block(stored, certificate);
        }
        if self.tree.root() != old_root {
            self.trim_arrival_logs();
        }
    }

    /// Merges the logs of a certified block while the vote that can commit it is being synced.
    pub(super) fn prepare_commit(&mut self) {
        let id = self.pacemaker.high_qc().block();
        if self.safety.one_chain_view() == id.view
            && self.chain.prepared.as_ref().is_none_or(|(prepared_id, _)| *prepared_id != id)
            && let Some(StoredBlock { block, .. }) = self.tree.get_block(id)
            && block.parent == self.tree.root()
        {
            self.chain.prepared = Some((id, block.prepare_release(&self.chain.sequencer)));
        }
    }

    fn apply_block(&mut self, stored: StoredBlock, certificate: QuorumCertificate) {
        let prepared = match self.chain.prepared.take() {
            Some((id, prepared)) if id == certificate.block() => prepared,
            _ => stored.block.prepare_release(&self.chain.sequencer),
        };
        let keys = self.chain.sequencer.commit_release(prepared);
        self.log_quota.credit_requests(keys.len());
        let mut incomplete = IncompleteBlock {
            block: stored.block,
            certificate,
            requests: Vec::with_capacity(keys.len()),
            missing_indexes: HashMap::default(),
            min_log_sequence: stored.log_sequence.unwrap_or(u64::MAX),
        };
        let mut attached_requests = stored.attached_requests.into_iter();
        for (index, key) in keys.into_iter().enumerate() {
            let attached =
                attached_requests.next().filter(|request| RequestKey::from(request) == key);
            let pooled = self.pool.remove(&key).map(|pooled| {
                incomplete.min_log_sequence = incomplete.min_log_sequence.min(pooled.log_sequence);
                pooled.request
            });
            // A copy from local history has its verdict, unlike one from the write-ahead log.
            let has_verdict = attached.as_ref().is_some_and(|request| request.verdict().is_some());
            let request = pooled.filter(|_| !has_verdict).or(attached);
            if request.is_none() {
                incomplete.missing_indexes.insert(key, index);
            }
            incomplete.requests.push(request);
        }
        self.chain.incomplete = Some(incomplete);
    }

    /// Hands the applied block to execution. Returns false if it lacks a request or its committee.
    fn deliver_block(&mut self) -> bool {
        let chain = &mut self.chain;
        let is_complete = |block: &mut IncompleteBlock| {
            block.missing_indexes.is_empty()
                && block.certificate.statement.epoch <= self.committees.epoch()
        };
        let Some(complete) = chain.incomplete.take_if(is_complete) else {
            return chain.incomplete.is_none();
        };
        let IncompleteBlock { block, certificate, requests, min_log_sequence, .. } = complete;
        let requests: Vec<_> = requests.into_iter().flatten().collect();
        let event_count: u64 = requests.iter().map(|request| request.event_count() as u64).sum();
        let epoch = certificate.statement.epoch;
        let certified = Arc::new(CertifiedBlock { block, certificate, requests });
        chain.recent.push_back(RecentBlock {
            certified: certified.clone(),
            min_log_sequence,
            preceding_event_count: chain.delivered_event_count,
        });
        chain.height += 1;
        chain.delivered_event_count += event_count;
        chain.checkpoint_schedule.record_block(certified.requests.len() as u64, event_count);
        let (height, time) = (chain.height, chain.sequencer.horizon());
        let committed =
            CommittedBlock { height, time, certified, snapshot: self.create_due_snapshot(epoch) };
        self.deliver_input(ReplicaInput::Execution(ExecutionInput::Execute(committed)));
        self.update_readiness();
        true
    }

    fn create_due_snapshot(&mut self, epoch: Epoch) -> Option<Box<OrderingSnapshot>> {
        let (chain, interval) = (&mut self.chain, self.context.genesis.checkpoint_interval);
        if !chain.checkpoint_schedule.take_due_checkpoint(
            interval,
            chain.sequencer.horizon(),
            epoch,
        ) {
            return None;
        }
        let (block, cut) = (self.tree.root(), *self.tree.root_cut());
        let sequencer = chain.sequencer.clone();
        Some(Box::new(OrderingSnapshot { height: chain.height, block, epoch, cut, sequencer }))
    }

    pub(super) fn release_stale_blocks(&mut self) {
        let blocks = self.chain.take_stale_blocks();
        if !blocks.is_empty() {
            self.deliver_input(ReplicaInput::History(HistoryInput::Release(blocks)));
        }
    }

    pub(super) fn install_snapshot(&mut self, snapshot: OrderingSnapshot) {
        if snapshot.height > self.chain.height {
            self.tree.set_root(snapshot.block, snapshot.cut);
            self.chain = CommittedChain::new(snapshot);
            self.catch_up.reset_cursor();
            self.catch_up.installation = Some((self.now, self.get_view_lag()));
            self.pool.remove_matching(|key| self.chain.sequencer.is_settled(key));
            self.trim_arrival_logs();
        }
    }

    fn trim_arrival_logs(&mut self) {
        // After a restart with an earlier wall clock, new timestamps must exceed the released ones.
        let min_clock_offset = self.chain.sequencer.horizon() - self.now;
        self.arrival.clock_offset = self.arrival.clock_offset.max(min_clock_offset);
        let cut = *self.tree.root_cut();
        for (peer_log, tip) in self.arrival.peer_logs.iter_mut().zip(&cut) {
            peer_log.commit_tip(tip);
        }
        if self.is_voting() && !self.arrival.own_log.commit_tip(&cut[self.context.operator.index()])
        {
            self.reopen_arrival_log();
        }
    }
}
