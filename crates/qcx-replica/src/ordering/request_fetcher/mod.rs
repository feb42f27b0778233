//! Fetches the requests that peers have logged and this replica lacks, within each peer's quota.

mod early_replies;
mod forwarding;
mod relay_quota;
mod server;
#[cfg(test)]
mod tests;

pub(super) use forwarding::Forwarder;
pub(super) use server::serve_requests;

use super::attachments::is_network_slow;
use super::committed_chain::CommittedChain;
use super::consensus::{BodyCheck, Consensus, Dependencies};
use super::environment::Environment;
use super::message::PeerError;
use super::peer_health::PeerHealth;
use super::request_store::RequestStore;
use super::validation::MAX_FETCH_KEYS;
use super::{Defence, OrderingMessage, heartbeats};
use early_replies::EarlyReplies;
use foldhash::HashMap;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, RequestClass, SignedRequest, Timestamp};
use qcx_sequencer::{Entry, MAX_SEGMENT_ENTRIES, RequestKey, RequestSize, Segment};
use relay_quota::RelayQuota;
use std::time::Duration;

const SCAN_INTERVAL: Duration = Duration::from_micros(250);
/// A log with more incomplete segments is scanned less often, by `SCAN_DELAY_PER_SEGMENT` for each
/// further one. Its author's choice of segment sizes then takes at most a tenth of the thread.
const MAX_UNPACED_SEGMENT_COUNT: u32 = 256;
const SCAN_DELAY_PER_SEGMENT: Duration = Duration::from_micros(1);
/// An unanswered fetch is forgotten after this time.
const FETCH_RETENTION: Duration = Duration::from_secs(2);
/// From this pool size on, a request is fetched from one holder at a time.
const CONGESTED_EVENT_COUNT: u64 = 10_000;

#[derive(Clone, Copy)]
struct Fetch {
    source: OperatorId,
    /// The operator whose log introduced the request, or this replica if that log is committed.
    author: OperatorId,
    /// A second operator holds or has logged the request. One of the two is honest and has accepted it.
    has_second_holder: bool,
    charged_size: RequestSize,
    /// When each peer was last asked.
    sent_at: [Option<Timestamp>; OPERATOR_COUNT],
    /// No fetch is repeated, from any holder, before this time.
    hedge_at: Timestamp,
}

impl Fetch {
    fn new(source: OperatorId, author: OperatorId, hedge_at: Timestamp) -> Self {
        let (has_second_holder, sent_at) = (author != source, Default::default());
        Self {
            source,
            author,
            has_second_holder,
            charged_size: RequestSize::MIN,
            sent_at,
            hedge_at,
        }
    }

    fn record_holder(&mut self, peer: OperatorId, quota: &mut RelayQuota) {
        if peer != self.source && !std::mem::replace(&mut self.has_second_holder, true) {
            quota.refund_fetch(self.source, self.charged_size);
        }
    }
}

/// Whether `request` could stop this replica. No frontend of this release admits it, so it is accepted
/// only from a second holder. One log cannot sequence it.
fn activates_missing_rules(request: &SignedRequest) -> bool {
    let is_missing = |event: &Event| match event.action {
        Action::ActivateRules { version } => version > RulesVersion::LATEST.into(),
        _ => false,
    };
    // A request with approvals is never sealed.
    request.class() == RequestClass::Authenticated
        && request.decode_parts().any(|part| part.events.iter().any(is_missing))
}

/// Under overload, fetching every request from all three peers would double the inbound traffic.
fn get_hedge_delay(health: &PeerHealth, store: &RequestStore) -> Duration {
    let is_congested = store.event_count() >= CONGESTED_EVENT_COUNT;
    health.reputation().get_typical_delay().filter(|_| is_congested).unwrap_or_default() / 4
}

#[derive(Default)]
pub(super) struct RequestFetcher {
    fetches: HashMap<RequestKey, Fetch>,
    early_replies: [EarlyReplies; OPERATOR_COUNT],
    next_scan_at: Option<Timestamp>,
    scanned_at: Timestamp,
    /// By peer: until when its log is not scanned.
    log_scan_times: [Timestamp; OPERATOR_COUNT],
    quota: RelayQuota,
    /// While a peer has a deficit: a request that waits for the horizon, and since when.
    awaited_request: Option<(RequestKey, Timestamp)>,
    /// The same for the deadline of a read or a timer.
    awaited_deadline: Option<(Timestamp, Timestamp)>,
    is_quota_suspended: bool,
    /// Where `fetch_scheduled_requests` continues in a backlog.
    next_scheduled_expiry: Timestamp,
    relayed_count: u64,
}

impl RequestFetcher {
    /// How many fetched requests it has accepted.
    pub fn relayed_count(&self) -> u64 {
        self.relayed_count
    }

    pub fn is_over_quota(&self, peer: OperatorId) -> bool {
        self.quota.has_deficit(peer) && !self.is_quota_suspended
    }

    fn is_log_paused(&self, peer: OperatorId) -> bool {
        self.quota.is_log_paused(peer) && !self.is_quota_suspended
    }

    /// `deadline` is a time that this replica's log has reached, and `horizon` has not.
    pub fn record_overdue_deadline(
        &mut self,
        deadline: Option<Timestamp>,
        horizon: Timestamp,
        now: Timestamp,
    ) {
        let earlier = self.awaited_deadline.filter(|&(time, _)| time > horizon);
        self.awaited_deadline = deadline.map(|time| earlier.unwrap_or((time, now)));
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        // The retired key may be one of the two holders of any fetch. The next scan repeats them.
        self.fetches.clear();
        self.quota.reset_seat(seat);
    }

    pub fn credit_admission(&mut self, event_count: usize) {
        self.quota.credit_admission(event_count);
    }

    pub fn credit_valid_signature(&mut self, author: OperatorId) {
        self.quota.credit_valid_signature(author);
    }

    pub fn charge_invalid_signature(&mut self, author: OperatorId, now: Timestamp) {
        self.quota.charge_invalid_signature(author);
        self.schedule_scan(now);
    }

    /// Makes `poll` search the logs and proposals for missing requests by `time`.
    pub fn schedule_scan(&mut self, time: Timestamp) {
        self.next_scan_at = Some(self.next_scan_at.map_or(time, |scheduled| scheduled.min(time)));
    }

    /// Returns when to fetch what a segment that arrives now may lack. A request that was already
    /// fetched from another peer in vain is not about to arrive.
    pub fn compute_fetch_time(
        &self,
        env: &Environment,
        health: &PeerHealth,
        segment: &Segment,
    ) -> Timestamp {
        let is_overdue = !self.fetches.is_empty()
            && segment.entries().iter().any(|entry| self.fetches.contains_key(&entry.key));
        if is_overdue { env.now } else { env.now + health.get_relay_delay(env) }
    }

    /// Sends the fetches that are due. Returns the replies that came early, for `handle_reply`.
    pub fn poll(
        &mut self,
        dependencies: &mut Dependencies,
        consensus: &mut Consensus,
    ) -> Vec<(OperatorId, Vec<SignedRequest>)> {
        let mut replies = Vec::new();
        let Some(scan_at) = self.next_scan_at else { return replies };
        let scan_at = scan_at.max(self.scanned_at + SCAN_INTERVAL);
        if consensus.is_lagging() || !dependencies.env.poll_intake_deadline(scan_at) {
            return replies;
        }
        let (now, timeout) =
            (dependencies.env.now, consensus.get_fetch_timeout(dependencies.health));
        self.quota.credit_time(now - std::mem::replace(&mut self.scanned_at, now));
        self.update_quota_suspension(dependencies, timeout);
        self.next_scan_at = None;
        let mut has_fetched = false;
        for peer in dependencies.env.operator.peers() {
            if self.is_over_quota(peer) {
                dependencies.health[peer].extend_quota_complaint(now);
            }
            if consensus.has_candidate(peer) {
                self.quota.allow_proposal_bodies(peer, consensus.pacemaker().view());
                if self.should_refuse_proposal(dependencies, consensus, peer) {
                    consensus.refuse_candidate(peer);
                }
            }
            let mut keys = self.collect_missing_keys(dependencies, consensus, peer, timeout / 2);
            has_fetched |= !keys.is_empty();
            let requests = self.early_replies[peer.index()].answer_keys(&mut keys);
            if !requests.is_empty() {
                replies.push((peer, requests));
            }
            if !keys.is_empty() {
                dependencies.env.send_message(peer, OrderingMessage::FetchRequests(keys));
            }
        }
        if has_fetched {
            self.record_holders(dependencies);
        }
        if let Some(scan_at) = self.next_scan_at {
            dependencies.env.schedule_poll(scan_at.max(now + SCAN_INTERVAL));
        }
        replies
    }

    /// Finds second holders in the segments that are not due yet or whose author has a deficit.
    fn record_holders(
        &mut self,
        Dependencies { env, store, logs, sequencer, .. }: &mut Dependencies,
    ) {
        for peer in OperatorId::ALL {
            if env.now < self.log_scan_times[peer.index()] {
                continue;
            }
            let checks = logs.resume_checks(peer, |key| store.is_available(sequencer, key));
            for entry in checks.flat_map(|check| check.unchecked_entries()).take(MAX_FETCH_KEYS) {
                if let Some(fetch) = self.fetches.get_mut(&entry.key) {
                    fetch.record_holder(peer, &mut self.quota);
                }
            }
        }
    }

    /// Suspends the quota while the horizon is stalled: a client can give an honest peer a deficit
    /// while a Byzantine replica withholds the only other watermark.
    fn update_quota_suspension(
        &mut self,
        Dependencies { env, logs, sequencer, .. }: &Dependencies,
        timeout: Duration,
    ) {
        let has_deficit = env.operator.peers().into_iter().any(|peer| self.quota.has_deficit(peer));
        self.awaited_request.take_if(|(key, _)| !has_deficit || sequencer.is_settled(key));
        // A false timestamp or link can put a fair time in the future, where no watermark can reach it.
        let log_time = env.now + logs.clock_offset();
        let is_due = self.awaited_request.is_some_and(|(key, _)| sequencer.is_due(&key, log_time));
        if has_deficit && !is_due {
            let since = self.awaited_request.map_or(env.now, |(_, time)| time);
            self.awaited_request = sequencer.iter_due_keys(log_time).next().zip(Some(since));
        }
        // A slow view stalls the horizon too, but it also leaves this replica's log uncommitted.
        let own_log = logs.own_log();
        let is_committing = (own_log.get_successor_time(own_log.base_tip()))
            .is_none_or(|sealed_at| env.now - sealed_at < timeout / 2);
        // The peers may learn of a deadline only with the next heartbeat.
        let overdue_at = self.awaited_deadline.map(|(_, time)| time + heartbeats::INTERVAL);
        let is_stalled = self.awaited_request.is_some_and(|(_, time)| env.now - time > timeout)
            || (has_deficit && overdue_at.is_some_and(|time| env.now - time > timeout));
        self.is_quota_suspended = !env.config.has_defence(Defence::RelayQuota)
            || (is_stalled && (is_committing || self.is_quota_suspended));
        if self.is_quota_suspended {
            self.quota.cancel_forgery_deficits();
        }
    }

    /// Whether the proposal of `leader` costs more than a failed view, because of the requests that
    /// only its own log holds.
    fn should_refuse_proposal(
        &self,
        Dependencies { env, health, store, sequencer, .. }: &Dependencies,
        consensus: &mut Consensus,
        leader: OperatorId,
    ) -> bool {
        // Clients that each send to one node put all peers in deficit, and only proposals share that load.
        let is_needed = (env.operator.peers().into_iter().filter(|&peer| peer != leader))
            .any(|peer| !health[peer].is_responsive(env.now) || self.is_over_quota(peer));
        if is_needed || self.is_quota_suspended {
            return false;
        }
        // An honest leader attaches them for a voter that has put it in deficit.
        let expects_attachments = self.is_over_quota(leader) && is_network_slow(env, health);
        let checks = consensus.list_body_checks(leader).filter(|check| check.author == leader);
        let mut unit_count = 0.0;
        for BodyCheck { availability: check, .. } in checks {
            for (Entry { key, .. }, size) in
                check.unchecked_entries().iter().zip(check.iter_unchecked_sizes())
            {
                if store.is_available(sequencer, key) || sequencer.is_pending(key) {
                    continue;
                }
                if expects_attachments && !self.early_replies[leader.index()].contains_key(key) {
                    return true;
                }
                if !self.fetches.contains_key(key) {
                    unit_count += f64::from(size.unit_count());
                }
            }
        }
        !self.quota.is_within_allowance(leader, unit_count)
    }

    /// The keys to request from `peer`, for its proposal and for its log.
    fn collect_missing_keys(
        &mut self,
        Dependencies { env, health, store, logs, sequencer }: &mut Dependencies,
        consensus: &mut Consensus,
        peer: OperatorId,
        retry_interval: Duration,
    ) -> Vec<RequestKey> {
        let (now, hedge_at) = (env.now, env.now + get_hedge_delay(health, store));
        let is_available = |key: &RequestKey| store.is_available(sequencer, key);
        let has_quota = !self.is_log_paused(peer) && !store.is_full();
        let proposal_checks = consensus
            .list_body_checks(peer)
            .map(|check| (check.author, &mut check.availability, false));
        let log_checks = logs.resume_checks(peer, is_available).map(|check| (peer, check, true));
        let log_scan_at = self.log_scan_times[peer.index()];
        if now < log_scan_at {
            self.schedule_scan(log_scan_at);
        }
        let log_checks =
            log_checks.take(if has_quota && now >= log_scan_at { usize::MAX } else { 0 });
        let mut keys = Vec::new();
        let (mut scanned_count, mut segment_count) = (0, 0u32);
        for (author, check, is_log) in proposal_checks.chain(log_checks) {
            segment_count += u32::from(is_log);
            if scanned_count >= MAX_SEGMENT_ENTRIES {
                self.schedule_scan(now);
                break;
            }
            if is_log && self.is_log_paused(peer) {
                break;
            }
            if check.fetch_at <= env.intake_watermark {
                let mut retry_at = now + retry_interval;
                scanned_count += check.unchecked_entries().len();
                let entries = check.unchecked_entries().iter().zip(check.iter_unchecked_sizes());
                for (entry, size) in entries.filter(|(entry, _)| !is_available(&entry.key)) {
                    // A proposed segment can exceed `MAX_SEGMENT_ENTRIES`.
                    if keys.len() == MAX_FETCH_KEYS {
                        break;
                    }
                    if is_log && self.is_log_paused(peer) {
                        retry_at = now;
                        break;
                    }
                    let author =
                        if sequencer.is_pending(&entry.key) { env.operator } else { author };
                    let mut is_new = false;
                    let fetch = self.fetches.entry(entry.key).or_insert_with(|| {
                        is_new = true;
                        Fetch::new(peer, author, hedge_at)
                    });
                    fetch.record_holder(peer, &mut self.quota);
                    if !is_new && now < fetch.hedge_at {
                        retry_at = retry_at.min(hedge_at);
                    } else if health[peer].probes.begin_fetch(&mut fetch.sent_at[peer.index()], now)
                    {
                        if !fetch.has_second_holder {
                            fetch.charged_size = size;
                            self.quota.charge_fetch(peer, size);
                        }
                        keys.push(entry.key);
                    }
                }
                check.fetch_at = retry_at;
            }
            self.schedule_scan(check.fetch_at);
        }
        if let Some(excess_count) = segment_count.checked_sub(MAX_UNPACED_SEGMENT_COUNT) {
            self.log_scan_times[peer.index()] = now + SCAN_DELAY_PER_SEGMENT * excess_count;
        }
        if !has_quota || self.quota.has_deficit(peer) {
            self.schedule_scan(now + 4 * SCAN_INTERVAL);
        }
        keys
    }

    /// Forgets unanswered fetches.
    pub fn expire_fetches(&mut self, now: Timestamp) {
        self.early_replies.iter_mut().for_each(|replies| replies.expire_requests(now));
        let cutoff = now - FETCH_RETENTION;
        // Under constant turnover, a table that is not rebuilt fills with deleted slots and doubles.
        self.fetches = (std::mem::take(&mut self.fetches).into_iter())
            .filter(|(_, fetch)| fetch.sent_at.iter().any(|&time| time > Some(cutoff)))
            .collect();
    }

    /// Fetches the unsequenced requests of blocks that this replica caught up on without a vote. If
    /// one holder's clock is far ahead, only this replica's timestamp can sequence them.
    pub fn fetch_scheduled_requests(
        &mut self,
        Dependencies { env, health, store, sequencer, .. }: &mut Dependencies,
    ) {
        let (mut keys, next_expiry) =
            sequencer.list_scheduled_keys(self.next_scheduled_expiry, MAX_FETCH_KEYS);
        self.next_scheduled_expiry = next_expiry.unwrap_or_default();
        keys.retain(|key| store.get_request(key).is_none());
        RarePath::CommittedRequestFetched.record_if(!keys.is_empty());
        keys.sort_unstable();
        keys.truncate(MAX_FETCH_KEYS);
        let new_fetch = Fetch::new(env.operator, env.operator, env.now);
        for peer in env.operator.peers() {
            let mut keys = keys.clone();
            keys.retain(|&key| {
                let fetch = self.fetches.entry(key).or_insert(new_fetch);
                fetch.has_second_holder = true;
                health[peer].probes.begin_fetch(&mut fetch.sent_at[peer.index()], env.now)
            });
            if !keys.is_empty() {
                env.send_message(peer, OrderingMessage::FetchRequests(keys));
            }
        }
    }

    /// Passes the fetched requests that are within the quota of `sender` to `store`.
    pub fn handle_reply(
        &mut self,
        env: &Environment,
        chain: &mut CommittedChain,
        store: &mut RequestStore,
        consensus: &Consensus,
        sender: OperatorId,
        requests: Vec<SignedRequest>,
    ) -> Result<(), PeerError> {
        let is_leader = consensus.has_candidate(sender);
        let mut early_requests = Vec::new();
        for request in requests {
            let key = RequestKey::from(&request);
            let fetch = self.fetches.remove(&key);
            if fetch.is_none() && store.is_available(chain.sequencer(), &key) {
                continue;
            }
            // The sender may have opened it, but the pool holds no verdicts.
            let mut request = request.into_original();
            if !request.is_for_group(&env.genesis, env.group) {
                return Err(PeerError::Malformed("logged request is for a shard of another group"));
            }
            let Some(fetch) = fetch else {
                if !store.is_full()
                    && self.quota.charge_unrequested(sender, &request)
                    && !activates_missing_rules(&request)
                {
                    self.relayed_count += 1;
                    qcx_protocol::compact_requests([&mut request]);
                    let needs_commit = !self.quota.charge_forwarding(sender, &request);
                    store.insert_fetched(chain, sender, request, needs_commit, env.now);
                } else {
                    early_requests.push(request);
                }
                continue;
            };
            let is_accepted = fetch.has_second_holder
                || store.is_available(chain.sequencer(), &key)
                || ((is_leader || !store.is_quarantine_full(fetch.author))
                    && self.quota.charge_body(sender, &request, fetch.charged_size)
                    && !activates_missing_rules(&request));
            if is_accepted {
                self.relayed_count += 1;
                let needs_commit =
                    !fetch.has_second_holder && !self.quota.charge_forwarding(sender, &request);
                store.insert_fetched(chain, fetch.author, request, needs_commit, env.now);
            } else {
                self.fetches.insert(key, fetch);
            }
        }
        self.early_replies[sender.index()].insert_requests(early_requests, env.now);
        if self.quota.has_deficit(sender) {
            self.schedule_scan(env.now);
        }
        Ok(())
    }
}
