//! Lets concurrent callers share a read of the venue that is no older than any of their calls.

use std::time::Instant;
use tokio::sync::Mutex;

/// The start time and the result of the latest read.
pub struct LatestRead<T>(Mutex<Option<Box<(Instant, T)>>>);

impl<T> Default for LatestRead<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> LatestRead<T> {
    /// Returns the result of a read that starts after this call. One read runs at a time.
    pub async fn join_next_read(&self, read: impl Future<Output = T>) -> T {
        let called_at = Instant::now();
        let mut latest = self.0.lock().await;
        if let Some((started_at, result)) = latest.as_deref()
            && *started_at > called_at
        {
            return result.clone();
        }
        let started_at = Instant::now();
        latest.insert(Box::new((started_at, read.await))).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use std::time::Duration;

    #[tokio::test]
    async fn callers_that_arrive_during_a_read_share_the_next_one() {
        let (latest, read_count) = (LatestRead::default(), Cell::new(0));
        let read = async || {
            tokio::task::yield_now().await;
            std::thread::sleep(Duration::from_micros(1));
            read_count.update(|count| count + 1);
            read_count.get()
        };
        let calls = (0..10).map(|_| latest.join_next_read(read()));
        assert_eq!(futures_util::future::join_all(calls).await, [1, 2, 2, 2, 2, 2, 2, 2, 2, 2]);
    }
}
