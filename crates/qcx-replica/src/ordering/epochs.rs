//! Follows committee changes. Consensus is not reset: views, locks and arrival logs continue.
//!
//! A replica signs for the latest epoch that it knows, and three votes of one epoch form a QC. Two
//! quorums share an honest seat, so each block has one epoch and epochs never decrease with the
//! view. A successor with an empty disk rejoins like any replica that may have forgotten a vote.
//!
//! Retired keys can forge the certificates of a committee that has lost two seats, so a replica
//! ignores those. It passes their blocks with the checkpoint at a later epoch's first block.

use super::Ordering;
use super::message::PeerError;
use super::voting::Candidate;
use crate::Effect;
use crate::frontend::FrontendNotice;
use qcx_consensus::{QuorumCertificate, TimeoutCertificate};
use qcx_protocol::committee::CommitteeChange;
use qcx_protocol::{Epoch, WEAK_QUORUM};

impl Ordering {
    /// Adopts the changes that the node has learned from a peer, its operator or another group.
    pub(super) fn update_committees(&mut self) {
        let (group, previous_epoch) = (self.context.group, self.committees.epoch());
        if self.context.committees.get_epoch() == previous_epoch {
            return;
        }
        let chain = self.context.committees.get_chain();
        for certified in &chain.changes()[previous_epoch as usize..] {
            let CommitteeChange { epoch, seat, ref operator } = certified.change;
            tracing::info!(%group, epoch, %seat, name = operator.name, "the committee changed");
            self.peers[seat.index()] = Default::default();
            self.arrival.reset_seat(seat);
            self.log_quota.reset_seat(seat);
            self.relay.reset_seat(seat);
            self.reputation.reset_seat(seat);
            self.catch_up.reset_seat(seat);
            self.pacemaker.remove_shares(seat);
            self.recovery.remove_answer(seat);
        }
        // The retired key may have authenticated their segments.
        self.view_state.candidates.iter_mut().for_each(Candidate::reset_verification);
        self.committees = chain;
        self.append_log_record(self.tree.root());
        // Clients and peers need the change before the first message of its epoch.
        self.effects.push(Effect::NotifyFrontends(group, FrontendNotice::CommitteeChanged));
        for peer in self.context.operator.peers() {
            self.send_heartbeat(peer);
        }
    }

    pub(super) fn halt_if_retired(&mut self) {
        if self.context.committees.is_retired() {
            let (epoch, seat) = (self.context.committees.get_epoch() + 1, self.context.operator);
            self.effects.push(Effect::Halt(format!(
                "epoch {epoch} retired this node's keys; only the new keys of seat {seat} can run it"
            )));
        }
    }

    /// The epoch of the last committed block, or 0 until a block follows the checkpoint.
    pub(super) fn get_committed_epoch(&self) -> Epoch {
        self.tree.get_certificate(self.tree.root()).map_or(0, |qc| qc.statement.epoch)
    }

    /// Until the group commits the latest epoch, it depends on the certificates of the committed one.
    /// Two peers must report that epoch, so that one of them is honest.
    fn check_epoch_is_trusted(&self, epoch: Epoch) -> Result<(), PeerError> {
        let mut committed_epochs = (self.context.operator.peers())
            .map(|peer| self.peers[peer.index()].committed_epoch.unwrap_or(Epoch::MAX));
        committed_epochs.sort_unstable();
        let group_epoch = committed_epochs[WEAK_QUORUM - 1];
        let is_trusted =
            epoch >= group_epoch || epoch >= self.committees.find_oldest_trusted_epoch(group_epoch);
        is_trusted.then_some(()).ok_or(PeerError::RetiredEpoch(epoch))
    }

    /// Checks a TC that would end the current view. Its signers are no older than any share's epoch.
    pub(super) fn check_tc_epoch(&self, tc: &TimeoutCertificate) -> Result<(), PeerError> {
        let epoch = tc.shares.iter().map(|share| share.epoch).max();
        (epoch.filter(|_| tc.view >= self.pacemaker.view()))
            .map_or(Ok(()), |epoch| self.check_epoch_is_trusted(epoch))
    }

    pub(super) fn verify_qc(&self, qc: &QuorumCertificate) -> Result<(), PeerError> {
        let known = self.pacemaker.certificates();
        let root_qc = self.tree.get_certificate(self.tree.root());
        for known in [&known.high_qc, &known.commit_qc].into_iter().chain(root_qc) {
            qc.check_epoch_order(known)?;
        }
        self.check_epoch_is_trusted(qc.statement.epoch)?;
        Ok(qc.verify(&self.committees, self.context.group)?)
    }
}
