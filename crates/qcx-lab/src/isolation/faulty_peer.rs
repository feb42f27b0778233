//! The cases whose input comes from a faulty operator. It follows the protocol otherwise.

use super::case::{Case, PAIR, SHARD};
use qcx_adversary::Adversary;
use qcx_node::StageWrapper;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::Request;
use qcx_protocol::*;
use qcx_replica::ordering::*;
use qcx_replica::{Effect, Outbox, PeerMessage, Replica, ReplicaContext, Stage};
use std::sync::Arc;
use std::time::Duration;

/// The digest counts of an oversized compact proposal, and of the largest one that a peer keeps.
const DIGEST_COUNTS: [usize; 2] = [2_000_000, 8192];
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_COUNT: u64 = 1200;
const REQUESTS_PER_STEP: u64 = 4;
const REQUEST_INTERVAL: Duration = Duration::from_millis(1);
/// The lifetime above which a replica does not log a request.
const EXPIRY_LIMIT: Duration = Duration::from_secs(120);

pub struct FaultyPeer {
    pub case: Case,
    pub scale: u64,
    /// The input begins when it becomes active.
    pub adversary: Adversary,
}

impl StageWrapper for FaultyPeer {
    fn wrap_replica(&mut self, context: &ReplicaContext, replica: Replica) -> Replica {
        let mut replica = self.adversary.wrap_replica(context, replica);
        let step_count = match self.case {
            Case::IncompleteProposal => DIGEST_COUNTS.len() as u64,
            Case::ExpiryLimit => REQUEST_COUNT / REQUESTS_PER_STEP,
            _ => 0,
        };
        replica.ordering = Box::new(FaultyStage {
            stage: replica.ordering,
            context: context.clone(),
            case: self.case,
            adversary: self.adversary.clone(),
            remaining_step_count: step_count * self.scale,
            next_step_at: Timestamp::ZERO,
            latest_proposal: None,
            latest_heartbeat: None,
        });
        replica
    }
}

struct FaultyStage {
    stage: Box<dyn Stage<Input = OrderingInput>>,
    context: ReplicaContext,
    case: Case,
    adversary: Adversary,
    remaining_step_count: u64,
    next_step_at: Timestamp,
    latest_proposal: Option<Box<Proposal>>,
    latest_heartbeat: Option<Box<Heartbeat>>,
}

impl FaultyStage {
    fn broadcast_message(&self, message: OrderingMessage, outbox: &mut Outbox) {
        outbox.push(Effect::Broadcast(self.context.group, PeerMessage::Ordering(message)));
    }

    fn send_incomplete_proposal(&self, outbox: &mut Outbox) {
        let Some(mut proposal) = self.latest_proposal.clone() else { return };
        let block = Arc::make_mut(&mut proposal.block);
        (block.author, block.extensions) = (self.context.operator, Default::default());
        block.view += 1 << 40;
        let digest_count = DIGEST_COUNTS[self.remaining_step_count as usize % DIGEST_COUNTS.len()];
        let segment_digests =
            std::array::from_fn(|_| vec![Digest::ZERO; digest_count / OPERATOR_COUNT]);
        let compact = CompactProposal { proposal: *proposal, segment_digests };
        self.broadcast_message(OrderingMessage::CompactProposal(compact.into()), outbox);
    }

    fn report_clock(&self, log_clock: Timestamp, outbox: &mut Outbox) {
        if let Some(mut heartbeat) = self.latest_heartbeat.clone() {
            heartbeat.log_clock = log_clock;
            self.broadcast_message(OrderingMessage::Heartbeat(heartbeat), outbox);
        }
    }

    /// The peers can get these requests only from this replica.
    fn admit_requests(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let ReplicaContext { cluster_id, signing_key, .. } = &self.context;
        let requests = (0..REQUESTS_PER_STEP).map(|index| {
            let action = Action::CancelAll { pair: PAIR };
            let request = Request {
                shard: SHARD,
                account: AccountId(1 << 62),
                key: signing_key.public_key(),
                after: None,
                expires_at: now + EXPIRY_LIMIT - Duration::from_micros(100 * index),
                events: vec![Event::new(OrderNumber(index), action)],
                approvals: Vec::new(),
            };
            let request = SignedRequest::sign(request, cluster_id, signing_key);
            let request = request.expect("one event is within the limits");
            AdmittedRequest {
                request,
                received_at: now,
                is_verified: false,
                connection: None,
                sender: SenderKind::Account,
            }
        });
        self.stage.handle(OrderingInput::Admit(requests.collect()), now, outbox);
    }
}

impl Stage for FaultyStage {
    type Input = OrderingInput;

    fn handle(&mut self, input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        if let OrderingInput::Peer(_, OrderingMessage::Proposal(proposal)) = &input {
            self.latest_proposal = Some(proposal.clone());
        }
        self.stage.handle(input, now, outbox);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let is_running = self.adversary.is_active() && self.remaining_step_count > 0;
        if is_running && self.next_step_at <= now {
            if self.case == Case::IncompleteProposal {
                self.send_incomplete_proposal(outbox);
                self.next_step_at = now + PROPOSAL_INTERVAL;
            } else {
                self.report_clock(Timestamp::MAX, outbox);
                self.admit_requests(now, outbox);
                self.next_step_at = now + REQUEST_INTERVAL;
            }
            self.remaining_step_count -= 1;
        }
        let (deadline, mut has_relayed) = (self.stage.poll(now, outbox), false);
        for effect in outbox.iter() {
            if let Effect::SendToPeer(_, _, PeerMessage::Ordering(message)) = effect {
                has_relayed |= matches!(message, OrderingMessage::Requests(_));
                if let OrderingMessage::Heartbeat(heartbeat) = message {
                    self.latest_heartbeat = Some(heartbeat.clone());
                }
            }
        }
        // Lowers the peers' expiry limits before they have verified the relayed requests.
        if is_running && has_relayed && self.case == Case::ExpiryLimit {
            self.report_clock(Timestamp::ZERO, outbox);
        }
        deadline.into_iter().chain(is_running.then_some(self.next_step_at)).min()
    }
}
