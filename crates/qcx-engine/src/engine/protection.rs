//! Applies a pair's mode and dynamic band to new orders, and publishes changes of its status.

use super::{ActionResult, ShardEngine, reject_if};
use crate::book::OrderSlot;
use crate::market::MarketIndex;
use crate::matching::Taker;
use crate::protection::ProtectionState;
use qcx_protocol::Timestamp;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::{Order, Side, TimeInForce};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::protection::*;

impl ShardEngine {
    #[inline]
    pub(super) fn get_protection(&self, market: MarketIndex) -> &ProtectionState {
        &self.protections[usize::from(market)]
    }

    pub(super) fn set_protection(&mut self, change: &ProtectionChange) -> ActionResult {
        let market = self.find_listed_market(change.pair)?;
        let state = &mut self.protections[usize::from(market)];
        let protection = Protection {
            mode: change.mode.unwrap_or(state.protection.mode),
            band_ppm: change.band_ppm.unwrap_or(state.protection.band_ppm),
            band_window_s: change.band_window_s.unwrap_or(state.protection.band_window_s),
        };
        reject_if(!protection.is_valid(), RejectReason::InvalidRules)?;
        let is_shared = !self.rules_version.has_capability(Capability::SeparateProtectionProposals);
        let [ppm_proposal, window_proposal] = &mut state.band_proposals;
        let mut proposals = vec![
            (&mut state.proposal, change.mode.is_some()),
            (ppm_proposal, change.band_ppm.is_some()),
            (window_proposal, change.band_window_s.is_some()),
        ];
        proposals.retain(|&(_, is_changed)| is_changed || is_shared);
        proposals.iter().try_for_each(|(proposal, _)| proposal.check_order(change.proposed_at))?;
        for (proposal, _) in proposals {
            proposal.record_change(change.proposed_at, self.time);
        }
        if std::mem::replace(&mut state.protection, protection).mode != protection.mode {
            self.publish_status(market);
        }
        Ok(Outcome::Applied)
    }

    pub(super) fn publish_status(&mut self, market: MarketIndex) {
        if self.has_capability(Capability::PriceProtection) {
            self.output.statuses.push(PairStatus {
                pair: self.markets.get_pair(market),
                status: self.get_status(market),
                mode: self.get_protection(market).protection.mode,
            });
        }
    }

    pub(super) fn describe_protection(
        &self,
        market: MarketIndex,
        time: Timestamp,
    ) -> PairProtection {
        let state = self.get_protection(market);
        let mean = state.compute_mean(time).filter(|_| state.protection.band_ppm > 0);
        let band = mean.map(|mean| state.compute_band(mean));
        PairProtection { protection: state.protection, band }
    }

    #[inline]
    pub(super) fn check_mode(
        &self,
        market: MarketIndex,
        order: &Order,
    ) -> Result<(), RejectReason> {
        match self.get_protection(market).protection.mode {
            TradingMode::Normal => Ok(()),
            TradingMode::LimitOnly => reject_if(order.price.is_none(), RejectReason::LimitOnlyMode),
            TradingMode::PostOnly => {
                let is_immediate =
                    matches!(order.time_in_force, TimeInForce::Ioc | TimeInForce::Fok);
                reject_if(order.price.is_none() || is_immediate, RejectReason::PostOnlyMode)
            }
        }
    }

    /// Returns the best price that `taker` meets once the order in `target_slot` is cancelled.
    #[inline]
    fn find_best_opposite_price(
        &self,
        taker: &Taker,
        target_slot: Option<OrderSlot>,
    ) -> Option<u64> {
        let (market, side) = (taker.market, taker.order.side.opposite());
        match target_slot.map(|slot| self.books.get_order(slot)) {
            Some(target)
                if target.side == side && self.has_capability(Capability::BandIgnoresTarget) =>
            {
                let mut orders = self.books.list_orders(market, side, None);
                orders.find(|order| order.sequence != target.sequence).map(|order| order.price)
            }
            _ => self.books.levels.get_best_price(market, side),
        }
    }

    /// Limits `taker` to what its pair's mode and band allow.
    #[inline]
    pub(super) fn apply_protection(
        &self,
        taker: &mut Taker,
        target_slot: Option<OrderSlot>,
    ) -> Result<(), RejectReason> {
        let state = self.get_protection(taker.market);
        taker.is_post_only |= state.protection.mode == TradingMode::PostOnly;
        if state.protection.band_ppm == 0 {
            return Ok(());
        }
        let Order { side, price, .. } = *taker.order;
        let best_price = self.find_best_opposite_price(taker, target_slot);
        // A limit order can restart a pair whose market has moved away from its last trade.
        let is_bound = price.is_none() || state.has_recent_trade(self.time, self.rules_version);
        let mean = state.compute_mean(self.time).filter(|_| is_bound);
        let Some(reference) = mean.or(best_price) else { return Ok(()) };
        let band = state.compute_band(reference);
        if !taker.limit_to_band(if side == Side::Buy { band.max } else { band.min }) {
            return Ok(());
        }
        let is_outside = best_price.map_or(price.is_some(), |best| !taker.accepts_price(best));
        reject_if(is_outside, RejectReason::OutsideDynamicBand)
    }
}
