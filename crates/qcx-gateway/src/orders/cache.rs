//! Opens the order store. A damaged or outdated one is replaced, and the feeds fill it again.

use super::database::Database;
use super::keys::Key;
use super::legacy::{copy_fix_sessions, import_version_1, record_import};
use super::store::Store;
use crate::error::StoreError;
use qcx_protocol::{AccountId, Digest};
use qcx_storage::Disk;
use std::fs;
use std::path::Path;
use std::sync::Arc;

const FORMAT_VERSION: u32 = 3;
const CACHE_NAME: &str = "cache";
/// Holds a cache while it is created or deleted.
const TEMPORARY_NAME: &str = "cache.tmp";
/// Holds a cache of an earlier format until its successor has its FIX sessions.
const OUTDATED_NAME: &str = "cache.outdated";
/// Holds a complete cache that replaces the current one.
const SUCCESSOR_NAME: &str = "cache.next";

/// Replaces the cache with the one that `copy` fills from it. `disk` holds the lock on `directory`.
pub fn replace_cache(
    disk: Arc<dyn Disk>,
    directory: &Path,
    cluster_id: Digest,
    copy: impl FnOnce(&Arc<Database>, &Arc<Database>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let source = open_cache(disk.clone(), directory, cluster_id)?;
    copy(&source, &Arc::new(Database::open(&directory.join(TEMPORARY_NAME))?))?;
    drop(source);
    disk.rename_file(TEMPORARY_NAME, SUCCESSOR_NAME)?;
    open_cache(disk, directory, cluster_id).map(drop)
}

/// `disk` holds the lock on `directory`.
pub fn open_cache(
    disk: Arc<dyn Disk>,
    directory: &Path,
    cluster_id: Digest,
) -> Result<Arc<Database>, StoreError> {
    let (path, temporary_path) = (directory.join(CACHE_NAME), directory.join(TEMPORARY_NAME));
    let (outdated_path, identity) = (directory.join(OUTDATED_NAME), (FORMAT_VERSION, cluster_id));
    let remove_cache = |name| {
        disk.rename_file(name, TEMPORARY_NAME)?;
        fs::remove_dir_all(&temporary_path)
    };
    if temporary_path.try_exists()? {
        fs::remove_dir_all(&temporary_path)?;
    }
    if directory.join(SUCCESSOR_NAME).try_exists()? {
        if path.try_exists()? {
            remove_cache(CACHE_NAME)?;
        }
        disk.rename_file(SUCCESSOR_NAME, CACHE_NAME)?;
    }
    let open_database = || -> Result<_, StoreError> {
        let database = Database::open_existing(&path, identity)?;
        record_import(directory)?;
        if outdated_path.try_exists()? {
            remove_cache(OUTDATED_NAME)?;
        }
        Ok(database)
    };
    if path.try_exists()? {
        match open_database() {
            Err(error) if error.is_damage() => {
                tracing::warn!(?path, %error, "rebuilding the damaged order store from the venue");
                remove_cache(CACHE_NAME)?;
            }
            Err(StoreError::Outdated) => {
                tracing::info!(?path, "rebuilding an earlier release's order store from the venue");
                disk.rename_file(CACHE_NAME, OUTDATED_NAME)?;
            }
            result => return result,
        }
    }
    let database = Arc::new(Database::open(&temporary_path)?);
    let has_outdated_cache = outdated_path.try_exists()?;
    import_version_1(disk.clone(), directory, cluster_id, &database, has_outdated_cache)?;
    if has_outdated_cache {
        copy_fix_sessions(&outdated_path, cluster_id, &database)?;
    }
    let mut store = Store::new(&database, AccountId::default());
    store.insert(Key::Identity, &identity);
    database.commit_batch(store.take_changes().as_slice())?;
    drop((store, database));
    disk.rename_file(TEMPORARY_NAME, CACHE_NAME)?;
    open_database()
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::ShardId;
    use qcx_storage::DirectoryDisk;
    use std::os::unix::fs::{FileExt, MetadataExt};

    const KEY: Key = Key::IdRecords(AccountId(7), "id");

    fn open_store(directory: &Path, cluster_id: Digest) -> Result<Arc<Database>, StoreError> {
        open_cache(Arc::new(DirectoryDisk::open(directory).unwrap()), directory, cluster_id)
    }

    /// Returns whether a committed record exists after `damage` was applied to the cache.
    fn reopen_after(damage: impl FnOnce(&Path)) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let database = open_store(directory.path(), Digest::ZERO).unwrap();
        let mut store = Store::new(&database, AccountId(7));
        store.insert(KEY, &vec![0xabu8; 4096]);
        database.commit_batch(store.take_changes().as_slice()).unwrap();
        drop((store, database));
        damage(&directory.path().join(CACHE_NAME));
        let database = open_store(directory.path(), Digest::ZERO).unwrap();
        Store::new(&database, AccountId(7)).get::<Vec<u8>>(KEY).unwrap().is_some()
    }

    #[test]
    fn intact_cache_is_kept_and_damaged_cache_is_emptied() {
        assert!(reopen_after(|_| ()));
        for offset in [0, 2048] {
            assert!(!reopen_after(|path| {
                let journal = fs::File::options().write(true).open(path.join("0.jnl")).unwrap();
                journal.write_all_at(&[0; 512], offset).unwrap();
            }));
        }
        assert!(!reopen_after(|path| fs::remove_file(path.join("0.jnl")).unwrap()));
        assert!(!reopen_after(|path| fs::remove_dir_all(path.join("keyspaces")).unwrap()));
        assert!(!reopen_after(|path| fs::write(path.join("version"), "invalid").unwrap()));
        assert!(!reopen_after(|path| fs::remove_file(path.join("version")).unwrap()));
        assert!(!reopen_after(|path| fs::write(path.join("damaged"), "").unwrap()));
    }

    fn list_files(directory: &Path) -> Vec<std::path::PathBuf> {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let expand =
            |path: std::path::PathBuf| if path.is_dir() { list_files(&path) } else { vec![path] };
        let mut files: Vec<_> = paths.flat_map(expand).collect();
        files.sort();
        files
    }

    #[test]
    fn cache_opens_after_any_file_is_truncated() {
        let mut file_count = 0;
        reopen_after(|path| file_count = list_files(path).len());
        assert!(file_count > 8);
        for index in 0..file_count {
            for length in [0, 3] {
                reopen_after(|path| {
                    let file = fs::File::options().write(true).open(&list_files(path)[index]);
                    file.unwrap().set_len(length).unwrap();
                });
            }
        }
    }

    #[test]
    fn overflowing_sequence_number_causes_a_rebuild() {
        for sequence_number in [1 << 63, u64::MAX] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("cache/0.jnl");
            // Opening a cache truncates its journal after the last batch.
            let database = open_store(directory.path(), Digest::ZERO).unwrap();
            let batch_offset = fs::metadata(&path).unwrap().len();
            database.commit_batch(&[]).unwrap();
            drop(database);
            let journal = fs::File::options().write(true).open(&path).unwrap();
            // The number follows the batch's tag and item count.
            journal.write_all_at(&u64::to_le_bytes(sequence_number), batch_offset + 5).unwrap();
            let _database = open_store(directory.path(), Digest::ZERO).unwrap();
            assert_eq!(journal.metadata().unwrap().nlink(), 0, "{sequence_number}");
        }
    }

    #[test]
    fn outdated_cache_keeps_only_its_fix_sessions_also_after_an_interruption() {
        let account = AccountId(7);
        let fix_keys = [
            Key::FixFeedIndex(account, "desk", ShardId(1)),
            Key::FixSession(account, "desk"),
            Key::FixDelivery(account, "desk"),
            Key::PrunedFixIndex(account, "desk"),
            Key::FixMessage(account, "desk", 3),
        ];
        for name in [CACHE_NAME, OUTDATED_NAME] {
            let directory = tempfile::tempdir().unwrap();
            let database = Arc::new(Database::open(&directory.path().join(name)).unwrap());
            let mut store = Store::new(&database, account);
            store.insert(Key::Identity, &(2u32, Digest::ZERO));
            fix_keys.iter().chain([&KEY]).for_each(|&key| store.insert(key, &5u8));
            database.commit_batch(store.take_changes().as_slice()).unwrap();
            drop((store, database));
            fs::create_dir(directory.path().join(TEMPORARY_NAME)).unwrap();

            let result = open_store(directory.path(), Digest([1; 32]));
            assert!(matches!(result, Err(StoreError::WrongIdentity)));
            let mut store =
                Store::new(&open_store(directory.path(), Digest::ZERO).unwrap(), account);
            for key in fix_keys {
                assert_eq!(store.get(key).unwrap(), Some(5u8), "{key:?}");
            }
            assert_eq!(store.get::<u8>(KEY).unwrap(), None);
            assert!(!directory.path().join(OUTDATED_NAME).exists());
        }
    }

    #[test]
    fn cache_of_another_venue_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        open_store(directory.path(), Digest::ZERO).unwrap();
        let result = open_store(directory.path(), Digest([1; 32]));
        assert!(matches!(result, Err(StoreError::WrongIdentity)));
    }
}
