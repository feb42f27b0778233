//! Fee tiers and maker rebates. The checks of an order use its pair's rates, which no tier exceeds.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::AccountIndex;
use crate::book::RestingOrder;
use crate::market::{MarketIndex, Units};
use crate::output::Routing;
use qcx_protocol::Amount;
use qcx_protocol::fees::{FeeRates, FeeTierChange, Rebate};
use qcx_protocol::outcome::{Fill, Outcome, Record, RejectReason};
use qcx_protocol::trade::ShardTradeId;

impl ShardEngine {
    pub(super) fn set_fee_tier(
        &mut self,
        index: AccountIndex,
        FeeTierChange { tier, proposed_at }: FeeTierChange,
    ) -> ActionResult {
        reject_if(tier.is_some_and(|tier| !tier.is_valid()), RejectReason::InvalidRules)?;
        let account = &mut self.accounts[index];
        let mut state = account.settings.fee_tier;
        state.proposal.check_order(proposed_at)?;
        state.proposal.record_change(proposed_at, self.time);
        state.tier = tier;
        account.set_fee_tier(state);
        Ok(Outcome::Applied)
    }

    #[inline]
    pub(super) fn get_fee_rates(&self, account: AccountIndex, market: MarketIndex) -> FeeRates {
        self.markets.get_rules(market).apply_tier(self.accounts[account].get_fee_tier())
    }

    /// Call it directly after the `MakerFill` of the trade `id`.
    pub(super) fn pay_rebate(
        &mut self,
        units: &Units,
        id: ShardTradeId,
        maker: &RestingOrder,
        taker_fill: Fill,
    ) {
        let (account, rate_ppm) =
            (self.accounts[maker.account].id, maker.fee_rate.get_rebate_ppm());
        let amount = self.ledger.settle_rebate(units, taker_fill, account, rate_ppm);
        if amount > 0 {
            let ShardTradeId { sequence, fill_index } = id;
            let record = Record::Rebate(Rebate { sequence, fill_index, amount: Amount(amount) });
            self.output.push_record(Routing::to_readers(maker.account), record);
        }
    }
}
