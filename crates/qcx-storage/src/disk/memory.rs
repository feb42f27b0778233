//! A deterministic in-memory `Disk` with fault injection.

use super::{Disk, FileReader, FileWriter, PAGE_SIZE};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

const SECTOR_SIZE: usize = 512;

/// Clones are handles to the same disk. `copy_contents` makes an independent one.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Default)]
struct DiskState {
    files: BTreeMap<String, Arc<Mutex<FileState>>>,
    capacity_bytes: Option<u64>,
    remaining_sync_count: Option<u64>,
    read_bytes: u64,
    sync_count: u64,
}

#[derive(Clone, Default)]
struct FileState {
    bytes: Vec<u8>,
    durable_size: usize,
    /// The durable contents of each sector with an unsynced write, by offset.
    dirty_sectors: BTreeMap<usize, [u8; SECTOR_SIZE]>,
}

fn lock_state<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while it held the disk's lock")
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent disk with the same files and no injected fault, as for a rollback.
    pub fn copy_contents(&self) -> Self {
        self.copy_files(|_| true)
    }

    pub fn copy_files(&self, is_selected: impl Fn(&str) -> bool) -> Self {
        let state = lock_state(&self.0);
        let files = (state.files.iter().filter(|(name, _)| is_selected(name)))
            .map(|(name, file)| (name.clone(), Arc::new(Mutex::new(lock_state(file).clone()))));
        Self(Arc::new(Mutex::new(DiskState { files: files.collect(), ..DiskState::default() })))
    }

    /// Keeps all, none or a random subset of each file's unsynced sectors, and ends
    /// `fail_syncs_after`.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut state = lock_state(&self.0);
        state.remaining_sync_count = None;
        for file in state.files.values() {
            lock_state(file).revert_random_sectors(&mut rng);
        }
    }

    /// Lets `sync_count` more syncs succeed and fails all later ones, leaving their writes unsynced.
    /// Directory operations count as syncs. With `lose_power`, this is a crash during a write.
    pub fn fail_syncs_after(&self, sync_count: u64) {
        lock_state(&self.0).remaining_sync_count = Some(sync_count);
    }

    /// Makes writes fail with `StorageFull` if they grow the files beyond `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        lock_state(&self.0).capacity_bytes = capacity_bytes;
    }

    /// Ends `fail_syncs_after` and `set_capacity`.
    pub fn clear_faults(&self) {
        let mut state = lock_state(&self.0);
        (state.capacity_bytes, state.remaining_sync_count) = (None, None);
    }

    pub fn get_used_bytes(&self) -> u64 {
        lock_state(&self.0).get_used_bytes()
    }

    /// Returns the total size of all reads so far.
    pub fn get_read_bytes(&self) -> u64 {
        lock_state(&self.0).read_bytes
    }

    /// Sets the durable contents of a file.
    /// Returns how often a file or the directory has been synced.
    pub fn get_sync_count(&self) -> u64 {
        lock_state(&self.0).sync_count
    }

    pub fn replace_file(&self, name: &str, bytes: Vec<u8>) {
        let file = FileState { durable_size: bytes.len(), bytes, ..FileState::default() };
        lock_state(&self.0).files.insert(name.to_owned(), Arc::new(Mutex::new(file)));
    }

    /// Inverts one byte. Panics if the file or the offset does not exist.
    pub fn corrupt_byte(&self, name: &str, offset: u64) {
        lock_state(&lock_state(&self.0).files[name]).bytes[offset as usize] ^= 0xff;
    }

    /// Inverts one byte of a random non-empty file, and returns the file's name and the offset.
    pub fn corrupt_random_byte(&self, seed: u64) -> Option<(String, u64)> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sizes: Vec<_> = (lock_state(&self.0).files.iter())
            .map(|(name, file)| (name.clone(), lock_state(file).bytes.len() as u64))
            .filter(|&(_, size)| size > 0)
            .collect();
        let (name, size) = sizes.get(rng.random_range(0..sizes.len().max(1)))?.clone();
        let offset = rng.random_range(0..size);
        self.corrupt_byte(&name, offset);
        Some((name, offset))
    }
}

impl std::fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(lock_state(&self.0).files.keys()).finish()
    }
}

impl DiskState {
    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|file| lock_state(file).bytes.len() as u64).sum()
    }

    fn get_available_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |limit| limit.saturating_sub(self.get_used_bytes()))
    }

    fn get_file(&self, name: &str) -> io::Result<Arc<Mutex<FileState>>> {
        let file = self.files.get(name).cloned();
        file.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("no file named {name}")))
    }

    fn count_sync(&mut self) -> io::Result<()> {
        self.sync_count += 1;
        if let Some(count) = &mut self.remaining_sync_count {
            *count = count.checked_sub(1).ok_or(io::Error::other("injected fsync failure"))?;
        }
        Ok(())
    }
}

impl FileState {
    fn revert_random_sectors(&mut self, rng: &mut ChaCha8Rng) {
        let loss_probability = [0.0, 0.05, 0.5, 1.0][rng.random_range(0..4)];
        for (offset, sector) in std::mem::take(&mut self.dirty_sectors) {
            if rng.random_bool(loss_probability) {
                self.bytes[offset..][..SECTOR_SIZE].copy_from_slice(&sector);
            }
        }
        if rng.random_bool(loss_probability) {
            self.bytes.truncate(rng.random_range(self.durable_size..=self.bytes.len()));
        }
        self.durable_size = self.bytes.len();
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock_state(&self.0).files.keys().cloned().collect())
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn FileReader>> {
        Ok(Box::new(MemoryFile { disk: self.clone(), file: lock_state(&self.0).get_file(name)? }))
    }

    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        let mut state = lock_state(&self.0);
        state.count_sync()?;
        let file = state.files.entry(name.to_owned()).or_default().clone();
        Ok(Box::new(MemoryFile { disk: self.clone(), file }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = lock_state(&self.0);
        state.count_sync()?;
        let file = state.get_file(old_name)?;
        state.files.remove(old_name);
        state.files.insert(new_name.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = lock_state(&self.0);
        state.count_sync()?;
        state.files.remove(name);
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(lock_state(&self.0).get_available_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    file: Arc<Mutex<FileState>>,
}

impl FileReader for MemoryFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(lock_state(&self.file).bytes.len() as u64)
    }

    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        lock_state(&self.disk.0).read_bytes += size as u64;
        let file = lock_state(&self.file);
        let bytes = file.bytes.get(offset as usize..).and_then(|suffix| suffix.get(..size));
        Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }
}

impl FileWriter for MemoryFile {
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + pages.len());
        assert!((start | end | pages.as_ptr().addr()).is_multiple_of(PAGE_SIZE), "unaligned write");
        let available_bytes = self.disk.get_available_bytes()?;
        let FileState { bytes, dirty_sectors, .. } = &mut *lock_state(&self.file);
        if end.saturating_sub(bytes.len()) as u64 > available_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        bytes.resize(end.max(bytes.len()), 0);
        for (index, sector) in bytes[start..end].as_chunks().0.iter().enumerate() {
            dirty_sectors.entry(start + index * SECTOR_SIZE).or_insert(*sector);
        }
        bytes[start..end].copy_from_slice(pages);
        Ok(())
    }

    fn sync_data(&mut self) -> io::Result<()> {
        lock_state(&self.disk.0).count_sync()?;
        let mut file = lock_state(&self.file);
        file.dirty_sectors.clear();
        file.durable_size = file.bytes.len();
        Ok(())
    }
}
