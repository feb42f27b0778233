//! The data directory: a lock, an owner file, and one subdirectory per group.

use crate::abandoned_history::{
    check_log_is_current, check_stored_epochs, create_archive_recoveries, discard_abandoned_files,
    load_recoveries,
};
use crate::identity::NodeIdentity;
use crate::legacy::check_old_recoveries;
use crate::monitoring::metrics::Metrics;
use crate::shared_log::{create_shared_log, split_shared_log};
use crate::{NodeConfig, NodeError};
use qcx_archive::{ArchivedDisk, ObjectDirectory, StorageLocation};
use qcx_config::ConfigError;
use qcx_protocol::{Digest, GroupId, OperatorId, PublicKey};
use qcx_replica::Replica;
use qcx_replica::checkpoints::RECOVERY_FILE;
use qcx_storage::disk::PRIVATE_FILE_MODE;
use qcx_storage::wal::{SharedLog, WAL_FILE_NAME};
use qcx_storage::{DirectoryDisk, Disk};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// In the data directory, and in each group's directory, which operators may move by itself.
pub(crate) const OWNER_FILE: &str = "owner.toml";
/// In the data directory, once each group that it held under an earlier release has an owner file.
const CLAIM_MARKER: &str = "groups.claimed";
/// In a group's directory, from the start of a restore until it has succeeded.
pub(crate) const RESTORE_MARKER: &str = "restore.incomplete";
/// In a group's directory, from a restore with a height limit until the node's next start.
pub(crate) const TRUNCATION_MARKER: &str = "restore.truncated";
/// A backup of a stopped node holds the data directory's lock while it reads the logs.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The scrub of a node with up to eight groups reads 16 MiB/s.
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(32);
const LAYOUT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(crate) struct RecoveryAuthorization {
    pub lost_peer: OperatorId,
}

/// Keeps a node from adopting the votes of another operator or venue.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    format_version: u32,
    cluster_id: Digest,
    /// Absent exactly if `follower` is present.
    operator: Option<OperatorId>,
    /// The TLS key of a follower that will take no seat.
    follower: Option<PublicKey>,
}

impl std::fmt::Display for Owner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { format_version, cluster_id, operator, follower } = self;
        operator.iter().try_for_each(|operator| write!(formatter, "operator {operator}"))?;
        follower.iter().try_for_each(|key| write!(formatter, "follower {key}"))?;
        write!(formatter, " of cluster {cluster_id} (format {format_version})")
    }
}

/// Creates the genesis state of every hosted group. Run it once, before the venue first starts.
/// A replica that has lost its disk must start on an empty directory instead: an initialized one
/// asserts that it has never voted. A committee change proves that the venue has started, so the
/// groups then stay empty.
pub fn initialize(config: &NodeConfig) -> Result<(), NodeError> {
    let identity = NodeIdentity::load_voter(config)?;
    let _lock = lock_data_directory(config, &identity)?;
    let (empty_groups, used_groups) = partition_empty_groups(config, &identity)?;
    if let Some(&group) = used_groups.first() {
        return Err(NodeError::AlreadyInitialized(config.get_group_directory(group)));
    }
    match identity.committees.get_epoch() {
        0 => initialize_groups(config, &identity, &empty_groups),
        _ => Ok(()),
    }
}

/// Like `initialize`, in any epoch, for added groups that have never run: all groups of a new
/// node, or the one that is added to an existing node. Beside existing groups, a second empty
/// directory may be that of a replica that has lost its votes.
pub fn initialize_added_groups(config: &NodeConfig) -> Result<(), NodeError> {
    let identity = NodeIdentity::load_voter(config)?;
    let _lock = lock_data_directory(config, &identity)?;
    let (empty_groups, used_groups) = partition_empty_groups(config, &identity)?;
    let mut candidates = if empty_groups.is_empty() { &used_groups } else { &empty_groups }.iter();
    if let Some(&group) = candidates.find(|group| !group.is_added()) {
        return Err(NodeError::NotAdded(group));
    }
    match (&empty_groups[..], used_groups.last()) {
        ([], Some(&group)) => Err(NodeError::AlreadyInitialized(config.get_group_directory(group))),
        (&[first, second, ..], Some(_)) => Err(NodeError::SeveralNewGroups(first, second)),
        _ => initialize_groups(config, &identity, &empty_groups),
    }
}

/// Returns the hosted groups whose directory is empty, and the others.
fn partition_empty_groups(
    config: &NodeConfig,
    identity: &NodeIdentity,
) -> Result<(Vec<GroupId>, Vec<GroupId>), NodeError> {
    let (mut empty_groups, mut used_groups) = (Vec::new(), Vec::new());
    for &group in &identity.groups {
        let names = DirectoryDisk::open(config.get_group_directory(group))?.list_files()?;
        if names.is_empty() { &mut empty_groups } else { &mut used_groups }.push(group);
    }
    Ok((empty_groups, used_groups))
}

fn initialize_groups(
    config: &NodeConfig,
    identity: &NodeIdentity,
    groups: &[GroupId],
) -> Result<(), NodeError> {
    groups.iter().try_for_each(|&group| {
        let directory = config.get_group_directory(group);
        let disk: Arc<dyn Disk> = Arc::new(DirectoryDisk::open(&directory)?);
        Replica::initialize(disk.clone(), &identity.create_replica_context(group))
            .map_err(|cause| NodeError::Replica { directory, cause: cause.into() })?;
        claim_directory(&config.get_group_directory(group), identity)?;
        let recoveries = load_recoveries(config, identity.cluster_id, group)?;
        Ok(discard_abandoned_files(&disk, &recoveries)?)
    })
}

/// The directory stays locked until the result is dropped. Each group then has its own log.
pub(crate) fn lock_data_directory(
    config: &NodeConfig,
    identity: &NodeIdentity,
) -> Result<DirectoryDisk, NodeError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    let lock = loop {
        match DirectoryDisk::open(&config.data_directory) {
            Err(error)
                if error.kind() == std::io::ErrorKind::ResourceBusy
                    && Instant::now() < deadline =>
            {
                std::thread::sleep(LOCK_POLL_INTERVAL);
            }
            result => break result?,
        }
    };
    let is_upgrade = has_unclaimed_groups(&config.data_directory)?;
    if !is_upgrade {
        lock.open_writer(CLAIM_MARKER)?;
    }
    claim_directory(&config.data_directory, identity)?;
    split_shared_log(&config.data_directory)?;
    if is_upgrade {
        for group in identity.genesis.list_possible_groups() {
            let directory = config.get_group_directory(group);
            if directory.join(WAL_FILE_NAME).try_exists()?
                && !directory.join(OWNER_FILE).try_exists()?
            {
                claim_directory(&directory, identity)?;
            }
        }
        lock.open_writer(CLAIM_MARKER)?;
    }
    Ok(lock)
}

/// Whether the owner file of `data_directory` still stands for those of its groups.
fn has_unclaimed_groups(data_directory: &Path) -> std::io::Result<bool> {
    Ok(data_directory.join(OWNER_FILE).try_exists()?
        && !data_directory.join(CLAIM_MARKER).try_exists()?)
}

impl Owner {
    fn new(identity: &NodeIdentity) -> Self {
        let (cluster_id, follower) = (identity.cluster_id, identity.get_seatless_key());
        let operator = follower.is_none().then_some(identity.operator);
        Self { format_version: LAYOUT_VERSION, cluster_id, operator, follower }
    }
}

/// Returns whether `directory` has an owner file. Fails if it names another node.
fn check_owner(directory: &Path, identity: &NodeIdentity) -> Result<bool, NodeError> {
    let path = directory.join(OWNER_FILE);
    if !path.try_exists()? {
        return Ok(false);
    }
    let (actual, expected): (Owner, _) = (qcx_config::load_toml(&path)?, Owner::new(identity));
    if actual != expected {
        let cause = format!("the data directory belongs to {actual}; this node is {expected}");
        return Err(ConfigError::new_invalid(&path, cause).into());
    }
    Ok(true)
}

pub(crate) fn claim_directory(directory: &Path, identity: &NodeIdentity) -> Result<(), NodeError> {
    if !check_owner(directory, identity)? {
        let path = directory.join(OWNER_FILE);
        qcx_config::save_toml(&path, &Owner::new(identity))?;
        std::fs::set_permissions(path, PermissionsExt::from_mode(PRIVATE_FILE_MODE))?;
    }
    Ok(())
}

/// Refuses the directory of another node, and one with a part of a backup.
pub(crate) fn check_group_directory(
    config: &NodeConfig,
    identity: &NodeIdentity,
    group: GroupId,
) -> Result<(), NodeError> {
    let directory = config.get_group_directory(group);
    let has_owner = check_owner(&directory, identity)?;
    check_restore_is_complete(&directory)?;
    if identity.follower.is_some() && directory.join(WAL_FILE_NAME).try_exists()? {
        return Err(NodeError::VoterDirectory(directory));
    }
    if !has_owner
        && directory.join(WAL_FILE_NAME).try_exists()?
        && !has_unclaimed_groups(&config.data_directory)?
    {
        let cause = format!(
            "the directory holds votes but has no {OWNER_FILE}; copy that file into it from the data \
             directory in which the group last ran"
        );
        return Err(ConfigError::new_invalid(&directory, cause).into());
    }
    Ok(())
}

pub(crate) fn check_restore_is_complete(directory: &Path) -> Result<(), NodeError> {
    match directory.join(RESTORE_MARKER).try_exists()? {
        true => Err(NodeError::IncompleteRestore(directory.into())),
        false => Ok(()),
    }
}

pub(crate) fn join_group_directory(data_directory: &Path, group: GroupId) -> PathBuf {
    data_directory.join(format!("group-{group}"))
}

/// Each replica has its own prefix, so that venues, operators and nodes can share a location.
pub(crate) fn open_objects(
    location: &StorageLocation,
    identity: &NodeIdentity,
    group: GroupId,
) -> std::io::Result<ObjectDirectory> {
    let owner = match identity.get_seatless_key() {
        Some(key) => format!("follower-{key}"),
        None => format!("operator-{}", identity.operator),
    };
    ObjectDirectory::open(location, &format!("{}/{owner}/group-{group}", identity.cluster_id))
}

pub(crate) fn open_archive(
    config: &NodeConfig,
    identity: &NodeIdentity,
    group: GroupId,
) -> std::io::Result<Option<ObjectDirectory>> {
    config
        .archive
        .as_ref()
        .map(|archive| open_objects(&archive.location, identity, group))
        .transpose()
}

fn read_lost_peer(directory: &Path) -> Result<Option<OperatorId>, NodeError> {
    let path = directory.join(RECOVERY_FILE);
    if !path.try_exists()? {
        return Ok(None);
    }
    let RecoveryAuthorization { lost_peer } = qcx_config::load_toml(&path)?;
    Ok(Some(lost_peer))
}

/// Opens the replicas of `identity.groups` in parallel, so that their disk waits overlap.
pub(crate) fn open_replicas(
    config: &NodeConfig,
    identity: &NodeIdentity,
    metrics: &Metrics,
) -> Result<Vec<Replica>, NodeError> {
    let shared_log = (identity.groups.len() > 1 && identity.follower.is_none())
        .then(|| create_shared_log(&config.data_directory))
        .transpose()?;
    let shared_log = shared_log.as_ref();
    std::thread::scope(|scope| {
        let spawn_thread = |&group| {
            scope.spawn(move || open_replica(config, identity, metrics, shared_log, group))
        };
        let threads = Vec::from_iter(identity.groups.iter().map(spawn_thread));
        threads
            .into_iter()
            .map(|thread| {
                thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
            })
            .collect()
    })
}

fn open_replica(
    config: &NodeConfig,
    identity: &NodeIdentity,
    metrics: &Metrics,
    shared_log: Option<&SharedLog>,
    group: GroupId,
) -> Result<Replica, NodeError> {
    let failure_count = metrics.register_archive(group);
    let directory = config.get_group_directory(group);
    qcx_storage::disk::make_private_directory(&directory)?;
    let mut disk: Arc<dyn Disk> = Arc::new(DirectoryDisk::open(&directory)?);
    check_group_directory(config, identity, group)?;
    claim_directory(&directory, identity)?;
    let objects = open_archive(config, identity, group)?;
    let recoveries = load_recoveries(config, identity.cluster_id, group)?;
    objects.iter().try_for_each(|archive| qcx_archive::detect_other_volume(&*disk, archive))?;
    check_stored_epochs(config, identity, group, &*disk, objects.as_ref())?;
    check_log_is_current(&disk, group, &recoveries)?;
    discard_abandoned_files(&disk, &recoveries)?;
    // A group that was added after a recovery has no surviving batch in it.
    let first_reused_height = recoveries.values().copied().filter(|&height| height > 1).min();
    let recoveries = create_archive_recoveries(&recoveries);
    check_old_recoveries(config, identity, group, &disk, objects.as_ref())?;
    disk.remove_file(TRUNCATION_MARKER)?;
    disk.remove_file(qcx_archive::JOIN_MARKER)?;
    let lost_peer = read_lost_peer(&directory)?;
    if let Some((archive, objects)) = config.archive.as_ref().zip(objects) {
        let report_failure = move || failure_count.inc();
        let final_index_page_count = config.replica.history.final_index_page_count;
        let archive = qcx_archive::ArchiveConfig { final_index_page_count, ..archive.clone() };
        disk = Arc::new(ArchivedDisk::start(disk, objects, archive, recoveries, report_failure)?);
    }
    let mut replica_config = config.replica.clone();
    replica_config.execution.verification_time =
        qcx_protocol::signature::estimate_verification_time();
    // About five blocks of each group share a verification, a message and a history write.
    replica_config.execution.certification_interval *=
        (identity.groups.len() as u32 / 5).clamp(1, 12);
    replica_config.execution.is_successor =
        identity.follower.as_ref().is_some_and(|follower| follower.is_successor);
    replica_config.execution.max_relayed_retention_height = first_reused_height.unwrap_or(u64::MAX);
    replica_config.ordering.lost_peer = lost_peer;
    replica_config.history.lookup_cache_bytes /= identity.groups.len();
    replica_config.history.sync_delay_ms *= identity.groups.len().min(8) as u64;
    replica_config.history.scrub_step_interval =
        Some(SCRUB_STEP_INTERVAL * identity.groups.len().min(8) as u32);
    let context = identity.create_replica_context(group);
    Replica::open_with_shared_log(context, replica_config, disk, rand::random(), shared_log)
        .map_err(|cause| NodeError::Replica { directory, cause: cause.into() })
}
