//! The result of one block in one shard, until a header covers it.

use crate::frontend::KeyChange;
use bytes::Bytes;
use qcx_engine::{AccountWork, LeafBuffer, OutcomeLocation, Recipients, ShardSnapshot};
use qcx_protocol::merkle::hash_leaves;
use qcx_protocol::salt::{SaltLeaf, SaltSecret, derive_salts, is_salt_leaf};
use qcx_protocol::{AccountId, Digest, Height, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};
use std::iter::repeat;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const SALT_LEAF_BYTES: usize = size_of::<SaltLeaf>();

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

/// What a checkpoint holds of an output. A market leaf has `None` for its keys, and a salt leaf an empty list.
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

#[derive(Clone)]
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

/// The indexes of one shard's leaves, and the secret of their salts.
pub type ShardLeaves = (Range<usize>, Option<SaltSecret>);

/// Returns the keys and the entries of consecutive leaves, whose sizes `leaves` yields.
fn create_entries<'a>(
    leaves: impl ExactSizeIterator<Item = (usize, Recipients<'a>)>,
) -> (Vec<PublicKey>, Vec<LeafEntry>) {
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
        LeafEntry { byte_range: offset - size..offset, key_range }
    }));
    (keys, entries)
}

impl HashedLeaves {
    /// Hashes `buffer`, which `shards` divide. A shard with a secret gets its runs in a pseudorandom
    /// order, and a salt leaf after each leaf. Sets the ranges of `shards` to the resulting indexes.
    pub fn from_buffer(buffer: &LeafBuffer, shards: &mut [ShardLeaves]) -> Self {
        let (keys, entries) =
            create_entries(buffer.iter().map(|it| (it.bytes.len(), it.recipients)));
        let hashes = hash_leaves(buffer.iter().map(|leaf| leaf.bytes));
        let salts = Vec::from_iter(derive_salts(shards.iter().flat_map(|(range, secret)| {
            secret.iter().flat_map(|secret| repeat(secret).zip(&hashes[range.clone()]))
        })));
        let mut bytes = Vec::with_capacity(buffer.as_bytes().len() + SALT_LEAF_BYTES * salts.len());
        bytes.extend_from_slice(buffer.as_bytes());
        salts.iter().for_each(|salt| bytes.extend_from_slice(&salt.leaf));
        let salt_hashes = hash_leaves(salts.iter().map(|salt| &salt.leaf[..]));
        let outcome_offsets = list_outcome_offsets(buffer);

        let leaf_count = entries.len() + salts.len();
        let mut output = Self {
            bytes: bytes.into(),
            keys,
            entries: Vec::with_capacity(leaf_count),
            hashes: Vec::with_capacity(leaf_count),
            outcomes: Vec::with_capacity(buffer.outcomes().len()),
        };
        let (mut runs, mut first_salt_index) = (Vec::new(), 0);
        for (range, secret) in shards {
            let get_salt_index = |index| secret.map(|_| first_salt_index + index - range.start);
            runs.extend(buffer.iter_runs(range.clone()).map(|(kind, run)| {
                let sort_key = get_salt_index(run.start).map_or(0, |index| salts[index].sort_key);
                (kind, sort_key, run.start, run.end)
            }));
            runs.sort_unstable();
            let start = output.entries.len();
            for index in runs.drain(..).flat_map(|(_, _, start, end)| start..end) {
                let outcomes =
                    &buffer.outcomes()[outcome_offsets[index]..outcome_offsets[index + 1]];
                output.push_leaf(entries[index].clone(), hashes[index], outcomes);
                if let Some(salt_index) = get_salt_index(index) {
                    let offset = buffer.as_bytes().len() + SALT_LEAF_BYTES * salt_index;
                    let (byte_range, key_range) = (offset..offset + SALT_LEAF_BYTES, Some(0..0));
                    output.push_leaf(
                        LeafEntry { byte_range, key_range },
                        salt_hashes[salt_index],
                        &[],
                    );
                }
            }
            first_salt_index += secret.map_or(0, |_| range.len());
            *range = start..output.entries.len();
        }
        output
    }

    #[inline]
    fn push_leaf(&mut self, entry: LeafEntry, hash: Digest, outcomes: &[OutcomeLocation]) {
        let leaf_index = self.entries.len() as u32;
        self.outcomes.extend(outcomes.iter().map(|&it| OutcomeLocation { leaf_index, ..it }));
        self.entries.push(entry);
        self.hashes.push(hash);
    }
}

/// Returns the index of each leaf's first outcome, and the number of outcomes.
fn list_outcome_offsets(buffer: &LeafBuffer) -> Vec<usize> {
    let mut offsets = vec![0; buffer.len() + 1];
    buffer.outcomes().iter().for_each(|outcome| offsets[outcome.leaf_index as usize + 1] += 1);
    (1..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
    offsets
}

impl ShardOutput {
    /// Whether each of its leaves is followed by a salt leaf.
    pub fn has_salts(&self) -> bool {
        let HashedLeaves { bytes, entries, .. } = &*self.leaves;
        let last_entry = entries[self.leaf_range.clone()].last();
        last_entry.is_some_and(|entry| is_salt_leaf(&bytes[entry.byte_range.clone()]))
    }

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
        let (keys, entries) = create_entries(leaves.iter().map(|(bytes, keys)| {
            (bytes.len(), keys.as_deref().map_or(Recipients::MarketSubscribers, Recipients::Keys))
        }));
        let hashes = hash_leaves(leaves.iter().map(|(bytes, _)| &bytes[..]));
        let outcomes = crate::history::list_outcomes(leaves.iter().map(|(bytes, _)| bytes));
        Self {
            summary,
            snapshot: None,
            final_state: None,
            key_changes: Vec::new(),
            account_work: Vec::new(),
            leaf_range: 0..leaves.len(),
            leaves: Arc::new(HashedLeaves { bytes, keys, entries, hashes, outcomes }),
        }
    }
}
