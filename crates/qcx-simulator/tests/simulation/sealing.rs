//! Sealed orders whose blocks commit, but cannot be opened before a fault.

use crate::operations::{audit_all_nodes, wait_for_epoch};
use crate::*;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::message::ClientMessage;
use qcx_protocol::testing::{append_test_change, append_test_change_with};
use qcx_protocol::{CommitteeChain, SignedRequest};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage;
use std::cell::Cell;
use std::rc::Rc;

const PERMANENT: Duration = Duration::from_secs(1_000_000);

fn start_sealed_simulation(seed: u64) -> Result<Simulation, Violation> {
    let config = SimulationConfig { is_sealed: true, ..SimulationConfig::new(seed) };
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 1)?;
    simulation.wait_for_convergence()?;
    Ok(simulation)
}

fn is_shares(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Ordering(OrderingMessage::Shares(..)))
}

fn send_request(simulation: &mut Simulation, request: SignedRequest) {
    let message = ClientMessage::Submit(request);
    (0..4).for_each(|node| simulation.send_client_message(0, node, &message));
}

/// Drops all shares from now on, and returns an order that is committed and has no receipt.
fn commit_without_opening(simulation: &mut Simulation) -> Result<Submission, Violation> {
    let share_count = Rc::new(Cell::new(0));
    let counter = share_count.clone();
    simulation.set_message_filter(move |_, _, message| {
        counter.update(|count| count + u32::from(is_shares(message)));
        !is_shares(message)
    });
    let submission = simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(SECOND / 10)?;
    assert!(share_count.get() >= 12 && simulation.get_record(submission).result.is_none());
    Ok(submission)
}

/// Requires that the first request of `submission` has executed, and no repetition of it.
fn wait_for_original_receipt(simulation: &mut Simulation, submission: Submission) -> TestResult {
    assert!(!simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?.is_resubmission);
    simulation.wait_for_clients()
}

#[test]
fn three_replicas_open_a_committed_block_after_all_have_lost_power() -> TestResult {
    for dead_node in 0..4 {
        let mut simulation = start_sealed_simulation(dead_node as u64)?;
        let submission = commit_without_opening(&mut simulation)?;
        simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
        simulation.heal_faults();
        simulation.inject_fault(Fault::Kill(dead_node), PERMANENT);
        wait_for_original_receipt(&mut simulation, submission)?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn successor_opens_a_block_of_the_previous_epoch_while_another_operator_is_dead() -> TestResult {
    for (seat, dead_node) in [(0, 1), (1, 3), (2, 0), (3, 2)] {
        let mut simulation = start_sealed_simulation(seat as u64)?;
        let submission = commit_without_opening(&mut simulation)?;
        let mut chain = CommitteeChain::from_genesis(simulation.genesis());
        append_test_change(&mut chain, OperatorId::ALL[seat]);
        (0..4).for_each(|node| simulation.submit_committee_changes(node, &chain));
        simulation.restart_with_new_key(&chain, Duration::ZERO);
        simulation.erase_sealing_seeds(seat);
        simulation.heal_faults();
        simulation.inject_fault(Fault::Kill(dead_node), PERMANENT);
        wait_for_original_receipt(&mut simulation, submission)?;
        assert_reached(&simulation, RarePath::PairKeyHandedOver);
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn committed_block_opens_after_all_operators_have_rotated_their_keys_at_once() -> TestResult {
    let mut simulation = start_sealed_simulation(1)?;
    let submission = commit_without_opening(&mut simulation)?;
    let mut chain = CommitteeChain::from_genesis(simulation.genesis());
    for seat in OperatorId::ALL {
        append_test_change(&mut chain, seat);
        simulation.restart_with_new_key(&chain, SECOND);
    }
    (0..4).for_each(|node| simulation.submit_committee_changes(node, &chain));
    simulation.heal_faults();
    wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
    assert!(!simulation.wait_for_receipt(submission, 10 * SECOND)?.is_resubmission);
    simulation.finish().map(drop)
}

#[test]
fn block_opens_requests_of_its_own_and_of_the_preceding_epoch() -> TestResult {
    let mut simulation = start_sealed_simulation(1)?;
    let mut chain = CommitteeChain::from_genesis(simulation.genesis());
    for seat in [1, 2] {
        append_test_change(&mut chain, OperatorId::ALL[seat]);
        simulation.submit_committee_changes(0, &chain);
        simulation.restart_with_new_key(&chain, Duration::ZERO);
        wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
    }
    simulation.run_for(SECOND)?;
    for (epoch, expected) in [(0, 0), (1, 1), (2, 1)] {
        let previous_count = get_status(&simulation, 2).execution.executed_event_count;
        let request = simulation.seal_order(0, epoch, None);
        send_request(&mut simulation, request);
        simulation.run_for(SECOND)?;
        let count = get_status(&simulation, 2).execution.executed_event_count;
        assert_eq!(count - previous_count, expected, "epoch {epoch}");
    }
    simulation.finish().map(drop)
}

#[test]
fn venue_begins_to_seal_with_the_fourth_key_rotation() -> TestResult {
    let config = SimulationConfig { is_sealed: false, ..SimulationConfig::new(1) };
    let mut simulation = Simulation::start(config, None)?;
    let mut chain = CommitteeChain::from_genesis(simulation.genesis());
    for seat in OperatorId::ALL {
        append_test_change_with(&mut chain, seat, true);
        simulation.submit_committee_changes((seat.index() + 1) % 4, &chain);
        simulation.restart_with_new_key(&chain, Duration::ZERO);
        commit_orders(&mut simulation, 3)?;
        wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
    }
    simulation.run_for(SECOND)?;
    let submission = commit_without_opening(&mut simulation)?;
    simulation.heal_faults();
    wait_for_original_receipt(&mut simulation, submission)?;
    audit_all_nodes(&mut simulation)?;
    simulation.finish().map(drop)
}

/// Only its peers can tell that a tag for the lagging replica is wrong.
#[test]
fn replica_catches_up_on_void_requests_from_the_history_of_one_peer() -> TestResult {
    let config = SimulationConfig {
        is_sealed: true,
        checkpoint_interval: 1_000_000,
        ..SimulationConfig::new(1)
    };
    let mut simulation = Simulation::start(config, None)?;
    simulation.inject_fault(Fault::Kill(3), PERMANENT);
    let defects = [SealDefect::WrongTag, SealDefect::FalseSubkey, SealDefect::WrongKeyCheck];
    for create_defect in defects.into_iter().cycle().take(60) {
        let request = simulation.seal_order(0, 0, Some(create_defect(OperatorId::ALL[3])));
        send_request(&mut simulation, request);
        commit_orders(&mut simulation, 1)?;
    }
    simulation.run_for(SECOND)?;
    let height = get_status(&simulation, 0).execution.certified_height;
    simulation.heal_faults();
    simulation.set_message_filter(|sender, _, message| {
        sender == 0 || !matches!(message, PeerMessage::Ordering(OrderingMessage::Chain { .. }))
    });
    let has_caught_up = |simulation: &Simulation| {
        simulation.get_status(3).is_some_and(|status| status.execution.certified_height >= height)
    };
    assert!(simulation.run_until(LIVENESS_LIMIT, has_caught_up)?);
    assert_reached(&simulation, RarePath::BlockOpenedWithHeader);
    simulation.heal_faults();
    audit_all_nodes(&mut simulation)?;
    assert_eq!(simulation.finish()?.get_count("void requests"), 60);
    Ok(())
}

/// Node 0 opens the block with the shares of nodes 1 and 3. Nodes 1 and 2 get only each other's.
#[test]
fn replica_that_has_delivered_an_invalid_plaintext_still_serves_its_shares() -> TestResult {
    let mut simulation = start_sealed_simulation(1)?;
    let height = get_status(&simulation, 0).execution.executed_height;
    simulation.set_message_filter(|sender, recipient, message| {
        let is_verdict = matches!(
            message,
            PeerMessage::Ordering(OrderingMessage::RequestKeys(_) | OrderingMessage::Chain { .. })
        );
        !is_verdict
            && (!is_shares(message)
                || recipient == 0
                || [sender, recipient] == [1, 2]
                || [sender, recipient] == [2, 1])
    });
    let request = simulation.seal_order(0, 0, Some(SealDefect::FalseSubkey(OperatorId::ALL[3])));
    send_request(&mut simulation, request);
    simulation.run_for(SECOND / 2)?;
    let heights = [0, 1, 2].map(|node| get_status(&simulation, node).execution.executed_height);
    assert!(heights[0] > height && heights[0] > heights[1].max(heights[2]), "{heights:?}");
    simulation.heal_faults();
    simulation.inject_fault(Fault::Kill(3), PERMANENT);
    simulation.check_liveness()?;
    assert_eq!(simulation.finish()?.get_count("void requests"), 1);
    Ok(())
}

#[test]
fn sealing_adds_no_message_delay() -> TestResult {
    const DELAY: Duration = Duration::from_millis(20);
    let measure_latency = |is_sealed| -> Result<Duration, Violation> {
        let network = NetworkConditions {
            max_jitter: Duration::ZERO,
            ..NetworkConditions::with_delay(DELAY)
        };
        let config = SimulationConfig { is_sealed, network, ..SimulationConfig::new(1) };
        let mut simulation = Simulation::start(config, None)?;
        commit_orders(&mut simulation, 4)?;
        let start = simulation.now();
        commit_orders(&mut simulation, 20)?;
        Ok((simulation.now() - start) / 20)
    };
    let (sealed, unsealed) = (measure_latency(true)?, measure_latency(false)?);
    assert!(sealed < unsealed + DELAY / 4, "{sealed:?} sealed, {unsealed:?} unsealed");
    Ok(())
}

/// Each burst waits 250 ms for a predecessor that never arrives, while the venue is nearly idle.
#[test]
fn requests_that_wait_for_a_predecessor_get_no_other_account_refused() -> TestResult {
    let mut simulation = start_sealed_simulation(0)?;
    // The nodes refuse requests while they start.
    let initial_count = simulation.get_client_statistics(1).refusal_count;
    for index in 0..20 {
        for _ in 0..12 {
            let unsealed = crate::split_load::sign_full_request(&mut simulation, 0);
            let request = simulation.seal_request(&unsealed, 0, None, Some((&unsealed).into()));
            send_request(&mut simulation, request);
        }
        for _ in 0..25 {
            (0..10).for_each(|_| _ = simulation.submit_order(1, OperatorSet::ALL));
            simulation.run_for(SECOND / 100)?;
        }
        assert_eq!(
            simulation.get_client_statistics(1).refusal_count,
            initial_count,
            "burst {index}"
        );
    }
    assert!(simulation.get_path_count(RarePath::RequestWaitsForPredecessor) > 0);
    Ok(())
}
