//! Connections that hold operator 0's TLS key and misbehave towards operator 1.

use crate::fixture::{TIMEOUT, TestCluster, Trader};
use crate::raw_connection::RawConnection;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::testing::derive_test_seed;
use qcx_protocol::{Digest, OperatorId, codec};
use qcx_replica::PeerMessage;
use qcx_replica::execution::ExecutionMessage;
use qcx_replica::history::HistoryMessage;
use qcx_replica::ordering::OrderingMessage;
use qcx_transport::TlsIdentity;
use rustix::net;
use std::io::{ErrorKind, Read};
use std::net::{SocketAddr, TcpStream};

/// The latest and the earliest peer protocol, and the latest rules version.
type Versions = (u32, u32, RulesNumber);
/// The wire form of the first frame: versions, cluster ID, groups and lane.
type Hello = (Versions, Digest, &'static [u16], u8);

const OWN: Versions = (7, 6, RulesNumber(RulesVersion::LATEST.to_number()));
/// A list of headers for group 0 that ends after its count.
const MALFORMED_FRAME: &[u8] = &[0, 1, 0, 0x7f];

fn connect_peer(cluster: &TestCluster, key_index: u64, hello: Hello) -> RawConnection {
    let identity = TlsIdentity::from_seed(&derive_test_seed("tls", key_index));
    let mut peer =
        RawConnection::connect(cluster.configs[1].peer_listen_address, 1, Some(&identity));
    peer.connection.queue_message(&hello).unwrap();
    peer
}

#[test]
fn handshake_requires_the_key_version_cluster_and_group() {
    let mut cluster = TestCluster::create();
    cluster.configs[1].network.peer_timeout_ms = 30_000;
    cluster.start_node(1);
    let cluster_id = cluster.genesis.compute_cluster_id();
    for (key_index, hello) in [
        (9, (OWN, cluster_id, &[0][..], 0)),
        (2, (OWN, cluster_id, &[0], 0)),
        (0, ((5, 5, OWN.2), cluster_id, &[0], 0)),
        (0, ((9, 8, OWN.2), cluster_id, &[0], 0)),
        (0, (OWN, Digest([0; 32]), &[0], 0)),
        (0, (OWN, cluster_id, &[2], 0)),
        (0, (OWN, cluster_id, &[0], 2)),
    ] {
        assert!(connect_peer(&cluster, key_index, hello).receive_frame().is_err(), "{hello:?}");
    }
    // Group 0 is in another channel than group 1, and the node does not host group 4.
    let reply =
        connect_peer(&cluster, 0, (OWN, cluster_id, &[4, 1, 0], 1)).receive_frame().unwrap();
    assert_eq!(codec::decode::<(Versions, Vec<u16>)>(&reply).unwrap(), (OWN, vec![1]));
}

#[test]
fn silent_peer_and_malformed_message_end_the_connection() {
    let mut cluster = TestCluster::create();
    cluster.start_node(1);
    let foreign_frame =
        codec::encode(&(1u16, PeerMessage::Execution(ExecutionMessage::Headers(Vec::new()))));
    for (payload, expected_count) in [(&[][..], 1.0), (MALFORMED_FRAME, 2.0), (&foreign_frame, 3.0)]
    {
        let mut peer =
            connect_peer(&cluster, 0, (OWN, cluster.genesis.compute_cluster_id(), &[0], 0));
        peer.connection.queue_frame(payload).unwrap();
        peer.wait_until_closed();
        assert_eq!(cluster.sum_metric(1, "qcx_peer_disconnects_total"), expected_count);
        assert_eq!(cluster.get_node(1).get_status().groups[0].connected_peers, []);
    }
}

#[test]
fn later_release_connects_and_its_new_kinds_of_message_are_ignored() {
    let mut cluster = TestCluster::create();
    cluster.configs[1].network.peer_timeout_ms = 3_600_000;
    cluster.start_node(1);
    let hello: Hello = ((8, 6, RulesNumber(9)), cluster.genesis.compute_cluster_id(), &[0], 0);
    let identity = TlsIdentity::from_seed(&derive_test_seed("tls", 0));
    let mut peer =
        RawConnection::connect(cluster.configs[1].peer_listen_address, 1, Some(&identity));
    peer.connection.queue_message(&(hello, "a later field")).unwrap();
    peer.receive_frame().unwrap();
    for kind in [&[0x7f][..], &[0, 0x7f], &[1, 0x7f], &[2, 0x7f], &[3, 0x7f]] {
        peer.send_frames(&[&[0], kind, b"content"].concat(), 1).unwrap();
    }
    let known = codec::encode(&(0u16, PeerMessage::Execution(ExecutionMessage::Headers(vec![]))));
    peer.send_frames(&known, 1).unwrap();
    // Frames are read in order, so this one counts only if no earlier one has ended the connection.
    peer.send_frames(&known[..known.len() - 1], 1).unwrap();
    peer.wait_until_closed();
    assert_eq!(cluster.sum_metric(1, "qcx_peer_received_bytes_total"), known.len() as f64);
}

/// Operator 1 is part of the only quorum, so trades commit only if it keeps serving its other peers.
#[test]
fn flooding_peer_does_not_starve_the_quorum() {
    let mut cluster = TestCluster::start(|config| config.network.peer_timeout_ms = 30_000);
    cluster.nodes[0] = None;
    let mut trader = Trader::register(&cluster, "A0-USD");
    let mut peer = connect_peer(&cluster, 0, (OWN, cluster.genesis.compute_cluster_id(), &[0], 0));
    peer.receive_frame().unwrap();
    let messages = [
        PeerMessage::Execution(ExecutionMessage::Headers(Vec::new())),
        PeerMessage::Ordering(OrderingMessage::Chain { first_height: 1, blocks: Vec::new() }),
    ];
    let mut send_flood = || {
        messages.iter().for_each(|message| {
            peer.send_frames(&codec::encode(&(0u16, message)), 100_000).unwrap()
        });
    };
    send_flood();
    std::thread::scope(|scope| {
        let trading = scope.spawn(|| (0..20).for_each(|_| drop(trader.execute_trade())));
        while !trading.is_finished() {
            send_flood();
        }
    });
    trader.assert_balance();
    assert!(
        cluster.get_node(1).get_status().groups[0].connected_peers.contains(&OperatorId::ALL[0])
    );
}

#[test]
fn frame_that_decodes_to_many_times_its_size_ends_the_connection() {
    let mut cluster = TestCluster::create();
    cluster.configs[1].network.peer_timeout_ms = 3_600_000;
    cluster.start_node(1);
    let mut peer = connect_peer(&cluster, 0, (OWN, cluster.genesis.compute_cluster_id(), &[0], 1));
    let message = HistoryMessage::Batches { first_height: 1, records: Vec::new() };
    let mut frame = codec::encode(&(0u16, PeerMessage::History(message)));
    frame.pop();
    // Each zero is an empty record, which takes 32 bytes in memory.
    codec::encode_into(&vec![0u8; 9 << 20], &mut frame);
    peer.connection.queue_frame(&frame).unwrap();
    peer.wait_until_closed();
}

#[test]
fn one_address_cannot_evict_the_handshakes_of_another() {
    let mut cluster = TestCluster::create();
    cluster.configs[0].network.peer_timeout_ms = 2 * TIMEOUT.as_millis() as u64;
    cluster.start_node(0);
    let connect_from = |source: [u8; 4]| {
        let socket = net::socket(net::AddressFamily::INET, net::SocketType::STREAM, None).unwrap();
        net::bind(&socket, &SocketAddr::from((source, 0))).unwrap();
        net::connect(&socket, &cluster.configs[0].peer_listen_address).unwrap();
        TcpStream::from(socket)
    };
    let mut oldest = connect_from([127, 0, 0, 2]);
    let mut flood: Vec<_> = (0..200).map(|_| connect_from([127, 0, 0, 3])).collect();
    flood[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(flood[0].read(&mut [0]).unwrap(), 0);
    oldest.set_nonblocking(true).unwrap();
    assert_eq!(oldest.read(&mut [0]).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
}

#[test]
fn unrequested_large_message_is_freed_on_the_bulk_thread() {
    let mut cluster = TestCluster::create();
    cluster.configs[1].network.peer_timeout_ms = 3_600_000;
    cluster.start_node(1);
    let mut peer = connect_peer(&cluster, 0, (OWN, cluster.genesis.compute_cluster_id(), &[0], 1));
    let message = ExecutionMessage::Attestations(vec![Digest::ZERO; 2_200_000]);
    peer.connection.queue_message(&(0u16, PeerMessage::Execution(message))).unwrap();
    peer.connection.queue_frame(MALFORMED_FRAME).unwrap();
    peer.wait_until_closed();
    assert_eq!(cluster.sum_metric(1, "qcx_peer_dropped"), 1.0, "the message reached its stage");
}
