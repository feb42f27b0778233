//! Approvals outlive the request that carries them: whoever has seen them can submit them again.
//!
//! An authority can be replaced at any time, so only the shard knows which keys suffice.

use super::pipeline::ApprovedEvents;
use super::types::NumberSpace;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::{Digest, Timestamp};

impl ApprovedEvents {
    /// Yields the expiry of each approval that is correctly signed.
    pub(super) fn iter_valid_expiries(
        &self,
        cluster_id: &Digest,
        NumberSpace { shard, account, .. }: NumberSpace,
    ) -> impl Iterator<Item = Timestamp> {
        self.approvals.iter().filter_map(move |&Approval { key, expires_at, ref signature }| {
            let statement = ApprovalStatement { shard, account, events: &self.events, expires_at };
            key.verify(cluster_id, &statement, signature).then_some(expires_at)
        })
    }

    /// Whether some approvals may suffice although the shard has denied all of them together.
    /// One invalid or expired approval voids a request.
    pub(super) fn may_have_sufficient_subset(
        &self,
        cluster_id: &Digest,
        space: NumberSpace,
    ) -> bool {
        let expiries = Vec::from_iter(self.iter_valid_expiries(cluster_id, space));
        (1..self.approvals.len()).contains(&expiries.len())
            || expiries.iter().min() != expiries.iter().max()
    }
}
