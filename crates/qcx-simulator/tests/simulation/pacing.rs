//! A group on nodes that host other active groups.

use crate::*;

#[test]
fn each_round_is_one_block_and_no_view_times_out() -> TestResult {
    let config = SimulationConfig { active_group_counts: [64; 4], ..SimulationConfig::new(0) };
    let interval = Duration::from_micros(8 * config.replica.ordering.pacing_interval_us);
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 10)?;
    simulation.run_for(SECOND)?;
    let initial = get_status(&simulation, 0).ordering.clone();
    for _ in 0..1000 {
        simulation.submit_order(0, OperatorSet::ALL);
        simulation.run_for(interval / 10)?;
    }
    simulation.run_for(SECOND)?;
    let status = &get_status(&simulation, 0).ordering;
    let block_count = status.committed_height - initial.committed_height;
    assert!((90..=110).contains(&block_count), "{block_count} blocks in 100 intervals");
    assert_eq!(status.view_timeout_count, initial.view_timeout_count);
    simulation.finish().map(drop)
}

#[test]
fn random_scenarios_keep_the_invariants_with_equal_and_unequal_intervals() {
    for seed in 0..30 {
        let mut scenario = Scenario::generate(seed);
        scenario.config.active_group_counts =
            [[64; 4], [1, 64, 8, 2], [64, 64, 64, 1]][seed as usize % 3];
        scenario.run(None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}
