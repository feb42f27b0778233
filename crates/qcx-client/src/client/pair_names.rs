//! Resolves a pair's name by the rule of `qcx_protocol::pair_name`.

use super::Client;
use crate::{ClientError, Pair};
use futures_util::stream::{FuturesOrdered, StreamExt};
use qcx_protocol::ShardId;

impl Client {
    /// Reads the current listing of a pair. Find it again after `RejectReason::PairDelisted`,
    /// because a change of the tick size replaces the listing.
    ///
    /// It fails with `UnknownPair` only if the shards that could have the name have answered.
    pub async fn find_pair(&self, name: &str) -> Result<Pair, ClientError> {
        let client = self.start_timeout().with_concealed_reads();
        if let Some(shard) = client.find_assigned_shard(name).await? {
            client.get_markets(shard).await?;
        }
        self.get_directory().find_pair(name).cloned()
    }

    /// Returns the shard of a pair, which never changes. Only the first use of a name that the
    /// genesis lacks needs a read.
    pub async fn find_pair_shard(&self, name: &str) -> Result<ShardId, ClientError> {
        match self.get_directory().find_pair(name).map(|pair| pair.shard) {
            Ok(shard) => Ok(shard),
            Err(_) => Ok(self.find_pair(name).await?.shard),
        }
    }

    /// Returns the shard to which `name` belongs, even if that shard has not listed the pair yet.
    /// `None` means that the name was unused at the time of the call.
    pub async fn find_assigned_shard(&self, name: &str) -> Result<Option<ShardId>, ClientError> {
        let deciding_shards = self.get_directory().iter_deciding_shards(name);
        let mut reads =
            FuturesOrdered::from_iter(deciding_shards.map(|shard| self.get_markets(shard)));
        loop {
            if let Some(shard) = self.get_directory().get_assigned_shard(name) {
                return Ok(Some(shard));
            }
            if reads.next().await.transpose()?.is_none() {
                return Ok(None);
            }
        }
    }
}
