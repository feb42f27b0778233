//! Verifies the small batches of several groups as one; see journal/fixed-cost-of-a-block.md.

use super::{QueuedBatch, Verdicts, VerificationInput, verify_requests};
use crate::{Effect, ReplicaInput};
use foldhash::HashSet;
use qcx_protocol::{Digest, GroupId, SignedRequest};

/// The cost per signature hardly falls beyond this size.
const SUFFICIENT_REQUEST_COUNT: usize = 64;

#[derive(Debug, Default)]
pub struct SharedBatch {
    batches: Vec<(GroupId, QueuedBatch)>,
    request_count: usize,
}

impl SharedBatch {
    /// Takes the requests of a small `VerificationInput::Attest`. Returns any other effect, and the
    /// batch once it is large enough.
    pub fn filter_effect(&mut self, effect: Effect) -> Option<Effect> {
        match effect {
            Effect::Deliver(
                group,
                ReplicaInput::Verification(VerificationInput::Attest(batch)),
            ) if batch.requests.len() < SUFFICIENT_REQUEST_COUNT => {
                self.request_count += batch.requests.len();
                self.batches.push((group, batch));
                (self.request_count >= SUFFICIENT_REQUEST_COUNT).then(|| self.take_effect())?
            }
            effect => Some(effect),
        }
    }

    /// Passes the batch, unless it is empty, to the verification stage of its first group.
    pub fn take_effect(&mut self) -> Option<Effect> {
        let &(group, _) = self.batches.first()?;
        let input = VerificationInput::AttestShared(std::mem::take(self));
        Some(Effect::Deliver(group, ReplicaInput::Verification(input)))
    }

    pub(super) fn verify_requests(self, cluster_id: &Digest) -> Vec<(GroupId, Verdicts)> {
        let (mut requests, mut runs) = (Vec::with_capacity(self.request_count), Vec::new());
        for (group, batch) in self.batches.into_iter().filter(|(_, batch)| !batch.is_cancelled()) {
            runs.push((group, batch.requests.len()));
            requests.extend(batch.requests);
        }
        let invalid = HashSet::from_iter(verify_requests(cluster_id, &requests).invalid);
        let mut digests = requests.iter().map(SignedRequest::digest);
        Vec::from_iter(runs.into_iter().map(|(group, request_count)| {
            let mut verdicts = Verdicts::default();
            for digest in digests.by_ref().take(request_count) {
                verdicts.push_verdict(digest, !invalid.contains(&digest));
            }
            (group, verdicts)
        }))
    }
}
