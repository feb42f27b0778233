//! Opens the order store. A write that a power loss interrupted is discarded, and its part of the
//! write-ahead log is replayed. Any loss that the log and the feeds cannot repair is an error.

#[cfg(test)]
mod tests;

use super::database::{BatchMarker, Database};
use super::keys::{KEYSPACE_NAMES, Key, LOG_SEQUENCE_TAG, get_marker_tag};
use super::store::{LogRecord, Store};
use crate::error::StoreError;
use bytes::Bytes;
use fjall::JournalRecoveryError::{ChecksumMismatch, InsufficientLength, TooManyItems};
use qcx_protocol::{AccountId, Digest, codec};
use qcx_storage::wal::LOG_FILE_NAME;
use qcx_storage::{Disk, LogError, WriteAheadLog};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

const FORMAT_VERSION: u32 = 1;
const DATABASE_NAME: &str = "orders";
const TEMPORARY_DATABASE_NAME: &str = "orders.tmp";
/// The last bytes of each batch in a fjall journal.
const BATCH_TRAILER: &[u8] = b"FJL\x03";

pub struct RecoveredStore {
    pub log: WriteAheadLog,
    pub database: Arc<Database>,
    /// The marker of the latest batch. No log record is above its `log_sequence`.
    pub marker: BatchMarker,
}

/// `disk` holds the lock on `directory`.
pub fn recover_store(
    disk: Arc<dyn Disk>,
    directory: &Path,
    cluster_id: Digest,
) -> Result<RecoveredStore, StoreError> {
    let (mut log, records) = WriteAheadLog::open(disk.clone()).map_err(|error| match error {
        LogError::Corrupt(_) => StoreError::DataLoss(error.to_string()),
        error => error.into(),
    })?;
    let path = directory.join(DATABASE_NAME);
    if !path.try_exists()? {
        if records.is_empty() {
            // The log keeps its latest record, so from now on an empty log is a lost one.
            log.write_group(&[(0, &[])])?;
        }
        create_database(&directory.join(TEMPORARY_DATABASE_NAME))?;
        disk.rename_file(TEMPORARY_DATABASE_NAME, DATABASE_NAME)?;
    } else if records.is_empty() {
        return Err(StoreError::DataLoss(format!("{LOG_FILE_NAME} has lost its records")));
    }
    let database = Arc::new(open_database(&path)?);
    let marker = replay_log(&database, &records, cluster_id)?;
    Ok(RecoveredStore { log, database, marker })
}

/// fjall can neither open nor complete a database whose creation was interrupted.
fn create_database(temporary_path: &Path) -> Result<(), StoreError> {
    if temporary_path.try_exists()? {
        fs::remove_dir_all(temporary_path)?;
    }
    drop(Database::open(temporary_path)?);
    Ok(File::open(temporary_path.join("keyspaces"))?.sync_all()?)
}

fn open_database(path: &Path) -> Result<Database, StoreError> {
    let open_if_valid = || match Database::open(path) {
        Err(fjall::Error::JournalRecovery(
            ChecksumMismatch | InsufficientLength | TooManyItems,
        )) => Ok(None),
        result => result.map(Some),
    };
    if let Some(database) = open_if_valid()? {
        return Ok(database);
    }
    tracing::warn!(?path, "the order store's journal is invalid; retrying without its last batch");
    remove_last_trailer(path)?;
    let cause = "the journal is damaged before its last batch";
    open_if_valid()?.ok_or_else(|| StoreError::DataLoss(cause.to_owned()))
}

/// A power loss can keep a batch's last sector and lose an earlier one. fjall discards a torn batch
/// only if it has no trailer.
fn remove_last_trailer(path: &Path) -> io::Result<()> {
    let mut last_number = 0u64;
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        let number = name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse().ok());
        last_number = last_number.max(number.unwrap_or(0));
    }
    let path = path.join(format!("{last_number}.jnl"));
    let contents = fs::read(&path)?;
    let size = contents.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
    if let Some(remainder) = contents[..size].strip_suffix(BATCH_TRAILER) {
        let file = File::options().write(true).open(path)?;
        file.set_len(remainder.len() as u64)?;
        file.sync_all()?;
    }
    Ok(())
}

/// Returns the latest batch's marker, if every keyspace has all batches up to it.
fn read_marker(database: &Database) -> Result<BatchMarker, StoreError> {
    let keyspace_markers = (0..KEYSPACE_NAMES.len())
        .map(|index| database.list_values(&[get_marker_tag(index)]))
        .collect::<Result<Vec<Vec<BatchMarker>>, _>>()?;
    let Some(&latest) = keyspace_markers.iter().flatten().max_by_key(|marker| marker.number) else {
        return Ok(BatchMarker::default());
    };
    let expected = [0, latest.number];
    for (name, markers) in KEYSPACE_NAMES.iter().zip(&keyspace_markers) {
        let numbers = Vec::from_iter(markers.iter().map(|marker| marker.number));
        if numbers != expected {
            return Err(StoreError::DataLoss(format!(
                "keyspace {name:?} has lost batches (markers {numbers:?}; expected {expected:?})"
            )));
        }
    }
    Ok(latest)
}

/// Commits the store's identity and those of `records` that no batch includes.
fn replay_log(
    database: &Arc<Database>,
    records: &[(u64, Bytes)],
    cluster_id: Digest,
) -> Result<BatchMarker, StoreError> {
    let mut identity_store = Store::new(database, AccountId::default());
    let identity = (FORMAT_VERSION, cluster_id);
    if identity_store.get(Key::Identity)?.unwrap_or(identity) != identity {
        return Err(StoreError::WrongIdentity);
    }
    identity_store.insert(Key::Identity, &identity);
    let marker = read_marker(database)?;
    let (mut stores, mut last_sequence) = (BTreeMap::new(), marker.log_sequence);
    for (sequence, record) in records.iter().filter(|record| record.0 > marker.log_sequence) {
        if *sequence > last_sequence + 1 {
            let (first, last) = (last_sequence + 1, sequence - 1);
            return Err(StoreError::DataLoss(format!("log records {first} to {last} are lost")));
        }
        last_sequence = *sequence;
        let (account, entries): LogRecord = codec::decode(record)?;
        let store = stores.entry(account).or_insert_with(|| Store::new(database, account));
        store.replay_log_record(*sequence, &entries)?;
    }
    // A batch can include records that were queued, but did not reach the log.
    let account_sequences = database.list_values(&[LOG_SEQUENCE_TAG])?;
    let marker =
        marker.create_successor(account_sequences.into_iter().fold(last_sequence, u64::max));
    let stores = stores.values_mut().chain([&mut identity_store]);
    database.commit_batch(marker, &stores.filter_map(Store::take_changes).collect::<Vec<_>>())?;
    Ok(marker)
}
