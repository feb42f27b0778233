//! Checks `post_only`, `fok` and the fill limit before anything changes.
//!
//! A shortcut here may reject only what `Matcher` would not fill.

use super::{Matcher, Taker};
use crate::book::{Books, DepthIndex, FillState, LevelKey, Lookahead, RestingOrder, TakerLimits};
use crate::engine::reject_if;
use qcx_protocol::event::{SelfTradePrevention, TimeInForce};
use qcx_protocol::outcome::RejectReason;
use std::cell::Cell;

/// An outcome cannot be split across leaves. At 39 bytes per fill or fewer, this keeps it below
/// 10 MiB, far from `MAX_NODE_FRAME_BYTES`. An order that needs more is rejected, never truncated.
const MAX_FILLS_PER_ORDER: usize = 250_000;
/// A scan of more orders prefetches this many at a time.
const ORDERS_PER_WINDOW: usize = 64;

/// Counts and limits the price levels and resting orders that the checks of one order read.
#[derive(Default)]
pub(crate) struct Scan {
    visit_count: Cell<u64>,
    is_truncated: Cell<bool>,
}

impl Scan {
    pub fn visit_count(&self) -> u64 {
        self.visit_count.get()
    }

    fn visit_items<T>(
        &self,
        items: impl Iterator<Item = T>,
        limit: u64,
    ) -> impl Iterator<Item = T> {
        items.take_while(move |_| {
            self.is_truncated.set(self.visit_count() == limit);
            self.visit_count.set(limit.min(self.visit_count() + 1));
            !self.is_truncated.get()
        })
    }

    fn check_completeness(&self) -> Result<(), RejectReason> {
        reject_if(self.is_truncated.get(), RejectReason::ScanLimitExceeded)
    }
}

/// A taker before the book as it would be without `target`.
pub(crate) struct BookCheck<'a> {
    pub books: &'a Books,
    pub taker: &'a Taker<'a>,
    /// The order that the taker replaces.
    pub target: Option<&'a RestingOrder>,
    /// The escrow that the taker can spend.
    pub available: u128,
}

impl BookCheck<'_> {
    /// Reads the book up to `get_scan_limit` items. Without `is_exact`, the rules before
    /// `Capability::ExactFillOrKill` apply.
    #[inline]
    pub fn check_with_scan(
        &self,
        scan: &Scan,
        get_scan_limit: impl Fn() -> u64,
        is_exact: bool,
    ) -> Result<(), RejectReason> {
        let (taker, quantity) = (self.taker, self.taker.order.quantity.0);
        let plan_fills = || {
            let makers = scan.visit_items(self.list_crossed_orders(), get_scan_limit());
            Matcher::new(taker, quantity, self.available).plan_fills(makers)
        };
        match taker.order.time_in_force {
            _ if taker.is_post_only => {
                let would_cross = self.may_cross() && self.list_crossed_orders().next().is_some();
                reject_if(would_cross, RejectReason::WouldCross)?;
            }
            TimeInForce::Fok => {
                // Each fill rounds its own fee down, so only 0 is a lower bound of their sum.
                let can_fill = self.may_fill(if is_exact { 0 } else { taker.fee_ppm })
                    && self.has_depth(scan, get_scan_limit())
                    && plan_fills().sum::<u64>() == quantity;
                scan.check_completeness()?;
                reject_if(!can_fill, RejectReason::InsufficientLiquidity)?;
            }
            _ if taker.quote_amount.is_some() => {
                reject_if(!self.may_cross(), RejectReason::InsufficientLiquidity)?;
            }
            _ => {}
        }
        let max_fill_count = quantity.min(self.books.slots.len().into());
        let has_too_many_fills = max_fill_count > MAX_FILLS_PER_ORDER as u64
            && self.may_cross()
            && plan_fills().nth(MAX_FILLS_PER_ORDER).is_some();
        scan.check_completeness()?;
        reject_if(has_too_many_fills, RejectReason::TooManyFills)
    }

    /// Returns the result of `check_with_scan` without a limit, after that has exceeded its limit.
    /// `index` is that of the makers' side.
    pub fn check_with_index(&self, index: &DepthIndex) -> Result<(), RejectReason> {
        let Self { books, taker, target, available } = *self;
        let side = taker.get_maker_side();
        let limits = TakerLimits {
            account: taker.account,
            worst_level: taker.worst_price.map(|price| LevelKey::new(taker.market, side, price.0)),
            cancels_maker: taker.order.self_trade == SelfTradePrevention::CancelMaker,
            target: target.filter(|target| target.side == side),
        };
        let start = FillState { fill_count: 0, remaining: taker.order.quantity.0, available };
        let (state, last_slot) = index.skip_fills(&limits, start);

        let last_maker = last_slot.map(|slot| books.get_order(slot));
        let makers = last_maker.into_iter().filter(|maker| taker.accepts_price(maker.price));
        let last_fill =
            Matcher::new(taker, state.remaining, state.available).plan_fills(makers).next();
        let is_killed =
            taker.order.time_in_force == TimeInForce::Fok && last_fill != Some(state.remaining);
        reject_if(is_killed, RejectReason::InsufficientLiquidity)?;
        let fill_count = state.fill_count + usize::from(last_fill.is_some());
        reject_if(fill_count > MAX_FILLS_PER_ORDER, RejectReason::TooManyFills)
    }

    fn get_best_price(&self) -> Option<u64> {
        self.books.levels.get_best_price(self.taker.market, self.taker.get_maker_side())
    }

    /// The best price is in the cache, and usually decides without reading an order.
    fn may_cross(&self) -> bool {
        self.get_best_price().is_some_and(|price| self.taker.accepts_price(price))
    }

    fn list_crossed_orders(&self) -> impl Iterator<Item = &RestingOrder> {
        let mut lookahead = None;
        (self.books.list_orders(self.taker.market, self.taker.get_maker_side(), None))
            .take_while(|maker| self.taker.accepts_price(maker.price))
            .enumerate()
            .map(move |(visited_count, maker)| {
                if visited_count > 0 && visited_count.is_multiple_of(ORDERS_PER_WINDOW) {
                    (lookahead.get_or_insert_with(|| Lookahead::new(self.books, maker)))
                        .prefetch_window(self.books, ORDERS_PER_WINDOW);
                }
                maker
            })
            .filter(|maker| self.target.is_none_or(|target| target.sequence != maker.sequence))
    }

    /// A necessary condition for a complete fill that takes constant time: the opposite side has
    /// enough lots, and a market buy can pay for them at the best price with `fee_ppm`.
    fn may_fill(&self, fee_ppm: u32) -> bool {
        let (taker, quantity) = (self.taker, self.taker.order.quantity.0);
        let is_affordable = |price| {
            let cost = || taker.units.compute_escrow(taker.order.side, price, quantity, fee_ppm);
            !taker.is_market_buy() || cost().is_some_and(|cost| cost <= self.available)
        };
        self.books.levels.count_side_lots(taker.market, taker.get_maker_side()) >= quantity.into()
            && self.get_best_price().is_some_and(is_affordable)
    }

    /// A necessary condition for a complete fill that reads price levels instead of orders.
    fn has_depth(&self, scan: &Scan, scan_limit: u64) -> bool {
        let (taker, mut depth) = (self.taker, 0);
        let levels = self.books.list_levels(taker.market, taker.get_maker_side());
        let crossed_levels = levels.take_while(|&(price, _)| taker.accepts_price(price));
        scan.visit_items(crossed_levels, scan_limit).any(|(_, lot_count)| {
            depth += lot_count;
            depth >= u128::from(taker.order.quantity.0)
        })
    }
}
