//! The connection from one core to one node, reopened whenever it fails.

use crate::core::decode_frame;
use crate::{ClientCore, NodeFault, NodeIndex};
use mio::event::Event;
use mio::{Registry, Token};
use qcx_protocol::codec::DecodeError;
use qcx_protocol::message::{MAX_NODE_FRAME_BYTES, NodeMessage};
use qcx_protocol::{PublicKey, Timestamp};
use qcx_transport::{Clock, Connection, ConnectionLimits, Dialer, TlsConnector, TransportError};
use std::time::Duration;

const LIMITS: ConnectionLimits =
    ConnectionLimits { max_frame_bytes: MAX_NODE_FRAME_BYTES, max_unsent_bytes: 32 * 1024 * 1024 };
/// Per connection and poll, so that a flooding node does not starve the others.
const MAX_READ_BYTES: usize = 512 * 1024;
/// For each step of the handshake. Short, because TCP's own backoff is slow after a partition.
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
    #[error("{}", NodeFault::OutdatedRelease)]
    OutdatedRelease,
}

pub(super) struct Link {
    pub node: NodeIndex,
    pub token: Token,
    /// `ClientCore::is_node_needed` at the last flush.
    is_enabled: bool,
    /// Whether the remote key of `connection` has been checked.
    is_authenticated: bool,
    dialer: Dialer,
    connection: Option<Connection>,
    opened_at: Timestamp,
    handshake_deadline: Timestamp,
    pub last_error: Option<ConnectionError>,
}

fn get_tls_key(core: &ClientCore, node: NodeIndex) -> PublicKey {
    core.get_endpoint(node).1
}

/// A key that the client does not know yet is accepted if the node's `Welcome` proves the change
/// that introduced it. So a client with only the genesis connects after every key was replaced.
fn authenticate_node(
    core: &mut ClientCore,
    node: NodeIndex,
    remote_key: Option<PublicKey>,
    first_frame: &[u8],
) -> Result<(), TransportError> {
    if remote_key != Some(get_tls_key(core, node))
        && let Ok(NodeMessage::Welcome { committee_changes, .. }) = decode_frame(first_frame)
    {
        core.apply_committee_changes(&committee_changes)
            .map_err(|_| TransportError::UnexpectedKey)?;
    }
    (remote_key == Some(get_tls_key(core, node))).then_some(()).ok_or(TransportError::UnexpectedKey)
}

impl Link {
    pub fn new(core: &ClientCore, node: NodeIndex, token: Token) -> Self {
        let address = core.get_endpoint(node).0.to_owned();
        Self {
            node,
            token,
            is_enabled: core.is_node_needed(node),
            is_authenticated: false,
            dialer: Dialer::new(address, TlsConnector::with_deferred_key_check(), LIMITS)
                .with_reno(),
            connection: None,
            opened_at: Timestamp::ZERO,
            handshake_deadline: Timestamp::MAX,
            last_error: None,
        }
    }

    /// Closes the connection if a committee change has retired its key.
    pub fn check_tls_key(&mut self, core: &mut ClientCore) {
        let remote_key = self.connection.as_ref().and_then(Connection::get_remote_key);
        if core.is_connected(self.node) && remote_key != Some(get_tls_key(core, self.node)) {
            self.close(self.opened_at, core, TransportError::UnexpectedKey.into());
        }
    }

    pub fn next_deadline(&self) -> Timestamp {
        match &self.connection {
            Some(connection) if connection.is_readable() => Timestamp::ZERO,
            Some(_) => self.handshake_deadline,
            None if self.is_enabled => self.dialer.next_attempt_at(),
            None => Timestamp::MAX,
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
        let is_outdated = core.is_connected(self.node) && core.is_node_outdated(self.node);
        self.last_error = Some(if is_outdated { ConnectionError::OutdatedRelease } else { error });
        core.on_disconnected(self.node);
    }

    pub fn receive_messages(
        &mut self,
        clock: &Clock,
        mut now: Timestamp,
        core: &mut ClientCore,
    ) -> Result<(), ConnectionError> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        if connection.is_readable() && connection.receive(MAX_READ_BYTES)? > 0 {
            // A reading from before the arrival would overestimate the node's clock, and so extend
            // the deadlines of later requests.
            now = clock.now();
            let remote_key =
                (!self.is_authenticated).then(|| connection.get_remote_key()).flatten();
            core.on_bytes_received(self.node);
            while let Some(frame) = connection.next_frame()? {
                if !self.is_authenticated {
                    authenticate_node(core, self.node, remote_key, frame)?;
                    self.is_authenticated = true;
                }
                core.on_frame(now, self.node, frame)?;
            }
            self.handshake_deadline = (now + CONNECT_TIMEOUT).min(self.opened_at + WELCOME_TIMEOUT);
            if core.is_connected(self.node) {
                self.handshake_deadline = Timestamp::MAX;
                self.last_error = None;
            }
        }
        if self.handshake_deadline <= now { Err(ConnectionError::HandshakeTimeout) } else { Ok(()) }
    }

    pub fn queue_frame(&mut self, frame: &[u8]) -> Result<(), ConnectionError> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        Ok(connection.queue_frame(frame)?)
    }

    /// Writes the queued messages, or connects if the link is closed and `connect_budget` allows.
    pub fn flush(
        &mut self,
        now: Timestamp,
        core: &ClientCore,
        registry: &Registry,
        connect_budget: &mut usize,
    ) -> Result<(), TransportError> {
        self.is_enabled = core.is_node_needed(self.node);
        if let Some(connection) = &mut self.connection {
            connection.flush()?;
        } else if self.is_enabled
            && *connect_budget > 0
            && let Some(mut connection) = self.dialer.poll_connect(now)?
        {
            *connect_budget -= 1;
            connection.register(registry, self.token)?;
            self.connection = Some(connection);
            self.is_authenticated = false;
            self.opened_at = now;
            self.handshake_deadline = now + CONNECT_TIMEOUT;
        }
        Ok(())
    }
}
