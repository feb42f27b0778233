use crate::arguments::ShardArguments;
use crate::context::Context;
use crate::describe::describe_rules;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_protocol::protection::PairProtection;
use qcx_protocol::rules::Listing;
use serde_json::json;

/// List the pairs with their shards, tick and lot sizes, fees and status
///
/// With --pair or --json, it shows all trading rules.
#[derive(clap::Args)]
#[command(mut_arg("pair", |argument| argument.help("Show only this pair")))]
pub struct Arguments {
    #[command(flatten)]
    shard: ShardArguments,
}

pub fn run(context: &Context, Arguments { shard }: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let shards = shard.resolve_shards(session)?;
    let catalogs = session.read_shards(&shards, |shard| session.client.get_catalog(shard))?;
    let listings = (catalogs.into_iter().map(|catalog| catalog.value))
        .flat_map(|catalog| catalog.markets.listings.into_iter().zip(catalog.protections));
    let mut delisted_pairs = Vec::new();
    for (&shard, controls) in shards.iter().zip(session.fetch_controls(&shards)?) {
        let pairs = controls.pairs.iter().filter(|pair| pair.is_delisted);
        delisted_pairs.extend(pairs.map(|pair| (shard, pair.pair)));
    }
    let directory = session.client.get_directory();
    let is_selected = |(listing, _): &(Listing, PairProtection)| {
        let latest = directory.find_listing(listing.market.shard, &listing.market.name);
        latest.is_some_and(|latest| latest.pair == listing.market.pair)
            && shard
                .pair
                .as_ref()
                .is_none_or(|pair| pair.eq_ignore_ascii_case(&listing.market.name))
    };
    let rows = listings.filter(is_selected).map(|(Listing { market, rules }, protection)| {
        let formatter = session.get_formatter(market.shard);
        let format_price = |price| formatter.format_price(market.pair, price);
        let PairProtection { protection, band } = protection;
        let fields = json!({
            "pair": market.name,
            "pair_id": market.pair,
            "shard": market.shard,
            "base": formatter.format_asset(market.base),
            "quote": formatter.format_asset(market.quote),
            "tick_size": market.tick_size,
            "lot_size": market.lot_size,
            "mode": protection.mode,
            "band_ppm": protection.band_ppm,
            "band_window_s": protection.band_window_s,
            "dynamic_band": band.map(|band| [band.min, band.max].map(format_price)),
        });
        let mut rules = describe_rules(&rules, format_price);
        if delisted_pairs.contains(&(market.shard, market.pair)) {
            rules.json["status"] = json!("delisted");
        }
        Report::new("", fields).merge("", rules).json
    });
    let mut columns = vec![
        "pair",
        "shard",
        "tick_size",
        "lot_size",
        "maker_fee_ppm",
        "taker_fee_ppm",
        "status",
        "mode",
    ];
    if shard.pair.is_some() {
        columns.extend([
            "min_notional",
            "price_band",
            "band_ppm",
            "dynamic_band",
            "max_open_orders",
        ]);
    }
    Ok(Report::from_rows("markets", &columns, rows.collect()))
}
