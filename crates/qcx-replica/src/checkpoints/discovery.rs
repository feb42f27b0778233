//! Finds the newest checkpoint that two peers sign. One of them is honest, so its root is correct.

use super::{CheckpointStatement, Manifest, SignedManifest};
use crate::ReplicaContext;
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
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
    pub fn take_manifest(&mut self, height: Height) -> Option<Manifest> {
        let count_signers = |statement: &CheckpointStatement| {
            let signers = self.offers.iter();
            signers.filter(|offers| offers.iter().any(|(other, _)| other == statement)).count()
        };
        let (_, manifest) = (self.offers.iter().flatten())
            .filter(|(statement, _)| statement.height > height)
            .filter(|(statement, _)| count_signers(statement) >= WEAK_QUORUM)
            .max_by_key(|(statement, _)| statement.height)?
            .clone();
        *self = Self::default();
        Some(manifest)
    }
}
