//! One account's requests, orders and pending events.

use super::command::*;
use super::database::Database;
use super::keys::Key;
use super::label::Label;
use super::report::{Completion, FeedUpdate, OrderState};
use super::store::Store;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, ReceiptId};
use qcx_protocol::event::{Action, Event, Order};
use qcx_protocol::{AccountId, OrderNumber, Quantity, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Instant;

/// What a client order ID is bound to.
#[derive(Serialize, Deserialize)]
pub enum Binding {
    Active(StoredRequest),
    /// The request has been pruned.
    Expired {
        order_id: Option<OrderId>,
        receipt_id: Option<ReceiptId>,
    },
}

/// A request that has executed.
#[derive(Serialize, Deserialize)]
pub struct StoredRequest {
    pub fingerprint: u64,
    pub number: OrderNumber,
    /// The order that the request placed, cancelled or reduced.
    pub order_id: Option<OrderId>,
    pub receipt_id: ReceiptId,
}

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
    match *event.action.get_untagged() {
        Action::Cancel { target, .. } | Action::Reduce { target, .. } => {
            Some((OrderId { shard, number: target }, None))
        }
        ref action => Some((OrderId { shard, number: event.number }, Some(find_terms(action)?))),
    }
}

/// Returns the order that `action` places. Only its outcome gives a `BuyWithQuote` a quantity.
pub fn find_terms(action: &Action) -> Option<Order> {
    match *action {
        Action::Place(order)
        | Action::Replace { order, .. }
        | Action::ConditionalReplace { order, .. } => Some(order),
        Action::BuyWithQuote { pair, self_trade, .. } => {
            Some(Order::new_market_buy(pair, Quantity(0), self_trade))
        }
        _ => None,
    }
}

pub type Reply = Box<dyn FnOnce(ApiResult<Completion>) + Send>;

/// A request and the clients that wait for it.
pub struct Call {
    pub request: Request,
    pub source: Source,
    pub bot: Option<NonZeroU8>,
    pub replies: Vec<Reply>,
    /// The request's event expires at this time.
    pub deadline: Instant,
    /// The answer, unless the request turns out to be a repetition.
    pub denial: Option<ApiError>,
    /// Whether the feed of the request's shard has been synchronized for this call.
    pub is_feed_current: bool,
}

impl Call {
    pub fn send_result(self, result: ApiResult<Completion>) {
        let results = std::iter::repeat_n(result, self.replies.len());
        self.replies.into_iter().zip(results).for_each(|(reply, result)| reply(result));
    }

    /// Moves the replies to a copy of the call.
    pub fn take_replies(&mut self) -> Self {
        let (request, source) = (self.request.clone(), self.source.clone());
        Self { request, source, replies: std::mem::take(&mut self.replies), denial: None, ..*self }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EventPhase {
    InFlight,
    /// The update with this feed index holds an event with the same number.
    NumberUsed(u64),
    /// The SDK has stopped sending the event, and the feed has not shown its outcome yet.
    Abandoned,
}

/// An event that may execute, or may have executed.
pub struct PendingEvent {
    pub call: Call,
    pub event: Event,
    pub phase: EventPhase,
    pub attempt_index: u32,
}

impl PendingEvent {
    pub fn new(call: Call, event: Event) -> Self {
        Self { call, event, phase: EventPhase::InFlight, attempt_index: 0 }
    }

    /// Returns whether the caller must send the event again.
    pub fn add_repetition(&mut self, call: Call) -> bool {
        for reply in call.replies {
            self.call.replies.push(Box::new(|result| reply(mark_duplicate(result))));
        }
        let is_abandoned = self.phase == EventPhase::Abandoned;
        if is_abandoned {
            (self.phase, self.call.deadline) = (EventPhase::InFlight, call.deadline);
            self.attempt_index += 1;
        }
        is_abandoned
    }
}

pub struct State {
    pub account: AccountId,
    pub store: Store,
    pub open_orders: BTreeMap<OrderId, Box<OrderState>>,
    pub pending: foldhash::HashMap<OrderId, PendingEvent>,
    /// The keys of `pending`, by client order ID.
    pub pending_ids: foldhash::HashMap<Arc<str>, OrderId>,
    /// The number of mass cancels in progress, by client order ID.
    pub mass_cancel_counts: foldhash::HashMap<Arc<str>, usize>,
    /// Holds requests in arrival order until the account's feeds have been read once.
    pub startup_queue: Option<Vec<Call>>,
    /// The number of refused requests that wait for a synchronization.
    pub deferred_count: usize,
    /// An update was applied partly, so nothing may be committed any more.
    pub is_poisoned: bool,
}

impl State {
    pub fn load(database: &Arc<Database>, account: AccountId) -> Result<Self, StoreError> {
        let mut state = Self::open_committed(database, account);
        for id in state.store.list_open_orders()? {
            let order = state.find_order(id)?.ok_or(StoreError::MissingRecord)?;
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
            pending: Default::default(),
            pending_ids: Default::default(),
            mass_cancel_counts: Default::default(),
            startup_queue: Some(Vec::new()),
            deferred_count: 0,
            is_poisoned: false,
        }
    }

    pub fn insert_pending(&mut self, id: OrderId, pending: PendingEvent) {
        self.pending_ids.extend(pending.call.request.client_order_id.clone().zip(Some(id)));
        self.pending.insert(id, pending);
    }

    pub fn remove_pending(&mut self, id: OrderId) -> Option<Call> {
        let call = self.pending.remove(&id)?.call;
        if let Some(client_order_id) = &call.request.client_order_id {
            self.pending_ids.remove(client_order_id);
        }
        Some(call)
    }

    /// Whether a request has used `client_order_id`.
    pub fn is_bound(&mut self, client_order_id: &str) -> Result<bool, StoreError> {
        let key = Key::Request(self.account, client_order_id);
        Ok(self.pending_ids.contains_key(client_order_id)
            || self.store.read_bytes(key, |_| ())?.is_some())
    }

    pub fn save_order(&mut self, order: &OrderState) {
        let id = order.order_id;
        self.store.insert(Key::Order(self.account, id), order);
        if order.is_open() {
            if self.open_orders.insert(id, Box::new(order.clone())).is_none() {
                self.store.insert(Key::OpenOrder(self.account, id), &id);
            }
        } else if self.open_orders.remove(&id).is_some() {
            self.store.remove(Key::OpenOrder(self.account, id));
        }
    }

    pub fn iter_open_orders(&self, shard: ShardId) -> impl Iterator<Item = &OrderState> {
        let [first, last] =
            [0, u64::MAX].map(|number| OrderId { shard, number: OrderNumber(number) });
        self.open_orders.range(first..=last).map(|(_, order)| &**order)
    }

    pub fn load_update(&mut self, id: ReceiptId) -> Result<FeedUpdate, StoreError> {
        if let Some(mut update) = self.store.get::<FeedUpdate>(Key::Update(self.account, id))? {
            // An imported client order ID follows its order's updates in the feed.
            for order in update.reports.iter_mut().flat_map(|report| &mut report.order) {
                if order.client_order_id.is_none()
                    && let Some(latest) = self.find_order(order.order_id)?
                {
                    (order.client_order_id, order.source) = (latest.client_order_id, latest.source);
                }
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

    /// Fails with `Expired` if order `id`, which the store lacks, may have been pruned.
    pub fn check_not_pruned(&mut self, reference: &OrderReference, id: OrderId) -> ApiResult<()> {
        if let OrderReference::ClientOrderId(client_order_id) = reference {
            return self.check_request_not_pruned(client_order_id, id);
        }
        if self.store.get(Key::PrunedOrderNumber(self.account, id.shard))? < Some(id.number.0) {
            return Ok(());
        }
        Err(ErrorCode::Expired.with_message(format!(
            "order {id} is not open, and may have closed more than history_retention_s ago"
        )))
    }

    fn check_request_not_pruned(&mut self, client_order_id: &str, id: OrderId) -> ApiResult<()> {
        let receipt_id =
            match self.store.get::<Binding>(Key::Request(self.account, client_order_id))? {
                Some(Binding::Expired { receipt_id, .. }) => receipt_id,
                Some(Binding::Active(StoredRequest { receipt_id, .. }))
                    if self.may_have_reported(receipt_id, id)? =>
                {
                    Some(receipt_id)
                }
                _ => return Ok(()),
            };
        Err(ApiError { duplicate: false, ..describe_expired_request(client_order_id, receipt_id) })
    }

    fn may_have_reported(&mut self, update: ReceiptId, id: OrderId) -> Result<bool, StoreError> {
        match self.load_update(update) {
            Err(StoreError::Pruned(_)) => Ok(true),
            update => Ok(update?
                .reports
                .iter()
                .flat_map(|report| &report.order)
                .any(|order| order.order_id == id)),
        }
    }

    /// The client order ID of a cancellation names its target. Also returns the submitted order
    /// if it has no outcome yet.
    pub fn resolve_reference(
        &mut self,
        reference: &OrderReference,
    ) -> ApiResult<(OrderId, Option<Order>)> {
        let find_pending = |id: &OrderId| find_event_order(id.shard, &self.pending.get(id)?.event);
        let id = match reference {
            OrderReference::OrderId(id) => {
                return Ok((*id, find_pending(id).and_then(|(_, submitted)| submitted)));
            }
            OrderReference::ClientOrderId(id) => id,
        };
        check_client_order_id(id)?;
        let order = match self.store.get(Key::Request(self.account, id))? {
            Some(
                Binding::Active(StoredRequest { order_id, .. }) | Binding::Expired { order_id, .. },
            ) => order_id.map(|id| (id, None)),
            None => self.pending_ids.get(id).and_then(find_pending),
        };
        order.ok_or_else(|| describe_unknown_order(format_args!("client:{id}")))
    }

    pub fn find_order_shard(&mut self, reference: &OrderReference) -> Option<ShardId> {
        Some(self.resolve_reference(reference).ok()?.0.shard)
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

pub fn describe_expired_request(id: &str, receipt_id: Option<ReceiptId>) -> ApiError {
    let message = format!(
        "client_order_id {id:?} belongs to a request older than history_retention_s; nothing was sent"
    );
    ApiError { receipt_id, duplicate: true, ..ErrorCode::Expired.with_message(message) }
}

pub fn describe_unknown_order(reference: impl std::fmt::Display) -> ApiError {
    ErrorCode::UnknownOrder.with_message(format!("the account has no order {reference}"))
}
