//! Reads and requests that reach only some replicas of an idle group.

use crate::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::query::Query;
use qcx_protocol::{PairId, ShardId, SignedRequest};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage::{CompactProposal, Proposal, Segment};

const SHARD: ShardId = ShardId(0);
const HONEST_CLIENT: usize = 2;

fn assert_read_completes(simulation: &mut Simulation, client: usize) -> TestResult {
    let started_at = simulation.now();
    simulation.start_read(client, SHARD, Query::Markets);
    simulation.wait_for_clients()?;
    assert!(simulation.now() - started_at < SECOND, "{:?}", simulation.now() - started_at);
    Ok(())
}

#[test]
fn read_from_two_nodes_completes_and_the_group_is_idle_again() -> TestResult {
    for nodes in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let mut simulation = start_simulation(0)?;
        commit_orders(&mut simulation, 1)?;
        for node in nodes {
            simulation.inject_fault(Fault::DisconnectClients(node), 100 * SECOND);
        }
        simulation.run_for(SECOND)?;
        assert_read_completes(&mut simulation, 0)?;
        simulation.run_for(SECOND)?;
        let view = get_status(&simulation, 0).ordering.view;
        simulation.run_for(SECOND)?;
        assert_eq!(get_status(&simulation, 0).ordering.view, view);
    }
    Ok(())
}

fn send_to_first_node(simulation: &mut Simulation, client: usize, is_valid: bool) {
    let (number, action) =
        (simulation.reserve_number(client), Action::CancelAll { pair: PairId(0) });
    let request = simulation.sign_request(client, Event::new(number, action), None);
    let mut bytes = request.as_bytes().to_vec();
    bytes[40] ^= u8::from(!is_valid);
    let message = ClientMessage::Submit(SignedRequest::from_bytes(&bytes).unwrap());
    simulation.send_client_message(client, 0, &message);
}

/// Two accounts raise their limits with valid requests, and then send node 0 invalid ones.
fn start_with_forgery_deficit() -> Result<Simulation, Violation> {
    let config = SimulationConfig { client_count: 3, ..SimulationConfig::new(0) };
    let mut simulation = Simulation::start(config, None)?;
    for is_valid in [true, false] {
        (0..200).for_each(|index| send_to_first_node(&mut simulation, index % 2, is_valid));
        simulation.run_for(SECOND / 4)?;
    }
    Ok(simulation)
}

#[test]
fn node_in_a_forgery_deficit_relays_valid_requests() -> TestResult {
    let mut simulation = start_with_forgery_deficit()?;
    for timeout in [LIVENESS_LIMIT, SECOND / 10] {
        let feed_index = simulation.get_confirmed_index(HONEST_CLIENT, SHARD);
        send_to_first_node(&mut simulation, HONEST_CLIENT, true);
        simulation.run_for(timeout)?;
        assert_eq!(simulation.get_confirmed_index(HONEST_CLIENT, SHARD), feed_index + 1);
    }
    assert_eq!(get_status(&simulation, 1).ordering.excluded, Some(OperatorId::ALL[0]));
    Ok(())
}

#[test]
fn read_cancels_a_forgery_deficit_while_a_watermark_is_withheld() -> TestResult {
    let mut simulation = start_with_forgery_deficit()?;
    // Sequences the forgeries, which would otherwise cancel the deficit themselves.
    simulation.run_for(SECOND / 2)?;
    simulation.set_message_filter(|sender, _, message| match message {
        PeerMessage::Ordering(Proposal(_) | CompactProposal(_)) => matches!(sender, 1 | 2),
        PeerMessage::Ordering(Segment(_)) => sender != 3,
        _ => true,
    });
    send_to_first_node(&mut simulation, HONEST_CLIENT, true);
    simulation.run_for(SECOND / 100)?;
    assert_read_completes(&mut simulation, HONEST_CLIENT)
}

#[test]
fn forgeries_of_other_accounts_do_not_pause_relaying() {
    let mut simulation = start_with_forgery_deficit().unwrap();
    let expected = simulation.get_confirmed_index(HONEST_CLIENT, SHARD) + 1;
    send_to_first_node(&mut simulation, HONEST_CLIENT, true);
    simulation.run_for(SECOND).unwrap();
    let feed_index = simulation.get_confirmed_index(HONEST_CLIENT, SHARD);
    assert_eq!(feed_index, expected, "the valid request waits for the pause");
}
