//! B+ trees from `u64` to `u32` that share one pool of nodes. A node has three cache lines, and a
//! search can be prefetched one level at a time.

use super::{ChunkedVec, PrefetchQueue, prefetch};
use arrayvec::ArrayVec;

const MAX_NODE_LEN: usize = 15;
/// A node with at most this many entries merges with a sibling that has room for them.
const MERGE_LEN: usize = 3;
/// A node gains at least 3 entries before each split, so 2^64 insertions cannot exceed this height.
const MAX_HEIGHT: usize = 42;

type NodeIndex = u32;

/// The entry of a branch has a child as its value. Its key is at least every key in that child, and
/// below those in the next one. Between operations, no node of a map is full or empty.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Node {
    /// `u64::MAX` from `len` on, so that a search does not depend on `len`.
    keys: [u64; MAX_NODE_LEN + 1],
    values: [u32; MAX_NODE_LEN],
    len: u32,
}

impl Default for Node {
    fn default() -> Self {
        Self { keys: [u64::MAX; _], values: [0; _], len: 0 }
    }
}

impl Node {
    #[inline]
    fn len(&self) -> usize {
        self.len as usize
    }

    /// Counts the keys below `key`. Two steps of three independent comparisons have a shorter
    /// latency than a binary search, and no loop to mispredict.
    #[inline(always)]
    fn count_preceding(&self, key: u64) -> usize {
        let compare = |index: usize| usize::from(self.keys[index] < key);
        let start = 4 * (compare(3) + compare(7) + compare(11));
        start + compare(start) + compare(start + 1) + compare(start + 2)
    }

    /// Returns the index of the only entry that can contain `key`, which equals it in a leaf.
    #[inline(always)]
    fn find_entry(&self, key: u64, is_leaf: bool) -> Option<usize> {
        let index = self.count_preceding(key);
        (index < self.len() && (!is_leaf || self.keys[index] == key)).then_some(index)
    }

    /// The loop has a fixed length, which is faster than a call of `memmove`.
    #[inline]
    fn insert_entry(&mut self, index: usize, key: u64, value: u32) {
        if index < self.len() {
            for target in (1..MAX_NODE_LEN).rev() {
                let source = target - usize::from(target > index);
                (self.keys[target], self.values[target]) = (self.keys[source], self.values[source]);
            }
        }
        (self.keys[index], self.values[index]) = (key, value);
        self.len += 1;
    }

    /// The node is not full, so its last key is `u64::MAX`.
    #[inline]
    fn remove_entry(&mut self, index: usize) {
        for target in 0..MAX_NODE_LEN - 1 {
            let source = target + usize::from(target >= index);
            (self.keys[target], self.values[target]) = (self.keys[source], self.values[source]);
        }
        self.len -= 1;
    }

    fn append_entries(&mut self, source: &Self, start: usize) {
        for index in start..source.len() {
            self.insert_entry(self.len(), source.keys[index], source.values[index]);
        }
    }

    fn get_last_key(&self) -> u64 {
        self.keys[self.len() - 1]
    }
}

/// One map, whose nodes are in a `SortedMaps`.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(2))]
pub(crate) struct SortedMap {
    /// A branch here has at least two children.
    root: NodeIndex,
    /// The number of levels, which is 0 for an empty map.
    height: u8,
}

impl SortedMap {
    pub fn is_empty(self) -> bool {
        self.height == 0
    }
}

/// A search whose next node has been prefetched but not read.
#[derive(Clone, Copy)]
pub(crate) struct Descent<'a> {
    maps: &'a SortedMaps,
    node: &'a Node,
    key: u64,
    height: u8,
}

impl Descent<'_> {
    #[inline]
    pub fn is_at_leaf(&self) -> bool {
        self.height == 1
    }

    /// Descends from a branch to the child in which an insertion or a removal would continue.
    #[inline]
    pub fn prefetch_child(&mut self, queue: &mut PrefetchQueue) {
        let index = self.node.count_preceding(self.key).min(self.node.len() - 1);
        self.node = self.maps.nodes.prefetch(self.node.values[index], queue);
        self.height -= 1;
    }

    /// The search is at its leaf.
    #[inline]
    pub fn find_value(self) -> Option<u32> {
        self.node.find_entry(self.key, true).map(|index| self.node.values[index])
    }
}

#[derive(Default)]
pub(crate) struct SortedMaps {
    nodes: ChunkedVec<Node, 128>,
    vacant_nodes: Vec<NodeIndex>,
}

impl SortedMaps {
    pub fn prefetch_table(&self, lookup_count: usize, queue: &mut PrefetchQueue) {
        self.nodes.prefetch_table(lookup_count, queue);
    }

    /// Returns `None` if `map` is empty.
    #[inline]
    pub fn start_descent(
        &self,
        map: SortedMap,
        key: u64,
        queue: &mut PrefetchQueue,
    ) -> Option<Descent<'_>> {
        let node = (!map.is_empty()).then(|| self.nodes.prefetch(map.root, queue))?;
        Some(Descent { maps: self, node, key, height: map.height })
    }

    /// Returns the leaf that contains `key`, and the index of its entry.
    #[inline]
    fn find_entry(&self, map: SortedMap, key: u64) -> Option<(NodeIndex, usize)> {
        let mut node_index = map.root;
        for _ in 0..map.height.checked_sub(1)? {
            let node = &self.nodes[node_index];
            node_index = node.values[node.find_entry(key, false)?];
        }
        Some((node_index, self.nodes[node_index].find_entry(key, true)?))
    }

    #[inline]
    pub fn get(&self, map: SortedMap, key: u64) -> Option<u32> {
        self.find_entry(map, key).map(|(leaf, index)| self.nodes[leaf].values[index])
    }

    #[inline]
    pub fn get_mut(&mut self, map: SortedMap, key: u64) -> Option<&mut u32> {
        self.find_entry(map, key).map(|(leaf, index)| &mut self.nodes[leaf].values[index])
    }

    /// Returns the entry with the lowest key.
    pub fn get_first(&self, map: SortedMap) -> Option<(u64, u32)> {
        let branches = 0..map.height.checked_sub(1)?;
        let leaf = &self.nodes[branches.fold(map.root, |node, _| self.nodes[node].values[0])];
        Some((leaf.keys[0], leaf.values[0]))
    }

    fn add_node(&mut self, node: Node) -> NodeIndex {
        let Some(index) = self.vacant_nodes.pop() else { return self.nodes.push(node) };
        self.nodes[index] = node;
        index
    }

    /// `map` must not contain `key`.
    pub fn insert(&mut self, map: &mut SortedMap, key: u64, value: u32) {
        if map.is_empty() {
            *map = SortedMap { root: self.add_node(Node::default()), height: 1 };
        }
        if let Some(sibling) = self.insert_below(map.root, map.height, key, value) {
            let mut root = Node::default();
            for child in [map.root, sibling] {
                root.insert_entry(root.len(), self.nodes[child].get_last_key(), child);
            }
            *map = SortedMap { root: self.add_node(root), height: map.height + 1 };
        }
    }

    /// Returns the node's new right sibling, if it splits.
    fn insert_below(
        &mut self,
        node_index: NodeIndex,
        height: u8,
        key: u64,
        value: u32,
    ) -> Option<NodeIndex> {
        let node = &mut self.nodes[node_index];
        let mut index = node.count_preceding(key);
        if height == 1 {
            assert!(index == node.len() || node.keys[index] != key, "the key is already present");
            node.insert_entry(index, key, value);
        } else {
            index = index.min(node.len() - 1);
            let (bound, child) = (node.keys[index].max(key), node.values[index]);
            node.keys[index] = bound;
            let sibling = self.insert_below(child, height - 1, key, value)?;
            self.nodes[node_index].keys[index] = self.nodes[child].get_last_key();
            self.nodes[node_index].insert_entry(index + 1, bound, sibling);
        }
        (self.nodes[node_index].len() == MAX_NODE_LEN).then(|| self.split_node(node_index, index))
    }

    /// Splitting at `insertion_index` leaves nearly full nodes behind increasing keys.
    #[inline(never)]
    fn split_node(&mut self, node_index: NodeIndex, insertion_index: usize) -> NodeIndex {
        let left_len = insertion_index.clamp(MAX_NODE_LEN / 2, MAX_NODE_LEN - MERGE_LEN - 1);
        let (left, mut right) = (&mut self.nodes[node_index], Node::default());
        right.append_entries(left, left_len);
        left.keys[left_len..].fill(u64::MAX);
        left.len = left_len as u32;
        self.add_node(right)
    }

    /// `map` must contain `key`.
    pub fn remove(&mut self, map: &mut SortedMap, key: u64) {
        assert!(!map.is_empty(), "the removed key is not present");
        let mut root_len = self.remove_below(map.root, map.height, key);
        while root_len == usize::from(map.height > 1) && !map.is_empty() {
            self.vacant_nodes.push(map.root);
            *map = SortedMap { root: self.nodes[map.root].values[0], height: map.height - 1 };
            root_len = if map.is_empty() { 0 } else { self.nodes[map.root].len() };
        }
    }

    /// Returns the number of entries that remain in the node.
    fn remove_below(&mut self, node_index: NodeIndex, height: u8, key: u64) -> usize {
        let node = &mut self.nodes[node_index];
        let index = node.find_entry(key, height == 1).expect("the removed key is present");
        if height == 1 {
            node.remove_entry(index);
            return node.len();
        }
        let child = node.values[index];
        if self.remove_below(child, height - 1, key) <= MERGE_LEN {
            self.merge_child(node_index, index);
        }
        self.nodes[node_index].len()
    }

    /// Removes the child at `index` if it is empty, or merges it with a sibling if both fit a node.
    #[inline(never)]
    fn merge_child(&mut self, parent_index: NodeIndex, mut index: usize) {
        let parent = &self.nodes[parent_index];
        if self.nodes[parent.values[index]].len() > 0 {
            index = index.saturating_sub(1);
            let [left, right, ..] = parent.values[index..parent.len()] else { return };
            if self.nodes[left].len() + self.nodes[right].len() > MAX_NODE_LEN - MERGE_LEN {
                return;
            }
            // The right entry has the bound of the merged node, so the left entry is removed.
            let right_node = self.nodes[right];
            self.nodes[left].append_entries(&right_node, 0);
            self.nodes[parent_index].values.swap(index, index + 1);
        }
        self.vacant_nodes.push(self.nodes[parent_index].values[index]);
        self.nodes[parent_index].remove_entry(index);
    }

    /// Frees the nodes of `map`, and appends its values to `values` in key order.
    pub fn drain_values(&mut self, map: SortedMap, values: &mut Vec<u32>) {
        if map.is_empty() {
            return;
        }
        self.vacant_nodes.push(map.root);
        let node = self.nodes[map.root];
        let entries = &node.values[..node.len()];
        if map.height == 1 {
            return values.extend_from_slice(entries);
        }
        entries.iter().for_each(|&child| prefetch(&self.nodes[child]));
        for &root in entries {
            self.drain_values(SortedMap { root, height: map.height - 1 }, values);
        }
    }

    /// Iterates in key order over the entries of `map` with a key of at least `first`.
    pub fn iter_from(&self, map: SortedMap, first: u64) -> impl Iterator<Item = (u64, u32)> {
        let start_node = move |index: NodeIndex| {
            let node = &self.nodes[index];
            (node, node.count_preceding(first)..node.len())
        };
        let root = (!map.is_empty()).then(|| start_node(map.root));
        let mut stack = ArrayVec::<_, MAX_HEIGHT>::from_iter(root);
        std::iter::from_fn(move || {
            loop {
                let is_at_leaf = stack.len() == usize::from(map.height);
                let (node, indexes) = stack.last_mut()?;
                match indexes.next().map(|index| (node.keys[index], node.values[index])) {
                    Some(entry) if is_at_leaf => return Some(entry),
                    Some((_, child)) => stack.push(start_node(child)),
                    None => drop(stack.pop()),
                }
            }
        })
    }
}
