//! Finds the requests in flight that a refusal or a skipped record names.

use super::{NumberSpace, RequestSerial};
use qcx_protocol::{Digest, ShardId};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;

/// The pipeline and serial of each part of one signed request, in shard order.
pub(in crate::core) type PartLocations = SmallVec<[(NumberSpace, RequestSerial); 1]>;

/// Holds only the latest version of each request.
#[derive(Default)]
pub(in crate::core) struct DigestIndex(foldhash::HashMap<Digest, PartLocations>);

impl DigestIndex {
    pub fn insert(&mut self, digest: Digest, locations: PartLocations) {
        self.0.insert(digest, locations);
    }

    pub fn remove(&mut self, digest: Digest, shard: ShardId) {
        let Entry::Occupied(mut entry) = self.0.entry(digest) else { return };
        match entry.get().binary_search_by_key(&shard, |(space, _)| space.shard) {
            Ok(_) if entry.get().len() == 1 => _ = entry.remove(),
            Ok(index) => _ = entry.get_mut().remove(index),
            Err(_) => {}
        }
    }

    pub fn count_requests(&self) -> usize {
        self.0.len()
    }

    pub fn shrink(&mut self) {
        crate::core::shrink_table(&mut self.0);
    }

    pub fn list_parts(&self, digest: Digest) -> &[(NumberSpace, RequestSerial)] {
        self.0.get(&digest).map_or(&[], |locations| locations)
    }

    pub fn find_serial(&self, digest: Digest, space: NumberSpace) -> Option<RequestSerial> {
        self.list_parts(digest).iter().find(|part| part.0 == space).map(|part| part.1)
    }
}
