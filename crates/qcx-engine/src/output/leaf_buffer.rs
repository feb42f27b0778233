//! The encoded leaves of a batch, with what other stages need to know about them.

use crate::metering::AccountWork;
use qcx_protocol::controls::Authorities;
use qcx_protocol::event::Authorizer;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{AccountId, OrderNumber, PublicKey, ShardId};
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipients<'a> {
    /// The distinct keys that receive a `Leaf::Account`.
    Keys(&'a [PublicKey]),
    MarketSubscribers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodedLeaf<'a> {
    /// An encoded `Leaf`.
    pub bytes: &'a [u8],
    pub shard: ShardId,
    pub recipients: Recipients<'a>,
}

/// A change of the keys that may sign or approve events in one shard, or of its rules version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyChange {
    Account { account: AccountId, key: PublicKey, is_added: bool },
    Authorities { shard: ShardId, authorities: Arc<Authorities> },
    Rules { shard: ShardId, version: RulesVersion },
}

/// The leaf that holds an event's `Record::Executed`. History indexes it without decoding the leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeLocation {
    pub leaf_index: u32,
    pub authorizer: Authorizer,
    pub number: OrderNumber,
}

/// The leaves of a batch, in the order in which the shards appended them.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct LeafBuffer {
    pub(super) bytes: Vec<u8>,
    pub(super) keys: Vec<PublicKey>,
    leaves: Vec<LeafRanges>,
    pub(super) outcomes: Vec<OutcomeLocation>,
    pub(super) key_changes: Vec<(ShardId, KeyChange)>,
    pub(super) account_work: Vec<(ShardId, AccountId, AccountWork)>,
}

/// What a leaf holds. A shard writes its leaves in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeafKind {
    Feed,
    Skipped,
    Market,
}

#[derive(Debug, PartialEq, Eq)]
struct LeafRanges {
    shard: ShardId,
    kind: LeafKind,
    /// `None` for a market leaf.
    account: Option<AccountId>,
    bytes: Range<usize>,
    /// `None` for a market leaf.
    keys: Option<Range<usize>>,
}

impl LeafBuffer {
    /// Has room for the leaves of `event_count` usual events.
    pub fn with_capacity(event_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(96 * event_count),
            keys: Vec::with_capacity(event_count),
            leaves: Vec::with_capacity(event_count),
            outcomes: Vec::with_capacity(event_count),
            ..Self::default()
        }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.keys.clear();
        self.leaves.clear();
        self.outcomes.clear();
        self.key_changes.clear();
        self.account_work.clear();
    }

    pub fn len(&self) -> usize {
        self.leaves.len()
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    /// The concatenation of all leaves.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// In leaf order.
    pub fn outcomes(&self) -> &[OutcomeLocation] {
        &self.outcomes
    }

    /// In execution order.
    pub fn list_key_changes(&self, shard: ShardId) -> impl Iterator<Item = KeyChange> {
        self.key_changes.iter().filter(move |entry| entry.0 == shard).map(|entry| entry.1.clone())
    }

    /// Lists the accounts that sent expensive events to `shard`.
    pub fn list_account_work(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (AccountId, AccountWork)> {
        let entries = self.account_work.iter().filter(move |entry| entry.0 == shard);
        entries.map(|&(_, account, work)| (account, work))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = EncodedLeaf<'_>> {
        self.leaves.iter().map(|leaf| EncodedLeaf {
            bytes: &self.bytes[leaf.bytes.clone()],
            shard: leaf.shard,
            recipients: match leaf.keys.clone() {
                Some(keys) => Recipients::Keys(&self.keys[keys]),
                None => Recipients::MarketSubscribers,
            },
        })
    }

    /// Divides the leaves at `indexes`, which are those of one shard, into the runs whose order matters:
    /// an account's feed, the skipped events of an account and a key, and the market feed.
    pub fn iter_runs(
        &self,
        mut indexes: Range<usize>,
    ) -> impl Iterator<Item = (LeafKind, Range<usize>)> {
        let get_keys = |leaf: &LeafRanges| leaf.keys.clone().map(|range| &self.keys[range]);
        let runs = self.leaves[indexes.clone()].chunk_by(move |left, right| {
            (left.kind, left.account) == (right.kind, right.account)
                && (left.kind != LeafKind::Skipped || get_keys(left) == get_keys(right))
        });
        runs.map(move |run| {
            indexes.start += run.len();
            (run[0].kind, indexes.start - run.len()..indexes.start)
        })
    }

    /// Makes a leaf of the bytes that were appended since the previous leaf. `readers` are the account
    /// and the range in `keys`, except for a market leaf.
    pub(super) fn finish_leaf(
        &mut self,
        shard: ShardId,
        kind: LeafKind,
        readers: Option<(AccountId, Range<usize>)>,
    ) {
        let (account, keys) = readers.unzip();
        let start = self.leaves.last().map_or(0, |leaf| leaf.bytes.end);
        self.leaves.push(LeafRanges { shard, kind, account, bytes: start..self.bytes.len(), keys });
    }
}
