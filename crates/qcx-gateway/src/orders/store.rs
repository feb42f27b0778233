//! A key-value store whose writes are visible at once and reach the disk in atomic batches.
//! A write that must be durable before its batch is also queued for the write-ahead log.

use super::keys::{KEYSPACE_NAMES, Key, OPEN_ORDER_TAG, get_keyspace_index};
use crate::error::StoreError;
use crate::values::OrderId;
use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Slice};
use qcx_protocol::{AccountId, Digest, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

const FORMAT_VERSION: u32 = 1;
const CACHE_BYTES: u64 = 256 << 20;

#[derive(Default)]
struct Change {
    /// `None` deletes the key.
    value: Option<Slice>,
    /// No earlier batch has the key, so deleting it in this batch needs no tombstone.
    is_new: bool,
}

type Changes = foldhash::HashMap<Slice, Change>;

pub struct Store {
    database: Database,
    /// In the order of `KEYSPACE_NAMES`. They lack the uncommitted changes.
    pub keyspaces: Arc<[Keyspace]>,
    changes: Changes,
    /// The changes of the last batch, which the writer may still be committing.
    previous_changes: Arc<Changes>,
    /// The records that the log writer has not taken yet, with their sequence numbers.
    pub log_records: Vec<(u64, Slice)>,
    pub last_log_sequence: u64,
    buffer: Vec<u8>,
}

pub struct Batch {
    database: Database,
    keyspaces: Arc<[Keyspace]>,
    changes: Arc<Changes>,
    /// Freed with the batch, so that the caller's lock is not held for that.
    _obsolete_changes: Arc<Changes>,
}

fn read_unix_time_s() -> u32 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32
}

/// A stored value starts with the Unix time of its write.
fn split_value(bytes: &[u8]) -> Result<(u32, &[u8]), StoreError> {
    let (time, value) = bytes.split_first_chunk().ok_or(StoreError::MissingRecord)?;
    Ok((u32::from_le_bytes(*time), value))
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StoreError> {
    Ok(codec::decode(split_value(bytes)?.1)?)
}

/// Returns the seconds since a stored value was written.
pub fn compute_age_s(bytes: &[u8]) -> Result<u32, StoreError> {
    Ok(read_unix_time_s().saturating_sub(split_value(bytes)?.0))
}

impl Store {
    /// Applies those of the write-ahead log's `records` that no batch includes.
    pub fn open(
        path: &Path,
        cluster_id: Digest,
        records: &[(u64, Bytes)],
    ) -> Result<Self, StoreError> {
        let database = Database::builder(path).cache_size(CACHE_BYTES).open()?;
        let open_keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let keyspaces = KEYSPACE_NAMES.into_iter().map(open_keyspace).collect::<Result<_, _>>()?;
        let (changes, previous_changes, log_records, last_log_sequence, buffer) =
            Default::default();
        let mut store = Self {
            database,
            keyspaces,
            changes,
            previous_changes,
            log_records,
            last_log_sequence,
            buffer,
        };
        let identity = (FORMAT_VERSION, cluster_id);
        if store.get(Key::Identity)?.unwrap_or(identity) != identity {
            return Err(StoreError::WrongIdentity);
        }
        store.insert(Key::Identity, &identity);
        store.last_log_sequence = store.get(Key::LogSequence)?.unwrap_or(0);
        for (sequence, record) in records {
            if *sequence > store.last_log_sequence {
                let (key, value): (&[u8], &[u8]) = codec::decode(record)?;
                store.changes.entry(key.into()).or_default().value = Some(value.into());
                store.last_log_sequence = *sequence;
            }
        }
        store.take_batch().commit()?;
        Ok(store)
    }

    fn encode_slice(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Slice {
        self.buffer.clear();
        encode(&mut self.buffer);
        Slice::new(&self.buffer)
    }

    fn encode_key(&mut self, key: Key) -> Slice {
        self.encode_slice(|buffer| key.encode_into(buffer))
    }

    fn encode_value(&mut self, value: &impl Serialize) -> Slice {
        self.encode_slice(|buffer| {
            buffer.extend(read_unix_time_s().to_le_bytes());
            codec::encode_into(value, buffer);
        })
    }

    pub fn get_bytes(&mut self, key: Key) -> Result<Option<Slice>, StoreError> {
        let key = self.encode_key(key);
        Ok(match self.changes.get(&key).or_else(|| self.previous_changes.get(&key)) {
            Some(change) => change.value.clone(),
            None => self.keyspaces[get_keyspace_index(&key)].get(&key)?,
        })
    }

    pub fn get<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>, StoreError> {
        self.get_bytes(key)?.map(|bytes| decode_value(&bytes)).transpose()
    }

    fn insert_entry(&mut self, key: Key, value: &impl Serialize) -> (Slice, Slice) {
        // These keys are inserted once, and most are removed within milliseconds.
        let is_new = matches!(key, Key::OpenOrder(..) | Key::ClientOrderId(..));
        let (key, value) = (self.encode_key(key), self.encode_value(value));
        self.changes.insert(key.clone(), Change { value: Some(value.clone()), is_new });
        (key, value)
    }

    pub fn insert(&mut self, key: Key, value: &impl Serialize) {
        self.insert_entry(key, value);
    }

    /// Also queues a log record, and returns its sequence number.
    pub fn insert_logged(&mut self, key: Key, value: &impl Serialize) -> u64 {
        let (key, value) = self.insert_entry(key, value);
        let record = self.encode_slice(|buffer| {
            for bytes in [key, value] {
                codec::encode_into(&bytes.len(), buffer);
                buffer.extend_from_slice(&bytes);
            }
        });
        self.last_log_sequence += 1;
        self.log_records.push((self.last_log_sequence, record));
        self.last_log_sequence
    }

    pub fn remove(&mut self, key: Key) {
        let key = self.encode_key(key);
        if !self.changes.remove(&key).is_some_and(|change| change.is_new) {
            self.changes.insert(key, Change::default());
        }
    }

    /// Reads committed keys only, so call it before any order changes.
    pub fn list_open_orders(&self) -> Result<Vec<(AccountId, OrderId)>, StoreError> {
        let entries =
            self.keyspaces[get_keyspace_index(&[OPEN_ORDER_TAG])].prefix([OPEN_ORDER_TAG]);
        entries.map(|entry| decode_value(&entry.value()?)).collect()
    }

    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// The previous batch must have been committed.
    pub fn take_batch(&mut self) -> Batch {
        let log_sequence = self.last_log_sequence;
        self.insert(Key::LogSequence, &log_sequence);
        let next_changes =
            Changes::with_capacity_and_hasher(self.changes.len(), Default::default());
        let changes = Arc::new(std::mem::replace(&mut self.changes, next_changes));
        Batch {
            database: self.database.clone(),
            keyspaces: self.keyspaces.clone(),
            _obsolete_changes: std::mem::replace(&mut self.previous_changes, changes.clone()),
            changes,
        }
    }
}

impl Batch {
    /// Returns once the batch is durable.
    pub fn commit(self) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        let mut changes: Vec<_> = self.changes.iter().collect();
        changes.sort_unstable_by_key(|&(key, _)| &key[..]);
        for (key, change) in changes {
            let keyspace = &self.keyspaces[get_keyspace_index(key)];
            match &change.value {
                Some(value) => batch.insert(keyspace, key.clone(), value.clone()),
                None => batch.remove(keyspace, key.clone()),
            }
        }
        Ok(batch.commit()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_log_records_after_the_last_batch_are_replayed() {
        let directory = tempfile::tempdir().unwrap();
        let open_store =
            |records| Store::open(directory.path(), Digest::default(), records).unwrap();
        let keys = ["overwritten", "logged", "lost"].map(Key::FixSession);
        let mut store = open_store(&[]);
        store.insert_logged(keys[0], &1u8);
        store.insert(keys[0], &2u8);
        store.take_batch().commit().unwrap();
        store.insert_logged(keys[1], &3u8);
        store.insert(keys[2], &4u8);
        let records = store.log_records.drain(..);
        let records: Vec<_> =
            records.map(|(sequence, bytes)| (sequence, bytes.to_vec().into())).collect();
        drop(store);

        let mut store = open_store(&records);
        assert_eq!(keys.map(|key| store.get::<u8>(key).unwrap()), [Some(2), Some(3), None]);
        assert_eq!(store.insert_logged(keys[2], &5u8), 3);
    }
}
