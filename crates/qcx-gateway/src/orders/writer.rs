//! Commits the store in the background. No order waits for it.

use super::entry::OrderEntry;
use super::keys::Key;
use crate::error::{GatewayError, StoreError};
use qcx_protocol::AccountId;
use serde::Serialize;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

const COMMIT_INTERVAL: Duration = Duration::from_millis(100);

impl OrderEntry {
    /// Like `write_record`. Pass the result to `wait_until_logged`.
    pub fn log_record(&self, account: AccountId, key: Key, value: &impl Serialize) -> u64 {
        self.write_record(account, key, value);
        self.commits.started_count.load(SeqCst) + 1
    }

    /// Returns once all earlier writes are committed.
    pub async fn flush_store(&self) {
        self.wait_until_logged(self.commits.started_count.load(SeqCst) + 1).await;
    }

    /// Starts commit round `round` without delay, and returns once it is durable.
    pub async fn wait_until_logged(&self, round: u64) {
        if self.commits.started_count.load(SeqCst) < round {
            self.commits.request.notify_one();
        }
        let mut durable_round = self.commits.durable_round.subscribe();
        durable_round.wait_for(|&durable| durable >= round).await.expect("self has the sender");
    }

    pub(super) async fn commit_store(self: Arc<Self>) -> Result<(), GatewayError> {
        loop {
            let _ = tokio::time::timeout(COMMIT_INTERVAL, self.commits.request.notified()).await;
            let (entry, round) =
                (self.clone(), self.commits.started_count.fetch_add(1, SeqCst) + 1);
            tokio::task::spawn_blocking(move || entry.commit_changes()).await??;
            self.commits.durable_round.send_replace(round);
        }
    }

    fn commit_changes(&self) -> Result<(), StoreError> {
        self.database.check_not_damaged()?;
        let mut batch = Vec::new();
        for (_, entry) in self.accounts.iter() {
            let mut state = entry.state.lock();
            if state.is_poisoned {
                return Err(StoreError::Poisoned);
            }
            batch.extend(state.store.take_changes());
        }
        if batch.is_empty() { Ok(()) } else { self.database.commit_batch(&batch) }
    }
}
