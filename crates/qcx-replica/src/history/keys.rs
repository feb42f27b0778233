//! The keys under which history indexes a batch's leaves.

use bytes::Bytes;
use qcx_protocol::event::Authorizer;
use qcx_protocol::message::Lookup;
use qcx_protocol::outcome::{AccountUpdate, Record};
use qcx_protocol::{AccountId, OrderNumber, ShardId};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use std::ops::Range;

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

/// Decodes like `Leaf`, but stops before a market update's changes.
#[derive(Deserialize)]
enum LeafPrefix {
    Account(AccountUpdate),
    Market { shard: ShardId, feed_index: u64 },
}

/// Decodes like `Leaf`, but stops before the feed index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub enum LeafOwner {
    Account(ShardId, AccountId),
    Market(ShardId),
}

impl LeafOwner {
    fn from_leaf(leaf: &[u8]) -> Option<Self> {
        postcard::from_bytes(leaf).ok()
    }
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
        if LeafOwner::from_leaf(leaf) != Some(self.owner()) {
            return false;
        }
        let mut is_match = false;
        visit_leaf_keys(leaf, |key| is_match |= key == self);
        is_match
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
    pub fn from_leaves(leaves: &[Bytes]) -> Self {
        let mut hashes = Vec::with_capacity(3 * leaves.len());
        let ends = leaves.iter().map(|leaf| {
            visit_leaf_keys(leaf, |key| hashes.push(key.compute_hash()));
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

/// Calls `visit` with each key of a certified leaf.
fn visit_leaf_keys(leaf: &[u8], mut visit: impl FnMut(IndexKey)) {
    match postcard::from_bytes(leaf).expect("a quorum certified the leaf, so an engine encoded it")
    {
        LeafPrefix::Market { shard, feed_index } => {
            visit(IndexKey::Feed { shard, account: None, index: feed_index });
        }
        LeafPrefix::Account(AccountUpdate { shard, account, feed_index, records }) => {
            let Some(index) = feed_index else { return };
            visit(IndexKey::Feed { shard, account: Some(account), index });
            for record in &records {
                if let Record::Executed { event, .. } = record {
                    let (authorizer, number) = (event.action.authorizer(), event.number);
                    visit(IndexKey::Outcome { shard, account, authorizer, number });
                }
            }
        }
    }
}
