//! Grants and entries. Every event executes in the engine and in the reference matcher.

use crate::custody::create_receipt;
use crate::harness::*;
use crate::reference::{compare_records, predict_records};
use crate::reference_transfers::get_variant_name;
use RejectReason::*;
use qcx_protocol::entry::{EntryProof, MAX_FIRST_PROOF_AGE};
use qcx_protocol::funds::{DebitRange, MAX_LISTED_DEBITS, RECENT_TRANSFER_COUNT};
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::testing::append_test_change;
use qcx_protocol::transfer::TransferProof;
use qcx_reference::ReferenceShard;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::time::Duration;

pub const OWNER: PublicKey = PublicKey([0x41; 32]);
pub const TRADER: PublicKey = PublicKey([0x51; 32]);
pub const OTHER: PublicKey = PublicKey([0x52; 32]);
const TRADE_SCOPES: Scopes = Scopes { read: true, trade: true, withdraw: false };
pub const APPLIED: EventResult = Ok(Outcome::Applied);
pub const UNAUTHORIZED: EventResult = Err(SkipCause::Unauthorized);

type EventResult = Result<Outcome, SkipCause>;

pub fn compare_account_query(
    shard: &TestShard,
    reference: &ReferenceShard,
    account: AccountId,
    query: AccountQuery,
) {
    let query = Query::Account { account, key: get_owner_key(account), query };
    let mut answer = shard.engine.answer_query(&query);
    if let Ok(QueryResult::Funds(funds)) = &mut answer {
        funds.balances.retain(|balance| balance.available.0 + balance.reserved.0 > 0);
    }
    assert_eq!(answer, reference.answer_query(&query));
}

/// Three shards. Account A has 1,000 of `QUOTE` in the registry, and `TRADER` is granted.
pub struct TestVenue {
    pub shards: [(TestShard, ReferenceShard); 3],
    chain: CommitteeChain,
}

impl TestVenue {
    fn new() -> Self {
        Self::from_versions([GENESIS.format_version; 3])
    }

    fn create_empty(format_version: u32) -> Self {
        let genesis = Genesis { format_version, ..GENESIS.clone() };
        let shards = [0, 1, 2].map(|id| {
            let mut shard = TestShard::new(&genesis, id);
            shard.last_number = OrderNumber(MIN_CLOCK_NUMBER);
            shard.time = Timestamp(MIN_CLOCK_NUMBER * 1000);
            let mut reference = ReferenceShard::new(&genesis, ShardId(id));
            reference.advance_time(shard.time);
            (shard, reference)
        });
        Self { shards, chain: CommitteeChain::from_genesis(&genesis) }
    }

    /// `versions` has the rules version of each shard.
    pub fn from_versions(versions: [u32; 3]) -> Self {
        let mut venue = Self::create_empty(versions.into_iter().min().unwrap());
        for (index, version) in versions.into_iter().enumerate() {
            venue.activate_rules(index, version);
        }
        let deposit = Action::Deposit { asset: QUOTE, amount: Amount(1000) };
        for action in [Action::Register { owner_key: OWNER }, deposit, create_grant(TRADER)] {
            assert_eq!(venue.execute_action(0, OWNER, action), APPLIED);
        }
        venue
    }

    pub fn execute_action(
        &mut self,
        index: usize,
        key: PublicKey,
        action: impl Into<Instruction>,
    ) -> EventResult {
        let (shard, reference) = &mut self.shards[index];
        let request = Request { key, ..shard.create_request(A, [action]) };
        let expected = predict_records(reference, &request);
        compare_records(shard, &[request], expected);
        for query in [AccountQuery::Grants, AccountQuery::Settings, AccountQuery::Funds(vec![])] {
            compare_account_query(shard, reference, A, query);
        }
        match shard.list_records().last().unwrap().1 {
            Record::Executed { outcome, .. } => Ok(outcome.clone()),
            Record::Skipped { cause, .. } => Err(*cause),
            record => panic!("unexpected {record:?}"),
        }
    }

    fn activate_rules(&mut self, index: usize, version: u32) {
        let version = RulesNumber(version);
        if version > self.shards[index].0.engine.rules_version().into() {
            let activation = Action::ActivateRules { version };
            assert_eq!(self.execute_action(index, OWNER, activation), APPLIED);
        }
    }

    pub fn certify_last_event(&self, index: usize) -> Receipt {
        let shard = &self.shards[index].0;
        let tree = MerkleTree::new(shard.leaves.iter().map(|leaf| hash_leaf(leaf.bytes)));
        create_receipt(shard, shard.updates[0].clone(), &tree, 0, &self.chain)
    }

    fn authorize_entry(&mut self, key: PublicKey, destination: u16) -> Action {
        self.execute_action(0, key, Action::AuthorizeEntry(ShardId(destination))).unwrap();
        Action::EnterShard(EntryProof::from_receipt(&self.certify_last_event(0)).unwrap().into())
    }

    fn enter_shard(&mut self, key: PublicKey, destination: u16) -> EventResult {
        let entry = self.authorize_entry(key, destination);
        self.execute_action(destination.into(), key, entry)
    }

    fn list_debit_indexes(&self) -> Vec<u64> {
        let query = Query::Account { account: A, key: OWNER, query: AccountQuery::Funds(vec![]) };
        let Ok(QueryResult::Funds(funds)) = self.shards[0].0.engine.answer_query(&query) else {
            panic!("the query failed");
        };
        funds.transfers.debits.iter().map(|debit| debit.transfer_index).collect()
    }

    fn can_read(&self, index: usize, key: PublicKey) -> bool {
        self.shards[index].0.engine.can_read(A, &key)
    }

    fn replace_owner(&mut self, index: usize, owner_key: PublicKey, time: u64) -> EventResult {
        let action = Action::SetOwnerKey { owner_key, proposed_at: Timestamp(time) };
        self.execute_action(index, OWNER, action.with_condition(Condition::ExistingAccount))
    }

    fn replace_seat(&mut self) {
        let seat = OperatorId::ALL[self.chain.epoch() as usize % OPERATOR_COUNT];
        append_test_change(&mut self.chain, seat);
        for (shard, reference) in &mut self.shards {
            shard.committees = self.chain.list_committees(self.chain.epoch()).unwrap().into();
            reference.set_committees(&shard.committees);
        }
    }
}

fn create_grant(key: PublicKey) -> Action {
    Action::GrantKey(ApiKey { key, scopes: TRADE_SCOPES })
}

pub fn create_debit(destination: u16) -> Action {
    Action::TransferOut { destination: ShardId(destination), asset: QUOTE, amount: Amount(1) }
}

#[test]
fn granted_trading_key_enters_and_transfers_but_cannot_withdraw() {
    let mut venue = TestVenue::new();
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
    venue.execute_action(0, TRADER, create_debit(1)).unwrap();
    let (_, proof) = TransferProof::from_receipt(&venue.certify_last_event(0)).unwrap();
    assert_eq!(venue.execute_action(1, TRADER, Action::TransferIn(proof.into())), APPLIED);
    assert_eq!(venue.shards[1].0.get_balance(A, QUOTE), (1, 0));
    let withdrawal = Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() };
    for index in [0, 1] {
        for action in [withdrawal.clone(), create_grant(OTHER), Action::RevokeKey { key: TRADER }] {
            assert_eq!(venue.execute_action(index, TRADER, action), UNAUTHORIZED);
        }
    }
    assert!(!venue.can_read(2, OWNER));
    venue.shards[0].0.last_number = OrderNumber(0);
    assert_eq!(venue.execute_action(0, TRADER, create_debit(1)), UNAUTHORIZED);
}

#[test]
fn local_key_neither_enters_nor_transfers() {
    let mut venue = TestVenue::new();
    let local_key = Action::SetKey(ApiKey { key: OTHER, scopes: TRADE_SCOPES });
    assert_eq!(venue.execute_action(0, OWNER, local_key), APPLIED);
    for action in [Action::AuthorizeEntry(ShardId(1)), create_debit(1)] {
        assert_eq!(venue.execute_action(0, OTHER, action), UNAUTHORIZED);
    }
    assert_eq!(venue.enter_shard(OWNER, 1), APPLIED);
    assert!(venue.can_read(1, TRADER) && !venue.can_read(1, OTHER));
}

#[test]
fn local_change_in_the_registry_narrows_a_grant_and_never_widens_it() {
    let mut venue = TestVenue::new();
    let scopes = Scopes { read: false, trade: true, withdraw: true };
    let change = Action::SetKey(ApiKey { key: TRADER, scopes });
    assert_eq!(venue.execute_action(0, OWNER, change), APPLIED);
    let Action::EnterShard(proof) = venue.authorize_entry(TRADER, 1) else { unreachable!() };
    assert_eq!(proof.keys.grants[0].api_key.scopes, Scopes { withdraw: false, ..scopes });
}

#[test]
fn withdraw_scope_of_a_trading_grant_in_one_shard_reaches_no_funds_of_another() {
    let mut venue = TestVenue::new();
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
    check_local_withdraw_scope(venue);
}

/// Shard 1 cannot tell this key from one that is only local.
#[test]
#[should_panic(expected = "the key has withdrawn the funds of shard 0")]
fn known_issue_withdraw_scope_in_a_shard_that_lacks_the_grant_reaches_the_funds_of_another() {
    let mut venue = TestVenue::new();
    assert_eq!(venue.execute_action(1, OWNER, Action::Register { owner_key: OWNER }), APPLIED);
    check_local_withdraw_scope(venue);
}

fn check_local_withdraw_scope(mut venue: TestVenue) {
    // A fix can refuse this change, the debit or the withdrawal.
    _ = venue.execute_action(1, OWNER, Action::SetKey(ApiKey { key: TRADER, scopes: Scopes::ALL }));
    _ = venue.execute_action(0, TRADER, create_debit(1));
    if let Some((_, proof)) = TransferProof::from_receipt(&venue.certify_last_event(0)) {
        _ = venue.execute_action(1, TRADER, Action::TransferIn(proof.into()));
    }
    let withdrawal = Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "x".into() };
    let result = venue.execute_action(1, TRADER, withdrawal);
    let is_refused = matches!(result, Err(_) | Ok(Outcome::Rejected(_)));
    assert!(is_refused, "the key has withdrawn the funds of shard 0");
}

#[test]
fn later_entry_revokes_a_grant_in_either_order() {
    for is_stale_entry_first in [false, true] {
        let mut venue = TestVenue::new();
        let stale_entry = venue.authorize_entry(TRADER, 1);
        assert_eq!(venue.execute_action(0, OWNER, Action::RevokeKey { key: TRADER }), APPLIED);
        let authorization = Action::AuthorizeEntry(ShardId(2));
        assert_eq!(venue.execute_action(0, TRADER, authorization), UNAUTHORIZED);
        assert_eq!(venue.execute_action(2, TRADER, stale_entry.clone()), UNAUTHORIZED);
        if is_stale_entry_first {
            assert_eq!(venue.execute_action(1, TRADER, stale_entry.clone()), APPLIED);
        }
        assert_eq!(venue.enter_shard(OWNER, 1), APPLIED);
        assert_eq!(venue.execute_action(1, TRADER, stale_entry.clone()), UNAUTHORIZED);
        let result = venue.execute_action(1, OWNER, stale_entry);
        assert_eq!(result, Ok(Outcome::Rejected(AlreadyEntered)));
        assert!(!venue.can_read(1, TRADER));
    }
}

#[test]
fn entry_does_not_undo_a_revocation_in_its_shard() {
    let mut venue = TestVenue::new();
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
    assert_eq!(venue.execute_action(1, OWNER, Action::RevokeKey { key: TRADER }), APPLIED);
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
    assert!(!venue.can_read(1, TRADER));
    assert_eq!(venue.execute_action(0, OWNER, create_grant(TRADER)), APPLIED);
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
    assert!(venue.can_read(1, TRADER));
}

#[test]
fn narrowed_grant_adds_no_scope_in_any_shard() {
    let set_key = |read, trade| {
        Action::SetKey(ApiKey { key: TRADER, scopes: Scopes { read, trade, withdraw: false } })
    };
    for (local_change, is_key_kept) in [
        (Action::RevokeKey { key: TRADER }, false),
        (set_key(true, false), false),
        (set_key(true, true), true),
    ] {
        let mut venue = TestVenue::new();
        assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
        assert_eq!(venue.execute_action(1, OWNER, local_change), APPLIED);
        assert_eq!(venue.execute_action(0, OWNER, set_key(false, true)), APPLIED);
        assert_eq!(venue.enter_shard(OWNER, 1), APPLIED);
        assert!(!venue.can_read(1, TRADER));
        assert_eq!(venue.execute_action(1, TRADER, create_debit(0)).is_ok(), is_key_kept);
    }
}

#[test]
fn owner_replacement_invalidates_earlier_proofs_even_with_the_same_key() {
    for (version, owner_key) in [(5, OWNER), (5, OTHER), (6, OWNER), (6, OTHER)] {
        let mut venue = TestVenue::from_versions([version; 3]);
        // The harness reads balances with the first owner key.
        let reversal = Action::ReverseDeposit { asset: QUOTE, amount: Amount(1000) };
        assert_eq!(venue.execute_action(0, OWNER, reversal), APPLIED);
        let stale_entry = venue.authorize_entry(TRADER, 1);
        for index in [1, 0] {
            assert_eq!(venue.replace_owner(index, owner_key, 50), APPLIED);
        }
        assert_eq!(venue.execute_action(1, TRADER, stale_entry.clone()), UNAUTHORIZED);
        let result = venue.execute_action(1, owner_key, stale_entry);
        let is_applied = (version, owner_key) == (6, OWNER);
        assert_eq!(result, if is_applied { APPLIED } else { Ok(Outcome::Rejected(WrongOwner)) });
        assert!(!venue.can_read(1, TRADER));
        for destination in [1, 2] {
            assert_eq!(venue.enter_shard(owner_key, destination), APPLIED);
        }
        assert_eq!(venue.replace_owner(2, TRADER, 49), Ok(Outcome::Rejected(Superseded)));
    }
}

/// Covers each shard's version at the replacement, each order of its two proposals, and whether the
/// owner presents the oldest proof.
#[test]
fn no_proof_restores_a_key_after_a_replacement_and_the_owner_can_always_grant_again() {
    for versions in [[6, 4, 4], [5, 4, 4], [6, 5, 5], [5, 6, 5], [6; 3]] {
        for (times, is_owner_first) in [[50, 50], [50, 60], [60, 50]]
            .into_iter()
            .flat_map(|times| [(times, false), (times, true)])
        {
            println!("versions {versions:?}, times {times:?}, is_owner_first {is_owner_first}");
            let mut venue = TestVenue::from_versions(versions);
            let [first_entry, second_entry] = [(); 2].map(|()| venue.authorize_entry(TRADER, 1));
            for index in [0, 1] {
                assert_eq!(venue.replace_owner(index, OWNER, times[index]), APPLIED);
                venue.activate_rules(index, 6);
            }
            if is_owner_first {
                assert_eq!(venue.execute_action(1, OWNER, first_entry), APPLIED);
            }
            _ = venue.execute_action(1, TRADER, second_entry);
            assert!(!venue.can_read(1, TRADER));
            assert_eq!(venue.enter_shard(OWNER, 1), APPLIED);
            assert_eq!(venue.execute_action(0, OWNER, create_grant(OTHER)), APPLIED);
            assert_eq!(venue.enter_shard(OTHER, 1), APPLIED);
            assert!(venue.can_read(1, OTHER) && !venue.can_read(1, TRADER));
        }
    }
}

#[test]
#[should_panic(expected = "the proof has restored the revoked key")]
fn known_issue_shard_that_went_from_rules_version_4_to_5_accepts_a_stale_entry() {
    check_stale_entry(Duration::ZERO);
}

#[test]
fn rules_version_6_refuses_an_old_entry_from_before_a_replacement_under_version_4() {
    let mut venue = check_stale_entry(MAX_FIRST_PROOF_AGE + Duration::from_nanos(1));
    assert_eq!(venue.execute_action(0, OWNER, create_grant(OTHER)), APPLIED);
    assert_eq!(venue.enter_shard(OTHER, 1), APPLIED);
}

fn check_stale_entry(proof_age: Duration) -> TestVenue {
    let mut venue = TestVenue::from_versions([5, 4, 4]);
    let stale_entry = venue.authorize_entry(TRADER, 1);
    for index in [0, 1] {
        assert_eq!(venue.replace_owner(index, OWNER, 50), APPLIED);
        venue.activate_rules(index, 5);
        venue.activate_rules(index, 6);
        let (shard, reference) = &mut venue.shards[index];
        shard.time = shard.time + proof_age;
        reference.advance_time(shard.time);
    }
    assert!(!venue.can_read(1, TRADER));
    _ = venue.execute_action(1, TRADER, stale_entry);
    assert!(!venue.can_read(1, TRADER), "the proof has restored the revoked key");
    venue
}

#[test]
fn replacement_that_only_the_registry_executed_under_rules_version_4_blocks_no_grant() {
    let mut venue = TestVenue::create_empty(4);
    venue.activate_rules(1, 5);
    for index in [0, 1] {
        assert_eq!(venue.replace_owner(index, OWNER, 50), APPLIED);
    }
    for (index, version) in [(0, 5), (1, 6)] {
        venue.activate_rules(index, version);
    }
    assert_eq!(venue.execute_action(0, OWNER, create_grant(TRADER)), APPLIED);
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
    assert!(venue.can_read(1, TRADER));
}

#[test]
fn only_the_proposal_that_the_registry_executed_registers_an_entered_shard() {
    let register = |owner_key, time| {
        Action::Register { owner_key }.with_condition(Condition::ProposedAt(Timestamp(time)))
    };
    let rejection = Ok(Outcome::Rejected(AlreadyRegistered));
    for (version, expected) in [(5, &rejection), (6, &APPLIED)] {
        let mut venue = TestVenue::create_empty(version);
        assert_eq!(venue.execute_action(0, OWNER, register(OWNER, 50)), APPLIED);
        assert_eq!(venue.enter_shard(OWNER, 1), APPLIED);
        for (index, owner_key, time) in [(0, OWNER, 50), (1, OWNER, 51), (1, OTHER, 50)] {
            assert_eq!(venue.execute_action(index, OWNER, register(owner_key, time)), rejection);
        }
        assert_eq!(venue.execute_action(1, OWNER, register(OWNER, 50)), *expected);
    }
}

#[test]
#[should_panic(expected = "the shard lacks the committee of the proof")]
fn known_issue_entry_fails_until_its_group_has_the_seat_change() {
    let mut venue = TestVenue::new();
    let old_committees = venue.shards[1].0.committees.clone();
    venue.replace_seat();
    venue.shards[1].1.set_committees(&old_committees);
    venue.shards[1].0.committees = old_committees;
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED, "the shard lacks the committee of the proof");
}

#[test]
fn entry_changes_no_shard_of_another_owner() {
    let mut venue = TestVenue::new();
    assert_eq!(venue.execute_action(1, OWNER, Action::Register { owner_key: OTHER }), APPLIED);
    assert_eq!(venue.enter_shard(OWNER, 1), UNAUTHORIZED);
    assert!(!venue.can_read(1, OWNER) && !venue.can_read(1, TRADER));
}

#[test]
fn proof_of_retired_signers_enters_no_shard() {
    let mut venue = TestVenue::new();
    let entry = venue.authorize_entry(TRADER, 1);
    (0..2).for_each(|_| venue.replace_seat());
    assert_eq!(venue.execute_action(1, TRADER, entry), UNAUTHORIZED);
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
}

#[test]
fn entry_beyond_the_key_limit_changes_nothing() {
    let mut venue = TestVenue::new();
    assert_eq!(venue.execute_action(1, OWNER, Action::Register { owner_key: OWNER }), APPLIED);
    for index in 0..MAX_API_KEYS as u64 {
        let api_key =
            ApiKey { key: derive_test_key("api", index).public_key(), scopes: Scopes::ALL };
        assert_eq!(venue.execute_action(1, OWNER, Action::SetKey(api_key)), APPLIED);
    }
    assert_eq!(venue.enter_shard(OWNER, 1), Ok(Outcome::Rejected(TooManyKeys)));
    assert!(!venue.can_read(1, TRADER));
}

#[test]
fn rules_version_5_lists_only_the_latest_debits() {
    let mut venue = TestVenue::from_versions([5; 3]);
    for _ in 0..RECENT_TRANSFER_COUNT + 2 {
        venue.execute_action(0, TRADER, create_debit(1)).unwrap();
    }
    assert!(venue.list_debit_indexes().into_iter().eq((3..).take(RECENT_TRANSFER_COUNT)));
    let result = venue.execute_action(0, TRADER, create_settlement(0, u64::MAX));
    assert_eq!(result, Err(SkipCause::UnsupportedEvent));
}

#[test]
#[should_panic(expected = "the uncredited debit is not listed")]
fn known_issue_rules_version_5_drops_an_old_uncredited_debit() {
    let mut venue = TestVenue::from_versions([5; 3]);
    for _ in 0..=RECENT_TRANSFER_COUNT {
        venue.execute_action(0, TRADER, create_debit(1)).unwrap();
    }
    assert_eq!(venue.list_debit_indexes()[0], 1, "the uncredited debit is not listed");
}

#[test]
#[should_panic(expected = "neither shard has the transfer")]
fn known_issue_settled_debit_is_not_listed_after_its_credit_is_lost() {
    let mut venue = TestVenue::new();
    assert_eq!(venue.enter_shard(TRADER, 1), APPLIED);
    for _ in 0..=RECENT_TRANSFER_COUNT {
        venue.execute_action(0, TRADER, create_debit(1)).unwrap();
        let (_, proof) = TransferProof::from_receipt(&venue.certify_last_event(0)).unwrap();
        assert_eq!(venue.execute_action(1, TRADER, Action::TransferIn(proof.into())), APPLIED);
    }
    assert_eq!(venue.execute_action(0, TRADER, create_settlement(0, u64::MAX)), APPLIED);
    // A disaster recovery restores shard 1 to its state before the credits.
    let mut backup = TestVenue::new();
    assert_eq!(backup.enter_shard(TRADER, 1), APPLIED);
    std::mem::swap(&mut venue.shards[1], &mut backup.shards[1]);
    let credited_count = venue.shards[1].0.get_balance(A, QUOTE).0 as usize;
    let transfer_count = credited_count + venue.list_debit_indexes().len();
    assert_eq!(transfer_count, RECENT_TRANSFER_COUNT + 1, "neither shard has the transfer");
}

fn create_settlement(first_sequence: Sequence, last_sequence: Sequence) -> Action {
    Action::SettleDebits(DebitRange { first_sequence, last_sequence })
}

#[test]
fn shard_lists_each_debit_until_it_is_settled_and_skips_one_beyond_the_limit() {
    let mut venue = TestVenue::new();
    let deposit = Action::Deposit { asset: QUOTE, amount: Amount(MAX_LISTED_DEBITS as u128) };
    assert_eq!(venue.execute_action(0, OWNER, deposit), APPLIED);
    let (shard, reference) = &mut venue.shards[0];
    let start = shard.engine.sequence();
    for _ in 0..MAX_LISTED_DEBITS / 64 {
        let debits = std::iter::repeat_n(create_debit(1), 64);
        let request = Request { key: OWNER, ..shard.create_request(A, debits) };
        let expected = predict_records(reference, &request);
        compare_records(shard, &[request], expected);
    }
    let result = venue.execute_action(0, TRADER, create_debit(2));
    assert_eq!(result, Err(SkipCause::TooManyUnsettledDebits));
    assert_eq!(venue.execute_action(0, OTHER, create_settlement(0, u64::MAX)), UNAUTHORIZED);
    for (first, last) in [(3, 2), (2, 2), (4, 1_000_000)] {
        let settlement = create_settlement(start + first, start + last);
        assert_eq!(venue.execute_action(0, TRADER, settlement), APPLIED);
    }
    let latest = (1..=MAX_LISTED_DEBITS as u64).skip(MAX_LISTED_DEBITS - RECENT_TRANSFER_COUNT);
    assert_eq!(venue.list_debit_indexes(), Vec::from_iter([1, 3].into_iter().chain(latest)));
    venue.execute_action(0, TRADER, create_debit(2)).unwrap();
}

#[test]
fn random_key_changes_and_entries_match_the_reference_matcher() {
    let mut coverage = BTreeSet::new();
    for seed in 0..24 {
        println!("seed {seed}");
        let (mut venue, mut rng) = (TestVenue::new(), ChaCha20Rng::seed_from_u64(seed));
        let mut proofs: Vec<(usize, EntryProof)> = Vec::new();
        for time in 1..150 {
            let mut draw = |limit: usize| rng.next_u64() as usize % limit;
            let keys = [OWNER, OWNER, OWNER, TRADER, OTHER];
            let (signer, key, mut index) =
                (keys[draw(5)], keys[2 + draw(3)], draw(5) % 3 * draw(2));
            let scopes = Scopes { read: draw(2) == 0, trade: draw(3) > 0, withdraw: draw(4) == 0 };
            let destination = draw(4);
            let action: Instruction = match draw(40) {
                0 => {
                    venue.replace_seat();
                    continue;
                }
                1 => Action::Register { owner_key: key }.into(),
                2 => Action::SetOwnerKey { owner_key: OWNER, proposed_at: Timestamp(time / 30) }
                    .with_condition(Condition::ExistingAccount),
                3..8 => Action::GrantKey(ApiKey { key, scopes }).into(),
                8..11 => Action::SetKey(ApiKey { key, scopes }).into(),
                11..14 => Action::RevokeKey { key }.into(),
                14..17 => create_debit(destination as u16).into(),
                17..30 if !proofs.is_empty() => {
                    let mut proof;
                    (index, proof) = proofs[proofs.len() - 1 - draw(proofs.len().min(4))].clone();
                    match draw(15) {
                        0 => index = draw(3),
                        1 => proof.keys.owner_key = key,
                        2 => proof.sequence += 1,
                        _ => {}
                    }
                    Action::EnterShard(proof.into()).into()
                }
                _ => Action::AuthorizeEntry(ShardId(destination as u16)).into(),
            };
            let kind = get_variant_name(&action.action);
            let result = match venue.execute_action(index, signer, action) {
                Ok(Outcome::Rejected(reason)) => get_variant_name(&reason),
                Ok(outcome) => get_variant_name(&outcome),
                Err(cause) => get_variant_name(&cause),
            };
            let proof = EntryProof::from_receipt(&venue.certify_last_event(index));
            proofs.extend(proof.map(|proof| (destination, proof)));
            coverage.insert(format!("{kind} {result}"));
        }
    }
    for (kind, results) in [
        ("GrantKey", "Applied NotRegistry InvalidKey Unauthorized"),
        ("AuthorizeEntry", "EntryAuthorized NotRegistry InvalidDestination Unauthorized"),
        ("EnterShard", "Applied AlreadyEntered InvalidEntryProof WrongOwner Unauthorized"),
    ] {
        for case in results.split(' ').map(|result| format!("{kind} {result}")) {
            assert!(coverage.contains(&case), "no seed covers {case}");
        }
    }
}
