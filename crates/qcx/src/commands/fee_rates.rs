use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_client::Account;
use qcx_protocol::rules::Listing;
use serde_json::json;
use std::collections::BTreeMap;

/// Show the fee rates that an account pays in each pair, with its tier applied
///
/// Without --pair or --shard, it shows every shard in which the key may read the account.
#[derive(clap::Args)]
#[command(mut_arg("pair", |argument| argument.help("Show only this pair")))]
pub struct Arguments {
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    account: AccountArguments,
}

pub fn run(context: &Context, Arguments { shard, account }: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let (shards, tiers): (Vec<_>, Vec<_>) =
        account.read_shards(session, &shard, Account::get_fee_tier)?.into_iter().unzip();
    // A name means its last listing.
    let mut rows = BTreeMap::new();
    for (markets, tier) in session.fetch_listings(&shards)?.into_iter().zip(tiers) {
        for Listing { market, rules } in markets.listings {
            if shard.pair.as_ref().is_none_or(|name| name.eq_ignore_ascii_case(&market.name)) {
                let mut row = json!(rules.apply_tier(tier));
                row["pair"] = json!(market.name);
                rows.insert(market.name, row);
            }
        }
    }
    let columns = ["pair", "maker_fee_ppm", "taker_fee_ppm", "maker_rebate_ppm"];
    Ok(Report::from_rows("fee_rates", &columns, rows.into_values().collect()))
}
