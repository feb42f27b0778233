//! The thread that moves the oldest permanent files from the local disk to the archive.

use crate::catalog::Catalog;
use crate::{ArchiveConfig, ObjectDirectory};
use qcx_storage::Disk;
use qcx_storage::names::FileName;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

const SCAN_INTERVAL: Duration = Duration::from_secs(5);

pub struct Mover {
    pub local: Arc<dyn Disk>,
    pub archive: ObjectDirectory,
    pub catalog: Arc<Catalog>,
    pub config: ArchiveConfig,
    pub report_failure: Box<dyn Fn() + Send>,
    /// Disconnects when the thread must stop.
    pub stop_receiver: Receiver<()>,
}

impl Mover {
    pub fn run_until_stopped(self) {
        loop {
            match self.move_files() {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    tracing::warn!(%error, "cannot archive history; it stays on the local disk");
                    (self.report_failure)();
                }
                _ => {}
            }
            if self.wait_until(Instant::now() + SCAN_INTERVAL).is_err() {
                return;
            }
        }
    }

    fn wait_until(&self, deadline: Instant) -> io::Result<()> {
        match self.stop_receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            _ => Err(io::ErrorKind::Interrupted.into()),
        }
    }

    fn move_files(&self) -> io::Result<()> {
        let mut next_part_at = Instant::now();
        for (name, size) in self.select_files()? {
            self.archive.upload_file(
                &name,
                &*self.local.open_reader(&name)?,
                size,
                |part_size| {
                    self.wait_until(next_part_at)?;
                    let seconds =
                        part_size as f64 / self.config.upload_bytes_per_second.get() as f64;
                    next_part_at = Instant::now() + Duration::from_secs_f64(seconds);
                    Ok(())
                },
            )?;
            self.catalog.insert_file(name.clone(), size)?;
            self.local.remove_file(&name)?;
        }
        self.catalog.compact_markers()
    }

    /// Returns the files beyond `retained_local_bytes` that no restart replays, oldest first.
    fn select_files(&self) -> io::Result<Vec<(String, u64)>> {
        let checkpoint_heights = FileName::list_checkpoint_heights(&*self.local)?;
        let replay_height = checkpoint_heights.first().copied().unwrap_or(0);
        let (mut selected, mut newer_bytes) = (Vec::new(), 0);
        for file in FileName::list_files(&*self.local)?.iter().rev() {
            let Some(end_height) = file.get_end_height().filter(|_| file.is_permanent()) else {
                continue;
            };
            let name = file.to_string();
            let size = self.local.open_reader(&name)?.get_size()?;
            newer_bytes += size;
            if newer_bytes > self.config.retained_local_bytes && end_height <= replay_height {
                selected.push((name, size));
            }
        }
        selected.reverse();
        Ok(selected)
    }
}
