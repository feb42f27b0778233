//! The orders that are open if a shard executes its rows in file order.

use qcx_protocol::OrderNumber;
use qcx_protocol::event::Side;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub struct OpenOrder {
    pub trader_index: usize,
    /// An order belongs to one pool, from which its trader picks orders to change.
    pub pool_index: usize,
    pub pair_index: usize,
    pub number: OrderNumber,
    pub side: Side,
    pub price: u64,
    pub quantity: u64,
    /// The index of the row that placed the order, which is its time priority.
    pub row_index: usize,
}

impl OpenOrder {
    fn get_priority(&self) -> (u64, usize) {
        (if self.side == Side::Buy { !self.price } else { self.price }, self.row_index)
    }
}

/// Valid until the order is removed.
#[derive(Clone, Copy)]
pub struct OrderHandle(usize);

pub struct Book {
    /// By handle: the order and its index within its pool.
    orders: Vec<(OpenOrder, usize)>,
    free_handles: Vec<OrderHandle>,
    pools: Vec<Vec<OrderHandle>>,
    /// By pair index and side.
    queues: Vec<[BTreeMap<(u64, usize), OrderHandle>; 2]>,
}

impl Book {
    pub fn new(pair_count: usize, pool_count: usize) -> Self {
        Self {
            orders: Vec::new(),
            free_handles: Vec::new(),
            pools: vec![Vec::new(); pool_count],
            queues: vec![Default::default(); pair_count],
        }
    }

    pub fn get_pool(&self, pool_index: usize) -> &[OrderHandle] {
        &self.pools[pool_index]
    }

    /// Iterates in priority order.
    pub fn iter_side(
        &self,
        pair_index: usize,
        side: Side,
    ) -> impl ExactSizeIterator<Item = &OpenOrder> {
        self.queues[pair_index][side as usize].values().map(|handle| &self.orders[handle.0].0)
    }

    pub fn insert_order(&mut self, order: OpenOrder) {
        let pool = &mut self.pools[order.pool_index];
        let handle = self.free_handles.pop().unwrap_or(OrderHandle(self.orders.len()));
        match self.orders.get_mut(handle.0) {
            Some(entry) => *entry = (order, pool.len()),
            None => self.orders.push((order, pool.len())),
        }
        pool.push(handle);
        self.queues[order.pair_index][order.side as usize].insert(order.get_priority(), handle);
    }

    /// Removes the order if `quantity` is all that is open, or more. Returns its previous value.
    pub fn reduce_order(&mut self, handle: OrderHandle, quantity: u64) -> OpenOrder {
        let (order, index_in_pool) = self.orders[handle.0];
        if quantity < order.quantity {
            self.orders[handle.0].0.quantity -= quantity;
            return order;
        }
        let pool = &mut self.pools[order.pool_index];
        pool.swap_remove(index_in_pool);
        if let Some(moved) = pool.get(index_in_pool) {
            self.orders[moved.0].1 = index_in_pool;
        }
        self.queues[order.pair_index][order.side as usize].remove(&order.get_priority());
        self.free_handles.push(handle);
        order
    }

    pub fn cancel_orders(&mut self, pool_index: usize, pair_index: usize) {
        for handle in self.pools[pool_index].clone() {
            if self.orders[handle.0].0.pair_index == pair_index {
                self.reduce_order(handle, u64::MAX);
            }
        }
    }

    /// Executes a taker's `quantity` against the best orders of `side`. Its own orders are cancelled.
    pub fn fill_orders(
        &mut self,
        taker_index: usize,
        pair_index: usize,
        side: Side,
        mut quantity: u64,
    ) {
        while quantity > 0
            && let Some((_, &handle)) = self.queues[pair_index][side as usize].first_key_value()
        {
            if self.orders[handle.0].0.trader_index == taker_index {
                self.reduce_order(handle, u64::MAX);
            } else {
                quantity = quantity.saturating_sub(self.reduce_order(handle, quantity).quantity);
            }
        }
    }
}
