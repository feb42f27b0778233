//! Transferable proof that an operator signed two statements that no honest replica signs.

use crate::{ProposalStatement, Signed, VoteStatement};
use qcx_protocol::committee::CertificateError;
use qcx_protocol::signature::Statement;
use qcx_protocol::{Committee, OperatorId};
use qcx_sequencer::TipStatement;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub operator: OperatorId,
    pub conflict: Conflict,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conflict {
    /// Two blocks for one view.
    Proposals([Signed<ProposalStatement>; 2]),
    /// Two votes in one view.
    Votes([Signed<VoteStatement>; 2]),
    /// Two segments at one position of one log incarnation.
    Segments([Signed<TipStatement>; 2]),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("the two statements do not conflict")]
    NoConflict,
    #[error(transparent)]
    Signature(#[from] CertificateError),
}

impl Evidence {
    pub fn verify(&self, committee: &Committee) -> Result<(), EvidenceError> {
        match &self.conflict {
            Conflict::Proposals(pair) => {
                self.verify_pair(committee, pair, |proposal| (proposal.group, proposal.block.view))
            }
            Conflict::Votes(pair) => {
                self.verify_pair(committee, pair, |vote| (vote.group, vote.block.view))
            }
            Conflict::Segments(pair) => self.verify_pair(committee, pair, |statement| {
                (statement.group, statement.tip.incarnation, statement.tip.segment_count)
            }),
        }
    }

    fn verify_pair<S: Statement + PartialEq, Slot: PartialEq>(
        &self,
        committee: &Committee,
        [first, second]: &[Signed<S>; 2],
        get_slot: impl Fn(&S) -> Slot,
    ) -> Result<(), EvidenceError> {
        if first.statement == second.statement
            || get_slot(&first.statement) != get_slot(&second.statement)
        {
            return Err(EvidenceError::NoConflict);
        }
        first.verify(committee, self.operator)?;
        Ok(second.verify(committee, self.operator)?)
    }
}
