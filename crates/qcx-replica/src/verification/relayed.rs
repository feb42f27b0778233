//! Verifies the requests of one peer's log apart from all others, in steps of bounded cost.

use super::batch::verify_together;
use qcx_protocol::{Digest, OperatorId, SignedRequest};
use std::collections::VecDeque;

/// After a failed batch, this many requests are verified singly. Each valid step doubles the next.
const MIN_STEP_SIZE: usize = 8;
const MAX_STEP_SIZE: usize = 512;

#[derive(Debug)]
pub struct RelayedRequest {
    /// The operator that is charged if the signature is invalid.
    pub author: OperatorId,
    pub request: SignedRequest,
}

pub(super) struct RelayedQueue {
    pub requests: VecDeque<RelayedRequest>,
    step_size: usize,
}

impl Default for RelayedQueue {
    fn default() -> Self {
        Self { requests: VecDeque::new(), step_size: MAX_STEP_SIZE }
    }
}

impl RelayedQueue {
    /// Removes and returns the requests that got a verdict, which is none if the batch failed.
    pub fn verify_step(&mut self, cluster_id: &Digest) -> Vec<RelayedRequest> {
        let step = self.requests.iter().take(self.step_size);
        let step: Vec<_> = step.map(|relayed| &relayed.request).collect();
        let batch_size = if self.step_size == MIN_STEP_SIZE { 1 } else { self.step_size };
        let failure_count =
            step.chunks(batch_size).filter(|batch| !verify_together(cluster_id, batch)).count();
        let verdict_count = step.iter().take_while(|request| request.verdict().is_some()).count();
        self.step_size = match failure_count {
            0 => MAX_STEP_SIZE.min(self.step_size + verdict_count),
            _ => MIN_STEP_SIZE,
        };
        self.requests.drain(..verdict_count).collect()
    }
}
