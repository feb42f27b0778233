//! Approvals outlive the request that carries them: whoever has seen them can submit them again.
//!
//! An authority can be replaced at any time, so only the shard knows which keys suffice.

use super::pipeline::ApprovedEvents;
use super::types::NumberSpace;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::{Digest, Timestamp};

impl ApprovedEvents {
    /// Counts the approvals that are correctly signed and not expired at consensus time `time`.
    pub(super) fn count_usable_approvals(
        &self,
        cluster_id: &Digest,
        NumberSpace { shard, account, .. }: NumberSpace,
        time: Timestamp,
    ) -> usize {
        let is_usable = |&&Approval { key, expires_at, ref signature }: &&Approval| {
            let statement = ApprovalStatement { shard, account, events: &self.events, expires_at };
            expires_at >= time && key.verify(cluster_id, &statement, signature)
        };
        self.approvals.iter().filter(is_usable).count()
    }

    /// Whether some approvals may suffice although the shard has denied all of them together.
    /// One invalid or expired approval voids a request.
    pub(super) fn may_have_sufficient_subset(
        &self,
        cluster_id: &Digest,
        space: NumberSpace,
    ) -> bool {
        let last_expiry = self.approvals.iter().map(|approval| approval.expires_at).max();
        let count = self.count_usable_approvals(cluster_id, space, last_expiry.unwrap_or_default());
        (1..self.approvals.len()).contains(&count)
    }
}
