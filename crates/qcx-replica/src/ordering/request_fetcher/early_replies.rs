//! One peer's requests that came ahead of their fetch. They answer it without a round trip, and count
//! towards the relay quota only then.

use super::FETCH_RETENTION;
use crate::ordering::attachments::MAX_ATTACHED_BYTES;
use foldhash::HashMap;
use qcx_protocol::{SignedRequest, Timestamp, compact_requests};
use qcx_sequencer::RequestKey;

#[derive(Default)]
pub(super) struct EarlyReplies {
    requests: HashMap<RequestKey, SignedRequest>,
    /// Includes the removed requests, which may share their memory with the others.
    byte_count: usize,
    received_at: Timestamp,
}

impl EarlyReplies {
    /// Ignores `requests` if they exceed `MAX_ATTACHED_BYTES`. Drops the earlier ones at twice that.
    pub fn insert_requests(&mut self, mut requests: Vec<SignedRequest>, now: Timestamp) {
        let byte_count: usize = requests.iter().map(|request| request.as_bytes().len()).sum();
        if (1..=MAX_ATTACHED_BYTES).contains(&byte_count) {
            compact_requests(requests.iter_mut());
            let pairs = requests.into_iter().map(|request| (RequestKey::from(&request), request));
            if self.byte_count + byte_count > 2 * MAX_ATTACHED_BYTES {
                *self = Self::default();
            }
            self.requests.extend(pairs);
            (self.byte_count, self.received_at) = (self.byte_count + byte_count, now);
        }
    }

    pub fn contains_key(&self, key: &RequestKey) -> bool {
        self.requests.contains_key(key)
    }

    /// Removes from `keys` those that it can answer, and returns their requests.
    pub fn answer_keys(&mut self, keys: &mut Vec<RequestKey>) -> Vec<SignedRequest> {
        let mut requests = Vec::new();
        if !self.requests.is_empty() {
            keys.retain(|key| {
                self.requests.remove(key).map(|found| requests.push(found)).is_none()
            });
        }
        // The pool's limit does not count the memory of the requests that stay here.
        compact_requests(requests.iter_mut());
        requests
    }

    pub fn expire_requests(&mut self, now: Timestamp) {
        if self.received_at + FETCH_RETENTION < now {
            *self = Self::default();
        }
    }
}
