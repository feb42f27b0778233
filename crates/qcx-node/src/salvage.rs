//! Recovers the certified batches that damage has made unreadable on a stopped node's disk.
//!
//! A running node fetches such batches from its peers. This is for a disk whose peers have lost theirs.

use crate::abandoned_history::{check_stored_epochs, create_archive_recoveries, load_recoveries};
use crate::data_directory::{
    TRUNCATION_MARKER, check_group_directory, lock_data_directory, open_archive,
};
use crate::identity::NodeIdentity;
use crate::{NodeConfig, NodeError};
use qcx_archive::{ArchivedDisk, Recoveries, find_abandoned_height};
use qcx_protocol::header::Header;
use qcx_protocol::{CommitteeChain, GroupId, Height};
use qcx_replica::history::{decode_batch, encode_batch, verify_batch};
use qcx_storage::names::FileName;
use qcx_storage::truncation::truncate_history;
use qcx_storage::verification::verify_file;
use qcx_storage::{
    CheckpointStore, DirectoryDisk, Disk, HistoryStore, MemoryDisk, RecordReader, scan_payloads,
};
use serde::Serialize;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Debug, Serialize)]
pub struct SalvageSummary {
    pub group: GroupId,
    /// The batches that this run has stored.
    pub salvaged_batch_count: u64,
    /// The last height to which the node can replay its history.
    pub height: Height,
    /// The batches up to `height` that are still missing. The checkpoint has their effects.
    pub missing_batch_count: u64,
    /// The intact batches above a missing one at `height + 1`. They are kept in `*.damaged` files.
    pub unusable_batch_count: u64,
}

/// Stores each missing batch that a segment in a hosted group's directory, or in one of
/// `source_directories`, still holds. The node must be stopped. An interrupted call can be repeated.
pub fn salvage_history(
    config: &NodeConfig,
    source_directories: &[PathBuf],
) -> Result<Vec<SalvageSummary>, NodeError> {
    let identity = NodeIdentity::load(config)?;
    let mut source_paths = Vec::new();
    for directory in source_directories {
        let paths = list_segment_paths(directory)?;
        if paths.is_empty() {
            let cause = "it holds no history segment; expected a directory named group-N";
            return Err(qcx_config::ConfigError::new_invalid(directory, cause).into());
        }
        source_paths.extend(paths);
    }
    let _lock = lock_data_directory(config, &identity)?;
    let committees = identity.committees.get_chain();
    let salvage_group = |&group: &GroupId| {
        check_group_directory(config, &identity, group)?;
        let directory = config.get_group_directory(group);
        let disk: Arc<dyn Disk> = Arc::new(DirectoryDisk::open(&directory)?);
        let archive = open_archive(config, &identity, group)?;
        check_stored_epochs(config, &identity, group, &*disk, archive.as_ref())?;
        let recoveries = load_recoveries(config, identity.cluster_id, group)?;
        let store_batches = || {
            let archive: Arc<dyn Disk> = match archive {
                Some(archive) => {
                    create_archive_recoveries(&recoveries)
                        .discard_abandoned_files(&disk, &archive)?;
                    let files = ArchivedDisk::open_read_only(Arc::new(MemoryDisk::new()), archive)?;
                    // A restore with a height limit has given up the later archived batches.
                    match directory.join(TRUNCATION_MARKER).try_exists()? {
                        true => Arc::new(files.limit_to_heights_of(&*disk)?),
                        false => Arc::new(files),
                    }
                }
                None => Arc::new(MemoryDisk::new()),
            };
            let mut salvage = Salvage {
                group,
                committees: &committees,
                recoveries,
                store: HistoryStore::open(disk.clone(), config.replica.history.segment_bytes)?,
                archived_store: HistoryStore::open_read_only(archive.clone())?,
                disk,
                archive,
                salvaged_batch_count: 0,
            };
            for path in list_segment_paths(&directory)?.iter().chain(&source_paths) {
                salvage.scan_file(path)?;
            }
            identity.committees.store_changes(&*salvage.disk)?;
            salvage.end_history_at_gap()
        };
        store_batches().map_err(|cause| NodeError::Group { group, cause })
    };
    identity.groups.iter().map(salvage_group).collect()
}

/// Includes the segments with a suffix, which are damaged ones and the objects of a backup.
fn list_segment_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let is_segment = |name: &str| {
        let name = Vec::from_iter(name.split('.').take(2)).join(".");
        FileName::parse(&name).is_some_and(|file| file.get_first_batch_height().is_some())
    };
    let names = DirectoryDisk::open_unlocked(directory)?.list_files()?;
    Ok(names.iter().filter(|name| is_segment(name)).map(|name| directory.join(name)).collect())
}

struct Salvage<'a> {
    group: GroupId,
    committees: &'a CommitteeChain,
    recoveries: Recoveries,
    disk: Arc<dyn Disk>,
    store: HistoryStore,
    /// Has only the archived files.
    archive: Arc<dyn Disk>,
    archived_store: HistoryStore,
    salvaged_batch_count: u64,
}

impl Salvage<'_> {
    fn scan_file(&mut self, path: &Path) -> io::Result<()> {
        let contents = std::fs::read(path).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
        })?;
        scan_payloads(&contents, |record| {
            let Ok(batch) = decode_batch(record) else { return Ok(false) };
            let (header, height) = (&batch.certificate.header, batch.certificate.header.height);
            if header.group != self.group || self.read_record(height)?.is_some() {
                return Ok(true);
            }
            if verify_batch(&batch, self.committees, self.group, height).is_err() {
                return Ok(false);
            }
            if self.is_in_current_chain(header)? {
                // The batch is encoded again, so that no unverified byte is kept.
                self.store.append_record(height, &encode_batch(&batch))?;
                self.salvaged_batch_count += 1;
            }
            Ok(true)
        })?;
        self.store.sync_data()
    }

    /// A damaged file can outlive a disaster recovery that has abandoned its certified batches.
    fn is_in_current_chain(&self, header: &Header) -> io::Result<bool> {
        if let Some(successor) = self.read_header(header.height + 1)? {
            return Ok(successor.parent == header.compute_digest());
        }
        let abandoned_height = find_abandoned_height(&self.recoveries, header.epoch.into());
        let predecessor = self.read_header(header.height - 1)?;
        Ok(abandoned_height.is_none_or(|height| header.height < height)
            && predecessor.is_none_or(|parent| parent.compute_digest() == header.parent))
    }

    fn read_record(&self, height: Height) -> io::Result<Option<Vec<u8>>> {
        match self.store.read_record(height)? {
            Some(record) => Ok(Some(record.into())),
            None => Ok(self.archived_store.read_record(height)?.map(Vec::from)),
        }
    }

    fn read_header(&self, height: Height) -> io::Result<Option<Header>> {
        let record = self.read_record(height)?;
        record.map(|record| Ok(decode_batch(&record)?.certificate.header)).transpose()
    }

    /// Returns the newest intact checkpoint, recent or retained, with its height and records.
    fn find_replay_start(&self) -> io::Result<Option<(Height, FileName, RecordReader)>> {
        let mut candidates = Vec::new();
        for disk in [&self.archive, &self.disk] {
            for file in FileName::list_files(&**disk)? {
                if let FileName::Checkpoint { height, record_count }
                | FileName::RetainedCheckpoint { height, record_count } = file
                {
                    candidates.push((height, record_count, file, disk));
                }
            }
        }
        candidates.sort_by_key(|(height, _, file, _)| (*height, !file.is_permanent()));
        for (height, record_count, file, disk) in candidates.into_iter().rev() {
            let reader = Arc::from(disk.open_reader(&file.to_string())?);
            if verify_file(&file, Arc::clone(&reader))?.is_intact {
                return Ok(Some((height, file, RecordReader::new(reader, 0..record_count)?)));
            }
        }
        Ok(None)
    }

    /// Copies the archived batches of the replay, which reads only local ones. Returns the height
    /// after its last batch.
    fn store_replayed_batches(&mut self, checkpoint_height: Height) -> io::Result<Height> {
        let mut height = checkpoint_height.max(1);
        loop {
            match self.read_record(height)? {
                Some(record) => self.store.append_record(height, &record)?,
                None if height > checkpoint_height => {
                    return self.store.sync_data().map(|()| height);
                }
                None => {}
            }
            height += 1;
        }
    }

    /// No replay passes a gap above its checkpoint, so the later batches are renamed. Another salvage
    /// restores them once it has a copy of the missing batch. Only index files are deleted.
    fn end_history_at_gap(mut self) -> io::Result<SalvageSummary> {
        let start = self.find_replay_start()?;
        let checkpoint_height = start.as_ref().map_or(0, |&(height, ..)| height);
        let end_height = self.store_replayed_batches(checkpoint_height)?;
        let retention_height = qcx_storage::retention::read_retention_height(&*self.disk)?;
        match &start {
            Some((_, file, _)) if self.read_record(end_height - 1)?.is_none() => {
                return Err(io::Error::other(format!(
                    "no intact batch is at or directly above the checkpoint of height {checkpoint_height}. \
                     Pass --from with another copy of the group, or move that checkpoint away and repeat; \
                     its file is {file}"
                )));
            }
            None if end_height < retention_height => {
                return Err(io::Error::other(format!(
                    "no checkpoint is intact, and the batch at height {end_height} is pruned. Pass --from \
                     with the pruned files, or keep this directory and restore a backup"
                )));
            }
            _ => {}
        }
        let Self { group, disk, store, archived_store, salvaged_batch_count, .. } = self;
        drop(store);
        // This seals the new segments, so that no open one hides a repair.
        HistoryStore::open(disk.clone(), 0)?;
        let rename_file = |name: &str| disk.rename_file(name, &format!("{name}.damaged"));
        let mut heights = archived_store.stored_heights();
        for file in FileName::list_files(&*disk)? {
            let verification = verify_file(&file, disk.open_reader(&file.to_string())?.into())?;
            heights.extend(verification.intact_heights);
            if matches!(file, FileName::Checkpoint { .. }) && !verification.is_intact {
                rename_file(&file.to_string())?;
            }
        }
        if let Some((height, FileName::RetainedCheckpoint { .. }, records)) = start {
            let mut checkpoints = CheckpointStore::open(disk.clone())?;
            let mut writer = checkpoints.create_checkpoint()?;
            (records.numbers())
                .try_for_each(|number| writer.append_record(&records.read_record(number)?))?;
            checkpoints.publish_checkpoint(writer, height)?;
        }
        truncate_history(&*disk, end_height, |name| match FileName::parse(name) {
            Some(FileName::IndexRun { .. } | FileName::IndexPartition { .. }) => {
                disk.remove_file(name)
            }
            _ => rename_file(name),
        })?;
        let count_heights = |range: &std::ops::Range<Height>| range.end - range.start;
        Ok(SalvageSummary {
            group,
            salvaged_batch_count,
            height: end_height - 1,
            missing_batch_count: heights
                .gaps(&(retention_height..end_height))
                .map(|gap| count_heights(&gap))
                .sum(),
            unusable_batch_count: (heights.overlapping(end_height..Height::MAX))
                .map(count_heights)
                .sum(),
        })
    }
}
