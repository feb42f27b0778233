//! The order of requests that are in flight during restarts, by their send times.

use crate::*;
use qcx_protocol::event::Action;
use qcx_protocol::{PairId, Sequence, ShardId};

const CLIENT_COUNT: usize = 8;

/// Each client sends one order while nothing can commit, 20 ms after the previous client. After
/// `delay`, `restarted_nodes` lose power and the stall ends.
fn check_order(
    seed: u64,
    stopped_node: Option<NodeIndex>,
    restarted_nodes: &[NodeIndex],
    delay: Duration,
) -> TestResult {
    let config = SimulationConfig { client_count: CLIENT_COUNT, ..SimulationConfig::new(seed) };
    let mut simulation = Simulation::start(config, None)?;
    if let Some(node) = stopped_node {
        simulation.inject_fault(Fault::Kill(node), 100 * SECOND);
    }
    commit_orders(&mut simulation, 3)?;
    simulation.set_message_filter(|_, _, _| false);
    let submissions = submit_spaced_orders(&mut simulation)?;
    simulation.run_for(delay)?;
    simulation.inject_fault(Fault::LosePower(restarted_nodes.to_vec()), SECOND / 10);
    simulation.set_message_filter(|_, _, _| true);
    // The clients' retries arrive while the restored requests are being verified.
    simulation.run_for(SECOND / 10 + Duration::from_micros(1))?;
    for &node in restarted_nodes {
        let (stage, extra_delay) = (StageKind::Verification, SECOND / 4 * (seed % 2) as u32);
        simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, SECOND / 2);
    }
    assert_order(&mut simulation, submissions, seed)
}

fn submit_spaced_orders(simulation: &mut Simulation) -> Result<Vec<Submission>, Violation> {
    let mut submissions = Vec::new();
    for client in (0..CLIENT_COUNT).rev() {
        simulation.run_for(SECOND / 50)?;
        submissions.push(simulation.submit_order(client, OperatorSet::ALL));
    }
    Ok(submissions)
}

fn wait_for_sequences(
    simulation: &mut Simulation,
    submissions: Vec<Submission>,
) -> Result<Vec<Sequence>, Violation> {
    let mut sequences = Vec::new();
    for submission in submissions {
        sequences.push(simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?.sequence());
    }
    Ok(sequences)
}

fn assert_order(
    simulation: &mut Simulation,
    submissions: Vec<Submission>,
    seed: u64,
) -> TestResult {
    let sequences = wait_for_sequences(simulation, submissions)?;
    assert!(sequences.is_sorted(), "an order was overtaken in seed {seed}: {sequences:?}");
    Ok(())
}

#[test]
fn restart_beside_a_stopped_node_keeps_the_order() -> TestResult {
    (0..10).try_for_each(|seed| check_order(seed, Some(3), &[0], SECOND / 50))
}

#[test]
fn power_loss_of_all_nodes_keeps_the_order_of_a_stall() -> TestResult {
    (0..20).try_for_each(|seed| check_order(seed, None, &[0, 1, 2, 3], SECOND / 4))
}

#[test]
fn power_loss_of_all_nodes_keeps_the_order_of_the_latest_requests() -> TestResult {
    (0..10).try_for_each(|seed| check_order(seed, None, &[0, 1, 2, 3], SECOND / 500))
}

/// No disk holds the requests; see journal/bugs/k17-fair-order-across-restarts.md.
#[test]
fn power_loss_of_all_nodes_keeps_only_each_accounts_order_of_unsynced_requests() -> TestResult {
    let config = SimulationConfig { client_count: CLIENT_COUNT, ..SimulationConfig::new(0) };
    let mut simulation = Simulation::start(config, None)?;
    for node in 0..4 {
        let fault = Fault::SlowStage { node, stage: StageKind::Log, extra_delay: 100 * SECOND };
        simulation.inject_fault(fault, SECOND / 2);
    }
    let mut submissions = Vec::new();
    for client in (0..CLIENT_COUNT).rev().flat_map(|client| [client; 2]) {
        simulation.run_for(SECOND / 100)?;
        let action = Action::CancelAll { pair: PairId(0) };
        submissions.push(simulation.submit_action(client, ShardId(0), action, Default::default()));
    }
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), SECOND / 10);
    let sequences = wait_for_sequences(&mut simulation, submissions)?;
    assert!(!sequences.is_sorted(), "the power loss no longer discards the timestamps");
    assert!(sequences.chunks(2).all(<[_]>::is_sorted), "call order is broken: {sequences:?}");
    simulation.finish().map(drop)
}

/// The source group receives the first orders before the move and the others after it. A slow stage
/// delays the added group's start until all have been sent.
fn check_order_across_move(seed: u64, is_announced: bool) -> TestResult {
    let config = SimulationConfig {
        client_count: CLIENT_COUNT,
        shard_count: 2,
        added_groups: define_added_groups(&[&[0]]),
        is_sealed: seed.is_multiple_of(2),
        ..SimulationConfig::new(seed)
    };
    let mut simulation = Simulation::start(config, None)?;
    simulation.run_for(SECOND)?;
    if is_announced {
        simulation.announce_shard_move();
    }
    for node in 4..8 {
        let (stage, extra_delay) = (StageKind::Execution, SECOND / 4);
        simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, SECOND / 2);
    }
    let mut submissions = submit_spaced_orders(&mut simulation)?;
    simulation.start_shard_move();
    submissions.extend(submit_spaced_orders(&mut simulation)?);
    assert_order(&mut simulation, submissions, seed)?;
    simulation.finish().map(drop)
}

#[test]
fn announced_move_keeps_the_order_of_the_requests_in_flight() -> TestResult {
    (0..10).try_for_each(|seed| check_order_across_move(seed, true))
}

/// The clients send their requests to the added group all at once.
#[test]
#[should_panic(expected = "an order was overtaken")]
fn plan_without_an_announcement_reorders_the_requests_in_flight() {
    (0..10).try_for_each(|seed| check_order_across_move(seed, false)).unwrap();
}
