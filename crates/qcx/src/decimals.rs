//! Prices, quantities, pairs and assets as people type and read them.

use crate::listing_names::ListingNames;
use anyhow::{Context, Result};
use qcx_client::{MarketDirectory, Pair};
use qcx_protocol::genesis::Market;
use qcx_protocol::*;
use std::cell::Cell;
use std::sync::Arc;

/// Formats the values of one shard. Without a listing, as when offline, it prints IDs and raw units.
pub struct ShardFormatter {
    directory: Arc<MarketDirectory>,
    pub shard: ShardId,
    has_missed: Cell<bool>,
    /// Used for what `directory` lacks.
    pub names: ListingNames,
}

impl ShardFormatter {
    pub fn new(directory: Arc<MarketDirectory>, shard: ShardId) -> Self {
        Self { directory, shard, has_missed: Cell::new(false), names: ListingNames::default() }
    }

    pub fn from_genesis(genesis: &Genesis, shard: ShardId) -> Self {
        Self::new(MarketDirectory::from_genesis(genesis).into(), shard)
    }

    /// Whether any formatted pair or asset was not in the directory.
    pub fn has_missed(&self) -> bool {
        self.has_missed.get()
    }

    fn get_pair(&self, pair: PairId) -> Option<&Pair> {
        let pair = self.directory.get_pair(self.shard, pair);
        self.has_missed.set(self.has_missed() || pair.is_none());
        pair
    }

    pub fn format_asset(&self, asset: AssetId) -> String {
        let name = self.directory.get_asset_name(self.shard, asset);
        self.has_missed.set(self.has_missed() || name.is_none());
        name.map_or_else(|| self.names.format_asset(asset), |name| name.escape_debug().to_string())
    }

    pub fn format_pair(&self, pair: PairId) -> String {
        self.get_pair(pair).map_or_else(
            || self.names.format_pair(pair),
            |pair| pair.name.escape_debug().to_string(),
        )
    }

    pub fn format_price(&self, pair: PairId, price: Price) -> String {
        self.get_pair(pair)
            .map_or_else(|| format!("{price} ticks"), |pair| pair.format_price(price))
    }

    pub fn format_quantity(&self, pair: PairId, quantity: Quantity) -> String {
        self.get_pair(pair)
            .map_or_else(|| format!("{quantity} lots"), |pair| pair.format_quantity(quantity))
    }
}

pub fn convert_price(market: &Market, price: Amount) -> Result<Price> {
    (price.count_steps(market.tick_size).map(Price))
        .with_context(|| format!("invalid price for the tick size of {}", market.name))
}

pub fn convert_quantity(market: &Market, quantity: Amount) -> Result<Quantity> {
    (quantity.count_steps(market.lot_size).map(Quantity))
        .with_context(|| format!("invalid quantity for the lot size of {}", market.name))
}
