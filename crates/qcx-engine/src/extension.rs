//! Replicated state that snapshot format 1 lacks.
//!
//! Snapshot format 2 is format 1 followed by these values. A shard at `RulesVersion::V1` writes
//! format 1, so every field keeps its default value until the activation.
//!
//! Format 3 is a `SnapshotPrefix` followed by a snapshot of format 1 or 2.
//!
//! Format 4 is `reserved_names` followed by a snapshot of an earlier format.

use crate::book::BookSide;
use crate::controls::{AccountControlState, LatestProposal, ShardControlState};
use crate::metering::{AccountScanBudget, ShardScanBudget, UnindexedScanBudget};
use crate::number_zones::ZoneState;
use crate::tags::RecentTags;
use qcx_protocol::event::Authorizer;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{PairId, Sequence, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use triomphe::Arc;

/// Every snapshot clones it, so a large field must share its memory with its clones.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ShardExtension {
    pub rules_version: RulesVersion,
    pub scan_budget: ShardScanBudget,
    /// Whether `Action::MoveShard` has executed.
    pub has_moved: bool,
    pub controls: ShardControlState,
    #[serde(skip)]
    pub prefix: SnapshotPrefix,
    /// The shard for which each upper-case pair name is reserved.
    #[serde(skip)]
    pub reserved_names: Arc<BTreeMap<String, ShardId>>,
}

/// No block of releases 0.1.0 and 0.2.0 changes this. A snapshot omits the default value, so their
/// checkpoints keep their digests in a replay.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotPrefix {
    /// The numbers that each disaster recovery has skipped.
    pub lost_sequences: Vec<RangeInclusive<Sequence>>,
    /// The source and the sequence number of the debit of each returned transfer. Unlike a transfer
    /// index, that number is not reused after a disaster recovery.
    pub returned_debits: Arc<BTreeSet<(ShardId, Sequence)>>,
    pub rules_proposals: Arc<BTreeMap<PairId, LatestProposal>>,
    pub unindexed_scan_budget: UnindexedScanBudget,
    /// The last event that uses each side's depth index.
    pub index_expiries: BTreeMap<BookSide, Sequence>,
}

impl ShardExtension {
    /// Writes the end of the state root's input to `bytes`, which is zeroed.
    pub fn write_root_fields(&self, bytes: &mut [u8]) {
        bytes[0] = self.rules_version as u8;
        bytes[1] = self.has_moved.into();
        bytes[2] = self.controls.venue_status as u8;
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AccountExtension {
    /// A new number space gets an entry with its second zone or its first future number.
    pub number_zones: BTreeMap<Authorizer, Box<ZoneState>>,
    pub tags: Option<Box<RecentTags>>,
    pub scan_budget: AccountScanBudget,
    pub controls: Option<Box<AccountControlState>>,
    /// The armed dead-man switches, by bot.
    pub bot_deadlines: BTreeMap<u8, Timestamp>,
}
