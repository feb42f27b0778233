//! What proofs and headers reveal about the other leaves of their batch.
//!
//! An outsider can execute any history that it guesses, but has only its own signatures.

use crate::fixture::*;
use qcx_protocol::event::{Action, Order, Side};
use qcx_protocol::merkle::hash_leaf;
use qcx_protocol::outcome::{AccountUpdate, Leaf};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;
use qcx_replica::execution::{ExecutedBatch, GroupState};
use std::collections::BTreeSet;
use std::sync::Arc;

const OUTSIDER: u64 = 4;
/// The roles from which the keys of the other accounts derive.
const TRUE_KEYS: &str = "account";
const GUESSED_KEYS: &str = "guess";

struct TestChain {
    venue: TestVenue,
    state: GroupState,
    key_role: &'static str,
}

impl TestChain {
    /// Accounts 1 to `OUTSIDER` are funded in both shards.
    fn new(key_role: &'static str, format_version: u32) -> Self {
        let mut venue = TestVenue::new(2, 1);
        Arc::make_mut(&mut venue.genesis).format_version = format_version;
        venue.committee = Committee::from_genesis(&venue.genesis);
        let mut chain = Self { state: GroupState::new(&venue.genesis, GROUP), venue, key_role };
        let accounts = (0..2).flat_map(|shard| (1..=OUTSIDER).map(move |account| (shard, account)));
        let registrations = accounts.map(|(shard, account)| {
            let (key, amount) = (chain.derive_key(account), Amount::from_integer(1_000_000));
            let deposits = [0, u32::from(shard) + 1]
                .map(|asset| Action::Deposit { asset: AssetId(asset), amount });
            let register = Action::Register { owner_key: key.public_key() };
            let request = create_request(shard, account, 1, [register].into_iter().chain(deposits));
            chain.venue.sign_approved_request(request, "custodian", &key)
        });
        chain.execute_requests(registrations.collect());
        chain
    }

    fn derive_key(&self, account: u64) -> SecretKey {
        derive_test_key(if account == OUTSIDER { TRUE_KEYS } else { self.key_role }, account)
    }

    fn sign_action(&self, shard: u16, account: u64, action: Action) -> SignedRequest {
        let request = create_request(shard, account, self.state.height(), [action]);
        self.venue.sign_request(request, &self.derive_key(account))
    }

    fn execute_requests(&mut self, requests: Vec<SignedRequest>) -> ExecutedBatch {
        let block = create_block(self.state.height() + 1, requests);
        execute_block(&self.venue, &mut self.state, &block)
    }

    fn execute_action(&mut self, account: u64, action: Action) -> ExecutedBatch {
        self.execute_requests(vec![self.sign_action(0, account, action)])
    }
}

fn create_placement(shard: u16, side: Side) -> Action {
    Action::Place(create_order(shard, side, 100))
}

fn iter_updates(batch: &ExecutedBatch) -> impl Iterator<Item = (u32, AccountUpdate)> {
    (0..).zip(&batch.leaves).filter_map(|(index, leaf)| match codec::decode(leaf) {
        Ok(Leaf::Account(update)) => Some((index, update)),
        _ => None,
    })
}

/// Returns the hashes in the header and in the proofs of the market's leaves and the outsider's own.
fn list_visible_hashes(batch: &ExecutedBatch) -> BTreeSet<Digest> {
    let own_leaves = iter_updates(batch).filter(|(_, update)| update.account.0 == OUTSIDER);
    let market_leaves = batch.market_leaves.iter().map(|&(_, index)| index);
    let proofs = (own_leaves.map(|(index, _)| index).chain(market_leaves))
        .map(|index| batch.tree.prove_leaf(index));
    let roots = [batch.header.outcomes_root, batch.header.state_root];
    let hashes = proofs.flat_map(|proof| proof.siblings).chain(roots);
    hashes.filter(|&hash| hash != Digest::ZERO).collect()
}

/// Asserts that an outsider who guesses every event of `execute_history` cannot confirm that.
#[track_caller]
fn assert_unconfirmable(execute_history: impl Fn(&mut TestChain) -> ExecutedBatch) {
    assert_unconfirmable_under(RulesVersion::V6, execute_history);
}

#[track_caller]
fn assert_unconfirmable_under(
    rules: RulesVersion,
    execute_history: impl Fn(&mut TestChain) -> ExecutedBatch,
) {
    let [actual, guess] = [TRUE_KEYS, GUESSED_KEYS]
        .map(|key_role| execute_history(&mut TestChain::new(key_role, rules.to_number())));
    let list_updates =
        |batch| BTreeSet::from_iter(iter_updates(batch).map(|(_, update)| codec::encode(&update)));
    assert_eq!(list_updates(&actual), list_updates(&guess));
    assert!(!actual.market_leaves.is_empty());
    let mut guessed_hashes = list_visible_hashes(&guess);
    guessed_hashes.extend(guess.leaves.iter().map(|leaf| hash_leaf(leaf)));
    let matches =
        Vec::from_iter(list_visible_hashes(&actual).intersection(&guessed_hashes).copied());
    assert_eq!(matches, [], "hashes confirm the guess");
}

#[test]
fn market_proof_does_not_reveal_the_account() {
    assert_unconfirmable(|chain| chain.execute_action(2, create_placement(0, Side::Buy)));
}

#[test]
#[should_panic(expected = "hashes confirm the guess")]
fn known_issue_market_proof_reveals_the_account_before_rules_version_6() {
    assert_unconfirmable_under(RulesVersion::V5, |chain| {
        chain.execute_action(2, create_placement(0, Side::Buy))
    });
}

#[test]
fn market_proof_does_not_reveal_the_stop_price_of_a_bracket() {
    let order = Order { price: None, ..create_order(0, Side::Sell, 1) };
    let bracket = Action::new_placement(order, Some((Price(42), Some(Price(150)))), None);
    assert_unconfirmable(|chain| chain.execute_action(1, bracket.clone()));
}

#[test]
fn sender_of_a_whole_batch_cannot_identify_its_maker() {
    assert_unconfirmable(|chain| {
        chain.execute_action(2, create_placement(0, Side::Sell));
        chain.execute_action(OUTSIDER, create_placement(0, Side::Buy))
    });
}

#[test]
fn proof_does_not_reveal_a_transfer() {
    let transfer =
        Action::TransferOut { destination: ShardId(1), asset: AssetId(0), amount: Amount(7) };
    assert_unconfirmable(|chain| {
        let order = chain.sign_action(0, OUTSIDER, create_placement(0, Side::Buy));
        chain.execute_requests(vec![chain.sign_action(0, 3, transfer.clone()), order])
    });
}

#[test]
fn leaf_index_does_not_follow_the_account() {
    let mut chain = TestChain::new(TRUE_KEYS, RulesVersion::V6.to_number());
    let (mut feed_orders, mut skipped_orders) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..40 {
        let transfer =
            Action::TransferOut { destination: ShardId(1), asset: AssetId(0), amount: Amount(7) };
        // Each account has two feed leaves, and one for the duplicate.
        let actions = [create_placement(0, Side::Buy), transfer.clone(), transfer];
        let requests =
            (1..=3).flat_map(|account| actions.clone().map(|it| chain.sign_action(0, account, it)));
        let batch = chain.execute_requests(requests.collect());
        let ids = Vec::from_iter(iter_updates(&batch).map(|(_, it)| (it.account, it.feed_index)));
        let (feed_ids, skipped_ids) = ids.split_at(6);
        for [first, second] in feed_ids.as_chunks().0 {
            assert_eq!(*second, (first.0, Some(first.1.unwrap() + 1)));
        }
        feed_orders.insert(Vec::from_iter(feed_ids.iter().map(|id| id.0)));
        skipped_orders.insert(skipped_ids.to_vec());
    }
    assert!(feed_orders.len() > 3 && skipped_orders.len() > 3, "{feed_orders:?}");
}

/// The odd number of leaves of shard 0, which keeps rules version 5, must not separate the pairs.
#[test]
fn leaves_are_hidden_from_the_batch_of_the_activation_on() {
    let [actual, guess] = [TRUE_KEYS, GUESSED_KEYS].map(|key_role| {
        let mut chain = TestChain::new(key_role, 5);
        let activation = Action::ActivateRules { version: RulesVersion::V6.into() };
        let (request, key) = (create_request(1, 1, 1, [activation]), chain.derive_key(1));
        let batch = chain.execute_requests(vec![
            chain.sign_action(0, 1, Action::CancelAll { pair: PairId(0) }),
            chain.sign_action(1, 2, create_placement(1, Side::Buy)),
            chain.venue.sign_approved_request(request, "administrator", &key),
        ]);
        let (index, _) = iter_updates(&batch).find(|(_, it)| it.account.0 == 2).unwrap();
        let salt_hash = batch.tree.prove_leaf(index).siblings[0];
        assert_eq!(salt_hash, hash_leaf(&batch.leaves[index as usize + 1]));
        assert!(codec::decode::<Leaf>(&batch.leaves[index as usize + 1]).is_err());
        salt_hash
    });
    assert_ne!(actual, guess);
}
