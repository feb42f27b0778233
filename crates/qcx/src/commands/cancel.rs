use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use crate::submission::SenderArguments;
use anyhow::{Result, ensure};
use qcx_client::{ClientError, Pair};
use qcx_protocol::OrderNumber;
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::query::OrderStatus;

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
    let market = session.resolve_market(&arguments.pair).or_else(|error| {
        match session.client.get_directory().find_pair(&arguments.pair) {
            Err(ClientError::AmbiguousPair(_)) => find_target_listing(session, &arguments),
            _ => Err(error),
        }
    })?;
    arguments.sender.submit_market_action(session, market, |market, _| {
        Ok(Action::Cancel { pair: market.pair, target: arguments.target })
    })
}

/// Of the shards that list the name, selects the only one in which the target's ID is used. A closed
/// order counts too, so that a repeated command cannot cancel another shard's order.
fn find_target_listing(session: &Session, arguments: &Arguments) -> Result<Pair> {
    let Arguments { target, pair: name, sender } = arguments;
    let account = sender.account.open_account(session)?;
    session.fetch_listings(&session.list_shards())?;
    let directory = session.client.get_directory();
    let mut listings = Vec::new();
    for listing in directory.iter_pairs().filter(|pair| pair.name.eq_ignore_ascii_case(name)) {
        let read_status = || account.get_event_status(listing.shard, Authorizer::Account, *target);
        if !matches!(session.read_shard(listing.shard, read_status)?.value, OrderStatus::Unused) {
            listings.push(listing);
        }
    }
    ensure!(
        listings.len() == 1,
        "pair {name:?} is listed in several shards, and ID {target} is used in {} of them",
        listings.len()
    );
    Ok(listings[0].clone())
}
