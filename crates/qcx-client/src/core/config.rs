//! Limits and timeouts of a client.

use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::request::{MAX_EVENTS_PER_REQUEST, MAX_REQUEST_LIFETIME};
use std::time::Duration;

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Distance from shard time to a request's `expires_at`. Nodes refuse more than 10 s.
    pub request_lifetime: Duration,
    /// Largest number of events under one signature, from 1 to 256.
    pub max_events_per_request: usize,
    /// Requests in flight per account, shard and authorizer. Further events queue in the client.
    pub max_requests_in_flight: usize,
    /// Limit on uncompleted submissions, and on uncompleted reads.
    pub max_pending_count: usize,
    /// Delay before the first retry of a refused or skipped request. It doubles with each retry.
    pub min_backoff: Duration,
    pub max_backoff: Duration,
    /// Time after a submission's deadline for obtaining its receipt or a certified expiry.
    pub expiry_check_timeout: Duration,
    /// Timeout of the first attempt of a read or lookup, in addition to the round-trip time.
    pub call_timeout: Duration,
    /// Interval of clock samples. An idle client reopens a connection after three silent intervals.
    pub ping_interval: Duration,
    /// Updates that a subscription of a `Client` buffers before it falls back to history.
    pub subscription_queue_capacity: u32,
    /// Feeds that are checked per `ping_interval` for a revoked key or a lost last update. Below
    /// this limit, each feed is checked once in five intervals.
    pub max_polled_feeds: usize,
    /// Connects to a shard's nodes at the first call that names the shard, not at start.
    pub connects_on_demand: bool,
    /// Keeps call order between an account's trading events and its withdrawals, transfers and key
    /// changes in one shard. Each change between the two kinds then waits for the earlier results.
    pub chains_across_authorizers: bool,
    /// Pads every sealed event like one with a tag. Set it if only some kinds of action have tags.
    pub pads_for_tags: bool,
    /// Seeds the backoff jitter and the choice of replicas. Give each client its own.
    pub seed: u64,
    /// Changes that the client knows from the start, so that it never connects to a retired key.
    /// It learns the later ones from the nodes.
    pub committee_changes: Vec<CertifiedCommitteeChange>,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            request_lifetime: Self::DEFAULT_REQUEST_LIFETIME,
            max_events_per_request: MAX_EVENTS_PER_REQUEST,
            max_requests_in_flight: 2048,
            max_pending_count: 1 << 18,
            min_backoff: Duration::from_millis(50),
            max_backoff: Duration::from_secs(1),
            expiry_check_timeout: Duration::from_secs(3),
            call_timeout: Duration::from_millis(200),
            ping_interval: Duration::from_secs(2),
            subscription_queue_capacity: 8192,
            max_polled_feeds: usize::MAX,
            connects_on_demand: false,
            chains_across_authorizers: false,
            pads_for_tags: false,
            seed: 0,
            committee_changes: Vec::new(),
        }
    }
}

impl ClientConfig {
    pub const DEFAULT_REQUEST_LIFETIME: Duration = Duration::from_secs(3);

    pub(super) fn validate(&self) -> Result<(), &'static str> {
        let durations = [self.min_backoff, self.max_backoff, self.call_timeout, self.ping_interval];
        if self.request_lifetime.is_zero() || self.request_lifetime >= MAX_REQUEST_LIFETIME {
            Err("request_lifetime must be positive and below 10 s")
        } else if !(1..=MAX_EVENTS_PER_REQUEST).contains(&self.max_events_per_request) {
            Err("max_events_per_request must be from 1 to 256")
        } else if self.max_requests_in_flight == 0 || self.max_pending_count == 0 {
            Err("max_requests_in_flight and max_pending_count must be positive")
        } else if durations.contains(&Duration::ZERO) {
            Err("min_backoff, max_backoff, call_timeout and ping_interval must be positive")
        } else {
            Ok(())
        }
    }

    /// Returns a delay from half of the exponential backoff to all of it, depending on `entropy`.
    pub(super) fn compute_backoff(&self, attempt_count: u32, entropy: u64) -> Duration {
        let limit = self.min_backoff.saturating_mul(1 << attempt_count.min(16));
        let jitter = ((self.seed ^ entropy).wrapping_mul(GOLDEN_RATIO) >> 56) as u32;
        limit.min(self.max_backoff) / 512 * (256 + jitter)
    }

    /// Spreads the later pings of clients that start together over `ping_interval`.
    pub(super) fn compute_first_ping_interval(&self) -> Duration {
        let phase = (self.seed.wrapping_mul(GOLDEN_RATIO) >> 52) as u32;
        self.ping_interval - self.ping_interval / 4096 * phase
    }

    pub(super) fn compute_call_timeout(&self, attempt_count: u32) -> Duration {
        self.call_timeout.saturating_mul(1 << attempt_count.min(3))
    }
}
