//! Arrival logs, and the deterministic merge that turns four committed logs into one fair order.

mod arrival_map;
mod merge;
mod own_log;
mod packed_records;
mod partitioned_map;
mod peer_log;
mod segment;
mod tombstones;

pub use arrival_map::{ArrivalMap, Cursor};
pub use merge::{MAX_PREDECESSOR_WAIT, PendingLinks, Preview, Sequencer};
pub use own_log::{LoggedRequest, OwnLog};
pub use partitioned_map::PartitionedMap;
pub use peer_log::{
    AvailabilityCheck, MAX_BUFFERED_ENTRIES, MAX_BUFFERED_SEGMENTS, MAX_SEARCHED_ENTRIES, PeerLog,
};
pub use qcx_protocol::RequestKey;
pub use segment::*;
