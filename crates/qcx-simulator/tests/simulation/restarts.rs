//! Restarts, power loss and lost disks.

use crate::*;
use qcx_protocol::ShardId;
use qcx_replica::PeerMessage;
use qcx_replica::audit::audit_group;
use qcx_replica::ordering::OrderingMessage;
use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

/// Restarts the node with an empty disk, and withholds the first blocks from it.
pub fn restore_from_checkpoint(simulation: &mut Simulation, node: NodeIndex) {
    simulation.inject_fault(Fault::DamageDisk(node, DiskDamage::Wipe), Duration::ZERO);
    simulation.heal_faults();
    simulation.set_message_filter(|_, _, message| {
        !matches!(message, PeerMessage::Ordering(OrderingMessage::Chain { first_height: 1, .. }))
    });
}

#[test]
fn all_replicas_restart_after_consecutive_timeouts() -> TestResult {
    for seed in 0..4 {
        let mut simulation = start_simulation(seed)?;
        simulation.set_message_filter(|_, _, message| {
            !matches!(message, PeerMessage::Ordering(OrderingMessage::Proposal(_)))
        });
        simulation.submit_order(1, OperatorSet::ALL);
        let has_timed_out = |simulation: &Simulation| {
            get_status(simulation, 0).ordering.view_timeout_count >= 4 + seed
        };
        assert!(simulation.run_until(10 * SECOND, has_timed_out)?);
        simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
        simulation.heal_faults();
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    Ok(())
}

/// The QC that committed the registration is only in memory when the receipt arrives.
#[test]
fn last_receipt_survives_power_loss_on_all_replicas() -> TestResult {
    for seed in 0..20 {
        let config = SimulationConfig {
            max_sync_delay: Duration::from_millis(30),
            ..SimulationConfig::new(seed)
        };
        let mut simulation = Simulation::start(config, None)?;
        simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
        simulation.set_message_filter(|_, _, message| {
            !matches!(message, PeerMessage::Ordering(OrderingMessage::Vote(_)))
        });
        simulation.run_for(SECOND)?;
        simulation.heal_faults();
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn history_is_committed_after_a_restart_without_any_peer() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    let expected_height = get_status(&simulation, 0).history.stored_height;
    simulation.set_message_filter(|_, _, _| false);
    simulation.inject_fault(Fault::LosePower(vec![0]), Duration::ZERO);
    simulation.run_for(SECOND)?;
    assert_eq!(get_status(&simulation, 0).ordering.committed_height, expected_height);
    assert_reached(&simulation, RarePath::HistoryTailCommitted);
    Ok(())
}

#[test]
fn old_ids_return_their_outcomes_after_each_replica_is_restored_from_a_snapshot() -> TestResult {
    let mut simulation = start_simulation(3)?;
    let submissions = commit_orders(&mut simulation, 100)?;
    for node in 0..4 {
        simulation.wait_for_convergence()?;
        restore_from_checkpoint(&mut simulation, node);
        simulation.wait_for_convergence()?;
        simulation.run_for(SECOND)?;
        assert!(get_status(&simulation, node).checkpoints.installed_count > 0);
        for &submission in submissions.iter().step_by(20) {
            let original = simulation.wait_for_receipt(submission, Duration::ZERO)?;
            let options = simulation.get_record(submission).options;
            let resubmission =
                simulation.submit_event(0, ShardId(0), original.event().clone(), options);
            let repeated = simulation.wait_for_receipt(resubmission, LIVENESS_LIMIT)?;
            assert_eq!(repeated.to_receipt().update, original.to_receipt().update);
        }
        let disk = Arc::new(simulation.get_disk(node).copy_contents());
        audit_group(simulation.genesis(), GROUP, disk, |_, _| {}).expect("history is backfilled");
    }
    simulation.finish().map(drop)
}

#[test]
fn replica_with_an_empty_disk_does_not_vote_until_all_peers_answer() -> TestResult {
    let mut simulation = start_simulation(4)?;
    // After their restart, no peer can show the replica a vote that it has forgotten.
    simulation.inject_fault(Fault::LosePower(vec![2, 3]), Duration::ZERO);
    simulation.inject_fault(Fault::Kill(0), 5 * SECOND);
    simulation.inject_fault(Fault::DamageDisk(1, DiskDamage::Wipe), Duration::ZERO);
    let submission = simulation.submit_order(1, OperatorSet::ALL);
    simulation.run_for(5 * SECOND)?;
    assert!(!get_status(&simulation, 1).ordering.is_voting);
    assert!(simulation.get_record(submission).result.is_none());
    simulation.check_liveness()?;
    simulation.finish().map(drop)
}

#[test]
fn rejoin_survives_a_power_loss_at_each_write() -> TestResult {
    for successful_count in 0.. {
        let config = SimulationConfig {
            checkpoint_interval: 500,
            ..SimulationConfig::new(successful_count)
        };
        let mut simulation = Simulation::start(config, None)?;
        commit_orders(&mut simulation, 10)?;
        simulation.run_for(SECOND)?;
        restore_from_checkpoint(&mut simulation, 0);
        simulation.inject_fault(Fault::FailSync { node: 0, successful_count }, Duration::ZERO);
        simulation.run_for(2 * SECOND)?;
        simulation.heal_faults();
        simulation.wait_for_convergence()?;
        simulation.inject_fault(Fault::Kill(1), 100 * SECOND);
        simulation.check_liveness()?;
        if simulation.finish()?.get_count("halts on I/O errors") == 0 {
            assert!(successful_count > 5, "a rejoin took only {successful_count} syncs");
            break;
        }
    }
    Ok(())
}

#[test]
fn replica_with_many_corrupt_files_recovers_and_carries_the_quorum() -> TestResult {
    for seed in 0..10 {
        let mut simulation = start_simulation(seed)?;
        commit_orders(&mut simulation, 30)?;
        simulation.wait_for_convergence()?;
        for _ in 0..4 << seed {
            simulation.inject_fault(Fault::DamageDisk(0, DiskDamage::CorruptByte), Duration::ZERO);
        }
        simulation.heal_faults();
        simulation.wait_for_convergence()?;
        simulation.inject_fault(Fault::Kill(1), 100 * SECOND);
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn late_detection_of_a_rollback_discards_the_queued_timeout() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    simulation.inject_fault(Fault::BackUpDisk(1), Duration::ZERO);
    // Only nodes 0 and 1 form the TC, so only node 0 sees node 1 time out in the next view.
    simulation.set_message_filter(|sender, recipient, message| {
        (sender >= 2 || recipient < 2)
            && !matches!(message, PeerMessage::Ordering(OrderingMessage::Proposal(_)))
    });
    simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(SECOND)?;

    simulation.set_message_filter(|sender, _, _| sender != 0);
    simulation.inject_fault(Fault::DamageDisk(1, DiskDamage::Rollback), SECOND / 10);
    simulation.run_for(SECOND / 10)?;
    simulation.inject_fault(
        Fault::SlowStage { node: 1, stage: StageKind::Log, extra_delay: SECOND },
        SECOND,
    );
    simulation.run_for(SECOND / 2)?;
    assert!(get_status(&simulation, 1).ordering.is_voting);

    simulation.set_message_filter(|_, _, message| {
        matches!(message, PeerMessage::Ordering(OrderingMessage::Heartbeat(_)))
    });
    simulation.run_for(SECOND)?;
    assert!(!get_status(&simulation, 1).ordering.is_voting);
    simulation.heal_faults();
    simulation.finish().map(drop)
}

/// Only odd views get a QC, and no order vote arrives. So node 0's old segments do not commit.
#[test]
fn restarted_log_continues_from_certified_segments_before_they_commit() -> TestResult {
    let mut simulation = start_simulation(9)?;
    simulation.run_for(SECOND)?;
    let proposed_incarnations = Rc::new(RefCell::new(BTreeSet::new()));
    let incarnations = proposed_incarnations.clone();
    simulation.set_message_filter(move |_, _, message| {
        let PeerMessage::Ordering(OrderingMessage::Proposal(proposal)) = message else {
            return !matches!(message, PeerMessage::Ordering(OrderingMessage::OrderVote { .. }));
        };
        let segments = proposal.block.extensions[0].iter();
        incarnations.borrow_mut().extend(segments.map(|segment| segment.incarnation()));
        proposal.block.view % 2 == 1
    });
    simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(SECOND / 2)?;
    let height = get_status(&simulation, 1).ordering.committed_height;
    simulation.inject_fault(Fault::Kill(0), Duration::ZERO);
    simulation.run_for(SECOND)?;
    assert_eq!(get_status(&simulation, 1).ordering.committed_height, height);
    assert_eq!(proposed_incarnations.borrow().len(), 2);
    simulation.heal_faults();
    simulation.finish().map(drop)
}

/// Only one proposal is delivered, so only order votes can commit it.
#[test]
fn order_vote_stops_counting_when_its_sender_may_have_forgotten_it() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    let (order_votes, first_view) = (Rc::new([const { OnceCell::new() }; 4]), OnceCell::new());
    let captured = order_votes.clone();
    simulation.set_message_filter(move |sender, _, message| match message {
        PeerMessage::Ordering(OrderingMessage::Proposal(proposal)) => {
            *first_view.get_or_init(|| proposal.block.view) == proposal.block.view
        }
        PeerMessage::Ordering(OrderingMessage::OrderVote { .. }) => {
            captured[sender].get_or_init(|| message.clone());
            sender == 3
        }
        _ => true,
    });
    simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(SECOND / 10)?;
    simulation.inject_fault(Fault::DamageDisk(3, DiskDamage::Wipe), Duration::ZERO);
    simulation.run_for(SECOND / 2)?;
    let height = get_status(&simulation, 0).ordering.committed_height;
    simulation.set_message_filter(|_, _, message| {
        !matches!(message, PeerMessage::Ordering(OrderingMessage::Proposal(_)))
    });
    for (sender, expected_height) in [(1, height), (2, height + 1)] {
        simulation.send_peer_message(
            sender,
            &[OperatorId::ALL[0]],
            order_votes[sender].get().unwrap(),
        );
        simulation.run_for(SECOND / 4)?;
        assert_eq!(get_status(&simulation, 0).ordering.committed_height, expected_height);
    }
    simulation.heal_faults();
    simulation.finish().map(drop)
}

/// A block that a replica commits during catch-up is not in its write-ahead log. Here history is
/// behind everywhere, and each of the three survivors has a different gap in its log.
#[test]
fn replicas_rebuild_the_chain_from_logs_with_different_gaps() -> TestResult {
    let config = SimulationConfig { checkpoint_interval: 1 << 30, ..SimulationConfig::new(1) };
    let mut simulation = Simulation::start(config, None)?;
    let delay_history = |simulation: &mut Simulation, extra_delay| {
        for node in 0..4 {
            let fault = Fault::SlowStage { node, stage: StageKind::History, extra_delay };
            simulation.inject_fault(fault, extra_delay);
        }
    };
    for node in [2, 3, 0] {
        // History covers only the first gap.
        if node == 3 {
            simulation.wait_for_convergence()?;
            delay_history(&mut simulation, 1000 * SECOND);
        }
        let links = list_links_between(&[node], &[1, 2, 3].map(|offset| (node + offset) % 4));
        let healed_at = simulation.now() + SECOND / 4;
        simulation.inject_fault(Fault::Partition(links, LinkFailure::Disconnect), SECOND / 4);
        commit_orders(&mut simulation, 10)?;
        simulation.run_for(healed_at - simulation.now())?;
        commit_orders(&mut simulation, 10)?;
    }
    simulation.inject_fault(Fault::Kill(2), 1000 * SECOND);
    commit_orders(&mut simulation, 10)?;
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 3]), 1000 * SECOND);
    simulation.heal_faults();
    simulation.inject_fault(Fault::Kill(1), 1000 * SECOND);
    // Each replica learns the highest QC before it has read its history.
    delay_history(&mut simulation, SECOND / 20);
    simulation.check_liveness()?;
    simulation.finish().map(drop)
}
