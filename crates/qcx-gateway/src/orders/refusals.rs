//! Confirms refusals. Another gateway may execute a request that this one cannot or did not
//! execute, so a request with a client order ID is refused only if a later read of the feed lacks it.
//!
//! If its cause need not apply to another gateway, the refusal also covers the attempts that any
//! gateway has read. `fences` ends those. Where the venue records no fence, they must have
//! expired, which `expiry_notices` ensures.

use super::command::Command;
use super::dispatch::Dispatcher;
use super::fences::FenceStatus;
use super::label::is_part_id;
use super::queue::{Call, Queues, RefusedCall};
use super::report::Completion;
use super::state::describe_unknown_outcome;
use super::submission::MAX_PENDING_COUNT;
use super::synchronization::ReadTarget;
use crate::clients::Protocol;
use crate::error::{ApiError, ApiResult, ErrorCode};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

/// Far below a connection's limit on unanswered calls, so that its cancellations are still read.
const MAX_WAITING_COUNT: usize = 1024;
/// A FIX request beyond the limit gets no final report, so this is half of its connection's limit.
const MAX_FIX_WAITING_COUNT: usize = 16_384;
/// This many waiting refusals are confirmed only at the interval of `expire_requests`.
const MIN_BACKLOG_COUNT: usize = 2048;
/// Covers an attempt that a gateway reads after the fence. Each gateway compares a request's `deadline` with its own clock.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(1);

impl Dispatcher<'_> {
    pub fn refuse_call(&mut self, mut call: Call, error: ApiError) {
        use ErrorCode::*;
        call.preparation = None;
        // A mass cancel reads the outcomes of its parts from the feeds itself.
        if call.request.client_order_id.as_deref().is_none_or(is_part_id)
            || matches!(error.code, Unknown | Pruned)
        {
            return self.finish_call(call, Err(error));
        }
        let Queues { refused, fix_refusal_count, .. } = &self.state.queues;
        let is_fix = call.source.protocol == Protocol::Fix;
        let count = if is_fix { *fix_refusal_count } else { refused.len() - fix_refusal_count };
        let max_count = match error.code {
            // The other codes end after one read, or come from calls that the rate limit admitted.
            Overloaded | Forbidden | UnknownOrder | ClientOrderIdConflict | DeadlineExceeded => {
                if is_fix {
                    MAX_FIX_WAITING_COUNT
                } else {
                    MAX_WAITING_COUNT
                }
            }
            _ => MAX_PENDING_COUNT,
        };
        if count >= max_count {
            return self.finish_call(call, Err(describe_unknown_outcome(error.message)));
        }
        self.state.queues.unregister_call(&call);
        self.confirm_refusal(RefusedCall { call, error, fences: Vec::new() });
    }

    /// Leaves a backlog to `expire_requests`. Reads follow each other without a pause, so a pass over
    /// the backlog after each of them would hold the account's lock nearly all the time.
    pub fn confirm_refusals_without_backlog(&mut self) {
        if self.state.queues.refused.len() < MIN_BACKLOG_COUNT {
            self.confirm_refusals();
        }
    }

    pub fn confirm_refusals(&mut self) {
        self.state.queues.fix_refusal_count = 0;
        for refused in std::mem::take(&mut self.state.queues.refused) {
            self.confirm_refusal(refused);
        }
    }

    fn confirm_refusal(&mut self, mut refused: RefusedCall) {
        if refused.call.reply.is_none() && !self.state.queues.has_late_reply(&refused.call) {
            return;
        }
        match self.poll_refusal(&mut refused) {
            Poll::Ready(result) => self.answer_call(refused.call, result),
            Poll::Pending => {
                self.state.queues.fix_refusal_count +=
                    usize::from(refused.call.source.protocol == Protocol::Fix);
                self.state.queues.refused.push(refused);
            }
        }
    }

    fn poll_refusal(&mut self, refused: &mut RefusedCall) -> Poll<ApiResult<Completion>> {
        use ErrorCode::*;
        let RefusedCall { call, error, fences } = refused;
        if let Some(result) = self.state.find_original_result(&self.directory, &call.request) {
            return Poll::Ready(result);
        }
        let shard = self.state.find_request_shard(&self.directory, &call.request).ok().flatten();
        let id = call.request.client_order_id.as_ref();
        if id.is_some_and(|id| self.state.queues.has_active_id(id, u64::MAX, shard)) {
            return Poll::Pending;
        }
        // No request can have executed in a pair or a shard that does not exist.
        if error.code == UnknownPair
            || shard.is_some_and(|shard| self.environment.get_genesis().get_group(shard).is_none())
        {
            return Poll::Ready(Err(error.clone()));
        }
        let covers_other_attempts = match error.code {
            // A mass cancel then has an unknown outcome, and its repetitions must execute.
            NotExecuted if matches!(call.request.command, Command::MassCancelStart { .. }) => false,
            NotExecuted | Overloaded | UnknownOrder | DeadlineExceeded => true,
            ClientOrderIdConflict => !self.state.is_reservation_impossible(&call.request)?,
            // It may repeat a later attempt without the flags, which another gateway can execute.
            InvalidRequest => self.state.is_refused_retransmission(call)?,
            _ => false,
        };
        // An overloaded client needs the venue's capacity for its admitted requests first.
        let mut min_time = match error.code {
            Overloaded => call.received_at + (call.deadline - call.received_at) / 2,
            _ => call.received_at,
        };
        let target = shard.map_or(ReadTarget::AllFeeds, ReadTarget::Feed);
        ready!(self.poll_refusal_read(target, min_time))?;
        if covers_other_attempts {
            min_time = match self.advance_fences(call, shard, fences)? {
                FenceStatus::Pending => return Poll::Pending,
                FenceStatus::Recorded => match error.code {
                    // The limit on waiting refusals then also limits the rate of their fences.
                    Overloaded => call.deadline,
                    DeadlineExceeded => call.expires_at + MAX_CLOCK_DIFFERENCE,
                    _ => min_time,
                },
                // Only a fence stops a retransmission that crosses the report.
                FenceStatus::Refused if call.is_refusal_remembered() => {
                    ready!(self.poll_refusal_read(target, call.deadline))?;
                    return Poll::Ready(Err(describe_unknown_outcome(&error.message)));
                }
                FenceStatus::Refused if !self.advance_notices(fences)? => return Poll::Pending,
                FenceStatus::Refused => call.received_at + self.get_expiry_wait(),
            };
            ready!(self.poll_refusal_read(target, min_time))?;
        }
        Poll::Ready(Err(error.clone()))
    }

    /// Like `poll_read`. A refusal whose read fails has an unknown outcome.
    pub fn poll_refusal_read(
        &mut self,
        target: ReadTarget,
        min_time: Instant,
    ) -> Poll<ApiResult<()>> {
        self.poll_read(target, min_time).map_err(|error| describe_unknown_outcome(error.message))
    }
}
