//! The resting orders of each account, by pair and number.

use super::OrderSlot;
use crate::account::AccountIndex;
use crate::collections::{ChunkedVec, Descent, PrefetchQueue, SortedMap, SortedMaps};
use crate::market::MarketIndex;
use qcx_protocol::OrderNumber;
use smallvec::SmallVec;

/// One cache line, unless the account has orders in more than five pairs of the shard.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct AccountMaps {
    /// In market order. No map is empty.
    by_market: SmallVec<[(MarketIndex, SortedMap); 5]>,
    order_count: u32,
}

const _: () = assert!(size_of::<AccountMaps>() == 64);

impl AccountMaps {
    #[inline]
    fn find_position(&self, market: MarketIndex) -> Result<usize, usize> {
        self.by_market.binary_search_by_key(&market, |entry| entry.0)
    }

    /// Prefetches the entries that are on the heap.
    #[inline]
    pub fn prefetch_entries(&self, queue: &mut PrefetchQueue) {
        if self.by_market.spilled() {
            queue.push_prefix(&self.by_market);
        }
    }

    #[inline]
    fn get_map(&self, market: MarketIndex) -> SortedMap {
        self.find_position(market).map_or_else(|_| SortedMap::default(), |at| self.by_market[at].1)
    }
}

#[derive(Default)]
pub(crate) struct AccountOrders {
    accounts: ChunkedVec<AccountMaps, 256>,
    maps: SortedMaps,
}

impl AccountOrders {
    pub fn add_account(&mut self) {
        self.accounts.push(AccountMaps::default());
    }

    pub(super) fn insert_order(
        &mut self,
        account: AccountIndex,
        market: MarketIndex,
        number: OrderNumber,
        slot: OrderSlot,
    ) {
        let account = &mut self.accounts[account];
        let position = account.find_position(market).unwrap_or_else(|position| {
            account.by_market.insert(position, (market, SortedMap::default()));
            position
        });
        self.maps.insert(&mut account.by_market[position].1, number.0, slot);
        account.order_count += 1;
    }

    pub(super) fn remove_order(
        &mut self,
        account: AccountIndex,
        market: MarketIndex,
        number: OrderNumber,
    ) {
        let account = &mut self.accounts[account];
        let position = account.find_position(market).expect("the removed order is indexed");
        let map = &mut account.by_market[position].1;
        self.maps.remove(map, number.0);
        if map.is_empty() {
            account.by_market.remove(position);
        }
        account.order_count -= 1;
    }

    /// Removes the account's orders in `market`, and returns them in number order.
    pub(super) fn take_orders(
        &mut self,
        account: AccountIndex,
        market: MarketIndex,
    ) -> Vec<OrderSlot> {
        let (account, mut slots) = (&mut self.accounts[account], Vec::new());
        if let Ok(position) = account.find_position(market) {
            self.maps.drain_values(account.by_market.remove(position).1, &mut slots);
            account.order_count -= slots.len() as u32;
        }
        slots
    }

    #[inline]
    pub fn find_order(
        &self,
        account: AccountIndex,
        market: MarketIndex,
        number: OrderNumber,
    ) -> Option<OrderSlot> {
        self.maps.get(self.accounts[account].get_map(market), number.0)
    }

    pub fn count_orders(&self, account: AccountIndex) -> usize {
        self.accounts[account].order_count as usize
    }

    /// Lists the account's orders in `market` with a number of at least `first`, in number order.
    pub fn list_orders(
        &self,
        account: AccountIndex,
        market: MarketIndex,
        first: OrderNumber,
    ) -> impl Iterator<Item = (OrderNumber, OrderSlot)> {
        let entries = self.maps.iter_from(self.accounts[account].get_map(market), first.0);
        entries.map(|(number, slot)| (OrderNumber(number), slot))
    }

    pub fn prefetch_tables(&self, event_count: usize, queue: &mut PrefetchQueue) {
        self.accounts.prefetch_table(event_count, queue);
        self.maps.prefetch_table(event_count, queue);
    }

    #[inline]
    pub fn prefetch_account(
        &self,
        account: AccountIndex,
        queue: &mut PrefetchQueue,
    ) -> &AccountMaps {
        self.accounts.prefetch(account, queue)
    }

    #[inline]
    pub fn start_descent(
        &self,
        account: &AccountMaps,
        market: MarketIndex,
        number: OrderNumber,
        queue: &mut PrefetchQueue,
    ) -> Option<Descent<'_>> {
        self.maps.start_descent(account.get_map(market), number.0, queue)
    }
}
