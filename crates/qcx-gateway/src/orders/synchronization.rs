//! The reads of the venue for which queued requests wait. All waiting requests share one read.

use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use crate::error::{ApiResult, ErrorCode};
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ReadTarget {
    Feed(ShardId),
    AllFeeds,
    Listings(ShardId),
}

#[derive(Default)]
pub struct SharedRead {
    is_running: bool,
    /// The start time and result of the last read.
    latest: Option<(Instant, ApiResult<()>)>,
}

impl Dispatcher<'_> {
    /// Returns the result of a read that started at `min_time` or later, or starts such a read.
    pub fn poll_read(&mut self, target: ReadTarget, min_time: Instant) -> Poll<ApiResult<()>> {
        let read = self.state.shared_reads.entry(target).or_default();
        if let Some((started_at, result)) = &read.latest
            && *started_at >= min_time
        {
            return Poll::Ready(result.clone());
        }
        if min_time <= self.environment.read_clock()
            && !std::mem::replace(&mut read.is_running, true)
        {
            self.environment.start_read(target);
        }
        Poll::Pending
    }

    /// After `ErrorCode::Unavailable`, the waiting calls start another read.
    pub fn finish_read(&mut self, target: ReadTarget, started_at: Instant, result: ApiResult<()>) {
        let read = self.state.shared_reads.entry(target).or_default();
        read.is_running = false;
        if !needs_retry(&result) {
            read.latest = Some((started_at, result));
        }
        self.confirm_refusals_without_backlog();
    }
}

fn needs_retry(result: &ApiResult<()>) -> bool {
    result.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable)
}

impl OrderEntry {
    pub(super) async fn run_shared_read(self: Arc<Self>, account: AccountId, target: ReadTarget) {
        let started_at = Instant::now();
        let result = match target {
            ReadTarget::Feed(shard) => self.synchronize_shard(account, shard).await.map(drop),
            ReadTarget::AllFeeds => self.read_all_feeds(account).await,
            ReadTarget::Listings(shard) => {
                self.sdk.get_markets(shard).await.map(drop).map_err(Into::into)
            }
        };
        if needs_retry(&result) {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        self.dispatch_calls(account, |dispatcher| {
            dispatcher.finish_read(target, started_at, result)
        });
    }
}
