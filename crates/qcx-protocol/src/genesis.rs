//! The immutable definition of a venue. Its hash is the cluster ID that every signature binds.

use crate::amount::AmountError;
use crate::capability::Capability;
use crate::committee::Operator;
use crate::hash::HashDomain;
use crate::protection::{InitialBands, MAX_BAND_PPM};
use crate::rules::RulesVersion;
use crate::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The version determines `Genesis::get_initial_rules`.
pub const GENESIS_FORMAT_VERSION: u32 = RulesVersion::LATEST.to_number();
pub const DEFAULT_CHECKPOINT_INTERVAL: u64 = 100_000;
const GENESIS_DOMAIN: HashDomain = HashDomain::new("qcx/1/genesis");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub format_version: u32,
    pub name: String,
    /// The least replay cost between two checkpoints of a group, in events.
    pub checkpoint_interval: u64,
    /// The group of each shard, indexed by `ShardId`. Groups are numbered from 0 without gaps.
    pub shard_groups: Vec<GroupId>,
    /// Asset names, indexed by `AssetId`.
    pub assets: Vec<String>,
    pub operators: [Operator; OPERATOR_COUNT],
    /// Approves account registrations and deposits, until an `Action::SetCustodians`.
    pub custodians: Authority,
    /// Approves listings and trading rules, until an `Action::SetAdministrators`.
    pub administrators: Authority,
    pub markets: Vec<Market>,
    /// It needs version 5. The encoding ends before a `None`, so earlier cluster IDs still hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "codec::deserialize_last_field")]
    pub dynamic_bands: Option<InitialBands>,
}

/// A set of keys of which `threshold` must sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authority {
    pub threshold: u8,
    pub keys: Vec<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Market {
    pub pair: PairId,
    pub name: String,
    pub shard: ShardId,
    pub base: AssetId,
    pub quote: AssetId,
    pub tick_size: Amount,
    pub lot_size: Amount,
}

impl Market {
    /// The quote amount of one lot at a price of one tick. `None` if the pair cannot be listed.
    pub fn tick_lot_value(&self) -> Option<Amount> {
        self.tick_size.checked_mul(self.lot_size).filter(|value| value.0 > 0)
    }

    pub fn parse_price(&self, text: &str) -> Result<Price, AmountError> {
        text.parse::<Amount>()?.count_steps(self.tick_size).map(Price)
    }

    pub fn parse_quantity(&self, text: &str) -> Result<Quantity, AmountError> {
        text.parse::<Amount>()?.count_steps(self.lot_size).map(Quantity)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis format_version {0} is not supported; expected 1 to {GENESIS_FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("shard_groups must list 1 to 4096 shards and number its groups from 0 without gaps")]
    InvalidGroups,
    #[error("the name of the venue or of an operator is empty")]
    EmptyName,
    #[error("{kind} {value} occurs more than once")]
    Duplicate { kind: &'static str, value: String },
    #[error("{authority} threshold {threshold} is not between 1 and the key count {key_count}")]
    InvalidThreshold { authority: &'static str, threshold: u8, key_count: usize },
    #[error("key {0} has small order, so anyone can sign for it")]
    SmallOrderKey(PublicKey),
    #[error("market {name}: {cause}")]
    InvalidMarket { name: String, cause: &'static str },
    #[error(
        "dynamic_bands needs format_version 5 or later, values of at most {MAX_BAND_PPM} ppm, and exceptions for pairs in markets"
    )]
    InvalidBands,
}

fn require_unique<T: Ord + Copy + ToString>(
    kind: &'static str,
    values: impl IntoIterator<Item = T>,
) -> Result<(), GenesisError> {
    let mut seen = BTreeSet::new();
    match values.into_iter().find(|value| !seen.insert(*value)) {
        Some(value) => Err(GenesisError::Duplicate { kind, value: value.to_string() }),
        None => Ok(()),
    }
}

impl Genesis {
    pub fn compute_cluster_id(&self) -> Digest {
        GENESIS_DOMAIN.hash_value(self)
    }

    pub fn get_initial_rules(&self) -> RulesVersion {
        RulesVersion::from_number(self.format_version).unwrap_or(RulesVersion::LATEST)
    }

    pub fn get_group(&self, shard: ShardId) -> Option<GroupId> {
        self.shard_groups.get(usize::from(shard.0)).copied()
    }

    pub fn list_groups(&self) -> Vec<GroupId> {
        self.shard_groups.iter().copied().collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Returns the shards for which `can_host_shard` holds.
    pub fn list_shards(&self, group: GroupId) -> Vec<ShardId> {
        let shards = (0..self.shard_groups.len() as u16).map(ShardId);
        shards.filter(|&shard| self.can_host_shard(group, shard)).collect()
    }

    /// Finds a market by name, ignoring ASCII case.
    pub fn find_market(&self, name: &str) -> Option<&Market> {
        self.markets.iter().find(|market| market.name.eq_ignore_ascii_case(name))
    }

    /// Finds an asset by name, ignoring ASCII case.
    pub fn find_asset(&self, name: &str) -> Option<AssetId> {
        let index = self.assets.iter().position(|asset| asset.eq_ignore_ascii_case(name))?;
        Some(AssetId(index as u32))
    }

    pub fn validate(&self) -> Result<(), GenesisError> {
        if !(1..=GENESIS_FORMAT_VERSION).contains(&self.format_version) {
            return Err(GenesisError::UnsupportedVersion(self.format_version));
        }
        let groups = self.list_groups();
        let is_dense = groups.last().is_some_and(|last| usize::from(last.0) + 1 == groups.len());
        if !is_dense || self.shard_groups.len() > 4096 {
            return Err(GenesisError::InvalidGroups);
        }
        let keys = self.operators.iter().flat_map(|member| [member.signing_key, member.tls_key]);
        require_unique("operator key", keys.clone())?;
        let operator_names = self.operators.iter().map(|operator| &operator.name);
        if operator_names.chain([&self.name]).any(|name| name.trim().is_empty()) {
            return Err(GenesisError::EmptyName);
        }
        let authority_keys = self.custodians.keys.iter().chain(&self.administrators.keys);
        if let Some(key) = keys.chain(authority_keys.copied()).find(PublicKey::has_small_order) {
            return Err(GenesisError::SmallOrderKey(key));
        }
        for (authority, Authority { threshold, keys }) in
            [("custodians", &self.custodians), ("administrators", &self.administrators)]
        {
            require_unique("authority key", keys)?;
            if !(1..=keys.len()).contains(&usize::from(*threshold)) {
                let (threshold, key_count) = (*threshold, keys.len());
                return Err(GenesisError::InvalidThreshold { authority, threshold, key_count });
            }
        }
        let assets: Vec<_> = self.assets.iter().map(|name| name.to_ascii_uppercase()).collect();
        require_unique("asset", &assets)?;
        let names: Vec<_> =
            self.markets.iter().map(|market| market.name.to_ascii_uppercase()).collect();
        require_unique("market name", &names)?;
        require_unique("pair ID", self.markets.iter().map(|market| market.pair))?;
        self.markets.iter().try_for_each(|market| self.validate_market(market))?;
        self.dynamic_bands.iter().try_for_each(|bands| self.validate_bands(bands))
    }

    fn validate_bands(&self, bands: &InitialBands) -> Result<(), GenesisError> {
        require_unique("band of pair ID", bands.exceptions.iter().map(|band| band.pair))?;
        let pairs = BTreeSet::from_iter(self.markets.iter().map(|market| market.pair));
        let is_valid = self.get_initial_rules().has_capability(Capability::PriceProtection)
            && bands.default_ppm <= MAX_BAND_PPM
            && (bands.exceptions.iter())
                .all(|band| band.band_ppm <= MAX_BAND_PPM && pairs.contains(&band.pair));
        is_valid.then_some(()).ok_or(GenesisError::InvalidBands)
    }

    fn validate_market(&self, market: &Market) -> Result<(), GenesisError> {
        let cause = if self.get_group(market.shard).is_none() {
            "shard is not in shard_groups"
        } else if market.base.max(market.quote).0 as usize >= self.assets.len() {
            "base or quote is not in assets"
        } else if market.base == market.quote {
            "base and quote are the same asset"
        } else if market.tick_lot_value().is_none() {
            "tick_size × lot_size is not a positive amount with at most 18 decimal places"
        } else {
            return Ok(());
        };
        Err(GenesisError::InvalidMarket { name: market.name.clone(), cause })
    }
}
