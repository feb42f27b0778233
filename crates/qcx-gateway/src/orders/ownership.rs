//! Makes a client order ID unique across an account's shards, which share no state.
//!
//! Only the account's owner sends new IDs. A gateway becomes the owner with a *claim*: a fence in
//! each of the account's shards, all created under one lock, and each naming all of those shards.
//! A shard accepts no tag, and so no fence, from a sender that has not read its last fence.
//!
//! Any two claims share a shard, because the first one reads all shards and each later one includes
//! the shards that earlier fences name. So of two complete claims, one was created after a fence of
//! the other, and follows it in every shard. Its gateway has read all IDs of the previous owner.

use super::entry::OrderEntry;
use super::keys::Key;
use super::label::{FenceLabel, list_fence_actions};
use super::state::{Ownership, State, describe_missing_scope};
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::iter_shards;
use futures_util::future::try_join_all;
use qcx_client::{ClientError, SubmissionFailure};
use qcx_protocol::event::Action;
use qcx_protocol::outcome::SkipCause;
use qcx_protocol::{AccountId, ShardId};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A claim waits at least this long after another gateway's fence, so that its requests execute.
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum FenceResult {
    /// The gateway has read the feed up to its fence.
    Read,
    Unauthorized,
    Failed,
}

impl State {
    pub fn record_fence(&mut self, shard: ShardId, label: FenceLabel) -> Result<(), StoreError> {
        let Ownership { sender_id, owned_shards, fenced_shards, foreign_fence_at } =
            &mut self.ownership;
        if Some(label.sender_id) == *sender_id {
            fenced_shards.insert(shard);
        } else {
            fenced_shards.remove(&shard);
            owned_shards.remove(&shard);
            *foreign_fence_at = Some(Instant::now());
        }
        let shards = &self.load_claimed_shards()? | &label.shards;
        self.store.insert(Key::ClaimedShards(self.account), &shards);
        Ok(())
    }

    fn load_claimed_shards(&mut self) -> Result<BTreeSet<ShardId>, StoreError> {
        Ok(self.store.get(Key::ClaimedShards(self.account))?.unwrap_or_default())
    }
}

impl OrderEntry {
    /// Admits the calls that wait for `shard`, once this gateway owns it or cannot own it.
    pub(super) async fn acquire_shard(self: Arc<Self>, account: AccountId, shard: ShardId) {
        let denial = self.claim_until_owned(account, shard).await.err();
        self.update_state(account, |state, answers| {
            for mut call in state.waiting.remove_queue(shard) {
                if call.request.client_order_id.is_some() {
                    call.denial = call.denial.or_else(|| denial.clone());
                }
                self.admit_call(state, call, answers);
            }
        });
    }

    async fn claim_until_owned(&self, account: AccountId, shard: ShardId) -> ApiResult<()> {
        // Two first claims share a shard only if each reads the others after this registration.
        if !self.is_registered(account, shard) && !self.catch_up_feed(account, shard).await? {
            return Err(describe_missing_scope(account, shard));
        }
        let _guard = self.accounts[&account].claim_lock.lock().await;
        let mut backoff = MIN_BACKOFF;
        let mut contended_at = self.lock_state(account).ownership.foreign_fence_at;
        while self.needs_claim(account, shard) {
            if let Some(time) = contended_at {
                let delay = rand::random_range(backoff..2 * backoff);
                tokio::time::sleep_until((time + delay).into()).await;
            }
            match self.try_claim(account, shard).await? {
                Some(shards) if shards.contains(&shard) => break,
                Some(_) => return Err(describe_missing_scope(account, shard)),
                None => {}
            }
            (contended_at, backoff) = (Some(Instant::now()), MAX_BACKOFF.min(2 * backoff));
        }
        Ok(())
    }

    fn needs_claim(&self, account: AccountId, shard: ShardId) -> bool {
        let state = self.lock_state(account);
        state.waiting.has_calls(shard) && !state.ownership.owned_shards.contains(&shard)
    }

    /// Returns the shards that it has fenced, or `None` if it must be called again.
    async fn try_claim(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<Option<BTreeSet<ShardId>>> {
        // No fence is sent while a shard is down, so that the current owner keeps the others.
        let shards = self.list_required_shards(&mut self.lock_state(account))?;
        let reads = shards.iter().map(|&shard| self.catch_up_feed(account, shard));
        let is_readable = try_join_all(reads).await?;
        if !self.needs_claim(account, shard) {
            return Ok(None);
        }
        let readable_shards = select_shards(&shards, is_readable);
        let mut fences = Vec::new();
        {
            let state = &mut self.lock_state(account);
            if !self.list_required_shards(state)?.is_subset(&shards) {
                return Ok(None);
            }
            let sender_id = *state.ownership.sender_id.get_or_insert_with(rand::random);
            let shards = &state.load_claimed_shards()? | &readable_shards;
            let tag = FenceLabel { sender_id, shards }.into_tag();
            for &shard in &readable_shards {
                let actions =
                    list_fence_actions().map(|action| state.add_tag(shard, tag.clone(), action));
                let actions = actions.into_iter().collect::<Result<_, _>>()?;
                fences.push(self.send_fence(account, shard, actions));
            }
        }
        let results = try_join_all(fences).await?;
        if results.contains(&FenceResult::Failed) {
            return Ok(None);
        }
        let is_read = results.into_iter().map(|result| result == FenceResult::Read);
        let fenced_shards = select_shards(&readable_shards, is_read);
        let ownership = &mut self.lock_state(account).ownership;
        ownership.owned_shards = &fenced_shards & &ownership.fenced_shards;
        Ok(Some(fenced_shards))
    }

    /// The shards in which another gateway may have used an ID of the account.
    fn list_required_shards(&self, state: &mut State) -> Result<BTreeSet<ShardId>, StoreError> {
        let claimed = state.load_claimed_shards()?;
        let is_required = |shard: &ShardId| {
            claimed.is_empty()
                || claimed.contains(shard)
                || self.is_registered(state.account, *shard)
        };
        Ok(iter_shards(&self.sdk).filter(is_required).collect())
    }

    /// Returns whether the key may read the account in `shard`. It has no timeout.
    async fn catch_up_feed(&self, account: AccountId, shard: ShardId) -> ApiResult<bool> {
        loop {
            let index = self.read_feed_index(account, shard).await?;
            if index == 0 || self.wait_for_update(account, shard, index).await {
                return Ok(index > 0);
            }
        }
    }

    /// Returns whether the update `feed_index` was applied within the request timeout.
    async fn wait_for_update(&self, account: AccountId, shard: ShardId, feed_index: u64) -> bool {
        self.activate_feed(account, shard);
        let update = self.get_feed(account, shard).wait_until(|index| index >= feed_index);
        tokio::time::timeout(self.timeout, update).await.is_ok()
    }

    /// Sends the first of `actions` for which the key has the scope.
    async fn send_fence(
        &self,
        account: AccountId,
        shard: ShardId,
        actions: Vec<Action>,
    ) -> ApiResult<FenceResult> {
        use SubmissionFailure::{TagRefused, Unauthorized};
        let sender = self.get_account(account).with_timeout(self.timeout).without_chaining();
        for action in actions {
            match sender.submit_action(shard, action).await {
                Ok(execution) => {
                    let feed_index = execution.update().update.feed_index.unwrap_or(0);
                    // Another program may have used the number.
                    let is_read = !execution.is_resubmission
                        && self.wait_for_update(account, shard, feed_index).await;
                    return Ok(if is_read { FenceResult::Read } else { FenceResult::Failed });
                }
                Err(ClientError::Submission { failure: Unauthorized, .. }) => {}
                Err(ClientError::Submission {
                    failure: TagRefused(cause @ SkipCause::UnsupportedTag),
                    ..
                }) => {
                    let message = format!("shard {shard}: {cause}");
                    return Err(ErrorCode::NotExecuted.with_message(message));
                }
                Err(_) => return Ok(FenceResult::Failed),
            }
        }
        Ok(FenceResult::Unauthorized)
    }
}

fn select_shards(
    shards: &BTreeSet<ShardId>,
    mask: impl IntoIterator<Item = bool>,
) -> BTreeSet<ShardId> {
    shards
        .iter()
        .zip(mask)
        .filter_map(|(&shard, is_selected)| is_selected.then_some(shard))
        .collect()
}
