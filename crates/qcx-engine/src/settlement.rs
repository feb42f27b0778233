//! What orders and trades do to balances. Settlement treats a trade's buyer and seller alike, and
//! does not know which of them rested.

use crate::book::RestingOrder;
use crate::ledger::{BalanceSlot, Ledger};
use crate::market::{Units, compute_fee};
use qcx_protocol::AccountId;
use qcx_protocol::event::Side;
use qcx_protocol::outcome::Fill;

/// The buyer or the seller of a trade.
pub(crate) struct Party {
    pub account: AccountId,
    /// The balance of the asset that the party spends. Its available amount must cover the trade.
    pub funding_slot: BalanceSlot,
    pub fee_ppm: u32,
}

impl Ledger {
    #[inline]
    pub fn reserve_escrow(&mut self, units: &Units, order: &RestingOrder) {
        self.reserve(order.funding_slot, order.compute_reserve(units, order.quantity));
    }

    /// Makes the escrow of `quantity` lots of `order` available.
    #[inline]
    pub fn release_escrow(&mut self, units: &Units, order: &RestingOrder, quantity: u64) {
        let reserve = order.compute_reserve(units, order.quantity);
        let remaining_reserve = order.compute_reserve(units, order.quantity - quantity);
        self.release(order.funding_slot, reserve - remaining_reserve);
    }

    /// Exchanges `quantity` lots at `price`, and returns the buyer's and the seller's fee.
    #[inline]
    pub fn settle_trade(
        &mut self,
        units: &Units,
        price: u64,
        quantity: u64,
        [buyer, seller]: [&Party; 2],
    ) -> [u128; 2] {
        let amounts = units.compute_base(quantity).zip(units.compute_notional(price, quantity));
        let (base, notional) = amounts.expect("the amounts of a resting order fit 128 bits");
        let buyer_fee = compute_fee(notional, buyer.fee_ppm);
        let seller_fee = compute_fee(notional, seller.fee_ppm);
        self.transfer(seller.funding_slot, Some(buyer.account), base);
        self.transfer(buyer.funding_slot, Some(seller.account), notional - seller_fee);
        self.transfer(buyer.funding_slot, None, buyer_fee + seller_fee);
        [buyer_fee, seller_fee]
    }

    /// Pays `maker` from the fee of the settled `taker_fill`, and returns the amount.
    pub fn settle_rebate(
        &mut self,
        units: &Units,
        taker_fill: Fill,
        maker: AccountId,
        rate_ppm: u32,
    ) -> u128 {
        let notional = units.compute_notional(taker_fill.price.0, taker_fill.quantity.0);
        let rebate =
            compute_fee(notional.expect("the trade has settled"), rate_ppm).min(taker_fill.fee.0);
        if let Some(fee_slot) = self.find_slot(None, units.get_funding_asset(Side::Buy)) {
            self.transfer(fee_slot, Some(maker), rebate);
        }
        rebate
    }
}
