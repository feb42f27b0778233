//! Sends requests, and settles those that the feed does not complete.
//!
//! Another gateway may have executed a request that this one cannot or did not execute. Each such
//! request is therefore admitted again once the account's feed is current, and only then refused.

use super::admission::Admission;
use super::command::{Command, Request, Source, check_client_order_id};
use super::entry::OrderEntry;
use super::report::Completion;
use super::state::{Call, EventPhase, PendingEvent, State, describe_unknown_outcome};
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode, GatewayError};
use crate::metrics::METRICS;
use crate::values::OrderId;
use qcx_client::{ClientError, SubmissionFailure};
use qcx_protocol::outcome::SkipCause;
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// Below the number of tags that a shard retains for an account.
const MAX_PENDING_COUNT: usize = 100_000;
const MAX_UNCOMMITTED_BYTES: usize = 256 << 20;
/// Exceeds the SDK's `expiry_check_timeout`, so that its more precise result normally comes first.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(4);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SETTLEMENT_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Results that are sent once the account's lock is released.
type Answers = Vec<(Call, ApiResult<Completion>)>;

impl OrderEntry {
    /// Calls `reply` exactly once. New requests of an account execute in call order within a shard.
    pub fn submit_request(
        self: &Arc<Self>,
        principal: &Principal,
        protocol: Protocol,
        request: Request,
        reply: impl FnOnce(ApiResult<Completion>) + Send + 'static,
    ) {
        let started_at = Instant::now();
        let reply = move |result: ApiResult<Completion>| {
            let code = result.as_ref().err().map(|error| error.code);
            METRICS.record_request(protocol, code, started_at.elapsed());
            reply(result);
        };
        if principal.is_read_only {
            let message = format!("client {:?} is read_only", principal.name);
            return reply(Err(ErrorCode::Forbidden.with_message(message)));
        }
        if let Some(Err(error)) = request.client_order_id.as_deref().map(check_client_order_id)
            && !matches!(request.command, Command::MassCancelPart { .. })
        {
            return reply(Err(error));
        }
        self.activate_account(principal.account);
        let call = Call {
            denial: principal.admit_command(request.command.is_cancellation()).err(),
            request,
            source: Source { client: principal.name.clone(), protocol },
            bot: principal.bot,
            replies: vec![Box::new(reply)],
            deadline: started_at + self.timeout,
            is_feed_current: false,
        };
        self.update_state(principal.account, |state, answers| match &mut state.startup_queue {
            Some(queue) if queue.len() >= MAX_PENDING_COUNT => {
                answers.push((call, Err(describe_unknown_outcome("the gateway is starting"))));
            }
            Some(queue) if call.request.client_order_id.is_some() || !queue.is_empty() => {
                queue.push(call);
            }
            _ => self.admit_call(state, call, answers),
        });
    }

    /// Like `submit_request`. It submits before the future is polled.
    pub fn execute_request(
        self: &Arc<Self>,
        principal: &Principal,
        protocol: Protocol,
        request: Request,
    ) -> impl Future<Output = ApiResult<Completion>> + use<> {
        let (sender, receiver) = oneshot::channel();
        // The send fails if the client has disconnected.
        self.submit_request(principal, protocol, request, |result| drop(sender.send(result)));
        async { receiver.await.map_err(|_| describe_unknown_outcome("the gateway is stopping"))? }
    }

    fn update_state(&self, account: AccountId, update: impl FnOnce(&mut State, &mut Answers)) {
        let mut answers = Answers::new();
        update(&mut self.lock_state(account), &mut answers);
        answers.into_iter().for_each(|(call, result)| call.send_result(result));
    }

    pub(super) fn admit_startup_queue(self: &Arc<Self>, account: AccountId) {
        self.update_state(account, |state, answers| {
            for call in state.startup_queue.take().into_iter().flatten() {
                self.admit_call(state, call, answers);
            }
        });
    }

    fn admit_call(self: &Arc<Self>, state: &mut State, mut call: Call, answers: &mut Answers) {
        let error = match state.recognize_repetition(&call.request) {
            Ok(Admission::Executed(original)) => return answers.push((call, *original)),
            Err(error) => return answers.push((call, Err(error))),
            Ok(Admission::Pending(id)) => {
                let pending = state.pending.get_mut(&id).expect("pending_ids indexes pending");
                if pending.add_repetition(call) {
                    self.send_event(state.account, id, pending);
                }
                return;
            }
            Ok(Admission::New) => {
                let result = self.check_admission(state, &call);
                match result.and_then(|()| state.create_event(&self.sdk, &call)) {
                    Ok((id, event)) => {
                        let pending = PendingEvent::new(call, event);
                        self.send_event(state.account, id, &pending);
                        return state.insert_pending(id, pending);
                    }
                    Err(error) => error,
                }
            }
        };
        let depends_on_feed = call.request.client_order_id.is_some()
            || matches!(error.code, ErrorCode::UnknownOrder | ErrorCode::Unavailable);
        if call.is_feed_current || !depends_on_feed {
            answers.push((call, Err(error)));
        } else if state.deferred_count >= MAX_PENDING_COUNT {
            answers.push((call, Err(describe_unknown_outcome(error.message))));
        } else {
            state.deferred_count += 1;
            call.denial = Some(error).filter(|error| error.code == ErrorCode::Overloaded);
            tokio::spawn(self.clone().admit_after_synchronization(state.account, call));
        }
    }

    fn check_admission(&self, state: &mut State, call: &Call) -> ApiResult<()> {
        let command = &call.request.command;
        Err(if let Some(denial) = &call.denial {
            denial.clone()
        } else if call.deadline <= Instant::now() {
            ErrorCode::NotExecuted.with_message("the request was not sent before its timeout")
        } else if state.pending.len() >= MAX_PENDING_COUNT
            || state.store.count_uncommitted_bytes() >= MAX_UNCOMMITTED_BYTES
        {
            let message =
                "too many requests are waiting for the venue or the disk; nothing was sent";
            ErrorCode::Overloaded.with_message(message)
        } else if matches!(command, Command::Amend { .. })
            && !call.is_feed_current
            && let Some(shard) = state.find_command_shard(&self.sdk, command)
            && !self.get_feed(state.account, shard).has_caught_up()
        {
            ErrorCode::Unavailable.with_message("the filled quantity is not known yet")
        } else {
            return Ok(());
        })
    }

    async fn admit_after_synchronization(self: Arc<Self>, account: AccountId, call: Call) {
        let command = &call.request.command;
        let find_shard = || self.lock_state(account).find_command_shard(&self.sdk, command);
        let is_found = |shard| find_shard() == Some(shard);
        let result = self.synchronize_until(account, find_shard(), is_found).await;
        self.update_state(account, |state, answers| {
            state.deferred_count -= 1;
            match result {
                Ok(()) => self.admit_call(state, Call { is_feed_current: true, ..call }, answers),
                Err(error) => answers.push((call, Err(describe_unknown_outcome(error.message)))),
            }
        });
    }

    /// Returns `refusal`, unless a request has used `client_order_id` in `shard`.
    pub async fn confirm_refusal(
        &self,
        account: AccountId,
        shard: ShardId,
        client_order_id: &str,
        refusal: impl Future<Output = ApiResult<()>>,
    ) -> ApiResult<()> {
        check_client_order_id(client_order_id)?;
        let is_bound = || self.lock_state(account).is_bound(client_order_id);
        if is_bound()? {
            return Ok(());
        }
        let Err(refusal) = refusal.await else { return Ok(()) };
        let result = self.synchronize_until(account, Some(shard), |_| true).await;
        result.map_err(|error| describe_unknown_outcome(error.message))?;
        if is_bound()? { Ok(()) } else { Err(refusal) }
    }

    /// Outcomes reach clients through the feed. The SDK's result matters only if none does.
    fn send_event(self: &Arc<Self>, account: AccountId, id: OrderId, pending: &PendingEvent) {
        let timeout = pending.call.deadline.saturating_duration_since(Instant::now());
        let (mut sender, attempt) = (
            self.use_account(account, |sender| sender.with_timeout(timeout)),
            pending.attempt_index,
        );
        if attempt > 0 {
            sender = sender.without_chaining();
        }
        let (entry, result) = (self.clone(), sender.submit_event(id.shard, pending.event.clone()));
        tokio::spawn(async move {
            let result = result.await;
            let phase = match &result {
                Ok(execution) => {
                    entry.activate_feed(account, id.shard);
                    EventPhase::NumberUsed(execution.update().update.feed_index.unwrap_or(0))
                }
                Err(_) => EventPhase::Abandoned,
            };
            match entry.lock_state(account).pending.get_mut(&id) {
                Some(pending) => pending.phase = phase,
                None => return,
            }
            if let Err(error) = result {
                Box::pin(entry.settle_failure(account, id, attempt, error)).await;
            }
        });
    }

    /// The SDK has stopped sending the event, and its requests were skipped or have expired. So it
    /// never executes unless the current feed holds it.
    async fn settle_failure(
        self: Arc<Self>,
        account: AccountId,
        id: OrderId,
        attempt_index: u32,
        error: ClientError,
    ) {
        let is_unsettled = |state: &State| {
            state.pending.get(&id).is_some_and(|pending| pending.attempt_index == attempt_index)
        };
        let denial = loop {
            match self.synchronize_shard(account, id.shard).await {
                Ok(summary) => break describe_denial(account, id.shard, error, summary.is_some()),
                Err(error) if error.code == ErrorCode::Forbidden => {
                    break Some(describe_unknown_outcome(error.message));
                }
                Err(_) if !is_unsettled(&self.lock_state(account)) => return,
                Err(_) => tokio::time::sleep(SETTLEMENT_RETRY_INTERVAL).await,
            }
        };
        self.update_state(account, |state, answers| {
            if is_unsettled(state) {
                self.readmit_event(state, id, denial, answers);
            }
        });
    }

    fn readmit_event(
        self: &Arc<Self>,
        state: &mut State,
        id: OrderId,
        denial: Option<ApiError>,
        answers: &mut Answers,
    ) {
        if let Some(call) = state.remove_pending(id) {
            self.admit_call(state, Call { denial, is_feed_current: true, ..call }, answers);
        }
    }

    /// Bounds each client's wait, and renumbers the events whose number another program has used.
    pub(super) async fn expire_requests(self: Arc<Self>) -> Result<(), GatewayError> {
        loop {
            tokio::time::sleep(TIMEOUT_CHECK_INTERVAL).await;
            let now = Instant::now();
            for account in self.iter_active_accounts() {
                self.update_state(account, |state, answers| self.expire_calls(state, now, answers));
            }
        }
    }

    fn expire_calls(self: &Arc<Self>, state: &mut State, now: Instant, answers: &mut Answers) {
        if let Some(queue) = &mut state.startup_queue {
            let cause = "the gateway is still reading the account's feeds";
            let overdue = queue.extract_if(.., |call| call.deadline <= now);
            answers.extend(overdue.map(|call| (call, Err(describe_unknown_outcome(cause)))));
        }
        let mut conflicting_ids = Vec::new();
        for (&id, PendingEvent { call, phase, .. }) in &mut state.pending {
            if let EventPhase::NumberUsed(feed_index) = *phase
                && self.get_feed(state.account, id.shard).get_index() >= feed_index
            {
                conflicting_ids.push(id);
            } else if call.deadline + TIMEOUT_MARGIN <= now && !call.replies.is_empty() {
                let error = describe_unknown_outcome("no receipt arrived");
                answers.push((call.take_replies(), Err(error)));
            }
        }
        conflicting_ids.sort_unstable();
        conflicting_ids.into_iter().for_each(|id| self.readmit_event(state, id, None, answers));
    }
}

/// Describes an event that is not in the current feed. `None` means that it should be sent again.
fn describe_denial(
    account: AccountId,
    shard: ShardId,
    error: ClientError,
    is_feed_readable: bool,
) -> Option<ApiError> {
    use SubmissionFailure::*;
    let ClientError::Submission { failure, .. } = error else {
        return Some(describe_unknown_outcome(error));
    };
    Some(match failure {
        Unauthorized => ErrorCode::Forbidden.with_message(format!(
            "account {account} is not registered in shard {shard}, or its key lacks the scope there"
        )),
        Unknown { .. } | TagRefused(_) if !is_feed_readable => {
            describe_unknown_outcome(format!("the key may not read the feed of shard {shard}"))
        }
        TagRefused(SkipCause::DuplicateTag | SkipCause::StaleTagCount) => return None,
        OutcomeInaccessible => describe_unknown_outcome(failure),
        Unknown { .. } => {
            ErrorCode::NotExecuted.with_message("the request expired and will never execute")
        }
        failure => ErrorCode::NotExecuted.with_message(failure),
    })
}
