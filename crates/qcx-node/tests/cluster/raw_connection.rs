//! A blocking connection that sends arbitrary frames to a node of the test cluster.

use crate::fixture::TIMEOUT;
use qcx_protocol::message::{ClientMessage, NodeMessage};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::{Timestamp, codec};
use qcx_transport::*;
use std::net::SocketAddr;

pub struct RawConnection {
    pub connection: Connection,
    poller: Poller,
    clock: Clock,
}

impl RawConnection {
    pub fn connect(address: SocketAddr, operator: u64, identity: Option<&TlsIdentity>) -> Self {
        let connector = TlsConnector::new(derive_test_key("tls", operator).public_key(), identity);
        let limits = ConnectionLimits { max_frame_bytes: usize::MAX, max_unsent_bytes: usize::MAX };
        let mut connection = Connection::connect(address, &connector, limits).unwrap();
        let clock = Clock::start();
        let poller = Poller::new(clock).unwrap();
        connection.register(poller.registry(), mio::Token(0)).unwrap();
        Self { connection, poller, clock }
    }

    fn wait_for_event(&mut self, is_blocking: bool) {
        assert!(self.clock.elapsed() < TIMEOUT, "the connection stalled");
        let deadline = if is_blocking { self.clock.now() + TIMEOUT } else { Timestamp::ZERO };
        self.poller.wait(Some(deadline)).unwrap();
        self.poller.events().for_each(|event| self.connection.handle_event(event));
    }

    /// Also completes the handshake and sends queued frames.
    pub fn receive_frame(&mut self) -> Result<Vec<u8>, TransportError> {
        loop {
            if let Some(frame) = self.connection.next_frame()? {
                return Ok(frame.to_vec());
            }
            self.connection.flush()?;
            self.wait_for_event(!self.connection.is_readable());
            self.connection.receive(1 << 20)?;
        }
    }

    pub fn receive_message(&mut self) -> NodeMessage {
        codec::decode(&self.receive_frame().unwrap()).unwrap()
    }

    /// Discards frames until the connection ends.
    pub fn wait_until_closed(&mut self) -> TransportError {
        std::iter::repeat_with(|| self.receive_frame()).find_map(Result::err).unwrap()
    }

    /// Sends `count` copies of `payload` on an established connection, without reading.
    pub fn send_frames(&mut self, payload: &[u8], count: usize) -> Result<(), TransportError> {
        (0..count).try_for_each(|_| self.connection.queue_frame(payload))?;
        self.connection.flush()?;
        while !self.connection.is_flushed() {
            self.wait_for_event(true);
            self.connection.flush()?;
        }
        Ok(())
    }

    pub fn assert_responsive(&mut self) {
        self.connection.queue_message(&ClientMessage::Ping { call: 7 }).unwrap();
        assert!(matches!(self.receive_message(), NodeMessage::Pong { call: 7, .. }));
    }
}
