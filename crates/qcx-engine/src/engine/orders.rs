//! Validation of order events, and cancellation. Every check precedes the first change.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::AccountIndex;
use crate::book::{OrderKind, OrderSlot, RestingOrder};
use crate::ledger::BalanceSlot;
use crate::market::MarketIndex;
use crate::matching::Taker;
use crate::output::Routing;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::market_data::{BookChange, BookChangeKind};
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::rules::{DEFAULT_MAX_OPEN_ORDERS, MarketStatus};
use qcx_protocol::{Amount, OrderNumber, PairId, Price, Quantity};

impl ShardEngine {
    fn find_active_market(&self, pair: PairId) -> Result<MarketIndex, RejectReason> {
        let market = self.markets.find_pair(pair).ok_or(RejectReason::UnknownPair)?;
        if self.get_status(market) == MarketStatus::Halted {
            // A delisted pair is also halted.
            return self.find_listed_market(pair).and(Err(RejectReason::MarketHalted));
        }
        Ok(market)
    }

    /// The stricter of the pair's and the venue's status.
    pub(super) fn get_status(&self, market: MarketIndex) -> MarketStatus {
        self.markets.get_rules(market).status.max(self.controls.venue_status)
    }

    /// Places `order`. With a `target`, it is a replace. With a `quote_amount`, it is a market buy
    /// that spends at most that amount.
    pub(super) fn place_order(
        &mut self,
        account: AccountIndex,
        number: OrderNumber,
        bot: u8,
        order: &Order,
        target: Option<OrderNumber>,
        quote_amount: Option<Amount>,
    ) -> ActionResult {
        let (market, target_slot) = self.admit_order(account, order, target)?;
        let mut taker = Taker::new(account, &self.markets, market, order, quote_amount);
        let required_escrow = match quote_amount {
            Some(amount) => self.validate_quote_amount(&taker, amount)?,
            None => self.validate_order(&taker, target.is_some())?,
        };
        let (funding_slot, available) = self.find_funding(&taker, target_slot, required_escrow)?;
        let available = quote_amount.map_or(available, |amount| amount.0);
        self.apply_protection(&mut taker, target_slot)?;
        self.check_against_book(&taker, target_slot, available)?;

        if let Some(slot) = target_slot {
            self.cancel_order(slot);
        }
        let funding_slot = funding_slot.unwrap_or_else(|| {
            let asset = taker.units.get_funding_asset(order.side);
            self.ledger.find_or_create_slot(Some(self.accounts[account].id), asset)
        });
        Ok(self.execute_order(&taker, number, bot, funding_slot, available))
    }

    /// Checks that the account may place `order` now, and returns its market and its target's slot.
    #[inline(always)]
    pub(super) fn admit_order(
        &self,
        account: AccountIndex,
        order: &Order,
        target: Option<OrderNumber>,
    ) -> Result<(MarketIndex, Option<OrderSlot>), RejectReason> {
        let market = self.find_active_market(order.pair)?;
        reject_if(self.accounts[account].is_frozen, RejectReason::AccountFrozen)?;
        reject_if(self.get_status(market) == MarketStatus::CancelOnly, RejectReason::CancelOnly)?;
        self.check_mode(market, order)?;
        let find_target = |target| {
            self.books.find_order(account, market, target).ok_or(RejectReason::UnknownTarget)
        };
        Ok((market, target.map(find_target).transpose()?))
    }

    /// Returns the balance from which `taker` pays, and what it holds once the target is cancelled.
    #[inline(always)]
    pub(super) fn find_funding(
        &self,
        taker: &Taker,
        target_slot: Option<OrderSlot>,
        required_escrow: u128,
    ) -> Result<(Option<BalanceSlot>, u128), RejectReason> {
        let (units, side) = (&taker.units, taker.order.side);
        let (funding_slot, released_escrow) =
            match target_slot.map(|slot| self.books.get_order(slot)) {
                Some(target) if target.side == side => {
                    let funded = match target.kind {
                        OrderKind::Limit => target,
                        _ => &self.stops.get_stop(target).to_funded_order(target),
                    };
                    (Some(target.funding_slot), funded.compute_reserve(units, target.quantity))
                }
                _ => {
                    let owner = Some(self.accounts[taker.account].id);
                    (self.ledger.find_slot(owner, units.get_funding_asset(side)), 0)
                }
            };
        let available =
            released_escrow + funding_slot.map_or(0, |slot| self.ledger.entries[slot].available);
        reject_if(required_escrow > available, RejectReason::InsufficientEscrow)?;
        Ok((funding_slot, available))
    }

    pub(super) fn check_open_quantity(
        &self,
        account: AccountIndex,
        pair: PairId,
        target: OrderNumber,
        expected: Quantity,
    ) -> Result<(), RejectReason> {
        let market = self.find_active_market(pair)?;
        let slot =
            self.books.find_order(account, market, target).ok_or(RejectReason::UnknownTarget)?;
        reject_if(self.books.get_order(slot).quantity != expected.0, RejectReason::TargetChanged)
    }

    /// Checks that a `BuyWithQuote` pays for 1 to `u64::MAX` lots at the best ask, and returns its
    /// required escrow.
    fn validate_quote_amount(
        &self,
        taker: &Taker,
        Amount(amount): Amount,
    ) -> Result<u128, RejectReason> {
        let best_ask = self.books.levels.get_best_price(taker.market, Side::Sell);
        let lot_cost =
            taker.units.compute_escrow(Side::Buy, best_ask.unwrap_or(1), 1, taker.fee_ppm);
        reject_if(lot_cost.is_none_or(|cost| cost > amount), RejectReason::InvalidQuantity)?;
        // No lot costs less than the best ask without a fee, so this bounds the order's quantity.
        let lot_value = best_ask.and_then(|price| taker.units.compute_notional(price, 1));
        let can_overflow = self.has_capability(Capability::QuoteBuyOverflowCheck)
            && lot_value.is_some_and(|lot_value| amount / lot_value > u64::MAX.into());
        reject_if(can_overflow, RejectReason::Overflow).map(|()| amount)
    }

    /// Checks the order against the pair's rules and returns the escrow that it requires.
    #[inline(always)]
    pub(super) fn validate_order(
        &self,
        taker: &Taker,
        is_replace: bool,
    ) -> Result<u128, RejectReason> {
        let Order { side, price, quantity: Quantity(quantity), time_in_force, .. } = *taker.order;
        let (units, rules) = (&taker.units, self.markets.get_rules(taker.market));
        reject_if(quantity == 0, RejectReason::InvalidQuantity)?;
        let is_price_missing = price.is_none() && time_in_force == TimeInForce::PostOnly;
        reject_if(price == Some(Price(0)) || is_price_missing, RejectReason::InvalidPrice)?;
        if let TimeInForce::GoodTillTime(expiry) = time_in_force {
            reject_if(expiry <= self.time, RejectReason::AlreadyExpired)?;
        }

        // A market buy requires no escrow in advance: matching limits it to what it can pay for.
        let ticks = price.map_or(0, |price| price.0);
        let fee_ppm = rules.maker_fee_ppm.max(rules.taker_fee_ppm);
        units.compute_base(quantity).ok_or(RejectReason::Overflow)?;
        let notional = units.compute_notional(ticks, quantity).ok_or(RejectReason::Overflow)?;
        let escrow =
            units.compute_escrow(side, ticks, quantity, fee_ppm).ok_or(RejectReason::Overflow)?;

        if let Some(price) = price {
            let is_outside =
                rules.price_band.is_some_and(|band| price < band.min || price > band.max);
            reject_if(is_outside, RejectReason::OutsidePriceBand)?;
            reject_if(notional < rules.min_notional.0, RejectReason::BelowMinNotional)?;
        }
        let default_limit = self
            .has_capability(Capability::DefaultOpenOrderLimit)
            .then_some(DEFAULT_MAX_OPEN_ORDERS);
        if let Some(limit) = rules.max_open_orders.or(default_limit).filter(|_| taker.can_rest()) {
            let open_count =
                self.books.count_account_orders(taker.account) - usize::from(is_replace);
            reject_if(open_count >= limit as usize, RejectReason::TooManyOpenOrders)?;
        }
        Ok(escrow)
    }

    pub(super) fn reduce_order(
        &mut self,
        account: AccountIndex,
        pair: PairId,
        target: OrderNumber,
        quantity: u64,
    ) -> ActionResult {
        let market = self.find_active_market(pair)?;
        let slot =
            self.books.find_order(account, market, target).ok_or(RejectReason::UnknownTarget)?;
        reject_if(quantity == 0, RejectReason::InvalidQuantity)?;
        let order = *self.books.get_order(slot);
        let quantity = quantity.min(order.quantity);
        self.books.reduce_order(slot, quantity);
        self.apply_reduction(&order, quantity, BookChangeKind::Removed);
        Ok(Outcome::Reduced {
            cancelled_quantity: Quantity(quantity),
            open_quantity: Quantity(order.quantity - quantity),
        })
    }

    pub(super) fn cancel_all_orders(
        &mut self,
        account: AccountIndex,
        pair: PairId,
    ) -> ActionResult {
        let market = self.find_active_market(pair)?;
        let slots = self.books.detach_orders(account, market);
        self.remove_prefetched(&slots, |engine, slot| {
            let order = engine.books.take_detached_order(slot);
            engine.apply_reduction(&order, order.quantity, BookChangeKind::Removed);
        });
        Ok(Outcome::CancelledAll { order_count: slots.len() as u64 })
    }

    pub(super) fn cancel_order(&mut self, slot: OrderSlot) {
        let order = self.books.take_order(slot);
        self.apply_reduction(&order, order.quantity, BookChangeKind::Removed);
    }

    /// Cancels an order that its account did not ask to cancel, and reports that to the account.
    pub(super) fn remove_order(&mut self, slot: OrderSlot, cause: RemovalCause) {
        let order = self.books.take_order(slot);
        self.apply_removal(&order, cause);
    }

    /// Settles and publishes the removal of `order`, which has left the book.
    pub(super) fn apply_removal(&mut self, order: &RestingOrder, cause: RemovalCause) {
        self.apply_reduction(order, order.quantity, BookChangeKind::Removed);
        let record = Record::OrderRemoved {
            sequence: self.sequence,
            pair: self.markets.get_pair(order.market),
            order: order.number,
            quantity: Quantity(order.quantity),
            cause,
        };
        self.output.push_record(Routing::to_readers(order.account), record);
    }

    pub(super) fn remove_account_orders(&mut self, account: AccountIndex, cause: RemovalCause) {
        let slots = Vec::from_iter(self.list_order_slots(account, OrderNumber(0)));
        self.remove_prefetched(&slots, |engine, slot| engine.remove_order(slot, cause));
    }

    /// Releases the escrow of `quantity` lots of `order`, which have left the book, and publishes that.
    pub(super) fn apply_reduction(
        &mut self,
        order: &RestingOrder,
        quantity: u64,
        kind: BookChangeKind,
    ) {
        if order.kind != OrderKind::Limit {
            return self.apply_stop_reduction(order, quantity, kind);
        }
        self.ledger.release_escrow(self.markets.get_units(order.market), order, quantity);
        self.publish_book_change(kind, order, quantity);
    }

    pub(super) fn publish_book_change(
        &mut self,
        kind: BookChangeKind,
        order: &RestingOrder,
        quantity: u64,
    ) {
        self.meter.add_book_change(kind == BookChangeKind::Traded);
        self.output.book_changes.push(BookChange {
            kind,
            pair: self.markets.get_pair(order.market),
            order_sequence: order.sequence,
            side: order.side,
            price: Price(order.price),
            quantity: Quantity(quantity),
        });
    }
}
