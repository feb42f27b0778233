//! All replicated state of a shard, without the indexes that follow from it.

use crate::Venue;
use crate::account::Accounts;
use crate::book::{NO_SLOT, OrderSlot, Slot};
use crate::collections::NumberSet;
use crate::controls::ShardControlState;
use crate::ledger::BalanceEntry;
use crate::market::Catalog;
use crate::metering::ScanState;
use crate::protection::ProtectionState;
use crate::state_root::RecordVec;
use crate::stops::StopTable;
use crate::streams::Streams;
use crate::waiting::WaitingSlots;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::salt::SaltSecret;
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::{Sequence, ShardId, Timestamp};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use triomphe::Arc;

/// The transfers between this shard and one other.
#[derive(Clone, Default)]
pub(crate) struct TransferChannel {
    pub sent_count: u64,
    /// Its floor never rises, so a transfer can be credited at any age.
    pub credited_indexes: NumberSet,
}

/// Every snapshot clones the state, so a large field must share its memory with its clones.
#[derive(Clone, Default)]
pub(crate) struct ShardState {
    pub shard: ShardId,
    pub rules_version: RulesVersion,
    pub sequence: Sequence,
    /// The sequence numbers that each disaster recovery has skipped.
    pub lost_sequences: Vec<RangeInclusive<Sequence>>,
    pub time: Timestamp,
    pub market_feed_index: u64,
    pub salt_secret: SaltSecret,
    /// The group of the shard's latest move.
    pub destination: Option<Arc<GroupDefinition>>,
    pub controls: ShardControlState,
    pub scans: ScanState,
    pub catalog: Arc<Catalog>,
    /// One for each listing of `catalog`.
    pub protections: Vec<ProtectionState>,
    /// The shard for which each upper-case pair name is reserved.
    pub reserved_names: Arc<BTreeMap<String, ShardId>>,
    pub accounts: Accounts,
    pub balances: RecordVec<BalanceEntry>,
    pub order_slots: RecordVec<Slot>,
    pub first_vacant: OrderSlot,
    pub stops: StopTable,
    pub transfers: Arc<BTreeMap<ShardId, TransferChannel>>,
    /// The source and the sequence number of the debit of each returned transfer. Unlike a transfer
    /// index, that number is not reused after a disaster recovery.
    pub returned_debits: Arc<BTreeSet<(ShardId, Sequence)>>,
    pub waiting: WaitingSlots,
    pub streams: Streams,
}

impl ShardState {
    pub fn from_genesis(venue: &Venue, shard: ShardId) -> Self {
        let catalog = Arc::new(Catalog::new(venue, shard));
        let protections = catalog.listings.iter().map(|listing| {
            ProtectionState::new(venue.genesis.get_initial_protection(listing.market.pair))
        });
        Self {
            shard,
            rules_version: venue.genesis.get_initial_rules(),
            protections: protections.collect(),
            catalog,
            first_vacant: NO_SLOT,
            ..Self::default()
        }
    }
}
