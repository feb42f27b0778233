//! The latest `expires_at` that this replica logs, which bounds how long a tombstone lives.
//!
//! The limit follows the second highest peer clock, never the local one. Two honest log clocks are
//! at least that high, so every honest peer's limit reaches this one.

use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::RequestKey;
use std::time::Duration;

/// Far enough above `MAX_REQUEST_LIFETIME` that a delayed heartbeat refuses no honest request.
const MAX_LOGGED_LIFETIME: Duration = Duration::from_secs(120);
/// A smaller decrease of the limit delays this replica's log by less than the liveness promise.
const CLOCK_STEP_TOLERANCE: Duration = Duration::from_millis(500);
/// How long, and for how many bytes of requests, a replica waits for heartbeats to raise the limit.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(1);
const MAX_HELD_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct ExpiryLimit {
    /// Each peer's log clock minus the local clock, in nanoseconds.
    peer_offsets: [Option<i128>; OPERATOR_COUNT],
    second_highest_offset: i128,
    /// The latest expiry in the current incarnation of the arrival log.
    max_logged_expiry: Timestamp,
    /// The earliest expiry of a pooled request that the current incarnation left out.
    min_deferred_expiry: Option<Timestamp>,
    /// Admitted requests above the limit, with their arrival times.
    held_requests: Vec<(SignedRequest, Timestamp)>,
    held_byte_count: usize,
}

impl ExpiryLimit {
    /// Returns whether to reopen the arrival log: the peers' clocks have stepped back so far that
    /// they may refuse a logged entry, or they now accept a deferred one.
    pub fn record_clock(&mut self, peer: OperatorId, clock: Timestamp, now: Timestamp) -> bool {
        self.set_offset(peer, Some(i128::from(clock.0) - i128::from(now.0)));
        let limit = self.get_limit(now);
        self.max_logged_expiry > limit + CLOCK_STEP_TOLERANCE
            || self.min_deferred_expiry.is_some_and(|expires_at| expires_at <= limit)
    }

    pub fn set_offset(&mut self, peer: OperatorId, offset: Option<i128>) {
        self.peer_offsets[peer.index()] = offset;
        let mut offsets = self.peer_offsets;
        offsets.sort_unstable();
        self.second_highest_offset = offsets[OPERATOR_COUNT - 2].unwrap_or(0);
    }

    /// Starts a new incarnation, and removes the pooled `keys` that it must leave out.
    pub fn filter_pooled_keys(&mut self, keys: &mut Vec<RequestKey>, now: Timestamp) {
        let limit = self.get_limit(now);
        let deferred = keys.extract_if(.., |key| key.expires_at > limit);
        self.min_deferred_expiry = deferred.map(|key| key.expires_at).min();
        self.max_logged_expiry = keys.iter().map(|key| key.expires_at).max().unwrap_or_default();
    }

    /// Records the expiry of a logged request. The limit applies once, when a request enters the
    /// pool: one that a lowered limit kept out of the log would count as backlog until it expires.
    pub fn record_expiry(&mut self, expires_at: Timestamp) {
        self.max_logged_expiry = self.max_logged_expiry.max(expires_at);
    }

    /// Keeps a request above the limit. After a forward step of the clocks, clients can learn the
    /// new time before this replica has its peers' next heartbeats.
    pub fn hold_request(&mut self, mut request: SignedRequest, now: Timestamp) {
        if self.held_byte_count < MAX_HELD_BYTES {
            qcx_protocol::compact_requests([&mut request]);
            self.held_byte_count += request.as_bytes().len();
            self.held_requests.push((request, now));
        }
    }

    /// Returns the held requests that the limit has reached, and drops those that timed out.
    pub fn take_held_requests(&mut self, now: Timestamp) -> Vec<SignedRequest> {
        let mut loggable = Vec::new();
        self.held_byte_count = 0;
        for (request, held_at) in std::mem::take(&mut self.held_requests) {
            if request.expires_at <= self.get_limit(now) {
                loggable.push(request);
            } else if now < held_at + MAX_HOLD_DURATION {
                self.hold_request(request, held_at);
            }
        }
        loggable
    }

    pub fn get_limit(&self, now: Timestamp) -> Timestamp {
        self.get_peer_clock(now) + MAX_LOGGED_LIFETIME
    }

    pub fn get_peer_clock(&self, now: Timestamp) -> Timestamp {
        let clock = (i128::from(now.0) + self.second_highest_offset).clamp(0, u64::MAX.into());
        Timestamp(clock as u64)
    }
}
