//! Turns a request into an event with a new number, or recognizes it as a repetition.

use super::command::*;
use super::keys::Key;
use super::report::{Completion, iter_event_reports, summarize_reports};
use super::state::{
    Binding, State, StoredRequest, describe_expired_request, describe_unknown_order,
};
use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, scale_step};
use qcx_client::Client;
use qcx_protocol::event::{Action, Event, MAX_TEXT_BYTES, Order};
use qcx_protocol::{AccountId, Amount, OrderNumber, ShardId};
use std::sync::Arc;

const MAX_PENDING_COUNT: usize = 100_000;
const MAX_UNCOMMITTED_BYTES: usize = 256 << 20;

pub struct Submission {
    pub account: AccountId,
    pub client_order_id: Option<Arc<str>>,
    pub shard: ShardId,
    pub event: Event,
    pub is_duplicate: bool,
}

impl Submission {
    pub fn to_event_id(&self) -> OrderId {
        OrderId { shard: self.shard, number: self.event.number }
    }
}

pub enum Admission {
    Executed(Box<ApiResult<Completion>>),
    Unsettled(Submission),
}

impl State {
    pub fn admit_request(
        &mut self,
        sdk: &Client,
        principal: &Principal,
        protocol: Protocol,
        Request { client_order_id, command }: Request,
    ) -> ApiResult<Admission> {
        if let Some(id) = &client_order_id {
            check_client_order_id(id)?;
            match self.store.get(Key::Request(self.account, id))? {
                Some(Binding::Active(stored)) => {
                    return self.admit_duplicate(id, stored, &command);
                }
                Some(Binding::Expired { receipt_id, .. }) => {
                    return Err(describe_expired_request(id, receipt_id));
                }
                None => {}
            }
        }
        // `Overloaded` means "not executed", so it must never be the answer to a repetition.
        principal.admit_command(&command)?;
        if self.pending.len() >= MAX_PENDING_COUNT
            || self.store.count_uncommitted_bytes() >= MAX_UNCOMMITTED_BYTES
        {
            let message =
                "too many requests are waiting for the venue or the disk; nothing was sent";
            return Err(ErrorCode::Overloaded.with_message(message));
        }
        let (shard, action) = self.create_action(sdk, &command)?;
        // The clock may have stepped back since the previous run.
        let number = sdk.allocate_number().max(OrderNumber(self.last_number.0 + 1));
        self.last_number = number;
        let event = Event { number, action };
        if let Some(id) = &client_order_id {
            let source = Source { client: principal.name.clone(), protocol };
            let request =
                StoredRequest { command, source, shard, event: event.clone(), feed_index: None };
            self.store.insert_logged(Key::Request(self.account, id), &Binding::Active(&request));
            self.store.insert_logged(Key::ClientOrderId(self.account, request.to_event_id()), id);
            self.store.insert_logged(Key::LastNumber(self.account), &number);
        } else {
            self.store.insert(Key::LastNumber(self.account), &number);
        }
        let submission = Submission {
            account: self.account,
            client_order_id,
            shard,
            event,
            is_duplicate: false,
        };
        Ok(Admission::Unsettled(submission))
    }

    fn admit_duplicate(
        &mut self,
        id: &Arc<str>,
        stored: StoredRequest,
        command: &Command,
    ) -> ApiResult<Admission> {
        if stored.command != *command {
            let message = format!("client_order_id {id:?} was used for a different request");
            return Err(ErrorCode::ClientOrderIdConflict.with_message(message));
        }
        let Some(receipt_id) = stored.to_receipt_id() else {
            // Restarts the retention period, because the event is sent again.
            self.store.insert_logged(Key::Request(self.account, id), &Binding::Active(&stored));
            let (StoredRequest { shard, event, .. }, client_order_id) = (stored, Some(id.clone()));
            let submission = Submission {
                account: self.account,
                client_order_id,
                shard,
                event,
                is_duplicate: true,
            };
            return Ok(Admission::Unsettled(submission));
        };
        let update = match self.load_update(receipt_id) {
            Err(StoreError::Pruned(_)) => {
                return Err(describe_expired_request(id, Some(receipt_id)));
            }
            result => result?,
        };
        let found = iter_event_reports(&update).find(|(id, _)| *id == stored.to_event_id());
        let (_, reports) = found.ok_or(StoreError::MissingRecord)?;
        Ok(Admission::Executed(Box::new(summarize_reports(update.receipt_id, reports))))
    }

    fn create_action(&mut self, sdk: &Client, command: &Command) -> ApiResult<(ShardId, Action)> {
        let directory = sdk.get_directory();
        let mut find_target = |reference| -> ApiResult<_> {
            let (id, order) = self.find_target(&directory, reference)?;
            let message = "the listing of the order's pair has not been read yet";
            let pair = (directory.get_pair(id.shard, order.pair))
                .ok_or_else(|| ErrorCode::Unavailable.with_message(message))?;
            Ok((pair, id.number, order))
        };
        let check_shard = |shard| match sdk.genesis().get_group(shard) {
            Some(_) => Ok(shard),
            None => {
                Err(ErrorCode::InvalidRequest.with_message(format!("shard {shard} does not exist")))
            }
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
                let (filled, open) = self.find_fill_state(id, submitted)?;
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
                (check_shard(shard)?, Action::SetDeadManSwitch { timeout_ms })
            }
            &Command::Withdraw { shard, ref asset, amount, ref address } => {
                if address.len() > MAX_TEXT_BYTES {
                    let message = format!("address exceeds {MAX_TEXT_BYTES} bytes");
                    return Err(ErrorCode::InvalidRequest.with_message(message));
                }
                let (asset, address) = (directory.find_asset(shard, asset)?, address.clone());
                (check_shard(shard)?, Action::Withdraw { asset, amount, address })
            }
            &Command::Transfer { source, destination, ref asset, amount } => {
                let (destination, asset) =
                    (check_shard(destination)?, directory.find_asset(source, asset)?);
                (check_shard(source)?, Action::TransferOut { destination, asset, amount })
            }
        })
    }

    /// Returns the filled quantity of the order's chain, and the open quantity at which that holds.
    fn find_fill_state(
        &mut self,
        id: OrderId,
        submitted_quantity: Amount,
    ) -> ApiResult<(Amount, Amount)> {
        if let Some(order) = self.find_order(id)? {
            return Ok((order.sum_chain_fills().0, order.open_quantity));
        }
        let client_order_id: Arc<str> = self
            .store
            .get(Key::ClientOrderId(self.account, id))?
            .ok_or(StoreError::MissingRecord)?;
        let request = self.find_request(&client_order_id)?;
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
    pub fn find_target(
        &mut self,
        directory: &qcx_client::MarketDirectory,
        reference: &OrderReference,
    ) -> ApiResult<(OrderId, Order)> {
        let (id, submitted) = self.resolve_reference(reference)?;
        let Some(order) = self.find_order(id)? else {
            if submitted.is_none() {
                self.check_not_pruned(reference, id)?;
            }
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
}
