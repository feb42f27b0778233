//! One client's share of requests, connections, subscriptions, CPU time and output memory.

use crate::error::{ApiResult, ErrorCode};
use crate::rate_limiter::RateLimiter;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

const MAX_CONNECTION_COUNT: usize = 4096;
const MAX_SUBSCRIPTION_COUNT: usize = 4096;
/// The limit on encoded output that the client has not read.
const MAX_OUTPUT_BYTES: usize = 64 << 20;
const BULK_THREAD_COUNT: usize = 2;

/// Clients wait in arrival order, with one job each.
static BULK_THREADS: Semaphore = Semaphore::const_new(BULK_THREAD_COUNT);

/// An encoded message that counts towards its client's limit until `permit` is dropped.
pub struct Output {
    pub text: String,
    pub permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Output {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}

#[derive(Debug)]
pub struct Quota {
    request_limiter: RateLimiter,
    max_connection_count: usize,
    connections: Arc<Semaphore>,
    subscriptions: Arc<Semaphore>,
    output_bytes: Arc<Semaphore>,
    bulk_job_lock: Mutex<()>,
    update_lock: Mutex<()>,
    /// Held from loading a stored update until it is encoded, so a client holds one at a time.
    pub replay_lock: Mutex<()>,
}

fn take_permit(
    permits: &Arc<Semaphore>,
    limit: usize,
    noun: &str,
) -> ApiResult<OwnedSemaphorePermit> {
    permits.clone().try_acquire_owned().map_err(|_| {
        ErrorCode::Overloaded.with_message(format!("the token already has {limit} {noun}"))
    })
}

impl Quota {
    /// `listener_capacity` is the limit on the connections of all clients.
    pub fn new(listener_capacity: usize, max_requests_per_second: NonZeroU32) -> Self {
        let max_connection_count = listener_capacity.div_ceil(2).min(MAX_CONNECTION_COUNT);
        Self {
            request_limiter: RateLimiter::new(max_requests_per_second),
            max_connection_count,
            connections: Semaphore::new(max_connection_count).into(),
            subscriptions: Semaphore::new(MAX_SUBSCRIPTION_COUNT).into(),
            output_bytes: Semaphore::new(MAX_OUTPUT_BYTES).into(),
            bulk_job_lock: Mutex::default(),
            update_lock: Mutex::default(),
            replay_lock: Mutex::default(),
        }
    }

    pub fn admit_request(&self) -> ApiResult<()> {
        self.request_limiter.admit_request(Instant::now())
    }

    pub fn admit_connection(&self) -> ApiResult<OwnedSemaphorePermit> {
        take_permit(&self.connections, self.max_connection_count, "connections")
    }

    pub fn admit_subscription(&self) -> ApiResult<OwnedSemaphorePermit> {
        take_permit(&self.subscriptions, MAX_SUBSCRIPTION_COUNT, "subscriptions")
    }

    /// Waits until the client has read enough of its earlier output.
    pub async fn reserve_output(&self, text: String) -> Output {
        let byte_count = text.len().min(MAX_OUTPUT_BYTES) as u32;
        let permit = self.output_bytes.clone().acquire_many_owned(byte_count).await;
        Output { text, permit: permit.expect("the semaphore is never closed") }
    }

    pub fn try_reserve_output(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.output_bytes.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }

    /// Runs a job whose size follows a book or an account, off the threads that serve orders.
    /// The job returns a message and any other value.
    pub async fn run_bulk_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> (String, T) + Send + 'static,
    ) -> (Output, T) {
        let _guard = self.bulk_job_lock.lock().await;
        let thread_permit = BULK_THREADS.acquire().await;
        let result = tokio::task::spawn_blocking(move || {
            let _thread_permit = thread_permit;
            job()
        });
        let (text, value) = result.await.expect("a bulk job neither panics nor is aborted");
        (self.reserve_output(text).await, value)
    }

    /// Encodes one update of a subscription. All of the client's subscriptions together are
    /// scheduled like one task.
    pub async fn encode_update(&self, encode: impl FnOnce() -> String) -> Output {
        let _guard = self.update_lock.lock().await;
        tokio::task::yield_now().await;
        self.reserve_output(encode()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[tokio::test]
    async fn unread_output_blocks_only_its_own_client() {
        let (stalled, other) =
            (Arc::new(Quota::new(2, NonZeroU32::MAX)), Quota::new(2, NonZeroU32::MAX));
        let unread = stalled.reserve_output("\0".repeat(MAX_OUTPUT_BYTES)).await;
        let (sender, mut started) = tokio::sync::mpsc::unbounded_channel();
        let mut jobs = tokio::task::JoinSet::new();
        for _ in 0..10 {
            let (quota, sender) = (stalled.clone(), sender.clone());
            jobs.spawn(
                async move { quota.run_bulk_job(move || ("a".into(), sender.send(()))).await.1 },
            );
        }
        started.recv().await;
        assert_eq!(other.run_bulk_job(|| ("b".into(), ())).await.0.text, "b");
        assert!(started.is_empty() && jobs.join_next().now_or_never().is_none());
        drop(unread);
        assert_eq!(jobs.join_all().await, [Ok(()); 10]);
    }
}
