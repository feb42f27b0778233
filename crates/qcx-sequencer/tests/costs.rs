//! Limits the work of a block during a backlog. This is a separate binary, because
//! `allocation_counter` replaces the allocator.

use qcx_protocol::{Digest, OperatorId, Timestamp};
use qcx_sequencer::{Entry, Link, MAX_SEGMENT_ENTRIES, RequestKey, Segment, Sequencer};
use std::ops::Range;

/// Ten times what the pool holds of sealed requests.
const BACKLOG_COUNT: u64 = 2_000_000;
const BLOCK_REQUEST_COUNT: u64 = 1000;
/// Each request names the previous one of its account.
const ACCOUNT_COUNT: u64 = 30_000;

/// 50,000 requests arrive per second.
fn get_time(id: u64) -> Timestamp {
    Timestamp(1 + id * 20_000)
}

fn create_key(id: u64) -> RequestKey {
    let mut digest = Digest::ZERO;
    digest.0[..8].copy_from_slice(&id.to_be_bytes());
    RequestKey { digest, expires_at: Timestamp(get_time(id).0 + 9_000_000_000) }
}

fn create_segment(ids: Range<u64>, watermark: Timestamp) -> Segment {
    let entries = ids.clone().map(|id| Entry { key: create_key(id), timestamp: get_time(id) });
    let links = ids.zip(0..).filter(|(id, _)| id % 8 == 0).filter_map(|(id, entry_index)| {
        Some(Link { entry_index, predecessor: create_key(id.checked_sub(ACCOUNT_COUNT)?) })
    });
    Segment::new(0, entries.collect(), watermark, None).with_links(links.collect())
}

/// Two logs hold the backlog of a stall. The third one then follows, with or without watermarks.
#[test]
fn block_allocates_for_its_own_requests_and_not_for_the_backlog() {
    let (mut sequencer, [first, second, third, _]) = (Sequencer::default(), OperatorId::ALL);
    for start in (0..BACKLOG_COUNT).step_by(MAX_SEGMENT_ENTRIES) {
        let end = BACKLOG_COUNT.min(start + MAX_SEGMENT_ENTRIES as u64);
        let segment = create_segment(start..end, get_time(end - 1));
        [first, second].into_iter().for_each(|author| sequencer.apply_segment(author, &segment));
    }
    assert_eq!(sequencer.sequence_requests(), []);
    let mut sequenced_count = 0;
    for block_index in 0..60 {
        let ids = block_index * BLOCK_REQUEST_COUNT..(block_index + 1) * BLOCK_REQUEST_COUNT;
        let watermark = if block_index % 2 == 0 { Timestamp::ZERO } else { get_time(ids.end - 1) };
        let segment = create_segment(ids, watermark);
        let allocations = allocation_counter::measure(|| {
            let preview = sequencer.create_preview(&[], [(third, &segment)].into_iter(), false);
            sequenced_count += sequencer.adopt_preview(preview).len() as u64;
        });
        let byte_count = allocations.bytes_total;
        assert!(
            byte_count < 3000 * BLOCK_REQUEST_COUNT,
            "block {block_index} allocated {byte_count}"
        );
    }
    assert!(sequenced_count > 50 * BLOCK_REQUEST_COUNT, "only {sequenced_count} were sequenced");
}
