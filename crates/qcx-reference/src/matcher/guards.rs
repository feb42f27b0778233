//! The guards of funded orders and of their debits.

use super::ReferenceShard;
use super::stops::compute_reserved_price;
use qcx_protocol::event::{Action, Side};
use qcx_protocol::funds::{FundsGuard, MAX_PRICED_ASKS};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::*;

impl ReferenceShard {
    pub(super) fn have_funds_changed(
        &self,
        account: AccountId,
        guard: FundsGuard,
        action: &Action,
    ) -> bool {
        match guard {
            FundsGuard::Order { min_escrow, other_funds } => {
                let Some((asset, cost)) = self.find_cost(action) else { return false };
                let available = self.ledger.get_available(account, asset);
                let limit = available.saturating_add(other_funds.unwrap_or(Amount(u128::MAX)).0);
                let required = cost.max(min_escrow.0).max(self.price_market_buy(account, action));
                available < required && required <= limit
            }
            FundsGuard::Debit { sequence } => {
                let history = self.entry_histories.get(&account);
                history.into_iter().flat_map(|history| &history.transfers.debits).any(|debit| {
                    debit.sequence > sequence
                        && matches!(*action, Action::TransferOut { destination, asset, .. }
                            if debit.destination == destination && debit.asset == asset)
                })
            }
        }
    }

    /// Returns 0 unless the guard prices `action`, whose pair is listed, at the asks.
    fn price_market_buy(&self, account: AccountId, action: &Action) -> u128 {
        let Action::Place(order) = action else { return 0 };
        if (order.side, order.price) != (Side::Buy, None)
            || self.rules_version < RulesVersion::V6
            || self.committees.last().is_some_and(Committee::is_sealing)
        {
            return 0;
        }
        let (listing, mut remaining) = (&self.listings[&order.pair], order.quantity);
        let asks = self.book.iter_side(order.pair, Side::Sell, None).take(MAX_PRICED_ASKS as usize);
        let costs = asks.filter(|&(maker, _)| maker != account).map(|(_, ask)| {
            let quantity = remaining.min(ask.open_quantity);
            remaining.0 -= quantity.0;
            listing.compute_cost(Side::Buy, ask.price, quantity, listing.rules.taker_fee_ppm)
        });
        costs.fold(0, |sum, cost| sum.saturating_add(cost.unwrap_or(u128::MAX)))
    }

    fn find_cost(&self, action: &Action) -> Option<(AssetId, u128)> {
        let operands = action.get_operands()?;
        let listing = self.listings.get(&operands.pair)?;
        if let Action::BuyWithQuote { amount, .. } = action {
            return Some((listing.get_escrow_asset(Side::Buy), amount.0));
        }
        let order = operands.order?;
        let price = action.get_stop_order().map(compute_reserved_price).or(order.price);
        let fee_ppm = listing.rules.maker_fee_ppm.max(listing.rules.taker_fee_ppm);
        let cost =
            listing.compute_cost(order.side, price.unwrap_or(Price(0)), order.quantity, fee_ppm)?;
        Some((listing.get_escrow_asset(order.side), cost))
    }
}
