//! Sequenced requests that have not expired, so that late log entries do not sequence them again.
//!
//! A key that is reported here must stay reported until it expires, because replicas accept its log
//! entries without holding its body. Buckets by expiry time keep the active set in cache, make
//! expiry cheap and make a snapshot a copy of pointers.

use crate::{ArrivalMap, RequestKey};
use qcx_protocol::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A bucket spans 2^27 ns, about 134 ms.
const BUCKET_SHIFT: u32 = 27;

/// The first half of a request digest. A collision suppresses only a request of its own creator.
type Fingerprint = [u8; 16];
type Bucket = Arc<ArrivalMap<Fingerprint, ()>>;
type SortedBuckets = BTreeMap<u64, Vec<Fingerprint>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "SortedBuckets", into = "SortedBuckets")]
pub(crate) struct Tombstones {
    buckets: BTreeMap<u64, Bucket>,
}

fn locate_key(key: &RequestKey) -> (u64, Fingerprint) {
    (key.expires_at.0 >> BUCKET_SHIFT, key.digest.0.as_chunks().0[0])
}

impl Tombstones {
    pub fn contains(&self, key: &RequestKey) -> bool {
        let (bucket_number, fingerprint) = locate_key(key);
        self.buckets.get(&bucket_number).is_some_and(|bucket| bucket.get(&fingerprint).is_some())
    }

    pub fn prefetch_keys(&self, keys: impl Iterator<Item = RequestKey>) {
        let locations = Vec::from_iter(keys.map(|key| locate_key(&key)));
        for run in locations.chunk_by(|left, right| left.0 == right.0) {
            if let Some(bucket) = self.buckets.get(&run[0].0) {
                bucket.prefetch_keys(run.iter().map(|&(_, fingerprint)| fingerprint));
            }
        }
    }

    /// Records the requests of a block, and the `horizon` after it.
    pub fn record_block(&mut self, keys: &[RequestKey], horizon: Timestamp) {
        self.remove_expired(horizon);
        self.insert_keys(keys.iter().filter(|key| key.expires_at >= horizon));
    }

    fn insert_keys<'a>(&mut self, keys: impl Iterator<Item = &'a RequestKey>) {
        let locations: Vec<_> = keys.map(locate_key).collect();
        for run in locations.chunk_by(|left, right| left.0 == right.0) {
            let bucket = Arc::make_mut(self.buckets.entry(run[0].0).or_default());
            for &(_, fingerprint) in run {
                bucket.get_or_insert_with(fingerprint, || ());
            }
        }
    }

    /// Removes the buckets that the horizon has passed completely.
    fn remove_expired(&mut self, horizon: Timestamp) {
        while let Some(oldest) = self.buckets.first_entry()
            && *oldest.key() < horizon.0 >> BUCKET_SHIFT
        {
            oldest.remove();
        }
    }
}

impl From<SortedBuckets> for Tombstones {
    fn from(lists: SortedBuckets) -> Self {
        let create_bucket = |(number, list): (u64, Vec<_>)| {
            (number, Arc::new(list.into_iter().map(|fingerprint| (fingerprint, ())).collect()))
        };
        Self { buckets: lists.into_iter().map(create_bucket).collect() }
    }
}

impl From<Tombstones> for SortedBuckets {
    fn from(tombstones: Tombstones) -> Self {
        let sort_bucket = |(number, bucket): (u64, Bucket)| {
            let mut list: Vec<_> = bucket.iter().map(|(&fingerprint, ())| fingerprint).collect();
            list.sort_unstable_by_key(|&fingerprint| u128::from_be_bytes(fingerprint));
            (number, list)
        };
        tombstones.buckets.into_iter().map(sort_bucket).collect()
    }
}
