//! Ends the events that the feed will never show. Outcomes reach clients through the feed, so the
//! SDK's result matters only for a queue's first event in flight, on which all others depend.

use super::batches::{MAX_BATCH_EVENT_COUNT, is_cancellation, is_order};
use super::dispatch::Dispatcher;
use super::queue::ShardQueue;
use super::reads::MAX_UPDATE_DELAY;
use super::state::describe_unknown_outcome;
use super::synchronization::ReadTarget;
use crate::error::{ApiError, ErrorCode};
use qcx_client::{ClientError, Execution, SubmissionFailure};
use qcx_protocol::message::RefusalCause;
use qcx_protocol::outcome::SkipCause;
use qcx_protocol::{AccountId, ShardId};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

/// Returns the cause if the nodes have refused an expired event, but would admit a cancellation.
fn find_order_refusal(error: &ClientError) -> Option<RefusalCause> {
    match *error {
        ClientError::Submission {
            failure: SubmissionFailure::Expired { last_refusal, .. },
            ..
        } => last_refusal
            .filter(|cause| matches!(cause, RefusalCause::DiskFull | RefusalCause::Overloaded)),
        _ => None,
    }
}

impl Dispatcher<'_> {
    /// Is ready once the queue has no event in flight. If the first one has failed, the calls of
    /// all of them return to the front of the queue.
    pub fn poll_sent_calls(&mut self, shard: ShardId, queue: &mut ShardQueue) -> Poll<()> {
        let (account, environment) = (self.state.account, self.environment);
        let has_successors = queue.sent.len() > 1;
        let Some(first) = queue.sent.front_mut() else { return Poll::Ready(()) };
        let result = match &mut first.result {
            Some(result) => result,
            slot => {
                let waker =
                    self.state.result_waker.get_or_insert_with(|| environment.create_waker());
                let result =
                    ready!(Pin::new(&mut first.pending).poll(&mut Context::from_waker(waker)));
                environment.activate_feed(shard);
                slot.insert(Box::new((environment.read_clock(), result)))
            }
        };
        let (ended_at, result) = &**result;
        let refusal = result.as_ref().err().and_then(find_order_refusal);
        self.state.queues.order_refusal_times.extend(refusal.map(|_| (shard, *ended_at)));
        let needs_funding = result.as_ref().is_err_and(ClientError::is_guard_skip);
        let mut has_expired = false;
        match result {
            Ok(index) if environment.get_feed(shard).get_index() < *index => {
                // The read fetches an update that no connection has delivered.
                if environment.read_clock() - *ended_at >= MAX_UPDATE_DELAY {
                    let _ = self.poll_read(ReadTarget::Feed(shard), *ended_at);
                }
                return Poll::Pending;
            }
            // Another program has used the number.
            Ok(_) => {}
            Err(error) => {
                has_expired = !matches!(
                    error,
                    ClientError::Submission { failure: SubmissionFailure::TagRefused(_), .. }
                );
                if let Err(error) = ready!(self.poll_read(ReadTarget::Feed(shard), *ended_at)) {
                    for sent in queue.sent.drain(..) {
                        self.finish_call(sent.call, Err(describe_unknown_outcome(&error.message)));
                    }
                } else if let Some(denial) = describe_denial(account, shard, error)
                    && let Some(sent) = queue.sent.pop_front()
                {
                    self.refuse_call(sent.call, denial);
                }
            }
        }
        if needs_funding {
            self.restart_preparations(queue);
        }
        queue.restore_sent_calls();
        self.state.queues.stream_generation += 1;
        if has_expired {
            queue.window = Some(MAX_BATCH_EVENT_COUNT);
        }
        // A successor can wait for an index that its stream never reaches, and the SDK would hold
        // back later orders while it retries it.
        if has_successors {
            environment.abandon_dropped_events();
        }
        self.unblock_cancellations(queue, refusal);
        Poll::Ready(())
    }

    /// Ends the waiting orders after the second `refusal` in a row if a cancellation waits too.
    fn unblock_cancellations(&mut self, queue: &mut ShardQueue, refusal: Option<RefusalCause>) {
        // One node's refusal and a stall have the same result, but the next attempt then executes.
        if std::mem::replace(&mut queue.was_refused, refusal.is_some())
            && let Some(cause) = refusal
            && queue.waiting.iter().any(is_cancellation)
        {
            let error = ErrorCode::NotExecuted
                .with_message(format!("{cause}, and the request was delaying a cancellation"));
            let (orders, others) = queue.waiting.drain(..).partition(is_order);
            queue.waiting = others;
            orders.into_iter().for_each(|call| self.refuse_call(call, error.clone()));
        }
    }
}

/// Returns the index of the update that has the event's number or its standalone tag.
pub fn get_feed_index(result: Result<Execution, ClientError>) -> Result<u64, ClientError> {
    match result {
        Err(ClientError::Submission {
            failure: SubmissionFailure::TagRecorded { feed_index },
            ..
        }) => Ok(feed_index),
        result => result.map(|execution| execution.update().update.feed_index.unwrap_or(0)),
    }
}

pub fn describe_unauthorized_key(account: AccountId, shard: ShardId) -> ApiError {
    ErrorCode::Forbidden.with_message(format!(
        "account {account} is not registered in shard {shard}, or its key lacks the scope there"
    ))
}

/// Describes an event that is not in the current feed. `None` means that it should be sent again.
pub fn describe_denial(
    account: AccountId,
    shard: ShardId,
    error: &ClientError,
) -> Option<ApiError> {
    use SkipCause::{DuplicateTag, FundsChanged, PredecessorSkipped, StaleTagCount};
    use SubmissionFailure::*;
    let ClientError::Submission { failure, .. } = error else {
        return Some(describe_unknown_outcome(error));
    };
    match failure {
        Unknown { .. } | Expired { .. } | NotSent => None,
        TagRefused(DuplicateTag | FundsChanged | StaleTagCount | PredecessorSkipped) => None,
        Unauthorized => Some(describe_unauthorized_key(account, shard)),
        OutcomeInaccessible | Pruned => Some(describe_unknown_outcome(failure)),
        failure => Some(ErrorCode::NotExecuted.with_message(failure)),
    }
}
