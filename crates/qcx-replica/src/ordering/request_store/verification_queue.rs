//! Selects the pooled requests that this replica verifies for its peers, and batches them.

use crate::ReplicaInput;
use crate::ordering::environment::Environment;
use crate::ordering::peer_health::PeerHealth;
use crate::verification::{VerificationInput, select_verifiers};
use qcx_protocol::{OperatorId, SignedRequest, Timestamp};
use std::time::Duration;

#[derive(Default)]
pub(super) struct VerificationQueue {
    requests: Vec<SignedRequest>,
    sent_at: Timestamp,
}

impl VerificationQueue {
    pub fn push_request(
        &mut self,
        env: &Environment,
        health: &PeerHealth,
        request: &SignedRequest,
    ) {
        let is_available = |&operator: &OperatorId| {
            operator == env.operator
                || (health[operator].is_responsive(env.now) && !health[operator].is_over_quota())
        };
        if select_verifiers(request, is_available).any(|verifier| verifier == env.operator) {
            self.requests.push(request.clone());
        }
    }

    pub fn poll(&mut self, env: &mut Environment) {
        let interval = Duration::from_micros(env.config.verification_interval_us);
        if !self.requests.is_empty() && env.poll_deadline(self.sent_at + interval) {
            self.sent_at = env.now;
            let requests = std::mem::take(&mut self.requests);
            env.deliver_input(ReplicaInput::Verification(VerificationInput::Attest(requests)));
        }
    }
}
