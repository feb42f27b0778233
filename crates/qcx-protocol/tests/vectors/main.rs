//! Checks the implementation against vectors that `generate.py` derives from `schema.txt`.
//! After a change to a wire type, update that file and run the script.

use qcx_protocol::{
    committee::*, condition::*, controls::*, entry::*, event::*, funds::*, genesis::*, header::*,
    market_data::*, merkle::*, message::*, outcome::*, query::*, receipt::*, request::*, rules::*,
    signature::*, transfer::*, *,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::sync::LazyLock;

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("protocol.json")).unwrap());

type ReadResult = Result<QueryResult, QueryError>;

fn parse_value<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap_or_else(|error| panic!("{error}: {value}"))
}

fn parse_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn parse_key(vector: &Value) -> SecretKey {
    SecretKey::from_seed(&parse_hex(&vector["secret_seed"]).try_into().unwrap())
}

fn check_encodings<T: Serialize + DeserializeOwned + std::fmt::Debug>(name: &str) {
    let examples = VECTORS["encodings"][name].as_array().expect(name);
    for example in examples {
        let bytes = parse_hex(&example["bytes"]);
        let value: T = codec::decode(&bytes).expect(name);
        assert_eq!(codec::encode(&value), bytes, "{name}: {value:?}");
        assert_eq!(json!(value), example["value"], "{name}");
    }
    if let Some(variant_count) = count_variants::<T>() {
        assert_eq!(examples.len(), variant_count, "schema.txt omits a variant of {name}");
    }
}

/// For an enum, serde's error quotes the unknown name and then each variant in backticks.
fn count_variants<T: DeserializeOwned + std::fmt::Debug>() -> Option<usize> {
    let error = T::deserialize(json!("?")).unwrap_err().to_string().replace("`unrecognized`", "");
    error.starts_with("unknown variant").then(|| error.matches('`').count() / 2 - 1)
}

/// The schema lists the fields of the envelope among the actions, so each example is an event.
#[test]
fn every_action_and_envelope_field_encodes_as_documented() {
    let mut action_count = 0;
    for example in VECTORS["encodings"]["Action"].as_array().unwrap() {
        let bytes = [vec![7], parse_hex(&example["bytes"])].concat();
        let text = json!({"number": 7, "action": example["value"]});
        let event: Event = codec::decode(&bytes).unwrap();
        assert_eq!((codec::encode(&event), &json!(event)), (bytes, &text));
        assert_eq!(parse_value::<Event>(&text), event);
        action_count += usize::from(event.envelope.is_empty());
    }
    assert_eq!(Some(action_count), count_variants::<Action>(), "schema.txt omits an action");
}

#[test]
fn every_type_and_variant_encodes_as_documented() {
    use qcx_protocol::custody::{AccountDebits, DebitId, TransferState};
    use qcx_protocol::legacy::{EncodedLeaf as Leaf, UntimedAccountUpdate, UntimedMarketUpdate};
    use qcx_protocol::trade::ShardTradeId;
    macro_rules! check_types {
        ($($name:ident)*) => { $(check_encodings::<$name>(stringify!($name));)* };
    }
    check_types! {
        Genesis Operator Authority Market ClientMessage Lookup NodeMessage RefusalCause Request
        Approval Event Authorizer Order Side TimeInForce SelfTradePrevention ApiKey Scopes
        MarketRules MarketStatus PriceBand TransferProof Receipt ProvenLeaves ProvenLeaf
        MerkleProof SignedHeader Header OperatorSignature CommitteeChange CertifiedCommitteeChange
        Leaf UntimedAccountUpdate UntimedMarketUpdate ShardTradeId
        AccountUpdate Record Outcome Fill RemovalCause SkipCause RejectReason MarketUpdate
        BookChange BookChangeKind Read Query AccountQuery ReadAnswer ReadResult QueryError
        QueryResult Depth DepthLevel AccountSummary Balance OpenOrder OrderStatus ShardMarkets
        ListedAsset Listing BookOrders BookOrder AccountSettings FeedRange FeedReader
        ShardControls Authorities PairControls AccountControls BotDeadline Condition NodeVersions
        DebitRange
        EntryProof RegistryKeys Grant AccountGrants TransferId ShardFunds RecentTransfers
        RecentDebit RecentCredit AccountDebits DebitId TransferState
    }
}

#[test]
fn genesis_hashes_to_the_cluster_id() {
    let genesis: Genesis = parse_value(&VECTORS["genesis"]);
    assert_eq!(genesis.validate(), Ok(()));
    assert_eq!(genesis.compute_cluster_id(), parse_value(&VECTORS["cluster_id"]));
}

#[test]
fn every_statement_is_signed_as_documented() {
    fn check_signature(name: &str, statement: &impl Statement) {
        let vector = &VECTORS["signatures"][name];
        let signature = parse_key(vector).sign(&parse_value(&VECTORS["cluster_id"]), statement);
        assert_eq!(signature, parse_value(&vector["signature"]), "{name}");
    }
    let get_statement = |name: &str| &VECTORS["signatures"][name]["statement"];
    check_signature("Header", &parse_value::<Header>(get_statement("Header")));
    check_signature("ReadAnswer", &parse_value::<ReadAnswer>(get_statement("ReadAnswer")));
    check_signature(
        "CommitteeChange",
        &parse_value::<CommitteeChange>(get_statement("CommitteeChange")),
    );
    let login = get_statement("LoginStatement");
    let (operator, challenge) = (parse_value(&login["operator"]), parse_value(&login["challenge"]));
    check_signature("LoginStatement", &LoginStatement { operator, challenge });
    let approval = get_statement("ApprovalStatement");
    let (shard, account) = (parse_value(&approval["shard"]), parse_value(&approval["account"]));
    let events: &Vec<Event> = &parse_value(&approval["events"]);
    let expires_at = Timestamp(approval["expires_at"].as_u64().unwrap());
    check_signature("ApprovalStatement", &ApprovalStatement { shard, account, events, expires_at });
}

#[test]
fn request_has_the_documented_bytes_digest_and_frame() {
    let (vector, cluster_id) = (&VECTORS["signed_request"], parse_value(&VECTORS["cluster_id"]));
    let signed = SignedRequest::sign_parts(
        parse_value::<Vec<_>>(&vector["parts"]),
        &cluster_id,
        &parse_key(vector),
    )
    .unwrap();
    assert_eq!(signed.as_bytes(), parse_hex(&vector["bytes"]));
    assert_eq!(signed.digest(), parse_value(&vector["digest"]));
    let payload = codec::encode(&ClientMessage::Submit(signed));
    let frame = [&(payload.len() as u32).to_le_bytes()[..], &payload].concat();
    assert_eq!(frame, parse_hex(&vector["frame"]));
}

#[test]
fn sealed_request_matches() {
    let (vector, unsealed) = (&VECTORS["sealed_request"], &VECTORS["signed_request"]);
    let parameters = sealing::SealParameters {
        group: GroupId(0),
        epoch: 200,
        subkeys: &parse_value(&vector["subkeys"]),
        salt: std::array::from_fn(|index| index as u8),
        routing_shard: ShardId(0),
        is_declared: false,
        is_shard_declared: false,
        has_key_checks: true,
        predecessor: Some(RequestKey { digest: Digest([7; 32]), expires_at: Timestamp(1000) }),
        min_padded_bytes: 100,
    };
    let (parts, cluster_id) =
        (parse_value::<Vec<_>>(&unsealed["parts"]), parse_value(&VECTORS["cluster_id"]));
    let sealed = SignedRequest::seal_parts(&parts, &cluster_id, &parse_key(unsealed), &parameters);
    let sealed = sealed.unwrap();
    assert_eq!(sealed.get_predecessor(), parameters.predecessor);
    assert_eq!(sealed.as_bytes(), parse_hex(&vector["bytes"]));
}

#[test]
fn request_of_format_1_decodes_and_verifies() {
    let (vector, cluster_id) = (&VECTORS["legacy_request"], parse_value(&VECTORS["cluster_id"]));
    let signed = SignedRequest::from_bytes(&parse_hex(&vector["bytes"])).unwrap();
    assert_eq!(*signed.decode_part(0), parse_value(&vector["request"]));
    assert!(signed.as_signed_bytes().verify(SignatureDomain::Request, &cluster_id));
}

#[test]
fn variants_of_a_later_release_keep_their_text_and_their_bytes() {
    let text = &VECTORS["valid_receipts"]["variants_of_a_later_release"];
    let receipt: Receipt = codec::decode(&codec::encode(&parse_value::<Receipt>(text))).unwrap();
    assert_eq!(json!(receipt), *text);
    // A release that knows a variant reads it from the text of one that did not.
    assert_eq!(parse_value::<RejectReason>(&json!("unrecognized_1")), RejectReason::MarketHalted);
}

#[test]
fn known_record_cannot_be_presented_as_unrecognized() {
    let error = serde_json::from_value::<Receipt>(VECTORS["malformed_receipt"].clone());
    assert!(error.unwrap_err().to_string().contains("has index 5; expected at least 7"));
}

#[test]
fn only_the_valid_receipts_verify() {
    let committee = Committee::from_genesis(&parse_value(&VECTORS["genesis"]));
    for (section, is_valid) in [("valid_receipts", true), ("invalid_receipts", false)] {
        for (name, receipt) in VECTORS[section].as_object().unwrap() {
            let result = parse_value::<Receipt>(receipt).verify(&committee);
            assert_eq!(result.is_ok(), is_valid, "{name}: {result:?}");
        }
    }
}
