//! One account's requests, orders and pending events.

use super::command::*;
use super::database::Database;
use super::keys::Key;
use super::report::{Completion, FeedUpdate, OrderState};
use super::store::Store;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, ReceiptId};
use qcx_protocol::event::{Action, Event, Order};
use qcx_protocol::{AccountId, OrderNumber, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

/// What a client order ID is bound to.
#[derive(Serialize, Deserialize)]
pub enum Binding<Request = StoredRequest> {
    Active(Request),
    /// The request has been pruned.
    Expired {
        order_id: Option<OrderId>,
        receipt_id: Option<ReceiptId>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct StoredRequest {
    pub command: Command,
    pub source: Source,
    pub shard: ShardId,
    pub event: Event,
    /// The update that holds the outcome.
    pub feed_index: Option<u64>,
}

impl StoredRequest {
    pub fn to_event_id(&self) -> OrderId {
        OrderId { shard: self.shard, number: self.event.number }
    }

    pub fn to_receipt_id(&self) -> Option<ReceiptId> {
        Some(ReceiptId { shard: self.shard, feed_index: self.feed_index? })
    }

    /// The order that the request places, cancels or reduces.
    pub fn to_order_id(&self) -> Option<OrderId> {
        match self.event.action {
            Action::Cancel { target, .. } | Action::Reduce { target, .. } => {
                Some(OrderId { shard: self.shard, number: target })
            }
            _ => self.to_placed_order().map(|_| self.to_event_id()),
        }
    }

    fn to_placed_order(&self) -> Option<Order> {
        match self.event.action {
            Action::Place(order)
            | Action::Replace { order, .. }
            | Action::ConditionalReplace { order, .. } => Some(order),
            _ => None,
        }
    }
}

pub type Reply = Box<dyn FnOnce(ApiResult<Completion>) + Send>;

/// The clients that wait for one event.
pub struct PendingEvent {
    pub client_order_id: Option<Arc<str>>,
    pub event: Event,
    pub replies: Vec<Reply>,
    pub deadline: Instant,
}

impl PendingEvent {
    pub fn send_result(self, result: ApiResult<Completion>) {
        let results = std::iter::repeat_n(result, self.replies.len());
        self.replies.into_iter().zip(results).for_each(|(reply, result)| reply(result));
    }
}

pub struct State {
    pub account: AccountId,
    pub store: Store,
    pub open_orders: BTreeMap<OrderId, Box<OrderState>>,
    pub pending: foldhash::HashMap<OrderId, PendingEvent>,
    /// An update was applied partly, so nothing may be committed any more.
    pub is_poisoned: bool,
    pub last_number: OrderNumber,
}

impl State {
    pub fn load(database: &Arc<Database>, account: AccountId) -> Result<Self, StoreError> {
        let (mut store, mut open_orders) = (Store::new(database, account), BTreeMap::new());
        for id in store.list_open_orders()? {
            let order = store.get(Key::Order(account, id))?.ok_or(StoreError::MissingRecord)?;
            open_orders.insert(id, order);
        }
        let last_number = store.get(Key::LastNumber(account))?.unwrap_or_default();
        let (pending, is_poisoned) = Default::default();
        Ok(Self { account, store, open_orders, pending, is_poisoned, last_number })
    }

    /// Returns `None` also for an expired request.
    pub fn find_request(&mut self, id: &str) -> Result<Option<StoredRequest>, StoreError> {
        Ok(match self.store.get(Key::Request(self.account, id))? {
            Some(Binding::Active(request)) => Some(request),
            _ => None,
        })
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
        if let Some(update) = self.store.get(Key::Update(self.account, id))? {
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
                Some(Binding::Active(request))
                    if let Some(receipt_id) = request.to_receipt_id()
                        && self.may_have_reported(receipt_id, id)? =>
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
        let id: &Arc<str> = &match reference {
            // After a restart, an order that was answered may be known only by its request.
            &OrderReference::OrderId(id) => {
                match self.store.get(Key::ClientOrderId(self.account, id))? {
                    Some(client_order_id) => client_order_id,
                    None => return Ok((id, None)),
                }
            }
            OrderReference::ClientOrderId(id) => id.clone(),
        };
        check_client_order_id(id)?;
        let (order_id, submitted) =
            match self.store.get::<Binding>(Key::Request(self.account, id))? {
                Some(Binding::Active(request)) => {
                    let submitted =
                        request.to_placed_order().filter(|_| request.feed_index.is_none());
                    (request.to_order_id(), submitted)
                }
                Some(Binding::Expired { order_id, .. }) => (order_id, None),
                None => (None, None),
            };
        Ok((
            order_id.ok_or_else(|| describe_unknown_order(format_args!("client:{id}")))?,
            submitted,
        ))
    }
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
