//! Listing and delisting a pair, and changing its tick size.

use super::{ActionResult, ShardEngine, reject_if};
use crate::book::LevelKey;
use crate::market::{MarketIndex, is_valid_text};
use crate::protection::ProtectionState;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::Side;
use qcx_protocol::genesis::Market;
use qcx_protocol::outcome::{Outcome, RejectReason, RemovalCause};
use qcx_protocol::pair_name::compute_name_shard;
use qcx_protocol::rules::{Listing, MarketRules, MarketStatus, PriceBand};
use qcx_protocol::{Amount, PairId, Price, WideAmount};

impl ShardEngine {
    /// Returns the multiples of `new_tick` in `band`. If there are none, the result is not valid.
    fn convert_band(&self, band: PriceBand, old_tick: Amount, new_tick: Amount) -> PriceBand {
        let [(_, min), (max, _)] = [band.min, band.max].map(|price| {
            let mut value = WideAmount::from_steps(old_tick, price.0);
            if !self.has_capability(Capability::ExactBandConversion) {
                value = value.min(Amount(u128::MAX).into());
            }
            value.round_to_steps(new_tick.max(Amount(1)))
        });
        // A maximum above the largest price admits the same orders as the largest price.
        let (min, max) = min.map_or((1, 0), |min| (min, max.unwrap_or(u64::MAX)));
        PriceBand { min: Price(min), max: Price(max) }
    }

    /// Rounds each recent price of `market` down to a multiple of `new_tick`, within the valid prices.
    fn convert_protection(&self, market: MarketIndex, new_tick: Amount) -> ProtectionState {
        let state = self.get_protection(market);
        if !self.has_capability(Capability::TickChangeKeepsPrices) {
            return ProtectionState::new(state.protection);
        }
        let old_tick = self.markets.catalog().listings[usize::from(market)].market.tick_size;
        state.convert_prices(|price| {
            let (floor, _) = WideAmount::from_steps(old_tick, price).round_to_steps(new_tick);
            floor.unwrap_or(u64::MAX).max(1)
        })
    }

    pub(super) fn find_listed_market(&self, pair: PairId) -> Result<MarketIndex, RejectReason> {
        reject_if(self.controls.delisted_pairs.contains(&pair), RejectReason::PairDelisted)?;
        self.markets.find_pair(pair).ok_or(RejectReason::UnknownPair)
    }

    /// `market` may have the name of a delisted pair, or of the listed `predecessor`, which it delists.
    pub(super) fn list_pair(
        &mut self,
        market: &Market,
        rules: &MarketRules,
        predecessor: Option<PairId>,
    ) -> ActionResult {
        if market.shard != self.shard
            && self.has_capability(Capability::PairNameReservation)
            && compute_name_shard(&market.name, self.venue.genesis.shard_groups.len()) == self.shard
        {
            return self.reserve_pair_name(market);
        }
        let is_reserved = self.reserved_names.contains_key(&market.name.to_ascii_uppercase());
        reject_if(is_reserved, RejectReason::AlreadyListed)?;
        let delisted_pairs = &self.controls.delisted_pairs;
        let is_name_reusable = |pair| delisted_pairs.contains(&pair) || Some(pair) == predecessor;
        self.markets.add_pair(&self.venue, self.shard, market, rules, is_name_reusable)?;
        self.books.levels.add_market();
        let state = match predecessor {
            Some(pair) => {
                let index = self.find_listed_market(pair)?;
                self.delist_pair(pair)?;
                self.convert_protection(index, market.tick_size)
            }
            None => ProtectionState::new(self.venue.genesis.get_initial_protection(market.pair)),
        };
        self.protections.push(state);
        // A name's last status is that of its latest listing.
        self.publish_status((self.protections.len() - 1) as MarketIndex);
        Ok(Outcome::Applied)
    }

    /// Assigns the name of `market` to its shard for good. Repeating that changes nothing.
    fn reserve_pair_name(&mut self, market: &Market) -> ActionResult {
        let name = market.name.to_ascii_uppercase();
        let mut listings = self.markets.catalog().listings.iter();
        let is_listed = listings.any(|listing| listing.market.name.eq_ignore_ascii_case(&name))
            || self.venue.genesis.find_market(&name).is_some();
        let reserved_shard = self.reserved_names.get(&name);
        reject_if(
            is_listed || reserved_shard.is_some_and(|&shard| shard != market.shard),
            RejectReason::AlreadyListed,
        )?;
        let is_valid = is_valid_text(&name) && self.venue.genesis.get_group(market.shard).is_some();
        reject_if(!is_valid, RejectReason::InvalidListing)?;
        triomphe::Arc::make_mut(&mut self.reserved_names).insert(name, market.shard);
        Ok(Outcome::Applied)
    }

    /// Removes the bids and then the asks in priority order, and then the stops in trigger order.
    pub(super) fn delist_pair(&mut self, pair: PairId) -> ActionResult {
        let market = self.find_listed_market(pair)?;
        let rules = MarketRules { status: MarketStatus::Halted, ..*self.markets.get_rules(market) };
        self.replace_rules(market, &rules, None)?;
        triomphe::Arc::make_mut(&mut self.controls.delisted_pairs).insert(pair);
        for side in [Side::Buy, Side::Sell] {
            while let Some(price) = self.books.levels.get_best_price(market, side) {
                let slot = self.books.get_first_order(LevelKey::new(market, side, price));
                self.remove_order(slot, RemovalCause::PairDelisted);
            }
        }
        for (side, price) in [(Side::Buy, u64::MAX), (Side::Sell, 0)] {
            while let Some((_, slot)) = self.stops.find_first((market, side), price) {
                self.remove_order(slot, RemovalCause::PairDelisted);
            }
        }
        Ok(Outcome::Applied)
    }

    pub(super) fn change_tick_size(
        &mut self,
        pair: PairId,
        successor: PairId,
        tick_size: Amount,
    ) -> ActionResult {
        let index = usize::from(self.find_listed_market(pair)?);
        let Listing { market, mut rules } = self.markets.catalog().listings[index].clone();
        rules.price_band =
            rules.price_band.map(|band| self.convert_band(band, market.tick_size, tick_size));
        self.list_pair(&Market { pair: successor, tick_size, ..market }, &rules, Some(pair))
    }
}
