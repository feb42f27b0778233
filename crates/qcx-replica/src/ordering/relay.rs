//! Fetches, verifies and logs the requests that peers have logged and this replica lacks.

use super::message::PeerError;
use super::{Ordering, OrderingMessage};
use foldhash::{HashMap, HashSet};
use qcx_protocol::signature::{SignatureDomain, verify_batch};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::{MAX_SEGMENT_ENTRIES, RequestKey};
use std::time::Duration;

const MAX_FETCH_KEYS: usize = 2 * MAX_SEGMENT_ENTRIES;
const MAX_REPLY_BYTES: usize = 8 * 1024 * 1024;
const SCAN_INTERVAL: Duration = Duration::from_micros(250);
/// Fetches that one peer can cause by itself, per second and as a burst.
const QUOTA_PER_SECOND: f64 = 20_000.0;
const MAX_QUOTA: f64 = 100_000.0;
const BYTES_PER_QUOTA_UNIT: usize = 256;
/// Relay pauses at this pool size, which only a long stall under a liar's flood reaches.
const MAX_POOL_EVENTS: u64 = 4_000_000;

#[derive(Clone, Copy)]
struct Fetch {
    source: OperatorId,
    /// A second peer holds the request too. One of the two is honest and has verified it.
    is_vouched: bool,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Relay {
    pub relayed_count: u64,
    fetches: HashMap<RequestKey, Fetch>,
    next_scan_at: Option<Timestamp>,
    scanned_at: Timestamp,
    /// Remaining units by peer. What one peer spends is credited to the others, so the
    /// quota binds only a peer that needs far more relays than any other.
    quotas: [f64; OPERATOR_COUNT],
}

/// The quota that a request costs beyond the unit for its key.
fn compute_body_cost(request: &SignedRequest) -> usize {
    (request.events.len() - 1).max(request.as_bytes().len() / BYTES_PER_QUOTA_UNIT)
}

impl Relay {
    fn charge_quota(&mut self, peer: OperatorId, cost: usize) {
        for (index, quota) in self.quotas.iter_mut().enumerate() {
            let change = if index == peer.index() { -(cost as f64) } else { cost as f64 };
            *quota = MAX_QUOTA.min(*quota + change);
        }
    }

    fn schedule_scan(&mut self, time: Timestamp) {
        self.next_scan_at = Some(self.next_scan_at.map_or(time, |scheduled| scheduled.min(time)));
    }
}

impl Ordering {
    /// Returns when to fetch what a segment that arrives now may lack.
    pub(super) fn schedule_fetch(&mut self) -> Timestamp {
        // Anyone can make every view wait this long, so it must stay a fraction of a view.
        let max_delay =
            self.reputation.get_typical_delay().map_or(Duration::MAX, |delay| delay / 4);
        let fetch_at = self.now + Duration::from_micros(self.config.relay_delay_us).min(max_delay);
        self.relay.schedule_scan(fetch_at);
        fetch_at
    }

    pub(super) fn poll_relay(&mut self) {
        let Some(scan_at) = self.relay.next_scan_at else { return };
        if self.is_lagging()
            || !self.check_intake_deadline(scan_at.max(self.relay.scanned_at + SCAN_INTERVAL))
        {
            return;
        }
        let (now, retry_interval) = (self.now, self.get_base_timeout() / 2);
        let elapsed = now - std::mem::replace(&mut self.relay.scanned_at, now);
        for quota in &mut self.relay.quotas {
            *quota = MAX_QUOTA.min(*quota + elapsed.as_secs_f64() * QUOTA_PER_SECOND);
        }
        self.relay.next_scan_at = None;
        for peer in self.context.operator.peers() {
            let keys = self.collect_missing_keys(peer, retry_interval);
            if !keys.is_empty() {
                self.send_message(peer, OrderingMessage::FetchRequests(keys));
            }
        }
        if let Some(scan_at) = self.relay.next_scan_at {
            self.check_deadline(scan_at.max(now + SCAN_INTERVAL));
        }
    }

    /// Forgets unanswered fetches.
    pub(super) fn expire_fetches(&mut self) {
        let cutoff = self.now - Duration::from_secs(2);
        self.relay.fetches.retain(|_, fetch| fetch.sent_at > cutoff);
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
        let fetch = Fetch { source: self.context.operator, is_vouched: true, sent_at: self.now };
        self.relay.fetches.extend(keys.iter().map(|&key| (key, fetch)));
        self.broadcast_message(OrderingMessage::FetchRequests(keys));
    }

    /// The keys to request from `peer`, for its proposal and for its log.
    fn collect_missing_keys(
        &mut self,
        peer: OperatorId,
        retry_interval: Duration,
    ) -> Vec<RequestKey> {
        let Self { pool, chain, relay, arrival, view_state, now, .. } = self;
        let is_available = |key: &RequestKey| chain.is_available(pool, key);
        let has_quota = relay.quotas[peer.index()] > 0.0 && pool.event_count() < MAX_POOL_EVENTS;
        let candidates =
            view_state.candidates.iter_mut().filter(|candidate| candidate.author == peer);
        let proposal_checks = candidates.flat_map(|candidate| &mut candidate.checks);
        let log_checks = arrival.peer_logs[peer.index()].resume_checks(is_available);
        let mut keys = Vec::new();
        let mut scanned_count = 0;
        for check in proposal_checks.chain(log_checks.take_while(|_| has_quota)) {
            if scanned_count >= MAX_SEGMENT_ENTRIES {
                relay.schedule_scan(*now);
                break;
            }
            if check.fetch_at <= arrival.intake_watermark {
                check.fetch_at = *now + retry_interval;
                scanned_count += check.unchecked_entries().len();
                for entry in
                    check.unchecked_entries().iter().filter(|entry| !is_available(&entry.key))
                {
                    let new_fetch = Fetch { source: peer, is_vouched: false, sent_at: *now };
                    let fetch = relay.fetches.entry(entry.key).or_insert(new_fetch);
                    fetch.is_vouched |= fetch.source != peer;
                    fetch.sent_at = *now;
                    keys.push(entry.key);
                }
            }
            relay.schedule_scan(check.fetch_at);
        }
        if !has_quota {
            relay.schedule_scan(*now + 4 * SCAN_INTERVAL);
        }
        relay.charge_quota(peer, keys.len());
        keys
    }

    pub(super) fn handle_fetched_requests(
        &mut self,
        sender: OperatorId,
        mut requests: Vec<SignedRequest>,
    ) -> Result<(), PeerError> {
        let mut unverified = Vec::new();
        requests.retain(|request| {
            let key = RequestKey::from(request);
            let Some(fetch) = self.relay.fetches.remove(&key) else { return false };
            if !fetch.is_vouched && !self.chain.is_available(&self.pool, &key) {
                unverified.push(request.clone());
            }
            true
        });
        self.relay.charge_quota(sender, unverified.iter().map(compute_body_cost).sum());
        let items: Vec<_> = unverified.iter().map(SignedRequest::as_signed_bytes).collect();
        let cluster_id = &self.context.cluster_id;
        if !verify_batch(SignatureDomain::Request, cluster_id, &items, &mut self.rng) {
            return Err(PeerError::Malformed("logged request has an invalid signature"));
        }
        let group = Some(self.context.group);
        if unverified.iter().any(|request| self.context.genesis.get_group(request.shard) != group) {
            return Err(PeerError::Malformed("logged request is for a shard of another group"));
        }
        self.relay.relayed_count += requests.len() as u64;
        for (index, request) in (0..).zip(requests) {
            self.log_request(request, self.now + Duration::from_nanos(index));
        }
        Ok(())
    }

    pub(super) fn serve_requests(
        &mut self,
        peer: OperatorId,
        keys: &[RequestKey],
    ) -> Result<(), PeerError> {
        if keys.len() > MAX_FETCH_KEYS {
            return Err(PeerError::Malformed("fetch exceeds MAX_FETCH_KEYS"));
        }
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
