//! Stop orders and brackets.

use super::ReferenceShard;
use super::book::{OrderId, RestingOrder, Trigger};
use super::placement::get_expiry;
use super::venue::require_that;
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RejectReason::*};
use qcx_protocol::query::OpenOrder;
use qcx_protocol::stop::{StopOrder, StopPlacement, TriggeredOrder};
use qcx_protocol::*;

fn has_reached(terms: &StopOrder, price: Price) -> bool {
    price == terms.stop_price || (price > terms.stop_price) == (terms.order.side == Side::Buy)
}

/// The highest price that either part of a buy can pay, with 10% above the stop for a market order.
pub fn compute_reserved_price(terms: &StopOrder) -> Price {
    let margin_price = u64::try_from(u128::from(terms.stop_price.0) * 11 / 10).unwrap_or(u64::MAX);
    let prices = [terms.order.price.or(Some(Price(margin_price))), terms.take_profit_price];
    prices.into_iter().flatten().max().expect("the first price is present")
}

impl ReferenceShard {
    pub(super) fn place_stop(
        &mut self,
        id @ (account, number): OrderId,
        &StopPlacement { stop_order: terms, target }: &StopPlacement,
    ) -> Result<Outcome, RejectReason> {
        let StopOrder { order, stop_price, take_profit_price } = terms;
        let Order { pair, side, quantity, .. } = order;
        if let Some(target) = target
            && let Some(expected) = target.open_quantity
        {
            let open_quantity = self.find_target(account, pair, target.number)?.open_quantity;
            require_that(open_quantity == expected, TargetChanged)?;
        }
        let target = target.map(|target| target.number);
        let mut taker = self.create_taker(account, order, target, None)?;
        let replaced = target.and_then(|target| self.book.get_resting_order((account, target)));
        require_that(replaced.is_none_or(|order| order.trigger.is_some()), TargetWithoutStop)?;
        require_that(quantity.0 > 0, InvalidQuantity)?;
        let needs_price = order.time_in_force == TimeInForce::PostOnly;
        require_that(stop_price.0 > 0 && (order.price.is_some() || !needs_price), InvalidPrice)?;
        let expires_at = get_expiry(&order);
        taker.order.time_in_force = expires_at.map_or(TimeInForce::Gtc, TimeInForce::GoodTillTime);
        let mut price = order.price.unwrap_or(stop_price);
        taker.order.price = Some(price);
        self.validate_terms(&taker)?;
        if let Some(take_profit_price) = take_profit_price {
            price = take_profit_price;
            taker.order.price = Some(price);
            self.validate_terms(&taker)?;
            require_that(!has_reached(&terms, price), InvalidTakeProfit)?;
        }
        let recent = self.recent_prices.get(&pair);
        require_that(
            recent.is_none_or(|recent| !has_reached(&terms, recent.last_price)),
            WouldTrigger,
        )?;

        let (listing, reserved_price) = (taker.listing, compute_reserved_price(&terms));
        let (maker_fee_ppm, taker_fee_ppm) =
            (listing.rules.maker_fee_ppm, listing.rules.taker_fee_ppm);
        let reserved_fee_ppm = maker_fee_ppm.max(taker_fee_ppm);
        let cost = listing.compute_cost(side, reserved_price, quantity, reserved_fee_ppm);
        require_that(
            cost.ok_or(Overflow)? <= self.compute_available_escrow(&taker),
            InsufficientEscrow,
        )?;

        let (outcome, open_quantity) = if take_profit_price.is_some() {
            let outcome = self.place_order(id, taker.order, target, None)?;
            let Some(rested) = self.book.get_order(id) else { return Ok(outcome) };
            self.remove_quantity(id, rested.open_quantity);
            (outcome, rested.open_quantity)
        } else {
            if let Some(target) = taker.replaced {
                self.remove_quantity((account, target.number), target.open_quantity);
            }
            let (fills, cancelled_quantity) = (Vec::new(), Quantity(0));
            (Outcome::Placed { fills, open_quantity: quantity, cancelled_quantity }, quantity)
        };
        let order = OpenOrder { number, pair, side, price, open_quantity, sequence: self.sequence };
        let trigger = Some(Trigger { terms, reserved_price, reserved_fee_ppm });
        let rates = self.find_rates(account, pair);
        self.insert_order(account, RestingOrder { order, rates, expires_at, trigger });
        Ok(outcome)
    }

    /// Executes the stops that the current event's trades trigger, and returns all their records.
    pub(super) fn execute_stops(&mut self) -> Vec<(AccountId, Record)> {
        let mut records = Vec::new();
        while let Some((id @ (account, number), resting)) = self.find_next_stop() {
            self.sequence += 1;
            let quantity = resting.order.open_quantity;
            let order = Order { quantity, ..resting.trigger.expect("it is a stop").terms.order };
            self.remove_quantity(id, quantity);
            let outcome = self.place_order(id, order, None, None).unwrap_or_else(Outcome::Rejected);
            let triggered = TriggeredOrder { sequence: self.sequence, number, order, outcome };
            records.append(&mut self.notifications);
            records.push((account, Record::Triggered(triggered.into())));
            records.extend(self.annotation.take());
        }
        self.traded_prices.clear();
        records
    }

    fn find_next_stop(&self) -> Option<(OrderId, RestingOrder)> {
        let extremes = [self.traded_prices.last()?, self.traded_prices.first()?];
        let candidates = [Side::Buy, Side::Sell].into_iter().zip(extremes);
        let candidates = candidates.filter_map(|(side, &(pair, price))| {
            let first = self.book.iter_stops(pair, side).next()?;
            has_reached(&first.1.trigger?.terms, price).then_some(first)
        });
        candidates.min_by_key(|(_, resting)| resting.order.sequence)
    }
}
