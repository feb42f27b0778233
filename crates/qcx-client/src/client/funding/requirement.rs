//! Computes the escrow that an order needs.

use crate::client::{Verified, extract_result};
use crate::{Account, ClientError, Pair};
use futures_util::future::{try_join, try_join_all};
use qcx_protocol::event::{Action, Side};
use qcx_protocol::funds::{FundsGuard, MAX_PRICED_ASKS};
use qcx_protocol::market_data::DepthLevel;
use qcx_protocol::query::{Query, QueryResult};
use qcx_protocol::stop::DetailedOrder;
use qcx_protocol::{Amount, AssetId, PairId, Price, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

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
    /// On a sealed venue: all pairs of the shard, because a read of one book would name the order's.
    sealed_pairs: Option<Vec<PairId>>,
    /// On a sealed venue: the upper edge of the pair's dynamic band.
    max_price: Option<Price>,
}

impl Requirement {
    pub fn get_amount(&self) -> u128 {
        *self.amount.get().expect("a batch is priced before its amounts are used")
    }

    /// Returns the amount, or an upper bound of it, if that needs no read of a book.
    pub fn find_known_amount(&self) -> Option<u128> {
        self.amount.get().copied().or_else(|| {
            let buy = self.market_buy.as_ref()?;
            let level = DepthLevel { price: buy.max_price?, lot_count: buy.lot_count };
            Some(buy.compute_cost(&[level], 0))
        })
    }

    /// Has no effect if the order has an amount.
    pub fn set_amount(&self, amount: u128) {
        self.amount.get_or_init(|| amount);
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

/// Returns the pairs whose books `price_market_buys` reads.
fn list_unpriced_pairs(requirements: &[&Requirement]) -> BTreeSet<PairId> {
    let mut pairs = BTreeSet::new();
    for Requirement { amount, market_buy, .. } in requirements {
        if let (None, Some(buy)) = (amount.get(), market_buy) {
            pairs.insert(buy.pair.pair);
            pairs.extend(buy.sealed_pairs.iter().flatten());
        }
    }
    pairs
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
        let catalog = self.client.get_catalog(shard).await?.value;
        let (listings, directory) = (&catalog.markets.listings, self.client.get_directory());
        let index = listings.iter().position(|listing| listing.market.pair == operands.pair);
        let Some((index, pair)) = index.zip(directory.get_pair(shard, operands.pair)) else {
            return Ok(None);
        };
        let listing = &listings[index];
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
                    let is_sealed = self.client.get_status().await?.committee.is_sealing();
                    let band = catalog.protections.get(index).and_then(|entry| entry.band);
                    let pairs = listings.iter().map(|listing| listing.market.pair);
                    market_buy = Some(MarketBuy {
                        pair: pair.clone(),
                        lot_count,
                        rate_ppm,
                        sealed_pairs: is_sealed.then(|| pairs.collect()),
                        max_price: band.filter(|_| is_sealed).map(|band| band.max),
                    });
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

    /// Reads the asks of `pairs` in `shard`, without the account's own, with which it never trades.
    async fn read_foreign_asks(
        &self,
        shard: ShardId,
        pairs: BTreeSet<PairId>,
    ) -> Result<BTreeMap<PairId, Vec<DepthLevel>>, ClientError> {
        let read_asks = |pair| async move {
            let query = Query::Depth { pair, max_levels: MAX_PRICED_ASKS };
            let depth = extract_result!(self.client.read_state(shard, query).await?, Depth)?;
            Ok((pair, depth.value.asks))
        };
        let books = try_join_all(pairs.into_iter().map(read_asks));
        let (books, own_orders) = try_join(books, self.list_detailed_orders(shard)).await?;
        let mut books = BTreeMap::from_iter(books);
        for DetailedOrder { order, stop_order } in own_orders.value {
            if order.side == Side::Sell
                && stop_order.is_none_or(|stop| stop.take_profit_price.is_some())
                && let Some(asks) = books.get_mut(&order.pair)
                && let Ok(index) = asks.binary_search_by_key(&order.price, |level| level.price)
            {
                let lot_count = &mut asks[index].lot_count;
                *lot_count = lot_count.saturating_sub(order.open_quantity.0.into());
            }
        }
        Ok(books)
    }

    /// Prices each market buy once, behind the earlier ones of its pair. `requirements` are in call
    /// order, and include each order of `shard` that may not have executed before this call.
    pub(super) async fn price_market_buys(
        &self,
        shard: ShardId,
        requirements: Vec<&Requirement>,
    ) -> Result<(), ClientError> {
        let pairs = list_unpriced_pairs(&requirements);
        if pairs.is_empty() {
            return Ok(());
        }
        let (books, mut lot_counts) =
            (self.read_foreign_asks(shard, pairs).await?, BTreeMap::new());
        for Requirement { amount, market_buy, .. } in requirements {
            let Some(buy @ MarketBuy { pair, .. }) = market_buy else { continue };
            let earlier_lot_count = lot_counts.entry(pair.pair).or_insert(0);
            amount.get_or_init(|| buy.compute_cost(&books[&pair.pair], *earlier_lot_count));
            *earlier_lot_count += buy.lot_count;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MarketDirectory;
    use qcx_protocol::testing::create_test_genesis;

    fn create_sealed_buy(pair: PairId, max_price: Option<Price>) -> Requirement {
        let directory = MarketDirectory::from_genesis(&create_test_genesis(1, 1));
        let mut listing = directory.find_pair("a0-usd").unwrap().clone();
        listing.market.pair = pair;
        let sealed_pairs = Some(vec![PairId(0), PairId(1)]);
        let buy = MarketBuy { pair: listing, lot_count: 2, rate_ppm: 0, sealed_pairs, max_price };
        let (asset_name, amount) = Default::default();
        Requirement { asset: AssetId(0), asset_name, amount, market_buy: Some(buy) }
    }

    #[test]
    fn reads_of_a_sealed_market_buy_do_not_depend_on_its_pair() {
        let [first, second] =
            [0, 1].map(|pair| list_unpriced_pairs(&[&create_sealed_buy(PairId(pair), None)]));
        assert_eq!(first, second);
    }

    #[test]
    fn band_prices_a_sealed_market_buy_without_a_read() {
        assert_eq!(create_sealed_buy(PairId(0), None).find_known_amount(), None);
        let buy = create_sealed_buy(PairId(0), Some(Price(110)));
        assert_eq!(buy.find_known_amount(), Some(Amount::from_integer(220).0));
    }
}
