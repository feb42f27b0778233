//! The immutable configuration that all shards share.

use qcx_protocol::genesis::Authority;
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::{Committee, Genesis};
use std::sync::Arc;

#[derive(Debug)]
pub struct Venue {
    pub(crate) genesis: Genesis,
    pub(crate) genesis_committee: Committee,
}

impl Venue {
    /// `genesis` must have passed `Genesis::validate`.
    pub fn new(genesis: &Genesis) -> Arc<Self> {
        let genesis_committee = Committee::from_genesis(genesis);
        Arc::new(Self { genesis: genesis.clone(), genesis_committee })
    }

    /// Whether the approvals of the first `threshold` distinct keys of `authority` are valid.
    /// Ignoring the others bounds the verifications that a request from any key can cause.
    pub(crate) fn is_approved(&self, authority: &Authority, request: &Request) -> bool {
        let Request { shard, account, ref events, ref approvals, .. } = *request;
        let statement = ApprovalStatement { shard, account, events };
        let cluster_id = &self.genesis_committee.cluster_id;
        let mut approvers = Vec::new();
        for approval in approvals {
            if !authority.keys.contains(&approval.key) || approvers.contains(&approval.key) {
                continue;
            }
            if !approval.key.verify(cluster_id, &statement, &approval.signature) {
                return false;
            }
            approvers.push(approval.key);
            if approvers.len() == usize::from(authority.threshold) {
                return true;
            }
        }
        false
    }
}
