//! Fee tiers and maker rebates.

use super::ReferenceShard;
use super::controls::Setting;
use super::venue::require_that;
use qcx_protocol::fees::{FeeRates, FeeTierChange};
use qcx_protocol::outcome::RejectReason::{self, *};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::*;

impl ReferenceShard {
    pub(super) fn set_fee_tier(
        &mut self,
        account: AccountId,
        change: FeeTierChange,
    ) -> Result<(), RejectReason> {
        require_that(self.rules_version >= RulesVersion::V5, UnsupportedAction)?;
        if let Some(FeeRates { maker_fee_ppm, taker_fee_ppm, maker_rebate_ppm }) = change.tier {
            let rates = [maker_fee_ppm, taker_fee_ppm, maker_rebate_ppm];
            require_that(rates.iter().all(|&rate| rate <= 100_000), InvalidRules)?;
            require_that(maker_fee_ppm.min(maker_rebate_ppm) == 0, InvalidRules)?;
        }
        self.controls.check_order(Setting::FeeTier(account), change.proposed_at)?;
        self.record_change(Setting::FeeTier(account), change.proposed_at);
        self.fee_tiers.remove(&account);
        self.fee_tiers.extend(change.tier.map(|tier| (account, tier)));
        Ok(())
    }

    pub(super) fn find_rates(&self, account: AccountId, pair: PairId) -> FeeRates {
        let (rules, tier) = (self.listings[&pair].rules, self.fee_tiers.get(&account));
        FeeRates {
            maker_fee_ppm: rules
                .maker_fee_ppm
                .min(tier.map_or(u32::MAX, |tier| tier.maker_fee_ppm)),
            taker_fee_ppm: rules
                .taker_fee_ppm
                .min(tier.map_or(u32::MAX, |tier| tier.taker_fee_ppm)),
            maker_rebate_ppm: tier.map_or(0, |tier| tier.maker_rebate_ppm),
        }
    }
}
