//! Finds the blocks of one group that certificates prove to be final.

use qcx_consensus::{BlockId, VoteStatement};
use qcx_protocol::header::Header;
use qcx_protocol::{Epoch, QUORUM};
use qcx_replica::disaster_recovery::{ChainTip, LostMoves, is_anchor_statement};
use std::collections::BTreeSet;

/// Each proof is a certificate, so it does not matter which operator supplies it.
pub struct CommitProofs {
    committed: BTreeSet<BlockId>,
    /// The parent of an anchor that may still be the latest one, and its ancestors.
    anchored: BTreeSet<BlockId>,
}

impl CommitProofs {
    /// The certificates of `tips` and `receipt_headers` must be verified. `latest_epoch` is the
    /// committee's epoch before the plan.
    pub fn new(tips: &[&ChainTip], receipt_headers: &[Header], latest_epoch: Epoch) -> Self {
        let certificates =
            tips.iter().flat_map(|tip| tip.iter_path().chain(&tip.later_certificates));
        let mut statements = Vec::from_iter(certificates.map(|certificate| certificate.statement));
        statements.sort_by_key(|statement| (std::cmp::Reverse(statement.block), statement.epoch));
        statements.dedup();
        let mut committed =
            BTreeSet::from_iter(tips.iter().map(|tip| tip.stored_certificate.block()));
        let (mut anchored, no_moves) = (BTreeSet::new(), LostMoves::new());
        let anchor_moves = tips.iter().flat_map(|tip| &tip.anchor_moves).chain([&no_moves]);
        // A child has a higher view than its parent, so one pass reaches all ancestors.
        for (index, statement @ &VoteStatement { epoch, block, parent, .. }) in
            statements.iter().enumerate()
        {
            // The epoch must match, or the retired keys of any earlier committee could sign a header.
            if receipt_headers
                .iter()
                .any(|header| (header.epoch, header.block) == (epoch, block.digest))
            {
                committed.insert(block);
            }
            if committed.contains(&block) || statement.get_committed_block().is_some() {
                committed.insert(parent);
            }
            // After three more key changes, another plan may have executed a sibling of the parent.
            let is_latest_anchor = || {
                latest_epoch.saturating_sub(epoch) < QUORUM as Epoch
                    && statements[index..].iter().any(|other| {
                        anchor_moves
                            .clone()
                            .any(|moves| is_anchor_statement(statement, other, moves))
                    })
            };
            if anchored.contains(&block) || (!committed.contains(&parent) && is_latest_anchor()) {
                anchored.insert(parent);
            }
        }
        Self { committed, anchored }
    }

    /// Whether `block` has a certified header, or a QC commits it or one of its descendants.
    pub fn is_committed(&self, block: BlockId) -> bool {
        self.committed.contains(&block)
    }

    /// Whether `block` is committed, or the latest plan with three approvals has kept it.
    pub fn is_proven(&self, block: BlockId) -> bool {
        self.is_committed(block) || self.anchored.contains(&block)
    }

    /// Returns `tip` without the blocks above its last proven one.
    pub fn truncate_tip(&self, tip: &ChainTip) -> ChainTip {
        let last_index = tip.log_blocks.iter().rposition(|qc| self.is_proven(qc.block()));
        tip.truncate_log(last_index.map_or(0, |index| index + 1))
    }
}
