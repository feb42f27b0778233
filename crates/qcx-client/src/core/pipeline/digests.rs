//! Finds the requests in flight that a refusal or a skipped record names.

use super::{NumberSpace, RequestSerial};
use qcx_protocol::{Digest, ShardId, Timestamp};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// How long the index is maintained after its last use.
const RETENTION: Duration = Duration::from_secs(5);

/// The pipeline and serial of each part of one signed request, in shard order.
type PartLocations = SmallVec<[(NumberSpace, RequestSerial); 1]>;

/// Holds only the latest version of each request. A healthy request is never searched by its
/// digest, so the index is empty and ignores changes until `activate`.
#[derive(Default)]
pub(in crate::core) struct DigestIndex {
    requests: foldhash::HashMap<Digest, PartLocations>,
    active_until: Option<Timestamp>,
}

impl DigestIndex {
    /// Must precede each search. `parts` yields all parts in flight.
    pub fn activate(
        &mut self,
        now: Timestamp,
        parts: impl Iterator<Item = (Digest, NumberSpace, RequestSerial)>,
    ) {
        if self.active_until.replace(now + RETENTION).is_none() {
            parts.for_each(|(digest, space, serial)| self.insert(digest, space, serial));
        }
    }

    pub fn insert(&mut self, digest: Digest, space: NumberSpace, serial: RequestSerial) {
        if self.active_until.is_some() {
            let parts = self.requests.entry(digest).or_default();
            match parts.binary_search_by_key(&space.shard, |(space, _)| space.shard) {
                Ok(index) => parts[index] = (space, serial),
                Err(index) => parts.insert(index, (space, serial)),
            }
        }
    }

    pub fn remove(&mut self, digest: Digest, shard: ShardId) {
        if self.active_until.is_some()
            && let Entry::Occupied(mut entry) = self.requests.entry(digest)
        {
            match entry.get().binary_search_by_key(&shard, |(space, _)| space.shard) {
                Ok(_) if entry.get().len() == 1 => _ = entry.remove(),
                Ok(index) => _ = entry.get_mut().remove(index),
                Err(_) => {}
            }
        }
    }

    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    pub fn on_tick(&mut self, now: Timestamp) {
        if self.active_until.take_if(|deadline| *deadline <= now).is_some() {
            self.requests.clear();
        }
        crate::core::shrink_table(&mut self.requests);
    }

    pub fn list_parts(&self, digest: Digest) -> &[(NumberSpace, RequestSerial)] {
        assert!(self.active_until.is_some(), "activate must precede list_parts");
        self.requests.get(&digest).map_or(&[], |locations| locations)
    }

    pub fn find_serial(&self, digest: Digest, space: NumberSpace) -> Option<RequestSerial> {
        self.list_parts(digest).iter().find(|part| part.0 == space).map(|part| part.1)
    }
}
