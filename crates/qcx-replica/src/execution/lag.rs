//! Decides which header covers a shard's results, so that a long operation delays only its shard.
//!
//! A shard always executes a block at that block's time. Its metered work gives the batch a nominal
//! duration, and the results appear in the first header whose time is within `TOLERANCE` of the
//! nominal end. Until then, headers repeat the shard's previous state root. All inputs are replicated,
//! so every replica chooses the same header. The constants are part of `Capability::ShardLag`.

use qcx_engine::{EVENT_WORK, WorkUnits};
use qcx_protocol::Timestamp;
use std::time::Duration;

/// The other shards wait this long for a batch.
const TOLERANCE: Duration = Duration::from_millis(8);
pub const MAX_LAG: Duration = Duration::from_secs(1);
/// Below the real cost, so that a shard at its capacity still catches up.
const NANOSECONDS_PER_EVENT: u64 = 200;
const WORK_PER_ORDINARY_EVENT: WorkUnits = 2 * EVENT_WORK;
const NANOSECONDS_PER_EXTRA_WORK_UNIT: u64 = 100;

/// Never decreases with `work`, so the work so far gives a lower bound for a running batch.
pub fn compute_duration(event_count: u32, work: WorkUnits) -> Duration {
    let event_count = u64::from(event_count);
    let extra_work = work.saturating_sub(event_count * WORK_PER_ORDINARY_EVENT);
    Duration::from_nanos(
        event_count * NANOSECONDS_PER_EVENT + extra_work * NANOSECONDS_PER_EXTRA_WORK_UNIT,
    )
}

/// Returns the nominal end of a batch that follows one which ends at `previous_end`.
pub fn compute_end(
    previous_end: Timestamp,
    block_time: Timestamp,
    duration: Duration,
) -> Timestamp {
    (previous_end.max(block_time) + duration).min(block_time + MAX_LAG)
}

/// Returns the earliest time of a header that covers a batch with the nominal end `end`.
pub fn compute_publication_time(end: Timestamp) -> Timestamp {
    end - TOLERANCE
}
