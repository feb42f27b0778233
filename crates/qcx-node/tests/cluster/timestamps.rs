//! The timestamps of messages that a stalled frontend reads late.

use crate::fixture::TestCluster;
use crate::raw_connection::RawConnection;
use qcx_node::{BoxedFrontend, Node, StageWrapper};
use qcx_protocol::message::{ClientMessage, NodeMessage};
use qcx_protocol::{Timestamp, codec};
use qcx_replica::frontend::{FrontendContext, FrontendInput};
use qcx_replica::{Effect, Outbox, Stage};
use qcx_transport::Clock;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

/// Reports each message's timestamp twice, and blocks until the test has received both.
#[derive(Clone)]
struct BlockingFrontend(SyncSender<Timestamp>);

impl Stage for BlockingFrontend {
    type Input = FrontendInput;

    fn handle(&mut self, input: FrontendInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            FrontendInput::Connected(id) => {
                outbox.push(Effect::SendToClient(id, NodeMessage::Pong { call: 0, time: now }));
            }
            FrontendInput::Message(..) => (0..2).for_each(|_| self.0.send(now).unwrap()),
            _ => {}
        }
    }

    fn poll(&mut self, _: Timestamp, _: &mut Outbox) -> Option<Timestamp> {
        None
    }
}

impl StageWrapper for BlockingFrontend {
    fn wrap_frontend(&mut self, _: &FrontendContext, _: BoxedFrontend) -> BoxedFrontend {
        Box::new(self.clone())
    }
}

#[test]
fn message_that_arrives_during_a_stall_keeps_its_arrival_time() {
    let (cluster, stall) = (TestCluster::create(), Duration::from_millis(300));
    let (sender, receiver) = mpsc::sync_channel(0);
    let config = &cluster.configs[0];
    let _node = Node::start_with_wrapper(config.clone(), &mut BlockingFrontend(sender)).unwrap();
    let mut connection = RawConnection::connect(config.client_listen_address, 0, None);
    connection.receive_message();
    let ping = codec::encode(&ClientMessage::Ping { call: 0 });
    let receive_timestamp = move || receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    connection.send_frames(&ping, 1).unwrap();
    let first_timestamp = receive_timestamp();
    connection.send_frames(&ping, 1).unwrap();
    let sent_at = Clock::start().now();
    std::thread::sleep(stall);
    let [_, second_timestamp, _] = [(); 3].map(|()| receive_timestamp());
    let expected = first_timestamp..sent_at + stall / 2;
    assert!(expected.contains(&second_timestamp), "{second_timestamp:?} is not in {expected:?}");
}
