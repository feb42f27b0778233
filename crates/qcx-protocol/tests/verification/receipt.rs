use crate::fixture::*;
use qcx_protocol::committee::CertificateError::{self, *};
use qcx_protocol::receipt::{Receipt, ReceiptError};
use qcx_protocol::testing::create_test_genesis;
use qcx_protocol::*;
use serde_json::Value;

#[track_caller]
fn assert_refused(receipt: &Receipt, expected: CertificateError) {
    assert_eq!(receipt.verify(&create_committee()), Err(ReceiptError::Certificate(expected)));
}

/// Returns a copy of `value` for each scalar in it, with that scalar changed.
fn list_mutations(value: &Value) -> Vec<Value> {
    let replace_child = |pointer: String| {
        list_mutations(value.pointer(&pointer).unwrap()).into_iter().map(move |mutation| {
            let mut copy = value.clone();
            *copy.pointer_mut(&pointer).unwrap() = mutation;
            copy
        })
    };
    match value {
        Value::Object(fields) => {
            fields.keys().map(|name| format!("/{name}")).flat_map(replace_child).collect()
        }
        Value::Array(items) => {
            (0..items.len()).map(|index| format!("/{index}")).flat_map(replace_child).collect()
        }
        Value::Number(number) => vec![(number.as_u64().unwrap() ^ 1).into()],
        Value::String(text) if text == "buy" => vec!["sell".into()],
        Value::String(text) if text == "cancel_maker" => vec!["cancel_taker".into()],
        Value::String(text) => {
            vec![format!("{}{}", u8::from(text.starts_with('0')), &text[1..]).into()]
        }
        other => panic!("no mutation is defined for {other}"),
    }
}

#[test]
fn any_three_or_four_operators_certify() {
    for signers in [&[0, 1, 2][..], &[3, 1, 0], &[0, 2, 3], &[1, 2, 3], &[0, 1, 2, 3]] {
        assert_eq!(create_receipt(0, signers).verify(&create_committee()), Ok(()));
    }
}

#[test]
fn receipt_with_any_field_changed_is_refused() {
    let (committee, receipt) = (create_committee(), create_receipt(1, &[4, 1, 2]));
    assert_eq!(receipt.verify(&committee), Ok(()));
    let mutations = list_mutations(&serde_json::to_value(&receipt).unwrap());
    assert!(mutations.len() > 40);
    for mutation in mutations {
        let changed: Receipt = serde_json::from_value(mutation).unwrap();
        assert!(changed.verify(&committee).is_err(), "{changed:?}");
    }
}

#[test]
fn receipt_with_any_bit_flipped_is_refused() {
    let (committee, bytes) = (create_committee(), codec::encode(&create_receipt(1, &[4, 1, 2])));
    for bit_index in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        let decoded = codec::decode::<Receipt>(&changed);
        assert!(
            !decoded.is_ok_and(|receipt| receipt.verify(&committee).is_ok()),
            "bit {bit_index}"
        );
    }
}

#[test]
fn too_few_or_repeated_signers_are_refused() {
    assert_refused(&create_receipt(0, &[]), TooFewSigners(0));
    assert_refused(&create_receipt(0, &[0, 1]), TooFewSigners(2));
    assert_refused(&create_receipt(0, &[1, 0, 1]), RepeatedSigner(OperatorId::ALL[1]));
    assert_refused(&create_receipt(1, &[4, 0, 1]), RepeatedSigner(OperatorId::ALL[0]));
}

#[test]
fn key_is_valid_only_in_its_epochs() {
    assert_refused(&create_receipt(1, &[0, 1, 2]), InvalidSignature(OperatorId::ALL[0]));
    assert_refused(&create_receipt(0, &[4, 1, 2]), InvalidSignature(OperatorId::ALL[0]));
}

#[test]
fn committee_change_must_be_present_once_with_a_quorum() {
    let mut receipt = create_receipt(1, &[4, 1, 2]);
    receipt.committee_changes.extend_from_within(..);
    assert_refused(&receipt, WrongEpoch { expected: 2, actual: 1 });
    receipt.committee_changes.clear();
    assert_refused(&receipt, WrongEpoch { expected: 0, actual: 1 });
    receipt.committee_changes.push(create_committee_change(&[1, 2]));
    assert_refused(&receipt, TooFewSigners(2));
}

#[test]
fn receipt_of_another_venue_with_the_same_operators_is_refused() {
    let other = Genesis { name: "other".to_owned(), ..create_test_genesis(2, 2) };
    let result = create_receipt(0, &[0, 1, 2]).verify(&Committee::from_genesis(&other));
    assert_eq!(result, Err(InvalidSignature(OperatorId::ALL[0]).into()));
}
