//! Connects an added group to the client port of this operator's node of one source group.

use crate::NodeError;
use crate::mailbox::Inbox;
use crate::monitoring::status::is_awaiting_shard;
use crate::peers::Lane;
use crate::router::Router;
use crate::shared::Shared;
use qcx_protocol::message::{ClientMessage, MAX_NODE_FRAME_BYTES, NodeMessage};
use qcx_protocol::{GroupId, Timestamp, codec};
use qcx_replica::ReplicaInput;
use qcx_replica::execution::ExecutionInput;
use qcx_replica::shard_move::DestinationInput;
use qcx_transport::{Connection, ConnectionLimits, Dialer, TlsConnector};
use std::error::Error;
use std::time::Duration;

const LIMITS: ConnectionLimits =
    ConnectionLimits { max_frame_bytes: MAX_NODE_FRAME_BYTES, max_unsent_bytes: 32 << 20 };
const PING_INTERVAL: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// An added group and one of its source groups.
pub(crate) type SourceLinkId = (GroupId, GroupId);

pub(crate) enum SourceCommand {
    SetAddress(String),
    Send(Box<ClientMessage>),
}

struct SourceConnection<'a> {
    shared: &'a Shared,
    group: GroupId,
    source: GroupId,
    dialer: Option<Dialer>,
    connection: Option<Connection>,
    /// Messages that precede a connection's `Login` were meant for the previous connection.
    is_logged_in: bool,
    has_logged_failure: bool,
    next_ping_at: Timestamp,
    timeout_at: Timestamp,
}

pub(crate) fn run_source_thread(
    shared: &Shared,
    (group, source): SourceLinkId,
    mut inbox: Inbox<SourceCommand>,
) -> Result<(), NodeError> {
    let mut link = SourceConnection {
        shared,
        group,
        source,
        dialer: None,
        connection: None,
        is_logged_in: false,
        has_logged_failure: false,
        next_ping_at: Timestamp::ZERO,
        timeout_at: Timestamp::ZERO,
    };
    while !shared.lifecycle.is_stopped() {
        inbox.wait(link.get_deadline())?;
        if let Err(error) = link.exchange_messages(&mut inbox) {
            link.close_connection(&*error);
        }
    }
    Ok(())
}

impl SourceConnection<'_> {
    fn get_deadline(&self) -> Option<Timestamp> {
        match &self.connection {
            Some(connection) if connection.is_readable() => Some(Timestamp::ZERO),
            Some(_) => Some(self.next_ping_at),
            None => self.dialer.as_ref().map(Dialer::next_attempt_at),
        }
    }

    fn deliver_input(&self, input: DestinationInput) {
        let input = ReplicaInput::Execution(ExecutionInput::Destination(input));
        Router::new(self.shared, Lane::Bulk).deliver_input(self.group, input, None);
    }

    fn close_connection(&mut self, error: &dyn Error) {
        if !std::mem::replace(&mut self.has_logged_failure, true) {
            let address = self.dialer.as_ref().map(Dialer::address);
            tracing::warn!(group = %self.group, address, %error, "no connection to the source node");
        }
        (self.connection, self.is_logged_in) = (None, false);
        self.deliver_input(DestinationInput::Disconnected(self.source));
    }

    fn apply_command(&mut self, command: SourceCommand) -> Result<(), Box<dyn Error>> {
        match command {
            SourceCommand::SetAddress(address)
                if self.dialer.as_ref().is_none_or(|dialer| dialer.address() != address) =>
            {
                let key = self.shared.identity.get_tls_key(self.shared.identity.operator);
                self.dialer = Some(Dialer::new(address, TlsConnector::new(key, None), LIMITS));
                if self.connection.is_some() {
                    return Err("its address changed".into());
                }
            }
            SourceCommand::SetAddress(_) => {}
            SourceCommand::Send(message) => {
                let Some(connection) = &mut self.connection else { return Ok(()) };
                self.is_logged_in |= matches!(*message, ClientMessage::Login { .. });
                if self.is_logged_in {
                    connection.queue_message(&message)?;
                }
            }
        }
        Ok(())
    }

    fn exchange_messages(
        &mut self,
        inbox: &mut Inbox<SourceCommand>,
    ) -> Result<(), Box<dyn Error>> {
        for command in inbox.drain() {
            self.apply_command(command).unwrap_or_else(|error| self.close_connection(&*error));
        }
        let now = self.shared.clock.now();
        let mut connection = match (self.connection.take(), &mut self.dialer) {
            (Some(mut connection), _) => {
                inbox.poller.events().for_each(|event| connection.handle_event(event));
                connection
            }
            (None, Some(dialer)) => {
                let Some(mut connection) = dialer.poll_connect(now)? else { return Ok(()) };
                connection.register(inbox.poller.registry(), mio::Token(0))?;
                self.timeout_at = now + SILENCE_TIMEOUT;
                connection
            }
            (None, None) => return Ok(()),
        };
        if connection.receive(MAX_NODE_FRAME_BYTES)? > 0 {
            self.timeout_at = now + SILENCE_TIMEOUT;
        } else if now >= self.timeout_at {
            return Err(format!("it sent nothing for {SILENCE_TIMEOUT:?}").into());
        }
        while let Some(frame) = connection.next_frame()? {
            self.has_logged_failure = false;
            if !codec::has_unknown_variant::<NodeMessage>(frame) {
                self.deliver_input(DestinationInput::Message(self.source, codec::decode(frame)?));
            }
        }
        if now >= self.next_ping_at {
            self.next_ping_at = now + PING_INTERVAL;
            connection.queue_message(&ClientMessage::Ping { call: 0 })?;
            if self.is_logged_in && is_awaiting_shard(self.shared, self.group) {
                self.deliver_input(DestinationInput::Awaiting(self.source));
            }
        }
        connection.flush()?;
        self.connection = Some(connection);
        Ok(())
    }
}
