//! Frees the blocks of removed files gradually. On a file system that discards freed blocks,
//! freeing a large file at once stalls the write-ahead log's fsync; see journal/file-removal.md.
//!
//! Readers hold a shared lock, in any process, and a file that has one is not truncated.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

const STEP_BYTES: u64 = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(5);
/// Further files are freed at once.
const MAX_QUEUED_FILE_COUNT: usize = 32;

/// `file` is unlinked and open for writing. After any failure, closing it frees its blocks.
pub(super) fn reclaim_file(file: File) {
    static SENDER: OnceLock<SyncSender<File>> = OnceLock::new();
    let sender = SENDER.get_or_init(|| {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_FILE_COUNT);
        let truncate_files = move || receiver.iter().for_each(|file| _ = truncate_file(&file));
        _ = std::thread::Builder::new().name("reclaimer".to_owned()).spawn(truncate_files);
        sender
    });
    _ = sender.try_send(file);
}

/// Keeps the contents of a newly opened file until it is closed. Fails if it is already removed.
pub(super) fn lock_contents(file: &File) -> io::Result<()> {
    let is_being_truncated = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    if is_being_truncated || file.metadata()?.nlink() == 0 {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(())
}

/// Leaves a file that has a reader or another hard link unchanged.
fn truncate_file(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.nlink() == 0 && file.try_lock().is_ok() {
        for step_count in (0..metadata.len().div_ceil(STEP_BYTES)).rev() {
            file.set_len(step_count * STEP_BYTES)?;
            std::thread::sleep(STEP_INTERVAL);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn file_is_truncated_only_without_links_and_readers() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        fs::write(&path, [1; 100]).unwrap();
        let file = File::options().write(true).open(&path).unwrap();
        let get_size_after_truncation = || {
            truncate_file(&file).unwrap();
            file.metadata().unwrap().len()
        };
        assert_eq!(get_size_after_truncation(), 100);
        let [reader, late_reader] = [(); 2].map(|()| File::open(&path).unwrap());
        lock_contents(&reader).unwrap();
        fs::remove_file(&path).unwrap();
        assert_eq!(get_size_after_truncation(), 100);
        drop(reader);
        assert_eq!(get_size_after_truncation(), 0);
        drop(file);
        assert_eq!(lock_contents(&late_reader).unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}
