//! Clients that send bad frames, stop reading, or exceed the connection limit.

use crate::fixture::{TIMEOUT, TestCluster, Trader, wait_until};
use crate::raw_connection::RawConnection;
use qcx_client::Wait;
use qcx_protocol::event::{Action, Event, Side};
use qcx_protocol::market_data::BookChangeKind;
use qcx_protocol::message::{ClientMessage, Lookup, MAX_CLIENT_FRAME_BYTES, NodeMessage};
use qcx_protocol::outcome::Leaf;
use qcx_protocol::request::Request;
use qcx_protocol::*;
use qcx_transport::TransportError;
use std::io::{Read, Write};
use std::net::TcpStream;

fn connect_client(cluster: &TestCluster) -> RawConnection {
    let mut client = RawConnection::connect(cluster.configs[0].client_listen_address, 0, None);
    assert!(matches!(client.receive_message(), NodeMessage::Welcome { .. }));
    client
}

#[track_caller]
fn assert_error_frame(client: &mut RawConnection, expected: &str) {
    let message = client.receive_message();
    assert!(
        matches!(&message, NodeMessage::Error { description } if description.contains(expected)),
        "{message:?}"
    );
    assert!(matches!(client.receive_frame(), Err(TransportError::Closed)));
}

#[test]
fn bad_frame_gets_its_cause_and_affects_no_other_client() {
    let cluster = TestCluster::start(|_| {});
    let ping = codec::encode(&ClientMessage::Ping { call: 1 });
    Trader::register(&cluster, "A0-USD").trade_during(|| {
        for (payload, expected) in [
            (vec![], "not a valid message"),
            (vec![0x7f; 40], "not a valid message"),
            ([&ping[..], &[0]].concat(), "1 trailing bytes"),
            (vec![0; MAX_CLIENT_FRAME_BYTES + 1], "frame has 65537 bytes; the limit is 65536"),
            (vec![0; 32 << 20], "frame has 33554432 bytes"),
        ] {
            let mut client = connect_client(&cluster);
            client.connection.queue_frame(&payload).unwrap();
            assert_error_frame(&mut client, expected);
        }
    });
    assert_eq!(cluster.sum_metric(0, "qcx_client_invalid_frames_total"), 5.0);
    wait_until("every connection is freed", || {
        let status = cluster.get_node(0).get_status();
        status.client_count == 0 && status.frontends.iter().all(|stage| stage.connection_count == 0)
    });
}

#[test]
fn client_that_stops_reading_is_disconnected_by_either_limit() {
    for (client_limit, total_limit) in [(1 << 16, usize::MAX), (usize::MAX, 1 << 16)] {
        let mut cluster = TestCluster::create();
        cluster.configs[0].network.max_client_unsent_bytes = client_limit;
        cluster.configs[0].network.max_total_client_unsent_bytes = total_limit;
        cluster.start_node(0);
        let [mut slow_client, others @ ..] = [(); 3].map(|()| connect_client(&cluster));
        let ping = codec::encode(&ClientMessage::Ping { call: u64::MAX });
        wait_until("the write fails", || slow_client.send_frames(&ping, 20_000).is_err());
        assert_eq!(cluster.sum_metric(0, "qcx_client_slow_disconnects_total"), 1.0);
        others.into_iter().for_each(|mut client| client.assert_responsive());
    }
}

#[test]
fn clients_are_balanced_over_frontends_up_to_the_limit() {
    let mut cluster = TestCluster::create();
    cluster.configs[0].network.max_client_count = 40;
    cluster.start_node(0);
    let mut clients: Vec<_> = (0..40).map(|_| connect_client(&cluster)).collect();
    wait_until("each frontend has half of the clients", || {
        cluster.get_node(0).get_status().frontends.iter().all(|stage| stage.connection_count == 20)
    });
    let address = cluster.configs[0].client_listen_address;
    assert_error_frame(&mut RawConnection::connect(address, 0, None), "limit of 40 clients");
    clients.pop();
    wait_until("a slot is free", || cluster.get_node(0).get_status().client_count == 39);
    connect_client(&cluster).assert_responsive();
}

#[test]
fn silent_and_plaintext_connections_are_closed() {
    let mut cluster = TestCluster::create();
    cluster.configs[0].network.client_handshake_timeout_ms = 100;
    cluster.start_node(0);
    let config = &cluster.configs[0];
    for address in [config.client_listen_address, config.peer_listen_address] {
        for request in ["", "GET / HTTP/1.1\r\n\r\n"] {
            let mut socket = TcpStream::connect(address).unwrap();
            socket.set_read_timeout(Some(TIMEOUT)).unwrap();
            socket.write_all(request.as_bytes()).unwrap();
            let result = socket.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
            assert!(matches!(result, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)));
        }
    }
    wait_until("failures are counted", || cluster.sum_metric(0, "qcx_handshake_failures") == 4.0);
}

#[test]
fn one_address_gets_a_limited_number_of_connections() {
    let mut cluster = TestCluster::create();
    cluster.configs[0].network.max_clients_per_address = 3;
    cluster.start_node(0);
    let mut clients: Vec<_> = (0..3).map(|_| connect_client(&cluster)).collect();
    let address = cluster.configs[0].client_listen_address;
    assert_error_frame(&mut RawConnection::connect(address, 0, None), "limit of 3 connections");
    clients.pop();
    wait_until("a slot is free", || cluster.get_node(0).get_status().client_count == 2);
    connect_client(&cluster).assert_responsive();
}

#[test]
fn idle_client_is_disconnected_and_an_active_one_is_not() {
    let mut cluster = TestCluster::create();
    cluster.configs[0].network.client_idle_timeout_ms = 3000;
    cluster.start_node(0);
    let [mut active, mut idle] = [(); 2].map(|()| connect_client(&cluster));
    wait_until("one client remains", || {
        active.assert_responsive();
        cluster.get_node(0).get_status().client_count == 1
    });
    assert_error_frame(&mut idle, "sent nothing for 3000 ms");
}

#[test]
fn every_subscriber_receives_a_mass_cancel_completely() {
    const ORDER_COUNT: usize = 20_000;
    let cluster = TestCluster::start(|_| {});
    let trader = Trader::register(&cluster, "A0-USD");
    let order = trader.pair.create_limit_order(Side::Sell, "1000", "1").unwrap();
    let pending =
        Vec::from_iter((0..ORDER_COUNT).map(|_| trader.seller.place_order(&trader.pair, order)));
    pending.into_iter().for_each(|pending| drop(pending.wait().unwrap()));
    let subscribers = [(); 40].map(|()| {
        let mut client = connect_client(&cluster);
        let message = ClientMessage::SubscribeMarket { shard: trader.pair.shard, is_enabled: true };
        client.connection.queue_message(&message).unwrap();
        client.connection.queue_message(&ClientMessage::Ping { call: 1 }).unwrap();
        while !matches!(client.receive_message(), NodeMessage::Pong { .. }) {}
        client
    });
    trader.seller.cancel_all_orders(&trader.pair).wait().unwrap();
    for mut client in subscribers {
        let mut removal_count = 0;
        while removal_count < ORDER_COUNT {
            let NodeMessage::Batch(batch) = client.receive_message() else { continue };
            for leaf in batch.leaves {
                assert!(leaf.proof.verify(&leaf.bytes, &batch.header.header.outcomes_root));
                let Ok(Leaf::Market(update)) = codec::decode(&leaf.bytes) else {
                    panic!("expected Leaf::Market")
                };
                let changes = update.changes.iter();
                removal_count +=
                    changes.filter(|change| change.kind == BookChangeKind::Removed).count();
            }
        }
        assert_eq!(removal_count, ORDER_COUNT);
    }
}

/// The pongs of one iteration have the same `time`.
#[test]
fn burst_of_calls_is_answered_in_order_over_many_iterations() {
    let cluster = TestCluster::start(|_| {});
    let mut client = connect_client(&cluster);
    for call in 0..100_000 {
        client.connection.queue_message(&ClientMessage::Ping { call }).unwrap();
    }
    let times = Vec::from_iter((0..100_000).map(|expected| match client.receive_message() {
        NodeMessage::Pong { call, time } if call == expected => time,
        message => panic!("expected the pong of call {expected}: {message:?}"),
    }));
    let max_call_count = times.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap();
    assert!(max_call_count < 5000, "{max_call_count}");
}

#[test]
fn requests_without_an_account_are_spread_over_iterations() {
    let cluster = TestCluster::start(|_| {});
    let (mut client, key) = (connect_client(&cluster), SecretKey::from_seed(&[1; 32]));
    let request = Request {
        shard: ShardId(0),
        account: AccountId(1),
        key: key.public_key(),
        after: None,
        expires_at: Timestamp::MAX,
        events: vec![Event::new(OrderNumber(1), Action::CancelAll { pair: PairId(0) })],
        approvals: Vec::new(),
    };
    let submit = ClientMessage::Submit(SignedRequest::sign(request, &Digest::ZERO, &key).unwrap());
    for call in 0..20 {
        (0..300).for_each(|_| client.connection.queue_message(&submit).unwrap());
        client.connection.queue_message(&ClientMessage::Ping { call }).unwrap();
    }
    let times = (0..20 * 301).filter_map(|_| match client.receive_message() {
        NodeMessage::Pong { time, .. } => Some(time),
        _ => None,
    });
    assert_eq!(std::collections::BTreeSet::from_iter(times).len(), 20);
}

#[test]
fn lookups_of_a_client_that_does_not_read_fill_no_buffer() {
    const CALL_COUNT: u64 = 2000;
    let cluster = TestCluster::start(|config| config.network.max_client_unsent_bytes = 8 << 20);
    let mut trader = Trader::register(&cluster, "A0-USD");
    for pending in Vec::from_iter((0..500).flat_map(|_| trader.submit_trade())) {
        pending.wait().unwrap();
    }
    wait_until("node 0 has executed the trades", || {
        cluster.sum_metric(0, "qcx_executed_events") >= 1004.0
    });
    let mut client = connect_client(&cluster);
    let send_lookup = |client: &mut RawConnection, call| {
        let lookup = Lookup::MarketFeed { shard: trader.pair.shard, first_index: 1 };
        client.send_frames(&codec::encode(&ClientMessage::Lookup { call, lookup }), 1).unwrap();
    };
    (0..CALL_COUNT).for_each(|call| send_lookup(&mut client, call));
    wait_until("every lookup has ended", || {
        let history = cluster.get_node(0).get_status().groups.remove(0).history;
        history.lookup_count >= CALL_COUNT && history.queued_lookup_count == 0
    });
    assert_eq!(cluster.sum_metric(0, "qcx_client_slow_disconnects_total"), 0.0);
    (0..CALL_COUNT).for_each(|_| drop(client.receive_message()));
    for call in 0..50 {
        send_lookup(&mut client, call);
        assert!(matches!(client.receive_message(), NodeMessage::LookupReply { .. }));
    }
}
