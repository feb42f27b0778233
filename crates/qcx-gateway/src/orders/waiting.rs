//! The calls that wait until this gateway owns their shard. See `ownership`.

use super::call::Call;
use super::command::{Command, OrderReference};
use crate::error::ErrorCode;
use qcx_protocol::ShardId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A claim needs all of the account's shards, and a cancellation must not depend on the others.
const CANCELLATION_TIMEOUT: Duration = Duration::from_millis(500);

struct ShardQueue {
    /// In arrival order.
    calls: Vec<Call>,
    created_at: Instant,
    /// Set only while `calls` is empty, so that the cancellations keep their order.
    is_overdue: bool,
    /// A mass cancel has overtaken the calls below this index.
    overtaken_count: usize,
}

#[derive(Default)]
pub struct WaitingCalls {
    /// One task acquires the shard of each queue, and then removes the queue.
    queues: BTreeMap<ShardId, ShardQueue>,
    /// The shard of each client order ID in `queues`.
    shards: foldhash::HashMap<Arc<str>, ShardId>,
}

impl WaitingCalls {
    pub fn count_calls(&self) -> usize {
        self.queues.values().map(|queue| queue.calls.len()).sum()
    }

    pub fn has_calls(&self, shard: ShardId) -> bool {
        self.queues.get(&shard).is_some_and(|queue| !queue.calls.is_empty())
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        self.queues.keys().copied().collect()
    }

    pub fn contains_id(&self, client_order_id: &str) -> bool {
        self.shards.contains_key(client_order_id)
    }

    /// Returns the shard of a waiting call that `call` repeats, conflicts with or targets.
    pub fn find_dependency(&self, Call { request, .. }: &Call) -> Option<ShardId> {
        let target_id = match request.command.get_target() {
            Some(OrderReference::ClientOrderId(id)) => Some(id),
            _ => None,
        };
        request.client_order_id.iter().chain(target_id).find_map(|id| self.shards.get(id)).copied()
    }

    /// Returns whether `command` is a cancellation that no longer waits for `shard`. The orders that
    /// a mass cancel overtakes are refused, because it would have cancelled them.
    pub fn try_overtake(&mut self, shard: ShardId, command: &Command) -> bool {
        let Some(queue) = self.queues.get_mut(&shard) else { return false };
        if !command.is_cancellation() || !queue.is_overdue {
            return false;
        }
        if matches!(command, Command::CancelAll { .. } | Command::MassCancelPart { .. }) {
            let first_index = std::mem::replace(&mut queue.overtaken_count, queue.calls.len());
            for call in &mut queue.calls[first_index..] {
                let message = "a mass cancel was sent while the request waited for another shard";
                call.denial = Some(ErrorCode::NotExecuted.with_message(message));
            }
        }
        true
    }

    /// Returns whether it created the queue.
    pub fn push_call(&mut self, shard: ShardId, call: Call) -> bool {
        let is_new = !self.queues.contains_key(&shard);
        self.shards.extend(call.request.client_order_id.clone().zip(Some(shard)));
        let create_queue = || ShardQueue {
            calls: Vec::new(),
            created_at: Instant::now(),
            is_overdue: false,
            overtaken_count: 0,
        };
        self.queues.entry(shard).or_insert_with(create_queue).calls.push(call);
        is_new
    }

    /// Empties the queue of `shard`.
    pub fn take_calls(&mut self, shard: ShardId) -> Vec<Call> {
        let Some(queue) = self.queues.get_mut(&shard) else { return Vec::new() };
        self.shards.retain(|_, other| *other != shard);
        self.shards.shrink_to_fit();
        queue.overtaken_count = 0;
        queue.is_overdue = queue.created_at.elapsed() >= CANCELLATION_TIMEOUT;
        std::mem::take(&mut queue.calls)
    }

    pub fn remove_queue(&mut self, shard: ShardId) -> Vec<Call> {
        let calls = self.take_calls(shard);
        self.queues.remove(&shard);
        calls
    }
}
