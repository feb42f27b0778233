//! What the Merkle proof of a market update reveals about the other leaves of its batch.

use crate::harness::*;
use qcx_protocol::merkle::{MerkleTree, hash_leaf};

/// Executes `action` as the first order of `account`. Returns the proof's hashes, which every reader
/// of the market feed receives, and the hash of the account's leaf.
fn compute_hashes(account: AccountId, action: Action) -> (Vec<Digest>, Digest) {
    let mut shard = TestShard::with_escrow(1000);
    shard.execute_action(account, action);
    let hashes = Vec::from_iter(shard.leaves.iter().map(|leaf| hash_leaf(leaf.bytes)));
    let is_public = Vec::from_iter(
        shard.leaves.iter().map(|it| it.recipients == Recipients::MarketSubscribers),
    );
    let find_leaf = |expected| is_public.iter().position(|&it| it == expected).unwrap();
    let proof = MerkleTree::new(hashes.clone()).prove_leaf(find_leaf(true) as u32);
    (proof.siblings, hashes[find_leaf(false)])
}

/// A reader needs no key to compute the leaf of each candidate.
fn list_matching_candidates<T: Copy>(
    secret: T,
    candidates: impl IntoIterator<Item = T>,
    compute_candidate_hashes: impl Fn(T) -> (Vec<Digest>, Digest),
) -> Vec<T> {
    let (siblings, _) = compute_candidate_hashes(secret);
    let is_match = |&candidate: &T| siblings.contains(&compute_candidate_hashes(candidate).1);
    candidates.into_iter().filter(is_match).collect()
}

#[test]
#[should_panic(expected = "the proof identifies the account")]
fn known_issue_market_proof_reveals_the_account() {
    let accounts = list_matching_candidates(B, [A, B, C], |account| {
        compute_hashes(account, Action::Place(create_buy(1, 50)))
    });
    assert_ne!(accounts, [B], "the proof identifies the account");
}

#[test]
#[should_panic(expected = "the proof identifies the stop price")]
fn known_issue_market_proof_reveals_the_stop_price_of_a_bracket() {
    let prices = list_matching_candidates(42, 40..45, |stop_price| {
        let order = Order { price: None, ..create_sell(1, 1) };
        let prices = (Price(stop_price), Some(Price(150)));
        compute_hashes(A, Action::new_placement(order, Some(prices), None))
    });
    assert_ne!(prices, [42], "the proof identifies the stop price");
}
