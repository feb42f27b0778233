//! Sends a peer the consecutive batches of its stream, several responses ahead of its credits.

use super::HistoryMessage;
use super::peer_server::{ARCHIVE_RETRY_INTERVAL, ARCHIVE_TIMEOUT};
use super::store::{BatchStore, ignore_read_error};
use crate::transfer::RateLimiter;
use bytes::Bytes;
use qcx_protocol::{Height, Timestamp};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;

/// Responses have about 1 MiB, so this covers a round trip of 150 ms at the default rate.
pub const WINDOW_RESPONSE_COUNT: usize = 8;

pub struct StreamServer {
    unsent_heights: Range<Height>,
    credit_count: usize,
    limiter: RateLimiter,
    /// While a read waits for the archive: when it first blocked, and when to repeat it.
    retry: Option<(Timestamp, Timestamp)>,
}

impl StreamServer {
    pub fn new(bytes_per_second: NonZeroU64) -> Self {
        let limiter = RateLimiter::new(bytes_per_second);
        Self { unsent_heights: 0..0, credit_count: 0, limiter, retry: None }
    }

    /// Replaces the peer's previous stream.
    pub fn open_stream(&mut self, heights: Range<Height>) {
        (self.unsent_heights, self.credit_count, self.retry) =
            (heights, WINDOW_RESPONSE_COUNT, None);
    }

    pub fn add_credit(&mut self, end_height: Height) {
        self.unsent_heights.end = self.unsent_heights.end.min(end_height);
        self.credit_count = WINDOW_RESPONSE_COUNT.min(self.credit_count + 1);
    }

    pub fn get_next_height(&self) -> Height {
        self.unsent_heights.start
    }

    pub fn skip_to_height(&mut self, height: Height) {
        self.unsent_heights.start = self.unsent_heights.start.max(height);
    }

    /// Returns when `read_response` is next due.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let retry_at = self.retry.map(|(_, retry_at)| retry_at).unwrap_or_default();
        (self.credit_count > 0 && !self.unsent_heights.is_empty())
            .then(|| self.limiter.ready_at().max(retry_at))
    }

    pub fn read_response(&mut self, store: &BatchStore, now: Timestamp) -> Option<HistoryMessage> {
        self.get_deadline().filter(|&deadline| deadline <= now)?;
        let result = store.history.read_sendable_records(self.unsent_heights.clone());
        let blocked_since = self.retry.take().map_or(now, |(blocked_since, _)| blocked_since);
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            && now < blocked_since + ARCHIVE_TIMEOUT
        {
            self.retry = Some((blocked_since, now + ARCHIVE_RETRY_INTERVAL));
            return None;
        }
        let (first_height, records) = (self.unsent_heights.start, ignore_read_error(result));
        self.limiter.charge_bytes(records.iter().map(Bytes::len).sum(), now);
        self.unsent_heights.start += records.len() as Height;
        self.credit_count -= 1;
        if records.is_empty() {
            self.unsent_heights = 0..0;
        }
        Some(HistoryMessage::StreamBatches { first_height, records })
    }
}
