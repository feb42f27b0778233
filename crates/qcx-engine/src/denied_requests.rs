//! The unexpired requests that the shard has denied before its move.
//!
//! Their senders were told that they never execute. A sequencer orders no request twice, but the
//! dedicated group starts with a new one, and the cause of a denial may be gone by then.

use qcx_protocol::{Digest, RequestPart, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use triomphe::Arc;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeniedRequests(Arc<BTreeSet<(Timestamp, Digest)>>);

impl DeniedRequests {
    pub fn insert_request(&mut self, request: &RequestPart) {
        Arc::make_mut(&mut self.0).insert((request.expires_at, request.digest()));
    }

    pub fn contains_request(&self, request: &RequestPart) -> bool {
        !self.0.is_empty() && self.0.contains(&(request.expires_at, request.digest()))
    }

    pub fn remove_expired(&mut self, time: Timestamp) {
        while self.0.first().is_some_and(|&(expires_at, _)| expires_at < time) {
            Arc::make_mut(&mut self.0).pop_first();
        }
    }
}
