use proptest::prelude::*;
use qcx_protocol::{Digest, OperatorId, Timestamp, codec};
use qcx_sequencer::{Entry, RequestKey, Segment, Sequencer};

const MS: u64 = 1_000_000;
const EXPIRY: u64 = 1_000_000_000;

fn create_key(id: u8) -> RequestKey {
    RequestKey { digest: Digest([id; 32]), expires_at: Timestamp(EXPIRY) }
}

fn apply_entries(sequencer: &mut Sequencer, author: usize, entries: &[(u8, u64)], watermark: u64) {
    let entries =
        entries.iter().map(|&(id, time)| Entry { key: create_key(id), timestamp: Timestamp(time) });
    let segment = Segment::new(0, entries.collect(), Timestamp(watermark), None);
    sequencer.apply_segment(OperatorId::ALL[author], &segment);
}

fn sequence_ids(sequencer: &mut Sequencer) -> Vec<u8> {
    sequencer.sequence_requests().iter().map(|key| key.digest.0[0]).collect()
}

#[test]
fn sequencing_needs_two_logs_and_three_watermarks() {
    let mut sequencer = Sequencer::default();
    apply_entries(&mut sequencer, 0, &[(1, 10), (2, 11)], 100);
    apply_entries(&mut sequencer, 1, &[(1, 20)], 100);
    apply_entries(&mut sequencer, 2, &[], 19);
    assert_eq!(sequence_ids(&mut sequencer), [0; 0]);
    assert_eq!(sequencer.next_deadline(), Some(Timestamp(20)));
    apply_entries(&mut sequencer, 2, &[], 20);
    assert_eq!(sequence_ids(&mut sequencer), [1]);
    assert_eq!(sequencer.next_deadline(), Some(Timestamp(EXPIRY + 1)));
}

/// The example of docs/fair-order.md. Requests A, B and C have the IDs 1, 2 and 3.
#[test]
fn documented_example_has_the_documented_horizons_and_order() {
    const US: u64 = 1_000;
    let mut sequencer = Sequencer::default();
    apply_entries(&mut sequencer, 0, &[(1, 100 * US)], 130 * US);
    apply_entries(&mut sequencer, 1, &[(1, 120 * US), (2, 160 * US)], 160 * US);
    apply_entries(&mut sequencer, 2, &[], 110 * US);
    apply_entries(&mut sequencer, 3, &[(2, 10 * US)], 900 * US);
    assert_eq!(sequence_ids(&mut sequencer), [1]);
    assert_eq!(sequencer.horizon(), Timestamp(130 * US));
    apply_entries(&mut sequencer, 0, &[(3, 150 * US), (2, 180 * US)], 240 * US);
    apply_entries(&mut sequencer, 1, &[(3, 170 * US)], 230 * US);
    apply_entries(&mut sequencer, 2, &[(1, 140 * US), (2, 200 * US), (3, 210 * US)], 220 * US);
    assert_eq!(sequence_ids(&mut sequencer), [2, 3]);
    assert_eq!(sequencer.horizon(), Timestamp(230 * US));
}

/// Log 0 is prompt and omitted, log 1 is prompt, log 2 stalled and log 3 favors request 2.
#[test]
fn horizon_waits_one_block_for_a_log_that_can_correct_an_overtake() {
    for (is_log_included, expected_order) in [(true, [1, 2]), (false, [2, 1])] {
        let mut sequencer = Sequencer::default();
        let prompt_entries = [(0, MS), (1, 2 * MS), (2, 4 * MS)];
        apply_entries(&mut sequencer, 1, &prompt_entries, 9 * MS);
        apply_entries(&mut sequencer, 2, &[(0, MS), (1, 8 * MS), (2, 8 * MS)], 9 * MS);
        apply_entries(&mut sequencer, 3, &[(2, 0)], u64::MAX);
        assert_eq!(sequence_ids(&mut sequencer), [0]);
        let mut sequencer: Sequencer = codec::decode(&codec::encode(&sequencer)).unwrap();
        assert!(sequencer.is_awaiting_block());
        if is_log_included {
            apply_entries(&mut sequencer, 0, &prompt_entries, 9 * MS);
        }
        assert_eq!(sequence_ids(&mut sequencer), expected_order);
        assert!(!sequencer.is_awaiting_block());
    }
}

#[test]
fn horizon_does_not_wait_for_a_dead_operators_log() {
    let mut sequencer = Sequencer::default();
    (0..3).for_each(|author| apply_entries(&mut sequencer, author, &[], 300 * MS));
    sequencer.sequence_requests();
    for (author, time) in [(0, 301), (1, 305), (2, 305)] {
        apply_entries(&mut sequencer, author, &[(1, time * MS)], 305 * MS);
    }
    assert_eq!(sequence_ids(&mut sequencer), [1]);
}

#[test]
fn clock_floor_needs_two_high_timestamps_of_three_and_stops_at_the_expiry() {
    for (timestamps, expected_floor) in [
        (&[10, 900][..], 0),
        (&[10, 20, 900], 20),
        (&[10, 800, 900], 800),
        (&[10, 20, 800, 900], 20),
        (&[10, u64::MAX, u64::MAX], EXPIRY + 1),
    ] {
        let mut sequencer = Sequencer::default();
        for (author, &timestamp) in timestamps.iter().enumerate() {
            apply_entries(&mut sequencer, author, &[(1, timestamp)], 0);
        }
        assert_eq!(sequence_ids(&mut sequencer), [0; 0]);
        assert_eq!(sequencer.get_clock_floor(), Timestamp(expected_floor), "{timestamps:?}");
    }
}

#[test]
fn one_log_never_counts_twice() {
    let mut sequencer = Sequencer::default();
    apply_entries(&mut sequencer, 0, &[(1, 10), (1, 11)], 100);
    apply_entries(&mut sequencer, 1, &[], 100);
    apply_entries(&mut sequencer, 2, &[], 100);
    assert_eq!(sequence_ids(&mut sequencer), [0; 0]);
}

#[test]
fn late_entries_do_not_sequence_a_request_again_after_a_snapshot_or_expiry() {
    let mut sequencer = Sequencer::default();
    (0..3).for_each(|author| apply_entries(&mut sequencer, author, &[(1, 10)], 10));
    assert_eq!(sequence_ids(&mut sequencer), [1]);
    let mut sequencer: Sequencer = codec::decode(&codec::encode(&sequencer)).unwrap();
    for time in [20, EXPIRY, 2 * EXPIRY, 100 * EXPIRY] {
        (0..4).for_each(|author| apply_entries(&mut sequencer, author, &[(1, time)], time));
        assert_eq!(sequence_ids(&mut sequencer), [0; 0]);
        assert_eq!(sequencer.next_deadline(), None);
    }
}

#[test]
fn sequencing_precedes_expiry_within_a_block() {
    let mut sequencer = Sequencer::default();
    (0..3).for_each(|author| apply_entries(&mut sequencer, author, &[(1, 10)], 5 * EXPIRY));
    assert_eq!(sequence_ids(&mut sequencer), [1]);
}

proptest! {
    /// Replicas drop the body of a settled request, and vote for its entries without one.
    #[test]
    fn settled_key_stays_settled(expiry in 0..100 * EXPIRY, step in EXPIRY / 10..10 * EXPIRY) {
        let key = RequestKey { expires_at: Timestamp(expiry), ..create_key(1) };
        let aliases = (30..40).map(|bit| RequestKey { expires_at: Timestamp(expiry + (1 << bit)), ..key });
        let mut sequencer = Sequencer::default();
        let segment = Segment::new(0, vec![Entry { key, timestamp: Timestamp(1) }], Timestamp(1), None);
        OperatorId::ALL.into_iter().for_each(|author| sequencer.apply_segment(author, &segment));
        prop_assert_eq!(sequencer.sequence_requests(), [key]);
        let settled: Vec<_> = aliases.filter(|alias| sequencer.is_settled(alias)).chain([key]).collect();
        for time in (0..101 * EXPIRY).step_by(step as usize) {
            (0..4).for_each(|author| apply_entries(&mut sequencer, author, &[], time));
            sequencer.sequence_requests();
            prop_assert!(settled.iter().all(|key| sequencer.is_settled(key)), "at horizon {time}");
        }
    }

    /// Each block is previewed on up to `depth` uncommitted ones.
    #[test]
    fn adopted_previews_give_the_order_and_the_state_of_a_direct_merge(
        blocks in prop::collection::vec(
            prop::array::uniform4((prop::collection::vec((0u8..12, 0u64..100), 0..6), 0u64..100)),
            1..10,
        ),
        depth in 0usize..4,
    ) {
        let (mut direct, mut adopting) = (Sequencer::default(), Sequencer::default());
        let mut previews = std::collections::VecDeque::new();
        for logs in blocks {
            let segments = logs.map(|(entries, watermark)| {
                let entries = entries.into_iter().map(|(id, time)| {
                    let key = RequestKey { expires_at: Timestamp(10 * u64::from(id)), ..create_key(id) };
                    Entry { key, timestamp: Timestamp(time) }
                });
                Segment::new(0, entries.collect(), Timestamp(watermark), None)
            });
            let authored = OperatorId::ALL.into_iter().zip(&segments);
            authored.clone().for_each(|(author, segment)| direct.apply_segment(author, segment));
            let preview = adopting.create_preview(&Vec::from_iter(&previews), authored, false);
            prop_assert_eq!(preview.keys(), direct.sequence_requests());
            previews.push_back(preview);
            for preview in previews.drain(..previews.len().saturating_sub(depth)) {
                adopting.adopt_preview(preview);
            }
        }
        previews.into_iter().for_each(|preview| _ = adopting.adopt_preview(preview));
        prop_assert_eq!(codec::encode(&adopting), codec::encode(&direct));
    }

    /// Three honest logs advance at the leader's pace, while the fourth claims arbitrary times.
    #[test]
    fn order_is_fair_for_any_cuts_and_any_byzantine_log(
        arrivals in prop::collection::vec((1u64..200, [0u64..30, 0..30, 0..30]), 1..16),
        blocks in prop::collection::vec(
            ([0u64..90, 0..90, 0..90], prop::collection::vec((0u8..16, 0u64..300), 0..8), 0u64..400),
            0..8,
        ),
        // The horizon waits for an omitted log only if timestamps differ by a millisecond.
        time_unit in prop::sample::select(&[1, MS / 4, 2 * MS]),
    ) {
        let apply_entries = |sequencer: &mut Sequencer, author, entries: &[(u8, u64)], watermark: u64| {
            let entries = Vec::from_iter(entries.iter().map(|&(id, time)| (id, time * time_unit)));
            apply_entries(sequencer, author, &entries, watermark * time_unit);
        };
        let times: Vec<_> = arrivals.iter().map(|(sent, delays)| delays.map(|delay| sent + delay)).collect();
        let (mut sequencer, mut watermarks, mut order) = (Sequencer::default(), [0; 3], Vec::new());
        for (steps, false_entries, false_watermark) in blocks.into_iter().chain([([300; 3], Vec::new(), 0)]) {
            for (author, step) in steps.into_iter().enumerate() {
                let range = watermarks[author] + 1..=watermarks[author] + step;
                let entries = (0..).zip(times.iter().map(|times| times[author]));
                let entries: Vec<_> = entries.filter(|(_, time)| range.contains(time)).collect();
                watermarks[author] += step;
                apply_entries(&mut sequencer, author, &entries, watermarks[author]);
            }
            apply_entries(&mut sequencer, 3, &false_entries, false_watermark);
            order.extend(sequence_ids(&mut sequencer));
            let snapshot = codec::encode(&sequencer);
            sequencer = codec::decode(&snapshot).unwrap();
            prop_assert_eq!(codec::encode(&sequencer), snapshot);
        }
        if time_unit > 1 && sequencer.is_awaiting_block() {
            order.extend(sequence_ids(&mut sequencer));
        }
        prop_assert_eq!(order.len(), times.len());
        for (index, &earlier) in order.iter().enumerate() {
            for &later in &order[index + 1..] {
                prop_assert!(times[later as usize].iter().max() >= times[earlier as usize].iter().min());
            }
        }
    }
}

#[test]
fn timestamps_below_the_horizon_wait_for_three_logs_after_the_clocks_step_back() {
    let [first, second] =
        [1, 2].map(|byte| RequestKey { digest: Digest([byte; 32]), expires_at: Timestamp(900) });
    let mut sequencer = Sequencer::default();
    let mut commit_segment = |author: usize, entries: &[(RequestKey, u64)], watermark| {
        let entries = entries.iter().map(|&(key, time)| Entry { key, timestamp: Timestamp(time) });
        let segment = Segment::new(0, entries.collect(), Timestamp(watermark), None);
        sequencer.apply_segment(OperatorId::ALL[author], &segment);
        sequencer.sequence_requests()
    };
    for (author, watermark) in [500, 10].into_iter().flat_map(|time| (0..4).zip([time; 4])) {
        commit_segment(author, &[], watermark);
    }
    let honest_entries = [(first, 11), (second, 12)];
    commit_segment(0, &[(second, 12)], 12);
    assert_eq!(commit_segment(1, &honest_entries, 12), []);
    assert_eq!(commit_segment(2, &honest_entries, 12), [first, second]);
}
