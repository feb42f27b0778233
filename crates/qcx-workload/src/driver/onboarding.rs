//! New accounts, which log in, register, deposit and read their balance during the timed phase.

use super::origins::OriginId;
use super::phases::{list_funding_events, submit_funding};
use super::worker::{PendingSubmission, Worker};
use super::{LoadError, to_latency_us};
use crate::Deposit;
use qcx_protocol::event::Action;
use qcx_protocol::query::AccountSummary;
use qcx_protocol::*;

/// A new account's number is this, plus its thread's first client ID times 2^32, plus a counter.
const FIRST_ACCOUNT: u64 = 1 << 62;

impl Worker<'_> {
    pub fn start_onboarding(
        &mut self,
        scheduled_at: Timestamp,
        now: Timestamp,
    ) -> Result<(), LoadError> {
        let index = self.result.onboarding_latencies_us.len() + self.onboardings.len();
        let account =
            AccountId(FIRST_ACCOUNT + (u64::from(self.get_client_id(0)) << 32) + index as u64);
        let markets = &self.context.workload.listing.markets;
        let (market, client) = (&markets[index % markets.len()], index % self.plan.client_count);
        let (shard, key) = (market.shard, self.context.derive_account_key(account));
        let deposit = Deposit { account, shard, asset: market.quote, amount: Amount::ONE };
        let events = list_funding_events(key.public_key(), &[deposit]);
        self.origins.add_account(self.driver.core_mut(client), client, account, key, [shard])?;
        let origin = (shard, account);
        self.onboardings.insert(origin, scheduled_at);
        submit_funding(self, origin, &events, now, |event| {
            let is_deposit = matches!(event.action, Action::Deposit { .. });
            PendingSubmission::Onboarding { origin, is_deposit }
        })
    }

    /// Does nothing unless `summary` is the first of a new account.
    pub fn finish_onboarding(&mut self, origin: OriginId, summary: &AccountSummary) {
        let Some(scheduled_at) = self.onboardings.remove(&origin) else { return };
        if summary.balances.is_empty() {
            self.count_failure(&"a new account's read lacks its certified deposit");
        }
        let latency_us = to_latency_us(self.last_completion_at - scheduled_at);
        self.result.onboarding_latencies_us.push(latency_us);
    }
}
