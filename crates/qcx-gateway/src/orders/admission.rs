//! Turns a request into an action, or recognizes it as a repetition.

use super::command::*;
use super::keys::Key;
use super::label::{CARRIER_ACTION, HOME_SHARD_SUFFIX, Label};
use super::queue::Call;
use super::report::{Completion, iter_event_reports, summarize_reports};
use super::state::*;
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::OrderId;
use qcx_client::{Client, MarketDirectory, Pair};
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, MAX_TEXT_BYTES, Order};
use qcx_protocol::tag::EventTag;
use qcx_protocol::{PairId, Quantity, ShardId, WideAmount};

pub fn check_shard(sdk: &Client, shard: ShardId) -> ApiResult<ShardId> {
    let describe =
        || ErrorCode::InvalidRequest.with_message(format!("shard {shard} does not exist"));
    sdk.genesis().get_group(shard).map(|_| shard).ok_or_else(describe)
}

fn get_listed_pair(directory: &MarketDirectory, shard: ShardId, pair: PairId) -> ApiResult<&Pair> {
    let message = "the listing of the order's pair has not been read yet";
    directory.get_pair(shard, pair).ok_or_else(|| ErrorCode::Unavailable.with_message(message))
}

impl State {
    /// Returns `None` unless a request with the same client order ID has executed.
    pub fn find_original_result(&mut self, request: &Request) -> Option<ApiResult<Completion>> {
        self.recognize_repetition(request.client_order_id.as_ref()?, &request.command).transpose()
    }

    fn recognize_repetition(
        &mut self,
        id: &str,
        command: &Command,
    ) -> ApiResult<Option<Completion>> {
        let Some(binding) = self.store.get(Key::Request(self.account, id))? else {
            // A mass cancel that has ended gains no part.
            let Command::MassCancelPart { parent_id, .. } = command else { return Ok(None) };
            if self.find_claim(parent_id)?.is_some()
                || !self.list_final_refusals(parent_id)?.is_empty()
            {
                return Err(describe_conflict(parent_id));
            }
            let end = Command::MassCancelEnd { shard: ShardId::default() };
            return self.recognize_repetition(parent_id, &end);
        };
        let fingerprint = command.compute_fingerprint();
        let stored = match binding {
            Binding::Active(stored) if command.has_fingerprint(stored.fingerprint) => Some(stored),
            Binding::Expired { receipt_id, .. } => {
                return Err(describe_expired_request(id, receipt_id));
            }
            _ => self.store.get(Key::ConflictingRequest(self.account, id, fingerprint))?,
        };
        let stored = stored.ok_or_else(|| describe_conflict(id))?;
        mark_duplicate(self.load_outcome(id, &stored)).map(Some)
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

    /// Returns the call's action with its bot and its tag.
    pub fn create_wrapped_action(
        &mut self,
        sdk: &Client,
        shard: ShardId,
        call: &Call,
    ) -> ApiResult<Instruction> {
        let Request { client_order_id, command } = &call.request;
        let (actual_shard, action) = self.create_action(sdk, command)?;
        let mut action = Instruction::from(action);
        if actual_shard != shard {
            let message = format!("the target is in shard {actual_shard}, not in shard {shard}");
            return Err(ErrorCode::NotExecuted.with_message(message));
        }
        if let Some((expected_id, target)) = call.target_order_id.zip(command.get_target())
            && let (id, _) = self.resolve_reference(target)?
            && id != expected_id
        {
            let message = format!("OrderID(37) does not match order {id}");
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        if let Some(bot) = call.principal.bot {
            action = action.with_bot(bot);
        }
        if let Some(id) = client_order_id {
            let label = Label::new(id.clone(), call.source.clone(), command);
            action = self.add_tag(shard, label, action)?;
        }
        Ok(action)
    }

    /// The caller has checked `label` against the store without releasing the account's lock.
    pub fn add_tag(
        &mut self,
        shard: ShardId,
        label: Label,
        action: impl Into<Instruction>,
    ) -> Result<Instruction, StoreError> {
        let known_tag_count = self.store.get(Key::TagCount(self.account, shard))?.unwrap_or(0);
        let mut tag = label.into_tag();
        if self.home.is_some_and(|home| home.shard == shard && home.has_all_ids) {
            tag.metadata.push(HOME_SHARD_SUFFIX);
        }
        Ok(action.into().with_tag(EventTag { tag, known_tag_count }))
    }

    /// Equal commands have the same shard on every gateway. Returns `None` if it is not known.
    pub fn find_command_shard(&mut self, sdk: &Client, command: &Command) -> Option<ShardId> {
        match command {
            _ if let Some(pair) = command.get_pair() => {
                Some(sdk.get_directory().find_pair(pair).ok()?.shard)
            }
            Command::SetDeadManSwitch { shard, .. }
            | Command::MassCancelEnd { shard }
            | Command::Withdraw { shard, .. }
            | Command::Transfer { source: shard, .. } => Some(*shard),
            _ => self.find_order_shard(command.get_target()?),
        }
    }

    pub fn create_action(
        &mut self,
        sdk: &Client,
        command: &Command,
    ) -> ApiResult<(ShardId, Action)> {
        let directory = sdk.get_directory();
        let mut find_target = |reference| -> ApiResult<_> {
            let (id, order) = self.find_target(&directory, reference)?;
            Ok((get_listed_pair(&directory, id.shard, order.pair)?, id.number, order))
        };
        let check_shard = |shard| check_shard(sdk, shard);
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
                let submitted = WideAmount::from_steps(pair.lot_size, order.quantity.0);
                let (filled, open) = match self.find_fill_state(id, submitted)? {
                    // The shard rejects any quantities for a closed target as `unknown_target`.
                    (_, WideAmount::ZERO) => (WideAmount::ZERO, pair.lot_size.into()),
                    quantities => quantities,
                };
                let order = terms.to_remainder(pair, order.side, filled)?;
                let open_quantity =
                    Quantity(open.count_steps(pair.lot_size).ok_or(StoreError::MissingRecord)?);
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
        submitted_quantity: WideAmount,
    ) -> ApiResult<(WideAmount, WideAmount)> {
        if let Some(order) = self.find_order(id)? {
            return Ok((order.sum_chain_fills().0, order.open_quantity));
        }
        match self.drafts.get(&id).ok_or(StoreError::MissingRecord)?.chain_quantity {
            Some(quantity) => {
                let filled_quantity = WideAmount::from(quantity).checked_sub(submitted_quantity);
                Ok((filled_quantity.unwrap_or_default(), submitted_quantity))
            }
            _ => Err(ErrorCode::Unavailable
                .with_message("the filled quantity is unknown until the target has a receipt")),
        }
    }

    /// Returns the order that `reference` names, which may be a draft.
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
        Ok((id, order.to_order(pair).ok_or(StoreError::MissingRecord)?))
    }
}
