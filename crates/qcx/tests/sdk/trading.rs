use crate::fixture::*;
use qcx_protocol::market_data::BookChangeKind;

#[test]
fn both_sides_of_a_trade_get_receipts_and_matching_reads() {
    let fixture = Fixture::start();
    let Fixture { maker, taker, pair, .. } = &fixture;
    let mut feed = maker.subscribe_feed(pair.shard, None).wait().unwrap();
    let sell = fixture.place_order(maker, Side::Sell, "100", "10").wait().unwrap();
    let buy = fixture.place_order(taker, Side::Buy, "101", "4").wait().unwrap();
    let expected_fill = Fill { price: Price(100), quantity: Quantity(4), fee: Amount::ZERO };
    assert!(matches!(buy.outcome(), Outcome::Placed { fills, .. } if *fills == [expected_fill]));
    fixture.assert_verifies(buy.update());

    assert_eq!(feed.next_update().wait().unwrap().update, sell.update().update);
    let certified = feed.next_update().wait().unwrap();
    assert!(
        matches!(certified.update.records[..], [Record::MakerFill { fill, .. }] if fill == expected_fill)
    );
    fixture.assert_verifies(&certified);

    assert_eq!(get_available_usd(maker, pair.shard), Amount::from_integer(INITIAL_BALANCE + 400));
    let orders = maker.list_open_orders(pair.shard).wait().unwrap().value;
    assert_eq!((orders.len(), orders[0].open_quantity), (1, Quantity(6)));
    let status = maker.get_order_status(pair.shard, sell.event().number).wait().unwrap();
    assert_eq!((status.value, status.sequence), (OrderStatus::Open(orders[0]), buy.sequence()));
}

#[test]
fn order_is_reduced_and_then_replaced() {
    let fixture = Fixture::start();
    let Fixture { maker, pair, .. } = &fixture;
    let target = fixture.place_order(maker, Side::Sell, "100", "10").number();
    let reduction = maker.reduce_order(pair, target, Quantity(3)).wait().unwrap();
    let expected = Outcome::Reduced { cancelled_quantity: Quantity(3), open_quantity: Quantity(7) };
    let record = &reduction.update().update.records[reduction.record_index()];
    assert!(matches!(record, Record::Executed { outcome, .. } if *outcome == expected));

    let order = pair.create_limit_order(Side::Sell, "101", "5").unwrap();
    let number = maker.replace_order(pair, target, order).wait().unwrap().event().number;
    let orders = maker.list_open_orders(pair.shard).wait().unwrap().value;
    assert_eq!((orders.len(), orders[0].number, orders[0].price), (1, number, Price(101)));
}

#[test]
fn pipelined_events_execute_once_and_in_order_while_nodes_crash() {
    let mut fixture = Fixture::start();
    let (maker, pair) = (fixture.maker.clone(), fixture.pair.clone());
    let mut feed = maker.subscribe_feed(pair.shard, None).wait().unwrap();
    let mut sequences = Vec::new();
    for crash_count in [1, OPERATOR_COUNT] {
        let mut pending = Vec::new();
        for index in 0..2000 {
            if index == 1000 {
                fixture.cluster.nodes[..crash_count]
                    .iter_mut()
                    .for_each(|node| node.kill().unwrap());
            }
            let order = fixture.place_order(&maker, Side::Buy, "5", "1");
            let cancellation = maker.cancel_order(&pair, order.number());
            pending.extend([order, cancellation]);
        }
        fixture.cluster.nodes[..crash_count].iter_mut().for_each(|node| node.start().unwrap());
        for execution in pending.into_iter().map(|event| event.wait().unwrap()) {
            assert!(matches!(
                execution.outcome(),
                Outcome::Placed { .. } | Outcome::Reduced { .. }
            ));
            sequences.push(execution.sequence());
        }
    }
    assert!(sequences.is_sorted_by(|previous, next| previous + 1 == *next));
    let mut feed_sequences = Vec::new();
    while feed_sequences.len() < sequences.len() {
        for record in &feed.next_update().wait().unwrap().update.records {
            let Record::Executed { sequence, .. } = record else { panic!("unexpected {record:?}") };
            feed_sequences.push(*sequence);
        }
    }
    assert_eq!(feed_sequences, sequences);
}

#[test]
fn new_client_gets_the_original_outcome_through_any_one_operator() {
    let fixture = Fixture::start();
    let shard = fixture.pair.shard;
    let original = fixture.place_order(&fixture.maker, Side::Sell, "100", "10").wait().unwrap();
    let number = original.event().number;
    for operator in OperatorId::ALL {
        let account = open_test_account(&connect_client(&fixture.cluster), 1);
        assert_eq!(account.get_summary(shard).wait().unwrap().value.open_order_count, 1);
        let account = account.with_recipients(OperatorSet::from_iter([operator]));
        let event = Event::new(number, Action::CancelAll { pair: fixture.pair.pair });
        let execution = account.submit_event(shard, event).wait().unwrap();
        assert!(execution.is_resubmission);
        assert_eq!(execution.update().update, original.update().update);
    }
    let look_up =
        |number| fixture.maker.get_outcome(shard, Authorizer::Account, number).wait().unwrap();
    assert_eq!(look_up(number).unwrap().event(), original.event());
    assert!(look_up(OrderNumber(number.0 + 1)).is_none());
}

#[test]
fn timeouts_distinguish_unknown_expired_and_unsent_events() {
    let mut fixture = Fixture::start();
    let timeout = Duration::from_millis(500);
    let get_failure = |pending: PendingEvent| match pending.wait() {
        Err(ClientError::Submission { failure, .. }) => failure,
        result => panic!("unexpected {result:?}"),
    };
    let config =
        ClientConfig { expiry_check_timeout: Duration::from_secs(60), ..Default::default() };
    let client = Client::new(&fixture.cluster.genesis, &fixture.cluster.topology, config).unwrap();
    client.wait_until_ready().unwrap();
    let account =
        open_test_account(&client.with_timeout(timeout), 1).with_recipients(OperatorSet::EMPTY);
    let failure = get_failure(fixture.place_order(&account, Side::Buy, "5", "1"));
    assert!(matches!(failure, SubmissionFailure::Expired { .. }), "{failure}");

    fixture.cluster.nodes[..2].iter_mut().for_each(|node| node.kill().unwrap());
    let failure =
        get_failure(fixture.place_order(&fixture.maker.with_timeout(timeout), Side::Buy, "5", "1"));
    assert!(matches!(failure, SubmissionFailure::Unknown { .. }), "{failure}");

    let client = connect_client(&fixture.cluster).with_timeout(timeout);
    let failure =
        get_failure(fixture.place_order(&open_test_account(&client, 1), Side::Buy, "5", "1"));
    assert_eq!(failure, SubmissionFailure::NotSent);
    let description = client.wait_until_ready().unwrap_err().to_string();
    assert!(description.contains("operator 1 at 127."), "{description}");
}

#[test]
fn local_book_follows_a_paged_snapshot() {
    let fixture = Fixture::start();
    let Fixture { client, maker, taker, pair, .. } = &fixture;
    let order_count = MAX_QUERY_ROWS as usize + 500;
    let sell =
        |index: usize| fixture.place_order(maker, Side::Sell, &(100 + index % 50).to_string(), "2");
    for pending in (0..order_count).map(sell).collect::<Vec<_>>() {
        pending.wait().unwrap();
    }
    assert_eq!(maker.list_open_orders(pair.shard).wait().unwrap().value.len(), order_count);
    let mut feed = client.subscribe_book(pair).wait().unwrap();
    assert_eq!(feed.book().iter_orders(Side::Sell).count(), order_count);

    let buy = fixture.place_order(taker, Side::Buy, "100", "500").wait().unwrap();
    let expected_depth = client.get_depth(pair, 60).wait().unwrap().value;
    let mut traded_lot_count = 0;
    while feed.book().feed_index() < expected_depth.feed_index {
        let changes = feed.next_update().wait().unwrap();
        let trades = changes.iter().filter(|change| change.kind == BookChangeKind::Traded);
        traded_lot_count += trades.map(|trade| trade.quantity.0).sum::<u64>();
    }
    assert_eq!((traded_lot_count, feed.time()), (420, buy.time()));
    assert_eq!(feed.header_time(), buy.update().header().time);
    assert_eq!(feed.book().get_depth(60), expected_depth);
    let best_prices =
        [Side::Buy, Side::Sell].map(|side| feed.book().get_best_level(side).unwrap().price);
    assert_eq!(best_prices, [Price(100), Price(101)]);
}

#[test]
fn slow_subscriber_continues_from_history_beside_a_fast_one() {
    let fixture = Fixture::start();
    let config = ClientConfig { subscription_queue_capacity: 2, ..Default::default() };
    let client = Client::new(&fixture.cluster.genesis, &fixture.cluster.topology, config).unwrap();
    let [mut fast, mut slow] =
        [1, 1].map(|index| client.subscribe_market(fixture.pair.shard, index));
    for index in 1..=20 {
        fixture.place_order(&fixture.maker, Side::Buy, "5", "1").wait().unwrap();
        assert_eq!(fast.next_update().wait().unwrap().feed_index, index);
    }
    assert!((1..=20).all(|index| slow.next_update().wait().unwrap().feed_index == index));
    let error = client.subscribe_market(ShardId(9), 1).next_update().wait().unwrap_err();
    assert!(matches!(error, ClientError::Input(InputError::UnknownShard(ShardId(9)))));
}
