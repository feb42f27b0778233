//! The progress of each sender's stream. See `qcx_protocol::stream`.

use crate::waiting::NumberSpace;
use qcx_protocol::stream::{MAX_STREAM_COUNT, StreamPosition};
use qcx_protocol::{OrderNumber, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use triomphe::Arc;

/// Exceeds the time for which a sender retries the successor of an event without knowing its result.
const MIN_RETENTION: Duration = Duration::from_secs(30);
/// A space with fewer streams is scanned, which costs less than an index that each event updates.
const MIN_INDEXED_COUNT: usize = 16;

/// The `used_at` and the ID of each stream of a space, in the order of their eviction.
type AgeIndex = BTreeSet<(Timestamp, u64)>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stream {
    index: u64,
    last_executed: Option<OrderNumber>,
    used_at: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Streams {
    streams: Arc<BTreeMap<(NumberSpace, u64), Stream>>,
    /// For the spaces that have opened a stream beside `MIN_INDEXED_COUNT` others. No result depends on it.
    #[serde(skip)]
    age_indexes: Arc<BTreeMap<NumberSpace, AgeIndex>>,
}

impl Streams {
    pub fn has_reached(&self, space: NumberSpace, stream: u64, index: u64) -> bool {
        self.streams.get(&(space, stream)).is_some_and(|stream| stream.index >= index)
    }

    /// Whether `stream` is unknown, and `space` has as many streams as it has after an eviction.
    pub fn may_be_evicted(&self, space: NumberSpace, stream: u64) -> bool {
        !self.streams.contains_key(&(space, stream))
            && self.count_streams(space) >= MAX_STREAM_COUNT
    }

    fn iter_ages(&self, space: NumberSpace) -> impl Iterator<Item = (Timestamp, u64)> {
        let streams = self.streams.range((space, 0)..=(space, u64::MAX));
        streams.map(|(&(_, id), stream)| (stream.used_at, id))
    }

    fn count_streams(&self, space: NumberSpace) -> usize {
        self.age_indexes.get(&space).map_or_else(|| self.iter_ages(space).count(), AgeIndex::len)
    }

    fn find_oldest_stream(&self, space: NumberSpace) -> Option<(Timestamp, u64)> {
        match self.age_indexes.get(&space) {
            Some(index) => index.first().copied(),
            None => self.iter_ages(space).min(),
        }
    }

    fn get_age_index(&mut self, space: NumberSpace) -> Option<&mut AgeIndex> {
        self.age_indexes.get(&space)?;
        Arc::make_mut(&mut self.age_indexes).get_mut(&space)
    }

    /// Removes the expired streams of `space`, or else its oldest one if it is full.
    fn evict_streams(&mut self, space: NumberSpace, time: Timestamp) {
        if !self.age_indexes.contains_key(&space) && self.count_streams(space) >= MIN_INDEXED_COUNT
        {
            let index = self.iter_ages(space).collect();
            Arc::make_mut(&mut self.age_indexes).insert(space, index);
        }
        while let Some((used_at, id)) = self.find_oldest_stream(space)
            && (used_at + MIN_RETENTION < time || self.count_streams(space) >= MAX_STREAM_COUNT)
        {
            Arc::make_mut(&mut self.streams).remove(&(space, id));
            self.get_age_index(space).and_then(AgeIndex::pop_first);
        }
    }

    pub fn get_last_executed(&self, space: NumberSpace, stream: u64) -> Option<OrderNumber> {
        self.streams.get(&(space, stream))?.last_executed
    }

    /// `executed` is the number of the event at `position`, unless that event was skipped.
    pub fn advance_stream(
        &mut self,
        space: NumberSpace,
        position: StreamPosition,
        executed: Option<OrderNumber>,
        time: Timestamp,
    ) {
        let (key, index) = ((space, position.stream), position.index);
        let previous_time = match Arc::make_mut(&mut self.streams).get_mut(&key) {
            Some(stream) => {
                stream.index = stream.index.max(index);
                stream.last_executed = executed.or(stream.last_executed);
                Some(std::mem::replace(&mut stream.used_at, time))
            }
            None => {
                self.evict_streams(space, time);
                let stream = Stream { index, last_executed: executed, used_at: time };
                Arc::make_mut(&mut self.streams).insert(key, stream);
                None
            }
        };
        if previous_time != Some(time)
            && let Some(ages) = self.get_age_index(space)
        {
            if let Some(previous_time) = previous_time {
                ages.remove(&(previous_time, position.stream));
            }
            ages.insert((time, position.stream));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::event::Authorizer;
    use qcx_protocol::{AccountId, codec};

    /// The model is the rule of release 0.4.0, which scanned the space for each new stream.
    #[test]
    fn full_space_evicts_from_its_index_the_streams_that_a_scan_would() {
        let (mut streams, mut expected) = (Streams::default(), BTreeMap::<u64, Timestamp>::new());
        let (space, mut time) = ((AccountId(1), Authorizer::AccountManagement), Timestamp::ZERO);
        for step in 0..10_000_u64 {
            let id = (step * step).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 55;
            let delay_ms = if step % 1500 == 0 { 29_900 + step / 50 } else { step % 7 / 6 * 5 };
            time = time + Duration::from_millis(delay_ms);
            if step % 1100 == 0 {
                streams = codec::decode(&codec::encode(&streams)).unwrap();
            }
            let is_new = !expected.contains_key(&id);
            let is_full = expected.len() >= MAX_STREAM_COUNT;
            assert_eq!(streams.may_be_evicted(space, id), is_new && is_full, "step {step}");
            expected.retain(|_, used_at| !is_new || *used_at + MIN_RETENTION >= time);
            if is_new && expected.len() >= MAX_STREAM_COUNT {
                let (&oldest, _) = expected.iter().min_by_key(|(_, used_at)| **used_at).unwrap();
                expected.remove(&oldest);
            }
            expected.insert(id, time);
            let position = StreamPosition { stream: id, index: step, after: None };
            streams.advance_stream(space, position, None, time);
            let expected_ages = expected.iter().map(|(&id, &used_at)| (used_at, id));
            assert!(streams.iter_ages(space).eq(expected_ages), "step {step}");
            assert!(!(is_new && is_full) || streams.age_indexes.contains_key(&space));
        }
    }
}
