//! Finds the shards in which an account is registered, without polling.
//!
//! Most accounts use few shards. The other shards get no task and no subscription, and the accounts
//! that start together share their reads.

use super::entry::{Activation, OrderEntry};
use crate::error::{ApiResult, ErrorCode, GatewayError};
use crate::values::iter_shards;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use qcx_client::{Client, ClientError};
use qcx_protocol::message::FeedReader;
use qcx_protocol::query::{Query, QueryResult};
use qcx_protocol::{AccountId, ShardId, Timestamp};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::sync::{OnceCell, mpsc, oneshot};

const MAX_BATCH_SIZE: usize = 256;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct FeedStatus {
    /// 0 if the account is not registered or its key may not read it.
    index: u64,
    pub is_registered: bool,
    /// The consensus time at which `is_registered` held.
    pub time: Timestamp,
}

pub type IndexRequest = (FeedReader, oneshot::Sender<FeedStatus>);

/// Returns whether each of `accounts` is registered, and the consensus time of that state.
async fn read_registrations(
    sdk: &Client,
    shard: ShardId,
    accounts: Vec<AccountId>,
) -> Result<(Vec<bool>, Timestamp), ClientError> {
    let read = sdk.read_state(shard, Query::Registrations(accounts)).await?;
    match read.value {
        QueryResult::Registrations(flags) => Ok((flags, read.time)),
        _ => Err(ClientError::UnexpectedAnswer),
    }
}

/// Answers each request from a read that starts after it. It retries while a caller waits.
pub async fn serve_index_requests(
    sdk: Client,
    shard: ShardId,
    mut requests: mpsc::UnboundedReceiver<IndexRequest>,
) -> Result<(), GatewayError> {
    let (mut batch, listings_read) = (Vec::new(), OnceCell::new());
    while !batch.is_empty() || requests.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        let readers: Vec<_> = batch.iter().map(|(reader, _)| *reader).collect();
        let accounts: Vec<_> = readers.iter().map(|reader| reader.account).collect();
        let indexes = sdk.get_feed_indexes(shard, &readers);
        // The directory starts with the genesis listings, and requests wait for the first answer.
        let listings = listings_read.get_or_try_init(|| sdk.get_markets(shard).map_ok(drop));
        match tokio::try_join!(indexes, read_registrations(&sdk, shard, accounts), listings) {
            Ok((indexes, (flags, time), ())) => {
                for (((_, reply), index), is_registered) in batch.drain(..).zip(indexes).zip(flags)
                {
                    // A caller may have timed out.
                    let _ = reply.send(FeedStatus { index, is_registered, time });
                }
            }
            Err(error) => {
                tracing::warn!(%shard, %error, "cannot read the accounts' feed indexes");
                tokio::time::sleep(RETRY_INTERVAL).await;
                batch.extend(std::iter::from_fn(|| requests.try_recv().ok()));
                batch.retain(|(_, reply)| !reply.is_closed());
            }
        }
    }
    Ok(())
}

impl OrderEntry {
    /// It has no timeout.
    pub(super) async fn read_feed_status(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<FeedStatus> {
        let (key, (reply, index)) =
            (self.accounts[&account].key.borrow().public_key(), oneshot::channel());
        // A failure drops `reply`.
        let _ =
            self.index_requests[usize::from(shard.0)].send((FeedReader { account, key }, reply));
        index.await.map_err(|_| ErrorCode::Unavailable.with_message("the gateway is stopping"))
    }

    /// Starts to follow a feed that has an update, or ends the wait after its last failure.
    pub(super) fn activate_feed(&self, account: AccountId, shard: ShardId) {
        let feed = self.get_feed(account, shard);
        if feed.is_followed.swap(true, SeqCst) {
            feed.activity.notify_one();
        } else {
            // This fails only while the gateway stops.
            let _ = self.activations.send(Activation::Feed(account, shard));
        }
    }

    /// Returns when a registration may have been missed.
    pub(super) async fn discover_feeds(self: &Arc<Self>, account: AccountId) {
        let mut announcements = self.get_account(account).watch_new_feeds();
        let (mut due_shards, mut reading_shards) =
            (BTreeSet::from_iter(iter_shards(&self.sdk)), BTreeSet::new());
        let mut reads = FuturesUnordered::new();
        loop {
            // A read in progress may precede the announced update, so its shard stays due.
            for shard in due_shards.extract_if(.., |&shard| reading_shards.insert(shard)) {
                reads
                    .push(self.read_feed_status(account, shard).map(move |status| (shard, status)));
            }
            tokio::select! {
                announcement = announcements.next() => match announcement {
                    Some(shard) => _ = due_shards.insert(shard),
                    None => return,
                },
                Some((shard, Ok(FeedStatus { index, .. }))) = reads.next() => {
                    reading_shards.remove(&shard);
                    self.get_feed(account, shard).set_start_index(index);
                    self.dispatch_calls(account, |_| ());
                    if index > 0 || self.is_registered(account, shard) {
                        self.activate_feed(account, shard);
                    }
                }
            }
        }
    }
}
