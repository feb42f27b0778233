//! The connections and files that the market data of all shards shares.

use super::history_files::HistoryFiles;
use super::trades::TradeHistory;
use crate::error::{ApiResult, ErrorCode, GatewayError};
use qcx_client::{Client, ClientConfig, ClientError};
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
    /// On `live_sdk`, a backfill would rewind the live feed.
    backfill_sdk: Client,
    pub files: HistoryFiles,
    pub timeout: Duration,
    range_permits: Semaphore,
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
            backfill_sdk: Client::new(sdk.genesis(), topology, sdk_config)?,
            files: HistoryFiles::open(data_directory, sdk.cluster_id())?,
            sdk,
            timeout,
            range_permits: Semaphore::new(MAX_CONCURRENT_RANGES),
        })
    }

    pub async fn set_topology(&self, topology: Topology) -> Result<(), ClientError> {
        self.live_sdk.set_topology(topology.clone()).await?;
        self.backfill_sdk.set_topology(topology).await
    }

    pub async fn read_range(&self, shard: ShardId, indexes: Range<u64>) -> ApiResult<TradeHistory> {
        let _permit = self.range_permits.acquire().await;
        let started_at = Instant::now();
        let mut feed = self
            .backfill_sdk
            .subscribe_market(shard, qcx_client::FeedCursor::new_unchecked(indexes.start));
        let mut history = None;
        while feed.next_index() < indexes.end {
            let update = timeout(self.timeout, feed.next_update()).await.map_err(|_| {
                let message = format!("no node delivered market update {}", feed.next_index());
                ErrorCode::Unavailable.with_message(message)
            })??;
            let create_history = || TradeHistory::new(indexes.start, feed.time());
            history.get_or_insert_with(create_history).append_update(&update, feed.time());
        }
        drop(feed);
        if indexes.start > 1 {
            // A duty cycle of 50% leaves the nodes' history threads time for other lookups.
            sleep(started_at.elapsed()).await;
        }
        Ok(history.expect("indexes is not empty"))
    }
}
