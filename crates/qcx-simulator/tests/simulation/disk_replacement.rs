//! A replaced disk votes from a checkpoint, as long as it is the only voter that lacks history.

use crate::*;
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage::Chain;

const SEND_INTERVAL: Duration = Duration::from_millis(20);

/// Submits orders for `duration`.
fn run_load(simulation: &mut Simulation, duration: Duration) -> Result<Vec<Submission>, Violation> {
    let submit_order = |index| {
        let submission = simulation.submit_order(index % 2, OperatorSet::ALL);
        simulation.run_for(SEND_INTERVAL).map(|()| submission)
    };
    (0..duration.div_duration_f64(SEND_INTERVAL) as usize).map(submit_order).collect()
}

/// No node receives a batch below its checkpoint, as if that history were very long.
fn start_with_suspended_backfill(seed: u64) -> Result<Simulation, Violation> {
    let mut config = SimulationConfig { checkpoint_interval: 500, ..SimulationConfig::new(seed) };
    config.replica.history.min_stream_batch_count = 16;
    let mut simulation = Simulation::start(config, None)?;
    run_load(&mut simulation, 2 * SECOND)?;
    simulation.set_message_filter(|_, _, message| match message {
        PeerMessage::Ordering(Chain { first_height, .. }) => *first_height > 1,
        message => !matches!(message, PeerMessage::History(_)),
    });
    Ok(simulation)
}

fn is_voting(simulation: &Simulation, node: NodeIndex) -> bool {
    simulation.get_status(node).is_some_and(|status| status.ordering.is_voting)
}

fn lacks_history(simulation: &Simulation, node: NodeIndex) -> bool {
    let disk = std::sync::Arc::new(simulation.get_disk(node).copy_contents());
    let heights = qcx_storage::HistoryStore::open_read_only(disk).unwrap().stored_heights();
    heights.len() != 1 || !heights.contains(&1)
}

#[test]
fn no_order_waits_if_a_node_dies_during_the_backfill_of_a_replaced_disk() -> TestResult {
    for seed in 0..3 {
        let mut simulation = start_with_suspended_backfill(seed)?;
        simulation.inject_fault(Fault::DamageDisk(3, DiskDamage::Wipe), Duration::ZERO);
        let mut submissions = run_load(&mut simulation, 10 * SECOND)?;
        simulation.inject_fault(Fault::Kill(seed as usize), 100 * SECOND);
        submissions.extend(run_load(&mut simulation, 3 * SECOND)?);
        for submission in submissions {
            simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
            let record = simulation.get_record(submission);
            assert!(record.completed_at.unwrap() - record.submitted_at < LIVENESS_LIMIT);
        }
        assert!(lacks_history(&simulation, 3));
        simulation.heal_faults();
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn second_replaced_disk_waits_even_after_a_restart_of_the_first() -> TestResult {
    let mut simulation = start_with_suspended_backfill(0)?;
    simulation.inject_fault(Fault::DamageDisk(0, DiskDamage::Wipe), Duration::ZERO);
    run_load(&mut simulation, 4 * SECOND)?;
    assert!(is_voting(&simulation, 0) && lacks_history(&simulation, 0));
    simulation.inject_fault(Fault::DamageDisk(1, DiskDamage::Wipe), Duration::ZERO);
    simulation.inject_fault(Fault::LosePower(vec![0]), Duration::ZERO);
    run_load(&mut simulation, 8 * SECOND)?;
    assert!(is_voting(&simulation, 0) && !is_voting(&simulation, 1));
    let operators = get_status(&simulation, 2).ordering.operators;
    assert_eq!(operators.map(|operator| operator.has_complete_history), [false, false, true, true]);
    // The second one may lack history as soon as the first has fetched it.
    simulation.set_message_filter(|_, recipient, message| {
        recipient != 1 || !matches!(message, PeerMessage::History(_))
    });
    assert!(simulation.run_until(60 * SECOND, |simulation| is_voting(simulation, 1))?);
    assert!(!lacks_history(&simulation, 0) && lacks_history(&simulation, 1));
    simulation.heal_faults();
    simulation.finish().map(drop)
}

/// Each disk is replaced as soon as the previous one votes, and a backfill runs only if a vote waits for it.
#[test]
fn replacing_all_disks_in_turn_loses_no_batch() -> TestResult {
    for seed in 0..3 {
        let mut simulation = start_with_suspended_backfill(seed)?;
        for node in 0..4 {
            simulation.inject_fault(Fault::DamageDisk(node, DiskDamage::Wipe), Duration::ZERO);
            simulation.set_message_filter(|_, _, message| match message {
                PeerMessage::Ordering(Chain { first_height, .. }) => *first_height > 1,
                message => !matches!(message, PeerMessage::History(_)),
            });
            run_load(&mut simulation, 4 * SECOND)?;
            if !is_voting(&simulation, node) {
                simulation.heal_faults();
                assert!(
                    simulation.run_until(60 * SECOND, |simulation| is_voting(simulation, node))?
                );
            }
            assert!((0..4).filter(|&node| lacks_history(&simulation, node)).count() <= 1);
        }
        simulation.heal_faults();
        simulation.run_for(20 * SECOND)?;
        assert!((0..4).all(|node| !lacks_history(&simulation, node)));
        simulation.finish()?;
    }
    Ok(())
}
