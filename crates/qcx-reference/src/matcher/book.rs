//! The resting orders of one shard.

use qcx_protocol::event::Side;
use qcx_protocol::market_data::DepthLevel;
use qcx_protocol::query::OpenOrder;
use qcx_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

pub type OrderId = (AccountId, OrderNumber);

/// Sorts the best price first, and the oldest order first within a price.
type Priority = (u64, Sequence);

fn compute_priority(order: &OpenOrder) -> Priority {
    match order.side {
        Side::Buy => (u64::MAX - order.price.0, order.sequence),
        Side::Sell => (order.price.0, order.sequence),
    }
}

#[derive(Clone, Debug, Default)]
pub struct Book {
    orders: BTreeMap<OrderId, OpenOrder>,
    queues: BTreeMap<(PairId, Side), BTreeMap<Priority, OrderId>>,
    ids_by_pair: BTreeSet<(PairId, OrderId)>,
}

impl Book {
    pub fn get_order(&self, id: OrderId) -> Option<OpenOrder> {
        self.orders.get(&id).copied()
    }

    pub fn count_orders(&self) -> usize {
        self.orders.len()
    }

    pub fn insert_order(&mut self, account: AccountId, order: OpenOrder) {
        let id = (account, order.number);
        self.orders.insert(id, order);
        let queue = self.queues.entry((order.pair, order.side)).or_default();
        queue.insert(compute_priority(&order), id);
        self.ids_by_pair.insert((order.pair, id));
    }

    /// Subtracts `quantity` from the open order `id`, removes it at 0, and returns its new value.
    pub fn reduce_order(&mut self, id: OrderId, quantity: Quantity) -> OpenOrder {
        let order = self.orders.get_mut(&id).expect("the order is open");
        order.open_quantity.0 -= quantity.0;
        let order = *order;
        if order.open_quantity.0 == 0 {
            self.orders.remove(&id);
            let queue = self.queues.entry((order.pair, order.side)).or_default();
            queue.remove(&compute_priority(&order));
            self.ids_by_pair.remove(&(order.pair, id));
        }
        order
    }

    /// Iterates over one side of `pair` in price-time priority.
    pub fn iter_side(
        &self,
        pair: PairId,
        side: Side,
    ) -> impl Iterator<Item = (AccountId, OpenOrder)> {
        let ids = self.queues.get(&(pair, side)).into_iter().flat_map(BTreeMap::values);
        ids.map(|id| (id.0, self.orders[id]))
    }

    /// Iterates over the orders of `account` with a number of at least `first`, in number order.
    pub fn iter_account(
        &self,
        account: AccountId,
        first: OrderNumber,
    ) -> impl Iterator<Item = OpenOrder> {
        let range = (account, first)..=(account, OrderNumber(u64::MAX));
        self.orders.range(range).map(|(_, order)| *order)
    }

    pub fn list_orders_in_pair(&self, account: AccountId, pair: PairId) -> Vec<OpenOrder> {
        let range = (pair, (account, OrderNumber(0)))..=(pair, (account, OrderNumber(u64::MAX)));
        self.ids_by_pair.range(range).map(|(_, id)| self.orders[id]).collect()
    }

    pub fn list_levels(&self, pair: PairId, side: Side, max_levels: usize) -> Vec<DepthLevel> {
        let mut levels: Vec<DepthLevel> = Vec::new();
        for (_, order) in self.iter_side(pair, side) {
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
