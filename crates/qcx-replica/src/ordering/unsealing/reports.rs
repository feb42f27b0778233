//! What each seat has told this replica about the sealed requests of undelivered blocks.

use super::VerdictProof;
use crate::execution::MAX_HEADERS_PER_MESSAGE;
use crate::ordering::CertifiedBlock;
use qcx_consensus::{BlockId, View};
use qcx_protocol::sealing::{BlockShares, PeerReport, RequestKeys};
use qcx_protocol::{
    CommitteeChain, Height, OPERATOR_COUNT, OperatorId, SignedRequest, WEAK_QUORUM,
};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

/// A replica that lags further fetches request keys instead.
const MAX_SHARE_BLOCK_COUNT: usize = 256;
/// Exceeds the replies that a peer sends ahead.
const MAX_REPLY_COUNT: usize = 8;
const MAX_KEY_BLOCK_COUNT: usize = MAX_REPLY_COUNT * MAX_HEADERS_PER_MESSAGE;
/// For the shares of one peer, and again for its request keys.
const MAX_LIST_BYTES: usize = 32 << 20;

/// One peer's latest values, each with its size in bytes. The blocks need not exist.
struct BoundedLists<T, const MAX_COUNT: usize> {
    lists: BTreeMap<BlockId, (T, usize)>,
    byte_count: usize,
}

impl<T, const MAX_COUNT: usize> Default for BoundedLists<T, MAX_COUNT> {
    fn default() -> Self {
        Self { lists: BTreeMap::new(), byte_count: 0 }
    }
}

impl<T, const MAX_COUNT: usize> BoundedLists<T, MAX_COUNT> {
    /// Returns whether `block` is new. An honest peer has only one value for a block.
    fn insert(&mut self, block: BlockId, list: T, size: usize) -> bool {
        if self.lists.contains_key(&block) {
            return false;
        }
        self.lists.insert(block, (list, size));
        self.byte_count += size;
        while self.lists.len() > MAX_COUNT || self.byte_count > MAX_LIST_BYTES {
            self.remove_oldest();
        }
        true
    }

    fn get(&self, block: BlockId) -> Option<&T> {
        self.lists.get(&block).map(|(list, _)| list)
    }

    fn remove_oldest(&mut self) {
        self.byte_count -= self.lists.pop_first().map_or(0, |(_, (_, size))| size);
    }

    fn remove_up_to_view(&mut self, view: View) {
        while self.lists.first_key_value().is_some_and(|(block, _)| block.view <= view) {
            self.remove_oldest();
        }
    }
}

#[derive(Default)]
struct SeatReports {
    shares: BoundedLists<BlockShares, MAX_SHARE_BLOCK_COUNT>,
    request_keys: BoundedLists<RequestKeys, MAX_KEY_BLOCK_COUNT>,
    /// The requests of certified blocks, in the forms that the seat has served or that its request keys
    /// give. This replica's own come from its history.
    blocks: BTreeMap<BlockId, Vec<SignedRequest>>,
    proofs: VecDeque<VerdictProof>,
}

#[derive(Default)]
pub(super) struct Reports([SeatReports; OPERATOR_COUNT]);

impl Reports {
    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.0[seat.index()] = SeatReports::default();
    }

    /// Returns whether the shares are new.
    pub fn insert_shares(&mut self, peer: OperatorId, block: BlockId, shares: BlockShares) -> bool {
        let size = shares.0.len();
        self.0[peer.index()].shares.insert(block, shares, size)
    }

    /// Returns whether the keys are new.
    pub fn insert_request_keys(
        &mut self,
        peer: OperatorId,
        block: BlockId,
        keys: RequestKeys,
    ) -> bool {
        let size = keys.0.len();
        self.0[peer.index()].request_keys.insert(block, keys, size)
    }

    /// The QC of `block` must be verified.
    pub fn insert_block(&mut self, sender: OperatorId, block: &CertifiedBlock) {
        if block.requests.iter().any(SignedRequest::has_seal_verdict) {
            self.0[sender.index()].blocks.insert(block.certificate.block(), block.requests.clone());
        }
    }

    /// Turns the peers' request keys for `block` into forms of its `requests`, which are as their clients
    /// sent them. Returns whether there were any.
    pub fn apply_request_keys(&mut self, block: BlockId, requests: &[SignedRequest]) -> bool {
        let mut has_applied = false;
        for SeatReports { request_keys, blocks, .. } in &mut self.0 {
            if let (Some(keys), Entry::Vacant(entry)) =
                (request_keys.get(block), blocks.entry(block))
            {
                entry.insert(keys.open_requests(requests));
                has_applied = true;
            }
        }
        has_applied
    }

    pub fn insert_proof(&mut self, peer: OperatorId, proof: VerdictProof) {
        let proofs = &mut self.0[peer.index()].proofs;
        proofs.extend(proof.is_within_limits().then_some(proof));
        proofs.drain(..proofs.len().saturating_sub(MAX_REPLY_COUNT));
    }

    /// Returns the requests of `block` as a peer has served them, if its proof covers their verdicts.
    pub fn find_proven_requests(
        &self,
        committees: &CommitteeChain,
        (height, block): (Height, BlockId),
    ) -> Option<&[SignedRequest]> {
        self.0.iter().find_map(|SeatReports { blocks, proofs, .. }| {
            let (requests, block) = (&blocks.get(&block)?[..], (height, block.digest));
            let mut proofs = proofs.iter();
            proofs
                .any(|proof| proof.proves_verdicts(committees, block, requests))
                .then_some(requests)
        })
    }

    pub fn remove_up_to_view(&mut self, view: View) {
        for seat in &mut self.0 {
            seat.shares.remove_up_to_view(view);
            seat.request_keys.remove_up_to_view(view);
            while let Some(first) = seat.blocks.first_entry().filter(|it| it.key().view <= view) {
                first.remove();
            }
        }
    }

    pub fn get_report(&self, seat: OperatorId, block: BlockId) -> PeerReport<'_> {
        let SeatReports { shares, blocks, .. } = &self.0[seat.index()];
        let requests = blocks.get(&block).map_or(&[][..], Vec::as_slice);
        PeerReport { shares: shares.get(block), requests }
    }

    /// Gives `requests` the verdicts of `block` in the history of `own_seat`, or those on which two
    /// peers agree, because one of them is honest. Neither needs a key. Changes all or none.
    pub fn adopt_verdicts(
        &self,
        own_seat: OperatorId,
        block: BlockId,
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        let own_report = self.get_report(own_seat, block);
        let reports = own_seat.peers().map(|peer| self.get_report(peer, block));
        let report_count = reports.iter().filter(|report| !report.requests.is_empty()).count();
        if own_report.requests.is_empty() && report_count < WEAK_QUORUM {
            return false;
        }
        let find_verdict = |(index, request): (usize, &SignedRequest)| {
            if request.seal_state().is_none() {
                return Some(request.clone());
            }
            let claims = reports.iter().filter_map(|report| report.find_verdict(index, request));
            let is_confirmed = |claim: &&SignedRequest| {
                let equal =
                    claims.clone().filter(|other| other.is_readable() == claim.is_readable());
                equal.count() >= WEAK_QUORUM
            };
            own_report
                .find_verdict(index, request)
                .or_else(|| claims.clone().find(is_confirmed))
                .cloned()
        };
        let adopted = requests.iter().enumerate().map(find_verdict).collect::<Option<_>>();
        adopted.map(|adopted| *requests = adopted).is_some()
    }
}
