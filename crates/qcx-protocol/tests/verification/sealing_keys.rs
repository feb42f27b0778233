use qcx_protocol::committee::{CertificateError, CommitteeChange, Operator};
use qcx_protocol::sealing::{MasterKeys, PairKey, SealingPublicKey};
use qcx_protocol::testing::*;
use qcx_protocol::*;

fn create_chain() -> CommitteeChain {
    CommitteeChain::from_genesis(&add_test_sealing_keys(create_test_genesis(1, 1)))
}

fn derive_operator_key(seat: OperatorId) -> SecretKey {
    derive_test_key("operator", seat.index() as u64)
}

#[test]
fn three_seats_agree_on_each_master_key_and_epochs_differ() {
    let mut chain = create_chain();
    let derive_keys = |committee: &Committee, seat| {
        MasterKeys::derive(committee, seat, &derive_operator_key(seat)).unwrap()
    };
    let keys = OperatorId::ALL.map(|seat| derive_keys(chain.latest(), seat));
    let mut distinct_keys = std::collections::BTreeSet::new();
    for missing in OperatorId::ALL {
        let [first, second, third] =
            missing.peers().map(|seat| keys[seat.index()].get_key(missing));
        assert!(first == second && second == third);
        distinct_keys.insert(*first);
    }
    append_test_change(&mut chain, OperatorId::ALL[3]);
    let later_keys = derive_keys(chain.latest(), OperatorId::ALL[0]);
    distinct_keys.extend(later_keys.seat().peers().map(|missing| *later_keys.get_key(missing)));
    assert_eq!(distinct_keys.len(), 7);
}

#[test]
fn only_true_pair_keys_verify_and_two_yield_the_master_keys() {
    let (chain, [first, second, third, fourth]) = (create_chain(), OperatorId::ALL);
    let committee = chain.latest();
    let compute_key = |own, other: OperatorId| {
        let other_key = committee.operators[other.index()].sealing_key.unwrap();
        derive_operator_key(own).derive_sealing_key().compute_pair_key(&other_key).unwrap()
    };
    assert_eq!(compute_key(first, second), compute_key(second, first));
    assert!(committee.verify_pair_key(first, second, &compute_key(second, first)));
    let pair_keys = [fourth, third].map(|peer| (peer, compute_key(peer, first)));
    let expected = MasterKeys::derive(committee, first, &derive_operator_key(first)).unwrap();
    assert!(MasterKeys::from_pair_keys(committee, first, pair_keys) == Some(expected));
    assert!(MasterKeys::from_pair_keys(committee, first, [pair_keys[0]; 2]).is_none());
    let mut infinity = [0; 48];
    infinity[0] = 0xc0;
    for key in [compute_key(first, third), PairKey(infinity), PairKey([0xff; 48])] {
        assert!(!committee.verify_pair_key(first, second, &key));
    }
}

#[test]
fn a_signer_rejects_a_copied_mixed_or_missing_sealing_key() {
    let mut chain = create_chain();
    let committee = chain.latest().clone();
    append_test_change(&mut chain, OperatorId::ALL[0]);
    let change = &chain.changes()[0].change;
    let check_key = |sealing_key| {
        let operator = Operator { sealing_key, ..change.operator.clone() };
        committee.check_proposed_keys(&CommitteeChange { operator, ..*change })
    };
    assert_eq!(check_key(change.operator.sealing_key), Ok(()));
    assert_eq!(check_key(None), Err(CertificateError::MissingSealingKey));
    let foreign = committee.operators[1].sealing_key.unwrap();
    for range in [0..192, 0..48, 48..144, 144..192, 0..144] {
        let mut key = change.operator.sealing_key.unwrap();
        key.0[range.clone()].copy_from_slice(&foreign.0[range]);
        assert_eq!(check_key(Some(key)), Err(CertificateError::InvalidSealingKey));
    }
    let mut infinities = [0; 192];
    [0, 48, 144].into_iter().for_each(|offset| infinities[offset] = 0xc0);
    let result = check_key(Some(SealingPublicKey(infinities)));
    assert_eq!(result, Err(CertificateError::InvalidSealingKey));
}

#[test]
fn an_operator_without_a_sealing_key_has_its_released_encodings() {
    let sealed = create_chain().latest().operators[0].clone();
    let unsealed = Operator { sealing_key: None, ..sealed.clone() };
    let released = codec::encode(&(&unsealed.name, unsealed.signing_key, unsealed.tls_key));
    assert_eq!(codec::encode(&unsealed), released);
    assert!(!serde_json::to_string(&unsealed).unwrap().contains("sealing_key"));
    for operator in [sealed, unsealed] {
        assert_eq!(codec::decode(&codec::encode(&operator)), Ok(operator.clone()));
        let text = serde_json::to_string(&operator).unwrap();
        assert_eq!(serde_json::from_str::<Operator>(&text).unwrap(), operator);
    }
}
