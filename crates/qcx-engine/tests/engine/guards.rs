//! A guard skips a funded order or its debit if the account's funds have changed.

use crate::harness::*;
use SkipCause::*;
use qcx_protocol::funds::FundsGuard;

fn create_guard(min_escrow: u128, other_funds: Option<u128>) -> FundsGuard {
    FundsGuard::Order { min_escrow: Amount(min_escrow), other_funds: other_funds.map(Amount) }
}

pub fn derive_guard(seed: u64, action: &Action) -> FundsGuard {
    match seed % 8 {
        _ if action.get_operands().is_none() => FundsGuard::Debit { sequence: seed },
        1 | 2 => create_guard(u128::from(seed) * 100, None),
        3 | 4 => create_guard(0, Some(seed.into())),
        _ => create_guard(0, None),
    }
}

fn send_event(
    shard: &mut TestShard,
    number: u64,
    action: Instruction,
) -> Result<Outcome, SkipCause> {
    let request = shard.wrap_events(A, vec![Event::new(OrderNumber(number), action)]);
    shard.execute_block(&[request]).remove(0)
}

#[test]
fn order_is_skipped_unless_its_lack_of_escrow_is_proven() {
    let mut shard = TestShard::with_escrow(100);
    let order = create_buy(3, 50);
    let stop = Action::new_placement(order, Some((Price(60), None)), None);
    let quote_buy =
        Action::BuyWithQuote { pair: PAIR, amount: Amount(150), self_trade: order.self_trade };
    for (number, action) in (1000..).zip([Action::Place(order), stop, quote_buy]) {
        let mut send_order = |other_funds| {
            send_event(&mut shard, number, action.clone().with_guard(create_guard(0, other_funds)))
        };
        assert_eq!(send_order(None), Err(FundsChanged));
        assert_eq!(send_order(Some(50)), Err(FundsChanged));
        assert_eq!(send_order(Some(49)), Ok(Outcome::Rejected(RejectReason::InsufficientEscrow)));
        assert_eq!(send_order(None), Err(Duplicate));
    }
}

#[test]
fn market_buy_needs_the_escrow_of_its_guard() {
    let mut shard = TestShard::with_escrow(100);
    shard.rest_order(B, create_sell(2, 50));
    let order = Action::Place(Order { price: None, ..create_buy(2, 1) });
    let add_guard = |min_escrow| order.clone().with_guard(create_guard(min_escrow, None));
    assert_eq!(send_event(&mut shard, 1000, add_guard(101)), Err(FundsChanged));
    assert_eq!(send_event(&mut shard, 1000, add_guard(100)), Ok(create_placed(&[(2, 50)], 0, 0)));
}

/// Two clients have each read the best ask, and moved its price from a shard with ample funds.
fn check_second_market_buy(mut shard: TestShard) {
    for price in [50, 60] {
        shard.rest_order(B, create_sell(1, price));
    }
    let order = Action::Place(Order { price: None, ..create_buy(1, 1) })
        .with_guard(create_guard(50, Some(1_000_000)));
    assert_eq!(send_event(&mut shard, 1000, order.clone()), Ok(create_placed(&[(1, 50)], 0, 0)));
    let result = send_event(&mut shard, 1001, order);
    assert_ne!(result, Ok(create_placed(&[], 0, 1)), "the payable buy is cancelled");
    assert_eq!(result, Err(FundsChanged));
}

#[test]
fn market_buy_of_another_client_does_not_cancel_a_payable_one() {
    check_second_market_buy(TestShard::with_escrow(100));
}

#[test]
#[should_panic(expected = "the payable buy is cancelled")]
fn known_issue_market_buy_of_another_client_cancels_a_payable_sealed_one() {
    let mut shard = TestShard::with_escrow(100);
    let genesis = qcx_protocol::testing::add_test_sealing_keys(GENESIS.clone());
    shard.committees = vec![Committee::from_genesis(&genesis)].into();
    check_second_market_buy(shard);
}

#[test]
fn guard_prices_a_market_buy_without_own_asks_and_yields_to_a_proven_lack_of_funds() {
    let mut shard = TestShard::with_escrow(100);
    for (account, price) in [(A, 40), (B, 50), (B, 60)] {
        shard.rest_order(account, create_sell(1, price));
    }
    let order = Action::Place(Order { price: None, ..create_buy(2, 1) });
    let add_guard = |other_funds| order.clone().with_guard(create_guard(0, Some(other_funds)));
    assert_eq!(send_event(&mut shard, 1000, add_guard(10)), Err(FundsChanged));
    assert_eq!(send_event(&mut shard, 1000, add_guard(9)), Ok(create_placed(&[(1, 50)], 0, 1)));
}

#[test]
fn guard_is_checked_after_a_late_predecessor() {
    let mut shard = TestShard::with_escrow(100);
    let target = shard.rest_order(A, create_buy(2, 50));
    let order = Action::Place(create_buy(1, 50)).with_guard(create_guard(0, None));
    let mut request = shard.wrap_events(A, vec![Event::new(OrderNumber(1001), order)]);
    request.after = Some(OrderNumber(1000));
    assert_eq!(shard.execute_block(&[request]), []);
    let cancellation = Event::new(OrderNumber(1000), Action::Cancel { pair: PAIR, target });
    let results = shard.execute_block(&[shard.wrap_events(A, vec![cancellation])]);
    assert_eq!(results[1], Ok(create_placed(&[], 1, 0)));
}

#[test]
fn one_read_allows_one_debit_of_each_asset() {
    let mut shard = TestShard::with_escrow(100);
    let create_debit = |asset, sequence| {
        Action::TransferOut { destination: ShardId(1), asset, amount: Amount(1) }
            .with_guard(FundsGuard::Debit { sequence })
    };
    assert!(send_event(&mut shard, 1000, create_debit(QUOTE, 0)).is_ok());
    let sequence = shard.list_records().find_map(|(_, record)| record.get_sequence()).unwrap();
    assert_eq!(send_event(&mut shard, 1001, create_debit(QUOTE, sequence - 1)), Err(FundsChanged));
    assert!(send_event(&mut shard, 1001, create_debit(BASE, 0)).is_ok());
    assert!(send_event(&mut shard, 1002, create_debit(QUOTE, sequence)).is_ok());
    assert_eq!([QUOTE, BASE].map(|asset| shard.get_balance(A, asset).0), [98, 99]);
}

#[test]
fn guard_of_another_action_is_invalid() {
    let mut shard = TestShard::with_escrow(100);
    let refund = Action::TransferBack { source: ShardId(1), asset: QUOTE, amount: Amount(1) };
    for action in [Action::CancelAll { pair: PAIR }, Action::NoOperation, refund] {
        for guard in [create_guard(0, None), FundsGuard::Debit { sequence: 0 }] {
            let result = send_event(&mut shard, 1000, action.clone().with_guard(guard));
            assert_eq!(result, Err(InvalidTag));
        }
    }
}
