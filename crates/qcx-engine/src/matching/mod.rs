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
    requested_price: Option<Price>,
    /// `requested_price`, or the edge of the dynamic band if that is stricter.
    pub worst_price: Option<Price>,
    pub fee_ppm: u32,
    pub is_post_only: bool,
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
        let worst_price = order.price.or(band_edge);
        Self {
            account,
            market,
            units,
            order,
            quote_amount,
            requested_price: worst_price,
            worst_price,
            fee_ppm: rules.taker_fee_ppm,
            is_post_only: order.time_in_force == TimeInForce::PostOnly,
        }
    }

    /// Returns whether `edge` is stricter than the order's own limit.
    pub fn limit_to_band(&mut self, edge: Price) -> bool {
        let is_stricter = self.worst_price != Some(edge) && self.accepts_price(edge.0);
        if is_stricter {
            self.worst_price = Some(edge);
        }
        is_stricter
    }

    fn is_limited_by_band(&self) -> bool {
        self.worst_price != self.requested_price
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

    pub fn accepts_price(&self, price: u64) -> bool {
        self.is_within_limit(price, self.worst_price)
    }

    fn is_within_limit(&self, price: u64, limit: Option<Price>) -> bool {
        limit.is_none_or(|worst| match self.order.side {
            Side::Buy => price <= worst.0,
            Side::Sell => price >= worst.0,
        })
    }
}
