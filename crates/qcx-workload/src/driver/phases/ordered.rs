//! Sends rows so that each shard executes them in file order.
//!
//! The SDK chains consecutive rows of one account. A row of another account, and a row before or
//! after a resubmission, waits until the shard has no row in flight.

use super::{AFTER_NEXT_EVENT, TaskSource, WakeResult};
use crate::driver::origins::OriginId;
use crate::driver::worker::Worker;
use qcx_protocol::*;
use std::collections::{BTreeMap, VecDeque};

const MAX_CHAINED_ROWS: usize = 512;

#[derive(Default)]
struct ShardQueue {
    rows: VecDeque<u32>,
    /// The origin of the latest submitted row, and whether the SDK chained that row.
    latest: Option<(OriginId, bool)>,
}

pub struct OrderedRows {
    shards: BTreeMap<ShardId, ShardQueue>,
}

impl OrderedRows {
    pub fn new(worker: &Worker, rows: &[u32]) -> Self {
        let mut shards = BTreeMap::<_, ShardQueue>::new();
        for &row_index in rows {
            let (shard, _) = worker.get_row_origin(row_index);
            shards.entry(shard).or_default().rows.push_back(row_index);
        }
        Self { shards }
    }
}

impl ShardQueue {
    fn submit_rows(&mut self, worker: &mut Worker, now: Timestamp) {
        while let Some(&row_index) = self.rows.front() {
            let origin = worker.get_row_origin(row_index);
            let number = worker.context.workload.rows[row_index as usize].number;
            let is_chained = worker.origins[&origin].highest_number < Some(number);
            if let Some((latest_origin, was_chained)) = self.latest {
                let extends_chain = latest_origin == origin && was_chained && is_chained;
                let limit = if extends_chain { MAX_CHAINED_ROWS } else { 1 };
                if worker.origins[&latest_origin].pending_row_count >= limit {
                    return;
                }
            }
            self.latest = Some((origin, is_chained));
            self.rows.pop_front();
            worker.submit_unscheduled_row(row_index, now);
        }
    }
}

impl TaskSource for OrderedRows {
    fn start_tasks(&mut self, worker: &mut Worker, now: Timestamp) -> WakeResult {
        self.shards.retain(|_, shard| {
            shard.submit_rows(worker, now);
            !shard.rows.is_empty()
        });
        Ok(if self.shards.is_empty() { None } else { AFTER_NEXT_EVENT })
    }
}
