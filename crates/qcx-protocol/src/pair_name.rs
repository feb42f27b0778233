//! Gives each pair name one shard, although no shard sees another's listings.
//!
//! A name has one *name shard*, which either lists the pair or reserves the name for the shard that
//! does. That decision is permanent, and clients ignore a listing of the name in any other shard.

use crate::capability::Capability;
use crate::hash::HashDomain;
use crate::{Genesis, ShardId};
use serde::{Deserialize, Serialize};

const PAIR_NAME_DOMAIN: HashDomain = HashDomain::new("qcx/1/pair-name");

/// The result of an `Action::ListPair` for another shard, in the name shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservedName {
    /// The pair's name in ASCII upper case.
    pub name: String,
    pub shard: ShardId,
}

/// Returns the name shard of a `name` that the genesis lacks. ASCII case is ignored.
pub fn compute_name_shard(name: &str, shard_count: usize) -> ShardId {
    let digest = PAIR_NAME_DOMAIN.hash_value(&name.to_ascii_uppercase());
    let hash = u64::from_le_bytes(digest.0.as_chunks().0[0]);
    ShardId((hash % shard_count as u64) as u16)
}

impl Genesis {
    /// Returns the shard that decides which shard has the pair `name`.
    pub fn get_name_shard(&self, name: &str) -> ShardId {
        let market = self.find_market(name);
        market.map_or_else(
            || compute_name_shard(name, self.shard_groups.len()),
            |market| market.shard,
        )
    }

    /// Whether the venue began under rules that let any shard list a name without a reservation.
    pub fn may_have_unreserved_names(&self) -> bool {
        !self.get_initial_rules().has_capability(Capability::PairNameReservation)
    }
}
