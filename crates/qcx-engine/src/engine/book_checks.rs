//! Checks `post_only`, `fok` and the fill limit against the book, before an order changes it.

use super::matching::Taker;
use super::{ShardEngine, reject_if};
use crate::book::{
    BookSide, Books, DepthIndex, FillState, IndexSettings, LevelKey, OrderSlot, RestingOrder,
    TakerLimits,
};
use crate::market::Units;
use crate::metering::{INDEX_BUILD_WORK_PER_ORDER, INDEX_SEARCH_WORK};
use qcx_protocol::Sequence;
use qcx_protocol::event::{SelfTradePrevention, TimeInForce};
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::rules::RulesVersion;

/// An outcome cannot be split across leaves. At 39 bytes per fill or fewer, this keeps it below
/// 10 MiB, far from `MAX_NODE_FRAME_BYTES`. An order that needs more is rejected, never truncated.
const MAX_FILLS_PER_ORDER: usize = 250_000;

impl Taker<'_> {
    fn get_maker_side(&self) -> BookSide {
        (self.market, self.order.side.opposite())
    }

    fn cancels_maker(&self) -> bool {
        self.order.self_trade == SelfTradePrevention::CancelMaker
    }
}

impl ShardEngine {
    /// Checks `taker` against the book as it would be without the order in `target_slot`.
    pub(super) fn check_against_book(
        &mut self,
        taker: &Taker,
        target_slot: Option<OrderSlot>,
        available: u128,
    ) -> Result<(), RejectReason> {
        // The best price is in the cache, and usually decides without reading an order.
        let may_cross = || {
            let best = self.books.levels.get_best_price(taker.market, taker.order.side.opposite());
            best.is_some_and(|price| taker.accepts_price(price))
        };
        match taker.order.time_in_force {
            TimeInForce::PostOnly => {
                let would_cross = may_cross()
                    && list_crossed_orders(&self.books, taker, target_slot).next().is_some();
                return reject_if(would_cross, RejectReason::WouldCross);
            }
            TimeInForce::Fok => {
                let may_fill = may_cross() && self.may_fill(taker, available);
                reject_if(!may_fill, RejectReason::InsufficientLiquidity)?;
                return self.check_fills(taker, target_slot, available);
            }
            _ if taker.quote_amount.is_some() => {
                reject_if(!may_cross(), RejectReason::InsufficientLiquidity)?;
            }
            _ => {}
        }
        let max_fill_count = taker.order.quantity.0.min(self.books.slots.len() as u64);
        if max_fill_count > MAX_FILLS_PER_ORDER as u64 && may_cross() {
            return self.check_fills(taker, target_slot, available);
        }
        Ok(())
    }

    /// A necessary condition for a complete fill that takes constant time: the opposite side has
    /// enough lots, and `available` pays for them at its best price.
    fn may_fill(&self, taker: &Taker, available: u128) -> bool {
        let (side, quantity) = (taker.order.side.opposite(), taker.order.quantity.0);
        let (levels, units) = (&self.books.levels, self.markets.get_units(taker.market));
        let is_affordable =
            |price| taker.limit_quantity(units, price, quantity, available) == quantity;
        levels.count_side_lots(taker.market, side) >= quantity.into()
            && levels.get_best_price(taker.market, side).is_some_and(is_affordable)
    }

    /// A scan and a depth index give the same result, and differ only in their work.
    #[inline(never)]
    fn check_fills(
        &mut self,
        taker: &Taker,
        target_slot: Option<OrderSlot>,
        available: u128,
    ) -> Result<(), RejectReason> {
        let state = FillState { fill_count: 0, remaining: taker.order.quantity.0, available };
        let (market, side) = taker.get_maker_side();
        let units = *self.markets.get_units(market);
        let Some(expires_at) = self.extension.scans.get_index_expiry((market, side), self.sequence)
        else {
            let previous_work = self.meter.total();
            let makers = list_crossed_orders(&self.books, taker, target_slot)
                .inspect(|_| self.meter.add_work(1));
            let result = check_against_makers(taker, &units, makers, state);
            let visit_count = self.meter.total() - previous_work;
            return result.inspect_err(|_| self.record_rejected_scan((market, side), visit_count));
        };
        self.meter.add_work(INDEX_SEARCH_WORK);
        let target = target_slot.map(|slot| *self.books.get_order(slot));
        let limits = TakerLimits {
            account: taker.account,
            worst_level: taker.worst_price.map(|price| LevelKey::new(market, side, price.0)),
            cancels_maker: taker.cancels_maker(),
            target: target.as_ref().filter(|target| target.side == side),
        };
        let (state, last_slot) =
            self.load_depth_index((market, side), expires_at).skip_fills(&limits, state);
        let last_maker = last_slot.map(|slot| self.books.get_order(slot));
        let makers = last_maker.into_iter().filter(|maker| taker.accepts_price(maker.price));
        check_against_makers(taker, &units, makers, state)
    }

    fn load_depth_index(&mut self, side: BookSide, expires_at: Sequence) -> &DepthIndex {
        let taker_fee_ppm = self.markets.get_rules(side.0).taker_fee_ppm;
        let settings = IndexSettings { taker_fee_ppm, expires_at };
        self.books.find_or_build_depth_index(side, *self.markets.get_units(side.0), settings)
    }

    fn record_rejected_scan(&mut self, side: BookSide, visit_count: u64) {
        // With this lifetime, the builds of all sides together read about one order per event.
        let expires_at = self.sequence + u64::from(self.books.slots.len());
        if self.rules_version() >= RulesVersion::V2
            && self.extension.scans.spend_budget(visit_count, self.sequence)
        {
            self.extension.scans.index_expiries.insert(side, expires_at);
            // The work is counted first, so that the other shards do not wait for the build.
            for _ in self.books.list_orders(side.0, side.1, None) {
                self.meter.add_work(INDEX_BUILD_WORK_PER_ORDER);
            }
            self.load_depth_index(side, expires_at);
        }
    }
}

fn list_crossed_orders<'a>(
    books: &'a Books,
    taker: &Taker,
    target_slot: Option<OrderSlot>,
) -> impl Iterator<Item = &'a RestingOrder> {
    let target_sequence = target_slot.map(|slot| books.get_order(slot).sequence);
    (books.list_orders(taker.market, taker.order.side.opposite(), None))
        .take_while(|maker| taker.accepts_price(maker.price))
        .filter(move |maker| Some(maker.sequence) != target_sequence)
}

/// Computes the fills that `match_order` would make against `makers`, starting from `state`.
fn check_against_makers<'a>(
    taker: &Taker,
    units: &Units,
    makers: impl Iterator<Item = &'a RestingOrder>,
    state: FillState,
) -> Result<(), RejectReason> {
    let FillState { mut fill_count, mut remaining, mut available } = state;
    let is_fok = taker.order.time_in_force == TimeInForce::Fok;
    let makers = makers
        .take_while(|maker| taker.cancels_maker() || maker.account != taker.account)
        .filter(|maker| maker.account != taker.account);
    for maker in makers {
        let quantity =
            taker.limit_quantity(units, maker.price, remaining.min(maker.quantity), available);
        let cost = units.compute_escrow(taker.order.side, maker.price, quantity, taker.fee_ppm);
        let Some(cost) = cost.filter(|&cost| quantity > 0 && cost <= available) else { break };
        (fill_count, remaining, available) =
            (fill_count + 1, remaining - quantity, available - cost);
        if remaining == 0
            || quantity < maker.quantity
            || (!is_fok && fill_count > MAX_FILLS_PER_ORDER)
        {
            break;
        }
    }
    reject_if(is_fok && remaining > 0, RejectReason::InsufficientLiquidity)?;
    reject_if(fill_count > MAX_FILLS_PER_ORDER, RejectReason::TooManyFills)
}
