//! The order of sequenced requests is fair for every interleaving of the four logs and every block
//! boundary.
//!
//! Honest clocks tick from 0 to `LAST_TICK`, and each of two requests arrives at any tick or never.
//! The Byzantine replica logs either request, and moves its watermark, to the lowest or the highest
//! timestamp. In a second search, the first request names the second as its predecessor, and the Byzantine
//! replica omits that link or reverses it.

use crate::HONEST_COUNT;
use qcx_protocol::{Digest, OperatorId, Timestamp, codec};
use qcx_sequencer::{Entry, Link, RequestKey, Segment, Sequencer};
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
    is_chained: bool,
    sequencer: Sequencer,
    clocks: [Timestamp; HONEST_COUNT],
    byzantine_watermark: Timestamp,
    /// Indexed by request, then by honest replica.
    arrivals: [[Option<Timestamp>; HONEST_COUNT]; 2],
    sequenced: Vec<RequestKey>,
}

impl State {
    fn append_segment(
        &self,
        author: OperatorId,
        requests: &[usize],
        timestamp: Timestamp,
        has_links: bool,
    ) -> Self {
        let mut next = self.clone();
        let entries = requests.iter().map(|&request| Entry { key: KEYS[request], timestamp });
        let successor = usize::from(author == BYZANTINE);
        let linked = (0..).zip(requests).filter(|&(_, &request)| has_links && request == successor);
        let links =
            linked.map(|(entry_index, _)| Link { entry_index, predecessor: KEYS[1 - successor] });
        let segment = Segment::new(0, entries.collect(), timestamp, None);
        next.sequencer.apply_segment(author, &segment.with_links(links.collect()));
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
        for (request, key) in KEYS.iter().enumerate() {
            let due_count = self
                .list_complete_times(request)
                .iter()
                .flatten()
                .filter(|&&time| time <= complete_until.min(key.expires_at))
                .count();
            let is_due = due_count >= 2 && key.expires_at >= self.sequencer.horizon();
            assert!(!is_due || next.sequenced.contains(key), "{key:?} is withheld in {next:?}");
        }
        let is_early = next.sequenced == [KEYS[0]] && horizon <= KEYS[1].expires_at;
        assert!(!(self.is_chained && is_early), "a request precedes its predecessor in {next:?}");
        next
    }

    /// When each honest replica had the request and its predecessor.
    fn list_complete_times(&self, request: usize) -> [Option<Timestamp>; HONEST_COUNT] {
        let predecessor = if self.is_chained { 1 } else { request };
        std::array::from_fn(|index| {
            Some(self.arrivals[request][index]?.max(self.arrivals[predecessor][index]?))
        })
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
            let append = |has_links| {
                subsets.map(|requests| self.append_segment(author, requests, time, has_links))
            };
            successors.extend(append(self.is_chained));
            if self.is_chained && author == BYZANTINE {
                successors.extend(append(false));
            }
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
            if self
                .list_complete_times(early)
                .iter()
                .all(|time| time.is_some_and(|time| time < first_arrival))
            {
                assert!(
                    find_index(early).is_some_and(|index| index < late_index),
                    "unfair order in {self:?}"
                );
            }
        }
    }
}

/// Returns the number of reachable orders.
fn search_states(is_chained: bool) -> usize {
    let (mut stack, mut visited, mut orders) =
        (vec![State { is_chained, ..State::default() }], HashSet::new(), HashSet::new());
    while let Some(state) = stack.pop() {
        state.check_order();
        stack.extend(state.list_successors().into_iter().filter(
            |State { sequencer, clocks, arrivals, sequenced, .. }| {
                visited.insert(codec::encode(&(
                    sequencer,
                    sequencer.copy_links(),
                    clocks,
                    arrivals,
                    sequenced,
                )))
            },
        ));
        orders.insert(state.sequenced);
    }
    println!("{} states", visited.len());
    orders.len()
}

#[test]
fn order_is_fair_unique_authentic_and_prompt() {
    assert_eq!(search_states(false), 5, "each ordered subset of the two requests is reachable");
}

/// Within one block, a false link can still put the successor first. It then waits in its shard.
#[test]
fn chained_request_is_never_sequenced_in_a_block_before_its_predecessor() {
    assert_eq!(search_states(true), 4, "each order but the successor alone is reachable");
}
