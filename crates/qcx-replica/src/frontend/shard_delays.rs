//! Which requests add to the delay of a group's slow shards.
//!
//! A sealed request hides its shard, so it counts as one for the slowest shard to which its account's
//! committed requests have gone. An account thus gets one burst into a slow shard before it is shed.

use crate::execution::ExecutedBatch;
use foldhash::HashMap;
use qcx_protocol::{AccountId, PublicKey, ShardId, SignedRequest, Timestamp};
use std::time::Duration;

/// Accounts are attributed to shards until no shard has had a delay for this long. An expiry for each
/// account would let many accounts take turns.
const ATTRIBUTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct ShardDelays {
    /// `ExecutedBatch::shard_delays` of the latest batch, and the largest of them.
    delays: HashMap<ShardId, Duration>,
    max_delay: Duration,
    last_delay_at: Timestamp,
    account_shards: HashMap<AccountId, ShardId>,
}

impl ShardDelays {
    /// Anyone can name an account in a request, so only one that passes `is_account_key` counts.
    pub fn record_batch(
        &mut self,
        batch: &ExecutedBatch,
        is_account_key: impl Fn(&(AccountId, PublicKey)) -> bool,
        now: Timestamp,
    ) {
        if now - self.last_delay_at > ATTRIBUTION_TIMEOUT {
            self.account_shards = HashMap::default();
        }
        self.delays = batch.shard_delays.iter().copied().collect();
        self.max_delay = self.delays.values().max().copied().unwrap_or_default();
        if !self.delays.is_empty() {
            self.last_delay_at = now;
        }
        for &(sender @ (account, _), shard) in &batch.delayed_senders {
            let known_delay = self.account_shards.get(&account).map(|&it| self.get_delay(it));
            if known_delay < Some(self.get_delay(shard)) && is_account_key(&sender) {
                self.account_shards.insert(account, shard);
            }
        }
    }

    fn get_delay(&self, shard: ShardId) -> Duration {
        self.delays.get(&shard).copied().unwrap_or_default()
    }

    /// Returns how far all shards of `request` execute ahead of the slowest one. `is_account` is whether
    /// the request comes from its account's own key.
    pub fn compute_lead(&self, request: &SignedRequest, is_account: bool) -> Duration {
        let delay = if request.get_seal().is_none_or(|seal| seal.is_shard_declared) {
            request.iter_part_summaries().map(|part| self.get_delay(part.shard)).max()
        } else if is_account {
            self.account_shards.get(&request.account).map(|&shard| self.get_delay(shard))
        } else {
            Some(self.max_delay)
        };
        self.max_delay - delay.unwrap_or_default()
    }
}
