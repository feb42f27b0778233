//! Collects a quorum of signatures on each executed header, in height order.
//!
//! Clients get signatures directly from the replicas and do not wait for this, so signatures are
//! verified lazily and in batches. Each peer has its own slots, so a Byzantine replica displaces no
//! honest share. Shares are always those of the latest committee, also for a header of an earlier
//! epoch.

use super::MAX_HEADERS_PER_MESSAGE;
use crate::ReplicaContext;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::header::{Header, SignedHeader, compute_requests_digest};
use qcx_protocol::signature::{SignatureDomain, SignedBytes, verify_each};
use qcx_protocol::{
    CommitteeChain, Height, OPERATOR_COUNT, OperatorId, QUORUM, SignedRequest, Timestamp,
    WEAK_QUORUM, codec,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// Signatures for heights further above the committed height are dropped, and requested later.
const MAX_EARLY_HEIGHTS: u64 = 1_024;
/// Bounds the duration of one `certify_headers` call to about 2 ms.
const MAX_HEIGHTS_PER_VERIFICATION: usize = 128;
/// A peer's headers are ignored for this long after it sent an invalid signature. Otherwise its
/// forgeries would fail every batch, and hide that a valid signature must be requested.
const QUARANTINE_DURATION: Duration = Duration::from_secs(1);
const COEFFICIENT_DOMAIN: HashDomain = HashDomain::new("qcx/1/header-coefficients");

/// Proof that this replica's state is wrong: an honest operator computed another header.
#[derive(Debug, PartialEq, Eq)]
pub struct Divergence {
    pub own: Header,
    pub expected: Header,
}

/// An unverified signature and the peer that sent it, which need not be its signer.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Share {
    sender: OperatorId,
    signature: OperatorSignature,
}

struct PendingHeader {
    /// The header with its verified signatures, this operator's first.
    signed: SignedHeader,
    executed_at: Timestamp,
    /// At most one for each sender and signer.
    shares: Vec<Share>,
    /// Each sender's latest different header for this height.
    conflicts: BTreeMap<OperatorId, SignedHeader>,
}

pub struct Certifier {
    context: ReplicaContext,
    committees: Arc<CommitteeChain>,
    certified_height: Height,
    /// The highest height that is executed or queued for execution.
    committed_height: Height,
    /// The executed headers above `certified_height`.
    pending: VecDeque<PendingHeader>,
    /// Peers' headers for heights that have not executed.
    early_headers: BTreeMap<(Height, OperatorId), SignedHeader>,
    /// Indexed by sender.
    invalid_signature_counts: [u64; OPERATOR_COUNT],
    conflicting_header_counts: [u64; OPERATOR_COUNT],
    quarantine_end_times: [Timestamp; OPERATOR_COUNT],
}

impl Certifier {
    pub fn new(context: ReplicaContext, certified_height: Height) -> Self {
        Self {
            committees: context.committees.get_chain(),
            context,
            certified_height,
            committed_height: certified_height,
            pending: VecDeque::new(),
            early_headers: BTreeMap::new(),
            invalid_signature_counts: [0; OPERATOR_COUNT],
            conflicting_header_counts: [0; OPERATOR_COUNT],
            quarantine_end_times: Default::default(),
        }
    }

    pub fn certified_height(&self) -> Height {
        self.certified_height
    }

    pub fn executed_height(&self) -> Height {
        self.certified_height + self.pending.len() as u64
    }

    pub fn invalid_signature_counts(&self) -> [u64; OPERATOR_COUNT] {
        self.invalid_signature_counts
    }

    pub fn conflicting_header_counts(&self) -> [u64; OPERATOR_COUNT] {
        self.conflicting_header_counts
    }

    pub fn early_header_count(&self) -> usize {
        self.early_headers.len()
    }

    /// Returns when the lowest uncertified header was executed.
    pub fn get_oldest_pending_time(&self) -> Option<Timestamp> {
        self.pending.front().map(|pending| pending.executed_at)
    }

    /// Returns an uncertified header with its verified signatures.
    pub fn get_pending_header(&self, height: Height) -> Option<&SignedHeader> {
        let index = height.checked_sub(self.certified_height + 1)?;
        Some(&self.pending.get(usize::try_from(index).ok()?)?.signed)
    }

    /// Whether two operators, and so an honest one, have signed a header for the unexecuted `height`
    /// by which all of `requests` have valid signatures.
    pub fn confirm_signatures(&mut self, height: Height, requests: &[SignedRequest]) -> bool {
        self.update_committees();
        let [first, .., last] = OperatorId::ALL;
        let copies = self.early_headers.range((height, first)..=(height, last));
        if copies.clone().map(|(_, signed)| signed.signatures.len()).sum::<usize>() < WEAK_QUORUM {
            return false;
        }
        let (committee, digest) = (
            self.committees.latest(),
            compute_requests_digest(requests.iter().map(|request| (request, true))),
        );
        let mut first_signer = None;
        for (_, signed) in copies.filter(|(_, signed)| signed.header.requests_digest == digest) {
            for OperatorSignature { operator, signature } in &signed.signatures {
                if first_signer == Some(operator) {
                    continue;
                }
                if committee.verify_signature(*operator, &signed.header, signature).is_err() {
                    break;
                }
                if first_signer.replace(operator).is_some() {
                    return true;
                }
            }
        }
        false
    }

    /// Whether one peer has sent a quorum of signatures for the unexecuted `height`. None is verified.
    pub fn has_early_certificate(&self, height: Height) -> bool {
        let [first, .., last] = OperatorId::ALL;
        let mut copies = self.early_headers.range((height, first)..=(height, last));
        copies.any(|(_, signed)| signed.signatures.len() >= QUORUM)
    }

    pub fn record_commit(&mut self, height: Height) {
        self.committed_height = self.committed_height.max(height);
    }

    /// Continues above `height`, which is at least the executed height and certified elsewhere.
    pub fn skip_to_height(&mut self, height: Height) {
        self.certified_height = height;
        self.record_commit(height);
        self.pending.clear();
        self.early_headers = self.early_headers.split_off(&(height + 1, OperatorId::ALL[0]));
    }

    /// Drops the signatures of retired keys from the headers that have no quorum yet.
    fn update_committees(&mut self) {
        if self.context.committees.get_epoch() == self.committees.epoch() {
            return;
        }
        let previous = std::mem::replace(&mut self.committees, self.context.committees.get_chain());
        let changes = &self.committees.changes()[previous.changes().len()..];
        for PendingHeader { signed, .. } in &mut self.pending {
            if signed.signatures.len() < QUORUM {
                signed.signatures.retain(|share| {
                    changes.iter().all(|certified| certified.change.seat != share.operator)
                });
            }
        }
    }

    /// Whether a key that the seat has held since the header's epoch made `share`.
    fn is_former_signature(&self, header: &Header, share: OperatorSignature) -> bool {
        let signers = self.committees.find_signers(header.epoch, |committee| {
            committee.verify_signature(share.operator, header, &share.signature)
        });
        signers.is_ok()
    }

    /// Adds the header of the next height, with this operator's signature.
    pub fn add_own_header(
        &mut self,
        signed: SignedHeader,
        now: Timestamp,
    ) -> Result<(), Box<Divergence>> {
        self.update_committees();
        let height = signed.header.height;
        assert_eq!(height, self.executed_height() + 1, "headers must be added in height order");
        let (shares, conflicts) = Default::default();
        self.pending.push_back(PendingHeader { signed, executed_at: now, shares, conflicts });
        while let Some(entry) = self.early_headers.first_entry()
            && entry.key().0 == height
        {
            let ((_, sender), signed) = entry.remove_entry();
            self.add_peer_header(sender, signed, now)?;
        }
        Ok(())
    }

    pub fn add_peer_headers(
        &mut self,
        sender: OperatorId,
        headers: Vec<SignedHeader>,
        now: Timestamp,
    ) -> Result<(), Box<Divergence>> {
        self.update_committees();
        let mut headers = headers.into_iter().take(MAX_HEADERS_PER_MESSAGE);
        headers.try_for_each(|signed| self.add_peer_header(sender, signed, now))
    }

    fn add_peer_header(
        &mut self,
        sender: OperatorId,
        signed: SignedHeader,
        now: Timestamp,
    ) -> Result<(), Box<Divergence>> {
        let Header { epoch, group, height, .. } = signed.header;
        // A valid certificate of another group must not be taken for a divergence.
        let is_relevant = group == self.context.group
            && epoch <= self.committees.epoch()
            && height > self.certified_height
            && height <= self.committed_height + MAX_EARLY_HEIGHTS;
        let is_quarantined = now < self.quarantine_end_times[sender.index()];
        if !is_relevant || is_quarantined || signed.signatures.len() > OPERATOR_COUNT {
            return Ok(());
        }
        let index = (height - self.certified_height - 1) as usize;
        let Some(pending) = self.pending.get_mut(index) else {
            self.early_headers.insert((height, sender), signed);
            return Ok(());
        };
        // A disaster recovery leaves one key in place, whose signatures of the lost chain stay valid.
        if signed.header.block != pending.signed.header.block
            && epoch < self.committees.find_oldest_trusted_epoch(self.committees.epoch())
        {
            return Ok(());
        }
        if signed.header != pending.signed.header {
            return self.check_conflict(index, sender, signed, now);
        }
        if pending.signed.signatures.len() >= QUORUM {
            return Ok(());
        }
        if epoch < self.committees.epoch() && signed.signatures.len() == QUORUM {
            match self.committees.find_signers(epoch, |committee| signed.verify_quorum(committee)) {
                Ok(_) => pending.signed = signed,
                Err(_) => self.quarantine_peer(sender, now),
            }
            return Ok(());
        }
        for signature in signed.signatures {
            let slot = (sender, signature.operator);
            pending.shares.retain(|share| (share.sender, share.signature.operator) != slot);
            pending.shares.push(Share { sender, signature });
        }
        Ok(())
    }

    /// Fails if two operators, and so an honest one, signed a header that differs from this
    /// replica's.
    fn check_conflict(
        &mut self,
        index: usize,
        sender: OperatorId,
        signed: SignedHeader,
        now: Timestamp,
    ) -> Result<(), Box<Divergence>> {
        self.conflicting_header_counts[sender.index()] += 1;
        let (pending, expected) = (&mut self.pending[index], signed.header);
        pending.conflicts.insert(sender, signed);
        let own = pending.signed.header;
        let mut shares = Vec::new();
        for (&sender, signed) in &pending.conflicts {
            if signed.header == expected {
                shares
                    .extend(signed.signatures.iter().map(|&signature| Share { sender, signature }));
            }
        }
        if count_signers(&shares) < WEAK_QUORUM {
            return Ok(());
        }
        shares.retain(|&Share { sender, signature: OperatorSignature { operator, signature } }| {
            let result = self.committees.latest().verify_signature(operator, &expected, &signature);
            result.inspect_err(|_| self.quarantine_peer(sender, now)).is_ok()
        });
        if count_signers(&shares) < WEAK_QUORUM {
            return Ok(());
        }
        Err(Box::new(Divergence { own, expected }))
    }

    /// Counts an invalid signature from `peer` and drops everything unverified that it sent.
    fn quarantine_peer(&mut self, peer: OperatorId, now: Timestamp) {
        self.invalid_signature_counts[peer.index()] += 1;
        if now < self.quarantine_end_times[peer.index()] {
            return;
        }
        self.quarantine_end_times[peer.index()] = now + QUARANTINE_DURATION;
        for pending in &mut self.pending {
            pending.shares.retain(|share| share.sender != peer);
            pending.conflicts.remove(&peer);
        }
    }

    /// Whether the lowest uncertified header has enough shares for `certify_headers` to try.
    pub fn has_verifiable_shares(&self) -> bool {
        self.pending.front().is_some_and(|pending| self.select_shares(pending).is_some())
    }

    /// Returns the fewest shares that would complete the quorum. Shares from a sender of invalid
    /// signatures are the last choice.
    fn select_shares(&self, pending: &PendingHeader) -> Option<Vec<Share>> {
        let mut has_signed = [false; OPERATOR_COUNT];
        for signature in &pending.signed.signatures {
            has_signed[signature.operator.index()] = true;
        }
        let mut shares = pending.shares.clone();
        shares.sort_by_key(|share| self.invalid_signature_counts[share.sender.index()]);
        shares.retain(|share| {
            !std::mem::replace(&mut has_signed[share.signature.operator.index()], true)
        });
        let missing_count = QUORUM - pending.signed.signatures.len();
        shares.truncate(missing_count);
        (shares.len() == missing_count).then_some(shares)
    }

    /// Verifies shares of the lowest heights, and returns the new certificates in height order.
    pub fn certify_headers(&mut self, now: Timestamp) -> Vec<SignedHeader> {
        self.update_committees();
        let selections: Vec<_> = (self.pending.iter().take(MAX_HEIGHTS_PER_VERIFICATION))
            .map_while(|pending| {
                Some((codec::encode(&pending.signed.header), self.select_shares(pending)?))
            })
            .collect();
        let mut verdicts = self.verify_shares(&selections).into_iter();
        for (index, (_, shares)) in selections.into_iter().enumerate() {
            let header = self.pending[index].signed.header;
            self.pending[index].shares.retain(|share| !shares.contains(share));
            for (share, is_valid) in shares.into_iter().zip(verdicts.by_ref()) {
                if is_valid {
                    self.pending[index].signed.signatures.push(share.signature);
                } else if header.epoch == self.committees.epoch()
                    || !self.is_former_signature(&header, share.signature)
                {
                    self.quarantine_peer(share.sender, now);
                }
            }
        }
        let mut certificates = Vec::new();
        let has_quorum = |pending: &mut PendingHeader| pending.signed.signatures.len() >= QUORUM;
        while let Some(PendingHeader { mut signed, .. }) = self.pending.pop_front_if(has_quorum) {
            signed.signatures.sort_by_key(|signature| signature.operator);
            self.certified_height = signed.header.height;
            certificates.push(signed);
        }
        certificates
    }

    /// Returns one verdict for each share of each encoded header in `selections`.
    fn verify_shares(&self, selections: &[(Vec<u8>, Vec<Share>)]) -> Vec<bool> {
        let committee = self.committees.latest();
        let mut items = Vec::new();
        let mut transcript = Vec::new();
        for (message, shares) in selections {
            for Share { signature: OperatorSignature { operator, signature }, .. } in shares {
                let key = committee.operators[operator.index()].signing_key;
                items.push(SignedBytes { key, message, signature: *signature });
                transcript.extend([&key.0[..], &signature.0, message].into_iter().flatten());
            }
        }
        // Fiat-Shamir: the coefficients depend on every item, so no signer can predict them.
        let mut rng = ChaCha20Rng::from_seed(COEFFICIENT_DOMAIN.hash_bytes(&transcript).0);
        verify_each(SignatureDomain::Header, &committee.cluster_id, &items, &mut rng)
    }
}

fn count_signers(shares: &[Share]) -> usize {
    let has_signed = |operator| shares.iter().any(|share| share.signature.operator == operator);
    OperatorId::ALL.into_iter().filter(|&operator| has_signed(operator)).count()
}
