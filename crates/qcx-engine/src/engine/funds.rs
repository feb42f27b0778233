//! Each account's recent transfers, from which a client finds the amounts in transit, and the
//! guards of the events that it derives from them.

use super::ShardEngine;
use crate::account::AccountIndex;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::{Action, Event, Order, Side};
use qcx_protocol::funds::*;
use qcx_protocol::transfer::{REFUND_INDEX_OFFSET, TransferProof};
use qcx_protocol::{AccountId, AssetId};

/// Drops the oldest value of a list that has `max_count`.
fn push_recent<T>(list: &mut Vec<T>, value: T, max_count: usize) {
    if list.len() >= max_count {
        list.remove(0);
    }
    list.push(value);
}

impl ShardEngine {
    /// Returns `None` under rules whose snapshots lack the lists.
    fn get_recent_transfers_mut(&mut self, index: AccountIndex) -> Option<&mut RecentTransfers> {
        if !self.has_capability(Capability::Grants) {
            return None;
        }
        Some(self.accounts[index].settings_mut().recent_transfers.get_or_insert_default())
    }

    pub(super) fn record_debit(&mut self, index: AccountIndex, debit: RecentDebit) {
        let max_count = match self.has_capability(Capability::DebitSettlement) {
            true => usize::MAX,
            false => RECENT_TRANSFER_COUNT,
        };
        if let Some(transfers) = self.get_recent_transfers_mut(index) {
            push_recent(&mut transfers.debits, debit, max_count);
        }
    }

    /// Rules without `Capability::DebitSettlement` never list `MAX_LISTED_DEBITS`.
    pub(super) fn exceeds_debit_limit(&self, id: AccountId, action: &Action) -> bool {
        matches!(action, Action::TransferOut { .. })
            && self.get_recent_transfers(id).is_some_and(|it| it.debits.len() >= MAX_LISTED_DEBITS)
    }

    /// The latest debits stay, because `FundsGuard::Debit` compares with them.
    pub(super) fn settle_debits(&mut self, index: AccountIndex, range: DebitRange) {
        let Some(RecentTransfers { debits, .. }) = self.get_recent_transfers_mut(index) else {
            return;
        };
        let old_debits = &debits[..debits.len().saturating_sub(RECENT_TRANSFER_COUNT)];
        let end = old_debits.partition_point(|debit| debit.sequence <= range.last_sequence);
        let start = debits[..end].partition_point(|debit| debit.sequence < range.first_sequence);
        debits.drain(start..end);
    }

    pub(super) fn record_credit(
        &mut self,
        index: AccountIndex,
        asset: AssetId,
        proof: &TransferProof,
    ) {
        let Some(transfers) = self.get_recent_transfers_mut(index) else { return };
        let TransferProof { source, sequence: debit_sequence, amount, .. } = *proof;
        match proof.transfer_index.checked_sub(REFUND_INDEX_OFFSET) {
            Some(refunded) => transfers.debits.retain(|debit| debit.sequence != refunded),
            None => push_recent(
                &mut transfers.credits,
                RecentCredit { source, debit_sequence, asset, amount },
                RECENT_TRANSFER_COUNT,
            ),
        }
    }

    /// The account of `event` exists, and any guard applies to its action.
    pub(super) fn violates_guard(&mut self, id: AccountId, event: &Event) -> bool {
        match (event.envelope.guard, &event.action) {
            (Some(FundsGuard::Order { min_escrow, other_funds }), action) => {
                self.compute_required_escrow(action).is_some_and(|(asset, required)| {
                    let required = self.price_market_buy(id, action).unwrap_or(required);
                    let available = self.ledger.get_available(Some(id), asset);
                    let shortfall = required.max(min_escrow.0).saturating_sub(available);
                    shortfall > 0 && other_funds.is_none_or(|amount| shortfall <= amount.0)
                })
            }
            (
                Some(FundsGuard::Debit { sequence }),
                &Action::TransferOut { destination, asset, .. },
            ) => self.get_recent_transfers(id).is_some_and(|transfers| {
                let mut later = transfers.debits.iter().filter(|debit| debit.sequence > sequence);
                later.any(|debit| (debit.destination, debit.asset) == (destination, asset))
            }),
            _ => false,
        }
    }

    /// Returns what a market buy costs at the first `MAX_PRICED_ASKS` asks, without the account's own.
    /// On a sealed venue, an operator could otherwise cancel its asks to read the order and skip it.
    fn price_market_buy(&mut self, id: AccountId, action: &Action) -> Option<u128> {
        let &Action::Place(Order { pair, side: Side::Buy, price: None, quantity, .. }) = action
        else {
            return None;
        };
        if !self.has_capability(Capability::MarketBuyGuard) || self.committees.last()?.is_sealing()
        {
            return None;
        }
        let (market, account) = (self.markets.find_pair(pair)?, self.find_account(id)?);
        let (units, rules) = (self.markets.get_units(market), self.markets.get_rules(market));
        let (mut remaining, mut cost, mut work) = (quantity.0, 0_u128, 0);
        let mut asks =
            self.books.list_orders(market, Side::Sell, None).take(MAX_PRICED_ASKS as usize);
        while remaining > 0
            && let Some(ask) = asks.next()
        {
            let lot_count = if ask.account == account { 0 } else { remaining.min(ask.quantity) };
            let part = units.compute_escrow(Side::Buy, ask.price, lot_count, rules.taker_fee_ppm);
            cost = cost.saturating_add(part.unwrap_or(u128::MAX));
            (remaining, work) = (remaining - lot_count, work + 1);
        }
        drop(asks);
        self.meter.add_work(work);
        self.meter.attribute_work(id, work);
        Some(cost)
    }

    /// Returns `None` for an order of an unknown pair, or whose escrow overflows.
    fn compute_required_escrow(&self, action: &Action) -> Option<(AssetId, u128)> {
        let market = self.markets.find_pair(action.get_operands()?.pair)?;
        let (units, rules) = (self.markets.get_units(market), self.markets.get_rules(market));
        let Order { side, price, quantity, .. } = match *action {
            Action::Place(order) => order,
            Action::PlaceStop(ref placement) => placement.stop_order.to_funded_order(),
            Action::BuyWithQuote { amount, .. } => {
                return Some((units.get_funding_asset(Side::Buy), amount.0));
            }
            _ => return None,
        };
        let (ticks, fee_ppm) =
            (price.map_or(0, |price| price.0), rules.maker_fee_ppm.max(rules.taker_fee_ppm));
        let escrow = units.compute_escrow(side, ticks, quantity.0, fee_ppm)?;
        Some((units.get_funding_asset(side), escrow))
    }

    fn get_recent_transfers(&self, id: AccountId) -> Option<&RecentTransfers> {
        self.accounts[self.find_account(id)?].settings.recent_transfers.as_deref()
    }

    pub(super) fn get_funds(&self, id: AccountId, transfers: &[TransferId]) -> ShardFunds {
        let is_registered = self.is_registered(id);
        let flags = transfers.iter().map(|&transfer| is_registered && self.is_credited(transfer));
        ShardFunds {
            balances: self.ledger.list_balances(id),
            transfers: self.get_recent_transfers(id).cloned().unwrap_or_default(),
            credited_flags: flags.collect(),
        }
    }
}
