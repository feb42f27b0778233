//! Staggered checkpoints.

use crate::restarts::restore_from_checkpoint;
use crate::*;
use qcx_storage::Disk;
use qcx_storage::names::FileName;
use std::collections::BTreeSet;

/// The spacing of checkpoints is 24 ms, and `send_heavy_load` costs about seven intervals in that time.
fn start_under_heavy_load(seed: u64) -> Result<Simulation, Violation> {
    let config = SimulationConfig { checkpoint_interval: 800, ..SimulationConfig::new(seed) };
    let mut simulation = Simulation::start(config, None)?;
    simulation.run_for(SECOND)?;
    for _ in 0..150 {
        send_heavy_load(&mut simulation, 1)?;
        let newest_heights =
            (0..4).map(|node| list_checkpoint_heights(&simulation, node).pop_last());
        if BTreeSet::from_iter(newest_heights).len() == 4 {
            return Ok(simulation);
        }
    }
    panic!("the checkpoints of seed {seed} are not staggered");
}

fn send_heavy_load(simulation: &mut Simulation, milliseconds: u64) -> TestResult {
    for index in 0..milliseconds as usize {
        for _ in 0..200 {
            simulation.submit_order(index % 2, OperatorSet::ALL);
        }
        simulation.run_for(SECOND / 1000)?;
    }
    Ok(())
}

fn list_checkpoint_heights(simulation: &Simulation, node: NodeIndex) -> BTreeSet<u64> {
    let get_height = |name: String| match FileName::parse(&name)? {
        FileName::Checkpoint { height, .. } => Some(height),
        _ => None,
    };
    simulation.get_disk(node).list_files().unwrap().into_iter().filter_map(get_height).collect()
}

#[test]
fn wiped_replica_rejoins_during_staggered_checkpoints() -> TestResult {
    for seed in 0..2 {
        let (mut simulation, node) = (start_under_heavy_load(seed)?, seed as usize);
        restore_from_checkpoint(&mut simulation, node);
        send_heavy_load(&mut simulation, 10)?;
        simulation.wait_for_convergence()?;
        assert!(get_status(&simulation, node).checkpoints.installed_count > 0, "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn staggered_checkpoints_end_at_one_height_even_after_a_power_loss() -> TestResult {
    for seed in [0, 1, 3, 5] {
        let mut simulation = start_under_heavy_load(seed)?;
        if seed % 2 == 1 {
            simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
            simulation.heal_faults();
        }
        simulation.wait_for_clients()?;
        simulation.run_for(2 * SECOND)?;
        let heights = (0..4).map(|node| list_checkpoint_heights(&simulation, node).pop_last());
        let newest_heights = BTreeSet::from_iter(heights.map(Option::unwrap));
        assert_eq!(newest_heights.len(), 1, "seed {seed}: {newest_heights:?}");
        simulation.finish()?;
    }
    Ok(())
}
