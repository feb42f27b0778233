use qcx_protocol::event::{Action, Event};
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
    for count in [1, 2, 64, 256] {
        let signed = sign_parts(create_parts(count)).unwrap();
        let decoded = SignedRequest::from_bytes(signed.as_bytes()).unwrap();
        assert!(decoded.decode_parts().map(|part| Request::clone(&part)).eq(create_parts(count)));
        assert!(decoded.decode_parts().all(|part| part.digest() == signed.digest()));
        assert_eq!(decoded.event_count(), usize::from(count));
        assert!(is_valid(&decoded));
    }
    assert_eq!(sign_parts(create_parts(257)), Err(RequestError::InvalidEventCount(257)));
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

#[test]
fn decoder_rejects_an_empty_part_and_a_repeated_shard() {
    let signed = sign_parts(create_parts(1)).unwrap();
    let decode_with_part = |shard, events: &[Event]| {
        let part = codec::encode(&(ShardId(shard), None::<OrderNumber>, events));
        SignedRequest::from_bytes(&[signed.as_bytes(), &part].concat())
    };
    assert_eq!(decode_with_part(1, &[]), Err(RequestError::InvalidEventCount(0)));
    let events = &signed.decode_part(0).events;
    assert_eq!(decode_with_part(0, events), Err(RequestError::InconsistentParts));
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
    let mut requests =
        Vec::from_iter(frames.iter().filter_map(|frame| UnhashedRequest::from_frame(frame)));
    assert_eq!(Vec::from_iter(UnhashedRequest::hash_requests(&mut requests)), expected);
}
