use crate::chain::{CONTEXTS, Chain, DEPOSIT, GROUP, create_order, sign_by_quorum};
use crate::checkpoints::open_checkpoints;
use qcx_protocol::event::{Action, Event, Side};
use qcx_protocol::{Amount, AssetId, Digest, OrderNumber, PairId, SignedRequest, Timestamp};
use qcx_replica::audit::*;
use qcx_replica::checkpoints::{CheckpointInput, Snapshot};
use qcx_storage::MemoryDisk;
use std::time::Duration;

fn audit_chain(chain: &Chain) -> Result<AuditReport, AuditError> {
    audit_group(&CONTEXTS[0].genesis, GROUP, chain.write_history(), |_, _| {})
}

/// `append_fault` receives a chain of height 10 and a trade, and appends height 11.
fn find_violation(append_fault: impl FnOnce(&mut Chain, Vec<SignedRequest>)) -> Violation {
    let mut chain = Chain::new(10);
    let requests = chain.create_trade();
    append_fault(&mut chain, requests);
    match audit_chain(&chain) {
        Err(AuditError::Violation { height: 11, violation }) => violation,
        result => panic!("expected a violation at height 11; got {result:?}"),
    }
}

#[test]
fn a_complete_history_passes_and_one_with_a_gap_fails() {
    let mut chain = Chain::new(30);
    let report = audit_chain(&chain).unwrap();
    assert_eq!((report.height, report.request_count, report.fill_count), (30, 60, 29));
    let amounts: Vec<_> = report.supplies.iter().map(|supply| supply.amount).collect();
    assert_eq!(amounts, [Amount(2 * DEPOSIT.0); 2]);
    chain.batches.remove(6);
    assert!(matches!(audit_chain(&chain), Err(AuditError::MissingBatch(7))));
}

#[test]
fn history_with_a_lagging_shard_passes_wherever_it_ends() {
    let mut chain = Chain::new(1);
    let orders = Vec::from_iter((1..=15_000).map(|number| create_order(number, Side::Buy)));
    for account in [1, 2] {
        chain.append_block(
            orders.chunks(250).map(|events| chain.sign_request(account, events.to_vec())).collect(),
        );
    }
    let (cancel, deposit) = (
        Action::CancelAll { pair: PairId(0) },
        Action::Deposit { asset: AssetId(0), amount: DEPOSIT },
    );
    for (account, action) in [(1, cancel.clone()), (2, cancel), (1, deposit)] {
        chain.append_block(vec![
            chain.sign_request(account, vec![Event::new(OrderNumber(20_000), action)]),
        ]);
    }
    for deposit_count in [2, 3] {
        (0..10).for_each(|_| chain.append_block(Vec::new()));
        assert_eq!(
            audit_chain(&chain).unwrap().supplies[0].amount,
            Amount(deposit_count * DEPOSIT.0)
        );
    }
}

#[test]
fn reordering_is_detected_even_if_a_quorum_executed_it() {
    let violation = find_violation(|chain, requests| {
        chain.append_block_with_arrivals(&requests, requests.iter().rev().cloned().collect());
    });
    assert!(matches!(violation, Violation::UnfairOrder));
}

#[test]
fn a_forged_request_is_detected_even_if_a_quorum_certified_it() {
    let violation = find_violation(|chain, requests| {
        let mut bytes = requests[0].as_bytes().to_vec();
        bytes[0] ^= 1;
        let forged = SignedRequest::from_bytes(&bytes).unwrap();
        chain.append_block(vec![forged]);
    });
    assert!(matches!(violation, Violation::WrongHeader { .. }));
}

#[test]
fn a_wrong_state_root_is_detected_with_and_without_a_quorum() {
    let [uncertified, certified] = [false, true].map(|is_certified| {
        find_violation(|chain, requests| {
            chain.append_block(requests);
            let certificate = &mut chain.batches[10].certificate;
            certificate.header.state_root = Digest::ZERO;
            if is_certified {
                certificate.signatures = sign_by_quorum(&certificate.header);
            }
        })
    });
    assert!(matches!(uncertified, Violation::Batch(_)));
    assert!(matches!(certified, Violation::WrongHeader { .. }));
}

#[test]
fn a_valid_request_that_a_quorum_declared_invalid_is_detected() {
    let violation = find_violation(|chain, requests| {
        chain.invalid_indexes = vec![0];
        chain.append_block(requests);
    });
    assert!(matches!(violation, Violation::WrongHeader { .. }));
}

fn audit_from_checkpoint(
    chain: &Chain,
    snapshot: Box<Snapshot>,
) -> Result<AuditReport, AuditError> {
    let (disk, height) = (MemoryDisk::new(), snapshot.ordering.height);
    let (mut stage, _) = open_checkpoints(0, &disk);
    stage.send_input(CheckpointInput::Store(snapshot));
    stage.send_input(CheckpointInput::Stored { height });
    stage.advance_time(Duration::from_secs(1));
    let mut history =
        CertifiedHistory::open(&CONTEXTS[0].genesis, GROUP, chain.write_history_to(disk))?;
    let last_height = history.last_height();
    let mut audit = Audit::start(&mut history, last_height)?;
    audit.replay_until(&mut history, last_height, |_| {})?;
    audit.check_state().map(|()| audit.create_report())
}

#[test]
fn only_a_certified_checkpoint_replaces_the_earlier_history() {
    let mut chain = Chain::new(10);
    let snapshot = chain.create_snapshot();
    chain.append_block(chain.create_trade());
    let expected = audit_chain(&chain).unwrap();
    chain.batches.drain(..9);
    assert_eq!(
        audit_from_checkpoint(&chain, snapshot.clone()).unwrap(),
        AuditReport {
            start_height: 10,
            request_count: 2,
            event_count: 2,
            fill_count: 1,
            ..expected
        }
    );

    let mut fork = Chain::new(9);
    fork.append_block(Vec::new());
    let mut forged = fork.create_snapshot();
    let result = audit_from_checkpoint(&chain, forged.clone());
    assert!(matches!(
        result,
        Err(AuditError::Violation { violation: Violation::UncertifiedCheckpoint, .. })
    ));
    (forged.ordering, forged.execution.header) = (snapshot.ordering, snapshot.execution.header);
    let result = audit_from_checkpoint(&chain, forged);
    assert!(matches!(
        result,
        Err(AuditError::Violation { violation: Violation::InvalidCheckpoint(_), .. })
    ));
}

#[test]
fn a_time_is_found_unless_the_batch_before_it_is_missing() {
    let mut chain = Chain::new(30);
    chain.batches.drain(..19);
    let mut history =
        CertifiedHistory::open(&CONTEXTS[0].genesis, GROUP, chain.write_history()).unwrap();
    for time_ms in 1..=35 {
        let expected = (time_ms > 20).then(|| 30.min(time_ms - 1));
        assert_eq!(history.find_height_before(Timestamp(time_ms * 1_000_000)).ok(), expected);
    }
}

#[test]
fn a_time_is_found_before_a_gap() {
    let mut chain = Chain::new(30);
    chain.batches.drain(9..19);
    let mut history =
        CertifiedHistory::open(&CONTEXTS[0].genesis, GROUP, chain.write_history()).unwrap();
    for time_ms in 1..=35 {
        let expected = (!(10..=20).contains(&time_ms)).then(|| 30.min(time_ms - 1));
        assert_eq!(history.find_height_before(Timestamp(time_ms * 1_000_000)).ok(), expected);
    }
}

/// Leaves are grouped by account, so the withdrawal's leaf precedes the deposit's.
#[test]
fn a_deposit_may_be_traded_and_withdrawn_in_its_own_batch() {
    let mut chain = Chain::new(1);
    let (number, asset) = (OrderNumber(9), AssetId(1));
    let lot_size = CONTEXTS[0].genesis.markets[0].lot_size;
    let create_withdrawal = |number, amount| {
        Event::new(
            OrderNumber(number),
            Action::Withdraw { asset, amount, address: "address".into() },
        )
    };
    chain.append_block(
        [1, 2]
            .map(|account| chain.sign_request(account, vec![create_withdrawal(1, DEPOSIT)]))
            .into(),
    );
    let events = [
        (2, Event::new(number, Action::Deposit { asset, amount: lot_size })),
        (2, create_order(1, Side::Sell)),
        (1, create_order(1, Side::Buy)),
        (1, create_withdrawal(2, lot_size)),
    ];
    chain.append_block(
        events.map(|(account, event)| chain.sign_request(account, vec![event])).into(),
    );
    let report = audit_chain(&chain).unwrap();
    assert_eq!((report.fill_count, report.supplies.len()), (1, 1));
}
