//! One client's share of requests, connections, subscriptions, CPU time and output memory.

use crate::error::{ApiResult, ErrorCode};
use crate::rate_limiter::RateLimiter;
use futures_util::future::OptionFuture;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::{Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore};

const MAX_CONNECTION_COUNT: usize = 4096;
/// The connections above a visitor's limit that wait for their refusal.
const MAX_REFUSED_CONNECTION_COUNT: usize = 16;
const MAX_SUBSCRIPTION_COUNT: usize = 4096;
/// The limit on encoded output that the client has not read.
const MAX_OUTPUT_BYTES: usize = 64 << 20;
/// Enough for every public channel of 2,000 pairs.
const MAX_VISITOR_SUBSCRIPTION_COUNT: usize = 16_384;
const MAX_VISITOR_OUTPUT_BYTES: usize = 4 << 20;
/// These two limits bound the memory of all visitors together.
const MAX_SHARED_SUBSCRIPTION_COUNT: usize = 1 << 20;
const MAX_SHARED_OUTPUT_BYTES: usize = 1 << 30;
const BULK_THREAD_COUNT: usize = 2;

/// Clients wait in arrival order, with one job each.
static BULK_THREADS: Semaphore = Semaphore::const_new(BULK_THREAD_COUNT);

/// An encoded message that counts towards its client's limit until `permit` is dropped.
pub struct Output {
    pub text: String,
    pub permit: QuotaPermit,
}

/// A part of a client's limit, and for a visitor also of the limit of all visitors.
pub struct QuotaPermit {
    _own: OwnedSemaphorePermit,
    _shared: Option<OwnedSemaphorePermit>,
}

impl From<OwnedSemaphorePermit> for QuotaPermit {
    fn from(permit: OwnedSemaphorePermit) -> Self {
        Self { _own: permit, _shared: None }
    }
}

/// What the visitors of the public listener can use together.
#[derive(Debug)]
pub struct SharedQuota {
    subscriptions: Arc<Semaphore>,
    output_bytes: Arc<Semaphore>,
    /// Leaves the other bulk threads to the clients with a token.
    bulk_job_lock: Mutex<()>,
}

impl Default for SharedQuota {
    fn default() -> Self {
        Self {
            subscriptions: Semaphore::new(MAX_SHARED_SUBSCRIPTION_COUNT).into(),
            output_bytes: Semaphore::new(MAX_SHARED_OUTPUT_BYTES).into(),
            bulk_job_lock: Mutex::default(),
        }
    }
}

impl AsRef<[u8]> for Output {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}

#[derive(Debug)]
pub struct Quota {
    request_limiter: RateLimiter,
    /// Only a visitor has it.
    shared: Option<Arc<SharedQuota>>,
    max_connection_count: usize,
    max_subscription_count: usize,
    max_output_bytes: usize,
    connections: Arc<Semaphore>,
    refused_connections: Arc<Semaphore>,
    subscriptions: Arc<Semaphore>,
    output_bytes: Arc<Semaphore>,
    bulk_job_lock: Mutex<()>,
    update_lock: Mutex<()>,
    /// Held from loading a stored update until it is encoded, so a client holds one at a time.
    pub replay_lock: Mutex<()>,
}

fn take_permit(
    permits: &Arc<Semaphore>,
    owner: &str,
    limit: usize,
    noun: &str,
) -> ApiResult<OwnedSemaphorePermit> {
    permits.clone().try_acquire_owned().map_err(|_| {
        ErrorCode::Overloaded.with_message(format!("the {owner} already has {limit} {noun}"))
    })
}

/// A message above `limit` takes all permits.
async fn acquire_bytes(
    permits: &Arc<Semaphore>,
    byte_count: usize,
    limit: usize,
) -> OwnedSemaphorePermit {
    let permit = permits.clone().acquire_many_owned(byte_count.min(limit) as u32).await;
    permit.expect("the semaphore is never closed")
}

impl Quota {
    /// `listener_capacity` is the limit on the connections of all clients.
    pub fn new(listener_capacity: usize, max_requests_per_second: NonZeroU32) -> Self {
        let max_connection_count = listener_capacity.div_ceil(2).min(MAX_CONNECTION_COUNT);
        Self {
            request_limiter: RateLimiter::new(max_requests_per_second),
            shared: None,
            max_connection_count,
            max_subscription_count: MAX_SUBSCRIPTION_COUNT,
            max_output_bytes: MAX_OUTPUT_BYTES,
            connections: Semaphore::new(max_connection_count).into(),
            refused_connections: Semaphore::new(MAX_REFUSED_CONNECTION_COUNT).into(),
            subscriptions: Semaphore::new(MAX_SUBSCRIPTION_COUNT).into(),
            output_bytes: Semaphore::new(MAX_OUTPUT_BYTES).into(),
            bulk_job_lock: Mutex::default(),
            update_lock: Mutex::default(),
            replay_lock: Mutex::default(),
        }
    }

    /// Turns a new quota into that of one address of the public listener.
    pub fn into_visitor(
        self,
        shared: Arc<SharedQuota>,
        max_connection_count: Option<usize>,
    ) -> Self {
        let max_connection_count = max_connection_count.unwrap_or(self.max_connection_count);
        Self {
            shared: Some(shared),
            max_connection_count,
            max_subscription_count: MAX_VISITOR_SUBSCRIPTION_COUNT,
            max_output_bytes: MAX_VISITOR_OUTPUT_BYTES,
            connections: Semaphore::new(max_connection_count).into(),
            subscriptions: Semaphore::new(MAX_VISITOR_SUBSCRIPTION_COUNT).into(),
            output_bytes: Semaphore::new(MAX_VISITOR_OUTPUT_BYTES).into(),
            ..self
        }
    }

    fn describe_owner(&self) -> &'static str {
        if self.shared.is_some() { "address" } else { "token" }
    }

    pub fn admit_request(&self) -> ApiResult<()> {
        self.request_limiter.admit_request(Instant::now())
    }

    pub fn admit_connection(&self) -> ApiResult<OwnedSemaphorePermit> {
        take_permit(
            &self.connections,
            self.describe_owner(),
            self.max_connection_count,
            "connections",
        )
    }

    /// Returns `None` if a connection that `admit_connection` refused must close without an answer.
    pub fn admit_refusal(&self) -> Option<OwnedSemaphorePermit> {
        self.refused_connections.clone().try_acquire_owned().ok()
    }

    pub fn admit_subscription(&self) -> ApiResult<QuotaPermit> {
        let noun = "subscriptions";
        let take_shared = |shared: &SharedQuota| {
            take_permit(
                &shared.subscriptions,
                "public listener",
                MAX_SHARED_SUBSCRIPTION_COUNT,
                noun,
            )
        };
        Ok(QuotaPermit {
            _own: take_permit(
                &self.subscriptions,
                self.describe_owner(),
                self.max_subscription_count,
                noun,
            )?,
            _shared: self.shared.as_deref().map(take_shared).transpose()?,
        })
    }

    /// Waits until the client has read enough of its earlier output.
    pub async fn reserve_output(&self, text: String) -> Output {
        Output { permit: self.reserve_own_bytes(text.len()).await.into(), text }
    }

    async fn reserve_own_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        acquire_bytes(&self.output_bytes, byte_count, self.max_output_bytes).await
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
        let shared_guard =
            OptionFuture::from(self.shared.as_ref().map(|shared| shared.bulk_job_lock.lock()))
                .await;
        let thread_permit = BULK_THREADS.acquire().await;
        let result = tokio::task::spawn_blocking(move || {
            let _thread_permit = thread_permit;
            job()
        });
        let (text, value) = result.await.expect("a bulk job neither panics nor is aborted");
        let reserve_shared = |shared| acquire_bytes(shared, text.len(), MAX_SHARED_OUTPUT_BYTES);
        let shared_bytes = self.shared.as_ref().map(|shared| &shared.output_bytes);
        let _shared = OptionFuture::from(shared_bytes.map(reserve_shared)).await;
        // One visitor's unread output must not stop the jobs of the others.
        drop(shared_guard);
        let permit = QuotaPermit { _own: self.reserve_own_bytes(text.len()).await, _shared };
        (Output { text, permit }, value)
    }

    /// Schedules all of the client's subscriptions together like one task.
    pub async fn wait_for_turn(&self) -> MutexGuard<'_, ()> {
        let guard = self.update_lock.lock().await;
        tokio::task::yield_now().await;
        guard
    }

    /// Encodes one update of a subscription, in the client's turn.
    pub async fn encode_update(&self, encode: impl FnOnce() -> String) -> Output {
        let _guard = self.wait_for_turn().await;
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
