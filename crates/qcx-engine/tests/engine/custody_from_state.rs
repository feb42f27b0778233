//! What custodians read in a shard's state, and the credits that they derive from it.

use crate::entries::{APPLIED, OTHER, OWNER, TRADER, TestVenue, UNAUTHORIZED, create_debit};
use crate::harness::*;
use RejectReason::*;
use qcx_protocol::custody::*;
use qcx_protocol::transfer::TransferProof;

impl TestVenue {
    fn answer_query(
        &self,
        index: usize,
        key: PublicKey,
        query: AccountQuery,
    ) -> Result<QueryResult, QueryError> {
        let ((shard, reference), query) =
            (&self.shards[index], Query::Account { account: A, key, query });
        let answer = shard.engine.answer_query(&query);
        assert_eq!(answer, reference.answer_query(&query));
        answer
    }

    fn list_debits(&self, index: usize) -> AccountDebits {
        match self.answer_query(index, GENESIS.custodians.keys[0], AccountQuery::Debits) {
            Ok(QueryResult::Debits(debits)) => debits,
            answer => panic!("unexpected {answer:?}"),
        }
    }
}

fn create_withdrawal() -> Action {
    Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() }
}

#[test]
fn only_custodians_read_the_debits_which_include_withdrawals_from_rules_version_6() {
    for version in [5, 6] {
        let mut venue = TestVenue::from_versions([version; 3]);
        venue.execute_action(0, TRADER, create_debit(1)).unwrap();
        assert_eq!(venue.execute_action(0, OWNER, create_withdrawal()), APPLIED);
        let debits = venue.list_debits(0);
        let counts = (debits.transfers.len(), debits.withdrawals.len());
        assert_eq!(counts, (1, usize::from(version == 6)));
        for query in [AccountQuery::Debits, AccountQuery::TransferStates(Vec::new())] {
            for key in [OWNER, OTHER, GENESIS.administrators.keys[0]] {
                let answer = venue.answer_query(0, key, query.clone());
                assert_eq!(answer, Err(QueryError::Unauthorized));
            }
        }
    }
}

/// If a recovery loses their batches with a move, the custodians cannot confirm them.
#[test]
#[should_panic(expected = "the state lists no debit of an earlier rules version")]
fn known_issue_state_lists_no_debit_of_an_earlier_rules_version() {
    let mut venue = TestVenue::from_versions([5; 3]);
    assert_eq!(venue.execute_action(0, OWNER, create_withdrawal()), APPLIED);
    let activation = Action::ActivateRules { version: RulesNumber(6) };
    assert_eq!(venue.execute_action(0, OWNER, activation), APPLIED);
    let withdrawal_count = venue.list_debits(0).withdrawals.len();
    assert_eq!(withdrawal_count, 1, "the state lists no debit of an earlier rules version");
}

#[test]
fn snapshot_keeps_a_bounded_number_of_withdrawals() {
    let mut shard = TestShard::new(&GENESIS, 0);
    shard.assert_applied(A, Action::Register { owner_key: get_owner_key(A) });
    shard.assert_applied(A, Action::Deposit { asset: QUOTE, amount: Amount(10_000) });
    let mut expected = Vec::new();
    for _ in 0..MAX_LISTED_WITHDRAWALS + 2 {
        shard.assert_applied(A, create_withdrawal());
        let Record::Executed { sequence, event, .. } = &shard.updates[0].records[0] else {
            panic!("the withdrawal was skipped");
        };
        expected.push(compute_withdrawal_digest(*sequence, event.number, QUOTE, Amount(1), "x"));
    }
    let (venue, bytes) = (Venue::new(&GENESIS), shard.engine.create_snapshot().encode());
    let restored = ShardEngine::restore(&venue, ShardSnapshot::decode(&venue, &bytes).unwrap());
    let key = GENESIS.custodians.keys[0];
    let answer =
        restored.answer_query(&Query::Account { account: A, key, query: AccountQuery::Debits });
    let debits = AccountDebits { transfers: Vec::new(), withdrawals: expected.split_off(2) };
    assert_eq!(answer, Ok(QueryResult::Debits(debits)));
}

#[test]
fn credit_from_the_state_needs_approvals_and_rules_version_6() {
    let reject = |reason| Ok(Outcome::Rejected(reason));
    for version in [5, 6] {
        let mut venue = TestVenue::from_versions([version; 3]);
        assert_eq!(venue.execute_action(1, OWNER, Action::Register { owner_key: OWNER }), APPLIED);
        let receipt_proofs = [0, 1].map(|_| {
            venue.execute_action(0, TRADER, create_debit(1)).unwrap();
            Box::new(TransferProof::from_receipt(&venue.certify_last_event(0)).unwrap().1)
        });
        let debits = venue.list_debits(0).transfers;
        let [credit, returned] = [0, 1].map(|index| {
            let asset_name = receipt_proofs[index].asset_name.clone();
            TransferProof::from_listed_debit(ShardId(0), &debits[index], asset_name)
        });
        let approve = |proof: &TransferProof| Action::ApprovedTransferIn(proof.clone().into());
        let unapproved = Action::TransferIn(credit.clone().into());
        assert_eq!(venue.execute_action(1, OWNER, unapproved), reject(InvalidTransferProof));
        let unproven_return = Action::ReturnTransfer(credit.clone().into());
        assert_eq!(venue.execute_action(1, OWNER, unproven_return), UNAUTHORIZED);
        if version == 5 {
            assert_eq!(
                venue.execute_action(1, OWNER, approve(&credit)),
                reject(InvalidTransferProof)
            );
            continue;
        }
        for source in [ShardId(1), ShardId(3)] {
            let action = approve(&TransferProof { source, ..credit.clone() });
            assert_eq!(venue.execute_action(1, OWNER, action), reject(InvalidTransferProof));
        }
        let ids = [&credit, &returned]
            .map(|proof| DebitId { transfer: proof.get_id(), sequence: proof.sequence });
        let assert_states = |venue: &TestVenue, expected: [TransferState; 2]| {
            let query = AccountQuery::TransferStates(ids.into());
            let answer = venue.answer_query(1, GENESIS.custodians.keys[0], query);
            assert_eq!(answer, Ok(QueryResult::TransferStates(expected.into())));
        };
        assert_states(&venue, [TransferState::Pending; 2]);
        assert_eq!(venue.execute_action(1, OWNER, approve(&credit)), APPLIED);
        let [first_proof, second_proof] = receipt_proofs;
        for action in [approve(&credit), Action::TransferIn(first_proof)] {
            assert_eq!(venue.execute_action(1, OWNER, action), reject(TransferAlreadyCredited));
        }
        venue.execute_action(1, OWNER, Action::ReturnTransfer(second_proof)).unwrap();
        let (_, refund_proof) = TransferProof::from_receipt(&venue.certify_last_event(1)).unwrap();
        assert_states(&venue, [TransferState::Credited, TransferState::Returned]);
        assert_eq!(venue.execute_action(1, OWNER, approve(&returned)), reject(TransferReturned));
        let refund = returned.into_listed_refund(ShardId(1));
        assert_eq!(venue.execute_action(0, OWNER, approve(&refund)), APPLIED);
        for action in [approve(&refund), Action::TransferIn(refund_proof.into())] {
            assert_eq!(venue.execute_action(0, OWNER, action), reject(TransferAlreadyCredited));
        }
        assert_eq!(venue.list_debits(0).transfers, debits[..1]);
    }
}
