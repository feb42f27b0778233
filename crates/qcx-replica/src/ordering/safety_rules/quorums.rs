//! Which of the peers' certificates and order votes count.
//!
//! A committee change does not reset consensus: views, locks and arrival logs continue. A replica
//! signs for the latest epoch that it knows, and three votes of one epoch form a QC. Two quorums
//! share an honest seat, so each block has one epoch and epochs never decrease with the view.
//!
//! Retired keys can forge the certificates of a committee that has lost two seats, so a replica
//! ignores those. It passes their blocks with the checkpoint at a later epoch's first block.

use super::SafetyRules;
use crate::ordering::message::PeerError;
use qcx_consensus::{BlockId, QuorumCertificate, TimeoutCertificate, View};
use qcx_protocol::{CommitteeChain, Epoch, OperatorId, QUORUM, WEAK_QUORUM};

impl SafetyRules {
    pub fn record_committed_epoch(&mut self, peer: OperatorId, epoch: Epoch) {
        self.seats[peer.index()].committed_epoch = Some(epoch);
    }

    /// Until the group commits the latest epoch, it depends on the certificates of the committed one.
    /// Two peers must report that epoch, so that one of them is honest.
    fn check_epoch_is_trusted(
        &self,
        committees: &CommitteeChain,
        epoch: Epoch,
    ) -> Result<(), PeerError> {
        let mut committed_epochs = (self.context.operator.peers())
            .map(|peer| self.seats[peer.index()].committed_epoch.unwrap_or(Epoch::MAX));
        committed_epochs.sort_unstable();
        let group_epoch = committed_epochs[WEAK_QUORUM - 1];
        let is_trusted =
            epoch >= group_epoch || epoch >= committees.find_oldest_trusted_epoch(group_epoch);
        is_trusted.then_some(()).ok_or(PeerError::RetiredEpoch(epoch))
    }

    /// Checks a TC that would end `current_view`. Its signers are no older than any share's epoch.
    pub fn check_tc_epoch(
        &self,
        committees: &CommitteeChain,
        tc: &TimeoutCertificate,
        current_view: View,
    ) -> Result<(), PeerError> {
        let epoch = tc.shares.iter().map(|share| share.epoch).max();
        (epoch.filter(|_| tc.view >= current_view))
            .map_or(Ok(()), |epoch| self.check_epoch_is_trusted(committees, epoch))
    }

    pub fn verify_qc<'a>(
        &self,
        committees: &CommitteeChain,
        qc: &QuorumCertificate,
        mut verified_qcs: impl Iterator<Item = &'a QuorumCertificate>,
    ) -> Result<(), PeerError> {
        verified_qcs.try_for_each(|verified| qc.check_epoch_order(verified))?;
        self.check_epoch_is_trusted(committees, qc.statement.epoch)?;
        Ok(qc.verify(committees, self.context.group)?)
    }

    /// Three order votes commit a block one round of messages after its QC. An order vote says that
    /// its sender will report the QC in every timeout. It needs no signature, because the following
    /// blocks still give the transferable proof of the commit.
    pub fn count_order_vote(
        &mut self,
        committees: &CommitteeChain,
        voter: OperatorId,
        epoch: Epoch,
        block: BlockId,
        nonce: u64,
    ) {
        let (seat, vote) = (&self.seats[voter.index()], Some((epoch, block)));
        // A message can be delayed past its sender's restart; see `record_peer_nonce`.
        let is_current = voter == self.context.operator || seat.nonce == Some(nonce);
        if is_current && epoch == committees.epoch() && vote > seat.order_vote {
            self.seats[voter.index()].order_vote = vote;
            if self.seats.iter().filter(|seat| seat.order_vote == vote).count() >= QUORUM {
                self.ordered_block = Some(block).max(self.ordered_block);
            }
        }
    }

    /// The highest block that order votes have committed.
    pub fn ordered_block(&self) -> Option<BlockId> {
        self.ordered_block
    }

    /// Returns whether `nonce` is new, so that the peer has restarted. It may then have lost its
    /// order vote with its disk, and nobody can prove that vote to it, so the vote no longer counts.
    pub fn record_peer_nonce(&mut self, peer: OperatorId, nonce: u64) -> bool {
        let seat = &mut self.seats[peer.index()];
        let has_restarted = seat.nonce.replace(nonce) != Some(nonce);
        if has_restarted {
            seat.order_vote = None;
        }
        has_restarted
    }
}
