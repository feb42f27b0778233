//! Turns admitted requests into committed blocks: arrival log, consensus and the fair merge.
//!
//! A request passes through `arrival` (logged), `proposing` and `voting` (its log segments are
//! certified) and `commit` (released in fair order). `relay` fetches requests that only peers
//! received, `view_change` replaces leaders, `catch_up` fills gaps and `recovery` decides when a
//! restarted replica may vote.

mod arrival;
mod catch_up;
mod checkpoint_schedule;
mod commit;
mod compaction;
mod config;
mod early_replies;
mod epochs;
mod expiry_limit;
mod interface;
mod log_quota;
mod message;
mod order_votes;
mod peers;
mod persistence;
mod pool;
mod probes;
mod proposing;
mod quarantine;
mod recovery;
mod relay;
mod relay_quota;
mod repair;
mod reporting;
mod validation;
mod verification;
mod view_change;
mod voting;

pub use compaction::{CompactProposal, ProposalCompactor};
pub use config::OrderingConfig;
pub use interface::*;
pub use message::{Heartbeat, LatestStatements, OrderingMessage, Proposal};

use crate::log_writer::LogRecord;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use message::PeerError;
use qcx_consensus::{
    BlockId, BlockTree, Certificates, Evidence, Pacemaker, Reputation, SafetyState, View,
};
use qcx_protocol::{CommitteeChain, OPERATOR_COUNT, OperatorId, Timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::sync::Arc;

pub struct Ordering {
    context: ReplicaContext,
    config: OrderingConfig,
    committees: Arc<CommitteeChain>,
    rng: ChaCha20Rng,
    now: Timestamp,
    /// The earliest time at which a step of the current `poll` has more to do.
    wake_time: Timestamp,
    effects: Outbox,

    pool: pool::RequestPool,
    verification: verification::VerificationQueue,
    arrival: arrival::Arrival,
    log_quota: log_quota::LogQuota,
    relay: relay::Relay,
    quarantine: quarantine::Quarantine,
    requested_block: Option<BlockId>,
    safety: SafetyState,
    pacemaker: Pacemaker,
    tree: BlockTree,
    view_state: view_change::ViewState,
    order_votes: order_votes::OrderVotes,
    last_proposed_view: View,
    /// When the latest proposal by any leader arrived.
    last_proposal_at: Timestamp,
    reputation: Reputation,
    evidence: Vec<Evidence>,
    chain: commit::CommittedChain,
    catch_up: catch_up::CatchUp,
    recovery: recovery::Recovery,
    persistence: persistence::Persistence,
    peers: [peers::Peer; OPERATOR_COUNT],
    next_heartbeat_at: Timestamp,
    reporting: reporting::Reporting,
}

impl Ordering {
    /// Starts from a checkpoint and the write-ahead log. `seed` must be secret and fresh.
    pub fn new(
        context: ReplicaContext,
        config: OrderingConfig,
        snapshot: OrderingSnapshot,
        log_records: Vec<(u64, LogRecord)>,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let ReplicaContext { group, operator, .. } = context;
        let mut ordering = Self {
            committees: context.committees.get_chain(),
            now: Timestamp::ZERO,
            wake_time: Timestamp::MAX,
            effects: Outbox::new(),
            pool: Default::default(),
            verification: Default::default(),
            arrival: arrival::Arrival::new(rng.next_u64(), snapshot.cut[operator.index()]),
            log_quota: Default::default(),
            relay: Default::default(),
            quarantine: Default::default(),
            requested_block: None,
            safety: SafetyState::default(),
            pacemaker: Pacemaker::new(group, operator, Certificates::genesis(group)),
            tree: BlockTree::new(snapshot.block, snapshot.cut),
            view_state: Default::default(),
            order_votes: Default::default(),
            last_proposed_view: 0,
            last_proposal_at: Timestamp::ZERO,
            reputation: Reputation::default(),
            evidence: Vec::new(),
            chain: commit::CommittedChain::new(snapshot),
            catch_up: Default::default(),
            recovery: recovery::Recovery::new(rng.next_u64()),
            persistence: Default::default(),
            peers: Default::default(),
            next_heartbeat_at: Timestamp::ZERO,
            reporting: Default::default(),
            context,
            config,
            rng,
        };
        ordering.load_log_records(log_records);
        ordering
    }

    fn handle_peer_message(
        &mut self,
        sender: OperatorId,
        message: OrderingMessage,
    ) -> Result<(), PeerError> {
        match message {
            OrderingMessage::Segment(segment) => self.handle_segment(sender, *segment),
            OrderingMessage::Proposal(proposal) => self.handle_proposal(sender, *proposal),
            OrderingMessage::Vote(vote) => self.handle_vote(sender, vote),
            OrderingMessage::OrderVote { epoch, block } => {
                self.handle_order_vote(sender, epoch, block)
            }
            OrderingMessage::Timeout(timeout, certificates) => {
                self.handle_timeout(sender, timeout, &certificates)
            }
            OrderingMessage::Heartbeat(heartbeat) => self.handle_heartbeat(sender, &heartbeat),
            OrderingMessage::FetchSegments { held_tip, last_segment_count } => {
                self.serve_segments(sender, &held_tip, last_segment_count)
            }
            OrderingMessage::Probe { lane, sent_at } => {
                self.send_message(sender, OrderingMessage::ProbeReply { lane, sent_at });
                Ok(())
            }
            OrderingMessage::ProbeReply { lane, sent_at } => {
                self.peers[sender.index()].probes.record_reply(lane, sent_at.min(self.now));
                Ok(())
            }
            OrderingMessage::Certificate(qc) => self.handle_forwarded_qc(&qc),
            OrderingMessage::FetchBlock(id, held_counts) => {
                self.serve_block(sender, id, held_counts)
            }
            OrderingMessage::Block(block, proposal) => self.handle_fetched_block(block, proposal),
            OrderingMessage::FetchRequests(keys) => self.serve_requests(sender, &keys),
            OrderingMessage::Requests(requests) => self.handle_fetched_requests(sender, requests),
            OrderingMessage::FetchChain { first_height } => self.serve_chain(sender, first_height),
            // `ProposalCompactor` consumes these.
            OrderingMessage::CompactProposal(_) | OrderingMessage::FetchProposal { .. } => Ok(()),
            OrderingMessage::Chain { first_height, blocks } => {
                self.handle_chain(sender, first_height, &blocks)
            }
        }
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a `poll` for it.
    fn check_deadline(&mut self, deadline: Timestamp) -> bool {
        if deadline > self.now {
            self.wake_time = self.wake_time.min(deadline);
        }
        deadline <= self.now
    }

    fn send_message(&mut self, peer: OperatorId, message: OrderingMessage) {
        self.effects.push(Effect::SendToPeer(
            self.context.group,
            peer,
            PeerMessage::Ordering(message),
        ));
    }

    fn broadcast_message(&mut self, message: OrderingMessage) {
        self.effects.push(Effect::Broadcast(self.context.group, PeerMessage::Ordering(message)));
    }

    fn deliver_input(&mut self, input: ReplicaInput) {
        self.effects.push(Effect::Deliver(self.context.group, input));
    }
}

impl Stage for Ordering {
    type Input = OrderingInput;

    fn handle(&mut self, input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        self.now = now;
        match input {
            OrderingInput::Admit(requests) => self.admit_requests(requests),
            OrderingInput::IntakeWatermark(watermark) => self.arrival.intake_watermark = watermark,
            OrderingInput::Verified(requests) => self.handle_verified_requests(requests),
            OrderingInput::Peer(sender, message) => self.receive_peer_message(sender, message),
            OrderingInput::PeerLink { peer, is_connected } => self.update_link(peer, is_connected),
            OrderingInput::Durable { sequence } => self.release_durable_messages(sequence),
            OrderingInput::Executed { height, certified_height, deadline } => {
                (self.chain.executed_height, self.chain.certified_height) =
                    (height, certified_height);
                self.release_stale_blocks();
                self.arrival.execution_deadline = deadline;
            }
            OrderingInput::Archived { height } => {
                self.chain.archived_height = height;
                self.release_stale_blocks();
                self.discard_log_records();
            }
            OrderingInput::LocalChain(blocks) => self.handle_local_chain(&blocks),
            OrderingInput::SetDownloading(is_active) => self.catch_up.is_downloading = is_active,
            OrderingInput::Install(snapshot) => self.install_snapshot(*snapshot),
        }
        outbox.append(&mut self.effects);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        (self.now, self.wake_time) = (now, Timestamp::MAX);
        self.update_committees();
        // A proposal or vote is on every request's path, so it leaves before the other steps run.
        if self.is_voting() && (self.try_order_vote() || self.try_propose() || self.try_vote()) {
            outbox.append(&mut self.effects);
            return Some(now);
        }
        self.commit_blocks();
        self.poll_catch_up();
        self.poll_recovery();
        if self.is_voting() {
            self.poll_arrival_log();
            self.poll_relay();
            self.poll_repair();
            self.poll_view_timer();
            // The steps above can add a segment or settle a request that a block was waiting for.
            if self.try_propose() || self.try_vote() {
                self.wake_time = now;
            } else if outbox.is_empty() && self.effects.is_empty() {
                self.prepare_commit();
            }
        }
        self.poll_quarantine();
        self.poll_verification();
        self.poll_heartbeat();
        self.poll_probes();
        self.poll_reports();
        outbox.append(&mut self.effects);
        Some(self.wake_time)
    }
}
