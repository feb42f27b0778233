//! The client sockets of one frontend thread. The cost of an iteration follows the number of active
//! connections, not the number of open ones.

use super::addresses::AddressPermit;
use crate::peers::Lane;
use crate::router::Router;
use crate::shared::Shared;
use foldhash::HashMap;
use mio::event::Event;
use mio::{Registry, Token};
use qcx_protocol::codec;
use qcx_protocol::message::{ClientMessage, NodeMessage};
use qcx_protocol::{GroupId, Timestamp, UnhashedRequest};
use qcx_replica::{ConnectionId, ReplicaInput};
use qcx_transport::{Connection, SharedFrame, TransportError};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Large enough that the frontend stage sees its own overload and refuses requests explicitly.
const MAX_READ_BYTES_PER_ITERATION: usize = 16 << 20;
const MAX_READ_BYTES_PER_CLIENT: usize = 512 << 10;
/// Frames are decoded after each such step, which bounds a connection's input buffer.
const READ_STEP_BYTES: usize = 64 << 10;
/// A client's calls beyond this cost wait in `ClientTable::call_queue`, so that a burst of pings,
/// logins or reads delays no other client. See `estimate_call_cost`.
const MAX_CALL_COST_PER_TURN: usize = 256;
const MAX_CALL_TURNS_PER_ITERATION: usize = 15;
/// A late read takes this many records one by one, and the rest together.
const MAX_TIMED_RECORD_COUNT: usize = 64;
/// A client's output beyond this size waits in `ClientTable::bulk_queue`, so that encrypting a
/// large update for many subscribers delays no other client.
const MAX_BYTES_PER_WRITE: usize = 64 << 10;
const MAX_BULK_WRITES_PER_ITERATION: usize = 32;
/// How long a closing connection has to receive its last frames.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) enum ClientFrame<'a> {
    Request(UnhashedRequest<'a>),
    Other(ClientMessage),
}

struct Client {
    connection: Connection,
    address_permit: AddressPermit,
    last_read_at: Timestamp,
    has_account: bool,
    /// Also true while it is in `call_queue`.
    is_in_read_queue: bool,
    is_in_flush_queue: bool,
    is_in_bulk_queue: bool,
    /// Set once the connection is closing. It is then neither read nor given new frames.
    close_deadline: Option<Timestamp>,
    is_write_closed: bool,
    has_filled_socket: bool,
    /// Inputs to deliver when `Connection::sent_bytes` reaches their offsets.
    write_markers: VecDeque<(usize, GroupId, Box<ReplicaInput>)>,
}

pub(super) struct ClientTable<'a> {
    shared: &'a Shared,
    frontend_index: u16,
    registry: Registry,
    /// By `ConnectionId::serial`, which is also the poll token.
    clients: HashMap<u64, Client>,
    next_serial: u64,
    /// For each client, a time no later than its `close_deadline` or its idle timeout.
    eviction_checks: BinaryHeap<Reverse<(Timestamp, u64)>>,
    /// Served round-robin.
    read_queue: VecDeque<u64>,
    /// Clients with frames that are read but not decoded. Served round-robin, and not read.
    call_queue: VecDeque<u64>,
    flush_queue: VecDeque<u64>,
    /// Clients with shared frames or a backlog to write. Served round-robin.
    bulk_queue: VecDeque<u64>,
    shared_frames: Vec<SharedFrame>,
    /// An upper bound of the memory in write buffers and `shared_frames`.
    buffered_bytes: usize,
    /// This thread's share of `max_total_client_unsent_bytes`.
    max_buffered_bytes: usize,
    /// Ended connections that the stage has not been told about.
    pub disconnected: Vec<ConnectionId>,
}

impl<'a> ClientTable<'a> {
    pub fn new(shared: &'a Shared, frontend_index: u16, registry: Registry) -> Self {
        Self {
            shared,
            frontend_index,
            registry,
            clients: HashMap::default(),
            next_serial: 0,
            eviction_checks: BinaryHeap::new(),
            read_queue: VecDeque::new(),
            call_queue: VecDeque::new(),
            flush_queue: VecDeque::new(),
            bulk_queue: VecDeque::new(),
            shared_frames: Vec::new(),
            buffered_bytes: 0,
            max_buffered_bytes: shared.config.network.max_total_client_unsent_bytes
                / shared.frontends.len(),
            disconnected: Vec::new(),
        }
    }

    fn to_connection_id(&self, serial: u64) -> ConnectionId {
        ConnectionId { frontend_index: self.frontend_index, serial }
    }

    pub fn add_client(
        &mut self,
        mut connection: Connection,
        address_permit: AddressPermit,
    ) -> ConnectionId {
        let serial = self.next_serial;
        self.next_serial += 1;
        let registration = connection.register(&self.registry, Token(serial as usize));
        let client = Client {
            connection,
            address_permit,
            last_read_at: self.shared.clock.now(),
            has_account: false,
            // Frames may have arrived with the end of the handshake.
            is_in_read_queue: true,
            is_in_flush_queue: false,
            is_in_bulk_queue: false,
            close_deadline: None,
            is_write_closed: false,
            has_filled_socket: false,
            write_markers: VecDeque::new(),
        };
        self.eviction_checks.push(Reverse((client.last_read_at + self.get_idle_timeout(), serial)));
        self.clients.insert(serial, client);
        self.read_queue.push_back(serial);
        if let Err(error) = registration {
            self.remove_client(serial, &error.into());
        }
        self.to_connection_id(serial)
    }

    fn remove_client(&mut self, serial: u64, error: &TransportError) {
        let Some(client) = self.clients.remove(&serial) else { return };
        tracing::debug!(frontend = self.frontend_index, serial, %error, "client disconnected");
        drop(client.address_permit);
        self.shared.frontends[usize::from(self.frontend_index)].client_count.fetch_sub(1, Relaxed);
        if matches!(error, TransportError::WriteBufferFull { .. }) {
            self.shared.client_metrics.slow_client_count.inc();
        }
        if client.close_deadline.is_none() {
            self.disconnected.push(self.to_connection_id(serial));
        }
    }

    pub fn mark_account_client(&mut self, serial: u64) {
        if let Some(client) = self.clients.get_mut(&serial) {
            client.has_account = true;
        }
    }

    /// Closes the connection after its queued frames.
    pub fn close_client(&mut self, serial: u64) {
        self.queue_output(serial, |_| Ok(()));
        if let Some(Client { close_deadline: deadline @ None, .. }) = self.clients.get_mut(&serial)
        {
            let deadline = *deadline.insert(self.shared.clock.now() + CLOSE_TIMEOUT);
            self.eviction_checks.push(Reverse((deadline, serial)));
            self.disconnected.push(self.to_connection_id(serial));
        }
    }

    fn close_with_error(&mut self, serial: u64, description: String) {
        let message = NodeMessage::Error { description };
        self.queue_output(serial, |connection| connection.queue_message(&message));
        self.close_client(serial);
    }

    pub fn handle_event(&mut self, event: &Event) {
        let serial = event.token().0 as u64;
        let Some(client) = self.clients.get_mut(&serial) else { return };
        if client.is_write_closed && event.is_read_closed() {
            return self.remove_client(serial, &TransportError::Closed);
        }
        client.connection.handle_event(event);
        if client.connection.is_readable() {
            enqueue_once(&mut self.read_queue, &mut client.is_in_read_queue, serial);
        }
        if !client.connection.is_flushed() {
            enqueue_once(&mut self.bulk_queue, &mut client.is_in_bulk_queue, serial);
        }
    }

    pub fn has_input(&self) -> bool {
        self.read_queue.len() + self.call_queue.len() > 0 && !self.shared.lifecycle.is_draining()
    }

    /// Reads each readable client at most once, and passes each message with its receive time.
    pub fn receive_messages(
        &mut self,
        mut handle_message: impl FnMut(ConnectionId, ClientFrame, Timestamp),
    ) {
        let mut total_size = 0;
        for _ in 0..self.read_queue.len() {
            if total_size < MAX_READ_BYTES_PER_ITERATION
                && let Some(serial) = self.read_queue.pop_front()
            {
                total_size += self.read_client(serial, &mut handle_message);
            }
        }
        self.shared.client_metrics.received_bytes.inc_by(total_size as u64);
        for _ in 0..MAX_CALL_TURNS_PER_ITERATION {
            let Some(serial) = self.call_queue.pop_front() else { break };
            let (id, now) = (self.to_connection_id(serial), self.shared.clock.now());
            if let Some(client @ Client { close_deadline: None, .. }) =
                self.clients.get_mut(&serial)
            {
                let result =
                    client.decode_messages(&mut 0, |message| handle_message(id, message, now));
                self.finish_turn(serial, result);
            }
        }
    }

    /// `decode_result` is that of `Client::decode_messages`.
    fn finish_turn(&mut self, serial: u64, decode_result: Result<bool, String>) {
        let Some(client) = self.clients.get_mut(&serial) else { return };
        match decode_result {
            Ok(true) if client.connection.is_readable() => self.read_queue.push_back(serial),
            Ok(true) => client.is_in_read_queue = false,
            Ok(false) => self.call_queue.push_back(serial),
            Err(description) => {
                self.shared.client_metrics.invalid_frame_count.inc();
                self.close_with_error(serial, description);
            }
        }
    }

    /// Returns the number of bytes read.
    fn read_client(
        &mut self,
        serial: u64,
        mut handle_message: impl FnMut(ConnectionId, ClientFrame, Timestamp),
    ) -> usize {
        let connection_id = self.to_connection_id(serial);
        let Some(client @ Client { close_deadline: None, .. }) = self.clients.get_mut(&serial)
        else {
            return 0;
        };
        let progress = &self.shared.intake.read_progress[usize::from(self.frontend_index)];
        client.last_read_at = self.shared.clock.now();
        let is_late = client.last_read_at > progress.get_deadline();
        let (mut total_size, mut call_cost) = (0, 0);
        let (mut decode_result, mut read_result) = (Ok(true), Ok(()));
        for record_index in 0.. {
            let is_timed = is_late && record_index < MAX_TIMED_RECORD_COUNT;
            // A thread is most often preempted when a system call returns.
            let read_at = self.shared.clock.now();
            let result = if is_timed {
                client.connection.receive_record()
            } else {
                client.connection.receive(READ_STEP_BYTES).map(|size| (size, None))
            };
            let (size, arrived_at) = result.as_ref().copied().unwrap_or_default();
            let received_at =
                arrived_at.map_or(read_at, |time| self.shared.clock.convert_wall_time(time));
            decode_result = client.decode_messages(&mut call_cost, |message| {
                handle_message(connection_id, message, received_at)
            });
            (total_size, read_result) = (total_size + size, result.map(drop));
            let has_more = (is_timed || size == READ_STEP_BYTES)
                && client.connection.is_readable()
                && total_size < MAX_READ_BYTES_PER_CLIENT;
            if !has_more || decode_result != Ok(true) || read_result.is_err() {
                break;
            }
        }
        match read_result {
            Err(error) if decode_result.is_ok() => self.remove_client(serial, &error),
            _ => self.finish_turn(serial, decode_result),
        }
        total_size
    }

    /// Lets `queue_frames` write to the client's buffer, unless the connection has ended.
    pub fn queue_output(
        &mut self,
        serial: u64,
        queue_frames: impl FnOnce(&mut Connection) -> Result<(), TransportError>,
    ) {
        if let Some(client @ Client { close_deadline: None, .. }) = self.clients.get_mut(&serial) {
            let result = client.track_growth(&mut self.buffered_bytes, |client| {
                queue_frames(&mut client.connection)
            });
            if !client.is_in_bulk_queue {
                enqueue_once(&mut self.flush_queue, &mut client.is_in_flush_queue, serial);
            }
            self.check_output(serial, result);
        }
    }

    pub fn deliver_after_write(&mut self, serial: u64, group: GroupId, input: Box<ReplicaInput>) {
        if let Some(Client { connection, write_markers, .. }) = self.clients.get_mut(&serial) {
            let offset = connection.sent_bytes() + connection.unsent_bytes();
            write_markers.push_back((offset, group, input));
            self.queue_output(serial, |_| Ok(()));
        }
    }

    /// Encodes `message` once, and queues it for each connection that has not ended.
    pub fn queue_shared_message(&mut self, connections: &[ConnectionId], message: &NodeMessage) {
        let frame = SharedFrame::encode(message).expect("the stage limits the size of a message");
        self.buffered_bytes += frame.byte_count();
        self.shared_frames.push(frame.clone());
        for &ConnectionId { serial, .. } in connections {
            if let Some(client @ Client { close_deadline: None, .. }) =
                self.clients.get_mut(&serial)
            {
                let result = client.connection.queue_shared_frame(frame.clone());
                enqueue_once(&mut self.bulk_queue, &mut client.is_in_bulk_queue, serial);
                self.check_output(serial, result);
            }
        }
    }

    fn check_output(&mut self, serial: u64, result: Result<(), TransportError>) {
        if let Err(error) = result {
            self.remove_client(serial, &error);
        }
        if self.buffered_bytes > self.max_buffered_bytes {
            self.limit_buffers();
        }
    }

    /// Whether `flush` has more to write without another event.
    pub fn has_output(&self) -> bool {
        !self.bulk_queue.is_empty()
    }

    pub fn flush(&mut self) {
        while let Some(serial) = self.flush_queue.pop_front() {
            self.flush_client(serial, |client| client.is_in_flush_queue = false);
        }
        for _ in 0..MAX_BULK_WRITES_PER_ITERATION {
            let Some(serial) = self.bulk_queue.pop_front() else { break };
            self.flush_client(serial, |client| client.is_in_bulk_queue = false);
        }
    }

    fn flush_client(&mut self, serial: u64, mark_dequeued: impl FnOnce(&mut Client)) {
        let Some(client) = self.clients.get_mut(&serial) else { return };
        mark_dequeued(client);
        let result = client.track_growth(&mut self.buffered_bytes, Client::flush);
        let sent_bytes = client.connection.sent_bytes();
        while let Some((_, group, input)) =
            client.write_markers.pop_front_if(|(offset, ..)| *offset <= sent_bytes)
        {
            Router::new(self.shared, Lane::Consensus).deliver_input(group, *input, None);
        }
        if client.connection.can_flush() {
            enqueue_once(&mut self.bulk_queue, &mut client.is_in_bulk_queue, serial);
        }
        self.check_output(serial, result);
    }

    /// Frees the shared frames that no client holds, and returns the size of the others.
    fn prune_shared_frames(&mut self) -> usize {
        self.shared_frames.retain(SharedFrame::is_shared);
        self.shared_frames.iter().map(SharedFrame::byte_count).sum()
    }

    fn count_own_buffer_bytes(&self) -> usize {
        self.clients.values().map(|client| client.connection.count_write_buffer_bytes()).sum()
    }

    /// Recounts `buffered_bytes`. Near the limit, frees spare capacity and then disconnects the
    /// clients that are furthest behind. The margin keeps recounts rare.
    fn limit_buffers(&mut self) {
        let limit = self.max_buffered_bytes;
        let target = limit - limit / 16;
        self.buffered_bytes = self.count_own_buffer_bytes() + self.prune_shared_frames();
        if self.buffered_bytes <= target {
            return;
        }
        let mut backlogs = BinaryHeap::new();
        for (&serial, Client { connection, .. }) in &mut self.clients {
            connection.shrink_write_buffer();
            backlogs.push((
                connection.unsent_bytes(),
                connection.count_write_buffer_bytes(),
                serial,
            ));
        }
        let mut own_bytes = self.count_own_buffer_bytes();
        while own_bytes + self.prune_shared_frames() > target
            && let Some((_, buffer_bytes, serial)) = backlogs.pop()
        {
            own_bytes -= buffer_bytes;
            self.remove_client(serial, &TransportError::WriteBufferFull { limit });
        }
        self.buffered_bytes = own_bytes + self.prune_shared_frames();
    }

    fn get_idle_timeout(&self) -> Duration {
        Duration::from_millis(self.shared.config.network.client_idle_timeout_ms)
    }

    /// Ends idle and overdue closing connections, and frees the shared frames that were sent.
    pub fn evict_clients(&mut self, now: Timestamp) {
        let idle_timeout = self.get_idle_timeout();
        while let Some(&Reverse((check_at, serial))) = self.eviction_checks.peek()
            && check_at <= now
        {
            self.eviction_checks.pop();
            let Some(client) = self.clients.get(&serial) else { continue };
            let active_at = if client.is_in_read_queue { now } else { client.last_read_at };
            match client.close_deadline {
                Some(deadline) if deadline <= now => {
                    self.remove_client(serial, &TransportError::Closed)
                }
                Some(_) => {}
                None if active_at + idle_timeout > now => {
                    self.eviction_checks.push(Reverse((active_at + idle_timeout, serial)));
                }
                None => {
                    let description =
                        format!("the client sent nothing for {} ms", idle_timeout.as_millis());
                    self.close_with_error(serial, description);
                }
            }
        }
        self.prune_shared_frames();
    }
}

impl Client {
    /// Adds to `total_size` the bytes by which `operation` grows the write buffers.
    fn track_growth<T>(
        &mut self,
        total_size: &mut usize,
        operation: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let previous_size = self.connection.count_write_buffer_bytes();
        let result = operation(self);
        *total_size += self.connection.count_write_buffer_bytes().saturating_sub(previous_size);
        result
    }

    /// Returns false if it stopped because `call_cost` reached `MAX_CALL_COST_PER_TURN`.
    fn decode_messages(
        &mut self,
        call_cost: &mut usize,
        mut handle_message: impl FnMut(ClientFrame),
    ) -> Result<bool, String> {
        while let Some(frame) = self.connection.next_frame().map_err(|error| error.to_string())? {
            let message = match UnhashedRequest::from_frame(frame) {
                Some(request) => ClientFrame::Request(request),
                None => ClientFrame::Other(
                    codec::decode(frame)
                        .map_err(|error| format!("frame is not a valid message: {error}"))?,
                ),
            };
            *call_cost += estimate_call_cost(&message, frame.len(), self.has_account);
            handle_message(message);
            if *call_cost >= MAX_CALL_COST_PER_TURN {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn flush(&mut self) -> Result<(), TransportError> {
        self.connection.flush_bytes(MAX_BYTES_PER_WRITE)?;
        if !self.has_filled_socket && !self.connection.is_flushed() && !self.connection.can_flush()
        {
            // The listener's Reno limits throughput on a lossy link.
            self.has_filled_socket = self.connection.use_default_congestion_control().is_ok();
        }
        if self.close_deadline.is_some() && !self.is_write_closed && self.connection.is_flushed() {
            self.is_write_closed = true;
            self.connection.shutdown_write()?;
        }
        Ok(())
    }
}

/// Roughly the microseconds that the frontend needs. Admission limits an account's requests instead.
fn estimate_call_cost(message: &ClientFrame, frame_size: usize, has_account: bool) -> usize {
    match message {
        ClientFrame::Request(_) | ClientFrame::Other(ClientMessage::SubmitCopy { .. })
            if has_account =>
        {
            0
        }
        ClientFrame::Request(_)
        | ClientFrame::Other(
            ClientMessage::Submit(_)
            | ClientMessage::SubmitCopy { .. }
            | ClientMessage::Login { .. }
            | ClientMessage::SharedLogin { .. },
        ) => 16,
        ClientFrame::Other(ClientMessage::SubscribeMarket { .. }) => 4,
        _ => 1 + frame_size / 256,
    }
}

fn enqueue_once(queue: &mut VecDeque<u64>, is_in_queue: &mut bool, serial: u64) {
    if !std::mem::replace(is_in_queue, true) {
        queue.push_back(serial);
    }
}
