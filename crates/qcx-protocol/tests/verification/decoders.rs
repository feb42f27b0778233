//! Fuzzes the decoders with mutations of valid encodings and with random bytes.

use crate::fixture::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use qcx_protocol::event::Side;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::market_data::{BookChange, BookChangeKind, MarketUpdate};
use qcx_protocol::message::{ClientMessage, Lookup, NodeMessage, ProvenLeaf, ProvenLeaves};
use qcx_protocol::outcome::Leaf;
use qcx_protocol::query::{Query, QueryResult, Read, ReadAnswer};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::request::{MAX_EVENTS_PER_REQUEST, MAX_REQUEST_BYTES, Request};
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::topology::ServedTopology;
use qcx_protocol::trade::ShardTradeId;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt::Debug;
use std::sync::LazyLock;

/// A decoded value can be larger than its encoding, but only by a constant factor.
const MAX_ALLOCATED_BYTES_PER_INPUT_BYTE: u64 = 512;
static COMMITTEE: LazyLock<Committee> = LazyLock::new(create_committee);

fn create_request(events: Vec<Event>) -> Request {
    Request {
        shard: ShardId(1),
        account: AccountId(8),
        key: derive_test_key("account", 8).public_key(),
        after: Some(OrderNumber(11)),
        expires_at: Timestamp(9_000),
        events,
        approvals: Vec::new(),
    }
}

fn sign_varied_request() -> SignedRequest {
    let Receipt { proof, certificate, .. } = create_receipt(1, &[4, 1, 2]);
    let (asset, amount, number) = (AssetId(0), Amount::ONE, OrderNumber(1));
    let transfer = TransferProof {
        asset_name: "USD".into(),
        source: ShardId(0),
        transfer_index: 1,
        asset,
        amount,
        number,
        sequence: 1,
        feed_index: 1,
        proof,
        certificate,
        signer_epoch: 1,
    };
    let request = create_request(vec![
        create_event(),
        Event::new(number, Action::Withdraw { asset, amount, address: "address".to_owned() }),
        Event::new(number, Action::TransferIn(Box::new(transfer))),
    ]);
    SignedRequest::sign(request, &COMMITTEE.cluster_id, &derive_test_key("account", 8)).unwrap()
}

fn list_valid_encodings() -> Vec<Vec<u8>> {
    let (receipt, shard) = (create_receipt(1, &[4, 1, 2]), ShardId(0));
    let leaf = codec::encode(&Leaf::Account(receipt.update.clone()));
    let leaves = vec![ProvenLeaf { bytes: leaf.clone().into(), proof: receipt.proof.clone() }];
    let batches = vec![ProvenLeaves { header: receipt.certificate.clone(), leaves }];
    let query = Query::Depth { pair: PairId(0), max_levels: 5 };
    let read = Read { shard, min_height: 1, min_time: Timestamp(1), query };
    let result = Ok(QueryResult::Depth(Default::default()));
    let answer = ReadAnswer {
        epoch: 0,
        read: read.clone(),
        height: 1,
        time: Timestamp(1),
        sequence: 1,
        result,
    };
    let signature = Signature([1; 64]);
    let change = BookChange {
        kind: BookChangeKind::Traded,
        pair: PairId(0),
        order_sequence: 1,
        side: Side::Sell,
        price: Price(5),
        quantity: Quantity(2),
    };
    let trade_ids = [0, 1].map(|fill_index| ShardTradeId { sequence: 2, fill_index }).to_vec();
    let update = MarketUpdate { changes: vec![change; 3], trade_ids, ..Default::default() };
    let encode_market =
        |time| codec::encode(&Leaf::Market(MarketUpdate { time, ..update.clone() }));
    vec![
        leaf,
        encode_market(None),
        encode_market(Some(Timestamp(1))),
        codec::encode(&receipt),
        codec::encode(&create_test_genesis(2, 2)),
        codec::encode(&ClientMessage::Submit(sign_varied_request())),
        codec::encode(&*sign_varied_request().decode_part(0)),
        codec::encode(&ClientMessage::Read { call: 1, read }),
        codec::encode(&ClientMessage::Lookup {
            call: 1,
            lookup: Lookup::MarketFeed { shard, first_index: 1 },
        }),
        codec::encode(&NodeMessage::LookupReply { call: 1, batches }),
        codec::encode(&NodeMessage::ReadReply { call: 1, answer: Box::new(answer), signature }),
    ]
}

/// Replaces up to three short ranges of a valid encoding with random bytes or a varint of any size.
fn generate_mutation() -> impl Strategy<Value = Vec<u8>> {
    let varint = (any::<u64>(), 0..64u32).prop_map(|(bits, shift)| codec::encode(&(bits >> shift)));
    let edit = (any::<Index>(), 0..3usize, prop_oneof![vec(any::<u8>(), 0..3), varint]);
    (select(list_valid_encodings()), vec(edit, 0..=3)).prop_map(|(mut bytes, edits)| {
        for (position, removed_count, inserted) in edits {
            let start = position.index(bytes.len() + 1);
            bytes.splice(start..bytes.len().min(start + removed_count), inserted);
        }
        bytes
    })
}

/// Checks that decoding allocates in proportion to `bytes` and that a decoded value round-trips.
fn check_decoder<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) -> Option<T> {
    let mut decoded = None;
    let allocated = allocation_counter::measure(|| decoded = codec::decode::<T>(bytes).ok());
    let limit = MAX_ALLOCATED_BYTES_PER_INPUT_BYTE * bytes.len() as u64;
    assert!(allocated.bytes_max <= limit, "allocated {} bytes; limit {limit}", allocated.bytes_max);
    decoded
        .inspect(|value| assert_eq!(codec::decode::<T>(&codec::encode(value)).as_ref(), Ok(value)))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50_000))]

    #[test]
    fn decoders_neither_panic_nor_overallocate(
        bytes in prop_oneof![4 => generate_mutation(), 1 => vec(any::<u8>(), 0..100)],
    ) {
        check_decoder::<ClientMessage>(&bytes);
        check_decoder::<NodeMessage>(&bytes);
        check_decoder::<Request>(&bytes);
        check_decoder::<Leaf>(&bytes);
        check_decoder::<ServedTopology>(&bytes);
        if let Some(genesis) = check_decoder::<Genesis>(&bytes) && genesis.validate().is_ok() {
            let mut shards = genesis.markets.iter().map(|market| market.shard);
            prop_assert!(shards.all(|shard| genesis.get_group(shard).is_some()));
        }
        let receipt = check_decoder::<Receipt>(&bytes);
        if let Some(receipt) = receipt.filter(|receipt| receipt.verify(&COMMITTEE).is_ok()) {
            prop_assert_eq!(receipt, create_receipt(1, &[4, 1, 2]));
        }
    }
}

#[test]
fn truncated_or_extended_request_has_no_valid_signature() {
    let bytes = [sign_varied_request().as_bytes(), &[0]].concat();
    for length in 0..=bytes.len() {
        let is_valid = SignedRequest::from_bytes(&bytes[..length]).is_ok_and(|request| {
            request.decode_parts().for_each(drop);
            let domain = signature::SignatureDomain::Request;
            request.as_signed_bytes().verify(domain, &COMMITTEE.cluster_id)
        });
        assert_eq!(is_valid, length + 1 == bytes.len());
    }
}

#[test]
fn truncated_or_extended_legacy_request_is_refused() {
    let request = sign_varied_request().decode_part(0);
    let bytes = [&[0; 64][..], &codec::encode(&*request), &[0]].concat();
    for length in 0..=bytes.len() {
        assert_eq!(SignedRequest::from_bytes(&bytes[..length]).is_ok(), length + 1 == bytes.len());
    }
}

#[test]
fn request_limits_are_enforced_when_decoding() {
    let decode_request = |event_count| {
        let body = codec::encode(&create_request(vec![create_event(); event_count]));
        SignedRequest::from_bytes(&[&[0; 64], &body[..]].concat()).map(drop)
    };
    assert_eq!(decode_request(MAX_EVENTS_PER_REQUEST), Ok(()));
    for event_count in [0, MAX_EVENTS_PER_REQUEST + 1] {
        assert_eq!(decode_request(event_count), Err(RequestError::InvalidEventCount(event_count)));
    }
    assert!(matches!(decode_request(MAX_REQUEST_BYTES), Err(RequestError::InvalidSize(_))));
}

#[test]
fn operator_index_out_of_range_is_refused() {
    assert_eq!(codec::decode(&[3]), Ok(OperatorId::ALL[3]));
    assert!(codec::decode::<OperatorId>(&[4]).is_err());
}
