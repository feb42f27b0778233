//! Released requests that have not expired, so that late log entries do not release them again.
//!
//! A ring of buckets by expiry time keeps the active set in cache, makes expiry O(1) and makes a
//! snapshot a copy of pointers. A request that expires beyond the ring's 17 s loses its tombstone
//! early; if it is then released again, execution skips it as a duplicate.

use crate::RequestKey;
use foldhash::HashSet;
use qcx_protocol::Timestamp;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const BUCKET_COUNT: usize = 128;
/// A bucket spans 2^27 ns, about 134 ms.
const BUCKET_SHIFT: u32 = 27;

/// The first half of a request digest. A collision suppresses only a request of its own creator.
type Fingerprint = [u8; 16];

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<Vec<Fingerprint>>", into = "Vec<Vec<Fingerprint>>")]
pub(crate) struct Tombstones {
    buckets: Vec<Arc<HashSet<Fingerprint>>>,
}

fn locate_key(key: &RequestKey) -> (usize, Fingerprint) {
    let bucket_index = (key.expires_at.0 >> BUCKET_SHIFT) as usize % BUCKET_COUNT;
    (bucket_index, key.digest.0.as_chunks().0[0])
}

impl Tombstones {
    pub fn contains(&self, key: &RequestKey) -> bool {
        let (bucket_index, fingerprint) = locate_key(key);
        self.buckets[bucket_index].contains(&fingerprint)
    }

    pub fn insert(&mut self, key: &RequestKey) {
        let (bucket_index, fingerprint) = locate_key(key);
        let expected_size = self.buckets[(bucket_index + BUCKET_COUNT - 1) % BUCKET_COUNT].len();
        let bucket = Arc::make_mut(&mut self.buckets[bucket_index]);
        if bucket.is_empty() {
            bucket.reserve(expected_size);
        }
        bucket.insert(fingerprint);
    }

    /// Clears the buckets that the horizon passed completely.
    pub fn remove_expired(&mut self, old_horizon: Timestamp, new_horizon: Timestamp) {
        let slots = old_horizon.0 >> BUCKET_SHIFT..new_horizon.0 >> BUCKET_SHIFT;
        for slot in slots.take(BUCKET_COUNT) {
            self.buckets[slot as usize % BUCKET_COUNT] = Arc::default();
        }
    }
}

impl Default for Tombstones {
    fn default() -> Self {
        Self { buckets: vec![Arc::default(); BUCKET_COUNT] }
    }
}

impl From<Vec<Vec<Fingerprint>>> for Tombstones {
    fn from(lists: Vec<Vec<Fingerprint>>) -> Self {
        let mut tombstones = Self::default();
        for (bucket, list) in tombstones.buckets.iter_mut().zip(lists) {
            *bucket = Arc::new(list.into_iter().collect());
        }
        tombstones
    }
}

impl From<Tombstones> for Vec<Vec<Fingerprint>> {
    fn from(tombstones: Tombstones) -> Self {
        let sort_bucket = |bucket: &Arc<HashSet<Fingerprint>>| {
            let mut list: Vec<_> = bucket.iter().copied().collect();
            list.sort_unstable_by_key(|&fingerprint| u128::from_be_bytes(fingerprint));
            list
        };
        tombstones.buckets.iter().map(sort_bucket).collect()
    }
}
