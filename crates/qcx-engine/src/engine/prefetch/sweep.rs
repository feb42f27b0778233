//! Finds the resting orders that takers will probably fill.

use crate::ShardEngine;
use crate::book::{LevelKey, RestingOrder};
use crate::collections::PrefetchQueue;
use crate::market::MarketIndex;
use qcx_protocol::event::{Order, Side};

/// The estimated fills against one side of one pair.
pub(super) struct Sweep<'a> {
    pub engine: &'a ShardEngine,
    pub market: MarketIndex,
    maker_side: Side,
    last_level: LevelKey,
    lot_count: u64,
    fill_count: usize,
}

impl<'a> Sweep<'a> {
    #[inline]
    pub fn new(
        engine: &'a ShardEngine,
        market: MarketIndex,
        order: &Order,
        fill_count: usize,
    ) -> Self {
        let maker_side = order.side.opposite();
        let unlimited_price = if order.side == Side::Buy { u64::MAX } else { 0 };
        let worst_price = order.price.map_or(unlimited_price, |price| price.0);
        let last_level = LevelKey::new(market, maker_side, worst_price);
        Self { engine, market, maker_side, last_level, lot_count: order.quantity.0, fill_count }
    }

    /// Returns `None` unless the sweep crosses the book.
    #[inline]
    pub fn get_best_level(&self) -> Option<LevelKey> {
        let price = self.engine.books.levels.get_best_price(self.market, self.maker_side)?;
        Some(LevelKey::new(self.market, self.maker_side, price))
            .filter(|&key| key <= self.last_level)
    }

    /// `other` belongs to the same engine.
    pub fn try_merge(&mut self, other: &Self) -> bool {
        let is_same_side = (self.market, self.maker_side) == (other.market, other.maker_side);
        if is_same_side {
            self.last_level = self.last_level.max(other.last_level);
            self.lot_count = self.lot_count.saturating_add(other.lot_count);
            self.fill_count += other.fill_count;
        }
        is_same_side
    }

    fn list_levels(&self) -> impl Iterator<Item = LevelKey> {
        let keys = self.engine.books.levels.iter_keys(self.market, self.maker_side);
        keys.take(self.fill_count).take_while(|&key| key <= self.last_level)
    }

    /// Loads the levels of `sweeps` and the first order of each.
    pub fn prefetch_queues(sweeps: &[Self], queue: &mut PrefetchQueue) {
        let mut probes = Vec::with_capacity(sweeps.iter().map(|sweep| sweep.fill_count).sum());
        for sweep in sweeps {
            let books = &sweep.engine.books;
            sweep
                .list_levels()
                .for_each(|key| probes.push((books, books.levels.start_probe(key, queue))));
        }
        queue.flush();
        let levels = Vec::from_iter(probes.into_iter().filter_map(|(books, probe)| {
            Some((books, books.levels.prefetch_candidate(probe, queue)?))
        }));
        queue.flush();
        levels
            .into_iter()
            .for_each(|(books, level)| _ = books.slots.prefetch_leaf(level.first, queue));
        queue.flush();
    }

    /// Reads no order after the last one, which would be a cache miss.
    pub fn visit_makers(&self, mut visit_maker: impl FnMut(&'a RestingOrder)) {
        let (books, mut lot_count, mut fill_count) =
            (&self.engine.books, self.lot_count, self.fill_count);
        for key in self.list_levels() {
            for maker in books.iter_queue(books.levels.get_level(key).first) {
                visit_maker(maker);
                (lot_count, fill_count) =
                    (lot_count.saturating_sub(maker.quantity), fill_count - 1);
                if lot_count == 0 || fill_count == 0 {
                    return;
                }
            }
        }
    }
}
