//! Tells a request that custodians have approved from one that any client could have sent.

use qcx_protocol::Digest;
use qcx_protocol::event::Action;
use qcx_protocol::genesis::Authority;
use qcx_protocol::request::Request;
use qcx_protocol::signature::SignatureDomain;

/// Every set of custodians that may be in force in a shard of the group after its checkpoint.
#[derive(Clone)]
pub(super) struct Approvers {
    cluster_id: Digest,
    authorities: Vec<Authority>,
}

impl Approvers {
    pub fn new(cluster_id: Digest) -> Self {
        Self { cluster_id, authorities: Vec::new() }
    }

    /// Returns whether `authority` is new.
    pub fn insert_authority(&mut self, authority: &Authority) -> bool {
        let is_new = !self.authorities.contains(authority);
        self.authorities.extend(is_new.then(|| authority.clone()));
        is_new
    }

    /// Returns whether `action` names new custodians.
    pub fn record_action(&mut self, action: &Action) -> bool {
        matches!(action, Action::SetCustodians { authority, .. } if self.insert_authority(authority))
    }

    pub fn is_approved(&self, request: &Request) -> bool {
        self.authorities.iter().any(|authority| {
            // A shard also verifies only the first approval of each key.
            let approvals = (authority.keys.iter())
                .filter_map(|key| request.approvals.iter().find(|approval| approval.key == *key));
            let valid = approvals.filter(|approval| {
                let message = approval.encode_statement(request);
                let signed = approval.to_signed_bytes(&message);
                signed.verify(SignatureDomain::Approval, &self.cluster_id)
            });
            valid.count() >= usize::from(authority.threshold)
        })
    }
}
