use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::decimals::ShardFormatter;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_client::Account;
use qcx_protocol::stop::DetailedOrder;
use serde_json::{Value, json};

/// List an account's open orders
///
/// Without --pair or --shard, it reads every shard.
#[derive(clap::Args)]
#[command(mut_arg("pair", |argument| argument.help("List only the orders in this pair")))]
pub struct Arguments {
    #[command(flatten)]
    shard: ShardArguments,
    #[command(flatten)]
    account: AccountArguments,
}

pub fn run(context: &Context, Arguments { shard, account }: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let market = shard.pair.as_ref().map(|pair| session.resolve_market(pair)).transpose()?;
    let is_selected =
        |row: &&DetailedOrder| market.as_ref().is_none_or(|market| market.pair == row.order.pair);
    let mut rows = Vec::new();
    for (shard, orders) in account.read_shards(session, &shard, Account::list_detailed_orders)? {
        for order in orders.iter().filter(is_selected) {
            rows.push(
                session.format_values(shard, |formatter| describe_open_order(formatter, order))?,
            );
        }
    }
    let mut columns = vec!["id", "pair", "side", "price", "open_quantity"];
    let is_used = |column: &&str| rows.iter().any(|row| !row[column].is_null());
    columns.extend(["stop_price", "take_profit_price"].into_iter().filter(is_used));
    Ok(Report::from_rows("open_orders", &columns, rows))
}

pub fn describe_open_order(formatter: &ShardFormatter, detailed: &DetailedOrder) -> Value {
    let DetailedOrder { order, stop_order } = *detailed;
    let format_price = |price| formatter.format_price(order.pair, price);
    json!({
        "id": order.number,
        "pair": formatter.format_pair(order.pair),
        "side": order.side,
        "price": stop_order.map_or(Some(order.price), |stop| stop.order.price).map(format_price),
        "stop_price": stop_order.map(|stop| format_price(stop.stop_price)),
        "take_profit_price": stop_order.and_then(|stop| stop.take_profit_price).map(format_price),
        "open_quantity": formatter.format_quantity(order.pair, order.open_quantity),
        "sequence": order.sequence,
    })
}
