//! The restart of a group from one copy of a disk that was taken under load.

use crate::*;
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage;
use qcx_storage::MemoryDisk;
use qcx_storage::wal::WAL_FILE_NAME;

fn check_recovery(mut simulation: Simulation, backup: MemoryDisk) -> TestResult {
    simulation.heal_faults();
    let client = simulation.recover_from_backup(backup);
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
    let client = simulation.recover_from_backup(backup);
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
