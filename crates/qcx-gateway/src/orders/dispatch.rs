//! Moves each client's calls to the queues of their shards. A call that must wait keeps its
//! position, so no later call passes it.

use super::command::{Command, OrderReference};
use super::entry::OrderEntry;
use super::queue::{Call, ClientQueue, Reply};
use super::report::Completion;
use super::state::{State, describe_unknown_order, describe_unknown_outcome};
use super::synchronization::ReadTarget;
use crate::clients::Protocol;
use crate::error::{ApiResult, ErrorCode};
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::task::{Poll, ready};

/// Holds an account's lock. Its `poll_` methods return `Pending` until a read, a batch or a feed
/// update has ended, each of which calls `dispatch_calls`.
pub struct Dispatcher<'a> {
    pub entry: &'a Arc<OrderEntry>,
    pub state: &'a mut State,
    /// Sent once the lock is released.
    pub answers: Vec<(Reply, ApiResult<Completion>)>,
}

impl OrderEntry {
    /// Applies `update`, and then advances every queue of the account.
    pub(super) fn dispatch_calls(
        self: &Arc<Self>,
        account: AccountId,
        update: impl FnOnce(&mut Dispatcher),
    ) {
        let mut state = self.lock_state(account);
        let mut dispatcher = Dispatcher { entry: self, state: &mut state, answers: Vec::new() };
        update(&mut dispatcher);
        dispatcher.advance_queues();
        let answers = dispatcher.answers;
        drop(state);
        answers.into_iter().for_each(|(reply, result)| reply(result));
    }
}

impl Dispatcher<'_> {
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
        self.answers.extend(self.state.queues.take_reply(call).zip(Some(result)));
    }

    fn advance_queues(&mut self) {
        let mut clients = std::mem::take(&mut self.state.queues.clients);
        clients.retain(|_, client| {
            self.route_calls(client);
            client.shards.retain(|&shard, queue| {
                self.advance_shard_queue(shard, queue);
                queue.batch.is_some() || !queue.waiting.is_empty()
            });
            !client.unrouted.is_empty() || !client.shards.is_empty()
        });
        self.state.queues.clients = clients;
        self.send_claims();
    }

    fn route_calls(&mut self, client: &mut ClientQueue) {
        while let Some(mut call) = client.unrouted.pop_front() {
            match self.poll_shard(&call) {
                Poll::Pending => return client.unrouted.push_front(call),
                Poll::Ready(Err(error)) => self.refuse_call(call, error),
                Poll::Ready(Ok(shard)) => {
                    self.state.queues.set_call_shard(&call, Some(shard));
                    self.prefetch_claim(shard, &mut call);
                    client.shards.entry(shard).or_default().waiting.push_back(call);
                }
            }
        }
    }

    pub fn poll_home_shard(&mut self, call: &Call) -> Poll<ApiResult<ShardId>> {
        if self.state.home.is_none() {
            ready!(self.poll_read(ReadTarget::HomeShard, call.received_at))?;
        }
        Poll::Ready(Ok(self.state.home.expect("the read has set the home shard").shard))
    }

    fn poll_shard(&mut self, call: &Call) -> Poll<ApiResult<ShardId>> {
        let (sdk, command) = (&self.entry.sdk, &call.request.command);
        if call.request.client_order_id.is_some() {
            ready!(self.poll_home_shard(call))?;
            // The parts of a mass cancel are sent only if its own ID is unused.
            if let Command::MassCancelPart { parent_id, .. } = command
                && self.state.queues.has_conflicting_call(parent_id, call.serial)
            {
                return Poll::Pending;
            }
        }
        if let Some(shard) = self.state.find_command_shard(sdk, command) {
            return Poll::Ready(super::admission::check_shard(sdk, shard));
        }
        if let Some(OrderReference::ClientOrderId(id)) = command.get_target() {
            if let Some(shard) = self.state.queues.find_active_id(id, call.serial) {
                return shard.map_or(Poll::Pending, |shard| Poll::Ready(Ok(shard)));
            }
            // The home shard's feed has either the target or its claim.
            let home_shard = ready!(self.poll_home_shard(call))?;
            let read = self.poll_read(ReadTarget::Feed(home_shard), call.received_at);
            if read.is_pending() && self.is_home_shard_stalled(home_shard, call) {
                let message =
                    format!("the home shard stalls, so order client:{id} cannot be found");
                return Poll::Ready(Err(ErrorCode::NotExecuted.with_message(message)));
            }
            ready!(read)?;
            self.state.resolve_reference(&OrderReference::ClientOrderId(id.clone()))?;
            return Poll::Ready(Err(describe_unknown_order(format_args!("client:{id}"))));
        }
        let read = ready!(self.poll_read(ReadTarget::Listings, call.received_at));
        let name = command.get_pair().unwrap_or_default();
        read.map_err(|error| {
            let message = format!("the listing of {name:?} cannot be read: {}", error.message);
            ErrorCode::NotExecuted.with_message(message)
        })?;
        Poll::Ready(Ok(sdk.get_directory().find_pair(name)?.shard))
    }
}
