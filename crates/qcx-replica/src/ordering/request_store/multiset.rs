//! Counts values in order, so that the pool finds its smallest one without a scan.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

#[derive(Debug, Default)]
pub(super) struct Multiset(BTreeMap<u64, usize>);

impl Multiset {
    pub fn insert_value(&mut self, value: u64) {
        *self.0.entry(value).or_default() += 1;
    }

    pub fn remove_value(&mut self, value: u64) {
        let Entry::Occupied(mut count) = self.0.entry(value) else {
            unreachable!("{value} was not inserted")
        };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }

    pub fn find_min(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    pub fn has_value_in(&self, range: Range<u64>) -> bool {
        !range.is_empty() && self.0.range(range).next().is_some()
    }
}
