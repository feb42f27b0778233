//! The order of sequenced requests is fair for every interleaving of the four logs and every block
//! boundary.
//!
//! Honest clocks tick from 0 to `LAST_TICK`, and each of two requests arrives at any tick or never.
//! The Byzantine replica logs either request, and moves its watermark, to the lowest or the highest
//! timestamp.

use crate::HONEST_COUNT;
use qcx_protocol::{Digest, OperatorId, Timestamp, codec};
use qcx_sequencer::{Entry, RequestKey, Segment, Sequencer};
use std::collections::HashSet;

const LAST_TICK: Timestamp = Timestamp(2);
const BYZANTINE: OperatorId = OperatorId::ALL[HONEST_COUNT];
/// The first expires during the run. It loses ties, because its digest is larger.
const KEYS: [RequestKey; 2] = [
    RequestKey { digest: Digest([2; 32]), expires_at: Timestamp(1) },
    RequestKey { digest: Digest([1; 32]), expires_at: LAST_TICK },
];

#[derive(Clone, Debug, Default)]
struct State {
    sequencer: Sequencer,
    clocks: [Timestamp; HONEST_COUNT],
    byzantine_watermark: Timestamp,
    /// Indexed by request, then by honest replica.
    arrivals: [[Option<Timestamp>; HONEST_COUNT]; 2],
    sequenced: Vec<RequestKey>,
}

impl State {
    fn append_segment(&self, author: OperatorId, requests: &[usize], timestamp: Timestamp) -> Self {
        let mut next = self.clone();
        let entries = requests.iter().map(|&request| Entry { key: KEYS[request], timestamp });
        next.sequencer.apply_segment(author, &Segment::new(0, entries.collect(), timestamp, None));
        if author != BYZANTINE {
            next.clocks[author.index()] = timestamp;
            for &request in requests {
                next.arrivals[request][author.index()].get_or_insert(timestamp);
            }
        } else {
            next.byzantine_watermark = timestamp;
        }
        next
    }

    fn end_block(&self) -> Self {
        let mut next = self.clone();
        next.sequenced.extend(next.sequencer.sequence_requests());
        let horizon = next.sequencer.horizon();
        let is_in_range = self.clocks.iter().any(|&clock| clock <= horizon)
            && self.clocks.iter().any(|&clock| clock >= horizon);
        assert!(is_in_range, "the horizon is outside the honest clocks in {next:?}");
        // A Byzantine replica that lowers its watermark can delay sequencing only until every
        // honest log reaches it.
        let slowest_clock = self.clocks.into_iter().fold(Timestamp::MAX, Timestamp::min);
        let complete_until = horizon.min(slowest_clock.max(self.byzantine_watermark));
        for (key, arrivals) in KEYS.iter().zip(self.arrivals) {
            let due_count = arrivals
                .iter()
                .flatten()
                .filter(|&&time| time <= complete_until.min(key.expires_at))
                .count();
            let is_due = due_count >= 2 && key.expires_at >= self.sequencer.horizon();
            assert!(!is_due || next.sequenced.contains(key), "{key:?} is withheld in {next:?}");
        }
        next
    }

    fn list_successors(&self) -> Vec<Self> {
        let mut successors = vec![self.end_block()];
        let ticks =
            OperatorId::ALL.into_iter().zip(self.clocks.map(|clock| Timestamp(clock.0 + 1)));
        // Honest replicas with equal logs are interchangeable, so only the first of them ticks.
        let get_log = |index: usize| (self.clocks[index], self.arrivals.map(|times| times[index]));
        let is_first = |index| (0..index).all(|other| get_log(other) != get_log(index));
        let ticks = ticks.filter(|&(author, time)| time <= LAST_TICK && is_first(author.index()));
        for (author, time) in
            ticks.chain([(BYZANTINE, Timestamp::ZERO), (BYZANTINE, Timestamp::MAX)])
        {
            let subsets: [&[usize]; 4] = [&[], &[0], &[1], &[0, 1]];
            successors.extend(subsets.map(|requests| self.append_segment(author, requests, time)));
        }
        successors
    }

    fn check_order(&self) {
        let find_index =
            |request: usize| self.sequenced.iter().position(|key| *key == KEYS[request]);
        for (early, late) in [(0, 1), (1, 0)] {
            let Some(late_index) = find_index(late) else { continue };
            assert!(
                !self.sequenced[late_index + 1..].contains(&KEYS[late]),
                "repeated request in {self:?}"
            );
            let first_arrival = self.arrivals[late].into_iter().flatten().min();
            let first_arrival = first_arrival
                .unwrap_or_else(|| panic!("no honest log holds request {late} in {self:?}"));
            if self.arrivals[early].iter().all(|time| time.is_some_and(|time| time < first_arrival))
            {
                assert!(
                    find_index(early).is_some_and(|index| index < late_index),
                    "unfair order in {self:?}"
                );
            }
        }
    }
}

#[test]
fn order_is_fair_unique_authentic_and_prompt() {
    let (mut stack, mut visited, mut orders) =
        (vec![State::default()], HashSet::new(), HashSet::new());
    while let Some(state) = stack.pop() {
        state.check_order();
        stack.extend(state.list_successors().into_iter().filter(
            |State { sequencer, clocks, arrivals, sequenced, .. }| {
                visited.insert(codec::encode(&(sequencer, clocks, arrivals, sequenced)))
            },
        ));
        orders.insert(state.sequenced);
    }
    println!("{} states", visited.len());
    assert_eq!(orders.len(), 5, "each ordered subset of the two requests is reachable");
}
