//! The progress of each sender's stream. See `qcx_protocol::stream`.

use crate::waiting::NumberSpace;
use qcx_protocol::stream::{MAX_STREAM_COUNT, StreamPosition};
use qcx_protocol::{OrderNumber, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use triomphe::Arc;

/// Exceeds the time for which a sender retries the successor of an event without knowing its result.
const MIN_RETENTION: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stream {
    index: u64,
    last_executed: Option<OrderNumber>,
    used_at: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Streams(Arc<BTreeMap<(NumberSpace, u64), Stream>>);

impl Streams {
    pub fn has_reached(&self, space: NumberSpace, stream: u64, index: u64) -> bool {
        self.0.get(&(space, stream)).is_some_and(|stream| stream.index >= index)
    }

    /// Whether `stream` is unknown, and `space` has as many streams as it has after an eviction.
    pub fn may_be_evicted(&self, space: NumberSpace, stream: u64) -> bool {
        !self.0.contains_key(&(space, stream))
            && self.0.range((space, 0)..=(space, u64::MAX)).count() >= MAX_STREAM_COUNT
    }

    pub fn get_last_executed(&self, space: NumberSpace, stream: u64) -> Option<OrderNumber> {
        self.0.get(&(space, stream))?.last_executed
    }

    /// `executed` is the number of the event at `position`, unless that event was skipped.
    pub fn advance_stream(
        &mut self,
        space: NumberSpace,
        position: StreamPosition,
        executed: Option<OrderNumber>,
        time: Timestamp,
    ) {
        let (streams, key) = (Arc::make_mut(&mut self.0), (space, position.stream));
        if let Some(stream) = streams.get_mut(&key) {
            let index = stream.index.max(position.index);
            *stream =
                Stream { index, last_executed: executed.or(stream.last_executed), used_at: time };
            return;
        }
        let range = (space, 0)..=(space, u64::MAX);
        streams.extract_if(range.clone(), |_, old| old.used_at + MIN_RETENTION < time).count();
        let others = streams.range(range);
        if others.clone().count() >= MAX_STREAM_COUNT
            && let Some((&oldest, _)) = others.min_by_key(|(_, other)| other.used_at)
        {
            streams.remove(&oldest);
        }
        let index = position.index;
        streams.insert(key, Stream { index, last_executed: executed, used_at: time });
    }
}
