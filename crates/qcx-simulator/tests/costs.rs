//! Limits the work that one event causes. The counts and the simulated time do not depend on the
//! host. This is a separate binary, because `allocation_counter` replaces the allocator.
//!
//! Each limit is about 15% above the measured value, which `--nocapture` prints. A value below half
//! of its limit fails too, so that an optimization lowers the limit and a dead counter is noticed.

use qcx_client::SubmitOptions;
use qcx_protocol::event::{Action, Order, Side, TimeInForce};
use qcx_protocol::{OPERATOR_COUNT, PairId, Price, Quantity, ShardId};
use qcx_replica::ReplicaConfig;
use qcx_simulator::*;
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

const CLIENT_COUNT: usize = 8;

/// The clients take turns in sending `events_per_send` events after each `interval`.
struct Load {
    send_count: usize,
    events_per_send: usize,
    interval: Duration,
}

/// The counts are per event and for all four nodes together.
#[derive(Debug)]
struct Costs {
    fsyncs: f64,
    peer_messages: f64,
    peer_bytes: f64,
    client_messages: f64,
    client_bytes: f64,
    allocations: f64,
    /// From the send to the receipt, with 0.5 ms per message and up to 1 ms per write.
    median_latency_ms: f64,
}

impl Costs {
    fn list_values(&self) -> [(&'static str, f64); 7] {
        [
            ("fsyncs", self.fsyncs),
            ("peer_messages", self.peer_messages),
            ("peer_bytes", self.peer_bytes),
            ("client_messages", self.client_messages),
            ("client_bytes", self.client_bytes),
            ("allocations", self.allocations),
            ("median_latency_ms", self.median_latency_ms),
        ]
    }
}

/// Sends alternate between bids and asks at one price, so every second event is a fill. An account
/// changes its side in each round, which keeps its escrow sufficient.
fn create_order(send_index: usize) -> Action {
    let is_bid = (send_index + send_index / CLIENT_COUNT).is_multiple_of(2);
    Action::Place(Order {
        pair: PairId(0),
        side: if is_bid { Side::Buy } else { Side::Sell },
        price: Some(Price(1)),
        quantity: Quantity(1),
        time_in_force: TimeInForce::Gtc,
        self_trade: Default::default(),
    })
}

fn count_fsyncs(simulation: &Simulation) -> u64 {
    (0..OPERATOR_COUNT).map(|node| simulation.get_disk(node).get_sync_count()).sum()
}

fn measure_costs(load: &Load, is_sealed: bool) -> Result<Costs, Violation> {
    // The simulator's default sizes rotate files far more often than a node does.
    let mut simulation = Simulation::start(
        SimulationConfig {
            client_count: CLIENT_COUNT,
            checkpoint_interval: 100_000,
            replica: ReplicaConfig::default(),
            is_sealed,
            ..SimulationConfig::new(0)
        },
        None,
    )?;
    simulation.run_for(Duration::from_secs(1))?;
    let (initial, initial_fsyncs) =
        (simulation.get_statistics().clone(), count_fsyncs(&simulation));
    let allocation_count = Rc::new(Cell::new(0));
    let counter = allocation_count.clone();
    simulation.set_stage_runner(move |run_stage| {
        counter.set(counter.get() + allocation_counter::measure(run_stage).count_total);
    });

    let mut submissions = Vec::new();
    for index in 0..load.send_count {
        for _ in 0..load.events_per_send {
            let (client, options) = (index % CLIENT_COUNT, SubmitOptions::default());
            let action = create_order(index);
            submissions.push(simulation.submit_action(client, ShardId(0), action, options));
        }
        simulation.run_for(load.interval)?;
    }
    simulation.wait_for_clients()?;

    let event_count = submissions.len() as f64;
    let mut latencies = Vec::new();
    for submission in submissions {
        simulation.wait_for_receipt(submission, Duration::ZERO)?;
        let record = simulation.get_record(submission);
        latencies.push(record.completed_at.unwrap() - record.submitted_at);
    }
    latencies.sort_unstable();
    let get_count_per_event = |name| {
        (simulation.get_statistics().get_count(name) - initial.get_count(name)) as f64 / event_count
    };
    let costs = Costs {
        fsyncs: (count_fsyncs(&simulation) - initial_fsyncs) as f64 / event_count,
        peer_messages: get_count_per_event("peer messages"),
        peer_bytes: get_count_per_event("peer bytes"),
        client_messages: get_count_per_event("client messages"),
        client_bytes: get_count_per_event("client bytes"),
        allocations: allocation_count.get() as f64 / event_count,
        median_latency_ms: latencies[latencies.len() / 2].as_secs_f64() * 1e3,
    };
    let fill_count = simulation.finish()?.get_count("fills");
    assert!(fill_count as f64 > event_count / 3.0, "the load made only {fill_count} fills");
    Ok(costs)
}

/// Sealed orders have the same `limits`, except for the last three values.
fn check_costs(
    load: Load,
    limits: Costs,
    [client_bytes, peer_bytes, allocations]: [f64; 3],
) -> Result<(), Violation> {
    check_limits(measure_costs(&load, false)?, &limits);
    check_limits(
        measure_costs(&load, true)?,
        &Costs { client_bytes, peer_bytes, allocations, ..limits },
    );
    Ok(())
}

fn check_limits(costs: Costs, limits: &Costs) {
    println!("{costs:.3?}");
    for ((name, value), (_, limit)) in costs.list_values().into_iter().zip(limits.list_values()) {
        assert!(value <= limit, "{name} is {value:.3}, above its limit of {limit}");
        assert!(value >= limit / 2.0, "{name} is only {value:.3}; lower its limit of {limit}");
    }
}

#[test]
fn isolated_orders_stay_within_their_costs() -> Result<(), Violation> {
    let load = Load { send_count: 400, events_per_send: 1, interval: Duration::from_millis(50) };
    let limits = Costs {
        fsyncs: 21.7,
        peer_messages: 106.0,
        peer_bytes: 30_000.0,
        client_messages: 14.7,
        client_bytes: 2140.0,
        allocations: 2600.0,
        median_latency_ms: 6.3,
    };
    check_costs(load, limits, [2890.0, 30_000.0, 2600.0])
}

#[test]
fn steady_single_orders_stay_within_their_costs() -> Result<(), Violation> {
    let load = Load { send_count: 5000, events_per_send: 1, interval: Duration::from_micros(200) };
    let limits = Costs {
        fsyncs: 0.79,
        peer_messages: 12.4,
        peer_bytes: 3460.0,
        client_messages: 8.9,
        client_bytes: 1670.0,
        allocations: 296.0,
        median_latency_ms: 7.3,
    };
    check_costs(load, limits, [2540.0, 5070.0, 333.0])
}

#[test]
fn batched_orders_stay_within_their_costs() -> Result<(), Violation> {
    let load = Load { send_count: 2000, events_per_send: 25, interval: Duration::from_micros(250) };
    let limits = Costs {
        fsyncs: 0.041,
        peer_messages: 0.62,
        peer_bytes: 157.0,
        client_messages: 0.38,
        client_bytes: 174.0,
        allocations: 17.2,
        median_latency_ms: 7.3,
    };
    check_costs(load, limits, [306.0, 222.0, 19.7])
}
