//! Converts between names and decimals, which people use, and the protocol's IDs, ticks and lots.

use crate::ClientError;
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::genesis::Market;
use qcx_protocol::query::ShardMarkets;
use qcx_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// A market with the names of its assets. Dereferences to the `Market`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pair {
    pub market: Market,
    pub base_name: String,
    pub quote_name: String,
}

impl std::ops::Deref for Pair {
    type Target = Market;

    fn deref(&self) -> &Market {
        &self.market
    }
}

impl Pair {
    /// A value that is off the tick grid is an error; it is never rounded.
    pub fn parse_price(&self, text: &str) -> Result<Price, ClientError> {
        (self.market.parse_price(text))
            .map_err(|cause| ClientError::InvalidDecimal { field: "price", cause })
    }

    /// A value that is off the lot grid is an error; it is never rounded.
    pub fn parse_quantity(&self, text: &str) -> Result<Quantity, ClientError> {
        (self.market.parse_quantity(text))
            .map_err(|cause| ClientError::InvalidDecimal { field: "quantity", cause })
    }

    pub fn format_price(&self, price: Price) -> String {
        WideAmount::from_steps(self.tick_size, price.0).to_string()
    }

    pub fn format_quantity(&self, quantity: Quantity) -> String {
        self.format_lot_count(quantity.0.into())
    }

    /// Formats `DepthLevel::lot_count`.
    pub fn format_lot_count(&self, lot_count: u128) -> String {
        WideAmount::from_steps(self.lot_size, lot_count).to_string()
    }

    /// Returns a good-till-cancelled order with the default self-trade prevention.
    pub fn create_limit_order(
        &self,
        side: Side,
        price: &str,
        quantity: &str,
    ) -> Result<Order, ClientError> {
        let price = Some(self.parse_price(price)?);
        Ok(Order {
            price,
            time_in_force: TimeInForce::Gtc,
            ..self.create_market_order(side, quantity)?
        })
    }

    pub fn create_market_order(&self, side: Side, quantity: &str) -> Result<Order, ClientError> {
        Ok(Order {
            pair: self.pair,
            side,
            price: None,
            quantity: self.parse_quantity(quantity)?,
            time_in_force: TimeInForce::Ioc,
            self_trade: Default::default(),
        })
    }
}

/// A product that exceeds the range of `Amount` is shown as its factors.
/// The pairs and assets of the genesis file, and those that shards have listed since.
/// Names are compared without ASCII case.
#[derive(Clone, Debug)]
pub struct MarketDirectory {
    genesis_assets: Vec<String>,
    listed_assets: BTreeMap<(ShardId, AssetId), String>,
    pairs: BTreeMap<(PairId, ShardId), Pair>,
    /// Keyed by upper-case name.
    /// Within a shard, a later listing of a name replaces the earlier one, which is delisted.
    pair_names: BTreeMap<String, (PairId, ShardId)>,
    replaced_pairs: BTreeSet<(PairId, ShardId)>,
    /// Upper case. Every client resolves these to their genesis shard, whatever other shards list.
    genesis_names: BTreeSet<String>,
    /// The other upper-case names that several shards have listed.
    ambiguous_names: BTreeSet<String>,
    /// The shards whose listings have been added.
    pub(crate) read_shards: BTreeSet<ShardId>,
}

impl MarketDirectory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (listed_assets, pairs, pair_names, replaced_pairs, read_shards) = Default::default();
        let names = genesis.markets.iter().map(|market| market.name.to_ascii_uppercase());
        let mut directory = Self {
            genesis_names: names.collect(),
            ambiguous_names: BTreeSet::new(),
            genesis_assets: genesis.assets.clone(),
            listed_assets,
            pairs,
            pair_names,
            replaced_pairs,
            read_shards,
        };
        genesis.markets.iter().for_each(|market| directory.add_market(market));
        directory
    }

    /// Adds the answer to a `Query::Markets`.
    pub fn add_listings(&mut self, shard: ShardId, markets: &ShardMarkets) {
        self.read_shards.insert(shard);
        for listed in &markets.assets {
            if listed.asset.0 as usize >= self.genesis_assets.len() {
                self.listed_assets.insert((shard, listed.asset), listed.name.clone());
            }
        }
        markets.listings.iter().for_each(|listing| self.add_market(&listing.market));
    }

    fn add_market(&mut self, market: &Market) {
        let [base_name, quote_name] =
            [market.base, market.quote].map(|asset| self.format_asset(market.shard, asset));
        let key = (market.pair, market.shard);
        let pair = Pair { market: market.clone(), base_name, quote_name };
        let is_new = self.pairs.insert(key, pair).is_none();
        let name = market.name.to_ascii_uppercase();
        let named = self.pair_names.entry(name.clone()).or_insert(key);
        if named.1 != market.shard && !self.genesis_names.contains(&name) {
            self.ambiguous_names.insert(name);
        }
        if is_new && named.1 == market.shard && *named != key {
            self.replaced_pairs.insert(std::mem::replace(named, key));
        }
    }

    pub(crate) fn is_genesis_name(&self, name: &str) -> bool {
        self.genesis_names.contains(&name.to_ascii_uppercase())
    }

    /// Fails with `AmbiguousPair` if several shards have listed a `name` that the genesis lacks.
    pub fn find_pair(&self, name: &str) -> Result<&Pair, ClientError> {
        let upper_case_name = name.to_ascii_uppercase();
        if self.ambiguous_names.contains(&upper_case_name) {
            return Err(ClientError::AmbiguousPair(name.to_owned()));
        }
        let key = self.pair_names.get(&upper_case_name);
        key.map(|key| &self.pairs[key]).ok_or_else(|| ClientError::UnknownPair(name.to_owned()))
    }

    pub fn get_pair(&self, shard: ShardId, pair: PairId) -> Option<&Pair> {
        self.pairs.get(&(pair, shard))
    }

    /// Yields all known listings of the name of `pair` in its shard, including replaced ones.
    pub fn iter_listings(&self, pair: &Pair) -> impl Iterator<Item = &Pair> {
        self.pairs.values().filter(|other| other.shard == pair.shard && other.name == pair.name)
    }

    /// Omits a listing whose name has a later one. `get_pair` still finds it.
    pub fn iter_pairs(&self) -> impl Iterator<Item = &Pair> {
        self.pairs.values().filter(|pair| !self.replaced_pairs.contains(&(pair.pair, pair.shard)))
    }

    pub fn find_asset(&self, shard: ShardId, name: &str) -> Result<AssetId, ClientError> {
        let listed = self.listed_assets.range((shard, AssetId(0))..=(shard, AssetId(u32::MAX)));
        let mut assets = ((0..).map(AssetId).zip(&self.genesis_assets))
            .chain(listed.map(|(&(_, asset), name)| (asset, name)));
        let found = assets.find(|(_, candidate)| candidate.eq_ignore_ascii_case(name));
        found.map(|(asset, _)| asset).ok_or_else(|| ClientError::UnknownAsset(name.to_owned()))
    }

    pub fn get_asset_name(&self, shard: ShardId, asset: AssetId) -> Option<&String> {
        self.genesis_assets.get(asset.0 as usize).or(self.listed_assets.get(&(shard, asset)))
    }

    /// Returns the asset's name, or `#<id>` if it is not in the directory.
    pub fn format_asset(&self, shard: ShardId, asset: AssetId) -> String {
        self.get_asset_name(shard, asset).cloned().unwrap_or_else(|| format!("#{asset}"))
    }
}
