//! Groups a batch's records into encoded leaves, without allocating per record or per leaf.

use crate::account::{AccountIndex, Accounts};
use crate::engine::CACHED_RECORD_COUNT;
use crate::metering::AccountWork;
use qcx_protocol::controls::Authorities;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::market_data::{BookChange, BookChangeKind, MarketUpdate};
use qcx_protocol::outcome::{Leaf, Outcome, Record, SkipCause};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::trade::ShardTradeId;
use qcx_protocol::{
    AccountId, OrderNumber, PublicKey, RequestPart, Sequence, ShardId, Timestamp, codec,
};
use serde::Serialize;
use std::ops::Range;
use std::sync::Arc;

/// The records of a leaf have at most this size, unless there is only one.
const MAX_LEAF_RECORD_BYTES: usize = 64 * 1024;
const MAX_CHANGES_PER_LEAF: usize = 4096;
/// Positions of the variants of `legacy::EncodedLeaf`.
const UNTIMED_ACCOUNT_LEAF_TAG: u8 = 0;
const ACCOUNT_LEAF_TAG: u8 = 2;
const MARKET_LEAF_TAG: u8 = 3;
/// Position of `Record::Executed`.
const EXECUTED_RECORD_TAG: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipients<'a> {
    /// The distinct keys that receive a `Leaf::Account`.
    Keys(&'a [PublicKey]),
    MarketSubscribers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodedLeaf<'a> {
    /// An encoded `Leaf`.
    pub bytes: &'a [u8],
    pub shard: ShardId,
    pub recipients: Recipients<'a>,
}

/// A change of the keys that may sign or approve events in one shard, or of its rules version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyChange {
    Account { account: AccountId, key: PublicKey, is_added: bool },
    Authorities { shard: ShardId, authorities: Arc<Authorities> },
    Rules(RulesVersion),
}

/// The leaf that holds an event's `Record::Executed`. History indexes it without decoding the leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeLocation {
    pub leaf_index: u32,
    pub authorizer: Authorizer,
    pub number: OrderNumber,
}

/// The leaves of a batch, in the order in which the shards appended them.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct LeafBuffer {
    bytes: Vec<u8>,
    keys: Vec<PublicKey>,
    leaves: Vec<LeafRanges>,
    outcomes: Vec<OutcomeLocation>,
    key_changes: Vec<(ShardId, KeyChange)>,
    pub(crate) account_work: Vec<(ShardId, AccountId, AccountWork)>,
}

#[derive(Debug, PartialEq, Eq)]
struct LeafRanges {
    shard: ShardId,
    bytes: Range<usize>,
    /// `None` for a market leaf.
    keys: Option<Range<usize>>,
}

impl LeafBuffer {
    /// Has room for the leaves of `event_count` usual events.
    pub fn with_capacity(event_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(96 * event_count),
            keys: Vec::with_capacity(event_count),
            leaves: Vec::with_capacity(event_count),
            outcomes: Vec::with_capacity(event_count),
            ..Self::default()
        }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.keys.clear();
        self.leaves.clear();
        self.outcomes.clear();
        self.key_changes.clear();
        self.account_work.clear();
    }

    pub fn len(&self) -> usize {
        self.leaves.len()
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    /// The concatenation of all leaves.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// In leaf order.
    pub fn outcomes(&self) -> &[OutcomeLocation] {
        &self.outcomes
    }

    /// In execution order.
    pub fn list_key_changes(&self, shard: ShardId) -> impl Iterator<Item = KeyChange> {
        self.key_changes.iter().filter(move |entry| entry.0 == shard).map(|entry| entry.1.clone())
    }

    /// Lists the accounts that sent expensive events to `shard`.
    pub fn list_account_work(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (AccountId, AccountWork)> {
        let entries = self.account_work.iter().filter(move |entry| entry.0 == shard);
        entries.map(|&(_, account, work)| (account, work))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = EncodedLeaf<'_>> {
        self.leaves.iter().map(|leaf| EncodedLeaf {
            bytes: &self.bytes[leaf.bytes.clone()],
            shard: leaf.shard,
            recipients: match leaf.keys.clone() {
                Some(keys) => Recipients::Keys(&self.keys[keys]),
                None => Recipients::MarketSubscribers,
            },
        })
    }

    /// Makes a leaf of the bytes that were appended since the previous leaf.
    fn finish_leaf(&mut self, shard: ShardId, keys: Option<Range<usize>>) {
        let start = self.leaves.last().map_or(0, |leaf| leaf.bytes.end);
        self.leaves.push(LeafRanges { shard, bytes: start..self.bytes.len(), keys });
    }
}

/// Determines a record's leaf and who receives it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Routing {
    pub account: AccountIndex,
    /// The key that signed the event, unless it is the owner key.
    pub signer: Option<PublicKey>,
    /// Whether the record needs a leaf of its own, because a third party verifies its receipt.
    pub is_standalone: bool,
}

impl Routing {
    pub fn to_readers(account: AccountIndex) -> Self {
        Self { account, signer: None, is_standalone: false }
    }
}

/// A record in `BatchOutput::record_bytes`.
struct PendingRecord<R> {
    routing: R,
    /// Only for a `Record::Executed`.
    event_id: Option<(Authorizer, OrderNumber)>,
    bytes: Range<usize>,
}

/// What one shard has produced since its last `finish_batch`.
#[derive(Default)]
pub struct BatchOutput {
    record_bytes: Vec<u8>,
    feed_records: Vec<PendingRecord<Routing>>,
    /// The account of each of `feed_records` in the high 32 bits, and its index in the low ones.
    feed_order: Vec<u64>,
    skipped_records: Vec<PendingRecord<(AccountId, PublicKey)>>,
    pub(crate) book_changes: Vec<BookChange>,
    /// The IDs of the last trades in `book_changes`.
    pub(crate) trade_ids: Vec<ShardTradeId>,
    pub(crate) key_changes: Vec<KeyChange>,
}

impl BatchOutput {
    /// Every book change and key change comes with a record.
    pub(crate) fn is_empty(&self) -> bool {
        self.record_bytes.is_empty()
    }

    fn encode_record(&mut self, record: &impl Serialize) -> Range<usize> {
        let start = self.record_bytes.len();
        codec::encode_into(record, &mut self.record_bytes);
        start..self.record_bytes.len()
    }

    pub(crate) fn push_record(&mut self, routing: Routing, record: &Record) {
        let bytes = self.encode_record(record);
        self.feed_records.push(PendingRecord { routing, event_id: None, bytes });
    }

    /// Equivalent to `push_record` with `Record::Executed`, without cloning `action`.
    pub(crate) fn push_executed(
        &mut self,
        routing: Routing,
        sequence: Sequence,
        (number, action): (OrderNumber, &Action),
        outcome: &Outcome,
    ) {
        let bytes = self.encode_record(&(EXECUTED_RECORD_TAG, sequence, number, action, outcome));
        let event_id = Some((action.authorizer(), number));
        self.feed_records.push(PendingRecord { routing, event_id, bytes });
    }

    /// Keeps the results of the events that `owner_key` has signed in this batch going to that key.
    pub(crate) fn retire_owner_key(&mut self, account: AccountIndex, owner_key: PublicKey) {
        for record in &mut self.feed_records {
            if record.routing.account == account && record.event_id.is_some() {
                record.routing.signer.get_or_insert(owner_key);
            }
        }
    }

    pub(crate) fn push_skipped(&mut self, request: &RequestPart, event: &Event, cause: SkipCause) {
        let record = Record::Skipped { request: request.digest(), event: event.clone(), cause };
        self.push_skip_record(request, &record);
    }

    pub(crate) fn push_skipped_part(&mut self, request: &RequestPart, cause: SkipCause) {
        self.push_skip_record(request, &Record::SkippedPart { request: request.digest(), cause });
    }

    fn push_skip_record(&mut self, request: &RequestPart, record: &Record) {
        let bytes = self.encode_record(record);
        self.skipped_records.push(PendingRecord {
            routing: (request.account, request.key),
            event_id: None,
            bytes,
        });
    }

    /// Appends the feed leaves, the leaves of skipped events and the market leaves to `leaves`.
    pub(crate) fn flush_leaves(
        &mut self,
        shard: ShardId,
        accounts: &mut Accounts,
        market_feed_index: &mut u64,
        time: Option<Timestamp>,
        leaves: &mut LeafBuffer,
    ) {
        self.write_feed_leaves(shard, accounts, time, leaves);

        self.skipped_records.sort_unstable_by_key(|record| (record.routing, record.bytes.start));
        for (&(account, key), records) in split_into_leaves(self.skipped_records.iter(), |_| false)
        {
            self.write_account_leaf((shard, account, None), records, None, [key], leaves);
        }

        self.write_market_leaves(shard, market_feed_index, time, leaves);

        leaves.key_changes.extend(self.key_changes.drain(..).map(|change| (shard, change)));
        reset_buffer(&mut self.record_bytes);
        reset_buffer(&mut self.feed_records);
        reset_buffer(&mut self.feed_order);
        reset_buffer(&mut self.skipped_records);
        reset_buffer(&mut self.book_changes);
        reset_buffer(&mut self.trade_ids);
    }

    fn write_market_leaves(
        &self,
        shard: ShardId,
        last_index: &mut u64,
        time: Option<Timestamp>,
        leaves: &mut LeafBuffer,
    ) {
        let count_trades = |changes: &[BookChange]| {
            changes.iter().filter(|change| change.kind == BookChangeKind::Traded).count()
        };
        let (mut later_changes, mut later_ids) = (&self.book_changes[..], &self.trade_ids[..]);
        let mut later_trade_count = count_trades(later_changes);
        while !later_changes.is_empty() {
            let (changes, trade_ids);
            (changes, later_changes) =
                later_changes.split_at(later_changes.len().min(MAX_CHANGES_PER_LEAF));
            later_trade_count -= count_trades(changes);
            (trade_ids, later_ids) =
                later_ids.split_at(later_ids.len().saturating_sub(later_trade_count));
            *last_index += 1;
            let feed_index = *last_index;
            if time.is_some() {
                let leaf = (MARKET_LEAF_TAG, shard, feed_index, changes, trade_ids, time);
                codec::encode_into(&leaf, &mut leaves.bytes);
            } else {
                let (changes, trade_ids) = (changes.to_vec(), trade_ids.to_vec());
                let update = MarketUpdate { shard, feed_index, changes, trade_ids, time };
                codec::encode_into(&Leaf::Market(update), &mut leaves.bytes);
            }
            leaves.finish_leaf(shard, None);
        }
    }

    fn write_feed_leaves(
        &mut self,
        shard: ShardId,
        accounts: &mut Accounts,
        time: Option<Timestamp>,
        leaves: &mut LeafBuffer,
    ) {
        if self.feed_records.len() > CACHED_RECORD_COUNT {
            accounts
                .prefetch_elements(self.feed_records.iter().map(|record| record.routing.account));
        }
        // A signer that may not read the account keeps its own routing, so that its leaves hold
        // nothing but the results of its own events.
        for PendingRecord { routing, .. } in &mut self.feed_records {
            routing.signer.take_if(|key| accounts[routing.account].get_scopes(key).read);
        }
        let indexed = self.feed_records.iter().zip(0u32..);
        self.feed_order.extend(
            indexed
                .map(|(record, index)| u64::from(record.routing.account) << 32 | u64::from(index)),
        );
        self.feed_order.sort_unstable();
        let sorted = self.feed_order.iter().map(|&key| &self.feed_records[key as u32 as usize]);
        for (routing, records) in split_into_leaves(sorted, |routing| routing.is_standalone) {
            let account = &mut accounts[routing.account];
            account.feed_index += 1;
            let readers = account.list_keys().filter(|api_key| api_key.scopes.read);
            let keys = readers.map(|api_key| api_key.key).chain(routing.signer);
            self.write_account_leaf(
                (shard, account.id, Some(account.feed_index)),
                records,
                time.filter(|_| !routing.is_standalone),
                keys,
                leaves,
            );
        }
    }

    /// `fields` are those of `AccountUpdate` before `records`.
    fn write_account_leaf<'a, R: 'a>(
        &self,
        fields: (ShardId, AccountId, Option<u64>),
        records: impl ExactSizeIterator<Item = &'a PendingRecord<R>>,
        time: Option<Timestamp>,
        keys: impl IntoIterator<Item = PublicKey>,
        leaves: &mut LeafBuffer,
    ) {
        let tag = if time.is_some() { ACCOUNT_LEAF_TAG } else { UNTIMED_ACCOUNT_LEAF_TAG };
        codec::encode_into(&(tag, fields, records.len()), &mut leaves.bytes);
        let leaf_index = leaves.len() as u32;
        for record in records {
            if let Some((authorizer, number)) = record.event_id {
                leaves.outcomes.push(OutcomeLocation { leaf_index, authorizer, number });
            }
            leaves.bytes.extend_from_slice(&self.record_bytes[record.bytes.clone()]);
        }
        if time.is_some() {
            codec::encode_into(&time, &mut leaves.bytes);
        }
        let keys_start = leaves.keys.len();
        keys.into_iter().for_each(|key| leaves.keys.push(key));
        leaves.finish_leaf(fields.0, Some(keys_start..leaves.keys.len()));
    }
}

/// Splits `records` into runs of equal routing and bounded size.
fn split_into_leaves<'a, R: PartialEq + 'a>(
    mut records: impl ExactSizeIterator<Item = &'a PendingRecord<R>> + Clone,
    is_standalone: impl Fn(&R) -> bool,
) -> impl Iterator<Item = (&'a R, impl ExactSizeIterator<Item = &'a PendingRecord<R>>)> {
    std::iter::from_fn(move || {
        let (run, mut others) = (records.clone(), records.clone());
        let first = others.next()?;
        let mut size = first.bytes.len();
        let additional = others.take_while(|record| {
            size += record.bytes.len();
            record.routing == first.routing
                && !is_standalone(&first.routing)
                && size <= MAX_LEAF_RECORD_BYTES
        });
        let additional_count = additional.count();
        records.nth(additional_count);
        Some((&first.routing, run.take(1 + additional_count)))
    })
}

/// Clears `buffer` and frees what an unusually large batch allocated.
fn reset_buffer<T>(buffer: &mut Vec<T>) {
    const RETAINED_BYTES: usize = 256 * 1024;
    buffer.clear();
    buffer.shrink_to(RETAINED_BYTES / size_of::<T>());
}
