//! Opens a feed's queue, and checks that a position in it has survived every disaster recovery.

use super::worker::Subscriber;
use super::{Account, Client, Verified, extract_result};
use crate::{ClientError, ClientEvent, FeedId};
use futures_channel::mpsc;
use futures_util::StreamExt;
use qcx_protocol::query::{AccountQuery, Query, QueryResult, ReadAnswer, ShardMarkets};
use qcx_protocol::{Epoch, Sequence, ShardId, compute_recovery_epoch};

pub(super) type EventReceiver = mpsc::Receiver<Result<ClientEvent, ClientError>>;

/// A position in a feed. A disaster recovery reuses the indexes of the updates that it has lost,
/// so an index alone identifies a position only before the first recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FeedCursor {
    pub next_index: u64,
    /// `compute_recovery_epoch` of the shard when `next_index` was obtained. With `None`, the
    /// caller detects recoveries itself.
    pub recovery_epoch: Option<u64>,
}

impl FeedCursor {
    /// The position after a state that was read with `feed_index` and `Verified::sequence`.
    pub fn from_state(feed_index: u64, sequence: Sequence) -> Self {
        Self { next_index: feed_index + 1, recovery_epoch: Some(compute_recovery_epoch(sequence)) }
    }

    pub fn new_unchecked(next_index: u64) -> Self {
        Self { next_index, recovery_epoch: None }
    }
}

impl From<u64> for FeedCursor {
    fn from(next_index: u64) -> Self {
        Self { next_index, recovery_epoch: Some(0) }
    }
}

#[derive(Clone)]
pub(super) enum FeedSource {
    Account(Account, ShardId),
    Market(Client, ShardId),
}

impl FeedSource {
    /// The queue has a `CommitteeChanged` before the first update of that epoch.
    pub fn open_queue(&self, next_index: u64) -> EventReceiver {
        let (Self::Account(Account { client, .. }, _) | Self::Market(client, _)) = self;
        let (sender, receiver) = mpsc::channel(client.shared.subscription_queue_capacity);
        match *self {
            Self::Account(ref account, shard) => {
                account.send_command(shard, move |worker, origin, _| {
                    let subscriber = Subscriber { origin: Some(origin), next_index, sender };
                    worker.add_subscriber(FeedId::Account(shard, origin.account), subscriber);
                })
            }
            Self::Market(ref client, shard) => client.shared.worker.send_command(move |worker| {
                let subscriber = Subscriber { origin: None, next_index, sender };
                worker.add_subscriber(FeedId::Market(shard), subscriber);
            }),
        }
        receiver
    }

    /// Returns `cursor` with the shard's current recovery epoch.
    pub async fn validate_cursor(self, cursor: FeedCursor) -> Result<FeedCursor, ClientError> {
        let FeedCursor { next_index, recovery_epoch: Some(cursor_epoch) } = cursor else {
            return Ok(cursor);
        };
        let markets = extract_result!(self.read_any_chain(Query::Markets).await?, Markets)?;
        let recovery_epoch = compute_recovery_epoch(markets.sequence);
        // Every header after a later recovery has a committee epoch above `cursor_epoch`.
        let is_valid = next_index == 1
            || cursor_epoch == recovery_epoch
            || (cursor_epoch < recovery_epoch
                && next_index - 1 <= self.read_latest_index(&markets.value).await?
                && u64::from(self.fetch_header_epoch(next_index - 1).await?) <= cursor_epoch);
        if !is_valid {
            return Err(ClientError::StaleFeedCursor { next_index, recovery_epoch });
        }
        Ok(FeedCursor { next_index, recovery_epoch: Some(recovery_epoch) })
    }

    async fn read_any_chain(&self, query: Query) -> Result<Verified<QueryResult>, ClientError> {
        let (Self::Account(Account { ref client, .. }, shard) | Self::Market(ref client, shard)) =
            *self;
        let answer =
            client.call_worker(move |worker, reply| worker.start_chain_read(shard, query, reply));
        let ReadAnswer { height, time, sequence, result, .. } = *answer.await?;
        Ok(Verified { value: result?, height, time, sequence })
    }

    async fn read_latest_index(&self, markets: &ShardMarkets) -> Result<u64, ClientError> {
        Ok(match (self, markets.listings.first()) {
            (Self::Account(account, _), _) => {
                let (account, key) = (account.id(), account.key.public_key());
                let query = Query::Account { account, key, query: AccountQuery::Summary };
                extract_result!(self.read_any_chain(query).await?, Summary)?.value.feed_index
            }
            (Self::Market(..), Some(listing)) => {
                let query = Query::Depth { pair: listing.market.pair, max_levels: 0 };
                extract_result!(self.read_any_chain(query).await?, Depth)?.value.feed_index
            }
            (Self::Market(..), None) => 0,
        })
    }

    async fn fetch_header_epoch(&self, index: u64) -> Result<Epoch, ClientError> {
        let mut receiver = self.open_queue(index);
        loop {
            match receiver.next().await.ok_or(ClientError::Stopped)?? {
                ClientEvent::AccountUpdate(update) => return Ok(update.header().epoch),
                ClientEvent::MarketUpdate(_, certificate) => return Ok(certificate.header().epoch),
                _ => {}
            }
        }
    }
}
