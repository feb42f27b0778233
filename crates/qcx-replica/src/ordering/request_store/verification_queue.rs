//! Selects the pooled requests that this replica verifies for its peers, and batches them so that
//! their verdicts precede the commit; see journal/verification-batches.md.

use super::pool::RequestPool;
use crate::ReplicaInput;
use crate::execution::ExecutionInput;
use crate::ordering::environment::Environment;
use crate::ordering::peer_health::PeerHealth;
use crate::verification::{
    MAX_JOB_DURATION, MIN_JOB_DURATION, QueuedBatch, Verdicts, VerificationInput,
    compute_batch_size, select_verifiers,
};
use qcx_protocol::{Digest, OperatorId, SignedRequest, Timestamp};
use std::time::Duration;

/// A block commits about one round after its segments. A batch nominally takes this share of a
/// round, because a busy machine with cold caches needs twice the nominal time.
const JOB_SHARE_OF_ROUND: f64 = 0.35;
/// Each uncommitted request delays a commit by about this long on a busy machine. A batch can take
/// that time without delaying its block, and 1,600 signatures cost a fifth less each than 370.
const JOB_DURATION_PER_POOLED_REQUEST: Duration = Duration::from_nanos(2400);

#[derive(Default)]
pub(super) struct VerificationQueue {
    requests: Vec<SignedRequest>,
    verified_digests: Vec<Digest>,
    /// The latest flush by `poll`.
    flushed_at: Timestamp,
    /// The latest flush, including those of votes.
    emptied_at: Timestamp,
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
        if select_verifiers(request, is_available).all(|id| id != env.operator) {
            return;
        }
        if is_verified {
            self.verified_digests.push(request.digest());
        } else {
            self.requests.push(request.clone());
        }
    }

    /// Execution verifies and attests those of a committed block.
    pub fn retain_pooled_requests(&mut self, pool: &RequestPool) {
        self.requests.retain(|request| pool.get(&request.into()).is_some());
    }

    /// A full batch starts at once, and the remainder with the next segment. While the pool's
    /// `pooled_count` requests are a backlog, the remainder first waits up to `MAX_JOB_DURATION` for a vote.
    pub fn poll(&mut self, env: &mut Environment, pooled_count: usize) {
        self.start_full_batches(env, pooled_count);
        if compute_backlog_job_duration(pooled_count) > compute_round_job_duration(env)
            && !env.poll_deadline(self.emptied_at + MAX_JOB_DURATION)
        {
            return;
        }
        let interval = Duration::from_micros(env.config.verification_interval_us);
        let is_empty = self.requests.is_empty() && self.verified_digests.is_empty();
        let (is_round_due, deadline) = match env.pacing.interval() {
            Some(_) => (env.pacing.sealed_at() > self.flushed_at, self.flushed_at + interval),
            // Under a steady load, the next vote precedes this, and needs no second batch.
            None => (true, self.emptied_at + 2 * interval),
        };
        if !is_empty && is_round_due && env.poll_deadline(deadline) {
            self.flushed_at = env.now;
            self.flush(env, pooled_count);
        }
    }

    pub fn flush(&mut self, env: &mut Environment, pooled_count: usize) {
        self.start_full_batches(env, pooled_count);
        self.emptied_at = env.now;
        if !self.requests.is_empty() {
            start_batch(env, std::mem::take(&mut self.requests));
        }
        if !self.verified_digests.is_empty() {
            let valid = std::mem::take(&mut self.verified_digests);
            let input = VerificationInput::AttestVerified(Verdicts { valid, invalid: Vec::new() });
            env.deliver_input(ReplicaInput::Verification(input));
        }
    }

    fn start_full_batches(&mut self, env: &mut Environment, pooled_count: usize) {
        let job_duration =
            compute_round_job_duration(env).max(compute_backlog_job_duration(pooled_count));
        let batch_size = compute_batch_size(job_duration, env.config.verification_time);
        let batch_count = self.requests.len() / batch_size;
        // Cloning a request would write to its reference count, which other cores have in cache.
        let mut requests = self.requests.drain(..batch_count * batch_size);
        for _ in 0..batch_count {
            start_batch(env, requests.by_ref().take(batch_size).collect());
        }
    }
}

fn start_batch(env: &mut Environment, requests: Vec<SignedRequest>) {
    let (batch, notice) = QueuedBatch::create_with_notice(requests, env.now);
    env.deliver_input(ReplicaInput::Execution(ExecutionInput::JobQueued(notice)));
    env.deliver_input(ReplicaInput::Verification(VerificationInput::Attest(batch)));
}

fn compute_round_job_duration(env: &Environment) -> Duration {
    env.pacing.interval().map_or(MIN_JOB_DURATION, |interval| interval.mul_f64(JOB_SHARE_OF_ROUND))
}

fn compute_backlog_job_duration(pooled_count: usize) -> Duration {
    JOB_DURATION_PER_POOLED_REQUEST * pooled_count as u32
}
