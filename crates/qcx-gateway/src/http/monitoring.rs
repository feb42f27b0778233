//! Endpoints for the gateway's operator.

use super::extractors::{Authenticated, Json, SharedServices};
use crate::error::ApiResult;
use crate::health::Health;
use crate::metrics::METRICS;
use axum::http::header;
use axum::response::IntoResponse;

pub async fn get_health(services: SharedServices, _: Authenticated) -> ApiResult<Json<Health>> {
    services.health.get_health().await.map(Json)
}

pub async fn get_metrics(
    services: SharedServices,
    Authenticated(principal): Authenticated,
) -> ApiResult<impl IntoResponse> {
    let health = services.health.get_health().await?;
    let encode_metrics = move || {
        health.update_metrics();
        services.orders.update_metrics();
        (METRICS.encode_text(), ())
    };
    let (output, ()) = principal.quota.run_bulk_job(encode_metrics).await;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], output.text))
}
