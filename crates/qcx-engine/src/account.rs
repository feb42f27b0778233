//! An account's keys, used event numbers and feed position in one shard.

use crate::book::NO_BOT;
use crate::collections::{NumberSet, PagedVec, PrefetchQueue};
use crate::controls::{AccountControlState, FeeTierState};
use crate::grants::GrantState;
use crate::metering::AccountScanBudget;
use crate::number_zones::{Zone, ZoneState, is_future_number};
use crate::tags::RecentTags;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::{ApiKey, Authorizer, Scopes};
use qcx_protocol::fees::FeeRates;
use qcx_protocol::funds::RecentTransfers;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{AccountId, Digest, OrderNumber, PublicKey, Timestamp};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use triomphe::Arc;

/// Ranges of order numbers that are kept in addition to one per event of the last period.
const MIN_RETAINED_RANGES: u64 = 128;
/// The bound in every number space: 10 s of 50,000 events/s with no two consecutive numbers.
const MAX_RETAINED_RANGES: u64 = 1 << 19;
const RETENTION_PERIOD: Duration = Duration::from_secs(60);

/// A position in `Accounts`. Accounts are never removed.
pub(crate) type AccountIndex = u32;
pub(crate) type Accounts = PagedVec<Account, 15>;

/// Equivalent to `accounts.iter`, with the cache misses of many accounts overlapped.
pub(crate) fn iter_prefetched(accounts: &Accounts) -> impl ExactSizeIterator<Item = &Account> {
    const PREFETCH_COUNT: u32 = 64;
    accounts.iter().enumerate().map(|(index, account)| {
        let index = index as AccountIndex;
        if index.is_multiple_of(PREFETCH_COUNT) {
            let queue = &mut PrefetchQueue::default();
            let window =
                (index..accounts.len()).take(PREFETCH_COUNT as usize).map(|index| &accounts[index]);
            for account in window.clone() {
                queue.push_value(&*account.settings);
                account.prefetch_contents(queue);
            }
            queue.flush();
            window.for_each(|account| account.prefetch_nested_contents(queue));
            queue.flush();
        }
        account
    })
}

#[derive(Clone, Default)]
#[repr(align(64))]
pub(crate) struct Account {
    pub id: AccountId,
    /// `None` until registration. An approved event can use a number before that.
    pub owner_key: Option<PublicKey>,
    /// In key order. Every leaf reads them, and `None` saves most accounts that cache miss.
    pub api_keys: Option<Arc<Vec<ApiKey>>>,
    pub feed_index: u64,
    pub order_numbers: NumberSet,
    pub retention_period_end: Timestamp,
    /// Order numbers used in the current retention period.
    pub period_event_count: u32,
    /// A copy of `AccountControlState::is_frozen`, in memory that every order reads anyway.
    pub is_frozen: bool,
    /// Whether `Settings::fee_tier` has a tier, for the same reason.
    pub has_fee_tier: bool,
    pub settings: Arc<Settings>,
}

const _: () = assert!(size_of::<Account>() == 128);

/// The fields that an order does not use.
#[derive(Clone, Default)]
pub(crate) struct Settings {
    pub dead_man_deadline: Option<Timestamp>,
    /// The armed dead-man switches, by bot.
    pub bot_deadlines: BTreeMap<u8, Timestamp>,
    pub management_numbers: NumberSet,
    pub custodian_numbers: NumberSet,
    pub administrator_numbers: NumberSet,
    /// A new number space gets an entry with its second zone or its first future number.
    pub number_zones: BTreeMap<Authorizer, Box<ZoneState>>,
    pub tags: Option<Box<RecentTags>>,
    pub scan_budget: AccountScanBudget,
    pub controls: Option<Box<AccountControlState>>,
    pub grants: Option<Box<GrantState>>,
    pub recent_transfers: Option<Box<RecentTransfers>>,
    pub fee_tier: FeeTierState,
    /// The digests of the latest withdrawals, oldest first.
    pub withdrawals: Option<Arc<VecDeque<Digest>>>,
}

impl Account {
    pub fn new(id: AccountId) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn settings_mut(&mut self) -> &mut Settings {
        Arc::make_mut(&mut self.settings)
    }

    #[inline]
    pub fn get_fee_tier(&self) -> Option<FeeRates> {
        if self.has_fee_tier { self.settings.fee_tier.tier } else { None }
    }

    pub fn set_fee_tier(&mut self, state: FeeTierState) {
        self.has_fee_tier = state.tier.is_some();
        self.settings_mut().fee_tier = state;
    }

    /// Lists the deadline of each armed dead-man switch with its bot.
    pub fn list_deadlines(&self) -> impl Iterator<Item = (u8, Timestamp)> {
        let bots = self.settings.bot_deadlines.iter().map(|(&bot, &time)| (bot, time));
        self.settings.dead_man_deadline.map(|time| (NO_BOT, time)).into_iter().chain(bots)
    }

    /// Returns the switch's previous deadline.
    pub fn replace_deadline(&mut self, bot: u8, deadline: Option<Timestamp>) -> Option<Timestamp> {
        let settings = self.settings_mut();
        match (bot, deadline) {
            (NO_BOT, _) => std::mem::replace(&mut settings.dead_man_deadline, deadline),
            (_, Some(deadline)) => settings.bot_deadlines.insert(bot, deadline),
            (_, None) => settings.bot_deadlines.remove(&bot),
        }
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

    /// Prefetches the allocations that an order reads through the account's own pointers, and
    /// returns whether there are any.
    #[inline]
    pub fn prefetch_contents(&self, queue: &mut PrefetchQueue) -> bool {
        let keys = self.api_keys.as_deref().inspect(|&keys| queue.push_value(keys));
        self.order_numbers.prefetch_ranges(queue) || keys.is_some()
    }

    /// Prefetches what the allocations of `prefetch_contents` point to.
    #[inline]
    pub fn prefetch_nested_contents(&self, queue: &mut PrefetchQueue) {
        self.order_numbers.prefetch_last_chunk(queue);
        queue.push_prefix(self.api_keys());
    }

    /// All used numbers without `Capability::NumberZones`, and with it those of the last event's zone.
    fn get_active_numbers(&self, authorizer: Authorizer) -> &NumberSet {
        match authorizer {
            Authorizer::Account => &self.order_numbers,
            Authorizer::AccountManagement => &self.settings.management_numbers,
            Authorizer::Custodians => &self.settings.custodian_numbers,
            Authorizer::Administrators => &self.settings.administrator_numbers,
        }
    }

    fn get_active_numbers_mut(&mut self, authorizer: Authorizer) -> &mut NumberSet {
        match authorizer {
            Authorizer::Account => &mut self.order_numbers,
            Authorizer::AccountManagement => &mut self.settings_mut().management_numbers,
            Authorizer::Custodians => &mut self.settings_mut().custodian_numbers,
            Authorizer::Administrators => &mut self.settings_mut().administrator_numbers,
        }
    }

    fn find_zones(&self, authorizer: Authorizer) -> Option<&ZoneState> {
        self.settings.number_zones.get(&authorizer).map(Box::as_ref)
    }

    #[cold]
    fn update_zones(
        &mut self,
        authorizer: Authorizer,
        update: impl FnOnce(&mut ZoneState, &mut NumberSet),
    ) {
        let mut active = std::mem::take(self.get_active_numbers_mut(authorizer));
        update(self.settings_mut().number_zones.entry(authorizer).or_default(), &mut active);
        *self.get_active_numbers_mut(authorizer) = active;
    }

    /// Converts the number spaces for `Capability::NumberZones`.
    pub fn partition_numbers(&mut self) {
        use Authorizer::*;
        for authorizer in [Account, AccountManagement, Custodians, Administrators] {
            if self.get_active_numbers(authorizer).highest().is_some() {
                self.update_zones(authorizer, |zones, active| {
                    *zones = ZoneState::from_unpartitioned(active)
                });
            }
        }
    }

    /// Returns the set that decides whether `number` is used.
    #[inline]
    pub fn get_used_numbers(
        &self,
        authorizer: Authorizer,
        number: OrderNumber,
        rules: RulesVersion,
    ) -> &NumberSet {
        let (active, zone) = (self.get_active_numbers(authorizer), Zone::from_number(number.0));
        if !rules.has_capability(Capability::NumberZones) || Zone::from_set(active) == Some(zone) {
            return active;
        }
        self.find_zones(authorizer)
            .map_or(NumberSet::EMPTY, |zones| &zones.inactive_sets[zone as usize])
    }

    pub fn get_highest_order_number(&self) -> Option<OrderNumber> {
        let zones = self.find_zones(Authorizer::Account).into_iter();
        let sets = zones.flat_map(|zones| &zones.inactive_sets).chain([&self.order_numbers]);
        sets.filter_map(NumberSet::highest).max().map(OrderNumber)
    }

    #[inline]
    pub fn exceeds_future_quota(
        &self,
        authorizer: Authorizer,
        number: OrderNumber,
        time: Timestamp,
        rules: RulesVersion,
    ) -> bool {
        is_future_number(number.0, time)
            && self.find_zones(authorizer).is_some_and(|zones| {
                !zones.has_future_quota(self.get_used_numbers(authorizer, number, rules), time)
            })
    }

    /// Returns `false` if `number` is used or below the floor.
    pub fn use_number(
        &mut self,
        authorizer: Authorizer,
        OrderNumber(number): OrderNumber,
        time: Timestamp,
        rules: RulesVersion,
    ) -> bool {
        let mut max_floor = u64::MAX;
        if rules.has_capability(Capability::NumberZones) {
            self.prepare_zone(authorizer, number, time);
            max_floor = Zone::from_number(number).get_max_floor(time);
        }
        let numbers = self.get_active_numbers_mut(authorizer);
        if !numbers.insert(number) {
            return false;
        }
        numbers.raise_floor(MAX_RETAINED_RANGES, max_floor);
        if authorizer == Authorizer::Account {
            self.update_retention(time, max_floor);
        }
        true
    }

    /// Activates the zone of `number`, and counts `number` if it is a future number.
    fn prepare_zone(&mut self, authorizer: Authorizer, number: u64, time: Timestamp) {
        let zone = Zone::from_number(number);
        let is_active = match Zone::from_set(self.get_active_numbers(authorizer)) {
            Some(active_zone) => active_zone == zone,
            None => self.find_zones(authorizer).is_none(),
        };
        if !is_active {
            self.update_zones(authorizer, |zones, active| zones.activate_zone(zone, active));
        }
        let highest = self.get_active_numbers(authorizer).highest().unwrap_or(0);
        if is_future_number(highest.max(number), time) {
            self.update_zones(authorizer, |zones, active| {
                zones.update_future_count(active, number, time)
            });
        }
    }

    /// Sizes the window to the account's own rate, so that memory follows traffic and not age.
    fn update_retention(&mut self, time: Timestamp, max_floor: u64) {
        if time >= self.retention_period_end {
            let retained_count = MIN_RETAINED_RANGES + u64::from(self.period_event_count);
            self.order_numbers.raise_floor(retained_count, max_floor);
            if self.find_zones(Authorizer::Account).is_some() {
                self.update_zones(Authorizer::Account, |zones, _| {
                    zones.raise_floors(retained_count, time)
                });
            }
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
            && (self.settings.number_zones.iter())
                .all(|(&authorizer, zones)| zones.is_valid(self.get_active_numbers(authorizer)))
            && self.api_keys().is_sorted_by(|left, right| left.key < right.key)
            && (self.settings.grants.iter())
                .all(|grants| grants.by_key.keys().all(|key| self.find_key(key).is_ok()))
    }
}
