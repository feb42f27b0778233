use crate::context::Context;
use crate::report::Report;
use crate::report::format_table;
use crate::session::Session;
use anyhow::Result;
use qcx_client::Pair;
use qcx_protocol::market_data::{Depth, DepthLevel};
use qcx_protocol::query::MAX_QUERY_ROWS;
use serde_json::{Value, json};

/// Show the best price levels of a pair
#[derive(clap::Args)]
#[group(id = "book")]
pub struct Arguments {
    /// Pair name, such as BTC-USD
    pub pair: String,
    /// Number of levels on each side; 1 gives the best bid and offer
    #[arg(long = "levels", short, value_name = "COUNT", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_QUERY_ROWS)))]
    pub level_count: u32,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let market = session.resolve_market(&arguments.pair)?;
    let depth = session
        .read_shard(market.shard, || session.client.get_depth(&market, arguments.level_count))?;
    Ok(describe_depth(&market, &depth.value))
}

pub fn describe_depth(market: &Pair, depth: &Depth) -> Report {
    let describe_level = |level: &DepthLevel| {
        json!({
            "price": market.format_price(level.price),
            "quantity": market.format_lot_count(level.lot_count),
        })
    };
    let [bids, asks] = [&depth.bids, &depth.asks]
        .map(|levels| levels.iter().map(describe_level).collect::<Value>());
    let rows = (0..depth.bids.len().max(depth.asks.len())).map(|index| {
        json!({
            "bid_quantity": bids[index]["quantity"],
            "bid": bids[index]["price"],
            "ask": asks[index]["price"],
            "ask_quantity": asks[index]["quantity"],
        })
    });
    let pair = &market.name;
    let text = match &rows.collect::<Vec<_>>()[..] {
        [] => format!("The book of {pair} is empty."),
        rows => format_table(&["bid_quantity", "bid", "ask", "ask_quantity"], rows),
    };
    Report::new(
        text,
        json!({"pair": pair, "feed_index": depth.feed_index, "bids": bids, "asks": asks}),
    )
}
