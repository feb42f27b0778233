//! The replicated state behind `qcx_protocol::entry`, for one account in one shard.

use qcx_protocol::entry::Grant;
use qcx_protocol::{PublicKey, Sequence, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct GrantState {
    /// The API keys that are grants. The shard's own scopes of such a key can differ.
    pub by_key: BTreeMap<PublicKey, Grant>,
    /// The `proposed_at` of the last `Action::SetOwnerKey`, or the registry's value once the owner has
    /// entered the shard despite a difference.
    pub owner_replacement: Option<Timestamp>,
    /// Only in the registry. An entry can execute at any later time, so no shard is ever removed.
    pub entered_shards: BTreeSet<ShardId>,
    /// Only outside the registry: the sequence number of the last `EntryProof` applied.
    pub entry_sequence: Sequence,
}
