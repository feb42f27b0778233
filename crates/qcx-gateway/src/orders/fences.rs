//! Proves `unknown_order` where no carrier can: without a pair, and before rules version 5.
//!
//! A fence is a standalone tag with the refused request's ID, and binds nothing. The shard skips
//! each event with that ID that was built before its sender read the fence, and a gateway that
//! reads the fence ends its calls with that ID. No earlier attempt can therefore execute after it.

use super::dispatch::Dispatcher;
use super::environment::PendingResult;
use super::label::{Label, Purpose};
use super::queue::Call;
use super::synchronization::ReadTarget;
use crate::error::ApiResult;
use futures_util::FutureExt;
use qcx_client::{ClientError, SubmissionFailure};
use qcx_protocol::ShardId;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::SkipCause::{DuplicateTag, StaleTagCount};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

/// It is set when the cache has the fence. The SDK's result cannot tell that, because it is also a
/// success if another program has used the event's number.
pub type FenceReceipt = Arc<OnceLock<()>>;

pub enum Fence {
    /// It is sent after a read of the feed that starts at this time or later, if there is one.
    Unsent(Option<Instant>),
    Sent(FenceReceipt, PendingResult),
    /// The update with this index has the fence, or another event with its number.
    Ended(FenceReceipt, u64),
    /// The refusal waits for the call's deadline instead.
    Failed,
}

impl Dispatcher<'_> {
    /// Returns a fence for `shard`, or else for each shard that has the account. The caller has read
    /// those feeds since the request arrived.
    pub fn create_fences(&self, shard: Option<ShardId>) -> Vec<(ShardId, Fence)> {
        let shards = (0..).map(ShardId).take(self.environment.get_genesis().shard_groups.len());
        let is_needed = |&other: &ShardId| {
            shard.is_none_or(|shard| shard == other)
                && self.environment.get_feed(other).get_index() > 0
        };
        shards.filter(is_needed).map(|shard| (shard, Fence::Unsent(None))).collect()
    }

    /// Returns whether the cache has `fence`. Until then it keeps a read running, whose end makes
    /// the caller poll again.
    pub fn advance_fence(
        &mut self,
        call: &Call,
        id: &Arc<str>,
        shard: ShardId,
        fence: &mut Fence,
    ) -> ApiResult<bool> {
        let (now, target) = (self.environment.read_clock(), ReadTarget::Feed(shard));
        if let Fence::Unsent(min_time) = *fence
            && min_time.is_none_or(|time| self.poll_read(target, time).is_ready())
        {
            *fence = if now < call.deadline {
                self.send_fence(id, shard, call.deadline)?
            } else {
                Fence::Failed
            };
        }
        if let Fence::Sent(receipt, pending) = fence
            && let Some(result) = pending.now_or_never()
        {
            *fence = match result {
                Ok(index) => Fence::Ended(receipt.clone(), index),
                Err(ClientError::Submission {
                    failure: SubmissionFailure::TagRefused(DuplicateTag | StaleTagCount),
                    ..
                }) => Fence::Unsent(Some(now)),
                Err(_) => Fence::Failed,
            };
        }
        match fence {
            Fence::Sent(receipt, _) | Fence::Ended(receipt, _) if receipt.get().is_some() => {
                return Ok(true);
            }
            Fence::Ended(_, index) if self.environment.get_feed(shard).get_index() >= *index => {
                *fence = Fence::Unsent(None)
            }
            Fence::Failed => return Ok(false),
            _ => {}
        }
        let _ = self.poll_read(target, now);
        Ok(false)
    }

    fn send_fence(&mut self, id: &Arc<str>, shard: ShardId, deadline: Instant) -> ApiResult<Fence> {
        let number = self.environment.allocate_number();
        let (nonce, receipt) = self.state.queues.register_fence(number);
        let label = Label::from_id(id.clone(), Some(Purpose::Reservation { shard: None }));
        let label = Label { fingerprint: Some(nonce), ..label };
        let event = Event::new(number, self.state.add_tag(shard, label, Action::NoOperation)?);
        let mut results = self.environment.submit_events(shard, vec![event], deadline, false);
        Ok(results.pop().map_or(Fence::Failed, |pending| Fence::Sent(receipt, pending)))
    }
}
