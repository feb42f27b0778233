//! Shards move to an added group, on nodes 4 to 7.

use crate::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::topology::AddedGroup;
use qcx_protocol::{AccountId, GroupId, PairId, ShardId};
use qcx_replica::audit::audit_group;
use qcx_replica::shard_move::FinalState;
use std::sync::Arc;

const SHARD: ShardId = ShardId(0);
const ADDED_GROUP: GroupId = GroupId(20_000);
const LONG_DOWNTIME: Duration = Duration::from_secs(1000);

fn create_config() -> SimulationConfig {
    SimulationConfig {
        shard_count: 2,
        added_groups: define_added_groups(&[&[0]]),
        ..SimulationConfig::new(1)
    }
}

fn start_with_added_group() -> Result<Simulation, Violation> {
    Simulation::start(create_config(), None)
}

/// Commits orders until one has a receipt of the added group.
fn commit_orders_across_move(simulation: &mut Simulation) -> TestResult {
    simulation.start_shard_move();
    let last = *commit_orders(simulation, 5)?.last().unwrap();
    assert_eq!(simulation.wait_for_receipt(last, SECOND)?.update().header().group, ADDED_GROUP);
    Ok(())
}

fn assert_original_receipt(simulation: &mut Simulation, original: Submission) -> TestResult {
    let record = simulation.get_record(original).clone();
    let resubmission = simulation.submit_event(0, SHARD, record.event, record.options);
    let execution = simulation.wait_for_receipt(resubmission, LIVENESS_LIMIT)?;
    assert!(execution.is_resubmission);
    assert_eq!(execution.update().header(), record.result.unwrap().unwrap().update().header());
    Ok(())
}

fn audit_nodes(simulation: &Simulation, node_count: usize) {
    for node in 0..node_count {
        let (disk, group) =
            (simulation.get_disk(node).copy_contents(), simulation.get_context(node).group);
        let report = audit_group(simulation.genesis(), group, Arc::new(disk), |_, _| {});
        assert!(report.unwrap().event_count > 0);
    }
}

#[test]
fn move_pauses_the_shard_briefly_and_passes_the_audit() -> TestResult {
    let mut simulation = start_with_added_group()?;
    let original = commit_orders(&mut simulation, 20)?[0];
    let started_at = simulation.now();
    commit_orders_across_move(&mut simulation)?;
    assert!(simulation.now() - started_at < SECOND / 10);
    assert_original_receipt(&mut simulation, original)?;
    simulation.wait_for_convergence()?;
    audit_nodes(&simulation, 8);
    assert_eq!(simulation.finish()?.get_count("shard moves"), 1);
    Ok(())
}

#[test]
fn move_and_old_receipts_need_only_three_operators() -> TestResult {
    let mut simulation = start_with_added_group()?;
    let original = commit_orders(&mut simulation, 5)?[0];
    simulation.inject_fault(Fault::LosePower(vec![2, 6]), LONG_DOWNTIME);
    commit_orders_across_move(&mut simulation)?;
    assert_original_receipt(&mut simulation, original)?;
    simulation.heal_faults();
    simulation.finish().map(drop)
}

#[test]
fn replica_without_its_source_node_starts_from_a_checkpoint() -> TestResult {
    let mut simulation = start_with_added_group()?;
    simulation.inject_fault(Fault::Kill(2), LONG_DOWNTIME);
    commit_orders_across_move(&mut simulation)?;
    commit_orders(&mut simulation, 100)?;
    assert!(
        simulation
            .run_until(10 * SECOND, |simulation| get_status(simulation, 6).execution.is_ready)?
    );
    simulation.inject_fault(Fault::Kill(7), LONG_DOWNTIME);
    commit_orders(&mut simulation, 5)?;
    simulation.heal_faults();
    simulation.finish().map(drop)
}

#[test]
fn wiped_replica_fetches_the_final_state_from_an_idle_restarted_source_group() -> TestResult {
    let mut simulation = start_with_added_group()?;
    commit_orders_across_move(&mut simulation)?;
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), SECOND);
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(Fault::DamageDisk(5, DiskDamage::Wipe), Duration::ZERO);
    simulation.run_for(LIVENESS_LIMIT)?;
    assert!(get_status(&simulation, 5).execution.is_ready);
    simulation.finish().map(drop)
}

#[test]
fn second_plan_for_the_same_group_is_rejected() -> TestResult {
    let mut simulation = start_with_added_group()?;
    commit_orders_across_move(&mut simulation)?;
    commit_orders_across_move(&mut simulation)?;
    assert_eq!(simulation.finish()?.get_count("shard moves"), 1);
    Ok(())
}

#[test]
fn shard_of_an_earlier_release_returns_from_its_dedicated_group() -> TestResult {
    let dedicated = AddedGroup { group: SHARD.to_dedicated_group(), shards: vec![SHARD] };
    let added_groups = [vec![dedicated], define_added_groups(&[&[0, 1]])].concat();
    let config = SimulationConfig { genesis_format_version: 4, added_groups, ..create_config() };
    let mut simulation = Simulation::start(config, None)?;
    let mut originals = commit_orders(&mut simulation, 1)?;
    simulation.start_dedicated_move(SHARD);
    simulation.wait_for_clients()?;
    originals.extend(commit_orders(&mut simulation, 1)?);
    simulation.start_rules_activation();
    simulation.wait_for_clients()?;
    // The first plan is rejected, because its shard has moved.
    simulation.start_shard_move();
    simulation.wait_for_clients()?;
    originals.extend(commit_orders(&mut simulation, 1)?);
    for (original, group) in originals.into_iter().zip([0, 10_000, 20_000]) {
        assert_eq!(simulation.wait_for_receipt(original, SECOND)?.update().header().group.0, group);
        assert_original_receipt(&mut simulation, original)?;
    }
    simulation.wait_for_convergence()?;
    audit_nodes(&simulation, 12);
    assert_eq!(simulation.finish()?.get_count("shard moves"), 3);
    Ok(())
}

#[test]
fn moves_with_seeded_faults_violate_nothing() {
    for seed in 0..40 {
        let statistics = Scenario::generate_shard_move(seed)
            .run(None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        assert_eq!(statistics.get_count("shard moves"), 1 + seed % 3);
    }
}

fn advance_source_clocks(simulation: &mut Simulation, step: Duration) {
    (0..4)
        .for_each(|node| simulation.inject_fault(Fault::AdvanceClock(node, step), Duration::ZERO));
}

/// Nodes 5 and 6 lack the final state, and node 7 alone cannot raise their clocks to its time.
#[test]
fn shard_time_does_not_follow_an_added_group_whose_clocks_are_behind() -> TestResult {
    let mut simulation = start_with_added_group()?;
    advance_source_clocks(&mut simulation, 2 * SECOND);
    let original = commit_orders(&mut simulation, 1)?[0];
    let source_time = simulation.wait_for_receipt(original, SECOND)?.update().header().time;
    for node in [5, 6] {
        let (stage, extra_delay) = (StageKind::Execution, SECOND);
        simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, SECOND);
    }
    simulation.start_shard_move();
    simulation.run_for(SECOND / 10)?;
    simulation.inject_fault(Fault::Kill(4), SECOND);
    let order = simulation.submit_order(0, OperatorSet::ALL);
    let execution = simulation.wait_for_receipt(order, LIVENESS_LIMIT)?;
    assert!(execution.update().header().time < source_time, "no block precedes the shard's time");
    assert!(execution.update().time() >= source_time);
    simulation.finish().map(drop)
}

/// The first request to the added group expires, because the client's clock samples predate
/// the move. Each step of the source group's clocks has expired an earlier request.
#[test]
fn backoff_from_the_source_group_does_not_delay_an_order_after_the_move() -> TestResult {
    for step_count in 12..20 {
        let mut config = create_config();
        config.network.min_delay = Duration::from_millis(15);
        let mut simulation = Simulation::start(config, None)?;
        advance_source_clocks(&mut simulation, 60 * SECOND);
        commit_orders(&mut simulation, 1)?;
        let stall = step_count * SECOND / 2;
        for node in 4..8 {
            let (stage, extra_delay) = (StageKind::Execution, stall);
            simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, stall);
        }
        simulation.start_shard_move();
        simulation.run_for(SECOND / 2)?;
        let order = simulation.submit_order(0, OperatorSet::ALL);
        let has_moved = |simulation: &Simulation| get_status(simulation, 4).execution.is_ready;
        while !simulation.run_until(SECOND / 2, has_moved)? {
            advance_source_clocks(&mut simulation, 5 * SECOND);
        }
        simulation.wait_for_receipt(order, SECOND)?;
        simulation.finish()?;
    }
    Ok(())
}

/// A power loss takes back a step of each group's clocks, so the denial of an event that was signed
/// after the step waits until the clocks reach its expiry again. The moved shard's clock is far ahead,
/// and its denial comes first.
#[test]
fn denials_in_two_groups_end_when_their_own_clocks_pass_the_expiry() -> TestResult {
    // A client that seals would wait for its subkeys, and sign only after the power loss.
    let mut simulation =
        Simulation::start(SimulationConfig { is_sealed: false, ..create_config() }, None)?;
    commit_orders_across_move(&mut simulation)?;
    let advance_clocks = |simulation: &mut Simulation, nodes: std::ops::Range<NodeIndex>, step| {
        nodes.for_each(|node| {
            simulation.inject_fault(Fault::AdvanceClock(node, step), Duration::ZERO)
        });
    };
    advance_clocks(&mut simulation, 4..8, 100 * SECOND);
    commit_orders(&mut simulation, 1)?;
    simulation.set_message_filter(|_, _, _| false);
    advance_clocks(&mut simulation, 0..4, 45 * SECOND);
    advance_clocks(&mut simulation, 4..8, 25 * SECOND);
    let client = simulation.add_client_with_key(AccountId(0), derive_test_key("api", 0));
    simulation.run_for(SECOND)?;
    let submissions = [SHARD, ShardId(1)].map(|shard| {
        let pair = PairId(shard.0.into());
        let event = Event::new(simulation.reserve_number(0), Action::CancelAll { pair });
        simulation.submit_unauthorized_event(client, shard, event)
    });
    // The requests are signed, and reach no node.
    simulation.set_client_delays(client, Some([SECOND; 4]));
    simulation.run_for(SECOND / 10)?;
    simulation.inject_fault(Fault::LosePower((0..8).collect()), SECOND / 10);
    simulation.set_client_delays(client, None);
    simulation.heal_faults();
    let healed_at = simulation.now();
    simulation.wait_for_clients()?;
    let [moved_wait, source_wait] = submissions
        .map(|submission| simulation.get_record(submission).completed_at.unwrap() - healed_at);
    assert!((20 * SECOND..35 * SECOND).contains(&moved_wait), "{moved_wait:?}");
    assert!((40 * SECOND..55 * SECOND).contains(&source_wait), "{source_wait:?}");
    simulation.finish().map(drop)
}

/// The simulator once took node 4 for a twin of node 0, and so never connected an odd client to node 0.
#[test]
fn every_client_reaches_operator_0_in_both_groups() -> TestResult {
    let mut simulation = start_with_added_group()?;
    simulation.inject_fault(Fault::LosePower(vec![3, 7]), LONG_DOWNTIME);
    let in_source = simulation.submit_order(1, OperatorSet::ALL);
    simulation.wait_for_receipt(in_source, SECOND / 20)?;
    commit_orders_across_move(&mut simulation)?;
    let in_destination = simulation.submit_order(1, OperatorSet::ALL);
    simulation.wait_for_receipt(in_destination, SECOND / 20)?;
    simulation.heal_faults();
    simulation.finish().map(drop)
}

/// The state root omits the keys, the used numbers, the waiting requests and the controls.
#[test]
fn mirror_ends_in_the_same_snapshot_as_its_source_and_the_move_transfers_no_state() -> TestResult {
    let config =
        SimulationConfig { added_groups: define_added_groups(&[&[0, 1]]), ..create_config() };
    let mut simulation = Simulation::start(config, None)?;
    for _ in 0..200 {
        simulation.start_venue_operation();
        simulation.start_random_operation();
        simulation.run_for(SECOND / 100)?;
    }
    simulation.wait_for_clients()?;
    let count_requests = |simulation: &Simulation| simulation.get_count("snapshot requests");
    let count_before_move = count_requests(&simulation);
    commit_orders_across_move(&mut simulation)?;
    assert_eq!(count_requests(&simulation), count_before_move);
    // This replica copies the frozen engines.
    simulation.inject_fault(Fault::DamageDisk(5, DiskDamage::Wipe), Duration::ZERO);
    simulation.run_for(LIVENESS_LIMIT)?;
    assert!(count_requests(&simulation) > count_before_move);
    let [mirrored, copied] = [4, 5].map(|node| {
        let states = FinalState::read_all(&simulation.get_disk(node).copy_contents(), ADDED_GROUP);
        Vec::from_iter(states.unwrap().into_iter().map(|state| state.snapshot))
    });
    assert!(mirrored.len() == 2 && mirrored == copied);
    simulation.finish().map(drop)
}

/// With slow jobs, one shard has executed a block while the header still waits for the other.
#[test]
fn outcome_from_before_the_move_is_found_while_its_shard_is_ahead_of_the_header() -> TestResult {
    let config =
        SimulationConfig { added_groups: define_added_groups(&[&[0, 1]]), ..create_config() };
    let mut simulation = Simulation::start(config, None)?;
    let originals = commit_orders(&mut simulation, 30)?;
    commit_orders_across_move(&mut simulation)?;
    for node in 4..8 {
        let (stage, extra_delay) = (StageKind::Jobs, SECOND / 100);
        simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, 10 * SECOND);
    }
    // A new client has no recent outcomes.
    let client = simulation.add_client_with_key(AccountId(0), derive_test_key("account", 0));
    let mut resubmissions = Vec::new();
    for original in originals {
        let record = simulation.get_record(original).clone();
        resubmissions.push(simulation.submit_event(client, SHARD, record.event, record.options));
        for shard in [0, 1, 0, 1] {
            let action = Action::CancelAll { pair: PairId(shard.into()) };
            simulation.submit_action(1, ShardId(shard), action, Default::default());
            simulation.run_for(SECOND / 100)?;
        }
    }
    for resubmission in resubmissions {
        let execution = simulation.wait_for_receipt(resubmission, 10 * SECOND)?;
        assert_eq!(execution.update().header().group, GroupId(0));
    }
    simulation.finish().map(drop)
}

/// The announcements leave more copies in the waiting group than a replica fetches ahead of execution.
#[test]
fn waiting_group_with_many_copies_votes_again_after_a_power_loss() -> TestResult {
    let (replica, checkpoint_interval) = (Default::default(), 1 << 30);
    let config =
        SimulationConfig { is_sealed: false, replica, checkpoint_interval, ..create_config() };
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    for index in 0..1000 {
        if index % 100 == 0 {
            simulation.announce_shard_move();
            simulation.run_for(SECOND / 10)?;
        }
        simulation.run_for(SECOND / 200)?;
        let request = crate::split_load::sign_full_request(&mut simulation, 0);
        for node in 4..8 {
            let message =
                ClientMessage::SubmitCopy { group: ADDED_GROUP, request: request.clone() };
            simulation.send_client_message(0, node, &message);
        }
    }
    simulation.run_for(SECOND)?;
    simulation.inject_fault(Fault::LosePower((4..8).collect()), SECOND / 10);
    simulation.run_for(SECOND + LIVENESS_LIMIT)?;
    assert!((4..8).all(|node| get_status(&simulation, node).ordering.is_voting));
    commit_orders_across_move(&mut simulation)?;
    let has_executed_copies = |simulation: &Simulation| {
        get_status(simulation, 4).execution.executed_event_count > 200_000
    };
    assert!(simulation.run_until(LIVENESS_LIMIT, has_executed_copies)?);
    Ok(())
}

#[test]
fn sealed_order_of_a_shard_that_stayed_waits_for_no_request_of_the_added_group() -> TestResult {
    let mut simulation = start_with_added_group()?;
    let submit_action = |simulation: &mut Simulation, shard: u16| {
        let action = Action::CancelAll { pair: PairId(shard.into()) };
        simulation.submit_action(0, ShardId(shard), action, Default::default())
    };
    let first = submit_action(&mut simulation, 1);
    simulation.wait_for_receipt(first, SECOND)?;
    for step in 0..100 {
        if step == 10 {
            simulation.start_shard_move();
        }
        simulation.run_for(SECOND / 1000)?;
        submit_action(&mut simulation, 0);
    }
    simulation.run_for(SECOND / 5000)?;
    assert!(get_status(&simulation, 4).execution.is_ready);
    let order = submit_action(&mut simulation, 1);
    simulation.wait_for_receipt(order, SECOND / 10)?;
    simulation.finish().map(drop)
}
