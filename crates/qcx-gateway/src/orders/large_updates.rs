//! Applies a `CancelAll` of many orders in parts, so that no other account waits for it.
//!
//! One record can close any number of orders. Those that no other record of the update names are
//! closed before the update is applied, with the account's lock and the commit's size bounded for each
//! part. The stored update omits their reports. A restart continues with the orders that are still
//! open. See journal/large-cancellations.md.

use super::entry::OrderEntry;
use super::keys::Key;
use super::report::{FeedUpdate, OrderState, OrderStatus, Report, ReportKind};
use super::state::State;
use crate::error::StoreError;
use crate::values::{ReceiptId, Time};
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Outcome, Record};
use qcx_protocol::{AccountId, OrderNumber, PairId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// An update that cancels more orders than this is large.
pub const PART_ORDER_COUNT: usize = 1024;
/// The next part waits while the account's next commit has this size. FIX replies of all accounts
/// wait for that commit.
const MAX_BATCH_BYTES: usize = 8 << 20;
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Some of the orders that the event `event_number` has cancelled, in number order.
#[derive(Serialize, Deserialize)]
pub struct CancelledPart {
    event_number: OrderNumber,
    orders: Vec<OrderState>,
}

/// What the parts of one update have in common.
pub struct LargeUpdate {
    id: ReceiptId,
    time: Time,
    /// The number and pair of each successful `CancelAll`, in record order.
    cancellations: Vec<(OrderNumber, PairId)>,
    /// The orders whose state can depend on another record.
    named_orders: foldhash::HashSet<OrderNumber>,
}

fn find_cancellation(record: &Record) -> Option<(OrderNumber, PairId, u64)> {
    match *record {
        Record::Executed { ref event, outcome: Outcome::CancelledAll { order_count }, .. }
            if let Action::CancelAll { pair } = event.action =>
        {
            Some((event.number, pair, order_count))
        }
        _ => None,
    }
}

fn find_named_order(record: &Record) -> Option<OrderNumber> {
    match record {
        Record::Executed { event, .. } => event.action.get_operands()?.target,
        Record::MakerFill { order, .. } | Record::OrderRemoved { order, .. } => Some(*order),
        Record::Triggered(triggered) => Some(triggered.number),
        Record::Skipped { .. }
        | Record::SkippedPart { .. }
        | Record::Tagged { .. }
        | Record::Bot { .. }
        | Record::RemainderCancelled(_)
        | Record::Rebate(_)
        | Record::Unrecognized(_) => None,
    }
}

fn exceeds_one_part(order_counts: impl Iterator<Item = u64>) -> bool {
    order_counts.sum::<u64>() > PART_ORDER_COUNT as u64
}

impl LargeUpdate {
    /// Returns `None` unless the update is large.
    pub fn from_records(id: ReceiptId, time: Time, records: &[Record]) -> Option<Self> {
        let cancellations = records.iter().filter_map(find_cancellation);
        exceeds_one_part(cancellations.clone().map(|(.., order_count)| order_count)).then(|| Self {
            id,
            time,
            cancellations: cancellations.map(|(number, pair, _)| (number, pair)).collect(),
            named_orders: records.iter().filter_map(find_named_order).collect(),
        })
    }
}

impl Report {
    fn get_event_number(&self) -> Option<OrderNumber> {
        self.request.as_ref().map(|request| request.event_id.number)
    }
}

impl FeedUpdate {
    /// It holds with and without the reports of the parts.
    pub fn is_large(&self) -> bool {
        exceeds_one_part(self.reports.iter().filter_map(|report| report.cancelled_count))
    }

    /// Runs `job`, whose duration follows the number of reports. If the update is large, another
    /// thread takes over the tasks of this one.
    pub fn run_job<T>(&self, job: impl FnOnce() -> T) -> T {
        if self.is_large() { tokio::task::block_in_place(job) } else { job() }
    }

    /// Returns the update with the reports of `parts`, as if it had been applied at once.
    pub fn merge_parts(&self, parts: Vec<CancelledPart>) -> Self {
        let order_count: usize = parts.iter().map(|part| part.orders.len()).sum();
        let mut reports = Vec::with_capacity(self.reports.len() + order_count);
        let orders = parts.into_iter().flat_map(|CancelledPart { event_number, orders }| {
            orders.into_iter().map(move |order| (Some(event_number), order))
        });
        let mut orders = orders.peekable();
        for (index, report) in self.reports.iter().enumerate() {
            reports.push(report.clone());
            if !matches!(report.kind, ReportKind::CancelledAll | ReportKind::Cancelled) {
                continue;
            }
            // An event's reports end with those of its remaining orders, in number order.
            let (event_number, next) = (report.get_event_number(), self.reports.get(index + 1));
            let next = next.filter(|next| next.get_event_number() == event_number);
            let next_id = next.and_then(|next| next.order.as_ref()).map(|order| order.order_id);
            while let Some((_, order)) = orders.next_if(|(number, order)| {
                *number == event_number && next_id.is_none_or(|id| order.order_id < id)
            }) {
                reports.push(Report::new(
                    ReportKind::Cancelled,
                    report.request.clone(),
                    Some(order),
                ));
            }
        }
        Self { reports, ..*self }
    }
}

impl State {
    /// Returns part `index` of `update`, or `None` after the last one. It closes the part's orders
    /// unless an interrupted attempt has.
    pub fn apply_part(
        &mut self,
        update: &LargeUpdate,
        index: u32,
    ) -> Result<Option<CancelledPart>, StoreError> {
        let key = Key::CancelledPart(self.account, update.id, index);
        if let Some(part) = self.store.get(key)? {
            return Ok(Some(part));
        }
        let part = update.cancellations.iter().find_map(|&(event_number, pair)| {
            let orders = (self.iter_open_orders(update.id.shard, pair))
                .filter(|order| !update.named_orders.contains(&order.order_id.number));
            let orders = Vec::from_iter(orders.take(PART_ORDER_COUNT).cloned());
            (!orders.is_empty()).then_some(CancelledPart { event_number, orders })
        });
        let Some(mut part) = part else { return Ok(None) };
        for order in &mut part.orders {
            (order.updated_at, order.receipt_id) = (update.time, update.id);
            order.close(OrderStatus::Cancelled);
            self.save_order(order);
        }
        self.store.insert(key, &part);
        Ok(Some(part))
    }

    fn load_part(
        &mut self,
        id: ReceiptId,
        index: u32,
    ) -> Result<Option<CancelledPart>, StoreError> {
        let key = Key::CancelledPart(self.account, id, index);
        let Some(mut part) = self.store.get::<CancelledPart>(key)? else {
            // The parts are pruned after their update, so this fails if one of them is missing.
            return self.load_stored_update(id).map(|_| None);
        };
        part.orders.iter_mut().try_for_each(|order| self.complete_label(order))?;
        Ok(Some(part))
    }

    /// Returns the update with all its reports. The account's lock must not be held for that long.
    pub fn load_update(&mut self, id: ReceiptId) -> Result<FeedUpdate, StoreError> {
        add_stored_parts(self.load_stored_update(id)?, |index| self.load_part(id, index))
    }
}

fn add_stored_parts(
    update: FeedUpdate,
    load_part: impl FnMut(u32) -> Result<Option<CancelledPart>, StoreError>,
) -> Result<FeedUpdate, StoreError> {
    if !update.is_large() {
        return Ok(update);
    }
    let parts = (0..).map(load_part).map_while(Result::transpose);
    Ok(update.merge_parts(parts.collect::<Result<_, _>>()?))
}

impl OrderEntry {
    /// Dropping the future loses nothing.
    pub(super) async fn apply_parts(
        &self,
        account: AccountId,
        update: &LargeUpdate,
    ) -> Result<Vec<CancelledPart>, StoreError> {
        let mut parts = Vec::new();
        loop {
            while self.lock_state(account).store.count_uncommitted_bytes() >= MAX_BATCH_BYTES {
                self.commits.request.notify_one();
                tokio::time::sleep(COMMIT_POLL_INTERVAL).await;
            }
            let Some(part) = self.lock_state(account).apply_part(update, parts.len() as u32)?
            else {
                return Ok(parts);
            };
            parts.push(part);
            tokio::task::yield_now().await;
        }
    }

    /// Like `State::load_update`. It holds the account's lock for one part at a time.
    pub(super) fn load_update(
        &self,
        account: AccountId,
        id: ReceiptId,
    ) -> Result<FeedUpdate, StoreError> {
        let update = self.lock_state(account).load_stored_update(id)?;
        if !update.is_large() {
            return Ok(update);
        }
        let load_part = |index| self.lock_state(account).load_part(id, index);
        tokio::task::block_in_place(|| add_stored_parts(update, load_part))
    }
}

#[cfg(test)]
mod tests {
    use super::super::database::Database;
    use super::super::entry::ShardFeed;
    use super::super::feed::tests::create_market_directory;
    use super::*;
    use qcx_protocol::event::{Event, Order, Side};
    use qcx_protocol::outcome::{RejectReason, RemovalCause};
    use qcx_protocol::{Price, Quantity, codec};
    use std::sync::Arc;

    const ORDER_COUNT: u64 = 5 * PART_ORDER_COUNT as u64;

    #[test]
    fn parts_and_restarts_change_no_report() {
        let directory = create_market_directory();
        let listing = directory.iter_pairs().next().unwrap();
        let (account, shard, pair) = (AccountId(1), listing.shard, listing.pair);
        let execute = |number, action, outcome| {
            let event = Event::new(OrderNumber(number), action);
            Record::Executed { sequence: number, event, outcome }
        };
        let place = |number| {
            let order = Order {
                pair,
                side: Side::Sell,
                price: Some(Price(100)),
                quantity: Quantity(5),
                time_in_force: Default::default(),
                self_trade: Default::default(),
            };
            let outcome = Outcome::Placed {
                fills: Default::default(),
                open_quantity: Quantity(5),
                cancelled_quantity: Quantity(0),
            };
            execute(number, Action::Place(order), outcome)
        };
        let cancel_all = |number, order_count| {
            execute(number, Action::CancelAll { pair }, Outcome::CancelledAll { order_count })
        };
        let reject_cancel = |number, target| {
            let action = Action::Cancel { pair, target: OrderNumber(target) };
            execute(number, action, Outcome::Rejected(RejectReason::MarketHalted))
        };
        let placements = Vec::from_iter((1..=ORDER_COUNT).map(|index| place(2 * index)));
        let (quantity, cause) = (Quantity(5), RemovalCause::Expired);
        let records = [
            reject_cancel(1, 2),
            place(3001),
            Record::OrderRemoved { sequence: 1, pair, order: OrderNumber(4000), quantity, cause },
            cancel_all(3, ORDER_COUNT),
            reject_cancel(5, 2 * ORDER_COUNT),
            place(7),
            cancel_all(9, 1),
            place(11),
        ];
        let (id, time) = (ReceiptId::new(shard, 2), Time::default());
        let apply_records = |state: &mut State, id, records: &[Record]| {
            state
                .apply_records(&directory, &ShardFeed::default(), id, (time, time), records)
                .unwrap();
        };
        let compute_result = |large_update: Option<LargeUpdate>| {
            let data_directory = tempfile::tempdir().unwrap();
            let database = Arc::new(Database::open(data_directory.path()).unwrap());
            let restart = |state: &mut State| {
                database.commit_batch(state.store.take_changes().as_slice()).unwrap();
                *state = State::load(&database, account).unwrap();
            };
            let mut state = State::open_committed(&database, account);
            apply_records(&mut state, ReceiptId::new(shard, 1), &placements);
            restart(&mut state);
            if let Some(update) = large_update {
                for max_part_count in [2, 3, u32::MAX] {
                    let parts = (0..max_part_count).map(|index| state.apply_part(&update, index));
                    parts.map_while(Result::unwrap).for_each(drop);
                    restart(&mut state);
                }
                assert_eq!(state.open_orders.len(), 3);
            }
            apply_records(&mut state, id, &records);
            let update = state.load_update(id).unwrap();
            assert_eq!(update.reports.len(), records.len() + ORDER_COUNT as usize + 1);
            (codec::encode(&update), Vec::from_iter(state.open_orders.into_keys()))
        };
        let large_update = LargeUpdate::from_records(id, time, &records).unwrap();
        assert!(compute_result(Some(large_update)) == compute_result(None));
    }
}
