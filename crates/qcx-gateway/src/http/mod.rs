//! The HTTP server: routes, authentication, and JSON bodies with typed errors.

mod account;
mod bodies;
mod console;
mod extractors;
mod funds;
mod markets;
mod responder;
mod streams;
mod websocket;

use crate::error::{ApiError, ErrorCode, GatewayError};
use crate::listener::Listener;
use crate::services::Services;
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderValue, Method, Request, StatusCode, Uri, header};
use axum::routing::{get, post, put};
use extractors::{ConnectionQuota, MAX_REQUEST_BYTES};
use futures_util::TryFutureExt;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::sync::Arc;
use std::time::Duration;

/// Also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn serve_requests(
    services: Arc<Services>,
    listener: Listener,
) -> Result<(), GatewayError> {
    use {account::*, markets::*};
    let router = Router::new()
        .route("/v1/health", get(get_health))
        .route("/v1/markets", get(list_markets))
        .route("/v1/markets/{pair}/book", get(get_book))
        .route("/v1/markets/{pair}/trades", get(list_trades))
        .route("/v1/markets/{pair}/candles", get(list_candles))
        .route("/v1/balances", get(list_balances))
        .route("/v1/orders", get(list_orders).post(place_order).delete(cancel_all_orders))
        .route("/v1/orders/{order}", get(get_order).delete(cancel_order))
        .route("/v1/orders/{order}/replace", post(replace_order))
        .route("/v1/orders/{order}/reduce", post(reduce_order))
        .route("/v1/dead-man-switch", put(set_dead_man_switch))
        .route("/v1/withdrawals", post(funds::withdraw_funds))
        .route("/v1/transfers", post(funds::transfer_escrow))
        .route("/v1/receipts/{receipt_id}", get(get_receipt))
        .route("/v1/ws", get(websocket::accept_connection))
        .merge(console::create_router())
        .fallback(describe_unknown_route)
        .method_not_allowed_fallback(async |method, uri| {
            (StatusCode::METHOD_NOT_ALLOWED, describe_unknown_route(method, uri).await)
        })
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES));
    let service = TowerToHyperService::new(router.with_state(services));
    let serve = |socket, address| async move {
        let quota = ConnectionQuota::default();
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(quota.clone());
            let quota = quota.clone();
            service.call(request).map_ok(move |mut response| {
                if quota.is_exceeded() {
                    response
                        .headers_mut()
                        .insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                response
            })
        });
        let mut builder = hyper::server::conn::http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
        let connection = builder.serve_connection(TokioIo::new(socket), service).with_upgrades();
        if let Err(error) = connection.await {
            tracing::debug!(%address, %error, "closed an HTTP connection");
        }
    };
    listener.serve_connections(serve).await
}

async fn describe_unknown_route(method: Method, uri: Uri) -> ApiError {
    let path = uri.path();
    ErrorCode::NotFound.with_message(format!("{method} {path} does not exist; see /openapi.json"))
}
