use qcx_protocol::signature::SignatureDomain::{self, *};
use qcx_protocol::signature::{SignedBytes, verify_batch, verify_each};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const CLUSTER_ID: Digest = Digest([5; 32]);
const MESSAGE: &[u8] = b"message";
/// The 8 canonical and the 6 non-canonical encodings of the points of small order.
const SMALL_ORDER_POINTS: [&str; 14] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "0000000000000000000000000000000000000000000000000000000000000080",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
    "0000000000000000000000000000000000000000000000000000000000000000",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
    "0100000000000000000000000000000000000000000000000000000000000080",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
];
/// No point of the curve has y = 2.
const INVALID_POINT: &str = "0200000000000000000000000000000000000000000000000000000000000000";
const ZERO_SCALAR: &str = "0000000000000000000000000000000000000000000000000000000000000000";
const ONE_SCALAR: &str = "0100000000000000000000000000000000000000000000000000000000000000";
/// A non-canonical encoding of the scalar 0.
const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

fn sign_message(domain: SignatureDomain, key_index: u64) -> SignedBytes<'static> {
    let key = derive_test_key("account", key_index);
    let signature = key.sign_bytes(domain, &CLUSTER_ID, MESSAGE);
    SignedBytes { key: key.public_key(), message: MESSAGE, signature }
}

fn parse_vector(key: &str, commitment: &str, scalar: &str) -> SignedBytes<'static> {
    let signature = format!("{commitment}{scalar}").parse().unwrap();
    SignedBytes { key: key.parse().unwrap(), message: MESSAGE, signature }
}

fn list_small_order_vectors(scalar: &str) -> Vec<SignedBytes<'static>> {
    let list_for_key =
        |key| SMALL_ORDER_POINTS.map(|commitment| parse_vector(key, commitment, scalar));
    SMALL_ORDER_POINTS.into_iter().flat_map(list_for_key).collect()
}

/// Checks each vector alone and among valid signatures, and all vectors together.
fn assert_one_verdict(vectors: &[SignedBytes<'static>], expected: bool) {
    let mut rng = StdRng::seed_from_u64(1);
    let valid: Vec<_> = (0..1_100).map(|index| sign_message(Request, index % 700)).collect();
    for vector in vectors {
        assert_eq!(vector.verify(Request, &CLUSTER_ID), expected, "{vector:?}");
        for valid_count in [0, 3, 7, 8, 33, 200, 1_100] {
            let mut batch = valid[..valid_count].to_vec();
            batch.insert(rng.random_range(0..=valid_count), *vector);
            let verdict = verify_batch(Request, &CLUSTER_ID, &batch, &mut rng);
            assert_eq!(verdict, expected, "{vector:?} with {valid_count} valid signatures");
        }
    }
    assert_eq!(verify_batch(Request, &CLUSTER_ID, vectors, &mut rng), expected);
}

#[test]
fn zip_215_small_order_vectors_are_valid_alone_and_in_any_batch() {
    assert_one_verdict(&list_small_order_vectors(ZERO_SCALAR), true);
}

#[test]
fn wrong_and_non_canonical_scalars_are_invalid_alone_and_in_any_batch() {
    assert_one_verdict(&list_small_order_vectors(ONE_SCALAR), false);
    assert_one_verdict(&list_small_order_vectors(GROUP_ORDER), false);
}

#[test]
fn points_off_the_curve_are_invalid_alone_and_in_any_batch() {
    let identity = SMALL_ORDER_POINTS[0];
    let pairs = [(INVALID_POINT, identity), (identity, INVALID_POINT)];
    assert_one_verdict(&pairs.map(|(key, point)| parse_vector(key, point, ZERO_SCALAR)), false);
}

/// Swapping two scalars keeps their sum, so only random coefficients detect it.
#[test]
fn errors_that_cancel_in_a_sum_are_detected() {
    let mut batch: Vec<_> = (0..16).map(|index| sign_message(Request, index)).collect();
    let [first, second] = batch.get_disjoint_mut([0, 1]).unwrap();
    first.signature.0[32..].swap_with_slice(&mut second.signature.0[32..]);
    let verdicts = verify_each(Request, &CLUSTER_ID, &batch, &mut StdRng::seed_from_u64(1));
    assert_eq!(verdicts, Vec::from_iter((0..16).map(|index| index >= 2)));
}

#[test]
fn signature_is_bound_to_its_domain_and_cluster() {
    let domains = [
        Request,
        Approval,
        Login,
        Header,
        ReadAnswer,
        CommitteeChange,
        Segment,
        Proposal,
        Vote,
        Timeout,
        Checkpoint,
    ];
    let mut rng = StdRng::seed_from_u64(1);
    for signed_domain in domains {
        let item = sign_message(signed_domain, 0);
        for domain in domains {
            for cluster_id in [CLUSTER_ID, Digest([6; 32])] {
                let expected = (domain, cluster_id) == (signed_domain, CLUSTER_ID);
                assert_eq!(item.verify(domain, &cluster_id), expected);
                assert_eq!(verify_batch(domain, &cluster_id, &[item; 8], &mut rng), expected);
            }
        }
    }
}

#[test]
fn has_small_order_finds_all_14_encodings_that_anyone_can_sign_for() {
    // R is the identity and s is 0.
    let forgery = Signature(std::array::from_fn(|index| u8::from(index == 0)));
    let order_eight_keys = [
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ];
    let bases =
        [order_eight_keys.map(|text| text.parse().unwrap()), [[0; 32], [0xff; 32]].map(PublicKey)];
    let mut small_order_count = 0;
    for mut key in bases.concat() {
        for variant in 0..512 {
            (key.0[0], key.0[31]) = ((variant / 2) as u8, key.0[31] ^ 0x80);
            let item = SignedBytes { key, message: b"message", signature: forgery };
            assert_eq!(
                key.has_small_order(),
                item.verify(SignatureDomain::Request, &Digest::ZERO),
                "{key}"
            );
            small_order_count += usize::from(key.has_small_order());
        }
    }
    assert_eq!(small_order_count, 14);
}

#[test]
fn key_of_small_order_is_refused_in_a_genesis_and_in_a_committee_change() {
    let key = PublicKey([0; 32]);
    let fields: [fn(&mut Genesis) -> &mut PublicKey; 4] = [
        |genesis| &mut genesis.operators[1].signing_key,
        |genesis| &mut genesis.operators[2].tls_key,
        |genesis| &mut genesis.custodians.keys[0],
        |genesis| &mut genesis.administrators.keys[0],
    ];
    for get_field in fields {
        let mut genesis = testing::create_test_genesis(1, 1);
        *get_field(&mut genesis) = key;
        assert_eq!(genesis.validate(), Err(genesis::GenesisError::SmallOrderKey(key)));
    }
    let mut chain = CommitteeChain::from_genesis(&testing::create_test_genesis(1, 1));
    testing::append_test_change(&mut chain, OperatorId::ALL[0]);
    let mut certified = chain.changes()[0].clone();
    certified.change.operator.signing_key = key;
    let result = chain.get_committee(0).unwrap().apply_change(&certified);
    assert_eq!(result, Err(committee::CertificateError::SmallOrderKey(key)));
}
