use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use crate::submission::SenderArguments;
use anyhow::Result;
use qcx_protocol::event::Action;

/// Cancel all of an account's orders in a pair
#[derive(clap::Args)]
pub struct Arguments {
    /// Pair name, such as BTC-USD
    pair: String,
    #[command(flatten)]
    sender: SenderArguments,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let market = session.resolve_event_market(&arguments.pair)?;
    let action = Action::CancelAll { pair: market.pair };
    arguments.sender.submit_action(session, market.shard, action)
}
