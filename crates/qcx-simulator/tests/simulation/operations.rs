//! Committee changes, and the recovery from two lost disks.

use crate::*;
use qcx_consensus::*;
use qcx_protocol::testing::{append_test_change, sign_as_test_committee};
use qcx_protocol::{Committee, CommitteeChain, Digest, ShardId, Timestamp};
use qcx_replica::PeerMessage;
use qcx_replica::audit::audit_group;
use qcx_replica::ordering::{Heartbeat, OrderingMessage};
use qcx_storage::HistoryStore;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

const SEED_COUNT: u64 = 24;

fn run_traffic(simulation: &mut Simulation, rng: &mut ChaCha8Rng) -> TestResult {
    for _ in 0..rng.random_range(1..60) {
        simulation.start_random_operation();
        simulation.run_for(Duration::from_micros(rng.random_range(0..4000)))?;
    }
    Ok(())
}

pub fn wait_for_epoch(
    simulation: &mut Simulation,
    nodes: &[NodeIndex],
    chain: &CommitteeChain,
) -> TestResult {
    let has_switched = |simulation: &Simulation| {
        nodes.iter().all(|&node| {
            simulation.get_status(node).is_some_and(|status| {
                status.ordering.is_voting && status.ordering.epoch == chain.epoch()
            })
        })
    };
    assert!(
        simulation.run_until(10 * SECOND, has_switched)?,
        "epoch {} did not begin",
        chain.epoch()
    );
    Ok(())
}

fn rotate_key(
    simulation: &mut Simulation,
    chain: &mut CommitteeChain,
    seat: NodeIndex,
) -> TestResult {
    append_test_change(chain, OperatorId::ALL[seat]);
    simulation.submit_committee_changes((seat + 1) % 4, chain);
    simulation.restart_with_new_key(chain, Duration::ZERO);
    wait_for_epoch(simulation, &[0, 1, 2, 3], chain)
}

/// Returns a heartbeat from node 3 to node 0.
fn capture_heartbeat(simulation: &mut Simulation) -> Result<Box<Heartbeat>, Violation> {
    let captured = Rc::new(RefCell::new(None));
    let sink = captured.clone();
    simulation.set_message_filter(move |sender, recipient, message| {
        if let (3, 0, PeerMessage::Ordering(OrderingMessage::Heartbeat(heartbeat))) =
            (sender, recipient, message)
        {
            sink.replace(Some(heartbeat.clone()));
        }
        true
    });
    simulation.run_for(SECOND)?;
    Ok(captured.take().expect("node 3 sends heartbeats"))
}

pub fn audit_all_nodes(simulation: &mut Simulation) -> TestResult {
    simulation.wait_for_clients()?;
    simulation.wait_for_convergence()?;
    simulation.run_for(2 * SECOND)?;
    for node in 0..4 {
        let disk = Arc::new(simulation.get_disk(node).copy_contents());
        audit_group(simulation.genesis(), GROUP, disk, |_, _| {}).expect("history is complete");
    }
    Ok(())
}

#[test]
fn every_seat_changes_under_traffic_and_faults() -> TestResult {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut simulation, mut rng) = (start_simulation(seed)?, ChaCha8Rng::seed_from_u64(seed));
        let mut chain = CommitteeChain::from_genesis(simulation.genesis());
        let submission = commit_orders(&mut simulation, 1)?[0];
        for seat in (0..4).map(|offset| (seed as usize + offset) % 4) {
            run_traffic(&mut simulation, &mut rng)?;
            let [recipient, faulty_node] = [(); 2].map(|()| (seat + rng.random_range(1..4)) % 4);
            let fault = match rng.random_range(0..4) {
                0 => Fault::LosePower(vec![faulty_node]),
                1 => Fault::LosePower(vec![0, 1, 2, 3]),
                2 => Fault::DropMessageKinds { probability: 0.2 },
                _ => Fault::Pause { node: faulty_node, is_clock_frozen: false },
            };
            append_test_change(&mut chain, OperatorId::ALL[seat]);
            simulation.submit_committee_changes(recipient, &chain);
            simulation.run_for(Duration::from_millis(rng.random_range(0..4)))?;
            simulation.inject_fault(fault, Duration::from_millis(rng.random_range(0..300)));
            run_traffic(&mut simulation, &mut rng)?;
            simulation.restart_with_new_key(&chain, Duration::ZERO);
            if rng.random() {
                simulation.inject_fault(Fault::DamageDisk(seat, DiskDamage::Wipe), Duration::ZERO);
            }
            run_traffic(&mut simulation, &mut rng)?;
            wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
        }
        simulation.heal_faults();
        simulation.check_liveness()?;
        let original = simulation.wait_for_receipt(submission, Duration::ZERO)?;
        let options = simulation.get_record(submission).options;
        let resubmission =
            simulation.submit_event(0, ShardId(0), original.event().clone(), options);
        let receipt = simulation.wait_for_receipt(resubmission, 10 * SECOND)?.to_receipt();
        assert_eq!(receipt.update, original.to_receipt().update);
        assert_eq!(receipt.verify(&Committee::from_genesis(simulation.genesis())), Ok(()));
        audit_all_nodes(&mut simulation)?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn new_key_completes_the_old_headers_and_a_stopped_replica_learns_the_change() -> TestResult {
    let mut simulation = start_simulation(1)?;
    simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
    simulation.set_message_filter(|_, _, message| !matches!(message, PeerMessage::Execution(_)));
    commit_orders(&mut simulation, 5)?;
    simulation.run_for(SECOND)?;
    let stalled = get_status(&simulation, 1).execution.clone();
    assert!(stalled.certified_height < stalled.executed_height);

    let mut chain = CommitteeChain::from_genesis(simulation.genesis());
    append_test_change(&mut chain, OperatorId::ALL[0]);
    simulation.submit_committee_changes(1, &chain);
    simulation.restart_with_new_key(&chain, Duration::ZERO);
    simulation.set_message_filter(|_, _, _| true);
    wait_for_epoch(&mut simulation, &[0, 1, 2], &chain)?;
    simulation.run_for(SECOND)?;
    for node in 0..3 {
        let execution = &get_status(&simulation, node).execution;
        assert!(execution.certified_height > stalled.executed_height);
        assert_eq!(execution.invalid_signature_counts, [0; 4]);
    }
    simulation.heal_faults();
    wait_for_epoch(&mut simulation, &[3], &chain)?;
    audit_all_nodes(&mut simulation)?;
    simulation.finish().map(drop)
}

/// Operator 3 reports a false clock and is replaced. Operator 2 reports one in the next epoch,
/// before any message of the successor has reached node 0.
#[test]
fn clock_of_a_retired_key_does_not_count() -> TestResult {
    for announces_own_retirement in [false, true] {
        let mut simulation = start_simulation(1)?;
        commit_orders(&mut simulation, 1)?;
        let start_time = simulation.estimate_shard_time(0, ShardId(0));
        let mut chain = CommitteeChain::from_genesis(simulation.genesis());
        let mut heartbeat = capture_heartbeat(&mut simulation)?;
        heartbeat.log_clock = Timestamp::MAX;
        if announces_own_retirement {
            let mut next_chain = chain.clone();
            append_test_change(&mut next_chain, OperatorId::ALL[3]);
            heartbeat.committee_changes = next_chain.changes().to_vec();
            heartbeat.epoch = 1;
        }
        let message = PeerMessage::Ordering(OrderingMessage::Heartbeat(heartbeat));
        simulation.set_message_filter(|sender, recipient, message| {
            (sender, recipient) != (3, 0)
                || matches!(message, PeerMessage::Ordering(OrderingMessage::Heartbeat(heartbeat))
                    if heartbeat.log_clock == Timestamp::MAX)
        });
        simulation.send_peer_message(3, &[OperatorId::ALL[0]], &message);
        simulation.run_for(SECOND / 10)?;
        rotate_key(&mut simulation, &mut chain, 3)?;
        commit_orders(&mut simulation, 3)?;
        for _ in 0..100 {
            simulation.send_peer_message(2, &OperatorId::ALL[2].peers(), &message);
            simulation.run_for(SECOND / 100)?;
        }
        simulation.set_message_filter(|_, _, _| true);
        simulation.run_for(60 * SECOND)?;
        commit_orders(&mut simulation, 5)?;
        assert!(simulation.estimate_shard_time(0, ShardId(0)) < start_time + 100 * SECOND);
    }
    Ok(())
}

#[test]
fn three_retired_keys_certify_no_later_view() -> TestResult {
    let mut simulation = start_simulation(2)?;
    let genesis_chain = CommitteeChain::from_genesis(simulation.genesis());
    let mut chain = genesis_chain.clone();
    (0..3).try_for_each(|seat| rotate_key(&mut simulation, &mut chain, seat))?;
    let captured = capture_heartbeat(&mut simulation)?;
    let block = BlockId { view: 1_000_000, digest: Digest::ZERO };
    // The last case is the control: the same message with the current keys is accepted.
    for (signers, epoch, is_accepted) in
        [(&genesis_chain, 0, false), (&genesis_chain, 3, false), (&chain, 3, true)]
    {
        let mut heartbeat = captured.clone();
        let statement = VoteStatement { epoch, block, ..heartbeat.certificates.high_qc.statement };
        let signatures = sign_as_test_committee(signers, &OperatorId::ALL[..3], &statement);
        heartbeat.certificates.high_qc = QuorumCertificate { statement, signatures };
        let message = PeerMessage::Ordering(OrderingMessage::Heartbeat(heartbeat));
        simulation.send_peer_message(3, &[OperatorId::ALL[0]], &message);
        let has_advanced =
            |simulation: &Simulation| get_status(simulation, 0).ordering.view > block.view;
        assert_eq!(simulation.run_until(2 * SECOND, has_advanced)?, is_accepted, "epoch {epoch}");
    }
    Ok(())
}

#[test]
fn two_lost_disks_stall_until_one_operator_recovers_and_no_receipt_is_lost() -> TestResult {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut simulation, mut rng) = (start_simulation(seed)?, ChaCha8Rng::seed_from_u64(seed));
        run_traffic(&mut simulation, &mut rng)?;
        let first = rng.random_range(0..4);
        let second = (first + rng.random_range(1..4)) % 4;
        if rng.random() {
            simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
        }
        for node in [first, second] {
            simulation.inject_fault(Fault::DamageDisk(node, DiskDamage::Wipe), Duration::ZERO);
        }
        simulation.run_for(2 * SECOND)?;
        assert!(
            [first, second].iter().all(|&node| !get_status(&simulation, node).ordering.is_voting)
        );
        simulation.restart_without_peer(first, OperatorId::ALL[second]);
        let chain = CommitteeChain::from_genesis(simulation.genesis());
        wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
        simulation.check_liveness()?;
        audit_all_nodes(&mut simulation)?;
        simulation.finish()?;
    }
    Ok(())
}

/// Runs until node 0 votes, and requires a durable history up to `expected_height` at that time.
fn check_history_at_first_vote(simulation: &mut Simulation, expected_height: u64) -> TestResult {
    let is_voting = |simulation: &Simulation| {
        simulation.get_status(0).is_some_and(|status| status.ordering.is_voting)
    };
    assert!(simulation.run_until(20 * SECOND, is_voting)?, "node 0 does not vote");
    let disk = simulation.get_disk(0).copy_contents();
    disk.lose_power(0);
    let history = HistoryStore::open(Arc::new(disk), u64::MAX).expect("the disk has no fault");
    let missing_count = (1..=expected_height).filter(|&height| !history.contains_height(height));
    assert_eq!(missing_count.count(), 0, "node 0 votes without some of {expected_height} batches");
    Ok(())
}

/// Node 0 fetches the whole chain as blocks, and orders them long before it has executed them.
#[test]
fn replaced_disk_that_catches_up_by_blocks_votes_only_after_it_has_stored_them() -> TestResult {
    let mut simulation = start_simulation(0)?;
    commit_orders(&mut simulation, 20)?;
    simulation.run_for(SECOND)?;
    let expected_height = get_status(&simulation, 0).history.stored_height;
    simulation.inject_fault(Fault::DamageDisk(0, DiskDamage::Wipe), Duration::ZERO);
    assert!(simulation.run_until(SECOND, |simulation| simulation.get_status(0).is_some())?);
    let (stage, extra_delay) = (StageKind::Execution, SECOND);
    simulation.inject_fault(Fault::SlowStage { node: 0, stage, extra_delay }, 3 * SECOND);
    check_history_at_first_vote(&mut simulation, expected_height)?;
    simulation.finish().map(drop)
}

/// Node 1 fails during the catch-up of node 0, and only node 0 receives its last order vote.
#[test]
fn replaced_disk_votes_if_it_alone_has_committed_the_last_block() -> TestResult {
    let is_catch_up = |message: &PeerMessage| {
        use OrderingMessage::{Block, Chain};
        matches!(
            message,
            PeerMessage::Ordering(Chain { .. } | Block(..)) | PeerMessage::Checkpoint(_)
        )
    };
    for seed in 0..4 {
        let mut simulation = start_simulation(seed)?;
        commit_orders(&mut simulation, 5)?;
        simulation.run_for(SECOND)?;
        let expected_height = get_status(&simulation, 0).history.stored_height;
        simulation.inject_fault(Fault::DamageDisk(0, DiskDamage::Wipe), Duration::ZERO);
        simulation.set_message_filter(move |_, recipient, message| {
            recipient != 0 || !is_catch_up(message)
        });
        simulation.run_for(SECOND)?;
        commit_orders(&mut simulation, 5)?;
        let mut has_failed = false;
        simulation.set_message_filter(move |sender, recipient, message| {
            let is_order_vote =
                matches!(message, PeerMessage::Ordering(OrderingMessage::OrderVote { .. }));
            has_failed |= sender == 1 && is_order_vote;
            if sender == 1 && has_failed {
                return recipient == 0 && is_order_vote;
            }
            recipient != 0 || !is_catch_up(message)
        });
        simulation.submit_order(0, OperatorSet::ALL);
        simulation.run_for(SECOND)?;
        simulation.inject_fault(Fault::Kill(1), 60 * SECOND);
        simulation.set_message_filter(|sender, _, _| sender != 1);
        check_history_at_first_vote(&mut simulation, expected_height)?;
        commit_orders(&mut simulation, 1)?;
        simulation.set_message_filter(|_, _, _| true);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn replaced_disk_votes_only_after_its_backfill_also_after_two_lost_disks() -> TestResult {
    let config = SimulationConfig { checkpoint_interval: 10, ..SimulationConfig::new(0) };
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 40)?;
    simulation.run_for(SECOND)?;
    let expected_height = get_status(&simulation, 0).history.stored_height;
    simulation.inject_fault(Fault::DamageDisk(0, DiskDamage::Wipe), Duration::ZERO);
    simulation.inject_fault(Fault::DamageDisk(1, DiskDamage::Wipe), 30 * SECOND);
    // Node 0 gets a checkpoint, but no batch below it.
    simulation.set_message_filter(|_, _, message| match message {
        PeerMessage::Ordering(OrderingMessage::Chain { first_height, .. }) => *first_height > 1,
        message => !matches!(message, PeerMessage::History(_)),
    });
    simulation.restart_without_peer(0, OperatorId::ALL[1]);
    simulation.run_for(5 * SECOND)?;
    let status = get_status(&simulation, 0);
    assert!(status.history.missing_batch_count > 0 && !status.ordering.is_voting, "{status:?}");
    simulation.set_message_filter(|_, _, _| true);
    check_history_at_first_vote(&mut simulation, expected_height)?;
    commit_orders(&mut simulation, 1)?;
    simulation.finish().map(drop)
}

/// Only node 2 has a checkpoint that passes the retired committee's blocks.
#[test]
fn group_resumes_after_two_lost_disks_if_a_survivor_has_missed_two_key_rotations() -> TestResult {
    for seed in 0..8 {
        println!("seed {seed}");
        let mut simulation = start_simulation(seed)?;
        let mut chain = CommitteeChain::from_genesis(simulation.genesis());
        commit_orders(&mut simulation, 2)?;
        simulation.set_message_filter(|sender, recipient, _| sender != 3 && recipient != 3);
        for seat in [0, 1] {
            commit_orders(&mut simulation, 2)?;
            append_test_change(&mut chain, OperatorId::ALL[seat]);
            [1 - seat, 2, 3]
                .into_iter()
                .for_each(|node| simulation.submit_committee_changes(node, &chain));
            simulation.restart_with_new_key(&chain, Duration::ZERO);
            wait_for_epoch(&mut simulation, &[0, 1, 2], &chain)?;
        }
        commit_orders(&mut simulation, 2)?;
        simulation.run_for(SECOND)?;
        for node in [0, 1] {
            simulation.inject_fault(Fault::DamageDisk(node, DiskDamage::Wipe), Duration::ZERO);
        }
        simulation.run_for(SECOND)?;
        simulation.set_message_filter(|_, _, _| true);
        simulation.run_for(SECOND)?;
        simulation.restart_without_peer(0, OperatorId::ALL[1]);
        wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    Ok(())
}

/// Nodes 0 and 1 form a QC and lose their disks. The survivors receive the votes and order votes
/// for that block only during or after the recovery.
#[test]
fn votes_from_before_two_lost_disks_commit_no_abandoned_block() -> TestResult {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut simulation, mut rng) = (start_simulation(seed)?, ChaCha8Rng::seed_from_u64(seed));
        commit_orders(&mut simulation, rng.random_range(0..4))?;
        let delayed = Rc::new(RefCell::new(Vec::new()));
        let sink = delayed.clone();
        simulation.set_message_filter(move |sender, recipient, message| {
            let PeerMessage::Ordering(ordering) = message else { return true };
            let mut sink = sink.borrow_mut();
            let is_vote =
                matches!(ordering, OrderingMessage::Vote(_) | OrderingMessage::OrderVote { .. });
            if recipient == 2 && is_vote {
                sink.push((sender, message.clone()));
            }
            recipient < 2
                || (sink.is_empty() && !is_vote)
                || matches!(ordering, OrderingMessage::Segment(_))
        });
        simulation.submit_order(0, OperatorSet::ALL);
        simulation.run_for(Duration::from_millis(rng.random_range(5..30)))?;
        for node in [0, 1] {
            simulation.inject_fault(Fault::DamageDisk(node, DiskDamage::Wipe), Duration::ZERO);
        }
        simulation.set_message_filter(|_, _, _| true);
        simulation.restart_without_peer(0, OperatorId::ALL[1]);
        let delivery_view = get_status(&simulation, 3).ordering.view + seed % 6;
        simulation.run_until(5 * SECOND, |simulation| {
            simulation.get_status(0).is_some_and(|status| status.ordering.is_voting)
                && get_status(simulation, 3).ordering.view >= delivery_view
        })?;
        assert!(!delayed.borrow().is_empty());
        for (sender, message) in delayed.take() {
            simulation.send_peer_message(sender, &[OperatorId::ALL[2]], &message);
        }
        let chain = CommitteeChain::from_genesis(simulation.genesis());
        wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn replica_on_an_empty_disk_ignores_the_certificates_of_retired_keys() -> TestResult {
    let mut simulation = start_simulation(3)?;
    let genesis_chain = CommitteeChain::from_genesis(simulation.genesis());
    let (mut chain, signers, view) = (genesis_chain.clone(), &OperatorId::ALL[..3], 1_000_000);
    (0..3).try_for_each(|seat| rotate_key(&mut simulation, &mut chain, seat))?;
    simulation.submit_committee_changes(0, &chain);
    let mut heartbeat = capture_heartbeat(&mut simulation)?;
    let [mut forged_qc, mut forged_tc] = [GROUP; 2].map(Certificates::genesis);
    forged_qc.high_qc.statement.block.view = view;
    forged_qc.high_qc.signatures =
        sign_as_test_committee(&genesis_chain, signers, &forged_qc.high_qc.statement);
    let timeout = TimeoutStatement { epoch: 0, group: GROUP, view, high_qc_view: 0 };
    let shares =
        sign_as_test_committee(&genesis_chain, signers, &timeout).into_iter().map(|share| {
            TimeoutShare {
                operator: share.operator,
                epoch: 0,
                high_qc_view: 0,
                signature: share.signature,
            }
        });
    forged_tc.high_tc = Some(TimeoutCertificate { view, shares: shares.collect() });
    for certificates in [forged_qc, forged_tc] {
        heartbeat.certificates = certificates.clone();
        simulation.set_message_filter(move |_, recipient, message| {
            recipient != 0
                || matches!(message, PeerMessage::Ordering(OrderingMessage::Heartbeat(sent))
                if sent.certificates == certificates)
        });
        simulation.run_for(SECOND)?;
        simulation.inject_fault(Fault::DamageDisk(0, DiskDamage::Wipe), Duration::ZERO);
        simulation.run_for(SECOND)?;
        let message = PeerMessage::Ordering(OrderingMessage::Heartbeat(heartbeat.clone()));
        simulation.send_peer_message(3, &[OperatorId::ALL[0]], &message);
        simulation.run_for(SECOND)?;
        assert_eq!(get_status(&simulation, 0).ordering.view, 1);
        simulation.set_message_filter(|_, _, _| true);
        wait_for_epoch(&mut simulation, &[0], &chain)?;
    }
    audit_all_nodes(&mut simulation)?;
    simulation.finish().map(drop)
}

#[test]
fn two_changes_without_a_commit_between_them_do_not_stall_the_group() -> TestResult {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut simulation, mut rng) = (start_simulation(seed)?, ChaCha8Rng::seed_from_u64(seed));
        let mut chain = CommitteeChain::from_genesis(simulation.genesis());
        simulation.set_message_filter(|_, recipient, _| recipient != 2);
        run_traffic(&mut simulation, &mut rng)?;
        simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
        for seat in [0, 1] {
            append_test_change(&mut chain, OperatorId::ALL[seat]);
            simulation.submit_committee_changes(2, &chain);
            simulation.restart_with_new_key(&chain, Duration::ZERO);
        }
        simulation.set_message_filter(|_, _, _| true);
        wait_for_epoch(&mut simulation, &[0, 1, 2], &chain)?;
        simulation.heal_faults();
        wait_for_epoch(&mut simulation, &[3], &chain)?;
        audit_all_nodes(&mut simulation)?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn restart_after_a_recovery_casts_no_vote_in_the_skipped_views() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_simulation(seed)?;
        commit_orders(&mut simulation, seed as usize)?;
        for node in [0, 1] {
            simulation.inject_fault(Fault::DamageDisk(node, DiskDamage::Wipe), Duration::ZERO);
        }
        simulation.set_message_filter(|_, _, message| {
            !matches!(message, PeerMessage::Ordering(OrderingMessage::Timeout(..)))
        });
        simulation.restart_without_peer(0, OperatorId::ALL[1]);
        let chain = CommitteeChain::from_genesis(simulation.genesis());
        wait_for_epoch(&mut simulation, &[0], &chain)?;
        simulation.run_for(SECOND)?;
        let last_skipped_view = get_status(&simulation, 0).ordering.view + 1;
        simulation.inject_fault(Fault::Kill(0), Duration::ZERO);
        simulation.run_for(SECOND)?;
        simulation.set_message_filter(move |sender, _, message| {
            if let (0, PeerMessage::Ordering(OrderingMessage::Vote(vote))) = (sender, message) {
                assert!(vote.statement.block.view > last_skipped_view, "seed {seed}: {vote:?}");
            }
            true
        });
        wait_for_epoch(&mut simulation, &[0, 1, 2, 3], &chain)?;
        simulation.finish()?;
    }
    Ok(())
}
