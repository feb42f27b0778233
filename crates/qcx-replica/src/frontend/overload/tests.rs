//! The controller in a closed loop with a queue of fixed capacity.

use super::*;
use std::collections::VecDeque;

const STEP: Duration = Duration::from_millis(20);

/// A sender count and the rate that each of them offers.
type SenderClass = (f64, f64);

/// Each sender gets the smaller of its rate and the threshold.
struct QueueModel {
    controller: OverloadController,
    capacity: f64,
    /// Admitted events that have not committed, each with its arrival time.
    in_transit: VecDeque<(Timestamp, f64)>,
    queued_count: f64,
    /// A faulty operator's events, which no frontend has admitted.
    relayed_count: u64,
    commit_latency: Duration,
    /// The steps from one block to the next.
    block_step_count: u32,
    /// What ordering has measured.
    round_trip: Duration,
    max_delay_seconds: f64,
    now: Timestamp,
}

impl QueueModel {
    fn new(capacity: f64) -> Self {
        Self {
            controller: OverloadController::new(&FrontendConfig::default()),
            capacity,
            in_transit: VecDeque::new(),
            queued_count: 0.0,
            relayed_count: 0,
            commit_latency: Duration::ZERO,
            block_step_count: 1,
            round_trip: Duration::ZERO,
            max_delay_seconds: 0.0,
            now: Timestamp::ZERO,
        }
    }

    fn get_backlog(&self) -> Backlog {
        let transit_count: f64 = self.in_transit.iter().map(|(_, count)| count).sum();
        let event_count = (self.queued_count + transit_count) as u64;
        let total_count = event_count + self.relayed_count;
        Backlog {
            event_count: total_count,
            admitted_event_count: event_count,
            memory_event_count: total_count,
            round_trip: self.round_trip,
        }
    }

    fn get_delay_seconds(&self) -> f64 {
        self.queued_count / self.capacity
    }

    fn execute_block(&mut self) {
        let latest_arrival = self.now - self.commit_latency;
        while let Some((_, count)) = self.in_transit.pop_front_if(|entry| entry.0 <= latest_arrival)
        {
            self.queued_count += count;
        }
        let max_count = self.capacity * (STEP * self.block_step_count).as_secs_f64();
        let event_count = self.queued_count.min(max_count);
        self.queued_count -= event_count;
        self.max_delay_seconds = self.max_delay_seconds.max(self.get_delay_seconds());
        self.controller.record_batch(event_count as u64, self.get_backlog(), self.now);
    }

    /// Returns the lowest threshold.
    fn run_senders(&mut self, senders: &[SenderClass], seconds: f64) -> f64 {
        let thresholds = (1..=(seconds / STEP.as_secs_f64()).round() as u32).map(|step| {
            self.now = self.now + STEP;
            let threshold =
                self.controller.compute_threshold(self.get_backlog(), Duration::default, self.now);
            let threshold = threshold.map_or(f64::INFINITY, |threshold| threshold.orders);
            let rate: f64 = senders.iter().map(|(count, rate)| count * rate.min(threshold)).sum();
            self.in_transit.push_back((self.now, rate * STEP.as_secs_f64()));
            self.controller.record_backlog(self.get_backlog(), self.now);
            if step % self.block_step_count == 0 {
                self.execute_block();
            }
            threshold
        });
        thresholds.fold(f64::INFINITY, f64::min)
    }
}

#[test]
fn queue_delay_settles_near_the_target_at_any_capacity_and_sender_count() {
    for (capacity, sender_count) in [(20e3, 1.0), (20e3, 50.0), (200e3, 50.0), (200e3, 3000.0)] {
        let mut model = QueueModel::new(capacity);
        model.run_senders(&[(sender_count, 2.0 * capacity / sender_count)], 20.0);
        let seconds = model.get_delay_seconds();
        assert!((0.1..0.5).contains(&seconds), "{seconds} s with {sender_count} senders");
        let half_load = [(1.0, capacity / 2.0)];
        model.run_senders(&half_load, 4.0);
        assert_eq!(model.controller.standing_duration, Duration::ZERO);
        assert_eq!(model.run_senders(&half_load, 1.0), f64::INFINITY);
    }
}

#[test]
fn start_of_twice_the_capacity_delays_no_event_by_a_second_and_spares_light_senders() {
    for capacity in [50e3, 300e3, 1.5e6] {
        let mut model = QueueModel::new(capacity);
        model.run_senders(&[(16.0, capacity / 32.0)], 2.0);
        let threshold =
            model.run_senders(&[(16.0, capacity / 10.0), (capacity / 25.0, 10.0)], 10.0);
        assert!(threshold > 10.0, "a threshold of {threshold} at a capacity of {capacity}");
        assert!(model.max_delay_seconds < 1.0, "{} s at {capacity}", model.max_delay_seconds);
    }
}

/// Execution slows down for the sweeps while the load doubles, and then barely keeps up.
#[test]
fn each_crash_that_drains_is_admitted_completely() {
    let mut model = QueueModel::new(600e3);
    for _ in 0..3 {
        let mut threshold = model.run_senders(&[(10.0, 19e3)], 6.0);
        model.capacity = 100e3;
        threshold = threshold.min(model.run_senders(&[(10.0, 70e3)], 0.4));
        model.capacity = 600e3;
        threshold = threshold.min(model.run_senders(&[(10.0, 50e3)], 2.0));
        assert_eq!(threshold, f64::INFINITY);
    }
}

#[test]
fn burst_after_an_idle_period_is_not_shed() {
    let mut model = QueueModel::new(400e3);
    model.run_senders(&[], 10.0);
    assert_eq!(model.run_senders(&[(1.0, 2e6)], 0.04), f64::INFINITY);
    assert_eq!(model.run_senders(&[(1.0, 250e3)], 2.0), f64::INFINITY);
}

/// The first blocks after a stall hold few events, because replicas still fetch the others.
#[test]
fn backlog_of_a_stall_is_shed_only_if_it_does_not_drain() {
    for (stall_seconds, capacity) in [(1, 1e5), (4, 1e5), (60, 1e5), (4, 2e3)] {
        let (mut model, senders) = (QueueModel::new(1e5), [(50.0, 50.0)]);
        model.run_senders(&senders, 2.0);
        model.now = model.now + Duration::from_secs(stall_seconds);
        (model.queued_count, model.capacity) = (10e3, 2.5e3);
        let first_threshold = model.run_senders(&senders, 0.16);
        model.capacity = capacity;
        let threshold = first_threshold.min(model.run_senders(&senders, 2.0));
        assert_eq!(threshold.is_finite(), capacity < 2.5e3, "{stall_seconds} s: {threshold}");
    }
}

#[test]
fn brief_slowdown_does_not_shed_light_senders() {
    let (mut model, senders) = (QueueModel::new(200e3), [(10.0, 30e3), (10e3, 10.0)]);
    model.run_senders(&senders, 5.0);
    model.capacity /= 4.0;
    assert!(model.run_senders(&senders, 0.8) > 10.0);
}

/// Ordering reports the longer round trip only after 3 s.
#[test]
fn slower_network_is_not_an_overload_at_any_rate() {
    for rate in [2e3, 20e3, 150e3] {
        let (mut model, senders) = (QueueModel::new(1e6), [(1.0, rate)]);
        model.run_senders(&senders, 2.0);
        (model.commit_latency, model.block_step_count) = (Duration::from_millis(1800), 25);
        let threshold = model.run_senders(&senders, 3.0);
        model.round_trip = Duration::from_millis(500);
        assert_eq!(threshold.min(model.run_senders(&senders, 30.0)), f64::INFINITY, "{rate}");
    }
}

#[test]
fn overload_on_a_slow_network_is_shed() {
    let mut model = QueueModel::new(50e3);
    (model.commit_latency, model.block_step_count) = (Duration::from_millis(400), 5);
    model.round_trip = Duration::from_millis(100);
    model.run_senders(&[(50.0, 2e3)], 20.0);
    assert!((0.1..0.6).contains(&model.get_delay_seconds()), "{}", model.get_delay_seconds());
}

#[test]
fn slow_commits_of_a_light_load_are_not_an_overload() {
    let mut model = QueueModel::new(1e6);
    model.commit_latency = Duration::from_secs(1);
    assert_eq!(model.run_senders(&[(1.0, 1e3)], 20.0), f64::INFINITY);
}

#[test]
fn overload_that_ends_in_an_idle_period_affects_no_later_burst() {
    let mut model = QueueModel::new(200e3);
    model.run_senders(&[(50.0, 8e3)], 10.0);
    (model.queued_count, model.now) = (0.0, model.now + Duration::from_secs(5));
    assert_eq!(model.run_senders(&[(1.0, 2e6)], 0.04), f64::INFINITY);
    assert_eq!(model.run_senders(&[(1.0, 100e3)], 2.0), f64::INFINITY);
}

/// Large blocks are slow, so an overload lowers the rate of batches.
#[test]
fn twice_the_capacity_delays_no_event_by_two_seconds_at_any_block_rate_and_sender_count() {
    for capacity in [50e3, 100e3, 300e3] {
        for block_step_count in [1, 5, 10, 15] {
            for sender_count in [16.0, 300.0, 30e3] {
                let mut model = QueueModel::new(capacity);
                model.run_senders(&[(sender_count, capacity / 2.0 / sender_count)], 2.0);
                model.block_step_count = block_step_count;
                let senders = [(sender_count, 2.0 * capacity / sender_count)];
                let threshold = model.run_senders(&senders, 12.0);
                let (case, seconds) =
                    ((capacity, block_step_count, sender_count), model.max_delay_seconds);
                assert!(seconds < 1.9, "{case:?}: a delay of {seconds} s");
                assert!(threshold > 5.0 || sender_count > 300.0, "{case:?}: {threshold}/s");
            }
        }
    }
}

/// Events that share signatures execute several times faster.
#[test]
fn earlier_traffic_that_executed_faster_does_not_lengthen_the_wait() {
    for block_step_count in [1, 10] {
        let mut model = QueueModel::new(500e3);
        model.run_senders(&[(16.0, 30e3)], 3.0);
        model.run_senders(&[], 1.0);
        (model.capacity, model.block_step_count) = (100e3, block_step_count);
        model.run_senders(&[(30e3, 200e3 / 30e3)], 12.0);
        assert!(model.max_delay_seconds < 1.9, "{} s", model.max_delay_seconds);
    }
}

#[test]
fn few_heavy_senders_at_three_times_the_capacity_displace_no_light_sender() {
    for block_step_count in [1, 5, 15] {
        let mut model = QueueModel::new(50e3);
        model.run_senders(&[(16.0, 1.5e3)], 2.0);
        model.block_step_count = block_step_count;
        let threshold = model.run_senders(&[(16.0, 9.4e3)], 12.0);
        assert!(threshold > 10.0, "{threshold}/s with {block_step_count} steps per block");
    }
}

/// After the stall, the senders offer their queues at ten times their rate.
#[test]
fn backlog_of_a_stall_of_any_length_drains_within_one_and_a_half_seconds() {
    for capacity in [50e3, 300e3] {
        for sender_count in [16.0, 30e3] {
            for stall_seconds in [1.5, 6.0, 30.0] {
                let (mut model, rate) = (QueueModel::new(capacity), 0.8 * capacity / sender_count);
                model.run_senders(&[(sender_count, rate)], 3.0);
                model.block_step_count = u32::MAX;
                model.run_senders(&[(sender_count, rate)], stall_seconds);
                model.block_step_count = 1;
                model.run_senders(&[(sender_count, 10.0 * rate)], 0.8);
                let (case, seconds) =
                    ((capacity, sender_count, stall_seconds), model.max_delay_seconds);
                assert!(seconds < 1.5, "{case:?}: a delay of {seconds} s");
                model.run_senders(&[(sender_count, 10.0 * rate)], 5.0);
                assert!(model.max_delay_seconds < 1.7, "{case:?}: {}", model.max_delay_seconds);
                model.run_senders(&[(sender_count, rate / 2.0)], 8.0);
                assert_eq!(model.run_senders(&[(sender_count, rate)], 1.0), f64::INFINITY);
            }
        }
    }
}

#[test]
fn stall_sheds_no_light_load_beside_a_faulty_operators_events() {
    let mut model = QueueModel::new(1e6);
    model.run_senders(&[(1.0, 1e3)], 2.0);
    model.block_step_count = u32::MAX;
    model.relayed_count = 300_000;
    assert_eq!(model.run_senders(&[(1.0, 1e3)], 15.0), f64::INFINITY);
    assert!(model.run_senders(&[(1.0, 1e5)], 1.5) < 1e3);
}

/// Nothing is refused for 0.8 s, because a burst that drains begins alike.
#[test]
#[should_panic(expected = "the first second's backlog takes")]
fn start_of_four_times_the_capacity_delays_events_by_over_two_seconds() {
    let mut model = QueueModel::new(100e3);
    model.run_senders(&[(16.0, 5e3)], 2.0);
    model.run_senders(&[(16.0, 25e3)], 4.0);
    let seconds = model.max_delay_seconds;
    assert!(seconds < 2.0, "the first second's backlog takes {seconds} s");
}

/// The returning replicas fetch, merge and verify the backlog one step after another, which doubles
/// its cost; see journal/expired-backlog.md.
#[test]
#[should_panic(expected = "the stall's backlog takes")]
fn backlog_of_a_stall_near_the_capacity_can_take_over_two_seconds() {
    let (mut model, senders) = (QueueModel::new(100e3), [(16.0, 5.9e3)]);
    model.run_senders(&senders, 3.0);
    model.block_step_count = u32::MAX;
    model.run_senders(&senders, 3.0);
    (model.block_step_count, model.capacity) = (1, model.capacity / 2.0);
    model.run_senders(&senders, 0.1);
    let seconds = model.max_delay_seconds;
    assert!(seconds < 2.0, "the stall's backlog takes {seconds} s");
}
