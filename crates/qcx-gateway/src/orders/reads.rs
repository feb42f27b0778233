//! Reads of an account's orders.

use super::command::OrderReference;
use super::entry::OrderEntry;
use super::report::OrderState;
use super::state::{describe_unknown_order, describe_unknown_outcome};
use crate::error::{ApiResult, ErrorCode};
use crate::values::{OrderId, iter_shards};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qcx_client::{ClientError, InputError};
use qcx_protocol::event::Order;
use qcx_protocol::query::{AccountSummary, QueryError};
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
        if self.sdk.genesis().get_group(shard).is_none() {
            return Err(ClientError::Input(InputError::UnknownShard(shard)).into());
        }
        let synchronize = async {
            let Some(summary) = self.read_summary(account, shard).await? else { return Ok(None) };
            let feed = self.get_feed(account, shard);
            self.activate_feed(account, shard);
            feed.wait_until(|index| index >= summary.feed_index).await;
            Ok(Some(summary))
        };
        tokio::time::timeout(self.timeout, synchronize).await.unwrap_or_else(|_| {
            let message = format!("the account feed of shard {shard} could not be read in time");
            Err(ErrorCode::Unavailable.with_message(message))
        })
    }

    async fn read_summary(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<Option<AccountSummary>> {
        if !self.is_registered(account, shard) && self.read_feed_index(account, shard).await? == 0 {
            return Ok(None);
        }
        let called_at = Instant::now();
        let mut last_read = self.get_feed(account, shard).summary_read.lock().await;
        if let Some((started_at, result)) = last_read.as_deref()
            && *started_at > called_at
        {
            return result.clone();
        }
        let (started_at, is_registered) = (Instant::now(), self.is_registered(account, shard));
        let result = match self.get_account(account).get_summary(shard).await {
            // For a registered account, this error means that its key has been revoked.
            Err(ClientError::Query(QueryError::Unauthorized)) if !is_registered => Ok(None),
            result => result.map(|summary| Some(summary.value)).map_err(Into::into),
        };
        last_read.insert(Box::new((started_at, result))).1.clone()
    }

    /// Synchronizes `shard`, or all shards if it is `None`. It ends early once `is_found` holds, so
    /// that a stalled shard delays only the searches that find nothing.
    pub(super) async fn synchronize_until(
        &self,
        account: AccountId,
        shard: Option<ShardId>,
        is_found: impl Fn(ShardId) -> bool,
    ) -> ApiResult<()> {
        let shards = iter_shards(&self.sdk).filter(|&other| shard.is_none_or(|id| id == other));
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
            None => self.synchronize_until(account, None, |id| find_shard() == Some(id)).await?,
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
        let (id, submitted) = state.resolve_reference(reference)?;
        if let Some(order) = state.find_order(id)? {
            return Ok(order);
        }
        if submitted.is_some() {
            return Err(describe_unknown_outcome("the order has no receipt yet"));
        }
        state.check_not_pruned(reference, id)?;
        Err(describe_unknown_order(id))
    }

    /// Returns the ID and the terms of an order, which may still be in flight.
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
