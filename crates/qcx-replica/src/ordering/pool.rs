//! The unreleased requests that this replica holds.

use foldhash::HashMap;
use qcx_protocol::SignedRequest;
use qcx_sequencer::RequestKey;
use std::collections::hash_map::Entry;

/// One block can release the union of three honest pools, and must fit in `MAX_PEER_FRAME_BYTES`.
const MAX_POOL_BYTES: usize = crate::stage::MAX_PEER_FRAME_BYTES / 4;

#[derive(Debug)]
pub(super) struct PooledRequest {
    pub request: SignedRequest,
    /// The write-ahead log record that holds, or will hold, the request.
    pub log_sequence: u64,
    arrival_index: u64,
}

#[derive(Debug, Default)]
pub(super) struct RequestPool {
    requests: HashMap<RequestKey, PooledRequest>,
    event_count: u64,
    byte_count: usize,
    arrival_count: u64,
}

impl RequestPool {
    pub fn request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn event_count(&self) -> u64 {
        self.event_count
    }

    /// Whether admission and the fetches for peers' logs must pause.
    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_POOL_BYTES
    }

    pub fn get(&self, key: &RequestKey) -> Option<&SignedRequest> {
        self.requests.get(key).map(|pooled| &pooled.request)
    }

    /// Returns false if the request is already present.
    pub fn insert(&mut self, request: &SignedRequest, log_sequence: u64) -> bool {
        let Entry::Vacant(entry) = self.requests.entry(request.into()) else { return false };
        let arrival_index = self.arrival_count;
        entry.insert(PooledRequest { request: request.clone(), log_sequence, arrival_index });
        self.arrival_count += 1;
        self.event_count += request.event_count() as u64;
        self.byte_count += request.as_bytes().len();
        true
    }

    pub fn remove(&mut self, key: &RequestKey) -> Option<PooledRequest> {
        let pooled = self.requests.remove(key)?;
        self.event_count -= pooled.request.event_count() as u64;
        self.byte_count -= pooled.request.as_bytes().len();
        Some(pooled)
    }

    pub fn remove_matching(&mut self, is_match: impl Fn(&RequestKey) -> bool) {
        for (_, pooled) in self.requests.extract_if(|key, _| is_match(key)) {
            self.event_count -= pooled.request.event_count() as u64;
            self.byte_count -= pooled.request.as_bytes().len();
        }
        self.requests.shrink_to(4 * self.requests.len().max(2048));
    }

    pub fn list_keys_by_arrival(&self) -> Vec<RequestKey> {
        let mut entries: Vec<_> = self.requests.iter().collect();
        entries.sort_unstable_by_key(|(_, pooled)| pooled.arrival_index);
        entries.into_iter().map(|(key, _)| *key).collect()
    }

    pub fn min_log_sequence(&self) -> Option<u64> {
        self.requests.values().map(|pooled| pooled.log_sequence).min()
    }
}
