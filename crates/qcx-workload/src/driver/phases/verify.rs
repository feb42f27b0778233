//! The reads after the run, which complete the record for the checker.

use super::{AFTER_NEXT_EVENT, TaskSource, WakeResult};
use crate::driver::origins::OriginId;
use crate::driver::worker::Worker;
use crate::driver::{LoadError, RunContext};
use qcx_client::FeedId;
use qcx_protocol::query::{AccountQuery, Query};
use qcx_protocol::*;
use std::time::Duration;

const MAX_PENDING_READS: usize = 256;
const DEPTH_LEVEL_COUNT: u32 = 100;
/// Longer than the SDK's largest backoff plus the 2 s of the liveness promise.
const QUIET_PERIOD: Duration = Duration::from_secs(4);

/// Only the first thread reads the books.
fn read_books(worker: &mut Worker) -> Result<(), LoadError> {
    if worker.plan.first_client == 0 {
        for market in &worker.context.workload.listing.markets {
            let query = Query::Depth { pair: market.pair, max_levels: DEPTH_LEVEL_COUNT };
            worker.start_read(0, market.shard, query)?;
        }
    }
    Ok(())
}

/// Waits until no shard's sequence number has changed for `QUIET_PERIOD`, or for `stall_timeout`
/// while events are missing: an overloaded share can pause for seconds and then send more.
#[derive(Default)]
pub struct Quiescence {
    next_read_at: Timestamp,
    is_reading: bool,
    sequence_sum: Option<Sequence>,
}

impl TaskSource for Quiescence {
    fn start_tasks(&mut self, worker: &mut Worker, now: Timestamp) -> WakeResult {
        if worker.plan.first_client != 0 {
            return Ok(None);
        }
        if self.is_reading && worker.count_pending() == 0 {
            let sequence_sum = worker.sequences.values().sum();
            if self.sequence_sum.replace(sequence_sum) == Some(sequence_sum) {
                return Ok(None);
            }
            let RunContext { workload, options, .. } = worker.context;
            let lacks_events =
                sequence_sum < (workload.rows.len() + workload.deposits.len()) as u64;
            let period = if lacks_events { options.stall_timeout } else { QUIET_PERIOD };
            (self.is_reading, self.next_read_at) = (false, now + period);
        } else if !self.is_reading && self.next_read_at <= now {
            self.is_reading = true;
            read_books(worker)?;
        }
        Ok(if self.is_reading { AFTER_NEXT_EVENT } else { Some(self.next_read_at) })
    }
}

/// Reads each account's summary, then fetches any part of its feed that has not arrived.
pub struct FinalReads {
    unread_origins: Vec<OriginId>,
    is_synchronizing: bool,
}

impl FinalReads {
    pub fn start(worker: &mut Worker) -> Result<Self, LoadError> {
        read_books(worker)?;
        Ok(Self {
            unread_origins: worker.origins.indexes.keys().copied().collect(),
            is_synchronizing: false,
        })
    }
}

impl TaskSource for FinalReads {
    fn start_tasks(&mut self, worker: &mut Worker, _: Timestamp) -> WakeResult {
        while worker.count_pending() < MAX_PENDING_READS
            && let Some(origin) = self.unread_origins.pop()
        {
            worker.start_account_read(origin, AccountQuery::Summary)?;
            worker.unreported_count += 1;
        }
        if worker.count_pending() > 0 {
            return Ok(AFTER_NEXT_EVENT);
        }
        worker.feed_ends.retain(|&origin @ (shard, account), last_index| {
            let (client, feed) = (worker.origins[&origin].client, FeedId::Account(shard, account));
            let is_behind =
                worker.driver.core(client).get_next_feed_index(feed) <= Some(*last_index);
            if is_behind && !self.is_synchronizing {
                worker.driver.core_mut(client).synchronize_feed(feed);
            }
            is_behind
        });
        self.is_synchronizing = true;
        Ok(if worker.feed_ends.is_empty() { None } else { AFTER_NEXT_EVENT })
    }
}
