//! Quorum certificates (QCs) and timeout certificates (TCs).

use crate::BlockId;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::{GroupId, OperatorId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteStatement {
    pub group: GroupId,
    pub block: BlockId,
    pub parent: BlockId,
    /// The operator that the block's cut excludes from the leader rotation.
    pub excluded: Option<OperatorId>,
}

impl Statement for VoteStatement {
    const DOMAIN: SignatureDomain = SignatureDomain::Vote;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumCertificate {
    pub statement: VoteStatement,
    pub signatures: Vec<OperatorSignature>,
}
