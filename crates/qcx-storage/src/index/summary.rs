//! A Bloom filter and a page directory, with which a search reads at most one page of a run.
//!
//! They are built while the run is written and are not stored, so a restart loses them.

use super::run::FINGERPRINT_BITS;

/// About 3% of the absent keys pass the filter.
const ENTRIES_PER_WORD: usize = 8;
const BITS_PER_ENTRY: u32 = 4;

pub struct RunSummary {
    /// A fingerprint's high bits select the word, so sorted entries fill the words in order.
    filter_words: Vec<u64>,
    /// Of each page.
    last_fingerprints: Vec<u64>,
}

fn compute_mask(fingerprint: u64) -> u64 {
    (0..BITS_PER_ENTRY).fold(0, |mask, index| mask | 1 << (fingerprint >> (6 * index) & 63))
}

impl RunSummary {
    /// Returns `None` if the filter for `entry_count` entries would exceed `max_bytes`.
    pub fn new(entry_count: usize, max_bytes: usize) -> Option<Self> {
        let word_count = 1 + entry_count / ENTRIES_PER_WORD;
        (word_count * size_of::<u64>() <= max_bytes)
            .then(|| Self { filter_words: vec![0; word_count], last_fingerprints: Vec::new() })
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.filter_words[..]) + size_of_val(&self.last_fingerprints[..])
    }

    pub fn insert_fingerprint(&mut self, fingerprint: u64) {
        let index = self.get_word_index(fingerprint);
        self.filter_words[index] |= compute_mask(fingerprint);
    }

    pub fn finish_page(&mut self, last_fingerprint: u64) {
        self.last_fingerprints.push(last_fingerprint);
    }

    /// Returns the first page that can hold `fingerprint`, or `None` if the run lacks it.
    pub fn find_page(&self, fingerprint: u64) -> Option<u64> {
        let mask = compute_mask(fingerprint);
        (self.filter_words[self.get_word_index(fingerprint)] & mask == mask)
            .then(|| self.last_fingerprints.partition_point(|&last| last < fingerprint) as u64)
    }

    fn get_word_index(&self, fingerprint: u64) -> usize {
        ((u128::from(fingerprint) * self.filter_words.len() as u128) >> FINGERPRINT_BITS) as usize
    }
}
