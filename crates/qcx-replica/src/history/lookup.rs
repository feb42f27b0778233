//! One search of history, in steps of bounded work.

use super::keys::IndexKey;
use super::store::BatchStore;
use qcx_protocol::message::{
    Lookup, MAX_LOOKUP_REPLY_BATCHES, MAX_LOOKUP_REPLY_LEAF_BYTES, ProvenLeaf, ProvenLeaves,
};
use qcx_protocol::{Digest, Height};
use std::io;

/// Work is counted in leaves that are decoded and hashed. A disk read costs as much as this many.
pub const READ_COST: usize = 100;

pub enum Progress {
    /// Another step can run now.
    Running,
    /// The next step needs a batch that is not certified yet, or a read from the archive.
    Blocked,
    Finished(Vec<ProvenLeaves>),
    /// The answer may be in a gap.
    Unavailable,
}

/// Looks for the first key from the newest heights down, and for a feed's later keys upwards.
pub struct Search {
    /// `None` once the reply is complete.
    key: Option<IndexKey>,
    /// The height that selects the next index run.
    cursor: Height,
    /// Heights that may hold `key` and have not been read.
    candidates: Vec<Height>,
    has_skipped_gap: bool,
    batches: Vec<ProvenLeaves>,
    reply_bytes: usize,
}

impl Search {
    pub fn new(lookup: &Lookup, executed_height: Height) -> Self {
        Self {
            key: Some(IndexKey::from_lookup(lookup)),
            cursor: executed_height,
            candidates: Vec::new(),
            has_skipped_gap: false,
            batches: Vec::new(),
            reply_bytes: 0,
        }
    }

    /// Reads one index run or one batch, and adds the work to `cost`. Heights above
    /// `certified_height` are still to be appended.
    pub fn run_step(
        &mut self,
        store: &mut BatchStore,
        certified_height: Height,
        cost: &mut usize,
    ) -> Progress {
        let Some(key) = self.key else { return self.finish_search() };
        if self.batches.is_empty() && self.cursor > certified_height {
            return Progress::Blocked;
        }
        *cost += READ_COST;
        let result = match self.candidates.last() {
            Some(&height) => self.read_candidate(store, height, cost),
            None if self.cursor == 0 => return self.finish_search(),
            None => self.search_index(store, key),
        };
        match result {
            Ok(()) => Progress::Running,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Progress::Blocked,
            Err(error) => {
                tracing::warn!(%error, ?key, "history lookup failed");
                self.abort_search()
            }
        }
    }

    /// Returns the prefix of a feed that has been found, or `Unavailable`.
    pub fn abort_search(&mut self) -> Progress {
        self.has_skipped_gap = true;
        self.finish_search()
    }

    fn finish_search(&mut self) -> Progress {
        if self.batches.is_empty() && self.has_skipped_gap {
            return Progress::Unavailable;
        }
        Progress::Finished(std::mem::take(&mut self.batches))
    }

    fn search_index(&mut self, store: &mut BatchStore, key: IndexKey) -> io::Result<()> {
        let is_descending = self.batches.is_empty();
        match store.index.search_key(key.compute_hash(), self.cursor)? {
            Some(result) => {
                let heights = result.searched_heights;
                self.cursor = if is_descending { heights.start - 1 } else { heights.end };
                self.candidates = result.candidates;
            }
            None if is_descending => {
                let older_range =
                    store.index.indexed_heights().overlapping(0..self.cursor).next_back();
                self.cursor = older_range.map_or(0, |heights| heights.end.min(self.cursor) - 1);
                self.has_skipped_gap = true;
            }
            None => self.key = None,
        }
        Ok(())
    }

    fn read_candidate(
        &mut self,
        store: &mut BatchStore,
        height: Height,
        cost: &mut usize,
    ) -> io::Result<()> {
        let cached = store.read_results(height)?;
        self.candidates.pop();
        let Some(cached) = cached else {
            self.has_skipped_gap = true;
            return Ok(());
        };
        let results = &cached.results;
        *cost += results.leaves.len();
        let mut leaves = Vec::new();
        for (leaf_index, bytes) in (0..).zip(&results.leaves) {
            let Some(key) = self.key else { break };
            if key.is_in_leaf(bytes) {
                let proof = cached.prove_leaf(leaf_index);
                self.reply_bytes += bytes.len() + proof.siblings.len() * size_of::<Digest>();
                // A copy, because a slice would keep the whole batch in memory.
                leaves.push(ProvenLeaf { bytes: bytes.to_vec().into(), proof });
                self.key =
                    key.get_successor().filter(|_| self.reply_bytes < MAX_LOOKUP_REPLY_LEAF_BYTES);
            }
        }
        if !leaves.is_empty() {
            self.batches.push(ProvenLeaves { header: results.certificate.clone(), leaves });
            self.key = self.key.filter(|_| self.batches.len() < MAX_LOOKUP_REPLY_BATCHES);
            self.candidates.clear();
            self.cursor = height;
        }
        Ok(())
    }
}
