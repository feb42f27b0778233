//! A key-value store whose writes are visible at once and reach the disk in atomic batches.
//! A write that must be durable before its batch also goes into a write-ahead log record.

use super::changes::Changes;
use super::database::{Database, split_value};
use super::keys::{Key, OPEN_ORDER_TAG, get_keyspace_index};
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
    /// The encoded entries of the next `LogRecord`.
    log_entries: Vec<u8>,
    log_entry_count: usize,
    key_buffer: Vec<u8>,
    value_buffer: Vec<u8>,
}

/// An account, and keys with their values.
pub type LogRecord<'a> = (AccountId, Vec<[&'a [u8]; 2]>);

impl Store {
    pub fn new(database: &Arc<Database>, account: AccountId) -> Self {
        let (changes, previous_changes, log_entries, key_buffer, value_buffer) = Default::default();
        Self {
            database: database.clone(),
            account,
            changes,
            previous_changes,
            log_entries,
            log_entry_count: 0,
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
        let stored = self.database.keyspaces[get_keyspace_index(key)].get(key)?;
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

    /// Call `take_log_record` before the next `take_changes`.
    pub fn insert_logged(&mut self, key: Key, value: &impl Serialize) {
        self.insert(key, value);
        for bytes in [&self.key_buffer, &self.value_buffer] {
            codec::encode_into(&bytes.len(), &mut self.log_entries);
            self.log_entries.extend_from_slice(bytes);
        }
        self.log_entry_count += 1;
    }

    /// Appends the logged writes to `buffer` as record `sequence`. Returns false if there are none.
    pub fn take_log_record(&mut self, sequence: u64, buffer: &mut Vec<u8>) -> bool {
        let entry_count = std::mem::take(&mut self.log_entry_count);
        if entry_count > 0 {
            codec::encode_into(&(self.account, entry_count), buffer);
            buffer.append(&mut self.log_entries);
            self.insert(Key::LogSequence(self.account), &sequence);
        }
        entry_count > 0
    }

    /// Applies the `entries` of log record `sequence`, unless a batch includes them.
    pub fn replay_log_record(
        &mut self,
        sequence: u64,
        entries: &[[&[u8]; 2]],
    ) -> Result<(), StoreError> {
        if self.get(Key::LogSequence(self.account))? < Some(sequence) {
            entries.iter().for_each(|[key, value]| self.changes.insert(key, Some(value)));
            self.insert(Key::LogSequence(self.account), &sequence);
        }
        Ok(())
    }

    pub fn remove(&mut self, key: Key) {
        self.encode_key(key);
        // If this batch inserted such a key, no earlier batch has it, so it needs no tombstone.
        let is_inserted_once = matches!(key, Key::OpenOrder(..) | Key::ClientOrderId(..));
        if !(is_inserted_once && self.changes.revert(&self.key_buffer)) {
            self.changes.insert(&self.key_buffer, None);
        }
    }

    /// Reads committed keys only, so call it before any order changes.
    pub fn list_open_orders(&self) -> Result<Vec<OrderId>, StoreError> {
        let prefix = [&[OPEN_ORDER_TAG][..], &self.account.0.to_be_bytes()].concat();
        self.database.list_values(&prefix)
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
