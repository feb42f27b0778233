//! Lists an account's closed orders, fills and funds changes by time, through an index of updates.
//!
//! The shards' feeds advance independently. A list therefore ends at a time that every shard has
//! passed, so that no row can later appear below one that a client has seen.

use super::database::split_value;
use super::entry::OrderEntry;
use super::keys::{HistoryKind, Key, get_keyspace_index};
use super::report::{FeedUpdate, FundsKind, Report, ReportKind};
use super::state::State;
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::{ReceiptId, Time, iter_shards};
use futures_util::future::try_join_all;
use qcx_client::Pair;
use qcx_protocol::{AccountId, ShardId, Timestamp, codec};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A page ends early after this many index entries and reports, which bounds a filter's cost.
const MAX_SCANNED_COUNT: usize = 100_000;
/// The precision with which times are shown.
const TIME_STEP_NS: u64 = 1000;

#[derive(Serialize, Deserialize)]
struct IndexEntry {
    time: Time,
    receipt_id: ReceiptId,
    /// A copy of the rows of a list that is never pruned. Empty for the other lists.
    reports: Vec<Report>,
}

/// The order of a list's rows. It is the same on every gateway.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct HistoryPosition {
    pub time: Time,
    pub receipt_id: ReceiptId,
    /// Counts the list's rows in the update.
    row_index: usize,
}

impl HistoryPosition {
    /// Precedes all rows of `time`.
    pub fn from_time(time: Time) -> Self {
        Self { time, receipt_id: ReceiptId::new(ShardId(0), 0), row_index: 0 }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (time, rest) = text.split_once('_')?;
        let (receipt_id, row_index) = rest.split_once('_')?;
        Some(Self {
            time: Time(Timestamp(time.parse().ok()?)),
            receipt_id: ReceiptId::parse(receipt_id)?,
            row_index: row_index.parse().ok()?,
        })
    }
}

impl fmt::Display for HistoryPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}_{}_{}", self.time.0.0, self.receipt_id, self.row_index)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SortOrder {
    Ascending,
    #[default]
    Descending,
}

impl SortOrder {
    /// `items` are oldest first.
    fn arrange_items<T>(
        self,
        mut items: impl DoubleEndedIterator<Item = T>,
    ) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || match self {
            Self::Ascending => items.next(),
            Self::Descending => items.next_back(),
        })
    }
}

pub struct HistoryQuery {
    pub kind: HistoryKind,
    pub pair: Option<Pair>,
    pub positions: std::ops::Range<HistoryPosition>,
    pub max_count: usize,
    pub sort: SortOrder,
}

#[derive(Default)]
pub struct HistoryPage {
    pub rows: Vec<(HistoryPosition, Report)>,
    /// The end of the next page's `positions`, or in ascending order their start.
    pub next: Option<HistoryPosition>,
    /// Earlier rows may have been pruned.
    pub complete_since: Option<Time>,
}

/// Returns the first time that is shown as later than `time`.
fn compute_next_time(Time(time): Time) -> Time {
    Time(Timestamp((time.0 + 1).next_multiple_of(TIME_STEP_NS)))
}

impl HistoryPage {
    fn record_pruned_time(&mut self, time: Time) {
        self.complete_since = self.complete_since.max(Some(compute_next_time(time)));
    }
}

impl HistoryQuery {
    /// Returns the range of index entries, whose last one can be beyond `positions`.
    fn encode_keys(&self, account: AccountId) -> RangeInclusive<Vec<u8>> {
        let encode_key = |HistoryPosition { time, receipt_id, .. }| {
            let mut key = Vec::new();
            Key::HistoryIndex(account, self.kind, time, receipt_id).encode_into(&mut key);
            key
        };
        encode_key(self.positions.start)..=encode_key(self.positions.end)
    }
}

fn is_row(kind: HistoryKind, report: &Report) -> bool {
    use {FundsKind::*, ReportKind::*};
    let funds_kind = report.funds.as_ref().map(|funds| funds.kind);
    match kind {
        HistoryKind::ClosedOrders => {
            matches!(report.kind, Fill | Cancelled | Expired | Replaced | Rejected)
                && report.order.as_ref().is_some_and(|order| !order.is_open())
        }
        HistoryKind::Fills => report.fill.is_some(),
        HistoryKind::Deposits => matches!(funds_kind, Some(Deposit | DepositReversal)),
        HistoryKind::Withdrawals => funds_kind == Some(Withdrawal),
        HistoryKind::Transfers => matches!(funds_kind, Some(TransferOut | TransferIn)),
    }
}

impl State {
    pub fn index_update(&mut self, update: &FeedUpdate) {
        let FeedUpdate { time, receipt_id, .. } = *update;
        for kind in HistoryKind::ALL {
            let mut rows = update.reports.iter().filter(|report| is_row(kind, report)).peekable();
            if rows.peek().is_some() || (kind == HistoryKind::ClosedOrders && update.is_large()) {
                let reports = if kind.is_prunable() { Vec::new() } else { rows.cloned().collect() };
                let key = Key::HistoryIndex(self.account, kind, time, receipt_id);
                self.store.insert(key, &IndexEntry { time, receipt_id, reports });
            }
        }
    }

    /// Returns `None` if the rows have been pruned.
    fn load_rows(
        &mut self,
        kind: HistoryKind,
        entry: IndexEntry,
    ) -> Result<Option<Vec<Report>>, StoreError> {
        let mut reports = match self.load_update(entry.receipt_id) {
            Err(StoreError::Pruned(_)) if kind.is_prunable() => return Ok(None),
            Err(StoreError::Pruned(_)) => entry.reports,
            update => update?.reports,
        };
        reports.retain(|report| is_row(kind, report));
        Ok(Some(reports))
    }
}

impl OrderEntry {
    /// Commits the rows of `query` that precede the call, and lowers its end to a time before
    /// which no shard can add a row. Only a list with a very recent row needs a second read.
    pub async fn synchronize_history(
        self: &Arc<Self>,
        account: AccountId,
        query: &mut HistoryQuery,
    ) -> ApiResult<()> {
        let is_listed =
            |shard: &ShardId| query.pair.as_ref().is_none_or(|pair| pair.shard == *shard);
        let read_time = async |shard| {
            ApiResult::Ok((shard, self.synchronize_with_time(account, shard).await?.0))
        };
        let times = try_join_all(iter_shards(&self.sdk).filter(is_listed).map(read_time)).await?;
        self.flush_store().await;
        if query.positions.is_empty() {
            return Ok(());
        }
        let (entry, keys) = (self.clone(), query.encode_keys(account));
        let latest_row_time = tokio::task::spawn_blocking(move || entry.find_latest_time(keys))
            .await
            .map_err(|error| ErrorCode::Unavailable.with_message(error))??;
        let latest_read_time = times.iter().map(|&(_, time)| Time(time)).max();
        // Without a row, the list ends at time 0, which also excludes the rows that arrive now.
        let end_time = latest_row_time.min(latest_read_time).map(compute_next_time);
        let end_time = end_time.unwrap_or_default();
        query.positions.end = query.positions.end.min(HistoryPosition::from_time(end_time));
        if times.iter().any(|&(_, time)| time < end_time.0) {
            let wait = |(shard, time)| self.extend_complete_time(account, shard, time, end_time.0);
            try_join_all(times.into_iter().map(wait)).await?;
            self.flush_store().await;
        }
        Ok(())
    }

    /// Returns once the feed, which is complete before `read_time`, is complete before `end_time`.
    async fn extend_complete_time(
        &self,
        account: AccountId,
        shard: ShardId,
        mut read_time: Timestamp,
        end_time: Timestamp,
    ) -> ApiResult<()> {
        let wait = async {
            while read_time < end_time {
                read_time = self.synchronize_with_time(account, shard).await?.0;
                if read_time < end_time {
                    tokio::time::sleep(end_time - read_time).await;
                }
            }
            Ok(())
        };
        tokio::time::timeout(self.timeout, wait).await.unwrap_or_else(|_| {
            let message = format!("shard {shard} has not reached the time {}", Time(end_time));
            Err(ErrorCode::Unavailable.with_message(message))
        })
    }

    /// Yields the committed index entries among `keys`.
    fn iter_entries(
        &self,
        keys: RangeInclusive<Vec<u8>>,
        sort: SortOrder,
    ) -> impl Iterator<Item = Result<IndexEntry, StoreError>> {
        let keyspace = &self.database.keyspaces[get_keyspace_index(keys.start())];
        sort.arrange_items(keyspace.range(keys)).map(|entry| {
            let value = self.database.check_read(entry.value())?;
            Ok(codec::decode(split_value(&value)?.1)?)
        })
    }

    fn find_latest_time(&self, keys: RangeInclusive<Vec<u8>>) -> Result<Option<Time>, StoreError> {
        Ok(self
            .iter_entries(keys, SortOrder::Descending)
            .next()
            .transpose()?
            .map(|entry| entry.time))
    }

    /// Blocks, and reads committed data only. Call `synchronize_history` first.
    pub fn list_history(
        &self,
        account: AccountId,
        query: &HistoryQuery,
    ) -> Result<HistoryPage, StoreError> {
        let mut state = State::open_committed(&self.database, account);
        let mut page = HistoryPage::default();
        if !query.positions.is_empty() {
            page.next = self.collect_rows(&mut state, query, &mut page)?;
        }
        if let Some(time) = state.store.get(Key::PrunedHistoryTime(account, query.kind))? {
            page.record_pruned_time(time);
        }
        Ok(page)
    }

    /// Returns `HistoryPage::next`.
    fn collect_rows(
        &self,
        state: &mut State,
        query @ HistoryQuery { kind, pair, positions, max_count, sort }: &HistoryQuery,
        page: &mut HistoryPage,
    ) -> Result<Option<HistoryPosition>, StoreError> {
        let mut scanned_count = 0;
        for entry in self.iter_entries(query.encode_keys(state.account), *sort) {
            let entry @ IndexEntry { time, receipt_id, .. } = entry?;
            let mut reports = Vec::new();
            if pair.as_ref().is_none_or(|pair| pair.shard == receipt_id.shard) {
                match state.load_rows(*kind, entry)? {
                    Some(rows) => reports = rows,
                    None => page.record_pruned_time(time),
                }
            }
            scanned_count += 1 + reports.len();
            let row_count = reports.len();
            for (row_index, report) in sort.arrange_items(reports.into_iter().enumerate()) {
                let position = HistoryPosition { time, receipt_id, row_index };
                let pairs = pair.as_ref().zip(report.order.as_ref());
                if !positions.contains(&position)
                    || pairs
                        .is_some_and(|(pair, order)| !pair.name.eq_ignore_ascii_case(&order.pair))
                {
                    continue;
                }
                if page.rows.len() == *max_count {
                    return Ok(match sort {
                        SortOrder::Ascending => Some(position),
                        SortOrder::Descending => page.rows.last().map(|(position, _)| *position),
                    });
                }
                page.rows.push((position, report));
            }
            let row_index = if *sort == SortOrder::Ascending { row_count } else { 0 };
            let position = HistoryPosition { time, receipt_id, row_index };
            if scanned_count >= MAX_SCANNED_COUNT
                && positions.start < position
                && position < positions.end
            {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }
}
