//! The state root and snapshots.

use crate::harness::*;
use qcx_protocol::hash::HashDomain;
use std::collections::BTreeMap;

fn concatenate_padded(fields: &[&[u8]], size: usize) -> Vec<u8> {
    let mut bytes = fields.concat();
    bytes.resize(size, 0);
    bytes
}

fn compute_tree_root(records: &[Vec<u8>]) -> Vec<u8> {
    let hash_groups = |label, values: &[Vec<u8>], arity| -> Vec<_> {
        let inputs = values.chunks(arity).map(|group| concatenate_padded(&[&group.concat()], 128));
        inputs.map(|input| HashDomain::new(label).hash_bytes(&input).0.to_vec()).collect()
    };
    let mut level = hash_groups("qcx/1/state-leaf", records, 2);
    while level.len() > 1 {
        level = hash_groups("qcx/1/state-node", &level, 4);
    }
    level.remove(0)
}

/// Computes the root from the definition in `state_root.rs`, without the engine's tree code,
/// while the order tree grows from 1 to 5 levels.
#[test]
fn incremental_root_matches_its_documented_definition() {
    let mut shard = TestShard::new(&GENESIS, 0);
    shard.register_account(A, &[(BASE, 1_000)]);
    let rules = Box::new(MarketRules { maker_fee_ppm: 7, ..MarketRules::default() });
    shard.assert_applied(A, Action::SetRules { pair: PAIR, rules, expected_rules: None });
    let catalog = (BTreeMap::<AssetId, String>::new(), shard.get_markets().listings);
    let markets_digest = HashDomain::new("qcx/1/state-markets").hash_value(&catalog);
    let mut orders = Vec::new();
    for order_count in 1..=140u32 {
        let (price, time_in_force) =
            (u64::from(100 + order_count % 7), TimeInForce::GoodTillTime(Timestamp::MAX));
        let number = shard.rest_order(A, Order { time_in_force, ..create_sell(2, price) });
        let sequence = shard.engine.sequence();
        let integers = [number.0, sequence, price, 2, u64::MAX].map(u64::to_le_bytes).concat();
        orders.push(concatenate_padded(&[&integers, &[0; 4], &7u32.to_le_bytes(), &[0, 0, 1]], 64));
        let reserved = u128::from(2 * order_count);
        let amounts = [1_000 - reserved, reserved].map(u128::to_le_bytes).concat();
        let balance =
            concatenate_padded(&[&amounts, &A.0.to_le_bytes(), &BASE.0.to_le_bytes(), &[1]], 64);
        let roots = [compute_tree_root(&orders), compute_tree_root(&[balance])].concat();
        let counts = [order_count, 1].map(u32::to_le_bytes).concat();
        let secret = shard.engine.get_salt_secret().unwrap();
        let secret = codec::decode::<[u64; 4]>(&codec::encode(&secret)).unwrap();
        let salted = [&secret.map(u64::to_le_bytes).concat()[..], &markets_digest.0].concat();
        let markets_digest = HashDomain::new("qcx/1/state-salt").hash_bytes(&salted);
        let input = concatenate_padded(
            &[&roots, &markets_digest.0, &sequence.to_le_bytes(), &counts, &[0, 0, 5]],
            128,
        );
        assert_eq!(shard.tree.root(), HashDomain::new("qcx/1/state-root").hash_bytes(&input));
    }
}

fn create_populated_shard(format_version: u32) -> TestShard {
    let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
    for account in [A, B, C] {
        shard.register_account(account, &[(QUOTE, 10_000), (BASE, 10_000)]);
    }
    let action = Action::SetRules { pair: PAIR, rules: Box::default(), expected_rules: None };
    shard.assert_applied(A, action.with_condition(Condition::ProposedAt(Timestamp(1))));
    for (index, account) in (0..9).zip([A, B, C].into_iter().cycle()) {
        shard.rest_order(account, create_sell(3, 101 + index % 2));
        shard.rest_order(account, create_buy(3, 99 - index % 2));
    }
    shard.execute_action(B, Action::CancelAll { pair: PAIR });
    shard.assert_applied(C, Action::SetDeadManSwitch { timeout_ms: Some(500) });
    let request = shard.create_request(A, [Action::CancelAll { pair: PAIR }]);
    shard.execute_block(&[Request { after: Some(OrderNumber(999)), ..request }]);
    shard
}

#[test]
fn snapshot_is_isolated_from_later_blocks() {
    let mut shard = create_populated_shard(GENESIS.format_version);
    let (snapshot, root) = (shard.engine.share_snapshot(), shard.engine.compute_state_root());
    let bytes = snapshot.encode();
    shard.place_order(B, create_buy(10, 200));
    shard.advance_time(Duration::from_secs(5));
    assert_ne!(shard.engine.compute_state_root(), root);
    assert_eq!(snapshot.encode(), bytes);
    assert_eq!(ShardEngine::restore(&shard.venue, snapshot).compute_state_root(), root);
}

#[test]
fn corrupt_snapshot_is_refused_or_still_consistent() {
    for (rules_version, snapshot_format) in [(1, 3), (4, 3), (5, 4), (6, 4)] {
        check_corrupt_snapshots(create_populated_shard(rules_version), snapshot_format);
    }
}

fn check_corrupt_snapshots(mut shard: TestShard, snapshot_format: u8) {
    let bytes = shard.engine.create_snapshot().encode();
    assert_eq!(bytes[0], snapshot_format);
    let sweeps = encode_request(
        &shard.create_request(B, [create_buy(30, 200), create_sell(30, 1)].map(Action::Place)),
    );
    let decode = |bytes: &[u8]| ShardSnapshot::decode(&shard.venue, bytes);
    assert_eq!(decode(&[5]).unwrap_err(), SnapshotError::UnsupportedVersion(5));
    for index in 0..bytes.len() {
        assert!(decode(&bytes[..index]).is_err());
        for bit in 0..8 {
            let mut corrupt = bytes.clone();
            corrupt[index] ^= 1 << bit;
            let Ok(snapshot) = decode(&corrupt) else { continue };
            let mut engine = ShardEngine::restore(&shard.venue, snapshot);
            engine.execute_request(&sweeps, shard.time);
            engine.finish_batch(Timestamp::MAX, &mut LeafBuffer::default());
            decode(&engine.create_snapshot().encode()).unwrap();
        }
    }
}

#[test]
fn snapshot_with_a_waiting_request_without_events_is_refused() {
    let mut shard = TestShard::with_escrow(10_000);
    let request = shard.create_request(A, [Action::CancelAll { pair: PAIR }]);
    let request = Request { after: Some(OrderNumber(999)), ..request };
    shard.execute_block(std::slice::from_ref(&request));
    let (mut bytes, encoding) = (shard.engine.create_snapshot().encode(), codec::encode(&request));
    let start = bytes.windows(encoding.len()).position(|window| window == encoding).unwrap();
    let empty_request = Request { events: Vec::new(), ..request };
    bytes.splice(start..start + encoding.len(), codec::encode(&empty_request));
    assert!(ShardSnapshot::decode(&shard.venue, &bytes).is_err());
}
