use crate::harness::*;
use RejectReason::*;
use qcx_protocol::genesis::{Authority, Market};

const NEW_KEY: PublicKey = PublicKey([7; 32]);
const DEPOSIT: Action = Action::Deposit { asset: QUOTE, amount: Amount(1) };

fn create_status_change(status: MarketStatus, proposed_at: u64) -> Action {
    Action::SetVenueStatus { status, proposed_at: Timestamp(proposed_at) }
}

fn create_freeze(is_frozen: bool, proposed_at: u64) -> Action {
    Action::SetFrozen { is_frozen, proposed_at: Timestamp(proposed_at) }
}

#[test]
fn a_used_halt_and_a_stale_resumption_have_no_effect() {
    let mut shard = TestShard::with_escrow(1_000);
    let halt = [shard.create_request(A, [create_status_change(MarketStatus::Halted, 20)])];
    shard.execute_block(&halt);
    shard.assert_rejected(B, Action::Place(create_buy(1, 10)), MarketHalted);
    shard.assert_rejected(A, create_status_change(MarketStatus::Open, 19), Superseded);
    shard.assert_applied(A, create_status_change(MarketStatus::Open, 21));
    assert_eq!(shard.execute_block(&halt), [Err(SkipCause::Duplicate)]);
    let target = shard.rest_order(B, create_buy(1, 10));

    shard.assert_applied(A, create_status_change(MarketStatus::CancelOnly, 1));
    shard.assert_rejected(B, Action::Place(create_buy(1, 10)), CancelOnly);
    shard.execute_action(B, Action::Cancel { pair: PAIR, target });
    assert_eq!(shard.list_levels(Side::Buy), []);
}

#[test]
fn a_proposal_time_in_the_future_does_not_block_later_changes() {
    let mut shard = TestShard::with_escrow(1_000);
    shard.assert_applied(A, create_status_change(MarketStatus::Halted, u64::MAX));
    shard.assert_applied(A, create_status_change(MarketStatus::Open, shard.time.0));
}

#[test]
fn funds_of_a_frozen_account_move_only_with_approvals() {
    let mut shard = TestShard::with_escrow(100);
    let order = shard.rest_order(A, create_buy(10, 10));
    let (asset, amount) = (QUOTE, Amount(60));
    shard.assert_rejected(A, Action::ReverseDeposit { asset, amount }, InsufficientEscrow);
    shard.assert_applied(A, create_freeze(true, 20));
    assert_eq!(shard.list_removals(), [(order, RemovalCause::AccountFrozen)]);
    for action in [
        Action::Place(create_buy(1, 10)),
        Action::Withdraw { asset, amount, address: "x".into() },
        Action::TransferOut { destination: ShardId(1), asset, amount },
    ] {
        shard.assert_rejected(A, action, AccountFrozen);
    }
    shard.assert_applied(A, Action::ReverseDeposit { asset, amount });
    assert_eq!(shard.get_balance(A, QUOTE), (40, 0));
    shard.assert_rejected(A, create_freeze(false, 19), Superseded);
    shard.assert_applied(A, create_freeze(false, 21));
    shard.rest_order(A, create_buy(1, 10));

    let unregistered = AccountId(9);
    shard.assert_applied(unregistered, create_freeze(true, 1));
    shard.register_account(unregistered, &[(QUOTE, 100)]);
    shard.assert_rejected(unregistered, Action::Place(create_buy(1, 10)), AccountFrozen);
}

#[test]
fn a_replaced_owner_and_its_api_keys_lose_access_within_the_block() {
    let mut shard = TestShard::new(&GENESIS, 0);
    shard.register_account(A, &[]);
    let (old_key, api_key) = (get_owner_key(A), PublicKey([8; 32]));
    shard.assert_applied(A, Action::SetKey(ApiKey { key: api_key, scopes: Scopes::ALL }));
    let replacement = Action::SetOwnerKey { owner_key: NEW_KEY, proposed_at: shard.time }
        .with_condition(Condition::ExistingAccount);
    let cancel = Instruction::from(Action::CancelAll { pair: PAIR });
    let requests = [
        (old_key, &cancel),
        (NEW_KEY, &replacement),
        (NEW_KEY, &cancel),
        (old_key, &cancel),
        (api_key, &cancel),
    ]
    .map(|(key, action)| Request { key, ..shard.create_request(A, [action.clone()]) });
    let results = shard.execute_block(&requests);
    assert!(results[..3].iter().all(Result::is_ok));
    assert_eq!(results[3..], [Err(SkipCause::Unauthorized), Err(SkipCause::Unauthorized)]);
    // The old key still receives the result of its last event, and no later record.
    assert_eq!(shard.list_recipients()[..2], [&[NEW_KEY, old_key][..], &[NEW_KEY]]);
    let expected = [(old_key, false), (api_key, false), (NEW_KEY, true)]
        .map(|(key, is_added)| KeyChange::Account { account: A, key, is_added });
    assert_eq!(Vec::from_iter(shard.leaves.list_key_changes(ShardId(0))), expected);
}

#[test]
fn approvals_of_replaced_custodians_are_void_within_the_block() {
    let mut shard = TestShard::with_escrow(100);
    let successor = derive_test_key("custodian", 9);
    let authority = Box::new(Authority { threshold: 1, keys: vec![successor.public_key()] });
    let replacement = Action::SetCustodians { authority, proposed_at: Timestamp(1) };
    let requests = [vec![DEPOSIT], vec![replacement, DEPOSIT], vec![DEPOSIT]]
        .map(|actions| shard.create_request(A, actions));
    let (applied, denied) = (Ok(Outcome::Applied), Err(SkipCause::Unauthorized));
    assert_eq!(
        shard.execute_block(&requests),
        [applied.clone(), applied.clone(), denied.clone(), denied]
    );

    let [executed, _, mut pending] =
        requests.map(|request| Request { key: successor.public_key(), ..request });
    let statement = ApprovalStatement {
        shard: ShardId(0),
        account: A,
        events: &pending.events,
        expires_at: Timestamp::MAX,
    };
    pending.approvals = vec![statement.sign(&shard.cluster_id, &successor)];
    assert_eq!(shard.execute_block(&[pending, executed]), [applied, Err(SkipCause::Duplicate)]);
    assert!(!shard.engine.can_read_outcome(A, &GENESIS.custodians.keys[0], Authorizer::Custodians));
    shard.assert_applied(A, create_status_change(MarketStatus::Halted, 1));
}

#[test]
fn an_invalid_authority_is_rejected() {
    let mut shard = TestShard::with_escrow(100);
    for (threshold, keys) in [
        (0, vec![NEW_KEY]),
        (2, vec![NEW_KEY]),
        (2, vec![NEW_KEY; 2]),
        (1, vec![PublicKey([0; 32])]),
        (1, (2..67).map(|byte| PublicKey([byte; 32])).collect()),
    ] {
        let authority = Box::new(Authority { threshold, keys });
        shard.assert_rejected(
            A,
            Action::SetAdministrators { authority, proposed_at: Timestamp(1) },
            InvalidAuthority,
        );
    }
}

#[test]
fn a_new_tick_size_has_a_new_pair_id_and_keeps_the_rules() {
    let mut shard = TestShard::with_escrow(1_000);
    let create_rules = |min, max| MarketRules {
        taker_fee_ppm: 7,
        price_band: Some(PriceBand { min: Price(min), max: Price(max) }),
        ..MarketRules::default()
    };
    let set_rules =
        Action::SetRules { pair: PAIR, rules: Box::new(create_rules(9, 21)), expected_rules: None };
    shard.assert_applied(A, set_rules.clone());
    let orders = [shard.rest_order(A, create_buy(1, 10)), shard.rest_order(B, create_sell(1, 11))];
    let successor = PairId(50);
    let create_change = |tick_size| Action::ChangeTickSize {
        pair: PAIR,
        successor,
        tick_size: Amount::from_integer(tick_size),
    };
    shard.assert_rejected(A, create_change(0), InvalidListing);
    shard.assert_rejected(A, create_change(22), InvalidRules);
    shard.assert_applied(A, create_change(5));
    assert_eq!(shard.list_removals(), orders.map(|order| (order, RemovalCause::PairDelisted)));
    shard.assert_rejected(A, Action::Place(create_buy(1, 10)), PairDelisted);
    shard.assert_rejected(A, set_rules, PairDelisted);
    assert_eq!(shard.get_markets().listings[1].rules, create_rules(2, 4));
    shard.rest_order(A, Order { pair: successor, ..create_buy(1, 3) });
    assert_eq!(shard.get_balance(A, QUOTE), (985, 15));

    let create_listing = |pair| Action::ListPair {
        market: Box::new(Market { pair, ..GENESIS.markets[0].clone() }),
        rules: Box::default(),
    };
    shard.assert_rejected(A, create_listing(PairId(51)), AlreadyListed);
    shard.assert_applied(A, Action::DelistPair { pair: successor });
    assert_eq!(shard.get_balance(A, QUOTE), (1_000, 0));
    shard.assert_rejected(A, create_listing(PAIR), AlreadyListed);
    shard.assert_applied(A, create_listing(PairId(51)));
}

#[test]
fn rules_version_1_has_no_controls() {
    let mut shard = TestShard::new(&Genesis { format_version: 1, ..GENESIS.clone() }, 0);
    shard.register_account(A, &[(QUOTE, 100)]);
    for action in [
        create_freeze(true, 1),
        create_status_change(MarketStatus::Halted, 1),
        Action::DelistPair { pair: PAIR },
    ] {
        shard.assert_rejected(A, action, UnsupportedAction);
    }
    let order = Action::Place(create_buy(1, 10)).with_bot(std::num::NonZeroU8::MIN);
    assert_eq!(shard.execute_with_key(A, get_owner_key(A), order), Err(SkipCause::InvalidBot));
    shard.rest_order(A, create_buy(1, 10));
}

#[test]
fn registration_supersedes_only_the_owner_keys_that_were_proposed_before() {
    let mut shard = TestShard::new(&GENESIS, 0);
    let create_registration = |account| Action::Register { owner_key: get_owner_key(account) };
    let create_replacement =
        |time| Action::SetOwnerKey { owner_key: get_owner_key(C), proposed_at: Timestamp(time) };
    shard.assert_applied(A, create_registration(A));
    shard.assert_rejected(A, create_replacement(1), RejectReason::Superseded);
    shard.assert_applied(
        B,
        create_registration(B).with_condition(Condition::ProposedAt(Timestamp(2))),
    );
    shard.assert_rejected(B, create_replacement(1), RejectReason::Superseded);
    shard.assert_applied(B, create_replacement(3));
}

#[test]
fn old_rules_approval_can_halt_a_pair_but_not_reopen_it() {
    let mut shard = TestShard::new(&GENESIS, 0);
    let [open, halted] = [MarketStatus::Open, MarketStatus::Halted]
        .map(|status| Box::new(MarketRules { status, ..Default::default() }));
    let halt =
        Action::SetRules { pair: PAIR, rules: halted.clone(), expected_rules: Some(open.clone()) };
    let reopening = Action::SetRules { pair: PAIR, rules: open, expected_rules: Some(halted) };
    let add_time = |action: &Action, time| {
        action.clone().with_condition(Condition::ProposedAt(Timestamp(time)))
    };
    for (action, time) in [(&halt, 2), (&reopening, 4), (&halt, 1)] {
        shard.assert_applied(A, add_time(action, time));
    }
    shard.assert_rejected(A, add_time(&reopening, 3), RejectReason::Superseded);
    shard.assert_rejected(A, reopening.clone(), RejectReason::Superseded);
    shard.assert_applied(A, add_time(&reopening, 5));
}

/// No shard sees another's accounts, so the custodians' approvals of two keys both execute.
#[test]
fn second_owner_of_a_number_gets_no_deposit_for_the_first() {
    for (shard, owner) in [(0, A), (1, B)] {
        let mut shard = TestShard::new(&GENESIS, shard);
        shard.assert_applied(A, Action::Register { owner_key: get_owner_key(owner) });
        let deposit = Action::Deposit { asset: AssetId(0), amount: Amount(1) }
            .with_condition(Condition::OwnerKey(get_owner_key(A)));
        let expected = if owner == A { Outcome::Applied } else { Outcome::Rejected(WrongOwner) };
        assert_eq!(shard.execute_action(A, deposit), expected);
    }
}

#[test]
fn name_shard_assigns_a_name_to_one_shard_for_good() {
    let genesis = create_test_genesis(3, 1);
    let create_listing = |name: &str, pair, shard| {
        let (pair, name, shard) = (PairId(pair), name.into(), ShardId(shard));
        let market = Box::new(Market { pair, name, shard, ..genesis.markets[0].clone() });
        Action::ListPair { market, rules: Box::default() }
    };
    assert_eq!(["X", "y"].map(|name| genesis.get_name_shard(name)), [ShardId(0); 2]);
    TestShard::new(&genesis, 2).assert_rejected(A, create_listing("X", 50, 1), InvalidListing);
    let mut shard = TestShard::new(&genesis, 0);
    shard.assert_rejected(A, create_listing("X", 50, 3), InvalidListing);
    for name in ["X", "x"] {
        shard.assert_applied(A, create_listing(name, 50, 1));
    }
    shard.engine = shard.restore_engine();
    for other_shard in [0, 2] {
        shard.assert_rejected(A, create_listing("x", 50, other_shard), AlreadyListed);
    }
    shard.assert_applied(A, create_listing("Y", 51, 0));
    shard.assert_applied(A, Action::DelistPair { pair: PairId(51) });
    shard.assert_rejected(A, create_listing("y", 52, 1), AlreadyListed);
    let expected = pair_name::ReservedName { name: "X".into(), shard: ShardId(1) };
    let catalog = shard.get_catalog();
    assert_eq!((catalog.markets, catalog.reserved_names), (shard.get_markets(), vec![expected]));
}

#[test]
fn registration_without_a_time_does_not_supersede_a_key_for_the_existing_account() {
    let mut shard = TestShard::new(&GENESIS, 0);
    shard.register_account(A, &[]);
    let create_replacement = |time| {
        Action::SetOwnerKey { owner_key: NEW_KEY, proposed_at: Timestamp(time) }
            .with_condition(Condition::ExistingAccount)
    };
    shard.assert_applied(A, create_replacement(2));
    shard.assert_rejected(A, create_replacement(1), Superseded);
}

#[test]
fn activation_of_rules_version_4_protects_earlier_registrations_without_a_time() {
    let mut shard = TestShard::new(&Genesis { format_version: 3, ..GENESIS.clone() }, 0);
    [A, B].into_iter().for_each(|account| shard.register_account(account, &[]));
    let stale = Action::SetOwnerKey { owner_key: NEW_KEY, proposed_at: Timestamp(1) };
    shard.assert_applied(A, stale.clone());
    shard.assert_applied(B, Action::ActivateRules { version: RulesVersion::V4.into() });
    shard.assert_rejected(B, stale, Superseded);
}

#[test]
fn owner_key_from_a_fast_clock_does_not_take_a_later_registration_without_a_time() {
    let mut shard = TestShard::new(&GENESIS, 0);
    let proposed_at = shard.time + Duration::from_secs(60);
    shard.register_account(A, &[]);
    shard.advance_time(Duration::from_secs(120));
    shard.assert_rejected(A, Action::SetOwnerKey { owner_key: NEW_KEY, proposed_at }, Superseded);
}

#[test]
fn a_price_band_above_128_bits_is_converted_exactly_from_rules_version_5() {
    let clamped_max = (u128::MAX / (3 * 10u128.pow(30))) as u64;
    for (format_version, expected_max) in [(4, clamped_max), (5, 333_333_333_333)] {
        let mut genesis = Genesis { format_version, ..GENESIS.clone() };
        genesis.markets[0].tick_size = Amount(10u128.pow(30));
        let mut shard = TestShard::new(&genesis, 0);
        let price_band = Some(PriceBand { min: Price(4), max: Price(10u64.pow(12)) });
        let rules = Box::new(MarketRules { price_band, ..MarketRules::default() });
        shard.assert_applied(A, Action::SetRules { pair: PAIR, rules, expected_rules: None });
        let (successor, tick_size) = (PairId(9), Amount(3 * 10u128.pow(30)));
        shard.assert_applied(A, Action::ChangeTickSize { pair: PAIR, successor, tick_size });
        let expected = PriceBand { min: Price(2), max: Price(expected_max) };
        assert_eq!(shard.get_markets().listings[1].rules.price_band, Some(expected));
    }
}
