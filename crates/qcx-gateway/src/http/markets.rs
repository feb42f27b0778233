//! REST endpoints for the venue's public data.

use super::account::PairFilter;
use super::extractors::{
    Authenticated, Json, Path, Query, SharedServices, create_json_response, encode_json,
};
use crate::error::ApiResult;
use crate::health::Health;
use crate::quota::Quota;
use crate::values::scale_step;
use axum::body::Bytes;
use axum::response::Response;
use futures_util::future::join_all;
use qcx_protocol::rules::Listing;
use serde::Deserialize;
use serde_json::{Value, json};
use std::num::NonZeroU16;

const DEFAULT_LIMIT: usize = 100;
const DEFAULT_CANDLE_INTERVAL: NonZeroU16 = NonZeroU16::new(60).unwrap();

pub async fn get_health(services: SharedServices, _: Authenticated) -> ApiResult<Json<Health>> {
    services.health.get_health().await.map(Json)
}

pub async fn list_markets(
    services: SharedServices,
    _: Authenticated,
    Query(filter): Query<PairFilter>,
) -> ApiResult<Json<Value>> {
    let shards = filter.list_shards(&services)?;
    let answers = join_all(shards.iter().map(|&shard| services.sdk.get_markets(shard))).await;
    let failures = shards.iter().zip(&answers).filter(|(_, answer)| answer.is_err());
    let unavailable_shards: Vec<_> = failures.map(|(shard, _)| shard).collect();
    let directory = services.sdk.get_directory();
    let listings = answers.into_iter().flatten().flat_map(|answer| answer.value.listings);
    let describe_listing = |Listing { market, rules }| {
        let band = rules.price_band.map(|band| [band.min, band.max]);
        json!({
            "pair": market.name,
            "base": directory.format_asset(market.shard, market.base),
            "quote": directory.format_asset(market.shard, market.quote),
            "shard": market.shard,
            "tick_size": market.tick_size,
            "lot_size": market.lot_size,
            "status": rules.status,
            "maker_fee_ppm": rules.maker_fee_ppm,
            "taker_fee_ppm": rules.taker_fee_ppm,
            "min_notional": rules.min_notional,
            "max_open_orders": rules.max_open_orders,
            "price_band": band.map(|band| band.map(|price| scale_step(market.tick_size, price.0))),
        })
    };
    let listings = listings.filter(|listing| filter.matches_name(&listing.market.name));
    let markets: Vec<_> = listings.map(describe_listing).collect();
    Ok(Json(json!({"markets": markets, "unavailable_shards": unavailable_shards})))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LimitQuery {
    limit: Option<usize>,
}

/// Encodes a list whose length the client selects, within the client's share of time and memory.
async fn encode_list(
    quota: &Quota,
    create_list: impl FnOnce() -> Value + Send + 'static,
) -> ApiResult<Response> {
    let (output, ()) = quota.run_bulk_job(|| (encode_json(&create_list()) + "\n", ())).await;
    Ok(create_json_response(Bytes::from_owner(output)))
}

pub async fn get_book(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(pair): Path<String>,
    Query(query): Query<LimitQuery>,
) -> ApiResult<Response> {
    let market = services.market_data.get_market(&pair).await?;
    let list_levels = move || {
        let book = market.lock_book();
        let [bids, asks] = book.list_levels(query.limit.unwrap_or(DEFAULT_LIMIT));
        let sequence = book.sequence;
        drop(book);
        json!({"pair": market.pair.name, "sequence": sequence, "bids": bids, "asks": asks})
    };
    encode_list(&principal.quota, list_levels).await
}

pub async fn list_trades(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(pair): Path<String>,
    Query(query): Query<LimitQuery>,
) -> ApiResult<Response> {
    let market = services.market_data.get_market(&pair).await?;
    let limit = query.limit.unwrap_or(DEFAULT_LIMIT);
    market.history.wait_for_trades(&market.pair, limit).await;
    let last_index = market.lock_book().sequence;
    let trades = market.history.list_trades(&market.pair, last_index, limit).await;
    encode_list(&principal.quota, move || json!({"trades": trades})).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CandleQuery {
    interval_seconds: Option<NonZeroU16>,
    limit: Option<usize>,
}

pub async fn list_candles(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(pair): Path<String>,
    Query(query): Query<CandleQuery>,
) -> ApiResult<Response> {
    let market = services.market_data.get_market(&pair).await?;
    let interval_seconds = query.interval_seconds.unwrap_or(DEFAULT_CANDLE_INTERVAL);
    let limit = query.limit.unwrap_or(DEFAULT_LIMIT);
    let candles = market.history.list_candles(&market.pair, interval_seconds, limit).await;
    encode_list(&principal.quota, move || json!(candles)).await
}
