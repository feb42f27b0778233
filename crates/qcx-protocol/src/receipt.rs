//! Self-contained proof that an account update is final.

use crate::committee::{CertificateError, CertifiedCommitteeChange};
use crate::header::SignedHeader;
use crate::merkle::MerkleProof;
use crate::outcome::{AccountUpdate, Leaf};
use crate::*;
use serde::{Deserialize, Serialize};

pub const RECEIPT_FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub format_version: u32,
    #[serde(serialize_with = "crate::legacy::serialize_receipt_update")]
    pub update: AccountUpdate,
    pub proof: MerkleProof,
    pub certificate: SignedHeader,
    /// The changes that lead from the genesis committee to the header's epoch.
    pub committee_changes: Vec<CertifiedCommitteeChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    #[error("receipt format_version {0} is not supported; expected {RECEIPT_FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the Merkle proof does not connect the update to the header's outcomes_root")]
    InvalidProof,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

impl Receipt {
    /// Verifies the receipt offline. `genesis_committee` is `Committee::from_genesis`.
    pub fn verify(&self, genesis_committee: &Committee) -> Result<(), ReceiptError> {
        if self.format_version != RECEIPT_FORMAT_VERSION {
            return Err(ReceiptError::UnsupportedVersion(self.format_version));
        }
        let leaf_bytes = codec::encode(&Leaf::Account(self.update.clone()));
        if !self.proof.verify(&leaf_bytes, &self.certificate.header.outcomes_root) {
            return Err(ReceiptError::InvalidProof);
        }
        let committee = (self.committee_changes.iter())
            .try_fold(genesis_committee.clone(), |committee, change| {
                committee.apply_change(change)
            })?;
        Ok(self.certificate.verify_quorum(&committee)?)
    }
}
