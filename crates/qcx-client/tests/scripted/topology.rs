//! The client follows the topology that the nodes serve, and its shards' moves.

use crate::group_isolation::{NOW, connect_nodes, create_two_group_topology};
use crate::venue::*;
use qcx_protocol::shard_move::{GroupDefinition, MovedShard, ReadinessReport, SourceReport};
use qcx_protocol::testing::{append_test_change, derive_test_key};
use qcx_protocol::topology::{AddedGroup, FollowerAddress, Topology};

const ADDED_GROUP: GroupId = GroupId(20_000);

fn create_later_topology(version: u64) -> Topology {
    let added_groups = vec![AddedGroup { group: ADDED_GROUP, shards: vec![ShardId(1)] }];
    Topology { version, added_groups, ..create_two_group_topology(ADDED_GROUP) }
}

fn connect_core(topology: &Topology) -> ClientCore {
    let genesis = create_test_genesis(2, 1);
    let mut core = ClientCore::new(&genesis, topology, Default::default()).unwrap();
    connect_nodes(&mut core, topology.nodes.len());
    core
}

fn serve_topology(core: &mut ClientCore, node: usize, topology: &Topology) -> Option<u64> {
    core.on_message(NOW, node, NodeMessage::Topology(topology.to_served()));
    core.take_served_topology().map(|topology| topology.version)
}

#[test]
fn topology_needs_two_operators_that_serve_it_alike() {
    let mut core = connect_core(&create_topology());
    let (honest, mut forged) = (create_later_topology(1), create_later_topology(1));
    forged.nodes[4].client_address = "forged.invalid:1".to_owned();
    assert_eq!(serve_topology(&mut core, 0, &forged), None);
    assert_eq!(serve_topology(&mut core, 0, &Topology { version: u64::MAX, ..forged }), None);
    assert_eq!(serve_topology(&mut core, 1, &honest), None);
    assert_eq!(serve_topology(&mut core, 1, &honest), None);
    // Neither the order of the entries nor the peer addresses matter.
    let mut reordered = honest.clone();
    reordered.nodes.reverse();
    reordered.nodes[0].peer_address = "private.invalid:1".to_owned();
    assert_eq!(serve_topology(&mut core, 2, &reordered), Some(1));
}

#[test]
fn client_keeps_its_own_addresses_unless_the_served_version_is_higher() {
    let mut core = connect_core(&create_later_topology(2));
    for (version, expected) in [(1, None), (2, None), (3, Some(3))] {
        assert_eq!(serve_topology(&mut core, 0, &create_later_topology(version)), None);
        // This is the same operator's other node.
        assert_eq!(serve_topology(&mut core, 4, &create_later_topology(version)), None);
        assert_eq!(serve_topology(&mut core, 1, &create_later_topology(version)), expected);
    }
}

fn change_seat(seat: usize) -> NodeMessage {
    let mut chain = CommitteeChain::from_genesis(&create_test_genesis(2, 1));
    append_test_change(&mut chain, OperatorId::ALL[seat]);
    NodeMessage::CommitteeChanged(chain.changes().to_vec())
}

#[test]
fn claim_of_a_retired_or_disconnected_operator_confirms_no_later_one() {
    let claims = [
        NodeMessage::Topology(create_later_topology(2).to_served()),
        NodeMessage::GroupStarted(ADDED_GROUP),
    ];
    let endings: [fn(&mut ClientCore); 3] =
        [|_| {}, |core| core.on_disconnected(7), |core| core.on_message(NOW, 0, change_seat(3))];
    for claim in claims {
        for (index, end_claim) in endings.into_iter().enumerate() {
            let mut core = connect_core(&create_later_topology(1));
            core.on_message(NOW, 7, claim.clone());
            end_claim(&mut core);
            core.on_message(NOW, 6, claim.clone());
            let is_confirmed =
                core.take_served_topology().is_some() || core.list_shard_groups()[1] == ADDED_GROUP;
            assert_eq!(is_confirmed, index == 0, "ending {index} of {claim:?}");
        }
    }
}

#[test]
fn later_topology_of_a_node_withdraws_its_earlier_one() {
    for version in [0, 1] {
        let mut core = connect_core(&create_topology());
        assert_eq!(serve_topology(&mut core, 3, &create_later_topology(9)), None);
        assert_eq!(serve_topology(&mut core, 3, &create_later_topology(version)), None);
        assert_eq!(serve_topology(&mut core, 2, &create_later_topology(9)), None);
    }
}

#[test]
fn readiness_certificate_waits_until_the_source_group_has_its_committee() {
    let mut core = connect_core(&create_later_topology(1));
    let (source, change) = (GroupId(0), change_seat(3));
    let shards = vec![MovedShard { shard: ShardId(1), source }];
    let definition = GroupDefinition { group: ADDED_GROUP, shards };
    core.on_message(NOW, 4, change.clone());
    for node in 0..3 {
        let key = derive_test_key("operator", node as u64);
        let signature = key.sign(&core.committee().cluster_id, &definition);
        let report = ReadinessReport { definition: definition.clone(), signature };
        core.on_message(NOW, node, NodeMessage::Readiness(vec![SourceReport { source, report }]));
    }
    for node in 0..3 {
        let missing = core.find_readiness_certificate(&definition).unwrap_err();
        assert_eq!(missing.len(), OPERATOR_COUNT - node);
        core.on_message(NOW, node, change.clone());
    }
    assert_eq!(core.find_readiness_certificate(&definition).unwrap().signer_epoch, 1);
}

#[test]
fn outdated_file_changes_only_the_followers_of_a_served_topology() {
    let mut core = connect_core(&create_topology());
    let mut served = Topology { version: 1, ..create_topology() };
    served.nodes[3].client_address = "moved.invalid:1".to_owned();
    serve_topology(&mut core, 0, &served);
    core.on_message(NOW, 1, NodeMessage::Topology(served.to_served()));
    let adopted = core.take_served_topology().unwrap();
    assert_eq!(core.set_topology(&adopted), Ok(vec![3]));

    let followers = vec![FollowerAddress {
        groups: vec![GroupId(0)],
        client_address: "follower.invalid:1".to_owned(),
        tls_key: derive_account_key(AccountId(1)).public_key(),
    }];
    let outdated = Topology { followers: followers.clone(), ..create_topology() };
    assert_eq!(core.set_topology(&outdated), Ok(Vec::new()));
    assert_eq!(core.topology().nodes[3].client_address, "moved.invalid:1");
    assert_eq!((core.topology().version, &core.topology().followers), (1, &followers));
    assert_eq!(core.set_topology(&Topology { version: 1, ..outdated }), Ok(vec![3]));
}

#[test]
fn two_announcements_route_only_the_shards_of_their_group() {
    let mut core = connect_core(&create_later_topology(1));
    for (node, expected) in [(0, GroupId(0)), (4, GroupId(0)), (4, GroupId(0)), (5, ADDED_GROUP)] {
        core.on_message(NOW, node, NodeMessage::GroupStarted(ADDED_GROUP));
        assert_eq!(core.list_shard_groups(), [GroupId(0), expected]);
    }
}

#[test]
fn nodes_that_gain_an_added_group_keep_their_connections_and_their_announcements() {
    let mut core = connect_core(&create_topology());
    let mut later = Topology { nodes: create_topology().nodes, ..create_later_topology(1) };
    later.nodes.iter_mut().for_each(|node| node.groups.push(ADDED_GROUP));
    for node in 0..2 {
        core.on_message(NOW, node, NodeMessage::GroupStarted(ADDED_GROUP));
    }
    assert_eq!(core.list_shard_groups(), [GroupId(0); 2]);
    assert_eq!(core.set_topology(&later), Ok(Vec::new()));
    assert!(core.is_ready());
    assert_eq!(core.list_shard_groups(), [GroupId(0), ADDED_GROUP]);
}

#[test]
fn logins_at_a_group_that_waits_for_its_shards_are_paced() {
    let mut core = connect_core(&create_topology());
    for account in (0..200).map(AccountId) {
        let key = core.add_key(derive_account_key(account));
        core.log_in(key, ShardId(1)).unwrap();
    }
    core.set_topology(&create_later_topology(1)).unwrap();
    let welcome = NodeMessage::Welcome {
        protocol_version: PROTOCOL_VERSION,
        cluster_id: core.committee().cluster_id,
        challenge: Digest::ZERO,
        time: NOW,
        committee_changes: Vec::new(),
    };
    core.on_message(NOW, OPERATOR_COUNT, welcome);
    let login_counts = (0..6).map(|step| {
        core.flush(NOW + Duration::from_millis(50 * step));
        let is_login = |output: &ClientOutput| {
            matches!(output, ClientOutput::Send(OPERATOR_COUNT, ClientMessage::Login { .. }))
        };
        std::iter::from_fn(|| core.pop_output()).filter(is_login).count()
    });
    let login_counts = Vec::from_iter(login_counts);
    assert!(login_counts.iter().all(|&count| count <= 64), "{login_counts:?}");
    assert_eq!(login_counts.iter().sum::<usize>(), 200);
}

#[test]
fn height_of_an_unlisted_group_does_not_block_later_reads() {
    let mut venue = Venue::new();
    for (replica, key) in venue.replicas.iter_mut().zip(venue.operator_keys.clone()) {
        let cluster_id = venue.committee.cluster_id;
        replica.set_filter(move |mut message| {
            if let NodeMessage::ReadReply { answer, signature, .. } = &mut message {
                answer.height += 1_000_000;
                *signature = key.sign(&cluster_id, &**answer);
            }
            Some(message)
        });
    }
    for node in 0..OPERATOR_COUNT {
        let time = venue.get_client_time();
        venue.core.on_message(time, node, NodeMessage::GroupStarted(ADDED_GROUP));
    }
    for _ in 0..2 {
        let id = venue.core.start_read(SHARD, Query::Markets, None).unwrap();
        venue.run_milliseconds(100);
        let is_answer = |event: &ClientEvent| matches!(event, ClientEvent::ReadCompleted(read, Ok(_)) if *read == id);
        assert!(venue.events.iter().any(is_answer));
        venue.update_replicas(|replica| replica.set_filter(Some));
    }
}
