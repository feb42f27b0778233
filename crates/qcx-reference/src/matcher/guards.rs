//! The guards of funded orders and of their debits.

use super::ReferenceShard;
use super::stops::compute_reserved_price;
use qcx_protocol::event::{Action, Side};
use qcx_protocol::funds::FundsGuard;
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
                let required = cost.max(min_escrow.0);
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
