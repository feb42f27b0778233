//! Several trading requests in one REST request.

use super::bodies::*;
use super::extractors::*;
use crate::clients::Protocol;
use crate::error::{ApiError, ApiResult};
use crate::orders::{Completion, OrderReference, Request, check_client_order_id};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

const MAX_CALL_COUNT: usize = 100;
pub const MAX_BATCH_BYTES: usize = 1024 * MAX_CALL_COUNT;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    calls: Vec<Call>,
}

#[derive(Deserialize)]
#[serde(tag = "method", deny_unknown_fields)]
enum Call {
    #[serde(rename = "place_order")]
    Place { params: PlaceOrder },
    #[serde(rename = "replace_order")]
    Replace { order: String, params: ReplaceOrder },
    #[serde(rename = "reduce_order")]
    Reduce { order: String, params: ReduceOrder },
    #[serde(rename = "cancel_order")]
    Cancel { order: String, params: CancelOrder },
}

impl Call {
    fn into_request(self) -> ApiResult<Request> {
        let request = match self {
            Self::Place { params } => params.into_request()?,
            Self::Replace { order, params } => params.into_request(OrderReference::parse(&order)?),
            Self::Reduce { order, params } => params.into_request(OrderReference::parse(&order)?),
            Self::Cancel { order, params } => params.into_request(OrderReference::parse(&order)?),
        };
        // A client's REST requests keep their order only if they have IDs.
        check_client_order_id(request.client_order_id.as_deref().unwrap_or_default())?;
        Ok(request)
    }
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum CallResult {
    Result(Box<Completion>),
    Error(ApiError),
}

#[derive(Serialize)]
pub struct BatchResults {
    results: Vec<CallResult>,
}

pub async fn execute_batch(
    services: SharedServices,
    Authenticated(principal): Authenticated,
    Json(Batch { calls }): Json<Batch>,
) -> ApiResult<Json<BatchResults>> {
    if !(1..=MAX_CALL_COUNT).contains(&calls.len()) {
        return Err(to_invalid_request(format!("calls must have 1 to {MAX_CALL_COUNT} elements")));
    }
    let (mut requests, mut ids) = (Vec::new(), HashSet::new());
    for (index, call) in calls.into_iter().enumerate() {
        let describe = |cause: &str| to_invalid_request(format!("calls[{index}]: {cause}"));
        let request = call.into_request().map_err(|error| describe(&error.message))?;
        if !ids.insert(request.client_order_id.clone()) {
            return Err(describe("an earlier call has the same client_order_id"));
        }
        requests.push(request);
    }
    let submissions = requests.into_iter().map(|request| {
        services.orders.execute_request(&principal, Protocol::Rest, request, Default::default())
    });
    let results = join_all(submissions).await.into_iter().map(|result| {
        result.map_or_else(CallResult::Error, |completion| CallResult::Result(completion.into()))
    });
    Ok(Json(BatchResults { results: results.collect() }))
}
