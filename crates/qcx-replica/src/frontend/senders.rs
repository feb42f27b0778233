//! What a frontend knows about each sender. A request needs only its sender's record.

use super::admission::DISK_FULL_MIXED_LIMIT;
use super::rate::RateEstimator;
use super::{FrontendConfig, RateLimit};
use crate::ConnectionId;
use crate::ordering::SenderKind;
use foldhash::HashMap;
use qcx_protocol::prefetch::{PrefetchQueue, prefetch};
use qcx_protocol::rate_limit::TokenBucket;
use qcx_protocol::{AccountId, PublicKey, Timestamp};
use qcx_sequencer::PartitionedMap;
use std::time::Duration;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// The usage of approvals whose offered rate has decayed below this value is deleted.
const IDLE_RATE: f64 = 0.001;

/// All keys that an account can have at once then sustain half the rate of their shared limit.
const ENTRY_RATE_DIVISOR: u64 = 2 * qcx_protocol::event::MAX_API_KEYS as u64;

const CHUNK_LENGTH: usize = 256;

/// The index of an `AccountRecord`.
#[derive(Clone, Copy, Debug)]
pub struct AccountSlot(u32);

impl AccountSlot {
    /// Returns the index of its chunk, and its index there.
    fn split_index(self) -> (usize, usize) {
        (self.0 as usize / CHUNK_LENGTH, self.0 as usize % CHUNK_LENGTH)
    }
}

/// Who is charged for a request.
#[derive(Clone, Copy, Debug)]
pub enum Sender {
    Account(AccountSlot),
    /// The hash of a request's approvals and of what they approve. Approvals outlive it, so
    /// their replays need a limit. A forgery has another hash, and is charged to nobody else.
    Approved(u64),
    /// An entry into a group that lacks its key. See `hash_entry`, and also `hash_revocation`.
    Entrant(u64),
    Anonymous,
}

impl Sender {
    pub fn get_kind(self) -> SenderKind {
        match self {
            Self::Account(_) => SenderKind::Account,
            Self::Approved(_) | Self::Entrant(_) => SenderKind::Approved,
            Self::Anonymous => SenderKind::Anonymous,
        }
    }

    pub fn get_limit(self, config: &FrontendConfig) -> RateLimit {
        match self {
            Self::Account(_) => config.account_limit,
            Self::Approved(_) | Self::Entrant(_) => config.approved_limit,
            Self::Anonymous => config.anonymous_limit,
        }
    }
}

/// Returns the limit of one key's entries. The group cannot know whether that key is revoked.
pub fn compute_entry_limit(approved_limit: RateLimit) -> RateLimit {
    let per_second = approved_limit.per_second.div_ceil(ENTRY_RATE_DIVISOR);
    RateLimit { per_second, ..approved_limit }
}

#[derive(Default)]
pub struct SenderUsage {
    pub bucket: TokenBucket,
    pub scan_bucket: TokenBucket,
    /// Admitted orders minus admitted cancellations, within `ORDER_BALANCE_RANGE`.
    pub order_balance: i64,
    pub disk_full_bucket: TokenBucket,
    pub disk_full_mixed_bucket: TokenBucket,
    pub orders: ClassUsage,
    pub cancellations: ClassUsage,
}

#[derive(Default)]
pub struct ClassUsage {
    pub offered: RateEstimator,
    /// Counts only events that were admitted during load shedding.
    pub admitted: RateEstimator,
}

/// The signatures of an account's own requests.
#[derive(Default)]
pub struct SignatureHistory {
    pub valid_count: u32,
    pub unverified_count: u32,
    pub has_failed: bool,
}

impl SignatureHistory {
    pub fn record_verdict(&mut self, is_valid: bool) {
        self.valid_count = self.valid_count.saturating_add(is_valid.into());
        self.has_failed |= !is_valid;
    }
}

/// A key and a connection on which it is logged in. A login lasts as long as its connection.
pub type Login = (ConnectionId, PublicKey);

/// Identifies one of the node's first 64 groups. The others have no bit, and are never cached.
#[derive(Clone, Copy, Default)]
pub struct GroupBit(u64);

impl GroupBit {
    pub fn from_index(group_index: u32) -> Self {
        Self(1u64.unbounded_shl(group_index))
    }
}

/// The groups in which an account's latest login is known to have the right to send events.
#[derive(Default)]
pub struct AuthorizationCache {
    login: Option<Login>,
    group_bits: u64,
}

impl AuthorizationCache {
    pub fn contains(&self, login: &Login, group: GroupBit) -> bool {
        self.login.as_ref() == Some(login) && self.group_bits & group.0 != 0
    }

    pub fn insert(&mut self, login: Login, group: GroupBit) {
        if self.login.replace(login) != Some(login) {
            self.clear();
        }
        self.group_bits |= group.0;
    }

    pub fn clear(&mut self) {
        self.group_bits = 0;
    }
}

#[derive(Default)]
#[repr(align(64))]
pub struct AccountRecord {
    pub authorization: AuthorizationCache,
    pub usage: SenderUsage,
    pub signatures: SignatureHistory,
}

#[derive(Default)]
pub struct Senders {
    account_slots: PartitionedMap<AccountId, AccountSlot>,
    /// Only registered accounts get one, so none is ever removed. Each chunk but the last has
    /// `CHUNK_LENGTH` records, so that a new account copies none.
    accounts: Vec<Vec<AccountRecord>>,
    approved: HashMap<u64, SenderUsage>,
    /// For `compute_entry_limit`. An absent bucket is full.
    pub entry_buckets: HashMap<(AccountId, PublicKey), TokenBucket>,
    anonymous: SenderUsage,
    next_cleanup: Timestamp,
}

impl Senders {
    pub fn find_account(&self, account: AccountId) -> Option<AccountSlot> {
        self.account_slots.get(&account).copied()
    }

    pub fn find_accounts(&self, accounts: &[AccountId]) -> Vec<Option<AccountSlot>> {
        let mut slots = Vec::with_capacity(accounts.len());
        let values = self.account_slots.iter_values(accounts, |account| account);
        slots.extend(values.map(|(_, slot)| slot.copied()));
        slots
    }

    pub fn prefetch_record(&self, slot: AccountSlot) {
        let (chunk_index, index) = slot.split_index();
        prefetch(&self.accounts[chunk_index][index]);
    }

    pub fn prefetch_signatures(&self, slots: impl Iterator<Item = AccountSlot>) {
        let mut queue = PrefetchQueue::default();
        for (chunk_index, index) in slots.map(AccountSlot::split_index) {
            queue.push_line(
                std::ptr::from_ref(&self.accounts[chunk_index][index].signatures).cast(),
            );
        }
        queue.flush();
    }

    /// `account` must be registered.
    pub fn find_or_insert_account(&mut self, account: AccountId) -> AccountSlot {
        *self.account_slots.get_or_insert_with(account, || {
            if self.accounts.last().is_none_or(|chunk| chunk.len() == CHUNK_LENGTH) {
                self.accounts.push(Vec::with_capacity(CHUNK_LENGTH));
            }
            let chunk_index = self.accounts.len() - 1;
            let chunk = &mut self.accounts[chunk_index];
            chunk.push(AccountRecord::default());
            AccountSlot((chunk_index * CHUNK_LENGTH + chunk.len() - 1) as u32)
        })
    }

    pub fn get_account_mut(&mut self, slot: AccountSlot) -> &mut AccountRecord {
        let (chunk_index, index) = slot.split_index();
        &mut self.accounts[chunk_index][index]
    }

    pub fn get_usage_mut(&mut self, sender: Sender) -> &mut SenderUsage {
        match sender {
            Sender::Account(slot) => &mut self.get_account_mut(slot).usage,
            Sender::Approved(hash) | Sender::Entrant(hash) => {
                self.approved.entry(hash).or_default()
            }
            Sender::Anonymous => &mut self.anonymous,
        }
    }

    pub fn clear_authorizations(&mut self) {
        self.accounts.iter_mut().flatten().for_each(|record| record.authorization.clear());
    }

    pub fn remove_idle_approvals(&mut self, limit: RateLimit, now: Timestamp) {
        if now >= self.next_cleanup {
            self.next_cleanup = now + CLEANUP_INTERVAL;
            let (disk_limit, entry_limit) = (DISK_FULL_MIXED_LIMIT, compute_entry_limit(limit));
            self.entry_buckets
                .retain(|_, bucket| !bucket.has_tokens(limit.burst, entry_limit, now));
            self.approved.retain(|_, usage| {
                usage.orders.offered.get_rate(now) > IDLE_RATE
                    || !usage.bucket.has_tokens(limit.burst, limit, now)
                    || !usage.disk_full_mixed_bucket.has_tokens(disk_limit.burst, disk_limit, now)
            });
        }
    }
}
