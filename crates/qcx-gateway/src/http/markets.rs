//! REST endpoints for the venue's public data.

use super::account::PairFilter;
use super::bodies::convert_time_range;
use super::extractors::*;
use crate::clients::Reader;
use crate::error::ApiResult;
use crate::listings::read_listings;
use crate::market_data::{Freshness, SECONDS_PER_DAY, TradeList};
use crate::quota::Quota;
use crate::values::Time;
use axum::body::Bytes;
use axum::response::Response;
use futures_util::future::join_all;
use qcx_protocol::ShardId;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::Range;

const DEFAULT_LIMIT: usize = 100;
const DEFAULT_CANDLE_INTERVAL: NonZeroU32 = NonZeroU32::new(60).unwrap();

/// Returns the values, and the shards that gave none.
fn partition_results<T>(results: Vec<(ShardId, Option<T>)>) -> (Vec<T>, BTreeSet<ShardId>) {
    let failures = results.iter().filter(|(_, value)| value.is_none());
    let unavailable_shards = failures.map(|(shard, _)| *shard).collect();
    (results.into_iter().filter_map(|(_, value)| value).collect(), unavailable_shards)
}

/// Deadlines refer to this clock.
pub async fn get_time(_: Reader) -> Json<Value> {
    Json(json!({"time": Time::from_utc(jiff::Timestamp::now())}))
}

pub async fn list_markets(
    services: SharedServices,
    reader: Reader,
    Query(filter): Query<PairFilter>,
) -> ApiResult<Response> {
    let (services, freshness) = (&services, Freshness::from(&reader));
    let read_shard = |shard| async move {
        let listings = match freshness {
            Freshness::Cached => services.health.get_probe(shard).borrow().listings.clone(),
            Freshness::Current => {
                read_listings(&services.sdk, shard).await.ok().map(|answer| answer.value)
            }
        };
        (shard, listings)
    };
    let shards = filter.list_shards(services, freshness).await?;
    let results = join_all(shards.into_iter().map(read_shard)).await;
    let create_list = move || {
        let (listings, unavailable_shards) = partition_results(results);
        let markets: Vec<_> =
            listings.iter().flatten().filter(|market| filter.matches_name(&market.pair)).collect();
        json!({"markets": markets, "unavailable_shards": unavailable_shards})
    };
    encode_list(&reader.quota, create_list).await
}

pub async fn list_tickers(
    services: SharedServices,
    reader: Reader,
    Query(filter): Query<PairFilter>,
) -> ApiResult<Response> {
    // An unknown pair is an error.
    let (market_data, freshness) = (&services.market_data, Freshness::from(&reader));
    filter.list_shards(&services, freshness).await?;
    let mut failed_shards = market_data.load_tickers(filter.pair.as_deref(), freshness).await;
    let (markets, mut unavailable_shards) =
        market_data.list_current_markets(filter.pair.as_deref());
    unavailable_shards.append(&mut failed_shards);
    let create_list = move || {
        let tickers: Vec<_> = markets.iter().map(|market| market.get_ticker()).collect();
        json!({"tickers": tickers, "unavailable_shards": unavailable_shards})
    };
    encode_list(&reader.quota, create_list).await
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
    reader: Reader,
    Path(pair): Path<String>,
    Query(query): Query<LimitQuery>,
) -> ApiResult<Response> {
    let market = services.market_data.get_market(&pair, Freshness::from(&reader)).await?;
    let list_levels = move || {
        let book = market.lock_book();
        let [bids, asks] = book.list_levels(query.limit.unwrap_or(DEFAULT_LIMIT));
        let sequence = book.sequence;
        drop(book);
        json!({"pair": market.name, "sequence": sequence, "bids": bids, "asks": asks})
    };
    encode_list(&reader.quota, list_levels).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TradeQuery {
    start_time: Option<jiff::Timestamp>,
    end_time: Option<jiff::Timestamp>,
    limit: Option<usize>,
}

/// Selects up to `limit` rows: the first from `start_time` on, or else the last before `end_time`.
struct RowSelection {
    times: Range<Time>,
    has_start: bool,
    limit: usize,
    /// How many of the latest rows can be selected.
    candidate_count: usize,
}

impl RowSelection {
    fn new(TradeQuery { start_time, end_time, limit }: TradeQuery) -> ApiResult<Self> {
        let limit = limit.unwrap_or(DEFAULT_LIMIT);
        Ok(Self {
            times: convert_time_range(start_time, end_time)?,
            has_start: start_time.is_some(),
            limit,
            candidate_count: start_time.or(end_time).map_or(limit, |_| usize::MAX),
        })
    }

    /// `rows` are oldest first.
    fn retain_rows<T>(&self, rows: &mut Vec<T>, get_time: impl Fn(&T) -> Time) {
        rows.retain(|row| self.times.contains(&get_time(row)));
        if !self.has_start {
            rows.drain(..rows.len().saturating_sub(self.limit));
        }
        rows.truncate(self.limit);
    }
}

pub async fn list_trades(
    services: SharedServices,
    reader: Reader,
    Path(pair): Path<String>,
    Query(query): Query<TradeQuery>,
) -> ApiResult<Response> {
    let selection = RowSelection::new(query)?;
    let market = services.market_data.get_market(&pair, Freshness::from(&reader)).await?;
    market.history.wait_for_trades(&market.name, selection.candidate_count).await;
    let last_index = market.lock_book().sequence;
    services.market_data.wait_for_update(&market, last_index).await?;
    // Trades after `last_index` evict older ones, so a list without them could be too short.
    let TradeList { mut trades, complete_since, .. } =
        market.history.list_trades(&market.name, u64::MAX, selection.candidate_count);
    trades.reverse();
    selection.retain_rows(&mut trades, |trade| trade.time);
    trades.reverse();
    encode_list(&reader.quota, move || json!({"trades": trades, "complete_since": complete_since}))
        .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CandleQuery {
    interval_seconds: Option<NonZeroU32>,
    start_time: Option<jiff::Timestamp>,
    end_time: Option<jiff::Timestamp>,
    limit: Option<usize>,
}

pub async fn list_candles(
    services: SharedServices,
    reader: Reader,
    Path(pair): Path<String>,
    Query(query): Query<CandleQuery>,
) -> ApiResult<Response> {
    let market = services.market_data.get_market(&pair, Freshness::from(&reader)).await?;
    let interval_seconds = query.interval_seconds.unwrap_or(DEFAULT_CANDLE_INTERVAL);
    if u64::from(interval_seconds.get()) > SECONDS_PER_DAY {
        let message = format!("interval_seconds {interval_seconds} exceeds {SECONDS_PER_DAY}");
        return Err(to_invalid_request(message));
    }
    let CandleQuery { start_time, end_time, limit, .. } = query;
    let selection = RowSelection::new(TradeQuery { start_time, end_time, limit })?;
    market
        .history
        .wait_for_candles(&market.name, interval_seconds, selection.candidate_count)
        .await;
    let create_list = move || {
        let mut list =
            market.history.list_candles(&market.name, interval_seconds, selection.candidate_count);
        selection.retain_rows(&mut list.candles, |candle| candle.time);
        json!(list)
    };
    encode_list(&reader.quota, create_list).await
}
