use super::*;
use qcx_storage::DirectoryDisk;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

const ACCOUNTS: [AccountId; 2] = [AccountId(7), AccountId(8)];
const SECTOR_SIZE: usize = 512;

/// Performs the steps of `writer` one at a time.
struct TestStore {
    recovered: RecoveredStore,
    stores: [Store; 2],
    last_sequence: u64,
}

fn create_value() -> Vec<u8> {
    vec![0xab; 3 * SECTOR_SIZE]
}

impl TestStore {
    fn open(directory: &Path) -> Result<Self, StoreError> {
        let disk = Arc::new(DirectoryDisk::open(directory).unwrap());
        let recovered = recover_store(disk, directory, Digest([0; 32]))?;
        let stores = ACCOUNTS.map(|account| Store::new(&recovered.database, account));
        Ok(Self { last_sequence: recovered.marker.log_sequence, recovered, stores })
    }

    fn queue_request(&mut self, account_index: usize, id: &str) -> Vec<u8> {
        let (store, mut record) = (&mut self.stores[account_index], Vec::new());
        store.insert_logged(Key::Request(ACCOUNTS[account_index], id), &create_value());
        self.last_sequence += 1;
        assert!(store.take_log_record(self.last_sequence, &mut record));
        record
    }

    fn log_request(&mut self, account_index: usize, id: &str) {
        let record = self.queue_request(account_index, id);
        self.recovered.log.discard_before(self.recovered.marker.log_sequence);
        self.recovered.log.write_group(&[(self.last_sequence, &record)]).unwrap();
    }

    fn commit_accounts(&mut self, account_indexes: Range<usize>, log_sequence: u64) {
        let RecoveredStore { database, marker, .. } = &mut self.recovered;
        let batch = self.stores[account_indexes].iter_mut().filter_map(Store::take_changes);
        *marker = marker.create_successor(log_sequence);
        database.commit_batch(*marker, &Vec::from_iter(batch)).unwrap();
    }

    fn commit_changes(&mut self) {
        self.commit_accounts(0..ACCOUNTS.len(), self.last_sequence);
    }

    fn has_request(&mut self, id: &str) -> bool {
        self.stores[0].get(Key::Request(ACCOUNTS[0], id)).unwrap() == Some(create_value())
    }
}

/// Commits a batch for each of `ids`, after the batch of the store's identity.
fn create_store(ids: &[&str]) -> (tempfile::TempDir, TestStore) {
    let directory = tempfile::tempdir().unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    for id in ids {
        store.log_request(0, id);
        store.commit_changes();
    }
    (directory, store)
}

fn get_journal_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(DATABASE_NAME).join(format!("{number}.jnl"))
}

/// Returns the start of the first journal, and the end offset of each batch in it.
fn read_journal(directory: &Path) -> (Vec<u8>, Vec<usize>) {
    let mut contents = vec![0; 1 << 16];
    File::open(get_journal_path(directory, 0)).unwrap().read_at(&mut contents, 0).unwrap();
    let ends =
        (0..contents.len()).filter(|&end| contents[..end].ends_with(BATCH_TRAILER)).collect();
    (contents, ends)
}

fn zero_journal_range(directory: &Path, range: Range<usize>) {
    let journal = File::options().write(true).open(get_journal_path(directory, 0)).unwrap();
    journal.write_all_at(&vec![0; range.len()], range.start as u64).unwrap();
}

/// Opens twice, because a refusal must not erase the evidence.
#[track_caller]
fn assert_data_loss(directory: &Path, expected: &str) {
    for _ in 0..2 {
        let error = TestStore::open(directory).err().expect("the loss is detected");
        assert!(
            matches!(&error, StoreError::DataLoss(cause) if cause.contains(expected)),
            "{error}"
        );
    }
}

#[test]
fn only_log_records_that_no_batch_includes_are_replayed() {
    let (directory, mut store) = create_store(&[]);
    store.log_request(0, "removed");
    store.stores[0].remove(Key::Request(ACCOUNTS[0], "removed"));
    store.commit_accounts(0..1, 0);
    store.log_request(0, "logged");
    store.queue_request(0, "queued");
    drop(store);

    let mut store = TestStore::open(directory.path()).unwrap();
    assert_eq!(
        ["removed", "logged", "queued"].map(|id| store.has_request(id)),
        [false, true, false]
    );
}

#[test]
fn batch_may_be_ahead_of_the_log() {
    let (directory, mut store) = create_store(&[]);
    for (queued_id, logged_id) in [("a", "b"), ("c", "d")] {
        store.queue_request(0, queued_id);
        store.commit_accounts(0..1, store.last_sequence - 1);
        drop(store);
        TestStore::open(directory.path()).unwrap().log_request(0, logged_id);
        store = TestStore::open(directory.path()).unwrap();
        assert!(store.has_request(queued_id) && store.has_request(logged_id));
    }
}

#[test]
fn power_loss_may_keep_any_sectors_of_the_last_batch() {
    const SECTOR_COUNT: usize = 5;
    let (directory, mut store) = create_store(&["first"]);
    for lost_mask in 0..1 << SECTOR_COUNT {
        let id = format!("{lost_mask:b}");
        store.log_request(0, &id);
        store.commit_changes();
        drop(store);
        let [.., start, end] = read_journal(directory.path()).1[..] else { panic!("no batches") };
        let sectors = start / SECTOR_SIZE..end.div_ceil(SECTOR_SIZE);
        assert!(sectors.len() <= SECTOR_COUNT);
        for (_, sector) in sectors.enumerate().filter(|(index, _)| lost_mask >> index & 1 == 1) {
            let offset = sector * SECTOR_SIZE;
            zero_journal_range(directory.path(), start.max(offset)..offset + SECTOR_SIZE);
        }
        store = TestStore::open(directory.path()).unwrap();
        assert!(store.has_request("first") && store.has_request(&id), "{id}");
    }
}

#[test]
fn interrupted_creation_is_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(TEMPORARY_DATABASE_NAME);
    fs::create_dir(&path).unwrap();
    File::create(path.join("0.jnl")).unwrap();
    TestStore::open(directory.path()).unwrap().log_request(0, "a");
    assert!(TestStore::open(directory.path()).unwrap().has_request("a"));
}

#[test]
fn damaged_value_before_the_last_batch_is_refused() {
    let (directory, _) = create_store(&["a", "b", "c"]);
    let offset = read_journal(directory.path()).1[0] + SECTOR_SIZE;
    zero_journal_range(directory.path(), offset..offset + 1);
    assert_data_loss(directory.path(), "damaged before its last batch");
}

#[test]
fn truncated_journal_is_refused_unless_the_log_has_its_records() {
    let (directory, _) = create_store(&["a", "b", "c"]);
    zero_journal_range(directory.path(), 0..1);
    assert_data_loss(directory.path(), "log records 1 to 1 are lost");

    let (directory, _) = create_store(&["a", "b"]);
    zero_journal_range(directory.path(), 0..1);
    assert!(TestStore::open(directory.path()).unwrap().has_request("a"));
}

#[test]
fn truncated_journal_before_an_intact_one_is_refused() {
    for retained_batch_count in 0..3 {
        let (directory, _) = create_store(&["a", "b", "c", "d"]);
        let (contents, ends) = read_journal(directory.path());
        let retained_size = [0, ends[0], ends[1]][retained_batch_count];
        fs::write(get_journal_path(directory.path(), 0), &contents[..retained_size]).unwrap();
        fs::write(get_journal_path(directory.path(), 1), &contents[ends[2]..]).unwrap();
        assert_data_loss(directory.path(), "has lost batches");
    }
}

#[test]
fn flushed_keyspace_does_not_hide_the_loss_in_another() {
    let (directory, store) = create_store(&["a", "b", "c"]);
    store.recovered.database.keyspaces[1].rotate_memtable_and_wait().unwrap();
    drop(store);
    let offset = read_journal(directory.path()).1[0];
    zero_journal_range(directory.path(), offset..offset + 1);
    assert_data_loss(directory.path(), "keyspace \"requests\" has lost batches");
}

#[test]
fn later_record_of_one_account_does_not_hide_the_loss_in_another() {
    let (directory, mut store) = create_store(&[]);
    // Both records arrive after the first batch has taken the changes of account 0.
    store.log_request(0, "a");
    store.log_request(1, "b");
    store.commit_accounts(1..2, 0);
    store.commit_changes();
    store.log_request(1, "c");
    drop(store);
    let offset = read_journal(directory.path()).1[1];
    zero_journal_range(directory.path(), offset..offset + 1);
    assert_data_loss(directory.path(), "log records 1 to 1 are lost");
}

#[test]
fn missing_log_or_database_is_refused() {
    let (directory, mut store) = create_store(&[]);
    store.log_request(0, "a");
    drop(store);
    fs::remove_file(directory.path().join(LOG_FILE_NAME)).unwrap();
    assert_data_loss(directory.path(), "write-ahead.log has lost its records");

    let (directory, _) = create_store(&["a", "b", "c"]);
    fs::remove_dir_all(directory.path().join(DATABASE_NAME)).unwrap();
    assert_data_loss(directory.path(), "log records 1 to 1 are lost");
}
