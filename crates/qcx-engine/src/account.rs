//! An account's keys, used event numbers and feed position in one shard.

use crate::collections::{NumberSet, PagedVec};
use crate::extension::AccountExtension;
use qcx_protocol::event::{ApiKey, Authorizer, Scopes};
use qcx_protocol::{AccountId, OrderNumber, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use triomphe::Arc;

/// Ranges of order numbers that are kept in addition to one per event of the last period.
const MIN_RETAINED_RANGES: u64 = 128;
/// The bound in every number space: 10 s of 50,000 events/s with no two consecutive numbers.
const MAX_RETAINED_RANGES: u64 = 1 << 19;
const RETENTION_PERIOD: Duration = Duration::from_secs(60);

/// A position in `Accounts`. Accounts are never removed.
pub(crate) type AccountIndex = u32;
pub(crate) type Accounts = PagedVec<Account, 36>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Account {
    pub id: AccountId,
    /// `None` until registration. An approved event can use a number before that.
    pub owner_key: Option<PublicKey>,
    /// In key order. Every leaf reads them, and `None` saves most accounts that cache miss.
    api_keys: Option<Arc<Vec<ApiKey>>>,
    pub feed_index: u64,
    order_numbers: NumberSet,
    retention_period_end: Timestamp,
    /// Order numbers used in the current retention period.
    period_event_count: u32,
    pub settings: Arc<Settings>,
}

/// The fields that an order does not use.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub dead_man_deadline: Option<Timestamp>,
    management_numbers: NumberSet,
    custodian_numbers: NumberSet,
    administrator_numbers: NumberSet,
    #[serde(skip)]
    pub extension: AccountExtension,
}

impl Account {
    pub fn new(id: AccountId) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn settings_mut(&mut self) -> &mut Settings {
        Arc::make_mut(&mut self.settings)
    }

    pub fn api_keys(&self) -> &[ApiKey] {
        self.api_keys.as_ref().map_or(&[], |keys| keys)
    }

    pub fn api_keys_mut(&mut self) -> &mut Vec<ApiKey> {
        Arc::make_mut(self.api_keys.get_or_insert_default())
    }

    /// Returns the index of `key` in `api_keys`, or the index at which to insert it.
    pub fn find_key(&self, key: &PublicKey) -> Result<usize, usize> {
        self.api_keys().binary_search_by(|api_key| api_key.key.cmp(key))
    }

    pub fn is_owner(&self, key: &PublicKey) -> bool {
        self.owner_key.as_ref() == Some(key)
    }

    /// An unknown key has no scope.
    pub fn get_scopes(&self, key: &PublicKey) -> Scopes {
        if self.is_owner(key) {
            return Scopes::ALL;
        }
        let index = self.find_key(key);
        index.map(|index| self.api_keys()[index].scopes).unwrap_or_default()
    }

    /// Lists the owner key and then the API keys.
    pub fn list_keys(&self) -> impl Iterator<Item = ApiKey> {
        let owner = self.owner_key.map(|key| ApiKey { key, scopes: Scopes::ALL });
        owner.into_iter().chain(self.api_keys().iter().copied())
    }

    pub fn order_numbers(&self) -> &NumberSet {
        &self.order_numbers
    }

    pub fn get_used_numbers(&self, authorizer: Authorizer) -> &NumberSet {
        match authorizer {
            Authorizer::Account => &self.order_numbers,
            Authorizer::AccountManagement => &self.settings.management_numbers,
            Authorizer::Custodians => &self.settings.custodian_numbers,
            Authorizer::Administrators => &self.settings.administrator_numbers,
        }
    }

    /// Returns `false` if `number` is used or below the floor.
    pub fn use_number(
        &mut self,
        authorizer: Authorizer,
        number: OrderNumber,
        time: Timestamp,
    ) -> bool {
        let numbers = match authorizer {
            Authorizer::Account => &mut self.order_numbers,
            Authorizer::AccountManagement => &mut self.settings_mut().management_numbers,
            Authorizer::Custodians => &mut self.settings_mut().custodian_numbers,
            Authorizer::Administrators => &mut self.settings_mut().administrator_numbers,
        };
        if !numbers.insert(number.0) {
            return false;
        }
        numbers.raise_floor(MAX_RETAINED_RANGES);
        if authorizer == Authorizer::Account {
            self.update_retention(time);
        }
        true
    }

    /// Sizes the window to the account's own rate, so that memory follows traffic and not age.
    fn update_retention(&mut self, time: Timestamp) {
        if time >= self.retention_period_end {
            self.order_numbers
                .raise_floor(MIN_RETAINED_RANGES + u64::from(self.period_event_count));
            self.period_event_count = 0;
            self.retention_period_end = time + RETENTION_PERIOD;
        }
        self.period_event_count = self.period_event_count.saturating_add(1);
    }

    /// Checks a decoded account.
    pub fn is_valid(&self) -> bool {
        let Settings { management_numbers, custodian_numbers, administrator_numbers, .. } =
            &*self.settings;
        let sets =
            [&self.order_numbers, management_numbers, custodian_numbers, administrator_numbers];
        sets.into_iter().all(NumberSet::is_valid)
            && self.api_keys().is_sorted_by(|left, right| left.key < right.key)
    }
}
