//! Sends the calls of a shard's queue in order, without waiting for receipts.
//!
//! The shard skips an event whose number or client order ID is used, or whose tag count is stale.
//! Each later event in flight depends on its predecessor, so the shard skips those too, and they are
//! built again from the current feed. An event therefore never passes an earlier one, and never
//! targets a number that its order did not get.
//!
//! A stream carries that dependency across requests. Before rules version 5, it holds only within
//! a request, so one batch is in flight at a time.

use super::command::{Command, Request};
use super::dispatch::Dispatcher;
use super::label::{CARRIER_ACTION, Label, Purpose};
use super::mass_cancel::find_end_id;
use super::queue::{Call, SentCall, ShardQueue};
use super::results::describe_unauthorized_key;
use super::state::{Draft, describe_unknown_outcome};
use super::synchronization::ReadTarget;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::values::OrderId;
use qcx_client::FundingClaim;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::stream::StreamPosition;
use qcx_protocol::{OrderNumber, ShardId, codec};
use std::mem::swap;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

pub const MAX_BATCH_EVENT_COUNT: usize = 256;
/// A batch that has reached this size still fits in one request with another event.
const MAX_BATCH_BYTES: usize = 28_000;
/// This many events fit in what a shard holds for an account while their predecessor is late.
const MAX_IN_FLIGHT_COUNT: usize = 16_384;
/// A call with less time left is not sent. A batch expires with its oldest call, so after an outage
/// every batch would otherwise expire on its way.
const MIN_EVENT_LIFETIME: Duration = Duration::from_secs(1);
/// A batch with an order is built again after a quarter of the timeout, but not before this time.
/// The cancellations behind it therefore have time left if the nodes keep refusing it.
const MIN_ORDER_BATCH_LIFETIME: Duration = Duration::from_secs(3);

/// Whether the nodes admit the call's event as a cancellation.
pub fn is_cancellation(Call { request: Request { command, .. }, .. }: &Call) -> bool {
    command.is_cancellation() && !matches!(command, Command::SetDeadManSwitch { .. })
}

/// The nodes refuse a dead-man switch like an order.
pub fn is_order(call: &Call) -> bool {
    !is_cancellation(call) && call.request.command.get_authorizer() == Authorizer::Account
}

/// The last event that a queue has in flight or in the batch that is being built.
#[derive(Clone, Copy)]
struct Predecessor {
    number: OrderNumber,
    authorizer: Authorizer,
    position: Option<StreamPosition>,
}

impl Dispatcher<'_> {
    pub fn advance_shard_queue(&mut self, shard: ShardId, queue: &mut ShardQueue) {
        if let Err(error) = self.environment.get_feed(shard).check_no_gap(shard) {
            return self.drain_queue(shard, queue, error);
        }
        let _ = self.poll_sent_calls(shard, queue);
        if queue.waiting.is_empty() {
            return;
        }
        let was_idle = queue.sent.is_empty();
        self.swap_drafts(queue);
        while queue.sent.back().is_none_or(|last| last.position.is_some())
            && self.send_batch(shard, queue).is_some()
        {}
        self.swap_drafts(queue);
        // The first event in flight needs a waker. If it has failed already, the next pass sends it.
        if was_idle && !queue.sent.is_empty() && self.poll_sent_calls(shard, queue).is_ready() {
            self.state.result_waker.iter().for_each(|waker| waker.wake_by_ref());
        }
    }

    fn swap_drafts(&mut self, queue: &mut ShardQueue) {
        swap(&mut self.state.drafts, &mut queue.drafts);
        swap(&mut self.state.draft_ids, &mut queue.draft_ids);
    }

    /// Returns `None` if no waiting call can be sent.
    fn send_batch(&mut self, shard: ShardId, queue: &mut ShardQueue) -> Option<()> {
        let (calls, events) = self.build_batch(shard, queue);
        let mut deadline = calls.iter().map(|(call, _)| self.compute_expiry(shard, call)).min()?;
        let has_order = calls.iter().any(|(call, _)| is_order(call));
        // In its chain, the SDK holds events back while the nodes refuse earlier ones. That is only
        // flow control. A few cancellations bypass it, so another client's orders cannot delay them.
        let is_chained = events[0].envelope.stream.is_some()
            && (has_order
                || queue.sent.len() >= MAX_BATCH_EVENT_COUNT
                || queue.sent.back().is_some_and(|last| last.is_chained));
        if has_order || is_chained {
            let lifetime = MIN_ORDER_BATCH_LIFETIME.max(self.environment.get_request_timeout() / 4);
            deadline = deadline.min(self.environment.read_clock() + lifetime);
        }
        let fields =
            Vec::from_iter(events.iter().map(|event| (event.envelope.bot, event.envelope.stream)));
        let pending_events = self.environment.submit_events(shard, events, deadline, is_chained);
        for (((call, event), (bot, position)), pending) in
            calls.into_iter().zip(fields).zip(pending_events)
        {
            queue.sent.push_back(SentCall {
                call,
                event,
                bot,
                position,
                is_chained,
                pending,
                result: None,
            });
        }
        Some(())
    }

    /// Returns the calls with their events as the feed will show them, and the events to send.
    fn build_batch(
        &mut self,
        shard: ShardId,
        queue: &mut ShardQueue,
    ) -> (Vec<(Call, Event)>, Vec<Event>) {
        let (mut calls, mut events, mut bytes) = (Vec::new(), Vec::new(), Vec::new());
        let window = queue.window.unwrap_or(usize::MAX).min(MAX_IN_FLIGHT_COUNT);
        let max_count = MAX_BATCH_EVENT_COUNT.min(window.saturating_sub(queue.sent.len()));
        let has_streams = self.environment.get_feed(shard).has_streams();
        let mut previous = queue.sent.back().map(|&SentCall { ref event, position, .. }| {
            Predecessor { number: event.number, authorizer: event.action.authorizer(), position }
        });
        while events.len() < max_count
            && bytes.len() < MAX_BATCH_BYTES
            && let () = queue.promote_cancellation(|target| {
                Some(self.state.resolve_reference(target, shard).ok()?.0)
            })
            && let Some(call) = queue.waiting.pop_front()
        {
            if let Some(result) = self.state.find_original_result(&self.directory, &call.request) {
                self.finish_call(call, result);
                continue;
            }
            let target = call.request.command.get_target_client_order_id();
            let has_draft_target = target.is_some_and(|id| self.state.draft_ids.contains_key(&id));
            let mut action = match self.poll_action(shard, &call, has_draft_target) {
                Poll::Ready(Ok(action))
                    if previous.is_none_or(|previous| {
                        previous.authorizer == action.action.authorizer()
                    }) =>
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
            let number = self.environment.allocate_number();
            if self.state.queues.is_past_cutoff(&call, number) {
                let cause = "its connection ended with cancel on disconnect";
                self.finish_call(call, Err(describe_unknown_outcome(cause)));
                continue;
            }
            let (id, event) =
                (OrderId { shard, number }, Event::new(number, action.action.clone()));
            self.state.drafts.insert(id, Draft::new(shard, &event, &call.request.command));
            self.state.draft_ids.extend(call.request.client_order_id.clone().zip(Some(id)));
            action.envelope.predecessor = previous.map(|previous| previous.number);
            let position = has_streams.then(|| {
                self.state
                    .queues
                    .allocate_position(&call, previous.and_then(|previous| previous.position))
            });
            action.envelope.stream = position;
            previous =
                Some(Predecessor { number, authorizer: event.action.authorizer(), position });
            let sent_event = events.push_mut(Event::new(number, action));
            // With a stream, the SDK may split the batch into any requests.
            if !has_streams {
                codec::encode_into(sent_event, &mut bytes);
            }
            calls.push((call, event));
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
        let guard = call.get_claim()?.map(FundingClaim::get_guard);
        let (action, purpose, absent_id) = match ready!(self.poll_inner_action(shard, call)) {
            // The shard certifies this answer, so no other gateway executes the request later.
            Err(error @ ApiError { code: ErrorCode::UnknownOrder, .. })
                if call.request.client_order_id.is_some() && !has_draft_target =>
            {
                let absent_id = self.find_unused_target_id(shard, call)?;
                // Only the shard can tell whether the target executes before the carrier.
                if absent_id.is_some() && !self.environment.get_feed(shard).has_streams() {
                    return Poll::Ready(Err(error));
                }
                (CARRIER_ACTION, Some(Purpose::UnknownOrder), absent_id)
            }
            action => {
                let end_id = find_end_id(&call.request);
                (action?, None, end_id.filter(|_| self.environment.get_feed(shard).has_streams()))
            }
        };
        let mut action = Instruction::from(action);
        if let Some(guard) = guard {
            action = action.with_guard(guard);
        }
        if let Some(id) = absent_id.or_else(|| self.find_notice_id(shard, call)) {
            action = action.with_absent_tag(id.to_string());
        }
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

    /// Returns the client order ID of the call's target if the cache has no use of it in `shard`.
    fn find_unused_target_id(
        &mut self,
        shard: ShardId,
        call: &Call,
    ) -> ApiResult<Option<Arc<str>>> {
        let Some(id) = call.request.command.get_target_client_order_id() else { return Ok(None) };
        Ok(self.state.find_id_record(&id, shard)?.is_none().then_some(id))
    }

    /// Is ready once the cache has all that the call's ID and target depend on.
    fn poll_preconditions(&mut self, shard: ShardId, call: &Call) -> Poll<ApiResult<()>> {
        let (account, environment) = (self.state.account, self.environment);
        let (feed, command) = (environment.get_feed(shard), &call.request.command);
        let mut min_lifetime = MIN_EVENT_LIFETIME.min((call.expires_at - call.received_at) / 4);
        // Such a call is then still sent after the calls before it have waited for the feed.
        if call.request.client_order_id.is_none() {
            min_lifetime /= 4;
        }
        let min_expiry = environment.read_clock() + min_lifetime;
        if call.expires_at <= min_expiry {
            return Poll::Ready(Err(call.describe_expiry()));
        }
        call.principal.check_not_revoked()?;
        self.state.check_not_fenced(call)?;
        // Until `start_index` is set, the directory may have only the genesis listings.
        if feed.start_index.get().is_none() || call.is_preparing() {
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
            if self.compute_expiry(shard, call) <= min_expiry {
                let message = "a gateway with a shorter timeout may have refused the request";
                return Poll::Ready(Err(ErrorCode::NotExecuted.with_message(message)));
            }
            self.state.check_other_shards(id, shard, command)?;
            ready!(self.poll_entry_read(shard, call))?;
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

    /// Returns the call's action, or an error that a read since the call's arrival has confirmed. A
    /// carrier with `absent_tag_id` needs no read.
    fn poll_inner_action(&mut self, shard: ShardId, call: &Call) -> Poll<ApiResult<Action>> {
        use ErrorCode::{Expired, InvalidRequest, NotExecuted, Unavailable, UnknownOrder};
        let action = (self.state.create_action(
            self.environment.get_genesis(),
            &self.directory,
            shard,
            &call.request,
        ))
        .and_then(|action| self.state.check_target_id(shard, call).map(|()| action));
        if let Err(ApiError { code: code @ (UnknownOrder | Expired | Unavailable), .. }) = action
            && !(code == UnknownOrder
                && call.request.client_order_id.is_some()
                && self.environment.get_feed(shard).has_streams()
                && self.find_unused_target_id(shard, call)?.is_some())
        {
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
