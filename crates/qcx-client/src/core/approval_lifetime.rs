//! Approvals outlive the request that carries them: whoever has seen them can submit them again.
//!
//! Approvals that a shard has denied can suffice later: with further ones, without an invalid one,
//! or once their keys have become the authority.

use super::pipeline::ApprovedEvents;
use super::types::NumberSpace;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::{Digest, Timestamp};

impl ApprovedEvents {
    /// Returns the latest expiry of an approval that is correctly signed.
    pub(super) fn find_last_expiry(
        &self,
        cluster_id: &Digest,
        NumberSpace { shard, account, .. }: NumberSpace,
    ) -> Option<Timestamp> {
        let expiries =
            self.approvals.iter().filter_map(|&Approval { key, expires_at, ref signature }| {
                let statement =
                    ApprovalStatement { shard, account, events: &self.events, expires_at };
                key.verify(cluster_id, &statement, signature).then_some(expires_at)
            });
        expiries.max()
    }
}
