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
    arguments.sender.submit_pair_action(session, &arguments.pair, |market, _| {
        Ok(Action::CancelAll { pair: market.pair })
    })
}
