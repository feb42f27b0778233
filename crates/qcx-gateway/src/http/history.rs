//! REST endpoints that page through the account's history.

use super::account::check_page_size;
use super::bodies::convert_time_range;
use super::extractors::*;
use crate::error::{ApiResult, ErrorCode};
use crate::market_data::Freshness;
use crate::orders::*;
use crate::values::{OrderId, ReceiptId, Time};
use axum::body::Bytes;
use axum::response::Response;
use qcx_protocol::ShardId;
use qcx_protocol::event::Side;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

const DEFAULT_PAGE_SIZE: usize = 100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    pair: Option<String>,
    start_time: Option<jiff::Timestamp>,
    end_time: Option<jiff::Timestamp>,
    limit: Option<usize>,
    after: Option<String>,
    #[serde(default)]
    sort: SortOrder,
}

impl PageQuery {
    fn to_positions(&self) -> ApiResult<std::ops::Range<HistoryPosition>> {
        let times = convert_time_range(self.start_time, self.end_time)?;
        let [start, end] = [times.start, times.end].map(HistoryPosition::from_time);
        let Some(text) = &self.after else { return Ok(start..end) };
        let message = format!("after: {text:?} is not the `next` value of a page");
        let cursor = HistoryPosition::parse(text).ok_or_else(|| to_invalid_request(message))?;
        Ok(match self.sort {
            SortOrder::Ascending => start.max(cursor)..end,
            SortOrder::Descending => start..end.min(cursor),
        })
    }
}

#[derive(Serialize)]
#[serde(untagged)]
enum Row<'a> {
    Order(&'a OrderState),
    Fill {
        #[serde(flatten)]
        fill: &'a Fill,
        pair: &'a str,
        side: Side,
        order_id: OrderId,
        client_order_id: &'a Option<Arc<str>>,
        receipt_id: ReceiptId,
    },
    Funds {
        #[serde(flatten)]
        funds: &'a FundsChange,
        time: Time,
        shard: ShardId,
        client_order_id: Option<&'a str>,
        receipt_id: ReceiptId,
    },
}

impl<'a> Row<'a> {
    fn from_report(
        kind: HistoryKind,
        position: HistoryPosition,
        report: &'a Report,
    ) -> Option<Self> {
        let HistoryPosition { time, receipt_id, .. } = position;
        let Some(order) = &report.order else {
            let client_order_id =
                report.request.as_ref().and_then(|request| request.client_order_id.as_deref());
            let (funds, shard) = (report.funds.as_deref()?, receipt_id.shard);
            return Some(Self::Funds { funds, time, shard, client_order_id, receipt_id });
        };
        let OrderState { ref pair, side, order_id, ref client_order_id, .. } = *order;
        Some(match kind {
            HistoryKind::Fills => Self::Fill {
                fill: report.fill.as_ref()?,
                pair,
                side,
                order_id,
                client_order_id,
                receipt_id,
            },
            _ => Self::Order(order),
        })
    }
}

#[derive(Serialize)]
struct Page<'a> {
    #[serde(flatten)]
    rows: BTreeMap<&'a str, Vec<Row<'a>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
    complete_since: Option<Time>,
}

/// `field` names the answer's list.
pub async fn list_history(
    (kind, field): (HistoryKind, &'static str),
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Query(parameters): Query<PageQuery>,
) -> ApiResult<Response> {
    if parameters.pair.is_some() && !matches!(kind, HistoryKind::ClosedOrders | HistoryKind::Fills)
    {
        return Err(to_invalid_request(format!("{field} cannot be filtered by pair")));
    }
    let pair = match &parameters.pair {
        Some(name) => Some(services.market_data.find_pair(name, Freshness::Current).await?),
        None => None,
    };
    let mut query = HistoryQuery {
        kind,
        pair,
        positions: parameters.to_positions()?,
        sort: parameters.sort,
        max_count: check_page_size(parameters.limit.unwrap_or(DEFAULT_PAGE_SIZE))?,
    };
    let account = principal.account;
    services.orders.synchronize_history(account, &mut query).await?;
    let encode_page = move || match services.orders.list_history(account, &query) {
        Ok(page) => {
            let rows = page
                .rows
                .iter()
                .filter_map(|(position, report)| Row::from_report(kind, *position, report));
            let (rows, next) =
                ([(field, rows.collect())].into(), page.next.map(|next| next.to_string()));
            (encode_json(&Page { rows, next, complete_since: page.complete_since }) + "\n", Ok(()))
        }
        Err(error) => (String::new(), Err(ErrorCode::Unavailable.with_message(error))),
    };
    let (output, result) = principal.quota.run_bulk_job(encode_page).await;
    result.map(|()| create_json_response(Bytes::from_owner(output)))
}
