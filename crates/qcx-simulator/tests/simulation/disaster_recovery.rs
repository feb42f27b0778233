//! Disaster recoveries: scripted ones from one copy of a disk, and seeded ones.

use crate::*;
use qcx_replica::PeerMessage;
use qcx_replica::execution::ExecutionMessage;
use qcx_replica::ordering::OrderingMessage;
use qcx_storage::MemoryDisk;
use qcx_storage::wal::WAL_FILE_NAME;
use rayon::prelude::*;
use std::cell::Cell;
use std::rc::Rc;

fn check_recovery(mut simulation: Simulation, backup: MemoryDisk) -> TestResult {
    simulation.heal_faults();
    let client = simulation.recover_from_backup(backup)?;
    let submission = simulation.submit_order(client, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, 10 * SECOND)?;
    simulation.wait_for_convergence()
}

/// The last stored block names requests that it does not sequence. Only the lost logs held them.
#[test]
fn group_resumes_from_a_backup_without_a_write_ahead_log() -> TestResult {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut simulation = start_simulation(seed)?;
        for _ in 0..300 {
            simulation.start_random_operation();
            simulation.run_for(Duration::from_micros(500))?;
        }
        let backup = simulation.get_disk(0).copy_files(|name| name != WAL_FILE_NAME);
        check_recovery(simulation, backup)?;
    }
    Ok(())
}

/// Node 0 cannot obtain one request, but votes for the descendants of the block that sequences it.
#[test]
fn group_resumes_from_a_disk_that_lacks_a_request_of_an_ancestor() -> TestResult {
    for seed in 0..8 {
        println!("seed {seed}");
        let mut simulation = start_simulation(seed)?;
        simulation.set_message_filter(|_, recipient, message| {
            let PeerMessage::Ordering(message) = message else { return true };
            recipient != 0
                || !matches!(message, OrderingMessage::Requests(_) | OrderingMessage::Chain { .. })
        });
        let submission = simulation.submit_order(0, select_operators(&[1, 2, 3]));
        simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
        commit_orders(&mut simulation, 2)?;
        let backup = simulation.get_disk(0).copy_contents();
        check_recovery(simulation, backup)?;
    }
    Ok(())
}

/// Operator 3 keeps its key, so two of its statements for one view would be evidence against it.
#[test]
fn recovered_group_reuses_no_view_of_the_lost_chain() -> TestResult {
    let mut simulation = start_simulation(0)?;
    commit_orders(&mut simulation, 1)?;
    let backup = simulation.get_disk(0).copy_contents();
    commit_orders(&mut simulation, 20)?;
    simulation.run_for(SECOND)?;
    let lost_view = get_status(&simulation, 3).ordering.view;
    let client = simulation.recover_from_backup(backup)?;
    simulation.set_message_filter(move |_, _, message| {
        if let PeerMessage::Ordering(OrderingMessage::Vote(vote)) = message {
            assert!(vote.statement.epoch == 0 || vote.statement.block.view > lost_view, "{vote:?}");
        }
        true
    });
    let submission = simulation.submit_order(client, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, 10 * SECOND)?;
    simulation.wait_for_convergence()
}

/// Returns a run in which only `holders` have the chain, and a client. No checkpoint precedes the anchor.
fn recover_from_disks(holders: &[NodeIndex]) -> Result<(Simulation, usize), Violation> {
    let config = SimulationConfig { checkpoint_interval: 1_000_000, ..SimulationConfig::new(0) };
    let mut simulation = Simulation::start(config, None)?;
    commit_orders(&mut simulation, 20)?;
    simulation.run_for(SECOND)?;
    let backup = simulation.get_disk(0).copy_contents();
    let client = simulation.recover_with_seats(backup, &OperatorId::ALL, holders)?;
    Ok((simulation, client))
}

/// Delivers the messages that pass `filter`, until shortly after node 0 has signed the anchor's header.
fn wait_for_anchor_commit(
    simulation: &mut Simulation,
    filter: fn(NodeIndex, NodeIndex, &PeerMessage) -> bool,
) -> TestResult {
    let has_committed = Rc::new(Cell::new(false));
    let flag = has_committed.clone();
    simulation.set_message_filter(move |sender, recipient, message| {
        flag.set(flag.get() || (sender == 0 && has_header_of_new_epoch(message)));
        filter(sender, recipient, message)
    });
    assert!(
        simulation.run_until(10 * SECOND, |_| has_committed.get())?,
        "the anchor does not commit"
    );
    simulation.run_for(Duration::from_millis(100))
}

fn has_header_of_new_epoch(message: &PeerMessage) -> bool {
    let PeerMessage::Execution(ExecutionMessage::Headers(headers)) = message else { return false };
    headers.iter().any(|signed| signed.header.epoch > 0)
}

#[test]
fn group_resumes_after_the_nodes_that_began_empty_crash_at_the_anchors_commit() -> TestResult {
    let (mut simulation, client) = recover_from_disks(&[0, 3])?;
    simulation.inject_fault(Fault::Kill(3), 1000 * SECOND);
    for node in [1, 2] {
        let (stage, extra_delay) = (StageKind::History, Duration::from_millis(500));
        simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, 10 * SECOND);
    }
    wait_for_anchor_commit(&mut simulation, |_, _, _| true)?;
    // The next votes make the anchor's commit durable.
    simulation.submit_order(client, OperatorSet::ALL);
    simulation.run_for(Duration::from_millis(100))?;
    simulation.inject_fault(Fault::LosePower(vec![1, 2]), Duration::from_millis(10));
    let submission = simulation.submit_order(client, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, 10 * SECOND)?;
    simulation.wait_for_convergence()
}

#[test]
fn group_resumes_without_the_only_holder_of_its_chain() -> TestResult {
    let (mut simulation, client) = recover_from_disks(&[0])?;
    simulation.inject_fault(Fault::Kill(0), 1000 * SECOND);
    let submission = simulation.submit_order(client, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, 10 * SECOND)?;
    simulation.wait_for_convergence()
}

/// Node 3 needs the blocks of the retired committee, because the anchor's checkpoint has two signatures.
#[test]
fn late_participant_replaces_one_that_fails_between_its_vote_and_its_header() -> TestResult {
    let (mut simulation, client) = recover_from_disks(&[0, 2])?;
    wait_for_anchor_commit(&mut simulation, |sender, recipient, message| {
        sender != 3 && recipient != 3 && !(sender == 2 && has_header_of_new_epoch(message))
    })?;
    simulation.inject_fault(Fault::Kill(2), 1000 * SECOND);
    simulation.set_message_filter(|_, _, _| true);
    let submission = simulation.submit_order(client, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, 10 * SECOND).map(drop)
}

/// This seed applies a second plan on the anchor of a first one, with logs that prove commits unequally.
#[test]
fn second_plan_gives_each_participant_the_same_commit() -> TestResult {
    run_disaster_seed(1191).map(drop)
}

#[test]
fn random_disasters_keep_every_promise_and_reach_each_remedy() {
    let run_seed = |seed| {
        run_disaster_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    let runs: Vec<_> = (0..40).into_par_iter().map(run_seed).collect();
    for name in [
        "abandoned plans",
        "altered plans",
        "copied disks",
        "crashed recovery steps",
        "crashes during a first start",
        "credited transfers",
        "credits without a debit",
        "intact groups",
        "lost groups",
        "lost receipts",
        "recoveries during a first start",
    ] {
        assert!(runs.iter().any(|statistics| statistics.get_count(name) > 0), "no run has {name}");
    }
}
