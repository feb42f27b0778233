//! Resting orders, with their indexes by price, by account and by expiry.

use crate::account::AccountIndex;
use crate::collections::PagedVec;
use crate::ledger::BalanceSlot;
use crate::market::{MarketIndex, Units};
use crate::state_root::{MerkleRecord, MerkleVec, RecordBytes};
use qcx_protocol::event::Side;
use qcx_protocol::{OrderNumber, Sequence, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// A position in `Books::slots`.
pub(crate) type OrderSlot = u32;
/// Terminates the free list and the queue of a price level.
pub(crate) const NO_SLOT: OrderSlot = u32::MAX;

#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct RestingOrder {
    pub number: OrderNumber,
    /// Time priority: the sequence number of the event that placed the order.
    pub sequence: Sequence,
    pub price: u64,
    pub quantity: u64,
    /// `Timestamp::ZERO` if the order does not expire.
    pub expires_at: Timestamp,
    pub account: AccountIndex,
    /// The balance that holds the order's reserved escrow.
    pub funding_slot: BalanceSlot,
    pub fee_ppm: u32,
    pub market: MarketIndex,
    pub side: Side,
    #[serde(skip)]
    pub links: QueueLinks,
}

/// An order's neighbours in its price level. They follow from `RestingOrder::sequence`, so they
/// are neither hashed nor encoded.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueueLinks {
    previous: OrderSlot,
    next: OrderSlot,
}

impl RestingOrder {
    /// The escrow that this order reserves when `open_quantity` lots of it are open.
    pub fn compute_reserve(&self, units: &Units, open_quantity: u64) -> u128 {
        let escrow = units.compute_escrow(self.side, self.price, open_quantity, self.fee_ppm);
        escrow.expect("the escrow of a resting order fits 128 bits")
    }
}

/// The free list is replicated state, because an order's slot is its position in the Merkle tree.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Slot {
    Vacant { next_vacant: OrderSlot },
    Occupied(RestingOrder),
}

const _: () = assert!(size_of::<Slot>() == 64);

impl Default for Slot {
    fn default() -> Self {
        Self::Vacant { next_vacant: NO_SLOT }
    }
}

impl Slot {
    pub fn as_order(&self) -> Option<&RestingOrder> {
        if let Self::Occupied(order) = self { Some(order) } else { None }
    }

    fn as_order_mut(&mut self) -> &mut RestingOrder {
        let Self::Occupied(order) = self else { panic!("an indexed order slot is vacant") };
        order
    }
}

impl MerkleRecord for Slot {
    /// `funding_slot` commits to the account ID through the balance tree, and `market` to the pair
    /// through the catalog. A vacant slot is all zeros, which no order is.
    fn write_record(&self, bytes: &mut RecordBytes) {
        let Self::Occupied(order) = self else { return };
        bytes[..8].copy_from_slice(&order.number.0.to_le_bytes());
        bytes[8..16].copy_from_slice(&order.sequence.to_le_bytes());
        bytes[16..24].copy_from_slice(&order.price.to_le_bytes());
        bytes[24..32].copy_from_slice(&order.quantity.to_le_bytes());
        bytes[32..40].copy_from_slice(&order.expires_at.0.to_le_bytes());
        bytes[40..44].copy_from_slice(&order.funding_slot.to_le_bytes());
        bytes[44..48].copy_from_slice(&order.fee_ppm.to_le_bytes());
        bytes[48..50].copy_from_slice(&order.market.to_le_bytes());
        bytes[50] = order.side as u8;
    }
}

/// The orders at one price, in time priority. It is never empty.
struct Level {
    first: OrderSlot,
    last: OrderSlot,
    lot_count: u128,
}

/// Maps a price to a key that sorts the best price of `side` first. It is its own inverse.
fn to_priority_key(side: Side, price: u64) -> u64 {
    match side {
        Side::Buy => !price,
        Side::Sell => price,
    }
}

type AccountOrders = BTreeMap<(MarketIndex, OrderNumber), OrderSlot>;

pub(crate) struct Books {
    pub slots: MerkleVec<Slot>,
    first_vacant: OrderSlot,
    /// By market, side and priority key.
    levels: Vec<[BTreeMap<u64, Level>; 2]>,
    by_account: PagedVec<AccountOrders, 128>,
    by_expiry: BTreeMap<(Timestamp, Sequence), OrderSlot>,
}

impl Books {
    pub fn new(
        slots: PagedVec<Slot, 16>,
        first_vacant: OrderSlot,
        market_count: usize,
        account_count: u32,
    ) -> Self {
        let mut by_priority = Vec::new();
        let mut account_orders = vec![Vec::new(); account_count as usize];
        let mut by_expiry = BTreeMap::new();
        for (slot, order) in (0..).zip(slots.iter().map(Slot::as_order)) {
            let Some(order) = order else { continue };
            by_priority.push((order.sequence, slot));
            account_orders[order.account as usize].push(((order.market, order.number), slot));
            if order.expires_at != Timestamp::ZERO {
                by_expiry.insert((order.expires_at, order.sequence), slot);
            }
        }
        let mut by_account = PagedVec::default();
        for orders in account_orders {
            by_account.push(AccountOrders::from_iter(orders));
        }
        let levels = (0..market_count).map(|_| Default::default()).collect();
        let mut books =
            Self { slots: MerkleVec::new(slots), first_vacant, levels, by_account, by_expiry };
        by_priority.sort_unstable();
        by_priority.into_iter().for_each(|(_, slot)| books.append_to_level(slot));
        books
    }

    pub fn add_market(&mut self) {
        self.levels.push(Default::default());
    }

    pub fn add_account(&mut self) {
        self.by_account.push(AccountOrders::new());
    }

    pub fn first_vacant(&self) -> OrderSlot {
        self.first_vacant
    }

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
        }
        self.append_to_level(slot);
        self.by_account[order.account].insert((order.market, order.number), slot);
        if order.expires_at != Timestamp::ZERO {
            self.by_expiry.insert((order.expires_at, order.sequence), slot);
        }
    }

    fn append_to_level(&mut self, slot: OrderSlot) {
        let order = self.slots.get_unhashed_mut(slot).as_order_mut();
        let level = self.levels[usize::from(order.market)][order.side as usize]
            .entry(to_priority_key(order.side, order.price))
            .or_insert(Level { first: slot, last: NO_SLOT, lot_count: 0 });
        level.lot_count += u128::from(order.quantity);
        let previous = std::mem::replace(&mut level.last, slot);
        order.links = QueueLinks { previous, next: NO_SLOT };
        if previous != NO_SLOT {
            self.slots.get_unhashed_mut(previous).as_order_mut().links.next = slot;
        }
    }

    /// Lowers the open quantity by `quantity`, which must not exceed it. Removes the order at 0.
    pub fn reduce_order(&mut self, slot: OrderSlot, quantity: u64) {
        let contents = self.slots.get_mut(slot);
        let order = contents.as_order_mut();
        order.quantity = order.quantity.checked_sub(quantity).expect("quantity exceeds the order");
        let order = *order;
        let levels = &mut self.levels[usize::from(order.market)][order.side as usize];
        let Entry::Occupied(mut entry) = levels.entry(to_priority_key(order.side, order.price))
        else {
            panic!("a resting order has no price level");
        };
        let level = entry.get_mut();
        level.lot_count -= u128::from(quantity);
        if order.quantity > 0 {
            return;
        }

        *contents = Slot::Vacant { next_vacant: std::mem::replace(&mut self.first_vacant, slot) };
        let QueueLinks { previous, next } = order.links;
        match previous {
            NO_SLOT => level.first = next,
            _ => self.slots.get_unhashed_mut(previous).as_order_mut().links.next = next,
        }
        match next {
            NO_SLOT => level.last = previous,
            _ => self.slots.get_unhashed_mut(next).as_order_mut().links.previous = previous,
        }
        if level.first == NO_SLOT {
            entry.remove();
        }
        self.by_account[order.account].remove(&(order.market, order.number));
        if order.expires_at != Timestamp::ZERO {
            self.by_expiry.remove(&(order.expires_at, order.sequence));
        }
    }

    fn get_levels(&self, market: MarketIndex, side: Side) -> &BTreeMap<u64, Level> {
        &self.levels[usize::from(market)][side as usize]
    }

    /// Returns the price and slot of the order with the highest priority.
    pub fn get_best_order(&self, market: MarketIndex, side: Side) -> Option<(u64, OrderSlot)> {
        let (&key, level) = self.get_levels(market, side).first_key_value()?;
        Some((to_priority_key(side, key), level.first))
    }

    /// Lists each level's price and lot count, best first.
    pub fn list_levels(
        &self,
        market: MarketIndex,
        side: Side,
    ) -> impl Iterator<Item = (u64, u128)> {
        let levels = self.get_levels(market, side).iter();
        levels.map(move |(&key, level)| (to_priority_key(side, key), level.lot_count))
    }

    /// Lists orders in priority order, from `first_price` or else from the best price.
    pub fn list_orders(
        &self,
        market: MarketIndex,
        side: Side,
        first_price: Option<u64>,
    ) -> impl Iterator<Item = &RestingOrder> {
        let first_key = first_price.map_or(0, |price| to_priority_key(side, price));
        self.get_levels(market, side).range(first_key..).flat_map(|(_, level)| {
            std::iter::successors(Some(self.get_order(level.first)), |order| {
                (order.links.next != NO_SLOT).then(|| self.get_order(order.links.next))
            })
        })
    }

    pub fn find_order(
        &self,
        account: AccountIndex,
        market: MarketIndex,
        number: OrderNumber,
    ) -> Option<OrderSlot> {
        self.by_account[account].get(&(market, number)).copied()
    }

    pub fn count_account_orders(&self, account: AccountIndex) -> usize {
        self.by_account[account].len()
    }

    /// Lists the account's orders in `market` with a number of at least `first`, in number order.
    pub fn list_account_orders(
        &self,
        account: AccountIndex,
        market: MarketIndex,
        first: OrderNumber,
    ) -> impl Iterator<Item = (OrderNumber, OrderSlot)> {
        let orders =
            self.by_account[account].range((market, first)..=(market, OrderNumber(u64::MAX)));
        orders.map(|(&(_, number), &slot)| (number, slot))
    }

    pub fn list_markets(&self) -> impl Iterator<Item = MarketIndex> + use<> {
        (0..=MarketIndex::MAX).take(self.levels.len())
    }

    pub fn get_next_expiry(&self) -> Option<(Timestamp, OrderSlot)> {
        self.by_expiry.first_key_value().map(|(&(time, _), &slot)| (time, slot))
    }
}
