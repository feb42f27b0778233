//! Resting orders, with their indexes by price, by account and by expiry.

mod account_index;
mod depth_index;
mod levels;
mod lookahead;
mod order;
mod restore;
mod seek_index;

pub(crate) use account_index::AccountMaps;
pub(crate) use depth_index::{BookSide, DepthIndex, FillState, IndexSettings, TakerLimits};
pub(crate) use levels::{Level, LevelKey};
pub(crate) use lookahead::Lookahead;
pub(crate) use order::{FeeRate, NO_BOT, NO_SLOT, OrderKind, OrderSlot, RestingOrder, Slot};

use crate::account::AccountIndex;
use crate::collections::{PrefetchQueue, prefetch};
use crate::market::MarketIndex;
use crate::state_root::MerkleVec;
use account_index::AccountOrders;
use levels::Levels;
use order::QueueLinks;
use qcx_protocol::event::Side;
use qcx_protocol::{OrderNumber, Sequence, Timestamp};
use seek_index::SeekIndex;
use std::collections::BTreeMap;

pub(crate) struct Books {
    pub slots: MerkleVec<Slot>,
    first_vacant: OrderSlot,
    pub levels: Levels,
    pub by_account: AccountOrders,
    by_expiry: BTreeMap<(Timestamp, Sequence), OrderSlot>,
    /// Only the orders that have a bot.
    by_bot: BTreeMap<(AccountIndex, u8, OrderNumber), OrderSlot>,
    seek_index: SeekIndex,
    depth_indexes: BTreeMap<BookSide, DepthIndex>,
}

impl Books {
    pub fn add_account(&mut self) {
        self.by_account.add_account();
    }

    pub fn first_vacant(&self) -> OrderSlot {
        self.first_vacant
    }

    #[inline]
    pub fn get_order(&self, slot: OrderSlot) -> &RestingOrder {
        self.slots[slot].as_order().expect("an indexed order slot is vacant")
    }

    pub fn insert_order(&mut self, order: RestingOrder) {
        let mut slot = self.first_vacant;
        if slot == NO_SLOT {
            slot = self.slots.push(Slot::Occupied(order));
        } else {
            let previous = std::mem::replace(self.slots.get_mut(slot), Slot::Occupied(order));
            let Slot::Vacant { next_vacant } = previous else { panic!("a free slot is occupied") };
            self.first_vacant = next_vacant;
            // After a mass cancellation, the free list is long and not in the cache.
            if next_vacant != NO_SLOT {
                prefetch(&self.slots[next_vacant]);
            }
        }
        self.index_order(slot);
    }

    /// Appends the order in `slot` to its price level and adds it to the other indexes.
    fn index_order(&mut self, slot: OrderSlot) {
        let order = self.slots.get_unhashed_mut(slot).as_order_mut();
        self.by_account.insert_order(order.account, order.market, order.number, slot);
        if order.expires_at != Timestamp::ZERO {
            self.by_expiry.insert((order.expires_at, order.sequence), slot);
        }
        if order.bot != NO_BOT {
            self.by_bot.insert((order.account, order.bot, order.number), slot);
        }
        if !order.is_in_level() {
            return;
        }
        self.seek_index.insert_order(order, slot);
        if let Some(index) = self.depth_indexes.get_mut(&(order.market, order.side)) {
            index.insert_order(order, slot);
        }
        let level = self.levels.add_lots(order.level_key(), order.quantity.into());
        let previous = std::mem::replace(&mut level.last, slot);
        order.links = QueueLinks { previous, next: NO_SLOT };
        match previous {
            NO_SLOT => level.first = slot,
            _ => self.slots.get_unhashed_mut(previous).as_order_mut().links.next = slot,
        }
    }

    /// Lowers the open quantity by `quantity`, which must not exceed it. Removes the order at 0.
    pub fn reduce_order(&mut self, slot: OrderSlot, quantity: u64) {
        let order = self.slots[slot].as_order().expect("an indexed order slot is vacant");
        if order.quantity == quantity {
            self.by_account.remove_order(order.account, order.market, order.number);
        }
        self.reduce_detached_order(slot, quantity);
    }

    /// Like `reduce_order`, without changing `by_account`.
    fn reduce_detached_order(&mut self, slot: OrderSlot, quantity: u64) {
        let contents = self.slots.get_mut(slot);
        let order = contents.as_order_mut();
        order.quantity = order.quantity.checked_sub(quantity).expect("quantity exceeds the order");
        if !order.is_in_level() {
            return self.remove_empty_stop(slot);
        }
        let level_slot = self.levels.get_slot(order.level_key());
        let level = self.levels.remove_lots(level_slot, quantity.into());
        if let Some(index) = self.depth_indexes.get_mut(&(order.market, order.side)) {
            index.update_order(order, slot);
        }
        if order.quantity > 0 {
            return;
        }

        if order.expires_at != Timestamp::ZERO {
            self.by_expiry.remove(&(order.expires_at, order.sequence));
        }
        if order.bot != NO_BOT {
            self.by_bot.remove(&(order.account, order.bot, order.number));
        }
        self.seek_index.remove_order(order);
        let QueueLinks { previous, next } = order.links;
        *contents = Slot::Vacant { next_vacant: std::mem::replace(&mut self.first_vacant, slot) };
        match previous {
            NO_SLOT => level.first = next,
            _ => self.slots.get_unhashed_mut(previous).as_order_mut().links.next = next,
        }
        match next {
            NO_SLOT => level.last = previous,
            _ => self.slots.get_unhashed_mut(next).as_order_mut().links.previous = previous,
        }
        if level.first == NO_SLOT {
            self.levels.remove(level_slot);
        }
    }

    #[cold]
    fn remove_empty_stop(&mut self, slot: OrderSlot) {
        let order = *self.get_order(slot);
        if order.quantity == 0 {
            self.by_expiry.remove(&(order.expires_at, order.sequence));
            self.by_bot.remove(&(order.account, order.bot, order.number));
            let next_vacant = std::mem::replace(&mut self.first_vacant, slot);
            *self.slots.get_mut(slot) = Slot::Vacant { next_vacant };
        }
    }

    /// Removes the order in `slot` and returns it.
    #[inline]
    pub fn take_order(&mut self, slot: OrderSlot) -> RestingOrder {
        let order = *self.get_order(slot);
        self.reduce_order(slot, order.quantity);
        order
    }

    /// Removes the account's orders in `market` from `by_account` at once, and returns them in number
    /// order. The caller must pass each to `take_detached_order`.
    pub fn detach_orders(&mut self, account: AccountIndex, market: MarketIndex) -> Vec<OrderSlot> {
        self.by_account.take_orders(account, market)
    }

    /// Like `take_order`, for a result of `detach_orders`.
    #[inline]
    pub fn take_detached_order(&mut self, slot: OrderSlot) -> RestingOrder {
        let order = *self.get_order(slot);
        self.reduce_detached_order(slot, order.quantity);
        order
    }

    /// Returns the oldest order of a level that exists.
    pub fn get_first_order(&self, key: LevelKey) -> OrderSlot {
        self.levels.get_level(key).first
    }

    /// Lists each level's price and lot count, best first.
    pub fn list_levels(
        &self,
        market: MarketIndex,
        side: Side,
    ) -> impl Iterator<Item = (u64, u128)> {
        self.levels.iter_side(market, side, None).map(|(price, level)| (price, level.lot_count))
    }

    /// Lists orders in priority order, from the best price or from shortly before `cursor`, which
    /// is a price and a sequence number.
    pub fn list_orders(
        &self,
        market: MarketIndex,
        side: Side,
        cursor: Option<(u64, Sequence)>,
    ) -> impl Iterator<Item = &RestingOrder> {
        let first_price = cursor.map(|(price, _)| price);
        let mut sampled_slot = cursor.and_then(|(price, sequence)| {
            self.seek_index.find_predecessor(LevelKey::new(market, side, price), sequence)
        });
        self.levels
            .iter_side(market, side, first_price)
            .flat_map(move |(_, level)| self.iter_queue(sampled_slot.take().unwrap_or(level.first)))
    }

    /// Lists the order in `slot` and the later ones of its level.
    pub fn iter_queue(&self, mut slot: OrderSlot) -> impl Iterator<Item = &RestingOrder> {
        std::iter::from_fn(move || {
            (slot != NO_SLOT).then(|| self.get_order(slot)).inspect(|order| slot = order.links.next)
        })
    }

    pub fn find_order(
        &self,
        account: AccountIndex,
        market: MarketIndex,
        number: OrderNumber,
    ) -> Option<OrderSlot> {
        self.by_account.find_order(account, market, number)
    }

    pub fn count_account_orders(&self, account: AccountIndex) -> usize {
        self.by_account.count_orders(account)
    }

    /// Lists the account's orders in `market` with a number of at least `first`, in number order.
    pub fn list_account_orders(
        &self,
        account: AccountIndex,
        market: MarketIndex,
        first: OrderNumber,
    ) -> impl Iterator<Item = (OrderNumber, OrderSlot)> {
        self.by_account.list_orders(account, market, first)
    }

    /// Lists the orders of one bot in number order.
    pub fn list_bot_orders(
        &self,
        account: AccountIndex,
        bot: u8,
    ) -> impl Iterator<Item = OrderSlot> {
        let keys = (account, bot, OrderNumber(0))..=(account, bot, OrderNumber(u64::MAX));
        self.by_bot.range(keys).map(|(_, &slot)| slot)
    }

    pub fn get_next_expiry(&self) -> Option<(Timestamp, OrderSlot)> {
        self.by_expiry.first_key_value().map(|(&(time, _), &slot)| (time, slot))
    }

    pub fn prefetch_tables(&self, event_count: usize, queue: &mut PrefetchQueue) {
        self.slots.prefetch_tables(event_count, queue);
        self.levels.prefetch_tables(event_count, queue);
        self.by_account.prefetch_tables(event_count, queue);
    }
}
