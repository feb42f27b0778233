//! Converts between names and decimals, which people use, and the protocol's IDs, ticks and lots.

use crate::ClientError;
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::genesis::Market;
use qcx_protocol::pair_name::compute_name_shard;
use qcx_protocol::query::{ShardCatalog, ShardMarkets};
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
    /// The latest listing of each upper-case name in each shard. The earlier ones are delisted.
    latest_listings: BTreeMap<String, BTreeMap<ShardId, PairId>>,
    /// The shard of each upper-case name that the genesis or its name shard has decided.
    assigned_shards: BTreeMap<String, ShardId>,
    /// The shards whose catalog has been added.
    pub(crate) read_shards: BTreeSet<ShardId>,
    shard_count: usize,
    may_have_unreserved_names: bool,
}

impl MarketDirectory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let names =
            genesis.markets.iter().map(|market| (market.name.to_ascii_uppercase(), market.shard));
        let mut directory = Self {
            genesis_assets: genesis.assets.clone(),
            listed_assets: BTreeMap::new(),
            pairs: BTreeMap::new(),
            latest_listings: BTreeMap::new(),
            assigned_shards: names.collect(),
            read_shards: BTreeSet::new(),
            shard_count: genesis.shard_groups.len(),
            may_have_unreserved_names: genesis.may_have_unreserved_names(),
        };
        genesis.markets.iter().for_each(|market| directory.add_market(market));
        directory
    }

    /// Adds the answer to a `Query::Catalog`.
    pub fn add_catalog(&mut self, shard: ShardId, catalog: &ShardCatalog) {
        self.read_shards.insert(shard);
        for reserved in &catalog.reserved_names {
            self.assigned_shards.entry(reserved.name.clone()).or_insert(reserved.shard);
        }
        self.add_listings(shard, &catalog.markets);
    }

    /// Adds the answer to a `Query::Markets`, which suffices for lookups by ID.
    pub fn add_listings(&mut self, shard: ShardId, markets: &ShardMarkets) {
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
        let pair = Pair { market: market.clone(), base_name, quote_name };
        if self.pairs.insert((market.pair, market.shard), pair).is_some() {
            return;
        }
        let name = market.name.to_ascii_uppercase();
        if compute_name_shard(&name, self.shard_count) == market.shard {
            self.assigned_shards.entry(name.clone()).or_insert(market.shard);
        }
        self.latest_listings.entry(name).or_default().insert(market.shard, market.pair);
    }

    /// Yields the shards that can decide a `name` that the genesis lacks, in order of precedence.
    pub fn iter_deciding_shards(&self, name: &str) -> impl Iterator<Item = ShardId> + use<> {
        let name_shard = compute_name_shard(name, self.shard_count);
        let searched_count = if self.may_have_unreserved_names { self.shard_count } else { 0 };
        let other_shards = (0..searched_count as u16).map(ShardId);
        std::iter::once(name_shard).chain(other_shards.filter(move |&shard| shard != name_shard))
    }

    /// Returns the shard to which `name` belongs, if the answers so far prove one.
    pub fn get_assigned_shard(&self, name: &str) -> Option<ShardId> {
        let name = name.to_ascii_uppercase();
        self.assigned_shards.get(&name).copied().or_else(|| {
            let listings = self.latest_listings.get(&name)?;
            (self.iter_deciding_shards(&name))
                .take_while(|shard| self.read_shards.contains(shard))
                .find(|shard| listings.contains_key(shard))
        })
    }

    /// Returns the latest known listing of `name` in the shard to which that name belongs.
    /// `UnknownPair` covers only the answers so far; `Client::find_pair` proves it.
    pub fn find_pair(&self, name: &str) -> Result<&Pair, ClientError> {
        let pair = self.get_assigned_shard(name).and_then(|shard| self.find_listing(shard, name));
        pair.ok_or_else(|| ClientError::UnknownPair(name.to_owned()))
    }

    /// Returns the latest known listing of `name` in `shard`, even if the name belongs to another.
    pub fn find_listing(&self, shard: ShardId, name: &str) -> Option<&Pair> {
        self.get_pair(shard, *self.latest_listings.get(&name.to_ascii_uppercase())?.get(&shard)?)
    }

    pub fn get_pair(&self, shard: ShardId, pair: PairId) -> Option<&Pair> {
        self.pairs.get(&(pair, shard))
    }

    /// Yields all known listings of the name of `pair` in its shard, including replaced ones.
    pub fn iter_listings(&self, pair: &Pair) -> impl Iterator<Item = &Pair> {
        self.pairs.values().filter(|other| {
            other.shard == pair.shard && other.name.eq_ignore_ascii_case(&pair.name)
        })
    }

    /// Yields the listings that `find_pair` returns. `get_pair` also finds the others.
    pub fn iter_pairs(&self) -> impl Iterator<Item = &Pair> {
        let is_named =
            |pair: &&Pair| self.find_pair(&pair.name).is_ok_and(|named| std::ptr::eq(named, *pair));
        self.pairs.values().filter(is_named)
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
