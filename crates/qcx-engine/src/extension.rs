//! Replicated state that exists only under `RulesVersion::V2`.
//!
//! Snapshot format 2 is format 1 followed by these values. A shard at `RulesVersion::V1` writes
//! format 1, so every field keeps its default value until the activation.

use crate::controls::{AccountControlState, ShardControlState};
use crate::metering::{AccountScanBudget, ShardScanBudget};
use crate::number_zones::ZoneState;
use crate::tags::RecentTags;
use qcx_protocol::Timestamp;
use qcx_protocol::event::Authorizer;
use qcx_protocol::rules::RulesVersion;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Every snapshot clones it, so a large field must share its memory with its clones.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ShardExtension {
    pub rules_version: RulesVersion,
    pub scan_budget: ShardScanBudget,
    /// Whether `Action::MoveShard` has executed.
    pub has_moved: bool,
    pub controls: ShardControlState,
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
