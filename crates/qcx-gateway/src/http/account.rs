//! REST endpoints for the client's account.

use super::bodies::*;
use super::extractors::*;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode};
use crate::market_data::Freshness;
use crate::orders::{Completion, OrderReference, OrderState, Request, check_order_pair};
use crate::services::Services;
use crate::values::{OrderId, ReceiptId, Time, iter_shards};
use axum::body::Bytes;
use axum::response::{IntoResponse, Response};
use futures_util::future::try_join_all;
use qcx_protocol::controls::AccountControls;
use qcx_protocol::query::{AccountSummary, Balance};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::{AccountId, ShardId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::sync::Arc;

const MAX_PAGE_SIZE: usize = 10_000;

type CompletionResponse = ApiResult<Json<Completion>>;

async fn execute_request(
    services: &Services,
    principal: &Arc<Principal>,
    request: Request,
) -> CompletionResponse {
    services
        .orders
        .execute_request(principal, Protocol::Rest, request, Default::default())
        .await
        .map(Json)
}

pub async fn place_order(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Json(body): Json<PlaceOrder>,
) -> CompletionResponse {
    execute_request(&services, &principal, body.into_request()?).await
}

pub async fn replace_order(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(order): Path<String>,
    Json(body): Json<ReplaceOrder>,
) -> CompletionResponse {
    execute_request(&services, &principal, body.into_request(OrderReference::parse(&order)?)).await
}

pub async fn reduce_order(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(order): Path<String>,
    Json(body): Json<ReduceOrder>,
) -> CompletionResponse {
    execute_request(&services, &principal, body.into_request(OrderReference::parse(&order)?)).await
}

pub async fn cancel_order(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(order): Path<String>,
    Query(query): Query<CancelOrder>,
    _: NoBody,
) -> CompletionResponse {
    execute_request(&services, &principal, query.into_request(OrderReference::parse(&order)?)).await
}

pub async fn cancel_all_orders(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Query(query): Query<CancelAllOrders>,
    _: NoBody,
) -> ApiResult<Response> {
    Ok(match query.into_cancellation()? {
        MassCancellation::OnePair(request) => {
            execute_request(&services, &principal, *request).await?.into_response()
        }
        MassCancellation::AllPairs(id) => {
            let result = services.orders.execute_mass_cancel(principal, Protocol::Rest, id);
            Json(CancelledOrders { cancelled_count: result.await? }).into_response()
        }
    })
}

pub async fn set_dead_man_switch(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Json(body): Json<SetDeadManSwitch>,
) -> CompletionResponse {
    execute_request(&services, &principal, body.into_request()).await
}

pub async fn get_order(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(order): Path<String>,
    Query(PairFilter { pair }): Query<PairFilter>,
) -> ApiResult<Json<OrderState>> {
    let (reference, pair) = (OrderReference::parse(&order)?, pair.as_deref());
    let order = services.orders.get_order(principal.account, &reference, pair).await?;
    check_order_pair(order.order_id, &order.pair, pair)?;
    Ok(Json(order))
}

/// With a pair, a read depends on that pair's shard only.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PairFilter {
    pub pair: Option<String>,
}

impl PairFilter {
    pub async fn list_shards(
        &self,
        services: &Services,
        freshness: Freshness,
    ) -> ApiResult<Vec<ShardId>> {
        Ok(match &self.pair {
            Some(name) => vec![services.market_data.find_pair(name, freshness).await?.shard],
            None => iter_shards(&services.sdk).collect(),
        })
    }

    pub fn matches_name(&self, name: &str) -> bool {
        crate::market_data::matches_pair(self.pair.as_deref(), name)
    }

    pub async fn read_summaries(
        &self,
        services: &Services,
        account: AccountId,
    ) -> ApiResult<Vec<(ShardId, AccountSummary)>> {
        let read_summary = |shard| async move {
            let summary = services.orders.get_summary(account, shard).await?;
            ApiResult::Ok(summary.map(|summary| (shard, summary)))
        };
        let shards = self.list_shards(services, Freshness::Current).await?;
        let summaries = try_join_all(shards.into_iter().map(read_summary));
        Ok(summaries.await?.into_iter().flatten().collect())
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderQuery {
    pair: Option<String>,
    limit: Option<usize>,
    after: Option<String>,
}

#[derive(Serialize)]
struct OrderPage {
    orders: Vec<OrderState>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<OrderId>,
}

pub fn check_page_size(limit: usize) -> ApiResult<usize> {
    let describe = || to_invalid_request(format!("limit {limit} is not from 1 to {MAX_PAGE_SIZE}"));
    (1..=MAX_PAGE_SIZE).contains(&limit).then_some(limit).ok_or_else(describe)
}

pub async fn list_orders(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Query(OrderQuery { pair, limit, after }): Query<OrderQuery>,
) -> ApiResult<Response> {
    let max_count = check_page_size(limit.unwrap_or(MAX_PAGE_SIZE))?;
    let parse_cursor = |text: String| {
        let message = format!("after: {text:?} is not an order_id such as 0-17");
        OrderId::parse(&text).ok_or_else(|| to_invalid_request(message))
    };
    let after = after.map(parse_cursor).transpose()?;
    let (filter, account) = (PairFilter { pair }, principal.account);
    let shards = filter.list_shards(&services, Freshness::Current).await?.into_iter();
    try_join_all(shards.map(|shard| services.orders.synchronize_shard(account, shard))).await?;
    let encode_page = move || {
        let is_match = |order: &OrderState| filter.matches_name(&order.pair);
        let mut orders = services.orders.list_open_orders(account, after, max_count + 1, is_match);
        let next = (orders.len() > max_count).then(|| orders[max_count - 1].order_id);
        // A client that does not page would take a first page for the whole list.
        let is_refused = next.is_some() && limit.is_none();
        orders.truncate(if is_refused { 0 } else { max_count });
        (encode_json(&OrderPage { orders, next }) + "\n", is_refused)
    };
    let (output, is_refused) = principal.quota.run_bulk_job(encode_page).await;
    if is_refused {
        return Err(to_invalid_request(format!(
            "more than {MAX_PAGE_SIZE} orders are open; read them in pages with limit and after"
        )));
    }
    Ok(create_json_response(Bytes::from_owner(output)))
}

pub fn describe_balances(
    services: &Services,
    shard: ShardId,
    summary: &AccountSummary,
) -> Vec<Value> {
    let directory = services.sdk.get_directory();
    let describe_balance = |Balance { asset, available, reserved }: &Balance| {
        let asset = directory.format_asset(shard, *asset);
        json!({"shard": shard, "asset": asset, "available": available, "reserved": reserved})
    };
    summary.balances.iter().map(describe_balance).collect()
}

pub async fn list_balances(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Query(filter): Query<PairFilter>,
) -> ApiResult<Json<Value>> {
    let summaries = filter.read_summaries(&services, principal.account).await?;
    let describe_shard = |(shard, summary): &_| describe_balances(&services, *shard, summary);
    let balances: Vec<_> = summaries.iter().flat_map(describe_shard).collect();
    let mut body = json!({"account": principal.account.to_string(), "balances": balances});
    if filter.pair.is_none() {
        let totals = services.orders.get_account(principal.account).get_total_balances().await?;
        body["totals"] = json!(totals);
    }
    Ok(Json(body))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountQuery {
    pair: Option<String>,
    /// A shard shows the account's settings only once the account has entered it.
    #[serde(default)]
    enter: bool,
}

pub async fn get_account(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Query(AccountQuery { pair, enter }): Query<AccountQuery>,
) -> ApiResult<Json<Value>> {
    if enter && pair.is_none() {
        return Err(to_invalid_request("enter requires pair"));
    }
    let (account, bot) = (&services.orders.get_account(principal.account), principal.bot);
    let filter = PairFilter { pair };
    let mut summaries = filter.read_summaries(&services, principal.account).await?;
    if enter
        && !principal.is_read_only
        && summaries.is_empty()
        && let [shard] = filter.list_shards(&services, Freshness::Current).await?[..]
        && services.orders.get_summary(principal.account, ShardId::REGISTRY).await?.is_some()
    {
        match account.enter_shard(shard).await {
            Ok(()) => summaries = filter.read_summaries(&services, principal.account).await?,
            Err(error) if error.is_denial() => {}
            Err(error) => return Err(ErrorCode::Unavailable.with_message(error)),
        }
    }
    let read_shard = |shard| async move {
        let (settings, controls, fee_tier) = tokio::try_join!(
            account.get_settings(shard),
            account.get_controls(shard),
            account.get_fee_tier(shard)
        )?;
        let AccountControls { is_frozen, bot_deadlines, .. } = controls.value;
        let deadline = match bot {
            Some(bot) => bot_deadlines
                .iter()
                .find(|entry| entry.bot == bot.get())
                .map(|entry| Time(entry.deadline)),
            None => settings.value.dead_man_deadline.map(Time),
        };
        ApiResult::Ok(json!({
            "shard": shard,
            "is_frozen": is_frozen,
            "dead_man_deadline": deadline,
            "fee_tier": fee_tier.value,
        }))
    };
    let shards = try_join_all(summaries.into_iter().map(|(shard, _)| read_shard(shard))).await?;
    Ok(Json(json!({"account": principal.account.to_string(), "bot": bot, "shards": shards})))
}

pub async fn get_receipt(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Path(text): Path<String>,
) -> ApiResult<Json<Receipt>> {
    let id = ReceiptId::parse(&text)
        .ok_or_else(|| to_invalid_request(format!("{text:?} is not a receipt_id such as 0-17")))?;
    services.orders.get_exact_receipt(principal.account, id).await.map(Json)
}
