//! `place` and `replace`. An order is validated and planned against the unchanged state, and the
//! plan is applied only if nothing rejects it.

use super::ReferenceShard;
use super::book::OrderId;
use super::listing::Listing;
use qcx_protocol::event::{Order, SelfTradePrevention, Side, TimeInForce};
use qcx_protocol::outcome::{Fill, Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::query::OpenOrder;
use qcx_protocol::*;

/// An incoming order with everything that its validation and planning depend on.
struct Taker {
    account: AccountId,
    order: Order,
    listing: Listing,
    /// The target of a `replace`, which counts as already cancelled.
    replaced: Option<OpenOrder>,
}

enum Step {
    Trade { maker: AccountId, resting: OpenOrder, quantity: Quantity },
    CancelOwnOrder(OpenOrder),
}

struct Plan {
    steps: Vec<Step>,
    remainder: Quantity,
    is_taker_cancelled: bool,
}

impl ReferenceShard {
    pub(super) fn place_order(
        &mut self,
        (account, number): OrderId,
        order: Order,
        replaced: Option<OpenOrder>,
    ) -> Result<Outcome, RejectReason> {
        let taker = Taker { account, order, listing: self.find_listing(order.pair)?, replaced };
        self.validate_order(&taker)?;
        let plan = self.plan_matching(&taker);
        if order.time_in_force == TimeInForce::Fok && plan.remainder.0 > 0 {
            return Err(RejectReason::InsufficientLiquidity);
        }

        if let Some(target) = replaced {
            self.release_quantity((account, target.number), target.open_quantity);
        }
        let mut fills = Vec::new();
        for step in plan.steps {
            match step {
                Step::Trade { maker, resting, quantity } => {
                    let fill_index = fills.len() as u32;
                    fills.push(self.settle_trade(&taker, maker, resting, quantity, fill_index));
                }
                Step::CancelOwnOrder(resting) => {
                    self.remove_order(account, resting, RemovalCause::SelfTrade);
                }
            }
        }
        let may_rest = order.time_in_force != TimeInForce::Ioc && !plan.is_taker_cancelled;
        let (open_quantity, cancelled_quantity) = match order.price {
            Some(price) if may_rest && plan.remainder.0 > 0 => {
                self.rest_order(&taker, number, price, plan.remainder);
                (plan.remainder, Quantity(0))
            }
            _ => (Quantity(0), plan.remainder),
        };
        Ok(Outcome::Placed { fills, open_quantity, cancelled_quantity })
    }

    fn validate_order(&self, taker: &Taker) -> Result<(), RejectReason> {
        let Taker { order, listing, .. } = taker;
        let is_post_only = order.time_in_force == TimeInForce::PostOnly;
        if order.quantity.0 == 0 {
            return Err(RejectReason::InvalidQuantity);
        }
        if order.price == Some(Price(0)) || (order.price.is_none() && is_post_only) {
            return Err(RejectReason::InvalidPrice);
        }
        let base_amount = listing.compute_base_amount(order.quantity);
        // A market order has no price, so a market buy requires no escrow in advance.
        let quote_amount =
            listing.compute_quote_amount(order.price.unwrap_or(Price(0)), order.quantity);
        let required_escrow = match (order.side, base_amount, quote_amount) {
            (Side::Buy, Some(_), Some(amount)) | (Side::Sell, Some(amount), Some(_)) => amount,
            _ => return Err(RejectReason::Overflow),
        };
        if required_escrow > self.compute_available_escrow(taker) {
            return Err(RejectReason::InsufficientEscrow);
        }
        if is_post_only && self.iter_crossing_orders(taker).next().is_some() {
            return Err(RejectReason::WouldCross);
        }
        Ok(())
    }

    fn compute_available_escrow(&self, taker: &Taker) -> u128 {
        let Taker { account, order, listing, replaced } = taker;
        let released = (replaced.filter(|target| target.side == order.side))
            .map_or(0, |old| listing.compute_escrow(old.side, old.price, old.open_quantity));
        self.ledger.get_available(*account, listing.get_escrow_asset(order.side)) + released
    }

    /// Iterates, in priority order, over the resting orders within the taker's limit price.
    fn iter_crossing_orders(&self, taker: &Taker) -> impl Iterator<Item = (AccountId, OpenOrder)> {
        let Order { pair, side, price, .. } = taker.order;
        let replaced_sequence = taker.replaced.map(|target| target.sequence);
        (self.book.iter_side(pair, side.opposite()))
            .filter(move |(_, resting)| Some(resting.sequence) != replaced_sequence)
            .take_while(move |(_, resting)| match (side, price) {
                (_, None) => true,
                (Side::Buy, Some(limit)) => resting.price <= limit,
                (Side::Sell, Some(limit)) => resting.price >= limit,
            })
    }

    fn plan_matching(&self, taker: &Taker) -> Plan {
        let order = taker.order;
        let is_market_buy = order.price.is_none() && order.side == Side::Buy;
        let mut quote_budget = is_market_buy.then(|| self.compute_available_escrow(taker));
        let mut plan =
            Plan { steps: Vec::new(), remainder: order.quantity, is_taker_cancelled: false };
        for (maker, resting) in self.iter_crossing_orders(taker) {
            let mut quantity = plan.remainder.min(resting.open_quantity);
            let lot_cost = (taker.listing.compute_quote_amount(resting.price, Quantity(1)))
                .expect("the resting order's quote amount does not overflow");
            if let Some(budget) = quote_budget {
                quantity.0 = u128::from(quantity.0).min(budget / lot_cost) as u64;
            }
            if quantity.0 == 0 {
                break;
            }
            if maker != taker.account {
                plan.steps.push(Step::Trade { maker, resting, quantity });
                plan.remainder.0 -= quantity.0;
                quote_budget = quote_budget.map(|left| left - lot_cost * u128::from(quantity.0));
                continue;
            }
            if order.self_trade != SelfTradePrevention::CancelTaker {
                plan.steps.push(Step::CancelOwnOrder(resting));
            }
            if order.self_trade != SelfTradePrevention::CancelMaker {
                plan.is_taker_cancelled = true;
                break;
            }
        }
        plan
    }

    /// Trades `quantity` at the price of `resting`, notifies `maker` and returns the taker's fill.
    fn settle_trade(
        &mut self,
        taker: &Taker,
        maker: AccountId,
        resting: OpenOrder,
        quantity: Quantity,
        fill_index: u32,
    ) -> Fill {
        let OpenOrder { number, pair, side, price, .. } = resting;
        let open_quantity = self.release_quantity((maker, number), quantity);
        for (payer, payee, side) in
            [(maker, taker.account, side), (taker.account, maker, side.opposite())]
        {
            let amount = taker.listing.compute_escrow(side, price, quantity);
            self.ledger.transfer(payer, payee, taker.listing.get_escrow_asset(side), amount);
        }
        let fill = Fill { price, quantity, fee: Amount::ZERO };
        let (sequence, order) = (self.sequence, number);
        let record =
            Record::MakerFill { sequence, fill_index, pair, order, side, fill, open_quantity };
        self.notifications.push((maker, record));
        fill
    }

    fn rest_order(&mut self, taker: &Taker, number: OrderNumber, price: Price, quantity: Quantity) {
        let Order { pair, side, .. } = taker.order;
        let escrow = taker.listing.compute_escrow(side, price, quantity);
        self.ledger.reserve(taker.account, taker.listing.get_escrow_asset(side), escrow);
        let sequence = self.sequence;
        let order = OpenOrder { number, pair, side, price, open_quantity: quantity, sequence };
        self.book.insert_order(taker.account, order);
    }
}
