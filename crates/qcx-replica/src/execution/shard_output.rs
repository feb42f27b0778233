//! The result of one block in one shard, until a header covers it.

use crate::frontend::KeyChange;
use bytes::Bytes;
use qcx_engine::{AccountWork, OutcomeLocation, Recipients, ShardSnapshot};
use qcx_protocol::merkle::hash_leaves;
use qcx_protocol::{AccountId, Digest, Height, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub struct ShardOutput {
    pub summary: OutputSummary,
    pub snapshot: Option<Box<ShardSnapshot>>,
    /// The shard's state, if this batch has frozen it.
    pub final_state: Option<Box<ShardSnapshot>>,
    pub key_changes: Vec<KeyChange>,
    pub account_work: Vec<(AccountId, AccountWork)>,
    /// Those of all shards of the job.
    pub leaves: Arc<HashedLeaves>,
    pub leaf_range: Range<usize>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OutputSummary {
    pub height: Height,
    pub time: Timestamp,
    /// The result of `lag::compute_duration`.
    pub duration: Duration,
    pub state_root: Digest,
}

/// What a checkpoint holds of an output. A leaf without keys is a market leaf.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredOutput {
    pub summary: OutputSummary,
    leaves: Vec<(Bytes, Option<Vec<PublicKey>>)>,
}

pub struct HashedLeaves {
    bytes: Bytes,
    keys: Vec<PublicKey>,
    entries: Vec<LeafEntry>,
    hashes: Vec<Digest>,
    outcomes: Vec<OutcomeLocation>,
}

struct LeafEntry {
    byte_range: Range<usize>,
    /// `None` for a market leaf.
    key_range: Option<Range<usize>>,
}

pub struct HashedLeaf<'a> {
    pub bytes: Bytes,
    pub hash: Digest,
    pub recipients: Recipients<'a>,
}

impl HashedLeaves {
    /// `bytes` is the concatenation of the leaves, whose sizes `leaves` yields.
    pub fn new<'a>(
        bytes: Bytes,
        leaves: impl ExactSizeIterator<Item = (usize, Recipients<'a>)>,
        outcomes: Vec<OutcomeLocation>,
    ) -> Self {
        let (mut keys, mut offset) = (Vec::with_capacity(leaves.len()), 0);
        let entries = Vec::from_iter(leaves.map(|(size, recipients)| {
            offset += size;
            let key_range = match recipients {
                Recipients::Keys(recipients) => {
                    keys.extend_from_slice(recipients);
                    Some(keys.len() - recipients.len()..keys.len())
                }
                Recipients::MarketSubscribers => None,
            };
            let byte_range = offset - size..offset;
            LeafEntry { byte_range, key_range }
        }));
        let hashes = hash_leaves(entries.iter().map(|entry| &bytes[entry.byte_range.clone()]));
        Self { bytes, keys, entries, hashes, outcomes }
    }
}

impl ShardOutput {
    /// `first_leaf_index` is the index of this output's first leaf in its batch.
    pub fn iter_outcomes(&self, first_leaf_index: u32) -> impl Iterator<Item = OutcomeLocation> {
        let (outcomes, Range { start, end }) = (&self.leaves.outcomes, self.leaf_range.clone());
        let count_before =
            |index| outcomes.partition_point(|outcome| outcome.leaf_index < index as u32);
        outcomes[count_before(start)..count_before(end)].iter().map(move |&outcome| {
            let leaf_index = outcome.leaf_index - start as u32 + first_leaf_index;
            OutcomeLocation { leaf_index, ..outcome }
        })
    }

    pub fn iter_leaves(&self) -> impl ExactSizeIterator<Item = HashedLeaf<'_>> {
        let HashedLeaves { bytes, keys, entries, hashes, .. } = &*self.leaves;
        let hashes = &hashes[self.leaf_range.clone()];
        entries[self.leaf_range.clone()].iter().zip(hashes).map(|(entry, &hash)| HashedLeaf {
            bytes: bytes.slice(entry.byte_range.clone()),
            hash,
            recipients: (entry.key_range.clone())
                .map_or(Recipients::MarketSubscribers, |range| Recipients::Keys(&keys[range])),
        })
    }
}

impl From<&ShardOutput> for StoredOutput {
    fn from(output: &ShardOutput) -> Self {
        let leaves = output.iter_leaves().map(|leaf| match leaf.recipients {
            Recipients::Keys(keys) => (leaf.bytes, Some(keys.to_vec())),
            Recipients::MarketSubscribers => (leaf.bytes, None),
        });
        Self { summary: output.summary, leaves: leaves.collect() }
    }
}

/// The frontends get all keys after a checkpoint is installed, so they need no key changes.
impl From<StoredOutput> for ShardOutput {
    fn from(StoredOutput { summary, leaves }: StoredOutput) -> Self {
        let bytes = leaves.iter().flat_map(|(bytes, _)| bytes.iter().copied()).collect();
        let entries = leaves.iter().map(|(bytes, keys)| {
            (bytes.len(), keys.as_deref().map_or(Recipients::MarketSubscribers, Recipients::Keys))
        });
        let outcomes = crate::history::list_outcomes(leaves.iter().map(|(bytes, _)| bytes));
        Self {
            summary,
            snapshot: None,
            final_state: None,
            key_changes: Vec::new(),
            account_work: Vec::new(),
            leaf_range: 0..leaves.len(),
            leaves: Arc::new(HashedLeaves::new(bytes, entries, outcomes)),
        }
    }
}
