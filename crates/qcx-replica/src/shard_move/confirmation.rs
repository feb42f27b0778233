//! A successor's check of the final states that it has copied from one operator.
//!
//! Their certificates cover only the state roots, which omit used numbers, keys and stop terms. So a
//! follower that will vote uses the file only once two of its sources report the same snapshots.

use super::LoadedShard;
use crate::follower::FollowerMessage;
use crate::{Effect, Outbox, PeerMessage};
use qcx_protocol::{Digest, GroupId, OperatorId, Timestamp, WEAK_QUORUM};
use qcx_storage::names::FileName;
use std::collections::BTreeMap;
use std::time::Duration;

/// In the group's directory until the confirmation. A voter that finds it fetches the states again.
pub(crate) const UNCONFIRMED_MARKER: &str = "final-state.unconfirmed";
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Confirmation {
    pub shards: Vec<LoadedShard>,
    pub digest: Digest,
    /// The latest digest of each source.
    source_digests: BTreeMap<OperatorId, Digest>,
    next_request_at: Timestamp,
}

impl Confirmation {
    pub fn new(shards: Vec<LoadedShard>, digest: Digest) -> Self {
        Self { shards, digest, source_digests: BTreeMap::new(), next_request_at: Timestamp::ZERO }
    }

    /// Returns whether the states are confirmed, or why they never will be.
    pub fn record_digest(&mut self, source: OperatorId, digest: Digest) -> Result<bool, String> {
        self.source_digests.insert(source, digest);
        let equal_count = self.source_digests.values().filter(|&&own| own == self.digest).count();
        if self.source_digests.len() - equal_count >= WEAK_QUORUM {
            return Err(format!(
                "{} differs from the files of two sources; copy it from another operator",
                FileName::FinalState
            ));
        }
        Ok(equal_count >= WEAK_QUORUM)
    }

    /// Returns when to call again.
    pub fn request_digests(
        &mut self,
        group: GroupId,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Timestamp {
        if self.next_request_at <= now {
            self.next_request_at = now + REQUEST_INTERVAL;
            let message = PeerMessage::Follower(FollowerMessage::RequestFinalStateDigest);
            outbox.push(Effect::Broadcast(group, message));
        }
        self.next_request_at
    }
}
