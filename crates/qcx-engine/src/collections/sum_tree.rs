//! A B+ tree that stores the sum of each subtree. Its nodes never merge, so its size follows the
//! number of insertions, and its owner must replace it from time to time.

use std::ops::{Add, Sub};

const MAX_NODE_LEN: usize = 16;

pub(crate) trait Summand: Copy {
    type Key: Copy + Ord;
    type Sum: Copy + Default + Add<Output = Self::Sum> + Sub<Output = Self::Sum>;

    fn key(&self) -> Self::Key;
    fn to_sum(&self) -> Self::Sum;
}

pub(crate) enum SumTree<T: Summand> {
    Leaf(Vec<T>),
    Branch(Vec<Subtree<T>>),
}

pub(crate) struct Subtree<T: Summand> {
    /// At least every key of `tree`, and below those of the next subtree.
    bound: T::Key,
    sum: T::Sum,
    tree: SumTree<T>,
}

impl<T: Summand> Subtree<T> {
    /// `tree` must not be empty.
    fn new(tree: SumTree<T>) -> Self {
        let merge_parts = |(_, left): (T::Key, T::Sum), (bound, right)| (bound, left + right);
        let total = match &tree {
            SumTree::Leaf(entries) => {
                entries.iter().map(|entry| (entry.key(), entry.to_sum())).reduce(merge_parts)
            }
            SumTree::Branch(children) => {
                children.iter().map(|child| (child.bound, child.sum)).reduce(merge_parts)
            }
        };
        let (bound, sum) = total.expect("tree is not empty");
        Self { bound, sum, tree }
    }
}

impl<T: Summand> SumTree<T> {
    pub fn from_sorted(entries: &[T]) -> Self {
        if entries.len() <= MAX_NODE_LEN {
            return Self::Leaf(entries.to_vec());
        }
        let child_len = MAX_NODE_LEN.pow((entries.len() - 1).ilog(MAX_NODE_LEN));
        Self::Branch(entries.chunks(child_len).map(Self::from_sorted).map(Subtree::new).collect())
    }

    /// The tree must not contain the key of `entry`.
    pub fn insert(&mut self, entry: T) {
        if let Some(right) = self.insert_and_split(entry) {
            let left = std::mem::replace(self, Self::Leaf(Vec::new()));
            *self = Self::Branch([left, right].map(Subtree::new).into());
        }
    }

    /// Returns the new right sibling, if the node splits.
    fn insert_and_split(&mut self, entry: T) -> Option<Self> {
        match self {
            Self::Leaf(entries) => {
                entries.insert(entries.partition_point(|other| other.key() < entry.key()), entry);
                split_if_full(entries).map(Self::Leaf)
            }
            Self::Branch(children) => {
                let index = find_child(children, entry.key());
                let child = &mut children[index];
                (child.bound, child.sum) =
                    (child.bound.max(entry.key()), child.sum + entry.to_sum());
                let right = child.tree.insert_and_split(entry)?;
                let left = children.remove(index).tree;
                children.splice(index..index, [left, right].map(Subtree::new));
                split_if_full(children).map(Self::Branch)
            }
        }
    }

    /// The tree must contain `key`.
    pub fn remove(&mut self, key: T::Key) -> T {
        match self {
            Self::Leaf(entries) => entries.remove(
                entries.binary_search_by_key(&key, T::key).expect("the removed key is present"),
            ),
            Self::Branch(children) => {
                let index = find_child(children, key);
                let entry = children[index].tree.remove(key);
                children[index].sum = children[index].sum - entry.to_sum();
                entry
            }
        }
    }

    /// Returns the sum of the longest prefix that `is_included` accepts, and the entry at which it
    /// fails. That is `None` if it fails between two entries, or never. `is_included` gets a key and
    /// the sum up to and including that key, and must stay false for all keys after one that fails.
    pub fn find_prefix(
        &self,
        mut is_included: impl FnMut(T::Key, T::Sum) -> bool,
    ) -> (T::Sum, Option<&T>) {
        let (mut node, mut total) = (self, T::Sum::default());
        let mut try_include = |key, sum| {
            let can_include = is_included(key, total + sum);
            if can_include {
                total = total + sum;
            }
            can_include
        };
        let next_entry = loop {
            match node {
                Self::Leaf(entries) => {
                    break entries.iter().find(|entry| !try_include(entry.key(), entry.to_sum()));
                }
                Self::Branch(children) => {
                    match children.iter().find(|child| !try_include(child.bound, child.sum)) {
                        Some(child) => node = &child.tree,
                        None => break None,
                    }
                }
            }
        };
        (total, next_entry)
    }
}

fn find_child<T: Summand>(children: &[Subtree<T>], key: T::Key) -> usize {
    children.partition_point(|child| child.bound < key).min(children.len() - 1)
}

fn split_if_full<T>(items: &mut Vec<T>) -> Option<Vec<T>> {
    let right = (items.len() > MAX_NODE_LEN).then(|| items.split_off(items.len() / 2))?;
    items.shrink_to_fit();
    Some(right)
}
