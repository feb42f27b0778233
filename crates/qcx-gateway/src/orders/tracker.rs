//! Derives order states and reports from an account's certified updates.
//!
//! The result depends only on the feed and the stored requests, so updates that a crash removed
//! from the store produce the same reports again.

use super::command::{Command, OrderReference};
use super::keys::Key;
use super::report::*;
use super::state::{Binding, PendingEvent, State};
use crate::error::StoreError;
use crate::values::{OrderId, ReceiptId, Time, scale_step};
use qcx_client::MarketDirectory;
use qcx_protocol::event::{Action, Authorizer, Event, Order};
use qcx_protocol::outcome::{Outcome, Record, RemovalCause};
use qcx_protocol::{OrderNumber, PairId};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

pub struct Tracker<'a> {
    state: &'a mut State,
    directory: &'a MarketDirectory,
    /// The request of the current record.
    request: Option<RequestInfo>,
    pub update: FeedUpdate,
    /// The pending events that the update settles, in record order.
    pub completed: VecDeque<(OrderId, PendingEvent)>,
}

impl<'a> Tracker<'a> {
    pub fn new(
        state: &'a mut State,
        directory: &'a MarketDirectory,
        receipt_id: ReceiptId,
        time: Time,
    ) -> Self {
        let update = FeedUpdate { receipt_id, time, reports: Vec::new() };
        Self { state, directory, request: None, update, completed: VecDeque::new() }
    }

    fn to_id(&self, number: OrderNumber) -> OrderId {
        OrderId { shard: self.update.receipt_id.shard, number }
    }

    fn find_pair(&self, pair: PairId) -> Option<&'a qcx_client::Pair> {
        self.directory.get_pair(self.update.receipt_id.shard, pair)
    }

    pub fn apply_record(&mut self, record: &Record) -> Result<(), StoreError> {
        self.request = None;
        match record {
            Record::Executed { event, outcome, .. } => {
                if event.action.authorizer() == Authorizer::Account
                    || matches!(event.action, Action::Withdraw { .. } | Action::TransferOut { .. })
                {
                    self.request = Some(self.record_execution(event)?);
                }
                self.apply_outcome(event, outcome)?;
            }
            Record::MakerFill { pair, order, fill, .. } => {
                if let Some(pair) = self.find_pair(*pair) {
                    let fill = Fill::new(fill, pair, Liquidity::Maker);
                    let order = self.change_order(*order, |order| order.add_fill(&fill))?;
                    self.add_report(ReportKind::Fill, Some(order)).fill = Some(fill);
                }
            }
            Record::OrderRemoved { order, cause: RemovalCause::Expired, .. } => {
                self.close_order(*order, OrderStatus::Expired, ReportKind::Expired)?;
            }
            Record::OrderRemoved { order, .. } => {
                self.close_order(*order, OrderStatus::Cancelled, ReportKind::Cancelled)?;
            }
            Record::Skipped { .. } => {}
        }
        Ok(())
    }

    /// Marks the gateway's request for `event` as executed. It compares whole events, because
    /// another program may have used the number.
    fn record_execution(&mut self, event: &Event) -> Result<RequestInfo, StoreError> {
        let event_id = self.to_id(event.number);
        let (client_order_id, target_client_order_id, source) = Default::default();
        let mut info = RequestInfo { event_id, client_order_id, target_client_order_id, source };
        let id_key = Key::ClientOrderId(self.state.account, event_id);
        let id = match self.state.pending.entry(event_id) {
            Entry::Occupied(pending) if pending.get().event == *event => {
                let id = pending.get().client_order_id.clone();
                self.completed.push_back((event_id, pending.remove()));
                id
            }
            _ => self.state.store.get::<Arc<str>>(id_key)?,
        };
        if let Some(id) = id
            && let Some(mut stored) = self.state.find_request(&id)?
            && stored.event == *event
        {
            stored.feed_index = Some(self.update.receipt_id.feed_index);
            self.state
                .store
                .insert(Key::Request(self.state.account, &id), &Binding::Active(&stored));
            self.state.store.remove(id_key);
            if let Command::Cancel(target)
            | Command::Replace { target, .. }
            | Command::Amend { target, .. }
            | Command::Reduce { target, .. } = stored.command
                && let OrderReference::ClientOrderId(target) = target
            {
                info.target_client_order_id = Some(target);
            }
            (info.client_order_id, info.source) = (Some(id), Some(stored.source));
        }
        Ok(info)
    }

    fn apply_outcome(&mut self, event: &Event, outcome: &Outcome) -> Result<(), StoreError> {
        match (&event.action, outcome) {
            (_, Outcome::Rejected(reason)) => {
                let (kind, order) = self.describe_rejection(event)?;
                self.add_report(kind, order).reject_reason = Some(*reason);
            }
            (Action::Place(order), _) => self.place_order(event.number, order, None, outcome),
            (
                Action::Replace { target, order }
                | Action::ConditionalReplace { target, order, .. },
                _,
            ) => {
                let target =
                    self.close_order(*target, OrderStatus::Replaced, ReportKind::Replaced)?;
                self.place_order(event.number, order, Some(&target), outcome);
            }
            (Action::Reduce { pair, target, .. }, Outcome::Reduced { open_quantity, .. })
                if open_quantity.0 > 0 =>
            {
                let pair = self.find_pair(*pair).ok_or(StoreError::MissingRecord)?;
                let quantity = scale_step(pair.lot_size, open_quantity.0);
                let order =
                    self.change_order(*target, |order| order.set_open_quantity(quantity))?;
                self.add_report(ReportKind::Reduced, Some(order));
            }
            (Action::Cancel { target, .. } | Action::Reduce { target, .. }, _) => {
                self.close_order(*target, OrderStatus::Cancelled, ReportKind::Cancelled)?;
            }
            (Action::CancelAll { pair }, Outcome::CancelledAll { order_count }) => {
                self.add_report(ReportKind::CancelledAll, None).cancelled_count =
                    Some(*order_count);
                let pair = self.find_pair(*pair).ok_or(StoreError::MissingRecord)?;
                let orders = self.state.iter_open_orders(pair.shard);
                let orders = orders.filter(|order| *order.pair == pair.name);
                for number in orders.map(|order| order.order_id.number).collect::<Vec<_>>() {
                    self.close_order(number, OrderStatus::Cancelled, ReportKind::Cancelled)?;
                }
            }
            _ => _ = self.add_report(ReportKind::Other, None),
        }
        Ok(())
    }

    fn describe_rejection(
        &mut self,
        event: &Event,
    ) -> Result<(ReportKind, Option<OrderState>), StoreError> {
        let (kind, target) = match event.action {
            Action::Place(order) => {
                let mut order = self.create_order(event.number, &order);
                if let Some(order) = &mut order {
                    order.close(OrderStatus::Rejected);
                    self.state.save_order(order);
                }
                return Ok((ReportKind::Rejected, order));
            }
            Action::Replace { target, .. } | Action::ConditionalReplace { target, .. } => {
                (ReportKind::ReplaceRejected, target)
            }
            Action::Cancel { target, .. } | Action::Reduce { target, .. } => {
                (ReportKind::CancelRejected, target)
            }
            Action::CancelAll { .. } => return Ok((ReportKind::CancelAllRejected, None)),
            _ => return Ok((ReportKind::Other, None)),
        };
        let key = Key::Order(self.state.account, self.to_id(target));
        Ok((kind, self.state.store.get(key)?))
    }

    /// Returns `None` if the pair is not listed, in which case the venue rejected the order.
    fn create_order(&self, number: OrderNumber, order: &Order) -> Option<OrderState> {
        let FeedUpdate { time, receipt_id, .. } = self.update;
        let RequestInfo { client_order_id, source, .. } = self.request.clone()?;
        let pair = self.find_pair(order.pair)?;
        let order = OrderState::new(self.to_id(number), order, pair, time, receipt_id);
        Some(OrderState { client_order_id, source, ..order })
    }

    fn place_order(
        &mut self,
        number: OrderNumber,
        order: &Order,
        replaced: Option<&OrderState>,
        outcome: &Outcome,
    ) {
        let (Some(pair), Some(mut order), Outcome::Placed { fills, cancelled_quantity, .. }) =
            (self.find_pair(order.pair), self.create_order(number, order), outcome)
        else {
            return;
        };
        (order.prior_filled_quantity, order.prior_filled_value) =
            replaced.map(OrderState::sum_chain_fills).unwrap_or_default();
        self.add_report(ReportKind::Accepted, Some(order.clone()));
        for fill in fills.iter().map(|fill| Fill::new(fill, pair, Liquidity::Taker)) {
            order.add_fill(&fill);
            self.add_report(ReportKind::Fill, Some(order.clone())).fill = Some(fill);
        }
        if cancelled_quantity.0 > 0 {
            order.close(OrderStatus::Cancelled);
            self.add_report(ReportKind::Cancelled, Some(order.clone()));
        }
        self.state.save_order(&order);
    }

    fn close_order(
        &mut self,
        number: OrderNumber,
        status: OrderStatus,
        kind: ReportKind,
    ) -> Result<OrderState, StoreError> {
        let order = self.change_order(number, |order| order.close(status))?;
        self.add_report(kind, Some(order.clone()));
        Ok(order)
    }

    fn change_order(
        &mut self,
        number: OrderNumber,
        apply_change: impl FnOnce(&mut OrderState),
    ) -> Result<OrderState, StoreError> {
        let order = self.state.open_orders.get(&self.to_id(number));
        let mut order = OrderState::clone(order.ok_or(StoreError::MissingRecord)?);
        (order.updated_at, order.receipt_id) = (self.update.time, self.update.receipt_id);
        apply_change(&mut order);
        self.state.save_order(&order);
        Ok(order)
    }

    fn add_report(&mut self, kind: ReportKind, order: Option<OrderState>) -> &mut Report {
        let (fill, cancelled_count, reject_reason) = Default::default();
        let request = self.request.clone();
        let report = Report { kind, request, order, fill, cancelled_count, reject_reason };
        self.update.reports.push_mut(report)
    }
}
