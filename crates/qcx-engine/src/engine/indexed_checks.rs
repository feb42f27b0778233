//! With `Capability::DepthIndex`, a depth index decides the checks that exceed their scan limit.

use super::matching::{MAX_FILLS_PER_ORDER, Taker};
use super::{ShardEngine, reject_if};
use crate::book::{BookSide, FillState, IndexSettings, LevelKey, OrderSlot, TakerLimits};
use crate::metering::{INDEX_BUILD_WORK_PER_ORDER, INDEX_SEARCH_WORK, WorkUnits};
use qcx_protocol::event::{Order, SelfTradePrevention, TimeInForce};
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::{Quantity, Sequence};

impl ShardEngine {
    fn get_index_expiry(&self, side: BookSide) -> Option<Sequence> {
        let expires_at = self.extension.prefix.index_expiries.get(&side);
        expires_at.copied().filter(|&expires_at| self.sequence <= expires_at)
    }

    /// Returns the length of the scan after which `taker` is checked with an index.
    pub(super) fn get_index_threshold(&self, taker: &Taker) -> WorkUnits {
        match self.get_index_expiry((taker.market, taker.order.side.opposite())) {
            Some(_) => INDEX_SEARCH_WORK,
            None => self.extension.prefix.unindexed_scan_budget.get_balance(self.sequence),
        }
    }

    /// Meters the build of an index first, so that the group's other shards do not wait for it.
    fn start_index(&mut self, (market, side): BookSide) -> Sequence {
        for _ in self.books.list_orders(market, side, None) {
            self.meter.add_work(INDEX_BUILD_WORK_PER_ORDER);
        }
        // With this lifetime, the builds of all sides together read about one order per event.
        let expires_at = self.sequence + u64::from(self.books.slots.len());
        self.extension.prefix.index_expiries.insert((market, side), expires_at);
        expires_at
    }

    /// Returns the result of `check_against_book` without a scan limit.
    #[cold]
    pub(super) fn check_against_index(
        &mut self,
        taker: &Taker,
        target_slot: Option<OrderSlot>,
        available: u128,
    ) -> Result<(), RejectReason> {
        let book_side @ (market, side) = (taker.market, taker.order.side.opposite());
        let expires_at =
            self.get_index_expiry(book_side).unwrap_or_else(|| self.start_index(book_side));
        self.meter.add_work(INDEX_SEARCH_WORK);
        let target = target_slot.map(|slot| *self.books.get_order(slot));
        let limits = TakerLimits {
            account: taker.account,
            worst_level: taker.worst_price.map(|price| LevelKey::new(market, side, price.0)),
            cancels_maker: taker.order.self_trade == SelfTradePrevention::CancelMaker,
            target: target.as_ref().filter(|target| target.side == side),
        };
        let settings = IndexSettings { taker_fee_ppm: taker.fee_ppm, expires_at };
        let index = self.books.find_or_build_depth_index(
            book_side,
            *self.markets.get_units(market),
            settings,
        );
        let start = FillState { fill_count: 0, remaining: taker.order.quantity.0, available };
        let (state, last_slot) = index.skip_fills(&limits, start);

        let order = &Order { quantity: Quantity(state.remaining), ..*taker.order };
        let last_maker = last_slot.map(|slot| self.books.get_order(slot));
        let makers = last_maker.into_iter().filter(|maker| taker.accepts_price(maker.price));
        let last_fill = self.plan_fills(&Taker { order, ..*taker }, makers, state.available).next();
        let is_killed =
            order.time_in_force == TimeInForce::Fok && last_fill != Some(state.remaining);
        reject_if(is_killed, RejectReason::InsufficientLiquidity)?;
        let fill_count = state.fill_count + usize::from(last_fill.is_some());
        reject_if(fill_count > MAX_FILLS_PER_ORDER, RejectReason::TooManyFills)
    }
}
