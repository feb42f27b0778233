//! A map from groups to values. The groups of the genesis, which are dense, need no search.

use qcx_protocol::GroupId;
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

pub(super) struct GroupTable<T> {
    genesis_groups: Vec<T>,
    added_groups: BTreeMap<GroupId, T>,
}

impl<T: Clone + Default> GroupTable<T> {
    pub fn new(genesis_group_count: usize) -> Self {
        Self {
            genesis_groups: vec![T::default(); genesis_group_count],
            added_groups: BTreeMap::new(),
        }
    }
}

impl<T> GroupTable<T> {
    pub fn insert_added(&mut self, group: GroupId, value: T) {
        self.added_groups.insert(group, value);
    }

    pub fn get(&self, group: GroupId) -> Option<&T> {
        self.genesis_groups.get(usize::from(group.0)).or_else(|| self.added_groups.get(&group))
    }

    pub fn get_mut(&mut self, group: GroupId) -> Option<&mut T> {
        self.genesis_groups
            .get_mut(usize::from(group.0))
            .or_else(|| self.added_groups.get_mut(&group))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (GroupId, &mut T)> {
        let added = self.added_groups.iter_mut().map(|(&group, value)| (group, value));
        (0..).map(GroupId).zip(&mut self.genesis_groups).chain(added)
    }
}

impl<T> Index<GroupId> for GroupTable<T> {
    type Output = T;

    fn index(&self, group: GroupId) -> &T {
        self.get(group).expect("the group is known")
    }
}

impl<T> IndexMut<GroupId> for GroupTable<T> {
    fn index_mut(&mut self, group: GroupId) -> &mut T {
        self.get_mut(group).expect("the group is known")
    }
}
