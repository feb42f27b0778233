//! Reads of an account's orders.

use super::command::{Command, OrderReference, Request, check_client_order_id};
use super::entry::{OrderEntry, TimedSummary};
use super::report::{Completion, OrderState};
use super::state::{State, describe_unknown_order, describe_unknown_outcome};
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::values::{OrderId, iter_shards};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use qcx_client::{ClientError, InputError};
use qcx_protocol::event::Order;
use qcx_protocol::query::AccountSummary;
use qcx_protocol::{AccountId, ShardId};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

/// An update that a read or a receipt has shown counts as missed after this time.
pub(super) const MAX_UPDATE_DELAY: Duration = Duration::from_millis(300);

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
        let summary = self.read_until_gap(account, shard).await?;
        self.get_feed(account, shard).check_no_gap(shard).map(|()| summary)
    }

    /// Like `synchronize_shard`, for a caller that needs no order state. A gap is no error.
    pub async fn get_summary(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<Option<AccountSummary>> {
        Ok(self.read_until_gap(account, shard).await?.1)
    }

    async fn read_until_gap(&self, account: AccountId, shard: ShardId) -> ApiResult<TimedSummary> {
        if self.sdk.genesis().get_group(shard).is_none() {
            return Err(ClientError::Input(InputError::UnknownShard(shard)).into());
        }
        let synchronize = async {
            let (time, summary) = self.read_summary(account, shard).await?;
            let Some(summary) = summary else { return Ok((time, None)) };
            let feed = self.get_feed(account, shard);
            feed.set_start_index(summary.feed_index);
            self.activate_feed(account, shard);
            let mut delay = MAX_UPDATE_DELAY;
            loop {
                let start_index = feed.get_index();
                let update = feed.wait_until(|index| index >= summary.feed_index || feed.has_gap());
                if tokio::time::timeout(delay, update).await.is_ok() {
                    break;
                } else if feed.get_index() == start_index {
                    self.get_account(account).synchronize_feed(shard);
                    // Each call restarts the search, which must be able to end on a slow link.
                    delay *= 4;
                }
            }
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
        let read = async {
            let summary = self.get_account(account).get_summary(shard).await?;
            Ok((summary.time, Some(summary.value)))
        };
        self.get_feed(account, shard).summary_read.join_next_read(read).await
    }

    /// A gap fails the read only once the other feeds are current.
    pub(super) async fn read_all_feeds(&self, account: AccountId) -> ApiResult<()> {
        try_join_all(iter_shards(&self.sdk).map(|shard| self.get_summary(account, shard))).await?;
        self.check_no_feed_gap(account)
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

    /// Returns `None` if neither the directory nor the cache knows the order's shard.
    fn find_order_shard(
        &self,
        state: &mut State,
        reference: &OrderReference,
        pair: Option<&str>,
    ) -> ApiResult<Option<ShardId>> {
        let (OrderReference::ClientOrderId(id), Some(name)) = (reference, pair) else {
            return state.find_order_shard(reference);
        };
        check_client_order_id(id)?;
        let directory = self.sdk.get_directory();
        let named_shard = directory.find_pair(name).ok().map(|pair| pair.shard);
        // A shard that lists the name can have the order although the name does not resolve to it:
        // the shard that decides the name has not answered, or an earlier release listed it twice.
        let shards = state.list_id_records(id)?.into_iter().map(|record| record.shard);
        let listing_shards = shards.filter(|&shard| directory.find_listing(shard, name).is_some());
        Ok(listing_shards.min_by_key(|&shard| Some(shard) != named_shard).or(named_shard))
    }

    /// Returns the shard of the order `id`, if an earlier call or the cache shows it.
    pub fn find_target_shard(&self, account: AccountId, id: &Arc<str>) -> Option<ShardId> {
        let mut state = self.lock_state(account);
        let active_shard = state.queues.find_active_shard(id, u64::MAX).flatten();
        let reference = OrderReference::ClientOrderId(id.clone());
        active_shard.or_else(|| state.find_order_shard(&reference).ok()?)
    }

    /// Returns a state that is no older than the call. With `pair`, it reads no other shard.
    pub async fn get_order(
        &self,
        account: AccountId,
        reference: &OrderReference,
        pair: Option<&str>,
    ) -> ApiResult<OrderState> {
        let find_shard = || self.find_order_shard(&mut self.lock_state(account), reference, pair);
        if let Some(name) = pair
            && find_shard()?.is_none()
        {
            self.sdk.find_pair(name).await?;
        }
        match find_shard()? {
            Some(shard) => drop(self.synchronize_shard(account, shard).await?),
            None => {
                let is_found = |shard| find_shard().is_ok_and(|found| found == Some(shard));
                self.synchronize_until(account, is_found).await?;
            }
        }
        self.get_known_order(account, reference, pair)
    }

    /// Returns the state after the last update applied. The order may be in another pair of
    /// `pair`'s shard.
    pub fn get_known_order(
        &self,
        account: AccountId,
        reference: &OrderReference,
        pair: Option<&str>,
    ) -> ApiResult<OrderState> {
        let mut state = self.lock_state(account);
        let (shard, mut receipt_id) = (self.find_order_shard(&mut state, reference, pair)?, None);
        if let OrderReference::ClientOrderId(id) = reference {
            let mut records = state.list_id_records(id)?;
            records.retain(|record| shard.is_none_or(|shard| shard == record.shard));
            receipt_id = records.iter().find_map(|record| record.get_receipt_id());
            let is_final = shard.is_some() && !records.is_empty();
            if !is_final && state.queues.has_active_id(id, u64::MAX, shard) {
                return Err(describe_unknown_outcome("the request has no receipt yet"));
            }
        }
        let add_receipt_id = |error| ApiError { receipt_id, ..error };
        let shard = shard.ok_or_else(|| add_receipt_id(describe_unknown_order(reference)))?;
        let (id, _) = state.resolve_reference(reference, shard).map_err(add_receipt_id)?;
        if let Some(order) = state.find_order(id)? {
            return Ok(order);
        }
        state.check_not_pruned(reference, id)?;
        Err(add_receipt_id(describe_unknown_order(id)))
    }

    /// Returns `None` unless `command`, or a different request, has used `id` in its shard.
    pub fn find_outcome(
        &self,
        account: AccountId,
        id: &str,
        command: &Command,
    ) -> Option<ApiResult<Completion>> {
        let request = Request::new(Some(id.into()), command.clone());
        self.lock_state(account).find_original_result(&self.sdk.get_directory(), &request)
    }

    /// Returns the ID and the terms of an order that has a receipt.
    pub fn find_target(
        &self,
        account: AccountId,
        reference: &OrderReference,
        pair: Option<&str>,
    ) -> ApiResult<(OrderId, Order)> {
        let mut state = self.lock_state(account);
        let shard = self.find_order_shard(&mut state, reference, pair)?;
        let shard = shard.ok_or_else(|| describe_unknown_order(reference))?;
        state.find_target(&self.sdk.get_directory(), reference, shard)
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
