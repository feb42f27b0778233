//! The gateway's clients and their authentication.

use crate::config::{ClientSection, read_token_file};
use crate::error::{ApiResult, ErrorCode};
use crate::quota::Quota;
use crate::rate_limiter::RateLimiter;
use crate::switch_renewals::SwitchRenewals;
use qcx_config::{ConfigError, KeyFile};
use qcx_protocol::{AccountId, SecretKey};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::watch;

/// An authenticated client.
#[derive(Debug)]
pub struct Principal {
    pub name: Arc<str>,
    pub account: AccountId,
    pub is_read_only: bool,
    pub is_drop_copy: bool,
    pub bot: Option<NonZeroU8>,
    pub quota: Arc<Quota>,
    pub switch_renewals: SwitchRenewals,
    section: ClientSection,
    is_revoked: watch::Sender<bool>,
    cancellation_limiter: RateLimiter,
}

impl Principal {
    pub fn new(section: &ClientSection, listener_capacity: usize) -> Self {
        Self {
            name: section.name[..].into(),
            account: section.account,
            is_read_only: section.read_only,
            is_drop_copy: section.drop_copy,
            bot: section.bot,
            quota: Arc::new(Quota::new(listener_capacity, section.max_requests_per_second)),
            switch_renewals: Default::default(),
            section: section.clone(),
            is_revoked: Default::default(),
            cancellation_limiter: RateLimiter::new(section.max_requests_per_second),
        }
    }

    /// Returns once the client has been removed, or its token or settings have changed.
    pub async fn wait_for_revocation(&self) {
        // The sender is in `self`, so the channel cannot close.
        let _ = self.is_revoked.subscribe().wait_for(|&is_revoked| is_revoked).await;
    }

    pub fn check_not_revoked(&self) -> ApiResult<()> {
        let message = "the client was removed, or its token or settings have changed";
        let is_valid = !*self.is_revoked.borrow();
        is_valid.then_some(()).ok_or_else(|| ErrorCode::Unauthenticated.with_message(message))
    }

    /// A client that exceeds its limit with other requests can still lower its exposure.
    pub fn admit_command(&self, is_cancellation: bool) -> ApiResult<()> {
        if is_cancellation {
            self.cancellation_limiter.admit_request(Instant::now())
        } else {
            self.quota.admit_request()
        }
    }

    pub fn check_withdrawal_permission(&self) -> ApiResult<()> {
        self.section.can_withdraw.then_some(()).ok_or_else(|| {
            let name = &self.name;
            ErrorCode::Forbidden
                .with_message(format!("client {name:?} needs can_withdraw = true in gateway.toml"))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Rest,
    WebSocket,
    Fix,
}

impl Protocol {
    pub const ALL: [Self; 3] = [Self::Rest, Self::WebSocket, Self::Fix];
}

/// A client that reads market data, or one address at the public listener.
#[derive(Clone)]
pub struct Reader {
    pub quota: Arc<Quota>,
    pub is_anonymous: bool,
}

impl From<&Principal> for Reader {
    fn from(principal: &Principal) -> Self {
        Self { quota: principal.quota.clone(), is_anonymous: false }
    }
}

/// The current clients, which a change of the configuration file replaces.
pub type ClientRegistry = watch::Sender<Clients>;

#[derive(Default)]
pub struct Clients {
    /// Keyed by the hash of the token, so that the lookup time reveals nothing about tokens.
    principals: HashMap<blake3::Hash, Arc<Principal>>,
    principals_by_name: HashMap<Arc<str>, Arc<Principal>>,
    account_client_names: HashMap<AccountId, Vec<Arc<str>>>,
    pub account_keys: BTreeMap<AccountId, SecretKey>,
}

impl Clients {
    /// Loads `sections`. An unchanged client keeps its `Principal`, and thereby its connections.
    pub fn load_successor(
        &self,
        sections: &[ClientSection],
        listener_capacity: usize,
    ) -> Result<Self, ConfigError> {
        let mut clients = Self::default();
        for section @ ClientSection { name, account, key_file, token_file, .. } in sections {
            let key = KeyFile::load(key_file)?;
            let account_key = clients.account_keys.entry(*account).or_insert(key.to_secret_key());
            if account_key.public_key() != key.public_key() {
                let cause = format!("the clients of account {account} must share one key_file");
                return Err(ConfigError::new_invalid(key_file, cause));
            }
            let hash = blake3::hash(read_token_file(token_file)?.as_bytes());
            let principal = match self.principals.get(&hash) {
                Some(principal) if principal.section == *section => principal.clone(),
                _ => Arc::new(Principal::new(section, listener_capacity)),
            };
            clients.principals_by_name.insert(principal.name.clone(), principal.clone());
            clients.account_client_names.entry(*account).or_default().push(principal.name.clone());
            if let Some(other) = clients.principals.insert(hash, principal) {
                let cause = format!("clients {:?} and {name:?} have the same token", other.name);
                return Err(ConfigError::new_invalid(token_file, cause));
            }
        }
        Ok(clients)
    }

    /// Ends the connections of the clients that `successor` has removed or changed.
    pub fn revoke_replaced(&self, successor: &Self) {
        for (hash, principal) in &self.principals {
            if !successor.principals.get(hash).is_some_and(|other| Arc::ptr_eq(principal, other)) {
                principal.is_revoked.send_replace(true);
            }
        }
    }

    pub fn find_principal(&self, name: &str) -> Option<Arc<Principal>> {
        self.principals_by_name.get(name).cloned()
    }

    pub fn list_client_names(&self, account: AccountId) -> Vec<Arc<str>> {
        self.account_client_names.get(&account).cloned().unwrap_or_default()
    }

    pub fn authenticate_token(&self, token: &[u8]) -> ApiResult<Arc<Principal>> {
        let principal = self.principals.get(&blake3::hash(token)).cloned();
        principal.ok_or_else(|| ErrorCode::Unauthenticated.with_message("the token is not valid"))
    }

    pub fn iter_principals(&self) -> impl Iterator<Item = &Arc<Principal>> {
        self.principals.values()
    }
}
