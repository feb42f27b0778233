//! Finds an order that outlives its dead-man switch.
//!
//! The record bounds an event's time only from both sides, and so a switch's deadline too.

use super::history::History;
use super::report::ExecutedEvent;
use crate::ReferenceShard;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::{AccountId, OrderNumber, Timestamp};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

struct Switch {
    deadline: RangeInclusive<Timestamp>,
    /// The orders that were certainly placed before it fires.
    orders: BTreeSet<OrderNumber>,
}

/// By account, and one of its bots or none.
#[derive(Default)]
pub struct ArmedSwitches(BTreeMap<(AccountId, Option<u8>), Switch>);

impl ArmedSwitches {
    /// `reference` has executed the event, at a time within `time`.
    pub fn record_event(
        &mut self,
        &ExecutedEvent { account, ref event, ref outcome, .. }: &ExecutedEvent,
        time: RangeInclusive<Timestamp>,
        reference: &ReferenceShard,
        history: &History,
    ) {
        let get_bot = |number| history.bots.get(&(account, number)).copied();
        match (&event.action, outcome) {
            (&Action::SetDeadManSwitch { timeout_ms }, Outcome::Applied) => {
                let bot = get_bot(event.number);
                self.0.remove(&(account, bot));
                let Some(timeout_ms) = timeout_ms else { return };
                let timeout = Duration::from_millis(timeout_ms.into());
                let orders = (reference.iter_open_orders(account, OrderNumber(0)))
                    .map(|order| order.number)
                    .filter(|&number| bot.is_none() || get_bot(number) == bot)
                    .collect();
                let deadline = *time.start() + timeout..=*time.end() + timeout;
                self.0.insert((account, bot), Switch { deadline, orders });
            }
            (Action::SetOwnerKey { .. }, Outcome::Applied) => {
                self.0.retain(|&(owner, _), _| owner != account);
            }
            (_, Outcome::Placed { .. }) => {
                for bot in [None, get_bot(event.number)] {
                    if let Some(switch) = self.0.get_mut(&(account, bot))
                        && time.end() < switch.deadline.start()
                    {
                        switch.orders.insert(event.number);
                    }
                }
            }
            _ => {}
        }
    }

    /// Removes the switches that must have fired by `time`, and returns their open orders.
    pub fn take_surviving_orders(
        &mut self,
        time: Timestamp,
        reference: &ReferenceShard,
    ) -> Vec<(AccountId, OrderNumber)> {
        let fired = self.0.extract_if(.., |_, switch| *switch.deadline.end() <= time);
        let surviving = fired.flat_map(|((account, _), switch)| {
            (reference.iter_open_orders(account, OrderNumber(0)))
                .filter(move |order| switch.orders.contains(&order.number))
                .map(move |order| (account, order.number))
        });
        surviving.collect()
    }
}
