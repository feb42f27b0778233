//! Random scenarios. Any change of timing redraws them, so each test asserts what its runs reached.

use qcx_protocol::genesis::GENESIS_FORMAT_VERSION;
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

fn select_older_rules_version(index: u64) -> u32 {
    1 + index as u32 % (GENESIS_FORMAT_VERSION - 1)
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
        "opened requests",
        "relayed requests",
        "resubmissions",
        "rules activations",
        "view timeouts",
        "void requests",
        // Venue features.
        "credited transfers",
        "dead-man removals",
        "expired orders",
        "fee collections",
        "interrupted transfers",
        "invalid transfer proofs",
        "listed pairs",
        "rebates",
        "rejections by dynamic band",
        "rejections by minimum notional",
        "rejections by open-order limit",
        "rejections by price band",
        "rejections by trading mode",
        "rejections while cancel-only",
        "rejections while halted",
        "replayed transfer proofs",
        "triggered stops",
        "revoked keys",
        "unauthorized events",
        "withdrawals",
    ] {
        assert_reached(&runs[..60], name);
    }
    // One random run in 750 reaches `ReadTimeoutCapped`, so only a scripted test requires it. No
    // random run changes the committee.
    let scripted_paths = [RarePath::ReadTimeoutCapped, RarePath::PairKeyHandedOver];
    let paths = RarePath::ALL.iter().filter(|path| !scripted_paths.contains(path));
    let names = Vec::from_iter(paths.map(|path| path.get_counter_name()).chain(CHECKPOINT_PATHS));
    // 120 runs often miss a rare path by chance.
    while runs.len() < 600 && !names.iter().all(|name| is_reached(&runs, name)) {
        runs.extend(check_seeds([runs.len() as u64], run_seed));
    }
    names.into_iter().for_each(|name| assert_reached(&runs, name));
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

#[test]
fn random_scenarios_under_older_rules_keep_the_invariants() {
    let runs = check_seeds(0..120, |seed| {
        let mut scenario = Scenario::generate(seed);
        // Odd seeds have venue operations, so each version gets two consecutive seeds in turn.
        scenario.config.genesis_format_version = select_older_rules_version(seed / 2);
        scenario.run(None)
    });
    ["credited transfers", "fills"].into_iter().for_each(|name| assert_reached(&runs, name));
}

#[test]
fn shard_moves_under_the_latest_rules_keep_the_invariants() {
    let run = |seed| Scenario::generate_shard_move(seed).run(None);
    assert_reached(&check_seeds(0..30, run), "shard moves");
}

#[test]
fn twins_scenarios_keep_the_invariants() {
    check_seeds(0..60, run_twins_seed);
}

/// One honest replica alone commits a sealed block, and lacks the parent of the later proposals.
#[test]
fn replica_that_awaits_verdicts_fetches_the_blocks_for_its_vote() {
    run_twins_seed(5_109_271).unwrap();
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
    let runs = check_seeds(0..20, |seed| {
        let mut scenario = Scenario::generate(seed);
        let (activation_time, shard_count) = (scenario.heal_time / 2, scenario.config.shard_count);
        let power_loss = Step::Fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
        scenario.steps.push((activation_time + Duration::from_millis(seed + 1), power_loss));
        let steps = (0..60).map(|index| (scenario.heal_time * index / 60, Step::Operation));
        scenario.steps.extend(steps);
        let rules_version = select_older_rules_version(seed / 2);
        let statistics =
            scenario.with_rules_activation(rules_version, activation_time).run(None)?;
        assert_eq!(
            statistics.get_count("rules activations"),
            u64::from(shard_count),
            "seed {seed}"
        );
        Ok(statistics)
    });
    assert_reached(&runs, "fills");
}

#[test]
fn controls_amid_faults_keep_the_invariants() {
    // Odd seeds also have API keys, transfers and rule changes.
    let runs = check_seeds((1..64).step_by(2), |seed| {
        let mut scenario = Scenario::generate(seed);
        let Scenario { steps, heal_time, .. } = &mut scenario;
        steps.extend((0..80).map(|index| (*heal_time * index / 80, Step::ControlOperation)));
        steps.sort_by_key(|&(time, _)| time);
        // From version 4, an account's first key replacement needs a condition. No record shows a
        // condition, so the checkers cannot replay one, and half of the runs start under version 3.
        if seed < 32 {
            let activation_time = *heal_time * 3 / 4;
            scenario = scenario.with_rules_activation(3, activation_time);
        }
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
