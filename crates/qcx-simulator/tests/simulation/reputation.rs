//! Leader reputation on a healthy network.

use crate::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn get_excluded(simulation: &Simulation) -> Option<OperatorId> {
    get_status(simulation, 0).ordering.excluded
}

/// Bursts of orders, with periods of network jitter and stalls of single nodes and disks.
fn check_no_exclusion(duration: Duration) -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    let mut config =
        SimulationConfig { checkpoint_interval: 1_000_000, ..SimulationConfig::new(5) };
    config.replica.history = Default::default();
    let (network, mut simulation) = (config.network, Simulation::start(config, None)?);
    while simulation.now() < duration {
        let (node, stall) =
            (rng.random_range(0..4), Duration::from_millis(rng.random_range(1..30)));
        match rng.random_range(0..20) {
            0 => simulation.inject_fault(Fault::Pause { node, is_clock_frozen: false }, stall),
            1 => simulation.inject_fault(
                Fault::SlowStage { node, stage: StageKind::Log, extra_delay: stall },
                stall,
            ),
            2..=4 => simulation.inject_fault(
                Fault::DegradeNetwork(NetworkConditions { max_jitter: stall / 3, ..network }),
                20 * stall,
            ),
            _ => {}
        }
        for _ in 0..if rng.random_bool(0.1) { 100 } else { 2 } {
            simulation.submit_order(rng.random_range(0..2), OperatorSet::ALL);
            simulation.run_for(Duration::from_micros(rng.random_range(0..2000)))?;
        }
        let idle_time = Duration::from_millis(rng.random_range(0..400));
        simulation.run_until(idle_time, |simulation| get_excluded(simulation).is_some())?;
        assert_eq!(get_excluded(&simulation), None, "at {:?}", simulation.now());
    }
    println!("{:?}", simulation.finish()?);
    Ok(())
}

#[test]
fn healthy_minute_excludes_no_operator() -> TestResult {
    check_no_exclusion(60 * SECOND)
}

#[test]
#[ignore = "takes several minutes; run it with --release"]
fn healthy_hour_excludes_no_operator() -> TestResult {
    check_no_exclusion(3600 * SECOND)
}

#[test]
fn slow_operator_is_excluded_and_returns_after_it_recovers() -> TestResult {
    let mut simulation = start_simulation(6)?;
    let extra_delay = Duration::from_millis(15);
    simulation.inject_fault(
        Fault::SlowStage { node: 2, stage: StageKind::Ordering, extra_delay },
        2 * SECOND,
    );
    commit_orders(&mut simulation, 100)?;
    assert_eq!(get_excluded(&simulation), Some(OperatorId::ALL[2]));
    simulation.run_for(20 * SECOND)?;
    commit_orders(&mut simulation, 50)?;
    assert_eq!(get_excluded(&simulation), None);
    simulation.finish().map(drop)
}

#[test]
fn complaint_is_withdrawn_without_a_new_request() -> TestResult {
    (0..12).try_for_each(check_complaint_withdrawal)
}

fn check_complaint_withdrawal(seed: u64) -> TestResult {
    let mut simulation = start_simulation(seed)?;
    simulation.inject_fault(Fault::DamageDisk(3, DiskDamage::Wipe), SECOND);
    // A complaint is published only with traffic, and the seed decides when the peers notice the stop.
    let deadline = simulation.now() + SECOND / 2;
    while get_excluded(&simulation).is_none() {
        assert!(simulation.now() < deadline, "seed {seed}: no operator is excluded");
        commit_orders(&mut simulation, 1)?;
    }
    // The empty disk of node 2 then makes the others run views in which they have nothing to log.
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(Fault::DamageDisk(2, DiskDamage::Wipe), Duration::ZERO);
    simulation.run_for(SECOND)?;
    assert_ne!(get_excluded(&simulation), Some(OperatorId::ALL[3]));
    simulation.finish().map(drop)
}

#[test]
fn short_timeout_adapts_to_links_or_disks_that_became_slow_while_idle() -> TestResult {
    let network = NetworkConditions::with_delay(Duration::from_millis(60));
    let extra_delay = Duration::from_millis(150);
    let slow_disks =
        (0..4).map(|node| Fault::SlowStage { node, stage: StageKind::Log, extra_delay });
    for faults in [vec![Fault::DegradeNetwork(network)], slow_disks.collect()] {
        let mut config = SimulationConfig::new(8);
        config.network = NetworkConditions::with_delay(Duration::from_micros(100));
        let mut simulation = Simulation::start(config, None)?;
        commit_orders(&mut simulation, 50)?;
        simulation.run_for(2 * SECOND)?;
        faults.into_iter().for_each(|fault| simulation.inject_fault(fault, 500 * SECOND));
        commit_orders(&mut simulation, 10)?;
        assert_eq!(get_excluded(&simulation), None);
    }
    Ok(())
}
