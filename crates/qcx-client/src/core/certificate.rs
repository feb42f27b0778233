//! Verified headers, and the committees that sign them.

use super::types::ClientStatistics;
use qcx_protocol::committee::{CertificateError, CertifiedCommitteeChange};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::outcome::AccountUpdate;
use qcx_protocol::receipt::{RECEIPT_FORMAT_VERSION, Receipt};
use qcx_protocol::*;
use std::sync::{Arc, Mutex, PoisonError};

const CACHE_SLOT_COUNT: u64 = 4096;

/// A header with a verified quorum of signatures.
#[derive(Debug)]
pub struct Certificate {
    cluster_id: Digest,
    signed_header: SignedHeader,
    committee_changes: Vec<CertifiedCommitteeChange>,
}

impl Certificate {
    pub fn header(&self) -> &Header {
        &self.signed_header.header
    }

    pub fn signed_header(&self) -> &SignedHeader {
        &self.signed_header
    }
}

/// An account update with a verified Merkle path to a certificate.
#[derive(Debug)]
#[non_exhaustive]
pub struct CertifiedUpdate {
    pub update: AccountUpdate,
    pub proof: MerkleProof,
    pub certificate: Arc<Certificate>,
}

impl CertifiedUpdate {
    pub fn header(&self) -> &Header {
        self.certificate.header()
    }

    /// Builds the self-contained proof that verifies offline from the genesis file.
    pub fn to_receipt(&self) -> Receipt {
        Receipt {
            format_version: RECEIPT_FORMAT_VERSION,
            update: self.update.clone(),
            proof: self.proof.clone(),
            certificate: self.certificate.signed_header.clone(),
            committee_changes: self.certificate.committee_changes.clone(),
        }
    }
}

/// Recent certificates. Clients that share a clone verify each header's signatures once in total.
/// Each client still waits for its own three copies of the header and verifies its own leaves.
#[derive(Clone, Debug)]
pub struct VerificationCache {
    slots: Arc<[Mutex<Option<Arc<Certificate>>>]>,
}

impl Default for VerificationCache {
    fn default() -> Self {
        Self { slots: (0..CACHE_SLOT_COUNT).map(|_| Mutex::default()).collect() }
    }
}

/// The chain of committees from genesis, against which all operator signatures are verified.
pub(super) struct Verifier {
    /// Indexed by epoch.
    committees: Vec<Committee>,
    changes: Vec<CertifiedCommitteeChange>,
    pub cache: Option<VerificationCache>,
}

impl Verifier {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            committees: vec![Committee::from_genesis(genesis)],
            changes: Vec::new(),
            cache: None,
        }
    }

    pub fn get_latest_committee(&self) -> &Committee {
        &self.committees[self.changes.len()]
    }

    pub fn get_committee(&self, epoch: Epoch) -> Option<&Committee> {
        self.committees.get(epoch as usize)
    }

    /// `changes` is a chain from genesis. Its known prefix is not verified again.
    pub fn apply_changes(
        &mut self,
        changes: Vec<CertifiedCommitteeChange>,
    ) -> Result<(), CertificateError> {
        for change in changes.into_iter().skip(self.changes.len()) {
            self.committees.push(self.get_latest_committee().apply_change(&change)?);
            self.changes.push(change);
        }
        Ok(())
    }

    pub fn certify_header(
        &self,
        signed_header: SignedHeader,
        statistics: &mut ClientStatistics,
    ) -> Result<Arc<Certificate>, CertificateError> {
        let header = signed_header.header;
        let committee = self.get_committee(header.epoch).unwrap_or(self.get_latest_committee());
        // The slot stays locked during verification, so that no other thread repeats it.
        let mut slot = self.cache.as_ref().map(|cache| {
            let hash = header.height.wrapping_add(u64::from(header.group.0) * 2531);
            let slot = &cache.slots[(hash % CACHE_SLOT_COUNT) as usize];
            slot.lock().unwrap_or_else(PoisonError::into_inner)
        });
        if let Some(Some(cached)) = slot.as_deref()
            && (cached.cluster_id, cached.header()) == (committee.cluster_id, &header)
        {
            statistics.cached_header_count += 1;
            return Ok(cached.clone());
        }
        signed_header.verify_quorum(committee)?;
        statistics.verified_header_count += 1;
        let certificate = Arc::new(Certificate {
            cluster_id: committee.cluster_id,
            signed_header,
            committee_changes: self.changes[..header.epoch as usize].to_vec(),
        });
        if let Some(slot) = &mut slot {
            **slot = Some(certificate.clone());
        }
        Ok(certificate)
    }
}
