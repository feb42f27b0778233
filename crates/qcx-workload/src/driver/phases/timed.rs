//! The open-loop schedule: each row is sent when it is due, whatever is in flight.

use super::{TaskSource, WakeResult};
use crate::driver::LoadError;
use crate::driver::origins::OriginState;
use crate::driver::worker::{PendingSubmission, Worker};
use qcx_client::{InputError, SubmitOptions};
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::prefetch::prefetch;
use qcx_protocol::query::{AccountQuery, Query};
use qcx_protocol::*;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A thread that is behind its schedule still reads its sockets after this many rows.
const MAX_ROWS_PER_ITERATION: usize = 4096;
/// How many rows ahead of its submission a row and its origin are prefetched.
const PREFETCH_DISTANCE: usize = 4;

pub struct ScheduledRows {
    started_at: Timestamp,
    next_position: usize,
    next_send_at: Timestamp,
    probes: PeriodicSchedule,
    onboardings: PeriodicSchedule,
}

/// One thread's share of a constant rate.
struct PeriodicSchedule {
    interval: Duration,
    next_at: Timestamp,
}

impl PeriodicSchedule {
    fn new(worker: &Worker, started_at: Timestamp, count_per_second: u32) -> Self {
        let share = worker.plan.client_count as f64 / worker.plan.process_client_count as f64;
        let seconds = 1.0 / (share * f64::from(count_per_second));
        let interval = Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX);
        Self { interval, next_at: started_at + interval }
    }

    fn pop_due_time(&mut self, now: Timestamp) -> Option<Timestamp> {
        let following_at = self.next_at + self.interval;
        (self.next_at <= now).then(|| std::mem::replace(&mut self.next_at, following_at))
    }
}

impl ScheduledRows {
    pub fn new(worker: &Worker, started_at: Timestamp) -> Self {
        let options = worker.context.options;
        Self {
            started_at,
            next_position: 0,
            next_send_at: started_at,
            probes: PeriodicSchedule::new(worker, started_at, options.probes_per_second),
            onboardings: PeriodicSchedule::new(worker, started_at, options.new_accounts_per_second),
        }
    }
}

impl TaskSource for ScheduledRows {
    fn start_tasks(&mut self, worker: &mut Worker, now: Timestamp) -> WakeResult {
        if worker.context.options.is_stop_requested.load(Relaxed) {
            worker.plan.timed_rows.truncate(self.next_position);
        }
        if now < self.next_send_at {
            return Ok(Some(self.next_send_at));
        }
        for _ in 0..MAX_ROWS_PER_ITERATION {
            let Some(&row_index) = worker.plan.timed_rows.get(self.next_position) else {
                return Ok(None);
            };
            let time_us = worker.context.workload.rows[row_index as usize].time_us;
            let scheduled_at = self.started_at + Duration::from_micros(time_us.unsigned_abs());
            if scheduled_at > now {
                self.next_send_at = scheduled_at;
                break;
            }
            prefetch_row(worker, self.next_position + PREFETCH_DISTANCE);
            let origin_index = worker.timed_origins[self.next_position];
            worker.submit_row(row_index, origin_index, scheduled_at, now);
            self.next_position += 1;
        }
        while let Some(scheduled_at) = self.onboardings.pop_due_time(now) {
            worker.start_onboarding(scheduled_at, now)?;
        }
        while self.probes.pop_due_time(now).is_some() {
            match start_probe(worker, now) {
                // An outage can fill the client's queue, and the run's record must survive that.
                Err(LoadError::Client(InputError::TooManyPending(_))) => {}
                result => result?,
            }
        }
        Ok(Some(self.next_send_at))
    }
}

fn prefetch_row(worker: &Worker, position: usize) {
    if let Some(&row_index) = worker.plan.timed_rows.get(position) {
        prefetch(&worker.context.workload.rows[row_index as usize]);
        prefetch(&worker.origins.states[worker.timed_origins[position] as usize]);
    }
}

/// Reads the state that a certified row touched, or resubmits its order ID. The row is the latest
/// one or one of any age.
fn start_probe(worker: &mut Worker, now: Timestamp) -> Result<(), LoadError> {
    let samples = &worker.result.samples;
    let age = if rand::random() { 0 } else { rand::random_range(0..=samples.len()) };
    let Some(sample) = samples.iter().nth_back(age).filter(|sample| sample.is_certified()) else {
        return Ok(());
    };
    let row = &worker.context.workload.rows[sample.row_index as usize];
    let id = worker.get_row_origin(sample.row_index);
    let OriginState { client, origin, .. } = worker.origins[&id];
    let (pair, number, authorizer) = (row.pair, row.number, Authorizer::Account);
    match rand::random_range(0..6) {
        0 => worker.start_read(client, origin.shard, Query::Depth { pair, max_levels: 10 }),
        1 => worker.start_account_read(id, AccountQuery::Summary),
        2 => {
            worker.start_account_read(id, AccountQuery::OpenOrders { first: number, max_count: 20 })
        }
        3 => worker.start_account_read(id, AccountQuery::OrderStatus { authorizer, number }),
        _ => {
            let mut event = row.to_event();
            if rand::random() {
                event.action = Action::CancelAll { pair };
            }
            worker.record_send(id, &event, now);
            let options = SubmitOptions { is_chained: false, ..SubmitOptions::default() };
            let submission = worker.driver.core_mut(client).submit_event(origin, event, options)?;
            worker.submissions.insert((client, submission), PendingSubmission::Probe);
            Ok(())
        }
    }
}
