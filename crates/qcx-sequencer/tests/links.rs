//! The merge of requests that name a predecessor.

use proptest::prelude::*;
use qcx_protocol::{Digest, OperatorId, Timestamp, codec};
use qcx_sequencer::{Entry, Link, MAX_PREDECESSOR_WAIT, RequestKey, Segment, Sequencer};

const MAX_WAIT: u64 = MAX_PREDECESSOR_WAIT.as_nanos() as u64;
const EXPIRY: u64 = 10 * MAX_WAIT;

/// A request's ID, its timestamp, and its predecessor's ID.
type Record = (u32, u64, Option<u32>);

fn create_key(id: u32) -> RequestKey {
    let mut digest = Digest::ZERO;
    digest.0[..4].copy_from_slice(&id.to_be_bytes());
    RequestKey { digest, expires_at: Timestamp(EXPIRY) }
}

fn list_ids(keys: &[RequestKey]) -> Vec<u32> {
    keys.iter().map(|key| u32::from_be_bytes(key.digest.0.as_chunks().0[0])).collect()
}

fn create_segment(records: &[Record], watermark: u64) -> Segment {
    let entries = records
        .iter()
        .map(|&(id, time, _)| Entry { key: create_key(id), timestamp: Timestamp(time) });
    let links = records.iter().zip(0..).filter_map(|(record, entry_index)| {
        Some(Link { entry_index, predecessor: create_key(record.2?) })
    });
    Segment::new(0, entries.collect(), Timestamp(watermark), None).with_links(links.collect())
}

/// Commits a block in which the three honest logs are equal.
fn commit_block(
    sequencer: &mut Sequencer,
    honest: &[Record],
    byzantine: &[Record],
    watermark: u64,
) -> Vec<u32> {
    for (author, records) in OperatorId::ALL.into_iter().zip([honest, honest, honest, byzantine]) {
        sequencer.apply_segment(author, &create_segment(records, watermark));
    }
    list_ids(&sequencer.sequence_requests())
}

#[test]
fn request_gets_the_fair_time_of_a_late_predecessor() {
    let sequencer = &mut Sequencer::default();
    let chain = [(2, 10, Some(1)), (3, 11, Some(2))];
    assert_eq!(commit_block(sequencer, &chain, &[(2, 0, None), (3, 0, None)], 20), [0; 0]);
    // Otherwise a client could send the predecessor in answer to request 9, and precede that.
    assert_eq!(commit_block(sequencer, &[(9, 25, None), (1, 30, None)], &[], 30), [9, 1, 2, 3]);
    assert_eq!(commit_block(sequencer, &[(4, 31, Some(3))], &[], 31), [4]);
    assert!(sequencer.copy_links().is_empty());
}

#[test]
fn wait_for_a_missing_predecessor_is_bounded_and_advances_no_clock() {
    let sequencer = &mut Sequencer::default();
    assert_eq!(commit_block(sequencer, &[(2, 10, Some(1)), (3, 11, Some(2))], &[], 20), [0; 0]);
    assert_eq!(sequencer.next_deadline(), Some(Timestamp(10 + MAX_WAIT)));
    assert_eq!(sequencer.get_clock_floor(), Timestamp(20));
    // A due request that stays unsequenced suspends the relay quota.
    let due_counts =
        [9, 11].map(|time| sequencer.iter_due_keys(Timestamp(time + MAX_WAIT)).count());
    assert_eq!(due_counts, [0, 2]);
    assert_eq!(commit_block(sequencer, &[], &[], 9 + MAX_WAIT), [0; 0]);
    assert_eq!(commit_block(sequencer, &[], &[], 10 + MAX_WAIT), [2, 3]);
    assert!(sequencer.copy_links().is_empty());
}

#[test]
fn delayed_chain_keeps_its_order_of_arrival_whatever_its_digests_are() {
    let honest = [(3, 10, Some(4)), (1, 11, Some(3)), (2, 12, Some(1)), (4, 30, None)];
    assert_eq!(commit_block(&mut Sequencer::default(), &honest, &[], 30), [4, 3, 1, 2]);
}

#[test]
fn false_links_of_one_log_delay_nothing() {
    let honest = [(1, 10, None), (2, 11, Some(1)), (3, 12, None)];
    let byzantine = [(1, 0, Some(2)), (2, 0, Some(2)), (3, 0, Some(7))];
    assert_eq!(commit_block(&mut Sequencer::default(), &honest, &byzantine, 12), [1, 2, 3]);
}

/// A pass over the requests for each link would take minutes.
#[test]
fn long_chain_in_reverse_order_is_sequenced_in_one_block() {
    let records = (0..50_000_u32).rev().zip(1..).map(|(id, time)| (id, time, id.checked_sub(1)));
    let ids = commit_block(&mut Sequencer::default(), &Vec::from_iter(records), &[], 50_000);
    assert_eq!((ids[0], ids.len()), (0, 50_000));
}

#[test]
fn segment_without_links_has_the_encoding_of_release_0_3_0() {
    for complaint in [None, Some(OperatorId::ALL[2])] {
        let segment = Segment::new(7, Vec::new(), Timestamp(9), complaint);
        assert_eq!(codec::encode(&segment), codec::encode(&(7_u64, "", Timestamp(9), complaint)));
    }
    let linked = codec::encode(&create_segment(&[(2, 10, Some(1))], 10));
    assert!(codec::decode::<(u64, &[u8], Timestamp, Option<OperatorId>)>(&linked).is_err());
    assert_eq!(codec::decode::<Segment>(&linked).unwrap().links()[0].predecessor, create_key(1));
}

proptest! {
    /// Request `i` names `i - 1` or nothing. The honest logs advance at the leader's pace, while the
    /// fourth claims arbitrary times and links. A second sequencer restarts from its encoding before each
    /// block, which reorders its maps, and a third adopts previews.
    #[test]
    fn no_request_is_sequenced_in_a_block_before_its_predecessor(
        arrivals in prop::collection::vec((prop::array::uniform3(1u64..200), any::<bool>()), 1..12),
        blocks in prop::collection::vec(
            (
                [0u64..90, 0..90, 0..90],
                prop::collection::vec((0u32..12, 0u64..300, prop::option::of(0u32..13)), 0..8),
                0u64..400,
            ),
            0..8,
        ),
    ) {
        let [mut direct, mut restarted, mut adopting] = <[Sequencer; 3]>::default();
        let (mut watermarks, mut order, mut previews) = ([0; 3], Vec::new(), Vec::new());
        let get_predecessor = |id: u32| id.checked_sub(1).filter(|_| arrivals[id as usize].1);
        for (steps, false_records, false_watermark) in blocks.into_iter().chain([([300; 3], Vec::new(), 0)]) {
            let mut segments = Vec::from_iter((0..3).map(|author| {
                let range = watermarks[author] + 1..=watermarks[author] + steps[author];
                watermarks[author] += steps[author];
                let records = (0..).zip(&arrivals).map(|(id, (times, _))| (id, times[author], get_predecessor(id)));
                create_segment(&Vec::from_iter(records.filter(|record| range.contains(&record.1))), watermarks[author])
            }));
            segments.push(create_segment(&false_records, false_watermark));
            let authored = OperatorId::ALL.into_iter().zip(&segments);
            let links = codec::decode(&codec::encode(&restarted.copy_links())).unwrap();
            restarted = codec::decode(&codec::encode(&restarted)).unwrap();
            restarted.restore_links(links);
            let [keys, restarted_keys] = [&mut direct, &mut restarted].map(|sequencer| {
                authored.clone().for_each(|(author, segment)| sequencer.apply_segment(author, segment));
                sequencer.sequence_requests()
            });
            previews.push(adopting.create_preview(&Vec::from_iter(&previews), authored, false));
            prop_assert_eq!(&keys, &restarted_keys);
            prop_assert_eq!(&keys, previews.last().unwrap().keys());
            order.extend(list_ids(&keys));
            prop_assert!(order.iter().flat_map(|&id| get_predecessor(id)).all(|id| order.contains(&id)));
        }
        previews.into_iter().for_each(|preview| _ = adopting.adopt_preview(preview));
        let encode = |sequencer: &Sequencer| codec::encode(&(sequencer, sequencer.copy_links()));
        prop_assert_eq!([encode(&restarted), encode(&adopting)], [encode(&direct), encode(&direct)]);
        prop_assert_eq!(order.len(), arrivals.len());
        // A request counts as received when it and all its predecessors are.
        for (index, &earlier) in order.iter().enumerate() {
            for &later in &order[index + 1..] {
                let chain = std::iter::successors(Some(later), |&id| get_predecessor(id));
                let received_at = chain.flat_map(|id| arrivals[id as usize].0).max();
                prop_assert!(received_at >= arrivals[earlier as usize].0.into_iter().min());
            }
        }
    }
}
