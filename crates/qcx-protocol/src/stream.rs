//! Streams order one sender's events across requests, whether or not their numbers are new.
//!
//! `Request::after` names a number, which an earlier attempt or another program may have used. A
//! stream belongs to one sender, so only that sender's own request releases its successor.

use crate::event::Event;
use serde::{Deserialize, Serialize};

/// The streams that a shard keeps for one account and authorizer. A further one evicts the least
/// recently used, whose next event is then skipped.
pub const MAX_STREAM_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    /// A random number of the sender. Its scope is the account, the shard and the authorizer.
    pub stream: u64,
    /// The stream reaches this index when the event executes, or is skipped for good.
    pub index: u64,
    /// The event does not execute before the stream has reached this index. On a request's first
    /// event, it replaces `Request::after`, so the request waits in the shard.
    pub after: Option<u64>,
}

impl Event {
    /// Whether the event may have a `StreamPosition`.
    #[inline]
    pub fn can_join_stream(&self) -> bool {
        self.can_be_tagged() && self.get_standalone_tag().is_none()
    }
}
