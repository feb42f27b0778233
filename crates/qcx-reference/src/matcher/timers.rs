//! Good-till-time orders and dead-man switches.

use super::ReferenceShard;
use super::book::OrderId;
use qcx_protocol::outcome::{Record, RemovalCause};
use qcx_protocol::*;
use std::time::Duration;

/// At equal deadlines, an expiry fires first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Expiry(OrderId),
    DeadManSwitch(SwitchId),
}

/// An account, and one of its bots or none.
type SwitchId = (AccountId, Option<u8>);

impl ReferenceShard {
    pub(super) fn set_dead_man_switch(&mut self, switch: SwitchId, timeout_ms: Option<u32>) {
        let deadline = timeout_ms.map(|timeout| self.time + Duration::from_millis(timeout.into()));
        self.dead_man_deadlines.remove(&switch);
        self.dead_man_deadlines.extend(deadline.map(|deadline| (switch, deadline)));
    }

    fn find_next_timer(&self) -> Option<(Timestamp, Timer)> {
        let expiry = self.book.find_next_expiry().map(|(time, id)| (time, Timer::Expiry(id)));
        let switches = self.dead_man_deadlines.iter();
        switches.map(|(switch, time)| (*time, Timer::DeadManSwitch(*switch))).chain(expiry).min()
    }

    /// Sets consensus time, fires the due timers, and returns the `OrderRemoved` records.
    pub fn advance_time(&mut self, time: Timestamp) -> Vec<(AccountId, Record)> {
        self.time = self.time.max(time);
        while let Some((deadline, timer)) = self.find_next_timer()
            && deadline <= self.time
        {
            match timer {
                Timer::Expiry(id) => {
                    let order = self.book.get_order(id).expect("only open orders expire");
                    self.remove_order(id.0, order, RemovalCause::Expired);
                }
                Timer::DeadManSwitch(switch @ (account, bot)) => {
                    self.dead_man_deadlines.remove(&switch);
                    for order in Vec::from_iter(self.book.iter_account(account, OrderNumber(0))) {
                        if bot.is_none() || bot.as_ref() == self.bots.get(&(account, order.number))
                        {
                            self.remove_order(account, order, RemovalCause::DeadManSwitch);
                        }
                    }
                }
            }
        }
        std::mem::take(&mut self.notifications)
    }

    /// Sets consensus time without firing timers.
    pub(crate) fn set_time(&mut self, time: Timestamp) {
        self.time = time;
    }

    pub(crate) fn find_expired_order(&self, time: Timestamp) -> Option<OrderId> {
        self.book.find_next_expiry().filter(|(expires_at, _)| *expires_at <= time).map(|(_, id)| id)
    }

    /// Removes the order that `claimed` names if its timer is due at `time`, and returns the record.
    pub(crate) fn apply_timer_removal(
        &mut self,
        account: AccountId,
        claimed: &Record,
        time: Timestamp,
    ) -> Option<Record> {
        let Record::OrderRemoved { order, cause, .. } = *claimed else { return None };
        let resting = self.book.get_resting_order((account, order))?;
        let deadline = match cause {
            RemovalCause::Expired => resting.expires_at?,
            RemovalCause::DeadManSwitch => {
                let bots = [None, self.bots.get(&(account, order)).copied()].into_iter();
                *bots.filter_map(|bot| self.dead_man_deadlines.get(&(account, bot))).min()?
            }
            _ => return None,
        };
        if deadline <= time {
            self.remove_order(account, resting.order, cause);
        }
        self.notifications.pop().map(|(_, record)| record)
    }
}
