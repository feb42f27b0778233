//! Makes a client order ID unique across shards. A request outside the account's home shard is
//! sent only once the home shard has recorded a claim: a standalone tag with the same ID that names
//! the shard. The records of `refusals` are sent in the same way.

use super::batches::{collect_feed_indexes, describe_denial};
use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use super::keys::Key;
use super::label::{Label, is_part_id};
use super::queue::{Call, PendingRecord};
use super::refusals::has_final_refusals;
use super::state::{State, describe_conflict, describe_unknown_outcome};
use super::synchronization::ReadTarget;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::iter_shards;
use qcx_client::PendingEvent;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::{AccountId, PairId, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

const MAX_CLAIMS_IN_FLIGHT: usize = 1024;
/// Records use the account's rate limit at the venue, so its other events wait behind this many.
const MAX_RECORDS_IN_FLIGHT: usize = 32;
/// A batch needs all its tokens of that limit at once, and records take each one as it appears.
/// A shard therefore gets no further record while one of its batches is older than this.
const RECORD_PAUSE_DELAY: Duration = Duration::from_millis(250);
/// A cancellation that has waited this long checks whether the home shard stalls.
const STALL_CHECK_DELAY: Duration = Duration::from_millis(200);

struct Claim {
    label: Label,
    deadline: Instant,
    /// Shared with the call.
    failure: Arc<OnceLock<ApiError>>,
}

impl Claim {
    /// Returns whether this is the record of a refusal, whose call decides on another attempt.
    fn end_record_attempt(&self) -> bool {
        let create_error = || ErrorCode::Unavailable.with_message("the attempt has ended");
        self.label.get_refused_request().map(|_| self.failure.get_or_init(create_error)).is_some()
    }
}

#[derive(Default)]
pub struct ClaimQueue {
    waiting: VecDeque<Claim>,
    in_flight_count: usize,
}

impl State {
    /// Returns the shard for which `id` is claimed, unless a request with `id` has executed.
    pub fn find_claim(&mut self, id: &str) -> Result<Option<ShardId>, StoreError> {
        self.store.get(Key::Claim(self.account, id))
    }

    pub fn has_unread_claim(&mut self, id: &str) -> Result<bool, StoreError> {
        Ok(self.store.read_bytes(Key::UnreadClaim(self.account, id), |_| ())?.is_some())
    }

    fn has_delayed_batch(&self, shard: ShardId) -> bool {
        let clients = self.queues.clients.values();
        let mut batches = clients.filter_map(|client| client.shards.get(&shard)?.batch.as_ref());
        batches.any(|batch| batch.sent_at.elapsed() > RECORD_PAUSE_DELAY)
    }

    fn get_claim_queues(&mut self, is_refusal: bool) -> &mut BTreeMap<ShardId, ClaimQueue> {
        if is_refusal { &mut self.refusal_records } else { &mut self.claims }
    }

    /// Returns the home shard if a request with `id` in `shard` needs a claim there.
    fn find_claim_destination(&self, shard: ShardId, id: &str) -> Option<ShardId> {
        self.home.map(|home| home.shard).filter(|&home| home != shard && !is_part_id(id))
    }
}

impl Dispatcher<'_> {
    /// Is ready once the call's ID, which is not bound, may execute in `shard` and in no other.
    pub fn poll_claim(&mut self, shard: ShardId, call: &mut Call) -> Poll<ApiResult<()>> {
        let Some(id) = &call.request.client_order_id else { return Poll::Ready(Ok(())) };
        let home_shard = match self.state.find_claim(id)? {
            Some(other) if other != shard => return Poll::Ready(Err(describe_conflict(id))),
            None if let Some(home) = self.state.find_claim_destination(shard, id) => home,
            _ => return Poll::Ready(Ok(())),
        };
        let failure = call.claim_failure.get_or_insert_with(|| {
            let claim = Claim {
                label: Label::new_claim(id.clone(), shard),
                deadline: call.deadline,
                failure: Arc::default(),
            };
            let queue = self.state.claims.entry(home_shard).or_default();
            queue.waiting.push_back_mut(claim).failure.clone()
        });
        failure.get().map_or(Poll::Pending, |error| Poll::Ready(Err(error.clone())))
    }

    /// Refuses `call`, which must wait, if the home shard stalls and a cancellation in `successors`
    /// needs no claim.
    pub fn poll_stall_refusal(
        &mut self,
        shard: ShardId,
        call: &Call,
        successors: &VecDeque<Call>,
    ) -> Poll<ApiError> {
        if call.received_at.elapsed() < STALL_CHECK_DELAY || self.state.home.is_none() {
            return Poll::Pending;
        }
        let is_unclaimed_cancellation = |Call { request, .. }: &&Call| {
            request.command.is_cancellation()
                && request.client_order_id.as_deref().is_none_or(is_part_id)
        };
        match successors.iter().find(is_unclaimed_cancellation) {
            Some(cancellation) if self.has_detected_stall(shard, cancellation) => {
                Poll::Ready(ErrorCode::NotExecuted.with_message(
                    "the home shard stalls, and the request was delaying a later cancellation",
                ))
            }
            _ => Poll::Pending,
        }
    }

    /// Is ready once `call`, a part of a mass cancel, may cancel in `pair`. Only the home shard's feed
    /// shows whether the mass cancel has ended before. If it has, and that feed cannot be read, each
    /// order that was placed afterwards has an unread claim or no ID.
    pub fn poll_mass_cancel_part(
        &mut self,
        shard: ShardId,
        pair: PairId,
        call: &Call,
    ) -> Poll<ApiResult<()>> {
        let home_shard = ready!(self.poll_home_shard(call))?;
        match self.poll_read(ReadTarget::Feed(home_shard), call.received_at) {
            Poll::Ready(Ok(())) => return Poll::Ready(Ok(())),
            Poll::Ready(Err(_)) => {
                ready!(self.poll_read(ReadTarget::Feed(shard), call.received_at))?
            }
            Poll::Pending if self.has_detected_stall(shard, call) => {}
            Poll::Pending => return Poll::Pending,
        }
        let orders = self.state.iter_open_orders(shard, pair);
        for id in Vec::from_iter(orders.map(|order| order.client_order_id.clone())) {
            if id.map_or(Ok(true), |id| self.state.has_unread_claim(&id))? {
                return Poll::Ready(Err(ErrorCode::NotExecuted.with_message(
                    "the home shard cannot be read, and an order may be newer than an earlier use \
                     of this ID; cancel without an ID over REST or WebSocket",
                )));
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Whether the home shard has stalled since `call` arrived, while `shard`'s feed has been read.
    fn has_detected_stall(&mut self, shard: ShardId, call: &Call) -> bool {
        let min_time = call.received_at + STALL_CHECK_DELAY;
        matches!(self.poll_read(ReadTarget::HomeShardStall(shard), min_time), Poll::Ready(Ok(())))
    }

    /// Whether the home shard has stalled since `call` arrived, while another shard has answered.
    pub fn is_home_shard_stalled(&mut self, home_shard: ShardId, call: &Call) -> bool {
        iter_shards(&self.entry.sdk).any(|shard| {
            shard != home_shard
                && self.entry.is_registered(self.state.account, shard)
                && self.has_detected_stall(shard, call)
        })
    }

    /// Requests the claim of a call that has not reached the front of its queue, if it looks valid.
    pub fn prefetch_claim(&mut self, shard: ShardId, call: &mut Call) {
        let (id, command) = (call.request.client_order_id.as_ref(), &call.request.command);
        if id.is_some_and(|id| {
            self.state.find_claim_destination(shard, id).is_some()
                && matches!(self.state.is_import_pending(id), Ok(false))
        }) && self.entry.is_registered(self.state.account, shard)
            && (command.get_target_client_order_id().is_some()
                || self.state.create_action(&self.entry.sdk, command).is_ok())
        {
            // The front of the queue polls the claim again.
            let _ = self.poll_claim(shard, call);
        }
    }

    pub fn queue_refusal_record(&mut self, shard: ShardId, label: Label) -> PendingRecord {
        let record = PendingRecord { shard, requested_at: Instant::now(), failure: Arc::default() };
        let waiting = &mut self.state.refusal_records.entry(shard).or_default().waiting;
        // Only a FIX request gets its final answer however late its record is.
        let is_fix = |label: &Label| label.source.as_ref().is_some_and(has_final_refusals);
        let index = waiting.partition_point(|other| is_fix(&label) || !is_fix(&other.label));
        waiting.insert(
            index,
            Claim {
                label,
                deadline: record.requested_at + self.entry.timeout,
                failure: record.failure.clone(),
            },
        );
        record
    }

    pub fn send_claims(&mut self) {
        for (is_refusal, max_count) in
            [(false, MAX_CLAIMS_IN_FLIGHT), (true, MAX_RECORDS_IN_FLIGHT)]
        {
            let mut queues = std::mem::take(self.state.get_claim_queues(is_refusal));
            for (&shard, queue) in queues.iter_mut().filter(|(_, queue)| !queue.waiting.is_empty())
            {
                if !(is_refusal && self.state.has_delayed_batch(shard)) {
                    self.send_shard_claims(shard, queue, max_count);
                }
            }
            *self.state.get_claim_queues(is_refusal) = queues;
        }
    }

    fn send_shard_claims(&mut self, shard: ShardId, queue: &mut ClaimQueue, max_count: usize) {
        let (account, mut claims, mut events) = (self.state.account, Vec::new(), Vec::new());
        // A tag states its shard's recovery epoch, so only expired claims leave before that is read.
        let has_epoch = self.entry.get_recovery_epoch(shard).is_some();
        while queue.in_flight_count + claims.len() < max_count
            && let Some(claim) =
                queue.waiting.pop_front_if(|claim| has_epoch || claim.deadline <= Instant::now())
        {
            match self.create_claim_event(shard, &claim) {
                Ok(Some(event)) => {
                    events.push(event);
                    claims.push(claim);
                }
                Ok(None) => _ = claim.end_record_attempt(),
                Err(error) => _ = claim.failure.set(error.into()),
            }
        }
        // A late claim executes nothing, so the claims need not expire with their oldest call.
        let Some(deadline) = claims.iter().map(|claim| claim.deadline).max() else { return };
        let sender = self.entry.create_sender(account, deadline);
        let events = events.into_iter().map(|event| sender.submit_event(shard, event));
        queue.in_flight_count += claims.len();
        let entry = self.entry.clone();
        tokio::spawn(entry.settle_claims(account, shard, claims, events.collect()));
    }

    /// Returns `None` if the claim is no longer needed.
    fn create_claim_event(
        &mut self,
        shard: ShardId,
        claim: &Claim,
    ) -> Result<Option<Event>, StoreError> {
        let id = &claim.label.client_order_id;
        if claim.deadline <= Instant::now()
            || (claim.label.get_claimed_shard().is_some() && self.state.find_claim(id)?.is_some())
            || self.state.is_bound(id)?
        {
            return Ok(None);
        }
        let epoch = self.entry.get_recovery_epoch(shard).expect("an unexpired claim waits for it");
        let label = claim.label.clone().into_standalone(epoch);
        let action = self.state.add_tag(shard, label, Action::NoOperation)?;
        Ok(Some(Event::new(self.entry.sdk.allocate_number(), action)))
    }
}

impl OrderEntry {
    /// Queues the claims again once the feed has those that have executed.
    async fn settle_claims(
        self: Arc<Self>,
        account: AccountId,
        shard: ShardId,
        claims: Vec<Claim>,
        events: Vec<PendingEvent>,
    ) {
        let results = collect_feed_indexes(events).await;
        let mut read = Ok(());
        if results.iter().all(Result::is_ok) {
            let last_index = results.iter().flatten().max();
            let applied =
                self.get_feed(account, shard).wait_until(|index| Some(&index) >= last_index);
            // After a timeout, the shard skips the repeated claims.
            let _ = tokio::time::timeout(self.timeout, applied).await;
        } else {
            read = self.synchronize_shard(account, shard).await.map(drop);
        }
        let has_refusals = claims.iter().any(|claim| claim.label.get_refused_request().is_some());
        self.dispatch_calls(account, |dispatcher| {
            let queue = dispatcher.state.get_claim_queues(has_refusals).entry(shard).or_default();
            queue.in_flight_count -= claims.len();
            for (claim, result) in claims.into_iter().zip(results).rev() {
                let failure = result.err().and_then(|error| match &read {
                    Ok(()) => describe_denial(account, shard, &error),
                    Err(error) if error.code == ErrorCode::Unavailable => None,
                    Err(error) => Some(describe_unknown_outcome(&error.message)),
                });
                if let Some(failure) = failure {
                    let _ = claim.failure.set(failure);
                } else if !claim.end_record_attempt() {
                    queue.waiting.push_front(claim);
                }
            }
            // With a backlog, `expire_requests` confirms them less often.
            if has_refusals && queue.waiting.is_empty() {
                dispatcher.confirm_refusals_without_backlog();
            }
        });
    }
}
