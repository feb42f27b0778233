//! Opens the order store. A damaged one is replaced by an empty one, which the feeds fill again.

use super::database::Database;
use super::keys::Key;
use super::migration::import_version_1;
use super::store::Store;
use crate::error::StoreError;
use qcx_protocol::{AccountId, Digest};
use qcx_storage::Disk;
use std::fs;
use std::path::Path;
use std::sync::Arc;

const FORMAT_VERSION: u32 = 2;
const CACHE_NAME: &str = "cache";
/// Holds a cache while it is created or deleted.
const TEMPORARY_NAME: &str = "cache.tmp";

/// `disk` holds the lock on `directory`.
pub fn open_cache(
    disk: Arc<dyn Disk>,
    directory: &Path,
    cluster_id: Digest,
) -> Result<Arc<Database>, StoreError> {
    let (path, temporary_path) = (directory.join(CACHE_NAME), directory.join(TEMPORARY_NAME));
    let identity = (FORMAT_VERSION, cluster_id);
    if temporary_path.try_exists()? {
        fs::remove_dir_all(&temporary_path)?;
    }
    if path.try_exists()? {
        match Database::open_existing(&path, identity) {
            Err(error) if error.is_damage() => {
                tracing::warn!(?path, %error, "rebuilding the damaged order store from the venue");
                disk.rename_file(CACHE_NAME, TEMPORARY_NAME)?;
                fs::remove_dir_all(&temporary_path)?;
            }
            result => return result,
        }
    }
    let database = Arc::new(Database::open(&temporary_path)?);
    import_version_1(disk.clone(), directory, cluster_id, &database)?;
    let mut store = Store::new(&database, AccountId::default());
    store.insert(Key::Identity, &identity);
    database.commit_batch(store.take_changes().as_slice())?;
    drop((store, database));
    disk.rename_file(TEMPORARY_NAME, CACHE_NAME)?;
    Database::open_existing(&path, identity)
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_storage::DirectoryDisk;
    use std::os::unix::fs::FileExt;

    const KEY: Key = Key::Request(AccountId(7), "id");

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

    #[test]
    fn cache_of_another_venue_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        open_store(directory.path(), Digest::ZERO).unwrap();
        let result = open_store(directory.path(), Digest([1; 32]));
        assert!(matches!(result, Err(StoreError::WrongIdentity)));
    }
}
