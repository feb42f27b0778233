//! The committed part of the order store, in fjall.

use super::changes::Changes;
use super::keys::{KEYSPACE_NAMES, encode_marker_key, get_keyspace_index};
use crate::error::StoreError;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use qcx_protocol::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

const CACHE_BYTES: u64 = 256 << 20;

/// The committed data of all accounts.
pub struct Database {
    database: fjall::Database,
    /// In the order of `KEYSPACE_NAMES`.
    pub keyspaces: Vec<Keyspace>,
    memtables: Mutex<Vec<Arc<dyn Send + Sync>>>,
}

/// fjall skips the rest of a damaged journal file without an error. Each batch therefore inserts its
/// marker into every keyspace, and removes the previous batch's. The first batch also inserts a
/// permanent marker 0. A keyspace has lost a batch unless it has exactly marker 0 and the latest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchMarker {
    /// Counts batches from 1.
    pub number: u64,
    /// This batch and its predecessors include every log record up to this one.
    pub log_sequence: u64,
}

impl BatchMarker {
    pub fn create_successor(self, log_sequence: u64) -> Self {
        Self { number: self.number + 1, log_sequence }
    }

    fn to_changes(self) -> Changes {
        let mut changes = Changes::default();
        let value = codec::encode(&self);
        let previous_value = (self.number == 1).then(|| codec::encode(&Self::default()));
        for index in 0..KEYSPACE_NAMES.len() {
            changes.insert(&encode_marker_key(index, self.number), Some(&value));
            changes.insert(&encode_marker_key(index, self.number - 1), previous_value.as_deref());
        }
        changes
    }
}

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
    pub fn open(path: &Path) -> fjall::Result<Self> {
        let database = fjall::Database::builder(path).cache_size(CACHE_BYTES).open()?;
        let open_keyspace = |name| database.keyspace(name, KeyspaceCreateOptions::default);
        let keyspaces = KEYSPACE_NAMES.into_iter().map(open_keyspace).collect::<Result<_, _>>()?;
        Ok(Self { database, keyspaces, memtables: Mutex::default() })
    }

    pub fn list_values<T: DeserializeOwned>(&self, prefix: &[u8]) -> Result<Vec<T>, StoreError> {
        let entries = self.keyspaces[get_keyspace_index(prefix)].prefix(prefix);
        entries.map(|entry| Ok(codec::decode(split_value(&entry.value()?)?.1)?)).collect()
    }

    /// Returns once all of `batch` is durable.
    pub fn commit_batch(
        &self,
        marker: BatchMarker,
        batch: &[Arc<Changes>],
    ) -> Result<(), StoreError> {
        let marker_changes = marker.to_changes();
        let mut changes: Vec<_> = batch.iter().flat_map(|changes| changes.iter()).collect();
        changes.extend(marker_changes.iter());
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
