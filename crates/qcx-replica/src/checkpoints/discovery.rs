//! Finds the newest checkpoint that two peers sign. One of them is honest, so its root is correct.

use super::{CheckpointStatement, Manifest, SignedManifest};
use crate::ReplicaContext;
use qcx_protocol::{Epoch, Height, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use qcx_storage::checkpoint::RETAINED_CHECKPOINT_COUNT;
use std::time::Duration;

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits a checkpoint to 64 GiB.
const MAX_CHUNK_COUNT: usize = 1 << 18;

#[derive(Default)]
pub struct Discovery {
    requested_at: Option<Timestamp>,
    /// Whether the peer may answer, which it may once for each request.
    is_response_expected: [bool; OPERATOR_COUNT],
    offers: [Vec<(CheckpointStatement, Manifest)>; OPERATOR_COUNT],
    /// The epoch whose keys signed `offers`. A retired key must not be one of the two signers.
    epoch: Epoch,
}

impl Discovery {
    /// Returns whether to broadcast `CheckpointMessage::OfferRequest`.
    pub fn start_request(&mut self, now: Timestamp) -> bool {
        let elapsed = self.requested_at.map_or(Duration::MAX, |time| now - time);
        if elapsed < REQUEST_INTERVAL {
            return false;
        }
        if elapsed >= RESPONSE_TIMEOUT {
            self.offers = Default::default();
        }
        (self.requested_at, self.is_response_expected) = (Some(now), [true; OPERATOR_COUNT]);
        true
    }

    /// Replaces the offers of `peer`, unless they are unsolicited. Returns false if one is invalid.
    pub fn insert_offers(
        &mut self,
        context: &ReplicaContext,
        peer: OperatorId,
        offers: Vec<SignedManifest>,
        now: Timestamp,
    ) -> bool {
        if self.requested_at.is_none_or(|time| now - time >= RESPONSE_TIMEOUT) {
            *self = Self::default();
        }
        if !std::mem::take(&mut self.is_response_expected[peer.index()]) {
            return true;
        }
        self.offers[peer.index()].clear();
        let committees = context.committees.get_chain();
        if std::mem::replace(&mut self.epoch, committees.epoch()) != committees.epoch() {
            self.offers = Default::default();
        }
        offers.into_iter().take(RETAINED_CHECKPOINT_COUNT).all(|offer| {
            let SignedManifest { manifest, signature } = offer;
            if manifest.chunk_digests.len().max(manifest.part_sizes.len()) > MAX_CHUNK_COUNT {
                return false;
            }
            let statement = manifest.compute_statement();
            let is_valid = statement.group == context.group
                && committees.latest().verify_signature(peer, &statement, &signature).is_ok();
            self.offers[peer.index()].extend(is_valid.then_some((statement, manifest)));
            is_valid
        })
    }

    /// Returns the newest trustworthy manifest above `height`, and then forgets all offers.
    /// With `lost_peer`, the operator has declared the other two peers honest, so one suffices.
    pub fn take_manifest(
        &mut self,
        height: Height,
        lost_peer: Option<OperatorId>,
    ) -> Option<Manifest> {
        let has_honest_signer = |statement: &CheckpointStatement| {
            let mut signers = OperatorId::ALL.into_iter().filter(|peer| {
                self.offers[peer.index()].iter().any(|(other, _)| other == statement)
            });
            match lost_peer {
                Some(lost_peer) => signers.any(|signer| signer != lost_peer),
                None => signers.count() >= WEAK_QUORUM,
            }
        };
        let (_, manifest) = (self.offers.iter().flatten())
            .filter(|(statement, _)| statement.height > height)
            .filter(|(statement, _)| has_honest_signer(statement))
            .max_by_key(|(statement, _)| statement.height)?
            .clone();
        *self = Self::default();
        Some(manifest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::testing::{append_test_change, create_test_genesis, derive_test_key};
    use qcx_protocol::{CommitteeChain, GroupId};

    #[test]
    fn offer_of_a_retired_key_does_not_count() {
        let (genesis, group, now) = (create_test_genesis(1, 1), GroupId(0), Timestamp(1));
        let mut chain = CommitteeChain::from_genesis(&genesis);
        let context = ReplicaContext::new(
            genesis.into(),
            group,
            OperatorId::ALL[0],
            derive_test_key("operator", 0),
        );
        let mut discovery = Discovery::default();
        discovery.start_request(now);
        let mut offer_manifest = |index: usize, lost_peer| {
            let (cluster_id, part_sizes, chunk_digests) = (context.cluster_id, vec![], vec![]);
            let manifest = Manifest { cluster_id, group, height: 1, part_sizes, chunk_digests };
            let signature = derive_test_key("operator", index as u64)
                .sign(&cluster_id, &manifest.compute_statement());
            let offers = vec![SignedManifest { manifest, signature }];
            assert!(discovery.insert_offers(&context, OperatorId::ALL[index], offers, now));
            discovery.take_manifest(0, lost_peer)
        };
        assert!(offer_manifest(3, Some(OperatorId::ALL[3])).is_none());
        append_test_change(&mut chain, OperatorId::ALL[3]);
        context.committees.apply_changes(chain.changes()).unwrap();
        assert!(offer_manifest(2, None).is_none());
        assert!(offer_manifest(1, None).is_some());
    }
}
