//! Serves a shard whose feed has a gap: the venue has pruned an update that this gateway lacks.
//!
//! No client order ID can be proven new there, so no request with one is sent. Cancellations and the
//! dead-man switch need no ID, and get their answer from their own receipt instead of from the feed.
//! See journal/pruned-feeds.md.

use super::admission::check_order_pair;
use super::command::{Command, Request};
use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use super::queue::{Call, ShardQueue};
use super::report::Completion;
use super::results::describe_denial;
use super::state::describe_unknown_outcome;
use super::submission::RequestOptions;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::values::{OrderId, ReceiptId, iter_shards};
use futures_util::future::{BoxFuture, join_all};
use futures_util::{FutureExt, TryFutureExt};
use qcx_client::{Account, ClientError, Execution};
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::{AccountId, ShardId};
use std::collections::BTreeMap;
use std::sync::Arc;

pub fn describe_gap(shard: ShardId, feed_index: u64) -> ApiError {
    ErrorCode::Pruned.with_message(format!(
        "the venue has pruned update {feed_index} of the account's feed in shard {shard}, which \
         this gateway has not read, so there it only cancels and sets the dead-man switch, \
         without a client_order_id; start it on a copy of another gateway's data_directory, or \
         ask an operator to bring that history back"
    ))
}

/// What a call without a client order ID does.
pub enum UntrackedAction {
    Submit(Instruction),
    /// The target, and the pair that the request states for it.
    Cancel(OrderId, Option<String>),
}

impl Dispatcher<'_> {
    /// Ends every call of `queue`, whose shard has the gap that `gap_error` describes.
    pub fn drain_queue(&mut self, shard: ShardId, queue: &mut ShardQueue, gap_error: ApiError) {
        for sent in queue.sent.drain(..) {
            self.finish_call(sent.call, Err(describe_unknown_outcome(&gap_error.message)));
        }
        for mut call in queue.waiting.drain(..) {
            match self.create_untracked_action(shard, &call) {
                Ok(Some(action)) => {
                    self.state.queues.unregister_call(&call);
                    let result = self.environment.execute_untracked(shard, action, call.expires_at);
                    if let Some(reply) = call.reply.take() {
                        self.environment.start_task(result.map(reply).boxed());
                    }
                }
                result => self.finish_call(call, Err(result.err().unwrap_or(gap_error.clone()))),
            }
        }
    }

    /// Returns `None` if `call` needs the feed.
    fn create_untracked_action(
        &mut self,
        shard: ShardId,
        call: &Call,
    ) -> ApiResult<Option<UntrackedAction>> {
        let request = &call.request;
        if request.client_order_id.is_some() {
            return Ok(None);
        }
        call.principal.check_not_revoked()?;
        if call.expires_at <= self.environment.read_clock() {
            return Err(call.describe_expiry());
        }
        if let Command::Cancel(target) = &request.command {
            let target = self.state.resolve_reference(target, shard).ok();
            return Ok(
                target.map(|(id, _)| UntrackedAction::Cancel(id, request.target_pair.clone()))
            );
        }
        let genesis = self.environment.get_genesis();
        let action = self.state.create_action(genesis, &self.directory, shard, request)?;
        Ok(Some(UntrackedAction::Submit(match call.principal.bot {
            Some(bot) => Instruction::from(action).with_bot(bot),
            None => action.into(),
        })))
    }
}

fn to_completion(
    account: AccountId,
    shard: ShardId,
    result: Result<Execution, ClientError>,
) -> ApiResult<Completion> {
    let execution = result.map_err(|error| {
        describe_denial(account, shard, &error).unwrap_or_else(|| describe_unknown_outcome(error))
    })?;
    let receipt_id = ReceiptId::from_update(&execution.update().update)
        .ok_or_else(|| describe_unknown_outcome(ClientError::UnexpectedAnswer))?;
    let cancelled_count = match *execution.outcome() {
        Outcome::Rejected(reason) => {
            return Err(ApiError { receipt_id: Some(receipt_id), ..reason.into() });
        }
        Outcome::CancelledAll { order_count } => Some(order_count),
        _ => None,
    };
    Ok(Completion { order: None, fills: Vec::new(), cancelled_count, receipt_id, duplicate: false })
}

impl OrderEntry {
    /// Submits before the future is polled, unless `action` needs a read. The settings of a dead-man
    /// switch therefore keep their order.
    pub(super) fn execute_untracked(
        self: &Arc<Self>,
        sender: Account,
        shard: ShardId,
        action: UntrackedAction,
    ) -> BoxFuture<'static, ApiResult<Completion>> {
        let account = sender.id();
        let (id, stated_pair) = match action {
            UntrackedAction::Submit(instruction) => {
                let pending = sender.submit_action(shard, instruction);
                return pending.map(move |result| to_completion(account, shard, result)).boxed();
            }
            UntrackedAction::Cancel(id, stated_pair) => (id, stated_pair),
        };
        let (sdk, sender) = (self.sdk.clone(), sender.without_chaining());
        Box::pin(async move {
            let read =
                sender.find_open_order(shard, id.number).await.map_err(
                    |error| match ApiError::from(error) {
                        error if error.code == ErrorCode::Forbidden => error,
                        error => ApiError { code: ErrorCode::NotExecuted, ..error },
                    },
                )?;
            let Some(pair) = read.value.map(|open| open.order.pair) else {
                return Err(ErrorCode::Pruned.with_message(format!(
                    "order {id} is not open, and this gateway lacks pruned updates of its shard"
                )));
            };
            if let Some(listing) = sdk.get_directory().get_pair(shard, pair) {
                check_order_pair(id, &listing.name, stated_pair.as_deref())?;
            }
            let action = Action::Cancel { pair, target: id.number };
            to_completion(account, shard, sender.submit_action(shard, action).await)
        })
    }

    pub fn check_no_feed_gap(&self, account: AccountId) -> ApiResult<()> {
        iter_shards(&self.sdk)
            .try_for_each(|shard| self.get_feed(account, shard).check_no_gap(shard))
    }

    pub fn may_have_orders(&self, account: AccountId, shard: ShardId) -> bool {
        let feed = self.get_feed(account, shard);
        feed.get_index() > 0 || feed.start_index.get() != Some(&0) || feed.has_gap()
    }

    /// Cancels in each pair of the account's shards with a request that has no ID. It submits before
    /// the future is polled.
    pub(super) fn cancel_pairs_without_ids(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        protocol: Protocol,
    ) -> impl Future<Output = ApiResult<u64>> + use<> {
        let (admission, directory) = (principal.admit_command(true), self.sdk.get_directory());
        let cancel_pair = |name: String| {
            let request = Request::new(None, Command::CancelAll { pair: name.clone() });
            let options =
                RequestOptions { admission: Some(admission.clone()), ..Default::default() };
            self.execute_request(principal, protocol, request, options).map(|result| (name, result))
        };
        let pairs = directory
            .iter_pairs()
            .filter(|pair| self.may_have_orders(principal.account, pair.shard));
        let cancellations = join_all(pairs.map(|pair| cancel_pair(pair.name.clone())));
        let (entry, account) = (self.clone(), principal.account);
        async move {
            let mut results = BTreeMap::from_iter(cancellations.await);
            let reads = iter_shards(&entry.sdk).map(|shard| entry.list_pairs(account, shard));
            for (name, error) in join_all(reads).await.into_iter().flatten() {
                results.entry(name).or_insert(Err(error));
            }
            sum_cancellations(results)
        }
    }

    /// Returns the pairs of `shard` in which the account can have orders now, each with the error
    /// that applies if no cancellation was sent for it.
    async fn list_pairs(&self, account: AccountId, shard: ShardId) -> Vec<(String, ApiError)> {
        let listings = self.sdk.get_markets(shard).err_into();
        let error = match tokio::try_join!(self.get_summary(account, shard), listings) {
            Ok((None, _)) => return Vec::new(),
            Ok(_) => {
                describe_unknown_outcome("the gateway had not read the listing or registration")
            }
            Err(error) => return vec![(format!("shard {shard}"), error)],
        };
        let directory = self.sdk.get_directory();
        let pairs = directory.iter_pairs().filter(|pair| pair.shard == shard);
        pairs.map(|pair| (pair.name.clone(), error.clone())).collect()
    }
}

fn sum_cancellations(results: BTreeMap<String, ApiResult<Completion>>) -> ApiResult<u64> {
    let (mut cancelled_count, mut names, mut errors) = (0, Vec::new(), Vec::new());
    for (name, result) in results {
        match result {
            Ok(completion) => cancelled_count += completion.cancelled_count.unwrap_or(0),
            Err(error) => {
                names.push(name);
                errors.push(error);
            }
        }
    }
    let Some(ApiError { message: cause, .. }) = errors.first() else { return Ok(cancelled_count) };
    // Other pairs may have been cancelled, so no code may say that nothing has executed.
    let is_final =
        |error: &ApiError| matches!(error.code, ErrorCode::Rejected | ErrorCode::Forbidden);
    let code = if errors.iter().all(is_final) { ErrorCode::Rejected } else { ErrorCode::Unknown };
    let message = format!("orders may remain in {}; {cause}", names.join(", "));
    Err(ApiError { message, ..code.with_message("") })
}
