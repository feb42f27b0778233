//! Turns a request into an event with a new number, or recognizes it as a repetition.

use super::command::*;
use super::keys::Key;
use super::label::{CARRIER_ACTION, Label};
use super::report::{Completion, iter_event_reports, summarize_reports};
use super::state::*;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, scale_step};
use qcx_client::{Client, MarketDirectory, Pair};
use qcx_protocol::event::{Action, Event, MAX_TEXT_BYTES, Order};
use qcx_protocol::tag::TaggedAction;
use qcx_protocol::{Amount, PairId, Quantity, ShardId};

pub enum Admission {
    New,
    Pending(OrderId),
    Executed(Box<ApiResult<Completion>>),
}

fn describe_conflict(id: &str) -> ApiError {
    let message = format!("client_order_id {id:?} was used for a different request");
    ErrorCode::ClientOrderIdConflict.with_message(message)
}

fn get_listed_pair(directory: &MarketDirectory, shard: ShardId, pair: PairId) -> ApiResult<&Pair> {
    let message = "the listing of the order's pair has not been read yet";
    directory.get_pair(shard, pair).ok_or_else(|| ErrorCode::Unavailable.with_message(message))
}

impl State {
    pub fn recognize_repetition(&mut self, request: &Request) -> ApiResult<Admission> {
        let Some(id) = &request.client_order_id else { return Ok(Admission::New) };
        let binding = self.store.get(Key::Request(self.account, id))?;
        let pending_id = self.pending_ids.get(id).copied();
        if binding.is_none() && pending_id.is_none() {
            return self.admit_unused_id(id, &request.command);
        }
        let fingerprint = request.command.compute_fingerprint();
        let stored = match binding {
            Some(Binding::Active(stored)) if stored.fingerprint == fingerprint => Some(stored),
            Some(Binding::Expired { receipt_id, .. }) => {
                return Err(describe_expired_request(id, receipt_id));
            }
            _ => self.store.get(Key::ConflictingRequest(self.account, id, fingerprint))?,
        };
        if let Some(stored) = stored {
            let original = self.load_outcome(id, &stored);
            return Ok(Admission::Executed(Box::new(mark_duplicate(original))));
        }
        let is_same_request = |event_id: &OrderId| {
            self.pending[event_id].call.request.command.compute_fingerprint() == fingerprint
        };
        pending_id
            .filter(is_same_request)
            .map(Admission::Pending)
            .ok_or_else(|| describe_conflict(id))
    }

    fn admit_unused_id(&mut self, id: &str, command: &Command) -> ApiResult<Admission> {
        match command {
            // A mass cancel that has ended gains no part.
            Command::MassCancelPart { parent_id, .. } => self.recognize_repetition(&Request {
                client_order_id: Some(parent_id.clone()),
                command: Command::MassCancelEnd { shard: ShardId::default() },
            }),
            Command::MassCancelEnd { .. } => Ok(Admission::New),
            _ if self.mass_cancel_counts.contains_key(id) => Err(describe_conflict(id)),
            _ => Ok(Admission::New),
        }
    }

    fn load_outcome(&mut self, id: &str, stored: &StoredRequest) -> ApiResult<Completion> {
        let update = match self.load_update(stored.receipt_id) {
            Err(StoreError::Pruned(_)) => {
                return Err(describe_expired_request(id, Some(stored.receipt_id)));
            }
            result => result?,
        };
        let found = iter_event_reports(&update).find(|(id, _)| id.number == stored.number);
        summarize_reports(update.receipt_id, found.ok_or(StoreError::MissingRecord)?.1)
    }

    pub fn create_event(&mut self, sdk: &Client, call: &Call) -> ApiResult<(OrderId, Event)> {
        let Request { client_order_id, command } = &call.request;
        let (shard, mut action) = self.create_action(sdk, command)?;
        if let Some(bot) = call.bot {
            action = action.with_bot(bot);
        }
        if let Some(id) = client_order_id {
            let label = Label::new(id.clone(), call.source.clone(), command);
            action = self.add_tag(shard, label, action)?;
        }
        let number = sdk.allocate_number();
        Ok((OrderId { shard, number }, Event { number, action }))
    }

    /// The caller has checked `label` against the store without releasing the account's lock.
    pub fn add_tag(
        &mut self,
        shard: ShardId,
        label: Label,
        action: Action,
    ) -> Result<Action, StoreError> {
        let known_tag_count = self.store.get(Key::TagCount(self.account, shard))?.unwrap_or(0);
        let tag = label.into_tag();
        Ok(Action::Tagged(Box::new(TaggedAction { tag, known_tag_count, action })))
    }

    /// Equal commands have the same shard on every gateway. Returns `None` if it is not known.
    pub fn find_command_shard(&mut self, sdk: &Client, command: &Command) -> Option<ShardId> {
        match command {
            Command::Place(OrderTerms { pair, .. })
            | Command::Amend { terms: OrderTerms { pair, .. }, .. }
            | Command::BuyWithQuote { pair, .. }
            | Command::MassCancelPart { pair, .. }
            | Command::CancelAll { pair } => Some(sdk.get_directory().find_pair(pair).ok()?.shard),
            Command::SetDeadManSwitch { shard, .. }
            | Command::MassCancelEnd { shard }
            | Command::Withdraw { shard, .. }
            | Command::Transfer { source: shard, .. } => Some(*shard),
            _ => self.find_order_shard(command.get_target()?),
        }
    }

    fn create_action(&mut self, sdk: &Client, command: &Command) -> ApiResult<(ShardId, Action)> {
        let directory = sdk.get_directory();
        let mut find_target = |reference| -> ApiResult<_> {
            let (id, order) = self.find_target(&directory, reference)?;
            Ok((get_listed_pair(&directory, id.shard, order.pair)?, id.number, order))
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
            &Command::BuyWithQuote { ref pair, amount, self_trade } => {
                let pair = directory.find_pair(pair)?;
                (pair.shard, Action::BuyWithQuote { pair: pair.pair, amount, self_trade })
            }
            Command::Replace { target, price, quantity }
            | Command::ConditionalReplace { target, price, quantity, .. } => {
                let (pair, target, order) = find_target(target)?;
                let (price, quantity) = (count_ticks(pair, *price)?, count_lots(pair, *quantity)?);
                let order = Order { price: Some(price), quantity, ..order };
                let Command::ConditionalReplace { open_quantity, .. } = *command else {
                    return Ok((pair.shard, Action::Replace { target, order }));
                };
                let open_quantity =
                    Quantity(count_steps("expected_open_quantity", open_quantity, pair.lot_size)?);
                (pair.shard, Action::ConditionalReplace { target, order, open_quantity })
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
            Command::CancelMatching { target, pair: name, side } => {
                let (pair, target, order) = find_target(target)?;
                if order.side != *side || !pair.name.eq_ignore_ascii_case(name) {
                    let message = "the cancellation's pair or side differs from the order's";
                    return Err(ErrorCode::InvalidRequest.with_message(message));
                }
                (pair.shard, Action::Cancel { pair: pair.pair, target })
            }
            Command::Reduce { target, quantity } => {
                let (pair, target, ..) = find_target(target)?;
                let quantity = count_lots(pair, *quantity)?;
                (pair.shard, Action::Reduce { pair: pair.pair, target, quantity })
            }
            &Command::MassCancelEnd { shard } => (shard, CARRIER_ACTION),
            Command::CancelAll { pair } | Command::MassCancelPart { pair, .. } => {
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
        match &self.pending.get(&id).ok_or(StoreError::MissingRecord)?.call.request.command {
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
        directory: &MarketDirectory,
        reference: &OrderReference,
    ) -> ApiResult<(OrderId, Order)> {
        let (id, submitted) = self.resolve_reference(reference)?;
        let Some(order) = self.find_order(id)? else {
            if submitted.is_none() {
                self.check_not_pruned(reference, id)?;
            }
            return Ok((id, submitted.ok_or_else(|| describe_unknown_order(id))?));
        };
        let pair = get_listed_pair(directory, id.shard, order.pair_id)?;
        let terms = OrderTerms {
            pair: String::new(),
            side: order.side,
            order_type: order.order_type,
            price: order.price,
            // A buy with a `quote_amount` can have no quantity.
            quantity: order.quantity.max(pair.lot_size),
            time_in_force: Some(order.time_in_force),
            expire_time: order.expire_time,
            self_trade_prevention: order.self_trade_prevention,
        };
        Ok((id, terms.to_order(pair)?))
    }
}
