//! Authentication, and JSON bodies with typed errors.

use crate::anonymous_connections::Registration;
use crate::clients::{Principal, Reader};
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::quota::Quota;
use crate::services::Services;
pub use crate::values::encode_json;
use axum::body::Bytes;
use axum::extract::{self, FromRequest, FromRequestParts};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;

/// The limit on a request's header, on its body, and on a WebSocket message.
pub const MAX_REQUEST_BYTES: usize = 64 * 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

pub type SharedServices = extract::State<Arc<Services>>;

/// The error names the field that is wrong.
pub fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    let mut deserializer = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut deserializer).map_err(to_invalid_request)?;
    deserializer.end().map(|()| value).map_err(to_invalid_request)
}

pub fn to_invalid_request(error: impl ToString) -> ApiError {
    ErrorCode::InvalidRequest.with_message(error)
}

async fn read_body(request: extract::Request, state: &(impl Send + Sync)) -> ApiResult<Bytes> {
    match tokio::time::timeout(BODY_TIMEOUT, Bytes::from_request(request, state)).await {
        Ok(Ok(bytes)) => Ok(bytes),
        Ok(Err(error)) => {
            Err(to_invalid_request(format!("{error}; the limit is {MAX_REQUEST_BYTES} bytes")))
        }
        Err(_) => Err(to_invalid_request(format!("the body is incomplete after {BODY_TIMEOUT:?}"))),
    }
}

/// A JSON body. Any content type is accepted, because `curl -d` sends that of a form.
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: extract::Request, state: &S) -> ApiResult<Self> {
        if let Some(query) = request.uri().query().filter(|query| !query.is_empty()) {
            return Err(to_invalid_request(format!(
                "pass {query:?} in the body, not in the query"
            )));
        }
        decode_json(&read_body(request, state).await?).map(Self)
    }
}

/// Refuses a body, whose `pair` or `deadline` the request would otherwise execute without.
pub struct NoBody;

impl<S: Send + Sync> FromRequest<S> for NoBody {
    type Rejection = ApiError;

    async fn from_request(request: extract::Request, state: &S) -> ApiResult<Self> {
        match read_body(request, state).await {
            Ok(body) if matches!(body.trim_ascii(), b"" | b"{}") => Ok(Self),
            _ => Err(to_invalid_request("DELETE takes no body; pass its fields in the query")),
        }
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        create_json_response(encode_json(&self.0) + "\n")
    }
}

pub fn create_json_response(body: impl IntoResponse) -> Response {
    ([(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], body).into_response()
}

/// Defines an extractor like axum's of the same name, whose rejection is an `ApiError`.
macro_rules! define_extractor {
    ($name:ident) => {
        pub struct $name<T>(pub T);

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

pub struct Authenticated(pub Arc<Principal>);

/// Counts a connection towards the first token that it presents, or towards its visitor.
#[derive(Clone)]
pub struct ConnectionQuota {
    permit: Arc<OnceLock<ApiResult<OwnedSemaphorePermit>>>,
    registration: Arc<Registration>,
}

impl ConnectionQuota {
    pub fn new(registration: Arc<Registration>) -> Self {
        Self { permit: Arc::default(), registration }
    }

    pub fn admit_connection(&self, quota: &Quota) -> ApiResult<()> {
        let admit = || quota.admit_connection().inspect(|_| self.registration.end_registration());
        self.permit.get_or_init(admit).as_ref().map(drop).map_err(ApiError::clone)
    }

    pub fn admit_client(&self, principal: Arc<Principal>) -> ApiResult<Arc<Principal>> {
        self.admit_connection(&principal.quota).map(|()| principal)
    }

    pub fn is_exceeded(&self) -> bool {
        self.permit.get().is_some_and(Result::is_err)
    }
}

pub fn authenticate_headers(services: &Services, headers: &HeaderMap) -> ApiResult<Arc<Principal>> {
    let value = headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    match value.and_then(|value| value.split_at_checked("Bearer ".len())) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"Bearer ") => {
            services.clients.borrow().authenticate_token(token.trim_ascii())
        }
        _ => Err(ErrorCode::Unauthenticated
            .with_message("the header `Authorization: Bearer <token>` is required")),
    }
}

impl FromRequestParts<Arc<Services>> for Authenticated {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, services: &Arc<Services>) -> ApiResult<Self> {
        let principal = authenticate_headers(services, &parts.headers)?;
        let quota: &ConnectionQuota = parts.extensions.get().expect("the server inserts it");
        let principal = quota.admit_client(principal).map_err(|error| {
            // `Overloaded` would deny an earlier execution of a repeated request.
            let code = if parts.method.is_safe() { error.code } else { ErrorCode::Unknown };
            ApiError { code, ..error }
        })?;
        if parts.method.is_safe() {
            principal.quota.admit_request()?;
        }
        Ok(Self(principal))
    }
}

impl FromRequestParts<Arc<Services>> for Reader {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, services: &Arc<Services>) -> ApiResult<Self> {
        // The public listener inserts its reader.
        match parts.extensions.get::<Self>() {
            Some(reader) => reader.quota.admit_request().map(|()| reader.clone()),
            None => Ok(Self::from(&*Authenticated::from_request_parts(parts, services).await?.0)),
        }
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
            Expired | Pruned | DeadlineExceeded => StatusCode::GONE,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn incomplete_body_times_out() {
        let stream = futures_util::stream::pending::<std::io::Result<Bytes>>();
        let request = extract::Request::new(axum::body::Body::from_stream(stream));
        let result = tokio::time::timeout(2 * BODY_TIMEOUT, Json::<()>::from_request(request, &()));
        assert_eq!(result.await.unwrap().err().unwrap().code, ErrorCode::InvalidRequest);
    }
}
