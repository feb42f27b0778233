//! A request until its answer.

use super::command::{Request, Source};
use super::report::Completion;
use crate::error::{ApiError, ApiResult};
use std::num::NonZeroU8;
use std::time::Instant;

pub type Reply = Box<dyn FnOnce(ApiResult<Completion>) + Send>;

/// A request and the clients that wait for it.
pub struct Call {
    pub request: Request,
    pub source: Source,
    pub bot: Option<NonZeroU8>,
    pub replies: Vec<Reply>,
    /// The request's event expires at this time.
    pub deadline: Instant,
    /// The answer, unless the request turns out to be a repetition.
    pub denial: Option<ApiError>,
    /// Whether the feed of the request's shard has been synchronized for this call.
    pub is_feed_current: bool,
}

impl Call {
    pub fn send_result(self, result: ApiResult<Completion>) {
        let results = std::iter::repeat_n(result, self.replies.len());
        self.replies.into_iter().zip(results).for_each(|(reply, result)| reply(result));
    }

    /// Moves the replies to a copy of the call.
    pub fn take_replies(&mut self) -> Self {
        let (request, source) = (self.request.clone(), self.source.clone());
        Self { request, source, replies: std::mem::take(&mut self.replies), denial: None, ..*self }
    }
}
