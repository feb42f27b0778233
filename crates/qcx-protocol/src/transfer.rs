//! Proof that a shard debited escrow for another shard.
//!
//! A successful `TransferOut` is the only record of its leaf. The proof holds that leaf's fields
//! instead of a `Receipt`, so that `Event` is not recursive and its decoding depth is bounded.

use crate::entry::verify_standalone_record;
use crate::event::{Action, Event};
use crate::funds::{RecentDebit, TransferId};
use crate::header::{Header, SignedHeader};
use crate::merkle::MerkleProof;
use crate::outcome::{Outcome, Record};
use crate::receipt::Receipt;
use crate::*;
use serde::{Deserialize, Serialize};

/// A refund is a transfer in the opposite direction, whose index is this plus the sequence number
/// of the debit. Every return of a transfer therefore proves the same refund, which is credited once.
pub const REFUND_INDEX_OFFSET: u64 = 1 << 62;

/// No batch has this header, so an approver who searches the history never confirms it.
const EMPTY_HEADER: Header = Header {
    epoch: 0,
    group: GroupId(0),
    height: 0,
    parent: Digest::ZERO,
    block: Digest::ZERO,
    requests_digest: Digest::ZERO,
    time: Timestamp::ZERO,
    outcomes_root: Digest::ZERO,
    state_root: Digest::ZERO,
};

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
    /// The epoch of the committee that signed `certificate`. The destination has its own chain of
    /// committees, so the size of a proof does not depend on the number of changes.
    pub signer_epoch: Epoch,
}

impl TransferProof {
    /// Returns the destination and the proof, if `receipt` is that of a successful `TransferOut`
    /// or `ReturnTransfer`.
    pub fn from_receipt(receipt: &Receipt) -> Option<(ShardId, Self)> {
        let [Record::Executed { sequence, event, outcome }] = &receipt.update.records[..] else {
            return None;
        };
        let (Action::TransferOut { destination, asset, amount }
        | Action::TransferBack { source: destination, asset, amount }) = event.action
        else {
            return None;
        };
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
            signer_epoch: receipt.committee_changes.len() as Epoch,
        };
        Some((destination, proof))
    }

    /// Returns the credit of a `debit` that the state of `source` lists. It proves nothing, so it is
    /// valid only in an `ApprovedTransferIn`, from rules version 6.
    pub fn from_listed_debit(source: ShardId, debit: &RecentDebit, asset_name: String) -> Self {
        let RecentDebit { number, sequence, transfer_index, asset, amount, .. } = *debit;
        Self {
            source,
            transfer_index,
            asset,
            asset_name,
            amount,
            number,
            sequence,
            feed_index: 0,
            proof: MerkleProof { leaf_index: 0, siblings: Vec::new() },
            certificate: SignedHeader { header: EMPTY_HEADER, signatures: Vec::new() },
            signer_epoch: 0,
        }
    }

    /// Converts the result of `from_listed_debit` for a transfer that `destination` has returned.
    /// The state does not keep the sequence number of the return.
    pub fn into_listed_refund(self, destination: ShardId) -> Self {
        let transfer_index = REFUND_INDEX_OFFSET + self.sequence;
        Self { source: destination, transfer_index, sequence: 0, ..self }
    }

    /// Whether it stands for a debit that the custodians have read in a shard's state.
    pub fn is_from_state(&self) -> bool {
        self.certificate.header == EMPTY_HEADER
    }

    pub fn get_id(&self) -> TransferId {
        TransferId { source: self.source, transfer_index: self.transfer_index }
    }

    pub fn is_refund(&self) -> bool {
        self.transfer_index >= REFUND_INDEX_OFFSET
    }

    /// Returns the action in the record of a `ReturnTransfer` with this proof.
    pub fn to_transfer_back(&self) -> Action {
        Action::TransferBack { source: self.source, asset: self.asset, amount: self.amount }
    }

    /// Whether `signers` certified this transfer to `account` in `destination`.
    pub fn verify(&self, account: AccountId, destination: ShardId, signers: &Committee) -> bool {
        let Self { asset, amount, .. } = *self;
        let action = if self.is_refund() {
            Action::TransferBack { source: destination, asset, amount }
        } else {
            Action::TransferOut { destination, asset, amount }
        };
        let record = Record::Executed {
            sequence: self.sequence,
            event: Event::new(self.number, action),
            outcome: Outcome::TransferredOut {
                transfer_index: self.transfer_index,
                asset_name: self.asset_name.clone(),
            },
        };
        let position = (self.source, account, self.feed_index);
        verify_standalone_record(record, position, &self.proof, &self.certificate, signers)
    }
}
