//! Derives a group's anchor from the tips in a plan, and a voter's summary from its own tip.

use super::{Candidate, CommitProofs, DiskSummary, Recoveries};
use qcx_protocol::header::Header;
use qcx_protocol::{Epoch, Height};
use qcx_replica::disaster_recovery::{ChainTip, may_be_anchor_statement};

/// The block from which one group continues, and what that costs.
#[derive(Clone, Debug)]
pub struct AnchorProposal {
    /// One participant's tip, which ends at the anchor's parent.
    pub parent: ChainTip,
    pub candidate: Candidate,
    /// The epoch of that participant's whole tip, which identifies its chain.
    pub chain_epoch: Epoch,
    /// Every batch of an earlier chain up to this height is also one of the new chain.
    pub surviving_height: Height,
    /// If this is false and three operators vote, no batch has a height above `surviving_height`.
    pub may_lose_receipts: bool,
}

impl AnchorProposal {
    /// Returns the epoch of one of `recoveries` up to `latest_epoch` that has abandoned the parent.
    pub fn find_abandoning_epoch(
        &self,
        recoveries: &Recoveries,
        latest_epoch: Epoch,
    ) -> Option<u64> {
        let later_epochs = u64::from(self.chain_epoch) + 1..=u64::from(latest_epoch);
        let abandons_parent = |(epoch, end_height): &(&u64, &Height)| {
            later_epochs.contains(epoch) && self.parent.height >= **end_height
        };
        recoveries.iter().find(abandons_parent).map(|(&epoch, _)| epoch)
    }
}

/// Selects the highest of `tips`, or in a lost group their highest proven block. Returns `None` if
/// `tips` is empty. The other parameters are those of `CommitProofs::new`.
pub fn propose_anchor(
    is_group_lost: bool,
    tips: &[&ChainTip],
    receipt_headers: &[Header],
    latest_epoch: Epoch,
) -> Option<AnchorProposal> {
    let proofs = CommitProofs::new(tips, receipt_headers, latest_epoch);
    let parents = tips.iter().map(|&tip| {
        (if is_group_lost { proofs.truncate_tip(tip) } else { tip.clone() }, tip.get_rank().0)
    });
    let (parent, chain_epoch) = parents
        .max_by_key(|(parent, epoch)| (parent.get_rank(), parent.get_stored_height(), *epoch))?;
    // An earlier plan that never ran may have given up the batches above its anchor's parent.
    // This must not depend on `anchor_moves`, which a faulty operator can omit.
    let anchor_index = parent.iter_path().zip(&parent.log_blocks).position(|(previous, qc)| {
        !proofs.is_committed(qc.block())
            && may_be_anchor_statement(&qc.statement, &previous.statement)
    });
    let is_proven = proofs.is_proven(parent.certificate.block());
    Some(AnchorProposal {
        candidate: Candidate { rank: parent.get_rank(), is_proven },
        chain_epoch,
        surviving_height: anchor_index
            .map_or(parent.height, |index| parent.get_stored_height() + index as Height),
        may_lose_receipts: is_group_lost || anchor_index.is_some(),
        parent,
    })
}

/// Returns the summary of the disk with `tip`, and that tip up to its last proven block.
pub fn summarize_disk(
    tip: &ChainTip,
    receipt_headers: &[Header],
    latest_epoch: Epoch,
) -> (DiskSummary, ChainTip) {
    let proven = CommitProofs::new(&[tip], receipt_headers, latest_epoch).truncate_tip(tip);
    (DiskSummary { proven_rank: proven.get_rank(), live_log_rank: tip.live_log_rank }, proven)
}
