//! A shard's pairs and their rules, in names and decimals.

use qcx_client::{Client, ClientError, Verified};
use qcx_protocol::protection::{PairProtection, TradingMode};
use qcx_protocol::rules::{Listing, MarketStatus, PriceBand};
use qcx_protocol::{Amount, ShardId, WideAmount};
use serde::Serialize;
use std::collections::HashMap;

#[derive(Clone, Serialize)]
pub struct ListedMarket {
    pub pair: String,
    base: String,
    quote: String,
    shard: ShardId,
    tick_size: Amount,
    lot_size: Amount,
    status: MarketStatus,
    mode: TradingMode,
    is_delisted: bool,
    maker_fee_ppm: u32,
    taker_fee_ppm: u32,
    min_notional: Amount,
    max_open_orders: Option<u32>,
    price_band: Option<[WideAmount; 2]>,
    band_ppm: u32,
    band_window_s: u32,
    dynamic_band: Option<[WideAmount; 2]>,
}

fn convert_band(band: Option<PriceBand>, tick_size: Amount) -> Option<[WideAmount; 2]> {
    band.map(|band| [band.min, band.max].map(|price| WideAmount::from_steps(tick_size, price.0)))
}

pub async fn read_listings(
    sdk: &Client,
    shard: ShardId,
) -> Result<Verified<Vec<ListedMarket>>, ClientError> {
    let Verified { value: catalog, height, time, sequence } = sdk.get_catalog(shard).await?;
    let markets = catalog.markets;
    let mut controls = Vec::new();
    // A delisted pair appears as halted.
    if markets.listings.iter().any(|listing| listing.rules.status == MarketStatus::Halted) {
        controls = sdk.get_controls(shard).await?.value.pairs;
    }
    let latest_ids: HashMap<_, _> = markets
        .listings
        .iter()
        .map(|Listing { market, .. }| (market.name.to_ascii_uppercase(), market.pair))
        .collect();
    let is_latest = |(Listing { market, .. }, _): &(Listing, _)| {
        latest_ids[&market.name.to_ascii_uppercase()] == market.pair
    };
    let directory = sdk.get_directory();
    let describe_listing =
        |(Listing { market, rules }, PairProtection { protection, band })| ListedMarket {
            base: directory.format_asset(shard, market.base),
            quote: directory.format_asset(shard, market.quote),
            shard,
            tick_size: market.tick_size,
            lot_size: market.lot_size,
            status: rules.status,
            mode: protection.mode,
            is_delisted: controls.iter().any(|pair| pair.pair == market.pair && pair.is_delisted),
            maker_fee_ppm: rules.maker_fee_ppm,
            taker_fee_ppm: rules.taker_fee_ppm,
            min_notional: rules.min_notional,
            max_open_orders: rules.max_open_orders,
            price_band: convert_band(rules.price_band, market.tick_size),
            band_ppm: protection.band_ppm,
            band_window_s: protection.band_window_s,
            dynamic_band: convert_band(band, market.tick_size),
            pair: market.name,
        };
    let listings = markets.listings.into_iter().zip(catalog.protections);
    let value = listings.filter(is_latest).map(describe_listing).collect();
    Ok(Verified { value, height, time, sequence })
}
