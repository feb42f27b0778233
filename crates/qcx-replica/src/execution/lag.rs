//! Decides which header covers a shard's results, so that a long operation delays only its shard.
//!
//! A shard always executes a block at that block's time. Its metered work gives the batch a nominal
//! duration, and the results appear in the first header whose time is within `TOLERANCE` of the
//! nominal end. Until then, headers repeat the shard's previous state root. All inputs are replicated,
//! so every replica chooses the same header. The constants are part of `Capability::ShardLag`.

use qcx_engine::{BatchWork, EVENT_WORK, WorkUnits};
use qcx_protocol::Timestamp;
use qcx_protocol::capability::Capability;
use qcx_protocol::rules::RulesVersion;
use std::time::Duration;

/// The other shards wait this long for a batch.
const TOLERANCE: Duration = Duration::from_millis(8);
pub const MAX_LAG: Duration = Duration::from_secs(1);

/// The nominal costs in nanoseconds. Above the real cost, they would limit the shard's capacity.
/// Below it, the other shards wait for the difference. See journal/hot-shard.md.
const EVENT_NANOSECONDS: u64 = 400;
const BOOK_CHANGE_NANOSECONDS: u64 = 200;
/// In addition to its book change.
const TRADE_NANOSECONDS: u64 = 250;
const EXTRA_WORK_UNIT_NANOSECONDS: u64 = 100;
/// An event's own cost covers this much work.
const WORK_PER_ORDINARY_EVENT: WorkUnits = 2 * EVENT_WORK;
/// Without `Capability::NominalQueue`, book changes count as work, and an event costs this.
const FORMER_EVENT_NANOSECONDS: u64 = 200;

/// `rules` are those at the start of the batch. The result never decreases with a part of `work`,
/// so the work so far gives a lower bound for a running batch.
pub fn compute_duration(rules: RulesVersion, event_count: u32, work: BatchWork) -> Duration {
    let event_count = u64::from(event_count);
    let (base, work) = if rules.has_capability(Capability::NominalQueue) {
        let book_changes =
            work.book_change_count * BOOK_CHANGE_NANOSECONDS + work.trade_count * TRADE_NANOSECONDS;
        (event_count * EVENT_NANOSECONDS + book_changes, work.other_work)
    } else {
        (event_count * FORMER_EVENT_NANOSECONDS, work.total())
    };
    let extra_work = work.saturating_sub(event_count * WORK_PER_ORDINARY_EVENT);
    Duration::from_nanos(base + extra_work * EXTRA_WORK_UNIT_NANOSECONDS)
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
