//! The gateway's clients and their authentication.

use crate::config::{ClientSection, read_token_file};
use crate::error::{ApiResult, ErrorCode};
use crate::quota::Quota;
use crate::rate_limiter::RateLimiter;
use qcx_config::{ConfigError, KeyFile};
use qcx_protocol::{AccountId, SecretKey};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

/// An authenticated client.
#[derive(Debug)]
pub struct Principal {
    pub name: Arc<str>,
    pub account: AccountId,
    pub is_read_only: bool,
    pub quota: Quota,
    can_withdraw: bool,
    request_limiter: RateLimiter,
    cancellation_limiter: RateLimiter,
}

impl Principal {
    pub fn admit_read(&self) -> ApiResult<()> {
        self.request_limiter.admit_request(Instant::now())
    }

    /// A client that exceeds its limit with other requests can still lower its exposure.
    pub fn admit_command(&self, is_cancellation: bool) -> ApiResult<()> {
        let limiter =
            if is_cancellation { &self.cancellation_limiter } else { &self.request_limiter };
        limiter.admit_request(Instant::now())
    }

    pub fn check_withdrawal_permission(&self) -> ApiResult<()> {
        self.can_withdraw.then_some(()).ok_or_else(|| {
            let name = &self.name;
            ErrorCode::Forbidden
                .with_message(format!("client {name:?} needs can_withdraw = true in gateway.toml"))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Rest,
    WebSocket,
    Fix,
}

#[derive(Clone)]
pub struct Clients {
    /// Keyed by the hash of the token, so that the lookup time reveals nothing about tokens.
    principals: HashMap<blake3::Hash, Arc<Principal>>,
    pub account_keys: BTreeMap<AccountId, SecretKey>,
}

impl Clients {
    pub fn load(sections: &[ClientSection], listener_capacity: usize) -> Result<Self, ConfigError> {
        let mut clients = Self { principals: HashMap::new(), account_keys: BTreeMap::new() };
        for section @ ClientSection { name, account, key_file, token_file, .. } in sections {
            let key = KeyFile::load(key_file)?;
            let account_key = clients.account_keys.entry(*account).or_insert(key.to_secret_key());
            if account_key.public_key() != key.public_key() {
                let cause = format!("the clients of account {account} must share one key_file");
                return Err(ConfigError::new_invalid(key_file, cause));
            }
            let hash = blake3::hash(read_token_file(token_file)?.as_bytes());
            let principal = Principal {
                name: name[..].into(),
                account: *account,
                is_read_only: section.read_only,
                quota: Quota::new(listener_capacity),
                can_withdraw: section.can_withdraw,
                request_limiter: RateLimiter::new(section.max_requests_per_second),
                cancellation_limiter: RateLimiter::new(section.max_requests_per_second),
            };
            if let Some(other) = clients.principals.insert(hash, Arc::new(principal)) {
                let cause = format!("clients {:?} and {name:?} have the same token", other.name);
                return Err(ConfigError::new_invalid(token_file, cause));
            }
        }
        Ok(clients)
    }

    pub fn authenticate_token(&self, token: &[u8]) -> ApiResult<Arc<Principal>> {
        let principal = self.principals.get(&blake3::hash(token)).cloned();
        principal.ok_or_else(|| ErrorCode::Unauthenticated.with_message("the token is not valid"))
    }

    pub fn iter_principals(&self) -> impl Iterator<Item = &Arc<Principal>> {
        self.principals.values()
    }
}
