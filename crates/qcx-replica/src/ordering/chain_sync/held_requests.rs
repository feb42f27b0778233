//! The large requests that a replica holds, which its peers leave out of their chain replies.
//!
//! A replica that lacks a few requests would otherwise fetch all of them. A small request takes no more
//! bytes than its log entries, which every reply has anyway.

use crate::ordering::CertifiedBlock;
use qcx_protocol::SignedRequest;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const MIN_REQUEST_BYTES: usize = 512;
/// Covers the replies that a peer sends ahead, in at most 128 KiB.
pub(in crate::ordering) const MAX_HELD_REQUEST_COUNT: usize = 8192;

/// Half of a digest, like a tombstone.
type Fingerprint = [u8; 16];

fn get_fingerprint(request: &SignedRequest) -> Fingerprint {
    request.digest().0.as_chunks().0[0]
}

/// Sorted. A peer that sends another order only gets more requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeldRequests(Vec<Fingerprint>);

impl HeldRequests {
    /// Examines only the first of `requests`, which should be the next to be sequenced.
    pub(crate) fn from_requests<'a>(requests: impl Iterator<Item = &'a SignedRequest>) -> Self {
        let requests = requests.take(MAX_HELD_REQUEST_COUNT);
        let large = requests.filter(|request| request.as_bytes().len() > MIN_REQUEST_BYTES);
        let mut fingerprints = Vec::from_iter(large.map(get_fingerprint));
        fingerprints.sort_unstable();
        Self(fingerprints)
    }

    pub(crate) fn count_requests(&self) -> usize {
        self.0.len()
    }

    fn contains_request(&self, request: &SignedRequest) -> bool {
        self.0.binary_search(&get_fingerprint(request)).is_ok()
    }

    /// Whether `remove_from_blocks` would change `certified`.
    pub(crate) fn intersects_block(&self, certified: &CertifiedBlock) -> bool {
        !self.0.is_empty() && certified.requests.iter().any(|it| self.contains_request(it))
    }

    /// A recipient finds a verdict by its index in the block. So the remaining requests of a changed
    /// block have none, and the verdicts must travel as `RequestKeys`.
    pub(crate) fn remove_from_blocks(&self, blocks: &mut [Arc<CertifiedBlock>]) {
        for certified in blocks.iter_mut().filter(|certified| self.intersects_block(certified)) {
            let requests = &mut Arc::make_mut(certified).requests;
            let missing = requests.drain(..).filter(|request| !self.contains_request(request));
            *requests = missing.map(SignedRequest::into_original).collect();
        }
    }
}
