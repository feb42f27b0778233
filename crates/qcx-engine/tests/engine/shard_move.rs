//! The plans that move a shard to an added group.

use crate::harness::*;
use qcx_protocol::shard_move::{GroupDefinition, MovePlan, MovedShard, ReadinessCertificate};
use qcx_protocol::testing::sign_as_test_committee;

const ADDED_GROUP: GroupId = GroupId(20_001);

/// The group takes `shard` from `source`, and the first `signer_count` operators sign.
fn certify_group(group: u16, shard: u16, source: u16, signer_count: usize) -> ReadinessCertificate {
    let shards = vec![MovedShard { shard: ShardId(shard), source: GroupId(source) }];
    let definition = GroupDefinition { group: GroupId(group), shards };
    let (chain, seats) = (CommitteeChain::from_genesis(&GENESIS), &OperatorId::ALL[..signer_count]);
    let signatures = sign_as_test_committee(&chain, seats, &definition);
    ReadinessCertificate { definition, signer_epoch: 0, signatures }
}

fn create_move(certificate: ReadinessCertificate) -> Action {
    Action::MoveShards(Box::new(MovePlan { groups: vec![certificate] }))
}

#[test]
fn shard_moves_only_with_three_signatures_for_a_later_group_that_names_it() {
    let mut shard = TestShard::with_escrow(100);
    let mut altered = certify_group(20_002, 0, 0, 3);
    altered.definition.group = ADDED_GROUP;
    let future = ReadinessCertificate { signer_epoch: 1, ..certify_group(20_001, 0, 0, 3) };
    for certificate in [
        certify_group(20_001, 0, 0, 2),
        certify_group(20_001, 1, 0, 3),
        certify_group(20_001, 0, 20_000, 3),
        certify_group(0, 0, 0, 3),
        certify_group(1, 0, 0, 3),
        certify_group(10_001, 0, 0, 3),
        certify_group(21_000, 0, 0, 3),
        altered,
        future,
    ] {
        shard.assert_rejected(A, create_move(certificate), RejectReason::ShardNotMovable);
    }
    shard.assert_rejected(A, Action::MoveShard, RejectReason::ShardNotMovable);
    assert!(shard.engine.get_destination().is_none());
    shard.assert_applied(A, create_move(certify_group(20_001, 0, 0, 3)));
    assert_eq!(shard.engine.get_destination().unwrap().group, ADDED_GROUP);
}

#[test]
fn moved_shard_runs_only_in_its_destination_and_never_returns_to_a_lower_group() {
    let mut shard = TestShard::with_escrow(100);
    shard.assert_applied(A, create_move(certify_group(20_001, 0, 0, 3)));
    shard.advance_time(Duration::from_secs(1));
    let mut engine = shard.restore_engine();
    for (group, is_frozen) in [(0, true), (20_000, true), (20_002, true), (20_001, false)] {
        engine.set_host_group(GroupId(group));
        assert_eq!(engine.is_frozen(), is_frozen, "group {group}");
    }
    for (group, expected) in [(20_000, 20_001), (20_002, 20_002)] {
        let request = shard.create_request(A, [create_move(certify_group(group, 0, 20_001, 3))]);
        engine.execute_request(&encode_request(&request), shard.time);
        engine.finish_batch(shard.time, &mut Default::default());
        assert_eq!(engine.get_destination().unwrap().group.0, expected);
    }
}

#[test]
fn lost_move_freezes_a_shard_under_all_rules_and_has_no_effect_after_a_move() {
    for rules in RulesVersion::ALL {
        let genesis = Genesis { format_version: rules.to_number(), ..GENESIS.clone() };
        let mut shard = TestShard::new(&genesis, 0);
        shard.register_account(A, &[(QUOTE, 100)]);
        shard.rest_order(A, create_buy(1, 10));
        shard.engine.skip_lost_sequences();
        shard.engine.apply_lost_move(ADDED_GROUP);
        shard.engine.finish_batch(shard.time, &mut Default::default());
        let restored = shard.restore_engine();
        assert_eq!(restored.compute_state_root(), shard.engine.compute_state_root(), "{rules:?}");
        for engine in [&shard.engine, &restored] {
            assert!(engine.is_frozen() && engine.has_lost_move(), "{rules:?}");
            assert_eq!(engine.get_destination().unwrap().find_source(ShardId(0)), None);
        }
    }
    let mut shard = TestShard::with_escrow(100);
    shard.assert_applied(A, create_move(certify_group(20_001, 0, 0, 3)));
    shard.engine.apply_lost_move(ADDED_GROUP);
    assert!(!shard.engine.has_lost_move());
}
