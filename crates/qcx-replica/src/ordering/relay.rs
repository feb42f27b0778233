//! Fetches the requests that peers have logged and this replica lacks.

use super::message::PeerError;
use super::relay_quota::RelayQuota;
use super::validation::MAX_FETCH_KEYS;
use super::{Ordering, OrderingMessage};
use foldhash::{HashMap, HashSet};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::{MAX_SEGMENT_ENTRIES, RequestKey, Segment};
use std::time::Duration;

const MAX_REPLY_BYTES: usize = 8 * 1024 * 1024;
const SCAN_INTERVAL: Duration = Duration::from_micros(250);
/// Bridges the moments in which a peer that keeps spending its quota has no debt.
const DEBT_COMPLAINT_PERIOD: Duration = Duration::from_millis(200);
/// From this pool size on, a request is fetched from one holder at a time.
const CONGESTED_EVENT_COUNT: u64 = 10_000;

#[derive(Clone, Copy)]
struct Fetch {
    source: OperatorId,
    /// The operator whose log introduced the request, or this replica if that log is committed.
    author: OperatorId,
    /// A second operator holds or has logged the request. One of the two is honest and has accepted it.
    is_vouched: bool,
    /// When each peer was last asked.
    sent_at: [Option<Timestamp>; OPERATOR_COUNT],
    /// No fetch is repeated, from any holder, before this time.
    hedge_at: Timestamp,
}

impl Fetch {
    fn record_holder(&mut self, peer: OperatorId, quota: &mut RelayQuota) {
        if peer != self.source && !std::mem::replace(&mut self.is_vouched, true) {
            quota.refund_fetch(self.source);
        }
    }
}

#[derive(Default)]
pub(super) struct Relay {
    pub relayed_count: u64,
    fetches: HashMap<RequestKey, Fetch>,
    next_scan_at: Option<Timestamp>,
    scanned_at: Timestamp,
    pub quota: RelayQuota,
    /// While a peer is in debt: a request that waits for the horizon, and since when.
    awaited_request: Option<(RequestKey, Timestamp)>,
    is_quota_suspended: bool,
    /// The latest scan that found each peer over its quota.
    over_quota_at: [Option<Timestamp>; OPERATOR_COUNT],
}

impl Relay {
    pub fn reset_seat(&mut self, seat: OperatorId) {
        // The retired key may be one of the two holders of any fetch. The next scan repeats them.
        self.fetches.clear();
        self.over_quota_at[seat.index()] = None;
        self.quota.reset_seat(seat);
    }

    pub fn is_over_quota(&self, peer: OperatorId) -> bool {
        self.quota.has_debt(peer) && !self.is_quota_suspended
    }

    pub fn was_recently_over_quota(&self, peer: OperatorId, now: Timestamp) -> bool {
        self.is_over_quota(peer)
            || self.over_quota_at[peer.index()]
                .is_some_and(|time| now < time + DEBT_COMPLAINT_PERIOD)
    }

    pub fn charge_invalid_signature(&mut self, author: OperatorId, now: Timestamp) {
        self.quota.charge_invalid_signature(author);
        self.schedule_scan(now);
    }

    fn schedule_scan(&mut self, time: Timestamp) {
        self.next_scan_at = Some(self.next_scan_at.map_or(time, |scheduled| scheduled.min(time)));
    }
}

impl Ordering {
    /// Returns when to fetch what a segment that arrives now may lack.
    pub(super) fn schedule_fetch(&mut self) -> Timestamp {
        self.schedule_fetch_after(self.get_relay_delay())
    }

    /// A vote waits for a proposal's requests, which have already had time to reach the leader.
    pub(super) fn schedule_proposal_fetch(&mut self) -> Timestamp {
        self.schedule_fetch_after(self.get_relay_delay() / 4)
    }

    fn get_relay_delay(&self) -> Duration {
        // Anyone can make every view wait this long, so it must stay a fraction of a view.
        let max_delay =
            self.reputation.get_typical_delay().map_or(Duration::MAX, |delay| delay / 4);
        Duration::from_micros(self.config.relay_delay_us).min(max_delay)
    }

    fn schedule_fetch_after(&mut self, delay: Duration) -> Timestamp {
        let fetch_at = self.now + delay;
        self.relay.schedule_scan(fetch_at);
        fetch_at
    }

    /// A request that was already fetched from another peer in vain is not about to arrive.
    pub(super) fn schedule_segment_fetch(&mut self, segment: &Segment) -> Timestamp {
        let fetches = &self.relay.fetches;
        if fetches.is_empty()
            || !segment.entries().iter().any(|entry| fetches.contains_key(&entry.key))
        {
            return self.schedule_fetch();
        }
        self.relay.schedule_scan(self.now);
        self.now
    }

    pub(super) fn poll_relay(&mut self) {
        let Some(scan_at) = self.relay.next_scan_at else { return };
        if self.is_lagging()
            || !self.check_intake_deadline(scan_at.max(self.relay.scanned_at + SCAN_INTERVAL))
        {
            return;
        }
        let (now, retry_interval) = (self.now, self.get_fetch_timeout() / 2);
        let elapsed = now - std::mem::replace(&mut self.relay.scanned_at, now);
        self.relay.quota.credit_time(elapsed);
        self.update_quota_suspension();
        self.relay.next_scan_at = None;
        let mut has_fetched = false;
        for peer in self.context.operator.peers() {
            if self.relay.is_over_quota(peer) {
                self.relay.over_quota_at[peer.index()] = Some(now);
            }
            let keys = self.collect_missing_keys(peer, retry_interval);
            if !keys.is_empty() {
                self.send_message(peer, OrderingMessage::FetchRequests(keys));
                has_fetched = true;
            }
        }
        if has_fetched {
            self.record_holders();
        }
        if let Some(scan_at) = self.relay.next_scan_at {
            self.check_deadline(scan_at.max(now + SCAN_INTERVAL));
        }
    }

    /// Finds second holders in the segments that are not due yet or whose author is in debt.
    fn record_holders(&mut self) {
        let Self { pool, chain, relay, arrival, .. } = self;
        for (peer, log) in OperatorId::ALL.into_iter().zip(&mut arrival.peer_logs) {
            let checks = log.resume_checks(|key| chain.is_available(pool, key));
            for entry in checks.flat_map(|check| check.unchecked_entries()).take(MAX_FETCH_KEYS) {
                if let Some(fetch) = relay.fetches.get_mut(&entry.key) {
                    fetch.record_holder(peer, &mut relay.quota);
                }
            }
        }
    }

    /// Suspends the quota while the horizon is stalled: a client can put an honest peer in debt
    /// while a liar withholds the only other watermark.
    fn update_quota_suspension(&mut self) {
        let timeout = self.get_fetch_timeout();
        let (relay, sequencer) = (&mut self.relay, &self.chain.sequencer);
        let has_debtor =
            self.context.operator.peers().into_iter().any(|peer| relay.quota.has_debt(peer));
        relay.awaited_request.take_if(|(key, _)| !has_debtor || sequencer.is_settled(key));
        if has_debtor && relay.awaited_request.is_none() {
            // A liar's timestamp can put a fair time in the future, where no watermark can reach it.
            let due_keys = sequencer.iter_due_keys(self.now + self.arrival.clock_offset);
            relay.awaited_request = due_keys.min().zip(Some(self.now));
        }
        // A slow view stalls the horizon too, but it also leaves this replica's log uncommitted.
        let own_log = &self.arrival.own_log;
        let is_committing = (own_log.get_successor_time(own_log.base_tip()))
            .is_none_or(|sealed_at| self.now - sealed_at < timeout / 2);
        let is_stalled = relay.awaited_request.is_some_and(|(_, time)| self.now - time > timeout);
        relay.is_quota_suspended =
            !self.config.relay_quota || (is_stalled && (is_committing || relay.is_quota_suspended));
        if relay.is_quota_suspended {
            relay.quota.cancel_forgery_debts();
        }
    }

    /// Forgets unanswered fetches.
    pub(super) fn expire_fetches(&mut self) {
        let cutoff = self.now - Duration::from_secs(2);
        // Under constant turnover, a table that is not rebuilt fills with deleted slots and doubles.
        self.relay.fetches = (std::mem::take(&mut self.relay.fetches).into_iter())
            .filter(|(_, fetch)| fetch.sent_at.iter().any(|&time| time > Some(cutoff)))
            .collect();
    }

    /// Fetches the unreleased requests of blocks that this replica caught up on without a vote. If
    /// one holder's clock is far ahead, only this replica's timestamp can release them.
    pub(super) fn fetch_scheduled_requests(&mut self) {
        let scheduled = self.chain.sequencer.iter_scheduled_keys();
        let mut keys: Vec<_> = scheduled.filter(|key| self.pool.get(key).is_none()).collect();
        if keys.is_empty() || !self.is_accepting() {
            return;
        }
        keys.sort_unstable();
        keys.truncate(MAX_FETCH_KEYS);
        let fetch = Fetch {
            source: self.context.operator,
            author: self.context.operator,
            is_vouched: true,
            sent_at: Default::default(),
            hedge_at: self.now,
        };
        for peer in self.context.operator.peers() {
            let mut keys = keys.clone();
            keys.retain(|&key| {
                let fetch = self.relay.fetches.entry(key).or_insert(fetch);
                fetch.is_vouched = true;
                self.peers[peer.index()]
                    .probes
                    .begin_fetch(&mut fetch.sent_at[peer.index()], self.now)
            });
            if !keys.is_empty() {
                self.send_message(peer, OrderingMessage::FetchRequests(keys));
            }
        }
    }

    /// Under overload, fetching every request from all three peers would double the inbound traffic.
    fn get_hedge_delay(&self) -> Duration {
        let is_congested = self.pool.event_count() >= CONGESTED_EVENT_COUNT;
        self.reputation.get_typical_delay().filter(|_| is_congested).unwrap_or_default() / 4
    }

    /// The keys to request from `peer`, for its proposal and for its log.
    fn collect_missing_keys(
        &mut self,
        peer: OperatorId,
        retry_interval: Duration,
    ) -> Vec<RequestKey> {
        let (own_operator, hedge_at) = (self.context.operator, self.now + self.get_hedge_delay());
        let Self { pool, chain, relay, arrival, view_state, pacemaker, peers, now, .. } = self;
        let is_available = |key: &RequestKey| chain.is_available(pool, key);
        let has_quota = !relay.is_over_quota(peer) && !pool.is_full();
        if has_quota {
            relay.quota.allow_log_bodies(peer);
        } else if view_state.candidates.iter().any(|candidate| candidate.author == peer) {
            relay.quota.allow_proposal_bodies(peer, pacemaker.view());
        }
        let proposal_checks = (view_state.candidates.iter_mut())
            .flat_map(|candidate| &mut candidate.checks)
            .filter(|check| check.holder == peer)
            .map(|check| (check.author, &mut check.availability, false));
        let log_checks = arrival.peer_logs[peer.index()]
            .resume_checks(is_available)
            .map(|check| (peer, check, true));
        let mut keys = Vec::new();
        let mut scanned_count = 0;
        for (author, check, is_log) in proposal_checks.chain(log_checks.take_while(|_| has_quota)) {
            if scanned_count >= MAX_SEGMENT_ENTRIES {
                relay.schedule_scan(*now);
                break;
            }
            if is_log && !relay.is_quota_suspended && !relay.quota.can_fetch_segment(peer) {
                relay.schedule_scan(*now + 4 * SCAN_INTERVAL);
                break;
            }
            if check.fetch_at <= arrival.intake_watermark {
                let mut retry_at = *now + retry_interval;
                scanned_count += check.unchecked_entries().len();
                for entry in
                    check.unchecked_entries().iter().filter(|entry| !is_available(&entry.key))
                {
                    let author =
                        if chain.sequencer.is_pending(&entry.key) { own_operator } else { author };
                    let new_fetch = Fetch {
                        source: peer,
                        author,
                        is_vouched: author != peer,
                        sent_at: Default::default(),
                        hedge_at,
                    };
                    let is_new = !relay.fetches.contains_key(&entry.key);
                    let fetch = relay.fetches.entry(entry.key).or_insert(new_fetch);
                    fetch.record_holder(peer, &mut relay.quota);
                    if !is_new && *now < fetch.hedge_at {
                        retry_at = retry_at.min(hedge_at);
                        continue;
                    }
                    if !peers[peer.index()]
                        .probes
                        .begin_fetch(&mut fetch.sent_at[peer.index()], *now)
                    {
                        continue;
                    }
                    if !fetch.is_vouched {
                        relay.quota.charge_fetch(peer);
                    }
                    keys.push(entry.key);
                }
                check.fetch_at = retry_at;
            }
            relay.schedule_scan(check.fetch_at);
        }
        if !has_quota || relay.quota.has_debt(peer) {
            relay.schedule_scan(*now + 4 * SCAN_INTERVAL);
        }
        keys
    }

    pub(super) fn handle_fetched_requests(
        &mut self,
        sender: OperatorId,
        requests: Vec<SignedRequest>,
    ) -> Result<(), PeerError> {
        let is_leader =
            self.view_state.candidates.iter().any(|candidate| candidate.author == sender);
        self.relay.quota.record_reply(sender);
        for request in requests {
            let key = RequestKey::from(&request);
            let Some(fetch) = self.relay.fetches.remove(&key) else { continue };
            if request.find_group(&self.context.genesis) != Some(self.context.group) {
                return Err(PeerError::Malformed("logged request is for a shard of another group"));
            }
            let is_accepted = fetch.is_vouched
                || self.chain.is_available(&self.pool, &key)
                || ((is_leader || !self.quarantine.is_full(fetch.author))
                    && self.relay.quota.charge_body(sender, &request));
            if is_accepted {
                self.relay.relayed_count += 1;
                let needs_commit =
                    !fetch.is_vouched && !self.relay.quota.charge_forwarding(sender, &request);
                self.quarantine_request(fetch.author, request, needs_commit);
            } else {
                self.relay.fetches.insert(key, fetch);
            }
        }
        if self.relay.quota.has_debt(sender) {
            self.relay.schedule_scan(self.now);
        }
        Ok(())
    }

    pub(super) fn serve_requests(
        &mut self,
        peer: OperatorId,
        keys: &[RequestKey],
    ) -> Result<(), PeerError> {
        if !self.peers[peer.index()].has_service_budget(self.now) {
            return Ok(());
        }
        let mut requests: Vec<_> =
            keys.iter().filter_map(|key| self.pool.get(key)).cloned().collect();
        if requests.len() < keys.len() {
            let keys: HashSet<_> = keys.iter().collect();
            let released = self.chain.list_latest_requests().take(MAX_SEGMENT_ENTRIES);
            requests.extend(
                released.filter(|&request| keys.contains(&RequestKey::from(request))).cloned(),
            );
        }
        let mut byte_count = 0;
        requests.retain(|request| {
            byte_count += request.as_bytes().len();
            byte_count <= MAX_REPLY_BYTES
        });
        let cost = byte_count.min(MAX_REPLY_BYTES) + size_of_val(keys);
        self.peers[peer.index()].charge_service(cost, self.now);
        self.send_message(peer, OrderingMessage::Requests(requests));
        Ok(())
    }
}
