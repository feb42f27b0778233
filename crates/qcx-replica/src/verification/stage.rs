//! The verification stage. Ordering sends it the requests that this replica attests.

use super::complete_verdicts;
use crate::execution::ExecutionMessage;
use crate::workers::Workers;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, Stage};
use qcx_protocol::{Digest, GroupId, SignedRequest, Timestamp};
use std::collections::VecDeque;

/// A backlog is attested in steps, so that the peers' oldest blocks need not wait for all of it.
const MAX_REQUESTS_PER_POLL: usize = 1024;

pub struct Verification {
    cluster_id: Digest,
    group: GroupId,
    workers: Workers,
    queue: VecDeque<SignedRequest>,
}

impl Verification {
    pub fn new(context: &ReplicaContext, worker_count: usize) -> std::io::Result<Self> {
        let ReplicaContext { cluster_id, group, .. } = *context;
        let workers = Workers::start("verify", group, worker_count)?;
        Ok(Self { cluster_id, group, workers, queue: VecDeque::new() })
    }
}

impl Stage for Verification {
    type Input = Vec<SignedRequest>;

    fn handle(&mut self, requests: Vec<SignedRequest>, _: Timestamp, _: &mut Outbox) {
        self.queue.extend(requests);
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
        (!self.queue.is_empty()).then_some(now)
    }
}
