//! Fills gaps in the chain: first from local history after a restart, then from peers.
//!
//! Both sources yield certified blocks, which pass through the same commit rule as live ones.

use super::early_replies::EarlyReplies;
use super::message::PeerError;
use super::{CertifiedBlock, Ordering, OrderingMessage};
use crate::ReplicaInput;
use crate::checkpoints::CheckpointInput;
use crate::history::HistoryInput;
use crate::stage::Lane;
use qcx_consensus::{BlockId, View};
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, Timestamp};
use std::sync::Arc;
use std::time::Duration;

/// A gap that lasts this long is not just reordering.
const GAP_TOLERANCE: Duration = Duration::from_millis(2);
const SOURCE_RESET_INTERVAL: Duration = Duration::from_secs(1);
/// Charged even for a reply that came early, so that small early replies do not look fast.
const MIN_REPLY_COST: Duration = Duration::from_micros(100);
/// An earlier probe could overtake a reply that the peer reads from its disk.
const HISTORY_READ_TIME: Duration = Duration::from_millis(100);
const CHECKPOINT_FETCH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REPLY_BYTES: usize = 2 * 1024 * 1024;
const MIN_BLOCK_BYTES: usize = 512;
const MAX_REPLY_BLOCKS: usize = MAX_REPLY_BYTES / MIN_BLOCK_BYTES;
const MAX_UNEXECUTED_EVENTS: u64 = 200_000;
/// A replica this many views behind the known commits fetches only the chain.
const MAX_VIEW_LAG: View = 128;
/// Converts the checkpoint interval from events to the lag at which a checkpoint may be faster.
const EVENTS_PER_LAGGING_VIEW: u64 = 200;
/// A further checkpoint is fetched if blocks do not halve the lag within this time after the last.
const LAG_HALVING_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
struct ChainFetch {
    source: OperatorId,
    first_height: Height,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(super) struct CatchUp {
    pub has_replayed_history: bool,
    pub is_downloading: bool,
    fetch: Option<ChainFetch>,
    /// Whether a second peer was asked for the current fetch.
    is_hedged: bool,
    /// Each peer's latest request, until its reply arrives.
    requests: [Option<ChainFetch>; OPERATOR_COUNT],
    /// A peer does not send these again, so they are kept across a change of source.
    early_replies: [EarlyReplies; OPERATOR_COUNT],
    /// The height after the last reply that connected to the chain.
    cursor: Height,
    /// The highest block that the QCs of such replies commit.
    commit_target: Option<BlockId>,
    /// When the current gap was noticed, and the delivered height at that time.
    gap_start: Option<(Timestamp, Height)>,
    /// Time per block of each peer's last reply: zero if untried, `Duration::MAX` if it failed.
    source_costs: [Duration; OPERATOR_COUNT],
    sources_reset_at: Timestamp,
    checkpoint_fetched_at: Timestamp,
    /// When the current gap last had a checkpoint installed, and the view lag after that.
    pub installation: Option<(Timestamp, View)>,
}

impl CatchUp {
    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.requests[seat.index()] = None;
        self.early_replies[seat.index()] = EarlyReplies::default();
        self.source_costs[seat.index()] = Duration::ZERO;
    }

    pub fn reset_cursor(&mut self) {
        (self.cursor, self.commit_target) = (0, None);
        self.early_replies = Default::default();
    }
}

fn estimate_size(certified: &CertifiedBlock) -> usize {
    let entry_bytes = certified.block.segments().map(|segment| size_of_val(segment.entries()) + 32);
    MIN_BLOCK_BYTES
        + entry_bytes
            .chain(certified.requests.iter().map(|request| request.as_bytes().len()))
            .sum::<usize>()
}

impl Ordering {
    pub(super) fn get_view_lag(&self) -> View {
        self.pacemaker.commit_target().view.saturating_sub(self.tree.root().view)
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.get_view_lag() > MAX_VIEW_LAG
    }

    /// The next block to commit up to: the end of a fetched range, or else the highest known.
    pub(super) fn get_commit_target(&self) -> BlockId {
        let fetched =
            self.catch_up.commit_target.filter(|target| target.view > self.tree.root().view);
        fetched.unwrap_or(self.pacemaker.commit_target())
    }

    /// Whether a block, QC or request that this replica needs is missing.
    pub(super) fn has_gap(&self) -> bool {
        let high_block = self.pacemaker.high_qc().block();
        self.get_view_lag() > 0
            || self.chain.root_height() > self.chain.height
            || (high_block.view > self.tree.root().view
                && self.tree.find_path(high_block).is_none())
    }

    pub(super) fn poll_catch_up(&mut self) {
        self.tree.evict_orphans();
        if self.chain.count_events_above(self.chain.executed_height) > MAX_UNEXECUTED_EVENTS {
            return;
        }
        let lacks_requests = self.chain.root_height() > self.chain.height;
        let first_height =
            (self.chain.height + 1).max(if lacks_requests { 0 } else { self.catch_up.cursor });
        if !self.catch_up.has_replayed_history {
            if self.catch_up.fetch.is_none() {
                let requester = self.context.operator;
                self.catch_up.fetch =
                    Some(ChainFetch { source: requester, first_height, sent_at: self.now });
                self.deliver_input(ReplicaInput::History(HistoryInput::ReadChain {
                    requester,
                    first_height,
                }));
            }
            return;
        }
        // The checkpoint replaces the blocks below it, and fetching those would slow its download.
        if self.catch_up.is_downloading && self.recovery.is_rejoining() {
            return;
        }
        if !self.has_gap() {
            (self.catch_up.gap_start, self.catch_up.installation) = (None, None);
            return self.catch_up.reset_cursor();
        }
        let height = self.chain.height;
        self.catch_up.gap_start.take_if(|(_, gap_height)| *gap_height != height);
        let (noticed_at, _) = *self.catch_up.gap_start.get_or_insert((self.now, height));
        if self.is_voting()
            && !self.is_lagging()
            && !self.check_deadline(noticed_at + GAP_TOLERANCE)
        {
            return;
        }
        let timeout = 3 * self.get_fetch_timeout().min(Duration::from_millis(150));
        if let Some(fetch) = self.catch_up.fetch {
            if self.is_chain_in_flight(fetch.source)
                && !self.check_deadline(fetch.sent_at + timeout)
            {
                return self.hedge_fetch(fetch);
            }
            self.catch_up.source_costs[fetch.source.index()] = Duration::MAX;
        }
        self.request_checkpoint_if_useful();
        if let Some(source) = self.select_source() {
            self.catch_up.fetch = Some(self.request_chain(source, first_height));
            self.catch_up.is_hedged = false;
            self.check_deadline(self.now + timeout);
            self.apply_early_reply(source, first_height);
        }
    }

    fn request_chain(&mut self, source: OperatorId, first_height: Height) -> ChainFetch {
        self.send_message(source, OrderingMessage::FetchChain { first_height });
        for lane in Lane::ALL {
            self.peers[source.index()].probes.record_fetch(lane, self.now + HISTORY_READ_TIME);
        }
        *self.catch_up.requests[source.index()].insert(ChainFetch {
            source,
            first_height,
            sent_at: self.now,
        })
    }

    fn is_chain_in_flight(&self, peer: OperatorId) -> bool {
        let sent_at =
            self.catch_up.requests[peer.index()].map(|request| request.sent_at + HISTORY_READ_TIME);
        Lane::ALL
            .into_iter()
            .any(|lane| self.peers[peer.index()].probes.is_in_flight(lane, sent_at))
    }

    fn list_idle_sources(&self) -> impl Iterator<Item = OperatorId> {
        self.context.operator.peers().into_iter().filter(|&peer| {
            self.peers[peer.index()].is_reachable(self.now) && !self.is_chain_in_flight(peer)
        })
    }

    fn apply_early_reply(&mut self, source: OperatorId, first_height: Height) {
        if let Some(blocks) = self.catch_up.early_replies[source.index()].take_reply(first_height) {
            if let Err(error) = self.handle_chain(source, first_height, &blocks)
                && !error.may_be_honest()
            {
                self.penalize_peer(source, &error);
            }
            self.check_deadline(self.now + Duration::from_nanos(1));
        }
    }

    /// Asks a second peer for a short range, because receipts may be waiting for this replica.
    fn hedge_fetch(&mut self, ChainFetch { source, first_height, sent_at }: ChainFetch) {
        let delay = self.get_fetch_timeout() / 4;
        let delay = self.reputation.get_typical_delay().map_or(delay, |typical| typical.min(delay));
        let block_count = self.get_view_lag().clamp(1, MAX_VIEW_LAG) as u32;
        if !self.catch_up.is_hedged
            && !self.is_lagging()
            && self.check_deadline(sent_at + delay * block_count)
            && let Some(backup) = { self.list_idle_sources().find(|&peer| peer != source) }
        {
            self.catch_up.is_hedged = true;
            self.request_chain(backup, first_height);
        }
    }

    /// The fastest reachable peer, so that one that stalls or trickles is passed over.
    fn select_source(&mut self) -> Option<OperatorId> {
        let source =
            self.list_idle_sources().min_by_key(|peer| self.catch_up.source_costs[peer.index()])?;
        let have_all_failed = self.catch_up.source_costs[source.index()] == Duration::MAX;
        let interval = if have_all_failed { 10 * GAP_TOLERANCE } else { SOURCE_RESET_INTERVAL };
        if self.check_deadline(self.catch_up.sources_reset_at + interval) {
            (self.catch_up.source_costs, self.catch_up.sources_reset_at) =
                (Default::default(), self.now);
            return Some(source);
        }
        (!have_all_failed).then_some(source)
    }

    fn request_checkpoint_if_useful(&mut self) {
        let lag_threshold = self.context.genesis.checkpoint_interval / EVENTS_PER_LAGGING_VIEW;
        let lag_threshold = lag_threshold.max(MAX_VIEW_LAG).max(match self.catch_up.installation {
            Some((time, view_lag)) if self.now < time + LAG_HALVING_TIMEOUT => 2 * view_lag,
            Some((_, view_lag)) => view_lag / 2,
            None => 0,
        });
        let failure_count = self
            .list_idle_sources()
            .filter(|peer| self.catch_up.source_costs[peer.index()] == Duration::MAX)
            .count();
        let committed_height = self.chain.height;
        let is_useful =
            self.get_view_lag() > lag_threshold || committed_height == 0 || failure_count > 1;
        if is_useful && self.now >= self.catch_up.checkpoint_fetched_at + CHECKPOINT_FETCH_INTERVAL
        {
            self.catch_up.checkpoint_fetched_at = self.now;
            self.deliver_input(ReplicaInput::Checkpoint(CheckpointInput::Fetch {
                committed_height,
            }));
        }
    }

    pub(super) fn handle_local_chain(&mut self, blocks: &[Arc<CertifiedBlock>]) {
        let Some(fetch) = self.catch_up.fetch.take() else { return };
        for certified in blocks {
            self.record_qc(certified.certificate.clone());
        }
        self.catch_up.has_replayed_history = !self.insert_chain(fetch.first_height, blocks);
        // History holds only committed blocks, but the QC that committed the last one may be lost.
        if let Some(last) = blocks.last().filter(|_| !self.catch_up.has_replayed_history) {
            self.catch_up.commit_target = Some(last.certificate.block());
            self.commit_blocks();
        }
    }

    pub(super) fn handle_chain(
        &mut self,
        sender: OperatorId,
        first_height: Height,
        blocks: &[Arc<CertifiedBlock>],
    ) -> Result<(), PeerError> {
        // A reply that missed its timeout is still useful while no other has arrived.
        let is_match = |fetch: &ChainFetch| fetch.first_height == first_height;
        let request = self.catch_up.requests[sender.index()].take_if(|request| is_match(request));
        let Some((fetch, request)) = self.catch_up.fetch.filter(is_match).zip(request) else {
            let CatchUp { early_replies, cursor, .. } = &mut self.catch_up;
            early_replies[sender.index()].insert_reply(*cursor, first_height, blocks);
            return Ok(());
        };
        let (blocks, old_height) =
            (self.select_new_blocks(first_height, blocks), self.chain.height);
        let mut parent = blocks.first().map(|certified| certified.block.parent);
        for certified in blocks {
            let id = certified.block.compute_id();
            if id != certified.certificate.block()
                || parent.replace(id) != Some(certified.block.parent)
            {
                return Err(PeerError::Malformed(
                    "chain reply is not a sequence of certified blocks",
                ));
            }
            self.process_qc(&certified.certificate)?;
        }
        if self.insert_chain(first_height, blocks) {
            // Blocks that came without their requests do not count.
            let delivered_count = (self.chain.height - old_height).max(1);
            if sender != fetch.source {
                self.catch_up.source_costs[fetch.source.index()] = 2 * (self.now - fetch.sent_at);
            }
            self.catch_up.source_costs[sender.index()] =
                (self.now - request.sent_at + MIN_REPLY_COST) / delivered_count as u32;
            self.catch_up.fetch = None;
        } else if fetch.source == sender {
            self.catch_up.source_costs[sender.index()] = Duration::MAX;
            (self.catch_up.fetch, self.catch_up.cursor) = (None, 0);
        }
        Ok(())
    }

    /// The part of a reply that is worth verifying: none if it is padded with older blocks or does
    /// not connect to the chain.
    fn select_new_blocks<'a>(
        &self,
        first_height: Height,
        blocks: &'a [Arc<CertifiedBlock>],
    ) -> &'a [Arc<CertifiedBlock>] {
        let (root, blocks) = (self.tree.root(), &blocks[..blocks.len().min(MAX_REPLY_BLOCKS)]);
        let old_count =
            blocks.iter().take_while(|certified| certified.block.view < root.view).count();
        let is_padded = old_count as Height > self.chain.root_height().saturating_sub(first_height);
        let is_connected = blocks.get(old_count).is_some_and(|first| {
            first.certificate.block() == root || self.tree.find_path(first.block.parent).is_some()
        });
        if is_connected && !is_padded { &blocks[old_count..] } else { &[] }
    }

    /// Adds consecutive blocks whose QCs are recorded. Returns whether they extended the chain.
    fn insert_chain(&mut self, first_height: Height, blocks: &[Arc<CertifiedBlock>]) -> bool {
        let (root, old_height) = (self.tree.root(), self.chain.height);
        for certified in blocks {
            let id = certified.certificate.block();
            if id == root {
                certified.requests.iter().for_each(|request| self.chain.supply_request(request));
            } else if id.view > root.view {
                let stored = self.tree.insert_block(id, certified.block.clone());
                stored.attached_requests = certified.requests.clone();
            }
        }
        let last_id = blocks.last().map(|certified| certified.certificate.block());
        let Some(path) = last_id.and_then(|id| self.tree.find_path(id)) else { return false };
        // Connected blocks are exempt from eviction once their cuts are known.
        last_id.and_then(|id| self.tree.compute_cut(id));
        self.catch_up.cursor = self.chain.root_height() + path.len() as Height + 1;
        let mut statements = blocks.iter().rev().map(|certified| certified.certificate.statement);
        self.catch_up.commit_target =
            statements.find_map(|statement| statement.get_committed_block());
        self.commit_blocks();
        let has_all_requests = self.chain.root_height() == self.chain.height;
        self.chain.height > old_height || (has_all_requests && self.catch_up.cursor > first_height)
    }

    pub(super) fn serve_chain(
        &mut self,
        requester: OperatorId,
        first_height: Height,
    ) -> Result<(), PeerError> {
        let known_height = first_height.saturating_sub(1);
        if !self.peers[requester.index()].has_service_budget(self.now) {
            return Ok(());
        }
        let mut byte_count = 0;
        let blocks = self.chain.list_blocks_above(known_height).map(|committed| {
            let skipped_count = known_height.saturating_sub(self.chain.height) as usize;
            let uncommitted = self.list_uncommitted_blocks().skip(skipped_count);
            let within_limit = committed.cloned().chain(uncommitted).take_while(|certified| {
                let has_room = byte_count < MAX_REPLY_BYTES;
                byte_count += estimate_size(certified);
                has_room
            });
            within_limit.collect()
        });
        match blocks {
            Some(blocks) => {
                self.send_message(requester, OrderingMessage::Chain { first_height, blocks })
            }
            None => self.deliver_input(ReplicaInput::History(HistoryInput::ReadChain {
                requester,
                first_height,
            })),
        }
        self.peers[requester.index()].charge_service(byte_count, self.now);
        Ok(())
    }

    /// The certified blocks above the delivered height, without request bodies.
    fn list_uncommitted_blocks(&self) -> impl Iterator<Item = Arc<CertifiedBlock>> {
        let path = self.tree.find_path(self.pacemaker.high_qc().block());
        let path = path.filter(|_| self.chain.root_height() == self.chain.height);
        path.into_iter().flatten().map_while(|id| {
            let block = self.tree.get_block(id)?.block.clone();
            let certificate = self.tree.get_certificate(id)?.clone();
            Some(Arc::new(CertifiedBlock { block, certificate, requests: Vec::new() }))
        })
    }
}
