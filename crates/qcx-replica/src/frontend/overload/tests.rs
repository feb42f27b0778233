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
        Backlog { event_count, memory_event_count: event_count, round_trip: self.round_trip }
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
