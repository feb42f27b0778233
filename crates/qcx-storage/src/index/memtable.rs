//! The entries of consecutive heights that no run holds yet.

use super::run::{self, Entry, FINGERPRINT_BITS};
use std::ops::Range;

const BUCKET_BITS: u32 = 10;
pub const BUCKET_COUNT: usize = 1 << BUCKET_BITS;
/// A height counts as this many entries, which bounds the records to index again after a restart.
const HEIGHT_WEIGHT: usize = 16;

pub struct Memtable {
    pub heights: Range<u64>,
    /// Unsorted entries, partitioned by the high bits of their fingerprints.
    pub buckets: Vec<Vec<Entry>>,
    pub weight: usize,
    /// A closed memtable is being flushed, and takes no further height.
    pub is_closed: bool,
}

fn get_bucket_index(fingerprint: u64) -> usize {
    (fingerprint >> (FINGERPRINT_BITS - BUCKET_BITS)) as usize
}

impl Memtable {
    pub fn new(first_height: u64) -> Self {
        let buckets = vec![Vec::new(); BUCKET_COUNT];
        Self { heights: first_height..first_height, buckets, weight: 0, is_closed: false }
    }

    pub fn append_height(&mut self, key_hashes: &[u64]) {
        for fingerprint in key_hashes.iter().copied().map(run::compute_fingerprint) {
            let entry = Entry::new(fingerprint, self.heights.end);
            self.buckets[get_bucket_index(fingerprint)].push(entry);
        }
        self.heights.end += 1;
        self.weight += key_hashes.len() + HEIGHT_WEIGHT;
    }

    pub fn count_entries(&self) -> usize {
        self.buckets.iter().map(Vec::len).sum()
    }

    pub fn find_heights(&self, fingerprint: u64) -> Vec<u64> {
        let entries = self.buckets[get_bucket_index(fingerprint)].iter();
        let matches = entries.filter(|entry| entry.fingerprint() == fingerprint);
        matches.map(|entry| entry.height()).collect()
    }
}
