//! Arrival logs, and the deterministic merge that turns four committed logs into one fair order.

mod arrival_map;
mod merge;
mod own_log;
mod packed_entries;
mod partitioned_map;
mod peer_log;
mod segment;
mod tombstones;

pub use arrival_map::{ArrivalMap, Cursor};
pub use merge::{Preview, Sequencer};
pub use own_log::OwnLog;
pub use partitioned_map::PartitionedMap;
pub use peer_log::{AvailabilityCheck, MAX_BUFFERED_ENTRIES, MAX_BUFFERED_SEGMENTS, PeerLog};
pub use segment::*;
