//! Limits the block rate of a busy group, and of a node that hosts several active groups; see
//! journal/cheap-groups.md and journal/ordering-cost.md.
//!
//! A paced group works in rounds: each log seals one segment, and one block holds all four. Rounds
//! start at multiples of the interval, so the groups of a channel share their wake-ups, socket writes
//! and fsyncs. A peer's segment also starts a round, so the operators need not agree on the interval
//! or the time. A Byzantine peer can at most double the rate of rounds.

use crate::channel::{CHANNEL_COUNT, select_channel};
use qcx_protocol::{GroupId, Timestamp};
use std::f64::consts::FRAC_1_SQRT_2;
use std::time::Duration;

/// A group is busy for `BUSY_PERIOD` after it has admitted this many requests within `LOAD_WINDOW`.
const BUSY_REQUEST_COUNT: usize = 1200;
const LOAD_WINDOW: Duration = Duration::from_millis(50);
const BUSY_PERIOD: Duration = Duration::from_secs(1);
/// The rounds of a busy group grow by their shortest length for each multiple of this count per
/// `LOAD_WINDOW`, which is 90,000 requests/s. Signatures then take most of the CPU time, and a longer
/// round has both larger verification batches and fewer fixed costs; see journal/round-length.md.
const REQUEST_COUNT_PER_LOAD_FACTOR: usize = 4500;
/// A window has this inverse weight in the average, so that a short burst lengthens no round.
const AVERAGED_WINDOW_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Pacing {
    channel: u16,
    interval: Option<Duration>,
    active_group_count: usize,
    window_end: Timestamp,
    window_request_count: usize,
    /// An exponential average of the finished windows' counts.
    average_request_count: usize,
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

    fn finish_window(&mut self, now: Timestamp) {
        if now < self.window_end {
            return;
        }
        // The windows of a group that has been idle are not consecutive.
        let previous_average = self.average_request_count * usize::from(now < self.busy_until);
        self.average_request_count = (previous_average * (AVERAGED_WINDOW_COUNT - 1)
            + self.window_request_count)
            / AVERAGED_WINDOW_COUNT;
        (self.window_end, self.window_request_count) = (now + LOAD_WINDOW, 0);
    }

    pub fn record_requests(&mut self, request_count: usize, now: Timestamp) {
        self.finish_window(now);
        self.window_request_count += request_count;
        if self.window_request_count >= BUSY_REQUEST_COUNT {
            self.busy_until = now + BUSY_PERIOD;
        }
    }

    /// The square root minimizes the sum of the waiting time and the node's cost for blocks.
    /// Rounding keeps the interval constant while the count fluctuates.
    pub fn update_interval(
        &mut self,
        base_interval: Duration,
        max_load_factor: u8,
        now: Timestamp,
    ) {
        if now < self.busy_until {
            self.finish_window(now);
        }
        let load_factor = (1 + self.average_request_count / REQUEST_COUNT_PER_LOAD_FACTOR)
            .min(max_load_factor.max(1).into());
        let group_factor = (self.active_group_count.next_power_of_two() as f64 - 1.0).sqrt();
        let factor = group_factor.max(FRAC_1_SQRT_2 * load_factor as f64);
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

    /// A peer whose clock is ahead starts each round before this replica's own timer does.
    pub fn predict_seal_time(&self) -> Option<Timestamp> {
        Some(self.sealed_at + self.get_seal_interval()?.min(self.interval?))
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
        pacing.update_interval(Duration::from_nanos(100), 1, Timestamp::ZERO);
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

    /// Returns the round's length after each window, in multiples of the shortest.
    fn list_load_factors(max_load_factor: u8, request_rates: &[usize]) -> Vec<u128> {
        let mut pacing = create_pacing(0, 1, 0);
        Vec::from_iter(request_rates.iter().zip(1..).map(|(rate, window_number)| {
            let now = Timestamp::ZERO + LOAD_WINDOW * window_number;
            pacing.record_requests(rate / 20, now);
            pacing.update_interval(Duration::from_micros(1415), max_load_factor, now + LOAD_WINDOW);
            pacing.interval().map_or(0, |interval| interval.as_millis())
        }))
    }

    #[test]
    fn only_a_sustained_request_rate_lengthens_the_rounds() {
        assert_eq!(list_load_factors(3, &[50_000, 50_000, 200_000, 50_000]), [1; 4]);
        let rates = [&[250_000; 5][..], &[0; 3]].concat();
        assert_eq!(list_load_factors(3, &rates), [1, 2, 2, 2, 3, 2, 2, 1]);
        assert_eq!(list_load_factors(3, &[1_000_000; 3]), [3; 3]);
        assert_eq!(list_load_factors(1, &[1_000_000; 3]), [1; 3]);
    }

    #[test]
    fn single_group_is_paced_only_while_it_is_busy() {
        let (mut pacing, start) = (create_pacing(0, 1, 0), Timestamp::ZERO);
        pacing.record_requests(BUSY_REQUEST_COUNT, start);
        for (now, is_paced) in [(start, true), (start + BUSY_PERIOD, false)] {
            pacing.update_interval(LOAD_WINDOW, 1, now);
            assert_eq!(pacing.interval().is_some(), is_paced);
        }
    }
}
