//! Accepts requests, and bounds each client's wait.

use super::command::{Command, Request, Source, check_client_order_id};
use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use super::preparation::Preparation;
use super::queue::{Call, Reply};
use super::report::Completion;
use super::state::describe_unknown_outcome;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode, GatewayError};
use crate::metrics::METRICS;
use crate::values::OrderId;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

pub const MAX_PENDING_COUNT: usize = 100_000;
/// The limit for a cancellation, which a stalled shard's orders therefore cannot exhaust. It is
/// below the number of tags that a shard retains for an account.
const MAX_PENDING_COUNT_FOR_CANCELLATION: usize = 120_000;
const MAX_UNCOMMITTED_BYTES: usize = 256 << 20;
/// Exceeds the SDK's `expiry_check_timeout`, so that its more precise result normally comes first.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(3500);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct RequestOptions {
    /// The request is refused unless its target is this order.
    pub target_order_id: Option<OrderId>,
    /// Receives the final result of a request whose answer was `unknown` because of its timeout.
    pub late_reply: Option<Reply>,
    /// When the timeout started. The default is the time of the submission.
    pub received_at: Option<Instant>,
    /// The result of `Queues::register_arrival`.
    pub arrival_serial: Option<u64>,
    /// Replaces the check of the client's rate limit. A repetition gets its outcome regardless.
    pub admission: Option<ApiResult<()>>,
    /// Runs if the call is admitted and has no outcome yet.
    pub preparation: Option<Box<Preparation>>,
}

impl OrderEntry {
    /// Calls `reply` exactly once. A client's WebSocket or FIX requests execute in call order
    /// within a shard.
    pub fn submit_request(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        protocol: Protocol,
        request: Request,
        reply: impl FnOnce(ApiResult<Completion>) + Send + 'static,
    ) {
        self.submit_with_options(principal, protocol, request, RequestOptions::default(), reply);
    }

    pub fn submit_with_options(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        protocol: Protocol,
        request: Request,
        mut options: RequestOptions,
        reply: impl FnOnce(ApiResult<Completion>) + Send + 'static,
    ) {
        if request.is_auto_funded {
            // It may repeat an order whose funding another gateway has left in transit.
            self.schedule_transfer_check(principal.account);
            options.preparation = Some(self.prepare_funding(principal.account, &request).into());
        }
        self.dispatch_calls(principal.account, |dispatcher| {
            dispatcher.submit_call(principal, protocol, request, options, reply);
        });
    }

    /// Like `submit_with_options`. It submits before the future is polled.
    pub fn execute_request(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        protocol: Protocol,
        request: Request,
        options: RequestOptions,
    ) -> impl Future<Output = ApiResult<Completion>> + use<> {
        let (sender, receiver) = oneshot::channel();
        // The send fails if the client has disconnected.
        let reply = |result| drop(sender.send(result));
        self.submit_with_options(principal, protocol, request, options, reply);
        async { receiver.await.map_err(|_| describe_unknown_outcome("the gateway is stopping"))? }
    }

    /// Returns the time by which a request that arrived at `received_at` has an answer.
    pub fn compute_answer_deadline(&self, received_at: Instant) -> Instant {
        received_at + self.timeout + TIMEOUT_MARGIN
    }

    pub(super) async fn expire_requests(self: Arc<Self>) -> Result<(), GatewayError> {
        loop {
            tokio::time::sleep(TIMEOUT_CHECK_INTERVAL).await;
            for (account, _) in self.accounts.iter() {
                self.dispatch_calls(account, |dispatcher| dispatcher.expire_calls());
            }
        }
    }
}

/// This follows the lookup of the ID, so that no executed request is denied.
pub fn check_permissions(principal: &Principal, request: &Request) -> ApiResult<()> {
    if matches!(request.command, Command::Withdraw { .. }) {
        principal.check_withdrawal_permission()?;
    }
    if principal.is_read_only {
        let message = format!("client {:?} is read_only", principal.name);
        return Err(ErrorCode::Forbidden.with_message(message));
    }
    principal.check_not_revoked()
}

impl Dispatcher<'_> {
    /// Like `OrderEntry::submit_with_options`. The calls of one dispatch can share a batch.
    pub fn submit_call(
        &mut self,
        principal: &Arc<Principal>,
        protocol: Protocol,
        request: Request,
        options: RequestOptions,
        reply: impl FnOnce(ApiResult<Completion>) + Send + 'static,
    ) {
        let (now, timeout) =
            (self.environment.read_clock(), self.environment.get_request_timeout());
        let received_at = options.received_at.unwrap_or(now);
        let reply = Box::new(move |result: ApiResult<Completion>| {
            let code = result.as_ref().err().map(|error| error.code);
            METRICS.record_request(protocol, code, received_at.elapsed());
            reply(result);
        });
        let has_derived_id = matches!(
            request.command,
            Command::MassCancelPart { .. } | Command::MassCancelEnd { .. }
        );
        if let Some(Err(error)) = request.client_order_id.as_deref().map(check_client_order_id)
            && !has_derived_id
        {
            return self.answers.push((reply, Err(error)));
        }
        if let Err(error) = request.check_name_lengths() {
            return self.answers.push((reply, Err(error)));
        }
        let deadline = received_at + timeout;
        let expires_at = request.deadline.map_or(deadline, |time| {
            let lifetime = time.duration_since(jiff::Timestamp::now()).try_into();
            deadline.min(now + timeout.min(lifetime.unwrap_or_default()))
        });
        self.state.queues.last_serial += 1;
        let call = Call {
            request,
            principal: principal.clone(),
            source: Source { client: principal.name.clone(), protocol },
            serial: self.state.queues.last_serial,
            target_order_id: options.target_order_id,
            reply: Some(reply),
            late_reply: options.late_reply,
            preparation: options.preparation,
            received_at,
            expires_at,
            deadline,
        };
        if let Some((serial, id)) =
            options.arrival_serial.zip(call.request.client_order_id.as_ref())
        {
            self.state.queues.unregister_arrival(id.clone(), serial, Some(call.serial));
        }
        self.admit_call(call, options.admission);
    }

    fn admit_call(&mut self, mut call: Call, admission: Option<ApiResult<()>>) {
        self.state.queues.register_call(&call);
        if !self.state.queues.late_replies.is_empty() {
            self.state.queues.late_replies.remove(&call.compute_key());
        }
        if let Some(result) = self.state.find_original_result(&self.directory, &call.request) {
            return self.finish_call(call, result);
        }
        let result = check_permissions(&call.principal, &call.request);
        match result.and_then(|()| self.check_admission(&call, admission)) {
            Ok(()) => {
                self.start_preparation(&mut call);
                let queue = self.state.queues.clients.entry(call.get_queue_key()).or_default();
                queue.unrouted.push_back(call);
            }
            Err(error) => self.refuse_call(call, error),
        }
    }

    fn check_admission(&self, call: &Call, admission: Option<ApiResult<()>>) -> ApiResult<()> {
        let (state, Request { client_order_id, command, .. }) = (&*self.state, &call.request);
        let max_count = if command.is_cancellation() {
            MAX_PENDING_COUNT_FOR_CANCELLATION
        } else {
            MAX_PENDING_COUNT
        };
        // The refusals have their own limits.
        if state.queues.count_calls() - state.queues.refused.len() > max_count
            || state.store.count_uncommitted_bytes() >= MAX_UNCOMMITTED_BYTES
        {
            let message =
                "too many requests are waiting for the venue or the disk; nothing was sent";
            return Err(ErrorCode::Overloaded.with_message(message));
        }
        let is_repetition = |id| state.queues.has_active_id(id, call.serial, None);
        if admission.is_some() || !client_order_id.as_ref().is_some_and(is_repetition) {
            admission.unwrap_or_else(|| call.principal.admit_command(command.is_cancellation()))?;
        }
        // This refusal sends a fence at once, so it counts against the rate limit.
        if call.request.deadline.is_some() && call.expires_at <= self.environment.read_clock() {
            return Err(call.describe_expiry());
        }
        Ok(())
    }

    pub fn expire_calls(&mut self) {
        let (now, mut expired) = (self.environment.read_clock(), Vec::new());
        self.state.queues.own_fences.retain(|_, receipt| Arc::strong_count(receipt) > 1);
        for client in self.state.queues.clients.values_mut() {
            let queues = client.shards.values_mut().map(|queue| &mut queue.waiting);
            for calls in queues.chain([&mut client.unrouted]) {
                if calls.iter().any(|call| call.expires_at <= now) {
                    let mut remaining = Vec::from(std::mem::take(calls));
                    expired.extend(remaining.extract_if(.., |call| call.expires_at <= now));
                    *calls = remaining.into();
                }
            }
        }
        for call in expired {
            let error = call.describe_expiry();
            self.refuse_call(call, error);
        }
        self.confirm_refusals();

        let queues = &mut self.state.queues;
        let shard_queues = queues.clients.values_mut().flat_map(|queue| queue.shards.values_mut());
        let sent = shard_queues.flat_map(|queue| &mut queue.sent);
        let refused = queues.refused.iter_mut().map(|refused| &mut refused.call);
        for call in sent.map(|sent| &mut sent.call).chain(refused) {
            if let Some(reply) = call.reply.take_if(|_| call.deadline + TIMEOUT_MARGIN <= now) {
                self.answers.push((reply, Err(describe_unknown_outcome("no receipt arrived"))));
                if let Some(reply) = call.late_reply.take() {
                    queues.late_replies.insert(call.compute_key(), (call.serial, reply));
                }
            }
        }
    }
}
