//! Computes the escrow that an order needs.

use crate::{Account, ClientError, Pair};
use qcx_protocol::event::{Action, Side};
use qcx_protocol::market_data::DepthLevel;
use qcx_protocol::{AssetId, ShardId};

const MAX_PRICED_LEVELS: u32 = 1000;
/// The book can move before a market buy executes.
const MARKET_BUY_MARGIN_PPM: u32 = 10_000;

/// The escrow that an order needs in its shard.
pub(super) struct Requirement {
    pub asset: AssetId,
    pub asset_name: String,
    pub amount: u128,
    /// Whether less than `amount` is of use, as it is to a market buy.
    pub is_divisible: bool,
}

fn add_rate(amount: u128, rate_ppm: u32) -> u128 {
    let (rate, million) = (u128::from(rate_ppm), 1_000_000);
    amount.saturating_add(amount / million * rate + amount % million * rate / million)
}

/// Returns the sum of ticks × lots of the first `lot_count` lots of `asks`.
fn sum_ask_values(asks: &[DepthLevel], mut lot_count: u128) -> u128 {
    asks.iter().fold(0, |sum: u128, level| {
        let filled_count = level.lot_count.min(lot_count);
        lot_count -= filled_count;
        sum.saturating_add(filled_count * u128::from(level.price.0))
    })
}

impl Account {
    /// Returns `None` if `action` spends nothing.
    pub(super) async fn compute_requirement(
        &self,
        shard: ShardId,
        action: &Action,
    ) -> Result<Option<Requirement>, ClientError> {
        let Some(operands) = action.get_trading_operands() else { return Ok(None) };
        let listings = self.client.get_markets(shard).await?.value.listings;
        let directory = self.client.get_directory();
        let listing = listings.iter().find(|listing| listing.market.pair == operands.pair);
        let Some((listing, pair)) = listing.zip(directory.get_pair(shard, operands.pair)) else {
            return Ok(None);
        };
        let Pair { market, base_name, quote_name } = pair;
        let (maker_fee_ppm, taker_fee_ppm) =
            (listing.rules.maker_fee_ppm, listing.rules.taker_fee_ppm);
        let tick_lot_value = market.tick_lot_value().unwrap_or_default().0;
        let stop_order = action.get_stop_order().filter(|_| operands.target.is_none());
        let funded_action = stop_order.map(|stop| Action::Place(stop.to_funded_order()));
        let (side, amount, is_divisible) = match *funded_action.as_ref().unwrap_or(action) {
            Action::BuyWithQuote { amount, .. } => (Side::Buy, amount.0, false),
            Action::Place(order) => match (order.side, order.price, u128::from(order.quantity.0)) {
                (Side::Sell, _, lot_count) => {
                    (Side::Sell, market.lot_size.0.saturating_mul(lot_count), false)
                }
                (Side::Buy, Some(price), lot_count) => {
                    let notional = tick_lot_value.saturating_mul(u128::from(price.0) * lot_count);
                    (Side::Buy, add_rate(notional, maker_fee_ppm.max(taker_fee_ppm)), false)
                }
                (Side::Buy, None, lot_count) => {
                    let asks = self.client.get_depth(pair, MAX_PRICED_LEVELS).await?.value.asks;
                    let notional = tick_lot_value.saturating_mul(sum_ask_values(&asks, lot_count));
                    (Side::Buy, add_rate(notional, taker_fee_ppm + MARKET_BUY_MARGIN_PPM), true)
                }
            },
            _ => return Ok(None),
        };
        let (asset, asset_name) = match side {
            Side::Buy => (market.quote, quote_name.clone()),
            Side::Sell => (market.base, base_name.clone()),
        };
        Ok(Some(Requirement { asset, asset_name, amount, is_divisible }))
    }
}
