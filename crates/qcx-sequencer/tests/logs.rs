use qcx_protocol::{Digest, Signature, Timestamp};
use qcx_sequencer::*;

fn create_key(id: u8) -> RequestKey {
    RequestKey { digest: Digest([id; 32]), expires_at: Timestamp::MAX }
}

fn seal_segment(log: &mut OwnLog, complete_until: u64) -> SignedSegment {
    log.seal_segment(Timestamp(complete_until), None, Timestamp::ZERO, |_| Signature([0; 64]))
}

fn create_segments(incarnation: u64) -> Vec<SignedSegment> {
    let mut log = OwnLog::new(incarnation, LogTip::EMPTY);
    let create_segment = |id| {
        log.append_entry(create_key(id).into(), Timestamp(1));
        seal_segment(&mut log, 1)
    };
    (0..3).map(create_segment).collect()
}

#[test]
fn watermark_stays_below_every_later_entry() {
    let mut log = OwnLog::new(1, LogTip::EMPTY);
    (0..=MAX_SEGMENT_ENTRIES).for_each(|_| log.append_entry(create_key(0).into(), Timestamp(50)));
    assert_eq!(seal_segment(&mut log, 100).segment.watermark(), Timestamp(49));
    assert_eq!(seal_segment(&mut log, 100).segment.watermark(), Timestamp(100));
    log.append_entry(create_key(1).into(), Timestamp(70));
    assert_eq!(seal_segment(&mut log, 100).segment.entries()[0].timestamp, Timestamp(101));
}

#[test]
fn own_log_detects_the_commit_of_another_incarnation() {
    let mut log = OwnLog::new(2, LogTip::EMPTY);
    let own_tip = seal_segment(&mut log, 1).compute_tip();
    assert!(!log.commit_tip(&create_segments(1)[0].compute_tip()));
    assert!(log.commit_tip(&own_tip));
}

#[test]
fn extension_stops_at_a_gap_a_fork_or_a_missing_request() {
    let segments = create_segments(1);
    let mut log = PeerLog::default();
    log.insert_segment(segments[0].clone(), Timestamp::ZERO);
    log.insert_segment(segments[2].clone(), Timestamp::ZERO);
    assert_eq!(log.select_extension(&LogTip::EMPTY, |_| true, &Default::default()).len(), 1);
    log.insert_segment(create_segments(2)[1].clone(), Timestamp::ZERO);
    assert_eq!(log.select_extension(&LogTip::EMPTY, |_| true, &Default::default()).len(), 1);
    assert!(log.insert_segment(segments[1].clone(), Timestamp::ZERO).is_some());
    assert_eq!(
        log.select_extension(&LogTip::EMPTY, |key| *key != create_key(2), &Default::default())
            .len(),
        2
    );
    assert_eq!(log.select_extension(&LogTip::EMPTY, |_| true, &Default::default()).len(), 3);
}

#[test]
fn unsealed_entries_keep_their_timestamps_and_links_in_the_next_incarnation() {
    let (mut log, mut peer_log) = (OwnLog::new(1, LogTip::EMPTY), PeerLog::default());
    let segments = [9, 9, 9, 200, 9].into_iter().zip(1..).map(|(expiry, id)| {
        let key = RequestKey { expires_at: Timestamp(expiry), ..create_key(id) };
        let request = LoggedRequest { predecessor: Some(create_key(id - 1)), ..key.into() };
        log.append_entry(request, Timestamp(10 * u64::from(id)));
        seal_segment(&mut log, 10 * u64::from(id))
    });
    let segments = Vec::from_iter(segments);
    let tips = [segments[1].compute_tip(), create_segments(7)[2].compute_tip()];
    assert_eq!(log.count_expired_entries(&[], Timestamp(100)), 3);
    assert_eq!(log.count_expired_entries(&tips, Timestamp(100)), 2);
    log.unseal_segments(&tips, 2);
    log.remove_expired_entries(Timestamp(100));
    assert!(log.watermark() < Timestamp(30));
    let forked = seal_segment(&mut log, 60);
    assert_eq!((forked.parent, forked.segment.incarnation()), (tips[0], 2));
    assert_eq!(forked.segment.entries(), segments[3].segment.entries());
    assert_eq!(forked.segment.links(), segments[3].segment.links());
    for signed in segments.into_iter().chain([forked]) {
        peer_log.insert_segment(signed, Timestamp::ZERO);
    }
    assert_eq!(peer_log.resume_checks(|_| false).count(), 3);
}
