use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use crate::submission::SenderArguments;
use anyhow::Result;
use qcx_protocol::OrderNumber;
use qcx_protocol::event::Action;

/// Cancel an open order
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx cancel 17 BTC-USD --account 2")]
pub struct Arguments {
    /// ID of the open order
    #[arg(value_name = "ORDER_ID")]
    target: OrderNumber,
    /// The order's pair
    pair: String,
    #[command(flatten)]
    sender: SenderArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    arguments.sender.submit_pair_action(session, &arguments.pair, |market, _| {
        Ok(Action::Cancel { pair: market.pair, target: arguments.target })
    })
}
