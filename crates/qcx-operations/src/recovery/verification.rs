//! Verifies the signatures and certificates of a plan that any operator may have altered.

use super::plan::{AnchorSignatures, FORMAT_VERSION, create_key_claim};
use super::{Participant, Plan, PlanError};
use qcx_protocol::committee::CertificateError;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::{CommitteeChain, GroupId, OperatorId};
use qcx_replica::disaster_recovery::{ChainTip, create_anchor_timeout};

pub(super) fn verify_header(
    chain: &CommitteeChain,
    signed: &SignedHeader,
) -> Result<(), CertificateError> {
    chain.find_signers(signed.header.epoch, |signers| signed.verify_quorum(signers)).map(drop)
}

fn verify_tip(chain: &CommitteeChain, group: GroupId, tip: &ChainTip) -> Result<(), PlanError> {
    let mut certificates = tip.iter_path().chain(&tip.later_certificates);
    certificates.try_for_each(|certificate| certificate.verify(chain, group))?;
    tip.last_header.iter().try_for_each(|signed| verify_header(chain, signed))?;
    let error = PlanError::UnprovenHeight { group, height: tip.height };
    tip.is_height_proven().then_some(()).ok_or(error)
}

impl Plan {
    /// Fails unless `version` is the `format_version` of this release's plans.
    pub fn check_format_version(version: u32) -> Result<(), PlanError> {
        let error = PlanError::FormatVersion { actual: version, expected: FORMAT_VERSION };
        (version == FORMAT_VERSION).then_some(()).ok_or(error)
    }

    /// Verifies all that `abandon` uses. It removes each invalid approval, which would invalidate the
    /// certificate of the others.
    pub(super) fn verify_rotation(&mut self, chain: &CommitteeChain) -> Result<(), PlanError> {
        Self::check_format_version(self.format_version)?;
        let (actual, expected) = (self.cluster_id, chain.latest().cluster_id);
        if actual != expected {
            return Err(PlanError::ClusterId { actual, expected });
        }
        let mut committee = chain.get_committee(self.previous_epoch)?.clone();
        for (&seat, Participant { operator, key_signature, .. }) in &self.participants {
            committee.verify_signature(seat, &create_key_claim(seat, operator), key_signature)?;
            let expected_name = committee.operators[seat.index()].name.clone();
            if operator.name != expected_name {
                return Err(PlanError::OperatorName { seat, expected_name });
            }
        }
        let mut later = chain.changes()[self.previous_epoch as usize..].iter();
        let mut changes = self.list_changes().into_iter();
        if !later.all(|known| changes.next().as_ref() == Some(&known.change)) {
            return Err(PlanError::OtherChanges(self.previous_epoch));
        }
        for (index, change) in self.list_changes().into_iter().enumerate() {
            if let Err(cause) = committee.check_proposed_keys(&change) {
                return Err(PlanError::InvalidKeys { seat: change.seat, cause });
            }
            self.change_signatures.retain(|&signer, signatures| {
                signatures.get(index).is_some_and(|signature| {
                    committee.verify_signature(signer, &change, signature).is_ok()
                })
            });
            committee.epoch = change.epoch;
            committee.operators[change.seat.index()] = change.operator;
        }
        Ok(())
    }

    /// Verifies all from which the anchors follow, and removes each vote for another anchor.
    pub(super) fn verify_anchors(&mut self, chain: &CommitteeChain) -> Result<(), PlanError> {
        self.receipt_headers.iter().try_for_each(|signed| verify_header(chain, signed))?;
        let committee = chain.get_committee(self.previous_epoch)?;
        for (&seat, Participant { tips, tip_signatures, .. }) in &self.participants {
            for (&group, tip) in tips {
                verify_tip(chain, group, tip)?;
                let claim = self.create_tip_claim(seat, group);
                (tip_signatures.get(&group))
                    .and_then(|signature| committee.verify_signature(seat, &claim, signature).ok())
                    .ok_or(PlanError::AlteredEntry { seat, group })?;
            }
        }
        for (&group, logs) in &self.merged_logs {
            logs.tip.iter().try_for_each(|tip| verify_tip(chain, group, tip))?;
        }
        for seat in OperatorId::ALL {
            let Some(participant) = self.participants.get(&seat) else { continue };
            let mut votes = participant.anchor_votes.clone();
            votes.retain(|&group, signatures| self.is_vote_valid(seat, group, signatures));
            self.participants
                .entry(seat)
                .and_modify(|participant| participant.anchor_votes = votes);
        }
        Ok(())
    }

    fn is_vote_valid(
        &self,
        seat: OperatorId,
        group: GroupId,
        signatures: &AnchorSignatures,
    ) -> bool {
        let Some(proposal) = self.propose_anchor(group) else { return false };
        let anchor = self.create_anchor_statement(&proposal.parent);
        let (key, cluster_id) = (self.participants[&seat].operator.signing_key, &self.cluster_id);
        key.verify(cluster_id, &anchor, &signatures.vote)
            && key.verify(cluster_id, &create_anchor_timeout(&anchor), &signatures.timeout)
            && key.verify(cluster_id, &self.create_loss_claim(seat, &anchor), &signatures.loss)
    }
}
