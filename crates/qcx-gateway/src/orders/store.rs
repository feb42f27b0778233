//! A key-value store whose writes are visible at once and reach the disk in atomic batches.
//! A write that must be durable before its batch also goes into a write-ahead log record.

use super::changes::Changes;
use super::keys::{KEYSPACE_NAMES, Key, LOG_SEQUENCE_TAG, OPEN_ORDER_TAG, get_keyspace_index};
use crate::error::StoreError;
use crate::values::OrderId;
use bytes::Bytes;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use qcx_protocol::{AccountId, Digest, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

const FORMAT_VERSION: u32 = 1;
const CACHE_BYTES: u64 = 256 << 20;

/// The committed data of all accounts.
pub struct Database {
    database: fjall::Database,
    /// In the order of `KEYSPACE_NAMES`.
    pub keyspaces: Vec<Keyspace>,
    memtables: Mutex<Vec<Arc<dyn Send + Sync>>>,
}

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
type LogRecord<'a> = (AccountId, Vec<[&'a [u8]; 2]>);

fn read_unix_time_s() -> u32 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32
}

/// A stored value starts with the Unix time of its commit.
pub fn split_value(bytes: &[u8]) -> Result<(u32, &[u8]), StoreError> {
    let (time, value) = bytes.split_first_chunk().ok_or(StoreError::MissingRecord)?;
    Ok((u32::from_le_bytes(*time), value))
}

pub fn compute_age_s(commit_time: u32) -> u32 {
    read_unix_time_s().saturating_sub(commit_time)
}

impl Database {
    /// Applies those of the write-ahead log's `records` that no batch includes.
    pub fn open(
        path: &Path,
        cluster_id: Digest,
        records: &[(u64, Bytes)],
    ) -> Result<Arc<Self>, StoreError> {
        let database = fjall::Database::builder(path).cache_size(CACHE_BYTES).open()?;
        let open_keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let keyspaces = KEYSPACE_NAMES.into_iter().map(open_keyspace).collect::<Result<_, _>>()?;
        let database = Arc::new(Self { database, keyspaces, memtables: Mutex::default() });
        let mut identity_store = database.create_store(AccountId::default());
        let identity = (FORMAT_VERSION, cluster_id);
        if identity_store.get(Key::Identity)?.unwrap_or(identity) != identity {
            return Err(StoreError::WrongIdentity);
        }
        identity_store.insert(Key::Identity, &identity);
        let (mut stores, mut last_sequence) = (BTreeMap::new(), database.read_last_log_sequence()?);
        for (sequence, record) in records {
            // fjall treats most damage to its journal as a torn tail, and drops the later batches.
            if *sequence > last_sequence + 1 {
                return Err(StoreError::LostRecords {
                    first: last_sequence + 1,
                    last: sequence - 1,
                });
            }
            last_sequence = last_sequence.max(*sequence);
            let (account, entries): LogRecord = codec::decode(record)?;
            let store = stores.entry(account).or_insert_with(|| database.create_store(account));
            if store.get(Key::LogSequence(account))? < Some(*sequence) {
                entries.iter().for_each(|[key, value]| store.changes.insert(key, Some(value)));
                store.insert(Key::LogSequence(account), sequence);
            }
        }
        let stores = stores.values_mut().chain([&mut identity_store]);
        database.commit_batch(&stores.filter_map(Store::take_changes).collect::<Vec<_>>())?;
        Ok(database)
    }

    fn list_values<T: DeserializeOwned>(&self, prefix: &[u8]) -> Result<Vec<T>, StoreError> {
        let entries = self.keyspaces[get_keyspace_index(prefix)].prefix(prefix);
        entries.map(|entry| Ok(codec::decode(split_value(&entry.value()?)?.1)?)).collect()
    }

    pub fn read_last_log_sequence(&self) -> Result<u64, StoreError> {
        Ok(self.list_values(&[LOG_SEQUENCE_TAG])?.into_iter().max().unwrap_or(0))
    }

    pub fn create_store(self: &Arc<Self>, account: AccountId) -> Store {
        let (changes, previous_changes, log_entries, key_buffer, value_buffer) = Default::default();
        Store {
            database: self.clone(),
            account,
            changes,
            previous_changes,
            log_entries,
            log_entry_count: 0,
            key_buffer,
            value_buffer,
        }
    }

    /// Returns once all of `batch` is durable.
    pub fn commit_batch(&self, batch: &[Arc<Changes>]) -> Result<(), StoreError> {
        let mut changes: Vec<_> = batch.iter().flat_map(|changes| changes.iter()).collect();
        changes.sort_unstable_by_key(|&(key, _)| key);
        let time = read_unix_time_s().to_le_bytes();
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (key, value) in changes {
            let keyspace = &self.keyspaces[get_keyspace_index(key)];
            match value {
                Some(value) => batch.insert(keyspace, key, [&time, value].concat()),
                None => batch.remove(keyspace, key),
            }
        }
        batch.commit()?;
        self.retain_memtables();
        Ok(())
    }

    /// Holds the last reference to each memtable, and frees it here. Otherwise fjall frees it under
    /// a lock that every read needs, for about 100 ms.
    fn retain_memtables(&self) {
        let mut memtables = self.memtables.lock();
        for keyspace in &self.keyspaces {
            let active: Arc<dyn Send + Sync> = keyspace.tree.active_memtable();
            if !memtables.iter().any(|memtable| Arc::ptr_eq(memtable, &active)) {
                memtables.push(active);
            }
        }
        memtables.retain(|memtable| Arc::strong_count(memtable) > 1);
    }
}

impl Store {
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

#[cfg(test)]
mod tests {
    use super::*;

    const ACCOUNT: AccountId = AccountId(7);

    fn open_store(path: &Path, records: &[(u64, Bytes)]) -> Result<Store, StoreError> {
        Ok(Database::open(path, Digest([0; 32]), records)?.create_store(ACCOUNT))
    }

    fn log_value(store: &mut Store, key: Key, sequence: u64) -> (u64, Bytes) {
        let mut record = Vec::new();
        store.insert_logged(key, &sequence);
        assert!(store.take_log_record(sequence, &mut record));
        (sequence, Bytes::from(record))
    }

    fn commit_changes(store: &mut Store) {
        let changes = store.take_changes().unwrap();
        store.database.commit_batch(&[changes]).unwrap();
    }

    #[test]
    fn only_log_records_after_the_last_batch_are_replayed() {
        let directory = tempfile::tempdir().unwrap();
        let keys = ["overwritten", "logged", "lost"].map(|name| Key::FixSession(ACCOUNT, name));
        let mut store = open_store(directory.path(), &[]).unwrap();
        let first_record = log_value(&mut store, keys[0], 1);
        store.insert(keys[0], &9u64);
        commit_changes(&mut store);
        let second_record = log_value(&mut store, keys[1], 2);
        store.insert(keys[2], &3u64);
        drop(store);

        let mut store = open_store(directory.path(), &[first_record, second_record]).unwrap();
        assert_eq!(keys.map(|key| store.get::<u64>(key).unwrap()), [Some(9), Some(2), None]);
    }

    #[test]
    fn damaged_journal_is_refused_unless_the_log_has_its_records() {
        let directory = tempfile::tempdir().unwrap();
        let (path, key) = (directory.path(), Key::Request(ACCOUNT, "a"));
        let mut store = open_store(path, &[]).unwrap();
        let records = [key, Key::LastNumber(ACCOUNT)].into_iter().zip(1..);
        let records = Vec::from_iter(records.map(|(key, index)| log_value(&mut store, key, index)));
        commit_changes(&mut store);
        drop(store);
        let journal = std::fs::File::options().write(true).open(path.join("0.jnl")).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&journal, &[0], 0).unwrap();

        let error = open_store(path, &records[1..]).err().expect("record 1 is lost");
        assert!(error.to_string().contains("log records 1 to 1 are lost"), "{error}");
        assert_eq!(open_store(path, &records).unwrap().get(key).unwrap(), Some(1u64));
    }
}
