//! Refusals while disks are nearly full, and how soon they end.

use crate::*;

const FULL_NODES: [NodeIndex; 2] = [1, 2];
const FREE_NODES: [NodeIndex; 2] = [0, 3];
/// Below the simulator's `min_free_bytes`, and enough for a node to keep running.
const AVAILABLE_BYTES: u64 = 200 << 10;

fn is_refusing(simulation: &Simulation, node: NodeIndex) -> bool {
    get_status(simulation, node).history.is_refusing_orders()
}

/// Fills the disks of `FULL_NODES`, and returns once `FREE_NODES` refuse orders.
fn start_with_two_full_disks(seed: u64) -> Result<Simulation, Violation> {
    let mut simulation = start_simulation(seed)?;
    for node in FULL_NODES {
        let fault = Fault::FillDisk { node, available_bytes: AVAILABLE_BYTES };
        simulation.inject_fault(fault, 60 * SECOND);
    }
    // An idle replica sets no timer for its next check of the disk, so an order triggers it.
    simulation.run_for(SECOND)?;
    commit_orders(&mut simulation, 1)?;
    let are_refusing =
        |simulation: &Simulation| FREE_NODES.iter().all(|&node| is_refusing(simulation, node));
    assert!(simulation.run_until(SECOND, are_refusing)?);
    Ok(simulation)
}

#[test]
fn replicas_with_free_space_refuse_orders_for_as_long_as_two_peers_are_full() -> TestResult {
    let mut simulation = start_with_two_full_disks(0)?;
    let order = simulation.submit_order(0, select_operators(&FREE_NODES));
    let is_admitting =
        |simulation: &Simulation| FREE_NODES.iter().any(|&node| !is_refusing(simulation, node));
    assert!(!simulation.run_until(10 * SECOND, is_admitting)?);
    assert!(simulation.get_record(order).result.is_none());
    Ok(())
}

/// The order waits for the peers' last reports to expire, and then for the client's backoff.
#[test]
fn refused_order_executes_within_a_second_once_two_full_disks_have_space() -> TestResult {
    for (seed, outage_ms) in (0..).zip((500..4000).step_by(230)) {
        let mut simulation = start_with_two_full_disks(seed)?;
        let order = simulation.submit_order(0, select_operators(&FREE_NODES));
        simulation.run_for(Duration::from_millis(outage_ms))?;
        assert!(simulation.get_record(order).result.is_none());
        // A node that restarts does not know that it has reported a full disk.
        if seed % 2 == 1 {
            for node in FULL_NODES {
                simulation.inject_fault(Fault::Kill(node), Duration::ZERO);
            }
        }
        simulation.heal_faults();
        simulation.wait_for_receipt(order, SECOND)?;
        simulation.finish()?;
    }
    Ok(())
}
