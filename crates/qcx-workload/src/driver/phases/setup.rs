//! The untimed phases before the run. Each keeps a bounded number of events in flight.

use super::{AFTER_NEXT_EVENT, TaskSource, WakeResult};
use crate::Deposit;
use crate::driver::LoadError;
use crate::driver::origins::{OriginId, OriginState};
use crate::driver::worker::{PendingSubmission, Worker};
use qcx_client::{FeedStart, SubmitOptions};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::{ApprovalStatement, MAX_EVENTS_PER_REQUEST};
use qcx_protocol::*;

/// Events in flight over all threads and processes. It is below the nodes' shedding threshold.
const WINDOW_EVENT_COUNT: usize = 48_000;
/// Bounds the time between two reads of the sockets.
const MAX_ACCOUNTS_PER_ITERATION: usize = 64;

fn has_window_space(worker: &Worker) -> bool {
    let options = worker.context.options;
    let process_count = options.share.map_or(1, |share| share.count.get());
    let client_window =
        WINDOW_EVENT_COUNT.div_ceil(worker.plan.process_client_count * process_count);
    worker.count_pending() < client_window * worker.plan.client_count
}

#[derive(Default)]
pub struct Connection {
    ready_count: usize,
}

impl TaskSource for Connection {
    fn start_tasks(&mut self, worker: &mut Worker, _: Timestamp) -> WakeResult {
        while self.ready_count < worker.plan.client_count {
            if !worker.driver.core(self.ready_count).is_ready() {
                return Ok(AFTER_NEXT_EVENT);
            }
            self.ready_count += 1;
            worker.unreported_count += 1;
        }
        Ok(None)
    }
}

#[derive(Default)]
pub struct Funding {
    next_account: usize,
    /// Deposits wait for all registrations, because an account number may have another owner.
    has_registered_all: bool,
}

impl TaskSource for Funding {
    fn start_tasks(&mut self, worker: &mut Worker, now: Timestamp) -> WakeResult {
        for _ in 0..MAX_ACCOUNTS_PER_ITERATION {
            let Some(plan) = worker.plan.accounts.get(self.next_account) else {
                if self.has_registered_all {
                    return Ok(None);
                }
                if worker.count_pending() > 0 {
                    return Ok(AFTER_NEXT_EVENT);
                }
                *self = Self { next_account: 0, has_registered_all: true };
                continue;
            };
            if !has_window_space(worker) {
                return Ok(AFTER_NEXT_EVENT);
            }
            let account = plan.account;
            for (shard, deposits) in plan.deposits.clone() {
                let id = (shard, account);
                let mut events = list_funding_events(worker.origins[&id].public_key, &deposits);
                let deposits = events.split_off(1);
                let events = if self.has_registered_all { deposits } else { events };
                submit_funding(worker, id, &events, now, |_| PendingSubmission::Funding(id))?;
            }
            self.next_account += 1;
        }
        Ok(Some(now))
    }
}

/// The events are numbered from 1, so a second run of the workload deposits nothing twice.
pub fn list_funding_events(owner_key: PublicKey, deposits: &[Deposit]) -> Vec<Event> {
    let deposits =
        deposits.iter().map(|&Deposit { asset, amount, .. }| Action::Deposit { asset, amount });
    (std::iter::once(Action::Register { owner_key }).chain(deposits).zip(0..))
        .map(|(action, number)| Event::new(OrderNumber(number), action))
        .collect()
}

pub fn submit_funding(
    worker: &mut Worker,
    id @ (shard, account): OriginId,
    events: &[Event],
    now: Timestamp,
    create_pending: impl Fn(&Event) -> PendingSubmission,
) -> Result<(), LoadError> {
    let context = worker.context;
    let OriginState { client, origin, .. } = worker.origins[&id];
    if context.options.is_recording {
        worker.driver.core_mut(client).subscribe_account(origin, FeedStart::Upcoming(1))?;
    }
    for events in events.chunks(MAX_EVENTS_PER_REQUEST) {
        events.iter().for_each(|event| worker.record_send(id, event, now));
        let statement = ApprovalStatement { shard, account, events, expires_at: Timestamp::MAX };
        let approvals = (context.target.custodian_keys.iter())
            .map(|key| statement.sign(&context.cluster_id, key))
            .collect();
        let options = SubmitOptions::default();
        let core = worker.driver.core_mut(client);
        let ids = core.submit_approved(origin, events.to_vec(), approvals, options)?;
        for (submission, event) in ids.into_iter().zip(events) {
            worker.submissions.insert((client, submission), create_pending(event));
        }
    }
    Ok(())
}

pub struct Preload {
    rows: std::vec::IntoIter<u32>,
}

impl Preload {
    /// Groups the rows by account and shard, so that they share signatures.
    pub fn new(worker: &Worker) -> Self {
        let mut rows = worker.plan.preload_rows.clone();
        rows.sort_by_cached_key(|&row_index| {
            let (shard, account) = worker.get_row_origin(row_index);
            (account, shard)
        });
        Self { rows: rows.into_iter() }
    }
}

impl TaskSource for Preload {
    fn start_tasks(&mut self, worker: &mut Worker, now: Timestamp) -> WakeResult {
        let mut previous_origin = None;
        while let Some(&row_index) = self.rows.as_slice().first() {
            // The window closes between two origins where possible, which keeps requests full.
            let origin = worker.get_row_origin(row_index);
            let is_boundary = previous_origin.replace(origin) != Some(origin)
                || self.rows.len().is_multiple_of(MAX_EVENTS_PER_REQUEST);
            if is_boundary && !has_window_space(worker) {
                return Ok(AFTER_NEXT_EVENT);
            }
            self.rows.next();
            worker.submit_unscheduled_row(row_index, now);
        }
        Ok(None)
    }
}
