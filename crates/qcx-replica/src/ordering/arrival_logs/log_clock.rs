//! The clock of this replica's arrival log.

use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use std::time::Duration;

#[derive(Default)]
pub(super) struct LogClock {
    offset: Duration,
    peer_offsets: [Duration; OPERATOR_COUNT],
}

impl LogClock {
    /// The log clock minus the local clock. It never decreases.
    pub fn offset(&self) -> Duration {
        self.offset
    }

    /// Moves forward to the second highest peer clock, which one Byzantine replica cannot set.
    pub fn record_peer_clock(&mut self, peer: OperatorId, clock: Timestamp, now: Timestamp) {
        self.peer_offsets[peer.index()] = clock - now;
        let mut offsets = self.peer_offsets;
        offsets.sort_unstable();
        self.offset = self.offset.max(offsets[OPERATOR_COUNT - 2]);
    }

    /// After a restart with an earlier wall clock, new timestamps must exceed the sequenced ones.
    pub fn advance_to_horizon(&mut self, horizon: Timestamp, now: Timestamp) {
        self.offset = self.offset.max(horizon - now);
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.peer_offsets[seat.index()] = Duration::ZERO;
    }
}
