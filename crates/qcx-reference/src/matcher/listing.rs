//! The conversion of a pair's ticks and lots to asset amounts.

use qcx_protocol::event::Side;
use qcx_protocol::genesis::Market;
use qcx_protocol::*;

#[derive(Clone, Copy, Debug)]
pub struct Listing {
    pub base: AssetId,
    pub quote: AssetId,
    lot_size: u128,
    tick_lot_value: u128,
}

impl Listing {
    /// Returns `None` if the tick × lot value of `market` is not representable.
    pub fn from_market(market: &Market) -> Option<Self> {
        Some(Self {
            base: market.base,
            quote: market.quote,
            lot_size: market.lot_size.0,
            tick_lot_value: market.tick_lot_value()?.0,
        })
    }

    /// Returns `None` on overflow.
    pub fn compute_base_amount(&self, quantity: Quantity) -> Option<u128> {
        self.lot_size.checked_mul(quantity.0.into())
    }

    /// Returns `None` on overflow.
    pub fn compute_quote_amount(&self, price: Price, quantity: Quantity) -> Option<u128> {
        self.tick_lot_value.checked_mul(u128::from(price.0) * u128::from(quantity.0))
    }

    /// Returns the asset that an order on `side` spends.
    pub fn get_escrow_asset(&self, side: Side) -> AssetId {
        match side {
            Side::Buy => self.quote,
            Side::Sell => self.base,
        }
    }

    /// Returns the escrow that `quantity` lots of a validated limit order reserve.
    pub fn compute_escrow(&self, side: Side, price: Price, quantity: Quantity) -> u128 {
        let amount = match side {
            Side::Buy => self.compute_quote_amount(price, quantity),
            Side::Sell => self.compute_base_amount(quantity),
        };
        amount.expect("validation rejects an order whose amounts overflow")
    }
}
