//! The HTTP endpoints. They are read-only and expose no account data.

use super::status::{collect_status, is_node_ready};
use super::status_metrics::convert_status;
use crate::NodeError;
use crate::shared::Shared;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use prometheus::{TEXT_FORMAT, TextEncoder};
use std::net::TcpListener;
use std::sync::Arc;
use tokio::sync::Notify;

pub(crate) fn run_status_server(
    shared: &Arc<Shared>,
    listener: TcpListener,
) -> Result<(), NodeError> {
    let router = Router::new()
        .route("/health", get("ok\n"))
        .route("/ready", get(serve_readiness))
        .route("/status", get(serve_status))
        .route("/metrics", get(serve_metrics))
        .with_state(shared.clone());
    let stop_signal = Arc::new(Notify::new());
    let stop_sender = stop_signal.clone();
    shared.lifecycle.call_on_stop(move || stop_sender.notify_one());
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = tokio::net::TcpListener::from_std(listener)?;
        tokio::spawn(axum::serve(listener, router).into_future());
        stop_signal.notified().await;
        Ok(())
    })
}

async fn serve_readiness(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    if is_node_ready(&shared) {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready; see /status\n")
    }
}

async fn serve_status(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    Json(collect_status(&shared))
}

async fn serve_metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let mut families = shared.metrics.gather();
    families.extend(convert_status(&collect_status(&shared)).gather());
    let text = TextEncoder.encode_to_string(&families).expect("gathered metrics are valid");
    ([(header::CONTENT_TYPE, TEXT_FORMAT)], text)
}
