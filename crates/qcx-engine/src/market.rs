//! The shard's assets and pairs, and the conversion of ticks and lots to amounts.

use crate::Venue;
use crate::collections::PrefetchQueue;
use qcx_protocol::event::{MAX_TEXT_BYTES, Side};
use qcx_protocol::genesis::Market;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::rules::{Listing, MarketRules};
use qcx_protocol::{AssetId, Digest, PairId, ShardId};
use std::collections::BTreeMap;
use std::sync::OnceLock;
use triomphe::Arc;

const CATALOG_DOMAIN: HashDomain = HashDomain::new("qcx/1/state-markets");

/// A position in `Catalog::listings`. Pairs are never removed.
pub(crate) type MarketIndex = u16;

/// Returns `notional × rate_ppm / 1,000,000`, rounded down, without intermediate overflow.
pub(crate) fn compute_fee(notional: u128, rate_ppm: u32) -> u128 {
    const MILLION: u64 = 1_000_000;
    if rate_ppm == 0 {
        return 0;
    }
    // A division of 128 bits is a function call, so there is only one.
    let millions = notional / u128::from(MILLION);
    let remainder = (notional - millions * u128::from(MILLION)) as u64;
    millions * u128::from(rate_ppm) + u128::from(remainder * u64::from(rate_ppm) / MILLION)
}

pub(crate) fn is_valid_text(text: &str) -> bool {
    (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control)
}

/// The immutable part of a listing that matching needs.
#[derive(Clone, Copy)]
pub(crate) struct Units {
    base: AssetId,
    quote: AssetId,
    lot_size: u128,
    tick_lot_value: u128,
}

/// Each `compute_` method returns `None` on overflow.
impl Units {
    pub fn new(market: &Market) -> Option<Self> {
        let Market { base, quote, lot_size, .. } = *market;
        let tick_lot_value = market.tick_lot_value()?.0;
        (base != quote).then_some(Self { base, quote, lot_size: lot_size.0, tick_lot_value })
    }

    /// The asset that an order of `side` spends.
    pub fn get_funding_asset(&self, side: Side) -> AssetId {
        match side {
            Side::Buy => self.quote,
            Side::Sell => self.base,
        }
    }

    pub fn compute_base(&self, quantity: u64) -> Option<u128> {
        self.lot_size.checked_mul(quantity.into())
    }

    pub fn compute_notional(&self, price: u64, quantity: u64) -> Option<u128> {
        self.tick_lot_value.checked_mul(u128::from(price) * u128::from(quantity))
    }

    /// The most that an order can spend. Fees round down, so its parts never cost more in sum.
    pub fn compute_escrow(
        &self,
        side: Side,
        price: u64,
        quantity: u64,
        fee_ppm: u32,
    ) -> Option<u128> {
        match side {
            Side::Buy => {
                let notional = self.compute_notional(price, quantity)?;
                notional.checked_add(compute_fee(notional, fee_ppm))
            }
            Side::Sell => self.compute_base(quantity),
        }
    }

    /// The largest quantity up to `max_quantity` that `available` buys at `price`, with its fee.
    pub fn count_affordable_lots(
        &self,
        price: u64,
        max_quantity: u64,
        fee_ppm: u32,
        available: u128,
    ) -> u64 {
        let is_affordable = |quantity| {
            let cost = self.compute_escrow(Side::Buy, price, quantity, fee_ppm);
            cost.is_some_and(|cost| cost <= available)
        };
        if is_affordable(max_quantity) {
            return max_quantity;
        }
        let (mut affordable, mut unaffordable) = (0, max_quantity);
        while unaffordable - affordable > 1 {
            let middle = u64::midpoint(affordable, unaffordable);
            if is_affordable(middle) { affordable = middle } else { unaffordable = middle }
        }
        affordable
    }
}

#[derive(Clone, Default)]
pub(crate) struct Catalog {
    /// Names of the assets listed after genesis.
    pub added_assets: BTreeMap<AssetId, String>,
    pub listings: Vec<Listing>,
}

impl Catalog {
    pub fn new(venue: &Venue, shard: ShardId) -> Self {
        let listings = (venue.genesis.markets.iter().filter(|market| market.shard == shard))
            .map(|market| Listing { market: market.clone(), rules: MarketRules::default() });
        Self { added_assets: BTreeMap::new(), listings: listings.collect() }
    }

    pub fn has_asset(&self, venue: &Venue, asset: AssetId) -> bool {
        (asset.0 as usize) < venue.genesis.assets.len() || self.added_assets.contains_key(&asset)
    }

    pub fn list_assets<'a>(
        &'a self,
        venue: &'a Venue,
    ) -> impl Iterator<Item = (AssetId, &'a String)> {
        let added = self.added_assets.iter().map(|(&asset, name)| (asset, name));
        (0..).map(AssetId).zip(&venue.genesis.assets).chain(added)
    }
}

/// The catalog with its indexes.
pub(crate) struct Markets {
    catalog: Arc<Catalog>,
    /// In pair order.
    indexes: Vec<(PairId, MarketIndex)>,
    units: Vec<Units>,
    /// It is empty after a change of `catalog`.
    digest: OnceLock<Digest>,
}

impl Markets {
    pub fn new(catalog: Arc<Catalog>) -> Self {
        let markets = catalog.listings.iter().map(|listing| &listing.market);
        let mut indexes: Vec<_> =
            markets.clone().map(|market| market.pair).zip(0..=MarketIndex::MAX).collect();
        indexes.sort_unstable();
        let units =
            markets.map(|market| Units::new(market).expect("market was validated")).collect();
        Self { catalog, indexes, units, digest: OnceLock::new() }
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    fn catalog_mut(&mut self) -> &mut Catalog {
        self.digest.take();
        Arc::make_mut(&mut self.catalog)
    }

    pub fn compute_digest(&self) -> Digest {
        let catalog = &self.catalog;
        let compute = || CATALOG_DOMAIN.hash_value(&(&catalog.added_assets, &catalog.listings));
        *self.digest.get_or_init(compute)
    }

    pub fn find_pair(&self, pair: PairId) -> Option<MarketIndex> {
        let position = self.indexes.binary_search_by_key(&pair, |&(pair, _)| pair).ok()?;
        Some(self.indexes[position].1)
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = MarketIndex> + use<> {
        (0..=MarketIndex::MAX).take(self.units.len())
    }

    pub fn prefetch_tables(&self, queue: &mut PrefetchQueue) {
        queue.push_prefix(&self.indexes);
        queue.push_prefix(&self.units);
        queue.push_value(&self.catalog.listings);
    }

    #[inline]
    pub fn prefetch_market(&self, market: MarketIndex, queue: &mut PrefetchQueue) {
        let listing = &self.catalog.listings[usize::from(market)];
        queue.push_value(&listing.market.pair);
        queue.push_value(&listing.rules);
    }

    pub fn get_pair(&self, market: MarketIndex) -> PairId {
        self.catalog.listings[usize::from(market)].market.pair
    }

    pub fn get_rules(&self, market: MarketIndex) -> &MarketRules {
        &self.catalog.listings[usize::from(market)].rules
    }

    pub fn get_units(&self, market: MarketIndex) -> &Units {
        &self.units[usize::from(market)]
    }

    pub fn add_asset(
        &mut self,
        venue: &Venue,
        asset: AssetId,
        name: &str,
    ) -> Result<(), RejectReason> {
        let is_conflict =
            |(id, other): (_, &String)| id == asset || other.eq_ignore_ascii_case(name);
        if self.catalog.list_assets(venue).any(is_conflict) {
            return Err(RejectReason::AlreadyListed);
        }
        if !is_valid_text(name) {
            return Err(RejectReason::InvalidListing);
        }
        self.catalog_mut().added_assets.insert(asset, name.to_owned());
        Ok(())
    }

    pub fn add_pair(
        &mut self,
        venue: &Venue,
        shard: ShardId,
        market: &Market,
        rules: &MarketRules,
        is_name_reusable: impl Fn(PairId) -> bool,
    ) -> Result<(), RejectReason> {
        let listed = self.catalog.listings.iter().map(|listing| &listing.market);
        if (listed.chain(&venue.genesis.markets)).any(|other| {
            other.pair == market.pair
                || (other.name.eq_ignore_ascii_case(&market.name) && !is_name_reusable(other.pair))
        }) {
            return Err(RejectReason::AlreadyListed);
        }
        let has_assets =
            [market.base, market.quote].iter().all(|&asset| self.catalog.has_asset(venue, asset));
        let is_valid = has_assets && market.shard == shard && is_valid_text(&market.name);
        let units = Units::new(market).filter(|_| is_valid).ok_or(RejectReason::InvalidListing)?;
        let index = self.units.len().try_into().map_err(|_| RejectReason::InvalidListing)?;
        if !rules.is_valid() {
            return Err(RejectReason::InvalidRules);
        }
        self.indexes.push((market.pair, index));
        self.indexes.sort();
        self.units.push(units);
        self.catalog_mut().listings.push(Listing { market: market.clone(), rules: *rules });
        Ok(())
    }

    pub fn set_rules(
        &mut self,
        market: MarketIndex,
        rules: &MarketRules,
        expected_rules: Option<&MarketRules>,
    ) -> Result<(), RejectReason> {
        if !rules.is_valid() {
            return Err(RejectReason::InvalidRules);
        }
        let current_rules = &mut self.catalog_mut().listings[usize::from(market)].rules;
        if expected_rules.is_some_and(|expected| expected != current_rules) {
            return Err(RejectReason::RulesChanged);
        }
        *current_rules = *rules;
        Ok(())
    }
}
