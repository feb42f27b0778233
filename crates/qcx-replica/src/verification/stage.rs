//! The verification stage. Ordering sends it the requests that this replica attests or relays.

use super::relayed::{RelayedQueue, RelayedRequest};
use super::{QueuedBatch, SharedBatch, Verdicts, verify_requests};
use crate::execution::{ExecutionInput, ExecutionMessage};
use crate::frontend::FrontendNotice;
use crate::ordering::OrderingInput;
use crate::{Effect, Job, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use qcx_protocol::{Digest, GroupId, OPERATOR_COUNT, Timestamp};
use std::mem::take;
use std::sync::Arc;

#[derive(Debug)]
pub enum VerificationInput {
    /// One batch. The valid ones are attested to the peers.
    Attest(QueuedBatch),
    /// From this stage's jobs, and from ordering for requests that were verified at intake. The
    /// valid ones are attested to the peers.
    AttestVerified(Verdicts),
    /// The same two, for several groups of the node.
    AttestShared(SharedBatch),
    SharedVerdicts(Vec<(GroupId, Verdicts)>),
    /// Each returns in an `OrderingInput::Verified`.
    Relayed(Vec<RelayedRequest>),
}

pub struct Verification {
    cluster_id: Digest,
    group: GroupId,
    unattested: Vec<Digest>,
    /// Those that execution has not been sent.
    verdicts: Verdicts,
    /// Indexed by author.
    relayed_queues: [RelayedQueue; OPERATOR_COUNT],
}

impl Verification {
    pub fn new(context: &ReplicaContext) -> Self {
        let ReplicaContext { cluster_id, group, .. } = *context;
        let (unattested, verdicts, relayed_queues) = Default::default();
        Self { cluster_id, group, unattested, verdicts, relayed_queues }
    }

    fn spawn_job(&self, batch: QueuedBatch, outbox: &mut Outbox) {
        let cluster_id = self.cluster_id;
        let job = Job::new(move || {
            let requests = if batch.is_cancelled() { &[][..] } else { &batch.requests };
            let verdicts = verify_requests(&cluster_id, requests);
            ReplicaInput::Verification(VerificationInput::AttestVerified(verdicts))
        });
        outbox.push(Effect::Spawn(self.group, job));
    }

    fn verify_relayed_requests(&mut self, outbox: &mut Outbox) {
        let queues = self.relayed_queues.iter_mut();
        let verified: Vec<_> =
            queues.flat_map(|queue| queue.verify_step(&self.cluster_id)).collect();
        for (relayed, is_valid) in &verified {
            self.verdicts.push_verdict(relayed.request.digest(), *is_valid);
        }
        if !verified.is_empty() {
            let input = ReplicaInput::Ordering(OrderingInput::Verified(verified));
            outbox.push(Effect::Deliver(self.group, input));
        }
    }
}

/// Sends the peers the digests of `attested`, and this node's other stages `verdicts`.
fn publish_verdicts(
    group: GroupId,
    attested: Vec<Digest>,
    verdicts: Verdicts,
    outbox: &mut Outbox,
) {
    if !attested.is_empty() {
        let message = ExecutionMessage::Attestations(attested);
        outbox.push(Effect::Broadcast(group, PeerMessage::Execution(message)));
    }
    // The frontends learn of valid signatures from execution.
    if !verdicts.invalid.is_empty() {
        let verdicts = Verdicts { valid: Vec::new(), invalid: verdicts.invalid.clone() };
        outbox.push(Effect::NotifyFrontends(group, FrontendNotice::Verdicts(Arc::new(verdicts))));
    }
    if !verdicts.is_empty() {
        let input = ExecutionInput::Verdicts(verdicts);
        outbox.push(Effect::Deliver(group, ReplicaInput::Execution(input)));
    }
}

impl Stage for Verification {
    type Input = VerificationInput;

    fn handle(&mut self, input: VerificationInput, _: Timestamp, outbox: &mut Outbox) {
        match input {
            VerificationInput::Attest(batch) => self.spawn_job(batch, outbox),
            VerificationInput::AttestVerified(Verdicts { valid, invalid }) => {
                self.unattested.extend(&valid);
                self.verdicts.valid.extend(valid);
                self.verdicts.invalid.extend(invalid);
            }
            VerificationInput::AttestShared(batch) => {
                let cluster_id = self.cluster_id;
                let job = Job::new(move || {
                    let verdicts = batch.verify_requests(&cluster_id);
                    ReplicaInput::Verification(VerificationInput::SharedVerdicts(verdicts))
                });
                outbox.push(Effect::Spawn(self.group, job));
            }
            VerificationInput::SharedVerdicts(groups) => {
                for (group, verdicts) in groups {
                    publish_verdicts(group, verdicts.valid.clone(), verdicts, outbox);
                }
            }
            VerificationInput::Relayed(requests) => {
                for relayed in requests {
                    self.relayed_queues[relayed.author.index()].requests.push_back(relayed);
                }
            }
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.verify_relayed_requests(outbox);
        let (attested, verdicts) = (take(&mut self.unattested), take(&mut self.verdicts));
        publish_verdicts(self.group, attested, verdicts, outbox);
        self.relayed_queues.iter().any(|queue| !queue.requests.is_empty()).then_some(now)
    }
}
