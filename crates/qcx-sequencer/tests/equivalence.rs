//! Compares the merge with a plain statement of it, which visits every pending request in every block.
//!
//! Replicas of different releases share a group, so the order and the encoded state must never change.

use proptest::prelude::*;
use qcx_protocol::{Digest, OperatorId, Timestamp, codec};
use qcx_sequencer::{Entry, Link, MAX_PREDECESSOR_WAIT, RequestKey, Segment, Sequencer};
use std::collections::{BTreeMap, BTreeSet};

const MS: u64 = 1_000_000;
const ABSENT: u64 = u64::MAX;
const LATEST: u64 = ABSENT - 1;
const MAX_WAIT: u64 = MAX_PREDECESSOR_WAIT.as_nanos() as u64;
const TOMBSTONE_SHIFT: u32 = 27;

fn select_second_smallest(mut times: [u64; 4]) -> u64 {
    times.sort_unstable();
    times[1]
}

fn get_end(key: &RequestKey) -> u64 {
    key.expires_at.0.saturating_add(1)
}

fn get_fingerprint(key: &RequestKey) -> [u8; 16] {
    key.digest.0.as_chunks().0[0]
}

#[derive(Default)]
struct PlainMerge {
    watermarks: [u64; 4],
    horizon: u64,
    next_deadline: Option<u64>,
    clock_floor: u64,
    pending: BTreeMap<RequestKey, [u64; 4]>,
    links: BTreeMap<RequestKey, [Option<RequestKey>; 4]>,
    tombstones: BTreeMap<u64, BTreeSet<[u8; 16]>>,
}

impl PlainMerge {
    fn is_settled(&self, key: &RequestKey) -> bool {
        let tombstones = self.tombstones.get(&(key.expires_at.0 >> TOMBSTONE_SHIFT));
        !self.pending.contains_key(key)
            && (key.expires_at.0 < self.horizon
                || tombstones.is_some_and(|set| set.contains(&get_fingerprint(key))))
    }

    fn apply_segment(&mut self, log: usize, segment: &Segment) {
        for Entry { key, timestamp } in segment.entries() {
            if !self.is_settled(key) {
                let times = self.pending.entry(*key).or_insert([ABSENT; 4]);
                if times[log] == ABSENT {
                    times[log] = timestamp.0.min(LATEST);
                }
            }
        }
        for &Link { entry_index, predecessor } in segment.links() {
            let key = segment.entries()[entry_index as usize].key;
            if self.pending.contains_key(&key) && !self.is_settled(&predecessor) {
                self.links.entry(key).or_default()[log].get_or_insert(predecessor);
            }
        }
        self.watermarks[log] = segment.watermark().0.min(LATEST);
    }

    fn compute_horizon_limit(&self) -> u64 {
        let (watermark, slowest) = self.watermarks.into_iter().zip(0..).min().unwrap();
        if watermark.saturating_add(MS) >= select_second_smallest(self.watermarks)
            || watermark.saturating_add(250 * MS) < self.horizon
        {
            return ABSENT;
        }
        let limits = self.pending.values().filter_map(|&times: &[u64; 4]| {
            let limit = times.into_iter().min()?.max(watermark).saturating_add(MS);
            (times[slowest] == ABSENT && limit < select_second_smallest(times)).then_some(limit)
        });
        limits.min().unwrap_or(ABSENT)
    }

    /// The greatest solution: it starts from infinite fair times, and lowers them until none changes.
    fn compute_fair_times(&self) -> BTreeMap<RequestKey, u64> {
        let mut fair_times = BTreeMap::new();
        loop {
            let compute_time = |key: &RequestKey, times: &[u64; 4]| {
                select_second_smallest(std::array::from_fn(|log| {
                    let Some(predecessor) = self.links.get(key).and_then(|claims| claims[log])
                    else {
                        return times[log];
                    };
                    let timeout = times[log].saturating_add(MAX_WAIT).min(LATEST);
                    let fair_time = fair_times.get(&predecessor).copied().unwrap_or(ABSENT);
                    times[log].max(fair_time.min(get_end(&predecessor)).min(timeout))
                }))
            };
            let next = self.pending.iter().map(|(key, times)| (*key, compute_time(key, times)));
            let next = BTreeMap::from_iter(next);
            if next == fair_times {
                return next;
            }
            fair_times = next;
        }
    }

    fn merge_block(&mut self, segments: &[(OperatorId, Segment)]) -> Vec<RequestKey> {
        let previous = select_second_smallest(self.watermarks);
        let floor = if segments.is_empty() { ABSENT } else { previous.max(self.horizon) };
        segments.iter().for_each(|(author, segment)| self.apply_segment(author.index(), segment));
        let complete_until =
            select_second_smallest(self.watermarks).min(self.compute_horizon_limit().max(floor));
        let horizon = self.horizon.max(complete_until);
        let fair_times = self.compute_fair_times();
        let mut due = Vec::new();
        for (&key, &fair_time) in fair_times.iter().filter(|(_, time)| **time <= complete_until) {
            let logged_time = select_second_smallest(self.pending[&key]);
            due.push((fair_time, if fair_time == logged_time { 0 } else { logged_time }, key));
        }
        due.sort_unstable();
        let keys = Vec::from_iter(due.into_iter().map(|(.., key)| key));

        let stays = |key: &RequestKey| key.expires_at.0 >= horizon && !keys.contains(key);
        self.pending.retain(|key, _| stays(key));
        self.links.retain(|key, claims| {
            *claims = claims.map(|claim| claim.filter(stays));
            stays(key) && *claims != [None; 4]
        });
        self.tombstones.retain(|&number, _| number >= horizon >> TOMBSTONE_SHIFT);
        for key in keys.iter().filter(|key| key.expires_at.0 >= horizon) {
            let number = key.expires_at.0 >> TOMBSTONE_SHIFT;
            self.tombstones.entry(number).or_default().insert(get_fingerprint(key));
        }
        self.horizon = horizon;
        self.next_deadline = self.pending.keys().map(|key| fair_times[key].min(get_end(key))).min();
        let awaited = self.pending.iter().filter_map(|(key, times)| {
            let log_count = times.iter().filter(|&&time| time != ABSENT).count();
            (log_count >= 3).then(|| select_second_smallest(*times).min(get_end(key)))
        });
        self.clock_floor = awaited.fold(horizon, Ord::max);
        keys
    }

    fn encode_state(&self) -> Vec<u8> {
        let Self { watermarks, horizon, next_deadline, pending, links, tombstones, .. } = self;
        let pending = pending.iter().map(|(key, times)| (key, times.map(Timestamp)));
        let times = (watermarks.map(Timestamp), Timestamp(*horizon), next_deadline.map(Timestamp));
        codec::encode(&(times, BTreeMap::from_iter(pending), tombstones, links))
    }

    /// The requests that `time` sequences if all links time out.
    fn list_due_keys(&self, time: u64) -> BTreeSet<RequestKey> {
        let is_due = |(key, times): &(&RequestKey, &[u64; 4])| {
            select_second_smallest(std::array::from_fn(|log| {
                let claim = self.links.get(key).and_then(|claims| claims[log]);
                claim.map_or(times[log], |_| times[log].saturating_add(MAX_WAIT).min(LATEST))
            })) <= time
        };
        self.pending.iter().filter(is_due).map(|(key, _)| *key).collect()
    }

    fn list_delayed_keys(&self) -> BTreeSet<RequestKey> {
        let keys = self.links.keys().copied();
        keys.filter(|key| select_second_smallest(self.pending[key]) <= self.horizon).collect()
    }
}

fn encode_state(sequencer: &Sequencer) -> Vec<u8> {
    codec::encode(&(sequencer, sequencer.copy_links()))
}

fn restore_state(sequencer: &Sequencer) -> Sequencer {
    let (mut restored, links): (Sequencer, _) = codec::decode(&encode_state(sequencer)).unwrap();
    restored.restore_links(links);
    restored
}

/// An `id` and an `id + KEY_COUNT` differ only in the part of the digest that a tombstone omits.
const KEY_COUNT: usize = 24;

fn create_key(expiries: &[u64], id: usize) -> RequestKey {
    let mut digest = Digest([(id % KEY_COUNT) as u8; 32]);
    digest.0[31] = (id / KEY_COUNT) as u8;
    RequestKey { digest, expires_at: Timestamp(expiries[id % KEY_COUNT]) }
}

/// Times have a coarse and a fine part, so that they meet each threshold, and often tie.
fn generate_time(step_count: u64) -> impl Strategy<Value = u64> {
    let time = (0..step_count, 0..3u64, 0..2u64);
    let time = time.prop_map(|(steps, ms, ns)| steps * 25 * MS + ms * MS + ns);
    prop_oneof![100 => time, 1 => Just(u64::MAX)]
}

/// A request's ID, its timestamp after the block's base time, and its predecessor's ID.
type Record = (usize, u64, Option<usize>);

fn generate_segment() -> impl Strategy<Value = (usize, Vec<Record>, Option<u64>)> {
    let predecessor = prop_oneof![4 => 0..KEY_COUNT, 1 => 0..2 * KEY_COUNT];
    let record = (0..KEY_COUNT, generate_time(6), prop::option::weighted(0.6, predecessor));
    let watermark = prop::option::weighted(0.85, generate_time(6));
    (0..4usize, prop::collection::vec(record, 0..10), watermark)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// One sequencer merges directly, one restarts from its encoding before each block, and one adopts
    /// previews a few blocks late.
    #[test]
    fn merge_equals_its_plain_statement(
        expiries in prop::collection::vec(generate_time(40), KEY_COUNT),
        blocks in prop::collection::vec(
            (0..3u64, prop::collection::vec(generate_segment(), 0..6), any::<bool>()),
            1..20,
        ),
    ) {
        let (mut plain, mut base_time, mut previews) = (PlainMerge::default(), 0u64, Vec::new());
        let [mut direct, mut restarted, mut adopting] = <[Sequencer; 3]>::default();
        for (step_count, segments, adopts_previews) in blocks {
            base_time += step_count * 25 * MS;
            let get_time = |offset| Timestamp(base_time.saturating_add(offset));
            let segments = Vec::from_iter(segments.into_iter().map(|(author, records, watermark)| {
                let entries = records.iter().map(|&(id, offset, _)| {
                    Entry { key: create_key(&expiries, id), timestamp: get_time(offset) }
                });
                let links = records.iter().zip(0..).filter_map(|(record, entry_index)| {
                    Some(Link { entry_index, predecessor: create_key(&expiries, record.2?) })
                });
                let watermark = watermark.map_or(Timestamp::ZERO, get_time);
                let segment = Segment::new(0, entries.collect(), watermark, None);
                (OperatorId::ALL[author], segment.with_links(links.collect()))
            }));
            let expected_keys = plain.merge_block(&segments);
            let authored = segments.iter().map(|(author, segment)| (*author, segment));
            restarted = restore_state(&restarted);
            for sequencer in [&mut direct, &mut restarted] {
                authored.clone().for_each(|(author, segment)| sequencer.apply_segment(author, segment));
                prop_assert_eq!(&sequencer.sequence_requests(), &expected_keys);
                prop_assert_eq!(encode_state(sequencer), plain.encode_state());
                prop_assert_eq!(sequencer.get_clock_floor().0, plain.clock_floor);
                let due_keys = BTreeSet::from_iter(sequencer.iter_due_keys(get_time(MAX_WAIT)));
                prop_assert_eq!(due_keys, plain.list_due_keys(base_time + MAX_WAIT));
                let delayed_keys = BTreeSet::from_iter(sequencer.iter_delayed_keys().copied());
                prop_assert_eq!(delayed_keys, plain.list_delayed_keys());
                for key in (0..2 * KEY_COUNT).map(|id| create_key(&expiries, id)) {
                    let is_named = plain.links.values().any(|claims| claims.contains(&Some(key)));
                    let keys = sequencer.select_predecessors([key].into_iter());
                    prop_assert_eq!(keys.contains(&key), is_named && plain.pending.contains_key(&key));
                }
            }
            previews.push(adopting.create_preview(&Vec::from_iter(&previews), authored, false));
            prop_assert_eq!(previews.last().unwrap().keys(), expected_keys);
            if adopts_previews {
                previews.drain(..).for_each(|preview| _ = adopting.adopt_preview(preview));
                prop_assert_eq!(encode_state(&adopting), plain.encode_state());
            }
        }
    }
}
