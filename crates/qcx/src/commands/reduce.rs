use crate::context::Context;
use crate::decimals::convert_quantity;
use crate::report::Report;
use crate::session::Session;
use crate::submission::SenderArguments;
use anyhow::Result;
use qcx_protocol::event::Action;
use qcx_protocol::{Amount, OrderNumber};

/// Lower an order's open quantity and keep its time priority
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx reduce 17 BTC-USD --by 0.05 --account 2")]
pub struct Arguments {
    /// ID of the open order
    #[arg(value_name = "ORDER_ID")]
    target: OrderNumber,
    /// The order's pair
    pair: String,
    /// Quantity to remove. The open quantity or more cancels the order
    #[arg(long = "by")]
    quantity: Amount,
    #[command(flatten)]
    sender: SenderArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    arguments.sender.submit_pair_action(session, &arguments.pair, |market, _| {
        let quantity = convert_quantity(market, arguments.quantity)?;
        Ok(Action::Reduce { pair: market.pair, target: arguments.target, quantity })
    })
}
