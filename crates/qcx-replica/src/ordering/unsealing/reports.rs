//! What each seat has told this replica about the sealed requests of undelivered blocks.

use crate::ordering::CertifiedBlock;
use qcx_consensus::{BlockId, View};
use qcx_protocol::sealing::{BlockShares, PeerReport};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, WEAK_QUORUM};
use std::collections::BTreeMap;
use std::sync::Arc;

/// For each peer. A replica that lags further gets the opened blocks instead.
const MAX_SHARE_BLOCK_COUNT: usize = 256;
const MAX_SHARE_BYTES: usize = 32 << 20;

#[derive(Default)]
struct SeatReports {
    shares: BTreeMap<BlockId, BlockShares>,
    share_byte_count: usize,
    /// The blocks with a verdict that the seat has served. This replica's own come from its history.
    blocks: BTreeMap<BlockId, Arc<CertifiedBlock>>,
}

impl SeatReports {
    fn remove_oldest_shares(&mut self) {
        self.share_byte_count -= self.shares.pop_first().map_or(0, |(_, shares)| shares.0.len());
    }
}

#[derive(Default)]
pub(super) struct Reports([SeatReports; OPERATOR_COUNT]);

impl Reports {
    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.0[seat.index()] = SeatReports::default();
    }

    /// Returns whether the shares are new. An honest peer has only one message for a block.
    pub fn insert_shares(&mut self, peer: OperatorId, block: BlockId, shares: BlockShares) -> bool {
        let seat = &mut self.0[peer.index()];
        if seat.shares.contains_key(&block) {
            return false;
        }
        seat.share_byte_count += shares.0.len();
        seat.shares.insert(block, shares);
        while seat.shares.len() > MAX_SHARE_BLOCK_COUNT || seat.share_byte_count > MAX_SHARE_BYTES {
            seat.remove_oldest_shares();
        }
        true
    }

    /// The QC of `block` must be verified.
    pub fn insert_block(&mut self, sender: OperatorId, block: &Arc<CertifiedBlock>) {
        if block.requests.iter().any(SignedRequest::has_seal_verdict) {
            self.0[sender.index()].blocks.insert(block.certificate.block(), block.clone());
        }
    }

    pub fn remove_up_to_view(&mut self, view: View) {
        for seat in &mut self.0 {
            while seat.shares.first_key_value().is_some_and(|(id, _)| id.view <= view) {
                seat.remove_oldest_shares();
            }
            while let Some(first) = seat.blocks.first_entry().filter(|it| it.key().view <= view) {
                first.remove();
            }
        }
    }

    pub fn get_report(&self, seat: OperatorId, block: BlockId) -> PeerReport<'_> {
        let SeatReports { shares, blocks, .. } = &self.0[seat.index()];
        let requests = blocks.get(&block).map_or(&[][..], |certified| &certified.requests);
        PeerReport { shares: shares.get(&block), requests }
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
