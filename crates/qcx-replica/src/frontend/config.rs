//! The limits of a frontend. `docs/admission.md` describes them.

use qcx_protocol::rate_limit::RateLimit;
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;

/// Every limit applies to each frontend separately.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FrontendConfig {
    /// Events of one account, signed by its own logged-in keys.
    pub account_limit: RateLimit,
    /// Repeated submissions of the same events with the same custodian or administrator approvals.
    pub approved_limit: RateLimit,
    /// All other events together: those whose key is unknown or not logged in.
    pub anonymous_limit: RateLimit,
    /// Reads and lookups of one connection.
    pub call_limit: RateLimit,
    /// The backlog at which load shedding starts.
    pub shedding_backlog_events: u64,
    /// The backlog at which every request is refused.
    pub max_backlog_events: u64,
    /// Under overload, shedding keeps the time to drain the backlog below about this. A burst may
    /// cause about twice as much.
    pub target_queue_delay_ms: NonZeroU32,
    /// Requests admitted in one `poll`. The excess is refused, heaviest senders first.
    pub max_requests_per_poll: usize,
    /// The same limit for the requests whose verification cannot be deferred.
    pub max_verifications_per_poll: usize,
    /// Logged-in keys, summed over connections.
    pub max_logins: usize,
    /// The number of invalid request signatures at which a connection is closed.
    pub max_invalid_signatures: u32,
    /// Requests of one frontend that may be in consensus before their signatures are verified.
    /// With 0, every replica verifies every signature at intake.
    pub max_deferred_requests: usize,
    /// Whether a shard's move needs a recent `FrontendNotice::DestinationReady`. It is not a setting:
    /// a node always sets it, and the simulator does not, so that it also moves shards to failing groups.
    #[serde(skip)]
    pub requires_ready_destination: bool,
}

impl Default for FrontendConfig {
    fn default() -> Self {
        Self {
            account_limit: RateLimit { per_second: 500_000, burst: 2_000_000 },
            approved_limit: RateLimit { per_second: 200, burst: 10_000 },
            anonymous_limit: RateLimit { per_second: 2_000, burst: 20_000 },
            call_limit: RateLimit { per_second: 20_000, burst: 50_000 },
            shedding_backlog_events: 400_000,
            max_backlog_events: 800_000,
            target_queue_delay_ms: const { NonZeroU32::new(350).unwrap() },
            max_requests_per_poll: 65_536,
            max_verifications_per_poll: 8_192,
            max_logins: 1_000_000,
            max_deferred_requests: 262_144,
            max_invalid_signatures: 8,
            requires_ready_destination: false,
        }
    }
}
