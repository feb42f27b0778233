//! The connection from one core to one node, reopened whenever it fails.

use crate::{ClientCore, NodeIndex};
use mio::event::Event;
use mio::{Registry, Token};
use qcx_protocol::codec::DecodeError;
use qcx_protocol::message::{ClientMessage, MAX_NODE_FRAME_BYTES};
use qcx_protocol::{PublicKey, Timestamp};
use qcx_transport::{Connection, ConnectionLimits, Dialer, TlsConnector, TransportError};
use std::time::Duration;

const LIMITS: ConnectionLimits =
    ConnectionLimits { max_frame_bytes: MAX_NODE_FRAME_BYTES, max_unsent_bytes: 32 * 1024 * 1024 };
/// Per connection and poll, so that a flooding node does not starve the others.
const MAX_READ_BYTES: usize = 512 * 1024;
/// Until the first byte arrives. Short, because TCP's own backoff is slow after a partition.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const WELCOME_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that lasts this long resets the reconnect backoff.
const STABLE_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the handshake timed out")]
    HandshakeTimeout,
    #[error("the node was silent, sent an invalid Welcome or used an unknown epoch")]
    Reset,
}

pub(super) struct Link {
    node: NodeIndex,
    token: Token,
    tls_key: PublicKey,
    dialer: Dialer,
    connection: Option<Connection>,
    opened_at: Timestamp,
    handshake_deadline: Timestamp,
    pub last_error: Option<ConnectionError>,
}

fn get_tls_key(core: &ClientCore, node: NodeIndex) -> PublicKey {
    core.committee().operators[core.topology().nodes[node].operator.index()].tls_key
}

impl Link {
    pub fn new(core: &ClientCore, node: NodeIndex, token: Token) -> Self {
        let tls_key = get_tls_key(core, node);
        let address = core.topology().nodes[node].client_address.clone();
        Self {
            node,
            token,
            tls_key,
            dialer: Dialer::new(address, TlsConnector::new(tls_key, None), LIMITS),
            connection: None,
            opened_at: Timestamp::ZERO,
            handshake_deadline: Timestamp::MAX,
            last_error: None,
        }
    }

    /// Replaces the link if a committee change has replaced its operator's TLS key.
    pub fn update_tls_key(&mut self, core: &mut ClientCore) {
        if self.tls_key != get_tls_key(core, self.node) {
            core.on_disconnected(self.node);
            *self = Self::new(core, self.node, self.token);
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        match &self.connection {
            Some(connection) if connection.is_readable() => Timestamp::ZERO,
            Some(_) => self.handshake_deadline,
            None => self.dialer.next_attempt_at(),
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(connection) = &mut self.connection {
            connection.handle_event(event);
        }
    }

    pub fn close(&mut self, now: Timestamp, core: &mut ClientCore, error: ConnectionError) {
        if self.connection.take().is_some() && now - self.opened_at >= STABLE_DURATION {
            self.dialer.reset_backoff();
        }
        self.last_error = Some(error);
        core.on_disconnected(self.node);
    }

    pub fn receive_messages(
        &mut self,
        now: Timestamp,
        core: &mut ClientCore,
    ) -> Result<(), ConnectionError> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        if connection.is_readable() && connection.receive(MAX_READ_BYTES)? > 0 {
            while let Some(frame) = connection.next_frame()? {
                core.on_frame(now, self.node, frame)?;
            }
            self.handshake_deadline = self.opened_at + WELCOME_TIMEOUT;
            if core.is_connected(self.node) {
                self.handshake_deadline = Timestamp::MAX;
                self.last_error = None;
            }
        }
        if self.handshake_deadline <= now { Err(ConnectionError::HandshakeTimeout) } else { Ok(()) }
    }

    pub fn queue_message(&mut self, message: &ClientMessage) -> Result<(), ConnectionError> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        Ok(connection.queue_message(message)?)
    }

    /// Writes the queued messages, or connects if the link is closed.
    pub fn flush(&mut self, now: Timestamp, registry: &Registry) -> Result<(), TransportError> {
        if let Some(connection) = &mut self.connection {
            connection.flush()?;
        } else if let Some(mut connection) = self.dialer.poll_connect(now)? {
            connection.register(registry, self.token)?;
            self.connection = Some(connection);
            self.opened_at = now;
            self.handshake_deadline = now + CONNECT_TIMEOUT;
        }
        Ok(())
    }
}
