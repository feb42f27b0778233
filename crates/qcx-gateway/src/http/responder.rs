//! The response to a WebSocket call.

use super::extractors::encode_json;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::quota::{Output, Quota};
use serde::Serialize;
use serde_json::value::RawValue;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Answer<T> {
    Result { id: Option<Box<RawValue>>, result: T },
    Error { id: Option<Box<RawValue>>, error: ApiError },
}

/// The permits for the call and for its bytes are released when the response has been written.
pub type ResponseQueue = mpsc::UnboundedSender<(Output, Option<OwnedSemaphorePermit>)>;

/// Sends the one response to a call.
pub struct Responder {
    pub id: Option<Box<RawValue>>,
    pub queue: ResponseQueue,
    /// One of the connection's permits for unanswered calls.
    pub permit: OwnedSemaphorePermit,
    pub quota: Option<Arc<Quota>>,
}

impl Responder {
    pub fn send_result(mut self, result: ApiResult<impl Serialize>) {
        let answer = match result {
            Ok(result) => Answer::Result { id: self.id, result },
            Err(error) => Answer::Error { id: self.id, error },
        };
        let text = encode_json(&answer);
        let bytes = self.quota.map(|quota| quota.try_reserve_output(text.len()));
        // An answer cannot wait for the quota, so its connection reads no call until it is written.
        if let Some(None) = bytes
            && let permits = self.permit.semaphore()
            && let Ok(others) =
                permits.clone().try_acquire_many_owned(permits.available_permits() as u32)
        {
            self.permit.merge(others);
        }
        // This fails only if the connection is closed.
        let _ = self.queue.send((Output { text, permit: self.permit.into() }, bytes.flatten()));
    }

    pub fn send_error(self, error: ApiError) {
        self.send_result(Err::<(), _>(error));
    }
}

/// Answers a `subscribe` call even if a later call ends the subscription's task first.
pub struct SubscriptionResponder(Option<Responder>);

impl From<Responder> for SubscriptionResponder {
    fn from(responder: Responder) -> Self {
        Self(Some(responder))
    }
}

impl SubscriptionResponder {
    pub fn into_inner(mut self) -> Responder {
        self.0.take().expect("only this method and `drop` take the responder")
    }
}

impl Drop for SubscriptionResponder {
    fn drop(&mut self) {
        if let Some(responder) = self.0.take() {
            let message = "a later subscribe or unsubscribe call superseded this one";
            responder.send_error(ErrorCode::NotExecuted.with_message(message));
        }
    }
}
