//! The verification stage. Ordering sends it the requests that this replica attests or relays.

use super::complete_verdicts;
use super::relayed::{RelayedQueue, RelayedRequest};
use crate::execution::ExecutionMessage;
use crate::ordering::OrderingInput;
use crate::workers::Workers;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use qcx_protocol::{Digest, GroupId, OPERATOR_COUNT, SignedRequest, Timestamp};
use std::collections::VecDeque;

/// A backlog is attested in steps, so that the peers' oldest blocks need not wait for all of it.
const MAX_REQUESTS_PER_POLL: usize = 1024;

#[derive(Debug)]
pub enum VerificationInput {
    /// The valid ones are attested to the peers.
    Attest(Vec<SignedRequest>),
    /// Each returns in an `OrderingInput::Verified`.
    Relayed(Vec<RelayedRequest>),
}

pub struct Verification {
    cluster_id: Digest,
    group: GroupId,
    workers: Workers,
    queue: VecDeque<SignedRequest>,
    /// Indexed by author.
    relayed_queues: [RelayedQueue; OPERATOR_COUNT],
}

impl Verification {
    pub fn new(context: &ReplicaContext, worker_count: usize) -> std::io::Result<Self> {
        let ReplicaContext { cluster_id, group, .. } = *context;
        let workers = Workers::start("verify", group, worker_count)?;
        Ok(Self {
            cluster_id,
            group,
            workers,
            queue: VecDeque::new(),
            relayed_queues: Default::default(),
        })
    }

    /// Returns whether any relayed request is left.
    fn verify_relayed_requests(&mut self, outbox: &mut Outbox) -> bool {
        let queues = self.relayed_queues.iter_mut();
        let verified: Vec<_> =
            queues.flat_map(|queue| queue.verify_step(&self.cluster_id)).collect();
        if !verified.is_empty() {
            let input = ReplicaInput::Ordering(OrderingInput::Verified(verified));
            outbox.push(Effect::Deliver(self.group, input));
        }
        self.relayed_queues.iter().any(|queue| !queue.requests.is_empty())
    }
}

impl Stage for Verification {
    type Input = VerificationInput;

    fn handle(&mut self, input: VerificationInput, _: Timestamp, _: &mut Outbox) {
        match input {
            VerificationInput::Attest(requests) => self.queue.extend(requests),
            VerificationInput::Relayed(requests) => {
                for relayed in requests {
                    self.relayed_queues[relayed.author.index()].requests.push_back(relayed);
                }
            }
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let requests: Vec<_> =
            self.queue.drain(..self.queue.len().min(MAX_REQUESTS_PER_POLL)).collect();
        complete_verdicts(self.cluster_id, &requests, &self.workers);
        let valid = requests.iter().filter(|request| request.verdict() == Some(true));
        let digests: Vec<_> = valid.map(SignedRequest::digest).collect();
        if !digests.is_empty() {
            let message = PeerMessage::Execution(ExecutionMessage::Attestations(digests));
            outbox.push(Effect::Broadcast(self.group, message));
        }
        (self.verify_relayed_requests(outbox) || !self.queue.is_empty()).then_some(now)
    }
}
