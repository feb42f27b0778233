//! Confirms refusals. Another gateway may execute a request that this one cannot or did not
//! execute, so a request with a client order ID is refused only if the current feed lacks it.

use super::dispatch::Dispatcher;
use super::queue::{Call, RefusedCall};
use super::report::Completion;
use super::state::describe_unknown_outcome;
use super::submission::MAX_PENDING_COUNT;
use super::synchronization::ReadTarget;
use crate::error::{ApiError, ApiResult, ErrorCode};
use std::task::{Poll, ready};
use std::time::Instant;

/// Far below a connection's limit on unanswered calls, so that its cancellations are still read.
const MAX_OVERLOADED_COUNT: usize = 1024;

impl Dispatcher<'_> {
    pub fn refuse_call(&mut self, call: Call, error: ApiError) {
        if call.request.client_order_id.is_none() || error.code == ErrorCode::Unknown {
            return self.finish_call(call, Err(error));
        }
        let is_overloaded = error.code == ErrorCode::Overloaded;
        let max_count = if is_overloaded { MAX_OVERLOADED_COUNT } else { MAX_PENDING_COUNT };
        if self.state.queues.refused.len() >= max_count {
            return self.finish_call(call, Err(describe_unknown_outcome(error.message)));
        }
        self.state.queues.unregister_call(&call);
        self.confirm_refusal(RefusedCall { call, error });
    }

    pub fn confirm_refusals(&mut self) {
        for refused in std::mem::take(&mut self.state.queues.refused) {
            self.confirm_refusal(refused);
        }
    }

    fn confirm_refusal(&mut self, refused: RefusedCall) {
        match self.poll_refusal(&refused) {
            Poll::Ready(result) => {
                let (call, queues) = (refused.call, &mut self.state.queues);
                if call.reply.is_none() && queues.has_late_reply(&call) {
                    queues.late_denial_times.insert(call.compute_key(), Instant::now());
                }
                self.answer_call(call, result);
            }
            Poll::Pending => self.state.queues.refused.push(refused),
        }
    }

    fn poll_refusal(
        &mut self,
        RefusedCall { call, error }: &RefusedCall,
    ) -> Poll<ApiResult<Completion>> {
        if let Some(result) = self.state.find_original_result(&call.request) {
            return Poll::Ready(result);
        }
        let id = call.request.client_order_id.as_ref();
        if id.is_some_and(|id| self.state.queues.find_active_id(id, u64::MAX).is_some()) {
            return Poll::Pending;
        }
        // These causes do not apply to another gateway, whose earlier attempt has an earlier deadline.
        let is_local = matches!(error.code, ErrorCode::Overloaded | ErrorCode::NotExecuted);
        let min_time = if is_local { call.deadline } else { call.received_at };
        let to_unknown = |error: ApiError| describe_unknown_outcome(error.message);
        let shard = match self.state.find_command_shard(&self.entry.sdk, &call.request.command) {
            Some(shard) => shard,
            None => {
                let home_shard = ready!(self.poll_home_shard(call)).map_err(to_unknown)?;
                id.map(|id| self.state.find_claim(id)).transpose()?.flatten().unwrap_or(home_shard)
            }
        };
        if self.entry.sdk.genesis().get_group(shard).is_some() {
            ready!(self.poll_read(ReadTarget::Feed(shard), min_time)).map_err(to_unknown)?;
        }
        Poll::Ready(Err(error.clone()))
    }
}
