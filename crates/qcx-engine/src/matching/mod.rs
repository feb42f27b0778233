//! Price-time matching. It reads and changes only the books: it emits trades, and knows neither
//! balances nor records. `crate::settlement` and `crate::output` consume the trades.

mod checks;
mod matcher;

pub(crate) use checks::{BookCheck, Scan};
pub(crate) use matcher::{BookEvent, Matcher};

use crate::account::AccountIndex;
use crate::market::{MarketIndex, Markets, Units};
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::{Amount, Price};

/// An order that takes liquidity.
pub(crate) struct Taker<'a> {
    pub account: AccountIndex,
    pub market: MarketIndex,
    pub units: Units,
    pub order: &'a Order,
    /// The most that a `BuyWithQuote` spends.
    pub quote_amount: Option<Amount>,
    /// The order's price, or for a market order the edge of the price band.
    pub worst_price: Option<Price>,
    pub fee_ppm: u32,
}

impl<'a> Taker<'a> {
    pub fn new(
        account: AccountIndex,
        markets: &Markets,
        market: MarketIndex,
        order: &'a Order,
        quote_amount: Option<Amount>,
    ) -> Self {
        let (rules, units) = (markets.get_rules(market), *markets.get_units(market));
        let band_edge = rules.price_band.map(|band| match order.side {
            Side::Buy => band.max,
            Side::Sell => band.min,
        });
        let (worst_price, fee_ppm) = (order.price.or(band_edge), rules.taker_fee_ppm);
        Self { account, market, units, order, quote_amount, worst_price, fee_ppm }
    }

    pub fn can_rest(&self) -> bool {
        self.order.price.is_some()
            && !matches!(self.order.time_in_force, TimeInForce::Ioc | TimeInForce::Fok)
    }

    /// Only the cost of a market buy is unknown in advance, so only its escrow can end matching.
    fn is_market_buy(&self) -> bool {
        self.order.side == Side::Buy && self.order.price.is_none()
    }

    fn get_maker_side(&self) -> Side {
        self.order.side.opposite()
    }

    fn accepts_price(&self, price: u64) -> bool {
        self.worst_price.is_none_or(|worst| match self.order.side {
            Side::Buy => price <= worst.0,
            Side::Sell => price >= worst.0,
        })
    }
}
