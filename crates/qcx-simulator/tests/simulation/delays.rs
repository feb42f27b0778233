//! Steps of the network delay.

use crate::*;

#[test]
fn view_timeout_follows_a_step_of_the_round_trip_in_both_directions() -> TestResult {
    let create_conditions = |round_trip: Duration| NetworkConditions {
        min_delay: round_trip / 2,
        max_jitter: round_trip / 20,
        ..Default::default()
    };
    for round_trip in [30, 300].map(Duration::from_millis) {
        for seed in 0..4 {
            let network = create_conditions(Duration::from_micros(200));
            let mut simulation = Simulation::start(
                SimulationConfig { network, ..SimulationConfig::new(seed) },
                None,
            )?;
            commit_orders(&mut simulation, 40 + seed as usize)?;
            let count_timeouts =
                |simulation: &Simulation| get_status(simulation, 0).ordering.view_timeout_count;
            simulation.run_for(SECOND)?;
            let initial_count = count_timeouts(&simulation);
            let fault = Fault::DegradeNetwork(create_conditions(round_trip));
            simulation.inject_fault(fault, 100 * SECOND);
            commit_orders(&mut simulation, 3)?;
            let timeout_count = count_timeouts(&simulation) - initial_count;
            simulation.heal_faults();
            commit_orders(&mut simulation, 100)?;
            simulation.run_for(SECOND)?;
            let base_timeout_us = get_status(&simulation, 0).ordering.base_timeout_us;
            assert_eq!((timeout_count, base_timeout_us), (1, 5000), "{round_trip:?}");
            simulation.finish()?;
        }
    }
    Ok(())
}
