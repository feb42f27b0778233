//! The price levels of all pairs of a shard: a hash index by price, and a bitmap for price order.

use super::{NO_SLOT, OrderSlot};
use crate::collections::{PagedVec, SlotIndex, prefetch};
use crate::market::MarketIndex;
use qcx_protocol::event::Side;
use std::collections::BTreeMap;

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
struct PrioritySet {
    /// Bit `priority % 64` of the word at `priority / 64`. No word is 0.
    words: BTreeMap<u64, u64>,
    best: Option<u64>,
    /// The sum over the levels.
    lot_count: u128,
}

impl PrioritySet {
    fn insert(&mut self, priority: u64) {
        *self.words.entry(priority / 64).or_default() |= 1 << (priority % 64);
        self.best = Some(self.best.map_or(priority, |best| best.min(priority)));
    }

    fn remove(&mut self, priority: u64) {
        let word = self.words.get_mut(&(priority / 64)).expect("the priority is in the set");
        *word &= !(1 << (priority % 64));
        if *word == 0 {
            self.words.remove(&(priority / 64));
        }
        if self.best == Some(priority) {
            let best = self.iter_from(priority).next();
            self.best = best;
        }
    }

    fn iter_from(&self, first: u64) -> impl Iterator<Item = u64> {
        let priorities = self.words.range(first / 64..).flat_map(|(&index, &word)| {
            let clear_lowest_bit = |&word: &u64| Some(word & (word - 1)).filter(|&word| word != 0);
            std::iter::successors(Some(word), clear_lowest_bit)
                .map(move |word| 64 * index + u64::from(word.trailing_zeros()))
        });
        priorities.skip_while(move |&priority| priority < first)
    }
}

#[derive(Default)]
pub(crate) struct Levels {
    pub slots: PagedVec<Level, 85>,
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

    pub fn prefetch_best_price(&self, market: MarketIndex, side: Side) {
        prefetch(&self.get_side(market, side).best);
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
