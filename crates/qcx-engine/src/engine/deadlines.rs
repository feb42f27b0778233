//! What happens as consensus time passes: order expiry, dead-man switches and waiting timeouts.

use super::ShardEngine;
use crate::account::AccountIndex;
use crate::book::NO_BOT;
use crate::metering::WorkUnits;
use qcx_protocol::Timestamp;
use qcx_protocol::outcome::RemovalCause;
use std::time::Duration;

impl ShardEngine {
    /// The earliest consensus time at which the shard changes without a request. The replica must
    /// commit a batch that reaches it, also on an idle shard.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.get_next_removal_time()
            .into_iter()
            .chain(self.waiting.next_deadline())
            .min()
            .filter(|_| !self.is_frozen)
    }

    fn get_next_removal_time(&self) -> Option<Timestamp> {
        let expiry = self.books.get_next_expiry().map(|(time, _)| time);
        let dead_man = self.dead_man_deadlines.first().map(|&(time, ..)| time);
        expiry.into_iter().chain(dead_man).min()
    }

    /// Removes orders in time order, so the result does not depend on batch boundaries.
    pub fn advance_time(&mut self, time: Timestamp) {
        if self.is_frozen {
            return;
        }
        self.time = self.time.max(time);
        // Consecutive removals of one account's orders are charged together, like one event.
        let mut charge: Option<(AccountIndex, WorkUnits)> = None;
        while let Some(deadline) =
            self.get_next_removal_time().filter(|&deadline| deadline <= self.time)
        {
            let start_total = self.meter.total();
            let account = if let Some((expiry, slot)) = self.books.get_next_expiry()
                && expiry == deadline
            {
                let account = self.books.get_order(slot).account;
                self.remove_order(slot, RemovalCause::Expired);
                account
            } else {
                let (_, account, bot) =
                    self.dead_man_deadlines.pop_first().expect("deadline is no expiry");
                self.trigger_dead_man_switch(account, bot);
                account
            };
            if charge.is_none_or(|(charged, _)| charged != account) {
                self.charge_removals(charge.replace((account, start_total)), start_total);
            }
        }
        self.charge_removals(charge, self.meter.total());
    }

    /// `charge` holds the owner of the orders and the meter's total before their removal.
    fn charge_removals(&mut self, charge: Option<(AccountIndex, WorkUnits)>, end_total: WorkUnits) {
        if let Some((account, start_total)) = charge {
            self.meter.attribute_work(self.accounts[account].id, end_total - start_total);
        }
    }

    /// Runs only at the end of a batch. After a stall, one batch holds a request and its
    /// predecessor, in either order, at a time past the deadlines of both.
    pub(super) fn skip_expired_requests(&mut self) {
        while let Some(request) = self.waiting.pop_expired(self.time) {
            self.skip_expired_request(&request);
        }
    }

    pub(super) fn set_dead_man_switch(
        &mut self,
        account: AccountIndex,
        bot: u8,
        timeout_ms: Option<u32>,
    ) {
        let deadline = timeout_ms.map(|timeout| self.time + Duration::from_millis(timeout.into()));
        if let Some(previous) = self.accounts[account].replace_deadline(bot, deadline) {
            self.dead_man_deadlines.remove(&(previous, account, bot));
        }
        self.dead_man_deadlines.extend(deadline.map(|deadline| (deadline, account, bot)));
    }

    fn trigger_dead_man_switch(&mut self, account: AccountIndex, bot: u8) {
        self.accounts[account].replace_deadline(bot, None);
        if bot == NO_BOT {
            return self.remove_account_orders(account, RemovalCause::DeadManSwitch);
        }
        let slots = Vec::from_iter(self.books.list_bot_orders(account, bot));
        self.remove_prefetched(&slots, |engine, slot| {
            engine.remove_order(slot, RemovalCause::DeadManSwitch)
        });
    }
}
