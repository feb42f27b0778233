//! Verified headers, and the committees that sign them.

use super::types::ClientStatistics;
use qcx_protocol::committee::{CertificateError, CertifiedCommitteeChange, check_quorum};
use qcx_protocol::hash::HashDomain;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::outcome::AccountUpdate;
use qcx_protocol::receipt::{RECEIPT_FORMAT_VERSION, Receipt};
use qcx_protocol::signature::{SignatureDomain, SignedBytes, verify_batch};
use qcx_protocol::trade::AccountTrade;
use qcx_protocol::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, PoisonError, RwLock};

const BATCH_SEED_DOMAIN: HashDomain = HashDomain::new("qcx/1/certificate-batch");
/// About a minute of one busy group's headers, whose certificates take 16 MB.
const CACHE_SLOT_COUNT: u64 = 1 << 15;
/// Twice the headers that the lookups in flight can return.
const MAX_REPORTED_HEADERS: usize = 1 << 16;

/// A header with a verified quorum of signatures.
#[derive(Debug)]
// Keeps the fields out of the cache line of the `Arc`'s counters, which all threads write.
#[repr(align(64))]
pub struct Certificate {
    cluster_id: Digest,
    signed_header: SignedHeader,
    committee_changes: Vec<CertifiedCommitteeChange>,
}

impl Certificate {
    pub fn header(&self) -> &Header {
        &self.signed_header.header
    }

    fn certifies_header(&self, cluster_id: Digest, header: &Header) -> bool {
        (self.cluster_id, self.header()) == (cluster_id, header)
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
    /// Whether the update shows that its shard has `Capability::Streams`. The same rules version
    /// gives updates their own time.
    pub fn proves_streams(&self) -> bool {
        self.update.time.is_some()
    }

    pub fn header(&self) -> &Header {
        self.certificate.header()
    }

    /// The consensus time of the update's events and trades. The header's can be up to 1 s later,
    /// or earlier just after a shard move.
    pub fn time(&self) -> Timestamp {
        self.update.get_time(self.header())
    }

    /// Returns the account's side of each trade, as maker or taker, in execution order.
    pub fn iter_trades(&self) -> impl Iterator<Item = AccountTrade> {
        let (shard, time) = (self.update.shard, self.time());
        self.update.records.iter().flat_map(move |record| record.iter_trades(shard, time))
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
    slots: Arc<[RwLock<Option<Arc<Certificate>>>]>,
}

impl Default for VerificationCache {
    fn default() -> Self {
        Self { slots: (0..CACHE_SLOT_COUNT).map(|_| RwLock::default()).collect() }
    }
}

impl VerificationCache {
    fn get_slot(&self, header: &Header) -> &RwLock<Option<Arc<Certificate>>> {
        let hash = header.height.wrapping_add(u64::from(header.group.0) * 2531);
        &self.slots[(hash % CACHE_SLOT_COUNT) as usize]
    }

    fn find_certificate(&self, cluster_id: Digest, header: &Header) -> Option<Arc<Certificate>> {
        let slot = self.get_slot(header).read().unwrap_or_else(PoisonError::into_inner);
        slot.as_ref().filter(|cached| cached.certifies_header(cluster_id, header)).cloned()
    }

    fn find_or_verify_certificate(
        &self,
        cluster_id: Digest,
        header: &Header,
        verify_header: impl FnOnce() -> Result<Arc<Certificate>, CertificateError>,
    ) -> Result<Arc<Certificate>, CertificateError> {
        if let Some(cached) = self.find_certificate(cluster_id, header) {
            return Ok(cached);
        }
        // The slot stays locked during verification, so that no other thread repeats it.
        let mut slot = self.get_slot(header).write().unwrap_or_else(PoisonError::into_inner);
        match &*slot {
            Some(cached) if cached.certifies_header(cluster_id, header) => Ok(cached.clone()),
            _ => Ok(slot.insert(verify_header()?).clone()),
        }
    }
}

/// The chain of committees from genesis, against which all operator signatures are verified.
pub(super) struct Verifier {
    pub committees: CommitteeChain,
    /// The lowest verified height of each group in each epoch after the first.
    epoch_heights: BTreeMap<(GroupId, Epoch), Height>,
    /// The digests of the headers of retired committees that each operator has sent.
    reported_headers: [BTreeSet<Digest>; OPERATOR_COUNT],
    /// The latest result of `verify_together`, each signed by the committee of its own epoch.
    verified_batch: BTreeMap<(GroupId, Height), SignedHeader>,
    pub cache: Option<VerificationCache>,
}

impl Verifier {
    pub fn new(genesis: &Genesis) -> Self {
        let committees = CommitteeChain::from_genesis(genesis);
        Self {
            committees,
            epoch_heights: BTreeMap::new(),
            reported_headers: Default::default(),
            verified_batch: BTreeMap::new(),
            cache: None,
        }
    }

    /// Records that `sender` has `header` in its history, and returns whether a certificate of it
    /// can be trusted. Retired keys can forge one, so that needs a second operator's report.
    pub fn confirm_header(&mut self, sender: OperatorId, header: &Header) -> bool {
        if header.epoch >= self.committees.find_oldest_trusted_epoch(self.committees.epoch()) {
            return true;
        }
        let (digest, reported) =
            (header.compute_digest(), &mut self.reported_headers[sender.index()]);
        if reported.len() == MAX_REPORTED_HEADERS {
            reported.clear();
        }
        reported.insert(digest);
        self.reported_headers.iter().filter(|digests| digests.contains(&digest)).count()
            >= WEAK_QUORUM
    }

    /// A group's epoch never decreases, so a former committee certifies no height from the first
    /// one that the client has seen in a later epoch.
    pub fn certify_header(
        &mut self,
        signed_header: SignedHeader,
        statistics: &mut ClientStatistics,
    ) -> Result<Arc<Certificate>, CertificateError> {
        let Header { group, epoch, height, .. } = signed_header.header;
        for (&(_, known_epoch), &known_height) in
            self.epoch_heights.range((group, epoch)..=(group, Epoch::MAX))
        {
            if known_epoch > epoch && known_height <= height {
                return Err(CertificateError::WrongEpoch { expected: known_epoch, actual: epoch });
            }
        }
        let certificate = self.verify_signatures(signed_header, statistics)?;
        if epoch > 0 {
            let lowest_height = self.epoch_heights.entry((group, epoch)).or_insert(height);
            *lowest_height = height.min(*lowest_height);
        }
        Ok(certificate)
    }

    /// Verifies the signatures of `headers` as one batch, so that `certify_header` need not. If one
    /// is invalid, `certify_header` verifies each of them.
    pub fn verify_together<'a>(&mut self, headers: impl Iterator<Item = &'a SignedHeader>) {
        self.verified_batch.clear();
        let cluster_id = self.committees.latest().cluster_id;
        let candidates = Vec::from_iter(headers.filter_map(|signed| {
            check_quorum(signed.signatures.iter().map(|share| share.operator)).ok()?;
            let committee = self.committees.get_committee(signed.header.epoch).ok()?;
            let is_new = self
                .cache
                .as_ref()
                .is_none_or(|cache| cache.find_certificate(cluster_id, &signed.header).is_none());
            is_new.then(|| (signed, committee, codec::encode(&signed.header)))
        }));
        if candidates.len() < 2 {
            return;
        }
        let items = Vec::from_iter(candidates.iter().flat_map(|(signed, committee, message)| {
            signed.signatures.iter().map(move |share| {
                let key = committee.operators[share.operator.index()].signing_key;
                SignedBytes { key, message, signature: share.signature }
            })
        }));
        // The core has no secret randomness. A hash of the whole input serves as well, because no
        // signature can be chosen after the coefficients are known.
        let input =
            Vec::from_iter(items.iter().map(|item| (item.key, item.message, item.signature)));
        let mut rng = ChaCha20Rng::from_seed(BATCH_SEED_DOMAIN.hash_value(&(cluster_id, input)).0);
        if verify_batch(SignatureDomain::Header, &cluster_id, &items, &mut rng) {
            self.verified_batch.extend(candidates.iter().map(|&(signed, ..)| {
                ((signed.header.group, signed.header.height), signed.clone())
            }));
        }
    }

    fn verify_signatures(
        &self,
        signed_header: SignedHeader,
        statistics: &mut ClientStatistics,
    ) -> Result<Arc<Certificate>, CertificateError> {
        let (header, cluster_id) = (signed_header.header, self.committees.latest().cluster_id);
        let mut is_cached = true;
        let verify_header = || {
            is_cached = false;
            let is_verified =
                self.verified_batch.get(&(header.group, header.height)) == Some(&signed_header);
            let signers = self.committees.find_signers(header.epoch, |committee| {
                if is_verified { Ok(()) } else { signed_header.verify_quorum(committee) }
            })?;
            statistics.verified_header_count += 1;
            let committee_changes = self.committees.changes()[..signers.epoch as usize].to_vec();
            Ok(Arc::new(Certificate { cluster_id, signed_header, committee_changes }))
        };
        let result = match &self.cache {
            Some(cache) => cache.find_or_verify_certificate(cluster_id, &header, verify_header),
            None => verify_header(),
        };
        statistics.cached_header_count += u64::from(is_cached);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::testing::*;

    #[test]
    fn a_header_needs_two_operators_once_two_seats_have_changed() {
        let mut verifier = Verifier::new(&create_test_genesis(1, 1));
        let ([first, second, ..], header) = (OperatorId::ALL, create_test_header(0, 0, 1));
        for (seat, is_confirmed) in [(first, true), (first, true), (second, false), (second, false)]
        {
            append_test_change(&mut verifier.committees, seat);
            assert_eq!(verifier.confirm_header(first, &header), is_confirmed);
        }
        assert!(!verifier.confirm_header(second, &create_test_header(0, 0, 2)));
        assert!(verifier.confirm_header(second, &header));
    }

    #[test]
    fn verification_in_a_batch_accepts_only_valid_certificates() {
        let mut verifier = Verifier::new(&create_test_genesis(1, 1));
        let valid = Vec::from_iter((1..=4).map(|height| {
            let (header, signers) = (create_test_header(0, 0, height), &OperatorId::ALL[..3]);
            SignedHeader {
                signatures: sign_as_test_committee(&verifier.committees, signers, &header),
                header,
            }
        }));
        let alterations: [fn(&mut SignedHeader); 4] = [
            |signed| signed.header.time.0 += 1,
            |signed| signed.signatures.truncate(2),
            |signed| signed.signatures[0] = signed.signatures[1],
            |signed| signed.signatures[0].signature = signed.signatures[1].signature,
        ];
        for alter_header in alterations {
            let mut altered = valid.clone();
            alter_header(&mut altered[0]);
            for batch in [&altered, &valid] {
                verifier.verify_together(batch.iter());
                let verdicts = altered.iter().map(|signed| {
                    verifier.certify_header(signed.clone(), &mut Default::default()).is_ok()
                });
                assert_eq!(Vec::from_iter(verdicts), [false, true, true, true]);
            }
            assert_eq!(verifier.verified_batch.len(), valid.len());
        }
    }

    #[test]
    fn a_former_committee_certifies_only_heights_before_a_later_epoch() {
        let mut verifier = Verifier::new(&create_test_genesis(2, 2));
        let former = verifier.committees.clone();
        append_test_change(&mut verifier.committees, OperatorId::ALL[0]);
        let current = verifier.committees.clone();
        for (signers, epoch, group, height, is_accepted) in [
            (&former, 1, 0, 10, false),
            (&current, 1, 0, 10, true),
            (&former, 0, 0, 9, true),
            (&current, 0, 0, 9, true),
            (&former, 0, 0, 10, false),
            (&former, 0, 0, 11, false),
            (&former, 0, 1, 11, true),
        ] {
            let header = create_test_header(epoch, group, height);
            let signatures = sign_as_test_committee(signers, &OperatorId::ALL[..3], &header);
            let result = verifier
                .certify_header(SignedHeader { header, signatures }, &mut Default::default());
            assert_eq!(result.is_ok(), is_accepted, "{header:?}");
        }
    }
}
