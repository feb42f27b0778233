//! Proves `unknown_order` where no carrier can: without a pair, and before rules version 5.
//!
//! A fence is a standalone tag with the refused request's ID, and binds nothing. The shard skips
//! each event with that ID that was built before its sender read the fence, and a gateway that
//! reads the fence ends its calls with that ID. No earlier attempt can therefore execute after it.

use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use super::label::{Label, Purpose};
use super::results::get_feed_index;
use crate::error::ApiResult;
use crate::values::iter_shards;
use futures_util::future::join_all;
use qcx_client::{ClientError, SubmissionFailure};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::SkipCause::{DuplicateTag, StaleTagCount};
use qcx_protocol::{AccountId, OrderNumber, ShardId};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

/// It is set once the cache has the fence of each shard. It stays unset after a failure.
pub type FenceProof = Arc<OnceLock<()>>;

impl Dispatcher<'_> {
    /// Fences `id` in `shard`, or else in each shard that has the account. The caller has read
    /// those feeds since the request arrived.
    pub fn start_fences(
        &self,
        id: Arc<str>,
        shard: Option<ShardId>,
        deadline: Instant,
    ) -> FenceProof {
        let (entry, account, proof) =
            (self.entry.clone(), self.state.account, FenceProof::default());
        let shards = Vec::from_iter(iter_shards(&entry.sdk).filter(|&other| {
            shard.is_none_or(|shard| shard == other) && entry.is_registered(account, other)
        }));
        let result = proof.clone();
        tokio::spawn(async move {
            let fences =
                shards.iter().map(|&shard| entry.record_fence(account, shard, &id, deadline));
            if join_all(fences).await.into_iter().all(|is_recorded| matches!(is_recorded, Ok(true)))
            {
                proof.get_or_init(|| ());
                entry.dispatch_calls(account, |dispatcher| {
                    dispatcher.confirm_refusals_without_backlog()
                });
            }
        });
        result
    }
}

impl OrderEntry {
    /// Returns whether the cache has a new fence of `id` in `shard`.
    async fn record_fence(
        &self,
        account: AccountId,
        shard: ShardId,
        id: &Arc<str>,
        deadline: Instant,
    ) -> ApiResult<bool> {
        while Instant::now() < deadline {
            let number = self.sdk.allocate_number();
            self.lock_state(account).queues.own_fences.insert(number);
            let result = self.send_fence(account, shard, id, number, deadline).await;
            self.lock_state(account).queues.own_fences.remove(&number);
            match result? {
                Ok(()) => return Ok(true),
                Err(ClientError::Submission {
                    failure: SubmissionFailure::TagRefused(DuplicateTag | StaleTagCount),
                    ..
                }) => drop(self.synchronize_shard(account, shard).await?),
                Err(_) => break,
            }
        }
        Ok(false)
    }

    async fn send_fence(
        &self,
        account: AccountId,
        shard: ShardId,
        id: &Arc<str>,
        number: OrderNumber,
        deadline: Instant,
    ) -> ApiResult<Result<(), ClientError>> {
        let label = Label::from_id(id.clone(), Some(Purpose::Reservation { shard: None }));
        let action = self.lock_state(account).add_tag(shard, label, Action::NoOperation)?;
        let sender = self.create_sender(account, deadline).without_chaining();
        let index =
            match get_feed_index(sender.submit_event(shard, Event::new(number, action)).await) {
                Ok(index) => index,
                Err(error) => return Ok(Err(error)),
            };
        let arrival = self.get_feed(account, shard).wait_until(|applied| applied >= index);
        let timeout = tokio::time::timeout_at(deadline.into(), arrival).await;
        Ok(timeout.map_err(|_| qcx_client::ReadTimeout { last_refusal: None }.into()))
    }
}
