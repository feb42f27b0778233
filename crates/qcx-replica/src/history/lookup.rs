//! One search of history, in steps of bounded work.
//!
//! The feeds of a search share one ascending pass, so each batch is read and proven once.

use super::keys::{IndexKey, LeafOwner};
use super::store::BatchStore;
use foldhash::HashMap;
use qcx_protocol::message::{
    Lookup, MAX_LOOKUP_REPLY_BATCHES, MAX_LOOKUP_REPLY_LEAF_BYTES, ProvenLeaf, ProvenLeaves,
};
use qcx_protocol::{Digest, Height};
use std::collections::BTreeSet;
use std::io;

/// Work is counted in leaves that are decoded and hashed. A disk read costs as much as this many.
pub const READ_COST: usize = 100;
const TYPICAL_LEAF_BYTES: usize = 128;
/// Reading the next batch is faster than searching the index for this many keys.
const MIN_TARGETS_PER_SCAN: usize = 4;

pub enum Progress {
    /// Another step can run now.
    Running,
    /// The next step needs a batch that is not certified yet, or a read from the archive.
    Blocked,
    Finished(Vec<ProvenLeaves>),
    /// The answer may be in a gap.
    Unavailable,
}

/// Its first key is sought from the newest heights down, and a feed's later keys upwards.
struct Target {
    key: IndexKey,
    last_index: u64,
    is_descending: bool,
    /// The height that selects the next index run.
    cursor: Height,
    /// Heights that may hold `key` and have not been read.
    candidates: Vec<Height>,
}

#[derive(Default)]
pub struct Search {
    executed_height: Height,
    /// The incomplete targets. Each is also in `unlocated` or `located`.
    targets: HashMap<LeafOwner, Target>,
    /// The targets without candidates.
    unlocated: BTreeSet<LeafOwner>,
    /// The other targets, by their last candidate.
    located: BTreeSet<(Height, LeafOwner)>,
    /// The height after the last read, if that read found a leaf.
    scan_height: Option<Height>,
    has_skipped_gap: bool,
    batches: Vec<ProvenLeaves>,
    reply_bytes: usize,
}

impl Search {
    pub fn new(lookup: &Lookup, executed_height: Height) -> Self {
        let mut search = Self { executed_height, ..Self::default() };
        for (key, last_index) in IndexKey::list_ranges(lookup) {
            let (cursor, candidates) = (executed_height, Vec::new());
            search.insert_target(Target {
                key,
                last_index,
                is_descending: true,
                cursor,
                candidates,
            });
        }
        search
    }

    pub fn target_count(&self) -> usize {
        self.targets.len()
    }

    /// Drops a target for which all heights are ruled out.
    fn insert_target(&mut self, target: Target) {
        let owner = target.key.owner();
        match target.candidates.last() {
            Some(&height) => self.located.insert((height, owner)),
            None if !(1..=self.executed_height).contains(&target.cursor) => return,
            None => self.unlocated.insert(owner),
        };
        self.targets.insert(owner, target);
    }

    fn remove_target(&mut self, owner: LeafOwner) -> Target {
        let target = self.targets.remove(&owner).expect("the owner has a target");
        match target.candidates.last() {
            Some(&height) => self.located.remove(&(height, owner)),
            None => self.unlocated.remove(&owner),
        };
        target
    }

    /// Reads one index run or one batch, and adds the work to `cost`. Heights above
    /// `certified_height` are still to be appended.
    pub fn run_step(
        &mut self,
        store: &mut BatchStore,
        certified_height: Height,
        cost: &mut usize,
    ) -> Progress {
        if self.executed_height > certified_height {
            return Progress::Blocked;
        }
        if self.reply_bytes >= MAX_LOOKUP_REPLY_LEAF_BYTES
            || self.batches.len() == MAX_LOOKUP_REPLY_BATCHES
        {
            return self.finish_search();
        }
        let scan_height = self.scan_height.take().filter(|&height| {
            height <= self.executed_height && self.unlocated.len() >= MIN_TARGETS_PER_SCAN
        });
        let result = match (scan_height, self.unlocated.first(), self.located.first()) {
            (Some(height), ..) | (None, None, Some(&(height, _))) => {
                self.read_batch(store, height, cost).map(|()| self.remove_candidate(height))
            }
            (None, Some(&owner), _) => self.search_index(store, owner),
            (None, None, None) => return self.finish_search(),
        };
        *cost += READ_COST;
        match result {
            Ok(()) => Progress::Running,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Progress::Blocked,
            Err(error) => {
                tracing::warn!(%error, "history lookup failed");
                self.abort_search()
            }
        }
    }

    /// Returns the prefixes of the feeds that have been found, or `Unavailable`.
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

    fn search_index(&mut self, store: &mut BatchStore, owner: LeafOwner) -> io::Result<()> {
        let Target { key, cursor, is_descending, .. } = self.targets[&owner];
        let result = store.index.search_key(key.compute_hash(), cursor)?;
        let mut target = self.remove_target(owner);
        match result {
            Some(result) => {
                let heights = result.searched_heights;
                target.cursor = if is_descending { heights.start - 1 } else { heights.end };
                target.candidates = result.candidates;
                // The client receives later batches live.
                target.candidates.retain(|&height| height <= self.executed_height);
            }
            None if is_descending => {
                let older_range = store.index.indexed_heights().overlapping(0..cursor).next_back();
                target.cursor = older_range.map_or(0, |heights| heights.end.min(cursor) - 1);
                self.has_skipped_gap = true;
            }
            None => target.cursor = 0,
        }
        self.insert_target(target);
        Ok(())
    }

    fn read_batch(
        &mut self,
        store: &mut BatchStore,
        height: Height,
        cost: &mut usize,
    ) -> io::Result<()> {
        let Some(cached) = store.read_results(height)? else {
            self.has_skipped_gap = true;
            return Ok(());
        };
        let results = &cached.results;
        *cost += self.targets.len() + if cached.was_searched() { 0 } else { results.leaves.len() };
        let mut leaf_indexes =
            Vec::from_iter(self.targets.keys().flat_map(|&owner| cached.find_leaves(owner)));
        leaf_indexes.sort_unstable();
        let mut leaves = Vec::new();
        for leaf_index in leaf_indexes {
            let bytes = &results.leaves[leaf_index as usize];
            *cost += 1 + bytes.len() / TYPICAL_LEAF_BYTES;
            if self.reply_bytes < MAX_LOOKUP_REPLY_LEAF_BYTES && self.advance_target(bytes, height)
            {
                let proof = cached.prove_leaf(leaf_index);
                self.reply_bytes += bytes.len() + proof.siblings.len() * size_of::<Digest>();
                // A copy, because a slice would keep the whole batch in memory.
                leaves.push(ProvenLeaf { bytes: bytes.to_vec().into(), proof });
            }
        }
        if !leaves.is_empty() {
            self.batches.push(ProvenLeaves { header: results.certificate.clone(), leaves });
            self.scan_height = Some(height + 1);
        }
        Ok(())
    }

    fn remove_candidate(&mut self, height: Height) {
        while let Some(&(_, owner)) = self.located.first().filter(|first| first.0 == height) {
            let mut target = self.remove_target(owner);
            target.candidates.pop();
            self.insert_target(target);
        }
    }

    /// Returns whether `leaf` holds the key of a target.
    fn advance_target(&mut self, leaf: &[u8], height: Height) -> bool {
        let target = LeafOwner::from_leaf(leaf).and_then(|owner| self.targets.get(&owner));
        let Some(&Target { key, last_index, .. }) =
            target.filter(|target| target.key.is_in_leaf(leaf))
        else {
            return false;
        };
        self.remove_target(key.owner());
        if let Some(key) = key.get_successor(last_index) {
            let (cursor, candidates) = (height, Vec::new());
            self.insert_target(Target {
                key,
                last_index,
                is_descending: false,
                cursor,
                candidates,
            });
        }
        true
    }
}
