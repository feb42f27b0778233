//! Carries out the effects of a stage by pushing them to the mailboxes of other threads.

use crate::NodeError;
use crate::clients::FrontendCommand;
use crate::mailbox::WakeList;
use crate::ordering_thread::OrderingCommand;
use crate::peers::{FollowerCommand, Lane, LinkCommand, QuotaPermit, Recipients};
use crate::shared::Shared;
use crate::source_thread::SourceCommand;
use qcx_protocol::{GroupId, Timestamp, codec};
use qcx_replica::execution::{ExecutionInput, ExecutionMessage};
use qcx_replica::frontend::FrontendNotice;
use qcx_replica::history::HistoryInput;
use qcx_replica::ordering::OrderingInput;
use qcx_replica::wal_writer::WalInput;
use qcx_replica::{ConnectionId, Effect, PeerMessage, ReplicaInput};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// Header signatures wait this long to share a packet with a vote.
const MAX_HEADER_DELAY: Duration = Duration::from_millis(2);
/// The same for attestations. It exceeds a log write, but a committed block may already wait for them.
const MAX_ATTESTATION_DELAY: Duration = Duration::from_micros(700);
/// A reply to a read or lookup waits this long for a busy frontend's next read of its clients.
const MAX_REPLY_DELAY: Duration = Duration::from_micros(500);

/// A stage's input. One from a peer counts against that peer's quota until it has been handled.
pub(crate) struct Delivery<T> {
    pub input: T,
    pub permit: Option<QuotaPermit>,
}

/// Routes one batch. Dropping it wakes the sleeping receivers.
pub(crate) struct Router<'a> {
    shared: &'a Shared,
    /// The lane of the peer messages that the stage sends.
    lane: Lane,
    wake_list: WakeList,
}

impl<'a> Router<'a> {
    pub fn new(shared: &'a Shared, lane: Lane) -> Self {
        Self { shared, lane, wake_list: WakeList::default() }
    }

    /// After an error, the caller must discard the stage's remaining effects.
    pub fn route_effect(&mut self, effect: Effect) -> Result<(), NodeError> {
        match effect {
            Effect::Deliver(group, input) => self.deliver_input(group, input, None),
            Effect::Spawn(group, job) if job.kind() == qcx_replica::JobKind::Blocking => {
                self.shared.readers.spawn_job(group, job)
            }
            Effect::Spawn(group, job) => self.shared.workers.spawn_job(group, job),
            Effect::StartRound { next_seal_at } => {
                for frontend in &self.shared.frontends {
                    let command = FrontendCommand::StartRound { next_seal_at };
                    frontend.mailbox.push(command, &mut self.wake_list);
                }
            }
            Effect::NotifyFrontends(group, notice) => self.notify_frontends(group, &notice),
            Effect::SendToPeer(group, peer, message) => {
                self.send_message(group, Recipients::One(peer), &message, None);
            }
            Effect::Broadcast(group, message) => {
                let max_delay = match message {
                    PeerMessage::Execution(ExecutionMessage::Attestations(_)) => {
                        Some(MAX_ATTESTATION_DELAY)
                    }
                    PeerMessage::Execution(_) => Some(MAX_HEADER_DELAY),
                    _ => None,
                };
                let deadline = max_delay.map(|delay| self.shared.clock.now() + delay);
                self.send_message(group, Recipients::All, &message, deadline);
            }
            Effect::SendToFollower(group, reply) => {
                let (follower, message) = *reply;
                let command =
                    FollowerCommand::Send(follower, group, codec::encode(&(group, message)));
                self.shared.followers.push(command, &mut self.wake_list);
            }
            Effect::SendToClient(connection, message) => {
                let command = FrontendCommand::Send(connection, codec::encode(&message));
                let deadline = self.shared.clock.now() + MAX_REPLY_DELAY;
                let frontend = &self.shared.frontends[usize::from(connection.frontend_index)];
                frontend.mailbox.push_with_deadline(command, deadline, &mut self.wake_list);
            }
            Effect::DeliverAfterWrite(connection, group, input) => {
                let command = FrontendCommand::DeliverAfterWrite(connection, group, input);
                self.send_to_frontend(connection, command);
            }
            Effect::SendToClients(..) | Effect::MarkAccountClient(_) => {
                unreachable!("a frontend thread carries these out itself")
            }
            Effect::SendToSource { group, source, message } => {
                self.shared.sources[&(group, source)]
                    .push(SourceCommand::Send(message), &mut self.wake_list);
            }
            Effect::DisconnectClient(connection) => {
                self.send_to_frontend(connection, FrontendCommand::Close(connection));
            }
            Effect::Report(group, report) => self.shared.get_group(group).reports.store(report),
            Effect::Halt(cause) => return Err(NodeError::Halted(cause)),
        }
        Ok(())
    }

    pub fn deliver_input(
        &mut self,
        group: GroupId,
        input: ReplicaInput,
        permit: Option<QuotaPermit>,
    ) {
        let deadline = self.find_deadline(&input);
        let (handle, wake_list) = (self.shared.get_group(group), &mut self.wake_list);
        match input {
            ReplicaInput::Ordering(input) => {
                if let OrderingInput::Executed { height, .. } = input {
                    handle.executed_height.store(height, SeqCst);
                }
                let command =
                    OrderingCommand::Input(handle.index_in_channel, Delivery { input, permit });
                self.shared.channels[handle.channel_index]
                    .ordering
                    .push_with_deadline(command, deadline, wake_list);
            }
            // It takes effect with the next record.
            ReplicaInput::Wal(input @ WalInput::DiscardBefore { .. }) => {
                self.shared.log.push_deferred((handle.index, input))
            }
            ReplicaInput::Wal(input) => self.shared.log.push((handle.index, input), wake_list),
            ReplicaInput::Verification(input) => {
                handle.verification.push(Delivery { input, permit }, wake_list)
            }
            // Only a committed block needs them. One that the check misses is pushed after them.
            ReplicaInput::Execution(
                input @ (ExecutionInput::Peer(_, ExecutionMessage::Attestations(_))
                | ExecutionInput::JobQueued(_)
                | ExecutionInput::Verdicts(_)),
            ) => {
                handle.execution.push_deferred(Delivery { input, permit });
                if handle.committed_height.load(SeqCst) > handle.executed_height.load(SeqCst) {
                    handle.execution.notify(wake_list);
                }
            }
            ReplicaInput::Execution(input) => {
                if let ExecutionInput::Execute(block) = &input {
                    handle.committed_height.store(block.height, SeqCst);
                    handle
                        .committed_batch_age
                        .observe((self.shared.clock.now() - block.time).as_secs_f64());
                }
                handle.execution.push_with_deadline(
                    Delivery { input, permit },
                    deadline,
                    wake_list,
                );
            }
            ReplicaInput::History(input) => {
                handle.history.push_with_deadline(Delivery { input, permit }, deadline, wake_list);
            }
            ReplicaInput::Lookup(input) => {
                handle.lookups.push(Delivery { input, permit }, wake_list)
            }
            ReplicaInput::Checkpoint(input) => {
                handle.checkpoints.push(Delivery { input, permit }, wake_list);
            }
        }
    }

    /// Until when `input` may wait for a timer of its stage, which saves a wake-up.
    fn find_deadline(&self, input: &ReplicaInput) -> Timestamp {
        use OrderingInput::{Admit, Executed, Stored};
        let is_paced = || self.shared.count_active_groups() > 1;
        let max_delay_us = match input {
            ReplicaInput::Ordering(Admit(_)) if is_paced() => {
                self.shared.config.replica.ordering.pacing_interval_us
            }
            // A proposal or a vote may wait for these requests.
            ReplicaInput::Ordering(Admit(_)) => 200,
            ReplicaInput::Ordering(Executed { deadline: None, .. } | Stored { .. }) => 5_000,
            ReplicaInput::Ordering(Executed { .. }) => 1_000,
            ReplicaInput::Execution(ExecutionInput::Peer(_, ExecutionMessage::Headers(_))) => {
                if is_paced() {
                    20_000
                } else {
                    8_000
                }
            }
            ReplicaInput::History(HistoryInput::Append(_)) if is_paced() => 20_000,
            ReplicaInput::History(HistoryInput::Free(_)) => 100_000,
            _ => return Timestamp::ZERO,
        };
        self.shared.clock.now() + Duration::from_micros(max_delay_us)
    }

    fn send_message(
        &mut self,
        group: GroupId,
        recipients: Recipients,
        message: &PeerMessage,
        deadline: Option<Timestamp>,
    ) {
        let lane = if self.lane == Lane::Bulk { self.lane } else { message.select_lane() };
        self.send_to_peers(group, lane, recipients, codec::encode(&(group, message)), deadline);
    }

    /// A payload that is too large for the consensus lane takes the bulk lane.
    pub fn send_to_peers(
        &mut self,
        group: GroupId,
        lane: Lane,
        recipients: Recipients,
        payload: Vec<u8>,
        deadline: Option<Timestamp>,
    ) {
        let lane = lane.select_for_size(payload.len());
        let command = LinkCommand::Send(group, recipients, payload, deadline);
        let channel = &self.shared.channels[self.shared.get_group(group).channel_index];
        channel.send_link_command(lane, command, &mut self.wake_list);
    }

    /// Ends a frontend's intake batch, all of whose requests this router has pushed.
    pub fn finish_intake_batch(mut self, frontend_index: usize) {
        for channel_index in self.shared.intake.finish_batch(frontend_index) {
            self.shared.channels[channel_index].ordering.notify(&mut self.wake_list);
        }
    }

    fn notify_frontends(&mut self, group: GroupId, notice: &FrontendNotice) {
        if let FrontendNotice::Batch(batch, ..) = notice {
            let age = self.shared.clock.now() - batch.header.time;
            self.shared.get_group(group).executed_batch_age.observe(age.as_secs_f64());
        }
        for frontend in &self.shared.frontends {
            let command = FrontendCommand::Notice(group, notice.clone());
            match notice {
                // These affect only new requests, and a frontend drains its mailbox before it reads.
                FrontendNotice::Load(_) | FrontendNotice::Dropped(_) => {
                    frontend.mailbox.push_deferred(command)
                }
                FrontendNotice::Verdicts(verdicts) if verdicts.invalid.is_empty() => {
                    frontend.mailbox.push_deferred(command);
                }
                _ => frontend.mailbox.push(command, &mut self.wake_list),
            }
        }
    }

    fn send_to_frontend(&mut self, connection: ConnectionId, command: FrontendCommand) {
        let frontend = &self.shared.frontends[usize::from(connection.frontend_index)];
        frontend.mailbox.push(command, &mut self.wake_list);
    }
}
