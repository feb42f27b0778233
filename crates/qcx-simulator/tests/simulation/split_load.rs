//! Clients that each reach one node, so that their load exceeds the relay quota of every honest peer.

use crate::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::request::{MAX_EVENTS_PER_REQUEST, Request};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::{OPERATOR_COUNT, OrderNumber, PairId, SignedRequest};

/// Client `i` loads node `i`. This one sends its orders to all nodes.
const TRADER: usize = OPERATOR_COUNT;
const STEP: Duration = Duration::from_millis(20);

/// The request bypasses the SDK, whose verification of every receipt would dominate the test's time.
pub fn sign_full_request(simulation: &mut Simulation, client: usize) -> SignedRequest {
    let action = Action::Cancel { pair: PairId(0), target: OrderNumber(0) };
    let create_event = |_| Event::new(simulation.reserve_number(client), action.clone());
    let events = Vec::from_iter((0..MAX_EVENTS_PER_REQUEST).map(create_event));
    let template = simulation.sign_request(client, events[0].clone(), None);
    let request = Request { events, ..Request::clone(&template.decode_part(0)) };
    let key = derive_test_key("account", client as u64);
    SignedRequest::sign(request, &simulation.get_context(0).cluster_id, &key).unwrap()
}

/// Sends `request_count` requests to each running node in each of `step_count` steps. The trader's
/// orders of that time and of the next second must meet `LIVENESS_LIMIT`.
fn check_split_load(node_count: usize, request_count: usize, step_count: usize) -> TestResult {
    let config = SimulationConfig {
        network: NetworkConditions::with_delay(Duration::from_millis(30)),
        client_count: TRADER + 1,
        checkpoint_interval: 1 << 30,
        replica: Default::default(),
        ..SimulationConfig::new(0)
    };
    let mut simulation = Simulation::start(config, None)?;
    for node in node_count..OPERATOR_COUNT {
        simulation.inject_fault(Fault::Kill(node), 1000 * SECOND);
    }
    let mut submissions = Vec::new();
    for step in 0..step_count + 50 {
        for node in (0..node_count).filter(|_| step < step_count) {
            for _ in 0..request_count {
                let message = ClientMessage::Submit(sign_full_request(&mut simulation, node));
                simulation.send_client_message(node, node, &message);
            }
        }
        submissions.push(simulation.submit_order(TRADER, OperatorSet::ALL));
        simulation.run_for(STEP)?;
    }
    for submission in submissions {
        simulation.wait_for_receipt(submission, 10 * SECOND)?;
        let record = simulation.get_record(submission);
        let latency = record.completed_at.unwrap() - record.submitted_at;
        assert!(latency < LIVENESS_LIMIT, "an order of {:?} took {latency:?}", record.submitted_at);
    }
    // A peer's balance and one proposal's allowance cover about 520 of these requests.
    let relayed_count = get_status(&simulation, 0).ordering.relayed_request_count as usize;
    assert!(relayed_count > 600 * (node_count - 1), "only {relayed_count} requests were relayed");
    Ok(())
}

#[test]
fn burst_that_is_split_between_the_nodes_stalls_no_order() -> TestResult {
    check_split_load(OPERATOR_COUNT, 800, 1)
}

#[test]
fn load_that_is_split_between_three_running_nodes_stalls_no_order() -> TestResult {
    check_split_load(3, 14, 150)
}
