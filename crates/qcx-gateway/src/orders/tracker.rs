//! Derives order states and reports from an account's certified updates.
//!
//! The result depends only on the feed, so every gateway derives the same reports.

use super::command::Source;
use super::expiry_notices::{NOTICE_ID, Notice};
use super::ids::{IdRecord, IdUsage, StoredRequest};
use super::keys::Key;
use super::label::{CARRIER_ACTION, Label, Purpose, is_part_id};
use super::queue::Reply;
use super::report::*;
use super::state::{EventLabel, State, find_event_order, find_terms, mark_duplicate};
use crate::error::StoreError;
use crate::values::{OrderId, ReceiptId, Time};
use qcx_client::MarketDirectory;
use qcx_protocol::action_properties::Operands;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::transfer::REFUND_INDEX_OFFSET;
use qcx_protocol::{OrderNumber, PairId, WideAmount};
use std::collections::VecDeque;
use std::time::Duration;

pub struct Tracker<'a> {
    state: &'a mut State,
    directory: &'a MarketDirectory,
    /// The request of the current record.
    request: Option<RequestInfo>,
    /// The label of the next event, and the number of that event.
    label: Option<(OrderNumber, EventLabel)>,
    known_tag_count: Option<u64>,
    pub update: FeedUpdate,
    /// The calls that the update settles, in record order.
    pub completed: VecDeque<(OrderId, Reply)>,
}

impl<'a> Tracker<'a> {
    pub fn new(
        state: &'a mut State,
        directory: &'a MarketDirectory,
        receipt_id: ReceiptId,
        time: Time,
        header_time: Time,
    ) -> Self {
        let update =
            FeedUpdate { receipt_id, time, header_time, reports: Vec::new(), recovery_epoch: None };
        Self {
            state,
            directory,
            request: None,
            label: None,
            known_tag_count: None,
            update,
            completed: VecDeque::new(),
        }
    }

    fn to_id(&self, number: OrderNumber) -> OrderId {
        OrderId { shard: self.update.receipt_id.shard, number }
    }

    fn find_pair(&self, pair: PairId) -> Option<&'a qcx_client::Pair> {
        self.directory.get_pair(self.update.receipt_id.shard, pair)
    }

    fn iter_fills<'r>(
        &self,
        record: &'r Record,
        pair: PairId,
        liquidity: Liquidity,
    ) -> impl Iterator<Item = Fill> + use<'a, 'r> {
        let (pair, times) = (self.find_pair(pair), (self.update.time, self.update.header_time));
        let fills = record.iter_fills(self.update.receipt_id.shard);
        fills.filter_map(move |fill| Some(Fill::new(fill, times, pair?, liquidity)))
    }

    /// Returns the fills of `record` if it has changed an existing order, without that order's state.
    pub fn list_fills_of_change(&self, record: &Record) -> Option<Vec<Fill>> {
        let Record::Executed { event, outcome, .. } = record else { return None };
        event.action.get_operands()?.target.filter(|_| !matches!(outcome, Outcome::Rejected(_)))?;
        let pair = find_terms(&event.action).map(|order| order.pair);
        Some(
            pair.into_iter()
                .flat_map(|pair| self.iter_fills(record, pair, Liquidity::Taker))
                .collect(),
        )
    }

    pub fn apply_records(&mut self, records: &[Record]) -> Result<(), StoreError> {
        self.update.recovery_epoch = self.update.receipt_id.recovery_epoch.try_into().ok();
        self.update.reports.reserve(records.len());
        for (index, record) in records.iter().enumerate() {
            self.apply_record(record, records.get(index + 1))?;
        }
        let account = self.state.account;
        if let Some(tag_count) = self.known_tag_count {
            self.state
                .store
                .insert(Key::TagCount(account, self.update.receipt_id.shard), &tag_count);
        }
        if let Some((number, label)) = self.label.take() {
            let key = Key::EventLabel(account, self.to_id(number));
            self.state.store.insert(key, &label);
        }
        Ok(())
    }

    fn apply_record(
        &mut self,
        record: &Record,
        next_record: Option<&Record>,
    ) -> Result<(), StoreError> {
        self.request = None;
        match record {
            &Record::Tagged { number, ref event_tag, tag_count } => {
                if event_tag.metadata.ends_with(self.state.queues.get_process_mark()) {
                    self.state.last_own_events.insert(self.update.receipt_id.shard, number);
                }
                self.apply_tag(number, Label::from_tag(event_tag), tag_count)?;
            }
            Record::Executed { event, outcome, .. } => {
                let bot = self.state.next_event_bots.remove(&self.update.receipt_id.shard);
                if event.action.can_be_tagged() {
                    let mut label = self.take_label(event)?;
                    let purpose = label.as_mut().and_then(|label| label.purpose.take());
                    if let Some(Purpose::Import(imported)) = purpose
                        && let Some(label) = label.take()
                    {
                        self.state.import_label(self.update.receipt_id.shard, label, imported)?;
                        if matches!(outcome, Outcome::Rejected(_)) {
                            return Ok(());
                        }
                    }
                    let carrier_id = (label.as_ref().filter(|_| event.action == CARRIER_ACTION))
                        .map(|label| label.client_order_id.clone());
                    self.request = Some(self.record_execution(event, label, bot)?);
                    if let Some(id) = carrier_id {
                        return self.apply_carrier(&id, purpose);
                    }
                }
                self.apply_outcome(record, event, outcome)?;
            }
            Record::MakerFill { pair, order, .. } => {
                for mut fill in self.iter_fills(record, *pair, Liquidity::Maker) {
                    if let Some(Record::Rebate(rebate)) = next_record {
                        fill.rebate = rebate.amount;
                    }
                    let order = self.change_order(*order, |order| order.add_fill(&fill))?;
                    self.add_report(ReportKind::Fill, Some(order)).fill = Some(fill);
                }
            }
            &Record::OrderRemoved { order, cause, .. } => {
                let (status, kind) = match cause {
                    RemovalCause::Expired => (OrderStatus::Expired, ReportKind::Expired),
                    _ => (OrderStatus::Cancelled, ReportKind::Cancelled),
                };
                let order = self.change_order(order, |order| {
                    order.close(status);
                    order.removal_cause = Some(cause);
                })?;
                self.add_report(kind, Some(order));
            }
            Record::Triggered(triggered) => {
                let time = Some(self.update.time);
                let mut order =
                    self.change_order(triggered.number, |order| order.triggered_at = time)?;
                self.add_report(ReportKind::Triggered, Some(order.clone()));
                match triggered.outcome {
                    Outcome::Rejected(reason) => {
                        self.reject_order(&mut order, reason);
                        let report = self.add_report(ReportKind::Rejected, Some(order));
                        report.reject_reason = Some(reason);
                    }
                    Outcome::Placed { cancelled_quantity, .. } => {
                        self.apply_taker_fills(record, order, cancelled_quantity.0 > 0);
                    }
                    _ => {}
                }
            }
            Record::RemainderCancelled(remainder) => {
                // The preceding record has ended with the report of this cancellation.
                let report = self.update.reports.last_mut();
                if let Some(order) = report.and_then(|report| report.order.as_mut()) {
                    order.removal_cause = Some(remainder.cause);
                    self.state.save_order(order);
                }
            }
            &Record::Bot { bot, .. } => {
                self.state.next_event_bots.insert(self.update.receipt_id.shard, bot);
            }
            Record::Rebate(_)
            | Record::Skipped { .. }
            | Record::SkippedPart { .. }
            | Record::Unrecognized(_) => {}
        }
        Ok(())
    }

    /// A tag counts as known once its ID is recorded, which for a request's tag is with its event.
    fn apply_tag(
        &mut self,
        number: OrderNumber,
        label: Option<Label>,
        tag_count: u64,
    ) -> Result<(), StoreError> {
        self.known_tag_count = Some(tag_count);
        let Some(label) = label else { return Ok(()) };
        if let (NOTICE_ID, Some(wait_ms)) = (&*label.client_order_id, label.fingerprint) {
            let notice = Notice::Recorded(self.update.receipt_id, Duration::from_millis(wait_ms));
            self.state.queues.unapplied_notices.push(notice);
        }
        if let Some(Purpose::Reservation { shard }) = label.purpose {
            let Some(shard) = shard else {
                self.state.apply_fence(&label);
                return Ok(());
            };
            return self.record_first_use(&label, IdUsage::ReservedFor(shard));
        }
        if label.source.is_none() && label.purpose.is_none() {
            // Another program's tag may be standalone. If an event follows, it replaces this record.
            let receipt_id = self.update.receipt_id;
            let request = StoredRequest { fingerprint: 0, number, order_id: None, receipt_id };
            self.record_first_use(&label, IdUsage::Executed(request))?;
        } else {
            self.known_tag_count = Some(tag_count - 1);
        }
        self.label = Some((number, EventLabel { label, event: None, tag_count: Some(tag_count) }));
        Ok(())
    }

    fn record_first_use(&mut self, label: &Label, usage: IdUsage) -> Result<(), StoreError> {
        let (id, shard) = (&label.client_order_id, self.update.receipt_id.shard);
        if self.state.find_id_record(id, shard)?.is_none() {
            self.state.save_id_record(id, IdRecord { shard, usage })?;
        }
        Ok(())
    }

    /// The shard's rejection of a carrier has no meaning, so its report comes from `purpose`.
    fn apply_carrier(&mut self, id: &str, purpose: Option<Purpose>) -> Result<(), StoreError> {
        let report = self.add_report(ReportKind::Other, None);
        match purpose {
            Some(Purpose::UnknownOrder) => report.reject_reason = Some(RejectReason::UnknownTarget),
            Some(Purpose::MassCancelEnd(outcome)) => {
                let key = Key::MassCancelOutcome(self.state.account, id);
                if self.state.store.read_bytes(key, |_| ())?.is_none() {
                    self.state.store.insert(key, &outcome);
                }
            }
            None => self.state.record_mass_cancel_start(id)?,
            _ => {}
        }
        Ok(())
    }

    fn take_label(&mut self, event: &Event) -> Result<Option<Label>, StoreError> {
        let label = self.label.take().filter(|(number, _)| *number == event.number);
        let mut found = label.map(|(_, label)| label);
        if found.is_none() {
            let key = Key::EventLabel(self.state.account, self.to_id(event.number));
            found = (self.state.store.get::<EventLabel>(key)?)
                .filter(|stored| stored.event.as_ref().is_none_or(|sent| sent == event))
                .inspect(|_| self.state.store.remove(key));
        }
        let Some(EventLabel { label, tag_count, .. }) = found else { return Ok(None) };
        self.known_tag_count = self.known_tag_count.max(tag_count);
        Ok(Some(label))
    }

    /// Binds the event's client order ID, and completes this gateway's request for it.
    fn record_execution(
        &mut self,
        event: &Event,
        label: Option<Label>,
        bot: Option<u8>,
    ) -> Result<RequestInfo, StoreError> {
        let (event_id, receipt_id) = (self.to_id(event.number), self.update.receipt_id);
        if let Some(Label { client_order_id, fingerprint: Some(fingerprint), .. }) = &label {
            let order_id = find_event_order(event_id.shard, event).map(|(id, _)| id);
            let (fingerprint, number) = (*fingerprint, event.number);
            let usage =
                IdUsage::Executed(StoredRequest { fingerprint, number, order_id, receipt_id });
            self.state
                .save_id_record(client_order_id, IdRecord { shard: event_id.shard, usage })?;
        }
        let info = describe_request(event_id, label);
        if info.source.as_ref().is_some_and(Source::is_fix)
            && let Some(target) = event.action.get_operands().and_then(|operands| operands.target)
        {
            self.state.retain_fix_target(self.to_id(target))?;
        }
        if let Some(reply) = self.state.queues.take_executed_call(event, &info, bot) {
            let is_own = info.client_order_id.is_none()
                || self.state.last_own_events.get(&event_id.shard) == Some(&event.number);
            let reply =
                if is_own { reply } else { Box::new(|result| reply(mark_duplicate(result))) };
            self.completed.push_back((event_id, reply));
        }
        // A mass cancel has one answer, so its parts are reported like events without a client.
        let is_part = info.client_order_id.as_deref().is_some_and(is_part_id);
        Ok(if is_part { describe_request(event_id, None) } else { info })
    }

    fn apply_outcome(
        &mut self,
        record: &Record,
        event: &Event,
        outcome: &Outcome,
    ) -> Result<(), StoreError> {
        match (&event.action, outcome) {
            (_, Outcome::Rejected(reason)) => {
                let (kind, order) = self.describe_rejection(event, *reason)?;
                self.add_report(kind, order).reject_reason = Some(*reason);
            }
            (action, Outcome::Placed { .. })
                if let Some(Operands { target, .. }) = action.get_operands() =>
            {
                let close =
                    |target| self.close_order(target, OrderStatus::Replaced, ReportKind::Replaced);
                let replaced = target.map(close).transpose()?;
                self.place_order(record, replaced.as_ref());
            }
            (Action::Reduce { pair, target, .. }, Outcome::Reduced { open_quantity, .. })
                if open_quantity.0 > 0 =>
            {
                let pair = self.find_pair(*pair).ok_or(StoreError::MissingRecord)?;
                let quantity = WideAmount::from_steps(pair.lot_size, open_quantity.0);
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
                let orders = self.state.iter_open_orders(self.update.receipt_id.shard, *pair);
                for number in orders.map(|order| order.order_id.number).collect::<Vec<_>>() {
                    self.close_order(number, OrderStatus::Cancelled, ReportKind::Cancelled)?;
                }
            }
            (action, _) => {
                self.record_returned_transfer(action, outcome);
                let funds =
                    FundsChange::from_action(action, self.update.receipt_id.shard, self.directory);
                self.add_report(ReportKind::Other, None).funds = funds.map(Box::new);
            }
        }
        Ok(())
    }

    /// `action` has succeeded. Both the return of a transfer and its refund prove the return.
    fn record_returned_transfer(&mut self, action: &Action, outcome: &Outcome) {
        let (source, transfer_index) = match (action, outcome) {
            (Action::TransferIn(proof) | Action::ApprovedTransferIn(proof), _) => {
                (self.update.receipt_id.shard, proof.transfer_index)
            }
            (
                &Action::TransferBack { source, .. },
                &Outcome::TransferredOut { transfer_index, .. },
            ) => (source, transfer_index),
            _ => return,
        };
        if let Some(debit) = transfer_index.checked_sub(REFUND_INDEX_OFFSET) {
            self.state.store.insert(Key::ReturnedTransfer(self.state.account, source, debit), &());
        }
    }

    fn describe_rejection(
        &mut self,
        event: &Event,
        reason: RejectReason,
    ) -> Result<(ReportKind, Option<OrderState>), StoreError> {
        let (kind, target) = match event.action {
            Action::PlaceStop(ref placement) if let Some(target) = placement.target => {
                (ReportKind::ReplaceRejected, target.number)
            }
            Action::Place(_) | Action::PlaceStop(_) | Action::BuyWithQuote { .. } => {
                let mut order = self.create_order(event);
                order.iter_mut().for_each(|order| self.reject_order(order, reason));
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

    fn reject_order(&mut self, order: &mut OrderState, reason: RejectReason) {
        order.close(OrderStatus::Rejected);
        order.reject_reason = Some(reason);
        self.state.save_order(order);
    }

    /// Returns `None` if the pair is not listed, in which case the venue rejected the order.
    fn create_order(&self, event: &Event) -> Option<OrderState> {
        let FeedUpdate { time, receipt_id, .. } = self.update;
        let RequestInfo { client_order_id, source, .. } = self.request.clone()?;
        let order = find_terms(&event.action)?;
        let pair = self.find_pair(order.pair)?;
        let mut order = OrderState::new(self.to_id(event.number), &order, pair, time, receipt_id);
        if let Some(stop_order) = event.action.get_stop_order() {
            order.set_stop(stop_order, pair);
        }
        let quote_amount = match event.action {
            Action::BuyWithQuote { amount, .. } => Some(amount),
            _ => None,
        };
        Some(OrderState { client_order_id, source, quote_amount, ..order })
    }

    fn place_order(&mut self, record: &Record, replaced: Option<&OrderState>) {
        let Record::Executed {
            event,
            outcome: Outcome::Placed { fills, cancelled_quantity, .. },
            ..
        } = record
        else {
            return;
        };
        let Some(mut order) = self.create_order(event) else { return };
        if order.quote_amount.is_some()
            && let Some(pair) = self.find_pair(order.pair_id)
        {
            let filled_lots: u64 = fills.iter().map(|fill| fill.quantity.0).sum();
            order.set_open_quantity(WideAmount::from_steps(
                pair.lot_size,
                filled_lots + cancelled_quantity.0,
            ));
        }
        (order.prior_filled_quantity, order.prior_filled_value) =
            replaced.map(OrderState::sum_chain_fills).unwrap_or_default();
        self.add_report(ReportKind::Accepted, Some(order.clone()));
        let is_cancelled = cancelled_quantity.0 > 0 || order.quantity == WideAmount::ZERO;
        self.apply_taker_fills(record, order, is_cancelled);
    }

    fn apply_taker_fills(&mut self, record: &Record, mut order: OrderState, is_cancelled: bool) {
        for fill in self.iter_fills(record, order.pair_id, Liquidity::Taker) {
            order.add_fill(&fill);
            self.add_report(ReportKind::Fill, Some(order.clone())).fill = Some(fill);
        }
        if is_cancelled {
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
        self.update.reports.push_mut(Report::new(kind, self.request.clone(), order))
    }
}

pub fn describe_request(event_id: OrderId, label: Option<Label>) -> RequestInfo {
    let (client_order_id, target_client_order_id, source) = label
        .map(|label| (Some(label.client_order_id), label.target_client_order_id, label.source))
        .unwrap_or_default();
    RequestInfo { event_id, client_order_id, target_client_order_id, source }
}

#[cfg(test)]
mod tests {
    use super::super::database::Database;
    use super::super::feed::tests::create_market_directory;
    use super::*;
    use qcx_protocol::tag::Tag;
    use qcx_protocol::{AccountId, ShardId};
    use std::sync::Arc;

    #[test]
    fn reservations_and_foreign_tags_count_and_have_no_report() {
        let create_tag = |id: &str, metadata: &str, tag_count| Record::Tagged {
            number: OrderNumber(tag_count),
            event_tag: Tag { id: id.into(), metadata: metadata.into() },
            tag_count,
        };
        let records = [
            create_tag("claim", r#"[null,1,null,{"number":0,"order":null,"feed_index":0}] "#, 1),
            create_tag("new", r#"[null,null,null,{"reservation":{"shard":1}}]"#, 2),
            create_tag(
                "refusal",
                r#"[["a","fix"],7,null,{"number":0,"order":null,"feed_index":0}]"#,
                3,
            ),
            create_tag("foreign", "", 4),
            create_tag("last", "", 5),
        ];
        for records_per_update in [1, records.len()] {
            let data_directory = tempfile::tempdir().unwrap();
            let database = Arc::new(Database::open(data_directory.path()).unwrap());
            let (account, shard, directory) = (AccountId(1), ShardId(0), create_market_directory());
            let mut state = State::open_committed(&database, account);
            for (records, feed_index) in records.chunks(records_per_update).zip(1..) {
                let id = ReceiptId::new(shard, feed_index);
                let mut tracker =
                    Tracker::new(&mut state, &directory, id, Time::default(), Time::default());
                tracker.apply_records(records).unwrap();
                assert!(tracker.update.reports.is_empty());
            }
            let mut find_record = |id| state.find_id_record(id, shard).unwrap();
            for id in ["claim", "new"] {
                assert!(find_record(id).unwrap().is_reserved_for(ShardId(1)));
            }
            assert!(find_record("refusal").is_none());
            assert!(find_record("foreign").is_some() && find_record("last").is_some());
            assert_eq!(state.store.get(Key::TagCount(account, shard)).unwrap(), Some(5u64));
        }
    }
}
