//! A deterministic venue with publicly known keys, for tests and simulations.

use crate::committee::Operator;
use crate::genesis::{Authority, GENESIS_FORMAT_VERSION, Market};
use crate::hash::HashDomain;
use crate::*;

pub fn derive_test_seed(role: &str, index: u64) -> [u8; 32] {
    HashDomain::new("qcx/1/test-key").hash_value(&(role, index)).0
}

/// `create_test_genesis` uses the roles `operator`, `tls`, `custodian` and `administrator`.
pub fn derive_test_key(role: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(&derive_test_seed(role, index))
}

/// Shard `i` is in group `i % group_count` and lists pair `i`, named `A<i>-USD`, with a tick and a
/// lot of 1. USD is asset 0 and `A<i>` is asset `i + 1`. Both authorities are 2 of 3.
pub fn create_test_genesis(shard_count: u16, group_count: u16) -> Genesis {
    let create_authority = |role: &str| Authority {
        threshold: 2,
        keys: (0..3).map(|index| derive_test_key(role, index).public_key()).collect(),
    };
    let create_market = |index: u16| Market {
        pair: PairId(index.into()),
        name: format!("A{index}-USD"),
        shard: ShardId(index),
        base: AssetId(u32::from(index) + 1),
        quote: AssetId(0),
        tick_size: Amount::ONE,
        lot_size: Amount::ONE,
    };
    let base_assets = (0..shard_count).map(|index| format!("A{index}"));
    Genesis {
        format_version: GENESIS_FORMAT_VERSION,
        name: "test".to_owned(),
        checkpoint_interval: genesis::DEFAULT_CHECKPOINT_INTERVAL,
        shard_groups: (0..shard_count).map(|index| GroupId(index % group_count)).collect(),
        assets: std::iter::once("USD".to_owned()).chain(base_assets).collect(),
        operators: std::array::from_fn(|index| Operator {
            name: format!("operator-{index}"),
            signing_key: derive_test_key("operator", index as u64).public_key(),
            tls_key: derive_test_key("tls", index as u64).public_key(),
        }),
        custodians: create_authority("custodian"),
        administrators: create_authority("administrator"),
        markets: (0..shard_count).map(create_market).collect(),
    }
}
