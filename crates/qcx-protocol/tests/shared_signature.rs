use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::{MAX_REQUESTS_PER_SIGNATURE, Request, RequestError};
use qcx_protocol::signature::{SignatureDomain, verify_batch};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;

fn sign_requests(count: usize) -> Result<Vec<SignedRequest>, RequestError> {
    let key = derive_test_key("account", 1);
    let requests = (0..count as u16).map(|shard| Request {
        shard: ShardId(shard),
        account: AccountId(1),
        key: key.public_key(),
        after: None,
        expires_at: Timestamp(1),
        events: vec![Event {
            number: OrderNumber(1),
            action: Action::CancelAll { pair: PairId(0) },
        }],
        approvals: Vec::new(),
    });
    SignedRequest::sign_together(requests.collect(), &Digest::ZERO, &key)
}

fn verify_requests(requests: &[SignedRequest]) -> bool {
    let items: Vec<_> = requests.iter().map(SignedRequest::as_signed_bytes).collect();
    verify_batch(SignatureDomain::Request, &Digest::ZERO, &items, &mut rand::rng())
}

#[test]
fn each_request_verifies_alone_after_decoding() {
    for count in 1..=MAX_REQUESTS_PER_SIGNATURE {
        for signed in sign_requests(count).unwrap() {
            let decoded = SignedRequest::from_bytes(signed.as_bytes()).unwrap();
            assert_eq!(decoded, signed);
            assert!(verify_requests(&[decoded]));
        }
    }
    assert!(sign_requests(MAX_REQUESTS_PER_SIGNATURE + 1).is_err());
}

#[test]
fn changed_or_truncated_request_fails_beside_its_valid_siblings() {
    let requests = sign_requests(3).unwrap();
    let bytes = requests[1].as_bytes();
    for index in 0..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[index] ^= 1;
        for forged in
            [&changed, &bytes[..index]].map(SignedRequest::from_bytes).into_iter().flatten()
        {
            assert!(!verify_requests(&[requests[0].clone(), forged, requests[2].clone()]));
        }
    }
}
