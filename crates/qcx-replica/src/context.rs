//! The identity that all stages of a replica share.

use crate::SharedCommittees;
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::signature::Statement;
use qcx_protocol::{CommitteeChain, Digest, Genesis, GroupId, OperatorId, SecretKey, Signature};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct ReplicaContext {
    pub genesis: Arc<Genesis>,
    pub cluster_id: Digest,
    pub committees: SharedCommittees,
    pub group: GroupId,
    /// Of an added group.
    pub definition: Option<Arc<GroupDefinition>>,
    pub operator: OperatorId,
    pub signing_key: SecretKey,
    /// Present in a follower. `operator` is then a seat that it does not follow, and nobody accepts
    /// its `signing_key`.
    pub follower_sources: Option<Vec<OperatorId>>,
    /// In a follower, the groups of its node. An added group calls its source groups there directly.
    pub followed_groups: Vec<GroupId>,
}

impl ReplicaContext {
    /// The context of a member of the genesis committee.
    pub fn new(
        genesis: Arc<Genesis>,
        group: GroupId,
        operator: OperatorId,
        signing_key: SecretKey,
    ) -> Self {
        let chain = CommitteeChain::from_genesis(&genesis);
        let cluster_id = chain.latest().cluster_id;
        let committees = SharedCommittees::new(chain, operator);
        Self {
            definition: genesis.define_dedicated_group(group).map(Arc::new),
            genesis,
            cluster_id,
            committees,
            group,
            operator,
            signing_key,
            follower_sources: None,
            followed_groups: Vec::new(),
        }
    }

    /// The operators from which the replica fetches.
    pub fn list_peers(&self) -> Vec<OperatorId> {
        self.follower_sources.clone().unwrap_or_else(|| self.operator.peers().into())
    }

    pub fn sign<S: Statement>(&self, statement: &S) -> Signature {
        self.signing_key.sign(&self.cluster_id, statement)
    }
}
