//! Runs an `Attack` between the ordering stage and its driver.

use crate::{Adversary, select_victim};
use qcx_consensus::{Block, ProposalStatement, Signed};
use qcx_protocol::signature::Statement;
use qcx_protocol::{OperatorId, Timestamp};
use qcx_replica::ordering::{
    AdmittedRequest, OrderingInput, OrderingMessage, OrderingStatus, Proposal, SenderKind,
};
use qcx_replica::stage::StageReport;
use qcx_replica::{Effect, Outbox, PeerMessage, ReplicaContext, Stage};
use std::sync::Arc;
use std::time::Duration;

/// The methods are called only while the adversary is active.
pub trait Attack: Send {
    /// Returns whether the stage receives `input`.
    fn filter_input(&mut self, _input: &mut OrderingInput, _context: &mut AttackContext) -> bool {
        true
    }

    /// Sends whatever replaces a message that the stage addressed to `recipients`.
    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        context.send_message(recipients, message);
    }

    /// Called before each poll. Returns an additional input for the stage.
    fn create_input(&mut self, _context: &mut AttackContext) -> Option<OrderingInput> {
        None
    }
}

pub struct AttackContext {
    pub replica: ReplicaContext,
    pub now: Timestamp,
    /// The stage's latest report. Honest replicas measure about the same leader delays.
    pub status: OrderingStatus,
    adversary: Adversary,
    /// Messages with their send times.
    queued_messages: Vec<(Timestamp, Effect)>,
    interval_end: Timestamp,
}

impl AttackContext {
    pub fn count_action(&self, action: &'static str) {
        self.adversary.count_action(action);
    }

    pub fn take_forwarded_requests(&self) -> Vec<AdmittedRequest> {
        let requests = self.adversary.take_forwarded_requests().into_iter();
        requests
            .map(|request| AdmittedRequest {
                request,
                received_at: self.now,
                is_verified: false,
                connection: None,
                sender: SenderKind::Account,
            })
            .collect()
    }

    pub fn get_victim(&self) -> OperatorId {
        select_victim(self.replica.operator)
    }

    /// Returns true at most once per `interval`, and schedules a poll at the end of the interval.
    pub fn start_interval(&mut self, interval: Duration) -> bool {
        let has_ended = self.interval_end <= self.now;
        if has_ended {
            self.interval_end = self.now + interval;
        }
        has_ended
    }

    pub fn send_message(&mut self, recipients: &[OperatorId], message: OrderingMessage) {
        self.send_delayed(recipients, message, Duration::ZERO);
    }

    pub fn broadcast_message(&mut self, message: PeerMessage) {
        self.queued_messages.push((self.now, Effect::Broadcast(self.replica.group, message)));
    }

    pub fn send_delayed(
        &mut self,
        recipients: &[OperatorId],
        message: OrderingMessage,
        delay: Duration,
    ) {
        let (time, group, message) =
            (self.now + delay, self.replica.group, PeerMessage::Ordering(message));
        if recipients == self.replica.operator.peers() {
            return self.queued_messages.push((time, Effect::Broadcast(group, message)));
        }
        for &recipient in recipients {
            self.queued_messages
                .push((time, Effect::SendToPeer(group, recipient, message.clone())));
        }
    }

    pub fn sign_statement<S: Statement>(&self, statement: S) -> Signed<S> {
        Signed { signature: self.replica.sign(&statement), statement }
    }

    pub fn edit_block(&self, proposal: &mut Proposal, edit: impl FnOnce(&mut Block)) {
        edit(Arc::make_mut(&mut proposal.block));
        let (group, block) = (self.replica.group, proposal.block.compute_id());
        proposal.signature = self.replica.sign(&ProposalStatement { group, block });
    }
}

pub struct AttackStage {
    stage: Box<dyn Stage<Input = OrderingInput>>,
    attack: Box<dyn Attack>,
    context: AttackContext,
    stage_effects: Outbox,
}

impl AttackStage {
    pub fn new(
        stage: Box<dyn Stage<Input = OrderingInput>>,
        attack: Box<dyn Attack>,
        replica: ReplicaContext,
        adversary: Adversary,
    ) -> Self {
        let (now, status, queued_messages, interval_end) = Default::default();
        let context =
            AttackContext { replica, now, status, adversary, queued_messages, interval_end };
        Self { stage, attack, context, stage_effects: Outbox::new() }
    }

    fn route_effects(&mut self, outbox: &mut Outbox) {
        let Self { attack, context, .. } = self;
        let is_active = context.adversary.is_active();
        for effect in self.stage_effects.drain(..) {
            match effect {
                // A true copy would undo the attack on its original.
                Effect::Broadcast(_, PeerMessage::Ordering(OrderingMessage::Hedged(..)))
                | Effect::SendToPeer(_, _, PeerMessage::Ordering(OrderingMessage::Hedged(..)))
                    if is_active =>
                {
                    continue;
                }
                Effect::Broadcast(_, PeerMessage::Ordering(message)) if is_active => {
                    attack.route_message(&context.replica.operator.peers(), message, context);
                    continue;
                }
                Effect::SendToPeer(_, peer, PeerMessage::Ordering(message)) if is_active => {
                    attack.route_message(&[peer], message, context);
                    continue;
                }
                Effect::Report(_, StageReport::Ordering(ref status)) => {
                    context.status.clone_from(status)
                }
                _ => {}
            }
            outbox.push(effect);
        }
        let due = context.queued_messages.extract_if(.., |(time, _)| *time <= context.now);
        outbox.extend(due.map(|(_, effect)| effect));
    }
}

impl Stage for AttackStage {
    type Input = OrderingInput;

    fn handle(&mut self, mut input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        self.context.now = now;
        let is_copy = matches!(input, OrderingInput::Peer(_, OrderingMessage::Hedged(..)));
        if !self.context.adversary.is_active()
            || (!is_copy && self.attack.filter_input(&mut input, &mut self.context))
        {
            self.stage.handle(input, now, &mut self.stage_effects);
        }
        self.route_effects(outbox);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.context.now = now;
        if self.context.adversary.is_active()
            && let Some(input) = self.attack.create_input(&mut self.context)
        {
            self.stage.handle(input, now, &mut self.stage_effects);
        }
        let deadline = self.stage.poll(now, &mut self.stage_effects);
        self.route_effects(outbox);
        let send_times = self.context.queued_messages.iter().map(|&(time, _)| time);
        let interval_end = Some(self.context.interval_end).filter(|&end| end > now);
        send_times.chain(interval_end).chain(deadline).min()
    }
}
