//! Proof that a shard debited escrow for another shard.
//!
//! A successful `TransferOut` is the only record of its leaf. The proof holds that leaf's fields
//! instead of a `Receipt`, so that `Event` is not recursive and its decoding depth is bounded.

use crate::committee::CertifiedCommitteeChange;
use crate::event::{Action, Event};
use crate::header::SignedHeader;
use crate::merkle::MerkleProof;
use crate::outcome::{AccountUpdate, Outcome, Record};
use crate::receipt::{RECEIPT_FORMAT_VERSION, Receipt};
use crate::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferProof {
    pub source: ShardId,
    pub transfer_index: u64,
    /// The ID in the source shard.
    pub asset: AssetId,
    pub asset_name: String,
    pub amount: Amount,
    pub number: OrderNumber,
    pub sequence: Sequence,
    pub feed_index: u64,
    pub proof: MerkleProof,
    pub certificate: SignedHeader,
    pub committee_changes: Vec<CertifiedCommitteeChange>,
}

impl TransferProof {
    /// Returns the destination and the proof, if `receipt` is that of a successful `TransferOut`.
    pub fn from_receipt(receipt: &Receipt) -> Option<(ShardId, Self)> {
        let [Record::Executed { sequence, event, outcome }] = &receipt.update.records[..] else {
            return None;
        };
        let Action::TransferOut { destination, asset, amount } = event.action else { return None };
        let Outcome::TransferredOut { transfer_index, ref asset_name } = *outcome else {
            return None;
        };
        let proof = Self {
            source: receipt.update.shard,
            transfer_index,
            asset,
            asset_name: asset_name.clone(),
            amount,
            number: event.number,
            sequence: *sequence,
            feed_index: receipt.update.feed_index?,
            proof: receipt.proof.clone(),
            certificate: receipt.certificate.clone(),
            committee_changes: receipt.committee_changes.clone(),
        };
        Some((destination, proof))
    }

    /// Whether an honest operator must have signed this verified proof, even if every key that
    /// was retired before `current` has leaked.
    pub fn has_current_signers(&self, genesis: &Committee, current: &Committee) -> bool {
        let mut operators = genesis.operators.each_ref();
        for certified in self.committee_changes.iter().take(current.epoch as usize) {
            operators[certified.change.seat.index()] = &certified.change.operator;
        }
        // Retired keys can certify a forged chain of any length. So a proof from a later epoch
        // counts only if its chain passes through the current committee.
        if self.committee_changes.len() > current.epoch as usize {
            return operators == current.operators.each_ref();
        }
        let seats = self.certificate.signatures.iter().map(|share| share.operator.index());
        seats.filter(|&seat| *operators[seat] == current.operators[seat]).count() >= WEAK_QUORUM
    }

    /// Rebuilds the source's receipt. It verifies only for the true `account` and `destination`.
    pub fn to_receipt(&self, account: AccountId, destination: ShardId) -> Receipt {
        let action = Action::TransferOut { destination, asset: self.asset, amount: self.amount };
        let record = Record::Executed {
            sequence: self.sequence,
            event: Event { number: self.number, action },
            outcome: Outcome::TransferredOut {
                transfer_index: self.transfer_index,
                asset_name: self.asset_name.clone(),
            },
        };
        let feed_index = Some(self.feed_index);
        Receipt {
            format_version: RECEIPT_FORMAT_VERSION,
            update: AccountUpdate {
                shard: self.source,
                account,
                feed_index,
                records: vec![record],
            },
            proof: self.proof.clone(),
            certificate: self.certificate.clone(),
            committee_changes: self.committee_changes.clone(),
        }
    }
}
