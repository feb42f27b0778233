//! Prefetches ahead of a long walk through one side of a book in priority order.
//!
//! A queue is a linked list, so its cache misses cannot overlap. Those of different segments can,
//! and a segment starts at each level's first order and at each sample of the `SeekIndex`. The slots
//! are recorded, because their orders can leave the cache again before the walk reaches them.
//! See journal/price-shocks.md.

use super::{Books, LevelKey, NO_SLOT, OrderSlot, RestingOrder};
use crate::collections::PrefetchQueue;
use arrayvec::ArrayVec;
use qcx_protocol::Sequence;
use smallvec::SmallVec;
use std::collections::VecDeque;

/// It also bounds the number of orders that are read for each one that the walk visits.
const CURSOR_COUNT: usize = 16;

#[derive(Default)]
struct Segment {
    slots: SmallVec<[OrderSlot; 4]>,
    is_complete: bool,
}

/// It finds the right orders while the book loses only those that `prefetch_window` has covered.
#[derive(Default)]
pub(crate) struct Lookahead {
    /// The last level that has reached `unread_starts`.
    last_key: LevelKey,
    /// The sequence number of that level's last segment so far, unless it has no further one.
    last_sequence: Option<Sequence>,
    /// The first orders of the segments after `segments`.
    unread_starts: VecDeque<OrderSlot>,
    /// The next order of each incomplete segment, and that segment's index in the walk.
    cursors: ArrayVec<(OrderSlot, usize), CURSOR_COUNT>,
    segments: VecDeque<Segment>,
    /// The segments before `segments`, and the slots of the first one, that windows have covered.
    covered_segment_count: usize,
    covered_slot_count: usize,
}

impl Lookahead {
    /// Starts at `first`, which is in a level of `books`.
    pub fn new(books: &Books, first: &RestingOrder) -> Box<Self> {
        let last_key = first.level_key();
        let slot = match first.links.previous {
            NO_SLOT => books.get_first_order(last_key),
            previous => books.get_order(previous).links.next,
        };
        let (last_sequence, unread_starts) = (Some(first.sequence), [slot].into());
        Box::new(Self { last_key, last_sequence, unread_starts, ..Self::default() })
    }

    /// Prefetches the next `order_count` orders.
    pub fn prefetch_window(&mut self, books: &Books, order_count: usize) {
        let queue = &mut PrefetchQueue::default();
        let slots = std::iter::from_fn(|| self.find_next_slot(books, queue)).take(order_count);
        let slots = SmallVec::<[_; 64]>::from_iter(slots);
        slots.into_iter().for_each(|slot| _ = books.slots.prefetch(slot, queue));
        queue.flush();
    }

    fn find_next_slot(&mut self, books: &Books, queue: &mut PrefetchQueue) -> Option<OrderSlot> {
        loop {
            let segment = self.segments.front();
            if let Some(&slot) = segment.and_then(|first| first.slots.get(self.covered_slot_count))
            {
                self.covered_slot_count += 1;
                return Some(slot);
            }
            if self.segments.pop_front_if(|segment| segment.is_complete).is_some() {
                self.covered_segment_count += 1;
                self.covered_slot_count = 0;
                continue;
            }
            self.start_segments(books, queue);
            self.cursors.first()?;
            self.advance_cursors(books, queue);
        }
    }

    fn advance_cursors(&mut self, books: &Books, queue: &mut PrefetchQueue) {
        self.cursors.iter().for_each(|&(slot, _)| _ = books.slots.prefetch(slot, queue));
        queue.flush();
        self.cursors.retain(|(slot, index)| {
            let segment = &mut self.segments[*index - self.covered_segment_count];
            let is_member = |order: &&RestingOrder| {
                segment.slots.is_empty() || !books.seek_index.is_sampled(order)
            };
            let member = books.slots[*slot].as_order().filter(is_member);
            segment.slots.extend(member.map(|_| *slot));
            *slot = member.map_or(NO_SLOT, |order| order.links.next);
            segment.is_complete = *slot == NO_SLOT;
            !segment.is_complete
        });
    }

    fn start_segments(&mut self, books: &Books, queue: &mut PrefetchQueue) {
        while !self.cursors.is_full() {
            if self.unread_starts.is_empty() {
                self.find_starts(books, queue);
            }
            let Some(slot) = self.unread_starts.pop_front() else { return };
            self.cursors.push((slot, self.covered_segment_count + self.segments.len()));
            self.segments.push_back(Segment::default());
        }
    }

    /// Adds to the empty `unread_starts`, unless the side has no further segment.
    fn find_starts(&mut self, books: &Books, queue: &mut PrefetchQueue) {
        self.add_samples(books);
        if !self.unread_starts.is_empty() {
            return;
        }
        let keys = books.levels.iter_keys_from(self.last_key).filter(|&key| key > self.last_key);
        let probes = keys.take(CURSOR_COUNT).map(|key| (key, books.levels.start_probe(key, queue)));
        let probes = ArrayVec::<_, CURSOR_COUNT>::from_iter(probes);
        queue.flush();
        probes.iter().for_each(|&(_, probe)| _ = books.levels.prefetch_candidate(probe, queue));
        queue.flush();
        for (key, _) in probes {
            let level = books.levels.get_level(key);
            self.unread_starts.push_back(level.first);
            (self.last_key, self.last_sequence) = (key, (level.first != level.last).then_some(0));
            self.add_samples(books);
            if self.last_sequence.is_some() {
                return;
            }
        }
    }

    /// Adds the next samples of the level `last_key`, other than its first order.
    fn add_samples(&mut self, books: &Books) {
        let Some(last_sequence) = self.last_sequence.take() else { return };
        let samples = books.seek_index.list_successors(self.last_key, last_sequence);
        for ((sequence, slot), count) in samples.zip(1..=CURSOR_COUNT) {
            if self.unread_starts.back() != Some(&slot) {
                self.unread_starts.push_back(slot);
            }
            self.last_sequence = (count == CURSOR_COUNT).then_some(sequence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::event::Side;

    /// The samples differ between the repetitions.
    #[test]
    fn lookahead_finds_exactly_the_orders_that_a_sweep_removes() {
        for (level_count, skipped_count) in [(1, 0), (3, 700), (40, 1), (5_000, 33), (20_000, 0)] {
            let mut books = Books::new(Default::default(), NO_SLOT, 1, 1);
            for sequence in 1..=20_000 {
                let price = 1 + sequence * 7_919 % level_count;
                books.insert_order(RestingOrder::new_test_ask(sequence, price));
            }
            let first = *books.list_orders(0, Side::Sell, None).nth(skipped_count).unwrap();
            let orders = books.list_orders(0, Side::Sell, None).skip(skipped_count);
            let expected = Vec::from_iter(orders.map(|order| order.sequence));
            let (mut lookahead, queue) = (Lookahead::new(&books, &first), &mut Default::default());
            let actual = Vec::from_iter(std::iter::from_fn(|| {
                let slot = lookahead.find_next_slot(&books, queue)?;
                Some(books.take_order(slot).sequence)
            }));
            assert_eq!(actual, expected, "level_count {level_count}");
        }
    }
}
