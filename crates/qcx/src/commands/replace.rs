use super::order::OrderArguments;
use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use crate::submission::{BotArguments, SenderArguments};
use anyhow::Result;
use qcx_protocol::OrderNumber;
use qcx_protocol::event::Action;

/// Atomically cancel an order and place a new one
///
/// The new order has a new ID and a new time priority. If it is rejected, the old order stays.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx replace 17 sell 0.3 BTC-USD --price 64002 --account 2")]
pub struct Arguments {
    /// ID of the open order
    #[arg(value_name = "ORDER_ID")]
    target: OrderNumber,
    #[command(flatten)]
    order: OrderArguments,
    #[command(flatten)]
    sender: SenderArguments,
    #[command(flatten)]
    bot: BotArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    arguments.sender.submit_pair_action(session, &arguments.order.pair, |market, executed| {
        let order = arguments.order.resolve_order(market, executed)?;
        Ok(arguments.bot.assign_bot(Action::Replace { target: arguments.target, order }))
    })
}
