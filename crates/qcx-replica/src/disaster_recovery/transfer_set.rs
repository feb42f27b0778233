//! A set of transfers, each identified by its source shard, destination shard and index.

use qcx_engine::ShardSnapshot;
use qcx_protocol::ShardId;
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferRange {
    pub source: ShardId,
    pub destination: ShardId,
    pub indexes: RangeInclusive<u64>,
}

impl TransferRange {
    /// Returns the transfers and refunds that `snapshot` has credited.
    pub(super) fn iter_credits(snapshot: &ShardSnapshot) -> impl Iterator<Item = Self> {
        let (destination, credits) = (snapshot.shard(), snapshot.iter_credited_indexes());
        credits.map(move |(source, indexes)| Self { source, destination, indexes })
    }
}

/// No entry is empty.
#[derive(Clone, Default)]
pub struct TransferSet(BTreeMap<(ShardId, ShardId), RangeInclusiveSet<u64>>);

impl TransferSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = TransferRange> {
        self.0.iter().flat_map(|(&(source, destination), set)| {
            set.iter().cloned().map(move |indexes| TransferRange { source, destination, indexes })
        })
    }

    pub fn insert_range(&mut self, TransferRange { source, destination, indexes }: TransferRange) {
        if !indexes.is_empty() {
            self.0.entry((source, destination)).or_default().insert(indexes);
        }
    }

    /// Adds the transfers and refunds that `snapshot` has sent.
    pub(super) fn insert_debits(&mut self, snapshot: &ShardSnapshot) {
        for (destination, indexes) in snapshot.iter_sent_indexes() {
            self.insert_range(TransferRange { source: snapshot.shard(), destination, indexes });
        }
    }

    pub fn remove_range(&mut self, TransferRange { source, destination, indexes }: TransferRange) {
        if let Some(set) = self.0.get_mut(&(source, destination)).filter(|_| !indexes.is_empty()) {
            set.remove(indexes);
            if set.is_empty() {
                self.0.remove(&(source, destination));
            }
        }
    }

    /// Removes the transfers that at least two of `sets` contain.
    pub fn remove_common(&mut self, sets: &[Self]) {
        for (index, set) in sets.iter().enumerate() {
            for (&(source, destination), first) in &set.0 {
                let others =
                    sets[..index].iter().filter_map(|other| other.0.get(&(source, destination)));
                for indexes in others.flat_map(|second| first.intersection(second)) {
                    self.remove_range(TransferRange { source, destination, indexes });
                }
            }
        }
    }
}
