//! Writes this replica's arrival log, buffers the peers' logs and keeps the log clock.

mod log_clock;
mod log_quota;
#[cfg(test)]
mod tests;

use super::committed_chain::CommittedChain;
use super::consensus::MAX_EXPIRY_AGE;
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::safety_rules::TipSigner;
use super::{Defence, Heartbeat, OrderingMessage};
use crate::{ClockOffset, Effect};
use foldhash::{HashMap, HashSet};
use log_clock::LogClock;
use log_quota::LogQuota;
use qcx_consensus::{Conflict, Signed};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, QUORUM, Timestamp};
use qcx_sequencer::*;
use std::time::Duration;

pub use log_clock::{ClockStatus, MAX_CLOCK_SKEW_MS, WallClockReport};

/// An uncommitted segment of this age indicates a stall.
const STALL_AGE: Duration = Duration::from_millis(200);
/// Replaces `STALL_AGE` between distant operators. A segment commits within three round trips.
const STALL_ROUND_TRIP_COUNT: u32 = 4;
/// A shorter partition leaves few expired requests.
const PARTITION_AGE: Duration = Duration::from_secs(2);
const MAX_SEGMENT_BACKOFF: Duration = Duration::from_millis(25);
const LARGE_SEGMENT_ENTRIES: usize = MAX_SEGMENT_ENTRIES / 4;
/// More segments hardly lower the latency, and each is a further packet that can be lost.
const SEGMENTS_PER_ROUND_TRIP: u32 = 16;

pub(super) struct ArrivalLogs {
    own_log: OwnLog,
    /// From a fork until the latest incarnation commits. A leader can commit the abandoned segments, and must not thereby give
    /// the later entries new timestamps.
    keeps_timestamps: bool,
    signer: TipSigner,
    /// Indexed by operator. This replica's entry stays empty.
    peer_logs: [PeerLog; OPERATOR_COUNT],
    segments_fetched_at: [Option<Timestamp>; OPERATOR_COUNT],
    committed_cut: Cut,
    requested_watermark: Timestamp,
    /// The highest watermark for which a peer has asked, or that removed entries need.
    peer_requested_watermark: Timestamp,
    clock: LogClock,
    quota: LogQuota,
}

impl ArrivalLogs {
    pub fn new(
        signer: TipSigner,
        incarnation: u64,
        operator: OperatorId,
        committed_cut: Cut,
    ) -> Self {
        Self {
            own_log: OwnLog::new(incarnation, committed_cut[operator.index()]),
            keeps_timestamps: false,
            signer,
            peer_logs: Default::default(),
            segments_fetched_at: Default::default(),
            committed_cut,
            requested_watermark: Timestamp::ZERO,
            peer_requested_watermark: Timestamp::ZERO,
            clock: LogClock::new(operator),
            quota: LogQuota::default(),
        }
    }

    pub fn own_log(&self) -> &OwnLog {
        &self.own_log
    }

    pub fn get_peer_log(&self, author: OperatorId) -> &PeerLog {
        &self.peer_logs[author.index()]
    }

    pub fn advance_clock(&mut self, time: Timestamp, now: Timestamp) {
        self.clock.advance_to_horizon(time, now);
    }

    /// The log clock minus the local clock.
    pub fn clock_offset(&self) -> ClockOffset {
        self.clock.offset()
    }

    pub fn clock(&self) -> &LogClock {
        &self.clock
    }

    /// `offset` is this machine's wall clock minus the local clock.
    pub fn record_wall_clock_step(&mut self, env: &Environment, offset: ClockOffset) {
        self.clock.record_wall_clock(env.operator, offset, env.now);
        self.finish_clock_update(env);
    }

    pub fn record_heartbeat_clocks(
        &mut self,
        env: &Environment,
        sequencer: &Sequencer,
        peer: OperatorId,
        heartbeat: &Heartbeat,
    ) {
        self.clock.record_heartbeat(peer, heartbeat.log_clock, heartbeat.wall_clock, env.now);
        self.clock.advance_to_horizon(sequencer.horizon(), env.now);
        self.finish_clock_update(env);
    }

    /// The synchronization can set the clock back, below a watermark that was requested before it.
    fn finish_clock_update(&mut self, env: &Environment) {
        let log_time = env.now + self.clock.offset();
        self.requested_watermark = self.requested_watermark.min(log_time);
        self.peer_requested_watermark = self.peer_requested_watermark.min(log_time);
        self.clock.log_skew(env.group);
    }

    pub fn record_peer_clock(
        &mut self,
        sequencer: &Sequencer,
        peer: OperatorId,
        clock: Timestamp,
        now: Timestamp,
    ) {
        self.clock.record_peer_clock(peer, clock, now);
        self.clock.advance_to_horizon(sequencer.horizon(), now);
    }

    pub fn discard_peer_log(&mut self, author: OperatorId) {
        self.peer_logs[author.index()] = PeerLog::default();
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.discard_peer_log(seat);
        self.segments_fetched_at[seat.index()] = None;
        self.clock.reset_seat(seat);
        self.quota.reset_seat(seat);
    }

    /// `received_at` is a time of the local clock.
    pub fn append_entry(&mut self, request: LoggedRequest, received_at: Timestamp) {
        self.own_log.append_entry(request, received_at + self.clock.offset());
        self.quota.credit_requests(1);
    }

    pub fn credit_sequenced_requests(&mut self, request_count: usize) {
        self.quota.credit_requests(request_count);
    }

    /// Starts an incarnation that follows `base_tip` with entries for `requests`.
    pub fn reopen_own_log(
        &mut self,
        incarnation: u64,
        base_tip: LogTip,
        requests: Vec<LoggedRequest>,
        now: Timestamp,
    ) {
        let previous = std::mem::replace(&mut self.own_log, OwnLog::new(incarnation, base_tip));
        let mut timestamps = HashMap::default();
        for entry in previous.iter_entries().take_while(|_| self.keeps_timestamps) {
            timestamps.entry(entry.key).or_insert(entry.timestamp);
        }
        let log_clock = now + self.clock.offset();
        for (index, request) in (0..).zip(requests) {
            let timestamp = timestamps.get(&request.key).copied();
            self.own_log.append_entry(
                request,
                timestamp.unwrap_or(log_clock + Duration::from_nanos(index)),
            );
        }
    }

    /// Drops the segments up to `cut`. Returns whether the log of a replica that `is_voting` must be
    /// reopened, because a fork of an earlier incarnation has committed.
    #[must_use]
    pub fn commit_cut(
        &mut self,
        env: &Environment,
        cut: &Cut,
        horizon: Timestamp,
        is_voting: bool,
    ) -> bool {
        self.committed_cut = *cut;
        self.clock.advance_to_horizon(horizon, env.now);
        for (peer_log, tip) in self.peer_logs.iter_mut().zip(cut) {
            peer_log.commit_tip(tip);
        }
        let tip = &cut[env.operator.index()];
        self.keeps_timestamps &= is_voting && tip.incarnation != self.own_log.incarnation();
        is_voting && !self.own_log.commit_tip(tip)
    }

    /// Whether the segment is buffered, or its position is committed.
    pub fn is_known(&self, author: OperatorId, signed: &SignedSegment) -> bool {
        signed.parent.segment_count < self.committed_cut[author.index()].segment_count
            || self.get_peer_log(author).find_tip(&signed.compute_tip()).is_some()
    }

    /// The age of this replica's oldest uncommitted segment.
    pub fn get_uncommitted_age(&self, now: Timestamp) -> Duration {
        now - self.own_log.get_successor_time(self.own_log.base_tip()).unwrap_or(now)
    }

    /// Charges `segment` to its author's quota. Beyond the quota, complains and returns false.
    pub fn try_charge_segment(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        author: OperatorId,
        segment: &Segment,
        knows_rate: bool,
    ) -> bool {
        // A replica that lags, or accepts no requests, does not know their rate.
        let is_allowed = !env.config.has_defence(Defence::LogQuota)
            || !knows_rate
            || self.quota.charge_segment(author, segment, env.now);
        if !is_allowed {
            health.start_complaint(author, env.now);
        }
        is_allowed
    }

    /// Buffers a peer's segment, whose missing requests are to be fetched at `fetch_at`.
    pub fn insert_segment(
        &mut self,
        env: &Environment,
        health: &mut PeerHealth,
        author: OperatorId,
        signed: SignedSegment,
        fetch_at: Timestamp,
    ) {
        assert_ne!(author, env.operator, "the own log has no peer log");
        if let Some(replaced) =
            self.peer_logs[author.index()].insert_segment(signed.clone(), fetch_at)
        {
            let pair = [replaced, signed].map(|segment| Signed {
                statement: TipStatement { group: env.group, tip: segment.compute_tip() },
                signature: segment.signature,
            });
            health.record_conflict(env, author, Conflict::Segments(pair));
        }
    }

    /// Resumes the availability checks of `author`'s segments, and returns the incomplete ones.
    pub fn resume_checks(
        &mut self,
        author: OperatorId,
        is_available: impl Fn(&RequestKey) -> bool + Copy,
    ) -> impl Iterator<Item = &mut AvailabilityCheck> {
        self.peer_logs[author.index()].resume_checks(is_available)
    }

    /// Makes each availability check resume at its first request that is no longer held.
    pub fn rewind_checks(&mut self, is_dropped: impl Fn(&RequestKey) -> bool) {
        self.peer_logs.iter_mut().for_each(|log| log.rewind_checks(&is_dropped));
    }

    /// The missing requests that two peers have logged. One of the two is honest, so every replica
    /// is about to receive them, from their clients or by a fetch.
    pub fn find_expected_keys(
        &mut self,
        is_available: impl Fn(&RequestKey) -> bool + Copy,
    ) -> HashSet<RequestKey> {
        let (mut first_authors, mut expected_keys) = (HashMap::default(), HashSet::default());
        for author in OperatorId::ALL {
            let entries = self
                .resume_checks(author, is_available)
                .flat_map(|check| check.unchecked_entries());
            for Entry { key, .. } in entries.take(MAX_EXTENSION_ENTRIES) {
                if !is_available(key) && *first_authors.entry(*key).or_insert(author) != author {
                    expected_keys.insert(*key);
                }
            }
        }
        expected_keys
    }

    /// The segments of `author` after `cut` that fit in a block. A leader includes only segments
    /// whose requests it can serve to the voters, or that are in `expected_keys`.
    pub fn select_extension(
        &mut self,
        env: &Environment,
        author: OperatorId,
        cut: &Cut,
        is_available: impl Fn(&RequestKey) -> bool + Copy,
        expected_keys: &HashSet<RequestKey>,
    ) -> Vec<&SignedSegment> {
        let tip = &cut[author.index()];
        if author == env.operator {
            return self.own_log.select_extension(tip);
        }
        self.peer_logs[author.index()].select_extension(tip, is_available, expected_keys)
    }

    pub fn poll(&mut self, env: &mut Environment, health: &PeerHealth, chain: &CommittedChain) {
        let interval = self.get_segment_interval(env, health);
        if self.can_seal(env, health)
            && (self.own_log.has_unsealed_entries()
                || self
                    .find_watermark_deadline(chain)
                    .is_some_and(|time| env.poll_intake_deadline(time)))
            && env.poll_deadline(env.pacing.sealed_at() + interval)
        {
            self.seal_segment(env, health.select_complaint(env));
            if self.own_log.has_unsealed_entries() {
                env.schedule_poll(env.now + interval);
            }
        }
    }

    fn is_partitioned(&self, env: &Environment, health: &PeerHealth) -> bool {
        let peers = env.operator.peers().into_iter();
        self.get_uncommitted_age(env.now) > PARTITION_AGE
            && peers.filter(|&peer| health[peer].is_reachable(env.now)).count() + 1 < QUORUM
    }

    /// Entries stay unsealed in a partition, so that `remove_expired_entries` can remove them.
    fn can_seal(&self, env: &Environment, health: &PeerHealth) -> bool {
        self.own_log.can_seal() && !self.is_partitioned(env, health)
    }

    /// Clients sign each waiting request again when it expires. After a partition, the group would
    /// have to exchange and commit all those copies before any order.
    ///
    /// A backlog of sealed ones needs a new incarnation. `prepare_fork` returns its number, after the cuts
    /// that are likely to commit, whose segments stay.
    pub fn remove_expired_entries(
        &mut self,
        env: &mut Environment,
        health: &PeerHealth,
        peer_clock: Timestamp,
        prepare_fork: impl FnOnce() -> (Vec<Cut>, u64),
    ) {
        if self.is_partitioned(env, health) {
            let min_expiry = peer_clock.min(env.now + self.clock.offset()) - MAX_EXPIRY_AGE;
            let has_forked = self.try_fork_own_log(env, min_expiry, prepare_fork);
            self.own_log.remove_expired_entries(min_expiry);
            // A reachable peer would otherwise propose the abandoned segments.
            if has_forked && self.own_log.can_seal() {
                self.seal_segment(env, health.select_complaint(env));
            }
            // The pool holds the requests until the horizon passes them.
            self.serve_watermark(min_expiry, env.now);
        }
    }

    fn try_fork_own_log(
        &mut self,
        env: &Environment,
        min_expiry: Timestamp,
        prepare_fork: impl FnOnce() -> (Vec<Cut>, u64),
    ) -> bool {
        let min_count = env.config.min_expired_backlog_count;
        if self.own_log.count_expired_entries(&[], min_expiry) < min_count {
            return false;
        }
        let (cuts, incarnation) = prepare_fork();
        let tips = Vec::from_iter(cuts.iter().map(|cut| cut[env.operator.index()]));
        let is_useful = self.own_log.count_expired_entries(&tips, min_expiry) >= min_count;
        if is_useful {
            self.own_log.unseal_segments(&tips, incarnation);
            self.keeps_timestamps = true;
        }
        is_useful
    }

    /// Grows while nothing commits, because every proposal names all the uncommitted segments. A large
    /// segment does not wait for that, or the backoff would limit the rate of entries.
    fn get_segment_interval(&self, env: &Environment, health: &PeerHealth) -> Duration {
        let stall_age = STALL_AGE.max(STALL_ROUND_TRIP_COUNT * health.get_round_trip(env));
        let backoff = (self.get_uncommitted_age(env.now).saturating_sub(stall_age) / 8)
            .min(MAX_SEGMENT_BACKOFF)
            * u32::from(self.own_log.count_unsealed_entries() < LARGE_SEGMENT_ENTRIES);
        let unpaced_interval = Duration::from_micros(env.config.segment_interval_us)
            .max(health.get_round_trip(env) / SEGMENTS_PER_ROUND_TRIP);
        env.pacing.get_seal_interval().unwrap_or(unpaced_interval) + backoff
    }

    pub fn set_stalled(&mut self, is_stalled: bool) {
        self.own_log.is_stalled = is_stalled;
    }

    /// Makes the log publish a watermark of at least `time`, even without a new entry.
    pub fn request_watermark(&mut self, time: Timestamp) {
        self.requested_watermark = time;
    }

    /// Execution's deadline, if this log has reached it and the horizon has not.
    pub fn find_overdue_deadline(&self, chain: &CommittedChain) -> Option<Timestamp> {
        chain.get_execution_deadline().filter(|&time| time <= self.own_log.watermark())
    }

    /// The horizon needs three logs, and the peers may not have received the read that waits for it.
    pub fn fetch_watermarks(&self, env: &mut Environment, chain: &CommittedChain) {
        if let Some(time) = self.find_overdue_deadline(chain) {
            env.broadcast_message(OrderingMessage::FetchWatermark(time));
        }
    }

    /// The peer repeats a request whose `time` is ahead of the log clock.
    pub fn serve_watermark(&mut self, time: Timestamp, now: Timestamp) {
        if time <= now + self.clock.offset() {
            self.peer_requested_watermark = self.peer_requested_watermark.max(time);
        }
    }

    /// The local time from which the horizon waits for this log's watermark.
    fn find_watermark_deadline(&self, chain: &CommittedChain) -> Option<Timestamp> {
        if self.own_log.is_stalled && self.own_log.watermark() == Timestamp::ZERO {
            return None;
        }

        let deadline = chain
            .list_deadlines()
            .chain([self.requested_watermark, self.peer_requested_watermark])
            .filter(|&time| time > self.own_log.watermark())
            .min()?;
        Some(deadline - self.clock.offset())
    }

    /// Publishes pending entries and a changed complaint, because a leader is about to choose its cut.
    pub fn flush_own_log(&mut self, env: &mut Environment, health: &PeerHealth) {
        let (own_log, complaint) = (&self.own_log, health.select_complaint(env));
        let has_due_entries = own_log.has_unsealed_entries() && env.pacing.interval().is_none();
        if (has_due_entries || own_log.tip().complaint != complaint) && self.can_seal(env, health) {
            self.seal_segment(env, complaint);
        }
    }

    fn seal_segment(&mut self, env: &mut Environment, complaint: Option<OperatorId>) {
        assert!(self.own_log.can_seal(), "the log has MAX_UNCOMMITTED_SEGMENTS segments");
        let complete_until = env.intake_watermark + self.clock.offset();
        let sign_tip = |tip| self.signer.sign_tip(tip);
        let signed = self.own_log.seal_segment(complete_until, complaint, env.now, sign_tip);
        env.pacing.record_seal(env.now);
        if let Some(next_seal_at) = env.pacing.predict_seal_time() {
            env.push_effect(Effect::StartRound { next_seal_at });
        }
        env.broadcast_message(OrderingMessage::Segment(Box::new(signed)));
    }

    /// Requests the segments that were lost before a heartbeat. A timer at the author could not
    /// tell loss from congestion, and would add to the latter.
    pub fn fetch_lost_segments(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        author: OperatorId,
        announced_tip: &LogTip,
    ) {
        let (log, committed_tip) =
            (&self.peer_logs[author.index()], &self.committed_cut[author.index()]);
        let held_tip = log.find_linked_tip(committed_tip);
        let is_complete = held_tip.incarnation == announced_tip.incarnation
            && held_tip.segment_count >= announced_tip.segment_count;
        let fetched_at = &mut self.segments_fetched_at[author.index()];
        if !is_complete
            && announced_tip.segment_count > committed_tip.segment_count
            && health[author].probes.begin_fetch(fetched_at, env.now)
        {
            let last_segment_count = log.find_missing_ancestor(announced_tip).segment_count;
            env.send_message(
                author,
                OrderingMessage::FetchSegments { held_tip, last_segment_count },
            );
        }
    }

    pub fn serve_segments(
        &self,
        env: &mut Environment,
        health: &mut PeerHealth,
        peer: OperatorId,
        held_tip: &LogTip,
        last_segment_count: u64,
    ) {
        if !health[peer].has_service_budget(env.now) {
            return;
        }
        let own_log = &self.own_log;
        let start = if own_log.contains_tip(held_tip) { held_tip } else { own_log.base_tip() };
        let successors = own_log.list_successors(start);
        let mut byte_count = 0;
        for signed in
            successors.take_while(|signed| signed.parent.segment_count < last_segment_count)
        {
            byte_count += size_of_val(signed) + signed.segment.count_record_bytes();
            env.send_message(peer, OrderingMessage::Segment(Box::new(signed.clone())));
        }
        health[peer].charge_service(byte_count, env.now);
    }
}
