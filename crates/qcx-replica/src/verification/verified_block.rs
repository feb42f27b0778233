//! The only input of execution: a block in which every request has a verdict.

use super::verify_requests;
use crate::ordering::CertifiedBlock;
use foldhash::HashSet;
use qcx_protocol::{Digest, SignedRequest};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct VerifiedBlock {
    certified: Arc<CertifiedBlock>,
    /// The indexes of the requests with invalid signatures, in ascending order.
    invalid_indexes: Vec<u32>,
}

impl VerifiedBlock {
    /// Verifies every signature of `certified`.
    pub fn verify(cluster_id: &Digest, certified: Arc<CertifiedBlock>) -> Self {
        let invalid = HashSet::from_iter(verify_requests(cluster_id, &certified.requests).invalid);
        let requests = certified.requests.iter().zip(0..);
        let indexes = requests.filter(|(request, _)| invalid.contains(&request.digest()));
        Self { invalid_indexes: indexes.map(|(_, index)| index).collect(), certified }
    }

    /// An honest replica must have found every request that is not in `invalid_indexes` valid.
    pub fn from_verdicts(certified: Arc<CertifiedBlock>, mut invalid_indexes: Vec<u32>) -> Self {
        invalid_indexes.sort_unstable();
        Self { certified, invalid_indexes }
    }

    pub fn certified(&self) -> &Arc<CertifiedBlock> {
        &self.certified
    }

    pub fn invalid_indexes(&self) -> &[u32] {
        &self.invalid_indexes
    }

    /// Yields each request in execution order, and whether its signature is valid.
    pub fn iter_requests(&self) -> impl Iterator<Item = (&SignedRequest, bool)> {
        pair_with_verdicts(&self.certified.requests, &self.invalid_indexes)
    }
}

/// Yields each of `requests`, and whether its index is absent from the ascending `invalid_indexes`.
pub fn pair_with_verdicts<'a>(
    requests: &'a [SignedRequest],
    invalid_indexes: &[u32],
) -> impl Iterator<Item = (&'a SignedRequest, bool)> {
    let requests = requests.iter().zip(0..);
    requests.map(|(request, index)| (request, invalid_indexes.binary_search(&index).is_err()))
}
