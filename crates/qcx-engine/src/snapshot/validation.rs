//! Checks the invariants that the engine relies on in a decoded state.

use crate::Venue;
use crate::account::Account;
use crate::book::{NO_SLOT, OrderKind, RestingOrder, Slot};
use crate::market::{MarketIndex, Units};
use crate::parallel::{MIN_PARALLEL_SLOT_COUNT, run_pair};
use crate::state::ShardState;
use crate::stops::Stop;
use crate::waiting::get_predecessor;
use qcx_protocol::rules::{MAX_FEE_PPM, RulesVersion};
use std::collections::BTreeMap;

type Validation<T = ()> = Result<T, &'static str>;

fn require(condition: bool, invariant: &'static str) -> Validation {
    condition.then_some(()).ok_or(invariant)
}

/// Returns `values` in sorted order if they are distinct.
fn require_unique<T: Ord>(
    values: impl Iterator<Item = T>,
    invariant: &'static str,
) -> Validation<Vec<T>> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    require(values.is_sorted_by(|left, right| left < right), invariant).map(|()| values)
}

impl ShardState {
    pub(super) fn validate(&self, venue: &Venue) -> Validation {
        require(venue.genesis.get_group(self.shard).is_some(), "the shard is in the genesis")?;
        require(self.rules_version <= RulesVersion::LATEST, "this build has the rules version")?;
        require(self.accounts.iter().all(Account::is_valid), "keys and numbers are ordered")?;
        let mut tiers = self.accounts.iter().filter_map(Account::get_fee_tier);
        require(tiers.all(|tier| tier.is_valid()), "fee tiers are valid")?;
        let mut channels = self.transfers.values();
        require(
            channels.all(|channel| channel.credited_indexes.is_valid()),
            "transfer indexes are ordered",
        )?;
        let mut waiting = self.waiting.list_requests();
        require(
            waiting
                .all(|request| get_predecessor(request).is_some() && request.shard == self.shard),
            "a waiting request has a predecessor in this shard",
        )?;
        self.validate_pair(
            || {
                self.validate_pair(
                    || self.validate_orders(&self.validate_markets()?),
                    || self.validate_balances(venue).and_then(|()| self.validate_free_list()),
                )
            },
            || self.validate_order_keys(),
        )
    }

    fn validate_pair<A, B: Send>(
        &self,
        first: impl FnOnce() -> Validation<A>,
        second: impl FnOnce() -> Validation<B> + Send,
    ) -> Validation {
        let (first, second) =
            run_pair(self.order_slots.len() >= MIN_PARALLEL_SLOT_COUNT, first, second);
        first.and(second).map(drop)
    }

    fn list_orders(&self) -> impl Iterator<Item = &RestingOrder> {
        self.order_slots.iter().filter_map(Slot::as_order)
    }

    fn validate_order_keys(&self) -> Validation {
        let priorities = self.list_orders().map(|order| order.sequence);
        // One integer sorts faster than a pair.
        let ids = self
            .list_orders()
            .map(|order| u128::from(order.account) << 64 | u128::from(order.number.0));
        self.validate_pair(
            || require_unique(priorities, "order priorities are unique"),
            || require_unique(ids, "order IDs are unique"),
        )
    }

    fn validate_markets(&self) -> Validation<Vec<Units>> {
        let listings = &self.catalog.listings;
        require(
            listings.len() <= usize::from(MarketIndex::MAX) + 1,
            "there are at most 65,536 pairs",
        )?;
        require_unique(listings.iter().map(|listing| listing.market.pair), "pair IDs are unique")?;
        require(listings.iter().all(|listing| listing.rules.is_valid()), "rules are valid")?;
        require(
            self.protections.len() == listings.len()
                && self.protections.iter().all(|state| state.protection.is_valid()),
            "each pair has a valid protection",
        )?;
        listings
            .iter()
            .map(|listing| Units::new(&listing.market).ok_or("pairs are valid"))
            .collect()
    }

    fn validate_balances(&self, venue: &Venue) -> Validation {
        let ids = self.accounts.iter().map(|account| account.id);
        let ids = require_unique(ids, "account IDs are unique")?;
        let keys = self.balances.iter().map(|entry| (entry.owner, entry.asset));
        let keys = require_unique(keys, "an owner has one balance per asset")?;
        for (owner, asset) in keys {
            require(
                owner.is_none_or(|id| ids.binary_search(&id).is_ok()),
                "a balance's account exists",
            )?;
            require(self.catalog.has_asset(venue, asset), "a balance's asset is listed")?;
        }
        let mut supplies = BTreeMap::new();
        for entry in self.balances.iter() {
            let supply: &mut u128 = supplies.entry(entry.asset).or_default();
            let sum =
                supply.checked_add(entry.available).and_then(|sum| sum.checked_add(entry.reserved));
            *supply = sum.ok_or("an asset's supply fits 128 bits")?;
        }
        Ok(())
    }

    fn validate_orders(&self, units: &[Units]) -> Validation {
        const RESERVES_MATCH: &str = "reserved escrow equals the sum over the open orders";
        let mut reserves: Vec<_> = self.balances.iter().map(|entry| entry.reserved).collect();
        self.validate_stops()?;
        for order in self.list_orders() {
            let mut escrow = self.validate_order(order, units)?;
            if order.kind != OrderKind::Limit {
                let stop = self.stops.find_stop(order.sequence).ok_or("an order has its stop")?;
                escrow = self.validate_order(&stop.to_funded_order(order), units)?;
            }
            let reserve = &mut reserves[order.funding_slot as usize];
            *reserve = reserve.checked_sub(escrow).ok_or(RESERVES_MATCH)?;
        }
        require(reserves.iter().all(|&reserve| reserve == 0), RESERVES_MATCH)
    }

    fn validate_stops(&self) -> Validation {
        let has_order = |(sequence, stop): (_, &Stop)| {
            let slot = (stop.slot < self.order_slots.len()).then(|| &self.order_slots[stop.slot]);
            slot.and_then(Slot::as_order).is_some_and(|order| {
                let listing = self.catalog.listings.get(usize::from(order.market));
                (order.sequence, order.side) == (sequence, stop.terms.order.side)
                    && listing.is_some_and(|listing| listing.market.pair == stop.terms.order.pair)
            })
        };
        require(self.stops.iter_stops().all(has_order), "a stop has its order")
    }

    /// Returns the escrow that `order` reserves.
    fn validate_order(&self, order: &RestingOrder, units: &[Units]) -> Validation<u128> {
        let RestingOrder { side, price, quantity, account, funding_slot, .. } = *order;
        let fee_ppm = order.fee_rate.get_fee_ppm();
        let is_rate_valid = order.fee_rate.to_signed().unsigned_abs() <= MAX_FEE_PPM;
        let units = units.get(usize::from(order.market)).ok_or("an order's pair is listed")?;
        require(
            price > 0 && quantity > 0 && is_rate_valid && order.sequence <= self.sequence,
            "an order's price, quantity, fee and sequence are in range",
        )?;
        require(
            account < self.accounts.len()
                && funding_slot < self.balances.len()
                && self.balances[funding_slot].owner == Some(self.accounts[account].id)
                && self.balances[funding_slot].asset == units.get_funding_asset(side),
            "an order is funded by its account",
        )?;
        (units.compute_base(quantity).and(units.compute_notional(price, quantity)))
            .and(units.compute_escrow(side, price, quantity, fee_ppm))
            .ok_or("an order's amounts fit 128 bits")
    }

    fn validate_free_list(&self) -> Validation {
        const IS_COMPLETE: &str = "the free list holds each vacant slot once";
        let mut slot = self.first_vacant;
        for _ in self.order_slots.iter().filter(|slot| slot.as_order().is_none()) {
            require(slot < self.order_slots.len(), IS_COMPLETE)?;
            let Slot::Vacant { next_vacant } = self.order_slots[slot] else {
                return Err(IS_COMPLETE);
            };
            slot = next_vacant;
        }
        require(slot == NO_SLOT, IS_COMPLETE)
    }
}
