//! The requests that expired last, kept only to answer fetches.
//!
//! Order votes are not transferable, so a peer can stay one commit behind until a further block is
//! certified. Under its lower horizon these requests are not settled, so its vote needs them.

use qcx_protocol::SignedRequest;
use qcx_sequencer::{MAX_SEGMENT_ENTRIES, RequestKey};
use std::collections::VecDeque;

const MAX_RETAINED_BYTES: usize = 8 * 1024 * 1024;

#[derive(Default)]
pub(super) struct ExpiredRequests {
    requests: VecDeque<SignedRequest>,
    byte_count: usize,
}

impl ExpiredRequests {
    /// Evicts the earliest expiries beyond `MAX_SEGMENT_ENTRIES` or `MAX_RETAINED_BYTES`.
    pub fn insert_requests(&mut self, mut requests: Vec<(RequestKey, SignedRequest)>) {
        requests.sort_unstable_by_key(|(key, _)| (key.expires_at, key.digest));
        for (_, request) in requests {
            self.byte_count += request.as_bytes().len();
            self.requests.push_back(request);
            while (self.requests.len() > MAX_SEGMENT_ENTRIES
                || self.byte_count > MAX_RETAINED_BYTES)
                && let Some(evicted) = self.requests.pop_front()
            {
                self.byte_count -= evicted.as_bytes().len();
            }
        }
    }

    pub fn iter_requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.requests.iter()
    }
}
