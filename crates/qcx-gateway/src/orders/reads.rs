//! Reads of an account's orders.

use super::command::{Command, OrderReference, Request, check_client_order_id};
use super::entry::{OrderEntry, TimedSummary};
use super::keys::Key;
use super::report::OrderState;
use super::state::{Binding, describe_unknown_order, describe_unknown_outcome};
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::values::{OrderId, iter_shards};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qcx_client::{ClientError, InputError};
use qcx_protocol::event::Order;
use qcx_protocol::query::AccountSummary;
use qcx_protocol::{AccountId, ShardId};
use std::ops::Bound;
use std::time::Instant;

impl OrderEntry {
    /// Reads the account's summary, and waits until the order states are at least as new.
    /// Returns `None` if the account is not registered in the shard.
    pub async fn synchronize_shard(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<Option<AccountSummary>> {
        Ok(self.synchronize_with_time(account, shard).await?.1)
    }

    /// Like `synchronize_shard`. No later update has a time before the one returned.
    pub(super) async fn synchronize_with_time(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<TimedSummary> {
        if self.sdk.genesis().get_group(shard).is_none() {
            return Err(ClientError::Input(InputError::UnknownShard(shard)).into());
        }
        let synchronize = async {
            let (time, summary) = self.read_summary(account, shard).await?;
            let Some(summary) = summary else { return Ok((time, None)) };
            let feed = self.get_feed(account, shard);
            feed.set_start_index(summary.feed_index);
            self.activate_feed(account, shard);
            feed.wait_until(|index| index >= summary.feed_index).await;
            Ok((time, Some(summary)))
        };
        tokio::time::timeout(self.timeout, synchronize).await.unwrap_or_else(|_| {
            let message = format!("the account feed of shard {shard} could not be read in time");
            Err(ErrorCode::Unavailable.with_message(message))
        })
    }

    async fn read_summary(&self, account: AccountId, shard: ShardId) -> ApiResult<TimedSummary> {
        // The first read of the status also reads the listings.
        let is_starting = self.get_feed(account, shard).start_index.get().is_none();
        if (is_starting || !self.is_registered(account, shard))
            && let status = self.read_feed_status(account, shard).await?
            && !status.is_registered
        {
            return Ok((status.time, None));
        }
        let called_at = Instant::now();
        let mut last_read = self.get_feed(account, shard).summary_read.lock().await;
        if let Some((started_at, result)) = last_read.as_deref()
            && *started_at > called_at
        {
            return result.clone();
        }
        let started_at = Instant::now();
        let result = self.get_account(account).get_summary(shard).await;
        let result = result.map(|summary| (summary.time, Some(summary.value))).map_err(Into::into);
        last_read.insert(Box::new((started_at, result))).1.clone()
    }

    /// Synchronizes all shards. It ends early once `is_found` holds, so
    /// that a stalled shard delays only the searches that find nothing.
    async fn synchronize_until(
        &self,
        account: AccountId,
        is_found: impl Fn(ShardId) -> bool,
    ) -> ApiResult<()> {
        let shards = iter_shards(&self.sdk);
        let synchronize =
            |shard| async move { self.synchronize_shard(account, shard).await.map(|_| shard) };
        let mut reads: FuturesUnordered<_> = shards.map(synchronize).collect();
        let mut result = Ok(());
        while let Some(read) = reads.next().await {
            match read {
                Ok(shard) if is_found(shard) => return Ok(()),
                read => result = result.and(read.map(drop)),
            }
        }
        result
    }

    /// Returns a state that is no older than the call.
    pub async fn get_order(
        &self,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<OrderState> {
        let find_shard = || self.lock_state(account).find_order_shard(reference);
        match find_shard() {
            Some(shard) => drop(self.synchronize_shard(account, shard).await?),
            None => self.synchronize_until(account, |id| find_shard() == Some(id)).await?,
        }
        self.get_known_order(account, reference)
    }

    /// Returns the state after the last update applied.
    pub fn get_known_order(
        &self,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<OrderState> {
        let mut state = self.lock_state(account);
        let mut receipt_id = None;
        if let OrderReference::ClientOrderId(id) = reference {
            check_client_order_id(id)?;
            match state.store.get(Key::Request(account, id))? {
                Some(Binding::Active(request)) => receipt_id = Some(request.receipt_id),
                Some(Binding::Expired { receipt_id: id, .. }) => receipt_id = id,
                None if state.queues.find_active_id(id, u64::MAX).is_some() => {
                    return Err(describe_unknown_outcome("the request has no receipt yet"));
                }
                None => {}
            }
        }
        let add_receipt_id = |error| ApiError { receipt_id, ..error };
        let (id, _) = state.resolve_reference(reference).map_err(add_receipt_id)?;
        if let Some(order) = state.find_order(id)? {
            return Ok(order);
        }
        state.check_not_pruned(reference, id)?;
        Err(add_receipt_id(describe_unknown_order(id)))
    }

    /// Returns the error for `command` if a different request has executed with `id`.
    pub fn find_conflict(
        &self,
        account: AccountId,
        id: &str,
        command: &Command,
    ) -> Option<ApiError> {
        let request = Request { client_order_id: Some(id.into()), command: command.clone() };
        let error = self.lock_state(account).find_original_result(&request)?.err()?;
        (error.code == ErrorCode::ClientOrderIdConflict).then_some(error)
    }

    /// Returns the ID and the terms of an order that has a receipt.
    pub fn find_target(
        &self,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<(OrderId, Order)> {
        self.lock_state(account).find_target(&self.sdk.get_directory(), reference)
    }

    /// Call `synchronize_shard` first.
    pub fn list_open_orders(
        &self,
        account: AccountId,
        after: Option<OrderId>,
        max_count: usize,
        is_match: impl Fn(&OrderState) -> bool,
    ) -> Vec<OrderState> {
        let state = self.lock_state(account);
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let orders = state.open_orders.range(range).map(|(_, order)| &**order);
        orders.filter(|order| is_match(order)).take(max_count).cloned().collect()
    }
}
