//! What a replica holds while it cannot store or execute its blocks, or is far behind.

use crate::*;
use qcx_protocol::event::Action;
use qcx_protocol::{PairId, ShardId};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage::{Chain, Heartbeat};
use std::cell::Cell;
use std::rc::Rc;

const SLOW_NODE: NodeIndex = 3;
const MAX_UNSTORED_BYTES: u64 = 100_000;
/// An order takes at least 256 bytes until it is stored. The rest is for the blocks in flight.
const MAX_HELD_EVENT_COUNT: u64 = MAX_UNSTORED_BYTES / 256 + 100;
const STALL_DURATION: Duration = Duration::from_millis(1500);

fn start_limited_simulation(is_sealed: bool) -> Result<Simulation, Violation> {
    let mut config =
        SimulationConfig { is_sealed, checkpoint_interval: 1 << 30, ..SimulationConfig::new(0) };
    config.replica.ordering.max_unstored_bytes = MAX_UNSTORED_BYTES;
    // The blocks of the default delays exceed so low a limit, which would suspend healthy replicas too.
    (config.replica.history.sync_delay_ms, config.replica.history.max_sync_delay_ms) = (5, 5);
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    Ok(simulation)
}

fn stall_stage(simulation: &mut Simulation, node: NodeIndex, stage: StageKind) {
    let fault = Fault::SlowStage { node, stage, extra_delay: STALL_DURATION };
    simulation.inject_fault(fault, STALL_DURATION);
}

/// Sends 1,000 orders per second, for most of `STALL_DURATION`.
fn run_load(simulation: &mut Simulation) -> Result<Vec<Submission>, Violation> {
    let mut submissions = Vec::new();
    for _ in 0..70 {
        submissions
            .extend((0..20).map(|index| simulation.submit_order(index % 2, OperatorSet::ALL)));
        simulation.run_for(SECOND / 50)?;
    }
    Ok(submissions)
}

#[test]
fn replica_with_a_stalled_stage_stops_following_the_chain_and_later_catches_up() -> TestResult {
    for is_sealed in [false, true] {
        for stage in [StageKind::History, StageKind::Execution] {
            let mut simulation = start_limited_simulation(is_sealed)?;
            stall_stage(&mut simulation, SLOW_NODE, stage);
            for submission in run_load(&mut simulation)? {
                simulation.wait_for_receipt(submission, SECOND / 10)?;
            }
            let [status, peer_status] = [SLOW_NODE, 0].map(|node| get_status(&simulation, node));
            let events_per_block = 1400.0 / peer_status.ordering.committed_height as f64;
            let held_count = (status.ordering.committed_height as f64 * events_per_block) as u64;
            assert!(held_count < MAX_HELD_EVENT_COUNT, "{stage:?}: it holds {held_count} events");
            assert!(
                status.ordering.pending_request_count < 100,
                "{stage:?}: {:?}",
                status.ordering
            );
            simulation.wait_for_convergence()?;
            simulation.inject_fault(Fault::Kill(0), 100 * SECOND);
            commit_orders(&mut simulation, 1)?;
            simulation.heal_faults();
            simulation.finish()?;
        }
    }
    Ok(())
}

#[test]
fn suspended_replica_asks_not_to_lead() -> TestResult {
    let mut simulation = start_limited_simulation(false)?;
    let can_lead = Rc::new(Cell::new(true));
    let observed = can_lead.clone();
    simulation.set_message_filter(move |sender, _, message| {
        if let (SLOW_NODE, PeerMessage::Ordering(Heartbeat(heartbeat))) = (sender, message) {
            observed.set(heartbeat.can_lead);
        }
        true
    });
    stall_stage(&mut simulation, SLOW_NODE, StageKind::History);
    run_load(&mut simulation)?;
    assert!(!can_lead.get());
    simulation.wait_for_convergence()?;
    simulation.run_for(SECOND)?;
    assert!(can_lead.get());
    Ok(())
}

/// History keeps up, so only the queue of the write-ahead log would grow.
#[test]
fn replica_with_a_stalled_log_stops_following_the_chain() -> TestResult {
    let mut simulation = start_limited_simulation(true)?;
    stall_stage(&mut simulation, SLOW_NODE, StageKind::Log);
    for _ in 0..600 {
        simulation.submit_order(0, OperatorSet::ALL);
        simulation.run_for(SECOND / 500)?;
    }
    let [height, peer_height] =
        [SLOW_NODE, 0].map(|node| get_status(&simulation, node).ordering.committed_height);
    assert!(height < peer_height / 2, "it has committed {height} of {peer_height} blocks");
    simulation.finish().map(drop)
}

/// Its backlog stays below the limit of a replica that still votes.
#[test]
fn replica_whose_log_hangs_for_a_second_stops_at_an_eighth_of_the_limit() -> TestResult {
    let mut config = SimulationConfig { checkpoint_interval: 1 << 30, ..SimulationConfig::new(0) };
    config.replica.ordering.max_unstored_bytes = 80 * MAX_UNSTORED_BYTES;
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    let extra_delay = 3 * SECOND;
    for stage in [StageKind::Log, StageKind::History] {
        let fault = Fault::SlowStage { node: SLOW_NODE, stage, extra_delay };
        simulation.inject_fault(fault, extra_delay);
    }
    run_load(&mut simulation)?;
    run_load(&mut simulation)?;
    let [height, peer_height] =
        [SLOW_NODE, 0].map(|node| get_status(&simulation, node).ordering.committed_height);
    assert!(height < peer_height * 2 / 3, "it has committed {height} of {peer_height} blocks");
    simulation.finish().map(drop)
}

/// Without shedding, the orders would suspend all replicas, and the cancellation would wait.
#[test]
fn lagging_history_sheds_orders_before_it_suspends_the_replica() -> TestResult {
    let mut config = SimulationConfig {
        is_sealed: false,
        client_count: 3,
        checkpoint_interval: 1 << 30,
        ..SimulationConfig::new(0)
    };
    config.replica.ordering.max_unstored_bytes = 15 * MAX_UNSTORED_BYTES;
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    for node in 0..4 {
        let (stage, extra_delay) = (StageKind::History, 5 * SECOND);
        simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, extra_delay);
    }
    run_load(&mut simulation)?;
    run_load(&mut simulation)?;
    assert!(simulation.get_client_statistics(0).refusal_count > 0);
    let action = Action::CancelAll { pair: PairId(0) };
    let cancellation = simulation.submit_action(2, ShardId(0), action, Default::default());
    simulation.wait_for_receipt(cancellation, SECOND / 10).map(drop)
}

#[test]
fn group_whose_disks_all_stall_resumes_with_them() -> TestResult {
    for node_count in [3, 4] {
        let mut simulation = start_limited_simulation(true)?;
        (0..node_count).for_each(|node| stall_stage(&mut simulation, node, StageKind::History));
        (node_count..4).for_each(|node| simulation.inject_fault(Fault::Kill(node), 100 * SECOND));
        run_load(&mut simulation)?;
        let event_count = get_status(&simulation, 0).execution.executed_event_count;
        assert!(event_count < 2 * MAX_HELD_EVENT_COUNT, "it has executed {event_count} events");
        simulation.wait_for_clients()?;
        commit_orders(&mut simulation, 1)?;
        simulation.heal_faults();
        simulation.finish()?;
    }
    Ok(())
}

/// It would have to fetch each request that it refuses, which a narrow link does not carry.
#[test]
fn replica_that_is_many_views_but_few_seconds_behind_pools_requests() -> TestResult {
    let config = SimulationConfig { checkpoint_interval: 1 << 30, ..SimulationConfig::new(0) };
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    simulation.set_message_filter(|_, recipient, message| {
        recipient != SLOW_NODE || !matches!(message, PeerMessage::Ordering(Chain { .. }))
    });
    simulation.inject_fault(Fault::Kill(SLOW_NODE), SECOND / 2);
    commit_orders(&mut simulation, 10)?;
    simulation.run_for(SECOND)?;
    commit_orders(&mut simulation, 1000)?;
    simulation.run_for(SECOND / 2)?;
    let status = &get_status(&simulation, SLOW_NODE).ordering;
    assert!(status.view > 1000 && status.committed_height < 100, "{status:?}");
    assert!(status.pending_request_count > 950, "{status:?}");
    simulation.set_message_filter(|_, _, _| true);
    simulation.finish().map(drop)
}

/// Random faults, with a limit that a few blocks reach. A suspension must never prevent its own end.
#[test]
fn random_scenarios_stay_live_with_a_small_limit() -> TestResult {
    for seed in 0..4 {
        let mut scenario = Scenario::generate(seed);
        scenario.config.replica.ordering.max_unstored_bytes = 50_000;
        scenario.run(None)?;
    }
    Ok(())
}
