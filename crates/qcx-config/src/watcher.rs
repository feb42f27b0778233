//! Detects changes of a file by polling its metadata.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

#[derive(Debug)]
pub struct FileWatcher {
    path: PathBuf,
    /// The inode, size and change time at the last poll.
    version: Option<(u64, u64, i64, i64)>,
    next_poll_at: Instant,
}

impl FileWatcher {
    pub const POLL_INTERVAL: Duration = Duration::from_millis(200);

    pub fn new(path: PathBuf) -> Self {
        Self { path, version: None, next_poll_at: Instant::now() }
    }

    /// Returns the path if the file exists and has changed. The first call counts as a change.
    /// It makes at most one system call per `POLL_INTERVAL`.
    pub fn poll_change(&mut self) -> Option<&Path> {
        let now = Instant::now();
        if now < self.next_poll_at {
            return None;
        }
        self.next_poll_at = now + Self::POLL_INTERVAL;
        let metadata = self.path.metadata().ok()?;
        let version = (metadata.ino(), metadata.size(), metadata.ctime(), metadata.ctime_nsec());
        (self.version.replace(version) != Some(version)).then_some(&self.path)
    }
}
