//! Valid values for the tests to mutate.

use qcx_protocol::committee::{
    CertifiedCommitteeChange, CommitteeChange, Operator, OperatorSignature,
};
use qcx_protocol::event::{Action, Event, Order, Side, TimeInForce};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::outcome::{AccountUpdate, Fill, Leaf, Outcome, Record};
use qcx_protocol::receipt::{RECEIPT_FORMAT_VERSION, Receipt};
use qcx_protocol::signature::Statement;
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::*;

pub fn create_committee() -> Committee {
    Committee::from_genesis(&create_test_genesis(2, 2))
}

/// Operator key `i` signs for seat `i % 4`. Key 4 holds seat 0 in epoch 1.
pub fn sign_statement(statement: &impl Statement, key_indices: &[u64]) -> Vec<OperatorSignature> {
    let cluster_id = create_committee().cluster_id;
    let signatures = key_indices.iter().map(|&index| OperatorSignature {
        operator: OperatorId::ALL[index as usize % OPERATOR_COUNT],
        signature: derive_test_key("operator", index).sign(&cluster_id, statement),
    });
    signatures.collect()
}

pub fn create_committee_change(key_indices: &[u64]) -> CertifiedCommitteeChange {
    let operator = Operator {
        name: "successor".to_owned(),
        signing_key: derive_test_key("operator", 4).public_key(),
        tls_key: derive_test_key("tls", 4).public_key(),
        sealing_key: None,
    };
    let change = CommitteeChange { epoch: 1, seat: OperatorId::ALL[0], operator };
    CertifiedCommitteeChange { signatures: sign_statement(&change, key_indices), change }
}

pub fn create_event() -> Event {
    let order = Order {
        pair: PairId(1),
        side: Side::Buy,
        price: Some(Price(100)),
        quantity: Quantity(7),
        time_in_force: TimeInForce::GoodTillTime(Timestamp(9_000)),
        self_trade: Default::default(),
    };
    Event::new(OrderNumber(12), Action::Place(order))
}

/// Returns the receipt of a fill in epoch 0 or 1.
pub fn create_receipt(epoch: Epoch, key_indices: &[u64]) -> Receipt {
    let outcome = Outcome::Placed {
        fills: vec![Fill { price: Price(99), quantity: Quantity(5), fee: Amount::ONE }],
        open_quantity: Quantity(2),
        cancelled_quantity: Quantity(0),
    };
    let records = vec![Record::Executed { sequence: 40, event: create_event(), outcome }];
    let update = AccountUpdate {
        shard: ShardId(1),
        account: AccountId(8),
        feed_index: Some(3),
        records,
        time: None,
    };
    let leaf = codec::encode(&Leaf::Account(update.clone()));
    let tree = MerkleTree::new([&b"first"[..], b"second", &leaf].map(hash_leaf));
    let header = Header {
        epoch,
        group: GroupId(1),
        height: 20,
        parent: Digest([1; 32]),
        block: Digest([2; 32]),
        requests_digest: Digest([3; 32]),
        time: Timestamp(5_000),
        outcomes_root: tree.root(),
        state_root: Digest([4; 32]),
    };
    Receipt {
        format_version: RECEIPT_FORMAT_VERSION,
        update,
        proof: tree.prove_leaf(2),
        certificate: SignedHeader { header, signatures: sign_statement(&header, key_indices) },
        committee_changes: (0..epoch).map(|_| create_committee_change(&[1, 2, 3])).collect(),
    }
}
