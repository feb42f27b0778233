//! Limits each peer's arrival log to a multiple of the real requests.
//!
//! An entry for an expired or already known request needs no body, so the relay's quota does not
//! limit it. Without this quota, a Byzantine replica could fill every block and every history file
//! with them.

use qcx_protocol::rate_limit::{RateLimit, TokenBucket};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_sequencer::Segment;

/// In entries. The burst covers a peer that logs its whole backlog again after a restart.
const ENTRY_LIMIT: RateLimit = RateLimit { per_second: 50_000, burst: 300_000 };
const SEGMENT_COST: u64 = 4;

#[derive(Default)]
pub(super) struct LogQuota {
    buckets: [TokenBucket; OPERATOR_COUNT],
}

impl LogQuota {
    /// A request is credited when it is logged and again when it is sequenced.
    pub fn credit_requests(&mut self, request_count: usize) {
        self.buckets.iter_mut().for_each(|bucket| bucket.refund_tokens(request_count as u64));
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.buckets[seat.index()] = TokenBucket::default();
    }

    /// Returns false, and charges nothing, if `segment` exceeds the author's quota.
    pub fn charge_segment(
        &mut self,
        author: OperatorId,
        segment: &Segment,
        now: Timestamp,
    ) -> bool {
        let cost = SEGMENT_COST + segment.entries().len() as u64;
        self.buckets[author.index()].try_consume_tokens(cost, ENTRY_LIMIT, now)
    }
}
