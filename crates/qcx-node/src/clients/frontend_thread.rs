//! The event loop of one frontend stage and its client sockets.

use super::addresses::AddressPermit;
use super::call_quota::CallQuota;
use super::read_schedule::ReadSchedule;
use super::request_batch::RequestBatch;
use super::table::{ClientFrame, ClientTable};
use crate::mailbox::Inbox;
use crate::peers::Lane;
use crate::router::Router;
use crate::shared::Shared;
use crate::{BoxedFrontend, NodeError};
use qcx_protocol::message::{CallId, Lookup, NodeMessage, RefusalCause};
use qcx_protocol::{GroupId, Timestamp};
use qcx_replica::execution::ExecutionInput;
use qcx_replica::frontend::{FrontendInput, FrontendNotice};
use qcx_replica::stage::StageReport;
use qcx_replica::{ConnectionId, Effect, Outbox, ReplicaInput};
use qcx_transport::Connection;
use std::time::Duration;

/// Also bounds how long deferred notices accumulate in the mailbox.
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// Authorizing this many ranges takes about as long as queueing one read.
const FEED_RANGES_PER_WEIGHT: usize = 16;

pub(crate) enum FrontendCommand {
    /// A connection that has completed its handshake.
    Adopt(Connection, AddressPermit),
    Notice(GroupId, FrontendNotice),
    /// With the retired IDs of added groups.
    SetTopology(
        std::sync::Arc<qcx_protocol::topology::ServedTopology>,
        std::collections::BTreeSet<GroupId>,
    ),
    /// An encoded `NodeMessage`.
    Send(ConnectionId, Vec<u8>),
    DeliverAfterWrite(ConnectionId, GroupId, Box<ReplicaInput>),
    Close(ConnectionId),
    StartRound {
        next_seal_at: Timestamp,
    },
}

struct FrontendThread<'a> {
    shared: &'a Shared,
    index: u16,
    stage: BoxedFrontend,
    stage_deadline: Timestamp,
    clients: ClientTable<'a>,
    call_quota: CallQuota,
    outbox: Outbox,
    request_batch: RequestBatch,
    read_schedule: ReadSchedule,
}

pub(crate) fn run_frontend_thread(
    shared: &Shared,
    index: u16,
    stage: BoxedFrontend,
    mut inbox: Inbox<FrontendCommand>,
) -> Result<(), NodeError> {
    let clients = ClientTable::new(shared, index, inbox.poller.registry().try_clone()?);
    let (stage_deadline, outbox) = (Timestamp::ZERO, Outbox::new());
    let call_quota = CallQuota::default();
    let read_interval = Duration::from_micros(shared.config.network.client_read_interval_us);
    let mut thread = FrontendThread {
        shared,
        index,
        stage,
        stage_deadline,
        clients,
        call_quota,
        outbox,
        request_batch: RequestBatch::default(),
        read_schedule: ReadSchedule::new(read_interval),
    };
    let mut next_eviction_at = Timestamp::ZERO;
    let progress = &shared.intake.read_progress[usize::from(index)];
    if shared.config.network.kernel_timestamps {
        progress.enable_tracking(inbox.poller.registry().try_clone()?);
    }
    while !shared.lifecycle.is_stopped() {
        thread.send_results(&mut inbox)?;
        let (now, next_read_at) = (shared.clock.now(), thread.read_schedule.next_read_at());
        if now < next_read_at {
            inbox.wait_for_items(now, next_read_at);
            continue;
        }
        if now >= next_eviction_at {
            next_eviction_at = now + EVICTION_INTERVAL;
            thread.clients.evict_clients(now);
        }
        let polled_at = thread.wait_for_events(&mut inbox, next_eviction_at)?;
        // Results leave before new requests are read, so they wait for no signature verification,
        // and writing them does not hold back the intake watermark.
        thread.send_results(&mut inbox)?;
        if thread.clients.has_input() {
            let started_at = shared.clock.now();
            thread.admit_requests()?;
            thread.read_schedule.record_read(started_at, shared.clock.now());
        }
        progress.record_read(polled_at);
        Router::new(shared, Lane::Consensus).finish_intake_batch(index.into());
    }
    Ok(())
}

/// Returns the connection's serial, the call and the weight of a read or lookup.
fn describe_call(input: &ReplicaInput) -> Option<(u64, CallId, usize)> {
    let ReplicaInput::Execution(input) = input else { return None };
    match input {
        ExecutionInput::Lookup { connection, call, lookup: Lookup::Feeds(ranges) } => {
            Some((connection.serial, *call, 1 + ranges.len() / FEED_RANGES_PER_WEIGHT))
        }
        ExecutionInput::Lookup { connection, call, .. }
        | ExecutionInput::Read { connection, call, .. } => Some((connection.serial, *call, 1)),
        _ => None,
    }
}

impl<'a> FrontendThread<'a> {
    /// Returns a time before which every arrival has been reported.
    fn wait_for_events(
        &mut self,
        inbox: &mut Inbox<FrontendCommand>,
        deadline: Timestamp,
    ) -> Result<Timestamp, NodeError> {
        let has_work = self.clients.has_input()
            || self.clients.has_output()
            || !self.clients.disconnected.is_empty();
        let deadline = if has_work { Timestamp::ZERO } else { deadline.min(self.stage_deadline) };
        let mut polled_at = Timestamp::ZERO;
        if self.shared.config.network.kernel_timestamps {
            let progress = &self.shared.intake.read_progress[usize::from(self.index)];
            progress.set_idle(!has_work);
            Router::new(self.shared, Lane::Consensus).finish_intake_batch(self.index.into());
            inbox.wait_and_notify(deadline, || {
                progress.set_idle(false);
                polled_at = self.shared.clock.now();
            })?;
        } else {
            inbox.wait(Some(deadline))?;
        }
        inbox.poller.events().for_each(|event| self.clients.handle_event(event));
        Ok(polled_at)
    }

    fn send_results(&mut self, inbox: &mut Inbox<FrontendCommand>) -> Result<(), NodeError> {
        inbox.drain().for_each(|command| self.handle_command(command));
        if self.stage_deadline <= self.shared.clock.now() || !self.clients.disconnected.is_empty() {
            self.poll_stage()?;
        }
        self.clients.flush();
        Ok(())
    }

    fn handle_command(&mut self, command: FrontendCommand) {
        let input = match command {
            FrontendCommand::Adopt(connection, permit) => {
                FrontendInput::Connected(self.clients.add_client(connection, permit))
            }
            FrontendCommand::Notice(group, notice) => FrontendInput::Notice(group, notice),
            FrontendCommand::SetTopology(served, retired_groups) => {
                FrontendInput::Topology { served, retired_groups }
            }
            FrontendCommand::Send(id, payload) => {
                return self.clients.queue_output(id.serial, |client| client.queue_frame(&payload));
            }
            FrontendCommand::DeliverAfterWrite(id, group, input) => {
                return self.clients.deliver_after_write(id.serial, group, input);
            }
            FrontendCommand::Close(id) => return self.clients.close_client(id.serial),
            FrontendCommand::StartRound { next_seal_at } => {
                return self.read_schedule.start_round(next_seal_at);
            }
        };
        self.stage.handle(input, self.shared.clock.now(), &mut self.outbox);
        self.stage_deadline = Timestamp::ZERO;
    }

    /// Relies on the stage admitting or refusing every request in the `poll` after its arrival.
    fn admit_requests(&mut self) -> Result<(), NodeError> {
        let min_time = self.shared.intake.begin_batch(self.index.into(), self.shared.clock.now());
        let Self { clients, stage, outbox, request_batch, .. } = self;
        let mut handle_message = |connection, message, read_at: Timestamp| {
            stage.handle(
                FrontendInput::Message(connection, message),
                read_at.max(min_time),
                outbox,
            );
        };
        clients.receive_messages(|connection, frame, read_at| match frame {
            ClientFrame::Request(request) => {
                request_batch.push_request(connection, &request, read_at, &mut handle_message)
            }
            ClientFrame::Other(message) => handle_message(connection, message, read_at),
        });
        request_batch.flush_requests(handle_message);
        self.poll_stage()?.finish_intake_batch(self.index.into());
        Ok(())
    }

    /// Returns the router that holds the pending wake-ups.
    fn poll_stage(&mut self) -> Result<Router<'a>, NodeError> {
        let now = self.shared.clock.now();
        for connection in self.clients.disconnected.drain(..) {
            self.stage.handle(FrontendInput::Disconnected(connection), now, &mut self.outbox);
        }
        self.stage_deadline = self.stage.poll(now, &mut self.outbox).unwrap_or(Timestamp::MAX);
        let mut router = Router::new(self.shared, Lane::Consensus);
        self.call_quota.recount_calls();
        for effect in self.outbox.drain(..) {
            match effect {
                Effect::Deliver(group, input) => {
                    let Some((serial, call, weight)) = describe_call(&input) else {
                        router.deliver_input(group, input, None);
                        continue;
                    };
                    if let Some(permit) = self.call_quota.acquire_permit(group, serial, weight) {
                        router.deliver_input(group, input, Some(permit));
                    } else {
                        let refusal =
                            NodeMessage::CallRefused { call, cause: RefusalCause::Overloaded };
                        self.clients.queue_output(serial, |client| client.queue_message(&refusal));
                    }
                }
                Effect::SendToClient(id, message) if id.frontend_index == self.index => {
                    self.clients.queue_output(id.serial, |client| client.queue_message(&message));
                }
                Effect::SendToClients(connections, message) => {
                    self.clients.queue_shared_message(&connections, &message);
                }
                Effect::MarkAccountClient(id) => self.clients.mark_account_client(id.serial),
                Effect::DisconnectClient(id) if id.frontend_index == self.index => {
                    self.clients.close_client(id.serial);
                }
                Effect::Report(_, StageReport::Frontend(status)) => {
                    self.shared.frontends[usize::from(self.index)].report.store(*status);
                }
                effect => router.route_effect(effect)?,
            }
        }
        Ok(router)
    }
}
