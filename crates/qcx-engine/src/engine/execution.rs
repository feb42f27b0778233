//! Executes a validated order: passes each event of its book to settlement and to the output.

use super::ShardEngine;
use super::prefetch::{FILLS_PER_TAKER, FILLS_PER_WINDOW};
use crate::book::{FeeRate, OrderKind, RestingOrder};
use crate::ledger::BalanceSlot;
use crate::matching::{BookEvent, Matcher, Taker};
use crate::output::Routing;
use crate::settlement::Party;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::market_data::BookChangeKind;
use qcx_protocol::outcome::{CancelledRemainder, Fill, Outcome, Record, RemovalCause};
use qcx_protocol::trade::ShardTradeId;
use qcx_protocol::{Amount, OrderNumber, Price, Quantity, Timestamp};

impl ShardEngine {
    /// Matches `taker`, which can spend `available` from `funding_slot`, and rests its remainder.
    /// Its trades get the shard's current sequence number.
    pub(super) fn execute_order(
        &mut self,
        taker: &Taker,
        number: OrderNumber,
        bot: u8,
        funding_slot: BalanceSlot,
        available: u128,
    ) -> Outcome {
        let mut matcher = Matcher::new(taker, taker.order.quantity.0, available);
        let (mut fills, mut prefetched_count) = (Vec::new(), FILLS_PER_TAKER);
        let mut lookahead = None;
        while let Some(event) = matcher.match_next(&mut self.books) {
            match event {
                BookEvent::Trade { ref maker, quantity } => {
                    let fill_index = fills.len() as u32;
                    fills.push(self.apply_trade(taker, funding_slot, maker, quantity, fill_index));
                }
                BookEvent::SelfTrade { ref maker } => {
                    self.apply_removal(maker, RemovalCause::SelfTrade)
                }
            }
            prefetched_count -= 1;
            if prefetched_count == 0 && matcher.get_remaining_quantity() > 0 {
                let (price, quantity) =
                    (taker.worst_price, Quantity(matcher.get_remaining_quantity()));
                let order = Order { price, quantity, ..*taker.order };
                self.prefetch_fills(taker.market, &order, fills.len(), &mut lookahead);
                prefetched_count = FILLS_PER_WINDOW;
            }
        }
        let remainder = matcher.finish(&self.books);
        self.is_remainder_cancelled_by_band = remainder.is_cancelled_by_band;
        if let Some((first, last)) = fills.first().zip(fills.last())
            && self.has_capability(Capability::PriceProtection)
        {
            let protection = &mut self.protections[usize::from(taker.market)];
            protection.record_trades([first.price.0, last.price.0], self.time, self.rules_version);
            self.extend_traded_range(taker.market, [first.price.0, last.price.0]);
        }
        assert!(
            taker.order.time_in_force != TimeInForce::Fok || remainder.cancelled_quantity == 0,
            "a fok order filled partially"
        );
        if remainder.open_quantity > 0 {
            let quantity = remainder.open_quantity;
            let order = self.create_resting_order(taker, number, bot, funding_slot, quantity);
            self.ledger.reserve_escrow(&taker.units, &order);
            self.books.insert_order(order);
            self.publish_book_change(BookChangeKind::Added, &order, quantity);
        }
        Outcome::Placed {
            fills,
            open_quantity: Quantity(remainder.open_quantity),
            cancelled_quantity: Quantity(remainder.cancelled_quantity),
        }
    }

    /// Call it directly after the record of the outcome of `order`, which has `routing`.
    #[inline]
    pub(super) fn annotate_outcome(&mut self, routing: Routing, order: OrderNumber) {
        if std::mem::take(&mut self.is_remainder_cancelled_by_band) {
            let (sequence, cause) = (self.sequence, RemovalCause::DynamicBand);
            let remainder = CancelledRemainder { sequence, order, cause };
            self.output.push_record(routing, Record::RemainderCancelled(remainder));
        }
    }

    /// Settles and publishes a trade that the book has emitted, and returns the taker's fill.
    fn apply_trade(
        &mut self,
        taker: &Taker,
        funding_slot: BalanceSlot,
        maker: &RestingOrder,
        quantity: u64,
        fill_index: u32,
    ) -> Fill {
        self.apply_reduction(maker, quantity, BookChangeKind::Traded);
        let create_party = |account, funding_slot, fee_ppm| Party {
            account: self.accounts[account].id,
            funding_slot,
            fee_ppm,
        };
        let taker_fee_ppm = self.get_fee_rates(taker.account, taker.market).taker_fee_ppm;
        let taker_party = create_party(taker.account, funding_slot, taker_fee_ppm);
        let maker_party =
            create_party(maker.account, maker.funding_slot, maker.fee_rate.get_fee_ppm());
        let parties = match maker.side {
            Side::Buy => [&maker_party, &taker_party],
            Side::Sell => [&taker_party, &maker_party],
        };
        let fees = self.ledger.settle_trade(&taker.units, maker.price, quantity, parties);
        let create_fill = |side: Side| Fill {
            price: Price(maker.price),
            quantity: Quantity(quantity),
            fee: Amount(fees[side as usize]),
        };
        let id = ShardTradeId { sequence: self.sequence, fill_index };
        self.publish_resting_fill(id, maker, create_fill(maker.side));
        let taker_fill = create_fill(taker.order.side);
        if maker.fee_rate.get_rebate_ppm() > 0 {
            self.pay_rebate(&taker.units, id, maker, taker_fill);
        }
        taker_fill
    }

    /// Reports a trade of `order` to its account, and gives the latest book change the trade's `id`.
    fn publish_resting_fill(&mut self, id: ShardTradeId, order: &RestingOrder, fill: Fill) {
        if self.has_capability(Capability::PublicTradeIds) {
            self.output.trade_ids.push(id);
        }
        let record = Record::MakerFill {
            sequence: id.sequence,
            fill_index: id.fill_index,
            pair: self.markets.get_pair(order.market),
            order: order.number,
            side: order.side,
            fill,
            open_quantity: Quantity(order.quantity - fill.quantity.0),
        };
        self.output.push_record(Routing::to_readers(order.account), record);
    }

    #[inline]
    pub(super) fn create_resting_order(
        &self,
        taker: &Taker,
        number: OrderNumber,
        bot: u8,
        funding_slot: BalanceSlot,
        quantity: u64,
    ) -> RestingOrder {
        let rates = self.get_fee_rates(taker.account, taker.market);
        let rate_ppm = rates.maker_fee_ppm.cast_signed() - rates.maker_rebate_ppm.cast_signed();
        RestingOrder {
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
            fee_rate: FeeRate::from_signed(rate_ppm),
            kind: OrderKind::Limit,
            market: taker.market,
            side: taker.order.side,
            bot,
            links: Default::default(),
        }
    }
}
