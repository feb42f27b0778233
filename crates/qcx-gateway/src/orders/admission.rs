//! Turns a request into an action.

use super::command::*;
use super::keys::Key;
use super::label::{CARRIER_ACTION, Label};
use super::queue::Call;
use super::state::*;
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::OrderId;
use qcx_client::{MarketDirectory, Pair};
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, MAX_TEXT_BYTES, Order};
use qcx_protocol::stop::ReplaceTarget;
use qcx_protocol::tag::EventTag;
use qcx_protocol::{Genesis, OrderNumber, PairId, Quantity, ShardId, WideAmount};

pub fn check_shard(genesis: &Genesis, shard: ShardId) -> ApiResult<ShardId> {
    let describe =
        || ErrorCode::InvalidRequest.with_message(format!("shard {shard} does not exist"));
    genesis.get_group(shard).map(|_| shard).ok_or_else(describe)
}

/// Fails unless order `id`, which is in `pair`, is in any `stated_pair`.
pub fn check_order_pair(id: OrderId, pair: &str, stated_pair: Option<&str>) -> ApiResult<()> {
    match stated_pair.filter(|stated| !stated.eq_ignore_ascii_case(pair)) {
        Some(stated) => Err(ErrorCode::InvalidRequest
            .with_message(format!("order {id} is in {pair}, not in the pair {stated:?}"))),
        None => Ok(()),
    }
}

fn get_listed_pair(directory: &MarketDirectory, shard: ShardId, pair: PairId) -> ApiResult<&Pair> {
    let message = "the listing of the order's pair has not been read yet";
    directory.get_pair(shard, pair).ok_or_else(|| ErrorCode::Unavailable.with_message(message))
}

impl State {
    /// Fails if the call states an order ID that its target does not have.
    pub fn check_target_id(&mut self, shard: ShardId, call: &Call) -> ApiResult<()> {
        if let Some((expected_id, target)) =
            call.target_order_id.zip(call.request.command.get_target())
            && let (id, _) = self.resolve_reference(target, shard)?
            && id != expected_id
        {
            let message = format!("OrderID(37) does not match order {id}");
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        Ok(())
    }

    /// The caller has checked `label` against the store without releasing the account's lock.
    pub fn add_tag(
        &mut self,
        shard: ShardId,
        label: Label,
        action: impl Into<Instruction>,
    ) -> Result<Instruction, StoreError> {
        let known_tag_count = self.store.get(Key::TagCount(self.account, shard))?.unwrap_or(0);
        let (has_source, mut tag) = (label.source.is_some(), label.into_tag());
        if has_source {
            tag.metadata.push_str(self.queues.get_process_mark());
        }
        Ok(action.into().with_tag(EventTag { tag, known_tag_count }))
    }

    /// `shard` is the result of `find_request_shard`, or the shard of an earlier call with the
    /// target's ID.
    pub fn create_action(
        &mut self,
        genesis: &Genesis,
        directory: &MarketDirectory,
        shard: ShardId,
        request: &Request,
    ) -> ApiResult<Action> {
        let mut find_target = |reference| -> ApiResult<_> {
            let (id, order) = self.find_target(directory, reference, shard)?;
            let pair = get_listed_pair(directory, id.shard, order.pair)?;
            check_order_pair(id, &pair.name, request.get_pair())?;
            Ok((pair, id.number, order))
        };
        check_shard(genesis, shard)?;
        Ok(match &request.command {
            Command::Place(terms) => {
                let pair = directory.find_pair(&terms.pair)?;
                terms.to_action(pair)?
            }
            &Command::BuyWithQuote { ref pair, amount, self_trade } => {
                let pair = directory.find_pair(pair)?;
                Action::BuyWithQuote { pair: pair.pair, amount, self_trade }
            }
            Command::Replace { target, .. }
            | Command::ConditionalReplace { target, .. }
            | Command::PartialReplace { target, .. } => {
                let (pair, number, order) = find_target(target)?;
                self.create_replacement(pair, number, order, &request.command)?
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
                let target = ReplaceTarget { number: target, open_quantity: Some(open_quantity) };
                terms.create_action(pair, order, Some(target))?
            }
            Command::Cancel(target) => {
                let (pair, target, ..) = find_target(target)?;
                Action::Cancel { pair: pair.pair, target }
            }
            Command::CancelMatching { target, side, .. } => {
                let (pair, target, order) = find_target(target)?;
                if order.side != *side {
                    let message = "the cancellation's side differs from the order's";
                    return Err(ErrorCode::InvalidRequest.with_message(message));
                }
                Action::Cancel { pair: pair.pair, target }
            }
            Command::Reduce { target, quantity } => {
                let (pair, target, ..) = find_target(target)?;
                let quantity = count_lots(pair, *quantity)?;
                Action::Reduce { pair: pair.pair, target, quantity }
            }
            Command::MassCancelStart { .. }
            | Command::MassCancelEnd { .. }
            | Command::LegacyMassCancelEnd { .. } => CARRIER_ACTION,
            Command::CancelAll { pair } | Command::MassCancelPart { pair, .. } => {
                let pair = directory.find_pair(pair)?;
                Action::CancelAll { pair: pair.pair }
            }
            &Command::SetDeadManSwitch { timeout_ms, .. } => {
                Action::SetDeadManSwitch { timeout_ms }
            }
            &Command::Withdraw { shard, ref asset, amount, ref address } => {
                if address.len() > MAX_TEXT_BYTES {
                    let message = format!("address exceeds {MAX_TEXT_BYTES} bytes");
                    return Err(ErrorCode::InvalidRequest.with_message(message));
                }
                let (asset, address) = (directory.find_asset(shard, asset)?, address.clone());
                Action::Withdraw { asset, amount, address }
            }
            &Command::Transfer { source, destination, ref asset, amount } => {
                let (destination, asset) =
                    (check_shard(genesis, destination)?, directory.find_asset(source, asset)?);
                Action::TransferOut { destination, asset, amount }
            }
        })
    }

    /// Applies the replace `command` to order `number`, which has the terms `order`.
    fn create_replacement(
        &mut self,
        pair: &Pair,
        number: OrderNumber,
        order: Order,
        command: &Command,
    ) -> ApiResult<Action> {
        let (price, quantity, stop_price, take_profit_price, open_quantity) = match *command {
            Command::Replace { price, quantity, .. } => (Some(price), quantity, None, None, None),
            Command::ConditionalReplace { price, quantity, open_quantity, .. } => {
                (Some(price), quantity, None, None, Some(open_quantity))
            }
            Command::PartialReplace {
                price,
                quantity,
                stop_price,
                take_profit_price,
                open_quantity,
                ..
            } => (price, quantity, stop_price, take_profit_price, open_quantity),
            _ => unreachable!("command is a replace"),
        };
        let price = price.map(|price| count_ticks(pair, price)).transpose()?;
        let quantity = count_lots(pair, quantity)?;
        let count_open = |value| count_steps("expected_open_quantity", value, pair.lot_size);
        let open_quantity = open_quantity.map(count_open).transpose()?.map(Quantity);

        let id = OrderId { shard: pair.shard, number };
        let current_prices = match self.find_order(id)? {
            Some(state) => state.get_stop_prices(pair),
            None => self.drafts.get(&id).and_then(|draft| draft.stop_prices),
        };
        let stop_prices =
            StopTerms { stop_price, take_profit_price }.count_ticks(pair, current_prices)?;
        if price.is_none() && stop_prices.is_none() {
            let message = "price is required unless the order waits for a stop_price";
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        let order = Order { price: price.or(order.price), quantity, ..order };
        Ok(Action::new_placement(order, stop_prices, Some(ReplaceTarget { number, open_quantity })))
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
        shard: ShardId,
    ) -> ApiResult<(OrderId, Order)> {
        let (id, submitted) = self.resolve_reference(reference, shard)?;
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
