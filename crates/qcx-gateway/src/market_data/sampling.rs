//! Topics that encode a state at an interval, once for all of their subscribers. A subscriber reads
//! only the newest sample, so it has no backlog.

use crate::values::encode_json;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior};

/// A topic with more subscribers is sampled at several phases, one for each cohort. Otherwise its
/// last subscriber would wait for the writes to all others at every interval.
const COHORT_SIZE: usize = 256;
const MAX_COHORT_COUNT: usize = 16;

/// A topic and the index of one of its cohorts.
type CohortId = (Topic, usize);

/// A `pair` of `None` selects all pairs.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Topic {
    Depth { pair: String, level_count: usize, interval: Duration },
    Candles { pair: String, interval_seconds: NonZeroU32 },
    Tickers { pair: Option<String> },
    Markets { pair: Option<String> },
}

pub struct Sample {
    pub snapshot: String,
    /// The changes since the previous sample, if they are smaller than the snapshot.
    pub update: Option<String>,
}

/// `version` counts the samples, and is 0 before the first.
#[derive(Default)]
pub struct LatestSample {
    pub version: u64,
    snapshot: Bytes,
    update: Option<Bytes>,
}

impl LatestSample {
    /// Returns the message for a subscriber that has the sample `sent_version`.
    pub fn select_message(&self, sent_version: u64) -> Bytes {
        let update = self.update.as_ref().filter(|_| self.version == sent_version + 1);
        update.unwrap_or(&self.snapshot).clone()
    }
}

pub struct Sampler {
    runtime: Handle,
    topics: Arc<Mutex<HashMap<CohortId, watch::Sender<LatestSample>>>>,
}

impl Sampler {
    pub fn new(runtime: Handle) -> Self {
        Self { runtime, topics: Arc::default() }
    }

    /// If the subscriber starts a cohort, calls `take_sample` at each `interval` for as long as that
    /// has subscribers. That function returns `None` if the state has not changed.
    pub fn subscribe(
        &self,
        topic: Topic,
        interval: Duration,
        mut take_sample: impl FnMut() -> Option<Sample> + Send + 'static,
    ) -> watch::Receiver<LatestSample> {
        let mut topics = self.topics.lock();
        let count_subscribers =
            |id: &CohortId| topics.get(id).map_or(0, watch::Sender::receiver_count);
        // This selects the first cohort that is not full, or else the smallest.
        let ids = (0..MAX_COHORT_COUNT).map(|index| (topic.clone(), index));
        let id = ids.min_by_key(|id| count_subscribers(id).max(COHORT_SIZE - 1));
        let id = id.expect("MAX_COHORT_COUNT is not 0");
        if let Some(sender) = topics.get(&id) {
            return sender.subscribe();
        }
        let (sender, receiver) = watch::channel(LatestSample::default());
        topics.insert(id.clone(), sender.clone());
        let topics = self.topics.clone();
        self.runtime.spawn(async move {
            let phase = if id.1 == 0 { Duration::ZERO } else { interval.mul_f64(rand::random()) };
            let second_tick = Instant::now() + interval + phase;
            let mut ticks = tokio::time::interval_at(second_tick, interval);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            loop {
                if let Some(Sample { snapshot, update }) = take_sample() {
                    let version = sender.borrow().version + 1;
                    let (snapshot, update) = (snapshot.into(), update.map(Bytes::from));
                    sender.send_replace(LatestSample { version, snapshot, update });
                }
                ticks.tick().await;
                // The lock excludes a new subscriber between the check and the removal.
                if let mut topics = topics.lock()
                    && sender.is_closed()
                {
                    return drop(topics.remove(&id));
                }
            }
        });
        receiver
    }
}

#[derive(Serialize)]
struct ListMessage<'a, H> {
    r#type: &'a str,
    channel: &'a str,
    #[serde(flatten)]
    header: &'a H,
    #[serde(flatten)]
    rows: BTreeMap<&'a str, &'a [&'a RawValue]>,
}

/// Encodes the samples of a list, under the name of its channel. An update has the changed rows.
pub struct ListEncoder {
    channel: &'static str,
    snapshot: String,
    rows: HashSet<Box<str>>,
}

impl ListEncoder {
    pub fn new(channel: &'static str) -> Self {
        Self { channel, snapshot: String::new(), rows: HashSet::new() }
    }

    /// `header` is an object with the message's other members.
    pub fn encode_sample(
        &mut self,
        header: impl Serialize,
        rows: impl IntoIterator<Item = impl Serialize>,
    ) -> Option<Sample> {
        let encode_row = |row| to_raw_value(&row).expect("rows have only string keys");
        let rows: Vec<_> = rows.into_iter().map(encode_row).collect();
        let channel = self.channel;
        let encode_message = |r#type, rows: &[&RawValue]| {
            encode_json(&ListMessage {
                r#type,
                channel,
                header: &header,
                rows: [(channel, rows)].into(),
            })
        };
        let mut selection: Vec<_> = rows.iter().map(|row| &**row).collect();
        let snapshot = encode_message("snapshot", &selection);
        if snapshot == self.snapshot {
            return None;
        }
        selection.retain(|row| !self.rows.contains(row.get()));
        // If every row is new, rows may have entered and left the list between the two samples.
        let update = (selection.len() < rows.len()).then(|| encode_message("update", &selection));
        self.snapshot.clone_from(&snapshot);
        self.rows = rows.into_iter().map(Box::from).collect();
        Some(Sample { snapshot, update })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[tokio::test(start_paused = true)]
    async fn subscriber_that_missed_a_sample_gets_the_newest_snapshot() {
        let (sampler, interval) = (Sampler::new(Handle::current()), Duration::from_secs(1));
        let (mut encoder, mut values) = (ListEncoder::new("rows"), [1, 1, 2, 3].into_iter());
        let take_sample = move || encoder.encode_sample(json!({}), [0, values.next()?]);
        let topic = Topic::Tickers { pair: None };
        let mut receiver = sampler.subscribe(topic.clone(), interval, take_sample);
        let other = sampler.subscribe(topic, interval, || panic!("the topic has a sampler"));
        receiver.wait_for(|sample| sample.version == 3).await.unwrap();
        let snapshot = r#"{"type":"snapshot","channel":"rows","rows":[0,3]}"#;
        let expected = [snapshot, snapshot, r#"{"type":"update","channel":"rows","rows":[3]}"#];
        assert_eq!([0, 1, 2].map(|version| other.borrow().select_message(version)), expected);
        drop((receiver, other));
        tokio::time::sleep(2 * interval).await;
        assert!(sampler.topics.lock().is_empty());
    }

    #[tokio::test]
    async fn cohorts_fill_in_order_and_then_evenly() {
        let sampler = Sampler::new(Handle::current());
        let subscribe =
            |_| sampler.subscribe(Topic::Tickers { pair: None }, Duration::from_secs(1), || None);
        let list_sizes = || {
            let mut sizes =
                Vec::from_iter(sampler.topics.lock().values().map(watch::Sender::receiver_count));
            sizes.sort_unstable();
            sizes
        };
        let mut receivers = Vec::from_iter((0..=COHORT_SIZE).map(subscribe));
        assert_eq!(list_sizes(), [1, COHORT_SIZE]);
        receivers.extend((receivers.len()..2 * COHORT_SIZE * MAX_COHORT_COUNT).map(subscribe));
        assert_eq!(list_sizes(), [2 * COHORT_SIZE; MAX_COHORT_COUNT]);
    }
}
