//! Price-time matching of a validated order, and the settlement of its fills.

use super::prefetch::{FILLS_PER_TAKER, FILLS_PER_WINDOW};
use super::{ShardEngine, reject_if};
use crate::account::AccountIndex;
use crate::book::{LevelKey, OrderSlot, RestingOrder};
use crate::ledger::BalanceSlot;
use crate::market::{MarketIndex, Units, compute_fee};
use crate::output::Routing;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::{Order, SelfTradePrevention, Side, TimeInForce};
use qcx_protocol::market_data::BookChangeKind;
use qcx_protocol::outcome::{Fill, Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::rules::MarketRules;
use qcx_protocol::trade::ShardTradeId;
use qcx_protocol::{AccountId, Amount, OrderNumber, Price, Quantity, Timestamp};
use std::cell::Cell;

/// An outcome cannot be split across leaves. At 39 bytes per fill or fewer, this keeps it below
/// 10 MiB, far from `MAX_NODE_FRAME_BYTES`. An order that needs more is rejected, never truncated.
pub(super) const MAX_FILLS_PER_ORDER: usize = 250_000;

/// An incoming order.
pub(super) struct Taker<'a> {
    pub account: AccountIndex,
    pub account_id: AccountId,
    pub market: MarketIndex,
    pub order: &'a Order,
    /// The most that a `BuyWithQuote` spends.
    pub quote_amount: Option<Amount>,
    /// The order's price, or for a market order the edge of the price band.
    pub worst_price: Option<Price>,
    pub fee_ppm: u32,
}

impl<'a> Taker<'a> {
    pub fn new(
        account: AccountIndex,
        account_id: AccountId,
        market: MarketIndex,
        order: &'a Order,
        rules: &MarketRules,
    ) -> Self {
        let band_edge = rules.price_band.map(|band| match order.side {
            Side::Buy => band.max,
            Side::Sell => band.min,
        });
        let worst_price = order.price.or(band_edge);
        let fee_ppm = rules.taker_fee_ppm;
        Self { account, account_id, market, order, quote_amount: None, worst_price, fee_ppm }
    }

    pub fn with_quote_amount(self, quote_amount: Option<Amount>) -> Self {
        Self { quote_amount, ..self }
    }

    pub fn can_rest(&self) -> bool {
        self.order.price.is_some()
            && !matches!(self.order.time_in_force, TimeInForce::Ioc | TimeInForce::Fok)
    }

    pub fn accepts_price(&self, price: u64) -> bool {
        self.worst_price.is_none_or(|worst| match self.order.side {
            Side::Buy => price <= worst.0,
            Side::Sell => price >= worst.0,
        })
    }

    /// Limits a market buy to the lots that it can pay for. Other orders were checked in advance.
    fn limit_quantity(&self, units: &Units, price: u64, quantity: u64, available: u128) -> u64 {
        match (self.order.side, self.order.price) {
            (Side::Buy, None) => {
                units.count_affordable_lots(price, quantity, self.fee_ppm, available)
            }
            _ => quantity,
        }
    }
}

/// Counts and limits the price levels and resting orders that the checks of one order read.
#[derive(Default)]
pub(super) struct Scan {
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

/// One side of a fill.
struct Party {
    account: AccountId,
    funding_slot: BalanceSlot,
    fee: u128,
}

impl ShardEngine {
    /// Checks `post_only`, `fok` and the fill limit against the book as it would be without `target`.
    pub(super) fn check_against_book(
        &self,
        taker: &Taker,
        target: Option<&RestingOrder>,
        available: u128,
        scan: &Scan,
    ) -> Result<(), RejectReason> {
        let list_crossed_orders = || {
            (self.books.list_orders(taker.market, taker.order.side.opposite(), None))
                .take_while(|maker| taker.accepts_price(maker.price))
                .filter(|maker| target.is_none_or(|target| target.sequence != maker.sequence))
        };
        // The best price is in the cache, and usually decides without reading an order.
        let may_cross = || {
            let best = self.books.levels.get_best_price(taker.market, taker.order.side.opposite());
            best.is_some_and(|price| taker.accepts_price(price))
        };
        let plan_fills = || {
            let makers = scan.visit_items(list_crossed_orders(), self.get_scan_limit(taker));
            self.plan_fills(taker, makers, available)
        };
        let quantity = taker.order.quantity.0;
        match taker.order.time_in_force {
            TimeInForce::PostOnly => {
                let would_cross = may_cross() && list_crossed_orders().next().is_some();
                reject_if(would_cross, RejectReason::WouldCross)?;
            }
            TimeInForce::Fok => {
                let can_fill = self.may_fill(taker, available)
                    && self.has_depth(taker, scan)
                    && plan_fills().sum::<u64>() == quantity;
                scan.check_completeness()?;
                reject_if(!can_fill, RejectReason::InsufficientLiquidity)?;
            }
            _ if taker.quote_amount.is_some() => {
                reject_if(!may_cross(), RejectReason::InsufficientLiquidity)?;
            }
            _ => {}
        }
        let max_fill_count = quantity.min(self.books.slots.len() as u64);
        let has_too_many_fills = max_fill_count > MAX_FILLS_PER_ORDER as u64
            && may_cross()
            && plan_fills().nth(MAX_FILLS_PER_ORDER).is_some();
        scan.check_completeness()?;
        reject_if(has_too_many_fills, RejectReason::TooManyFills)
    }

    /// Checks that a `BuyWithQuote` pays for 1 to `u64::MAX` lots at the best ask, and returns its
    /// required escrow.
    pub(super) fn validate_quote_amount(
        &self,
        taker: &Taker,
        Amount(amount): Amount,
    ) -> Result<u128, RejectReason> {
        let best = self.books.levels.get_best_price(taker.market, Side::Sell);
        let units = self.markets.get_units(taker.market);
        let lot_count = taker.limit_quantity(units, best.unwrap_or(1), 1, amount);
        reject_if(lot_count == 0, RejectReason::InvalidQuantity)?;
        // No lot costs less than the best ask without a fee, so this bounds the order's quantity.
        let lot_value = best.and_then(|price| units.compute_notional(price, 1));
        let can_overflow = self.has_capability(Capability::QuoteBuyOverflowCheck)
            && lot_value.is_some_and(|lot_value| amount / lot_value > u64::MAX.into());
        reject_if(can_overflow, RejectReason::Overflow).map(|()| amount)
    }

    fn get_scan_limit(&self, taker: &Taker) -> u64 {
        if self.has_capability(Capability::DepthIndex) {
            return self.get_index_threshold(taker);
        }
        if !self.has_capability(Capability::ScanLimit) {
            return u64::MAX;
        }
        let account_budget = self.accounts[taker.account].settings.extension.scan_budget;
        let shard_balance = self.extension.scan_budget.get_balance(self.sequence);
        account_budget.get_balance(self.sequence).min(shard_balance)
    }

    pub(super) fn charge_rejected_scan(&mut self, taker: &Taker, scan: &Scan) {
        if scan.visit_count() == 0 {
            return;
        }
        self.meter.record_rejected_scan(taker.account_id, scan.visit_count());
        if self.has_capability(Capability::DepthIndex) {
            let budget = &mut self.extension.prefix.unindexed_scan_budget;
            budget.spend_work(scan.visit_count(), self.sequence);
        } else if self.has_capability(Capability::ScanLimit) {
            let extension = &mut self.accounts[taker.account].settings_mut().extension;
            extension.scan_budget.spend_work(scan.visit_count(), self.sequence);
            self.extension.scan_budget.spend_work(scan.visit_count(), self.sequence);
        }
    }

    /// A necessary condition for a complete fill that takes constant time: the opposite side has
    /// enough lots, and `available` pays for them at its best price.
    fn may_fill(&self, taker: &Taker, available: u128) -> bool {
        let (side, quantity) = (taker.order.side.opposite(), taker.order.quantity.0);
        let (levels, units) = (&self.books.levels, self.markets.get_units(taker.market));
        // Each fill rounds its own fee down, so only 0 is a lower bound of the sum of the fees.
        let fee_ppm =
            if self.has_capability(Capability::ExactFillOrKill) { 0 } else { taker.fee_ppm };
        let taker = &Taker { fee_ppm, ..*taker };
        let is_affordable =
            |price| taker.limit_quantity(units, price, quantity, available) == quantity;
        levels.count_side_lots(taker.market, side) >= quantity.into()
            && levels.get_best_price(taker.market, side).is_some_and(is_affordable)
    }

    /// A necessary condition for a complete fill that reads price levels instead of orders.
    fn has_depth(&self, taker: &Taker, scan: &Scan) -> bool {
        let mut depth = 0;
        let levels = self.books.list_levels(taker.market, taker.order.side.opposite());
        let crossed_levels = levels.take_while(|&(price, _)| taker.accepts_price(price));
        scan.visit_items(crossed_levels, self.get_scan_limit(taker)).any(|(_, lot_count)| {
            depth += lot_count;
            depth >= u128::from(taker.order.quantity.0)
        })
    }

    /// The quantities that `match_order` would fill against `makers`.
    pub(super) fn plan_fills<'a>(
        &self,
        taker: &Taker,
        makers: impl Iterator<Item = &'a RestingOrder>,
        mut available: u128,
    ) -> impl Iterator<Item = u64> {
        let units = self.markets.get_units(taker.market);
        let cancels_maker = taker.order.self_trade == SelfTradePrevention::CancelMaker;
        let mut makers = makers
            .take_while(move |maker| cancels_maker || maker.account != taker.account)
            .filter(|maker| maker.account != taker.account);
        let mut remaining = taker.order.quantity.0;
        std::iter::from_fn(move || {
            let maker = (remaining > 0).then(|| makers.next())??;
            let quantity =
                taker.limit_quantity(units, maker.price, remaining.min(maker.quantity), available);
            let cost = units.compute_escrow(taker.order.side, maker.price, quantity, taker.fee_ppm);
            available = available.checked_sub(cost?)?;
            remaining = if quantity < maker.quantity { 0 } else { remaining - quantity };
            (quantity > 0).then_some(quantity)
        })
    }

    pub(super) fn match_order(
        &mut self,
        taker: &Taker,
        number: OrderNumber,
        bot: u8,
        funding_slot: BalanceSlot,
    ) -> Outcome {
        let Order { side, self_trade, time_in_force, .. } = *taker.order;
        let mut fills = Vec::new();
        let mut remaining = taker.order.quantity.0;
        let mut prefetched_count = FILLS_PER_TAKER;
        let retained_escrow = (taker.quote_amount)
            .map_or(0, |amount| self.ledger.entries[funding_slot].available - amount.0);
        let limit_quantity = |engine: &Self, price, quantity| {
            let available = engine.ledger.entries[funding_slot].available - retained_escrow;
            taker.limit_quantity(engine.markets.get_units(taker.market), price, quantity, available)
        };
        let mut last_price = 0;
        let is_remainder_open = loop {
            let best = self.books.levels.get_best_price(taker.market, side.opposite());
            let Some(price) = best.filter(|&price| taker.accepts_price(price)) else {
                break taker.can_rest();
            };
            last_price = price;
            if prefetched_count == 0 {
                let (price, quantity) = (taker.worst_price, Quantity(remaining));
                self.prefetch_fills(taker.market, &Order { price, quantity, ..*taker.order });
                prefetched_count = FILLS_PER_WINDOW;
            }
            prefetched_count -= 1;
            let slot =
                self.books.get_first_order(LevelKey::new(taker.market, side.opposite(), price));
            let maker = self.books.get_order(slot);
            if maker.account == taker.account {
                if self_trade != SelfTradePrevention::CancelTaker {
                    self.remove_order(slot, RemovalCause::SelfTrade);
                }
                if self_trade == SelfTradePrevention::CancelMaker {
                    continue;
                }
                break false;
            }
            let quantity = limit_quantity(self, price, remaining.min(maker.quantity));
            if quantity == 0 {
                break false;
            }
            let is_last_fill = quantity == remaining || quantity < maker.quantity;
            fills.push(self.execute_fill(taker, funding_slot, slot, quantity, fills.len() as u32));
            remaining -= quantity;
            if is_last_fill {
                break false;
            }
        };
        assert!(
            time_in_force != TimeInForce::Fok || remaining == 0,
            "a fok order filled partially"
        );
        if taker.quote_amount.is_some() {
            remaining = limit_quantity(self, last_price, remaining);
        }
        let open_quantity = if is_remainder_open { remaining } else { 0 };
        if open_quantity > 0 {
            self.rest_order(taker, number, bot, funding_slot, open_quantity);
        }
        Outcome::Placed {
            fills,
            open_quantity: Quantity(open_quantity),
            cancelled_quantity: Quantity(remaining - open_quantity),
        }
    }

    /// Trades `quantity` against the order in `maker_slot` and returns the taker's fill.
    fn execute_fill(
        &mut self,
        taker: &Taker,
        funding_slot: BalanceSlot,
        maker_slot: OrderSlot,
        quantity: u64,
        fill_index: u32,
    ) -> Fill {
        let maker = *self.books.get_order(maker_slot);
        if self.has_capability(Capability::PublicTradeIds) {
            self.output.trade_ids.push(ShardTradeId { sequence: self.sequence, fill_index });
        }
        self.remove_quantity(maker_slot, &maker, quantity, BookChangeKind::Traded);

        let units = self.markets.get_units(taker.market);
        let amounts =
            units.compute_base(quantity).zip(units.compute_notional(maker.price, quantity));
        let (base, notional) = amounts.expect("the amounts of a resting order fit 128 bits");
        let taker_party = Party {
            account: taker.account_id,
            funding_slot,
            fee: compute_fee(notional, taker.fee_ppm),
        };
        let maker_party = Party {
            account: self.accounts[maker.account].id,
            funding_slot: maker.funding_slot,
            fee: compute_fee(notional, maker.fee_ppm),
        };
        let (buyer, seller) = match maker.side {
            Side::Buy => (&maker_party, &taker_party),
            Side::Sell => (&taker_party, &maker_party),
        };
        self.ledger.transfer(seller.funding_slot, Some(buyer.account), base);
        self.ledger.transfer(buyer.funding_slot, Some(seller.account), notional - seller.fee);
        self.ledger.transfer(buyer.funding_slot, None, buyer.fee + seller.fee);

        let create_fill = |fee| Fill {
            price: Price(maker.price),
            quantity: Quantity(quantity),
            fee: Amount(fee),
        };
        let record = Record::MakerFill {
            sequence: self.sequence,
            fill_index,
            pair: taker.order.pair,
            order: maker.number,
            side: maker.side,
            fill: create_fill(maker_party.fee),
            open_quantity: Quantity(maker.quantity - quantity),
        };
        self.output.push_record(Routing::to_readers(maker.account), &record);
        create_fill(taker_party.fee)
    }

    fn rest_order(
        &mut self,
        taker: &Taker,
        number: OrderNumber,
        bot: u8,
        funding_slot: BalanceSlot,
        quantity: u64,
    ) {
        let order = RestingOrder {
            number,
            sequence: self.sequence,
            price: taker.order.price.expect("only a limit order can rest").0,
            quantity,
            expires_at: match taker.order.time_in_force {
                TimeInForce::GoodTillTime(expiry) => expiry,
                _ => Timestamp::ZERO,
            },
            account: taker.account,
            funding_slot,
            fee_ppm: self.markets.get_rules(taker.market).maker_fee_ppm,
            market: taker.market,
            side: taker.order.side,
            bot,
            links: Default::default(),
        };
        let reserve = order.compute_reserve(self.markets.get_units(taker.market), quantity);
        self.ledger.reserve(funding_slot, reserve);
        self.books.insert_order(order);
        self.publish_book_change(BookChangeKind::Added, &order, quantity);
    }
}
