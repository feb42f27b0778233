//! The WebSocket channel `balances`. Account updates carry no balances, so it reads them after each.

use super::account::describe_balances;
use super::responder::SubscriptionResponder;
use super::streams::Subscriber;
use crate::error::{ApiError, ErrorCode};
use crate::values::iter_shards;
use qcx_protocol::{AccountId, ShardId};
use serde_json::json;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;

/// The least time between two reads of one shard.
const READ_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Subscriber {
    pub async fn stream_balances(
        self,
        account: AccountId,
        responder: SubscriptionResponder,
    ) -> Option<()> {
        self.services.orders.wait_until_started(account).await;
        let mut reports = self.services.orders.subscribe_reports(account);
        responder.into_inner().send_result(Ok(()));
        let feed_indexes: Vec<_> =
            reports.last_indexes.iter().copied().map(watch::Sender::new).collect();
        let shard_streams =
            (iter_shards(&self.services.sdk).zip(&feed_indexes)).map(|(shard, index)| {
                Box::pin(self.stream_shard_balances(account, shard, index.subscribe()))
            });
        let mut shard_streams = futures_util::stream::FuturesUnordered::from_iter(shard_streams);
        let follow_feeds = async {
            loop {
                let id = match reports.next_update().await {
                    Ok(update) => update.receipt_id,
                    Err(error) => return ApiError::from(error),
                };
                feed_indexes[usize::from(id.shard.0)].send_replace(id.feed_index);
            }
        };
        let error = tokio::select! {
            error = follow_feeds => error,
            _ = futures_util::StreamExt::next(&mut shard_streams) => return None,
        };
        // A shard's stream may hold the subscription's slot.
        drop(shard_streams);
        self.send_message(&json!({"type": "error", "id": null, "error": error})).await
    }

    /// `feed_index` is that of the account's latest update in `shard`.
    async fn stream_shard_balances(
        &self,
        account: AccountId,
        shard: ShardId,
        mut feed_index: watch::Receiver<u64>,
    ) -> Option<()> {
        let (services, mut sent_balances) = (&self.services, None);
        loop {
            let mut read_index = *feed_index.borrow();
            let read = async {
                self.reader.quota.admit_request()?;
                services.orders.synchronize_shard(account, shard).await
            };
            match read.await {
                Ok(Some(summary)) => {
                    read_index = summary.feed_index;
                    if sent_balances.as_ref() != Some(&summary.balances) {
                        let balances = describe_balances(services, shard, &summary);
                        let message = json!({
                            "type": "snapshot", "channel": "balances", "shard": shard,
                            "feed_index": read_index, "balances": balances,
                        });
                        self.send_message(&message).await?;
                        sent_balances = Some(summary.balances);
                    }
                }
                // A registration, or the grant of a key, is an update too.
                Ok(None) | Err(ApiError { code: ErrorCode::Forbidden, .. }) => {}
                Err(_) => {
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
            }
            sleep(READ_INTERVAL).await;
            feed_index.wait_for(|&index| index > read_index).await.ok()?;
        }
    }
}
