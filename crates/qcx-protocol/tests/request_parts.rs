use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::SkipCause;
use qcx_protocol::request::{Approval, Request};
use qcx_protocol::signature::SignatureDomain;
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;

fn create_parts(count: u16) -> Vec<Request> {
    let key = derive_test_key("account", 1).public_key();
    let event = Event::new(OrderNumber(1), Action::CancelAll { pair: PairId(0) });
    let create_part = |shard| Request {
        shard: ShardId(shard),
        account: AccountId(1),
        key,
        after: (shard % 2 == 1).then_some(OrderNumber(shard.into())),
        expires_at: Timestamp(1),
        events: vec![event.clone()],
        approvals: Vec::new(),
    };
    (0..count).map(create_part).collect()
}

fn sign_parts(parts: Vec<Request>) -> Result<SignedRequest, RequestError> {
    SignedRequest::sign_parts(parts, &Digest::ZERO, &derive_test_key("account", 1))
}

fn is_valid(request: &SignedRequest) -> bool {
    request.as_signed_bytes().verify(SignatureDomain::Request, &Digest::ZERO)
}

#[test]
fn decoded_request_has_the_signed_parts() {
    for count in [1, 2, 64, 128] {
        let signed = sign_parts(create_parts(count)).unwrap();
        let decoded = SignedRequest::from_bytes(signed.as_bytes()).unwrap();
        assert!(decoded.decode_parts().map(|part| Request::clone(&part)).eq(create_parts(count)));
        assert!(decoded.decode_parts().all(|part| part.digest() == signed.digest()));
        assert_eq!(decoded.event_count(), usize::from(count));
        assert!(is_valid(&decoded));
    }
    assert_eq!(sign_parts(create_parts(129)), Err(RequestError::InconsistentParts));
    let mut parts = create_parts(2);
    parts[0].events = vec![parts[0].events[0].clone(); 256];
    assert_eq!(sign_parts(parts[..1].to_vec()).unwrap().event_count(), 256);
    assert_eq!(sign_parts(parts), Err(RequestError::InvalidEventCount(257)));
}

#[test]
fn no_part_can_be_changed_or_removed() {
    let signed = sign_parts(create_parts(3)).unwrap();
    let bytes = signed.as_bytes();
    for index in 0..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[index] ^= 1;
        let forgeries = [&changed, &bytes[..index]].map(SignedRequest::from_bytes);
        assert!(!forgeries.iter().flatten().any(is_valid));
    }
}

#[test]
fn inconsistent_parts_are_rejected() {
    let changes: [fn(&mut Request); 5] = [
        |part| part.shard = ShardId(0),
        |part| part.account = AccountId(2),
        |part| part.key.0[0] ^= 1,
        |part| part.expires_at = Timestamp(2),
        |part| {
            let Request { key, expires_at, .. } = *part;
            part.approvals.push(Approval { key, expires_at, signature: Signature([0; 64]) });
        },
    ];
    for change in changes {
        let mut parts = create_parts(2);
        change(&mut parts[1]);
        assert_eq!(sign_parts(parts), Err(RequestError::InconsistentParts));
    }
}

fn encode_legacy_request(parts: &[Request]) -> Vec<u8> {
    let mut bytes = [&[0; 64][..], &codec::encode(&parts[0])].concat();
    for part in &parts[1..] {
        codec::encode_into(&(part.shard, part.after, &part.events), &mut bytes);
    }
    bytes
}

#[test]
fn legacy_decoder_rejects_an_empty_part_and_a_repeated_shard() {
    let decode_with_part = |change: fn(&mut Request)| {
        let mut parts = create_parts(2);
        change(&mut parts[1]);
        SignedRequest::from_bytes(&encode_legacy_request(&parts))
    };
    assert_eq!(
        decode_with_part(|part| part.events.clear()),
        Err(RequestError::InvalidEventCount(0))
    );
    assert_eq!(decode_with_part(|part| part.shard.0 = 0), Err(RequestError::InconsistentParts));
}

/// The shard and the account of format 1 are where format 2 has its marker.
#[test]
fn legacy_request_decodes_whatever_its_first_bytes_are_and_is_not_shorter() {
    let values = [0, 1, 2, 127, 128, 130, 256, 258, 32_768, 40_000];
    for (shard, account) in values.iter().flat_map(|&shard| values.map(|account| (shard, account)))
    {
        for count in [1, 2, 9] {
            let mut parts = create_parts(count);
            for part in &mut parts {
                (part.shard.0, part.account.0) = (part.shard.0 + shard, account.into());
                part.expires_at = Timestamp(1_800_000_000_000_000_000);
                part.events[0].number = OrderNumber(100);
            }
            let legacy = SignedRequest::from_bytes(&encode_legacy_request(&parts)).unwrap();
            let current = sign_parts(parts.clone()).unwrap();
            assert!(legacy.has_legacy_format() && !current.has_legacy_format());
            assert!(legacy.decode_parts().map(|part| Request::clone(&part)).eq(parts));
            assert_eq!((legacy.class(), legacy.lowers_risk()), (current.class(), true));
            assert!(current.as_bytes().len() < legacy.as_bytes().len());
        }
    }
}

#[test]
fn any_flags_but_a_seal_and_any_payload_are_a_request_and_a_bad_payload_affects_only_its_part() {
    let signed = sign_parts(create_parts(3)).unwrap();
    let list_failures = |bytes: &[u8]| {
        let request = SignedRequest::from_bytes(bytes).unwrap();
        assert_eq!((request.event_count(), request.account), (3, AccountId(1)));
        assert!(
            request
                .decode_parts()
                .all(|part| part.events.is_empty() == part.decode_failure().is_some())
        );
        Vec::from_iter(request.decode_parts().map(|part| part.decode_failure()))
    };
    let mut bytes = signed.as_bytes().to_vec();
    for flags in (0..0x80).filter(|flags| ![0, 1, 2, 4, 5, 6].contains(flags)) {
        bytes[64] = flags;
        if flags & 0b1010 == 0b1000 {
            assert_eq!(SignedRequest::from_bytes(&bytes), Err(RequestError::MalformedSeal));
            continue;
        }
        assert_eq!(list_failures(&bytes), [Some(SkipCause::UnsupportedEvent); 3]);
    }
    let bytes = signed.as_bytes();
    let expected = [None, None, Some(SkipCause::MalformedPayload)];
    for changed in
        [&bytes[..bytes.len() - 1], &bytes[..bytes.len() - 3], &[bytes, &[1, 1]].concat()]
    {
        assert_eq!(list_failures(changed), expected);
    }
    let truncated = &bytes[..bytes.len() - 4];
    let error = RequestError::InvalidPartSize(truncated.len());
    assert_eq!(SignedRequest::from_bytes(truncated), Err(error));
}

#[test]
fn request_is_one_allocation_and_a_reused_buffer_decodes_it_without_any() {
    let signed = sign_parts(create_parts(8)).unwrap();
    let mut buffer = PartBuffer::default();
    (0..8).rev().for_each(|part_index| buffer.push_part(&signed, part_index));
    buffer.clear();
    let allocations = allocation_counter::measure(|| {
        let request = SignedRequest::from_bytes(signed.as_bytes()).unwrap();
        (0..7).for_each(|part_index| buffer.push_part(&request, part_index));
    });
    assert_eq!(allocations.count_total, 1);
    assert!(buffer.iter().map(|part| Request::clone(part)).eq(create_parts(7)));
}

#[test]
fn only_a_single_part_may_have_approvals() {
    let mut parts = create_parts(2);
    let Request { key, expires_at, .. } = parts[0];
    parts[0].approvals.push(Approval { key, expires_at, signature: Signature([0; 64]) });
    let single = sign_parts(parts[..1].to_vec()).unwrap();
    assert_eq!((single.class(), &*single.decode_part(0)), (RequestClass::Authenticated, &parts[0]));
    assert_eq!(sign_parts(parts), Err(RequestError::InconsistentParts));
}

#[test]
fn batch_of_frames_yields_the_same_requests_as_single_decoding() {
    let expected = Vec::from_iter((1..80).map(|count| sign_parts(create_parts(count)).unwrap()));
    let mut frames = Vec::from_iter(
        expected
            .iter()
            .map(|request| codec::encode(&message::ClientMessage::Submit(request.clone()))),
    );
    frames.push([&frames[0][..], &[0]].concat());
    frames.push([&[1], &frames[0][1..]].concat());
    let (mut buffer, mut actual) = (RequestBuffer::default(), Vec::new());
    for request in frames.iter().filter_map(|frame| UnhashedRequest::from_frame(frame)) {
        buffer.push_request(&request);
        if buffer.is_full() {
            actual.extend(buffer.hash_requests());
        }
    }
    actual.extend(buffer.hash_requests());
    assert_same_content(&actual, &expected);
}

fn assert_same_content(actual: &[SignedRequest], expected: &[SignedRequest]) {
    assert_eq!(actual, expected);
    for (actual, expected) in actual.iter().zip(expected) {
        assert_eq!(actual.as_bytes(), expected.as_bytes());
        assert!(actual.decode_parts().eq(expected.decode_parts()));
    }
}

#[test]
fn compacted_requests_retain_at_most_twice_their_memory() {
    let expected = Vec::from_iter((1..20).map(|count| sign_parts(create_parts(count)).unwrap()));
    for (kept_range, is_copied) in [(0..19, false), (5..19, false), (0..5, true), (18..19, true)] {
        let mut actual = testing::share_buffer(&expected)[kept_range.clone()].to_vec();
        assert_eq!(compact_requests(&mut actual), is_copied);
        let expected = &expected[kept_range];
        assert_same_content(&actual, expected);
        let own_size: usize = expected.iter().map(SignedRequest::memory_size).sum();
        assert!(actual.iter().all(|request| request.memory_size() <= 2 * own_size));
    }
}

#[test]
fn largest_request_fits_into_an_almost_full_buffer() {
    let small = sign_parts(create_parts(1)).unwrap();
    let mut bytes = sign_parts(create_parts(128)).unwrap().as_bytes().to_vec();
    bytes.resize(request::MAX_REQUEST_BYTES, 0);
    let large = SignedRequest::from_bytes(&bytes).unwrap();
    let small_count = (16 << 10) / small.memory_size();
    let expected = [vec![small; small_count], vec![large]].concat();
    assert_same_content(&testing::share_buffer(&expected), &expected);
}
