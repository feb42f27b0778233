//! The price levels of all pairs of a shard: a hash index by price, and a bitmap for price order.

use super::{NO_SLOT, OrderSlot};
use crate::collections::{
    ChunkedVec, Descent, PrefetchQueue, Probe, SlotIndex, SortedMap, SortedMaps,
};
use crate::market::MarketIndex;
use qcx_protocol::event::Side;

/// A removal refills `vacant_slots`, so a batch rarely takes more old entries than this.
const PREFETCHED_VACANT_SLOT_COUNT: usize = 3;

const PRIORITIES_PER_WORD: u64 = u32::BITS as u64;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LevelKey {
    pub(super) priority: u64,
    pub(super) side_index: u32,
}

impl LevelKey {
    /// One integer takes one multiplication to hash.
    #[inline]
    fn to_integer(self) -> u128 {
        u128::from(self.side_index) << 64 | u128::from(self.priority)
    }

    pub fn new(market: MarketIndex, side: Side, price: u64) -> Self {
        Self { priority: to_priority(side, price), side_index: to_side_index(market, side) }
    }
}

/// Maps a price to a value that sorts the best price of `side` first. It is its own inverse.
fn to_priority(side: Side, price: u64) -> u64 {
    match side {
        Side::Buy => !price,
        Side::Sell => price,
    }
}

fn to_side_index(market: MarketIndex, side: Side) -> u32 {
    2 * u32::from(market) + side as u32
}

/// The orders at one price, in time priority.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(crate) struct Level {
    key: LevelKey,
    pub first: OrderSlot,
    pub last: OrderSlot,
    pub lot_count: u128,
}

/// The priorities of the levels of one side of one pair.
#[derive(Default)]
#[repr(align(64))]
struct PrioritySet {
    /// A bitmap, by `split_priority`. No word is 0.
    words: SortedMap,
    best: Option<u64>,
    /// The sum over the levels.
    lot_count: u128,
}

/// Returns the index of the priority's word, and the mask of its bit.
fn split_priority(priority: u64) -> (u64, u32) {
    (priority / PRIORITIES_PER_WORD, 1 << (priority % PRIORITIES_PER_WORD))
}

fn get_lowest_priority(index: u64, word: u32) -> u64 {
    PRIORITIES_PER_WORD * index + u64::from(word.trailing_zeros())
}

impl PrioritySet {
    fn insert(&mut self, maps: &mut SortedMaps, priority: u64) {
        let (index, mask) = split_priority(priority);
        match maps.get_mut(self.words, index) {
            Some(word) => *word |= mask,
            None => maps.insert(&mut self.words, index, mask),
        }
        self.best = Some(self.best.map_or(priority, |best| best.min(priority)));
    }

    fn remove(&mut self, maps: &mut SortedMaps, priority: u64) {
        let (index, mask) = split_priority(priority);
        let word = maps.get_mut(self.words, index).expect("the priority is in the set");
        *word &= !mask;
        if *word == 0 {
            maps.remove(&mut self.words, index);
        }
        if self.best == Some(priority) {
            let first = maps.get_first(self.words);
            self.best = first.map(|(index, word)| get_lowest_priority(index, word));
        }
    }

    fn iter_from(&self, maps: &SortedMaps, first: u64) -> impl Iterator<Item = u64> {
        let words = maps.iter_from(self.words, split_priority(first).0);
        let priorities = words.flat_map(|(index, word)| {
            let clear_lowest_bit = |&word: &u32| Some(word & (word - 1)).filter(|&word| word != 0);
            std::iter::successors(Some(word), clear_lowest_bit)
                .map(move |word| get_lowest_priority(index, word))
        });
        priorities.skip_while(move |&priority| priority < first)
    }
}

#[derive(Default)]
pub(crate) struct Levels {
    slots: ChunkedVec<Level, 256>,
    index: SlotIndex<u128>,
    vacant_slots: Vec<u32>,
    /// By `LevelKey::side_index`.
    sides: Vec<PrioritySet>,
    /// The nodes of `PrioritySet::words`.
    maps: SortedMaps,
}

impl Levels {
    pub fn add_market(&mut self) {
        self.sides.resize_with(self.sides.len() + 2, PrioritySet::default);
    }

    fn get_side(&self, market: MarketIndex, side: Side) -> &PrioritySet {
        &self.sides[to_side_index(market, side) as usize]
    }

    pub fn prefetch_tables(&self, event_count: usize, queue: &mut PrefetchQueue) {
        self.slots.prefetch_table(event_count, queue);
        self.index.prefetch_table(queue);
        self.maps.prefetch_table(event_count, queue);
        queue.push_value(self.get_next_vacant_slots());
    }

    pub fn prefetch_vacant_slots(&self, queue: &mut PrefetchQueue) {
        self.get_next_vacant_slots().iter().for_each(|&slot| _ = self.slots.prefetch(slot, queue));
    }

    fn get_next_vacant_slots(&self) -> &[u32] {
        &self.vacant_slots[self.vacant_slots.len().saturating_sub(PREFETCHED_VACANT_SLOT_COUNT)..]
    }

    #[inline]
    pub fn prefetch_sides(&self, market: MarketIndex, queue: &mut PrefetchQueue) {
        queue.push_value(self.get_side(market, Side::Buy));
        queue.push_value(self.get_side(market, Side::Sell));
    }

    /// Starts the search that creating or removing the level makes.
    #[inline]
    pub fn start_descent(&self, key: LevelKey, queue: &mut PrefetchQueue) -> Option<Descent<'_>> {
        let words = self.sides[key.side_index as usize].words;
        self.maps.start_descent(words, key.priority / PRIORITIES_PER_WORD, queue)
    }

    #[inline]
    pub fn start_probe(&self, key: LevelKey, queue: &mut PrefetchQueue) -> Probe<'_> {
        self.index.start_probe(key.to_integer(), queue)
    }

    /// Returns the level that `probe` probably finds, without reading it.
    #[inline]
    pub fn prefetch_candidate(&self, probe: Probe, queue: &mut PrefetchQueue) -> Option<&Level> {
        probe.find_candidate().map(|slot| self.slots.prefetch(slot, queue))
    }

    pub fn get_best_price(&self, market: MarketIndex, side: Side) -> Option<u64> {
        self.get_side(market, side).best.map(|priority| to_priority(side, priority))
    }

    pub fn count_side_lots(&self, market: MarketIndex, side: Side) -> u128 {
        self.get_side(market, side).lot_count
    }

    #[inline]
    fn find_slot(&self, key: LevelKey) -> Option<u32> {
        self.index.find(key.to_integer(), |slot| self.slots[slot].key == key)
    }

    /// The level must exist.
    #[inline]
    pub fn get_slot(&self, key: LevelKey) -> u32 {
        self.find_slot(key).expect("the price of a resting order has a level")
    }

    /// The level must exist.
    #[inline]
    pub fn get_level(&self, key: LevelKey) -> &Level {
        &self.slots[self.get_slot(key)]
    }

    /// Creates the level if it does not exist.
    pub fn add_lots(&mut self, key: LevelKey, lot_count: u128) -> &mut Level {
        let slot = self.find_slot(key).unwrap_or_else(|| {
            let slot = self.vacant_slots.pop().unwrap_or_else(|| self.slots.push(Level::default()));
            self.slots[slot] = Level { key, first: NO_SLOT, last: NO_SLOT, lot_count: 0 };
            self.index.insert(key.to_integer(), slot);
            self.sides[key.side_index as usize].insert(&mut self.maps, key.priority);
            slot
        });
        self.sides[key.side_index as usize].lot_count += lot_count;
        let level = &mut self.slots[slot];
        level.lot_count += lot_count;
        level
    }

    #[inline]
    pub fn remove_lots(&mut self, slot: u32, lot_count: u128) -> &mut Level {
        let level = &mut self.slots[slot];
        level.lot_count -= lot_count;
        self.sides[level.key.side_index as usize].lot_count -= lot_count;
        level
    }

    pub fn remove(&mut self, slot: u32) {
        let key = self.slots[slot].key;
        self.index.remove(key.to_integer(), slot);
        self.sides[key.side_index as usize].remove(&mut self.maps, key.priority);
        self.vacant_slots.push(slot);
    }

    /// Lists the keys of the levels, best first, without reading the levels.
    pub fn iter_keys(&self, market: MarketIndex, side: Side) -> impl Iterator<Item = LevelKey> {
        self.iter_keys_from(LevelKey { priority: 0, side_index: to_side_index(market, side) })
    }

    /// Like `iter_keys`, from `first` on.
    pub fn iter_keys_from(&self, first: LevelKey) -> impl Iterator<Item = LevelKey> {
        (self.sides[first.side_index as usize].iter_from(&self.maps, first.priority))
            .map(move |priority| LevelKey { priority, ..first })
    }

    /// Lists the levels with their prices, best first, from `first_price` if given.
    pub fn iter_side(
        &self,
        market: MarketIndex,
        side: Side,
        first_price: Option<u64>,
    ) -> impl Iterator<Item = (u64, &Level)> {
        let first = first_price.map_or(0, |price| to_priority(side, price));
        self.get_side(market, side).iter_from(&self.maps, first).map(move |priority| {
            let price = to_priority(side, priority);
            (price, self.get_level(LevelKey::new(market, side, price)))
        })
    }
}
