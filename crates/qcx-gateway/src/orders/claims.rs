//! Makes a client order ID unique across shards. A request outside the account's home shard is
//! sent only once the home shard has recorded a claim: a tag with the same ID that names the shard.

use super::batches::{collect_feed_indexes, describe_denial};
use super::dispatch::Dispatcher;
use super::entry::OrderEntry;
use super::keys::Key;
use super::label::{Label, create_carrier, is_part_id};
use super::queue::Call;
use super::state::{State, describe_conflict, describe_unknown_outcome};
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use qcx_client::PendingEvent;
use qcx_protocol::event::{Authorizer, Event};
use qcx_protocol::{AccountId, ShardId};
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Instant;

const MAX_CLAIMS_IN_FLIGHT: usize = 1024;

struct Claim {
    id: Arc<str>,
    shard: ShardId,
    authorizer: Authorizer,
    /// That of the request, for a key without the `trade` scope.
    fallback_authorizer: Authorizer,
    deadline: Instant,
    /// Shared with the call.
    failure: Arc<OnceLock<ApiError>>,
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

    fn needs_claim(&self, shard: ShardId, id: &str) -> bool {
        self.home.is_some_and(|home| home.shard != shard) && !is_part_id(id)
    }
}

impl Dispatcher<'_> {
    /// Is ready once the call's ID, which is not bound, may execute in `shard` and in no other.
    pub fn poll_claim(&mut self, shard: ShardId, call: &mut Call) -> Poll<ApiResult<()>> {
        let Some(id) = &call.request.client_order_id else { return Poll::Ready(Ok(())) };
        match self.state.find_claim(id)? {
            Some(other) if other != shard => return Poll::Ready(Err(describe_conflict(id))),
            None if self.state.needs_claim(shard, id) => {}
            _ => return Poll::Ready(Ok(())),
        }
        let failure = call.claim_failure.get_or_insert_with(|| {
            let claim = Claim {
                id: id.clone(),
                shard,
                authorizer: Authorizer::Account,
                fallback_authorizer: call.request.command.get_authorizer(),
                deadline: call.deadline,
                failure: Arc::default(),
            };
            self.state.claims.waiting.push_back_mut(claim).failure.clone()
        });
        failure.get().map_or(Poll::Pending, |error| Poll::Ready(Err(error.clone())))
    }

    /// Requests the claim of a call that has not reached the front of its queue, if it looks valid.
    pub fn prefetch_claim(&mut self, shard: ShardId, call: &mut Call) {
        let (id, command) = (call.request.client_order_id.as_ref(), &call.request.command);
        if id.is_some_and(|id| {
            self.state.needs_claim(shard, id)
                && matches!(self.state.is_import_pending(id), Ok(false))
        }) && self.entry.is_registered(self.state.account, shard)
            && (command.get_target_client_order_id().is_some()
                || self.state.create_action(&self.entry.sdk, command).is_ok())
        {
            // The front of the queue polls the claim again.
            let _ = self.poll_claim(shard, call);
        }
    }

    pub fn send_claims(&mut self) {
        let Some(home) = self.state.home else { return };
        let (account, mut claims, mut events) = (self.state.account, Vec::new(), Vec::new());
        while self.state.claims.in_flight_count + claims.len() < MAX_CLAIMS_IN_FLIGHT
            && let Some(claim) = self.state.claims.waiting.pop_front()
        {
            match self.create_claim_event(home.shard, &claim) {
                Ok(Some(event)) => {
                    events.push(event);
                    claims.push(claim);
                }
                Ok(None) => {}
                Err(error) => _ = claim.failure.set(error.into()),
            }
        }
        // A late claim executes nothing, so the claims need not expire with their oldest call.
        let Some(deadline) = claims.iter().map(|claim| claim.deadline).max() else { return };
        let sender = self.entry.create_sender(account, deadline);
        let events = events.into_iter().map(|event| sender.submit_event(home.shard, event));
        self.state.claims.in_flight_count += claims.len();
        let entry = self.entry.clone();
        tokio::spawn(entry.settle_claims(account, home.shard, claims, events.collect()));
    }

    /// Returns `None` if the claim is no longer needed.
    fn create_claim_event(
        &mut self,
        home_shard: ShardId,
        claim: &Claim,
    ) -> Result<Option<Event>, StoreError> {
        if claim.deadline <= Instant::now()
            || self.state.find_claim(&claim.id)?.is_some()
            || self.state.is_bound(&claim.id)?
        {
            return Ok(None);
        }
        let label = Label::new_claim(claim.id.clone(), claim.shard);
        let action = self.state.add_tag(home_shard, label, create_carrier(claim.authorizer))?;
        Ok(Some(Event { number: self.entry.sdk.allocate_number(), action }))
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
        self.dispatch_calls(account, |dispatcher| {
            dispatcher.state.claims.in_flight_count -= claims.len();
            for (mut claim, result) in claims.into_iter().zip(results).rev() {
                let failure = result.err().and_then(|error| match &read {
                    Ok(()) => describe_denial(account, shard, &error),
                    Err(error) if error.code == ErrorCode::Unavailable => None,
                    Err(error) => Some(describe_unknown_outcome(&error.message)),
                });
                if let Some(failure) = failure {
                    if claim.authorizer == claim.fallback_authorizer {
                        let _ = claim.failure.set(failure);
                        continue;
                    }
                    claim.authorizer = claim.fallback_authorizer;
                }
                dispatcher.state.claims.waiting.push_front(claim);
            }
        });
    }
}
