//! One pair's book by order and by price level, in decimals.

use super::status::{StatusTracker, TradingStatus};
use super::trades::{Trade, iter_trades};
use crate::values::Time;
use qcx_client::{ClientError, LocalBook, MarketDirectory, Pair};
use qcx_protocol::event::Side;
use qcx_protocol::market_data::{BookChangeKind, BookOrders, MarketUpdate};
use qcx_protocol::{Price, Sequence, WideAmount};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

const SIDES: [Side; 2] = [Side::Buy, Side::Sell];

/// A price and the total quantity at it.
pub type Level = [WideAmount; 2];

#[derive(Serialize)]
pub struct OrderChange {
    kind: BookChangeKind,
    order: Sequence,
    side: Side,
    price: WideAmount,
    quantity: WideAmount,
}

/// The effect of one market update on one pair. Arrays are indexed by `Side`.
pub struct BookUpdate {
    pub sequence: u64,
    pub time: Time,
    pub header_time: Time,
    pub changes: Vec<OrderChange>,
    /// The new totals of the levels that changed.
    pub levels: [Vec<Level>; 2],
    /// `None` if they have not changed.
    pub best_levels: Option<[Option<Level>; 2]>,
    pub trades: Vec<Trade>,
    pub statuses: Vec<TradingStatus>,
}

pub struct Book {
    pair: Pair,
    orders: LocalBook,
    /// Lots by price, indexed by `Side`.
    levels: [BTreeMap<Price, u128>; 2],
    /// The index that the book has reached in its shard's feed, which all gateways count alike.
    pub sequence: u64,
    /// The `sequence` at which the book was read or last changed.
    pub changed_sequence: u64,
    /// `None` until the book changes.
    pub changed_at: Option<Time>,
    pub status: StatusTracker,
}

impl Book {
    pub fn new(pair: Pair, orders: LocalBook, status: StatusTracker) -> Self {
        let levels = SIDES.map(|side| {
            orders.iter_levels(side).map(|level| (level.price, level.lot_count)).collect()
        });
        let sequence = orders.feed_index();
        Self {
            pair,
            orders,
            levels,
            sequence,
            changed_sequence: sequence,
            changed_at: None,
            status,
        }
    }

    fn to_level(&self, price: Price, lot_count: impl Into<u128>) -> Level {
        [
            WideAmount::from_steps(self.pair.tick_size, price.0),
            WideAmount::from_steps(self.pair.lot_size, lot_count),
        ]
    }

    /// Returns bids and asks, best first.
    pub fn list_levels(&self, max_count: usize) -> [Vec<Level>; 2] {
        let to_level = |(&price, &lot_count): (&Price, &u128)| self.to_level(price, lot_count);
        let [bids, asks] = &self.levels;
        [
            bids.iter().rev().take(max_count).map(to_level).collect(),
            asks.iter().take(max_count).map(to_level).collect(),
        ]
    }

    pub fn get_best_levels(&self) -> [Option<Level>; 2] {
        let [bids, asks] = &self.levels;
        [bids.last_key_value(), asks.first_key_value()]
            .map(|level| level.map(|(&price, &lot_count)| self.to_level(price, lot_count)))
    }

    /// Returns the price, quantity and public number of all bids and asks, in priority order.
    pub fn list_orders(&self) -> [Vec<(WideAmount, WideAmount, Sequence)>; 2] {
        SIDES.map(|side| {
            let orders = self.orders.iter_orders(side).map(|order| {
                let [price, quantity] = self.to_level(order.price, order.quantity.0);
                (price, quantity, order.order_sequence)
            });
            orders.collect()
        })
    }

    /// Returns `None` if `update` concerns only other pairs of the shard. `directory` has all its pairs.
    pub fn apply_update(
        &mut self,
        update: &MarketUpdate,
        time: Time,
        header_time: Time,
        directory: &MarketDirectory,
    ) -> Result<Option<BookUpdate>, ClientError> {
        let (changes, levels, best_levels, trades) = Default::default();
        let (sequence, previous_best_levels) = (update.feed_index, self.get_best_levels());
        let statuses = self.status.apply_update(update, &self.pair.name, directory);
        let mut result = BookUpdate {
            sequence,
            time,
            header_time,
            changes,
            levels,
            best_levels,
            trades,
            statuses,
        };
        self.apply_listing_changes(update, &mut result)?;
        // A change of the tick size removes all orders, and continues with an empty listing.
        for change in &update.changes {
            if change.pair != self.pair.pair
                && let Some(pair) = directory.get_pair(update.shard, change.pair)
                && pair.name.eq_ignore_ascii_case(&self.pair.name)
            {
                let pages = [BookOrders { feed_index: sequence - 1, orders: Vec::new() }];
                let orders = LocalBook::from_pages(pair.pair, &pages, &pages);
                *self = Self::new(pair.clone(), orders, self.status);
                self.apply_listing_changes(update, &mut result)?;
            }
        }
        self.sequence = sequence;
        if result.changes.is_empty() {
            return Ok(Some(result).filter(|result| !result.statuses.is_empty()));
        }
        (self.changed_sequence, self.changed_at) = (sequence, Some(time));
        let best_levels =
            Some(self.get_best_levels()).filter(|&levels| levels != previous_best_levels);
        Ok(Some(BookUpdate { best_levels, ..result }))
    }

    fn apply_listing_changes(
        &mut self,
        update: &MarketUpdate,
        result: &mut BookUpdate,
    ) -> Result<(), ClientError> {
        self.orders.apply_update(update)?;
        let mut changed_prices: [BTreeSet<Price>; 2] = Default::default();
        for (change, _) in update.list_pair_changes(self.pair.pair) {
            let (kind, side, order) = (change.kind, change.side, change.order_sequence);
            let levels = &mut self.levels[side as usize];
            let lot_count = levels.entry(change.price).or_default();
            match kind {
                BookChangeKind::Added => *lot_count += u128::from(change.quantity.0),
                _ => *lot_count -= u128::from(change.quantity.0),
            }
            if *lot_count == 0 {
                levels.remove(&change.price);
            }
            changed_prices[side as usize].insert(change.price);
            let [price, quantity] = self.to_level(change.price, change.quantity.0);
            result.changes.push(OrderChange { kind, order, side, price, quantity });
        }
        for (side, prices) in changed_prices.iter().enumerate() {
            let get_total = |price| self.levels[side].get(price).copied().unwrap_or(0);
            result.levels[side]
                .extend(prices.iter().map(|price| self.to_level(*price, get_total(price))));
        }
        let trades = iter_trades(update, result.time.0, result.header_time.0)
            .filter(|trade| trade.change.pair == self.pair.pair);
        result.trades.extend(trades.map(|trade| trade.to_trade(&self.pair)));
        Ok(())
    }
}
