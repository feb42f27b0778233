//! Which replicas shed load, and when.

use crate::split_load::sign_full_request;
use crate::*;
use qcx_protocol::message::ClientMessage;

fn count_refusals(simulation: &Simulation) -> u64 {
    simulation.get_client_statistics(0).refusal_count
}

/// The 71,680 events are far below `shedding_backlog_events`.
#[test]
fn stalled_group_refuses_a_heavy_sender_and_admits_a_light_one() -> TestResult {
    let config = SimulationConfig { checkpoint_interval: 1 << 30, ..SimulationConfig::new(0) };
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    let initial_count = count_refusals(&simulation);
    simulation.set_message_filter(|_, _, _| false);
    for _ in 0..280 {
        let message = ClientMessage::Submit(sign_full_request(&mut simulation, 1));
        (0..4).for_each(|node| simulation.send_client_message(1, node, &message));
        simulation.run_for(SECOND / 100)?;
    }
    let submission = simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(SECOND / 100)?;
    for node in 0..4 {
        let request_count = get_status(&simulation, node).ordering.pending_request_count;
        assert!((80..200).contains(&request_count), "node {node} has {request_count} requests");
    }
    simulation.set_message_filter(|_, _, _| true);
    simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
    commit_orders(&mut simulation, 10)?;
    assert_eq!(count_refusals(&simulation), initial_count);
    Ok(())
}

/// Returns for how many steps, up to 200, no node refuses an order, while the execution of some has stopped.
fn count_steps_without_refusal(slow_node_count: usize) -> Result<usize, Violation> {
    let mut config = SimulationConfig {
        is_sealed: false,
        checkpoint_interval: 1 << 30,
        ..SimulationConfig::new(0)
    };
    config.replica.ordering.max_unstored_bytes = 1_500_000;
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    for node in 0..slow_node_count {
        let (stage, extra_delay) = (StageKind::Execution, 5 * SECOND);
        simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, extra_delay);
    }
    let (mut step_count, initial_count) = (0, count_refusals(&simulation));
    while step_count < 200 && count_refusals(&simulation) == initial_count {
        (0..10).for_each(|_| _ = simulation.submit_order(0, OperatorSet::ALL));
        simulation.run_for(SECOND / 50)?;
        step_count += 1;
    }
    Ok(step_count)
}

/// It would have to fetch each request that it refuses, and would never catch up.
#[test]
fn replica_that_alone_is_behind_refuses_nothing_until_its_memory_is_full() -> TestResult {
    let (alone, shared) = (count_steps_without_refusal(1)?, count_steps_without_refusal(2)?);
    assert!(alone > shared + shared / 5, "refusals after {alone} and {shared} steps");
    Ok(())
}
