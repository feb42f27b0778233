use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::failure::{Failure, FailureKind};
use crate::report::{Report, print_notice};
use crate::session::Session;
use anyhow::Result;
use qcx_client::{Account, ClientError, Wait};
use qcx_protocol::query::QueryError;
use serde_json::json;

/// Show an account's escrow
///
/// Without --pair or --shard, it shows every shard in which the key may read the account. If
/// that is all of the account's shards, it also shows the totals and the amounts in transit.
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
    let report = Report::from_rows("balances", &["shard", "asset", "available", "reserved"], rows);
    if shard.resolve_shards(session)?.len() == 1 {
        return Ok(report);
    }
    let account = account.open_account(session)?;
    let totals = match account.get_total_balances().wait() {
        Ok(totals) if !totals.is_empty() => totals,
        Ok(_) => return Ok(report),
        Err(ClientError::Query(QueryError::Unauthorized)) => {
            print_notice("The key may not read all of the account's shards, so some are omitted");
            return Ok(report);
        }
        Err(error) => return Err(Failure::new(FailureKind::Unavailable, error).into()),
    };
    let rows = totals.iter().map(|total| json!(total)).collect();
    let columns = ["asset", "available", "reserved", "in_transit", "total"];
    Ok(report.merge("\n\n", Report::from_rows("totals", &columns, rows)))
}
