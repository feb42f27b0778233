//! The requests of an account that have no final answer, in the order in which they arrived.

use super::command::{Request, Source};
use super::environment::PendingResult;
use super::expiry_notices::{Notice, ShardNotices};
use super::fences::{Fence, FenceReceipt};
use super::preparation::Preparation;
use super::report::{Completion, RequestInfo};
use super::state::Draft;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::values::OrderId;
use qcx_client::ClientError;
use qcx_protocol::event::{Authorizer, Event};
use qcx_protocol::stream::StreamPosition;
use qcx_protocol::{OrderNumber, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

const PROCESS_MARK_BITS: u32 = 24;

pub type Reply = Box<dyn FnOnce(ApiResult<Completion>) + Send>;

/// One attempt of a request. A repetition is another call, with its own position and deadline.
pub struct Call {
    pub request: Request,
    pub principal: Arc<Principal>,
    pub source: Source,
    /// Orders the calls of the account.
    pub serial: u64,
    pub target_order_id: Option<OrderId>,
    /// `None` once the client has been told that the outcome is unknown.
    pub reply: Option<Reply>,
    pub late_reply: Option<Reply>,
    pub preparation: Option<Box<Preparation>>,
    pub received_at: Instant,
    /// No event of the call executes after this time.
    pub expires_at: Instant,
    /// The end of the request timeout.
    pub deadline: Instant,
}

/// Equal for a client's repetitions of a request.
type RequestKey = (Source, Option<Arc<str>>, u64);

/// The index tells apart the queues of a REST client.
pub type QueueKey = (Source, u64);

impl Call {
    /// Describes a call that has not executed by `expires_at`.
    pub fn describe_expiry(&self) -> ApiError {
        if self.expires_at < self.deadline {
            return ErrorCode::DeadlineExceeded.with_message("the request's deadline has passed");
        }
        ErrorCode::NotExecuted.with_message("the request expired and will never execute")
    }

    /// Concurrent REST requests have no order. Cancellations without an ID therefore need not wait
    /// for orders, and orders need not wait for withdrawals.
    pub fn get_queue_key(&self) -> QueueKey {
        let Request { client_order_id, command, .. } = &self.request;
        let index = match (self.source.protocol, client_order_id, command.get_authorizer()) {
            (Protocol::Rest, Some(_), Authorizer::Account) => 2,
            (Protocol::Rest, Some(_), _) => 1,
            _ => 0,
        };
        (self.source.clone(), index)
    }

    pub fn compute_key(&self) -> RequestKey {
        let Request { client_order_id, command, .. } = &self.request;
        (self.source.clone(), client_order_id.clone(), command.compute_fingerprint())
    }
}

/// A call that sends nothing, and waits for the proof that no other attempt has executed.
pub struct RefusedCall {
    pub call: Call,
    pub error: ApiError,
    pub fences: Vec<Fence>,
}

pub struct SentCall {
    pub call: Call,
    /// Without its wrappers, as in the feed.
    pub event: Event,
    pub bot: Option<u8>,
    pub position: Option<StreamPosition>,
    /// See `SubmitOptions::is_chained`.
    pub is_chained: bool,
    pub pending: PendingResult,
    /// When `pending` ended, and the index of the update that has the event's number.
    pub result: Option<Box<(Instant, Result<u64, ClientError>)>>,
}

#[derive(Default)]
pub struct ShardQueue {
    /// The calls whose events the feed has not shown. Each executes only after the previous one.
    pub sent: VecDeque<SentCall>,
    pub waiting: VecDeque<Call>,
    /// The events of `sent`. They move to `State` while the queue builds further ones.
    pub drafts: foldhash::HashMap<OrderId, Draft>,
    pub draft_ids: foldhash::HashMap<Arc<str>, OrderId>,
    /// False if no call in `waiting` has a target.
    pub may_have_targets: bool,
    /// Limits `sent` after an expiry, and grows with each executed event.
    pub window: Option<usize>,
    /// Whether the previous event has expired after a refusal that spares cancellations.
    pub was_refused: bool,
}

impl ShardQueue {
    /// Returns the sent calls, whose events never execute, to the front of `waiting`.
    pub fn restore_sent_calls(&mut self) {
        self.sent.drain(..).rev().for_each(|sent| self.waiting.push_front(sent.call));
        self.may_have_targets = true;
        self.drafts.clear();
        self.draft_ids.clear();
    }
}

/// The calls with one `QueueKey`.
#[derive(Default)]
pub struct ClientQueue {
    /// The first call whose shard is not known yet, and all later ones.
    pub unrouted: VecDeque<Call>,
    pub shards: BTreeMap<ShardId, ShardQueue>,
}

#[derive(Default)]
pub struct Queues {
    /// Holds no empty queue.
    pub clients: foldhash::HashMap<QueueKey, ClientQueue>,
    pub refused: Vec<RefusedCall>,
    /// The number of FIX calls in `refused`.
    pub fix_refusal_count: usize,
    pub last_serial: u64,
    /// The serial and `late_reply` of each call that has timed out. A repetition removes the entry,
    /// because the client would take that call's result for the repetition's.
    pub late_replies: foldhash::HashMap<RequestKey, (u64, Reply)>,
    /// The shard of each call in `clients` once it is known, by client order ID and serial.
    active_ids: BTreeMap<(Arc<str>, u64), Option<ShardId>>,
    active_count: usize,
    /// The serials of the calls in `clients` whose ID another gateway has fenced.
    fenced_serials: foldhash::HashSet<u64>,
    /// This gateway's fences that the feed has not shown, by their nonce.
    pub own_fences: foldhash::HashMap<u64, FenceReceipt>,
    /// For each shard whose first update this process has applied: `last_serial` then, and a later
    /// time once a call needs one.
    pub shard_entries: foldhash::HashMap<ShardId, (u64, Option<Instant>)>,
    /// For each client with a `Cutoff`, the highest number with which its orders may be sent.
    pub max_order_numbers: foldhash::HashMap<Source, OrderNumber>,
    /// By FIX client, its events that have executed before and since the last `rotate_fix_events`.
    pub recent_fix_events: foldhash::HashMap<Source, [Vec<OrderId>; 2]>,
    /// Those of the updates since the last step.
    pub unapplied_notices: Vec<Notice>,
    pub notices: foldhash::HashMap<ShardId, ShardNotices>,
    /// When an order in each shard last expired after the nodes had refused it.
    pub order_refusal_times: foldhash::HashMap<ShardId, Instant>,
    /// A queue that is built again gets a new stream, so its abandoned events delay no later one.
    pub stream_generation: u64,
    last_stream_index: u64,
    /// Its random keys separate the streams and fences of different processes.
    process_hasher: RandomState,
    process_mark: OnceLock<String>,
}

impl Queues {
    pub fn count_calls(&self) -> usize {
        self.active_count + self.refused.len()
    }

    /// Yields the calls of `source` that can still execute.
    pub fn iter_calls(&self, source: &Source) -> impl Iterator<Item = &Call> {
        let clients = self.clients.iter().filter(move |((other, _), _)| other == source);
        clients.flat_map(|(_, client)| {
            let calls = client
                .shards
                .values()
                .flat_map(|queue| queue.sent.iter().map(|sent| &sent.call).chain(&queue.waiting));
            calls.chain(&client.unrouted)
        })
    }

    pub fn register_call(&mut self, call: &Call) {
        self.active_count += 1;
        self.set_call_shard(call, None);
    }

    pub fn set_call_shard(&mut self, call: &Call, shard: Option<ShardId>) {
        if let Some(id) = &call.request.client_order_id {
            self.active_ids.insert((id.clone(), call.serial), shard);
        }
    }

    pub fn unregister_call(&mut self, call: &Call) {
        self.active_count -= 1;
        if let Some(id) = &call.request.client_order_id {
            self.active_ids.remove(&(id.clone(), call.serial));
            self.fenced_serials.remove(&call.serial);
        }
    }

    /// Makes fences and refusals cover a request with `id` that is not a call yet. Returns its serial.
    pub fn register_arrival(&mut self, id: Arc<str>, shard: Option<ShardId>) -> u64 {
        self.last_serial += 1;
        self.active_ids.insert((id, self.last_serial), shard);
        self.last_serial
    }

    /// Passes any fence of the arrival `serial` on to the call `successor`.
    pub fn unregister_arrival(&mut self, id: Arc<str>, serial: u64, successor: Option<u64>) {
        self.active_ids.remove(&(id, serial));
        if self.fenced_serials.remove(&serial) {
            self.fenced_serials.extend(successor);
        }
    }

    /// Returns the nonce that tells the fence `number` from those of other gateways, and its receipt.
    pub fn register_fence(&mut self, number: OrderNumber) -> (u64, FenceReceipt) {
        let nonce = self.process_hasher.hash_one(number);
        (nonce, self.own_fences.entry(nonce).or_default().clone())
    }

    /// Applies another gateway's fence to the calls with `id`. A refusal of this gateway waits for
    /// those calls instead.
    pub fn apply_fence(&mut self, id: &Arc<str>, nonce: Option<u64>) {
        if let Some(receipt) = nonce.and_then(|nonce| self.own_fences.remove(&nonce)) {
            receipt.get_or_init(|| ());
        } else {
            let calls = self.active_ids.range((id.clone(), 0)..=(id.clone(), u64::MAX));
            self.fenced_serials.extend(calls.map(|((_, serial), _)| serial));
        }
    }

    /// Returns the whitespace that follows the JSON in the tags of this process's requests. Two
    /// gateways can give one request the same number, and their events then differ only in this.
    pub fn get_process_mark(&self) -> &str {
        self.process_mark.get_or_init(|| {
            let bits = self.process_hasher.hash_one(());
            (0..PROCESS_MARK_BITS).map(|index| [' ', '\t'][(bits >> index & 1) as usize]).collect()
        })
    }

    pub fn is_fenced(&self, call: &Call) -> bool {
        self.fenced_serials.contains(&call.serial)
    }

    /// Returns the position of the event of `call`, which follows the event in flight at `previous`.
    pub fn allocate_position(
        &mut self,
        call: &Call,
        previous: Option<StreamPosition>,
    ) -> StreamPosition {
        self.last_stream_index += 1;
        let derive_stream =
            || self.process_hasher.hash_one((call.get_queue_key(), self.stream_generation));
        StreamPosition {
            stream: previous.map_or_else(derive_stream, |previous| previous.stream),
            index: self.last_stream_index,
            after: previous.map(|previous| previous.index),
        }
    }

    pub fn has_late_reply(&self, call: &Call) -> bool {
        self.late_replies.get(&call.compute_key()).is_some_and(|entry| entry.0 == call.serial)
    }

    pub fn take_reply(&mut self, call: Call) -> Option<Reply> {
        if call.reply.is_none() && self.has_late_reply(&call) {
            return self.late_replies.remove(&call.compute_key()).map(|(_, reply)| reply);
        }
        call.reply
    }

    /// Yields the shard of each call with `id` that precedes `end_serial`.
    fn iter_active_shards(
        &self,
        id: &Arc<str>,
        end_serial: u64,
    ) -> impl Iterator<Item = Option<ShardId>> {
        self.active_ids.range((id.clone(), 0)..(id.clone(), end_serial)).map(|(_, &shard)| shard)
    }

    /// Finds the first call with `id` that precedes `end_serial`, and returns its shard.
    pub fn find_active_shard(&self, id: &Arc<str>, end_serial: u64) -> Option<Option<ShardId>> {
        self.iter_active_shards(id, end_serial).next()
    }

    /// Whether a call before `end_serial` may use `id` in `shard`, or in any shard if that is `None`.
    pub fn has_active_id(&self, id: &Arc<str>, end_serial: u64, shard: Option<ShardId>) -> bool {
        let mut shards = self.iter_active_shards(id, end_serial);
        shards.any(|other| other.zip(shard).is_none_or(|(other, shard)| other == shard))
    }

    /// Removes the call that sent `event`, and returns its reply. Another program, or another
    /// client with the same request, may have used the number of a call.
    pub fn take_executed_call(
        &mut self,
        event: &Event,
        info: &RequestInfo,
        bot: Option<u8>,
    ) -> Option<Reply> {
        let shard = info.event_id.shard;
        let is_sender = |SentCall { call, event: sent_event, bot: sent_bot, .. }: &mut SentCall| {
            (&*sent_event, &call.request.client_order_id, *sent_bot)
                == (event, &info.client_order_id, bot)
                && (info.client_order_id.is_none() || info.source.as_ref() == Some(&call.source))
        };
        let sent = self.clients.values_mut().find_map(|queue| {
            let queue = queue.shards.get_mut(&shard)?;
            let sent = queue.sent.pop_front_if(is_sender)?;
            queue.drafts.remove(&info.event_id);
            info.client_order_id.iter().for_each(|id| _ = queue.draft_ids.remove(id));
            (queue.was_refused, queue.window) = (false, queue.window.map(|window| window + 1));
            Some(sent)
        })?;
        if sent.call.source.is_fix() {
            self.record_fix_event(&sent.call.source, info.event_id);
        }
        self.unregister_call(&sent.call);
        self.take_reply(sent.call)
    }
}
