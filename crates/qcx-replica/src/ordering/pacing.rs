//! Limits the block rate of a busy group, and of a node that hosts several active groups; see
//! journal/cheap-groups.md and journal/ordering-cost.md.
//!
//! A paced group works in rounds: each log seals one segment, and one block holds all four. Rounds
//! start at multiples of the interval, so the groups of a channel share their wake-ups, socket writes
//! and fsyncs. A peer's segment also starts a round, so the operators need not agree on the interval
//! or the time. A Byzantine peer can at most double the rate of rounds.

use crate::channel::{CHANNEL_COUNT, select_channel};
use qcx_protocol::{GroupId, Timestamp};
use std::time::Duration;

/// A group is busy for `BUSY_PERIOD` after it has admitted this many requests within `LOAD_WINDOW`.
const BUSY_REQUEST_COUNT: usize = 1200;
const LOAD_WINDOW: Duration = Duration::from_millis(50);
const BUSY_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pacing {
    channel: u16,
    interval: Option<Duration>,
    active_group_count: usize,
    window_end: Timestamp,
    window_request_count: usize,
    busy_until: Timestamp,
    sealed_at: Timestamp,
    has_peer_started_round: bool,
}

impl Pacing {
    pub fn new(group: GroupId) -> Self {
        Self { channel: select_channel(group), ..Self::default() }
    }

    pub fn set_active_group_count(&mut self, group_count: usize) {
        self.active_group_count = group_count;
    }

    pub fn record_requests(&mut self, request_count: usize, now: Timestamp) {
        if now >= self.window_end {
            (self.window_end, self.window_request_count) = (now + LOAD_WINDOW, 0);
        }
        self.window_request_count += request_count;
        if self.window_request_count >= BUSY_REQUEST_COUNT {
            self.busy_until = now + BUSY_PERIOD;
        }
    }

    /// The square root minimizes the sum of the waiting time and the node's cost for blocks.
    /// Rounding keeps the interval constant while the count fluctuates.
    pub fn update_interval(&mut self, base_interval: Duration, now: Timestamp) {
        let factor = (self.active_group_count.next_power_of_two() as f64 - 1.0).max(0.5).sqrt();
        self.interval = (self.active_group_count > 1 || now < self.busy_until)
            .then(|| base_interval.mul_f64(factor));
    }

    /// `None` while this is the only active group, and it is not busy.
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
        let interval = self.interval?;
        if self.has_peer_started_round {
            return Some(interval / 2);
        }
        let period_ns = (interval.as_nanos() as u64).max(1);
        // The channels take turns, which spreads their load over the interval.
        let offset_ns = period_ns / u64::from(CHANNEL_COUNT) * u64::from(self.channel);
        let earliest_ns = (self.sealed_at + interval / 2).0 + offset_ns;
        Some(Timestamp(earliest_ns.next_multiple_of(period_ns) - offset_ns) - self.sealed_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pacing(group: u16, group_count: usize, sealed_at: u64) -> Pacing {
        let mut pacing = Pacing::new(GroupId(group));
        pacing.set_active_group_count(group_count);
        pacing.update_interval(Duration::from_nanos(100), Timestamp::ZERO);
        pacing.record_seal(Timestamp(sealed_at));
        pacing
    }

    fn find_seal_time(pacing: &Pacing) -> Option<u64> {
        Some((pacing.sealed_at() + pacing.get_seal_interval()?).0)
    }

    #[test]
    fn groups_of_one_channel_seal_together() {
        assert_eq!(find_seal_time(&create_pacing(0, 1, 1010)), None);
        assert_eq!(find_seal_time(&create_pacing(0, 2, 1010)), Some(1100));
        assert_eq!(find_seal_time(&create_pacing(5, 2, 960)), Some(1100));
        assert_eq!(find_seal_time(&create_pacing(1, 2, 1010)), Some(1075));
    }

    #[test]
    fn only_a_segment_in_the_second_half_of_the_interval_starts_a_round() {
        let mut pacing = create_pacing(0, 2, 1000);
        pacing.record_peer_segment(Timestamp(1049));
        assert_eq!(find_seal_time(&pacing), Some(1100));
        pacing.record_peer_segment(Timestamp(1050));
        assert_eq!(find_seal_time(&pacing), Some(1050));
        pacing.record_seal(Timestamp(1060));
        assert_eq!(find_seal_time(&pacing), Some(1200));
    }

    #[test]
    fn single_group_is_paced_only_while_it_is_busy() {
        let (mut pacing, start) = (create_pacing(0, 1, 0), Timestamp::ZERO);
        pacing.record_requests(BUSY_REQUEST_COUNT, start);
        for (now, is_paced) in [(start, true), (start + BUSY_PERIOD, false)] {
            pacing.update_interval(LOAD_WINDOW, now);
            assert_eq!(pacing.interval().is_some(), is_paced);
        }
    }
}
