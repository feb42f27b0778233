//! Finds the shard that records all client order IDs of an account. It is the shard in which the
//! account was registered first, so it is the same for every gateway and never changes.

use super::entry::OrderEntry;
use super::keys::Key;
use super::state::{State, describe_unknown_outcome};
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::{ReceiptId, iter_shards};
use futures_util::future::try_join_all;
use qcx_protocol::{AccountId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Registrations within this time of the first count as simultaneous, and the lowest shard among
/// them is the home shard. `qcx onboard` would otherwise give each account a random one.
const REGISTRATION_WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeShard {
    pub shard: ShardId,
    /// False if an earlier release has used IDs in other shards, for which it made no claims.
    pub has_all_ids: bool,
}

impl State {
    pub fn set_home_shard(&mut self, home: HomeShard) {
        if self.home.replace(home) != Some(home) {
            self.store.insert(Key::HomeShard(self.account), &home);
        }
    }
}

impl OrderEntry {
    /// Reads the account's feed in every shard, unless a tag has named the home shard.
    pub(super) async fn determine_home_shard(&self, account: AccountId) -> ApiResult<()> {
        if self.lock_state(account).home.is_some() {
            return Ok(());
        }
        match self.compare_registrations(account).await {
            _ if self.lock_state(account).home.is_some() => Ok(()),
            Ok(()) => Err(ErrorCode::Forbidden
                .with_message(format!("account {account} is not registered in any shard"))),
            Err(error) if error.code == ErrorCode::Forbidden => {
                Err(describe_unknown_outcome(format_args!(
                    "to find the home shard of account {account}, its key needs the read scope in \
                     every shard in which it is registered"
                )))
            }
            Err(error) => Err(error),
        }
    }

    /// Sets the home shard, unless the account is not registered.
    async fn compare_registrations(&self, account: AccountId) -> ApiResult<()> {
        let (shards, _) = self.read_permitted_feeds(account).await?;
        if shards.is_empty() {
            return Ok(());
        }
        if let Some(&shard) = shards.first().filter(|&&shard| shard != ShardId(0)) {
            // A lower shard can still register the account within the window.
            let end_time = self.read_registration_time(account, shard).await? + REGISTRATION_WINDOW;
            while let time = self.get_account(account).get_summary(shard).await?.time
                && time <= end_time
            {
                tokio::time::sleep(end_time - time).await;
            }
        }
        // These reads follow all updates of the first ones, so they miss no earlier registration.
        let (shards, is_complete) = self.read_permitted_feeds(account).await?;
        let Some(shard) = self.find_first_registration(account, &shards).await? else {
            return Ok(());
        };
        let has_imports = !self.list_unpublished_labels(account)?.is_empty();
        let (mut state, mut has_all_ids) = (self.lock_state(account), is_complete);
        for other in shards.into_iter().filter(|&other| other != shard) {
            let tag_count = state.store.get::<u64>(Key::TagCount(account, other))?;
            has_all_ids &= !has_imports && tag_count.is_none();
        }
        if state.home.is_none() {
            state.set_home_shard(HomeShard { shard, has_all_ids });
        }
        Ok(())
    }

    pub(super) async fn read_all_feeds(&self, account: AccountId) -> ApiResult<()> {
        let reads = iter_shards(&self.sdk).map(|shard| self.synchronize_shard(account, shard));
        try_join_all(reads).await.map(drop)
    }

    /// Returns the shards in which the account is registered, and whether its key may read all.
    async fn read_permitted_feeds(&self, account: AccountId) -> ApiResult<(Vec<ShardId>, bool)> {
        let read_feed = |shard| async move {
            match self.synchronize_shard(account, shard).await {
                Err(error) if error.code == ErrorCode::Forbidden => Ok(Some((shard, false))),
                result => result.map(|summary| summary.map(|_| (shard, true))),
            }
        };
        let feeds = try_join_all(iter_shards(&self.sdk).map(read_feed)).await?;
        let (shards, permissions): (_, Vec<_>) = feeds.into_iter().flatten().unzip();
        Ok((shards, !permissions.contains(&false)))
    }

    async fn find_first_registration(
        &self,
        account: AccountId,
        shards: &[ShardId],
    ) -> ApiResult<Option<ShardId>> {
        if let &[shard] = shards {
            return Ok(Some(shard));
        }
        let mut registrations = Vec::new();
        for &shard in shards {
            registrations.push((shard, self.read_registration_time(account, shard).await?));
        }
        let end_time = registrations.iter().map(|&(_, time)| time + REGISTRATION_WINDOW).min();
        let mut simultaneous =
            registrations.into_iter().filter(|&(_, time)| Some(time) <= end_time);
        Ok(simultaneous.next().map(|(shard, _)| shard))
    }

    async fn read_registration_time(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<Timestamp> {
        let id = ReceiptId { shard, feed_index: 1 };
        let update = self.lock_state(account).load_update(id);
        Ok(match update {
            Err(StoreError::Pruned(_) | StoreError::MissingRecord) => {
                self.get_receipt(account, id).await?.certificate.header.time
            }
            update => update?.time.0,
        })
    }
}
