//! The state that custodians and administrators control, as queries return it.
//!
//! Whoever holds approvals chooses when they execute. So that an unused one cannot undo a later
//! decision, an action with `proposed_at` is rejected if a change of the same setting that was
//! proposed later has executed. An action that only restricts trading is exempt, so that a halt or
//! a freeze that was signed in advance always works.

use crate::event::Authorizer;
use crate::genesis::Authority;
use crate::rules::MarketStatus;
use crate::{Genesis, PairId, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The approvals of this many keys fit one request.
pub const MAX_AUTHORITY_KEYS: usize = 64;

impl Authority {
    /// Whether this authority may replace another.
    pub fn is_valid(&self) -> bool {
        (1..=self.keys.len()).contains(&self.threshold.into())
            && self.keys.len() <= MAX_AUTHORITY_KEYS
            && BTreeSet::from_iter(&self.keys).len() == self.keys.len()
            && !self.keys.iter().any(PublicKey::has_small_order)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorities {
    pub custodians: Authority,
    pub administrators: Authority,
}

impl Authorities {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            custodians: genesis.custodians.clone(),
            administrators: genesis.administrators.clone(),
        }
    }

    /// Returns `None` if an account's key authorizes the events of `authorizer`.
    pub fn get_authority(&self, authorizer: Authorizer) -> Option<&Authority> {
        match authorizer {
            Authorizer::Custodians => Some(&self.custodians),
            Authorizer::Administrators => Some(&self.administrators),
            Authorizer::Account | Authorizer::AccountManagement => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardControls {
    pub venue_status: MarketStatus,
    pub authorities: Authorities,
    /// In listing order.
    pub pairs: Vec<PairControls>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairControls {
    pub pair: PairId,
    /// The pair's own status. `Query::Markets` returns the stricter of it and `venue_status`.
    pub status: MarketStatus,
    pub is_delisted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountControls {
    /// `None` if the account is not registered in the shard.
    pub owner_key: Option<PublicKey>,
    pub is_frozen: bool,
    /// The armed dead-man switches of the account's bots, in bot order.
    pub bot_deadlines: Vec<BotDeadline>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BotDeadline {
    pub bot: u8,
    pub deadline: Timestamp,
}
