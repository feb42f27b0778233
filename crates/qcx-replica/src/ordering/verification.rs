//! Selects the pooled requests that this replica verifies for its peers, and batches them.

use super::Ordering;
use crate::ReplicaInput;
use crate::verification::{VerificationInput, select_verifiers};
use qcx_protocol::{OperatorId, SignedRequest, Timestamp};
use std::time::Duration;

#[derive(Default)]
pub(super) struct VerificationQueue {
    requests: Vec<SignedRequest>,
    sent_at: Timestamp,
}

impl Ordering {
    pub(super) fn queue_for_verification(&mut self, request: &SignedRequest) {
        let is_available = |&operator: &OperatorId| {
            operator == self.context.operator
                || (self.peers[operator.index()].is_responsive(self.now)
                    && !self.relay.is_over_quota(operator))
        };
        if select_verifiers(request, is_available).any(|verifier| verifier == self.context.operator)
        {
            self.verification.requests.push(request.clone());
        }
    }

    pub(super) fn poll_verification(&mut self) {
        let interval = Duration::from_micros(self.config.verification_interval_us);
        if !self.verification.requests.is_empty()
            && self.check_deadline(self.verification.sent_at + interval)
        {
            self.verification.sent_at = self.now;
            let requests = std::mem::take(&mut self.verification.requests);
            self.deliver_input(ReplicaInput::Verification(VerificationInput::Attest(requests)));
        }
    }
}
