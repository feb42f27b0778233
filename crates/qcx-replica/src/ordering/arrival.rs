//! Writes this replica's arrival log, buffers the peers' logs and keeps the log clock.

use super::expiry_limit::ExpiryLimit;
use super::message::PeerError;
use super::pool::PoolState;
use super::{AdmittedRequest, Ordering, OrderingMessage};
use qcx_consensus::{Conflict, Signed};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::*;
use rand::Rng;
use std::time::Duration;

/// An uncommitted segment of this age indicates a stall.
const STALL_AGE: Duration = Duration::from_millis(200);
const MAX_SEGMENT_BACKOFF: Duration = Duration::from_millis(25);

pub(super) struct Arrival {
    pub own_log: OwnLog,
    /// Indexed by operator. This replica's entry stays empty.
    pub peer_logs: [PeerLog; OPERATOR_COUNT],
    pub intake_watermark: Timestamp,
    pub execution_deadline: Option<Timestamp>,
    /// The log clock minus the local clock. It never decreases.
    pub clock_offset: Duration,
    peer_clock_offsets: [Duration; OPERATOR_COUNT],
    pub expiry_limit: ExpiryLimit,
    sealed_at: Timestamp,
}

impl Arrival {
    pub fn new(incarnation: u64, committed_tip: LogTip) -> Self {
        Self {
            own_log: OwnLog::new(incarnation, committed_tip),
            peer_logs: Default::default(),
            intake_watermark: Timestamp::ZERO,
            execution_deadline: None,
            clock_offset: Duration::ZERO,
            peer_clock_offsets: Default::default(),
            expiry_limit: ExpiryLimit::default(),
            sealed_at: Timestamp::ZERO,
        }
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.peer_logs[seat.index()] = PeerLog::default();
        self.peer_clock_offsets[seat.index()] = Duration::ZERO;
        self.expiry_limit.set_offset(seat, None);
    }
}

impl Ordering {
    pub(super) fn admit_requests(&mut self, requests: Vec<AdmittedRequest>) {
        self.reporting.has_admitted = true;
        if self.is_accepting() {
            let max_expiry = self.arrival.expiry_limit.get_limit(self.now);
            let event_counts = requests.iter().map(|admitted| admitted.request.event_count());
            self.relay.quota.credit_admission(event_counts.sum());
            // Requests of one socket read share a time. Distinct timestamps keep their order.
            for (index, AdmittedRequest { request, received_at }) in (0..).zip(requests) {
                if request.expires_at > max_expiry {
                    self.arrival.expiry_limit.hold_request(request, self.now);
                } else {
                    self.log_request(request, received_at + Duration::from_nanos(index));
                }
            }
        }
    }

    /// Adds a request to the pool and to the arrival log, unless it is already logged.
    pub(super) fn log_request(&mut self, request: SignedRequest, received_at: Timestamp) {
        let key = RequestKey::from(&request);
        if self.chain.sequencer.is_settled(&key) {
            self.chain.supply_request(&request);
        } else if let previous_state =
            self.pool.insert(&request, PoolState::Logged, self.persistence.next_sequence)
            && previous_state != Some(PoolState::Logged)
        {
            self.arrival.own_log.append_entry(key, received_at + self.arrival.clock_offset);
            self.arrival.expiry_limit.record_expiry(key.expires_at);
            self.log_quota.credit_requests(1);
            self.queue_for_verification(&request);
            if previous_state.is_none() {
                self.queue_for_persistence(request);
            }
        }
    }

    /// This replica's tip in the highest certified cut, unless a block is missing.
    pub(super) fn find_certified_tip(&mut self) -> Option<LogTip> {
        let cut = self.tree.compute_cut(self.pacemaker.high_qc().block())?;
        Some(cut[self.context.operator.index()])
    }

    /// Starts a new incarnation on the tip that leaders extend, and logs the pool's requests again.
    pub(super) fn reopen_arrival_log(&mut self) {
        let committed_tip = self.tree.root_cut()[self.context.operator.index()];
        let base_tip = self.find_certified_tip().unwrap_or(committed_tip);
        self.arrival.own_log = OwnLog::new(self.rng.next_u64(), base_tip);
        self.pool.remove_matching(|key| self.chain.sequencer.is_settled(key));
        let log_clock = self.now + self.arrival.clock_offset;
        let mut keys = self.pool.list_logged_keys();
        self.arrival.expiry_limit.filter_pooled_keys(&mut keys, self.now);
        for (index, key) in (0..).zip(keys) {
            self.arrival.own_log.append_entry(key, log_clock + Duration::from_nanos(index));
        }
    }

    pub(super) fn update_expiry_limit(&mut self, peer: OperatorId, clock: Timestamp) {
        // Every log clock reaches the horizon once its replica has caught up.
        let clock = clock.max(self.chain.sequencer.horizon());
        if self.arrival.expiry_limit.record_clock(peer, clock, self.now) && self.is_voting() {
            self.reopen_arrival_log();
        }
        let released = self.arrival.expiry_limit.release_requests(self.now);
        if self.is_accepting() {
            for (index, request) in (0..).zip(released) {
                self.log_request(request, self.now + Duration::from_nanos(index));
            }
        }
    }

    /// Moves the log clock forward to the second highest peer clock, which one liar cannot set.
    pub(super) fn observe_peer_clock(&mut self, peer: OperatorId, clock: Timestamp) {
        self.arrival.peer_clock_offsets[peer.index()] = clock - self.now;
        let mut offsets = self.arrival.peer_clock_offsets;
        offsets.sort_unstable();
        let floor = offsets[OPERATOR_COUNT - 2].max(self.chain.sequencer.horizon() - self.now);
        self.arrival.clock_offset = self.arrival.clock_offset.max(floor);
    }

    pub(super) fn handle_segment(
        &mut self,
        author: OperatorId,
        signed: SignedSegment,
    ) -> Result<(), PeerError> {
        self.observe_peer_clock(author, signed.segment.watermark());
        if signed.parent.segment_count < self.tree.root_cut()[author.index()].segment_count
            || !self.check_log_quota(author, &signed.segment)
        {
            return Ok(());
        }
        let fetch_at = self.schedule_segment_fetch(&signed.segment);
        let peer_log = &mut self.arrival.peer_logs[author.index()];
        if let Some(replaced) = peer_log.insert_segment(signed.clone(), fetch_at) {
            let pair = [replaced, signed].map(|segment| Signed {
                statement: TipStatement { group: self.context.group, tip: segment.compute_tip() },
                signature: segment.signature,
            });
            self.record_conflict(author, Conflict::Segments(pair));
        }
        Ok(())
    }

    /// Returns whether `segment` is within its author's quota, and otherwise starts a complaint.
    pub(super) fn check_log_quota(&mut self, author: OperatorId, segment: &Segment) -> bool {
        // A replica that accepts no requests does not know their rate.
        let is_allowed = !self.config.log_quota
            || !self.is_accepting()
            || self.log_quota.charge_segment(author, segment, self.now);
        if !is_allowed {
            self.reputation.start_complaint(author, self.now);
        }
        is_allowed
    }

    pub(super) fn poll_arrival_log(&mut self) {
        // Until a certified segment of an earlier incarnation commits, the horizon would lack this log.
        if self.find_certified_tip().is_some_and(|tip| !self.arrival.own_log.contains_tip(&tip)) {
            self.reopen_arrival_log();
        }
        let interval = self.get_segment_interval();
        if self.needs_segment() && self.check_deadline(self.arrival.sealed_at + interval) {
            self.seal_segment();
            if self.arrival.own_log.has_unsealed_entries() {
                self.check_deadline(self.now + interval);
            }
        }
    }

    /// Grows while nothing commits, because every proposal names all the uncommitted segments.
    fn get_segment_interval(&self) -> Duration {
        let own_log = &self.arrival.own_log;
        let oldest_sealed_at = own_log.get_successor_time(own_log.base_tip()).unwrap_or(self.now);
        let backoff = ((self.now - (oldest_sealed_at + STALL_AGE)) / 8).min(MAX_SEGMENT_BACKOFF);
        Duration::from_micros(self.config.segment_interval_us) + backoff
    }

    /// Whether there are entries to publish, or the horizon waits for this log's watermark.
    fn needs_segment(&mut self) -> bool {
        let Arrival { own_log, clock_offset, .. } = &self.arrival;
        if own_log.has_unsealed_entries() || !own_log.can_seal() {
            return own_log.can_seal();
        }
        let (watermark, clock_offset) = (own_log.watermark(), *clock_offset);
        let horizon = self.chain.sequencer.horizon();
        let execution_deadline = self.arrival.execution_deadline.filter(|&time| time > horizon);
        let deadlines = [self.chain.sequencer.next_deadline(), execution_deadline];
        let deadline = deadlines.into_iter().flatten().filter(|&time| time > watermark).min();
        let Some(local_deadline) = deadline.map(|deadline| deadline - clock_offset) else {
            return false;
        };
        self.check_intake_deadline(local_deadline)
    }

    /// Like `check_deadline`, for the time up to which the frontends have delivered all requests.
    pub(super) fn check_intake_deadline(&mut self, deadline: Timestamp) -> bool {
        let has_passed = deadline <= self.arrival.intake_watermark;
        if !has_passed && self.check_deadline(deadline) {
            self.check_deadline(
                self.now + Duration::from_micros(self.config.segment_interval_us + 1),
            );
        }
        has_passed
    }

    /// Publishes pending entries and a changed complaint, because a leader is about to choose its cut.
    pub(super) fn flush_arrival_log(&mut self) {
        let own_log = &self.arrival.own_log;
        let is_complaint_stale = own_log.tip().complaint != self.select_complaint();
        if (own_log.has_unsealed_entries() || is_complaint_stale) && own_log.can_seal() {
            self.seal_segment();
        }
    }

    fn seal_segment(&mut self) {
        let complete_until = self.arrival.intake_watermark + self.arrival.clock_offset;
        let complaint = self.select_complaint();
        let context = &self.context;
        let sign_tip = |tip| context.sign(&TipStatement { group: context.group, tip });
        let signed =
            self.arrival.own_log.seal_segment(complete_until, complaint, self.now, sign_tip);
        self.arrival.sealed_at = self.now;
        self.broadcast_message(OrderingMessage::Segment(Box::new(signed)));
    }

    /// Requests the segments that were lost before a heartbeat. A timer at the author could not
    /// tell loss from congestion, and would add to the latter.
    pub(super) fn fetch_lost_segments(&mut self, author: OperatorId, announced_tip: &LogTip) {
        let committed_tip = &self.tree.root_cut()[author.index()];
        let log = &self.arrival.peer_logs[author.index()];
        let held_tip = log.find_linked_tip(committed_tip);
        let is_complete = held_tip.incarnation == announced_tip.incarnation
            && held_tip.segment_count >= announced_tip.segment_count;
        if !is_complete
            && !self.is_lagging()
            && announced_tip.segment_count > committed_tip.segment_count
            && let peer = &mut self.peers[author.index()]
            && peer.probes.begin_fetch(&mut peer.segments_fetched_at, self.now)
        {
            let last_segment_count = log.find_missing_ancestor(announced_tip).segment_count;
            self.send_message(
                author,
                OrderingMessage::FetchSegments { held_tip, last_segment_count },
            );
        }
    }

    pub(super) fn serve_segments(
        &mut self,
        peer: OperatorId,
        held_tip: &LogTip,
        last_segment_count: u64,
    ) -> Result<(), PeerError> {
        if !self.peers[peer.index()].has_service_budget(self.now) {
            return Ok(());
        }
        let own_log = &self.arrival.own_log;
        let start = if own_log.contains_tip(held_tip) { held_tip } else { own_log.base_tip() };
        let segments: Vec<_> = own_log
            .list_successors(start)
            .take_while(|signed| signed.parent.segment_count < last_segment_count)
            .cloned()
            .collect();
        let mut byte_count = 0;
        for signed in segments {
            byte_count += size_of_val(&signed) + size_of_val(signed.segment.entries());
            self.send_message(peer, OrderingMessage::Segment(Box::new(signed)));
        }
        self.peers[peer.index()].charge_service(byte_count, self.now);
        Ok(())
    }
}
