//! Tests of the whole system in the simulator.

mod activation;
mod availability;
mod bandwidth;
mod checkpoints;
mod clocks;
mod delays;
mod disaster_recovery;
mod disk_replacement;
mod fair_order;
mod full_disks;
mod grants;
mod horizon;
mod memory;
mod messages;
mod operations;
mod overload;
mod pacing;
mod partitions;
mod rare_paths;
mod reputation;
mod restarts;
mod sealing;
mod seeds;
mod shard_move;
mod split_load;
mod wide_area;

use qcx_client::OperatorSet;
use qcx_protocol::OperatorId;
use qcx_simulator::*;
use std::time::Duration;

type TestResult = Result<(), Violation>;

const SECOND: Duration = Duration::from_secs(1);

fn start_simulation(seed: u64) -> Result<Simulation, Violation> {
    Simulation::start(SimulationConfig::new(seed), None)
}

fn select_operators(nodes: &[NodeIndex]) -> OperatorSet {
    nodes.iter().map(|&node| OperatorId::ALL[node]).collect()
}

fn get_status(simulation: &Simulation, node: NodeIndex) -> &NodeStatus {
    simulation.get_status(node).expect("the node is running")
}

#[track_caller]
fn assert_reached(simulation: &Simulation, path: RarePath) {
    assert!(simulation.get_path_count(path) > 0, "the scenario no longer reaches {path:?}");
}

/// Submits orders one after another, and requires a receipt for each.
fn commit_orders(simulation: &mut Simulation, count: usize) -> Result<Vec<Submission>, Violation> {
    let commit_order = |_| {
        let submission = simulation.submit_order(0, OperatorSet::ALL);
        simulation.wait_for_receipt(submission, LIVENESS_LIMIT).map(|_| submission)
    };
    (0..count).map(commit_order).collect()
}
