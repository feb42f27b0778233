//! The forms of a sealed request, and the verdict rule.

use qcx_protocol::event::{Action, Event};
use qcx_protocol::header::compute_requests_digest;
use qcx_protocol::request::Request;
use qcx_protocol::sealing::testing::*;
use qcx_protocol::sealing::*;
use qcx_protocol::signature::SignatureDomain;
use qcx_protocol::testing::*;
use qcx_protocol::*;
use std::sync::LazyLock;

const CONTEXT: BlockContext =
    BlockContext { group: GroupId(0), digest: Digest([7; 32]), epoch: 0, time: Timestamp(100) };

static MASTER_KEYS: LazyLock<[MasterKeys; OPERATOR_COUNT]> = LazyLock::new(|| {
    let committee = Committee::from_genesis(&add_test_sealing_keys(create_test_genesis(1, 1)));
    OperatorId::ALL.map(|seat| {
        MasterKeys::derive(&committee, seat, &derive_test_key("operator", seat.index() as u64))
            .unwrap()
    })
});
static SUBKEYS: LazyLock<[Subkey; OPERATOR_COUNT]> = LazyLock::new(|| {
    combine_subkeys([&MASTER_KEYS[0], &MASTER_KEYS[3]], &derive_test_key("account", 1).public_key())
});

fn create_parts(part_count: u16, event_count: u64) -> Vec<Request> {
    let create_event = |number| {
        Event::new(OrderNumber(number), Action::Cancel { pair: PairId(0), target: OrderNumber(0) })
    };
    let create_part = |shard| Request {
        shard: ShardId(shard),
        account: AccountId(300),
        key: derive_test_key("account", 1).public_key(),
        after: (shard % 2 == 1).then_some(OrderNumber(10)),
        expires_at: CONTEXT.time,
        events: (10..10 + event_count).map(create_event).collect(),
        approvals: Vec::new(),
    };
    (1..=part_count).map(create_part).collect()
}

fn create_parameters() -> SealParameters<'static> {
    SealParameters {
        group: CONTEXT.group,
        epoch: 0,
        subkeys: &SUBKEYS,
        salt: [3; 16],
        routing_shard: ShardId(0),
        is_declared: false,
        is_shard_declared: false,
        has_key_checks: false,
        predecessor: None,
        min_padded_bytes: 0,
    }
}

fn seal_parts(parts: &[Request], parameters: &SealParameters) -> SignedRequest {
    SignedRequest::seal_parts(parts, &Digest::ZERO, &derive_test_key("account", 1), parameters)
        .unwrap()
}

/// Returns the forms that `seat` gives `requests` with the shares of all peers but `silent_peer`.
fn open_block(
    seat: OperatorId,
    silent_peer: OperatorId,
    requests: &[SignedRequest],
) -> Vec<SignedRequest> {
    let create_opener = |seat: OperatorId| {
        let keys = std::slice::from_ref(&MASTER_KEYS[seat.index()]);
        BlockOpener::new(seat, &CONTEXT, keys, &Vec::from_iter(requests))
    };
    let shares = seat.peers().map(|peer| {
        let index = peer.peers().iter().position(|&other| other == seat).unwrap();
        (peer != silent_peer).then(|| create_opener(peer).1[index].clone())
    });
    let reports =
        shares.each_ref().map(|shares| PeerReport { shares: shares.as_ref(), requests: &[] });
    let (mut opener, mut opened) = (create_opener(seat).0, requests.to_vec());
    assert!(opener.decide_verdicts(requests, &reports));
    opener.open_requests(&mut opened);
    opened
}

/// Equal masks would cancel in a recipient's sum, so no verdict would show a repeated one.
#[test]
fn share_has_the_mask_of_its_index_in_any_chunk() {
    let parts = create_parts(1, 1);
    let (unsealed, sealed) =
        (create_unsigned_request(&parts[0]), seal_parts(&parts, &create_parameters()));
    let compute_shares = |unsealed_count| {
        let requests = [vec![&unsealed; unsealed_count], vec![&sealed; 600]].concat();
        BlockOpener::new(OperatorId::ALL[0], &CONTEXT, &MASTER_KEYS[..1], &requests).1
    };
    let shares = compute_shares(0);
    assert_eq!(shares, compute_shares(101));
    let words = shares.iter().flat_map(|shares| shares.0.as_chunks::<16>().0);
    assert_eq!(std::collections::BTreeSet::from_iter(words).len(), 3 * 600);
}

#[test]
fn any_two_peers_give_each_seat_the_verdict_that_the_bytes_determine() {
    let (parts, parameters) = (create_parts(2, 3), create_parameters());
    let checked_parameters = SealParameters { has_key_checks: true, ..parameters };
    let expired = Request { expires_at: Timestamp(CONTEXT.time.0 - 1), ..parts[0].clone() };
    let mut cases = vec![
        (create_unsigned_request(&parts[0]), None),
        (seal_parts(&parts, &parameters), Some(SealState::Opened)),
        (seal_parts(&parts, &checked_parameters), Some(SealState::Opened)),
    ];
    let mut void = vec![
        seal_parts(&[expired], &parameters),
        seal_parts(&parts, &SealParameters { group: GroupId(1), ..parameters }),
        seal_parts(&parts, &SealParameters { epoch: 1, ..parameters }),
    ];
    for seat in OperatorId::ALL {
        void.push(replace_tag(&cases[1].0, seat, &FALSE_SUBKEY));
        let mut subkeys = *SUBKEYS;
        subkeys[seat.index()] = FALSE_SUBKEY;
        for parameters in [parameters, checked_parameters] {
            let request = seal_parts(&parts, &SealParameters { subkeys: &subkeys, ..parameters });
            void.extend([replace_tag(&request, seat, &SUBKEYS[seat.index()]), request]);
        }
    }
    cases.extend(void.into_iter().map(|request| (request, Some(SealState::Void))));
    // More than one buffer and one chunk.
    let (requests, expected): (Vec<_>, Vec<_>) = cases.into_iter().cycle().take(300).unzip();
    for (seat, silent_peer) in
        OperatorId::ALL.into_iter().flat_map(|seat| seat.peers().map(|peer| (seat, peer)))
    {
        let opened = open_block(seat, silent_peer, &requests);
        assert_eq!(Vec::from_iter(opened.iter().map(SignedRequest::seal_state)), expected);
        for (opened, original) in opened.iter().zip(&requests) {
            let restored = SignedRequest::from_bytes(opened.as_bytes()).unwrap();
            assert_eq!(
                (opened.digest(), restored.digest()),
                (original.digest(), original.digest())
            );
            assert_eq!(restored.into_original().as_bytes(), original.as_bytes());
        }
    }
}

#[test]
fn opened_form_has_the_parts_and_the_signature_at_every_size() {
    for (part_count, event_count, min_padded_bytes) in
        [(1, 256, 0), (128, 2, 0), (3, 1, usize::MAX)]
            .into_iter()
            .chain((1..40).map(|count| (1, count, 64)))
    {
        let parts = create_parts(part_count, event_count);
        let sealed =
            seal_parts(&parts, &SealParameters { min_padded_bytes, ..create_parameters() });
        assert_eq!((sealed.decode_parts().count(), sealed.first_shard()), (0, ShardId(0)));
        assert_eq!((sealed.class(), sealed.lowers_risk()), (RequestClass::Ordinary, false));
        let opened = open_with_subkeys(&sealed, &SUBKEYS);
        for opened in [share_buffer(std::slice::from_ref(&opened)).remove(0), opened] {
            assert_eq!(Vec::from_iter(opened.decode_parts().map(|part| (*part).clone())), parts);
            assert_eq!(
                (opened.digest(), opened.event_count()),
                (sealed.digest(), sealed.event_count())
            );
            assert!(opened.as_signed_bytes().verify(SignatureDomain::Request, &Digest::ZERO));
        }
    }
}

#[test]
fn no_change_of_an_opened_form_keeps_its_entry_in_the_requests_digest() {
    let sealed = seal_parts(&create_parts(2, 1), &create_parameters());
    let compute_digest = |request| compute_requests_digest(std::iter::once((&request, true)));
    let opened = open_with_subkeys(&sealed, &SUBKEYS);
    let expected = compute_digest(opened.clone());
    assert_ne!(compute_digest(open_with_subkeys(&sealed, &[FALSE_SUBKEY; 4])), expected);
    assert_ne!(compute_digest(sealed), expected);
    for (index, bit) in
        (0..opened.as_bytes().len()).flat_map(|index| (0..8).map(move |bit| (index, bit)))
    {
        let mut bytes = opened.as_bytes().to_vec();
        bytes[index] ^= 1 << bit;
        assert_ne!(
            SignedRequest::from_bytes(&bytes).map(compute_digest),
            Ok(expected),
            "byte {index}"
        );
        _ = SignedRequest::from_bytes(&bytes[..index]);
    }
}

#[test]
fn plaintext_that_contradicts_the_declared_shard_or_event_count_is_void() {
    let parameters =
        SealParameters { is_declared: true, is_shard_declared: true, ..create_parameters() };
    let sealed = seal_parts(&create_parts(1, 2), &parameters);
    assert_eq!((sealed.class(), sealed.first_shard()), (RequestClass::Cancellation, ShardId(1)));
    assert!(open_with_subkeys(&sealed, &SUBKEYS).is_readable());
    // The table entry follows an account of two bytes.
    for index in [109, 110] {
        let mut bytes = sealed.as_bytes().to_vec();
        bytes[index] -= 1;
        let opened = open_with_subkeys(&SignedRequest::from_bytes(&bytes).unwrap(), &SUBKEYS);
        assert_eq!(opened.seal_state(), Some(SealState::Void));
    }
}

#[test]
fn no_verdict_rests_on_one_peer() {
    let (seat, parts) = (OperatorId::ALL[0], create_parts(1, 1));
    let false_subkeys = [FALSE_SUBKEY, SUBKEYS[1], SUBKEYS[2], SUBKEYS[3]];
    let valid = seal_parts(&parts, &create_parameters());
    // Its tag for `seat` matches the false key under which it is encrypted.
    let forged =
        seal_parts(&parts, &SealParameters { subkeys: &false_subkeys, ..create_parameters() });
    let objection = BlockShares(vec![0; 16].into());
    let objection = PeerReport { shares: Some(&objection), requests: &[] };
    for (request, subkeys) in [(valid, *SUBKEYS), (forged, false_subkeys)] {
        let opened = [open_with_subkeys(&request, &subkeys)];
        let (claim, silence) =
            (PeerReport { shares: None, requests: &opened }, PeerReport::default());
        for (reports, expected) in [
            ([objection, silence, silence], false),
            ([claim, silence, silence], false),
            ([claim, objection, silence], false),
            ([claim, silence, claim], true),
            ([silence, objection, objection], true),
        ] {
            let (mut opener, _) = BlockOpener::new(seat, &CONTEXT, &MASTER_KEYS[..1], &[&request]);
            assert_eq!(opener.decide_verdicts(std::slice::from_ref(&request), &reports), expected);
        }
    }
}

#[test]
fn signature_does_not_cover_a_copy_with_other_padding() {
    let [original, padded] = [0, 200].map(|min_padded_bytes| {
        seal_parts(&create_parts(1, 1), &SealParameters { min_padded_bytes, ..create_parameters() })
    });
    assert_ne!(original.as_signed_bytes().message, padded.as_signed_bytes().message);
}
