//! Routes inputs to the components, and their results to one another. It holds no state besides them.

use super::arrival_logs::ArrivalLogs;
use super::attachments::attach_relayed_requests;
use super::chain_sync::{ChainReply, ChainSync, InsertedRange, serve_chain};
use super::committed_chain::CommittedChain;
use super::consensus::{Consensus, ConsensusEvent, Dependencies};
use super::environment::Environment;
use super::heartbeats::Heartbeats;
use super::hedging::should_hedge;
use super::memory_limit::MemoryLimit;
use super::message::PeerError;
use super::peer_health::PeerHealth;
use super::recovery::Recovery;
use super::reporter::{Reporter, is_accepting, is_full, refuse_requests, report_dropped_requests};
use super::request_fetcher::{Forwarder, RequestFetcher, serve_requests};
use super::request_store::RequestStore;
use super::safety_rules::SafetyRules;
use super::unsealing::Unsealer;
use super::{
    AdmittedRequest, Heartbeat, OrderingConfig, OrderingInput, OrderingMessage, OrderingSnapshot,
};
use crate::checkpoints::CheckpointInput;
use crate::frontend::FrontendNotice;
use crate::verification::RelayedRequest;
use crate::wal_writer::{WalInput, WalRecord};
use crate::{Effect, Outbox, ReplicaContext, ReplicaInput, Stage};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::message::RefusalCause;
use qcx_protocol::{OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::{RequestKey, Segment, SignedSegment};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::time::Duration;

pub struct Ordering {
    env: Environment,
    rng: ChaCha20Rng,
    health: PeerHealth,
    chain: CommittedChain,
    store: RequestStore,
    unsealer: Unsealer,
    logs: ArrivalLogs,
    consensus: Consensus,
    fetcher: RequestFetcher,
    forwarder: Forwarder,
    sync: ChainSync,
    recovery: Recovery,
    memory: MemoryLimit,
    heartbeats: Heartbeats,
    reporter: Reporter,
}

/// A macro, because a method would also borrow the components that receive the result.
macro_rules! borrow_dependencies {
    ($ordering:expr) => {
        &mut Dependencies {
            env: &mut $ordering.env,
            health: &mut $ordering.health,
            store: &mut $ordering.store,
            logs: &mut $ordering.logs,
            sequencer: $ordering.chain.sequencer(),
        }
    };
}

impl Ordering {
    /// Starts from a checkpoint and the write-ahead log. `seed` must be secret and fresh.
    pub fn new(
        context: ReplicaContext,
        config: OrderingConfig,
        snapshot: OrderingSnapshot,
        wal_records: Vec<(u64, WalRecord)>,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let mut recovery = Recovery::default();
        recovery.record_checkpoint(snapshot.height);
        let (incarnation, nonce) = (rng.next_u64(), rng.next_u64());
        let env = Environment::new(&context, config);
        let unsealer = Unsealer::new(&context, &env);
        let safety = SafetyRules::new(context, nonce, env.config.lost_peer);
        let logs =
            ArrivalLogs::new(safety.create_tip_signer(), incarnation, env.operator, snapshot.cut);
        let mut consensus = Consensus::new(&env, safety, snapshot.block, snapshot.cut);
        let (mut health, mut store) = (PeerHealth::default(), RequestStore::default());
        for (sequence, record) in wal_records {
            store.restore_requests(sequence, &record.requests);
            consensus.restore_record(&env, sequence, &record);
            health.restore_evidence(record.evidence);
        }
        let chain = CommittedChain::new(&env, snapshot);
        let (fetcher, forwarder, sync, memory, heartbeats, reporter) = Default::default();
        Self {
            env,
            rng,
            health,
            chain,
            store,
            unsealer,
            logs,
            consensus,
            fetcher,
            forwarder,
            sync,
            recovery,
            memory,
            heartbeats,
            reporter,
        }
    }

    fn is_accepting(&self) -> bool {
        let Self { env, chain, store, logs, consensus, sync, memory, .. } = self;
        is_accepting(env.now + logs.clock_offset(), chain, store, consensus, sync, memory)
    }

    /// Whether the pool holds about what the peers' pools do.
    fn is_pool_current(&self) -> bool {
        self.is_accepting() && !self.consensus.is_lagging()
    }

    /// Passes on what components have queued for those that they cannot call.
    fn route_events(&mut self) {
        while let Some(event) = self.consensus.pop_event() {
            match event {
                ConsensusEvent::NeedBodies { fetch_at } => self.fetcher.schedule_scan(fetch_at),
                ConsensusEvent::UnchargedSegment { author, segment } => {
                    self.try_charge_segment(author, &segment);
                }
                // Without shares to compute, a merge before the QC would gain nothing.
                ConsensusEvent::VoteRecorded(_) if !self.env.committees().latest().is_sealing() => {
                }
                ConsensusEvent::VoteRecorded(block) | ConsensusEvent::OrderVoteRecorded(block) => {
                    self.unsealer.schedule_preparation(block)
                }
                ConsensusEvent::OrderVoteSent(block) => {
                    let Self { env, chain, store, unsealer, consensus, .. } = self;
                    unsealer.send_shares(
                        env,
                        chain,
                        store,
                        consensus.tree(),
                        std::iter::once(block),
                    );
                }
            }
        }
        while let Some(peer) = self.health.pop_faulty_peer() {
            self.logs.discard_peer_log(peer);
        }
        for peer in self.env.operator.peers() {
            self.health[peer].set_over_quota(self.fetcher.is_over_quota(peer));
        }
        if self.store.needs_wal_record() || self.health.has_unwritten_evidence() {
            self.consensus.write_state(borrow_dependencies!(self));
        }
    }

    fn admit_requests(&mut self, requests: Vec<AdmittedRequest>) {
        self.reporter.record_admission();
        self.env.pacing.record_requests(requests.len(), self.env.now);
        if !self.is_accepting() {
            let is_full = is_full(&self.chain, &self.store, &self.memory);
            let cause = if is_full { RefusalCause::Overloaded } else { RefusalCause::Unavailable };
            return refuse_requests(&mut self.env, cause, &requests);
        }
        let (mut dropped, mut refused) = (Vec::new(), Vec::new());
        requests.iter().for_each(|admitted| admitted.request.prefetch());
        let event_count = requests.iter().map(|admitted| admitted.request.event_count()).sum();
        requests.iter().for_each(|admitted| admitted.request.prefetch_seal());
        self.fetcher.credit_admission(event_count);
        self.route_events();
        let Self { env, health, chain, store, logs, consensus, .. } = self;
        let keys = requests.iter().map(|admitted| RequestKey::from(&admitted.request));
        let predecessors = requests.iter().filter_map(|it| it.request.get_predecessor());
        chain.sequencer().prefetch_keys(keys.clone().chain(predecessors));
        store.prefetch_keys(keys);
        let unwritten_count = store.count_unwritten_requests();
        // The peers of a replica that catches up have already exchanged most of its pool. A full link
        // delays the certificates too, and then only the peers can tell that it lags.
        let limits_accounts =
            consensus.is_voting() && !consensus.is_lagging() && !health.has_commit_lag(env);
        // A replica that returns from a stall reads what its clients sent during it.
        let min_expiry = consensus.compute_min_expiry(env, store, logs);
        // Requests of one socket read share a time. Distinct timestamps keep their order.
        for (index, admitted) in (0..).zip(requests) {
            if limits_accounts && store.exceeds_account_limit(&admitted.request, admitted.sender) {
                refused.push(admitted);
                continue;
            }
            let AdmittedRequest { request, received_at, is_verified, sender, .. } = admitted;
            let key = RequestKey::from(&request);
            if key.expires_at < min_expiry
                && store.request_count() >= env.config.min_expired_backlog_count
            {
                logs.serve_watermark(min_expiry, env.now);
                dropped.push((key.digest, received_at));
                continue;
            }
            if let Some(entry) = store.insert_admitted(env, health, chain, request, is_verified) {
                if limits_accounts {
                    store.charge_account(&entry, sender);
                }
                // A replica logs its whole pool when it begins to vote.
                if consensus.is_voting() {
                    logs.append_entry(entry, received_at + Duration::from_nanos(index));
                }
            } else if chain.sequencer().is_settled(&key) {
                dropped.push((key.digest, received_at));
            }
        }
        store.compact_new_requests(unwritten_count);
        report_dropped_requests(env, dropped);
        refuse_requests(env, RefusalCause::Overloaded, &refused);
    }

    fn log_request(&mut self, request: SignedRequest, received_at: Timestamp, is_verified: bool) {
        let Self { env, health, chain, store, logs, .. } = self;
        if let Some(entry) = store.insert_loggable(env, health, chain, request, is_verified)
            && self.consensus.is_voting()
        {
            logs.append_entry(entry, received_at);
        }
    }

    fn apply_verdicts(&mut self, mut requests: Vec<(RelayedRequest, bool)>) {
        self.forwarder.forward_valid_requests(&mut self.env, &mut requests);
        let mut logged = Vec::new();
        // The log may have published the intake watermark, so each timestamp must exceed it.
        for (index, relayed) in (1..).zip(requests) {
            let received_at = self.env.intake_watermark + Duration::from_nanos(index);
            let author = relayed.0.author;
            match self.store.apply_verdict(relayed, self.env.now) {
                Ok(request) => {
                    self.fetcher.credit_valid_signature(author);
                    logged.push((RequestKey::from(&request), author));
                    self.log_request(request, received_at, true);
                }
                Err(author) => {
                    self.fetcher.charge_invalid_signature(author, self.env.now);
                    self.route_events();
                }
            }
        }
        attach_relayed_requests(borrow_dependencies!(self), &logged);
    }

    /// Starts a new incarnation on the tip that leaders extend, and logs the pool's requests again.
    fn reopen_arrival_log(&mut self) {
        let Self { env, rng, chain, store, logs, consensus, .. } = self;
        let cut = consensus.find_certified_cut().unwrap_or(*consensus.tree().root_cut());
        let requests = store.begin_incarnation(env, chain.sequencer());
        logs.reopen_own_log(rng.next_u64(), cut[env.operator.index()], requests, env.now);
    }

    fn receive_peer_message(&mut self, sender: OperatorId, message: OrderingMessage) {
        if sender == self.env.operator || self.health[sender].is_ignored(self.env.now) {
            return;
        }
        self.health[sender].record_message(self.env.now);
        if let Err(error) = self.route_peer_message(sender, message) {
            self.health.record_fault(&self.env, sender, &error);
        }
    }

    fn route_peer_message(
        &mut self,
        sender: OperatorId,
        message: OrderingMessage,
    ) -> Result<(), PeerError> {
        use OrderingMessage as Message;
        message.validate(sender)?;
        let Self { env, health, chain, store, unsealer, logs, consensus, fetcher, .. } = self;
        match message {
            Message::Segment(_) | Message::Proposal(_) if self.memory.is_suspended() => {}
            Message::Segment(signed) => self.route_segment(sender, *signed),
            Message::FetchSegments { held_tip, last_segment_count } => {
                logs.serve_segments(env, health, sender, &held_tip, last_segment_count)
            }
            Message::FetchWatermark(time) => logs.serve_watermark(time, env.now),
            Message::FetchRequests(keys) => {
                serve_requests(env, health, chain, store, sender, &keys)
            }
            Message::Requests(requests) => {
                fetcher.handle_reply(env, chain, store, consensus, sender, requests)?
            }
            Message::Proposal(proposal) => consensus.handle_proposal(env, health, *proposal)?,
            Message::Vote(vote) => consensus.handle_vote(env, health, sender, vote)?,
            Message::OrderVote { epoch, block, nonce } => {
                consensus.handle_order_vote(env, sender, epoch, block, nonce)
            }
            Message::Shares(block, shares) => unsealer.receive_shares(sender, block, shares),
            Message::VerdictProof(proof) => unsealer.receive_proof(sender, *proof),
            Message::FetchVerdicts(first_height) => {
                unsealer.serve_verdicts(env, health, chain, (sender, first_height))
            }
            Message::VerdictsInHistory(height) => self.sync.record_stored_verdicts(height),
            Message::RequestKeys(lists) => unsealer.receive_request_keys(sender, lists),
            Message::FetchPairKey(epoch) => unsealer.serve_pair_key(env, sender, epoch),
            Message::PairKey(epoch, key) => unsealer.receive_pair_key(env, sender, (epoch, key))?,
            Message::Timeout(timeout, certificates) => {
                consensus.handle_timeout(env, health, sender, timeout, &certificates)?
            }
            Message::Certificate(qc) => consensus.process_high_qc(env, health, &qc)?,
            Message::FetchBlock(id, held_counts) => {
                consensus.serve_block(env, health, sender, id, held_counts)
            }
            Message::Block(block, proposal) => {
                consensus.handle_fetched_block(env, health, block, proposal)?
            }
            Message::ConflictingProposal(author, proposal) => {
                consensus.compare_proposals(env, health, author, proposal)?;
            }
            Message::FetchChain { first_height, omits_requests } => {
                let requester = (sender, self.sync.take_peer_held_requests(sender));
                serve_chain(env, health, chain, consensus, requester, first_height, omits_requests)
            }
            Message::HeldRequests(held) => self.sync.set_peer_held_requests(sender, held),
            Message::Chain { first_height, blocks } => {
                self.route_chain_reply(&ChainReply { sender, first_height, blocks })?
            }
            Message::Heartbeat(heartbeat) => self.route_heartbeat(sender, &heartbeat)?,
            Message::Probe { lane, sent_at } => {
                env.send_message(sender, Message::ProbeReply { lane, sent_at })
            }
            Message::ProbeReply { lane, sent_at } => {
                health[sender].probes.record_reply(lane, sent_at, env.now)
            }
            // A copy passes through a queue, where it could outlast its sender's key.
            Message::Hedged(nonce, copy) => {
                if consensus.safety().get_peer_nonce(sender) == Some(nonce) {
                    self.route_peer_message(sender, copy.into_original(nonce))?;
                }
            }
            // `ProposalCompactor` consumes these.
            Message::CompactProposal(_) | Message::FetchProposal { .. } => {}
        }
        Ok(())
    }

    fn try_charge_segment(&mut self, author: OperatorId, segment: &Segment) -> bool {
        let knows_rate = self.is_pool_current();
        self.logs.try_charge_segment(&self.env, &mut self.health, author, segment, knows_rate)
    }

    fn route_segment(&mut self, author: OperatorId, signed: SignedSegment) {
        let watermark = signed.segment.watermark();
        self.logs.record_peer_clock(self.chain.sequencer(), author, watermark, self.env.now);
        if self.env.accepts_segment(&signed.segment)
            && !self.logs.is_known(author, &signed)
            && self.try_charge_segment(author, &signed.segment)
        {
            let Self { env, health, chain, store, logs, fetcher, .. } = self;
            env.pacing.record_peer_segment(env.now);
            let fetch_at = fetcher.compute_fetch_time(env, health, &signed.segment);
            logs.insert_segment(env, health, author, signed, fetch_at);
            let is_available = |key: &_| store.is_available(chain.sequencer(), key);
            if logs.resume_checks(author, is_available).next().is_some() {
                fetcher.schedule_scan(fetch_at);
            }
        }
    }

    fn route_heartbeat(
        &mut self,
        sender: OperatorId,
        heartbeat: &Heartbeat,
    ) -> Result<(), PeerError> {
        self.env.submit_committee_changes(&heartbeat.committee_changes)?;
        // The transport authenticated this heartbeat before the change, so with the retired key.
        if self.adopt_committee_changes().contains(&sender) {
            return Ok(());
        }
        self.heartbeats.record_peer_epoch(sender, heartbeat.epoch);
        let Self { env, health, consensus, .. } = self;
        consensus.process_heartbeat_certificates(env, health, sender, heartbeat)?;
        self.route_peer_clock(sender, heartbeat);
        if self.consensus.record_restart_answer(&self.env, sender, heartbeat) {
            self.recovery.revoke_readiness(&mut self.env);
            self.consensus.write_state(borrow_dependencies!(self));
        }
        let Self { env, health, chain, logs, consensus, .. } = self;
        if !self.memory.is_suspended() {
            logs.fetch_lost_segments(env, health, sender, &heartbeat.log_tip);
        }
        health[sender].record_heartbeat(heartbeat, chain.height(), env.now);
        if consensus.record_peer_nonce(sender, heartbeat.nonce) {
            self.send_heartbeats(&[sender]);
        }
        Ok(())
    }

    fn route_peer_clock(&mut self, peer: OperatorId, heartbeat: &Heartbeat) {
        let (sequencer, clock, now) = (self.chain.sequencer(), heartbeat.log_clock, self.env.now);
        self.logs.record_heartbeat_clocks(&self.env, sequencer, peer, heartbeat);
        if self.store.record_peer_clock(sequencer, peer, clock, now) && self.consensus.is_voting() {
            self.reopen_arrival_log();
        }
        let requests = self.store.take_held_requests(now);
        if self.is_accepting() {
            for (index, request) in (0..).zip(requests) {
                self.log_request(request, now + Duration::from_nanos(index), false);
            }
        }
    }

    fn send_heartbeats(&mut self, recipients: &[OperatorId]) {
        let Self { env, health, chain, logs, consensus, recovery, heartbeats, .. } = self;
        heartbeats.is_suspended = self.memory.is_suspended();
        heartbeats.has_spare_capacity = self.reporter.has_spare_capacity(env, chain, &self.store);
        for &recipient in recipients {
            heartbeats.send_heartbeat(env, health, chain, logs, consensus, recovery, recipient);
        }
    }

    /// Makes every component forget the keys that new changes retire. Returns their seats.
    fn adopt_committee_changes(&mut self) -> Vec<OperatorId> {
        let seats = self.env.adopt_committee_changes();
        for &seat in &seats {
            self.health.reset_seat(seat);
            self.store.reset_seat(seat);
            self.unsealer.reset_seat(&self.env, seat);
            self.logs.reset_seat(seat);
            self.consensus.reset_seat(seat);
            self.fetcher.reset_seat(seat);
            self.sync.reset_seat(seat);
            self.heartbeats.reset_seat(seat);
        }
        if !seats.is_empty() {
            self.consensus.write_state(borrow_dependencies!(self));
            // Clients and peers need the change before the first message of its epoch.
            let notice = FrontendNotice::CommitteeChanged;
            self.env.push_effect(Effect::NotifyFrontends(self.env.group, notice));
            self.send_heartbeats(&self.env.operator.peers());
        }
        seats
    }

    fn route_chain_reply(&mut self, reply: &ChainReply) -> Result<(), PeerError> {
        let Self { env, health, chain, consensus, sync, .. } = self;
        if let Some(range) = sync.handle_reply(env, health, chain, consensus, reply)? {
            self.commit_range(reply.sender, range);
        }
        Ok(())
    }

    fn commit_range(&mut self, sender: OperatorId, range: InsertedRange) {
        self.unsealer.record_blocks(sender, &range.blocks);
        self.commit_blocks();
        if self.sync.finish_range(&self.chain, range, self.env.now) {
            self.commit_blocks();
        }
    }

    fn commit_blocks(&mut self) {
        let path = self.consensus.find_commit_path(self.sync.commit_target());
        if self.chain.is_awaiting_final_state(&self.env) {
            self.consensus.write_blocks(borrow_dependencies!(self), &path);
        }
        let Self { env, health, chain, store, unsealer, logs, consensus, recovery, .. } = self;
        let previous_root = consensus.tree().root();
        let mut path = path.into_iter();
        loop {
            let (height, cut) = (chain.height() + 1, consensus.tree().root_cut());
            if chain.try_deliver_block(env, health, cut, |env, block, requests| {
                unsealer.try_open_block(env, height, block, requests)
            }) {
                recovery.update_readiness(env, chain, consensus);
            }
            if chain.has_incomplete_block() {
                // Otherwise each block without order votes would wait a message delay of its own.
                unsealer.send_shares(env, chain, store, consensus.tree(), path);
                break;
            }
            let Some((block, qc)) = path.next().and_then(|id| consensus.commit_block(id)) else {
                break;
            };
            let admitted_count = store.admitted_event_count();
            let request_count = chain.apply_block(block, qc, |keys| store.remove_requests(keys));
            chain.add_admitted_events(admitted_count - store.admitted_event_count());
            logs.credit_sequenced_requests(request_count);
            let (horizon, clock_floor) =
                (chain.sequencer().horizon(), chain.sequencer().get_clock_floor());
            let log_time = env.now + logs.clock_offset();
            RarePath::ClockRaisedToHorizon.record_if(horizon > log_time);
            RarePath::ClockRaisedToFairTime.record_if(clock_floor > horizon.max(log_time));
            logs.advance_clock(clock_floor, env.now);
        }
        if consensus.tree().root() != previous_root {
            self.commit_root_cut();
        }
    }

    fn commit_root_cut(&mut self) {
        let (cut, horizon) = (self.consensus.tree().root_cut(), self.chain.sequencer().horizon());
        if self.logs.commit_cut(&self.env, cut, horizon, self.consensus.is_voting()) {
            self.reopen_arrival_log();
        }
    }

    fn install_snapshot(&mut self, snapshot: OrderingSnapshot) {
        // Execution may have skipped to the checkpoint even if this stage has passed it.
        self.recovery.record_checkpoint(snapshot.height);
        if snapshot.height > self.chain.height() {
            self.consensus.install_root(snapshot.block, snapshot.cut);
            self.unsealer.forget_blocks(snapshot.block.view);
            self.chain.install_snapshot(&self.env, snapshot);
            self.sync.record_checkpoint_installation(self.consensus.get_view_lag(), self.env.now);
            self.store.remove_settled_requests(self.chain.sequencer());
            self.commit_root_cut();
        }
    }

    /// Frees the write-ahead log records that no component needs.
    fn discard_wal_records(&mut self) {
        let needed = [self.consensus.tree().min_wal_sequence(), self.chain.find_min_wal_sequence()];
        let sequence =
            needed.into_iter().flatten().fold(self.store.find_min_wal_sequence(), u64::min);
        self.env.deliver_input(ReplicaInput::Wal(WalInput::DiscardBefore { sequence }));
    }

    /// Returns whether this replica proposed or voted.
    fn advance_view(&mut self) -> bool {
        let dependencies = borrow_dependencies!(self);
        self.consensus.poll_stall(dependencies);
        let has_acted =
            self.consensus.try_propose(dependencies) || self.consensus.try_vote(dependencies);
        if has_acted {
            self.store.flush_verification_queue(&mut self.env);
        }
        self.route_events();
        has_acted
    }

    fn poll_chain_sync(&mut self) {
        let Self { env, health, chain, store, consensus, sync, .. } = self;
        consensus.evict_orphans();
        if let Some(reply) = sync.poll(env, health, (chain, store), consensus)
            && let Err(error) = self.route_chain_reply(&reply)
        {
            self.health.record_fault(&self.env, reply.sender, &error);
            self.route_events();
        }
    }

    fn poll_recovery(&mut self) {
        let Self { consensus, sync, recovery, .. } = self;
        if consensus.is_voting() {
            if recovery.poll_leadership_delay(&mut self.env, &self.health, &self.chain) {
                self.heartbeats.schedule_round(self.env.now);
            }
        } else if recovery.try_resume_voting(
            borrow_dependencies!(self),
            consensus,
            &self.chain,
            sync,
        ) {
            tracing::info!(group = %self.env.group, height = self.chain.height(), "voting");
            self.env.deliver_input(ReplicaInput::Checkpoint(CheckpointInput::RevokeSurvivorTrust));
            self.reporter.record_voting_start(self.chain.height());
            self.store.quarantine_restored_requests(&self.env, self.chain.sequencer());
            // A block that this replica voted for before its restart can still commit.
            let clock_floor = self.consensus.compute_written_clock_floor(self.chain.sequencer());
            let log_time = self.env.now + self.logs.clock_offset();
            RarePath::ClockRaisedToWrittenBlock.record_if(clock_floor > log_time);
            self.logs.advance_clock(clock_floor, self.env.now);
            self.reopen_arrival_log();
            self.heartbeats.schedule_round(self.env.now);
            self.recovery.update_readiness(&mut self.env, &self.chain, &self.consensus);
        }
    }

    /// Runs the steps of a replica that votes.
    fn poll_voting(&mut self) {
        // Until a certified segment of an earlier incarnation commits, the horizon would lack this log.
        if let Some(cut) = self.consensus.find_certified_cut()
            && !self.logs.own_log().contains_tip(&cut[self.env.operator.index()])
        {
            self.reopen_arrival_log();
        }
        for request in self.store.take_invalid_predecessors(&self.chain) {
            self.log_request(request, self.env.now, false);
        }
        self.logs.poll(&mut self.env, &self.health, &self.chain);
        let deadline = self.logs.find_overdue_deadline(&self.chain);
        let horizon = self.chain.sequencer().horizon();
        self.fetcher.record_overdue_deadline(deadline, horizon, self.env.now);
        for (peer, requests) in self.fetcher.poll(borrow_dependencies!(self), &mut self.consensus) {
            self.receive_peer_message(peer, OrderingMessage::Requests(requests));
        }
        self.route_events();
        self.consensus.poll_repair(&mut self.env, &self.health);
        self.consensus.poll_view_timer(borrow_dependencies!(self));
        // The steps above can add a segment or settle a request that a block was waiting for.
        if self.advance_view() {
            self.env.schedule_poll(self.env.now);
        }
    }

    /// Runs the steps that a suspended replica omits, besides its commits.
    fn poll_chain(&mut self) {
        if !self.unsealer.is_running(self.consensus.tree().root()) {
            self.poll_chain_sync();
        }
        self.poll_recovery();
        if self.consensus.is_voting() {
            self.poll_voting();
        }
    }

    /// Removes or completes the requests that the normal path has left behind.
    fn sweep_requests(&mut self) {
        let (now, horizon) = (self.env.now, self.chain.sequencer().horizon());
        self.store.remove_expired_requests(horizon);
        self.store.rewrite_old_requests(horizon);
        let Self { env, rng, health, store, logs, consensus, .. } = self;
        let list_cuts = || (consensus.list_supported_cuts(), rng.next_u64());
        logs.remove_expired_entries(env, health, store.get_peer_clock(now), list_cuts);
        if self.is_accepting() {
            for request in self.store.take_invalid_requests(self.chain.sequencer(), now) {
                self.log_request(request, now, false);
            }
        }
        let Self { env, health, chain, store, logs, consensus, fetcher, .. } = self;
        let (blocks, time) =
            (consensus.tree().iter_blocks(), now.min(horizon - logs.clock_offset()));
        if let Some(keys) = store.drop_unlogged_requests(chain.sequencer(), blocks, time) {
            logs.rewind_checks(|key| keys.contains(key));
            fetcher.schedule_scan(now + health.get_relay_delay(env));
        }
        fetcher.expire_fetches(now);
        if self.is_pool_current() {
            self.fetcher.fetch_scheduled_requests(borrow_dependencies!(self));
            self.forwarder.verify_unshared_requests(borrow_dependencies!(self), &self.consensus);
        }
    }
}

impl Stage for Ordering {
    type Input = OrderingInput;

    fn handle(&mut self, input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        let Self { env, health, chain, consensus, sync, .. } = self;
        env.now = now;
        match input {
            OrderingInput::Admit(requests) => self.admit_requests(requests),
            OrderingInput::Shedding => self.reporter.record_shedding(now),
            OrderingInput::IntakeWatermark(watermark) => env.intake_watermark = watermark,
            OrderingInput::MoveTime(time) => self.logs.advance_clock(time, env.now),
            OrderingInput::NodeClockOffset(offset) => self.logs.advance_clock(now + offset, now),
            OrderingInput::WallClockOffset(offset) => {
                self.logs.record_wall_clock_step(env, offset);
                self.heartbeats.schedule_round(now);
            }
            OrderingInput::RequestSegment => {
                self.logs.request_watermark(now + self.logs.clock_offset())
            }
            OrderingInput::ActiveGroupCount(group_count) => {
                env.pacing.set_active_group_count(group_count)
            }
            OrderingInput::Verified(requests) => self.apply_verdicts(requests),
            OrderingInput::Unsealing(result) => self.unsealer.apply_result(env, *result),
            OrderingInput::Peer(sender, message) => self.receive_peer_message(sender, message),
            OrderingInput::PeerLink { peer, is_connected: true } => self.send_heartbeats(&[peer]),
            OrderingInput::PeerLink { peer, is_connected: false } => {
                health[peer].record_disconnect()
            }
            OrderingInput::Durable { sequence } => {
                self.store.record_sync(sequence.get());
                consensus.send_durable_statements(borrow_dependencies!(self), sequence)
            }
            OrderingInput::Executed { height, certified_height, deadline } => {
                health.has_execution = true;
                chain.record_execution(env, height, certified_height, deadline)
            }
            OrderingInput::Stored { height } => {
                chain.record_storage(env, height);
                self.discard_wal_records();
            }
            OrderingInput::Backfilled { height } => self.recovery.record_backfill(height),
            OrderingInput::SetHistoryInDoubt(value) => self.recovery.set_history_in_doubt(value),
            OrderingInput::LocalChain(blocks) => {
                if let Some(range) = sync.handle_local_chain(env, health, chain, consensus, &blocks)
                {
                    self.commit_range(self.env.operator, range);
                }
            }
            OrderingInput::SetDownloading(is_active) => sync.set_downloading_checkpoint(is_active),
            OrderingInput::Install(snapshot) => self.install_snapshot(*snapshot),
            OrderingInput::CheckpointRequested => chain.suspend_staggering(now),
            OrderingInput::Follower(_) => {}
        }
        self.route_events();
        self.env.flush_effects(outbox);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.env.begin_poll(now);
        self.adopt_committee_changes();
        self.env.hedging_nonce = should_hedge(&self.env, &self.health, &self.logs)
            .then_some(self.consensus.safety().nonce());
        self.consensus.poll_own_vote(&self.env, &mut self.health);
        self.consensus.resume_optimistic_proposals();
        let Self { env, chain, store, consensus, sync, memory, .. } = self;
        memory.update_state(env, chain, store, consensus, sync.has_replayed_history());
        let is_suspended = memory.is_suspended();
        // A proposal or vote is on every request's path, so it leaves before the other steps run.
        if self.consensus.is_voting()
            && !is_suspended
            && (self.consensus.try_order_vote(borrow_dependencies!(self)) | self.advance_view())
        {
            self.env.flush_effects(outbox);
            return Some(now);
        }
        if !is_suspended {
            self.commit_blocks();
        }
        self.unsealer.poll(&mut self.env, &self.chain, &self.store, self.consensus.tree());
        if is_suspended {
            self.consensus.evict_orphans();
        } else {
            self.poll_chain();
        }
        self.store.poll(&mut self.env, &self.chain);
        if self.heartbeats.poll_timer(&mut self.env, self.consensus.is_voting()) {
            let (height, now) = (self.chain.height(), self.env.now);
            self.health.execution_lag.record_heights(self.chain.executed_height(), height, now);
            self.send_heartbeats(&self.env.operator.peers());
            self.logs.fetch_watermarks(&mut self.env, &self.chain);
            self.sweep_requests();
            let is_busy = self.store.request_count() > 0 || self.consensus.has_rotation_failed();
            self.health.sample_round_trips(&self.env, is_busy);
            self.env.halt_if_retired();
        }
        if self.store.poll_write_deadline(&mut self.env) {
            self.consensus.write_state(borrow_dependencies!(self));
        }
        let is_accepting = self.is_accepting();
        let Self {
            env, health, chain, store, logs, consensus, fetcher, recovery, reporter, ..
        } = self;
        health.poll_probes(env);
        reporter.poll_load(env, health, chain, store, logs, &self.memory, is_accepting);
        reporter.poll_status(env, health, chain, store, logs, consensus, fetcher, recovery);
        env.flush_effects(outbox);
        Some(env.next_poll_at())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ordering::fixture::*;

    #[test]
    fn recovered_replica_stops_trusting_one_survivor_once_it_votes() {
        let [own, first, second, lost_peer] = OperatorId::ALL;
        let config = OrderingConfig { lost_peer: Some(lost_peer), ..Default::default() };
        let mut ordering =
            Ordering::new(create_context(own), config, Default::default(), Vec::new(), [0; 32]);
        let mut outbox = Vec::new();
        ordering.poll(START_TIME, &mut outbox);
        ordering.handle(OrderingInput::LocalChain(Vec::new()), START_TIME, &mut outbox);
        for (survivor, expected) in [(first, false), (second, true)] {
            let heartbeat = Heartbeat {
                certificates: ordering.consensus.pacemaker().certificates().clone(),
                log_tip: ordering.logs.own_log().tip(),
                recipient_nonce: Some(ordering.consensus.safety().nonce()),
                recipient_statements: ordering.consensus.get_latest_statements(survivor),
                ..create_heartbeat()
            };
            let message = OrderingMessage::Heartbeat(Box::new(heartbeat));
            ordering.handle(OrderingInput::Peer(survivor, message), START_TIME, &mut outbox);
            ordering.poll(START_TIME, &mut outbox);
            let is_revoked = outbox.iter().any(|effect| {
                matches!(
                    effect,
                    Effect::Deliver(
                        _,
                        ReplicaInput::Checkpoint(CheckpointInput::RevokeSurvivorTrust)
                    )
                )
            });
            assert_eq!((ordering.consensus.is_voting(), is_revoked), (expected, expected));
        }
    }

    #[test]
    fn admitted_request_that_the_stage_does_not_accept_is_refused() {
        let context = create_context(OperatorId::ALL[0]);
        let mut ordering =
            Ordering::new(context, Default::default(), Default::default(), Vec::new(), [0; 32]);
        let request = create_request(1, SECOND);
        let connection = crate::ConnectionId { frontend_index: 1, serial: 2 };
        let expected = [(connection, request.digest())];
        let (received_at, connection) = (START_TIME, Some(connection));
        let sender = crate::ordering::SenderKind::Account;
        let admitted =
            AdmittedRequest { request, received_at, is_verified: true, connection, sender };
        let mut outbox = Vec::new();
        ordering.handle(OrderingInput::Admit(vec![admitted]), START_TIME, &mut outbox);
        assert!(outbox.iter().any(|effect| matches!(
            effect,
            Effect::NotifyFrontends(_, FrontendNotice::Refused(_, requests)) if **requests == expected
        )));
    }

    #[test]
    fn account_limit_is_lifted_while_two_peers_report_a_lag() {
        for (witness_count, expected) in [(1, false), (2, true)] {
            let (context, records) = (create_context(OperatorId::ALL[0]), Vec::new());
            let mut ordering =
                Ordering::new(context, Default::default(), Default::default(), records, [0; 32]);
            let (components, consensus) = Components::start();
            (ordering.store, ordering.consensus) = (components.store, consensus);
            for peer in &PEERS[..witness_count] {
                let mut heartbeat = create_heartbeat();
                heartbeat.health = heartbeat.health.with_lags(false, true);
                ordering.health[*peer].record_heartbeat(&heartbeat, 0, START_TIME);
            }
            let requests = (0..2000).map(|index| AdmittedRequest {
                request: create_large_request(0, index << 8),
                received_at: START_TIME,
                is_verified: true,
                connection: None,
                sender: crate::ordering::SenderKind::Account,
            });
            ordering.handle(OrderingInput::Admit(requests.collect()), START_TIME, &mut Vec::new());
            assert_eq!(ordering.store.request_count() == 2000, expected);
        }
    }

    #[test]
    fn backfill_is_awaited_in_any_order_of_blocks_checkpoint_and_report() {
        let create_snapshot = |height| OrderingSnapshot { height, ..Default::default() };
        let create_install = |height| OrderingInput::Install(Box::new(create_snapshot(height)));
        let context = create_context(OperatorId::ALL[0]);
        let mut ordering =
            Ordering::new(context, Default::default(), create_snapshot(0), Vec::new(), [0; 32]);
        // This is the chain's height after ten fetched blocks.
        ordering.chain.install_snapshot(&ordering.env, create_snapshot(10));
        ordering.handle(OrderingInput::SetHistoryInDoubt(false), START_TIME, &mut Vec::new());
        for (input, expected) in [
            (OrderingInput::SetDownloading(true), true),
            (create_install(5), true),
            (OrderingInput::SetDownloading(false), true),
            (OrderingInput::Backfilled { height: 5 }, false),
            (OrderingInput::Backfilled { height: 8 }, false),
            (create_install(8), false),
        ] {
            ordering.handle(input, START_TIME, &mut Vec::new());
            let is_pending = !ordering.recovery.has_complete_history()
                || ordering.sync.is_downloading_checkpoint();
            assert_eq!(is_pending, expected);
        }
    }
}
