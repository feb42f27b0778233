//! Turns a batch's records into leaves in two steps. Grouping reads and changes the accounts.
//! Encoding needs no state, so it can overlap with the shard's next batch.

mod encoding;
mod grouping;
mod leaf_buffer;

pub use leaf_buffer::{EncodedLeaf, KeyChange, LeafBuffer, LeafKind, OutcomeLocation, Recipients};

use crate::account::AccountIndex;
use crate::metering::AccountWork;
use qcx_protocol::event::Event;
use qcx_protocol::market_data::BookChange;
use qcx_protocol::outcome::{Record, SkipCause};
use qcx_protocol::protection::PairStatus;
use qcx_protocol::trade::ShardTradeId;
use qcx_protocol::{AccountId, PublicKey, RequestPart, ShardId, Timestamp};
use std::collections::BTreeMap;

const MAX_CHANGES_PER_LEAF: usize = 4096;

/// Determines a record's leaf and who receives it.
#[derive(Clone, Copy)]
pub(crate) struct Routing<'a> {
    pub account: AccountIndex,
    /// The key that signed the event, unless it is the owner key.
    pub signer: Option<&'a PublicKey>,
    /// Whether the record needs a leaf of its own, because a third party verifies its receipt.
    pub is_standalone: bool,
}

impl Routing<'_> {
    pub fn to_readers(account: AccountIndex) -> Self {
        Self { account, signer: None, is_standalone: false }
    }
}

/// A record of an account's feed. Grouping reads only these, and not the much larger records.
#[derive(Clone, Copy)]
struct FeedEntry {
    account: AccountIndex,
    /// An index of `BatchOutput::records`.
    record: u32,
    /// An index of `BatchOutput::signers`.
    signer: Option<u32>,
    /// An upper bound of the record's encoded size.
    max_size: u16,
    is_standalone: bool,
}

/// An account leaf. Its ranges start where those of the previous one end.
struct PendingLeaf {
    account: AccountId,
    /// `None` for skipped events.
    feed_index: Option<u64>,
    has_time: bool,
    /// The end of its range in `BatchOutput::leaf_records`.
    records_end: u32,
    /// The end of its range in `BatchOutput::leaf_keys`.
    keys_end: u32,
}

/// What one shard has produced in one batch, before encoding.
#[derive(Default)]
pub struct BatchOutput {
    records: Vec<Record>,
    feed_entries: Vec<FeedEntry>,
    /// The keys of `Routing::signer`, with repetitions.
    signers: Vec<PublicKey>,
    /// The account and the key of each skipped event's request, with an index of `records`.
    skipped_entries: Vec<(AccountId, PublicKey, u32)>,
    pub(crate) book_changes: Vec<BookChange>,
    /// The IDs of the last trades in `book_changes`.
    pub(crate) trade_ids: Vec<ShardTradeId>,
    /// They go into the last market leaf.
    pub(crate) statuses: Vec<PairStatus>,
    pub(crate) key_changes: Vec<KeyChange>,
    pub(crate) account_work: BTreeMap<AccountId, AccountWork>,
    /// `Some` from `group_records` until `write_leaves`.
    header: Option<BatchHeader>,
    leaves: Vec<PendingLeaf>,
    /// Indexes of `records`, in leaf order.
    leaf_records: Vec<u32>,
    leaf_keys: Vec<PublicKey>,
}

/// What all leaves of one shard's batch share.
#[derive(Clone, Copy)]
pub(crate) struct BatchHeader {
    pub shard: ShardId,
    pub time: Option<Timestamp>,
    /// The index of the market feed before this batch.
    pub market_feed_index: u64,
}

impl BatchOutput {
    /// Has room for the output of `event_count` usual events.
    pub fn with_capacity(event_count: usize) -> Self {
        let record_count = event_count + event_count / 2;
        Self {
            records: Vec::with_capacity(record_count),
            feed_entries: Vec::with_capacity(record_count),
            book_changes: Vec::with_capacity(2 * event_count),
            leaves: Vec::with_capacity(record_count),
            leaf_keys: Vec::with_capacity(record_count),
            ..Self::default()
        }
    }

    /// Whether a batch has produced output and has not ended. Every book change and key change
    /// comes with a record.
    pub(crate) fn is_open(&self) -> bool {
        !self.records.is_empty() && self.header.is_none()
    }

    fn count_market_leaves(&self) -> usize {
        self.book_changes.len().div_ceil(MAX_CHANGES_PER_LEAF).max(self.statuses.len().min(1))
    }

    #[inline]
    fn add_record(&mut self, record: Record) -> u32 {
        self.records.push(record);
        u32::try_from(self.records.len() - 1).expect("a batch has fewer than 2^32 records")
    }

    fn add_signer(&mut self, key: &PublicKey) -> u32 {
        if self.signers.last() != Some(key) {
            self.signers.push(*key);
        }
        self.signers.len() as u32 - 1
    }

    #[inline(always)]
    pub(crate) fn push_record(&mut self, routing: Routing, record: Record) {
        let Routing { account, signer, is_standalone } = routing;
        let (signer, max_size) =
            (signer.map(|key| self.add_signer(key)), grouping::compute_max_size(&record));
        let record = self.add_record(record);
        self.feed_entries.push(FeedEntry { account, record, signer, max_size, is_standalone });
    }

    /// Keeps the results of the events that `owner_key` has signed in this batch going to that key.
    pub(crate) fn retire_owner_key(&mut self, account: AccountIndex, owner_key: PublicKey) {
        let signer = self.add_signer(&owner_key);
        for entry in self.feed_entries.iter_mut().filter(|entry| entry.account == account) {
            if let Record::Executed { .. } = self.records[entry.record as usize] {
                entry.signer.get_or_insert(signer);
            }
        }
    }

    pub(crate) fn push_skipped(&mut self, request: &RequestPart, event: &Event, cause: SkipCause) {
        let record = Record::Skipped { request: request.digest(), event: event.clone(), cause };
        self.push_skip_record(request, record);
    }

    pub(crate) fn push_skipped_part(&mut self, request: &RequestPart, cause: SkipCause) {
        self.push_skip_record(request, Record::SkippedPart { request: request.digest(), cause });
    }

    fn push_skip_record(&mut self, request: &RequestPart, record: Record) {
        let record = self.add_record(record);
        self.skipped_entries.push((request.account, request.key, record));
    }

    fn clear(&mut self) {
        reset_buffer(&mut self.records);
        reset_buffer(&mut self.feed_entries);
        reset_buffer(&mut self.signers);
        reset_buffer(&mut self.skipped_entries);
        reset_buffer(&mut self.book_changes);
        reset_buffer(&mut self.trade_ids);
        reset_buffer(&mut self.statuses);
        reset_buffer(&mut self.leaves);
        reset_buffer(&mut self.leaf_records);
        reset_buffer(&mut self.leaf_keys);
    }
}

/// Clears `buffer` and frees what an unusually large batch allocated.
fn reset_buffer<T>(buffer: &mut Vec<T>) {
    const RETAINED_BYTES: usize = 512 * 1024;
    buffer.clear();
    buffer.shrink_to(RETAINED_BYTES / size_of::<T>());
}
