//! Read-only access to a group's batches. Each one is verified before it is returned.

use super::{AuditError, Violation};
use crate::committees::read_stored_changes;
use crate::execution::CertifiedBatch;
use crate::history::{decode_batch, verify_batch};
use bytes::Bytes;
use qcx_protocol::header::Header;
use qcx_protocol::{CommitteeChain, Genesis, GroupId, Height, Timestamp};
use qcx_storage::checkpoint::CheckpointReader;
use qcx_storage::names::FileName;
use qcx_storage::{Disk, HistoryStore, is_data_loss};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, mpsc};

/// The records that are verified in parallel.
const WINDOW_BYTES: usize = 16 << 20;

/// It changes no file, so a node may be running on its disk.
pub struct CertifiedHistory<'a> {
    pub(super) genesis: &'a Genesis,
    pub(super) group: GroupId,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) committees: CommitteeChain,
    /// Opened before `store`, because a running node removes them within seconds.
    pub(super) recent_checkpoints: BTreeMap<Height, CheckpointReader>,
    pub(super) store: HistoryStore,
    retention_height: Height,
}

fn open_recent_checkpoints(disk: &dyn Disk) -> io::Result<BTreeMap<Height, CheckpointReader>> {
    let mut checkpoints = BTreeMap::new();
    for name in FileName::list_files(disk)? {
        let FileName::Checkpoint { height, record_count } = name else { continue };
        match CheckpointReader::open(disk, &name.to_string(), 0..record_count) {
            Err(error) if is_data_loss(&error) => {}
            result => _ = checkpoints.insert(height, result?),
        }
    }
    Ok(checkpoints)
}

impl<'a> CertifiedHistory<'a> {
    pub fn open(
        genesis: &'a Genesis,
        group: GroupId,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, AuditError> {
        let recent_checkpoints = open_recent_checkpoints(&*disk)?;
        let store = HistoryStore::open_read_only(disk.clone())?;
        let committees = CommitteeChain::from_genesis(genesis);
        let retention_height = qcx_storage::retention::read_retention_height(&*disk)?;
        let mut history =
            Self { genesis, group, disk, committees, recent_checkpoints, store, retention_height };
        history.load_committees().map(|()| history)
    }

    /// Finds the batches that the node has stored since the last call.
    pub fn refresh_batches(&mut self) -> Result<(), AuditError> {
        self.retention_height = qcx_storage::retention::read_retention_height(&*self.disk)?;
        self.recent_checkpoints = open_recent_checkpoints(&*self.disk)?;
        self.store.refresh_records()?;
        self.load_committees()
    }

    /// A node stores a committee change before any batch of its epoch.
    fn load_committees(&mut self) -> Result<(), AuditError> {
        self.committees.apply_changes(&read_stored_changes(&*self.disk)?)?;
        Ok(())
    }

    /// Release 0.2.0 could store a batch before its committee, and an archive has no committees.
    /// `chain` is ignored if it contradicts the stored changes, as it can for an abandoned history.
    pub fn add_committees(&mut self, chain: &CommitteeChain) {
        let epoch = self.committees.epoch();
        if chain.list_committees(epoch).ok() == self.committees.list_committees(epoch).ok() {
            self.committees = chain.clone();
        }
    }

    pub fn genesis(&self) -> &'a Genesis {
        self.genesis
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    /// The first batch that the node must keep. Earlier ones may be readable too.
    pub fn retention_height(&self) -> Height {
        self.retention_height
    }

    pub fn last_height(&self) -> Height {
        self.recent_checkpoints.keys().copied().fold(self.store.get_last_height(), Ord::max)
    }

    pub(super) fn read_batch(&mut self, height: Height) -> Result<CertifiedBatch, AuditError> {
        let record = read_record(&self.store, height, self.retention_height)?;
        self.store.close_files();
        verify_record(&self.committees, self.group, height, &record)
    }

    /// Returns `None` for height 0.
    pub fn read_header(&mut self, height: Height) -> Result<Option<Header>, AuditError> {
        (height > 0).then(|| Ok(self.read_batch(height)?.certificate.header)).transpose()
    }

    /// Returns the last stored height whose time is before `time`, or 0. It needs only that batch
    /// and the next one.
    pub fn find_height_before(&mut self, time: Timestamp) -> Result<Height, AuditError> {
        let last_height = self.last_height();
        let (mut earlier, mut later) = (0, last_height + 1);
        while earlier + 1 < later {
            let middle = earlier.midpoint(later);
            match self.find_first_header(middle..later)? {
                Some(header) if header.time < time => earlier = header.height,
                _ => later = middle,
            }
        }
        if later <= last_height {
            self.read_batch(later)?;
        }
        Ok(earlier)
    }

    fn find_first_header(&mut self, heights: Range<Height>) -> Result<Option<Header>, AuditError> {
        for stored in self.store.stored_heights().overlapping(&heights) {
            for height in stored.start.max(heights.start)..stored.end.min(heights.end) {
                match self.read_header(height) {
                    Err(AuditError::MissingBatch(_) | AuditError::PrunedBatch { .. }) => {}
                    result => return result,
                }
            }
        }
        Ok(None)
    }

    /// Calls `convert_batch` on all cores, and `consume_result` with its results in height order.
    /// Reading, converting and consuming overlap. The error is the one at the lowest height.
    pub fn process_batches<T: Send, E: From<AuditError> + Send>(
        &mut self,
        mut heights: RangeInclusive<Height>,
        convert_batch: impl Fn(CertifiedBatch) -> Result<T, E> + Sync,
        mut consume_result: impl FnMut(T) -> Result<(), E>,
    ) -> Result<(), E> {
        let (store, committees, group) = (&mut self.store, &self.committees, self.group);
        let retention_height = self.retention_height;
        let convert_record = |(height, record): (Height, Result<Bytes, AuditError>)| {
            let batch = verify_record(committees, group, height, &record?)?;
            let header = batch.certificate.header;
            Ok::<_, E>((height, header.parent, header.compute_digest(), convert_batch(batch)?))
        };
        std::thread::scope(|scope| {
            let (record_sender, record_windows) = mpsc::sync_channel(1);
            let (result_sender, result_windows) = mpsc::sync_channel::<Vec<_>>(1);
            scope.spawn(move || {
                while !heights.is_empty()
                    && record_sender
                        .send(read_window(store, &mut heights, retention_height))
                        .is_ok()
                {}
            });
            scope.spawn(move || {
                let _ = record_windows.into_iter().try_for_each(|window| {
                    result_sender.send(window.into_par_iter().map(convert_record).collect())
                });
            });
            let mut previous_digest = None;
            result_windows.into_iter().flatten().try_for_each(|result| {
                let (height, parent, digest, value) = result?;
                // A batch of an abandoned chain has valid certificates too.
                if previous_digest.replace(digest).is_some_and(|previous| previous != parent) {
                    return Err(Violation::BrokenChain.into_error(height).into());
                }
                consume_result(value)
            })
        })
    }
}

fn read_record(
    store: &HistoryStore,
    height: Height,
    retention_height: Height,
) -> Result<Bytes, AuditError> {
    match store.read_record(height) {
        Ok(Some(record)) => Ok(record),
        _ if height < retention_height => Err(AuditError::PrunedBatch { height, retention_height }),
        result => Err(result.map_or_else(AuditError::from, |_| AuditError::MissingBatch(height))),
    }
}

/// A failed read ends the window.
fn read_window(
    store: &mut HistoryStore,
    heights: &mut RangeInclusive<Height>,
    retention_height: Height,
) -> Vec<(Height, Result<Bytes, AuditError>)> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while byte_count < WINDOW_BYTES
        && let Some(height) = heights.next()
    {
        let record = read_record(store, height, retention_height);
        byte_count += record.as_ref().map_or(WINDOW_BYTES, Bytes::len);
        records.push((height, record));
    }
    // `qcx audit --follow` keeps the stores of all groups.
    store.close_files();
    records
}

fn verify_record(
    committees: &CommitteeChain,
    group: GroupId,
    height: Height,
    record: &[u8],
) -> Result<CertifiedBatch, AuditError> {
    decode_batch(record)
        .and_then(|batch| verify_batch(&batch, committees, group, height).map(|()| batch))
        .map_err(|error| Violation::from(error).into_error(height))
}
