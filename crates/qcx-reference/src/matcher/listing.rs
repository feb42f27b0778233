//! The conversion of a pair's ticks and lots to asset amounts and fees.

use qcx_protocol::event::Side;
use qcx_protocol::genesis::Market;
use qcx_protocol::protection::Protection;
use qcx_protocol::rules::MarketRules;
use qcx_protocol::*;

const MILLION: u128 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Listing {
    pub base: AssetId,
    pub quote: AssetId,
    pub rules: MarketRules,
    pub protection: Protection,
    lot_size: u128,
    tick_lot_value: u128,
}

/// Returns `notional × fee_ppm / 1,000,000`, rounded down.
pub fn compute_fee(notional: u128, fee_ppm: u32) -> u128 {
    notional / MILLION * u128::from(fee_ppm) + notional % MILLION * u128::from(fee_ppm) / MILLION
}

impl Listing {
    /// Returns `None` if the tick × lot value of `market` is not representable.
    pub fn new(market: &Market, rules: MarketRules, protection: Protection) -> Option<Self> {
        Some(Self {
            base: market.base,
            quote: market.quote,
            rules,
            protection,
            lot_size: market.lot_size.0,
            tick_lot_value: market.tick_lot_value()?.0,
        })
    }

    /// Returns `None` on overflow.
    pub fn compute_notional(&self, price: Price, quantity: Quantity) -> Option<u128> {
        self.tick_lot_value.checked_mul(u128::from(price.0) * u128::from(quantity.0))
    }

    /// Returns the asset that an order on `side` spends.
    pub fn get_escrow_asset(&self, side: Side) -> AssetId {
        match side {
            Side::Buy => self.quote,
            Side::Sell => self.base,
        }
    }

    /// Returns what `side` spends on a trade, or `None` on overflow. A seller's fee is not included,
    /// because it comes out of the proceeds.
    pub fn compute_cost(
        &self,
        side: Side,
        price: Price,
        quantity: Quantity,
        fee_ppm: u32,
    ) -> Option<u128> {
        match side {
            Side::Buy => {
                let notional = self.compute_notional(price, quantity)?;
                notional.checked_add(compute_fee(notional, fee_ppm))
            }
            Side::Sell => self.lot_size.checked_mul(quantity.0.into()),
        }
    }
}
