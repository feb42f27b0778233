//! A group that does not answer delays no call to another group.

use crate::venue::*;
use qcx_protocol::topology::Topology;

pub const NOW: Timestamp = Timestamp(1 << 40);
const STALLED_SHARD: ShardId = ShardId(1);

/// Nodes 0 to 3 host group 0, and nodes 4 to 7 host `other_group`.
pub fn create_two_group_topology(other_group: GroupId) -> Topology {
    let mut topology = create_topology();
    topology.nodes.extend_from_within(..);
    topology.nodes[OPERATOR_COUNT..].iter_mut().for_each(|node| node.groups = vec![other_group]);
    topology
}

pub fn connect_nodes(core: &mut ClientCore, node_count: usize) {
    for node in 0..node_count {
        let welcome = NodeMessage::Welcome {
            protocol_version: PROTOCOL_VERSION,
            cluster_id: core.committee().cluster_id,
            challenge: Digest::ZERO,
            time: NOW,
            committee_changes: Vec::new(),
        };
        core.on_message(NOW, node, welcome);
    }
    exchange_messages(core, NOW);
}

/// Answers all pings, and returns the other messages to node 0.
fn exchange_messages(core: &mut ClientCore, time: Timestamp) -> Vec<ClientMessage> {
    let mut messages = Vec::new();
    core.flush(time);
    while let Some(ClientOutput::Send(node, message)) = core.pop_output() {
        match message {
            ClientMessage::Ping { call } => {
                core.on_message(time, node, NodeMessage::Pong { call, time })
            }
            _ => messages.extend((node == 0).then_some(message)),
        }
    }
    messages
}

#[test]
fn stalled_group_uses_none_of_the_limits_of_another() {
    let config = ClientConfig { max_pending_count: 500, ..Default::default() };
    let topology = create_two_group_topology(GroupId(1));
    let mut core = ClientCore::new(&create_test_genesis(2, 2), &topology, config).unwrap();
    connect_nodes(&mut core, topology.nodes.len());
    let key = core.add_key(derive_account_key(TRADER));
    let start_calls = |core: &mut ClientCore, shard, number| {
        let origin = Origin { shard, account: TRADER, key };
        [
            core.submit_event(origin, create_buy(number), Default::default()).err(),
            core.start_read(shard, Query::Markets, None).err(),
        ]
    };
    for number in 0..500 {
        assert_eq!(start_calls(&mut core, STALLED_SHARD, number), [None, None]);
    }
    for error in start_calls(&mut core, STALLED_SHARD, 500) {
        assert_eq!(error, Some(InputError::TooManyPending(500)));
    }
    exchange_messages(&mut core, NOW);
    assert_eq!(start_calls(&mut core, SHARD, 0), [None, None]);
    let messages = exchange_messages(&mut core, NOW);
    assert!(matches!(messages[..], [.., ClientMessage::Submit(_), ClientMessage::Read { .. }]));
}

#[test]
fn dedicated_group_that_is_not_running_does_not_hold_back_orders() {
    for (is_connection_refused, delay_ms) in [(true, 0), (false, 500)] {
        let topology = create_two_group_topology(SHARD.to_dedicated_group());
        let mut core =
            ClientCore::new(&create_test_genesis(1, 1), &topology, Default::default()).unwrap();
        connect_nodes(&mut core, OPERATOR_COUNT);
        if is_connection_refused {
            (OPERATOR_COUNT..topology.nodes.len()).for_each(|node| core.on_disconnected(node));
        }
        let origin =
            Origin { shard: SHARD, account: TRADER, key: core.add_key(derive_account_key(TRADER)) };
        core.submit_event(origin, create_buy(1), Default::default()).unwrap();
        let messages = exchange_messages(&mut core, NOW + Duration::from_millis(delay_ms));
        assert!(matches!(messages[..], [.., ClientMessage::Submit(_)]));
    }
}

#[test]
fn two_announcements_route_a_shard_to_its_dedicated_group() {
    let topology = create_two_group_topology(SHARD.to_dedicated_group());
    let mut core =
        ClientCore::new(&create_test_genesis(1, 1), &topology, Default::default()).unwrap();
    connect_nodes(&mut core, OPERATOR_COUNT + 2);
    for (node, expected) in [(4, GroupId(0)), (4, GroupId(0)), (5, SHARD.to_dedicated_group())] {
        core.on_message(NOW, node, NodeMessage::ShardMoved { shard: SHARD });
        assert_eq!(core.list_shard_groups(), [expected]);
    }
}

#[test]
fn orders_wait_briefly_for_a_third_announcement() {
    for (announcer_count, delay_ms, expected) in [(2, 300, false), (2, 400, true), (3, 0, true)] {
        let mut topology = create_two_group_topology(SHARD.to_dedicated_group());
        topology.nodes.rotate_left(OPERATOR_COUNT);
        let mut core =
            ClientCore::new(&create_test_genesis(1, 1), &topology, Default::default()).unwrap();
        connect_nodes(&mut core, topology.nodes.len());
        for node in 0..announcer_count {
            core.on_message(NOW, node, NodeMessage::ShardMoved { shard: SHARD });
        }
        let origin =
            Origin { shard: SHARD, account: TRADER, key: core.add_key(derive_account_key(TRADER)) };
        core.submit_event(origin, create_buy(1), Default::default()).unwrap();
        let messages = exchange_messages(&mut core, NOW + Duration::from_millis(delay_ms));
        assert_eq!(matches!(messages[..], [.., ClientMessage::Submit(_)]), expected, "{delay_ms}");
    }
}
