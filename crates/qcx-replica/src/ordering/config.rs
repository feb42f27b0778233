//! Settings of the ordering stage. They affect speed, never safety, and may differ by operator.

use qcx_protocol::OperatorId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OrderingConfig {
    /// Minimum time between two segments of the arrival log.
    pub segment_interval_us: u64,
    /// Minimum time between two proposals under heavy load. Each block costs every
    /// node a write to each of its active clients, so faster views only take CPU from orders.
    pub block_interval_us: u64,
    /// With several active groups on the node, the time between a group's blocks is this value
    /// times the square root of the number of other ones.
    /// A single group is paced from 24,000 requests/s on, at 0.7 times this value.
    pub pacing_interval_us: u64,
    /// The rounds of a single group are twice as long from 90,000 requests/s on, three times from
    /// 180,000, and so on up to this factor. A node with idle cores has a lower latency with 1.
    pub max_pacing_load_factor: u8,
    /// Minimum time between two verification batches that neither are full nor precede a vote.
    pub verification_interval_us: u64,
    /// A proposal with this many log entries names its segments by digest.
    pub min_compact_entry_count: usize,
    /// How long a request that a peer has logged may take to arrive from its client, before this
    /// replica fetches it from the peer. A quarter of the typical leader delay applies if shorter.
    pub relay_delay_us: u64,
    /// Whether to commit a block without waiting for its child; see journal/commit-path.md.
    pub order_votes: bool,
    /// A sealed block with this many requests is hashed by a job, whose two wake-ups a smaller one saves.
    pub min_unsealing_job_requests: usize,
    /// From this round trip between operators on, a leader proposes before its parent has a QC. That
    /// doubles the block rate; see journal/wide-area-latency.md.
    pub min_optimistic_round_trip_us: u64,
    /// From this round trip on, segments, proposals and votes are also sent on the bulk connection,
    /// so that a lost packet delays none of them.
    pub min_hedged_round_trip_us: u64,
    /// Lower bound of the adaptive view timeout.
    pub min_view_timeout_ms: u64,
    /// It is not a setting: `Replica::open` copies that of `ExecutionConfig`.
    #[serde(skip)]
    pub verification_time: std::time::Duration,
    /// The memory of the blocks and requests that are not on disk yet; see `MemoryLimit`.
    /// It is not a setting: simulations lower it.
    #[serde(skip)]
    pub max_unstored_bytes: u64,
    /// From this many on, a stall's expired requests are kept out of the arrival log. Fewer take the
    /// group only milliseconds. It is not a setting: simulations lower it.
    #[serde(skip)]
    pub min_expired_backlog_count: usize,
    /// A peer that has lost its disk too, so that a rejoin relies on the other two being honest.
    /// It is not a setting: `qcx recover` provides it for one start.
    #[serde(skip)]
    pub lost_peer: Option<OperatorId>,
    /// It is not a setting: simulations disable a defence in order to measure its effect.
    #[serde(skip)]
    pub disabled_defence: Option<Defence>,
}

/// A defence against a slow or Byzantine operator; see journal/byzantine-defences.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Defence {
    /// Complaints about slow, dead and equivocating leaders.
    LeaderReputation,
    /// Fetching blocks and forwarding QCs that a leader withheld from some replicas.
    BlockRepair,
    /// Dropping a peer's log segments beyond twice the rate of real requests.
    LogQuota,
    /// The limit on the requests that only one peer holds.
    RelayQuota,
}

impl OrderingConfig {
    pub(super) fn has_defence(&self, defence: Defence) -> bool {
        self.disabled_defence != Some(defence)
    }
}

impl Default for OrderingConfig {
    fn default() -> Self {
        Self {
            segment_interval_us: 500,
            block_interval_us: 1500,
            pacing_interval_us: 2500,
            max_pacing_load_factor: 3,
            verification_interval_us: 1000,
            min_compact_entry_count: 128,
            relay_delay_us: 1000,
            order_votes: true,
            min_unsealing_job_requests: 256,
            min_optimistic_round_trip_us: 3000,
            min_hedged_round_trip_us: 8000,
            min_view_timeout_ms: 5,
            verification_time: qcx_protocol::signature::MIN_VERIFICATION_TIME,
            max_unstored_bytes: 384 << 20,
            min_expired_backlog_count: 4096,
            lost_peer: None,
            disabled_defence: None,
        }
    }
}
