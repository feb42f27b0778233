//! Keeps a retained checkpoint from which the batches above the retention height can be audited.
//!
//! Without a retention height, an audit can start at genesis. With one, a download leaves the replica
//! without any earlier state. It then counts as incomplete until it has one, so that disk
//! replacements in turn cannot lose the last. It downloads the checkpoint that two peers sign as
//! their earliest. A peer that could replay to an earlier one signs none, until `qcx prune` has
//! written that `CommonBase`.

use super::discovery::Discovery;
use super::download::Download;
use super::published::PublishedCheckpoints;
use super::{CheckpointMessage, SignedManifest};
use crate::audit::{Audit, AuditError, CertifiedHistory};
use crate::{Effect, Outbox, PeerMessage, ReplicaContext};
use qcx_protocol::{Height, OperatorId, Timestamp};
use qcx_storage::names::FileName;
use qcx_storage::retention::{read_base_height, write_base_height};
use qcx_storage::{Disk, RecordReader, is_data_loss};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const MARKER_SUFFIX: &str = ".audit-base-missing";
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Between the reads of two records of the base, and between two passes over it.
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(20);
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(3600);

pub const AUDIT_BASE_REMEDY: &str = "no state precedes the downloaded checkpoint, so the retained \
    batches below it cannot be audited. The node fetches one if two peers have the same. If that \
    lasts, let the other operators run `qcx prune`, which writes it";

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

/// Returns the lowest height above `lost_height` that has a checkpoint. A published one counts,
/// because it can be retained later, and must not pass for the lost one then.
fn find_next_state(disk: &dyn Disk, lost_height: Height) -> io::Result<Option<Height>> {
    let heights = FileName::list_files(disk)?.into_iter().filter_map(|file| match file {
        FileName::Checkpoint { height, .. } | FileName::RetainedCheckpoint { height, .. } => {
            (height > lost_height).then_some(height)
        }
        _ => None,
    });
    Ok(heights.min())
}

pub struct AuditBase {
    context: ReplicaContext,
    disk: Arc<dyn Disk>,
    /// Of the stored marker.
    download_height: Option<Height>,
    next_check_at: Timestamp,
    /// A retained checkpoint is known to exist at or above this height.
    covered_height: Height,
    /// The lowest height that the peers may offer.
    min_height: Height,
    discovery: Discovery,
    pub download: Option<Download>,
    /// The base that is being read, with its unread records.
    scrub: Option<(FileName, Range<u64>)>,
    next_scrub_at: Timestamp,
}

impl AuditBase {
    pub fn open(context: ReplicaContext, disk: Arc<dyn Disk>) -> io::Result<Self> {
        Ok(Self {
            download_height: read_audit_base_marker(&*disk)?,
            context,
            disk,
            next_check_at: Timestamp::ZERO,
            covered_height: 1,
            min_height: 1,
            discovery: Discovery::default(),
            download: None,
            scrub: None,
            next_scrub_at: Timestamp::ZERO,
        })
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
        if self.download_height.is_some_and(|earlier| earlier <= retention_height) {
            self.remove_marker()?;
        }
        if !self.is_missing()
            && (2..height).contains(&retention_height)
            && find_base(&*self.disk, retention_height..height)?.is_none()
        {
            tracing::warn!(height, retention_height, "{AUDIT_BASE_REMEDY}");
            self.write_marker(height)?;
        }
        Ok(())
    }

    /// Reads one record of the base. A damaged or deleted base is missing, and so is downloaded again,
    /// unless no peer has one below the replica's next state or `newest_height`. Returns when to call
    /// it again.
    pub fn scrub_base(
        &mut self,
        retention_height: Height,
        newest_height: Height,
        now: Timestamp,
    ) -> io::Result<Option<Timestamp>> {
        if now < self.next_scrub_at || retention_height <= 1 || self.is_missing() {
            return Ok(self
                .scrub
                .as_ref()
                .filter(|_| !self.is_missing())
                .map(|_| self.next_scrub_at));
        }
        if self.scrub.is_none() {
            let base = find_base(&*self.disk, retention_height..Height::MAX)?;
            let height = base.as_ref().map(|&(height, _)| height);
            let next_height = height.unwrap_or(newest_height);
            if let Some(expected_height) = read_base_height(&*self.disk)?
                && (retention_height..next_height).contains(&expected_height)
            {
                tracing::warn!(height = expected_height, "a retained checkpoint is absent");
                let next_state = find_next_state(&*self.disk, expected_height)?;
                return self.write_marker(next_state.unwrap_or(next_height)).map(|()| Some(now));
            }
            write_base_height(&*self.disk, height)?;
            if let Some((_, file @ FileName::RetainedCheckpoint { record_count, .. })) = base {
                self.scrub = Some((file, 0..record_count));
            }
        }
        self.next_scrub_at = now + SCRUB_PASS_INTERVAL;
        let Some((file, mut numbers)) = self.scrub.take() else { return Ok(None) };
        let (name, end_height) = (file.to_string(), file.get_end_height().unwrap_or(0));
        let reader = RecordReader::open(&*self.disk, &name, 0..numbers.end);
        match reader.and_then(|reader| reader.read_record(numbers.start)) {
            Ok(_) => numbers.start += 1,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) if is_data_loss(&error) && end_height > retention_height => {
                tracing::warn!(name, %error, "removing a damaged retained checkpoint");
                let next_state = find_next_state(&*self.disk, end_height - 1)?;
                self.write_marker(next_state.unwrap_or(newest_height))?;
                return self.disk.remove_file(&name).map(|()| Some(now));
            }
            Err(_) => return Ok(None),
        }
        if numbers.is_empty() {
            return Ok(None);
        }
        (self.scrub, self.next_scrub_at) = (Some((file, numbers)), now + SCRUB_STEP_INTERVAL);
        Ok(Some(self.next_scrub_at))
    }

    /// The replica has no state to audit from below `height`.
    fn write_marker(&mut self, height: Height) -> io::Result<()> {
        self.disk.open_writer(&format!("{height}{MARKER_SUFFIX}"))?;
        self.download_height = Some(height);
        write_base_height(&*self.disk, None)
    }

    fn remove_marker(&mut self) -> io::Result<()> {
        self.next_scrub_at = Timestamp::ZERO;
        (self.discovery, self.download) = Default::default();
        let Some(height) = self.download_height.take() else { return Ok(()) };
        self.disk.remove_file(&format!("{height}{MARKER_SUFFIX}"))
    }

    /// Returns false if the offer is invalid. See `Discovery::take_manifest` for `lost_peer`.
    pub fn insert_offer(
        &mut self,
        peer: OperatorId,
        offer: SignedManifest,
        lost_peer: Option<OperatorId>,
        now: Timestamp,
    ) -> bool {
        let is_valid = self.discovery.insert_offers(&self.context, peer, vec![offer], now);
        if let Some(manifest) = self.discovery.take_manifest(self.min_height - 1, lost_peer) {
            self.download = Some(Download::new(manifest, now));
        }
        is_valid
    }

    /// Returns when to call it again.
    pub fn continue_download(
        &mut self,
        published: &PublishedCheckpoints,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        let Some(download) = &mut self.download else { return Ok(None) };
        let height = download.manifest.height;
        if self.download_height.is_some_and(|own_height| own_height <= height) {
            // An honest peer that counts as complete has no earlier state either.
            return self.remove_marker().map(|()| None);
        } else if !download.is_complete() {
            return Ok(Some(download.request_chunks(&self.context, now, outbox)));
        }
        let Download { manifest, chunks, .. } = self.download.take().expect("it is present");
        let snapshot = manifest.decode_snapshot(&self.context.genesis, chunks.clone())?;
        if snapshot.execution.has_lagging_shard() {
            // No audit can start there.
            self.min_height = height + 1;
            return Ok(None);
        }
        published.write_retained(&manifest, &chunks)?;
        tracing::info!(height, "downloaded a retained checkpoint");
        self.remove_marker().map(|()| Some(now))
    }

    /// Removes the marker once the disk has a base, and otherwise asks the peers for
    /// one. Returns when to call it again.
    pub fn check_files(
        &mut self,
        retention_height: Height,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Timestamp>> {
        let Some(download_height) = self.download_height else { return Ok(None) };
        if now < self.next_check_at {
            return Ok(Some(self.next_check_at));
        }
        self.next_check_at = now + CHECK_INTERVAL;
        self.min_height = self.min_height.max(retention_height);
        // The operator deletes the marker if no peer has such a file.
        let is_resolved = retention_height >= download_height
            || read_audit_base_marker(&*self.disk)?.is_none()
            || find_base(&*self.disk, retention_height..download_height)?.is_some_and(
                |(height, file)| {
                    (self.verify_base(height))
                        .inspect_err(
                            |error| tracing::warn!(%file, %error, "cannot verify the file yet"),
                        )
                        .unwrap_or(false)
                },
            );
        if is_resolved {
            self.remove_marker()?;
        } else if self.download.is_none() && self.discovery.start_request(now) {
            let request = CheckpointMessage::BaseRequest { min_height: self.min_height };
            outbox.push(Effect::Broadcast(self.context.group, PeerMessage::Checkpoint(request)));
        }
        Ok(self.is_missing().then_some(self.next_check_at))
    }

    /// Compares the state with the certified header of `height`, as an audit does.
    fn verify_base(&self, height: Height) -> Result<bool, AuditError> {
        let ReplicaContext { genesis, group, .. } = &self.context;
        let mut history = CertifiedHistory::open(genesis, *group, self.disk.clone())?;
        Ok(Audit::start(&mut history, height)?.state().height() == height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::GroupId;
    use qcx_protocol::testing::{create_test_genesis, derive_test_key};
    use qcx_storage::MemoryDisk;

    #[test]
    fn older_published_checkpoint_does_not_replace_a_lost_base() {
        for is_deleted in [false, true] {
            let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
            for height in [20, 30] {
                disk.open_writer(&FileName::Checkpoint { height, record_count: 1 }.to_string())
                    .unwrap();
            }
            if !is_deleted {
                let file = FileName::RetainedCheckpoint { height: 10, record_count: 1 };
                disk.open_writer(&file.to_string()).unwrap();
            }
            write_base_height(&*disk, Some(10)).unwrap();
            let (genesis, key) = (create_test_genesis(1, 1), derive_test_key("operator", 0));
            let context = ReplicaContext::new(genesis.into(), GroupId(0), OperatorId::ALL[0], key);
            let mut base = AuditBase::open(context, disk.clone()).unwrap();
            base.scrub_base(10, 30, Timestamp(1)).unwrap();
            assert_eq!(read_audit_base_marker(&*disk).unwrap(), Some(20), "{is_deleted}");
        }
    }
}
