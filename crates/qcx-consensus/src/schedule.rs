//! The leader of a view, derived from the certificate that opens the view.

use crate::{View, VoteStatement};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, WEAK_QUORUM};
use qcx_sequencer::Cut;

pub fn count_complaints(cut: &Cut, operator: OperatorId) -> usize {
    cut.iter().filter(|tip| tip.complaint == Some(operator)).count()
}

/// The operator with the most complaints in `cut`, if an honest replica is among the complainants.
pub fn select_excluded(cut: &Cut) -> Option<OperatorId> {
    let counts = OperatorId::ALL.map(|operator| (count_complaints(cut, operator), operator));
    counts
        .into_iter()
        .max()
        .filter(|&(count, _)| count >= WEAK_QUORUM)
        .map(|(_, operator)| operator)
}

/// The leader that may propose in `view` on top of the block certified by `parent`.
///
/// After a TC the schedule depends on the view alone, so replicas with different QCs agree on it.
/// A view with both a QC and a TC before it can have two leaders, which the safety rules tolerate.
pub fn select_leader(view: View, parent: &VoteStatement) -> OperatorId {
    match parent.excluded {
        Some(excluded) if parent.block.view.checked_add(1) == Some(view) => {
            excluded.peers()[(view % (OPERATOR_COUNT as View - 1)) as usize]
        }
        _ => OperatorId::ALL[(view % OPERATOR_COUNT as View) as usize],
    }
}
