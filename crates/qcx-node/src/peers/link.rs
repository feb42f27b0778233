//! The connection to one peer node on one lane: reconnection, heartbeats, timeouts and fair reading.

use super::Lane;
use super::handshake::{FirstFrameError, Hello, PeerVersions};
use super::quota::QuotaCharge;
use crate::shared::{GroupHandle, PeerAccounting, Shared};
use mio::event::Event;
use mio::{Registry, Token};
use qcx_protocol::codec::DecodeError;
use qcx_protocol::decode_limit::decode_with_limit;
use qcx_protocol::{GroupId, OperatorId, PublicKey, Timestamp};
use qcx_replica::PeerMessage;
use qcx_replica::follower::FollowerMessage;
use qcx_transport::{Connection, ConnectionLimits, Dialer, TlsConnector, TransportError};
use std::time::Duration;

const READ_BYTES: usize = 256 * 1024;
/// Room for a block of 500,000 single-event requests.
const MAX_DECODED_BYTES: usize = 256 << 20;

const HEARTBEATS_PER_TIMEOUT: u32 = 4;
/// Limits the log lines about a peer that stays unreachable.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the peer sent {0}")]
    FirstFrame(#[from] FirstFrameError),
    #[error("nothing was received within network.peer_timeout_ms")]
    TimedOut,
    #[error("the peer opened a new connection")]
    Replaced,
    #[error("the peer's address or groups changed")]
    TopologyChanged,
    #[error("the peer sent a message of group {0}, which this connection does not carry")]
    UnexpectedGroup(GroupId),
    #[error("a committee change retired the peer's key")]
    KeyRetired,
    #[error("the peer's key is not in the known committee")]
    UnknownKey,
    #[error("followers.toml no longer lists its key")]
    Unauthorized,
}

pub(super) struct Link<'a> {
    pub peer: OperatorId,
    /// In ascending order. A peer that is dialed may accept only some of them.
    pub groups: Vec<GroupId>,
    /// The unreported groups whose session was confirmed (true) or lost.
    pub changes: Vec<(&'a GroupHandle, bool)>,
    shared: &'a Shared,
    lane: Lane,
    token: Token,
    tls_key: PublicKey,
    limits: ConnectionLimits,
    timeout: Duration,
    /// Present if this side connects.
    dialer: Option<Dialer>,
    session: Option<Session<'a>>,
    next_warning_at: Timestamp,
}

/// One group's use of a session.
struct Route<'a> {
    group: GroupId,
    handle: &'a GroupHandle,
    accounting: &'a PeerAccounting,
}

struct Session<'a> {
    connection: Connection,
    /// Ordered by group. Empty until the session is confirmed.
    routes: Vec<Route<'a>>,
    /// Whether a frame has arrived, which shows that the peer accepted the handshake.
    is_confirmed: bool,
    /// See `Link::receive_committee_changes`.
    has_requested_changes: bool,
    /// Whether buffered frames may remain from an exhausted time slice.
    has_backlog: bool,
    expires_at: Timestamp,
    next_heartbeat_at: Timestamp,
    /// Set while every queued frame may wait until this time.
    flush_deadline: Option<Timestamp>,
    /// From this time on, the session has lasted long enough to reset the reconnect backoff.
    stable_at: Timestamp,
}

impl<'a> Link<'a> {
    pub fn new(
        shared: &'a Shared,
        lane: Lane,
        peer: OperatorId,
        groups: Vec<GroupId>,
        token: Token,
    ) -> Self {
        let network = &shared.config.network;
        Self {
            peer,
            changes: Vec::new(),
            shared,
            lane,
            token,
            tls_key: shared.identity.get_tls_key(peer),
            limits: ConnectionLimits {
                max_frame_bytes: lane.max_frame_bytes(),
                max_unsent_bytes: (network.max_peer_unsent_bytes.saturating_mul(groups.len()))
                    // A batch is one frame, and heartbeats must fit behind it.
                    .saturating_add(if lane == Lane::Bulk { lane.max_frame_bytes() } else { 0 }),
            },
            timeout: Duration::from_millis(network.peer_timeout_ms),
            groups,
            dialer: None,
            session: None,
            next_warning_at: Timestamp::ZERO,
        }
    }

    pub fn start_dialing(&mut self, address: String) {
        let identity = &self.shared.identity;
        let connector = match identity.follower {
            // It may learn of a source's new key only from that source.
            Some(_) => TlsConnector::for_any_peer(&identity.tls),
            None => TlsConnector::new(self.tls_key, Some(&identity.tls)),
        };
        self.dialer = Some(Dialer::new(address, connector, self.limits));
    }

    pub fn get_dialed_address(&self) -> Option<&str> {
        self.dialer.as_ref().map(Dialer::address)
    }

    pub fn shut_down(&mut self, error: LinkError) {
        self.dialer = None;
        if self.session.is_some() {
            self.close_session(error);
        }
    }

    /// An accepted link also ends with its session.
    pub fn is_shut_down(&self) -> bool {
        self.dialer.is_none() && self.session.is_none()
    }

    /// Disconnects the peer if its seat has a new key.
    pub fn update_tls_key(&mut self) {
        let tls_key = self.shared.identity.get_tls_key(self.peer);
        if std::mem::replace(&mut self.tls_key, tls_key) != tls_key {
            if let Some(address) = self.get_dialed_address() {
                self.start_dialing(address.to_owned());
            }
            self.close_session(LinkError::KeyRetired);
        }
    }

    /// Returns false if `connection` lacks the peer's current key.
    pub fn try_adopt_connection(&mut self, connection: Connection, registry: &Registry) -> bool {
        let is_key_current = connection.get_remote_key() == Some(self.tls_key);
        if is_key_current {
            self.open_session(connection, registry);
        }
        is_key_current
    }

    fn send_first_frame(
        &self,
        connection: &mut Connection,
        registry: &Registry,
    ) -> Result<(), TransportError> {
        connection.set_limits(self.limits);
        connection.register(registry, self.token)?;
        match self.dialer {
            Some(_) => {
                let hello = Hello::new(self.shared, self.groups.clone(), self.lane);
                connection.queue_message(&(PeerVersions::OWN, hello))
            }
            None => connection.queue_message(&(PeerVersions::OWN, &self.groups)),
        }
    }

    fn open_session(&mut self, mut connection: Connection, registry: &Registry) {
        if let Err(error) = self.send_first_frame(&mut connection, registry) {
            return self.close_session(error.into());
        }
        let now = self.shared.clock.now();
        self.session = Some(Session {
            connection,
            routes: Vec::new(),
            is_confirmed: false,
            has_requested_changes: false,
            has_backlog: true,
            // A new attempt recovers from a lost SYN sooner than the kernel's 1 s retransmission.
            expires_at: now + if self.dialer.is_some() { self.timeout / 2 } else { self.timeout },
            next_heartbeat_at: now,
            flush_deadline: None,
            stable_at: now + self.timeout,
        });
    }

    fn close_session(&mut self, error: LinkError) {
        let now = self.shared.clock.now();
        let groups = Vec::from_iter(self.groups.iter().map(|group| group.0));
        let (lane, peer) = (self.lane.name(), self.peer.index());
        if let Some(session) = self.session.take().filter(|session| session.is_confirmed) {
            tracing::warn!(?groups, lane, peer, %error, "peer disconnected");
            for Route { handle, accounting: PeerAccounting { metrics, .. }, .. } in &session.routes
            {
                self.changes.push((handle, false));
                metrics.is_connected.set(0);
                metrics.unsent_bytes.set(0);
                metrics.disconnect_count.inc();
            }
            if let Some(dialer) = self.dialer.as_mut().filter(|_| now >= session.stable_at) {
                dialer.reset_backoff();
            }
        } else if now >= self.next_warning_at {
            self.next_warning_at = now + WARNING_INTERVAL;
            let address = self.get_dialed_address();
            tracing::warn!(?groups, lane, peer, address, %error, "cannot connect to peer");
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Some(session) = self.session.as_mut().filter(|_| event.token() == self.token) {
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
            match dialer.poll_connect(now) {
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
            _ if !self.changes.is_empty() => Timestamp::ZERO,
            Some(session) if session.has_input() => Timestamp::ZERO,
            Some(session) => session
                .flush_deadline
                .into_iter()
                .fold(session.expires_at.min(session.next_heartbeat_at), Ord::min),
            None => self.dialer.as_ref().map_or(Timestamp::MAX, Dialer::next_attempt_at),
        }
    }

    pub fn receive_messages(&mut self, time_slice: Duration, handle_message: impl MessageHandler) {
        if let Err(error) = self.receive_time_slice(time_slice, handle_message) {
            self.close_session(error);
        }
    }

    /// Reads only when no complete frame is buffered, so TCP pushes back on a flooding peer.
    fn receive_time_slice(
        &mut self,
        time_slice: Duration,
        mut handle_message: impl MessageHandler,
    ) -> Result<(), LinkError> {
        let Some(session) = self.session.as_mut().filter(|session| session.has_input()) else {
            return Ok(());
        };
        let mut now = self.shared.clock.now();
        let slice_end = now + time_slice;
        if !session.has_unknown_key(self.tls_key) {
            session.expires_at = now + self.timeout;
        }
        session.has_backlog = true;
        while session.has_backlog && now < slice_end {
            if session.has_unknown_key(self.tls_key) {
                return self.receive_committee_changes(handle_message);
            }
            if let Some(frame) = session.connection.next_frame()? {
                let is_first = !std::mem::replace(&mut session.is_confirmed, true);
                let is_group_list = is_first && self.dialer.is_some();
                if is_first {
                    let accepted: Vec<GroupId> = if is_group_list {
                        let (versions, groups) = PeerVersions::decode_first_frame(frame)?;
                        versions.record_peer(self.shared, &self.groups, self.peer, self.lane);
                        groups
                    } else {
                        self.groups.clone()
                    };
                    for &group in
                        self.groups.iter().filter(|group| accepted.binary_search(group).is_ok())
                    {
                        let handle = self.shared.get_group(group);
                        let accounting = handle.get_accounting(self.lane, self.peer);
                        accounting.metrics.is_connected.set(1);
                        self.changes.push((handle, true));
                        session.routes.push(Route { group, handle, accounting });
                    }
                    let groups = Vec::from_iter(session.routes.iter().map(|route| route.group.0));
                    let (lane, peer) = (self.lane.name(), self.peer.index());
                    tracing::info!(?groups, lane, peer, "peer connected");
                }
                if !is_group_list && let Some(((group, message), size)) = decode_frame(frame)? {
                    let Route { handle, accounting, .. } = find_route(&session.routes, group)
                        .ok_or(LinkError::UnexpectedGroup(group))?;
                    accounting.metrics.received_bytes.inc_by(frame.len() as u64);
                    let charge = accounting.quota.create_charge(frame.len().max(size));
                    handle_message(handle, self.peer, message, charge, now);
                }
            } else {
                session.has_backlog = session.connection.receive(READ_BYTES)? > 0;
            }
            now = self.shared.clock.now();
        }
        Ok(())
    }

    /// Serves a follower's session with a server whose key is not the source's, as far as it knows. The
    /// session carries no group, and its first reply ends it. Only certified changes are taken from that.
    fn receive_committee_changes(
        &mut self,
        mut handle_message: impl MessageHandler,
    ) -> Result<(), LinkError> {
        let (Some(session), now) = (&mut self.session, self.shared.clock.now()) else {
            return Ok(());
        };
        if now >= session.expires_at {
            return Err(LinkError::UnknownKey);
        }
        session.has_backlog = session.connection.receive(READ_BYTES)? > 0;
        while let Some(frame) = session.connection.next_frame()? {
            if !std::mem::replace(&mut session.has_requested_changes, true) {
                let (_, groups): (_, Vec<GroupId>) = PeerVersions::decode_first_frame(frame)?;
                let probe =
                    FollowerMessage::Probe { epoch: self.shared.identity.committees.get_epoch() };
                for group in self.groups.iter().filter(|group| groups.contains(group)) {
                    session
                        .connection
                        .queue_message(&(group, PeerMessage::Follower(probe.clone())))?;
                }
            } else if let Some(((group, message), size)) = decode_frame(frame)? {
                if let PeerMessage::Follower(FollowerMessage::Progress {
                    committee_changes, ..
                }) = message
                    && self.groups.contains(&group)
                {
                    let handle = self.shared.get_group(group);
                    let charge =
                        handle.get_accounting(self.lane, self.peer).quota.create_charge(size);
                    let message =
                        PeerMessage::Follower(FollowerMessage::CommitteeChanges(committee_changes));
                    handle_message(handle, self.peer, message, charge, now);
                }
                return Err(LinkError::UnknownKey);
            }
        }
        Ok(())
    }

    /// Drops the frame unless a session carries `group`. Until `deadline`, the frame may wait to share
    /// a packet with another one.
    pub fn queue_frame(&mut self, group: GroupId, payload: &[u8], deadline: Option<Timestamp>) {
        let Some(session) = &mut self.session else { return };
        let Some(route) = find_route(&session.routes, group) else { return };
        session.flush_deadline = if session.connection.is_flushed() {
            deadline
        } else {
            deadline.min(session.flush_deadline)
        };
        match session.connection.queue_frame(payload) {
            Ok(()) => route.accounting.metrics.sent_bytes.inc_by(payload.len() as u64),
            Err(error) => self.close_session(error.into()),
        }
    }

    pub fn flush(&mut self) {
        let Some(session) = &mut self.session else { return };
        session.flush_deadline.take_if(|deadline| *deadline <= self.shared.clock.now());
        if session.flush_deadline.is_some() {
            return;
        }
        if let Err(error) = session.connection.flush() {
            self.close_session(error.into());
        } else if let Some(route) = session.routes.first() {
            route.accounting.metrics.unsent_bytes.set(session.connection.unsent_bytes() as i64);
        }
    }
}

impl Session<'_> {
    fn has_unknown_key(&self, expected_key: PublicKey) -> bool {
        !self.is_confirmed
            && self.connection.get_remote_key().is_some_and(|key| key != expected_key)
    }

    fn has_input(&self) -> bool {
        self.has_backlog || self.connection.is_readable()
    }
}

type DecodedFrame = ((GroupId, PeerMessage), usize);

/// Returns `None` for a heartbeat, and for a message of a kind that this release does not have.
pub(super) fn decode_frame(frame: &[u8]) -> Result<Option<DecodedFrame>, DecodeError> {
    let has_unknown_kind = || {
        postcard::take_from_bytes::<GroupId>(frame)
            .is_ok_and(|(_, message)| PeerMessage::has_unknown_kind(message))
    };
    if frame.is_empty() {
        return Ok(None);
    }
    match decode_with_limit(frame, MAX_DECODED_BYTES) {
        Err(_) if has_unknown_kind() => Ok(None),
        result => result.map(Some),
    }
}

fn find_route<'a, 'b>(routes: &'b [Route<'a>], group: GroupId) -> Option<&'b Route<'a>> {
    routes.binary_search_by_key(&group, |route| route.group).ok().map(|index| &routes[index])
}

/// Receives the group, the sender, its message, the cost of queueing the message, and the time.
pub(crate) trait MessageHandler:
    FnMut(&GroupHandle, OperatorId, PeerMessage, QuotaCharge, Timestamp)
{
}

impl<F: FnMut(&GroupHandle, OperatorId, PeerMessage, QuotaCharge, Timestamp)> MessageHandler for F {}
