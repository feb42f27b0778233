//! Executes many requests with their cache misses overlapped.
//!
//! An event follows several chains of up to six dependent loads, and a cache miss costs 20 times
//! as much alone as among independent ones. Each pass here advances every chain of a window of
//! events by one load. The passes only read, so they cannot change a result.

use super::ShardEngine;
use crate::account::AccountIndex;
use crate::approvals::verify_approval_batch;
use crate::book::{LevelKey, OrderDescent, OrderSlot, RestingOrder};
use crate::collections::prefetch;
use crate::ledger::BalanceSlot;
use crate::market::MarketIndex;
use arrayvec::ArrayVec;
use qcx_protocol::event::{Action, Event, Side};
use qcx_protocol::request::Request;
use qcx_protocol::{AccountId, AssetId, OrderNumber, RequestPart, Timestamp};
use std::borrow::BorrowMut;

/// A window's cache lines must stay in the level 2 cache until it executes.
const REQUESTS_PER_WINDOW: usize = 32;
pub(super) const FILLS_PER_WINDOW: usize = 32;
pub const EVENTS_PER_WINDOW: usize = 64;

/// Equivalent to `engines[index].execute_request(request, time)` for each `(index, request)` in
/// order, and faster when the state is larger than the processor's caches. The engines must
/// belong to one venue.
pub fn execute_requests<'a>(
    engines: &mut [impl BorrowMut<ShardEngine>],
    requests: impl IntoIterator<Item = (usize, &'a RequestPart)>,
    time: Timestamp,
) {
    let mut engines: Vec<&mut ShardEngine> =
        engines.iter_mut().map(BorrowMut::borrow_mut).collect();
    let requests: Vec<_> = requests.into_iter().collect();
    for mut requests in requests.chunks(REQUESTS_PER_WINDOW) {
        requests.iter().for_each(|(_, request)| prefetch::<Request>(request));
        let mut approvers = verify_approval_batch(&engines, requests).into_iter();
        while !requests.is_empty() {
            let request_count = prefetch_window(&engines, requests);
            let window;
            (window, requests) = requests.split_at(request_count);
            for (&(index, request), approver) in window.iter().zip(&mut approvers) {
                engines[index].execute_approved_request(request, approver, time);
            }
        }
    }
}

/// Prefetches for a non-empty prefix of `requests` and returns its length.
fn prefetch_window(engines: &[&mut ShardEngine], requests: &[(usize, &RequestPart)]) -> usize {
    let mut event_count = 0;
    let window = requests.iter().take_while(|(_, request)| {
        event_count += request.events.len();
        event_count - request.events.len() < EVENTS_PER_WINDOW
    });
    let window = &requests[..window.count()];
    prefetch_requests(window.iter().map(|&(index, request)| (&*engines[index], request)));
    window.len()
}

/// Loads the state that the requests will use into the cache. They should have about
/// `EVENTS_PER_WINDOW` events.
pub fn prefetch_requests<'a>(requests: impl Iterator<Item = (&'a ShardEngine, &'a RequestPart)>) {
    let requests = Vec::from_iter(requests);
    for (engine, request) in &requests {
        prefetch(&request.events[..]);
        engine.account_indexes.prefetch(request.account);
        engine.markets.prefetch_pairs();
    }
    let mut lookups = Vec::with_capacity(EVENTS_PER_WINDOW);
    for (engine, request) in requests {
        let events = request.events.iter();
        lookups.extend(events.filter_map(|event| EventLookup::new(engine, request.account, event)));
    }
    lookups.retain_mut(EventLookup::prefetch_account);
    lookups.iter_mut().for_each(EventLookup::prefetch_account_contents);
    let mut has_descended = true;
    while std::mem::take(&mut has_descended) {
        lookups.iter_mut().for_each(|lookup| has_descended |= lookup.prefetch_order_index());
    }
    lookups.iter_mut().for_each(EventLookup::prefetch_target);
    lookups.iter().for_each(EventLookup::prefetch_records);
    let targets = lookups.iter().filter_map(|lookup| Some((lookup.engine, lookup.target_slot?)));
    for (engine, slot) in targets.clone() {
        let order = engine.books.get_order(slot);
        order
            .list_neighbours()
            .into_iter()
            .for_each(|slot| engine.books.slots.prefetch_directory_entry(slot));
        engine.ledger.entries.prefetch_directory_entry(order.funding_slot);
        engine.books.levels.index.prefetch(order.level_key());
    }
    for (engine, slot) in targets {
        let order = engine.books.get_order(slot);
        order.list_neighbours().into_iter().for_each(|slot| engine.books.slots.prefetch(slot));
        engine.ledger.entries.prefetch(order.funding_slot);
        prefetch_level(engine, order.level_key());
    }
}

/// Loads what the fills of `orders` change. Their accounts receive `credited_asset`.
pub(super) fn prefetch_fills(
    engine: &ShardEngine,
    orders: &[&RestingOrder],
    credited_asset: AssetId,
) {
    let ShardEngine { accounts, books, ledger, .. } = engine;
    for order in orders {
        accounts.prefetch(order.account);
        books.prefetch_account(order.account);
        ledger.entries.prefetch(order.funding_slot);
    }
    let credited_balances =
        orders.iter().map(|order| (Some(accounts[order.account].id), credited_asset));
    credited_balances.clone().for_each(|balance| ledger.index.prefetch(balance));
    let descents = orders
        .iter()
        .filter_map(|order| books.start_descent(order.account, order.market, order.number));
    let mut descents = ArrayVec::<_, FILLS_PER_WINDOW>::from_iter(descents);
    let slots = credited_balances.filter_map(|balance| ledger.index.find_candidate(balance));
    slots.for_each(|slot| ledger.entries.prefetch(slot));
    while !descents.is_empty() {
        descents.retain(OrderDescent::prefetch_child);
    }
}

fn prefetch_level(engine: &ShardEngine, key: LevelKey) -> Option<u32> {
    let levels = &engine.books.levels;
    levels.index.find_candidate(key).inspect(|&slot| levels.slots.prefetch(slot))
}

/// What the passes so far have found for one order event.
struct EventLookup<'a> {
    engine: &'a ShardEngine,
    account_id: AccountId,
    market: MarketIndex,
    /// The number, side and level of the order that the event places.
    placement: Option<(OrderNumber, Side, LevelKey)>,
    target: Option<OrderNumber>,
    account: AccountIndex,
    funding_asset: AssetId,
    funding_slot: Option<BalanceSlot>,
    level_slot: Option<u32>,
    target_slot: Option<OrderSlot>,
    target_descent: Option<OrderDescent<'a>>,
    placement_descent: Option<OrderDescent<'a>>,
}

impl<'a> EventLookup<'a> {
    fn new(engine: &'a ShardEngine, account_id: AccountId, event: &Event) -> Option<Self> {
        let (pair, order, target) = match *event.action.get_untagged() {
            Action::Place(ref order) => (order.pair, Some(order), None),
            Action::Replace { target, ref order }
            | Action::ConditionalReplace { target, ref order, .. } => {
                (order.pair, Some(order), Some(target))
            }
            Action::Cancel { pair, target } | Action::Reduce { pair, target, .. } => {
                (pair, None, Some(target))
            }
            _ => return None,
        };
        let market = engine.markets.find_pair(pair)?;
        engine.markets.prefetch_market(market);
        let placement = order.map(|order| {
            let key = LevelKey::new(market, order.side, order.price.unwrap_or_default().0);
            engine.books.levels.index.prefetch(key);
            engine.books.levels.prefetch_best_price(market, order.side.opposite());
            engine.books.slots.prefetch(engine.books.first_vacant());
            (event.number, order.side, key)
        });
        Some(Self {
            engine,
            account_id,
            market,
            placement,
            target,
            account: 0,
            funding_asset: AssetId(0),
            funding_slot: None,
            level_slot: None,
            target_slot: None,
            target_descent: None,
            placement_descent: None,
        })
    }

    /// Returns whether the account exists.
    fn prefetch_account(&mut self) -> bool {
        let engine = self.engine;
        let Some(account) = engine.account_indexes.find_candidate(self.account_id) else {
            return false;
        };
        self.account = account;
        engine.accounts.prefetch(account);
        engine.books.prefetch_account(account);
        if let Some((_, side, key)) = self.placement {
            self.funding_asset = engine.markets.get_units(self.market).get_funding_asset(side);
            engine.ledger.index.prefetch((Some(self.account_id), self.funding_asset));
            self.level_slot = prefetch_level(engine, key);
        }
        true
    }

    fn prefetch_account_contents(&mut self) {
        let ShardEngine { accounts, books, ledger, .. } = self.engine;
        accounts[self.account].order_numbers().prefetch_ranges();
        if let Some(target) = self.target {
            self.target_descent = books.start_descent(self.account, self.market, target);
        }
        if let Some((number, ..)) = self.placement {
            self.placement_descent = books.start_descent(self.account, self.market, number);
            self.funding_slot =
                ledger.index.find_candidate((Some(self.account_id), self.funding_asset));
            self.funding_slot.inspect(|&slot| ledger.entries.prefetch_directory_entry(slot));
        }
        if let Some(level_slot) = self.level_slot {
            books.slots.prefetch_directory_entry(books.levels.slots[level_slot].last);
        }
    }

    /// Returns whether a search of the account's orders has descended one more level.
    fn prefetch_order_index(&mut self) -> bool {
        self.target_descent.as_mut().is_some_and(OrderDescent::prefetch_child)
            | self.placement_descent.as_mut().is_some_and(OrderDescent::prefetch_child)
    }

    fn prefetch_target(&mut self) {
        let ShardEngine { accounts, books, .. } = self.engine;
        accounts[self.account].order_numbers().prefetch_last_chunk();
        self.target_slot = self.target_descent.and_then(OrderDescent::find_value);
        self.target_slot.inspect(|&slot| books.slots.prefetch_directory_entry(slot));
    }

    fn prefetch_records(&self) {
        let ShardEngine { books, ledger, .. } = self.engine;
        self.funding_slot.inspect(|&slot| ledger.entries.prefetch(slot));
        self.level_slot.inspect(|&slot| books.slots.prefetch(books.levels.slots[slot].last));
        self.target_slot.inspect(|&slot| books.slots.prefetch(slot));
    }
}
