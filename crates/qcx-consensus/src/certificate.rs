//! Votes and timeouts, and the quorum certificates (QCs) and timeout certificates (TCs) they form.

use crate::{BlockId, View};
use qcx_protocol::committee::{CertificateError, OperatorSignature, check_quorum};
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::{Committee, CommitteeChain, Epoch, GroupId, OperatorId, Signature};
use serde::{Deserialize, Serialize};

/// A statement with a signature that is not necessarily valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<S> {
    pub statement: S,
    pub signature: Signature,
}

impl<S: Statement> Signed<S> {
    pub fn verify(
        &self,
        committee: &Committee,
        signer: OperatorId,
    ) -> Result<(), CertificateError> {
        committee.verify_signature(signer, &self.statement, &self.signature)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsensusError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("statement is for group {0}")]
    WrongGroup(GroupId),
    #[error("timeout of view {0} does not carry the highest QC that it reports")]
    UnjustifiedTimeout(View),
    #[error("QC of view {view} has epoch {epoch}, which ended before that view")]
    EndedEpoch { view: View, epoch: Epoch },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteStatement {
    /// The voter's latest epoch. Only the keys of that committee form the QC.
    pub epoch: Epoch,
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

impl QuorumCertificate {
    pub fn genesis(group: GroupId) -> Self {
        let (block, parent) = (BlockId::GENESIS, BlockId::GENESIS);
        let statement = VoteStatement { epoch: 0, group, block, parent, excluded: None };
        Self { statement, signatures: Vec::new() }
    }

    pub fn block(&self) -> BlockId {
        self.statement.block
    }

    /// Checks that this QC can exist beside the verified QC `known`: epochs never decrease with
    /// the view. So the keys of former committees certify nothing after a later committee's QC.
    pub fn check_epoch_order(&self, known: &Self) -> Result<(), ConsensusError> {
        let (view, epoch) = (self.view(), self.statement.epoch);
        if view >= known.view() && epoch < known.statement.epoch {
            return Err(ConsensusError::EndedEpoch { view, epoch });
        }
        Ok(())
    }

    pub fn view(&self) -> View {
        self.statement.block.view
    }

    pub fn verify(
        &self,
        committees: &CommitteeChain,
        group: GroupId,
    ) -> Result<(), ConsensusError> {
        if self.statement.group != group {
            return Err(ConsensusError::WrongGroup(self.statement.group));
        }
        if *self == Self::genesis(group) {
            return Ok(());
        }
        let committee = committees.get_committee(self.statement.epoch)?;
        Ok(committee.verify_quorum(&self.statement, &self.signatures)?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeoutStatement {
    /// The sender's latest epoch. No key retired before it counts in the same TC.
    pub epoch: Epoch,
    pub group: GroupId,
    pub view: View,
    pub high_qc_view: View,
}

impl Statement for TimeoutStatement {
    const DOMAIN: SignatureDomain = SignatureDomain::Timeout;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeoutShare {
    pub operator: OperatorId,
    pub epoch: Epoch,
    pub high_qc_view: View,
    pub signature: Signature,
}

/// Always travels with a QC of at least `max_high_qc_view`, so that a leader can extend it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeoutCertificate {
    pub view: View,
    pub shares: Vec<TimeoutShare>,
}

impl TimeoutCertificate {
    pub fn max_high_qc_view(&self) -> View {
        self.shares.iter().map(|share| share.high_qc_view).max().unwrap_or(0)
    }

    /// Requires the keys of one committee that is no older than `min_epoch` or any share's epoch.
    pub fn verify(
        &self,
        committees: &CommitteeChain,
        group: GroupId,
        min_epoch: Epoch,
    ) -> Result<(), ConsensusError> {
        check_quorum(self.shares.iter().map(|share| share.operator))?;
        let min_epoch = self.shares.iter().map(|share| share.epoch).fold(min_epoch, Epoch::max);
        committees.find_signers(min_epoch, |committee| {
            self.shares.iter().try_for_each(
                |&TimeoutShare { operator, epoch, high_qc_view, signature }| {
                    let statement =
                        TimeoutStatement { epoch, group, view: self.view, high_qc_view };
                    committee.verify_signature(operator, &statement, &signature)
                },
            )
        })?;
        Ok(())
    }
}
