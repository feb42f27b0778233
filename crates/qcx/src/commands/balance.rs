use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_client::Account;
use serde_json::json;

/// Show an account's escrow
///
/// Without --pair or --shard, it shows every shard in which the key may read the account.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    account: AccountArguments,
}

pub fn run(context: &Context, Arguments { shard, account }: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let mut rows = Vec::new();
    for (shard, summary) in account.read_shards(session, &shard, Account::get_summary)? {
        for balance in summary.balances {
            let asset =
                session.format_values(shard, |formatter| formatter.format_asset(balance.asset))?;
            rows.push(json!({
                "shard": shard,
                "asset": asset,
                "available": balance.available,
                "reserved": balance.reserved,
            }));
        }
    }
    Ok(Report::from_rows("balances", &["shard", "asset", "available", "reserved"], rows))
}
