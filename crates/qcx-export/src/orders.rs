//! The table `orders`: each order event, fill and removal.

use crate::ExportError;
use crate::batch::{AccountRecord, DecodedBatch};
use crate::output::RowBuffer;
use crate::row::{DECIMAL_LIMIT, define_row, get_variant_name};
use qcx_client::Pair;
use qcx_protocol::event::{Action, Event, Order, TimeInForce};
use qcx_protocol::outcome::{Outcome, Record};
use qcx_protocol::stop::StopOrder;
use qcx_protocol::trade::{AccountTrade, TradeId};
use qcx_protocol::{AccountId, Amount, OrderNumber, PairId, Price, Quantity, Timestamp};

define_row! {
    #[derive(Default)]
    OrderRow<'a> {
        account: AccountId,
        event: &'a str,
        event_id: Option<OrderNumber>,
        client_order_id: Option<&'a str>,
        order_id: Option<OrderNumber>,
        replaced_order_id: Option<OrderNumber>,
        pair: Option<&'a str>,
        side: Option<String>,
        price: Option<Amount>,
        quantity: Option<Amount>,
        quote_amount: Option<Amount>,
        time_in_force: Option<String>,
        good_till: Option<Timestamp>,
        self_trade: Option<String>,
        open_quantity: Option<Amount>,
        cancelled_quantity: Option<Amount>,
        cancelled_order_count: Option<u64>,
        trade_id: Option<TradeId>,
        removal_cause: Option<String>,
        reject_reason: Option<String>,
        raw_record: Option<String>,
        stop_price: Option<Amount>,
        take_profit_price: Option<Amount>,
    }
}

/// Returns `None` for an action that belongs to the table `operations`.
pub fn get_order_pair(action: &Action) -> Option<PairId> {
    action.get_trading_operands().map(|operands| operands.pair)
}

pub fn append_rows(batch: &DecodedBatch, rows: &mut RowBuffer) -> Result<(), ExportError> {
    for source in &batch.records {
        let create_builder =
            |pair| RowBuilder::new(source, batch.markets.get_pair(source.shard, pair));
        let mut push_row = |row: OrderRow| rows.push_row(&batch.get_origin(source), &row);
        let mut maker_quantity = None;
        match source.record {
            Record::Executed { ref event, ref outcome, .. } => {
                let Some(pair) = get_order_pair(&event.action) else { continue };
                push_row(create_builder(pair).describe_event(event, outcome))?;
            }
            Record::Triggered(ref triggered) => {
                let mut builder = create_builder(triggered.order.pair);
                builder.set_order(triggered.number, triggered.order);
                builder.set_outcome(&triggered.outcome);
                push_row(OrderRow { event: "trigger", ..builder.row })?;
            }
            Record::MakerFill { open_quantity, .. } => maker_quantity = Some(open_quantity),
            Record::OrderRemoved { pair, order, quantity, cause, .. } => {
                let mut builder = create_builder(pair);
                builder.set_remainder(Quantity(0), quantity);
                let (order_id, removal_cause) = (Some(order), Some(get_variant_name(&cause)));
                push_row(OrderRow { event: "removal", order_id, removal_cause, ..builder.row })?;
            }
            _ => {}
        }
        for fill in source.iter_trades() {
            push_row(create_builder(fill.trade.pair).describe_fill(fill, maker_quantity))?;
        }
    }
    Ok(())
}

struct RowBuilder<'a> {
    source: &'a AccountRecord,
    pair: Option<&'a Pair>,
    row: OrderRow<'a>,
}

impl<'a> RowBuilder<'a> {
    fn new(source: &'a AccountRecord, pair: Option<&'a Pair>) -> Self {
        let name = pair.map(|pair| pair.name.as_str());
        let row = OrderRow { account: source.account, pair: name, ..OrderRow::default() };
        let mut builder = Self { source, pair, row };
        if pair.is_none() {
            builder.attach_raw_record();
        }
        builder
    }

    /// Any account can name an unlisted pair or an enormous value. That must neither fail the
    /// export nor be lost from it.
    fn attach_raw_record(&mut self) {
        self.row.raw_record = Some(serde_json::json!(self.source.record).to_string());
    }

    fn scale_steps(&mut self, step: Amount, count: u64) -> Option<Amount> {
        let amount = step.checked_scale(count).filter(|&amount| amount < DECIMAL_LIMIT);
        if amount.is_none() {
            self.attach_raw_record();
        }
        amount
    }

    fn scale_price(&mut self, price: Price) -> Option<Amount> {
        self.scale_steps(self.pair?.tick_size, price.0)
    }

    fn scale_quantity(&mut self, quantity: Quantity) -> Option<Amount> {
        self.scale_steps(self.pair?.lot_size, quantity.0)
    }

    fn set_remainder(&mut self, open_quantity: Quantity, cancelled_quantity: Quantity) {
        self.row.open_quantity = self.scale_quantity(open_quantity);
        self.row.cancelled_quantity = self.scale_quantity(cancelled_quantity);
    }

    fn set_order(&mut self, number: OrderNumber, order: Order) {
        self.row.order_id = Some(number);
        self.row.side = Some(get_variant_name(&order.side));
        self.row.price = order.price.and_then(|price| self.scale_price(price));
        self.row.quantity = self.scale_quantity(order.quantity);
        self.row.time_in_force = Some(get_variant_name(&order.time_in_force));
        self.row.self_trade = Some(get_variant_name(&order.self_trade));
        if let TimeInForce::GoodTillTime(time) = order.time_in_force {
            self.row.good_till = Some(time);
        }
    }

    fn describe_event(mut self, event: &Event, outcome: &Outcome) -> OrderRow<'a> {
        self.row.event = match event.action {
            Action::Place(order) => {
                self.set_order(event.number, order);
                "place"
            }
            Action::Replace { target, order }
            | Action::ConditionalReplace { target, order, .. } => {
                self.set_order(event.number, order);
                self.row.replaced_order_id = Some(target);
                "replace"
            }
            Action::PlaceStop(ref placement) => {
                let StopOrder { order, stop_price, take_profit_price } = placement.stop_order;
                self.set_order(event.number, order);
                self.row.stop_price = self.scale_price(stop_price);
                self.row.take_profit_price =
                    take_profit_price.and_then(|price| self.scale_price(price));
                self.row.replaced_order_id = placement.target.map(|target| target.number);
                placement.target.map_or("place", |_| "replace")
            }
            Action::BuyWithQuote { pair, amount, self_trade } => {
                self.set_order(event.number, Order::new_market_buy(pair, Quantity(0), self_trade));
                (self.row.quantity, self.row.quote_amount) = (None, self.scale_steps(amount, 1));
                "place"
            }
            Action::Cancel { target, .. } => {
                self.row.order_id = Some(target);
                "cancel"
            }
            Action::Reduce { target, quantity, .. } => {
                (self.row.order_id, self.row.quantity) =
                    (Some(target), self.scale_quantity(quantity));
                "reduce"
            }
            Action::CancelAll { .. } => "cancel_all",
            _ => unreachable!("get_order_pair returns None for any other action"),
        };
        self.set_outcome(outcome);
        let client_order_id = self.source.tag.as_deref();
        OrderRow { event_id: Some(event.number), client_order_id, ..self.row }
    }

    fn set_outcome(&mut self, outcome: &Outcome) {
        match *outcome {
            Outcome::Placed { open_quantity, cancelled_quantity, .. }
            | Outcome::Reduced { open_quantity, cancelled_quantity } => {
                self.set_remainder(open_quantity, cancelled_quantity);
            }
            Outcome::CancelledAll { order_count } => {
                self.row.cancelled_order_count = Some(order_count)
            }
            Outcome::Rejected(reason) => self.row.reject_reason = Some(get_variant_name(&reason)),
            _ => {}
        }
        self.row.removal_cause = self.source.remainder_cause.as_ref().map(get_variant_name);
    }

    fn describe_fill(
        mut self,
        fill: AccountTrade,
        open_quantity: Option<Quantity>,
    ) -> OrderRow<'a> {
        self.row.event = if fill.is_taker() { "taker_fill" } else { "maker_fill" };
        self.row.price = self.scale_price(fill.trade.price);
        self.row.quantity = self.scale_quantity(fill.trade.quantity);
        self.row.open_quantity = open_quantity.and_then(|quantity| self.scale_quantity(quantity));
        let (order_id, side) = (Some(fill.order), Some(get_variant_name(&fill.side)));
        OrderRow { order_id, side, trade_id: Some(fill.trade.id), ..self.row }
    }
}
