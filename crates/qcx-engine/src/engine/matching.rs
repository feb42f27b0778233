//! Price-time matching of a validated order, and the settlement of its fills.

use super::prefetch::{FILLS_PER_TAKER, FILLS_PER_WINDOW};
use super::{ShardEngine, reject_if};
use crate::account::AccountIndex;
use crate::book::{LevelKey, OrderSlot, RestingOrder};
use crate::ledger::BalanceSlot;
use crate::market::{MarketIndex, Units, compute_fee};
use crate::output::Routing;
use qcx_protocol::event::{Order, SelfTradePrevention, Side, TimeInForce};
use qcx_protocol::market_data::BookChangeKind;
use qcx_protocol::outcome::{Fill, Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::rules::{MarketRules, RulesVersion};
use qcx_protocol::trade::TradeId;
use qcx_protocol::{AccountId, Amount, OrderNumber, Price, Quantity, Timestamp};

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
    pub fn limit_quantity(&self, units: &Units, price: u64, quantity: u64, available: u128) -> u64 {
        match (self.order.side, self.order.price) {
            (Side::Buy, None) => {
                units.count_affordable_lots(price, quantity, self.fee_ppm, available)
            }
            _ => quantity,
        }
    }
}

/// One side of a fill.
struct Party {
    account: AccountId,
    funding_slot: BalanceSlot,
    fee: u128,
}

impl ShardEngine {
    /// Checks that a `BuyWithQuote` pays for a lot at the best ask, and returns its required escrow.
    pub(super) fn validate_quote_amount(
        &self,
        taker: &Taker,
        Amount(amount): Amount,
    ) -> Result<u128, RejectReason> {
        let best = self.books.levels.get_best_price(taker.market, Side::Sell);
        let units = self.markets.get_units(taker.market);
        let lot_count = taker.limit_quantity(units, best.unwrap_or(1), 1, amount);
        reject_if(lot_count == 0, RejectReason::InvalidQuantity).map(|()| amount)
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
        if self.rules_version() >= RulesVersion::V2 {
            let (shard, sequence) = (self.shard, self.sequence);
            self.output.mark_trade(TradeId { shard, sequence, fill_index });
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
