//! Cancels an account's orders in all pairs, at most once for a client order ID.
//!
//! Each pair's part is tagged with an ID that is derived from the client's. Once all parts have an
//! outcome, a last event binds the client's ID itself. A repetition then sends no part, also not for
//! a pair or a shard that the account has gained since.

use super::command::{Command, Request, check_client_order_id};
use super::entry::OrderEntry;
use super::home_shard::HomeShard;
use super::label::derive_part_id;
use super::refusals::is_transient_refusal;
use super::report::{Completion, OrderState};
use super::state::{describe_timeout, describe_unknown_outcome};
use super::submission::RequestOptions;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode};
use qcx_client::Pair;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::{AccountId, PairId, ShardId};
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// Has the fingerprint of every mass cancel.
const END_COMMAND: Command = Command::MassCancelEnd { shard: ShardId(0) };
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps other requests from using a client order ID until the mass cancel has bound it.
struct IdReservation {
    entry: Arc<OrderEntry>,
    account: AccountId,
    id: Arc<str>,
    attempt_number: u64,
}

impl IdReservation {
    fn new(entry: Arc<OrderEntry>, account: AccountId, id: Arc<str>) -> Self {
        let mut state = entry.lock_state(account);
        let counts = state.mass_cancel_counts.entry(id.clone()).or_default();
        *counts = (counts.0 + 1, counts.1 + 1);
        Self { entry: entry.clone(), account, id, attempt_number: counts.1 }
    }

    fn has_repetition(&self) -> bool {
        self.entry.lock_state(self.account).mass_cancel_counts[&self.id].1 > self.attempt_number
    }
}

impl Drop for IdReservation {
    fn drop(&mut self) {
        match self.entry.lock_state(self.account).mass_cancel_counts.entry(self.id.clone()) {
            Entry::Occupied(mut count) if count.get().0 > 1 => count.get_mut().0 -= 1,
            Entry::Occupied(count) => _ = count.remove(),
            Entry::Vacant(_) => {}
        }
    }
}

impl OrderEntry {
    /// Submits all parts before it returns, so they keep their order among the client's requests.
    /// `reply` receives the number of cancelled orders. If a step times out, it receives `Unknown`,
    /// and then the final result unless a repetition has taken over.
    pub fn cancel_all_pairs(
        self: &Arc<Self>,
        principal: Arc<Principal>,
        protocol: Protocol,
        id: Arc<str>,
        reply: impl Fn(ApiResult<u64>) + Send + Sync + 'static,
    ) {
        if let Err(error) = check_client_order_id(&id) {
            return reply(Err(error));
        }
        let last_serial = self.lock_state(principal.account).queues.last_serial;
        let reservation = IdReservation::new(self.clone(), principal.account, id.clone());
        // The request counts once against the rate limit, however many pairs the venue has.
        let admission = principal.admit_command(true);
        let admission = self
            .lock_state(principal.account)
            .check_no_fix_rejection(&principal.name, &id, &END_COMMAND)
            .and(admission);
        let submit_part = |pair: &Pair| {
            let request = Request {
                client_order_id: Some(derive_part_id(&id, &pair.name)),
                command: Command::MassCancelPart { parent_id: id.clone(), pair: pair.name.clone() },
            };
            let (sender, late_result) = oneshot::channel();
            let options = RequestOptions {
                admission: Some(admission.clone()),
                late_reply: Some(Box::new(|result| drop(sender.send(result)))),
                ..Default::default()
            };
            (
                pair.clone(),
                self.execute_request(&principal, protocol, request, options),
                late_result,
            )
        };
        // `check_no_other_pair` reports the open orders of a name that several shards list.
        let directory = self.sdk.get_directory();
        let pairs = directory.iter_pairs().filter(|pair| directory.find_pair(&pair.name).is_ok());
        let parts: Vec<_> = pairs.map(submit_part).collect();
        let get_count = |completion: Completion| completion.cancelled_count.unwrap_or(0);
        tokio::spawn(async move {
            let (entry, mut results, mut late_results) =
                (&reservation.entry, Vec::new(), Vec::new());
            let reply = |mut result: ApiResult<u64>, parts: &[(Pair, ApiResult<u64>)]| {
                if let Err(ApiError {
                    code: ErrorCode::Unknown | ErrorCode::Rejected,
                    message,
                    ..
                }) = &mut result
                {
                    // Only the rate limit bounds the memory of the waiting lists.
                    let names = match admission {
                        Ok(()) => entry.format_remaining_pairs(principal.account, parts),
                        Err(_) => "all pairs".to_owned(),
                    };
                    if !names.is_empty() {
                        *message = format!("orders may remain in {names}; {message}");
                    }
                }
                reply(result);
            };
            for (pair, result, late_result) in parts {
                let result = result.await.map(get_count);
                if result.as_ref().is_err_and(|error| error.code == ErrorCode::Unknown) {
                    late_results.push((results.len(), late_result));
                }
                results.push((pair, result));
            }
            let mut has_replied = !late_results.is_empty();
            if has_replied {
                let result = entry
                    .finish_mass_cancel(&principal, protocol, id.clone(), results.clone())
                    .await;
                reply(result, &results);
            }
            for (index, late_result) in late_results {
                let Ok(result) = late_result.await else { return };
                results[index].1 = result.map(get_count);
            }
            if let Err(error) =
                entry.complete_expired_parts(principal.account, last_serial, &mut results)
            {
                return reply(Err(error), &results);
            }
            while !(has_replied && reservation.has_repetition()) {
                match entry
                    .finish_mass_cancel(&principal, protocol, id.clone(), results.clone())
                    .await
                {
                    Err(error) if error.code == ErrorCode::Unavailable => {
                        if !std::mem::replace(&mut has_replied, true) {
                            reply(Err(describe_unknown_outcome(error.message)), &results);
                        }
                        tokio::time::sleep(RETRY_INTERVAL).await;
                    }
                    _ if has_replied && reservation.has_repetition() => return,
                    result => return reply(result, &results),
                }
            }
        });
    }

    /// Names the pairs whose parts have failed, and those with an open order that no part has covered.
    fn format_remaining_pairs(
        &self,
        account: AccountId,
        parts: &[(Pair, ApiResult<u64>)],
    ) -> String {
        let (mut names, mut cancelled_pairs) = (BTreeSet::new(), BTreeSet::new());
        for (pair, result) in parts {
            match result {
                Ok(_) => _ = cancelled_pairs.insert((pair.shard, pair.pair)),
                Err(ApiError { reason: Some(RejectReason::PairDelisted), .. }) => {}
                Err(error) if self.is_missing_registration(account, pair, error) => {}
                Err(_) => _ = names.insert(&pair.name[..]),
            }
        }
        let state = self.lock_state(account);
        let orders = state.iter_first_open_orders();
        let omitted = orders
            .filter(|order| !cancelled_pairs.contains(&(order.order_id.shard, order.pair_id)));
        names.extend(omitted.map(|order| &*order.pair));
        Vec::from_iter(names).join(", ")
    }

    /// Returns the name of a pair whose first open order satisfies `is_match`.
    fn find_open_pair(
        &self,
        account: AccountId,
        is_match: impl Fn(&OrderState) -> bool,
    ) -> Option<Arc<str>> {
        let state = self.lock_state(account);
        state.iter_first_open_orders().find(|order| is_match(order)).map(|order| order.pair.clone())
    }

    fn is_missing_registration(&self, account: AccountId, pair: &Pair, error: &ApiError) -> bool {
        error.code == ErrorCode::Forbidden && !self.is_registered(account, pair.shard)
    }

    /// Counts the parts that never executed as done. Fails if the pair of one has an open order, or
    /// may still get one from a call up to `last_serial`.
    fn complete_expired_parts(
        &self,
        account: AccountId,
        last_serial: u64,
        results: &mut [(Pair, ApiResult<u64>)],
    ) -> ApiResult<()> {
        let state = self.lock_state(account);
        let may_have_order = |pair: &Pair| {
            let clients = state.queues.clients.values();
            let batches =
                clients.filter_map(|client| client.shards.get(&pair.shard)?.batch.as_ref());
            batches.flat_map(|batch| &batch.calls).any(|sent| sent.call.serial <= last_serial)
                || state.iter_open_orders(pair.shard, pair.pair).next().is_some()
        };
        let mut outcome = Ok(());
        for (pair, result) in results {
            if result.as_ref().is_err_and(|error| error.message == describe_timeout().message) {
                if may_have_order(pair) {
                    outcome =
                        Err(ErrorCode::Unknown.with_message("the request expired; repeat it"));
                } else {
                    *result = Ok(0);
                }
            }
        }
        outcome
    }

    /// Fails with `Unavailable` if a shard stalls after the parts.
    async fn finish_mass_cancel(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        protocol: Protocol,
        id: Arc<str>,
        results: Vec<(Pair, ApiResult<u64>)>,
    ) -> ApiResult<u64> {
        let pairs = results.iter().map(|(pair, _)| (pair.shard, pair.pair)).collect();
        let (mut cancelled_count, mut has_executed) = (0, false);
        let (mut rejection, mut refusal, mut missing_registration) = (None, None, None);
        let mut delisted_names = BTreeSet::new();
        for (pair, result) in results {
            let add_pair = |error: ApiError| ApiError {
                message: format!("{}: {}", pair.name, error.message),
                ..error
            };
            match result.map_err(add_pair) {
                Ok(count) => cancelled_count += count,
                // Delisting has removed the pair's orders.
                Err(ApiError { reason: Some(RejectReason::PairDelisted), .. }) => {
                    delisted_names.insert(pair.name.clone());
                }
                Err(error) if error.code == ErrorCode::Rejected => rejection = Some(error),
                Err(error) if error.code == ErrorCode::Unknown => return Err(error),
                Err(error) => {
                    let is_unregistered =
                        self.is_missing_registration(principal.account, &pair, &error);
                    *if is_unregistered { &mut missing_registration } else { &mut refusal } =
                        Some(error);
                    continue;
                }
            }
            has_executed = true;
        }
        let reject = |error: ApiError| {
            self.lock_state(principal.account).save_fix_rejection(
                &principal.name,
                &id,
                &END_COMMAND,
                &error,
            );
            Err(error)
        };
        if !has_executed
            && let Some(refusal) = refusal.take_if(|error| !is_transient_refusal(error.code))
        {
            return reject(refusal);
        }
        // A refusal would deny the parts that have executed, or that a repetition executes.
        let describe_incomplete = |error: ApiError| match error.code {
            ErrorCode::Expired | ErrorCode::Unavailable | ErrorCode::Unknown => error,
            _ => describe_unknown_outcome(error.message),
        };
        refusal.map_or(Ok(()), Err).map_err(describe_incomplete)?;
        if !self.is_bound(principal.account, &id)? {
            self.check_no_other_pair(principal.account, pairs)
                .await
                .map_err(describe_incomplete)?;
        }
        let home = self.lock_state(principal.account).home;
        let Some(HomeShard { shard, .. }) = home.filter(|_| has_executed) else {
            return missing_registration.map_or(Ok(0), reject);
        };
        let request = Request {
            client_order_id: Some(id.clone()),
            command: Command::MassCancelEnd { shard },
        };
        let options = RequestOptions { admission: Some(Ok(())), ..Default::default() };
        let deadline = Instant::now() + self.timeout;
        if let Err(mut error) = self.execute_request(principal, protocol, request, options).await {
            if Instant::now() >= deadline || error.message == describe_timeout().message {
                error = ErrorCode::Unavailable.with_message("the home shard has not answered");
            }
            return Err(describe_incomplete(error));
        }
        // A pair's part executes once, so it never reaches the listing after a tick change.
        let is_relisted = |order: &OrderState| delisted_names.contains(&*order.pair);
        if let Some(name) = self.find_open_pair(principal.account, is_relisted) {
            let message = format!("{name}: the pair has a new listing; send a new request");
            return Err(ErrorCode::Rejected.with_message(message));
        }
        rejection.map_or(Ok(cancelled_count), Err)
    }

    /// Fails if an order is open outside `pairs`, which are from a cached list. A further part
    /// would execute after the client's later requests.
    async fn check_no_other_pair(
        &self,
        account: AccountId,
        pairs: BTreeSet<(ShardId, PairId)>,
    ) -> ApiResult<()> {
        self.read_all_feeds(account).await?;
        let is_omitted =
            |order: &OrderState| !pairs.contains(&(order.order_id.shard, order.pair_id));
        self.find_open_pair(account, is_omitted).map_or(Ok(()), |name| {
            let message = match self.sdk.get_directory().find_pair(&name) {
                Ok(_) => format!("{name}: the gateway had not read the pair's listing"),
                Err(error) => format!("{error}, so cancel each of its orders"),
            };
            Err(describe_unknown_outcome(message))
        })
    }
}
