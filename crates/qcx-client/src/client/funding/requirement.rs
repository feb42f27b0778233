//! Computes the escrow that an order needs.

use crate::{Account, ClientError, Pair};
use futures_util::future::try_join;
use qcx_protocol::event::{Action, Side};
use qcx_protocol::funds::FundsGuard;
use qcx_protocol::market_data::DepthLevel;
use qcx_protocol::stop::DetailedOrder;
use qcx_protocol::{Amount, AssetId, ShardId};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::OnceLock;

const MAX_PRICED_LEVELS: u32 = 1000;
/// The book can move before a market buy executes.
const MARKET_BUY_MARGIN_PPM: u32 = 10_000;

/// The escrow that an order needs in its shard.
pub(super) struct Requirement {
    pub asset: AssetId,
    pub asset_name: String,
    /// A market buy gets it from `price_market_buys`.
    amount: OnceLock<u128>,
    market_buy: Option<MarketBuy>,
}

struct MarketBuy {
    pair: Pair,
    lot_count: u128,
    /// The fee and the margin.
    rate_ppm: u32,
}

impl Requirement {
    pub fn get_amount(&self) -> u128 {
        *self.amount.get().expect("a batch is priced before its amounts are used")
    }

    /// Whether less than the amount is of use, as it is to a market buy.
    pub fn is_divisible(&self) -> bool {
        self.market_buy.is_some()
    }

    pub fn create_guard(&self, other_funds: Option<u128>) -> FundsGuard {
        let min_escrow = Amount(if self.is_divisible() { self.get_amount() } else { 0 });
        FundsGuard::Order { min_escrow, other_funds: other_funds.map(Amount) }
    }
}

impl MarketBuy {
    /// Earlier orders take at most `earlier_lot_count` lots of `asks` first.
    fn compute_cost(&self, asks: &[DepthLevel], earlier_lot_count: u128) -> u128 {
        let depth = asks.iter().map(|level| level.lot_count).fold(0, u128::saturating_add);
        let end = depth.min(earlier_lot_count + self.lot_count);
        let value =
            sum_ask_values(asks, end) - sum_ask_values(asks, end.saturating_sub(self.lot_count));
        let tick_lot_value = self.pair.tick_lot_value().unwrap_or_default().0;
        add_rate(tick_lot_value.saturating_mul(value), self.rate_ppm)
    }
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
        let mut market_buy = None;
        let (side, fixed_amount) = match *funded_action.as_ref().unwrap_or(action) {
            Action::BuyWithQuote { amount, .. } => (Side::Buy, Some(amount.0)),
            Action::Place(order) => match (order.side, order.price, u128::from(order.quantity.0)) {
                (Side::Sell, _, lot_count) => {
                    (Side::Sell, Some(market.lot_size.0.saturating_mul(lot_count)))
                }
                (Side::Buy, Some(price), lot_count) => {
                    let notional = tick_lot_value.saturating_mul(u128::from(price.0) * lot_count);
                    (Side::Buy, Some(add_rate(notional, maker_fee_ppm.max(taker_fee_ppm))))
                }
                (Side::Buy, None, lot_count) => {
                    let rate_ppm = taker_fee_ppm + MARKET_BUY_MARGIN_PPM;
                    market_buy = Some(MarketBuy { pair: pair.clone(), lot_count, rate_ppm });
                    (Side::Buy, None)
                }
            },
            _ => return Ok(None),
        };
        let (asset, asset_name) = match side {
            Side::Buy => (market.quote, quote_name.clone()),
            Side::Sell => (market.base, base_name.clone()),
        };
        let amount = fixed_amount.map(OnceLock::from).unwrap_or_default();
        Ok(Some(Requirement { asset, asset_name, amount, market_buy }))
    }

    /// An order never trades with its own account.
    async fn read_foreign_asks(&self, pair: &Pair) -> Result<Vec<DepthLevel>, ClientError> {
        let depth = self.client.get_depth(pair, MAX_PRICED_LEVELS);
        let (depth, own_orders) = try_join(depth, self.list_detailed_orders(pair.shard)).await?;
        let mut asks = depth.value.asks;
        for DetailedOrder { order, stop_order } in own_orders.value {
            if (order.pair, order.side) == (pair.pair, Side::Sell)
                && stop_order.is_none_or(|stop| stop.take_profit_price.is_some())
                && let Ok(index) = asks.binary_search_by_key(&order.price, |level| level.price)
            {
                let lot_count = &mut asks[index].lot_count;
                *lot_count = lot_count.saturating_sub(order.open_quantity.0.into());
            }
        }
        Ok(asks)
    }

    /// Prices each market buy once, behind the earlier ones of its pair. `requirements` are in call
    /// order, and include each order of the shard that may not have executed before this call.
    pub(super) async fn price_market_buys(
        &self,
        requirements: Vec<&Requirement>,
    ) -> Result<(), ClientError> {
        let (mut lot_counts, mut books) = (BTreeMap::new(), BTreeMap::new());
        for Requirement { amount, market_buy, .. } in requirements {
            let Some(buy @ MarketBuy { pair, .. }) = market_buy else { continue };
            let earlier_lot_count = lot_counts.entry(pair.pair).or_insert(0);
            if amount.get().is_none() {
                if let Entry::Vacant(entry) = books.entry(pair.pair) {
                    entry.insert(self.read_foreign_asks(pair).await?);
                }
                amount.get_or_init(|| buy.compute_cost(&books[&pair.pair], *earlier_lot_count));
            }
            *earlier_lot_count += buy.lot_count;
        }
        Ok(())
    }
}
