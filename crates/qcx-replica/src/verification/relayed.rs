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
    pub fn verify_step(&mut self, cluster_id: &Digest) -> Vec<(RelayedRequest, bool)> {
        let step = self.requests.iter().take(self.step_size).map(|relayed| &relayed.request);
        let verdicts: Vec<_> = if step.len() == 0 {
            return Vec::new();
        } else if self.step_size == MIN_STEP_SIZE || step.len() == 1 {
            step.map(|request| verify_together(cluster_id, std::iter::once(request))).collect()
        } else {
            vec![true; if verify_together(cluster_id, step.clone()) { step.len() } else { 0 }]
        };
        let has_failed = verdicts.is_empty() || verdicts.contains(&false);
        self.step_size = if has_failed {
            MIN_STEP_SIZE
        } else {
            MAX_STEP_SIZE.min(self.step_size + verdicts.len())
        };
        self.requests.drain(..verdicts.len()).zip(verdicts).collect()
    }
}
