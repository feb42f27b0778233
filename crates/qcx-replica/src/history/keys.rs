//! The keys under which history indexes a batch's leaves.

use bytes::Bytes;
use qcx_engine::OutcomeLocation;
use qcx_protocol::event::Authorizer;
use qcx_protocol::message::Lookup;
use qcx_protocol::outcome::Record;
use qcx_protocol::prefetch::prefetch;
use qcx_protocol::salt::is_salt_leaf;
use qcx_protocol::{AccountId, OrderNumber, ShardId};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use std::ops::Range;

/// Other threads wrote the leaves, so each one is a cache miss.
const PREFETCH_DISTANCE: usize = 8;
const MAX_PREFETCHED_BYTES: usize = 256;

/// The encoding of a key is part of the index format: only append variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum IndexKey {
    Outcome {
        shard: ShardId,
        account: AccountId,
        authorizer: Authorizer,
        number: OrderNumber,
    },
    /// The market feed if `account` is `None`.
    Feed {
        shard: ShardId,
        account: Option<AccountId>,
        index: u64,
    },
}

/// Decodes like `Leaf`, but stops before the records or the changes.
#[derive(Deserialize)]
enum LeafPrefix {
    UntimedAccount {
        shard: ShardId,
        account: AccountId,
        feed_index: Option<u64>,
        record_count: usize,
    },
    UntimedMarket {
        shard: ShardId,
        feed_index: u64,
    },
    Account {
        shard: ShardId,
        account: AccountId,
        feed_index: Option<u64>,
        record_count: usize,
    },
    Market {
        shard: ShardId,
        feed_index: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LeafOwner {
    Account(ShardId, AccountId),
    Market(ShardId),
}

impl IndexKey {
    pub fn owner(self) -> LeafOwner {
        match self {
            Self::Outcome { shard, account, .. }
            | Self::Feed { shard, account: Some(account), .. } => {
                LeafOwner::Account(shard, account)
            }
            Self::Feed { shard, account: None, .. } => LeafOwner::Market(shard),
        }
    }

    /// `leaf` must be certified.
    pub fn is_in_leaf(self, leaf: &[u8]) -> bool {
        let (feed_key, mut event_ids) = parse_leaf(leaf);
        match self {
            Self::Feed { .. } => feed_key == Some(self),
            Self::Outcome { authorizer, number, .. } => {
                feed_key.is_some_and(|key| key.owner() == self.owner())
                    && event_ids.any(|id| id == (authorizer, number))
            }
        }
    }

    /// Returns the first key and the last feed index of each range that `lookup` asks for.
    pub fn list_ranges(lookup: &Lookup) -> Vec<(Self, u64)> {
        let create_key =
            |shard, account, index: u64| Self::Feed { shard, account, index: index.max(1) };
        let key = match *lookup {
            Lookup::Outcome { shard, account, authorizer, number, .. } => {
                Self::Outcome { shard, account, authorizer, number }
            }
            Lookup::AccountFeed { shard, account, first_index, .. } => {
                create_key(shard, Some(account), first_index)
            }
            Lookup::MarketFeed { shard, first_index } => create_key(shard, None, first_index),
            Lookup::Feeds(ref ranges) => {
                return Vec::from_iter(ranges.iter().map(|range| {
                    let account = range.reader.map(|reader| reader.account);
                    (create_key(range.shard, account, range.first_index), range.last_index)
                }));
            }
        };
        vec![(key, u64::MAX)]
    }

    /// Returns the key of the feed's next update, up to `last_index`.
    pub fn get_successor(self, last_index: u64) -> Option<Self> {
        let Self::Feed { shard, account, index } = self else { return None };
        (index < last_index).then(|| Self::Feed { shard, account, index: index + 1 })
    }

    /// A collision costs one extra read, because lookups compare the keys in the batch.
    pub fn compute_hash(self) -> u64 {
        let mut buffer = [0; 32];
        let encoding = postcard::to_slice(&self, &mut buffer).expect("a key has at most 25 bytes");
        SipHasher13::new().hash(encoding)
    }
}

/// The hashes of the keys of a batch, in leaf order.
pub struct BatchKeys {
    hashes: Vec<u64>,
    /// The index of each leaf's first hash, and the number of hashes.
    offsets: Vec<u32>,
}

impl BatchKeys {
    pub fn new(leaves: &[Bytes], outcomes: &[OutcomeLocation]) -> Self {
        let mut hashes = Vec::with_capacity(leaves.len() + outcomes.len());
        let mut outcomes = outcomes.iter().peekable();
        let ends = leaves.iter().zip(0..).map(|(leaf, leaf_index)| {
            if let Some(later_leaf) = leaves.get(leaf_index as usize + PREFETCH_DISTANCE) {
                prefetch(&later_leaf[..later_leaf.len().min(MAX_PREFETCHED_BYTES)]);
            }
            let (feed_key, _) = parse_leaf(leaf);
            hashes.extend(feed_key.map(IndexKey::compute_hash));
            while let Some(IndexKey::Feed { shard, account: Some(account), .. }) = feed_key
                && let Some(&OutcomeLocation { authorizer, number, .. }) =
                    outcomes.next_if(|outcome| outcome.leaf_index == leaf_index)
            {
                hashes
                    .push(IndexKey::Outcome { shard, account, authorizer, number }.compute_hash());
            }
            hashes.len() as u32
        });
        Self { offsets: std::iter::once(0).chain(ends).collect(), hashes }
    }

    pub fn hashes(&self) -> &[u64] {
        &self.hashes
    }

    pub fn get_leaf_hashes(&self, leaves: Range<usize>) -> &[u64] {
        &self.hashes[self.offsets[leaves.start] as usize..self.offsets[leaves.end] as usize]
    }
}

/// Recovers from certified leaves what `LeafBuffer::outcomes` reported.
pub fn list_outcomes<'a>(leaves: impl IntoIterator<Item = &'a Bytes>) -> Vec<OutcomeLocation> {
    Vec::from_iter(leaves.into_iter().zip(0..).flat_map(|(leaf, leaf_index)| {
        let (_, event_ids) = parse_leaf(leaf);
        event_ids.map(move |(authorizer, number)| OutcomeLocation {
            leaf_index,
            authorizer,
            number,
        })
    }))
}

/// Returns the feed key of a certified leaf, and lazily decodes the IDs of its executed events.
fn parse_leaf(
    mut leaf: &[u8],
) -> (Option<IndexKey>, impl Iterator<Item = (Authorizer, OrderNumber)>) {
    let prefix = (!is_salt_leaf(leaf)).then(|| take_value(&mut leaf));
    let (feed_key, record_count) = match prefix {
        None => (None, 0),
        Some(
            LeafPrefix::Market { shard, feed_index }
            | LeafPrefix::UntimedMarket { shard, feed_index },
        ) => (Some(IndexKey::Feed { shard, account: None, index: feed_index }), 0),
        Some(
            LeafPrefix::Account { shard, account, feed_index, record_count }
            | LeafPrefix::UntimedAccount { shard, account, feed_index, record_count },
        ) => {
            let account = Some(account);
            (feed_index.map(|index| IndexKey::Feed { shard, account, index }), record_count)
        }
    };
    let event_ids = (0..record_count).filter_map(move |_| match take_value(&mut leaf) {
        Record::Executed { event, .. } => Some((event.action.authorizer(), event.number)),
        _ => None,
    });
    (feed_key, event_ids)
}

fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)
        .expect("a quorum certified the leaf, so an engine encoded it");
    value
}
