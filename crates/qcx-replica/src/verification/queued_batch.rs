//! Links a verification job to the execution stage, which waits for it and can cancel it.

use qcx_protocol::{Digest, SignedRequest, Timestamp};
use std::sync::{Arc, Weak};

/// The time at which a job was queued. Execution holds a clone for each request that needs the job's
/// verdict, and a job that has not started is cancelled when the last clone is dropped.
pub type JobToken = Arc<Timestamp>;

/// Requests that this replica verifies and attests.
#[derive(Debug)]
pub struct QueuedBatch {
    pub requests: Vec<SignedRequest>,
    pub(super) token: Weak<Timestamp>,
}

/// Tells execution that the verdicts of a `QueuedBatch` will follow. It must precede them.
#[derive(Debug)]
pub struct JobNotice {
    pub(super) digests: Vec<Digest>,
    pub(super) token: JobToken,
}

impl QueuedBatch {
    pub fn create_with_notice(requests: Vec<SignedRequest>, now: Timestamp) -> (Self, JobNotice) {
        let (digests, token) = (requests.iter().map(SignedRequest::digest).collect(), now.into());
        (Self { requests, token: Arc::downgrade(&token) }, JobNotice { digests, token })
    }

    pub(super) fn is_cancelled(&self) -> bool {
        self.token.strong_count() == 0
    }
}
