//! The resting orders of one shard.

use foldhash::HashMap;
use qcx_protocol::event::Side;
use qcx_protocol::fees::FeeRates;
use qcx_protocol::market_data::DepthLevel;
use qcx_protocol::query::OpenOrder;
use qcx_protocol::stop::StopOrder;
use qcx_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

pub type OrderId = (AccountId, OrderNumber);

/// Sorts the best price first, and the oldest order first within a price.
type Priority = (u64, Sequence);

fn compute_priority(side: Side, price: Price, sequence: Sequence) -> Priority {
    match side {
        Side::Buy => (u64::MAX - price.0, sequence),
        Side::Sell => (price.0, sequence),
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RestingOrder {
    pub order: OpenOrder,
    /// Those that applied when the order was placed.
    pub rates: FeeRates,
    pub expires_at: Option<Timestamp>,
    pub trigger: Option<Trigger>,
}

/// What a stop order or a bracket has until it is triggered.
#[derive(Clone, Copy, Debug)]
pub struct Trigger {
    pub terms: StopOrder,
    pub reserved_price: Price,
    pub reserved_fee_ppm: u32,
}

impl RestingOrder {
    /// A rising price reaches buy stops in the order in which it reaches asks.
    fn get_trigger_key(&self) -> Option<(PairId, Side, Priority)> {
        let OpenOrder { pair, side, sequence, .. } = self.order;
        let stop_price = self.trigger?.terms.stop_price;
        Some((pair, side, compute_priority(side.opposite(), stop_price, sequence)))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Book {
    orders: BTreeMap<OrderId, RestingOrder>,
    queues: BTreeMap<(PairId, Side), BTreeMap<Priority, OrderId>>,
    stops: BTreeMap<(PairId, Side, Priority), OrderId>,
    ids_by_pair: BTreeSet<(PairId, OrderId)>,
    ids_by_expiry: BTreeMap<(Timestamp, Sequence), OrderId>,
    order_counts: HashMap<AccountId, u64>,
    pub peak_order_count: usize,
}

impl Book {
    pub fn get_order(&self, id: OrderId) -> Option<OpenOrder> {
        self.orders.get(&id).map(|resting| resting.order)
    }

    pub fn get_resting_order(&self, id: OrderId) -> Option<RestingOrder> {
        self.orders.get(&id).copied()
    }

    pub fn count_orders(&self) -> usize {
        self.orders.len()
    }

    pub fn count_account_orders(&self, account: AccountId) -> u64 {
        self.order_counts.get(&account).copied().unwrap_or(0)
    }

    pub fn find_next_expiry(&self) -> Option<(Timestamp, OrderId)> {
        self.ids_by_expiry.first_key_value().map(|((expires_at, _), id)| (*expires_at, *id))
    }

    pub fn insert_order(&mut self, account: AccountId, resting: RestingOrder) {
        let OpenOrder { number, pair, side, price, sequence, .. } = resting.order;
        let id = (account, number);
        self.orders.insert(id, resting);
        self.peak_order_count = self.peak_order_count.max(self.orders.len());
        if resting.trigger.is_none_or(|trigger| trigger.terms.take_profit_price.is_some()) {
            let queue = self.queues.entry((pair, side)).or_default();
            queue.insert(compute_priority(side, price, sequence), id);
        }
        self.stops.extend(resting.get_trigger_key().map(|key| (key, id)));
        self.ids_by_pair.insert((pair, id));
        self.ids_by_expiry.extend(resting.expires_at.map(|time| ((time, sequence), id)));
        *self.order_counts.entry(account).or_default() += 1;
    }

    /// Subtracts `quantity` from the open order `id`, removes it at 0, and returns its new value.
    pub fn reduce_order(&mut self, id: OrderId, quantity: Quantity) -> RestingOrder {
        let resting = self.orders.get_mut(&id).expect("the order is open");
        resting.order.open_quantity.0 -= quantity.0;
        let resting = *resting;
        let OpenOrder { pair, side, price, sequence, open_quantity, .. } = resting.order;
        if open_quantity.0 == 0 {
            self.orders.remove(&id);
            let queue = self.queues.entry((pair, side)).or_default();
            queue.remove(&compute_priority(side, price, sequence));
            if let Some(key) = resting.get_trigger_key() {
                self.stops.remove(&key);
            }
            self.ids_by_pair.remove(&(pair, id));
            if let Some(time) = resting.expires_at {
                self.ids_by_expiry.remove(&(time, sequence));
            }
            *self.order_counts.entry(id.0).or_default() -= 1;
        }
        resting
    }

    /// Iterates over one side of `pair` in price-time priority, behind the position `after`.
    pub fn iter_side(
        &self,
        pair: PairId,
        side: Side,
        after: Option<(Price, Sequence)>,
    ) -> impl Iterator<Item = (AccountId, OpenOrder)> {
        let start = after.map_or(Unbounded, |(price, sequence)| {
            Excluded(compute_priority(side, price, sequence))
        });
        (self.queues.get(&(pair, side)).into_iter())
            .flat_map(move |queue| queue.range((start, Unbounded)))
            .map(|(_, id)| (id.0, self.orders[id].order))
    }

    /// Iterates over the stop orders and brackets of one side of `pair` in trigger order.
    pub fn iter_stops(
        &self,
        pair: PairId,
        side: Side,
    ) -> impl Iterator<Item = (OrderId, RestingOrder)> {
        let keys = (pair, side, (0, 0))..=(pair, side, (u64::MAX, Sequence::MAX));
        self.stops.range(keys).map(|(_, id)| (*id, self.orders[id]))
    }

    /// Iterates over the orders of `account` with a number of at least `first`, in number order.
    pub fn iter_account(
        &self,
        account: AccountId,
        first: OrderNumber,
    ) -> impl Iterator<Item = OpenOrder> {
        let range = (account, first)..=(account, OrderNumber(u64::MAX));
        self.orders.range(range).map(|(_, resting)| resting.order)
    }

    pub fn list_orders_in_pair(&self, account: AccountId, pair: PairId) -> Vec<OpenOrder> {
        let range = (pair, (account, OrderNumber(0)))..=(pair, (account, OrderNumber(u64::MAX)));
        self.ids_by_pair.range(range).map(|(_, id)| self.orders[id].order).collect()
    }

    pub fn list_levels(&self, pair: PairId, side: Side, max_levels: usize) -> Vec<DepthLevel> {
        let mut levels: Vec<DepthLevel> = Vec::new();
        for (_, order) in self.iter_side(pair, side, None) {
            let lot_count = u128::from(order.open_quantity.0);
            if let Some(level) = levels.last_mut().filter(|level| level.price == order.price) {
                level.lot_count += lot_count;
            } else if levels.len() < max_levels {
                levels.push(DepthLevel { price: order.price, lot_count });
            } else {
                break;
            }
        }
        levels
    }
}
