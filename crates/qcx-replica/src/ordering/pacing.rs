//! Limits the block rate of a node that hosts several active groups; see journal/cheap-groups.md.
//!
//! A paced group works in rounds: each log seals one segment, and one block holds all four. A
//! peer's segment starts the round of the other logs too, so the operators need not agree on the
//! interval or its phase. A Byzantine peer can at most double the rate of rounds.

use qcx_protocol::Timestamp;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Pacing {
    interval: Option<Duration>,
    sealed_at: Timestamp,
    has_peer_started_round: bool,
}

impl Pacing {
    /// The square root minimizes the sum of the waiting time and the node's cost for blocks.
    pub fn set_active_group_count(&mut self, group_count: usize, base_interval: Duration) {
        self.interval =
            (group_count > 1).then(|| base_interval.mul_f64(((group_count - 1) as f64).sqrt()));
    }

    /// `None` while the node has at most one active group.
    pub fn interval(&self) -> Option<Duration> {
        self.interval
    }

    pub fn sealed_at(&self) -> Timestamp {
        self.sealed_at
    }

    pub fn record_seal(&mut self, now: Timestamp) {
        (self.sealed_at, self.has_peer_started_round) = (now, false);
    }

    /// A segment in the first half of the interval belongs to the previous round.
    pub fn record_peer_segment(&mut self, now: Timestamp) {
        self.has_peer_started_round |=
            self.interval.is_some_and(|interval| now >= self.sealed_at + interval / 2);
    }

    /// The minimum time from the last seal to the next, if the group is paced.
    pub fn get_seal_interval(&self) -> Option<Duration> {
        self.interval
            .map(|interval| if self.has_peer_started_round { interval / 2 } else { interval })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_segment_in_the_second_half_of_the_interval_starts_a_round() {
        let (mut pacing, to_duration) = (Pacing::default(), Duration::from_nanos);
        pacing.set_active_group_count(1, to_duration(10));
        assert_eq!(pacing.get_seal_interval(), None);
        pacing.set_active_group_count(65, to_duration(10));
        pacing.record_seal(Timestamp(100));
        pacing.record_peer_segment(Timestamp(139));
        assert_eq!(pacing.get_seal_interval(), Some(to_duration(80)));
        pacing.record_peer_segment(Timestamp(140));
        assert_eq!(pacing.get_seal_interval(), Some(to_duration(40)));
        pacing.record_seal(Timestamp(140));
        assert_eq!(pacing.get_seal_interval(), Some(to_duration(80)));
    }
}
