//! The names of assets and pairs listed after genesis, for approvers who are offline.

use anyhow::{Result, anyhow};
use qcx_client::MarketDirectory;
use qcx_protocol::event::Action;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::{AssetId, PairId, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const LISTING_DOMAIN: HashDomain = HashDomain::new("qcx/1/listing-id");

/// The default ID of a listing is the hash of its name.
pub fn hash_listing_id(value: &impl Serialize) -> u32 {
    u32::from_le_bytes(LISTING_DOMAIN.hash_value(value).0.as_chunks().0[0])
}

/// Approvals sign only IDs, so a name is the proposer's claim unless it hashes to its ID.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListingNames {
    assets: BTreeMap<u32, String>,
    pairs: BTreeMap<u32, String>,
}

fn format_name(names: &BTreeMap<u32, String>, id: u32) -> String {
    match names.get(&id) {
        Some(name) if hash_listing_id(name) == id => name.clone(),
        Some(name) => format!("{name} (unverified name of #{id})"),
        None => format!("#{id}"),
    }
}

impl ListingNames {
    /// Returns the assets and the pair in `action` that `directory` lacks.
    fn find_unknown_ids(
        directory: &MarketDirectory,
        shard: ShardId,
        action: &Action,
    ) -> (Vec<AssetId>, Option<PairId>) {
        let mut assets = match *action {
            Action::Deposit { asset, .. }
            | Action::ReverseDeposit { asset, .. }
            | Action::CollectFees { asset } => vec![asset],
            Action::ListPair { ref market, .. } => vec![market.base, market.quote],
            _ => Vec::new(),
        };
        assets.retain(|&asset| directory.get_asset_name(shard, asset).is_none());
        let pair = crate::describe::get_pair(action);
        (assets, pair.filter(|&pair| directory.get_pair(shard, pair).is_none()))
    }

    /// Collects the names in `action` that `current` has and `genesis` lacks.
    pub fn from_action(
        genesis: &MarketDirectory,
        current: &MarketDirectory,
        shard: ShardId,
        action: &Action,
    ) -> Self {
        let (assets, pair) = Self::find_unknown_ids(genesis, shard, action);
        let create_entry = |id: u32, name: &str| {
            qcx_workload::check_name(name).is_ok().then(|| (id, name.to_owned()))
        };
        let assets = assets
            .into_iter()
            .filter_map(|asset| create_entry(asset.0, current.get_asset_name(shard, asset)?));
        let pair = pair.and_then(|pair| create_entry(pair.0, &current.get_pair(shard, pair)?.name));
        Self { assets: assets.collect(), pairs: pair.into_iter().collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.assets.is_empty() && self.pairs.is_empty()
    }

    pub fn check_names(&self) -> Result<()> {
        let mut names = self.assets.values().chain(self.pairs.values());
        names.try_for_each(|name| {
            qcx_workload::check_name(name).map_err(|cause| anyhow!("names has {name:?}: {cause}"))
        })
    }

    pub fn format_asset(&self, asset: AssetId) -> String {
        format_name(&self.assets, asset.0)
    }

    pub fn format_pair(&self, pair: PairId) -> String {
        format_name(&self.pairs, pair.0)
    }
}
