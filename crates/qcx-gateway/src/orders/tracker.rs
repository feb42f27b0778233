//! Derives order states and reports from an account's certified updates.
//!
//! The result depends only on the feed, so every gateway derives the same reports.

use super::home_shard::HomeShard;
use super::keys::Key;
use super::label::{CARRIER_ACTION, HOME_SHARD_SUFFIX, ImportedEvent, Label, is_part_id};
use super::queue::Reply;
use super::refusals::RefusalRecord;
use super::report::*;
use super::state::{Binding, EventLabel, State, StoredRequest, find_event_order, find_terms};
use crate::error::StoreError;
use crate::values::{OrderId, ReceiptId, Time};
use qcx_client::MarketDirectory;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::transfer::REFUND_INDEX_OFFSET;
use qcx_protocol::{OrderNumber, PairId, WideAmount};
use std::collections::VecDeque;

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
    ) -> Self {
        let update = FeedUpdate { receipt_id, time, reports: Vec::new(), recovery_epoch: None };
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
        let (pair, time) = (self.find_pair(pair), self.update.time);
        let fills = record.iter_fills(self.update.receipt_id.shard);
        fills.filter_map(move |fill| Some(Fill::new(fill, time, pair?, liquidity)))
    }

    pub fn apply_records(&mut self, records: &[Record]) -> Result<(), StoreError> {
        self.update.recovery_epoch = self.update.receipt_id.recovery_epoch.try_into().ok();
        self.state.record_recovery(self.update.receipt_id)?;
        self.state.record_registration(self.update.receipt_id, self.update.time, records)?;
        self.update.reports.reserve(records.len());
        records.iter().try_for_each(|record| self.apply_record(record))?;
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

    fn apply_record(&mut self, record: &Record) -> Result<(), StoreError> {
        self.request = None;
        match record {
            &Record::Tagged { number, ref event_tag, tag_count } => {
                // The previous tag may have had no event.
                self.known_tag_count = Some(tag_count - 1);
                let label = Label::from_tag(event_tag);
                match label.inspect(|label| self.apply_tag_suffix(label, &event_tag.metadata)) {
                    Some(label) if label.get_standalone_epoch().is_some() => {
                        self.import_label(label)?;
                        self.known_tag_count = Some(tag_count);
                    }
                    Some(label) => {
                        if label.source.is_none() && label.import.is_none() {
                            self.reserve_foreign_id(&label.client_order_id, number)?;
                            self.known_tag_count = Some(tag_count);
                        }
                        let label = EventLabel { label, event: None, tag_count: Some(tag_count) };
                        self.label = Some((number, label));
                    }
                    None => self.known_tag_count = Some(tag_count),
                }
            }
            Record::Executed { event, outcome, .. } => {
                let bot = self.state.next_event_bots.remove(&self.update.receipt_id.shard);
                if event.action.can_be_tagged() {
                    let mut label = self.take_label(event)?;
                    if let Some(label) = label.take_if(|label| label.import.is_some()) {
                        self.import_label(label)?;
                        if matches!(outcome, Outcome::Rejected(_)) {
                            return Ok(());
                        }
                    }
                    let is_carrier = label.is_some() && event.action == CARRIER_ACTION;
                    self.request = Some(self.record_execution(event, label, bot)?);
                    if is_carrier {
                        self.add_report(ReportKind::Other, None);
                        return Ok(());
                    }
                }
                self.apply_outcome(record, event, outcome)?;
            }
            Record::MakerFill { pair, order, .. } => {
                for fill in self.iter_fills(record, *pair, Liquidity::Maker) {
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
            &Record::Bot { bot, .. } => {
                self.state.next_event_bots.insert(self.update.receipt_id.shard, bot);
            }
            Record::Skipped { .. } | Record::SkippedPart { .. } | Record::Unrecognized(_) => {}
        }
        Ok(())
    }

    fn apply_tag_suffix(&mut self, label: &Label, metadata: &str) {
        // Another program's metadata can end with any character.
        if label.source.is_none() && label.import.is_none() {
            return;
        }
        let shard = self.update.receipt_id.shard;
        if metadata.ends_with(HOME_SHARD_SUFFIX) && self.state.unrecovered_shards.contains(&shard) {
            self.state.set_home_shard(HomeShard { shard, has_all_ids: true });
        }
    }

    /// Another program's tag may be standalone. If an event follows, it replaces this binding.
    fn reserve_foreign_id(&mut self, id: &str, number: OrderNumber) -> Result<(), StoreError> {
        if !self.state.is_bound(id)? {
            let receipt_id = self.update.receipt_id;
            let request = StoredRequest { fingerprint: 0, number, order_id: None, receipt_id };
            self.state
                .store
                .insert(Key::Request(self.state.account, id), &Binding::Active(request));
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
            let request = StoredRequest { fingerprint, number, order_id, receipt_id };
            self.bind_request(client_order_id, request)?;
        }
        let info = describe_request(event_id, label);
        let id = info.client_order_id.as_ref();
        let call = self.state.queues.take_executed_call(event_id.shard, event, id, bot);
        self.completed.extend(Some(event_id).zip(call));
        // A mass cancel has one answer, so its parts are reported like events without a client.
        let is_part = info.client_order_id.as_deref().is_some_and(is_part_id);
        Ok(if is_part { describe_request(event_id, None) } else { info })
    }

    fn bind_request(&mut self, id: &str, request: StoredRequest) -> Result<(), StoreError> {
        let State { account, store, home, .. } = &mut *self.state;
        if store.read_bytes(Key::Claim(*account, id), |_| ())?.is_some() {
            store.remove(Key::Claim(*account, id));
        } else if home.is_none_or(|home| home.shard != request.receipt_id.shard)
            && request.order_id.is_some_and(|order_id| order_id.number == request.number)
        {
            store.insert(Key::UnreadClaim(*account, id), &());
        }
        // Release 0.2.0 could execute different requests with one ID in different shards.
        if let Some(Binding::Active(other)) = store.get(Key::Request(*account, id))?
            && other.receipt_id.shard != request.receipt_id.shard
        {
            store.insert(Key::ConflictingRequest(*account, id, other.fingerprint), &other);
        }
        store.insert(Key::Request(*account, id), &Binding::Active(request));
        Ok(())
    }

    /// Applies a label to an earlier event, unless this gateway has imported the label itself.
    fn import_label(&mut self, label: Label) -> Result<(), StoreError> {
        let Some(ImportedEvent { number, order, feed_index }) = label.import else { return Ok(()) };
        let account = self.state.account;
        if self.state.is_bound(&label.client_order_id)? {
            if label.get_claimed_shard().is_some()
                && self.state.has_unread_claim(&label.client_order_id)?
            {
                self.state.store.remove(Key::UnreadClaim(account, &label.client_order_id));
            }
            return Ok(());
        }
        if let Some((source, fingerprint)) = label.get_refused_request() {
            let record = RefusalRecord { shard: self.update.receipt_id.shard, fingerprint };
            return self.state.apply_refusal(&label, source, record);
        }
        if let Some(shard) = label.get_claimed_shard() {
            self.state.store.insert(Key::Claim(account, &label.client_order_id), &shard);
            return Ok(());
        }
        let key = Key::Request(account, &label.client_order_id);
        let receipt_id = ReceiptId::new(self.update.receipt_id.shard, feed_index);
        let order_id = order.map(|number| self.to_id(number));
        let binding = match label.fingerprint.zip(number) {
            Some((fingerprint, number)) => {
                Binding::Active(StoredRequest { fingerprint, number, order_id, receipt_id })
            }
            None => Binding::Expired { order_id, receipt_id: Some(receipt_id) },
        };
        self.state.store.insert(key, &binding);
        let Some(event_id) = number.map(|number| self.to_id(number)) else { return Ok(()) };
        let info = describe_request(event_id, Some(label));
        if order_id == Some(event_id) {
            let key = Key::ImportedOrder(account, event_id);
            self.state.store.insert(key, &(&info.client_order_id, &info.source));
        }
        if let Some(mut order) = self.state.find_order(event_id)?
            && order.client_order_id.is_none()
        {
            order.client_order_id.clone_from(&info.client_order_id);
            order.source.clone_from(&info.source);
            self.state.save_order(&order);
        }
        let key = Key::Update(account, receipt_id);
        if let Some(mut update) = self.state.store.get::<FeedUpdate>(key)? {
            for report in &mut update.reports {
                if report.request.as_ref().is_some_and(|request| request.event_id == event_id) {
                    report.request = Some(info.clone());
                }
            }
            self.state.store.insert(key, &update);
        }
        Ok(())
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
            (Action::Place(_) | Action::BuyWithQuote { .. }, _) => self.place_order(record, None),
            (Action::Replace { target, .. } | Action::ConditionalReplace { target, .. }, _) => {
                let target =
                    self.close_order(*target, OrderStatus::Replaced, ReportKind::Replaced)?;
                self.place_order(record, Some(&target));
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
            Action::Place(_) | Action::BuyWithQuote { .. } => {
                let mut order = self.create_order(event);
                if let Some(order) = &mut order {
                    order.close(OrderStatus::Rejected);
                    order.reject_reason = Some(reason);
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
    fn create_order(&self, event: &Event) -> Option<OrderState> {
        let FeedUpdate { time, receipt_id, .. } = self.update;
        let RequestInfo { client_order_id, source, .. } = self.request.clone()?;
        let order = find_terms(&event.action)?;
        let pair = self.find_pair(order.pair)?;
        let order = OrderState::new(self.to_id(event.number), &order, pair, time, receipt_id);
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
        for fill in self.iter_fills(record, order.pair_id, Liquidity::Taker) {
            order.add_fill(&fill);
            self.add_report(ReportKind::Fill, Some(order.clone())).fill = Some(fill);
        }
        if cancelled_quantity.0 > 0 || order.quantity == WideAmount::ZERO {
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
        let (fill, cancelled_count, reject_reason, funds) = Default::default();
        let request = self.request.clone();
        let report = Report { kind, request, order, fill, cancelled_count, reject_reason, funds };
        self.update.reports.push_mut(report)
    }
}

fn describe_request(event_id: OrderId, label: Option<Label>) -> RequestInfo {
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
    fn claims_of_both_forms_count_and_have_no_report() {
        let create_tag = |id: &str, metadata: &str, tag_count| Record::Tagged {
            number: OrderNumber(tag_count),
            event_tag: Tag { id: id.into(), metadata: metadata.into() },
            tag_count,
        };
        let records = [
            create_tag("old", r#"[null,1,null,{"number":null,"order":null,"feed_index":0}] "#, 1),
            Record::Executed {
                sequence: 1,
                event: Event::new(OrderNumber(1), CARRIER_ACTION),
                outcome: Outcome::Rejected(RejectReason::UnknownTarget),
            },
            create_tag("new", r#"[null,1,null,{"number":0,"order":null,"feed_index":0}] "#, 2),
            create_tag("foreign", "", 3),
            create_tag("last", "", 4),
        ];
        for records_per_update in [1, records.len()] {
            let data_directory = tempfile::tempdir().unwrap();
            let database = Arc::new(Database::open(data_directory.path()).unwrap());
            let (account, shard, directory) = (AccountId(1), ShardId(0), create_market_directory());
            let mut state = State::open_committed(&database, account);
            for (records, feed_index) in records.chunks(records_per_update).zip(1..) {
                let id = ReceiptId::new(shard, feed_index);
                let mut tracker = Tracker::new(&mut state, &directory, id, Time::default());
                tracker.apply_records(records).unwrap();
                assert!(tracker.update.reports.is_empty());
            }
            for id in ["old", "new"] {
                assert_eq!(state.find_claim(id).unwrap(), Some(ShardId(1)));
            }
            assert_eq!(state.store.get(Key::TagCount(account, shard)).unwrap(), Some(4u64));
            assert!(state.is_bound("foreign").unwrap() && state.is_bound("last").unwrap());
        }
    }
}
