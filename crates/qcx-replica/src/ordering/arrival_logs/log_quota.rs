//! Limits each peer's arrival log to a multiple of the real requests.
//!
//! An entry for an expired or already known request needs no body, so the relay's quota does not
//! limit it. Without this quota, a Byzantine replica could fill every block and every history file
//! with them.

use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_sequencer::Segment;

/// In entries, like the other constants.
const SEGMENT_COST: u64 = 4;
const NANOSECONDS_PER_FREE_ENTRY: u64 = 20_000;
/// Covers a peer that logs its whole backlog again after a restart.
const BURST_ENTRY_COUNT: u64 = 300_000;

#[derive(Default)]
pub(super) struct LogQuota {
    credited_count: u64,
    /// For each operator, the value of the allowance up to which it is spent.
    spent_counts: [u64; OPERATOR_COUNT],
}

impl LogQuota {
    /// A request is credited when it is logged and again when it is sequenced.
    pub fn credit_requests(&mut self, request_count: usize) {
        self.credited_count += request_count as u64;
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.spent_counts[seat.index()] = 0;
    }

    /// Returns false, and charges nothing, if `segment` exceeds the author's quota.
    pub fn charge_segment(
        &mut self,
        author: OperatorId,
        segment: &Segment,
        now: Timestamp,
    ) -> bool {
        let allowance = self.credited_count + now.0 / NANOSECONDS_PER_FREE_ENTRY;
        let spent_count = &mut self.spent_counts[author.index()];
        let total = allowance.max(*spent_count) + SEGMENT_COST + segment.entries().len() as u64;
        let is_allowed = total <= allowance + BURST_ENTRY_COUNT;
        if is_allowed {
            *spent_count = total;
        }
        is_allowed
    }
}
