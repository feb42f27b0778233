//! What a load thread sends in each phase.

mod ordered;
mod setup;
mod timed;
mod verify;

pub use setup::{list_funding_events, submit_funding};

use super::worker::Worker;
use super::{LoadError, Phase};
use qcx_protocol::Timestamp;

/// The wake-up time of a source that waits for results and not for a time.
pub const AFTER_NEXT_EVENT: Option<Timestamp> = Some(Timestamp::MAX);

/// When to call a source again, or `None` if it has started its last task.
type WakeResult = Result<Option<Timestamp>, LoadError>;

pub trait TaskSource {
    /// Starts the submissions and reads that are due.
    fn start_tasks(&mut self, worker: &mut Worker, now: Timestamp) -> WakeResult;
}

pub fn create_source(
    worker: &mut Worker,
    phase: Phase,
    started_at: Timestamp,
) -> Result<Box<dyn TaskSource>, LoadError> {
    let is_ordered = worker.context.options.is_ordered;
    Ok(match phase {
        Phase::Connect => {
            worker.create_clients()?;
            worker.add_accounts()?;
            Box::new(setup::Connection::default())
        }
        Phase::Reconnect => {
            worker.replace_clients()?;
            Box::new(setup::Connection::default())
        }
        Phase::Fund => Box::new(setup::Funding::default()),
        Phase::Preload if is_ordered => {
            Box::new(ordered::OrderedRows::new(worker, &worker.plan.preload_rows))
        }
        Phase::Timed if is_ordered => {
            Box::new(ordered::OrderedRows::new(worker, &worker.plan.timed_rows))
        }
        Phase::Preload => Box::new(setup::Preload::new(worker)),
        Phase::Timed => Box::new(timed::ScheduledRows::new(worker, started_at)),
        Phase::Settle => Box::new(verify::Quiescence::default()),
        Phase::Verify => Box::new(verify::FinalReads::start(worker)?),
    })
}

impl Worker<'_> {
    /// Returns this thread's part of `Progress::total_count`.
    pub fn count_tasks(&self, phase: Phase) -> usize {
        let deposits = self.plan.accounts.iter().flat_map(|plan| plan.deposits.values());
        match phase {
            Phase::Connect | Phase::Reconnect => self.plan.client_count,
            Phase::Fund => deposits.map(|deposits| deposits.len() + 1).sum(),
            Phase::Preload => self.plan.preload_rows.len(),
            Phase::Timed => self.plan.timed_rows.len(),
            Phase::Settle => 0,
            Phase::Verify => self.origins.states.len(),
        }
    }
}
