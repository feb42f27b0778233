//! The price levels of all pairs of a shard: a hash index by price, and a bitmap for price order.

use super::{NO_SLOT, OrderSlot};
use crate::collections::{ChunkedVec, Descent, PrefetchQueue, SlotIndex, SortedMap};
use crate::market::MarketIndex;
use qcx_protocol::event::Side;

/// A removal refills `vacant_slots`, so a batch rarely takes more old entries than this.
const PREFETCHED_VACANT_SLOT_COUNT: usize = 3;

pub(crate) type PriorityDescent<'a> = Descent<'a, u64, u64>;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LevelKey {
    pub(super) priority: u64,
    pub(super) side_index: u32,
}

impl LevelKey {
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
    /// Bit `priority % 64` of the word at `priority / 64`. No word is 0.
    words: SortedMap<u64, u64>,
    best: Option<u64>,
    /// The sum over the levels.
    lot_count: u128,
}

impl PrioritySet {
    fn insert(&mut self, priority: u64) {
        match self.words.get_mut(priority / 64) {
            Some(word) => *word |= 1 << (priority % 64),
            None => self.words.insert(priority / 64, 1 << (priority % 64)),
        }
        self.best = Some(self.best.map_or(priority, |best| best.min(priority)));
    }

    fn remove(&mut self, priority: u64) {
        let word = self.words.get_mut(priority / 64).expect("the priority is in the set");
        *word &= !(1 << (priority % 64));
        if *word == 0 {
            self.words.remove(priority / 64);
        }
        if self.best == Some(priority) {
            let best = self.iter_from(priority).next();
            self.best = best;
        }
    }

    fn iter_from(&self, first: u64) -> impl Iterator<Item = u64> {
        let priorities = self.words.iter_from(first / 64).flat_map(|(index, word)| {
            let clear_lowest_bit = |&word: &u64| Some(word & (word - 1)).filter(|&word| word != 0);
            std::iter::successors(Some(word), clear_lowest_bit)
                .map(move |word| 64 * index + u64::from(word.trailing_zeros()))
        });
        priorities.skip_while(move |&priority| priority < first)
    }
}

#[derive(Default)]
pub(crate) struct Levels {
    pub slots: ChunkedVec<Level, 2048>,
    pub index: SlotIndex<LevelKey>,
    vacant_slots: Vec<u32>,
    /// By `LevelKey::side_index`.
    sides: Vec<PrioritySet>,
}

impl Levels {
    pub fn add_market(&mut self) {
        self.sides.resize_with(self.sides.len() + 2, PrioritySet::default);
    }

    fn get_side(&self, market: MarketIndex, side: Side) -> &PrioritySet {
        &self.sides[to_side_index(market, side) as usize]
    }

    pub fn prefetch_tables(&self, queue: &mut PrefetchQueue) {
        self.slots.prefetch_table(queue);
        self.index.prefetch_table(queue);
        queue.push_value(self.get_next_vacant_slots());
    }

    pub fn prefetch_vacant_slots(&self, queue: &mut PrefetchQueue) {
        self.get_next_vacant_slots().iter().for_each(|&slot| self.slots.prefetch(slot, queue));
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
    pub fn start_descent(
        &self,
        key: LevelKey,
        queue: &mut PrefetchQueue,
    ) -> Option<PriorityDescent<'_>> {
        let words = &self.sides[key.side_index as usize].words;
        words.prefetch_root(queue);
        words.start_descent(key.priority / 64)
    }

    pub fn get_best_price(&self, market: MarketIndex, side: Side) -> Option<u64> {
        self.get_side(market, side).best.map(|priority| to_priority(side, priority))
    }

    pub fn count_side_lots(&self, market: MarketIndex, side: Side) -> u128 {
        self.get_side(market, side).lot_count
    }

    #[inline]
    fn find_slot(&self, key: LevelKey) -> Option<u32> {
        self.index.find(key, |slot| self.slots[slot].key == key)
    }

    /// The level must exist.
    #[inline]
    pub fn get_slot(&self, key: LevelKey) -> u32 {
        self.find_slot(key).expect("the price of a resting order has a level")
    }

    /// Creates the level if it does not exist.
    pub fn add_lots(&mut self, key: LevelKey, lot_count: u128) -> &mut Level {
        let slot = self.find_slot(key).unwrap_or_else(|| {
            let slot = self.vacant_slots.pop().unwrap_or_else(|| self.slots.push(Level::default()));
            self.slots[slot] = Level { key, first: NO_SLOT, last: NO_SLOT, lot_count: 0 };
            self.index.insert(key, slot);
            self.sides[key.side_index as usize].insert(key.priority);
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
        self.index.remove(key, slot);
        self.sides[key.side_index as usize].remove(key.priority);
        self.vacant_slots.push(slot);
    }

    /// Lists the keys of the levels, best first, without reading the levels.
    pub fn iter_keys(&self, market: MarketIndex, side: Side) -> impl Iterator<Item = LevelKey> {
        let side_index = to_side_index(market, side);
        self.get_side(market, side)
            .iter_from(0)
            .map(move |priority| LevelKey { priority, side_index })
    }

    /// Lists the levels with their prices, best first, from `first_price` if given.
    pub fn iter_side(
        &self,
        market: MarketIndex,
        side: Side,
        first_price: Option<u64>,
    ) -> impl Iterator<Item = (u64, &Level)> {
        let first = first_price.map_or(0, |price| to_priority(side, price));
        self.get_side(market, side).iter_from(first).map(move |priority| {
            let price = to_priority(side, priority);
            (price, &self.slots[self.get_slot(LevelKey::new(market, side, price))])
        })
    }
}
