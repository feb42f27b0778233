use crate::context::Context;
use crate::decimals::{convert_price, convert_quantity};
use crate::report::Report;
use crate::session::Session;
use crate::submission::{BotArguments, SenderArguments};
use anyhow::{Result, ensure};
use qcx_client::Pair;
use qcx_protocol::event::{Action, Order, SelfTradePrevention, Side, TimeInForce};
use qcx_protocol::stop::ReplaceTarget;
use qcx_protocol::{Amount, OrderNumber, Timestamp};
use std::time::{Duration, UNIX_EPOCH};

/// Place an order and wait for its receipt
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx order buy 0.5 BTC-USD --price 64000.50 --account 1
  qcx order sell 0.1 BTC-USD --market --account 2 --receipt fill.json
  qcx order sell 1 BTC-USD --price 65000 --good-till 10m --account 2
  qcx order sell 1 BTC-USD --market --stop-price 60000 --take-profit 70000 --account 2")]
pub struct Arguments {
    #[command(flatten)]
    order: OrderArguments,
    #[command(flatten)]
    sender: SenderArguments,
    #[command(flatten)]
    bot: BotArguments,
    /// First move what the order lacks from the account's other shards
    #[arg(long = "auto-fund")]
    is_auto_funded: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limit").args(["price", "is_market"]).required(true))]
pub struct OrderArguments {
    #[arg(ignore_case = true)]
    side: SideName,
    /// Quantity of the base asset, a multiple of the pair's lot size
    quantity: Amount,
    /// Pair name, such as BTC-USD
    pub pair: String,
    /// Limit price, a multiple of the pair's tick size
    #[arg(long, short)]
    price: Option<Amount>,
    /// Trade at any price, and cancel what does not fill at once
    #[arg(long = "market")]
    is_market: bool,
    /// Reserve the funds now, and place the order once a trade reaches this price
    #[arg(long, value_name = "PRICE")]
    stop_price: Option<Amount>,
    /// Until the stop price is reached, rest as a limit order at this price
    #[arg(long = "take-profit", value_name = "PRICE", requires = "stop_price")]
    take_profit_price: Option<Amount>,
    /// [default: gtc, or ioc with --market and without --stop-price]
    #[arg(long, visible_alias = "tif", ignore_case = true)]
    time_in_force: Option<TimeInForceName>,
    /// Rest until this UTC time (2030-01-31T16:00:00Z) or for this duration (10m)
    #[arg(long, value_name = "TIME", value_parser = parse_expiry)]
    #[arg(conflicts_with = "time_in_force")]
    good_till: Option<Expiry>,
    /// Which order to cancel when this order would trade with one of the same account
    #[arg(long, default_value = "cancel-maker", ignore_case = true)]
    self_trade: SelfTradeName,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SideName {
    Buy,
    Sell,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TimeInForceName {
    /// Rest until cancelled
    Gtc,
    /// Cancel what does not fill at once
    Ioc,
    /// Fill completely at once, or reject
    Fok,
    /// Reject if the order would trade at once
    #[value(alias = "post_only")]
    PostOnly,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SelfTradeName {
    #[value(name = "cancel-maker", alias = "cancel_maker")]
    Maker,
    #[value(name = "cancel-taker", alias = "cancel_taker")]
    Taker,
    #[value(name = "cancel-both", alias = "cancel_both")]
    Both,
}

#[derive(Clone, Copy)]
enum Expiry {
    Absolute(Timestamp),
    Relative(Duration),
}

impl Expiry {
    /// A duration counts from the command's first run, whose action is `executed`.
    fn resolve_time(self, executed: Option<&Action>) -> Timestamp {
        match (self, executed) {
            (Self::Absolute(time), _) => time,
            (_, Some(action))
                if let Some(order) = action.get_operands().and_then(|operands| operands.order)
                    && let TimeInForce::GoodTillTime(time) = order.time_in_force =>
            {
                time
            }
            (Self::Relative(duration), _) => {
                Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default() + duration
            }
        }
    }
}

fn parse_expiry(text: &str) -> Result<Expiry, &'static str> {
    if let Ok(duration) = humantime::parse_duration(text) {
        return Ok(Expiry::Relative(duration));
    }
    let time = humantime::parse_rfc3339(text).map_err(
        |_| "expected a UTC time such as 2030-01-31T16:00:00Z, or a duration such as 10m",
    )?;
    Ok(Expiry::Absolute(Timestamp::ZERO + time.duration_since(UNIX_EPOCH).unwrap_or_default()))
}

impl OrderArguments {
    /// Returns the action that places the order, instead of any `target`.
    pub fn resolve_action(
        &self,
        market: &Pair,
        target: Option<OrderNumber>,
        executed: Option<&Action>,
    ) -> Result<Action> {
        let convert =
            |price: Option<Amount>| price.map(|price| convert_price(market, price)).transpose();
        let stop_prices = convert(self.stop_price)?.zip(Some(convert(self.take_profit_price)?));
        let target = target.map(|number| ReplaceTarget { number, open_quantity: None });
        Ok(Action::new_placement(self.resolve_order(market, executed)?, stop_prices, target))
    }

    fn resolve_order(&self, market: &Pair, executed: Option<&Action>) -> Result<Order> {
        let is_immediate = self.is_market && self.stop_price.is_none();
        ensure!(
            !is_immediate || self.good_till.is_none(),
            "--good-till cannot be used with --market, unless the order has a --stop-price"
        );
        let expiry_time = self.good_till.map(|expiry| expiry.resolve_time(executed));
        Ok(Order {
            pair: market.pair,
            side: match self.side {
                SideName::Buy => Side::Buy,
                SideName::Sell => Side::Sell,
            },
            price: self.price.map(|price| convert_price(market, price)).transpose()?,
            quantity: convert_quantity(market, self.quantity)?,
            time_in_force: match self.time_in_force {
                Some(TimeInForceName::Gtc) => TimeInForce::Gtc,
                Some(TimeInForceName::Ioc) => TimeInForce::Ioc,
                Some(TimeInForceName::Fok) => TimeInForce::Fok,
                Some(TimeInForceName::PostOnly) => TimeInForce::PostOnly,
                None if is_immediate => TimeInForce::Ioc,
                None => expiry_time.map_or(TimeInForce::Gtc, TimeInForce::GoodTillTime),
            },
            self_trade: match self.self_trade {
                SelfTradeName::Maker => SelfTradePrevention::CancelMaker,
                SelfTradeName::Taker => SelfTradePrevention::CancelTaker,
                SelfTradeName::Both => SelfTradePrevention::CancelBoth,
            },
        })
    }
}

pub fn run(context: &Context, mut arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    arguments.sender.is_auto_funded = arguments.is_auto_funded;
    arguments.sender.submit_pair_action(session, &arguments.order.pair, |market, executed| {
        Ok(arguments.bot.assign_bot(arguments.order.resolve_action(market, None, executed)?))
    })
}
