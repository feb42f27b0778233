//! What a load thread knows about each of its accounts in each shard.

use foldhash::HashMap;
use qcx_client::{ClientConfig, ClientCore, CoreIndex, InputError, Origin};
use qcx_protocol::*;

/// An account in one shard.
pub type OriginId = (ShardId, AccountId);

pub struct OriginState {
    pub client: CoreIndex,
    pub origin: Origin,
    pub public_key: PublicKey,
    pub highest_number: Option<OrderNumber>,
    pub pending_row_count: usize,
    /// Whether a row was refused since `pending_row_count` was last 0. Later rows wait for it.
    pub was_refused: bool,
    /// When a row last completed, or became the only pending one.
    pub last_progress_at: Timestamp,
    /// The next index of a feed that waits for the account's login.
    pub suspended_feed_index: Option<u64>,
    may_be_queueing: bool,
}

impl OriginState {
    fn new(client: CoreIndex, origin: Origin, public_key: PublicKey) -> Self {
        Self {
            client,
            origin,
            public_key,
            highest_number: None,
            pending_row_count: 0,
            was_refused: false,
            last_progress_at: Timestamp::ZERO,
            suspended_feed_index: None,
            may_be_queueing: false,
        }
    }

    /// Returns whether the SDK is certain to send the row at its next flush. It queues rows at its
    /// limit of requests in flight, and during the backoff after a refusal or an expiry.
    pub fn add_pending_row(
        &mut self,
        number: OrderNumber,
        max_requests_in_flight: usize,
        now: Timestamp,
    ) -> bool {
        if self.pending_row_count == 0 {
            (self.last_progress_at, self.may_be_queueing) = (now, false);
        }
        self.may_be_queueing |= self.was_refused
            || now - self.last_progress_at > ClientConfig::DEFAULT_REQUEST_LIFETIME / 2;
        self.highest_number = self.highest_number.max(Some(number));
        self.pending_row_count += 1;
        !self.may_be_queueing && self.pending_row_count <= max_requests_in_flight
    }
}

/// An index into `OriginTable::states`.
pub type OriginIndex = u32;

/// The timed phase uses indexes, because a state can then be prefetched.
#[derive(Default)]
pub struct OriginTable {
    pub states: Vec<OriginState>,
    pub indexes: HashMap<OriginId, OriginIndex>,
}

impl OriginTable {
    /// Logs `secret_key` in at `shards` through `core`, which is that of `client`.
    pub fn add_account(
        &mut self,
        core: &mut ClientCore,
        client: CoreIndex,
        account: AccountId,
        secret_key: SecretKey,
        shards: impl IntoIterator<Item = ShardId>,
    ) -> Result<(), InputError> {
        let public_key = secret_key.public_key();
        let key = core.add_key(secret_key);
        for shard in shards {
            core.log_in(key, shard)?;
            self.indexes.insert((shard, account), self.states.len() as OriginIndex);
            self.states.push(OriginState::new(client, Origin { shard, account, key }, public_key));
        }
        Ok(())
    }
}

impl std::ops::Index<&OriginId> for OriginTable {
    type Output = OriginState;

    fn index(&self, origin: &OriginId) -> &OriginState {
        &self.states[self.indexes[origin] as usize]
    }
}
