//! The HTTP server: routes, authentication, and JSON bodies with typed errors.

mod account;
mod bodies;
mod console;
mod funds;
mod markets;
mod streams;
mod websocket;

use crate::clients::Principal;
use crate::error::{ApiError, ApiResult, ErrorCode, GatewayError};
use crate::gateway::Services;
use crate::listener::Listener;
use axum::Router;
use axum::body::Bytes;
use axum::extract::{self, DefaultBodyLimit, FromRequest, FromRequestParts};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;

/// The limit on a request body and on a WebSocket message.
const MAX_REQUEST_BYTES: usize = 64 * 1024;
/// Also closes an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(60);
const TYPICAL_RESPONSE_BYTES: usize = 1024;

type SharedServices = extract::State<Arc<Services>>;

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

fn encode_json(value: &impl Serialize) -> String {
    let mut bytes = Vec::with_capacity(TYPICAL_RESPONSE_BYTES);
    serde_json::to_writer(&mut bytes, value).expect("responses have only string keys");
    String::from_utf8(bytes).expect("JSON is UTF-8")
}

/// The error names the field that is wrong.
fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    let mut deserializer = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut deserializer).map_err(to_invalid_request)?;
    deserializer.end().map(|()| value).map_err(to_invalid_request)
}

fn to_invalid_request(error: impl ToString) -> ApiError {
    ErrorCode::InvalidRequest.with_message(error)
}

/// A JSON body. Any content type is accepted, because `curl -d` sends that of a form.
struct Json<T>(T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: extract::Request, state: &S) -> ApiResult<Self> {
        let bytes = Bytes::from_request(request, state).await.map_err(|error| {
            to_invalid_request(format!("{error}; the limit is {MAX_REQUEST_BYTES} bytes"))
        })?;
        decode_json(&bytes).map(Self)
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        let content_type = HeaderValue::from_static("application/json");
        ([(header::CONTENT_TYPE, content_type)], encode_json(&self.0) + "\n").into_response()
    }
}

/// Defines an extractor like axum's of the same name, whose rejection is an `ApiError`.
macro_rules! define_extractor {
    ($name:ident) => {
        struct $name<T>(T);

        impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for $name<T> {
            type Rejection = ApiError;

            async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
                let result = extract::$name::from_request_parts(parts, state).await;
                result.map(|extracted| Self(extracted.0)).map_err(to_invalid_request)
            }
        }
    };
}

define_extractor!(Path);
define_extractor!(Query);

struct Authenticated(Arc<Principal>);

fn authenticate_headers(services: &Services, headers: &HeaderMap) -> ApiResult<Arc<Principal>> {
    let value = headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    match value.and_then(|value| value.split_at_checked("Bearer ".len())) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"Bearer ") => {
            services.clients.authenticate_token(token.trim_ascii())
        }
        _ => Err(ErrorCode::Unauthenticated
            .with_message("the header `Authorization: Bearer <token>` is required")),
    }
}

impl FromRequestParts<Arc<Services>> for Authenticated {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, services: &Arc<Services>) -> ApiResult<Self> {
        let principal = authenticate_headers(services, &parts.headers)?;
        if parts.method.is_safe() {
            principal.admit_read()?;
        }
        Ok(Self(principal))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        use ErrorCode::*;
        let status = match self.code {
            InvalidRequest => StatusCode::BAD_REQUEST,
            Unauthenticated => StatusCode::UNAUTHORIZED,
            Forbidden => StatusCode::FORBIDDEN,
            NotFound | UnknownPair | UnknownOrder => StatusCode::NOT_FOUND,
            ClientOrderIdConflict => StatusCode::CONFLICT,
            Expired => StatusCode::GONE,
            Rejected => StatusCode::UNPROCESSABLE_ENTITY,
            Overloaded => StatusCode::TOO_MANY_REQUESTS,
            NotExecuted | Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Unknown => StatusCode::GATEWAY_TIMEOUT,
        };
        let challenge =
            (self.code == Unauthenticated).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, Json(serde_json::json!({"error": self}))).into_response()
    }
}
