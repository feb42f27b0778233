//! Partitions and partial delivery.

use crate::*;
use qcx_client::{SubmissionFailure, SubmitOptions};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::{PairId, ShardId};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage;

#[test]
fn long_even_partition_commits_nothing_and_heals_within_two_seconds() -> TestResult {
    for failure in [LinkFailure::Drop, LinkFailure::Disconnect, LinkFailure::Buffer] {
        let mut simulation = start_simulation(1)?;
        simulation.run_for(SECOND)?;
        let get_heights = |simulation: &Simulation| {
            [0, 1, 2, 3].map(|node| get_status(simulation, node).ordering.committed_height)
        };
        let heights = get_heights(&simulation);
        simulation.inject_fault(
            Fault::Partition(list_links_between(&[0, 1], &[2, 3]), failure),
            60 * SECOND,
        );
        let mut submissions = Vec::new();
        for recipients in [[0, 1], [2, 3], [1, 2]] {
            submissions.push(simulation.submit_order(1, select_operators(&recipients)));
            simulation.run_for(20 * SECOND)?;
        }
        assert_eq!(get_heights(&simulation), heights);
        assert!(
            submissions
                .iter()
                .all(|&submission| simulation.get_record(submission).result.is_none())
        );

        let deadline = simulation.now() + LIVENESS_LIMIT;
        simulation.check_liveness()?;
        for submission in submissions {
            simulation.wait_for_receipt(submission, deadline - simulation.now())?;
        }
        simulation.finish()?;
    }
    Ok(())
}

/// The oldest requests expire during the partition. Each later one waits in the shard for its
/// predecessor's retry, and would expire before that executes.
#[test]
fn chain_of_orders_drains_within_two_seconds_of_the_heal() -> TestResult {
    for (seed, partition_ms) in [(0, 3200), (1, 3500), (2, 4500), (3, 7000)] {
        let network = NetworkConditions::with_delay(Duration::from_millis(15));
        let mut simulation =
            Simulation::start(SimulationConfig { network, ..SimulationConfig::new(seed) }, None)?;
        let (links, duration) =
            (list_links_between(&[0, 1], &[2, 3]), Duration::from_millis(partition_ms));
        simulation.inject_fault(Fault::Partition(links, LinkFailure::Buffer), duration);
        let (healed_at, mut submissions) = (simulation.now() + duration, Vec::new());
        while simulation.now() < healed_at {
            let action = Action::CancelAll { pair: PairId(0) };
            submissions.push(simulation.submit_action(0, ShardId(0), action, Default::default()));
            simulation.run_for(Duration::from_millis(20))?;
        }
        for submission in submissions {
            simulation
                .wait_for_receipt(submission, healed_at + LIVENESS_LIMIT - simulation.now())?;
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn request_whose_deadline_passes_during_a_stall_expires() -> TestResult {
    let mut simulation = start_simulation(1)?;
    let links = list_links_between(&[0, 1], &[2, 3]);
    simulation.inject_fault(Fault::Partition(links, LinkFailure::Buffer), 3 * SECOND);
    let now = simulation.estimate_shard_time(1, ShardId(0));
    let [expiring, waiting] = [Some(now + SECOND), None].map(|deadline| {
        let options = SubmitOptions { deadline, ..SubmitOptions::default() };
        simulation.submit_action(1, ShardId(0), Action::CancelAll { pair: PairId(0) }, options)
    });
    simulation.wait_for_receipt(waiting, 3 * SECOND + LIVENESS_LIMIT)?;
    simulation.wait_for_clients()?;
    let result = &simulation.get_record(expiring).result;
    assert!(matches!(result, Some(Err(SubmissionFailure::Expired { .. }))), "{result:?}");
    simulation.finish().map(drop)
}

#[test]
fn order_sent_to_one_replica_commits_while_another_is_down() -> TestResult {
    for recipient in 0..4 {
        let mut simulation = start_simulation(recipient as u64)?;
        for _ in 0..2 {
            let submission = simulation.submit_order(0, select_operators(&[recipient]));
            simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
            simulation.inject_fault(Fault::Kill((recipient + 1) % 4), 100 * SECOND);
        }
        assert!(simulation.finish()?.get_count("relayed requests") >= 2);
    }
    Ok(())
}

#[test]
fn isolated_replica_catches_up_and_carries_the_quorum() -> TestResult {
    let mut simulation = start_simulation(2)?;
    simulation.set_message_filter(|sender, recipient, _| sender != 3 && recipient != 3);
    commit_orders(&mut simulation, 100)?;
    simulation.heal_faults();
    simulation.inject_fault(Fault::Kill(0), 100 * SECOND);
    simulation.check_liveness()?;
    simulation.finish().map(drop)
}

#[test]
fn backlog_beyond_the_segment_limit_commits_within_two_seconds() -> TestResult {
    let mut simulation =
        Simulation::start(SimulationConfig { client_count: 8, ..SimulationConfig::new(3) }, None)?;
    simulation.set_message_filter(|sender, recipient, _| sender / 2 == recipient / 2);
    for index in 0..qcx_sequencer::MAX_UNCOMMITTED_SEGMENTS + 500 {
        simulation.submit_order(index % 8, select_operators(&[0, 1 + index % 3]));
        simulation.run_for(Duration::from_micros(600))?;
    }
    simulation.heal_faults();
    simulation.check_liveness()?;
    simulation.finish().map(drop)
}

/// No later request raises the watermarks, so the logs alone would date the first block in the stall.
#[test]
fn only_request_of_a_stall_expires() -> TestResult {
    for seed in 0..24 {
        let mut simulation = start_simulation(seed)?;
        commit_orders(&mut simulation, 5 + seed as usize % 4)?;
        let (nodes, links) = ([0, 1], list_links_between(&[0, 1], &[2, 3]));
        let faults: Vec<_> = match seed % 3 {
            0 => nodes.map(|node| Fault::Pause { node, is_clock_frozen: false }).into(),
            1 => nodes.map(Fault::Kill).into(),
            _ => vec![Fault::Partition(links, LinkFailure::Buffer)],
        };
        faults.into_iter().for_each(|fault| simulation.inject_fault(fault, SECOND));
        let deadline = Some(simulation.estimate_shard_time(1, ShardId(0)) + SECOND / 3);
        let options = SubmitOptions { deadline, ..SubmitOptions::default() };
        let expiring =
            simulation.submit_action(1, ShardId(0), Action::CancelAll { pair: PairId(0) }, options);
        simulation.run_for(SECOND)?;
        simulation.wait_for_clients()?;
        let result = &simulation.get_record(expiring).result;
        assert!(matches!(result, Some(Err(SubmissionFailure::Expired { .. }))), "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

fn commit_order(simulation: &mut Simulation) -> Result<qcx_protocol::Sequence, Violation> {
    let submission = simulation.submit_order(0, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, LIVENESS_LIMIT).map(|receipt| receipt.sequence())
}

/// The stall starts while the proposal is in transit.
#[test]
fn block_that_was_proposed_before_a_stall_executes_no_expired_request() -> TestResult {
    for seed in 0..24 {
        let mut simulation = start_simulation(seed)?;
        commit_orders(&mut simulation, 5 + seed as usize % 4)?;
        let first_sequence = commit_order(&mut simulation)?;
        simulation.run_for(SECOND / 10)?;
        let leader = std::sync::Arc::new(std::sync::OnceLock::new());
        let observed_leader = leader.clone();
        simulation.set_message_filter(move |sender, _, message| {
            if let PeerMessage::Ordering(
                OrderingMessage::Proposal(_) | OrderingMessage::CompactProposal(_),
            ) = message
            {
                observed_leader.get_or_init(|| sender);
            }
            true
        });
        let deadline = Some(simulation.estimate_shard_time(1, ShardId(0)) + SECOND / 3);
        let options = SubmitOptions { deadline, ..SubmitOptions::default() };
        let expiring =
            simulation.submit_action(1, ShardId(0), Action::CancelAll { pair: PairId(0) }, options);
        while leader.get().is_none() {
            simulation.run_for(Duration::from_micros(5))?;
        }
        for node in (0..4).filter(|node| seed % 2 == 0 || leader.get() != Some(node)) {
            simulation.inject_fault(Fault::Pause { node, is_clock_frozen: false }, 2 * SECOND);
        }
        simulation.run_for(2 * SECOND)?;
        assert_eq!(commit_order(&mut simulation)?, first_sequence + 1, "seed {seed}");
        simulation.wait_for_clients()?;
        assert!(matches!(simulation.get_record(expiring).result, Some(Err(_))), "seed {seed}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn backlog_of_several_blocks_expires() -> TestResult {
    let entry_count = count_entries_after_expired_backlog(usize::MAX, LinkFailure::Buffer)?;
    assert!(entry_count > 3 * 17_000, "the blocks had only {entry_count} entries");
    Ok(())
}

#[test]
fn logs_abandon_a_backlog_that_expired_in_a_partition() -> TestResult {
    let min_count = qcx_replica::ordering::OrderingConfig::default().min_expired_backlog_count;
    let entry_count = count_entries_after_expired_backlog(min_count, LinkFailure::Disconnect)?;
    // Each new incarnation starts with one segment of the entries that had not expired yet.
    assert!(entry_count <= 4 * min_count, "the blocks had {entry_count} entries");
    Ok(())
}

/// Every expired request makes a partitioned log abandon its segments.
#[test]
fn random_scenarios_stay_fair_and_live_with_abandoned_segments() -> TestResult {
    for seed in 0..4 {
        let mut scenario = Scenario::generate(seed);
        scenario.config.replica.ordering.min_expired_backlog_count = 1;
        scenario.run(None)?;
    }
    Ok(())
}

/// Requires that no request of the backlog executes. Returns the entries of the blocks that are
/// proposed after the backlog has arrived.
fn count_entries_after_expired_backlog(
    min_expired_backlog_count: usize,
    failure: LinkFailure,
) -> Result<usize, Violation> {
    let mut config = SimulationConfig { checkpoint_interval: 1 << 30, ..SimulationConfig::new(0) };
    config.replica.history = Default::default();
    config.replica.ordering.min_expired_backlog_count = min_expired_backlog_count;
    config.replica.ordering.min_compact_entry_count = usize::MAX;
    let mut simulation = Simulation::start(config, None)?;
    let first_sequence = commit_order(&mut simulation)?;
    let links = list_links_between(&[0, 1], &[2, 3]);
    simulation.inject_fault(Fault::Partition(links, failure), 12 * SECOND);
    for _ in 0..17_000 {
        let (number, action) =
            (simulation.reserve_number(1), Action::CancelAll { pair: PairId(0) });
        let message =
            ClientMessage::Submit(simulation.sign_request(1, Event::new(number, action), None));
        (0..4).for_each(|node| simulation.send_client_message(1, node, &message));
        simulation.run_for(SECOND / 100_000)?;
    }
    simulation.run_for(SECOND)?;
    assert_eq!(get_status(&simulation, 0).ordering.pending_request_count, 17_000);
    let entry_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let observed_count = entry_count.clone();
    simulation.set_message_filter(move |sender, recipient, message| {
        if let PeerMessage::Ordering(OrderingMessage::Proposal(proposal)) = message
            && recipient == sender ^ 1
        {
            observed_count.update(|count| count + proposal.block.count_entries());
        }
        true
    });
    simulation.run_for(11 * SECOND)?;
    assert_eq!(commit_order(&mut simulation)?, first_sequence + 1);
    Ok(entry_count.get())
}

/// The stall starts while votes are in transit. Another replica may have committed their block, so
/// no replica can abandon it; see journal/bugs/k2-executes-after-timeout.md.
#[test]
fn block_with_votes_in_transit_commits_after_an_unknown_outcome() -> TestResult {
    let results: Vec<_> = (0..16).map(stall_with_votes_in_transit).collect::<Result<_, _>>()?;
    assert!(results.contains(&true), "no block with votes in transit sequenced the request");
    Ok(())
}

/// Requires that the sender is told "unknown", and that its repetition gets the only outcome.
/// Returns whether the request executed after its deadline.
fn stall_with_votes_in_transit(seed: u64) -> Result<bool, Violation> {
    let mut simulation = start_simulation(seed)?;
    let first_sequence = commit_order(&mut simulation)?;
    simulation.run_for(SECOND / 10)?;
    let vote_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let observed_count = vote_count.clone();
    simulation.set_message_filter(move |_, _, message| {
        let is_vote = matches!(message, PeerMessage::Ordering(OrderingMessage::Vote(_)));
        observed_count.update(|count| count + usize::from(is_vote));
        true
    });
    let deadline = Some(simulation.estimate_shard_time(1, ShardId(0)) + SECOND / 3);
    let options = SubmitOptions { deadline, ..SubmitOptions::default() };
    let late =
        simulation.submit_action(1, ShardId(0), Action::CancelAll { pair: PairId(0) }, options);
    // Three replicas have each sent their vote to three peers.
    assert!(simulation.run_until(SECOND, |_| vote_count.get() >= 9)?);
    for node in 0..4 {
        simulation.inject_fault(Fault::Pause { node, is_clock_frozen: false }, 10 * SECOND);
    }
    simulation.run_for(10 * SECOND)?;
    let SubmissionRecord { event, result, .. } = simulation.get_record(late).clone();
    assert!(matches!(result, Some(Err(SubmissionFailure::Unknown { .. }))), "{result:?}");
    let has_executed = commit_order(&mut simulation)? == first_sequence + 2;

    let repetition = simulation.submit_event(1, ShardId(0), event, SubmitOptions::default());
    let execution = simulation.wait_for_receipt(repetition, LIVENESS_LIMIT)?;
    let expected_sequence = first_sequence + if has_executed { 1 } else { 2 };
    assert_eq!(execution.sequence(), expected_sequence, "seed {seed}");
    simulation.finish().map(|_| has_executed)
}

/// The links are too slow for logs that name every expired copy of each waiting order.
#[test]
fn orders_drain_within_two_seconds_of_a_long_partition() {
    for is_sealed in [false, true] {
        let drain_time = measure_drain_time(300_000, is_sealed);
        assert!(drain_time <= LIVENESS_LIMIT, "the orders took {drain_time:?} after the heal");
    }
}

/// A link with a third of that bandwidth cannot carry the queue's unexpired requests in 2 s.
#[test]
fn queue_that_exceeds_the_links_drains_in_proportion_to_their_bandwidth() {
    let drain_time = measure_drain_time(100_000, false);
    assert!(drain_time > LIVENESS_LIMIT, "the queue no longer exceeds the links: {drain_time:?}");
    assert!(drain_time <= 5 * LIVENESS_LIMIT, "the orders took {drain_time:?} after the heal");
}

#[test]
#[ignore = "any change of message sizes can hide this known issue"]
#[should_panic(expected = "views timed out behind the queue")]
fn known_issue_views_time_out_behind_a_standing_queue() {
    let drain_time = measure_drain_time(100_000, false);
    assert!(drain_time <= 3 * LIVENESS_LIMIT, "views timed out behind the queue: {drain_time:?}");
}

/// Returns the time from the end of a long partition until all 2,000 queued orders have receipts.
fn measure_drain_time(bytes_per_second: u32, is_sealed: bool) -> Duration {
    let network = NetworkConditions {
        bytes_per_second: Some(bytes_per_second),
        ..NetworkConditions::with_delay(Duration::from_millis(1))
    };
    let config = SimulationConfig { network, is_sealed, ..SimulationConfig::new(0) };
    let mut simulation = Simulation::start(config, None).unwrap();
    let (links, duration) = (list_links_between(&[0, 1], &[2, 3]), 75 * SECOND);
    simulation.inject_fault(Fault::Partition(links, LinkFailure::Disconnect), duration);
    let healed_at = simulation.now() + duration;
    let mut submissions = Vec::new();
    for index in 0..2000 {
        submissions.push(simulation.submit_order(index % 2, OperatorSet::ALL));
        simulation.run_for(duration / 2000).unwrap();
    }
    simulation.wait_for_clients().unwrap();
    let drain_time = simulation.now() - healed_at;
    for submission in submissions {
        simulation.wait_for_receipt(submission, Duration::ZERO).unwrap();
    }
    simulation.finish().unwrap();
    drain_time
}
