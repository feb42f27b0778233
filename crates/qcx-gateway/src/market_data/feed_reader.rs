//! The connections and files that the market data of all shards shares.

use super::history_files::HistoryFiles;
use super::trades::TradeHistory;
use crate::error::{ApiResult, ErrorCode, GatewayError};
use crate::shared_read::LatestRead;
use qcx_client::{Client, ClientConfig, ClientError, Pair};
use qcx_protocol::ShardId;
use qcx_protocol::topology::Topology;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const MAX_CONCURRENT_RANGES: usize = 2;

pub struct FeedReader {
    /// The client of order entry, whose reads are no older than any receipt that it has returned.
    pub sdk: Client,
    /// On `sdk`, market feeds would delay the verification of receipts.
    pub live_sdk: Client,
    sdk_config: ClientConfig,
    pub files: HistoryFiles,
    pub timeout: Duration,
    range_permits: Semaphore,
    /// By shard.
    index_reads: Vec<LatestRead<ApiResult<u64>>>,
}

impl FeedReader {
    pub fn new(
        sdk: Client,
        topology: &Topology,
        sdk_config: ClientConfig,
        data_directory: &Path,
        timeout: Duration,
    ) -> Result<Self, GatewayError> {
        let sdk_config = ClientConfig { connects_on_demand: true, ..sdk_config };
        Ok(Self {
            live_sdk: Client::new(sdk.genesis(), topology, sdk_config.clone())?
                .with_timeout(timeout),
            sdk_config,
            files: HistoryFiles::open(data_directory, sdk.cluster_id())?,
            index_reads: sdk.genesis().shard_groups.iter().map(|_| Default::default()).collect(),
            sdk,
            timeout,
            range_permits: Semaphore::new(MAX_CONCURRENT_RANGES),
        })
    }

    pub async fn set_topology(&self, topology: Topology) -> Result<(), ClientError> {
        self.live_sdk.set_topology(topology).await
    }

    /// Reads the index of the latest update in the shard of `pair`. All of the shard's readers share
    /// one read at a time, so that their number delays no order.
    pub async fn read_latest_index(&self, pair: &Pair) -> ApiResult<u64> {
        let read = async { Ok(self.sdk.get_depth(pair, 1).await?.value.feed_index) };
        let read = self.index_reads[usize::from(pair.shard.0)].join_next_read(read);
        timeout(self.timeout, read).await.unwrap_or(Err(super::describe_outage(pair.shard)))
    }

    pub async fn read_range(&self, shard: ShardId, indexes: Range<u64>) -> ApiResult<TradeHistory> {
        let _permit = self.range_permits.acquire().await;
        let started_at = Instant::now();
        // On `live_sdk`, a backfill would rewind the live feed. A client that stays unconnected
        // until its first range would not learn of the keys that have retired since the start.
        let topology = self.sdk.get_topology().await?;
        let committee_changes = self.sdk.get_status().await?.committee_changes;
        let config =
            ClientConfig { committee_changes, seed: rand::random(), ..self.sdk_config.clone() };
        let sdk = Client::new(self.sdk.genesis(), &topology, config)?;
        let mut feed =
            sdk.subscribe_market(shard, qcx_client::FeedCursor::new_unchecked(indexes.start));
        let mut history = None;
        while feed.next_index() < indexes.end {
            let update = timeout(self.timeout, feed.next_update()).await.map_err(|_| {
                let message = format!("no node delivered market update {}", feed.next_index());
                ErrorCode::Unavailable.with_message(message)
            })??;
            let create_history = || TradeHistory::new(indexes.start, feed.time());
            history.get_or_insert_with(create_history).append_update(
                &update,
                feed.time(),
                feed.header_time(),
            );
        }
        drop((feed, sdk));
        if indexes.start > 1 {
            // A duty cycle of 50% leaves the nodes' history threads time for other lookups.
            sleep(started_at.elapsed()).await;
        }
        Ok(history.expect("indexes is not empty"))
    }
}
