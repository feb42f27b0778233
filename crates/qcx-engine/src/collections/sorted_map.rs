//! A B+ tree whose nodes can be prefetched one level at a time.

use super::PrefetchQueue;
use arrayvec::ArrayVec;

/// Makes a leaf of 16-byte entries fit 256 bytes.
const MAX_NODE_LEN: usize = 15;
/// A node with at most this many entries merges with a sibling that has room for them.
const MERGE_LEN: usize = 3;
/// A node gains at least 3 entries before each split, so 2^64 insertions cannot exceed this height.
const MAX_HEIGHT: usize = 42;

type Leaf<K, V> = ArrayVec<(K, V), MAX_NODE_LEN>;

#[derive(Clone)]
struct Branch<K, V> {
    /// `bounds[i]` is at least every key of `children[i]`, and below those of `children[i + 1]`.
    bounds: ArrayVec<K, { MAX_NODE_LEN - 1 }>,
    children: ArrayVec<Node<K, V>, MAX_NODE_LEN>,
}

/// Between operations no node is full, and only a leaf that is the root can be empty.
#[derive(Clone)]
enum Node<K, V> {
    Leaf(Box<Leaf<K, V>>),
    Branch(Box<Branch<K, V>>),
}

/// Equivalent to `partition_point` for at most `MAX_NODE_LEN` entries. Its two steps of three
/// independent comparisons have a shorter latency than a binary search, and no loop to mispredict.
#[inline(always)]
fn count_preceding<T>(entries: &[T], is_preceding: impl Fn(&T) -> bool) -> usize {
    const { assert!(MAX_NODE_LEN < 4 * 4) };
    let Some(last) = entries.len().checked_sub(1) else { return 0 };
    let compare = |index: usize| usize::from(is_preceding(&entries[index.min(last)]));
    let start = 4 * (compare(3) + compare(7) + compare(11));
    entries.len().min(start + compare(start) + compare(start + 1) + compare(start + 2))
}

/// Returns the index of `key` in `leaf`, or the index at which to insert it.
#[inline]
fn search_leaf<K: Ord, V>(leaf: &[(K, V)], key: K) -> Result<usize, usize> {
    let index = count_preceding(leaf, |entry| entry.0 < key);
    if leaf.get(index).is_some_and(|entry| entry.0 == key) { Ok(index) } else { Err(index) }
}

impl<K: Copy + Ord, V: Copy> Branch<K, V> {
    #[inline]
    fn find_child(&self, key: K) -> usize {
        count_preceding(&self.bounds, |&bound| bound < key)
    }

    /// Removes the child at `index` if it is empty, or merges it with a sibling if both fit a node.
    fn merge_child(&mut self, index: usize) {
        if self.children[index].len() == 0 {
            self.children.remove(index);
            self.bounds.pop_at(index.saturating_sub(1));
            return;
        }
        let index = index.saturating_sub(1);
        let [left, right, ..] = &self.children[index..] else { return };
        if left.len() + right.len() > MAX_NODE_LEN - MERGE_LEN {
            return;
        }
        let bound = self.bounds.remove(index);
        match (self.children.remove(index + 1), &mut self.children[index]) {
            (Node::Leaf(right), Node::Leaf(left)) => left.extend(*right),
            (Node::Branch(right), Node::Branch(left)) => {
                left.bounds.push(bound);
                left.bounds.extend(right.bounds);
                left.children.extend(right.children);
            }
            _ => unreachable!("siblings have the same height"),
        }
    }
}

impl<K: Copy + Ord, V: Copy> Node<K, V> {
    fn len(&self) -> usize {
        match self {
            Self::Leaf(leaf) => leaf.len(),
            Self::Branch(branch) => branch.children.len(),
        }
    }

    #[inline(always)]
    fn prefetch(&self, queue: &mut PrefetchQueue) {
        match self {
            Self::Leaf(leaf) => queue.push_value(&**leaf),
            Self::Branch(branch) => queue.push_value(&**branch),
        }
    }

    /// If the node splits, returns its new upper bound and its new right sibling.
    fn insert(&mut self, key: K, value: V) -> Option<(K, Self)> {
        // Splitting at the insertion index leaves nearly full nodes behind increasing keys.
        let select_split =
            |index: usize| index.clamp(MAX_NODE_LEN / 2, MAX_NODE_LEN - MERGE_LEN - 1);
        match self {
            Self::Leaf(leaf) => {
                let index = search_leaf(leaf, key).expect_err("the key is already present");
                leaf.insert(index, (key, value));
                leaf.is_full().then(|| {
                    let right = Box::new(leaf.drain(select_split(index)..).collect());
                    (leaf[leaf.len() - 1].0, Self::Leaf(right))
                })
            }
            Self::Branch(branch) => {
                let index = branch.find_child(key);
                let (bound, sibling) = branch.children[index].insert(key, value)?;
                branch.bounds.insert(index, bound);
                branch.children.insert(index + 1, sibling);
                branch.children.is_full().then(|| {
                    let split = select_split(index);
                    let bounds = branch.bounds.drain(split..).collect();
                    let children = branch.children.drain(split..).collect();
                    let right = Self::Branch(Box::new(Branch { bounds, children }));
                    (branch.bounds.remove(split - 1), right)
                })
            }
        }
    }

    fn remove(&mut self, key: K) {
        match self {
            Self::Leaf(leaf) => {
                let index = search_leaf(leaf, key).expect("the removed key is present");
                leaf.copy_within(index + 1.., index);
                leaf.pop();
            }
            Self::Branch(branch) => {
                let index = branch.find_child(key);
                branch.children[index].remove(key);
                if branch.children[index].len() <= MERGE_LEN {
                    branch.merge_child(index);
                }
            }
        }
    }
}

/// A search whose next node has not been read.
#[derive(Clone, Copy)]
pub(crate) struct Descent<'a, K, V> {
    node: &'a Node<K, V>,
    key: K,
}

impl<K: Copy + Ord, V: Copy> Descent<'_, K, V> {
    pub fn is_at_leaf(&self) -> bool {
        matches!(self.node, Node::Leaf(_))
    }

    /// Descends one level. Returns `false` if the search was already at its leaf.
    #[inline]
    pub fn prefetch_child(&mut self, queue: &mut PrefetchQueue) -> bool {
        let Node::Branch(branch) = self.node else { return false };
        self.node = &branch.children[branch.find_child(self.key)];
        self.node.prefetch(queue);
        true
    }

    #[inline]
    pub fn find_value(mut self) -> Option<V> {
        loop {
            match self.node {
                Node::Leaf(leaf) => return Some(leaf[search_leaf(leaf, self.key).ok()?].1),
                Node::Branch(branch) => self.node = &branch.children[branch.find_child(self.key)],
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct SortedMap<K, V> {
    /// `None` until the first insertion. A branch here has at least two children.
    root: Option<Node<K, V>>,
    len: usize,
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self { root: None, len: 0 }
    }
}

impl<K: Copy + Ord, V: Copy> SortedMap<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn prefetch_root(&self, queue: &mut PrefetchQueue) {
        self.root.as_ref().inspect(|root| root.prefetch(queue));
    }

    #[inline]
    pub fn start_descent(&self, key: K) -> Option<Descent<'_, K, V>> {
        Some(Descent { node: self.root.as_ref()?, key })
    }

    pub fn get(&self, key: K) -> Option<V> {
        self.start_descent(key)?.find_value()
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        let mut node = self.root.as_mut()?;
        loop {
            match node {
                Node::Leaf(leaf) => {
                    return search_leaf(leaf, key).ok().map(|index| &mut leaf[index].1);
                }
                Node::Branch(branch) => {
                    let index = branch.find_child(key);
                    node = &mut branch.children[index];
                }
            }
        }
    }

    /// The map must not contain `key`.
    pub fn insert(&mut self, key: K, value: V) {
        let mut root = self.root.take().unwrap_or_else(|| Node::Leaf(Box::default()));
        if let Some((bound, sibling)) = root.insert(key, value) {
            let (bounds, children) =
                (ArrayVec::from_iter([bound]), ArrayVec::from_iter([root, sibling]));
            root = Node::Branch(Box::new(Branch { bounds, children }));
        }
        self.root = Some(root);
        self.len += 1;
    }

    /// The map must contain `key`.
    pub fn remove(&mut self, key: K) {
        self.root.as_mut().expect("the removed key is present").remove(key);
        while let Some(Node::Branch(branch)) = &mut self.root
            && branch.children.len() == 1
        {
            self.root = branch.children.pop();
        }
        self.len -= 1;
    }

    /// Iterates in key order over the entries with a key of at least `first`.
    pub fn iter_from(&self, first: K) -> impl Iterator<Item = (K, V)> {
        let mut stack = ArrayVec::<_, MAX_HEIGHT>::from_iter([self.root.as_slice()]);
        let leaves = std::iter::from_fn(move || {
            loop {
                let Some(node) = stack.last_mut()?.split_off_first() else {
                    stack.pop();
                    continue;
                };
                match node {
                    Node::Leaf(leaf) => return Some(leaf.as_slice()),
                    Node::Branch(branch) => {
                        stack.push(&branch.children[branch.find_child(first)..]);
                    }
                }
            }
        });
        leaves.flatten().copied().skip_while(move |&(key, _)| key < first)
    }
}
