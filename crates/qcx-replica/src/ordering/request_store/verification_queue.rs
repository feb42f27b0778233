//! Selects the pooled requests that this replica verifies for its peers, and batches them.

use crate::ReplicaInput;
use crate::ordering::environment::Environment;
use crate::ordering::peer_health::PeerHealth;
use crate::verification::{Verdicts, VerificationInput, select_verifiers};
use qcx_protocol::{Digest, OperatorId, SignedRequest, Timestamp};
use std::time::Duration;

#[derive(Default)]
pub(super) struct VerificationQueue {
    requests: Vec<SignedRequest>,
    verified_digests: Vec<Digest>,
    sent_at: Timestamp,
}

impl VerificationQueue {
    pub fn push_request(
        &mut self,
        env: &Environment,
        health: &PeerHealth,
        request: &SignedRequest,
        is_verified: bool,
    ) {
        let is_available = |&operator: &OperatorId| {
            operator == env.operator
                || (health[operator].is_responsive(env.now) && !health[operator].is_over_quota())
        };
        if select_verifiers(request.expires_at, is_available).all(|id| id != env.operator) {
            return;
        }
        if is_verified {
            self.verified_digests.push(request.digest());
        } else {
            self.requests.push(request.clone());
        }
    }

    pub fn poll(&mut self, env: &mut Environment) {
        let interval = Duration::from_micros(env.config.verification_interval_us);
        let is_empty = self.requests.is_empty() && self.verified_digests.is_empty();
        let is_round_due = env.pacing.interval().is_none() || env.pacing.sealed_at() > self.sent_at;
        if !is_empty && is_round_due && env.poll_deadline(self.sent_at + interval) {
            self.sent_at = env.now;
            let valid = std::mem::take(&mut self.verified_digests);
            for input in [
                VerificationInput::Attest(std::mem::take(&mut self.requests)),
                VerificationInput::AttestVerified(Verdicts { valid, invalid: Vec::new() }),
            ] {
                env.deliver_input(ReplicaInput::Verification(input));
            }
        }
    }
}
