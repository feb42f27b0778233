//! Steps of the network delay, and view timeouts that differ between replicas.

use crate::*;
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage;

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

#[test]
fn group_commits_at_a_stable_one_way_delay_above_500_ms() -> TestResult {
    for delay in [550, 750, 1000].map(Duration::from_millis) {
        for seed in 0..4 {
            let mut simulation = start_simulation(seed)?;
            commit_orders(&mut simulation, 10 + seed as usize)?;
            if seed % 2 == 1 {
                simulation.inject_fault(Fault::Kill(3), 1000 * SECOND);
            }
            simulation.set_extra_peer_delay(delay);
            for _ in 0..4 {
                let submission = simulation.submit_order(0, OperatorSet::ALL);
                simulation.wait_for_receipt(submission, 30 * delay)?;
            }
            // The longer timeout must end with the delay, or a silent leader would use all of it.
            simulation.heal_faults();
            simulation.run_for(2 * delay)?;
            commit_orders(&mut simulation, 1)?;
            simulation
                .set_message_filter(|sender, _, message| sender != 0 || !is_statement(message));
            commit_orders(&mut simulation, 4)?;
            simulation.heal_faults();
            simulation.finish()?;
        }
    }
    Ok(())
}

/// After `drop_duration` without consensus messages, one operator withholds its statements but not its
/// heartbeats, and `restarted_node` has forgotten its view timeout.
fn measure_recovery(
    seed: u64,
    drop_duration: Duration,
    restarted_node: NodeIndex,
) -> Result<Duration, Violation> {
    let network = NetworkConditions::with_delay(Duration::from_millis(15));
    let mut config = SimulationConfig { network, ..SimulationConfig::new(seed) };
    config.replica.ordering.order_votes = false;
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 3 + seed as usize)?;
    simulation.set_message_filter(|_, _, message| !is_statement(message));
    simulation.submit_order(1, OperatorSet::ALL);
    simulation.run_for(drop_duration)?;
    simulation.inject_fault(Fault::Kill(restarted_node), Duration::ZERO);
    simulation.set_message_filter(|sender, _, message| sender != 0 || !is_statement(message));
    simulation.check_liveness()?;
    simulation.heal_faults();
    Ok(simulation.finish()?.recovery_time)
}

fn is_statement(message: &PeerMessage) -> bool {
    use OrderingMessage::*;
    matches!(
        message,
        PeerMessage::Ordering(
            Proposal(_) | CompactProposal(_) | Vote(_) | Timeout(..) | Hedged(..)
        )
    )
}

#[test]
fn recovery_beside_a_silent_voter_leaves_a_quarter_of_the_liveness_limit() -> TestResult {
    for seed in 0..24 {
        let drop_duration = Duration::from_millis([450, 5000][seed as usize / 12]);
        let recovery_time = measure_recovery(seed, drop_duration, 1 + seed as usize % 3)?;
        assert!(recovery_time < LIVENESS_LIMIT * 3 / 4, "seed {seed} took {recovery_time:?}");
    }
    Ok(())
}
