//! The HTTP server: routes, authentication, and JSON bodies with typed errors.

mod account;
mod balance_stream;
mod batch;
mod bodies;
mod console;
mod extractors;
mod framing;
mod funds;
mod history;
mod market_streams;
mod markets;
mod monitoring;
mod responder;
mod streams;
mod subscriptions;
mod visitors;
mod websocket;

use crate::config::PublicSection;
use crate::error::{ApiError, ApiResult, ErrorCode, GatewayError};
use crate::listener::{HANDSHAKE_TIMEOUT, Listener, PendingSocket};
use crate::orders::HistoryKind;
use crate::services::Services;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderValue, Method, Request, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Extension, Router};
use extractors::{ConnectionQuota, MAX_REQUEST_BYTES};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use visitors::Visitors;

/// Also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(60);
/// Applies instead to a connection above its visitor's limit, which must not occupy the listener.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const PREFLIGHT_MAX_AGE_S: &str = "86400";

fn create_market_router() -> Router<Arc<Services>> {
    use markets::*;
    Router::new()
        .route("/v1/markets", get(list_markets))
        .route("/v1/markets/{pair}/book", get(get_book))
        .route("/v1/markets/{pair}/trades", get(list_trades))
        .route("/v1/markets/{pair}/candles", get(list_candles))
        .route("/v1/time", get(get_time))
        .route("/v1/tickers", get(list_tickers))
        .route("/v1/ws", get(websocket::accept_connection))
}

/// Serves market data without a token.
pub async fn serve_public_requests(
    services: Arc<Services>,
    listener: Listener,
    section: PublicSection,
) -> Result<(), GatewayError> {
    let visitors = Arc::new(Visitors::new(&section, listener.capacity));
    let router = add_fallbacks(create_market_router())
        .layer(middleware::from_fn_with_state(visitors.clone(), identify_visitor))
        .layer(middleware::from_fn(allow_all_origins));
    serve_router(router, services, listener, Some(visitors)).await
}

async fn identify_visitor(
    State(visitors): State<Arc<Visitors>>,
    Extension(peer): Extension<SocketAddr>,
    Extension(connection): Extension<ConnectionQuota>,
    mut request: axum::extract::Request,
    next: Next,
) -> ApiResult<Response> {
    let reader = visitors.identify_reader(peer.ip(), request.headers())?;
    // A proxy's connection serves many visitors, and counts for one only as a WebSocket.
    if !visitors.has_proxy() {
        connection.admit_connection(&reader.quota)?;
    }
    request.extensions_mut().insert(reader);
    Ok(next.run(request).await)
}

/// Answers a CORS preflight, and lets a page of any origin read every response.
async fn allow_all_origins(request: axum::extract::Request, next: Next) -> impl IntoResponse {
    let response: Response = if request.method() == Method::OPTIONS {
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD"),
            // The wildcard does not cover `Authorization`, which this listener ignores.
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "*, Authorization"),
            (header::ACCESS_CONTROL_MAX_AGE, PREFLIGHT_MAX_AGE_S),
        ];
        (StatusCode::NO_CONTENT, headers).into_response()
    } else {
        next.run(request).await
    };
    ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], response)
}

pub async fn serve_requests(
    services: Arc<Services>,
    listener: Listener,
) -> Result<(), GatewayError> {
    use {HistoryKind::*, account::*};
    let route_history = |kind, field| {
        get(move |services, client, query| {
            history::list_history((kind, field), services, client, query)
        })
    };
    let router = create_market_router()
        .route("/metrics", get(monitoring::get_metrics))
        .route("/v1/health", get(monitoring::get_health))
        .route("/v1/account", get(get_account))
        .route("/v1/balances", get(list_balances))
        .route("/v1/orders", get(list_orders).post(place_order).delete(cancel_all_orders))
        .route("/v1/orders/{order}", get(get_order).delete(cancel_order))
        .route("/v1/orders/{order}/replace", post(replace_order))
        .route("/v1/orders/{order}/reduce", post(reduce_order))
        .route(
            "/v1/batch",
            post(batch::execute_batch).layer(DefaultBodyLimit::max(batch::MAX_BATCH_BYTES)),
        )
        .route("/v1/dead-man-switch", put(set_dead_man_switch))
        .route("/v1/closed-orders", route_history(ClosedOrders, "orders"))
        .route("/v1/fills", route_history(Fills, "fills"))
        .route("/v1/deposits", route_history(Deposits, "deposits"))
        .route(
            "/v1/withdrawals",
            route_history(Withdrawals, "withdrawals").post(funds::withdraw_funds),
        )
        .route("/v1/transfers", route_history(Transfers, "transfers").post(funds::transfer_escrow))
        .route("/v1/receipts/{receipt_id}", get(get_receipt))
        .merge(console::create_router());
    serve_router(add_fallbacks(router), services, listener, None).await
}

fn add_fallbacks(router: Router<Arc<Services>>) -> Router<Arc<Services>> {
    router.fallback(describe_unknown_route).method_not_allowed_fallback(async |method, uri| {
        (StatusCode::METHOD_NOT_ALLOWED, describe_unknown_route(method, uri).await)
    })
}

async fn serve_router(
    router: Router<Arc<Services>>,
    services: Arc<Services>,
    listener: Listener,
    visitors: Option<Arc<Visitors>>,
) -> ! {
    let router = router.layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES));
    let listener_services = services.clone();
    let service = TowerToHyperService::new(router.with_state(services.clone()));
    let serve = |socket: PendingSocket, address: SocketAddr| async move {
        let quota = ConnectionQuota::new(socket.registration.clone());
        // A visitor's quota lasts while its reader does.
        let reader = visitors
            .filter(|visitors| !visitors.has_proxy())
            .map(|visitors| visitors.get_reader(address.ip()));
        let refusal_permit = (reader.as_ref())
            .filter(|reader| quota.admit_connection(&reader.quota).is_err())
            .map(|reader| reader.quota.admit_refusal());
        let (handshake_timeout, header_timeout) = match &refusal_permit {
            None => (HANDSHAKE_TIMEOUT, HEADER_TIMEOUT),
            Some(Some(_)) => (REFUSAL_TIMEOUT, REFUSAL_TIMEOUT),
            Some(None) => return,
        };
        let Some(socket) = socket.establish_connection(handshake_timeout).await else { return };
        let shutdown = &services.shutdown;
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(quota.clone());
            request.extensions_mut().insert(address);
            let (quota, mut shutdown, is_read) =
                (quota.clone(), shutdown.subscribe(), request.method().is_safe());
            let response = service.call(request);
            async move {
                let mut response = tokio::select! {
                    biased;
                    Ok(response) = response => response,
                    () = shutdown.wait_for_answer_deadline() => describe_shutdown(is_read).into_response(),
                };
                if quota.is_exceeded() {
                    response
                        .headers_mut()
                        .insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            }
        });
        let mut builder = hyper::server::conn::http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(header_timeout);
        builder.max_buf_size(MAX_REQUEST_BYTES);
        let connection = builder.serve_connection(TokioIo::new(socket), service).with_upgrades();
        let (mut connection, mut shutdown) =
            (std::pin::pin!(connection), services.shutdown.subscribe());
        let result = tokio::select! {
            result = &mut connection => result,
            () = shutdown.wait_for_shutdown() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = result {
            tracing::debug!(%address, %error, "closed an HTTP connection");
        }
    };
    listener_services.shutdown.run_listener(listener.serve_connections(serve)).await
}

fn describe_shutdown(is_read: bool) -> ApiError {
    let code = if is_read { ErrorCode::Unavailable } else { ErrorCode::Unknown };
    code.with_message("the gateway is stopping; repeat the request")
}

async fn describe_unknown_route(method: Method, uri: Uri) -> ApiError {
    let path = uri.path();
    ErrorCode::NotFound.with_message(format!("{method} {path} does not exist; see /openapi.json"))
}
