//! The fixed seeds that every change must pass.

use qcx_simulator::*;
use std::time::Duration;

/// Only about 2% of the random scenarios reach these.
const CHECKPOINT_PATHS: [&str; 2] = ["backfilled batches", "installed checkpoints"];

fn is_reached(runs: &[Statistics], name: &str) -> bool {
    runs.iter().any(|statistics| statistics.get_count(name) > 0)
}

fn assert_reached(runs: &[Statistics], name: &str) {
    assert!(is_reached(runs, name), "no run has {name}");
}

fn check_seeds(
    seeds: impl IntoIterator<Item = u64>,
    run: fn(u64) -> Result<Statistics, Violation>,
) -> Vec<Statistics> {
    let check_seed =
        |seed| run(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    seeds.into_iter().map(check_seed).collect()
}

#[test]
fn random_scenarios_keep_the_invariants_and_reach_the_recovery_paths() {
    let mut runs = check_seeds(0..120, run_seed);
    for name in [
        "damaged disks",
        "expired submissions",
        "fair-order checks",
        "fills",
        "halts on I/O errors",
        "multi-shard requests",
        "relayed requests",
        "resubmissions",
        "view timeouts",
        // Venue features.
        "credited transfers",
        "dead-man removals",
        "expired orders",
        "fee collections",
        "interrupted transfers",
        "invalid transfer proofs",
        "listed pairs",
        "rejections by minimum notional",
        "rejections by open-order limit",
        "rejections by price band",
        "rejections while cancel-only",
        "rejections while halted",
        "replayed transfer proofs",
        "revoked keys",
        "unauthorized events",
        "withdrawals",
    ] {
        assert_reached(&runs[..60], name);
    }
    // Any change of timing redraws the runs, and 120 of them often miss a rare path by chance.
    while runs.len() < 600 && !CHECKPOINT_PATHS.iter().all(|name| is_reached(&runs, name)) {
        runs.extend(check_seeds([runs.len() as u64], run_seed));
    }
    CHECKPOINT_PATHS.into_iter().for_each(|name| assert_reached(&runs, name));
}

#[test]
fn random_scenarios_with_a_wiped_disk_reach_the_checkpoint_paths() {
    let runs = check_seeds(0..20, |seed| {
        let mut scenario = Scenario::generate(seed);
        let Scenario { steps, heal_time, .. } = &mut scenario;
        steps.retain(|(_, step)| !matches!(step, Step::Fault(Fault::DamageDisk(..), _)));
        steps.extend((0..40).map(|index| (*heal_time * index / 100, Step::Operation)));
        let wipe = Fault::DamageDisk(0, DiskDamage::Wipe);
        steps.push((*heal_time / 2, Step::Fault(wipe, Duration::ZERO)));
        steps.sort_by_key(|&(time, _)| time);
        scenario.config.checkpoint_interval = 20;
        Scenario { failed_node: None, checkpoint_only_node: Some(0), ..scenario }.run(None)
    });
    CHECKPOINT_PATHS.into_iter().for_each(|name| assert_reached(&runs, name));
}

/// The default genesis version stays fixed, because the pinned seeds depend on it.
#[test]
fn random_scenarios_under_the_latest_rules_keep_the_invariants() {
    let runs = check_seeds(0..120, |seed| Scenario::generate(seed).with_latest_rules().run(None));
    ["credited transfers", "fills"].into_iter().for_each(|name| assert_reached(&runs, name));
}

#[test]
fn shard_moves_under_the_latest_rules_keep_the_invariants() {
    let run = |seed| Scenario::generate_shard_move(seed).with_latest_rules().run(None);
    assert_reached(&check_seeds(0..30, run), "shard moves");
}

#[test]
fn twins_scenarios_keep_the_invariants() {
    check_seeds(0..60, run_twins_seed);
}

#[test]
fn equal_seeds_give_equal_traffic() {
    for run in [run_seed, run_twins_seed] {
        let runs = check_seeds(100..110, run);
        assert_eq!(runs, check_seeds(100..110, run));
        assert_ne!(runs[0].traffic_hash, runs[1].traffic_hash);
    }
}

#[test]
fn rules_activation_amid_faults_and_power_loss_keeps_the_invariants() {
    check_seeds(0..20, |seed| {
        let mut scenario = Scenario::generate(seed);
        scenario.config.genesis_format_version = 1;
        let (activation_time, shard_count) = (scenario.heal_time / 2, scenario.config.shard_count);
        let power_loss = Step::Fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
        scenario.steps.push((activation_time, Step::RulesActivation));
        scenario.steps.push((activation_time + Duration::from_millis(seed), power_loss));
        scenario.steps.sort_by_key(|&(time, _)| time);
        let statistics = scenario.run(None)?;
        assert_eq!(
            statistics.get_count("rules activations"),
            u64::from(shard_count),
            "seed {seed}"
        );
        Ok(statistics)
    });
}

#[test]
fn controls_amid_faults_keep_the_invariants() {
    // Odd seeds also have API keys, transfers and rule changes.
    let runs = check_seeds((1..32).step_by(2), |seed| {
        let mut scenario = Scenario::generate(seed);
        let Scenario { steps, heal_time, .. } = &mut scenario;
        steps.extend((0..80).map(|index| (*heal_time * index / 80, Step::ControlOperation)));
        steps.sort_by_key(|&(time, _)| time);
        scenario.run(None)
    });
    for name in [
        "bot events",
        "delisted pairs",
        "rejections after a delisting",
        "rejections while frozen",
        "replaced authorities",
        "replaced owner keys",
        "reversed deposits",
        "superseded proposals",
        "tick size changes",
        "venue status changes",
    ] {
        assert_reached(&runs, name);
    }
}

/// See journal/simulator-findings.md.
#[test]
fn seeds_that_found_bugs_pass() {
    check_seeds([639, 712, 26657, 35702, 36886, 97862], |seed| {
        Scenario::generate_trading(seed).run(None)
    });
}

#[test]
fn seeds_whose_venue_operations_found_bugs_pass() {
    check_seeds(
        [
            303, 1099, 1961, 2391, 2669, 5010217, 5061277, 7117776, 8106527, 8109899, 9798454,
            94024027,
        ],
        run_seed,
    );
}

#[test]
fn timestamps_do_not_decrease_after_a_power_loss_with_earlier_clocks() {
    check_seeds([930009711], |seed| Scenario::generate_shard_move(seed).run(None));
}
