//! Situations in which random seeds once found bugs; see journal/simulator-findings.md. A seed draws
//! another run after any change of timing, so each test builds its situation and asserts that it
//! has reached the `RarePath`. The tests in `clocks` and `restarts` cover the other paths.

use crate::*;
use qcx_client::{SubmissionFailure, SubmitOptions};
use qcx_protocol::event::{Action, Event, Order, Side, TimeInForce};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::{AccountId, PairId, Price, Quantity, ShardId};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage::{self, Proposal, Requests, Segment};
use std::cell::Cell;
use std::rc::Rc;

const SHARD: ShardId = ShardId(0);
const HOUR: Duration = Duration::from_secs(3600);
const ALL_NODES: [NodeIndex; 4] = [0, 1, 2, 3];
const CANCEL_ALL: Action = Action::CancelAll { pair: PairId(0) };

fn advance_clocks(simulation: &mut Simulation, nodes: &[NodeIndex], step: Duration) {
    for &node in nodes {
        simulation.inject_fault(Fault::AdvanceClock(node, step), Duration::ZERO);
    }
}

/// Sends a request of client 0 that the SDK neither repeats nor signs again.
fn send_single_request(simulation: &mut Simulation, nodes: &[NodeIndex]) {
    let event = Event::new(simulation.reserve_number(0), CANCEL_ALL);
    let message = ClientMessage::Submit(simulation.sign_request(0, event, None));
    nodes.iter().for_each(|&node| simulation.send_client_message(0, node, &message));
}

/// Only node 0 has stored the last block in its history, and no disk has the QC that commits it.
#[test]
fn leader_proposes_after_a_power_loss_until_its_peers_commit_its_root() -> TestResult {
    let mut path_count = 0;
    for seed in 0..8 {
        let mut simulation = start_simulation(seed)?;
        simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
        commit_orders(&mut simulation, 1 + seed as usize)?;
        for node in [1, 2] {
            let (stage, extra_delay) = (StageKind::History, 100 * SECOND);
            simulation.inject_fault(Fault::SlowStage { node, stage, extra_delay }, extra_delay);
        }
        commit_orders(&mut simulation, 1)?;
        simulation.run_for(SECOND)?;
        let height = get_status(&simulation, 0).history.stored_height;
        let initial_count = simulation.get_path_count(RarePath::UnprovenRootNeedsView);
        simulation.inject_fault(Fault::LosePower(vec![0, 1, 2]), Duration::ZERO);
        simulation.run_for(LIVENESS_LIMIT)?;
        path_count += simulation.get_path_count(RarePath::UnprovenRootNeedsView) - initial_count;
        for node in 0..3 {
            let status = &get_status(&simulation, node).ordering;
            assert!(status.committed_height >= height, "seed {seed}, node {node}: {status:?}");
        }
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    assert!(path_count > 0, "a known QC committed the root of every leader");
    Ok(())
}

/// Two logs name a request whose body never reaches node 2, and the quorum needs that node's vote.
#[test]
fn leader_proposes_only_requests_that_it_holds_after_a_failed_view() -> TestResult {
    let mut path_count = 0;
    for seed in 0..8 {
        let network = NetworkConditions::with_delay(Duration::from_millis(50));
        let mut config = SimulationConfig { network, ..SimulationConfig::new(seed) };
        config.replica.ordering.min_compact_entry_count = usize::MAX;
        let mut simulation = Simulation::start(config, None)?;
        commit_orders(&mut simulation, 1 + seed as usize)?;
        simulation.run_for(SECOND)?;
        simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
        simulation.set_message_filter(move |sender, recipient, message| {
            let PeerMessage::Ordering(message) = message else { return true };
            if let (2, Proposal(proposal)) = (sender, message)
                && proposal.tc.is_some()
            {
                let mut segments = proposal.block.extensions.iter().flatten();
                assert!(segments.all(|segment| segment.entries().is_empty()), "seed {seed}");
            }
            recipient != 2 || !matches!(message, Requests(_) | OrderingMessage::Chain { .. })
        });
        send_single_request(&mut simulation, &[0, 1]);
        simulation.run_for(2 * SECOND)?;
        path_count += simulation.get_path_count(RarePath::LeaderOmitsMissingRequests);
        simulation.heal_faults();
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    assert!(path_count > 0, "no leader lacked a request after a failed view");
    Ok(())
}

/// Only node 0 has the request, and its log reaches no peer. Then shard time steps past the expiry,
/// and node 0 proposes that log on top of the block that moves the horizon.
#[test]
fn voters_need_no_request_that_the_uncommitted_parent_expires() -> TestResult {
    let mut path_count = 0;
    // One seed in eight has the leaders in that order.
    for seed in 0..64 {
        if seed >= 8 && path_count > 0 {
            break;
        }
        let mut config = SimulationConfig::new(seed);
        config.replica.ordering.order_votes = false;
        let mut simulation = Simulation::start(config, None)?;
        commit_orders(&mut simulation, 1 + seed as usize)?;
        simulation.run_for(SECOND)?;
        simulation.set_message_filter(|sender, _, message| {
            sender != 0 || !matches!(message, PeerMessage::Ordering(Segment(_) | Requests(_)))
        });
        advance_clocks(&mut simulation, &[1, 2, 3], 5 * SECOND);
        send_single_request(&mut simulation, &[0]);
        simulation.run_for(SECOND)?;
        path_count += simulation.get_path_count(RarePath::VoterSkipsExpiredRequest);
        simulation.heal_faults();
        simulation.check_liveness()?;
        simulation.finish()?;
    }
    assert!(path_count > 0, "no voter lacked an expired request");
    Ok(())
}

#[test]
fn timestamps_exceed_the_committed_horizon_after_a_restart_with_earlier_clocks() -> TestResult {
    let mut simulation = start_simulation(0)?;
    advance_clocks(&mut simulation, &ALL_NODES, HOUR);
    let submission = commit_orders(&mut simulation, 1)?[0];
    let receipt = simulation.wait_for_receipt(submission, Duration::ZERO)?.to_receipt();
    let path_count = simulation.get_path_count(RarePath::ClockRaisedToHorizon);
    simulation.inject_fault(Fault::LosePower(ALL_NODES.to_vec()), Duration::ZERO);
    let entry_count = Rc::new(Cell::new(0));
    let observed_count = entry_count.clone();
    simulation.set_message_filter(move |_, _, message| {
        if let PeerMessage::Ordering(Segment(signed)) = message {
            for entry in signed.segment.entries() {
                assert!(entry.timestamp >= receipt.certificate.header.time, "{entry:?}");
                observed_count.set(observed_count.get() + 1);
            }
        }
        true
    });
    commit_orders(&mut simulation, 1)?;
    assert!(entry_count.get() > 0, "the filter has seen no timestamp");
    assert!(simulation.get_path_count(RarePath::ClockRaisedToHorizon) > path_count);
    simulation.finish().map(drop)
}

/// Node 0 and the dead node 3 keep the old time, so the median of all four samples would too.
#[test]
fn dead_nodes_clock_sample_does_not_hold_back_shard_time() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.inject_fault(Fault::Kill(3), 100 * SECOND);
    simulation.set_message_filter(|_, recipient, _| recipient != 0);
    let start_time = simulation.estimate_shard_time(0, SHARD);
    advance_clocks(&mut simulation, &[1, 2], HOUR);
    simulation.run_for(3 * SECOND)?;
    assert_reached(&simulation, RarePath::StaleClockSampleIgnored);
    assert!(simulation.estimate_shard_time(0, SHARD) > start_time + HOUR);
    simulation.set_message_filter(|_, _, _| true);
    simulation.check_liveness()?;
    simulation.finish().map(drop)
}

/// The restart corrects the clocks, so a request that is signed meanwhile would expire an hour late.
#[test]
fn client_signs_nothing_while_all_nodes_are_down() -> TestResult {
    let mut simulation = start_simulation(0)?;
    simulation.set_message_filter(|_, _, _| false);
    advance_clocks(&mut simulation, &ALL_NODES, HOUR);
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(Fault::LosePower(ALL_NODES.to_vec()), 10 * SECOND);
    simulation.run_for(SECOND)?;
    let signed_count = simulation.get_client_statistics(0).signed_request_count;
    let submission = simulation.submit_order(0, OperatorSet::ALL);
    simulation.run_for(5 * SECOND)?;
    assert_reached(&simulation, RarePath::SigningWaitsForSession);
    assert_eq!(simulation.get_client_statistics(0).signed_request_count, signed_count);
    simulation.heal_faults();
    simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
    simulation.finish().map(drop)
}

/// A stall makes the SDK sign an event of an unregistered key again. The shard skips that version,
/// so the SDK must wait until all versions have expired. A second stall then delays that check.
fn stall_expiry_check(simulation: &mut Simulation) -> Result<Submission, Violation> {
    let client = simulation.add_client_with_key(AccountId(0), derive_test_key("api", 0));
    simulation.set_message_filter(|_, _, _| false);
    let event = Event::new(simulation.reserve_number(0), CANCEL_ALL);
    let submission = simulation.submit_unauthorized_event(client, SHARD, event);
    let is_retried =
        |simulation: &Simulation| simulation.get_client_statistics(client).retry_count > 0;
    assert!(simulation.run_until(10 * SECOND, is_retried)?, "the SDK did not sign again");
    simulation.heal_faults();
    let is_checking =
        |simulation: &Simulation| simulation.get_path_count(RarePath::ExpiryCheckExtended) > 0;
    assert!(simulation.run_until(10 * SECOND, is_checking)?, "no expiry check began");
    simulation.set_message_filter(|_, _, _| false);
    Ok(submission)
}

/// The unregistered key cannot read the account, so a completed check has this result.
fn assert_check_completes(mut simulation: Simulation, submission: Submission) -> TestResult {
    assert!(simulation.get_record(submission).result.is_none(), "the check ended in the stall");
    simulation.heal_faults();
    let is_complete = |simulation: &Simulation| simulation.get_record(submission).result.is_some();
    assert!(simulation.run_until(10 * SECOND, is_complete)?, "the check was not repeated");
    let result = &simulation.get_record(submission).result;
    assert!(matches!(result, Some(Err(SubmissionFailure::OutcomeInaccessible))), "{result:?}");
    simulation.finish().map(drop)
}

#[test]
fn expiry_check_of_a_denied_retry_outlasts_a_stall() -> TestResult {
    let mut simulation = start_simulation(0)?;
    let submission = stall_expiry_check(&mut simulation)?;
    simulation.run_for(30 * SECOND)?;
    assert_check_completes(simulation, submission)
}

/// The nodes restart with clocks that are an hour behind, get the check, and lose it in a second restart.
/// Their log clocks stay behind only if the power loss drops the latest commit, which is a random
/// draw. So every seed must complete the check, and some seed must reach the path.
#[test]
fn expiry_check_is_repeated_after_a_restart_with_earlier_clocks() -> TestResult {
    let mut path_count = 0;
    for seed in 0..32 {
        let mut simulation = start_simulation(seed)?;
        advance_clocks(&mut simulation, &ALL_NODES, HOUR);
        simulation.run_for(3 * SECOND)?;
        let submission = stall_expiry_check(&mut simulation)?;
        simulation.inject_fault(Fault::LosePower(ALL_NODES.to_vec()), Duration::ZERO);
        simulation.run_for(5 * SECOND)?;
        path_count += simulation.get_path_count(RarePath::ReadTimeoutCapped);
        // Nodes that are behind refuse the check, so only an attempt during the outage is lost.
        simulation.inject_fault(Fault::LosePower(ALL_NODES.to_vec()), 5 * SECOND);
        simulation.run_for(5 * SECOND)?;
        assert_check_completes(simulation, submission)?;
    }
    assert!(path_count > 0, "no seed reaches ReadTimeoutCapped");
    Ok(())
}

/// The reference matcher fires the switch between the two events, whatever request holds them.
#[test]
fn switch_of_0_ms_spares_a_later_order_of_its_request() -> TestResult {
    let mut simulation = start_simulation(0)?;
    let order = Order {
        pair: PairId(0),
        side: Side::Buy,
        price: Some(Price(1)),
        quantity: Quantity(1),
        time_in_force: TimeInForce::Gtc,
        self_trade: Default::default(),
    };
    let signed_count = simulation.get_client_statistics(0).signed_request_count;
    for action in [Action::SetDeadManSwitch { timeout_ms: Some(0) }, Action::Place(order)] {
        simulation.submit_action(0, SHARD, action, SubmitOptions::default());
    }
    simulation.wait_for_clients()?;
    let request_count = simulation.get_client_statistics(0).signed_request_count - signed_count;
    assert_eq!(request_count, 1, "the events must share a request");
    let statistics = simulation.finish()?;
    assert_eq!(statistics.get_count("dead-man removals"), 0);
    Ok(())
}
