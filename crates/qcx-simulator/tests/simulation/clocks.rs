//! Steps of shard time that the clients have not sampled yet.

use crate::*;
use qcx_protocol::ShardId;
use qcx_protocol::query::Query;

fn advance_clocks(simulation: &mut Simulation) {
    for node in 0..4 {
        simulation.inject_fault(Fault::AdvanceClock(node, 60 * SECOND), Duration::ZERO);
    }
}

#[test]
fn order_commits_promptly_after_shard_time_steps_forward() -> TestResult {
    let mut simulation = start_simulation(0)?;
    advance_clocks(&mut simulation);
    let submission = simulation.submit_order(0, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, SECOND / 2)?;
    simulation.finish().map(drop)
}

#[test]
fn read_completes_after_shard_time_steps_back() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    advance_clocks(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    // The restart corrects the clocks, and no block has committed their wrong time.
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), SECOND);
    simulation.start_read(0, ShardId(0), Query::Markets);
    simulation.finish().map(drop)
}

#[test]
fn log_with_an_expiry_that_the_peers_no_longer_accept_is_reopened() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    (0..10).for_each(|_| advance_clocks(&mut simulation));
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(Fault::LosePower(vec![1, 2, 3]), SECOND);
    simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
    commit_orders(&mut simulation, 3)?;
    simulation.finish().map(drop)
}
