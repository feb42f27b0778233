//! The response to a WebSocket call.

use super::extractors::encode_json;
use crate::error::{ApiError, ApiResult};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Answer<T> {
    Result { id: Option<Box<RawValue>>, result: T },
    Error { id: Option<Box<RawValue>>, error: ApiError },
}

/// The permit is released when the response has been written.
pub type ResponseQueue = mpsc::UnboundedSender<(String, OwnedSemaphorePermit)>;

/// Sends the one response to a call.
pub struct Responder {
    pub id: Option<Box<RawValue>>,
    pub queue: ResponseQueue,
    pub permit: OwnedSemaphorePermit,
}

impl Responder {
    pub fn send_result(self, result: ApiResult<impl Serialize>) {
        let answer = match result {
            Ok(result) => Answer::Result { id: self.id, result },
            Err(error) => Answer::Error { id: self.id, error },
        };
        // This fails only if the connection is closed.
        let _ = self.queue.send((encode_json(&answer), self.permit));
    }

    pub fn send_error(self, error: ApiError) {
        self.send_result(Err::<(), _>(error));
    }
}
