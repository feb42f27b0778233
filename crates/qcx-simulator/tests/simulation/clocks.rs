//! Steps of shard time that the clients have not sampled yet.

use crate::*;
use qcx_protocol::event::{Action, Event, Order, Side, TimeInForce};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::query::Query;
use qcx_protocol::{PairId, Price, Quantity, ShardId, Timestamp};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage::{Hedged, Proposal, Segment, Vote};

fn advance_clocks(simulation: &mut Simulation) {
    for node in 0..4 {
        simulation.inject_fault(Fault::AdvanceClock(node, 60 * SECOND), Duration::ZERO);
    }
}

#[test]
fn order_commits_promptly_after_shard_time_steps_forward() -> TestResult {
    let mut simulation = start_simulation(0)?;
    advance_clocks(&mut simulation);
    let submission = simulation.submit_order(0, OperatorSet::ALL);
    simulation.wait_for_receipt(submission, SECOND / 2)?;
    simulation.finish().map(drop)
}

/// No refusal tells the client about the step, so only its clock samples can.
#[test]
fn admitted_order_that_a_step_expires_is_retried_promptly() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.set_message_filter(|sender, _, _| sender != 0);
    let expiring = simulation.submit_order(0, select_operators(&[0]));
    simulation.run_for(SECOND / 100)?;
    advance_clocks(&mut simulation);
    let later = simulation.submit_order(1, OperatorSet::ALL);
    simulation.wait_for_receipt(later, SECOND)?;
    simulation.set_message_filter(|_, _, _| true);
    simulation.wait_for_receipt(expiring, LIVENESS_LIMIT)?;
    let latency = simulation.now() - simulation.get_record(expiring).submitted_at;
    assert!(latency < SECOND, "{latency:?}");
    assert_reached(&simulation, RarePath::ClocksSampledWhileWaiting);
    assert!(simulation.get_client_statistics(0).retry_count > 0, "the request did not expire");
    simulation.finish().map(drop)
}

#[test]
fn read_completes_after_shard_time_steps_back() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    advance_clocks(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    // The restart corrects the clocks, and no block has committed their wrong time.
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), SECOND);
    simulation.start_read(0, ShardId(0), Query::Markets);
    simulation.finish().map(drop)
}

#[test]
fn log_with_an_expiry_that_the_peers_no_longer_accept_is_reopened() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    (0..10).for_each(|_| advance_clocks(&mut simulation));
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(Fault::LosePower(vec![1, 2, 3]), SECOND);
    simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
    commit_orders(&mut simulation, 3)?;
    simulation.finish().map(drop)
}

#[test]
fn timers_fire_on_an_idle_shard_after_a_power_loss() -> TestResult {
    let (mut simulation, shard) = (start_simulation(1)?, ShardId(0));
    let expiry = simulation.estimate_shard_time(0, shard) + 3 * SECOND;
    let [expiring, resting] =
        [TimeInForce::GoodTillTime(expiry), TimeInForce::Gtc].map(|time_in_force| {
            let (pair, side, price, quantity) = (PairId(0), Side::Buy, Some(Price(1)), Quantity(1));
            Action::Place(Order {
                pair,
                side,
                price,
                quantity,
                time_in_force,
                self_trade: Default::default(),
            })
        });
    for action in [expiring, resting, Action::SetDeadManSwitch { timeout_ms: Some(6000) }] {
        simulation.submit_action(0, shard, action, Default::default());
    }
    simulation.wait_for_clients()?;
    let feed_index = simulation.get_confirmed_index(0, shard);
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), SECOND);
    for (seconds, removal_count) in [(2, 0), (2, 1), (1, 1), (2, 2)] {
        simulation.run_for(seconds * SECOND)?;
        assert_eq!(simulation.get_confirmed_index(0, shard), feed_index + removal_count);
    }
    simulation.finish().map(drop)
}

/// Two committed logs hold the request, one with a timestamp far above the horizon.
#[test]
fn replica_timestamps_a_committed_request_that_it_missed_in_a_partition() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.run_for(SECOND)?;
    simulation.inject_fault(Fault::AdvanceClock(1, 60 * SECOND), Duration::ZERO);
    simulation.set_message_filter(|sender, recipient, message| {
        let has_segments = matches!(message, PeerMessage::Ordering(Proposal(_) | Segment(_)));
        sender != 3 && recipient != 3 && !(sender == 2 && has_segments)
    });
    let submission = simulation.submit_order(0, select_operators(&[0, 1]));
    simulation.run_for(SECOND * 2 / 5)?;
    simulation.set_message_filter(|sender, recipient, _| sender != 2 && recipient != 2);
    assert!(simulation.get_record(submission).result.is_none());
    simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
    assert_reached(&simulation, RarePath::CommittedRequestFetched);
    simulation.heal_faults();
    simulation.finish().map(drop)
}

/// Two logs commit the request while the horizon lacks the third. Then the clocks step back by 5 s.
/// The request bypasses the SDK, which would sign it again after the restart.
#[test]
fn request_with_committed_timestamps_is_sequenced_after_the_clocks_step_back() -> TestResult {
    let mut simulation = start_simulation(0)?;
    for node in 0..4 {
        simulation.inject_fault(Fault::AdvanceClock(node, 5 * SECOND), Duration::ZERO);
    }
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
    simulation.set_message_filter(|sender, _, message| {
        sender != 2 || !matches!(message, PeerMessage::Ordering(Proposal(_) | Segment(_)))
    });
    let feed_index = simulation.get_confirmed_index(0, ShardId(0));
    let is_confirmed =
        |simulation: &Simulation| simulation.get_confirmed_index(0, ShardId(0)) > feed_index;
    let (number, action) = (simulation.reserve_number(0), Action::CancelAll { pair: PairId(0) });
    let message =
        ClientMessage::Submit(simulation.sign_request(0, Event::new(number, action), None));
    (0..2).for_each(|node| simulation.send_client_message(0, node, &message));
    simulation.run_for(SECOND * 2 / 5)?;
    assert!(!is_confirmed(&simulation));
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 2]), Duration::ZERO);
    simulation.set_message_filter(|_, _, _| true);
    assert!(simulation.run_until(LIVENESS_LIMIT, is_confirmed)?);
    assert_reached(&simulation, RarePath::ClockRaisedToFairTime);
    simulation.heal_faults();
    simulation.finish().map(drop)
}

/// The votes are lost and the clocks step back by 60 s. Any peer could still hold the block's QC.
#[test]
fn restarted_logs_pass_the_time_of_a_block_without_a_known_qc() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_simulation(seed)?;
        advance_clocks(&mut simulation);
        simulation.run_for(3 * SECOND)?;
        simulation.set_message_filter(|_, _, message| {
            !matches!(message, PeerMessage::Ordering(Vote(_) | Hedged(..)))
        });
        let block_time = simulation.estimate_shard_time(0, ShardId(0));
        simulation.submit_order(0, OperatorSet::ALL);
        simulation.run_for(SECOND / 100)?;
        simulation.inject_fault(Fault::LosePower(vec![0, 1, 2, 3]), Duration::ZERO);
        simulation.set_message_filter(move |_, _, message| {
            if let PeerMessage::Ordering(Segment(signed)) = message {
                for entry in signed.segment.entries() {
                    assert!(entry.timestamp > block_time - SECOND, "{entry:?} in seed {seed}");
                }
            }
            true
        });
        commit_orders(&mut simulation, 1)?;
        assert_reached(&simulation, RarePath::ClockRaisedToWrittenBlock);
        simulation.finish()?;
    }
    Ok(())
}

const DAY: Duration = Duration::from_secs(86_400);

fn set_wall_clocks(simulation: &mut Simulation, nodes: &[NodeIndex], lead: Duration) {
    for &node in nodes {
        simulation.inject_fault(Fault::SetWallClockLead(node, lead), Duration::ZERO);
    }
}

/// Commits orders, and checks that each running node's log clock is `expected_days` ahead.
#[track_caller]
fn assert_time_lead(simulation: &mut Simulation, start: Timestamp, expected_days: u32) {
    simulation.run_for(3 * SECOND).unwrap();
    commit_orders(simulation, 3).unwrap();
    let lead = simulation.estimate_shard_time(0, ShardId(0)) - start;
    let error = lead.abs_diff(DAY * expected_days + simulation.now());
    assert!(error < SECOND, "shard time is {lead:?} after the start");
    for node in 0..4 {
        let clock = simulation.get_status(node).map(|status| status.ordering.clock);
        assert!(clock.is_none_or(|clock| clock.log_clock_lead_ms == Some(0)), "{node}: {clock:?}");
    }
}

fn start_timed_simulation(seed: u64) -> Result<(Simulation, Timestamp), Violation> {
    let mut simulation = start_simulation(seed)?;
    commit_orders(&mut simulation, 1)?;
    let start = simulation.estimate_shard_time(0, ShardId(0)) - simulation.now();
    Ok((simulation, start))
}

#[test]
fn two_wrong_wall_clocks_are_reported_and_do_not_move_consensus_time() -> TestResult {
    let restarts = [vec![], vec![2], vec![2, 3], vec![1, 2, 3], vec![0, 1, 2, 3]];
    let leads = [10 * SECOND, 100 * SECOND, DAY];
    for (seed, restarted_nodes) in (0..).zip(restarts) {
        for lead in leads {
            let (mut simulation, start) = start_timed_simulation(seed)?;
            set_wall_clocks(&mut simulation, &[2, 3], lead);
            simulation.inject_fault(Fault::LosePower(restarted_nodes.clone()), SECOND);
            assert_time_lead(&mut simulation, start, 0);
            for node in 0..4 {
                let clock = get_status(&simulation, node).ordering.clock;
                let wrong = OperatorId::ALL.map(|id| clock.find_excessive_skew(id).is_some());
                assert_eq!(wrong, [false, false, true, true]);
            }
            simulation.inject_fault(Fault::Kill(0), 5 * SECOND);
            assert_time_lead(&mut simulation, start, 0);
            simulation.heal_faults();
            set_wall_clocks(&mut simulation, &[2, 3], Duration::ZERO);
            assert_time_lead(&mut simulation, start, 0);
            assert_eq!(get_status(&simulation, 2).ordering.clock.skews_ms, [Some(0); 4]);
            simulation.finish()?;
        }
    }
    Ok(())
}

#[test]
fn wall_clock_of_a_stopped_node_confirms_no_step() -> TestResult {
    let (mut simulation, start) = start_timed_simulation(0)?;
    set_wall_clocks(&mut simulation, &[0], DAY);
    simulation.run_for(SECOND)?;
    simulation.inject_fault(Fault::Kill(0), 100 * SECOND);
    set_wall_clocks(&mut simulation, &[0], Duration::ZERO);
    simulation.run_for(3 * SECOND)?;
    set_wall_clocks(&mut simulation, &[1, 2], DAY);
    simulation.run_for(SECOND)?;
    commit_orders(&mut simulation, 1)?;
    simulation.heal_faults();
    assert_time_lead(&mut simulation, start, 0);
    simulation.finish().map(drop)
}

#[test]
fn three_wall_clocks_move_consensus_time_by_a_step_or_an_outage() -> TestResult {
    for restarted_nodes in [vec![], vec![0, 1, 2, 3]] {
        for is_fourth_stopped in [false, true] {
            let (mut simulation, start) = start_timed_simulation(0)?;
            set_wall_clocks(&mut simulation, &[0, 1, 2], 30 * DAY);
            simulation.inject_fault(Fault::LosePower(restarted_nodes.clone()), SECOND);
            if is_fourth_stopped {
                simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
            }
            assert_time_lead(&mut simulation, start, 30);
            simulation.heal_faults();
            simulation.finish()?;
        }
    }
    Ok(())
}

/// The first three nodes cannot tell two clocks that are ahead from one that is behind.
#[test]
fn start_with_two_distant_times_waits_for_the_fourth_clock() -> TestResult {
    for (nodes_ahead, expected_days) in [(&[1, 2][..], 0), (&[1, 2, 3], 1)] {
        let (mut simulation, start) = start_timed_simulation(0)?;
        simulation.inject_fault(Fault::LosePower(vec![0, 1, 2]), SECOND);
        simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
        set_wall_clocks(&mut simulation, nodes_ahead, DAY);
        simulation.run_for(5 * SECOND)?;
        for node in [1, 2] {
            let status = &get_status(&simulation, node).ordering;
            assert!(!status.is_voting && !status.clock.is_synchronized);
        }
        simulation.heal_faults();
        assert_time_lead(&mut simulation, start, expected_days);
        simulation.finish()?;
    }
    Ok(())
}
