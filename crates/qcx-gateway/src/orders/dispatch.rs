//! Moves each client's calls to the queues of their shards. A call that must wait keeps its
//! position, so no later call passes it.

use super::admission::check_shard;
use super::command::OrderReference;
use super::environment::Environment;
use super::old_outcomes::find_old_outcome;
use super::queue::{Call, ClientQueue, Reply};
use super::report::Completion;
use super::state::{State, describe_unknown_order, describe_unknown_outcome};
use super::synchronization::ReadTarget;
use crate::clients::Protocol;
use crate::error::{ApiResult, ErrorCode};
use futures_util::FutureExt;
use qcx_client::MarketDirectory;
use qcx_protocol::ShardId;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

/// The search for a call's pair or target delays the client's later calls for at most this long.
const MAX_SEARCH_DELAY: Duration = Duration::from_millis(1500);

/// The state machine of an account's order entry. Its `poll_` methods return `Pending` until a read,
/// an event or a feed update has ended, each of which causes another step.
pub struct Dispatcher<'a> {
    pub environment: &'a dyn Environment,
    pub state: &'a mut State,
    pub directory: Arc<MarketDirectory>,
    pub answers: Vec<(Reply, ApiResult<Completion>)>,
}

impl<'a> Dispatcher<'a> {
    /// Applies `update`, and then advances every queue. The caller sends the returned answers once
    /// it has released the account's lock.
    pub fn run_step(
        environment: &'a dyn Environment,
        state: &'a mut State,
        directory: Arc<MarketDirectory>,
        update: impl FnOnce(&mut Dispatcher),
    ) -> Vec<(Reply, ApiResult<Completion>)> {
        let mut dispatcher = Self { environment, state, directory, answers: Vec::new() };
        dispatcher.apply_notices();
        update(&mut dispatcher);
        dispatcher.advance_queues();
        dispatcher.answers
    }

    pub fn finish_call(&mut self, call: Call, result: ApiResult<Completion>) {
        self.state.queues.unregister_call(&call);
        self.answer_call(call, result);
    }

    /// Answers a call whose own event has not executed.
    pub fn answer_call(&mut self, call: Call, mut result: ApiResult<Completion>) {
        // Another attempt may have executed after the revocation. A refusal would deny it.
        let has_outcome = result
            .as_ref()
            .err()
            .is_none_or(|error| error.duplicate || error.code == ErrorCode::ClientOrderIdConflict);
        // A FIX answer goes to the client's current session, and not to the revoked connection.
        if has_outcome
            && call.source.protocol != Protocol::Fix
            && let Err(error) = call.principal.check_not_revoked()
        {
            result = Err(describe_unknown_outcome(error.message));
        }
        if let Err(expiry) = &result
            && let Some(receipt_id) = find_old_outcome(&call.request, expiry)
        {
            let outcome = self.environment.fetch_old_outcome(
                call.request.clone(),
                receipt_id,
                expiry.clone(),
            );
            if let Some(reply) = self.state.queues.take_reply(call) {
                self.environment.start_task(outcome.map(reply).boxed());
            }
            return;
        }
        self.answers.extend(self.state.queues.take_reply(call).zip(Some(result)));
    }

    fn advance_queues(&mut self) {
        let mut clients = std::mem::take(&mut self.state.queues.clients);
        clients.retain(|_, client| {
            self.route_calls(client);
            client.shards.retain(|&shard, queue| {
                self.advance_shard_queue(shard, queue);
                !queue.sent.is_empty() || !queue.waiting.is_empty()
            });
            !client.unrouted.is_empty() || !client.shards.is_empty()
        });
        self.state.queues.clients = clients;
    }

    fn route_calls(&mut self, client: &mut ClientQueue) {
        while let Some(call) = client.unrouted.pop_front() {
            match self.poll_shard(&call, !client.unrouted.is_empty()) {
                Poll::Pending => return client.unrouted.push_front(call),
                Poll::Ready(Err(error)) => self.refuse_call(call, error),
                Poll::Ready(Ok(shard)) => {
                    self.state.queues.set_call_shard(&call, Some(shard));
                    let queue = client.shards.entry(shard).or_default();
                    queue.may_have_targets |= call.request.command.get_target().is_some();
                    queue.waiting.push_back(call);
                }
            }
        }
    }

    fn poll_shard(&mut self, call: &Call, has_successor: bool) -> Poll<ApiResult<ShardId>> {
        let request = &call.request;
        let cached_shard = self.state.find_request_shard(&self.directory, request)?;
        let result = match (request.get_pair(), request.command.get_target(), cached_shard) {
            (None, Some(target @ OrderReference::ClientOrderId(id)), _) => self
                .poll_target_shard(call, id, cached_shard)
                .map(|shard| shard?.ok_or_else(|| describe_unknown_order(target))),
            (.., Some(shard)) => Poll::Ready(check_shard(self.environment.get_genesis(), shard)),
            (name, ..) => self.poll_pair_shard(call, name.unwrap_or_default()),
        };
        if result.is_pending()
            && has_successor
            && self.environment.read_clock() - call.received_at > MAX_SEARCH_DELAY
        {
            let message = "the search for the request's shard was delaying later requests";
            return Poll::Ready(Err(ErrorCode::NotExecuted.with_message(message)));
        }
        result
    }

    /// Reads the listings of the shards that could have `name`, which the directory lacks.
    fn poll_pair_shard(&mut self, call: &Call, name: &str) -> Poll<ApiResult<ShardId>> {
        let shards = match self.directory.get_assigned_shard(name) {
            Some(shard) => vec![shard],
            None => self.directory.iter_deciding_shards(name).collect(),
        };
        let mut is_pending = false;
        for shard in shards {
            is_pending |=
                self.poll_read(ReadTarget::Listings(shard), call.received_at)?.is_pending();
        }
        if is_pending {
            return Poll::Pending;
        }
        Poll::Ready(Ok(self.directory.find_pair(name)?.shard))
    }

    /// Finds the order `id` among the earlier calls, in the cache, or else in all current feeds.
    fn poll_target_shard(
        &mut self,
        call: &Call,
        id: &Arc<str>,
        cached_shard: Option<ShardId>,
    ) -> Poll<ApiResult<Option<ShardId>>> {
        match (self.state.queues.find_active_shard(id, call.serial), cached_shard) {
            (Some(Some(shard)), _) if cached_shard.is_none_or(|cached| cached == shard) => {
                Poll::Ready(Ok(Some(shard)))
            }
            (Some(_), _) => Poll::Pending,
            (None, Some(shard)) => Poll::Ready(Ok(Some(shard))),
            (None, None) => {
                self.poll_read(ReadTarget::AllFeeds, call.received_at).map_ok(|()| None)
            }
        }
    }
}
