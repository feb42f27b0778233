//! Fills gaps in the chain: first from local history after a restart, then from peers.
//!
//! Both sources yield certified blocks, which pass through the same commit rule as live ones.

mod early_replies;
mod held_requests;
mod retired_certificates;
mod server;
mod sources;
#[cfg(test)]
mod tests;
mod verdict_fetch;

pub use held_requests::HeldRequests;
pub(super) use held_requests::MAX_HELD_REQUEST_COUNT;
pub(super) use server::serve_chain;

use super::CertifiedBlock;
use super::committed_chain::CommittedChain;
use super::consensus::{Consensus, MAX_VIEW_LAG};
use super::environment::Environment;
use super::message::PeerError;
use super::peer_health::PeerHealth;
use super::request_store::RequestStore;
use crate::ReplicaInput;
use crate::checkpoints::CheckpointInput;
use crate::history::HistoryInput;
use early_replies::EarlyReplies;
use qcx_consensus::{BlockId, BlockTree, View};
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, Timestamp};
use retired_certificates::RetiredCertificates;
use sources::{ChainFetch, Sources};
use std::sync::Arc;
use std::time::Duration;
use verdict_fetch::VerdictFetch;

/// A gap that lasts this long is not just reordering.
const GAP_TOLERANCE: Duration = Duration::from_millis(2);
/// After this wait for a block's verdicts, a voter also fetches the later blocks that it lacks.
const LATE_VERDICT_TIMEOUT: Duration = Duration::from_millis(250);
/// Charged even for a reply that came early, so that small early replies do not look fast.
const MIN_REPLY_COST: Duration = Duration::from_micros(100);
const CHECKPOINT_FETCH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REPLY_BYTES: usize = 2 * 1024 * 1024;
const MIN_BLOCK_BYTES: usize = 512;
const MAX_REPLY_BLOCKS: usize = MAX_REPLY_BYTES / MIN_BLOCK_BYTES;
const MAX_UNEXECUTED_EVENTS: u64 = 200_000;
/// Converts the checkpoint interval from events to the lag at which a checkpoint may be faster.
const EVENTS_PER_LAGGING_VIEW: u64 = 200;
/// A further checkpoint is fetched if blocks do not halve the lag within this time after the last.
const LAG_HALVING_TIMEOUT: Duration = Duration::from_millis(1500);

/// A peer's unverified answer to `FetchChain`.
pub(super) struct ChainReply {
    pub sender: OperatorId,
    pub first_height: Height,
    pub blocks: Vec<Arc<CertifiedBlock>>,
}

/// Fetched blocks that connect to the root.
#[must_use = "commit the blocks, and then call `ChainSync::finish_range`"]
pub(super) struct InsertedRange {
    first_height: Height,
    /// The delivered height before the blocks were inserted.
    previous_height: Height,
    origin: RangeOrigin,
    /// Their QCs are verified.
    pub blocks: Vec<Arc<CertifiedBlock>>,
}

enum RangeOrigin {
    History {
        last_block: Option<BlockId>,
    },
    /// `request` differs from `fetch` if it is the hedged one, or has timed out.
    Peer {
        fetch: ChainFetch,
        request: ChainFetch,
    },
}

/// The part of a reply that is worth verifying: none if it is padded with older blocks or does not
/// connect to the chain.
fn select_new_blocks<'a>(
    reply: &'a ChainReply,
    chain: &CommittedChain,
    tree: &BlockTree,
) -> &'a [Arc<CertifiedBlock>] {
    let (root, blocks) = (tree.root(), &reply.blocks[..reply.blocks.len().min(MAX_REPLY_BLOCKS)]);
    let old_count = blocks.iter().take_while(|certified| certified.block.view < root.view).count();
    let is_padded =
        old_count as Height > chain.get_root_height().saturating_sub(reply.first_height);
    let is_connected = blocks.get(old_count).is_some_and(|first| {
        first.certificate.block() == root || tree.find_path(first.block.parent).is_some()
    });
    if is_connected && !is_padded { &blocks[old_count..] } else { &[] }
}

fn list_held_requests(chain: &CommittedChain, store: &RequestStore) -> HeldRequests {
    HeldRequests::from_requests(chain.iter_undelivered_requests().chain(store.iter_requests()))
}

#[derive(Default)]
pub(super) struct ChainSync {
    has_replayed_history: bool,
    is_downloading_checkpoint: bool,
    sources: Sources,
    retired_certificates: RetiredCertificates,
    fetch: Option<ChainFetch>,
    /// Whether a second peer was asked for the current fetch.
    is_hedged: bool,
    /// Whether the current fetch is for the blocks after one that awaits its verdicts.
    is_fetching_for_vote: bool,
    /// What each peer has reported for its next fetch.
    peer_held_requests: [HeldRequests; OPERATOR_COUNT],
    /// Whether the pool held the latest requests that a peer's reply committed.
    has_pooled_requests: bool,
    /// A peer does not send these again, so they are kept across a change of source.
    early_replies: [EarlyReplies; OPERATOR_COUNT],
    /// The height after the last reply that connected to the chain.
    cursor: Height,
    /// The highest block that the QCs of such replies commit.
    commit_target: Option<BlockId>,
    /// When the current gap was noticed, and the delivered height at that time.
    gap_start: Option<(Timestamp, Height)>,
    verdict_fetch: VerdictFetch,
    checkpoint_fetched_at: Timestamp,
    /// When the current gap last had a checkpoint installed, and the view lag after that.
    installation: Option<(Timestamp, View)>,
}

impl ChainSync {
    pub fn has_replayed_history(&self) -> bool {
        self.has_replayed_history
    }

    /// The highest block that the fetched blocks commit.
    pub fn commit_target(&self) -> Option<BlockId> {
        self.commit_target
    }

    pub fn is_downloading_checkpoint(&self) -> bool {
        self.is_downloading_checkpoint
    }

    pub fn set_downloading_checkpoint(&mut self, is_downloading: bool) {
        self.is_downloading_checkpoint = is_downloading;
    }

    pub fn record_checkpoint_installation(&mut self, view_lag: View, now: Timestamp) {
        self.reset_cursor();
        self.installation = Some((now, view_lag));
    }

    /// Records that a peer can serve the verdicts at `height` only with their blocks.
    pub fn record_stored_verdicts(&mut self, height: Height) {
        self.verdict_fetch.record_stored_height(height);
    }

    pub fn set_peer_held_requests(&mut self, peer: OperatorId, held: HeldRequests) {
        self.peer_held_requests[peer.index()] = held;
    }

    pub fn take_peer_held_requests(&mut self, peer: OperatorId) -> HeldRequests {
        std::mem::take(&mut self.peer_held_requests[peer.index()])
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.sources.reset_seat(seat);
        self.retired_certificates.reset_seat(seat);
        self.early_replies[seat.index()] = EarlyReplies::default();
    }

    fn reset_cursor(&mut self) {
        (self.cursor, self.commit_target) = (0, None);
        self.early_replies = Default::default();
    }

    /// Requests the next missing blocks. Returns their reply if it arrived before the request.
    pub fn poll(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        (chain, store): (&CommittedChain, &RequestStore),
        consensus: &Consensus,
    ) -> Option<ChainReply> {
        // A waiting group executes its copies only after the move, which needs its votes.
        if chain.count_unexecuted_events() > MAX_UNEXECUTED_EVENTS
            && !chain.is_awaiting_final_state(env)
        {
            return None;
        }
        let cursor = if chain.has_incomplete_block() { 0 } else { self.cursor };
        let first_height = (chain.height() + 1).max(cursor);
        if !self.has_replayed_history {
            self.read_history(env, first_height);
            return None;
        }
        // The checkpoint replaces the blocks below it, and fetching those would slow its download.
        let awaits_checkpoint = self.is_downloading_checkpoint && consensus.safety().is_rejoining();
        if awaits_checkpoint || !self.poll_gap(env, health, chain, consensus) {
            return None;
        }
        let timeout = 3 * consensus.get_fetch_timeout(health).min(Duration::from_millis(150));
        if let Some(fetch) = self.fetch {
            let timeout =
                timeout.max(self.sources.get_slow_link_timeout(env, health, fetch.source));
            if self.sources.is_in_flight(health, fetch.source)
                && !env.poll_deadline(fetch.sent_at + timeout)
            {
                self.hedge_fetch(env, health, (chain, store), consensus, fetch);
                return None;
            }
            self.sources.record_failure(fetch.source);
        }
        self.request_checkpoint_if_useful(env, health, chain.height(), consensus.get_view_lag());
        let sender = self.sources.select_source(env, health)?;
        // A lag shows that the peers have committed the block without this replica's vote.
        self.is_fetching_for_vote =
            !consensus.is_lagging() && self.poll_vote_need(env, health, chain, consensus);
        let first_height =
            first_height.max(if self.is_fetching_for_vote { self.cursor } else { 0 });
        // A voter's gap starts with an outage, in which it may have missed requests too.
        let omits_requests = chain.is_awaiting_verdicts()
            || (self.has_pooled_requests
                && !consensus.is_voting()
                && !chain.has_incomplete_block());
        if env.committees().latest().is_sealing() && !chain.is_awaiting_verdicts() {
            self.verdict_fetch.request_verdicts(env, health, first_height);
        }
        let held = (!omits_requests).then(|| list_held_requests(chain, store));
        self.fetch = Some(self.sources.request_chain(env, health, sender, first_height, held));
        self.is_hedged = false;
        env.schedule_poll(env.now + timeout);
        let blocks = self.early_replies[sender.index()].take_reply(first_height)?;
        env.schedule_poll(env.now + Duration::from_nanos(1));
        Some(ChainReply { sender, first_height, blocks })
    }

    fn read_history(&mut self, env: &mut Environment, first_height: Height) {
        if self.fetch.is_none() {
            self.fetch = Some(ChainFetch { source: env.operator, first_height, sent_at: env.now });
            let input = HistoryInput::ReadChain {
                requester: env.operator,
                first_height,
                omits_requests: false,
                held_requests: HeldRequests::default(),
            };
            env.deliver_input(ReplicaInput::History(input));
        }
    }

    /// Returns whether the chain has a gap that needs a fetch.
    fn poll_gap(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        chain: &CommittedChain,
        consensus: &Consensus,
    ) -> bool {
        if !consensus.has_gap(chain) {
            (self.gap_start, self.installation) = (None, None);
            self.sources.reset_reply_times();
            self.reset_cursor();
            return false;
        }
        self.gap_start.take_if(|(_, gap_height)| *gap_height != chain.height());
        let (noticed_at, _) = *self.gap_start.get_or_insert((env.now, chain.height()));
        if chain.is_awaiting_verdicts() {
            let is_vote_needed = self.poll_vote_need(env, health, chain, consensus);
            return self.verdict_fetch.poll(env, health, chain.height() + 1) || is_vote_needed;
        }
        !consensus.is_voting()
            || consensus.is_lagging()
            || env.poll_deadline(noticed_at + GAP_TOLERANCE)
    }

    /// Peers send a block's verdicts only after they commit it. Returns whether that may need this
    /// replica's vote for a later block, whose ancestors it lacks.
    fn poll_vote_need(
        &self,
        env: &mut Environment,
        health: &PeerHealth,
        chain: &CommittedChain,
        consensus: &Consensus,
    ) -> bool {
        let is_behind = |peer: OperatorId| {
            health[peer].is_responsive(env.now) && health[peer].height() <= chain.height()
        };
        chain.is_awaiting_verdicts()
            && consensus.is_voting()
            && consensus.lacks_certified_block()
            && env.operator.peers().into_iter().any(is_behind)
            && self
                .gap_start
                .is_some_and(|(time, _)| env.poll_deadline(time + LATE_VERDICT_TIMEOUT))
    }

    /// Asks a second peer for a short range, because receipts may be waiting for this replica.
    fn hedge_fetch(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        (chain, store): (&CommittedChain, &RequestStore),
        consensus: &Consensus,
        ChainFetch { source, first_height, sent_at }: ChainFetch,
    ) {
        let typical_delay = health.reputation().get_typical_delay().unwrap_or(Duration::MAX);
        let delay = typical_delay.min(consensus.get_fetch_timeout(health) / 4);
        let block_count = consensus.get_view_lag().clamp(1, MAX_VIEW_LAG) as u32;
        if self.is_hedged
            || consensus.is_lagging()
            || !env.poll_deadline(sent_at + delay * block_count)
        {
            return;
        }
        let backup = self.sources.list_idle_peers(env, health).find(|&peer| peer != source);
        if let Some(backup) = backup {
            self.is_hedged = true;
            let held = Some(list_held_requests(chain, store));
            self.sources.request_chain(env, health, backup, first_height, held);
        }
    }

    fn request_checkpoint_if_useful(
        &mut self,
        env: &mut Environment,
        health: &PeerHealth,
        committed_height: Height,
        view_lag: View,
    ) {
        let lag_threshold = env.genesis.checkpoint_interval / EVENTS_PER_LAGGING_VIEW;
        let lag_threshold = lag_threshold.max(MAX_VIEW_LAG).max(match self.installation {
            Some((time, previous_lag)) if env.now < time + LAG_HALVING_TIMEOUT => 2 * previous_lag,
            Some((_, previous_lag)) => previous_lag / 2,
            None => 0,
        });
        let is_useful = view_lag > lag_threshold
            || committed_height == 0
            || self.sources.count_failed_peers(env, health) > 1;
        if is_useful && env.now >= self.checkpoint_fetched_at + CHECKPOINT_FETCH_INTERVAL {
            self.checkpoint_fetched_at = env.now;
            env.deliver_input(ReplicaInput::Checkpoint(CheckpointInput::Fetch {
                committed_height,
            }));
        }
    }

    pub fn handle_local_chain(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        chain: &mut CommittedChain,
        consensus: &mut Consensus,
        blocks: &[Arc<CertifiedBlock>],
    ) -> Option<InsertedRange> {
        let fetch = self.fetch.take()?;
        for certified in blocks {
            consensus.record_verified_qc(env, health, certified.certificate.clone());
        }
        let origin =
            RangeOrigin::History { last_block: blocks.last().map(|last| last.certificate.block()) };
        self.insert_range(chain, consensus, fetch.first_height, blocks, origin)
    }

    pub fn handle_reply(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        chain: &mut CommittedChain,
        consensus: &mut Consensus,
        reply: &ChainReply,
    ) -> Result<Option<InsertedRange>, PeerError> {
        let ChainReply { sender, first_height, .. } = *reply;
        tracing::debug!(
            group = %env.group, %sender, first_height, block_count = reply.blocks.len(),
            request_count = reply.blocks.iter().map(|it| it.requests.len()).sum::<usize>(),
            "received blocks"
        );
        // A reply that missed its timeout is still useful while no other has arrived.
        let request = self.sources.take_request(sender, first_height, env.now);
        let fetch = self.fetch.filter(|fetch| fetch.first_height == first_height);
        let Some((fetch, request)) = fetch.zip(request) else {
            // Otherwise a slow peer would stay excluded, or be tried again, whatever the others cost.
            if let Some(request) = request.filter(|_| !reply.blocks.is_empty()) {
                let cost = (env.now - request.sent_at + MIN_REPLY_COST) / reply.blocks.len() as u32;
                self.sources.record_cost(sender, 2 * cost);
            }
            self.early_replies[sender.index()].insert_reply(
                self.cursor,
                first_height,
                &reply.blocks,
            );
            return Ok(None);
        };
        let blocks = select_new_blocks(reply, chain, consensus.tree());
        if chain.is_awaiting_final_state(env) || consensus.has_uncommitted_anchor() {
            self.retired_certificates.record_reply(sender, blocks);
        }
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
            let qc = &certified.certificate;
            match consensus.process_qc(env, health, qc) {
                Err(PeerError::RetiredEpoch(_))
                    if self.retired_certificates.is_confirmed(&qc.statement) =>
                {
                    qc.verify(env.committees(), env.group)?;
                    consensus.record_verified_qc(env, health, qc.clone());
                }
                result => result?,
            }
        }
        let origin = RangeOrigin::Peer { fetch, request };
        Ok(self.insert_range(chain, consensus, first_height, blocks, origin))
    }

    /// Adds consecutive blocks whose QCs are recorded.
    fn insert_range(
        &mut self,
        chain: &mut CommittedChain,
        consensus: &mut Consensus,
        first_height: Height,
        blocks: &[Arc<CertifiedBlock>],
        origin: RangeOrigin,
    ) -> Option<InsertedRange> {
        let root = consensus.tree().root();
        if let Some(certified) = blocks.iter().find(|block| block.certificate.block() == root) {
            certified.requests.iter().for_each(|request| chain.supply_request(request));
        }
        let Some(distance) = consensus.insert_certified_blocks(blocks) else {
            self.record_useless_range(origin);
            return None;
        };
        self.cursor = chain.get_root_height() + distance as Height + 1;
        let mut statements = blocks.iter().rev().map(|certified| certified.certificate.statement);
        self.commit_target = statements.find_map(|statement| statement.get_committed_block());
        let (previous_height, blocks) = (chain.height(), blocks.to_vec());
        Some(InsertedRange { first_height, previous_height, origin, blocks })
    }

    /// Scores the source of `range` by what it committed. Returns whether `commit_target` rose again.
    #[must_use]
    pub fn finish_range(
        &mut self,
        chain: &CommittedChain,
        InsertedRange { first_height, previous_height, origin, .. }: InsertedRange,
        now: Timestamp,
    ) -> bool {
        assert!(chain.height() >= previous_height, "the height fell below {previous_height}");
        // Blocks that came without their requests do not count.
        let delivered_count = chain.height() - previous_height;
        // The source is not to blame that a new block's verdicts need a second peer.
        let has_completed_block = chain.is_awaiting_verdicts()
            && matches!(origin, RangeOrigin::Peer { .. })
            && !self.verdict_fetch.has_polled(chain.height() + 1);
        let lacks_progress = chain.has_incomplete_block() && !self.is_fetching_for_vote;
        if delivered_count == 0
            && !has_completed_block
            && (lacks_progress || self.cursor <= first_height)
        {
            self.record_useless_range(origin);
            return false;
        }
        match origin {
            // History holds only committed blocks, but the QC that committed the last may be lost.
            RangeOrigin::History { last_block } => {
                self.commit_target = last_block;
                true
            }
            RangeOrigin::Peer { fetch, request } => {
                if request.source != fetch.source {
                    self.sources.record_cost(fetch.source, 2 * (now - fetch.sent_at));
                }
                let cost = (now - request.sent_at + MIN_REPLY_COST) / delivered_count.max(1) as u32;
                self.sources.record_cost(request.source, cost);
                (self.fetch, self.has_pooled_requests) = (None, chain.was_latest_block_pooled());
                false
            }
        }
    }

    fn record_useless_range(&mut self, origin: RangeOrigin) {
        match origin {
            RangeOrigin::History { .. } => self.has_replayed_history = true,
            RangeOrigin::Peer { fetch, request } if request.source == fetch.source => {
                self.sources.record_failure(fetch.source);
                (self.fetch, self.cursor) = (None, 0);
            }
            RangeOrigin::Peer { .. } => {}
        }
    }
}
