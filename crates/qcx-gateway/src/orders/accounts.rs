//! The table of accounts. It only grows, so a reference to an entry needs no lock.

use parking_lot::RwLock;
use qcx_protocol::AccountId;

pub(super) struct AccountTable<T> {
    entries: boxcar::Vec<(AccountId, T)>,
    indexes: RwLock<foldhash::HashMap<AccountId, usize>>,
}

impl<T> Default for AccountTable<T> {
    fn default() -> Self {
        Self { entries: boxcar::Vec::new(), indexes: RwLock::default() }
    }
}

impl<T> AccountTable<T> {
    pub fn get(&self, id: AccountId) -> Option<&T> {
        self.indexes.read().get(&id).map(|&index| &self.entries[index].1)
    }

    /// The table must not contain `id`.
    pub fn insert(&self, id: AccountId, entry: T) {
        self.indexes.write().entry(id).or_insert_with(|| self.entries.push((id, entry)));
    }

    pub fn iter(&self) -> impl Iterator<Item = (AccountId, &T)> {
        self.entries.iter().map(|(_, (id, entry))| (*id, entry))
    }
}

impl<T> std::ops::Index<&AccountId> for AccountTable<T> {
    type Output = T;

    fn index(&self, id: &AccountId) -> &T {
        self.get(*id).expect("an account is added before its clients")
    }
}
