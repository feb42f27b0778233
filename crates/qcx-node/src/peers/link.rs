//! The connection to one peer on one lane: reconnection, heartbeats, timeouts and fair reading.

use super::Lane;
use super::handshake::Hello;
use super::quota::{QueueQuota, QuotaCharge};
use crate::monitoring::metrics::LinkMetrics;
use crate::shared::Shared;
use mio::event::Event;
use mio::{Registry, Token};
use qcx_protocol::codec::DecodeError;
use qcx_protocol::decode_limit::decode_with_limit;
use qcx_protocol::topology::Topology;
use qcx_protocol::{OperatorId, PublicKey, Timestamp};
use qcx_replica::PeerMessage;
use qcx_transport::{Connection, ConnectionLimits, Dialer, TlsConnector, TransportError};
use std::time::Duration;

const READ_BYTES: usize = 256 * 1024;
/// Room for a block of 500,000 single-event requests.
const MAX_DECODED_BYTES: usize = 256 << 20;
/// After this long on one peer's frames, the thread serves the other peers and its stage.
const TIME_SLICE: Duration = Duration::from_micros(500);
const HEARTBEATS_PER_TIMEOUT: u32 = 4;
/// Limits the log lines about a peer that stays unreachable.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
enum LinkError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("nothing was received within network.peer_timeout_ms")]
    TimedOut,
    #[error("the peer opened a new connection")]
    Replaced,
    #[error("the peer's address changed")]
    AddressChanged,
    #[error("a committee change retired the peer's key")]
    KeyRetired,
}

pub(super) struct Link<'a> {
    pub peer: OperatorId,
    shared: &'a Shared,
    tls_key: PublicKey,
    hello: Hello,
    limits: ConnectionLimits,
    timeout: Duration,
    metrics: &'a LinkMetrics,
    quota: QueueQuota,
    /// Present if this side connects.
    dialer: Option<Dialer>,
    session: Option<Session>,
    /// Whether a session was confirmed or lost since `take_change`.
    has_changed: bool,
    next_warning_at: Timestamp,
}

struct Session {
    connection: Connection,
    /// Whether a frame has arrived, which shows that the peer accepted the handshake.
    is_confirmed: bool,
    /// Whether buffered frames may remain from an exhausted time slice.
    has_backlog: bool,
    expires_at: Timestamp,
    next_heartbeat_at: Timestamp,
    /// From this time on, the session has lasted long enough to reset the reconnect backoff.
    stable_at: Timestamp,
}

impl<'a> Link<'a> {
    pub fn new(
        shared: &'a Shared,
        hello: Hello,
        peer: OperatorId,
        metrics: &'a LinkMetrics,
    ) -> Self {
        let network = &shared.config.network;
        // The size of one peer's messages that may wait in the mailboxes of other threads.
        let max_queued_bytes = if hello.lane == Lane::Bulk { 64 << 20 } else { 8 << 20 };
        Self {
            peer,
            shared,
            tls_key: shared.identity.get_tls_key(peer),
            limits: ConnectionLimits {
                max_frame_bytes: hello.lane.max_frame_bytes(),
                max_unsent_bytes: network.max_peer_unsent_bytes,
            },
            timeout: Duration::from_millis(network.peer_timeout_ms),
            quota: QueueQuota::new(max_queued_bytes, metrics.dropped_count.clone()),
            hello,
            metrics,
            dialer: None,
            session: None,
            has_changed: false,
            next_warning_at: Timestamp::ZERO,
        }
    }

    pub fn set_topology(&mut self, topology: &Topology) {
        let identity = &self.shared.identity;
        if identity.operator < self.peer
            && let Some(node) = topology.find_node(self.hello.group, self.peer)
            && self.dialer.as_ref().is_none_or(|dialer| dialer.address() != node.peer_address)
        {
            self.dialer = Some(self.create_dialer(&node.peer_address));
            if self.session.is_some() {
                self.close_session(LinkError::AddressChanged);
            }
        }
    }

    fn create_dialer(&self, address: &str) -> Dialer {
        let connector = TlsConnector::new(self.tls_key, Some(&self.shared.identity.tls));
        Dialer::new(address.to_owned(), connector, self.limits)
    }

    /// Disconnects the peer if its seat has a new key.
    pub fn update_tls_key(&mut self) {
        let tls_key = self.shared.identity.get_tls_key(self.peer);
        if std::mem::replace(&mut self.tls_key, tls_key) != tls_key {
            self.dialer = self.dialer.as_ref().map(|dialer| self.create_dialer(dialer.address()));
            self.close_session(LinkError::KeyRetired);
        }
    }

    /// Ignores a connection whose key was retired after its handshake.
    pub fn adopt_connection(&mut self, connection: Connection, registry: &Registry) {
        self.update_tls_key();
        if connection.get_remote_key() == Some(self.tls_key) {
            self.open_session(connection, registry);
        }
    }

    /// Replaces the current session, which the peer has evidently given up.
    fn open_session(&mut self, mut connection: Connection, registry: &Registry) {
        if self.session.is_some() {
            self.close_session(LinkError::Replaced);
        }
        connection.set_limits(self.limits);
        if let Err(error) = connection.register(registry, Token(self.peer.index())) {
            return self.close_session(TransportError::Io(error).into());
        }
        let now = self.shared.clock.now();
        self.session = Some(Session {
            connection,
            is_confirmed: false,
            has_backlog: true,
            // A new attempt recovers from a lost SYN sooner than the kernel's 1 s retransmission.
            expires_at: now + if self.dialer.is_some() { self.timeout / 2 } else { self.timeout },
            next_heartbeat_at: now,
            stable_at: now + self.timeout,
        });
    }

    fn close_session(&mut self, error: LinkError) {
        let now = self.shared.clock.now();
        let (group, lane, peer) = (self.hello.group.0, self.hello.lane.name(), self.peer.index());
        if let Some(session) = self.session.take().filter(|session| session.is_confirmed) {
            tracing::warn!(group, lane, peer, %error, "peer disconnected");
            self.has_changed = true;
            self.metrics.is_connected.set(0);
            self.metrics.unsent_bytes.set(0);
            self.metrics.disconnect_count.inc();
            if let Some(dialer) = self.dialer.as_mut().filter(|_| now >= session.stable_at) {
                dialer.reset_backoff();
            }
        } else if now >= self.next_warning_at {
            self.next_warning_at = now + WARNING_INTERVAL;
            let address = self.dialer.as_ref().map(Dialer::address);
            tracing::warn!(group, lane, peer, address, %error, "cannot connect to peer");
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(session) =
            self.session.as_mut().filter(|_| event.token().0 == self.peer.index())
        {
            session.connection.handle_event(event);
        }
    }

    /// Call directly after `handle_event`, so that a stall of this thread is not taken for silence.
    pub fn run_timers(&mut self, now: Timestamp, registry: &Registry) {
        if self
            .session
            .as_ref()
            .is_some_and(|session| now >= session.expires_at && !session.has_input())
        {
            self.close_session(LinkError::TimedOut);
        }
        if let (None, Some(dialer)) = (&self.session, &mut self.dialer) {
            match dial_peer(dialer, &self.hello, now) {
                Ok(Some(connection)) => self.open_session(connection, registry),
                Ok(None) => {}
                Err(error) => self.close_session(error.into()),
            }
        }
        if let Some(session) =
            self.session.as_mut().filter(|session| now >= session.next_heartbeat_at)
        {
            // Multiples of the interval let one wake-up serve all links of the thread.
            let interval = (Timestamp::ZERO + self.timeout / HEARTBEATS_PER_TIMEOUT).0;
            session.next_heartbeat_at = Timestamp((now.0 + 1).next_multiple_of(interval));
            if let Err(error) = session.connection.queue_frame(&[]) {
                self.close_session(error.into());
            }
        }
    }

    pub fn get_deadline(&self) -> Timestamp {
        match &self.session {
            _ if self.has_changed => Timestamp::ZERO,
            Some(session) if session.has_input() => Timestamp::ZERO,
            Some(session) => session.expires_at.min(session.next_heartbeat_at),
            None => self.dialer.as_ref().map_or(Timestamp::MAX, Dialer::next_attempt_at),
        }
    }

    pub fn receive_messages(&mut self, handle_message: impl MessageHandler) {
        if let Err(error) = self.receive_time_slice(handle_message) {
            self.close_session(error);
        }
    }

    /// Reads only when no complete frame is buffered, so TCP pushes back on a flooding peer.
    fn receive_time_slice(
        &mut self,
        mut handle_message: impl MessageHandler,
    ) -> Result<(), LinkError> {
        let Some(session) = self.session.as_mut().filter(|session| session.has_input()) else {
            return Ok(());
        };
        let mut now = self.shared.clock.now();
        let slice_end = now + TIME_SLICE;
        session.expires_at = now + self.timeout;
        session.has_backlog = true;
        while session.has_backlog && now < slice_end {
            if let Some(frame) = session.connection.next_frame()? {
                if !std::mem::replace(&mut session.is_confirmed, true) {
                    let (group, lane) = (self.hello.group.0, self.hello.lane.name());
                    tracing::info!(group, lane, peer = self.peer.index(), "peer connected");
                    self.has_changed = true;
                    self.metrics.is_connected.set(1);
                }
                if !frame.is_empty() {
                    let (message, size) = decode_with_limit(frame, MAX_DECODED_BYTES)?;
                    let charge = self.quota.create_charge(frame.len().max(size));
                    handle_message(self.peer, message, charge, now);
                }
            } else {
                let size = session.connection.receive(READ_BYTES)?;
                self.metrics.received_bytes.inc_by(size as u64);
                session.has_backlog = size > 0;
            }
            now = self.shared.clock.now();
        }
        Ok(())
    }

    /// Without a session, the frame is lost.
    pub fn queue_frame(&mut self, payload: &[u8]) {
        let Some(session) = &mut self.session else { return };
        match session.connection.queue_frame(payload) {
            Ok(()) => self.metrics.sent_bytes.inc_by(payload.len() as u64),
            Err(error) => self.close_session(error.into()),
        }
    }

    pub fn flush(&mut self) {
        let Some(session) = &mut self.session else { return };
        match session.connection.flush() {
            Ok(()) => self.metrics.unsent_bytes.set(session.connection.unsent_bytes() as i64),
            Err(error) => self.close_session(error.into()),
        }
    }

    /// Returns whether the link is connected, if a session was confirmed or lost since the last call.
    pub fn take_change(&mut self) -> Option<bool> {
        let is_connected = self.session.as_ref().is_some_and(|session| session.is_confirmed);
        std::mem::take(&mut self.has_changed).then_some(is_connected)
    }
}

impl Session {
    fn has_input(&self) -> bool {
        self.has_backlog || self.connection.is_readable()
    }
}

fn dial_peer(
    dialer: &mut Dialer,
    hello: &Hello,
    now: Timestamp,
) -> Result<Option<Connection>, TransportError> {
    let Some(mut connection) = dialer.poll_connect(now)? else { return Ok(None) };
    connection.queue_message(hello)?;
    Ok(Some(connection))
}

/// Receives the sender, its message, the cost of queueing the message, and the current time.
pub(crate) trait MessageHandler:
    FnMut(OperatorId, PeerMessage, QuotaCharge, Timestamp)
{
}

impl<F: FnMut(OperatorId, PeerMessage, QuotaCharge, Timestamp)> MessageHandler for F {}
