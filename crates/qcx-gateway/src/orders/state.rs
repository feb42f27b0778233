//! One account's requests, orders and queues.

use super::command::*;
use super::database::Database;
use super::keys::Key;
use super::label::{CARRIER_ACTION, Label};
use super::queue::Queues;
use super::report::{Completion, FeedUpdate, OrderState};
use super::store::Store;
use super::synchronization::{ReadTarget, SharedRead};
use super::transit::UncheckedTransfers;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, ReceiptId};
use qcx_protocol::event::{Action, Event, Order};
use qcx_protocol::{AccountId, Amount, OrderNumber, PairId, Quantity, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A label whose event is in a later update.
#[derive(Serialize, Deserialize)]
pub struct EventLabel {
    pub label: Label,
    /// Set for an imported request, because another program may have used its number.
    pub event: Option<Event>,
    /// Set for a tag, which counts as known only once its client order ID is bound.
    pub tag_count: Option<u64>,
}

/// Returns the order that `event` places, cancels or reduces, and its terms if it places it.
pub fn find_event_order(shard: ShardId, event: &Event) -> Option<(OrderId, Option<Order>)> {
    match find_terms(&event.action) {
        Some(order) => Some((OrderId { shard, number: event.number }, Some(order))),
        None if event.action == CARRIER_ACTION => None,
        None => Some((OrderId { shard, number: event.action.get_operands()?.target? }, None)),
    }
}

/// Returns the order that `action` places. Only its outcome gives a `BuyWithQuote` a quantity.
pub fn find_terms(action: &Action) -> Option<Order> {
    if let Action::BuyWithQuote { pair, self_trade, .. } = *action {
        return Some(Order::new_market_buy(pair, Quantity(0), self_trade));
    }
    action.get_operands()?.order.copied()
}

/// An event that has not executed yet. Only the later events of its queue may target it.
pub struct Draft {
    /// See `find_event_order`.
    pub order: Option<(OrderId, Option<Order>)>,
    /// The order's quantity plus the fills of the orders that it replaces, if those are known.
    pub chain_quantity: Option<Amount>,
    pub stop_prices: Option<StopPrices>,
}

impl Draft {
    pub fn new(shard: ShardId, event: &Event, command: &Command) -> Self {
        let chain_quantity = match command {
            Command::Place(terms) | Command::Amend { terms, .. } => Some(terms.quantity),
            _ => None,
        };
        let stop_order = event.action.get_stop_order();
        let stop_prices = stop_order.map(|stop| (stop.stop_price, stop.take_profit_price));
        Self { order: find_event_order(shard, event), chain_quantity, stop_prices }
    }
}

pub struct State {
    pub account: AccountId,
    pub store: Store,
    pub open_orders: BTreeMap<OrderId, Box<OrderState>>,
    /// The keys of `open_orders`, by shard and pair.
    open_order_ids: BTreeMap<(ShardId, PairId), BTreeSet<OrderId>>,
    pub queues: Queues,
    pub shared_reads: foldhash::HashMap<ReadTarget, SharedRead>,
    /// Wakes the dispatcher when the SDK has a result.
    pub result_waker: Option<std::task::Waker>,
    /// The drafts of the queue that is building events.
    pub drafts: foldhash::HashMap<OrderId, Draft>,
    /// The keys of `drafts`, by client order ID.
    pub draft_ids: foldhash::HashMap<Arc<str>, OrderId>,
    /// The bot of each feed's next event, which can be in a later update than its `Record::Bot`.
    pub next_event_bots: BTreeMap<ShardId, u8>,
    /// The number of the last tag in each feed that has this process's mark.
    pub last_own_events: BTreeMap<ShardId, OrderNumber>,
    pub unchecked_transfers: UncheckedTransfers,
    /// The latest attempt of each mass cancel in progress, by client order ID.
    pub mass_cancel_attempts: foldhash::HashMap<Arc<str>, u64>,
    /// Whether each imported request is either bound or can no longer execute.
    pub are_imports_final: bool,
    /// An update was applied partly, so nothing may be committed any more.
    pub is_poisoned: bool,
}

impl State {
    pub fn load(database: &Arc<Database>, account: AccountId) -> Result<Self, StoreError> {
        let mut state = Self::open_committed(database, account);
        for id in state.store.list_open_orders()? {
            let order = state.find_order(id)?.ok_or(StoreError::MissingRecord)?;
            state.open_order_ids.entry((id.shard, order.pair_id)).or_default().insert(id);
            state.open_orders.insert(id, Box::new(order));
        }
        Ok(state)
    }

    /// Returns a state that reads committed orders and updates without the account's lock.
    pub fn open_committed(database: &Arc<Database>, account: AccountId) -> Self {
        Self {
            account,
            store: Store::new(database, account),
            open_orders: BTreeMap::new(),
            open_order_ids: BTreeMap::new(),
            queues: Default::default(),
            shared_reads: Default::default(),
            result_waker: None,
            drafts: Default::default(),
            draft_ids: Default::default(),
            next_event_bots: BTreeMap::new(),
            last_own_events: BTreeMap::new(),
            unchecked_transfers: Default::default(),
            mass_cancel_attempts: Default::default(),
            are_imports_final: false,
            is_poisoned: false,
        }
    }

    pub fn save_order(&mut self, order: &OrderState) {
        let id = order.order_id;
        self.store.insert(Key::Order(self.account, id), order);
        if let Some(previous) = self.open_orders.get(&id) {
            self.open_order_ids.entry((id.shard, previous.pair_id)).or_default().remove(&id);
        }
        if order.is_open() {
            self.open_order_ids.entry((id.shard, order.pair_id)).or_default().insert(id);
            if self.open_orders.insert(id, Box::new(order.clone())).is_none() {
                self.store.insert(Key::OpenOrder(self.account, id), &id);
            }
        } else if self.open_orders.remove(&id).is_some() {
            self.store.remove(Key::OpenOrder(self.account, id));
        }
    }

    /// Keeps order `id` beyond the retention period, because a FIX request has named it.
    pub fn retain_fix_target(&mut self, id: OrderId) -> Result<(), StoreError> {
        if self.find_order(id)?.is_some_and(|order| !order.is_from_fix()) {
            self.store.insert(Key::FixTarget(self.account, id), &());
        }
        Ok(())
    }

    pub fn iter_open_orders(
        &self,
        shard: ShardId,
        pair: PairId,
    ) -> impl Iterator<Item = &OrderState> {
        let ids = self.open_order_ids.get(&(shard, pair)).into_iter().flatten();
        ids.map(|id| &*self.open_orders[id])
    }

    /// Yields one open order of each pair that has any.
    pub fn iter_first_open_orders(&self) -> impl Iterator<Item = &OrderState> {
        self.open_order_ids.values().filter_map(BTreeSet::first).map(|id| &*self.open_orders[id])
    }

    /// An imported client order ID follows its order's updates in the feed.
    pub fn complete_label(&mut self, order: &mut OrderState) -> Result<(), StoreError> {
        if order.client_order_id.is_none() {
            let imported_key = Key::ImportedOrder(self.account, order.order_id);
            (order.client_order_id, order.source) = match self.find_order(order.order_id)? {
                Some(latest) => (latest.client_order_id, latest.source),
                None => self.store.get(imported_key)?.unwrap_or_default(),
            };
        }
        Ok(())
    }

    /// A large update lacks the reports of its parts.
    pub fn load_stored_update(&mut self, id: ReceiptId) -> Result<FeedUpdate, StoreError> {
        if let Some(mut update) = self.store.get::<FeedUpdate>(Key::Update(self.account, id))? {
            for order in update.reports.iter_mut().flat_map(|report| &mut report.order) {
                self.complete_label(order)?;
            }
            return Ok(update);
        }
        Err(match self.store.get(Key::PrunedFeedIndex(self.account, id.shard))? {
            Some(feed_index) if id.feed_index <= feed_index => {
                StoreError::Pruned(ReceiptId { feed_index, ..id })
            }
            _ => StoreError::MissingRecord,
        })
    }

    pub fn find_order(&mut self, id: OrderId) -> Result<Option<OrderState>, StoreError> {
        match self.open_orders.get(&id) {
            Some(order) => Ok(Some(OrderState::clone(order))),
            None => self.store.get(Key::Order(self.account, id)),
        }
    }
}

pub fn mark_duplicate(result: ApiResult<Completion>) -> ApiResult<Completion> {
    match result {
        Ok(completion) => Ok(Completion { duplicate: true, ..completion }),
        Err(error) => Err(ApiError { duplicate: true, ..error }),
    }
}

pub fn describe_unknown_outcome(cause: impl std::fmt::Display) -> ApiError {
    ErrorCode::Unknown.with_message(format!(
        "the outcome is unknown ({cause}); repeat the request with the same client_order_id"
    ))
}

pub fn describe_conflict(id: &str) -> ApiError {
    let message = format!("client_order_id {id:?} was used for a different request");
    ErrorCode::ClientOrderIdConflict.with_message(message)
}

pub fn describe_expired_request(id: &str, receipt_id: Option<ReceiptId>) -> ApiError {
    let message = format!(
        "client_order_id {id:?} belongs to a request older than history_retention_s; nothing was sent"
    );
    ApiError { receipt_id, duplicate: true, ..ErrorCode::Expired.with_message(message) }
}

pub fn describe_unknown_order(reference: impl std::fmt::Display) -> ApiError {
    ErrorCode::UnknownOrder.with_message(format!("the account has no order {reference}"))
}
