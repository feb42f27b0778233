//! Sends the calls of a shard's queue, one batch at a time.
//!
//! The shard skips an event whose number or client order ID is used, or whose tag count is stale.
//! Each later event of the batch depends on its predecessor, so the shard skips those too. They
//! return to the front of the queue, and are built again from the current feed. An event therefore
//! never passes an earlier one, and never targets a number that its order did not get.

use super::command::{Command, Request};
use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use super::label::{CARRIER_ACTION, Label, Purpose};
use super::queue::{Batch, Call, QueueKey, SentCall, ShardQueue};
use super::state::{Draft, describe_unknown_outcome};
use super::synchronization::ReadTarget;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::values::OrderId;
use qcx_client::{ClientError, PendingEvent, SubmissionFailure};
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::message::RefusalCause;
use qcx_protocol::outcome::SkipCause;
use qcx_protocol::{AccountId, ShardId, codec};
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

const MAX_BATCH_EVENT_COUNT: usize = 256;
/// A batch that has reached this size still fits in one request with another event.
const MAX_BATCH_BYTES: usize = 28_000;
/// A call with less time left is not sent. A batch expires with its oldest call, so after an outage
/// every batch would otherwise expire on its way.
const MIN_EVENT_LIFETIME: Duration = Duration::from_secs(1);
/// A batch with an order is built again after a quarter of the timeout, but not before this time.
/// The cancellations behind it therefore have time left if the nodes keep refusing it.
const MIN_ORDER_BATCH_LIFETIME: Duration = Duration::from_secs(3);

/// Whether the nodes admit the call's event as a cancellation.
fn is_cancellation(Call { request: Request { command, .. }, .. }: &Call) -> bool {
    command.is_cancellation() && !matches!(command, Command::SetDeadManSwitch { .. })
}

/// The nodes refuse a dead-man switch like an order.
fn is_order(call: &Call) -> bool {
    !is_cancellation(call) && call.request.command.get_authorizer() == Authorizer::Account
}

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
    pub fn advance_shard_queue(&mut self, shard: ShardId, queue: &mut ShardQueue) {
        if self.settle_batch(shard, queue).is_ready() {
            queue.batch = self.send_batch(shard, queue);
        }
    }

    /// Is ready once no event of the queue's batch can execute any more.
    fn settle_batch(&mut self, shard: ShardId, queue: &mut ShardQueue) -> Poll<()> {
        let Some(batch) = queue.batch.as_mut().filter(|batch| !batch.calls.is_empty()) else {
            queue.was_refused = false;
            return Poll::Ready(());
        };
        let Some((ended_at, results)) = &batch.results else { return Poll::Pending };
        let (account, executed_count) = (self.state.account, results.len() - batch.calls.len());
        let refusal = results[executed_count].as_ref().err().and_then(find_order_refusal);
        match &results[executed_count] {
            Ok(index) if self.entry.get_feed(account, shard).get_index() < *index => {
                return Poll::Pending;
            }
            // Another program has used the number.
            Ok(_) => {}
            Err(error) => {
                if let Err(error) = ready!(self.poll_read(ReadTarget::Feed(shard), *ended_at)) {
                    for sent in batch.calls.drain(..) {
                        self.finish_call(sent.call, Err(describe_unknown_outcome(&error.message)));
                    }
                } else if let Some(denial) = describe_denial(account, shard, error)
                    && let Some(sent) = batch.calls.pop_front()
                {
                    self.refuse_call(sent.call, denial);
                }
            }
        }
        batch.calls.drain(..).rev().for_each(|sent| queue.waiting.push_front(sent.call));
        // One node's refusal and a stall have the same result, but the next batch then executes.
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
        Poll::Ready(())
    }

    fn send_batch(&mut self, shard: ShardId, queue: &mut ShardQueue) -> Option<Batch> {
        let (calls, events) = self.build_batch(shard, queue);
        let id = OrderId { shard, number: events.first()?.number };
        self.state.drafts.clear();
        self.state.draft_ids.clear();
        let mut deadline = calls.iter().map(|sent| sent.call.expires_at).min()?;
        if calls.iter().any(|sent| is_order(&sent.call)) {
            let lifetime = MIN_ORDER_BATCH_LIFETIME.max(self.entry.timeout / 4);
            deadline = deadline.min(Instant::now() + lifetime);
        }
        let (account, key) = (self.state.account, calls[0].call.get_queue_key());
        let results = self.entry.create_sender(account, deadline).submit_events(shard, events);
        tokio::spawn(self.entry.clone().record_results(account, key, id, results));
        Some(Batch { id, calls, results: None })
    }

    fn build_batch(
        &mut self,
        shard: ShardId,
        queue: &mut ShardQueue,
    ) -> (VecDeque<SentCall>, Vec<Event>) {
        let (mut calls, mut events, mut bytes) = (VecDeque::new(), Vec::<Event>::new(), Vec::new());
        while events.len() < MAX_BATCH_EVENT_COUNT
            && bytes.len() < MAX_BATCH_BYTES
            && let Some(call) = queue.waiting.pop_front()
        {
            if let Some(result) = self.state.find_original_result(&self.directory, &call.request) {
                self.finish_call(call, result);
                continue;
            }
            let authorizer = events.last().map(|event| event.action.authorizer());
            let target = call.request.command.get_target_client_order_id();
            let has_draft_target = target.is_some_and(|id| self.state.draft_ids.contains_key(&id));
            let mut action = match self.poll_action(shard, &call, has_draft_target) {
                Poll::Ready(Ok(action))
                    if authorizer
                        .is_none_or(|authorizer| authorizer == action.action.authorizer()) =>
                {
                    action
                }
                // An error that concerns a draft is not final, because that may never execute.
                Poll::Ready(Err(error)) if !has_draft_target => {
                    self.refuse_call(call, error);
                    continue;
                }
                _ => {
                    queue.waiting.push_front(call);
                    break;
                }
            };
            let number = self.entry.sdk.allocate_number();
            let event = Event::new(number, action.action.clone());
            let (id, bot) = (OrderId { shard, number }, action.envelope.bot);
            self.state.drafts.insert(id, Draft::new(shard, &event, &call.request.command));
            self.state.draft_ids.extend(call.request.client_order_id.clone().zip(Some(id)));
            if let Some(previous) = events.last() {
                action = action.with_predecessor(previous.number);
            }
            codec::encode_into(events.push_mut(Event::new(number, action)), &mut bytes);
            calls.push_back(SentCall { call, event, bot });
        }
        (calls, events)
    }

    fn poll_action(
        &mut self,
        shard: ShardId,
        call: &Call,
        has_draft_target: bool,
    ) -> Poll<ApiResult<Instruction>> {
        ready!(self.poll_preconditions(shard, call))?;
        let (action, purpose) = match ready!(self.poll_inner_action(shard, call)) {
            // The shard certifies this answer, so no other gateway executes the request later.
            Err(ApiError { code: ErrorCode::UnknownOrder, .. })
                if call.request.client_order_id.is_some() && !has_draft_target =>
            {
                (CARRIER_ACTION, Some(Purpose::UnknownOrder))
            }
            action => (action?, None),
        };
        let mut action = Instruction::from(action);
        if let Some(bot) = call.principal.bot {
            action = action.with_bot(bot);
        }
        if let Some(id) = &call.request.client_order_id {
            let mut label = Label::new(id.clone(), call.source.clone(), &call.request.command);
            label.purpose = label.purpose.or(purpose);
            action = self.state.add_tag(shard, label, action)?;
        }
        Poll::Ready(Ok(action))
    }

    /// Is ready once the cache has all that the call's ID and target depend on.
    fn poll_preconditions(&mut self, shard: ShardId, call: &Call) -> Poll<ApiResult<()>> {
        let (account, entry) = (self.state.account, self.entry);
        let (feed, command) = (entry.get_feed(account, shard), &call.request.command);
        let mut min_lifetime = MIN_EVENT_LIFETIME.min((call.expires_at - call.received_at) / 4);
        // Such a call is then still sent after the calls before it have waited for the feed.
        if call.request.client_order_id.is_none() {
            min_lifetime /= 4;
        }
        if call.expires_at <= Instant::now() + min_lifetime {
            return Poll::Ready(Err(call.describe_expiry()));
        }
        call.principal.check_not_revoked()?;
        // Until then, the directory may have only the genesis listings.
        if feed.start_index.get().is_none() {
            return Poll::Pending;
        }
        if feed.get_index() == 0 {
            ready!(self.poll_read(ReadTarget::Feed(shard), call.received_at))?;
            return Poll::Ready(Err(describe_unauthorized_key(account, shard)));
        }
        if let Some(id) = &call.request.client_order_id {
            if !feed.has_caught_up()
                || self.state.draft_ids.contains_key(id)
                || self.state.is_import_pending(id)?
            {
                return Poll::Pending;
            }
            self.state.check_other_shards(id, shard, command)?;
            ready!(self.poll_mass_cancel_step(shard, call))?;
        }
        // The target is an earlier call of another queue.
        if let Some(id) = command.get_target_client_order_id()
            && !self.state.draft_ids.contains_key(&id)
            && self.state.queues.has_active_id(&id, call.serial, Some(shard))
            && self.state.find_id_record(&id, shard)?.is_none()
        {
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    /// Returns the call's action, or an error that a read since the call's arrival has confirmed.
    fn poll_inner_action(&mut self, shard: ShardId, call: &Call) -> Poll<ApiResult<Action>> {
        use ErrorCode::{Expired, InvalidRequest, NotExecuted, Unavailable, UnknownOrder};
        let action = (self.state.create_action(&self.entry.sdk, shard, &call.request))
            .and_then(|action| self.state.check_target_id(shard, call).map(|()| action));
        if let Err(ApiError { code: UnknownOrder | Expired | Unavailable, .. }) = action {
            ready!(self.poll_read(ReadTarget::Feed(shard), call.received_at))?;
        }
        // The tick or lot size may have changed since the last health probe.
        if let Err(ApiError { code: InvalidRequest, .. }) = action
            && call.request.command.get_target().is_none()
            && call.request.get_pair().is_some()
        {
            ready!(self.poll_read(ReadTarget::Listings(shard), call.received_at))?;
        }
        Poll::Ready(action.map_err(|error| match error.code {
            Unavailable => ApiError { code: NotExecuted, ..error },
            _ => error,
        }))
    }
}

impl OrderEntry {
    /// Returns a handle whose events expire at `deadline`.
    pub(super) fn create_sender(&self, id: AccountId, deadline: Instant) -> qcx_client::Account {
        let timeout = deadline.saturating_duration_since(Instant::now());
        self.get_account(id).with_timeout(timeout).without_chaining()
    }

    /// Outcomes reach clients through the feed. The SDK's results matter only if none does.
    async fn record_results(
        self: Arc<Self>,
        account: AccountId,
        key: QueueKey,
        id: OrderId,
        events: Vec<PendingEvent>,
    ) {
        let results = collect_feed_indexes(events).await;
        self.activate_feed(account, id.shard);
        self.dispatch_calls(account, |dispatcher| {
            let client = dispatcher.state.queues.clients.get_mut(&key);
            let batch = client.and_then(|client| client.shards.get_mut(&id.shard)?.batch.as_mut());
            if let Some(batch) = batch.filter(|batch| batch.id == id) {
                batch.results = Some((Instant::now(), results));
            }
        });
    }
}

/// Returns the index of the update that has each event's number.
pub async fn collect_feed_indexes(events: Vec<PendingEvent>) -> Vec<Result<u64, ClientError>> {
    let mut results = Vec::with_capacity(events.len());
    for event in events {
        results.push(match event.await {
            Err(ClientError::Submission {
                failure: SubmissionFailure::TagRecorded { feed_index },
                ..
            }) => Ok(feed_index),
            result => result.map(|execution| execution.update().update.feed_index.unwrap_or(0)),
        });
    }
    results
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
    use SkipCause::{DuplicateTag, PredecessorSkipped, StaleTagCount};
    use SubmissionFailure::*;
    let ClientError::Submission { failure, .. } = error else {
        return Some(describe_unknown_outcome(error));
    };
    match failure {
        Unknown { .. } | Expired { .. } | NotSent => None,
        TagRefused(DuplicateTag | StaleTagCount | PredecessorSkipped) => None,
        Unauthorized => Some(describe_unauthorized_key(account, shard)),
        OutcomeInaccessible => Some(describe_unknown_outcome(failure)),
        failure => Some(ErrorCode::NotExecuted.with_message(failure)),
    }
}
