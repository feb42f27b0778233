//! The table of accounts. It only grows, so a reference to an entry needs no lock.

use super::entry::AccountEntry;
use parking_lot::RwLock;
use qcx_protocol::AccountId;

#[derive(Default)]
pub(super) struct AccountTable {
    entries: boxcar::Vec<(AccountId, AccountEntry)>,
    indexes: RwLock<foldhash::HashMap<AccountId, usize>>,
}

impl AccountTable {
    pub fn get(&self, id: AccountId) -> Option<&AccountEntry> {
        self.indexes.read().get(&id).map(|&index| &self.entries[index].1)
    }

    /// The table must not contain `id`.
    pub fn insert(&self, id: AccountId, entry: AccountEntry) {
        self.indexes.write().entry(id).or_insert_with(|| self.entries.push((id, entry)));
    }

    pub fn iter(&self) -> impl Iterator<Item = (AccountId, &AccountEntry)> {
        self.entries.iter().map(|(_, (id, entry))| (*id, entry))
    }
}

impl std::ops::Index<&AccountId> for AccountTable {
    type Output = AccountEntry;

    fn index(&self, id: &AccountId) -> &AccountEntry {
        self.get(*id).expect("an account is added before its clients")
    }
}
