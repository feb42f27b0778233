use super::order::OrderArguments;
use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use crate::submission::{BotArguments, SenderArguments};
use anyhow::Result;
use qcx_protocol::OrderNumber;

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
        let action = arguments.order.resolve_action(market, Some(arguments.target), executed)?;
        Ok(arguments.bot.assign_bot(action))
    })
}
