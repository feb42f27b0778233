//! `place`, `replace` and `buy_with_quote`. An order is validated and planned against the unchanged
//! state, and the plan is applied only if nothing rejects it.

use super::ReferenceShard;
use super::book::{OrderId, RestingOrder};
use super::listing::{Listing, compute_fee};
use super::venue::require_that;
use qcx_protocol::event::{Order, SelfTradePrevention, Side, TimeInForce};
use qcx_protocol::outcome::{
    CancelledRemainder, Fill, Outcome, Record, RejectReason, RemovalCause,
};
use qcx_protocol::protection::TradingMode;
use qcx_protocol::query::OpenOrder;
use qcx_protocol::rules::{DEFAULT_MAX_OPEN_ORDERS, MarketStatus, RulesVersion};
use qcx_protocol::*;

const MAX_FILLS_PER_ORDER: usize = 250_000;
const MAX_SCAN_BALANCE: u64 = 1_048_576;
const SCAN_REFILL_PER_EVENT: u64 = 64;
/// The shard's scan budget is this many times an account's.
const SHARD_SCAN_FACTOR: u64 = 4;

/// An incoming order with everything that its validation and planning depend on.
pub struct Taker {
    account: AccountId,
    pub order: Order,
    pub listing: Listing,
    /// The target of a `replace`, which counts as already cancelled.
    pub replaced: Option<OpenOrder>,
    /// The amount of a `buy_with_quote`, whose order has the largest quantity.
    quote_amount: Option<u128>,
    band_edge: Option<Price>,
}

impl Taker {
    fn accepts_price(&self, price: Price) -> bool {
        self.is_within_limit(price) && self.is_within_band(price)
    }

    fn is_within_band(&self, price: Price) -> bool {
        self.band_edge.is_none_or(|edge| match self.order.side {
            Side::Buy => price <= edge,
            Side::Sell => price >= edge,
        })
    }

    /// Whether the order's own limit accepts a price beyond the dynamic band.
    fn exceeds_band(&self) -> bool {
        let band = self.listing.rules.price_band;
        let limit = self.order.price.or(band.map(|band| match self.order.side {
            Side::Buy => band.max,
            Side::Sell => band.min,
        }));
        self.band_edge.is_some() && limit.is_none_or(|limit| !self.is_within_band(limit))
    }

    fn is_within_limit(&self, price: Price) -> bool {
        let (limit, band) = (self.order.price, self.listing.rules.price_band);
        match self.order.side {
            Side::Buy => limit.or(band.map(|band| band.max)).is_none_or(|max| price <= max),
            Side::Sell => limit.or(band.map(|band| band.min)).is_none_or(|min| price >= min),
        }
    }
}

enum Step {
    Trade { maker: AccountId, resting: OpenOrder, quantity: Quantity },
    CancelOwnOrder(OpenOrder),
}

struct Plan {
    steps: Vec<Step>,
    remainder: Quantity,
    is_taker_cancelled: bool,
    /// Whether the quantity or the escrow of the taker has run out at a resting order.
    is_exhausted: bool,
    /// The resting orders that were read, in total and until the first trade above the limit.
    read_count: u64,
    read_count_until_fill_limit: u64,
    trade_count: usize,
}

impl ReferenceShard {
    pub(super) fn create_taker(
        &self,
        account: AccountId,
        order: Order,
        target: Option<OrderNumber>,
        quote_amount: Option<u128>,
    ) -> Result<Taker, RejectReason> {
        let listing = self.find_listing(order.pair)?;
        self.check_not_frozen(account)?;
        require_that(listing.rules.status == MarketStatus::Open, RejectReason::CancelOnly)?;
        self.check_mode(&order)?;
        let replaced =
            target.map(|target| self.find_target(account, order.pair, target)).transpose()?;
        let band_edge =
            self.find_band_edge(&order, self.find_best_opposite_price(&order, replaced));
        Ok(Taker { account, order, listing, replaced, quote_amount, band_edge })
    }

    pub(super) fn place_order(
        &mut self,
        (account, number): OrderId,
        order: Order,
        target: Option<OrderNumber>,
        quote_amount: Option<u128>,
    ) -> Result<Outcome, RejectReason> {
        let taker = self.create_taker(account, order, target, quote_amount)?;
        match quote_amount {
            Some(amount) => self.validate_quote_amount(&taker, amount)?,
            None => self.validate_order(&taker)?,
        }
        let plan = self.plan_matching(&taker);
        self.check_plan(&taker, &plan)?;

        if let Some(target) = taker.replaced {
            self.remove_quantity((account, target.number), target.open_quantity);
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
        let next_price = self.find_best_opposite_price(&order, None);
        let is_cancelled_by_band = taker.exceeds_band()
            && plan.remainder.0 > 0
            && !(plan.is_taker_cancelled || plan.is_exhausted)
            && ((may_rest && order.price.is_some())
                || next_price.is_some_and(|price| taker.is_within_limit(price)));
        if is_cancelled_by_band {
            let (sequence, cause) = (self.sequence, RemovalCause::DynamicBand);
            let remainder = CancelledRemainder { sequence, order: number, cause };
            self.annotation = Some((account, Record::RemainderCancelled(remainder)));
        }
        let (open_quantity, cancelled_quantity) = match order.price {
            Some(price) if may_rest && plan.remainder.0 > 0 && !is_cancelled_by_band => {
                self.rest_order(&taker, number, price, plan.remainder);
                (plan.remainder, Quantity(0))
            }
            _ => (Quantity(0), plan.remainder),
        };
        Ok(Outcome::Placed { fills, open_quantity, cancelled_quantity })
    }

    /// Before rules version 6, `replaced` counts.
    fn find_best_opposite_price(
        &self,
        order: &Order,
        replaced: Option<OpenOrder>,
    ) -> Option<Price> {
        let ignored = replaced.filter(|_| self.rules_version >= RulesVersion::V6);
        let mut orders = self.book.iter_side(order.pair, order.side.opposite(), None);
        Some(orders.find(|(_, resting)| Some(*resting) != ignored)?.1.price)
    }

    fn check_band(&self, taker: &Taker) -> Result<(), RejectReason> {
        let is_allowed = !taker.exceeds_band()
            || match self.find_best_opposite_price(&taker.order, taker.replaced) {
                Some(price) => taker.is_within_band(price),
                None => taker.order.price.is_none(),
            };
        require_that(is_allowed, RejectReason::OutsideDynamicBand)
    }

    /// A rejection changes only the scan budgets.
    fn check_plan(&mut self, taker: &Taker, plan: &Plan) -> Result<(), RejectReason> {
        let may_remain = taker.order.time_in_force != TimeInForce::Fok;
        let is_filled = plan.remainder.0 == 0
            && (self.rules_version >= RulesVersion::V5 || self.covers_best_price(taker));
        let result = require_that(may_remain || is_filled, RejectReason::InsufficientLiquidity)
            .and(require_that(plan.trade_count <= MAX_FILLS_PER_ORDER, RejectReason::TooManyFills));
        if self.rules_version != RulesVersion::V2 {
            return result;
        }
        let balances =
            [(Some(taker.account), 1), (None, SHARD_SCAN_FACTOR)].map(|(key, factor)| {
                let (capacity, refill) =
                    (factor * MAX_SCAN_BALANCE, factor * SCAN_REFILL_PER_EVENT);
                let (balance, sequence) =
                    self.scan_balances.get(&key).copied().unwrap_or((capacity, 0));
                (key, capacity.min(balance + (self.sequence - sequence) * refill))
            });
        let (length, limit) =
            (self.compute_scan_length(taker, plan), balances[0].1.min(balances[1].1));
        require_that(length <= limit, RejectReason::ScanLimitExceeded).and(result).inspect_err(
            |_| {
                for (key, balance) in balances {
                    self.scan_balances.insert(key, (balance - length.min(limit), self.sequence));
                }
            },
        )
    }

    /// Before rules version 5, the escrow of a `fok` market buy must pay for its whole quantity at
    /// the best ask, with the fee of a single fill.
    fn covers_best_price(&self, taker: &Taker) -> bool {
        let Order { pair, side, price, quantity, .. } = taker.order;
        (side, price) != (Side::Buy, None)
            || self.book.iter_side(pair, Side::Sell, None).next().is_some_and(|(_, ask)| {
                let mut escrow = self.compute_available_escrow(taker);
                buy_affordable_lots(&taker.listing, ask.price, quantity, &mut escrow) == quantity
            })
    }

    /// Counts the price levels and orders that the check of `taker` reads:
    ///
    /// 1. A `fok` order reads none if the opposite side has too few lots in total, or if it is a
    ///    market buy whose escrow does not cover its quantity at the best price.
    /// 2. Otherwise it reads the crossed levels until they hold its quantity. If they do, it reads
    ///    the orders that matching would reach.
    /// 3. An order above `MAX_FILLS_PER_ORDER` lots that is not yet rejected reads those orders to
    ///    count its fills, if the shard has ever held more orders than that at once.
    fn compute_scan_length(&self, taker: &Taker, plan: &Plan) -> u64 {
        let Order { pair, side, quantity, time_in_force, .. } = taker.order;
        let mut length = 0;
        if time_in_force == TimeInForce::Fok {
            let (mut prices, mut missing_lots) = (Vec::new(), quantity.0);
            let mut orders = self.book.iter_side(pair, side.opposite(), None);
            while missing_lots > 0 {
                let Some((_, resting)) = orders.next() else { return 0 };
                prices.push(resting.price);
                missing_lots = missing_lots.saturating_sub(resting.open_quantity.0);
            }
            prices.dedup();
            if !self.covers_best_price(taker) {
                return 0;
            }
            length = prices.iter().filter(|&&price| taker.accepts_price(price)).count() as u64;
            if length < prices.len() as u64 {
                return length;
            }
            length += plan.read_count;
            if plan.remainder.0 > 0 {
                return length;
            }
        }
        if quantity.0.min(self.book.peak_order_count as u64) > MAX_FILLS_PER_ORDER as u64 {
            length += plan.read_count_until_fill_limit;
        }
        length
    }

    /// Returns the escrow that the order requires.
    pub(super) fn validate_terms(&self, taker: &Taker) -> Result<u128, RejectReason> {
        use RejectReason::*;
        let Taker { account, order, listing, replaced, .. } = *taker;
        let (Order { price, quantity, time_in_force, .. }, rules) = (order, listing.rules);
        let is_post_only = time_in_force == TimeInForce::PostOnly;
        require_that(quantity.0 > 0, InvalidQuantity)?;
        require_that(price.map_or(!is_post_only, |price| price.0 > 0), InvalidPrice)?;
        require_that(get_expiry(&order).is_none_or(|time| time > self.time), AlreadyExpired)?;

        // A market order has no price, so a market buy requires no escrow in advance.
        let fee_ppm = rules.maker_fee_ppm.max(rules.taker_fee_ppm);
        let compute_cost = |side, fee_ppm| {
            listing.compute_cost(side, price.unwrap_or(Price(0)), quantity, fee_ppm).ok_or(Overflow)
        };
        compute_cost(Side::Sell, 0)?;
        let (notional, cost) = (compute_cost(Side::Buy, 0)?, compute_cost(order.side, fee_ppm)?);
        if let Some(price) = price {
            let is_in_band =
                rules.price_band.is_none_or(|band| (band.min..=band.max).contains(&price));
            require_that(is_in_band, OutsidePriceBand)?;
            require_that(notional >= rules.min_notional.0, BelowMinNotional)?;
            let order_count =
                self.book.count_account_orders(account) - u64::from(replaced.is_some());
            let default_limit =
                (self.rules_version >= RulesVersion::V2).then_some(DEFAULT_MAX_OPEN_ORDERS);
            let is_at_limit = rules
                .max_open_orders
                .or(default_limit)
                .is_some_and(|max| order_count >= max.into());
            let is_immediate = matches!(time_in_force, TimeInForce::Ioc | TimeInForce::Fok);
            require_that(is_immediate || !is_at_limit, TooManyOpenOrders)?;
        }
        Ok(cost)
    }

    fn validate_order(&self, taker: &Taker) -> Result<(), RejectReason> {
        use RejectReason::*;
        let cost = self.validate_terms(taker)?;
        require_that(cost <= self.compute_available_escrow(taker), InsufficientEscrow)?;
        self.check_band(taker)?;
        let may_trade = taker.order.time_in_force != TimeInForce::PostOnly
            && taker.listing.protection.mode != TradingMode::PostOnly;
        require_that(may_trade || self.iter_crossing_orders(taker).next().is_none(), WouldCross)
    }

    fn validate_quote_amount(&self, taker: &Taker, amount: u128) -> Result<(), RejectReason> {
        use RejectReason::*;
        let best_ask = self.book.iter_side(taker.order.pair, Side::Sell, None).next();
        let price = best_ask.map_or(Price(1), |(_, resting)| resting.price);
        let fee_ppm = taker.listing.rules.taker_fee_ppm;
        let lot_cost = taker.listing.compute_cost(Side::Buy, price, Quantity(1), fee_ppm);
        require_that(lot_cost.is_some_and(|cost| cost <= amount), InvalidQuantity)?;
        if self.rules_version >= RulesVersion::V5 && best_ask.is_some() {
            let lot_value = taker.listing.compute_cost(Side::Buy, price, Quantity(1), 0);
            let overflowing_amount = lot_value.and_then(|value| value.checked_mul(1 << 64));
            require_that(overflowing_amount.is_none_or(|limit| amount < limit), Overflow)?;
        }
        require_that(amount <= self.compute_available_escrow(taker), InsufficientEscrow)?;
        self.check_band(taker)?;
        require_that(self.iter_crossing_orders(taker).next().is_some(), InsufficientLiquidity)
    }

    pub(super) fn compute_available_escrow(&self, taker: &Taker) -> u128 {
        let Taker { account, order, listing, replaced, .. } = *taker;
        let released = (replaced.filter(|target| target.side == order.side))
            .and_then(|target| self.book.get_resting_order((account, target.number)))
            .map_or(0, |target| self.compute_reserve(&target, target.order.open_quantity));
        self.ledger.get_available(account, listing.get_escrow_asset(order.side)) + released
    }

    /// Iterates, in priority order, over the resting orders within the taker's limit price.
    fn iter_crossing_orders(&self, taker: &Taker) -> impl Iterator<Item = (AccountId, OpenOrder)> {
        let Order { pair, side, .. } = taker.order;
        let replaced_sequence = taker.replaced.map(|target| target.sequence);
        (self.book.iter_side(pair, side.opposite(), None))
            .filter(move |(_, resting)| Some(resting.sequence) != replaced_sequence)
            .take_while(move |(_, resting)| taker.accepts_price(resting.price))
    }

    fn plan_matching(&self, taker: &Taker) -> Plan {
        let order = taker.order;
        let is_market_buy = order.price.is_none() && order.side == Side::Buy;
        let mut quote_budget =
            taker.quote_amount.or(is_market_buy.then(|| self.compute_available_escrow(taker)));
        let mut last_price = Price(0);
        let mut plan = Plan {
            steps: Vec::new(),
            remainder: order.quantity,
            is_taker_cancelled: false,
            is_exhausted: false,
            read_count: 0,
            read_count_until_fill_limit: 0,
            trade_count: 0,
        };
        for (maker, resting) in self.iter_crossing_orders(taker) {
            if plan.remainder.0 == 0 || plan.is_taker_cancelled {
                break;
            }
            last_price = resting.price;
            plan.read_count += 1;
            plan.read_count_until_fill_limit += u64::from(plan.trade_count <= MAX_FILLS_PER_ORDER);
            if maker == taker.account {
                if order.self_trade != SelfTradePrevention::CancelTaker {
                    plan.steps.push(Step::CancelOwnOrder(resting));
                }
                plan.is_taker_cancelled = order.self_trade != SelfTradePrevention::CancelMaker;
                continue;
            }
            let mut quantity = plan.remainder.min(resting.open_quantity);
            if let Some(budget) = &mut quote_budget {
                quantity = buy_affordable_lots(&taker.listing, resting.price, quantity, budget);
            }
            if quantity.0 > 0 {
                plan.steps.push(Step::Trade { maker, resting, quantity });
                plan.remainder.0 -= quantity.0;
                plan.trade_count += 1;
            }
            if quantity < resting.open_quantity {
                plan.is_exhausted = true;
                break;
            }
        }
        if let Some(mut unspent) = taker.quote_amount.and(quote_budget) {
            plan.remainder =
                buy_affordable_lots(&taker.listing, last_price, plan.remainder, &mut unspent);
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
        let Taker { account, listing, .. } = *taker;
        let released = self.remove_quantity((maker, number), quantity);
        self.record_trade_price(pair, price);
        let compute_amount = |side| {
            listing.compute_cost(side, price, quantity, 0).expect("the maker's order is valid")
        };
        for (payer, payee, side) in [(maker, account, side), (account, maker, side.opposite())] {
            self.ledger.transfer(
                payer,
                payee,
                listing.get_escrow_asset(side),
                compute_amount(side),
            );
        }
        let taker_fee_ppm = self.find_rates(account, pair).taker_fee_ppm;
        let fee_rates = [(maker, released.rates.maker_fee_ppm), (account, taker_fee_ppm)];
        let [fill, taker_fill] = fee_rates.map(|(payer, fee_ppm)| {
            let fee = compute_fee(compute_amount(Side::Buy), fee_ppm);
            self.ledger.charge_fee(payer, listing.quote, fee);
            Fill { price, quantity, fee: Amount(fee) }
        });
        let (sequence, order, open_quantity) =
            (self.sequence, number, released.order.open_quantity);
        let record =
            Record::MakerFill { sequence, fill_index, pair, order, side, fill, open_quantity };
        self.notifications.push((maker, record));
        let full_rebate = compute_fee(compute_amount(Side::Buy), released.rates.maker_rebate_ppm);
        let amount = Amount(full_rebate).min(taker_fill.fee);
        if amount > Amount::ZERO {
            self.ledger.pay_from_fees(maker, listing.quote, amount.0);
            let rebate = fees::Rebate { sequence, fill_index, amount };
            self.notifications.push((maker, Record::Rebate(rebate)));
        }
        taker_fill
    }

    fn rest_order(&mut self, taker: &Taker, number: OrderNumber, price: Price, quantity: Quantity) {
        let (Order { pair, side, .. }, sequence) = (taker.order, self.sequence);
        let resting = RestingOrder {
            order: OpenOrder { number, pair, side, price, open_quantity: quantity, sequence },
            rates: self.find_rates(taker.account, pair),
            expires_at: get_expiry(&taker.order),
            trigger: None,
        };
        self.insert_order(taker.account, resting);
    }
}

pub fn get_expiry(order: &Order) -> Option<Timestamp> {
    match order.time_in_force {
        TimeInForce::GoodTillTime(time) => Some(time),
        _ => None,
    }
}

/// Returns the largest quantity up to `max_quantity` that `budget` pays for, fee included, and
/// subtracts its cost from `budget`.
fn buy_affordable_lots(
    listing: &Listing,
    price: Price,
    max_quantity: Quantity,
    budget: &mut u128,
) -> Quantity {
    let (mut quantity, mut cost) = (Quantity(0), 0);
    for bit in (0..u64::BITS).rev() {
        let candidate = Quantity(quantity.0 | 1 << bit);
        let candidate_cost =
            listing.compute_cost(Side::Buy, price, candidate, listing.rules.taker_fee_ppm);
        if let Some(candidate_cost) =
            candidate_cost.filter(|cost| candidate <= max_quantity && cost <= budget)
        {
            (quantity, cost) = (candidate, candidate_cost);
        }
    }
    *budget -= cost;
    quantity
}
