//! The keys under which history indexes a batch's leaves.

use qcx_protocol::event::Authorizer;
use qcx_protocol::message::Lookup;
use qcx_protocol::outcome::{AccountUpdate, Record};
use qcx_protocol::{AccountId, OrderNumber, ShardId};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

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

/// Decodes like `Leaf`, but stops before any record.
#[derive(Deserialize, PartialEq)]
enum LeafOwner {
    Account(ShardId, AccountId),
    Market(ShardId),
}

impl IndexKey {
    /// Decodes the records of a certified `leaf` only if it belongs to this key's feed.
    pub fn is_in_leaf(self, leaf: &[u8]) -> bool {
        let owner = match self {
            Self::Outcome { shard, account, .. }
            | Self::Feed { shard, account: Some(account), .. } => {
                LeafOwner::Account(shard, account)
            }
            Self::Feed { shard, account: None, .. } => LeafOwner::Market(shard),
        };
        let mut is_match = false;
        if postcard::from_bytes(leaf) == Ok(owner) {
            visit_leaf_keys(leaf, |key| is_match |= key == self);
        }
        is_match
    }

    /// Returns the key of the first leaf that `lookup` asks for.
    pub fn from_lookup(lookup: &Lookup) -> Self {
        match *lookup {
            Lookup::Outcome { shard, account, authorizer, number, .. } => {
                Self::Outcome { shard, account, authorizer, number }
            }
            Lookup::AccountFeed { shard, account, first_index, .. } => {
                Self::Feed { shard, account: Some(account), index: first_index.max(1) }
            }
            Lookup::MarketFeed { shard, first_index } => {
                Self::Feed { shard, account: None, index: first_index.max(1) }
            }
        }
    }

    /// Returns the key of the feed's next update.
    pub fn get_successor(self) -> Option<Self> {
        let Self::Feed { shard, account, index } = self else { return None };
        Some(Self::Feed { shard, account, index: index.checked_add(1)? })
    }

    /// A collision costs one extra read, because lookups compare the keys in the batch.
    pub fn compute_hash(self) -> u64 {
        let mut buffer = [0; 32];
        let encoding = postcard::to_slice(&self, &mut buffer).expect("a key has at most 25 bytes");
        SipHasher13::new().hash(encoding)
    }
}

/// Calls `visit` with each key of a certified leaf.
pub fn visit_leaf_keys(leaf: &[u8], mut visit: impl FnMut(IndexKey)) {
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
