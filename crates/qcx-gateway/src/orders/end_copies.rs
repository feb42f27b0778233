//! Copies the end markers of mass cancels into a shard that the account has entered since.
//!
//! A gateway that can read only that shard could otherwise not tell a repetition from a new request.

use super::command::Command;
use super::entry::OrderEntry;
use super::keys::Key;
use super::label::{CARRIER_ACTION, Label, Purpose, derive_end_id, is_part_id};
use super::mass_cancel::is_generated_id;
use super::results::describe_denial;
use super::state::State;
use crate::error::{ApiResult, ErrorCode, StoreError};
use qcx_protocol::envelope::Instruction;
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::time::Duration;

/// Limits the events that the entry of a shard causes.
const MAX_RECENT_COUNT: u64 = 1024;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl State {
    /// A carrier with `id` and without a purpose has executed.
    pub fn record_mass_cancel_start(&mut self, id: &str) -> Result<(), StoreError> {
        if !is_part_id(id) && !is_generated_id(id) && self.list_id_records(id)?.len() == 1 {
            let count = self.count_mass_cancels()?;
            self.store.insert(Key::RecentMassCancel(self.account, count % MAX_RECENT_COUNT), &id);
            self.store.insert(Key::MassCancelCount(self.account), &(count + 1));
        }
        Ok(())
    }

    fn count_mass_cancels(&mut self) -> Result<u64, StoreError> {
        Ok(self.store.get(Key::MassCancelCount(self.account))?.unwrap_or(0))
    }

    /// Returns `None` unless the mass cancel `index` has ended, and `shard` has no marker of it.
    fn create_end_copy(
        &mut self,
        shard: ShardId,
        index: u64,
    ) -> Result<Option<Instruction>, StoreError> {
        let id = self.store.get(Key::RecentMassCancel(self.account, index % MAX_RECENT_COUNT))?;
        let id: String = id.ok_or(StoreError::MissingRecord)?;
        let (end_id, Some(outcome)) = (derive_end_id(&id), self.find_mass_cancel_outcome(&id)?)
        else {
            return Ok(None);
        };
        if self.find_id_record(&id, shard)?.or(self.find_id_record(&end_id, shard)?).is_some() {
            return Ok(None);
        }
        let command = Command::MassCancelEnd { shard, outcome: outcome.clone() };
        let label = Label {
            fingerprint: Some(command.compute_fingerprint()),
            ..Label::from_id(end_id, Some(Purpose::MassCancelEnd(outcome)))
        };
        self.add_tag(shard, label, CARRIER_ACTION).map(Some)
    }
}

impl OrderEntry {
    /// Runs once when this process starts to follow the feed of `shard`.
    pub(super) async fn copy_end_markers(self: Arc<Self>, account: AccountId, shard: ShardId) {
        let feed = self.get_feed(account, shard);
        feed.wait_until(|index| index > 0 && feed.has_caught_up()).await;
        // The sender is in `self`, so the channel cannot close.
        let _ = self.accounts[&account].is_started.subscribe().wait_for(|&value| value).await;
        while let Err(error) = self.send_end_copies(account, shard).await
            && !matches!(error.code, ErrorCode::Forbidden | ErrorCode::Pruned)
        {
            tracing::warn!(%account, %shard, error.message, "cannot copy the end of a mass cancel");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Sends the newest first.
    async fn send_end_copies(&self, account: AccountId, shard: ShardId) -> ApiResult<()> {
        let count = self.lock_state(account).count_mass_cancels()?;
        for index in (count.saturating_sub(MAX_RECENT_COUNT)..count).rev() {
            while let Some(copy) = { self.lock_state(account).create_end_copy(shard, index)? } {
                let sender = self.get_account(account).without_chaining();
                let error = sender.submit_action(shard, copy).await.err();
                error
                    .and_then(|error| describe_denial(account, shard, &error))
                    .map_or(Ok(()), Err)?;
                self.synchronize_shard(account, shard).await?;
            }
        }
        Ok(())
    }
}
