//! The committed part of the order store, in fjall.

use super::changes::Changes;
use super::keys::{KEYSPACE_NAMES, Key, encode_marker_key, get_keyspace_index, get_marker_tag};
use crate::error::StoreError;
use fjall::{AbstractTree, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::Mutex;
use qcx_protocol::{Digest, codec};
use serde::de::DeserializeOwned;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

const CACHE_BYTES: u64 = 256 << 20;
/// These two limits bound the journal that a start replays. fjall accepts no smaller journal.
const MAX_JOURNAL_BYTES: u64 = 64 << 20;
const MAX_MEMTABLE_BYTES: u64 = 16 << 20;
/// fjall's checksum omits a batch's sequence number. The markers show one that is out of order, and
/// this limit one that would overflow.
const MAX_SEQUENCE_NUMBER: u64 = 1 << 62;
/// This file exists in a database in which a read has found damage.
const DAMAGE_FILE_NAME: &str = "damaged";

/// The committed data of all accounts.
pub struct Database {
    database: fjall::Database,
    /// In the order of `KEYSPACE_NAMES`.
    pub keyspaces: Vec<Keyspace>,
    memtables: Mutex<Vec<Arc<dyn Send + Sync>>>,
    /// Batches count from 1.
    last_batch_number: Mutex<u64>,
    path: PathBuf,
    damage: OnceLock<String>,
}

/// fjall skips the rest of a damaged journal file without an error. Each batch therefore inserts its
/// marker into every keyspace, and removes the previous batch's. The first batch also inserts a
/// permanent marker 0. A keyspace has lost a batch unless it has exactly marker 0 and the latest.
fn create_marker_changes(batch_number: u64) -> Changes {
    let mut changes = Changes::default();
    for index in 0..KEYSPACE_NAMES.len() {
        changes.insert(&encode_marker_key(index, batch_number), Some(&[]));
        let previous_value = (batch_number == 1).then_some(&[][..]);
        changes.insert(&encode_marker_key(index, batch_number - 1), previous_value);
    }
    changes
}

/// Returns the latest batch's number, if every keyspace has all batches up to it.
fn read_batch_number(keyspaces: &[Keyspace]) -> Result<u64, StoreError> {
    let mut markers = vec![Vec::new(); keyspaces.len()];
    for (index, keyspace) in keyspaces.iter().enumerate() {
        for entry in keyspace.prefix([get_marker_tag(index)]) {
            markers[index].extend(entry.key()?.last_chunk().copied().map(u64::from_be_bytes));
        }
    }
    let Some(&latest) = markers.iter().flatten().max() else { return Ok(0) };
    if markers.iter().any(|numbers| *numbers != [0, latest]) {
        let cause = format!("batches are lost (markers {markers:?}; expected 0 and {latest})");
        return Err(StoreError::Damaged(cause));
    }
    Ok(latest)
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
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let builder = fjall::Database::builder(path).cache_size(CACHE_BYTES);
        let open = AssertUnwindSafe(|| builder.max_journaling_size(MAX_JOURNAL_BYTES).open());
        let database = catch_unwind(open)
            .map_err(|_| StoreError::Damaged("fjall cannot recover its files".to_owned()))??;
        let create_options =
            || KeyspaceCreateOptions::default().max_memtable_size(MAX_MEMTABLE_BYTES);
        let keyspaces = KEYSPACE_NAMES.iter().map(|name| database.keyspace(name, create_options));
        let keyspaces = keyspaces.collect::<Result<Vec<_>, _>>()?;
        let sequence_numbers = keyspaces.iter().map(|keyspace| keyspace.tree.get_highest_seqno());
        if let Some(number @ MAX_SEQUENCE_NUMBER..) = sequence_numbers.flatten().max() {
            return Err(StoreError::Damaged(format!("a batch has the sequence number {number}")));
        }
        let last_batch_number = read_batch_number(&keyspaces)?.into();
        let (memtables, damage) = Default::default();
        Ok(Self { database, keyspaces, memtables, last_batch_number, path: path.into(), damage })
    }

    /// `identity` is the expected format version and cluster ID.
    pub fn open_existing(path: &Path, identity: (u32, Digest)) -> Result<Arc<Self>, StoreError> {
        if path.join(DAMAGE_FILE_NAME).try_exists()? {
            return Err(StoreError::Damaged("a read failed in the previous run".to_owned()));
        }
        let (database, mut key) = (Self::open(path)?, Vec::new());
        Key::Identity.encode_into(&mut key);
        match database.list_values::<(u32, Digest)>(&key, 1)?.pop() {
            Some(stored) if stored == identity => Ok(Arc::new(database)),
            Some((version, cluster_id)) if cluster_id == identity.1 && version < identity.0 => {
                Err(StoreError::Outdated)
            }
            Some(_) => Err(StoreError::WrongIdentity),
            None => Err(StoreError::Damaged("all batches are lost".to_owned())),
        }
    }

    /// Records damage, so that the gateway stops and its next start rebuilds the database.
    pub fn check_read<T>(&self, result: fjall::Result<T>) -> Result<T, StoreError> {
        let result = result.map_err(StoreError::from);
        if let Err(error) = &result
            && error.is_damage()
        {
            std::fs::write(self.path.join(DAMAGE_FILE_NAME), error.to_string())?;
            self.damage.get_or_init(|| format!("{error}; the next start rebuilds it"));
            self.check_not_damaged()?;
        }
        result
    }

    pub fn check_not_damaged(&self) -> Result<(), StoreError> {
        self.damage.get().map_or(Ok(()), |cause| Err(StoreError::Damaged(cause.clone())))
    }

    pub fn read_value(&self, key: &[u8]) -> Result<Option<fjall::Slice>, StoreError> {
        self.check_read(self.keyspaces[get_keyspace_index(key)].get(key))
    }

    pub fn list_values<T: DeserializeOwned>(
        &self,
        prefix: &[u8],
        max_count: usize,
    ) -> Result<Vec<T>, StoreError> {
        let entries = self.keyspaces[get_keyspace_index(prefix)].prefix(prefix).take(max_count);
        let values = entries.map(|entry| self.check_read(entry.value()));
        values.map(|value| Ok(codec::decode(split_value(&value?)?.1)?)).collect()
    }

    /// Returns once all of `batch` is durable.
    pub fn commit_batch(&self, batch: &[Arc<Changes>]) -> Result<(), StoreError> {
        let mut batch_number = self.last_batch_number.lock();
        *batch_number += 1;
        let marker_changes = create_marker_changes(*batch_number);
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
        self.check_read(batch.commit())?;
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
