//! Approvals outlive the request that carries them: whoever has seen them can submit them again.

use super::pipeline::ApprovedEvents;
use super::types::NumberSpace;
use qcx_protocol::event::Authorizer;
use qcx_protocol::genesis::Authority;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::{Digest, Genesis, Timestamp};
use std::collections::BTreeSet;

pub(super) struct Authorities {
    cluster_id: Digest,
    custodians: Authority,
    administrators: Authority,
}

impl Authorities {
    pub fn new(genesis: &Genesis, cluster_id: Digest) -> Self {
        let (custodians, administrators) =
            (genesis.custodians.clone(), genesis.administrators.clone());
        Self { cluster_id, custodians, administrators }
    }

    /// Whether some of the approvals suffice to execute the events after consensus time `time`.
    pub fn can_execute_after(
        &self,
        approved: &ApprovedEvents,
        NumberSpace { shard, account, authorizer }: NumberSpace,
        time: Timestamp,
    ) -> bool {
        let authority = match authorizer {
            Authorizer::Custodians => &self.custodians,
            Authorizer::Administrators => &self.administrators,
            Authorizer::Account | Authorizer::AccountManagement => return false,
        };
        let is_usable = |&&Approval { key, expires_at, ref signature }: &&Approval| {
            let statement =
                ApprovalStatement { shard, account, events: &approved.events, expires_at };
            expires_at >= time
                && authority.keys.contains(&key)
                && key.verify(&self.cluster_id, &statement, signature)
        };
        let keys = approved.approvals.iter().filter(is_usable).map(|approval| approval.key);
        BTreeSet::from_iter(keys).len() >= usize::from(authority.threshold)
    }
}
