//! `ShardEngine`: its state, its construction and the end of a batch.

mod controls;
mod custody;
mod custody_reads;
mod deadlines;
mod entries;
mod execution;
mod fees;
mod funds;
mod keys;
mod listings;
mod orders;
mod prefetch;
mod protection;
mod queries;
mod recovery;
mod requests;
mod scans;
mod shard_move;
mod stops;
mod tagging;

pub(crate) use prefetch::CACHED_RECORD_COUNT;
pub use prefetch::{
    EVENTS_PER_WINDOW, execute_requests, prefetch_engines, prefetch_requests, split_into_windows,
};
pub use shard_move::HistoryExtent;

use crate::account::{AccountIndex, Accounts};
use crate::book::Books;
use crate::collections::SlotIndex;
use crate::controls::ShardControlState;
use crate::ledger::Ledger;
use crate::management_quota::ManagementQuotas;
use crate::market::Markets;
use crate::metering::{BatchWork, ScanState, WorkMeter, WorkProgress};
use crate::output::{BatchHeader, BatchOutput};
use crate::parallel::{MIN_PARALLEL_SLOT_COUNT, run_pair};
use crate::protection::ProtectionState;
use crate::state::{ShardState, TransferChannel};
use crate::stops::{Stops, TradedRange};
use crate::streams::Streams;
use crate::waiting::WaitingRequests;
use crate::{KeyChange, LeafBuffer, ShardSnapshot, Venue};
use qcx_protocol::GroupId;
use qcx_protocol::capability::Capability;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::salt::SaltSecret;
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::{AccountId, Committee, Sequence, ShardId, Timestamp};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// An action that returns an error has changed nothing.
type ActionResult = Result<Outcome, RejectReason>;

pub(crate) fn reject_if(condition: bool, reason: RejectReason) -> Result<(), RejectReason> {
    if condition { Err(reason) } else { Ok(()) }
}

/// The `ShardState` of one shard, with the indexes that are derived from it.
pub struct ShardEngine {
    pub(crate) venue: Arc<Venue>,
    /// The committees from genesis to the current block. They are not part of a snapshot.
    committees: Arc<[Committee]>,
    shard: ShardId,
    rules_version: RulesVersion,
    sequence: Sequence,
    lost_sequences: Vec<RangeInclusive<Sequence>>,
    /// Consensus time. It never decreases.
    time: Timestamp,
    market_feed_index: u64,
    salt_secret: SaltSecret,
    accounts: Accounts,
    account_indexes: SlotIndex<AccountId>,
    pub(crate) markets: Markets,
    /// Indexed by `MarketIndex`.
    protections: Vec<ProtectionState>,
    reserved_names: triomphe::Arc<BTreeMap<String, ShardId>>,
    pub(crate) ledger: Ledger,
    pub(crate) books: Books,
    stops: Stops,
    /// It is set from an event's first trade until `execute_triggered_stops`, if there are stops.
    traded_range: Option<TradedRange>,
    transfers: triomphe::Arc<BTreeMap<ShardId, TransferChannel>>,
    returned_debits: triomphe::Arc<BTreeSet<(ShardId, Sequence)>>,
    waiting: WaitingRequests,
    streams: Streams,
    destination: Option<triomphe::Arc<GroupDefinition>>,
    pub(crate) controls: ShardControlState,
    scans: ScanState,
    /// Each with its account and bot.
    dead_man_deadlines: BTreeSet<(Timestamp, AccountIndex, u8)>,
    output: BatchOutput,
    /// It is set from the end of an order's matching until `annotate_outcome`.
    is_remainder_cancelled_by_band: bool,
    meter: WorkMeter,
    management_quotas: ManagementQuotas,
    is_frozen: bool,
    /// The group that runs this engine. It is not part of a snapshot.
    host_group: GroupId,
    /// See `set_group_time`. It is not part of a snapshot.
    group_time: Timestamp,
    missing_rules: Option<RulesNumber>,
}

impl ShardEngine {
    /// Creates the genesis state of `shard`.
    pub fn new(venue: &Arc<Venue>, shard: ShardId) -> Self {
        Self::restore(venue, ShardSnapshot(ShardState::from_genesis(venue, shard)))
    }

    /// Rebuilds the indexes from `snapshot`.
    pub fn restore(venue: &Arc<Venue>, snapshot: ShardSnapshot) -> Self {
        let state = snapshot.0;
        let mut account_indexes = SlotIndex::default();
        let mut dead_man_deadlines = BTreeSet::new();
        for (index, account) in (0..).zip(state.accounts.iter()) {
            account_indexes.insert(account.id, index);
            dead_man_deadlines
                .extend(account.list_deadlines().map(|(bot, time)| (time, index, bot)));
        }
        let (market_count, account_count) = (state.catalog.listings.len(), state.accounts.len());
        let (books, ledger) = run_pair(
            state.order_slots.len() >= MIN_PARALLEL_SLOT_COUNT,
            || Books::new(state.order_slots, state.first_vacant, market_count, account_count),
            || Ledger::new(state.balances),
        );
        Self {
            venue: venue.clone(),
            committees: Arc::new([venue.genesis_committee.clone()]),
            shard: state.shard,
            rules_version: state.rules_version,
            sequence: state.sequence,
            lost_sequences: state.lost_sequences,
            time: state.time,
            market_feed_index: state.market_feed_index,
            salt_secret: state.salt_secret,
            accounts: state.accounts,
            account_indexes,
            markets: Markets::new(state.catalog),
            protections: state.protections,
            reserved_names: state.reserved_names,
            ledger,
            stops: Stops::new(state.stops, |slot| books.get_order(slot)),
            traded_range: None,
            books,
            transfers: state.transfers,
            returned_debits: state.returned_debits,
            waiting: WaitingRequests::new(&state.waiting),
            streams: state.streams,
            is_frozen: state.destination.is_some(),
            host_group: venue.genesis.shard_groups[usize::from(state.shard.0)],
            group_time: Timestamp::ZERO,
            missing_rules: None,
            destination: state.destination,
            controls: state.controls,
            scans: state.scans,
            dead_man_deadlines,
            output: BatchOutput::default(),
            is_remainder_cancelled_by_band: false,
            meter: WorkMeter::default(),
            management_quotas: ManagementQuotas::default(),
        }
    }

    /// Equivalent to `create_snapshot`, in a time in proportion to one 100th of the number of orders.
    /// The engine copies a page when it first changes it afterwards, unless the snapshot is dropped.
    pub fn share_snapshot(&mut self) -> ShardSnapshot {
        self.accounts.share_pages();
        self.ledger.entries.share_pages();
        self.books.slots.share_pages();
        self.waiting.share_pages();
        self.create_snapshot()
    }

    /// Copies the records that have changed since the last `share_snapshot`.
    ///
    /// # Panics
    /// If a request has produced output since the last `end_batch`.
    pub fn create_snapshot(&self) -> ShardSnapshot {
        assert!(!self.output.is_open(), "create_snapshot was called before the end of the batch");
        ShardSnapshot(ShardState {
            shard: self.shard,
            rules_version: self.rules_version,
            sequence: self.sequence,
            lost_sequences: self.lost_sequences.clone(),
            time: self.time,
            market_feed_index: self.market_feed_index,
            salt_secret: self.salt_secret,
            destination: self.destination.clone(),
            controls: self.controls.clone(),
            scans: self.scans.clone(),
            catalog: self.markets.catalog().clone(),
            protections: self.protections.clone(),
            reserved_names: self.reserved_names.clone(),
            accounts: self.accounts.clone(),
            balances: self.ledger.entries.clone(),
            order_slots: self.books.slots.clone(),
            first_vacant: self.books.first_vacant(),
            stops: self.stops.table().clone(),
            transfers: self.transfers.clone(),
            returned_debits: self.returned_debits.clone(),
            waiting: self.waiting.slots().clone(),
            streams: self.streams.clone(),
        })
    }

    /// Sets the committees from genesis to the one that orders the following blocks. A new or
    /// restored engine has only the genesis committee.
    pub fn set_committees(&mut self, committees: Arc<[Committee]>) {
        self.committees = committees;
    }

    /// Exchanges the engine's output buffers with `output`, so that consecutive batches of
    /// different shards can write to the same, cached memory.
    ///
    /// # Panics
    /// If a request has produced output since the last `end_batch`.
    pub fn swap_output(&mut self, output: &mut BatchOutput) {
        assert!(!self.output.is_open(), "swap_output was called before the end of the batch");
        std::mem::swap(&mut self.output, output);
    }

    /// Equivalent to `end_batch` and `BatchOutput::write_leaves`.
    pub fn finish_batch(&mut self, time: Timestamp, leaves: &mut LeafBuffer) {
        self.end_batch(time);
        self.output.write_leaves(leaves);
    }

    /// Handles the deadlines up to `time`, the block's time, and groups the batch's records. The
    /// caller then takes them with `swap_output`.
    pub fn end_batch(&mut self, time: Timestamp) {
        self.advance_time(time);
        if !self.is_frozen {
            self.skip_expired_requests();
        }
        self.is_frozen = self.has_left_host_group();
        self.books.remove_expired_indexes(self.sequence);
        self.output.account_work = self.meter.finish_batch();
        self.management_quotas = ManagementQuotas::default();
        let time = self.has_capability(Capability::ExecutionTime).then_some(self.time);
        let header =
            BatchHeader { shard: self.shard, time, market_feed_index: self.market_feed_index };
        self.market_feed_index = self.output.group_records(header, &mut self.accounts);
    }

    /// Returns the secret for the leaves of the latest batch, if the shard's rules have salts.
    pub fn get_salt_secret(&self) -> Option<SaltSecret> {
        self.has_capability(Capability::LeafSalts).then_some(self.salt_secret)
    }

    /// The work of the batch that the latest `end_batch` ended.
    pub fn last_batch_work(&self) -> BatchWork {
        self.meter.last_batch()
    }

    /// The number of `end_batch` calls since `restore`, which is the index of the next batch.
    pub fn batch_count(&self) -> u64 {
        self.meter.batch_count()
    }

    pub fn work_progress(&self) -> &Arc<WorkProgress> {
        self.meter.progress()
    }

    fn find_account(&self, id: AccountId) -> Option<AccountIndex> {
        self.account_indexes.find(id, |index| self.accounts[index].id == id)
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// The rules that apply to the next event.
    pub fn rules_version(&self) -> RulesVersion {
        self.rules_version
    }

    #[inline]
    pub fn has_capability(&self, capability: Capability) -> bool {
        self.rules_version().has_capability(capability)
    }

    /// The version of an activation that has executed, if this release lacks it. From that event on,
    /// the engine's state and output are invalid, and the caller must discard them.
    pub fn missing_rules(&self) -> Option<RulesNumber> {
        self.missing_rules
    }

    /// The highest `Action::PruneHistory` for each group.
    pub fn iter_released_prefixes(
        &self,
    ) -> impl Iterator<Item = qcx_protocol::event::HistoryPrefix> {
        let heights = self.controls.retention_heights.iter();
        heights
            .map(|(&group, &end_height)| qcx_protocol::event::HistoryPrefix { group, end_height })
    }

    fn activate_rules(&mut self, number: RulesNumber) -> ActionResult {
        reject_if(number <= self.rules_version().into(), RejectReason::RulesAlreadyActive)?;
        let is_too_late = number > self.rules_version().get_max_successor();
        reject_if(is_too_late, RejectReason::UnsupportedAction)?;
        let Some(version) = RulesVersion::from_number(number.0) else {
            self.missing_rules.get_or_insert(number);
            return Ok(Outcome::Applied);
        };
        self.output.key_changes.push(KeyChange::Rules { shard: self.shard, version });
        if !self.has_capability(Capability::NumberZones) {
            for index in 0..self.accounts.len() {
                self.accounts[index].partition_numbers();
            }
        }
        if !self.has_capability(Capability::Grants)
            && version.has_capability(Capability::OwnerReplacementOrder)
        {
            for index in 0..self.accounts.len() {
                self.accounts[index].assume_owner_replacement();
            }
        }
        self.rules_version = version;
        Ok(Outcome::Applied)
    }

    /// The sequence number of the latest executed event or triggered order, or 0.
    pub fn sequence(&self) -> Sequence {
        self.sequence
    }
}
