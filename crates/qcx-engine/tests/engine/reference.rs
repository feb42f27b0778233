//! Random events, executed by the engine and by the independent plain matcher.

use crate::harness::*;
use proptest::collection::vec;
use proptest::option::weighted;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use qcx_protocol::genesis::Authority;
use qcx_reference::ReferenceShard;
use std::num::NonZeroU8;

const ACCOUNTS: [AccountId; 3] = [A, B, C];

/// Pair 0 trades asset 1 for asset 0, and pair 1 trades asset 2 for asset 1, so they share escrow.
fn create_genesis() -> Genesis {
    let mut genesis = GENESIS.clone();
    let market = &mut genesis.markets[1];
    (market.shard, market.quote) = (ShardId(0), BASE);
    (market.tick_size, market.lot_size) = ("0.75".parse().unwrap(), Amount(4));
    genesis
}

fn generate_protection() -> impl Strategy<Value = Action> {
    use TradingMode::*;
    let mode = weighted(0.5, select(vec![Normal, Normal, Normal, LimitOnly, PostOnly]));
    let band_ppm = weighted(0.8, select(vec![0, 1, 35_000, 50_000, 1_000_000, 1_000_001]));
    let band_window_s = weighted(0.8, select(vec![1, 1, 1, 2, 86_400, 0, 86_401]));
    (generate_pair(), mode, band_ppm, band_window_s, 990..2_000u64).prop_map(
        |(pair, mode, band_ppm, band_window_s, time_ms)| {
            let proposed_at = Timestamp(1_000_000 * time_ms);
            let change = ProtectionChange { pair, mode, band_ppm, band_window_s, proposed_at };
            Action::SetProtection(Box::new(change))
        },
    )
}

fn generate_fee_tier() -> impl Strategy<Value = Action> {
    let generate_rate = || prop_oneof![Just(0), 0..105_000u32];
    let tier = (generate_rate(), generate_rate(), generate_rate()).prop_map(
        |(maker_fee_ppm, taker_fee_ppm, maker_rebate_ppm)| FeeRates {
            maker_fee_ppm,
            taker_fee_ppm,
            maker_rebate_ppm,
        },
    );
    (weighted(0.9, tier), 990..1_070u64).prop_map(|(tier, time_ms)| {
        Action::SetFeeTier(FeeTierChange { tier, proposed_at: Timestamp(1_000_000 * time_ms) })
    })
}

fn generate_count(usual: std::ops::Range<u64>) -> impl Strategy<Value = u64> {
    prop_oneof![60 => usual, 1 => Just(0), 1 => Just(u64::MAX), 1 => any::<u64>()]
}

fn generate_pair() -> impl Strategy<Value = PairId> {
    prop_oneof![40 => Just(0), 20 => Just(1), 2 => 2..5u32].prop_map(PairId)
}

/// A good-till-time value is an offset from the block's time.
fn generate_order() -> impl Strategy<Value = Order> {
    use {SelfTradePrevention::*, TimeInForce::*};
    let time_in_force = prop_oneof![
        5 => Just(Gtc),
        4 => select(vec![Ioc, Fok, PostOnly]),
        1 => (0..20u64).prop_map(|milliseconds| GoodTillTime(Timestamp(1_000_000 * milliseconds))),
    ];
    let side = select(vec![Side::Buy, Side::Sell]);
    let price = weighted(0.9, generate_count(60..68).prop_map(Price));
    let quantity = generate_count(1..12).prop_map(Quantity);
    let self_trade = select(vec![CancelMaker, CancelTaker, CancelBoth]);
    (generate_pair(), side, price, quantity, time_in_force, self_trade).prop_map(
        |(pair, side, price, quantity, time_in_force, self_trade)| Order {
            pair,
            side,
            price,
            quantity,
            time_in_force,
            self_trade,
        },
    )
}

/// A target is an index into the account's open orders.
fn generate_stop() -> impl Strategy<Value = Action> {
    let generate_price = || generate_count(60..68).prop_map(Price);
    let open_quantity = weighted(0.3, generate_count(1..8).prop_map(Quantity));
    let target = ((0..3u64).prop_map(OrderNumber), open_quantity)
        .prop_map(|(number, open_quantity)| ReplaceTarget { number, open_quantity });
    let stop_prices = (generate_price(), weighted(0.4, generate_price()));
    (generate_order(), any::<bool>(), stop_prices, weighted(0.2, target)).prop_map(
        |(order, has_limit, stop_prices, target)| {
            let order = Order { price: order.price.filter(|_| has_limit), ..order };
            Action::new_placement(order, Some(stop_prices), target)
        },
    )
}

prop_compose! {
    fn generate_rules()(
        status in weighted(0.1, select(vec![MarketStatus::CancelOnly, MarketStatus::Halted])),
        maker_fee_ppm in 0..105_000u32,
        taker_fee_ppm in 0..105_000u32,
        band in weighted(0.3, (60..64u64, 62..68u64)),
        min_notional in 0..150u128,
        max_open_orders in weighted(0.3, 0..6u32),
    ) -> Box<MarketRules> {
        Box::new(MarketRules {
            status: status.unwrap_or_default(),
            maker_fee_ppm,
            taker_fee_ppm,
            price_band: band.map(|(min, max)| PriceBand { min: Price(min), max: Price(max) }),
            min_notional: Amount(min_notional),
            max_open_orders,
        })
    }
}

fn generate_management_action() -> impl Strategy<Value = Action> {
    let generate_key = || (1..6u8).prop_map(|byte| PublicKey([byte; 32]));
    let generate_name =
        || select(vec!["", "usd", "a0-usd", "X", "Y", "y", "Z"]).prop_map(str::to_owned);
    let generate_asset = || (0..6u32).prop_map(AssetId);
    let set_key =
        (generate_key(), any::<[bool; 3]>()).prop_map(|(key, [read, trade, withdraw])| {
            Action::SetKey(ApiKey { key, scopes: Scopes { read, trade, withdraw } })
        });
    let revoke_key = generate_key().prop_map(|key| Action::RevokeKey { key });
    let transfer = (0..4u16, generate_asset(), 0..900u128).prop_map(|(shard, asset, amount)| {
        Action::TransferOut { destination: ShardId(shard), asset, amount: Amount(amount) }
    });
    let list_asset = (generate_asset(), generate_name())
        .prop_map(|(asset, name)| Action::ListAsset { asset, name });
    let list_pair =
        (1..5u32, generate_name(), generate_asset(), generate_rules(), select(vec![0, 0, 0, 1, 9]))
            .prop_map(|(pair, name, base, rules, shard)| {
                let shard = ShardId(shard);
                let market = genesis::Market {
                    pair: PairId(pair),
                    name,
                    shard,
                    base,
                    ..GENESIS.markets[0].clone()
                };
                Action::ListPair { market: Box::new(market), rules }
            });
    prop_oneof![set_key, revoke_key, transfer, list_asset, list_pair]
}

/// The authorities keep the keys that approve, and `resolve_action` keeps the owner key.
fn generate_control() -> impl Strategy<Value = Action> {
    use MarketStatus::*;
    let status = select(vec![Open, Open, Open, CancelOnly, Halted]);
    let tick_size = select(vec!["0", "0.25", "0.3", "2", "70"]);
    let values = (status, generate_pair(), 2..5u32, tick_size, 0..3u8, 990..1_070u64);
    (0..16, values).prop_map(|(kind, (status, pair, successor, tick_size, threshold, time_ms))| {
        let proposed_at = Timestamp(1_000_000 * time_ms);
        let set_threshold =
            |authority: &Authority| Box::new(Authority { threshold, ..authority.clone() });
        match kind {
            0 => Action::DelistPair { pair },
            1 | 2 => Action::ChangeTickSize {
                pair,
                successor: PairId(successor),
                tick_size: tick_size.parse().unwrap(),
            },
            3 | 4 => {
                Action::SetCustodians { authority: set_threshold(&GENESIS.custodians), proposed_at }
            }
            5 => Action::SetAdministrators {
                authority: set_threshold(&GENESIS.administrators),
                proposed_at,
            },
            6 | 7 => Action::SetOwnerKey { owner_key: get_owner_key(A), proposed_at },
            8..12 => Action::SetFrozen { is_frozen: kind == 8, proposed_at },
            _ => Action::SetVenueStatus { status, proposed_at },
        }
    })
}

/// A target is an index into the account's open orders.
fn generate_action() -> impl Strategy<Value = Action> {
    let generate_target = || (0..3u64).prop_map(OrderNumber);
    let generate_funds = || {
        let amount = prop_oneof![9 => 0..3_000u128, 1 => any::<u128>()];
        ((0..5u32).prop_map(AssetId), amount.prop_map(Amount))
    };
    prop_oneof![
        60 => generate_order().prop_map(Action::Place),
        8 => (generate_order(), generate_count(1..1_500)).prop_map(|(order, amount)| {
            let Order { pair, self_trade, .. } = order;
            Action::BuyWithQuote { pair, amount: Amount(amount.into()), self_trade }
        }),
        20 => (generate_target(), generate_order())
            .prop_map(|(target, order)| Action::Replace { target, order }),
        6 => (generate_target(), generate_order(), generate_count(1..8).prop_map(Quantity))
            .prop_map(|(target, order, open_quantity)| {
                Action::ConditionalReplace { target, order, open_quantity }
            }),
        4 => (generate_pair(), generate_target())
            .prop_map(|(pair, target)| Action::Cancel { pair, target }),
        6 => (generate_pair(), generate_target(), generate_count(1..8).prop_map(Quantity))
            .prop_map(|(pair, target, quantity)| Action::Reduce { pair, target, quantity }),
        1 => generate_pair().prop_map(|pair| Action::CancelAll { pair }),
        2 => generate_funds().prop_map(|(asset, amount)| Action::Deposit { asset, amount }),
        2 => generate_funds()
            .prop_map(|(asset, amount)| Action::Withdraw { asset, amount, address: "x".into() }),
        1 => generate_funds().prop_map(|(asset, _)| Action::CollectFees { asset }),
        2 => (generate_pair(), generate_rules(), weighted(0.3, Just(Box::default())))
            .prop_map(|(pair, rules, expected_rules)| {
                Action::SetRules { pair, rules, expected_rules }
            }),
        3 => generate_protection(),
        6 => generate_fee_tier(),
        12 => generate_stop(),
        6 => generate_management_action(),
        3 => generate_control(),
        1 => generate_funds().prop_map(|(asset, amount)| Action::ReverseDeposit { asset, amount }),
        1 => weighted(0.8, 0..20u32).prop_map(|timeout_ms| Action::SetDeadManSwitch { timeout_ms }),
    ]
}

/// Replaces the relative target and expiry of a generated action with absolute values.
fn resolve_action(
    Instruction { action, envelope }: &mut Instruction,
    account: AccountId,
    reference: &ReferenceShard,
    time: Timestamp,
) {
    if let Action::SetOwnerKey { owner_key, proposed_at } = action {
        *owner_key = get_owner_key(account);
        if proposed_at.0 / 1_000_000 % 4 != 0 {
            envelope.condition = Some(Condition::ExistingAccount);
        }
    }
    if let Action::PlaceStop(placement) = action {
        if let TimeInForce::GoodTillTime(expiry) = &mut placement.stop_order.order.time_in_force {
            expiry.0 += time.0;
        }
        if let Some(ReplaceTarget { number, .. }) = &mut placement.target {
            let order = reference.iter_open_orders(account, OrderNumber(0)).nth(number.0 as usize);
            *number = order.map_or(*number, |order| order.number);
        }
    }
    if let Action::Cancel { target, .. }
    | Action::Reduce { target, .. }
    | Action::Replace { target, .. }
    | Action::ConditionalReplace { target, .. } = action
        && let Some(order) =
            reference.iter_open_orders(account, OrderNumber(0)).nth(target.0 as usize)
    {
        *target = order.number;
    }
    if let Action::Place(order)
    | Action::Replace { order, .. }
    | Action::ConditionalReplace { order, .. } = action
        && let TimeInForce::GoodTillTime(expiry) = &mut order.time_in_force
    {
        expiry.0 += time.0;
    }
}

/// Returns the records that the reference expects for `request`.
pub fn predict_records(
    reference: &mut ReferenceShard,
    request: &Request,
) -> Vec<(AccountId, Record)> {
    reference.execute_request(&encode_request(request))
}

pub fn compare_records(
    shard: &mut TestShard,
    requests: &[Request],
    mut expected: Vec<(AccountId, Record)>,
) {
    expected.sort_by_key(|(account, record)| (matches!(record, Record::Skipped { .. }), *account));
    shard.execute_block(requests);
    let actual: Vec<_> =
        shard.list_records().map(|(account, record)| (account, record.clone())).collect();
    assert_eq!(actual, expected);
}

fn compare_block(
    shard: &mut TestShard,
    reference: &mut ReferenceShard,
    events: Vec<(AccountId, u64, Action)>,
) {
    let (mut requests, mut expected) = (Vec::new(), reference.advance_time(shard.time));
    for (account, number, action) in events {
        let mut action = Instruction::from(action);
        resolve_action(&mut action, account, reference, shard.time);
        if let Some(bot) = NonZeroU8::new((number % 8 / 3) as u8) {
            action = action.with_bot(bot);
        }
        if number < 1_000 && number % 3 == 0 {
            action = crate::tags::add_tag(number % 29, number % 4, action);
        }
        let guard = crate::guards::derive_guard(number / 4, &action.action);
        if (number % 4 == 1 && guard.applies_to(&action.action)) || number == 17 {
            action = action.with_guard(guard);
        }
        let request = shard.wrap_events(account, vec![Event::new(OrderNumber(number), action)]);
        expected.extend(predict_records(reference, &request));
        requests.push(request);
    }
    compare_records(shard, &requests, expected);
}

fn compare_queries(shard: &TestShard, reference: &ReferenceShard) {
    for account in ACCOUNTS {
        assert_eq!(shard.list_balances(account), reference.list_balances(account));
        for (first, max_count) in [(OrderNumber(0), 1_000), (OrderNumber(300), 2)] {
            let expected =
                reference.iter_open_orders(account, first).take(max_count as usize).collect();
            let actual =
                shard.query_account(account, AccountQuery::OpenOrders { first, max_count });
            assert_eq!(actual, Ok(QueryResult::OpenOrders(expected)));
        }
        let orders = AccountQuery::DetailedOrders { first: OrderNumber(0), max_count: 1_000 };
        for query in [AccountQuery::Controls, AccountQuery::FeeTier, orders] {
            let query = Query::Account { account, key: get_owner_key(account), query };
            assert_eq!(shard.engine.answer_query(&query), reference.answer_query(&query));
        }
        for number in (0..30).map(OrderNumber) {
            let authorizer = Authorizer::Account;
            let expected = reference.get_order_status(account, authorizer, number);
            let actual =
                shard.query_account(account, AccountQuery::OrderStatus { authorizer, number });
            assert_eq!(actual, Ok(QueryResult::OrderStatus(expected)));
        }
    }
    let catalog = QueryResult::Catalog(ShardCatalog { feed_index: 0, ..shard.get_catalog() });
    assert_eq!(Ok(catalog), reference.answer_query(&Query::Catalog));
    for query in [Query::Markets, Query::Controls] {
        assert_eq!(shard.engine.answer_query(&query), reference.answer_query(&query));
    }
    for side in [Side::Buy, Side::Sell] {
        let levels = reference.list_levels(PAIR, side, usize::MAX);
        let expected: Vec<_> =
            levels.iter().map(|level| (level.lot_count, level.price.0)).collect();
        assert_eq!(shard.list_levels(side), expected);
    }
}

fn generate_large_fok_or_action() -> impl Strategy<Value = Action> {
    let values = (generate_order(), weighted(0.5, 55..72u64), 1..250u64, weighted(0.3, 0..3u64));
    let large_fok = values.prop_map(|(order, price, quantity, target)| {
        let (price, quantity) = (price.map(Price), Quantity(quantity));
        let order = Order { pair: PAIR, price, quantity, time_in_force: TimeInForce::Fok, ..order };
        target
            .map(OrderNumber)
            .map_or(Action::Place(order), |target| Action::Replace { target, order })
    });
    let is_trading = |action: &Action| action.authorizer() == Authorizer::Account;
    prop_oneof![10 => large_fok, 20 => generate_action().prop_filter("trading", is_trading), 1 => generate_action()]
}

/// `escrows` has each account's balance in every asset.
fn create_shards(format_version: u32, escrows: [u128; 3]) -> (TestShard, ReferenceShard) {
    let genesis = Genesis { format_version, ..create_genesis() };
    let mut shard = TestShard::new(&genesis, 0);
    let mut reference = ReferenceShard::new(&genesis, ShardId(0));
    let mut setup = Vec::new();
    for (account, amount) in ACCOUNTS.into_iter().zip(escrows.map(Amount)) {
        setup.push((account, 1_000, Action::Register { owner_key: get_owner_key(account) }));
        for (number, asset) in (1_001..).zip((0..3).map(AssetId)) {
            setup.push((account, number, Action::Deposit { asset, amount }));
        }
    }
    compare_blocks(&mut shard, &mut reference, vec![setup]);
    (shard, reference)
}

fn compare_blocks(
    shard: &mut TestShard,
    reference: &mut ReferenceShard,
    blocks: Vec<Vec<(AccountId, u64, Action)>>,
) {
    for events in blocks {
        shard.time = shard.time + Duration::from_millis(1);
        compare_block(shard, reference, events);
        compare_queries(shard, reference);
    }
}

proptest! {
    #[test]
    fn engine_matches_the_reference_matcher(
        initial_escrow in select(vec![700, 5_000, u128::MAX / 4]),
        blocks in vec(vec((select(&ACCOUNTS[..]), 0..600u64, generate_action()), 0..10), 0..60),
    ) {
        let (mut shard, mut reference) = create_shards(GENESIS.format_version, [initial_escrow; 3]);
        compare_blocks(&mut shard, &mut reference, blocks);
    }

    #[test]
    fn stop_cascades_match_the_reference_matcher(
        initial_escrow in select(vec![3_000, 50_000]),
        rules in generate_rules(),
        blocks in vec(vec((
            select(&ACCOUNTS[..]),
            3_000..9_000u64,
            prop_oneof![generate_stop(), generate_order().prop_map(Action::Place), generate_action()],
        ), 0..20), 0..30),
    ) {
        let (mut shard, mut reference) = create_shards(GENESIS.format_version, [initial_escrow; 3]);
        let MarketRules { maker_fee_ppm, taker_fee_ppm, .. } = *rules;
        let rules = Box::new(MarketRules { maker_fee_ppm, taker_fee_ppm, ..Default::default() });
        let set_rules = Action::SetRules { pair: PAIR, rules, expected_rules: None };
        compare_block(&mut shard, &mut reference, vec![(A, 2_000, set_rules)]);
        compare_blocks(&mut shard, &mut reference, blocks);
    }

    #[test]
    fn dynamic_band_matches_the_reference_matcher(
        band_ppm in select(vec![1, 35_000, 50_000]),
        blocks in vec(
            (select(vec![0, 40, 100, 350, 950]), vec((select(&ACCOUNTS[..]), 3_000..4_000u64, generate_action()), 0..10)),
            0..40,
        ),
    ) {
        let (mut shard, mut reference) = create_shards(GENESIS.format_version, [20_000; 3]);
        let change = ProtectionChange { band_ppm: Some(band_ppm), band_window_s: Some(1), ..Default::default() };
        compare_block(&mut shard, &mut reference, vec![(A, 2_000, Action::SetProtection(change.into()))]);
        for (delay_ms, events) in blocks {
            shard.time = shard.time + Duration::from_millis(delay_ms);
            compare_blocks(&mut shard, &mut reference, vec![events]);
        }
    }

    #[test]
    fn earlier_rules_and_their_upgrade_match_the_reference_matcher(
        format_version in 1..GENESIS.format_version,
        initial_escrow in select(vec![700, 5_000]),
        mut blocks in vec(vec((select(&ACCOUNTS[..]), 0..600u64, generate_action()), 1..20), 1..20),
        activation_block: Index,
        activation_event: Index,
    ) {
        let events = activation_block.get_mut(&mut blocks);
        let activation = Action::ActivateRules { version: RulesVersion::LATEST.into() };
        events.insert(activation_event.index(events.len()), (A, 1_003, activation));
        let (mut shard, mut reference) = create_shards(format_version, [initial_escrow; 3]);
        compare_blocks(&mut shard, &mut reference, blocks);
        assert_eq!(shard.engine.rules_version(), RulesVersion::LATEST);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn indexed_book_matches_the_reference_matcher(
        taker_fee_ppm in 0..100_000u32,
        blocks in vec(vec((select(&ACCOUNTS[..]), 0..1_000u64, generate_large_fok_or_action()), 40), 15),
    ) {
        let (mut shard, mut reference) = create_shards(GENESIS.format_version, [1 << 60, 1 << 60, 30_000]);
        let rules = Box::new(MarketRules { taker_fee_ppm, ..MarketRules::default() });
        let mut setup = vec![(A, Action::SetRules { pair: PAIR, rules, expected_rules: None })];
        for index in 0..1_500 {
            let (account, offset) = (ACCOUNTS[index as usize / 70 % 2], index / 50);
            let orders = [create_sell(1, 64 + offset), create_buy(1, 63 - offset)];
            setup.extend(orders.map(|order| (account, Action::Place(order))));
        }
        let (time_in_force, self_trade) = (TimeInForce::Fok, SelfTradePrevention::CancelMaker);
        let rejected = [create_buy(1_500, 100), create_sell(1_500, 1)]
            .map(|order| (A, Action::Place(Order { time_in_force, self_trade, ..order })));
        setup.extend(rejected.iter().cycle().take(200).cloned());
        let mut numbers = 2_000..;
        for actions in [setup, rejected.to_vec()] {
            let events = actions.into_iter().zip(&mut numbers).map(|((account, action), number)| (account, number, action));
            compare_block(&mut shard, &mut reference, events.collect());
        }
        assert_eq!(shard.engine.last_batch_work().total(), 2 * (EVENT_WORK + 128), "a side has no index");
        compare_blocks(&mut shard, &mut reference, blocks);
    }
}
