//! Halts, delistings, frozen accounts and replaced keys.

use super::ReferenceShard;
use super::listing::Listing;
use super::venue::{AccountKeys, require_that};
use qcx_protocol::controls::Authorities;
use qcx_protocol::event::{Authorizer, Side};
use qcx_protocol::genesis::{Authority, Market};
use qcx_protocol::outcome::RejectReason::{self, *};
use qcx_protocol::outcome::RemovalCause;
use qcx_protocol::rules::{MarketRules, MarketStatus, RulesVersion};
use qcx_protocol::*;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Setting {
    VenueStatus,
    Authority(Authorizer),
    Freeze(AccountId),
    OwnerKey(AccountId),
    Rules(PairId),
    Mode(PairId),
    Band(PairId),
    BandWindow(PairId),
    FeeTier(AccountId),
}

#[derive(Clone, Debug)]
pub struct Controls {
    pub venue_status: MarketStatus,
    pub authorities: Authorities,
    pub delisted_pairs: BTreeSet<PairId>,
    pub frozen_accounts: BTreeSet<AccountId>,
    /// Every executed change, with the earlier of its `proposed_at` and its execution time.
    changes: Vec<(Setting, Timestamp)>,
}

impl Controls {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            venue_status: MarketStatus::Open,
            authorities: Authorities::from_genesis(genesis),
            delisted_pairs: BTreeSet::new(),
            frozen_accounts: BTreeSet::new(),
            changes: Vec::new(),
        }
    }

    fn has_change(&self, setting: Setting) -> bool {
        self.changes.iter().any(|change| change.0 == setting)
    }

    pub(super) fn find_latest_change(&self, setting: Setting) -> Timestamp {
        let changes = self.changes.iter().filter(|change| change.0 == setting);
        changes.map(|change| change.1).max().unwrap_or(Timestamp::ZERO)
    }

    pub(super) fn check_order(
        &self,
        setting: Setting,
        proposed_at: Timestamp,
    ) -> Result<(), RejectReason> {
        let mut changes = self.changes.iter().filter(|change| change.0 == setting);
        require_that(changes.all(|change| change.1 <= proposed_at), Superseded)
    }
}

impl ReferenceShard {
    pub(super) fn record_change(&mut self, setting: Setting, proposed_at: Timestamp) {
        self.controls.changes.push((setting, proposed_at.min(self.time)));
    }

    pub(super) fn apply_venue_status(&self, mut listing: Listing) -> Listing {
        listing.rules.status = listing.rules.status.max(self.controls.venue_status);
        listing
    }

    pub(super) fn find_current_listing(&self, pair: PairId) -> Result<Listing, RejectReason> {
        require_that(!self.controls.delisted_pairs.contains(&pair), PairDelisted)?;
        self.listings.get(&pair).copied().ok_or(UnknownPair)
    }

    pub(super) fn check_not_frozen(&self, account: AccountId) -> Result<(), RejectReason> {
        require_that(!self.controls.frozen_accounts.contains(&account), AccountFrozen)
    }

    pub(super) fn set_venue_status(
        &mut self,
        status: MarketStatus,
        proposed_at: Timestamp,
    ) -> Result<(), RejectReason> {
        use MarketStatus::{CancelOnly, Halted, Open};
        if let (Halted, Open | CancelOnly) | (CancelOnly, Open) =
            (self.controls.venue_status, status)
        {
            self.controls.check_order(Setting::VenueStatus, proposed_at)?;
        }
        self.record_change(Setting::VenueStatus, proposed_at);
        self.controls.venue_status = status;
        Ok(())
    }

    pub(super) fn accept_authority(
        &mut self,
        role: Authorizer,
        authority: &Authority,
        proposed_at: Timestamp,
    ) -> Result<(), RejectReason> {
        self.controls.check_order(Setting::Authority(role), proposed_at)?;
        require_that(authority.is_valid(), InvalidAuthority)?;
        self.record_change(Setting::Authority(role), proposed_at);
        Ok(())
    }

    fn remove_account_orders(&mut self, account: AccountId, cause: RemovalCause) {
        for order in Vec::from_iter(self.book.iter_account(account, OrderNumber(0))) {
            self.remove_order(account, order, cause);
        }
    }

    pub(super) fn set_frozen(
        &mut self,
        account: AccountId,
        is_frozen: bool,
        proposed_at: Timestamp,
    ) -> Result<(), RejectReason> {
        if is_frozen {
            self.controls.frozen_accounts.insert(account);
            self.remove_account_orders(account, RemovalCause::AccountFrozen);
        } else {
            self.controls.check_order(Setting::Freeze(account), proposed_at)?;
            self.controls.frozen_accounts.remove(&account);
        }
        self.record_change(Setting::Freeze(account), proposed_at);
        Ok(())
    }

    pub(super) fn set_owner_key(
        &mut self,
        account: AccountId,
        owner_key: PublicKey,
        proposed_at: Timestamp,
        is_for_existing_account: bool,
    ) -> Result<(), RejectReason> {
        require_that(!owner_key.has_small_order(), InvalidKey)?;
        if self.rules_version >= RulesVersion::V4 && self.is_registered(account) {
            let has_proposal_time = self.controls.has_change(Setting::OwnerKey(account));
            require_that(has_proposal_time || is_for_existing_account, Superseded)?;
        }
        self.controls.check_order(Setting::OwnerKey(account), proposed_at)?;
        self.record_change(Setting::OwnerKey(account), proposed_at);
        self.accounts.insert(account, AccountKeys::new(owner_key));
        if let Some(history) = self.get_history_mut(account) {
            history.owner_replacement = Some(proposed_at);
        }
        self.dead_man_deadlines.retain(|switch, _| switch.0 != account);
        self.remove_account_orders(account, RemovalCause::OwnerKeyReplaced);
        Ok(())
    }

    pub(super) fn set_rules(
        &mut self,
        pair: PairId,
        rules: MarketRules,
        expected_rules: Option<&MarketRules>,
        proposed_at: Option<Timestamp>,
    ) -> Result<(), RejectReason> {
        let (mut listing, setting) = (self.find_current_listing(pair)?, Setting::Rules(pair));
        let is_expected = expected_rules.is_none_or(|expected| *expected == listing.rules);
        let is_halt = rules.status >= listing.rules.status
            && MarketRules { status: listing.rules.status, ..rules } == listing.rules;
        let is_ordered = proposed_at.is_some() || expected_rules.is_some();
        if is_ordered && !is_halt && self.controls.has_change(setting) {
            require_that(is_expected, RulesChanged)?;
            self.controls.check_order(setting, proposed_at.unwrap_or(Timestamp::ZERO))?;
        }
        require_that(rules.is_valid(), InvalidRules)?;
        require_that(is_expected, RulesChanged)?;
        listing.rules = rules;
        self.listings.insert(pair, listing);
        if let Some(proposed_at) = proposed_at {
            self.record_change(setting, proposed_at);
        }
        Ok(())
    }

    pub(super) fn delist_pair(&mut self, pair: PairId) -> Result<(), RejectReason> {
        let mut listing = self.find_current_listing(pair)?;
        listing.rules.status = MarketStatus::Halted;
        self.listings.insert(pair, listing);
        self.controls.delisted_pairs.insert(pair);
        for side in [Side::Buy, Side::Sell] {
            for (account, order) in Vec::from_iter(self.book.iter_side(pair, side, None)) {
                self.remove_order(account, order, RemovalCause::PairDelisted);
            }
        }
        for side in [Side::Buy, Side::Sell] {
            for ((account, _), stop) in Vec::from_iter(self.book.iter_stops(pair, side)) {
                self.remove_order(account, stop.order, RemovalCause::PairDelisted);
            }
        }
        Ok(())
    }

    pub(super) fn change_tick_size(
        &mut self,
        pair: PairId,
        successor: PairId,
        tick_size: Amount,
    ) -> Result<(), RejectReason> {
        let mut rules = self.find_current_listing(pair)?.rules;
        let market = self.markets.iter().find(|market| market.pair == pair).ok_or(UnknownPair)?;
        if let Some(band) = &mut rules.price_band
            && tick_size.0 > 0
        {
            let [min_value, max_value] = [band.min, band.max].map(|price| {
                let value = WideAmount::from_steps(market.tick_size, price.0);
                let is_clamped = self.rules_version < RulesVersion::V5;
                if is_clamped { value.min(Amount(u128::MAX).into()) } else { value }
            });
            let get_value = |price: u64| WideAmount::from_steps(tick_size, price);
            let [floor, max] = [min_value, max_value].map(|value| find_floor(value, tick_size));
            let min = floor.checked_add((get_value(floor) < min_value).into());
            let (min, max) = min.filter(|&min| min <= max).map_or((1, 0), |min| (min, max));
            (band.min, band.max) = (Price(min), Price(max));
        }
        let old_tick = market.tick_size;
        self.add_pair(&Market { pair: successor, tick_size, ..market.clone() }, rules, Some(pair))?;
        if self.rules_version >= RulesVersion::V6 {
            self.copy_recent_prices(pair, successor, |price| {
                Price(find_floor(WideAmount::from_steps(old_tick, price.0), tick_size).max(1))
            });
        }
        self.delist_pair(pair)
    }
}

/// Returns the largest price in ticks of `tick_size` that does not exceed `value`.
fn find_floor(value: WideAmount, tick_size: Amount) -> u64 {
    (0..u64::BITS).rev().map(|bit| 1 << bit).fold(0, |price, bit| {
        if WideAmount::from_steps(tick_size, price | bit) <= value { price | bit } else { price }
    })
}
