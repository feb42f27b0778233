//! What every component uses: the replica's identity, the time, the poll timer and the outbox.
//!
//! It holds no signing key.

use super::pacing::Pacing;
use super::{HedgedMessage, OrderingConfig, OrderingMessage};
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, SharedCommittees};
use qcx_protocol::committee::{CertificateError, CertifiedCommitteeChange, CommitteeChange};
use qcx_protocol::{CommitteeChain, Genesis, GroupId, OperatorId, Timestamp};
use std::sync::Arc;
use std::time::Duration;

pub(super) struct Environment {
    pub group: GroupId,
    pub operator: OperatorId,
    pub genesis: Arc<Genesis>,
    pub config: OrderingConfig,
    pub now: Timestamp,
    /// The frontends have delivered every request that they received up to this time.
    pub intake_watermark: Timestamp,
    pub pacing: Pacing,
    /// This replica's nonce, while broadcasts are hedged.
    pub hedging_nonce: Option<u64>,
    committees: Arc<CommitteeChain>,
    /// May be ahead of `committees`, because any stage of the node can add a change.
    node_committees: SharedCommittees,
    /// The earliest time at which a step of the current `poll` has more to do.
    next_poll_at: Timestamp,
    effects: Outbox,
}

impl Environment {
    pub fn new(context: &ReplicaContext, config: OrderingConfig) -> Self {
        Self {
            group: context.group,
            operator: context.operator,
            genesis: context.genesis.clone(),
            config,
            now: Timestamp::ZERO,
            intake_watermark: Timestamp::ZERO,
            pacing: Pacing::new(context.group),
            hedging_nonce: None,
            committees: context.committees.get_chain(),
            node_committees: context.committees.clone(),
            next_poll_at: Timestamp::MAX,
            effects: Outbox::new(),
        }
    }

    /// Whether segments may have links. Until the venue seals, a peer's release may not decode them.
    pub fn allows_links(&self) -> bool {
        self.committees().latest().is_sealing()
    }

    pub fn accepts_segment(&self, segment: &qcx_sequencer::Segment) -> bool {
        segment.links().is_empty() || self.allows_links()
    }

    pub fn committees(&self) -> &CommitteeChain {
        &self.committees
    }

    /// Verifies changes from a peer and passes them to the node.
    pub fn submit_committee_changes(
        &self,
        changes: &[CertifiedCommitteeChange],
    ) -> Result<(), CertificateError> {
        self.node_committees.apply_changes(changes)
    }

    /// Adopts the changes that the node has learned, and returns the seats whose keys they retire.
    pub fn adopt_committee_changes(&mut self) -> Vec<OperatorId> {
        let previous_epoch = self.committees.epoch();
        let mut seats = Vec::new();
        if self.node_committees.get_epoch() != previous_epoch {
            self.committees = self.node_committees.get_chain();
            for certified in &self.committees.changes()[previous_epoch as usize..] {
                let CommitteeChange { epoch, seat, ref operator } = certified.change;
                let (group, name) = (self.group, &operator.name);
                tracing::info!(%group, epoch, %seat, name, "the committee changed");
                seats.push(seat);
            }
        }
        seats
    }

    pub fn halt_if_retired(&mut self) {
        if self.node_committees.is_retired() {
            let (epoch, seat) = (self.node_committees.get_epoch() + 1, self.operator);
            self.effects.push(Effect::Halt(format!(
                "epoch {epoch} retired this node's keys; only the new keys of seat {seat} can run it"
            )));
        }
    }

    pub fn begin_poll(&mut self, now: Timestamp) {
        (self.now, self.next_poll_at) = (now, Timestamp::MAX);
        let interval = Duration::from_micros(self.config.pacing_interval_us);
        self.pacing.update_interval(interval, self.config.max_pacing_load_factor, now);
    }

    pub fn next_poll_at(&self) -> Timestamp {
        self.next_poll_at
    }

    pub fn schedule_poll(&mut self, time: Timestamp) {
        self.next_poll_at = self.next_poll_at.min(time);
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a `poll` for it.
    #[must_use]
    pub fn poll_deadline(&mut self, deadline: Timestamp) -> bool {
        if deadline > self.now {
            self.schedule_poll(deadline);
        }
        deadline <= self.now
    }

    /// Like `poll_deadline`, for `intake_watermark`.
    #[must_use]
    pub fn poll_intake_deadline(&mut self, deadline: Timestamp) -> bool {
        let has_passed = deadline <= self.intake_watermark;
        if !has_passed && self.poll_deadline(deadline) {
            self.schedule_poll(
                self.now + Duration::from_micros(self.config.segment_interval_us + 1),
            );
        }
        has_passed
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn send_message(&mut self, peer: OperatorId, message: OrderingMessage) {
        self.push_effect(Effect::SendToPeer(self.group, peer, PeerMessage::Ordering(message)));
    }

    /// Yields `message`, and its copy for the bulk lane if messages are hedged.
    fn hedge_message(
        &self,
        message: OrderingMessage,
    ) -> impl Iterator<Item = OrderingMessage> + use<> {
        let copy = self.hedging_nonce.and_then(|nonce| {
            Some(OrderingMessage::Hedged(nonce, HedgedMessage::copy_message(&message)?))
        });
        std::iter::once(message).chain(copy)
    }

    pub fn send_hedged_message(&mut self, peer: OperatorId, message: OrderingMessage) {
        self.hedge_message(message).for_each(|message| self.send_message(peer, message));
    }

    pub fn broadcast_message(&mut self, message: OrderingMessage) {
        for message in self.hedge_message(message) {
            self.push_effect(Effect::Broadcast(self.group, PeerMessage::Ordering(message)));
        }
    }

    pub fn deliver_input(&mut self, input: ReplicaInput) {
        self.push_effect(Effect::Deliver(self.group, input));
    }

    pub fn flush_effects(&mut self, outbox: &mut Outbox) {
        outbox.append(&mut self.effects);
    }
}
