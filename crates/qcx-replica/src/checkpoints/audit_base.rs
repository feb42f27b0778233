//! Keeps a retained checkpoint from which the batches above the retention height can be audited.
//!
//! Without a retention height, an audit can start at genesis. With one, a download leaves the replica
//! without any earlier state, and peers serve none. It then counts as incomplete until its operator
//! has copied one, so that disk replacements in turn cannot lose the last.

use crate::ReplicaContext;
use crate::audit::{Audit, AuditError, CertifiedHistory};
use qcx_protocol::{Height, Timestamp};
use qcx_storage::Disk;
use qcx_storage::names::FileName;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const MARKER_SUFFIX: &str = ".audit-base-missing";
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub const AUDIT_BASE_REMEDY: &str = "no state precedes the downloaded checkpoint, so the retained \
    batches below it cannot be audited; copy all *.retained files of the group from a peer's directory \
    and archive into the group's directory";

/// Returns the height of the download that has left the replica without an earlier state.
pub fn read_audit_base_marker(disk: &dyn Disk) -> io::Result<Option<Height>> {
    let names = disk.list_local_files()?;
    Ok(names.iter().find_map(|name| name.strip_suffix(MARKER_SUFFIX)?.parse().ok()))
}

/// Returns the retained checkpoint with the lowest of `heights`.
fn find_base(disk: &dyn Disk, heights: Range<Height>) -> io::Result<Option<(Height, FileName)>> {
    Ok(FileName::list_files(disk)?.into_iter().find_map(|file| match file {
        FileName::RetainedCheckpoint { height, .. } if heights.contains(&height) => {
            Some((height, file))
        }
        _ => None,
    }))
}

pub struct AuditBase {
    disk: Arc<dyn Disk>,
    /// Of the stored marker.
    download_height: Option<Height>,
    next_check_at: Timestamp,
    /// A retained checkpoint is known to exist at or above this height.
    covered_height: Height,
}

impl AuditBase {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let download_height = read_audit_base_marker(&*disk)?;
        Ok(Self { disk, download_height, next_check_at: Timestamp::ZERO, covered_height: 1 })
    }

    pub fn is_missing(&self) -> bool {
        self.download_height.is_some()
    }

    /// Whether the checkpoint at `height` must be retained, because none is from `retention_height` on.
    pub fn is_needed(&mut self, height: Height, retention_height: Height) -> io::Result<bool> {
        if retention_height <= self.covered_height || height < retention_height {
            return Ok(false);
        }
        self.covered_height = retention_height;
        Ok(find_base(&*self.disk, retention_height..Height::MAX)?.is_none())
    }

    /// Precedes the publication of the checkpoint, so that a crash cannot lose the marker.
    pub fn record_download(&mut self, height: Height, retention_height: Height) -> io::Result<()> {
        if !self.is_missing()
            && (2..height).contains(&retention_height)
            && find_base(&*self.disk, retention_height..height)?.is_none()
        {
            tracing::warn!(height, retention_height, "{AUDIT_BASE_REMEDY}");
            self.disk.open_writer(&format!("{height}{MARKER_SUFFIX}"))?;
            self.download_height = Some(height);
        }
        Ok(())
    }

    /// Removes the marker once a base has arrived. Returns when to call it again.
    pub fn check_files(
        &mut self,
        context: &ReplicaContext,
        retention_height: Height,
        now: Timestamp,
    ) -> io::Result<Option<Timestamp>> {
        let Some(download_height) = self.download_height else { return Ok(None) };
        if now < self.next_check_at {
            return Ok(Some(self.next_check_at));
        }
        self.next_check_at = now + CHECK_INTERVAL;
        // The operator deletes the marker if no peer has such a file.
        let is_resolved = retention_height >= download_height
            || read_audit_base_marker(&*self.disk)?.is_none()
            || find_base(&*self.disk, retention_height..download_height)?.is_some_and(
                |(height, file)| {
                    (self.verify_base(context, height))
                        .inspect_err(
                            |error| tracing::warn!(%file, %error, "cannot verify the file yet"),
                        )
                        .unwrap_or(false)
                },
            );
        if is_resolved {
            self.disk.remove_file(&format!("{download_height}{MARKER_SUFFIX}"))?;
            self.download_height = None;
        }
        Ok(self.is_missing().then_some(self.next_check_at))
    }

    /// Compares the state with the certified header of `height`, as an audit does.
    fn verify_base(&self, context: &ReplicaContext, height: Height) -> Result<bool, AuditError> {
        let mut history =
            CertifiedHistory::open(&context.genesis, context.group, self.disk.clone())?;
        Ok(Audit::start(&mut history, height)?.state().height() == height)
    }
}
