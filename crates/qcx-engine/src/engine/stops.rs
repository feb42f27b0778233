//! Places stop orders and brackets, and executes those that an event's trades have triggered.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::AccountIndex;
use crate::book::{OrderKind, OrderSlot, RestingOrder};
use crate::market::MarketIndex;
use crate::matching::Taker;
use crate::metering::EVENT_WORK;
use crate::output::Routing;
use crate::stops::{Stop, TradedRange};
use qcx_protocol::event::{Order, TimeInForce};
use qcx_protocol::market_data::BookChangeKind;
use qcx_protocol::outcome::{Outcome, Record, RejectReason};
use qcx_protocol::stop::{ReplaceTarget, StopOrder, StopPlacement, TriggeredOrder};
use qcx_protocol::{OrderNumber, Price, Quantity};

/// Returns `order` as it waits for the trigger, with `price`.
fn to_waiting_order(order: &Order, price: Price) -> Order {
    let time_in_force = match order.time_in_force {
        TimeInForce::GoodTillTime(_) => order.time_in_force,
        _ => TimeInForce::Gtc,
    };
    Order { price: Some(price), time_in_force, ..*order }
}

impl ShardEngine {
    pub(super) fn place_stop(
        &mut self,
        account: AccountIndex,
        number: OrderNumber,
        bot: u8,
        &StopPlacement { stop_order: terms, target }: &StopPlacement,
    ) -> ActionResult {
        let StopOrder { ref order, stop_price, take_profit_price } = terms;
        if let Some(ReplaceTarget { number, open_quantity: Some(expected) }) = target {
            self.check_open_quantity(account, order.pair, number, expected)?;
        }
        let (market, target_slot) =
            self.admit_order(account, order, target.map(|target| target.number))?;
        let target_kind = target_slot.map(|slot| self.books.get_order(slot).kind);
        reject_if(target_kind == Some(OrderKind::Limit), RejectReason::TargetWithoutStop)?;
        self.validate_stop(account, market, &terms, target.is_some())?;

        let waiting =
            to_waiting_order(order, take_profit_price.or(order.price).unwrap_or(stop_price));
        let mut taker = Taker::new(account, &self.markets, market, &waiting, None);
        let escrow_fee_ppm = taker.fee_ppm.max(self.markets.get_rules(market).maker_fee_ppm);
        let (price, quantity) = (terms.get_escrow_price().0, order.quantity.0);
        let escrow = taker.units.compute_escrow(order.side, price, quantity, escrow_fee_ppm);
        let (funding_slot, available) =
            self.find_funding(&taker, target_slot, escrow.ok_or(RejectReason::Overflow)?)?;
        if take_profit_price.is_some() {
            self.apply_protection(&mut taker, target_slot)?;
            self.check_against_book(&taker, target_slot, available)?;
        }

        let funding_slot = funding_slot.expect("a stop order requires a positive escrow");
        target_slot.into_iter().for_each(|slot| self.cancel_order(slot));
        let outcome = if take_profit_price.is_some() {
            self.execute_order(&taker, number, bot, funding_slot, available)
        } else {
            let order = self.create_resting_order(&taker, number, bot, funding_slot, quantity);
            self.books.insert_order(RestingOrder { kind: OrderKind::Stop, ..order });
            self.meter.add_book_change(false);
            let (open_quantity, cancelled_quantity) = (Quantity(quantity), Quantity(0));
            Outcome::Placed { fills: Vec::new(), open_quantity, cancelled_quantity }
        };
        if let Some(slot) = self.books.find_order(account, market, number) {
            self.attach_stop(Stop { slot, terms, escrow_fee_ppm });
        }
        Ok(outcome)
    }

    fn validate_stop(
        &self,
        account: AccountIndex,
        market: MarketIndex,
        terms: &StopOrder,
        is_replace: bool,
    ) -> Result<(), RejectReason> {
        let StopOrder { ref order, stop_price, take_profit_price } = *terms;
        reject_if(order.quantity.0 == 0, RejectReason::InvalidQuantity)?;
        let is_price_missing =
            order.price.is_none() && order.time_in_force == TimeInForce::PostOnly;
        reject_if(stop_price.0 == 0 || is_price_missing, RejectReason::InvalidPrice)?;
        for price in [order.price.or(Some(stop_price)), take_profit_price].into_iter().flatten() {
            let waiting = to_waiting_order(order, price);
            let taker = Taker::new(account, &self.markets, market, &waiting, None);
            self.validate_order(&taker, is_replace)?;
        }
        let is_trigger = |price| terms.is_triggered_by(price);
        reject_if(take_profit_price.is_some_and(is_trigger), RejectReason::InvalidTakeProfit)?;
        let last_price = self.get_protection(market).get_last_price().map(Price);
        reject_if(last_price.is_some_and(is_trigger), RejectReason::WouldTrigger)
    }

    /// The order in `stop.slot` is a new stop order, or a limit order that becomes a bracket.
    fn attach_stop(&mut self, stop: Stop) {
        let order = self.books.slots.get_mut(stop.slot).as_order_mut();
        let units = self.markets.get_units(order.market);
        if order.kind == OrderKind::Limit {
            self.ledger.release_escrow(units, order, order.quantity);
            order.kind = OrderKind::Bracket;
        }
        self.ledger.reserve_escrow(units, &stop.to_funded_order(order));
        self.stops.insert_stop(order, stop);
    }

    /// `apply_reduction` for an order with a stop.
    #[cold]
    pub(super) fn apply_stop_reduction(
        &mut self,
        order: &RestingOrder,
        quantity: u64,
        kind: BookChangeKind,
    ) {
        let funded = self.stops.get_stop(order).to_funded_order(order);
        self.ledger.release_escrow(self.markets.get_units(order.market), &funded, quantity);
        if quantity == order.quantity {
            self.stops.remove_stop(order);
        }
        match order.kind {
            OrderKind::Stop => self.meter.add_book_change(false),
            _ => self.publish_book_change(kind, order, quantity),
        }
    }

    /// Records the first and the last price at which one taker has traded.
    #[inline]
    pub(super) fn extend_traded_range(&mut self, market: MarketIndex, prices: [u64; 2]) {
        if !self.stops.is_empty() {
            let empty = TradedRange { market, min_price: u64::MAX, max_price: 0 };
            let range = self.traded_range.get_or_insert(empty);
            range.min_price = prices.into_iter().fold(range.min_price, u64::min);
            range.max_price = prices.into_iter().fold(range.max_price, u64::max);
        }
    }

    /// Call it after an event's records. It ends because no triggered order places a stop.
    #[inline]
    pub(super) fn execute_triggered_stops(&mut self) {
        while let Some(range) = self.traded_range {
            match self.stops.find_next_triggered(range) {
                Some(slot) => self.execute_stop(slot),
                None => self.traded_range = None,
            }
        }
    }

    #[cold]
    fn execute_stop(&mut self, slot: OrderSlot) {
        let waiting = self.books.get_order(slot);
        let RestingOrder { account, number, bot, quantity, .. } = *waiting;
        let order =
            Order { quantity: Quantity(quantity), ..self.stops.get_stop(waiting).terms.order };
        self.sequence += 1;
        let start_total = self.meter.total();
        self.meter.add_work(EVENT_WORK);
        self.cancel_order(slot);
        let result = self.place_order(account, number, bot, &order, None, None);
        self.meter.attribute_work(self.accounts[account].id, self.meter.total() - start_total);
        let (sequence, outcome) = (self.sequence, result.unwrap_or_else(Outcome::Rejected));
        let record = Record::Triggered(TriggeredOrder { sequence, number, order, outcome }.into());
        self.output.push_record(Routing::to_readers(account), record);
        self.annotate_outcome(Routing::to_readers(account), number);
    }
}
