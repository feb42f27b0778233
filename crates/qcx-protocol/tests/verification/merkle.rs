use qcx_protocol::Digest;
use qcx_protocol::merkle::{MerkleProof, MerkleTree, hash_leaf};
use std::collections::HashSet;

fn build_tree(leaves: impl IntoIterator<Item = u8>) -> MerkleTree {
    MerkleTree::new(leaves.into_iter().map(|leaf| hash_leaf(&[leaf])))
}

#[test]
fn proof_verifies_only_its_own_leaf_at_its_own_index() {
    for leaf_count in 1..=35 {
        let tree = build_tree(0..leaf_count);
        for leaf in 0..leaf_count {
            let proof = tree.prove_leaf(leaf.into());
            for other in 0..130 {
                assert_eq!(proof.verify(&[other], &tree.root()), other == leaf);
                let moved = MerkleProof { leaf_index: other.into(), ..proof.clone() };
                assert_eq!(moved.verify(&[leaf], &tree.root()), other == leaf);
            }
        }
    }
}

#[test]
fn inner_node_is_not_a_leaf() {
    let tree = build_tree(0..4);
    let proof = MerkleProof { leaf_index: 0, siblings: tree.prove_leaf(0).siblings[1..].to_vec() };
    let children = [hash_leaf(&[0]).0, hash_leaf(&[1]).0];
    assert!(!proof.verify(children.as_flattened(), &tree.root()));
    assert!(!proof.verify(&build_tree(0..2).root().0, &tree.root()));
}

#[test]
fn repeated_last_leaf_changes_the_root() {
    let lists = [&[][..], &[0], &[0, 0], &[0, 1], &[1, 0], &[0, 1, 2], &[0, 1, 2, 2]];
    let roots = HashSet::from(lists.map(|leaves| build_tree(leaves.to_vec()).root()));
    assert_eq!(roots.len(), lists.len());
}

#[test]
fn padding_and_the_empty_tree_prove_no_leaf() {
    let tree = build_tree(0..3);
    let padding =
        MerkleProof { leaf_index: 3, siblings: vec![hash_leaf(&[2]), build_tree(0..2).root()] };
    for leaf in [&[][..], &[2], &Digest::ZERO.0] {
        assert!(!padding.verify(leaf, &tree.root()));
        assert!(
            !MerkleProof { leaf_index: 0, siblings: vec![] }.verify(leaf, &build_tree([]).root())
        );
    }
}

#[test]
fn truncated_or_extended_proof_is_refused() {
    let tree = build_tree(0..8);
    for sibling_count in 0..70 {
        let mut proof = tree.prove_leaf(0);
        proof.siblings.resize(sibling_count, Digest::ZERO);
        assert_eq!(proof.verify(&[0], &tree.root()), sibling_count == 3);
    }
}
