//! Cancels an account's orders in all pairs, at most once in each pair for a client order ID.
//!
//! In each shard, a start marker uses the client's ID, and one part for each pair follows it. Once
//! no further attempt could cancel more, an end marker records the outcome in each shard. A
//! repetition gets that record and sends nothing, also not for a pair that was listed since.

use super::command::{Command, Request, check_client_order_id};
use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use super::keys::Key;
use super::label::{MassCancelOutcome, derive_end_id, derive_part_id};
use super::queue::Call;
use super::report::Completion;
use super::state::{State, describe_unknown_outcome};
use super::submission::RequestOptions;
use super::synchronization::ReadTarget;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::iter_shards;
use futures_util::FutureExt;
use futures_util::future::join_all;
use qcx_protocol::ShardId;
use qcx_protocol::outcome::RejectReason;
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::sync::oneshot::{self, error::TryRecvError};

const GENERATED_ID_PREFIX: &str = "cancel-all-";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A gateway that is still reading the feeds waits this long for an end marker in another shard.
const MAX_START_DELAY: Duration = Duration::from_millis(1500);
/// A longer rejection does not fit in a tag, so the end marker has only the number of its pairs.
const MAX_RECORDED_REJECTION_BYTES: usize = 160;

fn create_mass_cancel_id() -> Arc<str> {
    format!("{GENERATED_ID_PREFIX}{:032x}", rand::random::<u128>()).into()
}

/// Whether `id` has the form of `create_mass_cancel_id`, so that no client repeats it.
pub fn is_generated_id(id: &str) -> bool {
    id.strip_prefix(GENERATED_ID_PREFIX).is_some_and(|suffix| suffix.len() == 32)
}

/// Returns the ID of the mass cancel whose start marker or part `request` is.
fn find_parent_id(request: &Request) -> Option<&Arc<str>> {
    match &request.command {
        Command::MassCancelPart { parent_id, .. } => Some(parent_id),
        Command::MassCancelStart { .. } => request.client_order_id.as_ref(),
        _ => None,
    }
}

/// Returns the tag ID of the end marker after which the shard must not execute `request`.
pub fn find_end_id(request: &Request) -> Option<Arc<str>> {
    find_parent_id(request).map(|id| derive_end_id(id))
}

/// The start marker or a part, and this attempt's latest result for it.
struct Step {
    shard: ShardId,
    request: Request,
    result: ApiResult<Completion>,
}

impl Step {
    fn has_executed(&self) -> bool {
        self.result.as_ref().err().is_none_or(|error| error.code == ErrorCode::Rejected)
    }

    /// Whether a repetition of the step would fail too.
    fn has_permanent_failure(&self) -> bool {
        use ErrorCode::*;
        let code = self.result.as_ref().err().map(|error| error.code);
        matches!(code, Some(Forbidden | ClientOrderIdConflict | Expired | Rejected))
    }
}

/// One attempt of a mass cancel.
struct MassCancel {
    entry: Arc<OrderEntry>,
    principal: Arc<Principal>,
    protocol: Protocol,
    id: Arc<str>,
    attempt_number: u64,
    /// The start markers by shard, and then the parts.
    steps: Vec<Step>,
}

/// The pairs that may still have orders, and the first cause.
#[derive(Default)]
struct RemainingPairs {
    names: BTreeSet<String>,
    cause: Option<String>,
    /// Whether a repetition can execute a further part.
    is_transient: bool,
}

impl RemainingPairs {
    fn add_pair(&mut self, name: &str, cause: &str, is_transient: bool) {
        self.names.insert(name.to_owned());
        self.add_cause(name, cause, is_transient);
    }

    fn add_cause(&mut self, name: &str, cause: &str, is_transient: bool) {
        self.cause.get_or_insert_with(|| format!("{name}: {cause}"));
        self.is_transient |= is_transient;
    }

    fn format_message(&self, cause: &str) -> String {
        if self.names.is_empty() {
            return cause.to_owned();
        }
        let names = Vec::from_iter(self.names.iter().map(String::as_str)).join(", ");
        format!("orders may remain in {names}; {cause}")
    }
}

impl MassCancelOutcome {
    fn into_result(self) -> ApiResult<u64> {
        // The list of pairs can exceed the limit of `with_message`.
        let describe = |message| ApiError { message, ..ErrorCode::Rejected.with_message("") };
        self.rejection.map(describe).map_or(Ok(self.cancelled_count), Err)
    }
}

impl State {
    pub fn find_mass_cancel_outcome(
        &mut self,
        id: &str,
    ) -> Result<Option<MassCancelOutcome>, StoreError> {
        self.store.get(Key::MassCancelOutcome(self.account, &derive_end_id(id)))
    }

    fn has_mass_cancel_ended(&mut self, id: &str) -> Result<bool, StoreError> {
        Ok(self.find_mass_cancel_outcome(id)?.is_some() || self.has_legacy_mass_cancel_end(id)?)
    }

    /// Fails if `request` is a step of a mass cancel that has ended.
    pub fn check_mass_cancel_not_ended(&mut self, request: &Request) -> ApiResult<()> {
        let Some(id) = find_parent_id(request) else { return Ok(()) };
        if self.has_mass_cancel_ended(id)? {
            return Err(describe_unknown_outcome("the mass cancel has ended"));
        }
        Ok(())
    }
}

impl Dispatcher<'_> {
    /// Is ready once `call` may be sent to `shard`, if it is a step of a mass cancel.
    pub fn poll_mass_cancel_step(&mut self, shard: ShardId, call: &Call) -> Poll<ApiResult<()>> {
        let is_delay_allowed = self.environment.read_clock() - call.received_at < MAX_START_DELAY;
        match &call.request.command {
            // It may have ended before the account entered `shard`.
            Command::MassCancelStart { .. } if call.request.is_retransmission => {
                match self.poll_read(ReadTarget::AllFeeds, call.received_at) {
                    Poll::Ready(Ok(())) => Poll::Ready(Ok(())),
                    Poll::Pending if is_delay_allowed => Poll::Pending,
                    _ => Poll::Ready(Err(describe_unknown_outcome(
                        "a retransmission starts only after a read of all shards; without \
                         PossDupFlag(43) and PossResend(97), it cancels in the others at once",
                    ))),
                }
            }
            Command::MassCancelStart { .. }
                if !self.environment.is_started() && is_delay_allowed =>
            {
                Poll::Pending
            }
            // A part in its start marker's batch executes only if that marker does.
            Command::MassCancelPart { parent_id, .. }
                if !self.state.draft_ids.contains_key(parent_id) =>
            {
                let start = self.state.find_id_record(parent_id, shard)?;
                if !start
                    .is_some_and(|start| start.has_command(&Command::MassCancelStart { shard }))
                {
                    let message = "the mass cancel has not started in the pair's shard";
                    return Poll::Ready(Err(ErrorCode::NotExecuted.with_message(message)));
                }
                // Another gateway may have ended the mass cancel.
                self.poll_read(ReadTarget::Feed(shard), call.received_at)
            }
            _ => Poll::Ready(Ok(())),
        }
    }
}

impl OrderEntry {
    /// Submits all steps before it returns, so they keep their order among the client's requests.
    /// `reply` receives the number of cancelled orders. If a step times out, it receives `Unknown`,
    /// and then the final result unless a repetition has taken over.
    pub fn cancel_all_pairs(
        self: &Arc<Self>,
        principal: Arc<Principal>,
        protocol: Protocol,
        id: Arc<str>,
        is_retransmission: bool,
        reply: impl Fn(ApiResult<u64>) + Send + Sync + 'static,
    ) {
        let requests = match self.list_mass_cancel_steps(&principal, &id) {
            Ok(requests) => requests,
            Err(error) => return reply(Err(error)),
        };
        let answer_deadline = self.compute_answer_deadline(Instant::now());
        let (mut submissions, mut attempt_number) = (Vec::new(), 0);
        self.dispatch_calls(principal.account, |dispatcher| {
            dispatcher.state.queues.last_serial += 1;
            attempt_number = dispatcher.state.queues.last_serial;
            dispatcher.state.mass_cancel_attempts.insert(id.clone(), attempt_number);
            for (shard, request) in requests {
                let request = Request { is_retransmission, ..request };
                let ((sender, result), (late_sender, late_result)) =
                    (oneshot::channel(), oneshot::channel());
                let options = RequestOptions {
                    admission: Some(Ok(())),
                    late_reply: Some(Box::new(|result| drop(late_sender.send(result)))),
                    ..Default::default()
                };
                let reply = |result| drop(sender.send(result));
                dispatcher.submit_call(&principal, protocol, request.clone(), options, reply);
                submissions.push((shard, request, result, late_result));
            }
        });
        let (entry, steps) = (self.clone(), Vec::new());
        let mut attempt = MassCancel { entry, principal, protocol, id, attempt_number, steps };
        tokio::spawn(async move {
            let mut late_results = Vec::new();
            for (shard, request, result, mut late_result) in submissions {
                let Ok(mut result) = result.await else { return };
                if result.as_ref().is_err_and(|error| error.code == ErrorCode::Unknown) {
                    match late_result.try_recv() {
                        Ok(late_result) => result = late_result,
                        Err(TryRecvError::Empty) => {
                            late_results.push((attempt.steps.len(), late_result));
                        }
                        Err(TryRecvError::Closed) => {}
                    }
                }
                attempt.steps.push(Step { shard, request, result });
            }
            attempt.send_answers(late_results, answer_deadline, reply).await;
        });
    }

    /// Like `cancel_all_pairs`, with the first result. Without `id`, it cannot be repeated.
    pub fn execute_mass_cancel(
        self: &Arc<Self>,
        principal: Arc<Principal>,
        protocol: Protocol,
        id: Option<Arc<str>>,
    ) -> impl Future<Output = ApiResult<u64>> + use<> {
        if id.is_none() && self.check_no_feed_gap(principal.account).is_err() {
            return self.cancel_pairs_without_ids(&principal, protocol).left_future();
        }
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let reply = move |result| drop(sender.send(result));
        self.cancel_all_pairs(
            principal,
            protocol,
            id.unwrap_or_else(create_mass_cancel_id),
            false,
            reply,
        );
        let describe_stop = || Err(describe_unknown_outcome("the gateway is stopping"));
        async move { receiver.recv().await.unwrap_or_else(describe_stop) }.right_future()
    }

    /// Returns no step for a mass cancel that has ended.
    fn list_mass_cancel_steps(
        &self,
        principal: &Principal,
        id: &Arc<str>,
    ) -> ApiResult<Vec<(ShardId, Request)>> {
        check_client_order_id(id)?;
        if self.lock_state(principal.account).has_mass_cancel_ended(id)? {
            return Ok(Vec::new());
        }
        // The request counts once against the rate limit, however many pairs the venue has.
        principal.admit_command(true).map_err(|error| {
            let error = describe_unknown_outcome(error.message);
            ApiError {
                message: format!("orders may remain in all pairs; {}", error.message),
                ..error
            }
        })?;
        let start =
            |shard| (shard, Request::new(Some(id.clone()), Command::MassCancelStart { shard }));
        let mut steps = Vec::from_iter(iter_shards(&self.sdk).map(start));
        for pair in self.sdk.get_directory().iter_pairs() {
            let command =
                Command::MassCancelPart { parent_id: id.clone(), pair: pair.name.clone() };
            steps.push((pair.shard, Request::new(Some(derive_part_id(id, &pair.name)), command)));
        }
        Ok(steps)
    }
}

impl Drop for MassCancel {
    fn drop(&mut self) {
        if !self.has_repetition() {
            self.entry.lock_state(self.principal.account).mass_cancel_attempts.remove(&self.id);
        }
    }
}

impl MassCancel {
    fn has_repetition(&self) -> bool {
        let state = self.entry.lock_state(self.principal.account);
        state.mass_cancel_attempts.get(&self.id) != Some(&self.attempt_number)
    }

    /// `late_results` has the index and the final result of each step that has timed out.
    async fn send_answers(
        &mut self,
        late_results: Vec<(usize, oneshot::Receiver<ApiResult<Completion>>)>,
        answer_deadline: Instant,
        reply: impl Fn(ApiResult<u64>),
    ) {
        let (account, entry) = (self.principal.account, self.entry.clone());
        let outcome = entry.lock_state(account).find_mass_cancel_outcome(&self.id);
        if let Some(outcome) = outcome.transpose() {
            return reply(outcome.map_err(Into::into).and_then(MassCancelOutcome::into_result));
        }
        let mut has_replied = !late_results.is_empty();
        if has_replied {
            reply(Err(self.describe_incomplete("no receipt arrived")));
        }
        for (index, late_result) in late_results {
            let Ok(result) = late_result.await else { return };
            self.steps[index].result = result;
        }
        while !(has_replied && self.has_repetition()) {
            let timeout_error = self.describe_incomplete("no receipt arrived");
            let result = {
                let mut outcome = pin!(self.record_outcome());
                tokio::select! {
                    result = &mut outcome => result,
                    () = tokio::time::sleep_until(answer_deadline.into()), if !has_replied => {
                        has_replied = true;
                        reply(Err(timeout_error));
                        outcome.await
                    }
                }
            };
            match result {
                Err(error) if error.code == ErrorCode::Unavailable => {
                    if !std::mem::replace(&mut has_replied, true) {
                        reply(Err(self.describe_incomplete(&error.message)));
                    }
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                _ if has_replied && self.has_repetition() => return,
                // No end marker follows, so a gateway that has all feeds can complete the request.
                Err(error) if error.code == ErrorCode::Pruned => {
                    return reply(Err(self.add_remaining_pairs(error)));
                }
                result => return reply(result.and_then(MassCancelOutcome::into_result)),
            }
        }
    }

    fn describe_incomplete(&self, cause: &str) -> ApiError {
        self.add_remaining_pairs(describe_unknown_outcome(cause))
    }

    fn add_remaining_pairs(&self, error: ApiError) -> ApiError {
        let is_known_shard = |step: &Step| {
            step.has_permanent_failure()
                && !self.entry.is_registered(self.principal.account, step.shard)
        };
        let message = self.list_remaining_pairs(is_known_shard).format_message(&error.message);
        ApiError { message, ..error }
    }

    /// A part that has not executed leaves its pair's open orders. Unless `is_cache_current` holds
    /// for that part, the pair counts as having some.
    fn list_remaining_pairs(&self, is_cache_current: impl Fn(&Step) -> bool) -> RemainingPairs {
        let state = self.entry.lock_state(self.principal.account);
        let orders = state.iter_first_open_orders();
        let mut open_pairs =
            BTreeSet::from_iter(orders.map(|order| (order.order_id.shard, &*order.pair)));
        let mut remaining = RemainingPairs::default();
        for part in &self.steps {
            let Some(name) = part.request.get_pair() else { continue };
            let (has_orders, start) =
                (open_pairs.remove(&(part.shard, name)), &self.steps[usize::from(part.shard.0)]);
            match &part.result {
                Ok(_) => {}
                // A part executes once, so it never reaches the listing after a tick change.
                Err(ApiError { reason: Some(RejectReason::PairDelisted), .. }) => {
                    if has_orders {
                        let cause = "the pair has a new listing; send a new request";
                        remaining.add_pair(name, cause, false);
                    }
                }
                Err(error) if part.has_executed() => {
                    if has_orders || !is_cache_current(part) {
                        remaining.add_pair(name, &error.message, false);
                    }
                }
                Err(error) => {
                    let error = start.result.as_ref().err().unwrap_or(error);
                    let is_transient =
                        !start.has_permanent_failure() && !part.has_permanent_failure();
                    if has_orders || !is_cache_current(part) {
                        remaining.add_pair(name, &error.message, is_transient);
                    } else if is_transient {
                        // A new order and a repetition's part can be in flight before the end marker.
                        remaining.add_cause(name, &error.message, true);
                    }
                }
            }
        }
        // A further part would execute after the client's later requests.
        let directory = self.entry.sdk.get_directory();
        for (shard, name) in open_pairs {
            if directory.get_assigned_shard(name).is_none_or(|assigned| assigned == shard) {
                remaining.add_pair(name, "the gateway had not read the pair's listing", true);
            } else {
                let cause = "the name does not resolve to its shard, so cancel each order";
                remaining.add_pair(name, cause, false);
            }
        }
        remaining
    }

    /// Returns the outcome once each shard has recorded it. It fails with `Unavailable` if a shard
    /// stalls after the parts.
    async fn record_outcome(&mut self) -> ApiResult<MassCancelOutcome> {
        let (account, entry) = (self.principal.account, self.entry.clone());
        let reads = iter_shards(&entry.sdk).map(|shard| entry.synchronize_shard(account, shard));
        let reads = join_all(reads).await;
        if let Some(error) = (reads.iter().filter_map(|read| read.as_ref().err()))
            .find(|error| error.code != ErrorCode::Forbidden)
        {
            return Err(error.clone());
        }
        let (directory, recorded) = (entry.sdk.get_directory(), {
            let mut state = entry.lock_state(account);
            if state.has_legacy_mass_cancel_end(&self.id)? {
                return state.sum_legacy_mass_cancel(&entry.sdk.get_directory(), &self.id);
            }
            state.find_mass_cancel_outcome(&self.id)?
        });
        for step in &mut self.steps {
            // Another gateway may have executed the step.
            let original =
                entry.lock_state(account).find_original_result(&directory, &step.request);
            match (original, &reads[usize::from(step.shard.0)]) {
                (Some(result), _) if recorded.is_none() => step.result = result,
                (_, Err(error)) => step.result = Err(error.clone()),
                _ => {}
            }
        }
        let (outcome, tag_outcome) = match recorded {
            Some(outcome) => (outcome.clone(), outcome),
            None => self.decide_outcome(|shard| reads[usize::from(shard.0)].is_ok())?,
        };
        let starts = self.steps.iter().zip(&reads);
        let shards = starts
            .filter(|(start, read)| matches!(read, Ok(Some(_))) && !start.has_permanent_failure())
            .map(|(start, _)| start.shard);
        self.send_end_markers(shards.collect(), &tag_outcome).await?;
        match entry.lock_state(account).find_mass_cancel_outcome(&self.id)? {
            Some(recorded) => Ok(if recorded == tag_outcome { outcome } else { recorded }),
            None => {
                Err(describe_unknown_outcome("no shard has recorded the end of the mass cancel"))
            }
        }
    }

    /// Returns the outcome, and its form for a tag. It fails if the request has executed nowhere
    /// and never will, or if a repetition can cancel more.
    fn decide_outcome(
        &self,
        is_readable: impl Fn(ShardId) -> bool,
    ) -> ApiResult<(MassCancelOutcome, MassCancelOutcome)> {
        let starts = &self.steps[..self.entry.sdk.genesis().shard_groups.len()];
        let errors = starts.iter().filter_map(|start| start.result.as_ref().err());
        if starts.iter().all(Step::has_permanent_failure)
            && let Some(error) =
                errors.clone().min_by_key(|error| error.code == ErrorCode::Forbidden)
        {
            let is_proven = starts.iter().all(|start| is_readable(start.shard));
            return Err(if is_proven {
                error.clone()
            } else {
                self.describe_incomplete(&error.message)
            });
        }
        // The client's earlier orders may still be in flight in such a shard.
        if let Some(error) = errors.clone().find(|error| error.code == ErrorCode::Unknown) {
            return Err(self.describe_incomplete(&error.message));
        }
        let remaining = self.list_remaining_pairs(|part| is_readable(part.shard));
        let rejection = remaining.cause.as_ref().map(|cause| remaining.format_message(cause));
        if remaining.is_transient {
            let error = describe_unknown_outcome(remaining.cause.as_deref().unwrap_or_default());
            return Err(ApiError { message: remaining.format_message(&error.message), ..error });
        }
        let results = self.steps.iter().filter_map(|step| step.result.as_ref().ok());
        let cancelled_count = results.filter_map(|result| result.cancelled_count).sum();
        let fits_in_tag =
            |text: &str| text.escape_default().count() <= MAX_RECORDED_REJECTION_BYTES;
        let tag_rejection = rejection.clone().map(|text| match fits_in_tag(&text) {
            true => text,
            false => format!("orders may remain in {} pairs", remaining.names.len()),
        });
        Ok([rejection, tag_rejection]
            .map(|rejection| MassCancelOutcome { cancelled_count, rejection })
            .into())
    }

    /// Fails with `Unavailable` if a marker has timed out.
    async fn send_end_markers(
        &self,
        shards: Vec<ShardId>,
        outcome: &MassCancelOutcome,
    ) -> ApiResult<()> {
        let send_marker = |shard| {
            let command = Command::MassCancelEnd { shard, outcome: outcome.clone() };
            let request = Request::new(Some(derive_end_id(&self.id)), command);
            let options = RequestOptions { admission: Some(Ok(())), ..Default::default() };
            self.entry.execute_request(&self.principal, self.protocol, request, options)
        };
        let started_at = Instant::now();
        let results = join_all(shards.into_iter().map(send_marker)).await;
        match results.into_iter().find_map(Result::err) {
            // An earlier failure is a denial, which another attempt would get too.
            Some(error) if started_at.elapsed() > self.entry.timeout / 2 => {
                Err(ErrorCode::Unavailable.with_message(error.message))
            }
            _ => Ok(()),
        }
    }
}
