//! Cumulative sums over one side of a book, which check an order without reading the orders that it
//! would fill. A side has them only while its scans exceed `UnindexedScanBudget`.

use super::{Books, LevelKey, OrderSlot, RestingOrder};
use crate::account::AccountIndex;
use crate::collections::{SumTree, Summand};
use crate::market::{MarketIndex, Units};
use qcx_protocol::Sequence;
use qcx_protocol::event::Side;
use std::num::NonZeroU128;
use std::ops::{Add, Sub};

pub(crate) type BookSide = (MarketIndex, Side);
/// Price priority, then time priority.
type Rank = (u64, Sequence);

fn compute_rank(order: &RestingOrder) -> Rank {
    (order.level_key().priority, order.sequence)
}

#[derive(Clone, Copy)]
struct Entry {
    /// 0 in `DepthIndex::by_rank`.
    account: AccountIndex,
    rank: Rank,
    slot: OrderSlot,
    quantity: u64,
    /// What a taker pays for the whole order. `None` if that overflows.
    cost: Option<NonZeroU128>,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    order_count: u32,
    lot_count: u128,
    /// The cost is `cost_high` × 2^64 + `cost_low`, which can exceed 128 bits.
    cost_high: u128,
    cost_low: u128,
}

impl Totals {
    fn compute_cost(self) -> Option<u128> {
        self.cost_high.checked_mul(1 << 64)?.checked_add(self.cost_low)
    }
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            order_count: self.order_count + other.order_count,
            lot_count: self.lot_count + other.lot_count,
            cost_high: self.cost_high + other.cost_high,
            cost_low: self.cost_low + other.cost_low,
        }
    }
}

impl Sub for Totals {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            order_count: self.order_count - other.order_count,
            lot_count: self.lot_count - other.lot_count,
            cost_high: self.cost_high - other.cost_high,
            cost_low: self.cost_low - other.cost_low,
        }
    }
}

impl Summand for Entry {
    type Key = (AccountIndex, Rank);
    type Sum = Totals;

    fn key(&self) -> Self::Key {
        (self.account, self.rank)
    }

    fn to_sum(&self) -> Totals {
        let (cost_high, cost_low) =
            self.cost.map_or((1 << 64, 0), |cost| (cost.get() >> 64, cost.get() % (1 << 64)));
        Totals { order_count: 1, lot_count: self.quantity.into(), cost_high, cost_low }
    }
}

/// What ends a taker's matching, besides its `FillState`.
pub(crate) struct TakerLimits<'a> {
    pub account: AccountIndex,
    pub worst_level: Option<LevelKey>,
    pub cancels_maker: bool,
    /// An order of `account` on this side that counts as cancelled.
    pub target: Option<&'a RestingOrder>,
}

/// What is left of a taker after `fill_count` fills.
#[derive(Clone, Copy)]
pub(crate) struct FillState {
    pub fill_count: usize,
    pub remaining: u64,
    pub available: u128,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct IndexSettings {
    pub taker_fee_ppm: u32,
    pub expires_at: Sequence,
}

pub(crate) struct DepthIndex {
    settings: IndexSettings,
    units: Units,
    by_rank: SumTree<Entry>,
    by_account: SumTree<Entry>,
}

impl DepthIndex {
    fn create_entry(&self, order: &RestingOrder, slot: OrderSlot) -> Entry {
        let (side, fee_ppm) = (order.side.opposite(), self.settings.taker_fee_ppm);
        let cost = self.units.compute_escrow(side, order.price, order.quantity, fee_ppm);
        let cost =
            cost.map(|cost| NonZeroU128::new(cost).expect("prices and lot sizes are positive"));
        Entry {
            account: order.account,
            rank: compute_rank(order),
            slot,
            quantity: order.quantity,
            cost,
        }
    }

    pub(super) fn insert_order(&mut self, order: &RestingOrder, slot: OrderSlot) {
        let entry = self.create_entry(order, slot);
        self.by_rank.insert(Entry { account: 0, ..entry });
        self.by_account.insert(entry);
    }

    /// `order` has its new quantity, which is 0 after a removal.
    pub(super) fn update_order(&mut self, order: &RestingOrder, slot: OrderSlot) {
        self.by_rank.remove((0, compute_rank(order)));
        self.by_account.remove((order.account, compute_rank(order)));
        if order.quantity > 0 {
            self.insert_order(order, slot);
        }
    }

    /// Applies all fills that consume their maker and leave a remainder. Also returns the order at
    /// which matching ends, if it may still give a fill.
    pub fn skip_fills(
        &self,
        limits: &TakerLimits,
        state: FillState,
    ) -> (FillState, Option<OrderSlot>) {
        let (lower_accounts, _) = self.by_account.find_prefix(|key, _| key.0 < limits.account);
        let sum_own_orders = |rank| {
            self.by_account.find_prefix(|key, _| key <= (limits.account, rank)).0 - lower_accounts
        };
        let mut final_state = state;
        let (_, next_entry) = self.by_rank.find_prefix(|(_, rank), totals| {
            if limits.worst_level.is_some_and(|level| rank.0 > level.priority) {
                return false;
            }
            let own = sum_own_orders(rank);
            let has_target = limits.target.is_some_and(|target| compute_rank(target) <= rank);
            let is_reached = limits.cancels_maker || own.order_count == u32::from(has_target);
            let next_state = state.apply_fills(totals - own).filter(|_| is_reached);
            next_state.inspect(|&next_state| final_state = next_state).is_some()
        });
        (final_state, next_entry.map(|entry| entry.slot))
    }
}

impl FillState {
    /// Returns `None` unless the taker can pay for `fills` and has a remainder.
    fn apply_fills(self, fills: Totals) -> Option<Self> {
        let remaining = self.remaining.checked_sub(fills.lot_count.try_into().ok()?)?;
        let available = self.available.checked_sub(fills.compute_cost()?)?;
        let fill_count = self.fill_count + fills.order_count as usize;
        (remaining > 0).then_some(Self { fill_count, remaining, available })
    }
}

impl Books {
    /// A restored shard has no index until its first use.
    pub fn ensure_depth_index(
        &mut self,
        (market, side): BookSide,
        units: Units,
        settings: IndexSettings,
    ) {
        if self.depth_indexes.get(&(market, side)).is_none_or(|index| index.settings != settings) {
            let [by_rank, by_account] = [&[][..]; 2].map(SumTree::from_sorted);
            let mut index = DepthIndex { settings, units, by_rank, by_account };
            let mut entries = Vec::new();
            for (_, level) in self.levels.iter_side(market, side, None) {
                let mut slot = level.first;
                for order in self.iter_queue(slot) {
                    entries.push(index.create_entry(order, slot));
                    slot = order.links.next;
                }
            }
            let accounts =
                Vec::from_iter(entries.iter_mut().map(|entry| std::mem::take(&mut entry.account)));
            index.by_rank = SumTree::from_sorted(&entries);
            entries.iter_mut().zip(accounts).for_each(|(entry, account)| entry.account = account);
            entries.sort_by_cached_key(|entry| entry.account);
            index.by_account = SumTree::from_sorted(&entries);
            self.depth_indexes.insert((market, side), index);
        }
    }

    /// `ensure_depth_index` must precede this.
    pub fn get_depth_index(&self, side: BookSide) -> &DepthIndex {
        &self.depth_indexes[&side]
    }

    pub fn remove_expired_indexes(&mut self, sequence: Sequence) {
        self.depth_indexes.retain(|_, index| sequence <= index.settings.expires_at);
    }
}
