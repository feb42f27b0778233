//! Resolves a pair's name. No shard knows whether another one lists the same name.

use super::Client;
use crate::{ClientError, Pair};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use qcx_protocol::ShardId;
use std::collections::BTreeSet;
use std::sync::{MutexGuard, PoisonError};
use std::time::Duration;

/// A pair trades without the other shards, so they get only this long to answer.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Reads the current listing of a pair. Find it again after `RejectReason::PairDelisted`,
    /// because a change of the tick size replaces the listing.
    ///
    /// The first call for a name that the genesis lacks waits up to 1 s for the other shards,
    /// and fails with `AmbiguousPair` if one of them has listed the name too.
    pub async fn find_pair(&self, name: &str) -> Result<Pair, ClientError> {
        let pair = self.read_listing(name).await?;
        if self.get_resolved_shard(name).is_some() {
            return Ok(pair);
        }
        let client = &self.with_timeout(SEARCH_TIMEOUT.min(self.timeout / 2));
        let shards = (0..self.genesis().shard_groups.len() as u16).map(ShardId);
        join_all(shards.filter(|&shard| shard != pair.shard).map(|shard| async move {
            if let Err(error) = client.get_markets(shard).await {
                tracing::warn!(%shard, name, %error, "cannot check for a second listing of the pair");
            }
        }))
        .await;
        self.lock_searched_names().insert(pair.market.name);
        self.get_directory().find_pair(name).cloned()
    }

    /// Returns the shard of a genesis pair, or of one that `find_pair` has returned. It sends nothing.
    pub fn get_resolved_shard(&self, name: &str) -> Option<ShardId> {
        let directory = self.get_directory();
        let pair = directory.find_pair(name).ok()?;
        (directory.is_genesis_name(name) || self.lock_searched_names().contains(&pair.name))
            .then_some(pair.shard)
    }

    fn lock_searched_names(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.shared.searched_names.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn read_listing(&self, name: &str) -> Result<Pair, ClientError> {
        let shards = match self.get_directory().find_pair(name) {
            Ok(pair) => pair.shard.0..pair.shard.0 + 1,
            Err(ClientError::UnknownPair(_)) => 0..self.genesis().shard_groups.len() as u16,
            Err(error) => return Err(error),
        };
        let mut reads = FuturesUnordered::from_iter(
            shards
                .map(ShardId)
                .map(|shard| async move { self.get_markets(shard).await.map(|_| shard) }),
        );
        // The pair needs only its own shard's answer. That it is not listed needs all of them.
        let mut error = ClientError::UnknownPair(name.to_owned());
        while let Some(result) = reads.next().await {
            match (result, self.get_directory().find_pair(name)) {
                (Ok(shard), Ok(pair)) if pair.shard == shard => return Ok(pair.clone()),
                (_, Err(error @ ClientError::AmbiguousPair(_))) => return Err(error),
                (Ok(_), _) => {}
                (Err(read_error), _) => error = read_error,
            }
        }
        Err(error)
    }
}
