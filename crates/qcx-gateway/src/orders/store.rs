//! A key-value store whose writes are visible at once and reach the disk in atomic batches.

use super::changes::Changes;
use super::database::{Database, split_value};
use super::keys::{Key, OPEN_ORDER_TAG, encode_account_prefix};
use crate::error::StoreError;
use crate::values::OrderId;
use qcx_protocol::{AccountId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;

/// One account's view of the database, with its uncommitted changes.
pub struct Store {
    database: Arc<Database>,
    account: AccountId,
    changes: Changes,
    /// The changes of the last batch, which the writer may still be committing.
    previous_changes: Arc<Changes>,
    key_buffer: Vec<u8>,
    value_buffer: Vec<u8>,
}

impl Store {
    pub fn new(database: &Arc<Database>, account: AccountId) -> Self {
        let (changes, previous_changes, key_buffer, value_buffer) = Default::default();
        Self {
            database: database.clone(),
            account,
            changes,
            previous_changes,
            key_buffer,
            value_buffer,
        }
    }

    fn encode_key(&mut self, key: Key) {
        self.key_buffer.clear();
        key.encode_into(&mut self.key_buffer);
    }

    /// Passes the encoded value of `key`, if there is one, to `convert`.
    pub fn read_bytes<T>(
        &mut self,
        key: Key,
        convert: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        self.encode_key(key);
        let key = &self.key_buffer;
        if let Some(change) = self.changes.get(key).or_else(|| self.previous_changes.get(key)) {
            return Ok(change.map(convert));
        }
        let stored = self.database.read_value(key)?;
        stored.map(|bytes| Ok(convert(split_value(&bytes)?.1))).transpose()
    }

    pub fn get<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>, StoreError> {
        Ok(self.read_bytes(key, |bytes| codec::decode(bytes))?.transpose()?)
    }

    pub fn insert(&mut self, key: Key, value: &impl Serialize) {
        self.encode_key(key);
        self.value_buffer.clear();
        codec::encode_into(value, &mut self.value_buffer);
        self.changes.insert(&self.key_buffer, Some(&self.value_buffer));
    }

    pub fn insert_encoded(&mut self, key: &[u8], value: &[u8]) {
        self.changes.insert(key, Some(value));
    }

    pub fn remove(&mut self, key: Key) {
        self.encode_key(key);
        // If this batch inserted such a key, no earlier batch has it, so it needs no tombstone.
        let is_inserted_once = matches!(key, Key::OpenOrder(..));
        if !(is_inserted_once && self.changes.revert(&self.key_buffer)) {
            self.changes.insert(&self.key_buffer, None);
        }
    }

    /// Reads committed keys only, so call it before any order changes.
    pub fn list_open_orders(&self) -> Result<Vec<OrderId>, StoreError> {
        let prefix = encode_account_prefix(OPEN_ORDER_TAG, self.account);
        self.database.list_values(&prefix, usize::MAX)
    }

    pub fn count_uncommitted_bytes(&self) -> usize {
        self.changes.count_bytes()
    }

    /// Returns `None` if nothing has changed. The previous result must have been committed.
    pub fn take_changes(&mut self) -> Option<Arc<Changes>> {
        if self.changes.count_bytes() == 0 {
            (self.changes, self.previous_changes) = Default::default();
            return None;
        }
        let successor = self.changes.create_successor();
        self.previous_changes = Arc::new(std::mem::replace(&mut self.changes, successor));
        Some(self.previous_changes.clone())
    }
}
