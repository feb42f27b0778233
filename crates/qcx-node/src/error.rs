//! Failures that prevent a node from starting, or stop it.

use qcx_protocol::GroupId;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] qcx_config::ConfigError),
    #[error("groups lists group {0}, which is not in the genesis")]
    UnknownGroup(GroupId),
    #[error("group {0} is in the genesis, so it is not an added group")]
    NotAdded(GroupId),
    #[error(
        "the directories of groups {0} and {1} are both empty; add one group at a time to a node that has data"
    )]
    SeveralNewGroups(GroupId, GroupId),
    #[error("invalid configuration: {0}")]
    InvalidFollower(&'static str),
    #[error("{0} holds a voter's write-ahead log; give the follower its own data directory")]
    VoterDirectory(PathBuf),
    #[error("this node is a follower, so it has no seat and needs no such step")]
    NoSeat,
    #[error("this node does not host group {0}")]
    GroupNotHosted(GroupId),
    #[error("seat {0} is this node's own; name the other operator that has lost its disk")]
    OwnSeat(qcx_protocol::OperatorId),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("data directory {0} is not empty; a replica is initialized only once")]
    AlreadyInitialized(PathBuf),
    #[error("{location} holds no backup of group {group} for this node's cluster and operator")]
    MissingBackup { location: qcx_archive::StorageLocation, group: GroupId },
    #[error("{0} is not empty; move it away, and restore into an empty directory")]
    RestoreTargetNotEmpty(PathBuf),
    #[error("the restore into {0} is incomplete; repeat `qcx restore`, or delete that directory")]
    IncompleteRestore(PathBuf),
    #[error(
        "the directory of group {group} precedes the disaster recovery of epoch {epoch}; run `qcx disaster-recovery apply`, or move the directory away"
    )]
    MissedRecovery { group: GroupId, epoch: u64 },
    #[error(
        "this operator has approved the recovery plan {plan_id}, so the former chain must not commit another block; run `qcx disaster-recovery apply` with that plan or a later one. If the others have applied one, copy their committee.toml and recoveries.toml"
    )]
    UnappliedApproval { plan_id: String },
    #[error("group {group}: {cause}")]
    Group { group: GroupId, cause: io::Error },
    #[error("cannot open the replica in {directory}: {cause}")]
    Replica { directory: PathBuf, cause: Box<qcx_replica::ReplicaError> },
    #[error("the open file limit is {limit}; this node needs at least {required} (ulimit -n)")]
    FileLimit { limit: usize, required: usize },
    #[error("QCX_LOG is not a valid log filter: {0}")]
    LogFilter(String),
    #[error("a stage halted the node: {0}")]
    Halted(String),
    #[error("thread {thread} panicked: {message}")]
    Panicked { thread: String, message: String },
    #[error(transparent)]
    SharedLog(#[from] qcx_storage::LogError),
    #[error(transparent)]
    Io(#[from] io::Error),
}
