//! The SDK's pairs and assets, so that Python resolves no name by itself.

use crate::error::convert_error;
use pyo3::prelude::*;
use qcx_client::MarketDirectory;
use qcx_protocol::codec::encode;
use qcx_protocol::{AssetId, PairId, ShardId};
use std::sync::Arc;

/// An immutable view of the listings that the client had read at its creation.
#[pyclass(frozen, module = "qcx._native")]
pub struct Directory(pub Arc<MarketDirectory>);

#[pymethods]
impl Directory {
    /// Returns the shard and the ID of the latest listing that `name` means.
    fn find_pair(&self, name: &str) -> Option<(u16, u32)> {
        self.0.find_pair(name).ok().map(|pair| (pair.shard.0, pair.pair.0))
    }

    fn has_listing(&self, shard: u16, name: &str) -> bool {
        self.0.find_listing(ShardId(shard), name).is_some()
    }

    fn encode_market(&self, shard: u16, pair: u32) -> Option<Vec<u8>> {
        self.0.get_pair(ShardId(shard), PairId(pair)).map(|pair| encode(&pair.market))
    }

    /// Returns the IDs of all listings that have the name of `pair` in its shard.
    fn list_pair_ids(&self, shard: u16, pair: u32) -> Vec<u32> {
        let pair = self.0.get_pair(ShardId(shard), PairId(pair)).into_iter();
        pair.flat_map(|pair| self.0.iter_listings(pair)).map(|listing| listing.pair.0).collect()
    }

    fn find_asset(&self, shard: u16, name: &str) -> PyResult<u32> {
        self.0.find_asset(ShardId(shard), name).map(|asset| asset.0).map_err(convert_error)
    }

    fn get_asset_name(&self, shard: u16, asset: u32) -> Option<String> {
        self.0.get_asset_name(ShardId(shard), AssetId(asset)).cloned()
    }
}
