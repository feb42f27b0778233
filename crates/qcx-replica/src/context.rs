//! The identity that all stages of a replica share.

use qcx_protocol::signature::Statement;
use qcx_protocol::{Committee, Genesis, GroupId, OperatorId, SecretKey, Signature};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct ReplicaContext {
    pub genesis: Arc<Genesis>,
    pub committee: Committee,
    pub group: GroupId,
    pub operator: OperatorId,
    pub signing_key: SecretKey,
}

impl ReplicaContext {
    pub fn sign<S: Statement>(&self, statement: &S) -> Signature {
        self.signing_key.sign(&self.committee.cluster_id, statement)
    }
}
