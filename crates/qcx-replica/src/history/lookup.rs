//! One search of history, in steps of bounded work.
//!
//! The feeds of a search share one ascending pass, so each batch is read and proven once.

use super::keys::{IndexKey, LeafOwner};
use super::record::RecordReader;
use super::store::StoredHistory;
use qcx_protocol::message::{
    Lookup, MAX_LOOKUP_REPLY_BATCHES, MAX_LOOKUP_REPLY_LEAF_BYTES, ProvenLeaves,
};
use qcx_protocol::{Digest, Height};
use qcx_storage::index::Direction;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

/// Reading the next batch is faster than searching the index for this many keys.
const MIN_TARGETS_PER_SCAN: usize = 4;

pub enum Progress {
    /// Another step can run now.
    Running,
    /// The next step needs a read from the archive.
    Blocked,
    Finished(Vec<ProvenLeaves>),
    /// The answer may be in a gap.
    Unavailable,
    /// Any answer is below the retention height, and not stored.
    Pruned,
}

/// Its first key is sought from the newest heights down, and a feed's later keys upwards.
struct Target {
    key: IndexKey,
    last_index: u64,
    direction: Direction,
    /// The height that selects the next index run.
    cursor: Height,
    /// Heights that may hold `key` and have not been read.
    candidates: Vec<Height>,
}

struct BatchMatches {
    batch: ProvenLeaves,
    /// The targets that advanced. One without a key is complete.
    next_keys: Vec<(LeafOwner, Option<IndexKey>)>,
    byte_count: usize,
}

#[derive(Default)]
pub struct Search {
    executed_height: Height,
    /// The incomplete targets. Each is also in `unlocated` or `located`.
    targets: BTreeMap<LeafOwner, Target>,
    /// The targets without candidates.
    unlocated: BTreeSet<LeafOwner>,
    /// The other targets, by their last candidate.
    located: BTreeSet<(Height, LeafOwner)>,
    /// The height after the last read, if that read found a leaf.
    scan_height: Option<Height>,
    /// Whether it has skipped a height that is pruned, and one that it could search or read later.
    has_skipped_pruned: bool,
    has_skipped_unavailable: bool,
    /// See `LookupInput::UnpublishedLookup`.
    pub is_state_ahead: bool,
    /// Whether a step has completed since the queue reset it.
    pub has_advanced: bool,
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
                direction: Direction::Descending,
                cursor,
                candidates,
            });
        }
        search
    }

    pub fn target_count(&self) -> usize {
        self.targets.len()
    }

    pub fn has_feed(&self) -> bool {
        self.targets.values().any(|target| matches!(target.key, IndexKey::Feed { .. }))
    }

    pub fn executed_height(&self) -> Height {
        self.executed_height
    }

    pub fn reply_bytes(&self) -> usize {
        self.reply_bytes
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

    /// The batches up to `executed_height` must have been appended, or be gaps.
    pub fn run_steps(&mut self, history: &StoredHistory, max_step_count: usize) -> Progress {
        let mut steps = (0..max_step_count).map(|_| self.run_step(history));
        steps.find(|progress| !matches!(progress, Progress::Running)).unwrap_or(Progress::Running)
    }

    /// Searches one index run or one batch.
    fn run_step(&mut self, history: &StoredHistory) -> Progress {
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
                self.read_batch(history, height).map(|()| self.remove_candidate(height))
            }
            (None, Some(&owner), _) => self.search_index(history, owner),
            (None, None, None) => return self.finish_search(),
        };
        match result {
            Ok(()) => {
                self.has_advanced = true;
                Progress::Running
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Progress::Blocked,
            Err(error) => {
                tracing::warn!(%error, "history lookup failed");
                self.cancel_search()
            }
        }
    }

    /// Returns the prefixes of the feeds that have been found, or else `Progress::Unavailable`.
    pub fn cancel_search(&mut self) -> Progress {
        self.has_skipped_unavailable = true;
        self.finish_search()
    }

    fn skip_heights(&mut self, history: &StoredHistory, heights: Range<Height>) {
        match history.is_pruned(heights) {
            true => self.has_skipped_pruned = true,
            false => self.has_skipped_unavailable = true,
        }
    }

    fn finish_search(&mut self) -> Progress {
        if self.batches.is_empty() && self.has_skipped_unavailable {
            return Progress::Unavailable;
        }
        if self.batches.is_empty() && self.has_skipped_pruned {
            return if self.is_state_ahead { Progress::Unavailable } else { Progress::Pruned };
        }
        Progress::Finished(std::mem::take(&mut self.batches))
    }

    fn search_index(&mut self, history: &StoredHistory, owner: LeafOwner) -> io::Result<()> {
        let Target { key, cursor, direction, .. } = self.targets[&owner];
        let result = history.index.search_key(key.compute_hash(), cursor, direction)?;
        let mut target = self.remove_target(owner);
        match result {
            Some(result) => {
                target.cursor = result.next_height;
                target.candidates = result.candidates;
                // The client receives later batches live.
                target.candidates.retain(|&height| height <= self.executed_height);
            }
            None if direction == Direction::Descending => {
                target.cursor = history.index.find_indexed_height_below(cursor);
                self.skip_heights(history, target.cursor + 1..cursor + 1);
            }
            None => target.cursor = 0,
        }
        self.insert_target(target);
        Ok(())
    }

    fn read_batch(&mut self, history: &StoredHistory, height: Height) -> io::Result<()> {
        let Some(matches) = history.read_parts(height, |reader, _| self.match_targets(reader))?
        else {
            self.skip_heights(history, height..height + 1);
            return Ok(());
        };
        self.reply_bytes += matches.byte_count;
        for (owner, next_key) in matches.next_keys {
            let Target { last_index, .. } = self.remove_target(owner);
            if let Some(key) = next_key {
                let (direction, cursor, candidates) = (Direction::Ascending, height, Vec::new());
                self.insert_target(Target { key, last_index, direction, cursor, candidates });
            }
        }
        if !matches.batch.leaves.is_empty() {
            self.batches.push(matches.batch);
            self.scan_height = Some(height + 1);
        }
        Ok(())
    }

    /// Changes nothing, because any read may fail or have to be repeated.
    fn match_targets(&self, mut reader: RecordReader) -> io::Result<BatchMatches> {
        let (mut leaves, mut next_keys, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for (&owner, target) in &self.targets {
            let mut next_key = Some(target.key);
            while self.reply_bytes + byte_count < MAX_LOOKUP_REPLY_LEAF_BYTES
                && let Some(key) = next_key
                && let Some(leaf) = reader.find_leaf(key)?
            {
                byte_count += leaf.bytes.len() + leaf.proof.siblings.len() * size_of::<Digest>();
                leaves.push(leaf);
                next_key = key.get_successor(target.last_index);
            }
            if next_key != Some(target.key) {
                next_keys.push((owner, next_key));
            }
        }
        leaves.sort_unstable_by_key(|leaf| leaf.proof.leaf_index);
        let batch = ProvenLeaves { header: reader.into_certificate(), leaves };
        Ok(BatchMatches { batch, next_keys, byte_count })
    }

    fn remove_candidate(&mut self, height: Height) {
        while let Some(&(_, owner)) = self.located.first().filter(|first| first.0 == height) {
            let mut target = self.remove_target(owner);
            target.candidates.pop();
            self.insert_target(target);
        }
    }
}
