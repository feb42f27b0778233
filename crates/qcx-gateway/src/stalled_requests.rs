//! Counts the requests of a connection that wait for a stalled shard. They must not stop the
//! reading of the connection, whose later requests can be cancellations in other shards.

use crate::orders::{OrderEntry, Request};
use qcx_protocol::AccountId;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A shard counts as stalled once the account's feed has had no update for this long.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct ShardRequests {
    /// Each unanswered request holds a clone.
    counter: Arc<()>,
    /// The latest feed index seen, and when it was first seen.
    progress: Option<(u64, Instant)>,
}

pub struct StalledRequests {
    shards: Vec<ShardRequests>,
    /// Each request holds a clone if the search for its target waits for all shards.
    search_counter: Arc<()>,
}

impl StalledRequests {
    pub fn new(shard_count: usize) -> Self {
        let shards = std::iter::repeat_with(Default::default).take(shard_count).collect();
        Self { shards, search_counter: Arc::default() }
    }

    /// The request counts until the result is dropped.
    pub fn register_request(
        &self,
        orders: &OrderEntry,
        account: AccountId,
        request: &Request,
    ) -> Option<Arc<()>> {
        let shard = match (request.get_pair(), request.command.get_target_client_order_id()) {
            (Some(name), _) => orders.sdk.get_directory().find_pair(name).ok()?.shard,
            (_, Some(id)) => match orders.find_target_shard(account, &id) {
                Some(shard) => shard,
                None => return Some(self.search_counter.clone()),
            },
            _ => request.command.get_shard()?,
        };
        Some(self.shards.get(usize::from(shard.0))?.counter.clone())
    }

    /// `feed_indexes` has the index of the last update applied, by shard.
    pub fn count_requests(&mut self, feed_indexes: Vec<u64>, now: Instant) -> usize {
        let count_stalled = |(shard, feed_index): (&mut ShardRequests, u64)| {
            shard.progress.take_if(|(index, _)| *index != feed_index);
            let (_, since) = *shard.progress.get_or_insert((feed_index, now));
            (now - since >= MIN_STALL_DURATION).then(|| Arc::strong_count(&shard.counter) - 1)
        };
        let counts = self.shards.iter_mut().zip(feed_indexes).filter_map(count_stalled);
        let stalled_count = counts.reduce(|total, count| total + count);
        stalled_count.map_or(0, |count| count + Arc::strong_count(&self.search_counter) - 1)
    }
}
