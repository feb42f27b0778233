//! The HTTP endpoints. They are read-only and expose no account data.

use super::status::{ReplicaState, collect_status, compute_node_state};
use super::status_metrics::convert_status;
use crate::NodeError;
use crate::shared::Shared;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus::{TEXT_FORMAT, TextEncoder};
use qcx_protocol::{GroupId, Height};
use std::net::{IpAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, Notify};
use tokio::task::AbortHandle;

const MAX_CONNECTION_COUNT: usize = 64;
const MAX_BUFFER_BYTES: usize = 64 << 10;

pub(crate) fn run_status_server(
    shared: &Arc<Shared>,
    listener: TcpListener,
) -> Result<(), NodeError> {
    let router = Router::new()
        .route("/health", get("ok\n"))
        .route("/ready", get(serve_readiness))
        .route("/status", get(serve_status))
        .route("/metrics", get(serve_metrics))
        .route("/timeline/{group}/{first_height}", get(serve_timeline))
        .layer(Extension(ReportLock::default()))
        .with_state(shared.clone());
    let stop_signal = Arc::new(Notify::new());
    let stop_sender = stop_signal.clone();
    shared.lifecycle.call_on_stop(move || stop_sender.notify_one());
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(1).thread_keep_alive(Duration::MAX);
    builder.build()?.block_on(async {
        // Starts the report thread. On a saturated machine, that takes longer than a report.
        tokio::task::spawn_blocking(|| {});
        let listener = tokio::net::TcpListener::from_std(listener)?;
        tokio::spawn(serve_connections(listener, router));
        stop_signal.notified().await;
        Ok(())
    })
}

/// At `MAX_CONNECTION_COUNT`, closes the oldest connection of the address that has the most, so
/// that open connections never exclude a new one.
async fn serve_connections(mut listener: tokio::net::TcpListener, router: Router) {
    let mut connections: Vec<(IpAddr, AbortHandle)> = Vec::new();
    loop {
        let (socket, address) = axum::serve::Listener::accept(&mut listener).await;
        connections.retain(|(_, task)| !task.is_finished());
        if connections.len() == MAX_CONNECTION_COUNT {
            let count_same_address = |&index: &usize| {
                connections.iter().filter(|other| other.0 == connections[index].0).count()
            };
            let index = (0..connections.len()).rev().max_by_key(count_same_address);
            connections.remove(index.expect("the list is full")).1.abort();
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new()
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(socket), service);
        connections.push((address.ip(), tokio::spawn(connection).abort_handle()));
        // Lets the aborted task close its socket before the next one is accepted.
        tokio::task::yield_now().await;
    }
}

async fn serve_readiness(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    match compute_node_state(&shared) {
        ReplicaState::Ready => (StatusCode::OK, "ready\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready; see /status\n"),
    }
}

type ReportLock = Arc<Mutex<()>>;

/// Builds one report at a time on another thread, so that reports delay neither new connections nor
/// `/health` and `/ready`.
async fn run_report<T: Send + 'static>(
    lock: ReportLock,
    build_report: impl FnOnce() -> T + Send + 'static,
) -> T {
    let guard = lock.lock_owned().await;
    let task = tokio::task::spawn_blocking(move || (build_report(), guard));
    task.await.expect("a report does not panic").0
}

async fn serve_status(
    State(shared): State<Arc<Shared>>,
    Extension(lock): Extension<ReportLock>,
) -> impl IntoResponse {
    run_report(lock, move || Json(collect_status(&shared)).into_response()).await
}

async fn serve_metrics(
    State(shared): State<Arc<Shared>>,
    Extension(lock): Extension<ReportLock>,
) -> impl IntoResponse {
    run_report(lock, move || encode_metrics(&shared).into_response()).await
}

async fn serve_timeline(
    State(shared): State<Arc<Shared>>,
    Extension(lock): Extension<ReportLock>,
    Path((group, first_height)): Path<(GroupId, Height)>,
) -> impl IntoResponse {
    run_report(lock, move || match shared.find_group(group) {
        Some(handle) => Json(handle.timeline.list_blocks(first_height)).into_response(),
        None => (StatusCode::NOT_FOUND, format!("this node does not host group {group}\n"))
            .into_response(),
    })
    .await
}

fn encode_metrics(shared: &Shared) -> impl IntoResponse {
    let mut families = shared.metrics.gather();
    families.extend(convert_status(&collect_status(shared)).gather());
    let text = TextEncoder.encode_to_string(&families).expect("gathered metrics are valid");
    ([(header::CONTENT_TYPE, TEXT_FORMAT)], text)
}
