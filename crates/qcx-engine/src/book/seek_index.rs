//! A random sample of the resting orders in priority order, like the upper level of a skip list.
//! It lets a read or a prefetch start in the middle of a long price level. The sample differs between processes,
//! so that no client can avoid it, and it affects only the time that a read takes.

use super::{LevelKey, OrderSlot, RestingOrder};
use foldhash::quality::RandomState;
use qcx_protocol::Sequence;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Included};

const ORDERS_PER_SAMPLE: u64 = 256;

#[derive(Default)]
pub(super) struct SeekIndex {
    samples: BTreeMap<(LevelKey, Sequence), OrderSlot>,
    hasher: RandomState,
}

impl SeekIndex {
    #[inline]
    pub fn is_sampled(&self, order: &RestingOrder) -> bool {
        self.hasher.hash_one(order.sequence).is_multiple_of(ORDERS_PER_SAMPLE)
    }

    #[inline]
    pub fn insert_order(&mut self, order: &RestingOrder, slot: OrderSlot) {
        if self.is_sampled(order) {
            self.samples.insert((order.level_key(), order.sequence), slot);
        }
    }

    #[inline]
    pub fn remove_order(&mut self, order: &RestingOrder) {
        if self.is_sampled(order) {
            self.samples.remove(&(order.level_key(), order.sequence));
        }
    }

    /// Returns the last sampled order of the level with a sequence number of at most `sequence`.
    pub fn find_predecessor(&self, key: LevelKey, sequence: Sequence) -> Option<OrderSlot> {
        self.samples.range((key, 0)..=(key, sequence)).next_back().map(|(_, &slot)| slot)
    }

    /// Lists the sampled orders of the level with a sequence number above `sequence`.
    pub fn list_successors(
        &self,
        key: LevelKey,
        sequence: Sequence,
    ) -> impl Iterator<Item = (Sequence, OrderSlot)> {
        let bounds = (Excluded((key, sequence)), Included((key, Sequence::MAX)));
        self.samples.range(bounds).map(|(&(_, sequence), &slot)| (sequence, slot))
    }
}

#[cfg(test)]
mod tests {
    use super::super::*;

    #[test]
    fn seek_in_a_long_level_starts_near_the_cursor() {
        let mut books = Books::new(Default::default(), NO_SLOT, 1, 1);
        for sequence in 0..100_000 {
            books.insert_order(RestingOrder::new_test_ask(sequence, 7));
        }
        (60_000..70_000).for_each(|slot| books.reduce_order(slot, 1));
        let restored = Books::new(books.slots.clone(), books.first_vacant(), 1, 1);
        for books in [books, restored] {
            for (cursor, expected) in
                [(50_000, Some(50_001)), (65_000, Some(70_000)), (u64::MAX, None)]
            {
                let list_sequences = || {
                    books.list_orders(0, Side::Sell, Some((7, cursor))).map(|order| order.sequence)
                };
                assert_eq!(list_sequences().find(|&sequence| sequence > cursor), expected);
                // A gap of 10,000 orders between samples has a probability of 1e-17.
                assert!(
                    list_sequences().take_while(|&sequence| sequence <= cursor).count() < 10_000
                );
            }
        }
    }
}
