//! The state behind `OrderEntry`'s lock, and the admission of requests.

use super::command::*;
use super::report::{Completion, FeedUpdate, OrderState, Report};
use super::store::{Key, Store};
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, ReceiptId, scale_step};
use qcx_client::Client;
use qcx_protocol::event::{Action, Event, Order};
use qcx_protocol::{AccountId, Amount, OrderNumber, ShardId, codec};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

const MAX_PENDING_COUNT: usize = 100_000;
const MAX_UNCOMMITTED_CHANGES: usize = 2_000_000;

/// Binds a client order ID to one event number, permanently.
#[derive(Serialize, Deserialize)]
pub struct StoredRequest {
    pub command: Command,
    pub source: Source,
    pub shard: ShardId,
    pub event: Event,
    /// The update that holds the outcome.
    pub feed_index: Option<u64>,
}

pub struct Submission {
    /// The binding of a new client order ID, which must be durable before the event is sent.
    pub log_record: Option<Vec<u8>>,
    pub account: AccountId,
    pub client_order_id: Option<Arc<str>>,
    pub shard: ShardId,
    pub event: Event,
    pub is_duplicate: bool,
}

impl Submission {
    pub fn to_key(&self) -> (AccountId, OrderId) {
        (self.account, OrderId { shard: self.shard, number: self.event.number })
    }
}

pub enum Admission {
    Executed(Box<ApiResult<Completion>>),
    Unsettled(Submission),
}

pub type Reply = Box<dyn FnOnce(ApiResult<Completion>) + Send>;

/// The clients that wait for one event.
pub struct PendingEvent {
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
    pub store: Store,
    pub open_orders: BTreeMap<(AccountId, OrderId), OrderState>,
    pub pending: foldhash::HashMap<(AccountId, OrderId), PendingEvent>,
    pub submissions: Vec<Submission>,
    /// Once set, nothing is committed any more.
    pub is_stopped: bool,
    pub last_number: OrderNumber,
    /// `last_number` as of the last committed batch. The log needs no record up to it.
    pub committed_number: OrderNumber,
}

impl State {
    /// `log_records` are the write-ahead log's, whose sequence numbers are event numbers.
    pub fn load(mut store: Store, log_records: &[(u64, bytes::Bytes)]) -> Result<Self, StoreError> {
        let mut open_orders = BTreeMap::new();
        for (account, id) in store.list_open_orders()? {
            let order = store.get(Key::Order(account, id))?.ok_or(StoreError::MissingRecord)?;
            open_orders.insert((account, id), order);
        }
        let last_number = store.get(Key::LastNumber)?.unwrap_or_default();
        let (pending, submissions, is_stopped, committed_number) = Default::default();
        let mut state = Self {
            store,
            open_orders,
            pending,
            submissions,
            is_stopped,
            last_number,
            committed_number,
        };
        for (_, record) in log_records.iter().filter(|(number, _)| *number > last_number.0) {
            let (account, id, request): (_, &str, StoredRequest) = codec::decode(record)?;
            state.set_last_number(request.event.number);
            state.save_request(account, id, &request);
        }
        state.store.take_batch().commit()?;
        Ok(state)
    }

    fn set_last_number(&mut self, number: OrderNumber) {
        self.last_number = number;
        self.store.insert(Key::LastNumber, &number);
    }

    fn save_request(&mut self, account: AccountId, id: &str, request: &StoredRequest) {
        let event_id = OrderId { shard: request.shard, number: request.event.number };
        self.store.insert(Key::Request(account, id), request);
        self.store.insert(Key::ClientOrderId(account, event_id), &id);
    }

    pub fn save_order(&mut self, account: AccountId, order: &OrderState) {
        let id = order.order_id;
        self.store.insert(Key::Order(account, id), order);
        if order.is_open() {
            if self.open_orders.insert((account, id), order.clone()).is_none() {
                self.store.insert(Key::OpenOrder(account, id), &(account, id));
            }
        } else if self.open_orders.remove(&(account, id)).is_some() {
            self.store.remove(Key::OpenOrder(account, id));
        }
    }

    pub fn iter_open_orders(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> impl Iterator<Item = &OrderState> {
        let [first, last] =
            [0, u64::MAX].map(|number| (account, OrderId { shard, number: OrderNumber(number) }));
        self.open_orders.range(first..=last).map(|(_, order)| order)
    }

    pub fn load_update(
        &mut self,
        account: AccountId,
        id: ReceiptId,
    ) -> Result<FeedUpdate, StoreError> {
        self.store.get(Key::Update(account, id))?.ok_or(StoreError::MissingRecord)
    }

    pub fn admit_request(
        &mut self,
        sdk: &Client,
        account: AccountId,
        source: Source,
        Request { client_order_id, command }: Request,
    ) -> ApiResult<Admission> {
        if let Some(id) = &client_order_id {
            check_client_order_id(id)?;
            if let Some(stored) = self.store.get(Key::Request(account, id))? {
                return self.admit_duplicate(account, id, stored, &command);
            }
        }
        if self.pending.len().max(self.submissions.len()) >= MAX_PENDING_COUNT
            || self.store.count_changes() >= MAX_UNCOMMITTED_CHANGES
        {
            let message =
                "too many requests are waiting for the venue or the disk; nothing was sent";
            return Err(ErrorCode::Overloaded.with_message(message));
        }
        let (shard, action) = self.create_action(sdk, account, &command)?;
        // The clock may have stepped back since the previous run.
        self.set_last_number(sdk.allocate_number().max(OrderNumber(self.last_number.0 + 1)));
        let event = Event { number: self.last_number, action };
        let log_record = client_order_id.as_deref().map(|id| {
            let request =
                StoredRequest { command, source, shard, event: event.clone(), feed_index: None };
            self.save_request(account, id, &request);
            codec::encode(&(account, id, request))
        });
        let submission =
            Submission { log_record, account, client_order_id, shard, event, is_duplicate: false };
        Ok(Admission::Unsettled(submission))
    }

    fn admit_duplicate(
        &mut self,
        account: AccountId,
        id: &Arc<str>,
        StoredRequest { command: original, shard, event, feed_index, .. }: StoredRequest,
        command: &Command,
    ) -> ApiResult<Admission> {
        if original != *command {
            let message = format!("client_order_id {id:?} was used for a different request");
            return Err(ErrorCode::ClientOrderIdConflict.with_message(message));
        }
        let Some(feed_index) = feed_index else {
            let (client_order_id, is_duplicate) = (Some(id.clone()), true);
            let submission = Submission {
                log_record: None,
                account,
                client_order_id,
                shard,
                event,
                is_duplicate,
            };
            return Ok(Admission::Unsettled(submission));
        };
        let update = self.load_update(account, ReceiptId { shard, feed_index })?;
        let found = iter_event_reports(&update).find(|(id, _)| id.number == event.number);
        let (_, reports) = found.ok_or(StoreError::MissingRecord)?;
        Ok(Admission::Executed(Box::new(summarize_reports(update.receipt_id, reports))))
    }

    fn create_action(
        &mut self,
        sdk: &Client,
        account: AccountId,
        command: &Command,
    ) -> ApiResult<(ShardId, Action)> {
        let directory = sdk.get_directory();
        let mut find_target = |reference| -> ApiResult<_> {
            let (id, order) = self.find_target(&directory, account, reference)?;
            let message = "the listing of the order's pair has not been read yet";
            let pair = (directory.get_pair(id.shard, order.pair))
                .ok_or_else(|| ErrorCode::Unavailable.with_message(message))?;
            Ok((pair, id.number, order))
        };
        Ok(match command {
            Command::Place(terms) => {
                let pair = directory.find_pair(&terms.pair)?;
                (pair.shard, Action::Place(terms.to_order(pair)?))
            }
            Command::Replace { target, price, quantity } => {
                let (pair, target, order) = find_target(target)?;
                let (price, quantity) = (count_ticks(pair, *price)?, count_lots(pair, *quantity)?);
                let order = Order { price: Some(price), quantity, ..order };
                (pair.shard, Action::Replace { target, order })
            }
            Command::Amend { target, terms } => {
                let (pair, target, order) = find_target(target)?;
                let id = OrderId { shard: pair.shard, number: target };
                let submitted = scale_step(pair.lot_size, order.quantity.0);
                let (filled, open) = self.find_fill_state(account, id, submitted)?;
                let order = terms.to_remainder(pair, order.side, filled)?;
                let open_quantity = count_lots(pair, open)?;
                (pair.shard, Action::ConditionalReplace { target, order, open_quantity })
            }
            Command::Cancel(target) => {
                let (pair, target, ..) = find_target(target)?;
                (pair.shard, Action::Cancel { pair: pair.pair, target })
            }
            Command::Reduce { target, quantity } => {
                let (pair, target, ..) = find_target(target)?;
                let quantity = count_lots(pair, *quantity)?;
                (pair.shard, Action::Reduce { pair: pair.pair, target, quantity })
            }
            Command::CancelAll { pair } => {
                let pair = directory.find_pair(pair)?;
                (pair.shard, Action::CancelAll { pair: pair.pair })
            }
            &Command::SetDeadManSwitch { shard, timeout_ms } => {
                if sdk.genesis().get_group(shard).is_none() {
                    let message = format!("shard {shard} does not exist");
                    return Err(ErrorCode::InvalidRequest.with_message(message));
                }
                (shard, Action::SetDeadManSwitch { timeout_ms })
            }
        })
    }

    /// Returns the filled quantity of the order's chain, and the open quantity at which that holds.
    fn find_fill_state(
        &mut self,
        account: AccountId,
        id: OrderId,
        submitted_quantity: Amount,
    ) -> ApiResult<(Amount, Amount)> {
        if let Some(order) = self.find_order(account, id)? {
            return Ok((order.sum_chain_fills().0, order.open_quantity));
        }
        let client_order_id: Arc<str> =
            self.store.get(Key::ClientOrderId(account, id))?.ok_or(StoreError::MissingRecord)?;
        let request = self.store.get::<StoredRequest>(Key::Request(account, &client_order_id))?;
        match request.ok_or(StoreError::MissingRecord)?.command {
            Command::Place(terms) | Command::Amend { terms, .. } => {
                let filled_quantity = Amount(terms.quantity.0.saturating_sub(submitted_quantity.0));
                Ok((filled_quantity, submitted_quantity))
            }
            _ => Err(ErrorCode::Unavailable
                .with_message("the filled quantity is unknown until the target has a receipt")),
        }
    }

    /// Returns the order that `reference` names, which may still be in flight.
    fn find_target(
        &mut self,
        directory: &qcx_client::MarketDirectory,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<(OrderId, Order)> {
        let (id, submitted) = self.resolve_reference(account, reference)?;
        let Some(order) = self.find_order(account, id)? else {
            return Ok((id, submitted.ok_or_else(|| describe_unknown_order(id))?));
        };
        let terms = OrderTerms {
            pair: order.pair.to_string(),
            side: order.side,
            order_type: order.order_type,
            price: order.price,
            quantity: order.quantity,
            time_in_force: Some(order.time_in_force),
            expire_time: order.expire_time,
            self_trade_prevention: order.self_trade_prevention,
        };
        Ok((id, terms.to_order(directory.find_pair(&order.pair)?)?))
    }

    pub fn find_order(
        &mut self,
        account: AccountId,
        id: OrderId,
    ) -> Result<Option<OrderState>, StoreError> {
        match self.open_orders.get(&(account, id)) {
            Some(order) => Ok(Some(order.clone())),
            None => self.store.get(Key::Order(account, id)),
        }
    }

    /// The client order ID of a cancellation names its target. Also returns the submitted order
    /// if it has no outcome yet.
    pub fn resolve_reference(
        &mut self,
        account: AccountId,
        reference: &OrderReference,
    ) -> ApiResult<(OrderId, Option<Order>)> {
        let id: &Arc<str> = &match reference {
            // After a restart, an order that was answered may be known only by its request.
            &OrderReference::OrderId(id) => {
                match self.store.get(Key::ClientOrderId(account, id))? {
                    Some(client_order_id) => client_order_id,
                    None => return Ok((id, None)),
                }
            }
            OrderReference::ClientOrderId(id) => id.clone(),
        };
        check_client_order_id(id)?;
        let create_error = || describe_unknown_order(format_args!("client:{id}"));
        let StoredRequest { shard, event, feed_index, .. } =
            self.store.get(Key::Request(account, id))?.ok_or_else(create_error)?;
        match event.action {
            Action::Place(order)
            | Action::Replace { order, .. }
            | Action::ConditionalReplace { order, .. } => {
                Ok((OrderId { shard, number: event.number }, feed_index.is_none().then_some(order)))
            }
            Action::Cancel { target, .. } | Action::Reduce { target, .. } => {
                Ok((OrderId { shard, number: target }, None))
            }
            _ => Err(create_error()),
        }
    }
}

pub fn describe_unknown_order(reference: impl std::fmt::Display) -> ApiError {
    ErrorCode::UnknownOrder.with_message(format!("the account has no order {reference}"))
}

/// Yields each of the account's own events in `update` with its reports.
pub fn iter_event_reports(update: &FeedUpdate) -> impl Iterator<Item = (OrderId, &[Report])> {
    let get_event = |report: &Report| report.request.as_ref().map(|request| request.event_id);
    let chunks = update.reports.chunk_by(move |left, right| get_event(left) == get_event(right));
    chunks.filter_map(move |reports| Some((get_event(&reports[0])?, reports)))
}

pub fn summarize_reports(receipt_id: ReceiptId, reports: &[Report]) -> ApiResult<Completion> {
    if let Some(reason) = reports.iter().find_map(|report| report.reject_reason) {
        return Err(ApiError { receipt_id: Some(receipt_id), ..reason.into() });
    }
    let cancelled_count = reports.iter().find_map(|report| report.cancelled_count);
    let last_report = reports.last().filter(|_| cancelled_count.is_none());
    Ok(Completion {
        order: last_report.and_then(|report| report.order.clone()),
        fills: reports.iter().filter_map(|report| report.fill).collect(),
        cancelled_count,
        receipt_id,
        duplicate: false,
    })
}
