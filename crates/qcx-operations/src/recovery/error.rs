//! Why a plan is invalid, or a step refuses it. Each refusal names its remedy.

use crate::signing_record::SigningError;
use qcx_consensus::ConsensusError;
use qcx_protocol::committee::CertificateError;
use qcx_protocol::{Digest, Epoch, GroupId, Height, OperatorId, QUORUM, ShardId};
use qcx_replica::ReplicaError;
use std::fmt;

/// A failure of a `RecoveryNode`, such as an unreadable key file.
pub type NodeFailure = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    #[error(
        "format_version is {actual}; expected {expected}. Finish a plan with the release that began it"
    )]
    FormatVersion { actual: u32, expected: u32 },
    #[error("cluster_id is {actual}; expected {expected}")]
    ClusterId { actual: Digest, expected: Digest },
    #[error("operator {seat} is not named {expected_name:?}")]
    OperatorName { seat: OperatorId, expected_name: String },
    #[error("committee.toml has other changes after epoch {0}")]
    OtherChanges(Epoch),
    #[error("the new keys of operator {seat} are invalid: {cause}; start a new plan")]
    InvalidKeys { seat: OperatorId, cause: CertificateError },
    #[error(
        "the plan continues from height {height} of group {group}, but its certificates do not prove that height"
    )]
    UnprovenHeight { group: GroupId, height: Height },
    #[error(
        "the entry of operator {seat} for group {group} lacks that operator's signature, so the plan was \
         altered. Use an unaltered copy, or start a new plan. If this one has an approval, abandon it first"
    )]
    AlteredEntry { seat: OperatorId, group: GroupId },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Consensus(#[from] ConsensusError),
}

/// Tells the operators to restore the backup of a participant that holds the anchor's parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyRemedy {
    pub group: GroupId,
    pub holders: Vec<OperatorId>,
    /// Without this limit, the restore would add the archived batches above the parent.
    pub below_height: Option<Height>,
    pub is_group_lost: bool,
    pub has_approval: bool,
}

impl fmt::Display for CopyRemedy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { group, holders, below_height, is_group_lost, has_approval } = self;
        write!(formatter, "restore group {group} from a backup of {}", format_operators(holders))?;
        if let Some(height) = below_height {
            write!(formatter, " with --below-height {height}")?;
        }
        formatter.write_str(match (has_approval, is_group_lost) {
            (true, _) => ", abandon this plan, and start a new one",
            (false, true) => ", and join again",
            (false, false) => {
                ", and join again. A restored directory has no live log, so first try to start the \
                 nodes, let that group catch up, and join again"
            }
        })
    }
}

fn format_operators(seats: &[OperatorId]) -> String {
    // A merged tip has no holder.
    if seats.is_empty() {
        return "the operator with the newest disk".to_owned();
    }
    Vec::from_iter(seats.iter().map(|seat| format!("operator {seat}"))).join(" or ")
}

fn format_lost_groups(groups: &[GroupId]) -> String {
    match groups {
        [] => "no --lost-group".to_owned(),
        _ => format!(
            "--lost-group {}",
            Vec::from_iter(groups.iter().map(GroupId::to_string)).join(",")
        ),
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("the plan is invalid: {0}")]
    InvalidPlan(#[from] PlanError),
    #[error("group {0} is neither in the genesis nor an added group of topology.toml")]
    UnknownGroup(GroupId),
    #[error("topology.toml is invalid: {0}")]
    Topology(#[from] qcx_protocol::topology::TopologyError),
    #[error(
        "the plan has {}, but this command has {}. Pass the plan's option if you accept that loss. To add a \
         group, join again with it; to remove one, start a new plan",
        format_lost_groups(.planned), format_lost_groups(.given)
    )]
    LostGroupsDiffer { planned: Vec<GroupId>, given: Vec<GroupId> },
    #[error(
        "{count} operators have joined for group {group}; {QUORUM} are required. A node without a backup \
         joins with an empty data directory"
    )]
    TooFewParticipants { group: GroupId, count: usize },
    #[error(
        "group {group} has {count} live logs; {QUORUM} are required in order to lose no receipt. Let the \
         operators with an intact directory join. If there are none, join and approve with --lost-group {group}"
    )]
    TooFewLiveLogs { group: GroupId, count: usize },
    #[error(
        "the plan lacks the block of this command's receipt at height {height} of group {group}. Let that \
         group's intact disks join; a snapshot is not intact. If there are none, join and approve with \
         --lost-group {group}. Omit a receipt that an earlier recovery has lost"
    )]
    UndeclaredLoss { group: GroupId, height: Height },
    #[error(
        "the live logs of group {group} name a certified block that no participant can execute. Let every \
         operator join again, which combines the logs, and then the one with the newest disk. If this error remains, \
         start the nodes, let that group catch up, and join again. If it cannot, join and approve with --lost-group {group}"
    )]
    UnexecutableBlock { group: GroupId },
    #[error(
        "operator {seat} holds height {height} of group {group}, which an earlier plan abandoned. Keep that \
         disk. To continue from it, start a new plan without {}, which applied that plan. Otherwise, move \
         it away and join again",
        format_operators(.holders)
    )]
    ForkedDisk { seat: OperatorId, group: GroupId, height: Height, holders: Vec<OperatorId> },
    #[error(
        "the directory of group {group} holds the chain from before the recovery of epoch {epoch}. Move it \
         away, and restore a backup or join with an empty directory"
    )]
    AbandonedDisk { group: GroupId, epoch: u64 },
    #[error(
        "the plan continues from height {height} of group {group}, which the recovery of epoch {epoch} \
         abandoned. Let {} copy recoveries.toml, and restore a backup or join with an empty directory",
        format_operators(.holders)
    )]
    AbandonedParent { group: GroupId, height: Height, epoch: u64, holders: Vec<OperatorId> },
    #[error(
        "only {count} of the operators can catch up to height {height} of group {}, because the other disks \
         end before epoch {min_epoch}. On those nodes, {remedy}",
        .remedy.group
    )]
    RetiredCommittee { count: usize, height: Height, min_epoch: Epoch, remedy: CopyRemedy },
    #[error(
        "only {count} of the operators can catch up to height {height} of group {}, because the other disks \
         end before a gap in its history. On those nodes, {remedy}",
        .remedy.group
    )]
    HistoryGap { count: usize, height: Height, remedy: CopyRemedy },
    #[error(
        "a node cannot check and store group {}, because the plan lacks the blocks from its height {stored_height} \
         to height {height}. Let {} join again. If this error remains, on the nodes that are behind, {remedy}",
        .remedy.group, format_operators(&.remedy.holders)
    )]
    MissingBlocks { stored_height: Height, height: Height, remedy: CopyRemedy },
    #[error(
        "group {source_group} may have lost the move of shard {shard} to group {destination}. Keep the directories of \
         group {destination}. Two operators need its final states and a batch: start its nodes until they have, or \
         restore its newest backup on two operators' nodes. Group {source_group} needs a newer backup, or any backup \
         and --lost-group {source_group}. Then join again. Only if no disk or backup has both, empty the \
         directories of group {destination} on all nodes, and start a new plan"
    )]
    LostMove { source_group: GroupId, shard: ShardId, destination: GroupId },
    #[error(
        "an earlier recovery has lost the move of shard {shard} out of group {source_group}, and no participant \
         has the group to which it moved. Restore a backup of that group on two operators' nodes, and join again. \
         Without one, the shard can continue only from before that recovery: back up group {source_group}, restore \
         it with --below-height one above its height in recoveries.toml, and join with --lost-group {source_group}"
    )]
    LostDestination { source_group: GroupId, shard: ShardId },
    #[error(
        "group {source_group} has lost the move of shard {shard}, which had credited a transfer from shard \
         {source_shard} whose debit fewer than two operators report. On two operators' nodes, restore the newest \
         backups of group {source_group} and of that shard's group, and join again. If no backup has that debit, \
         every state of group {destination} holds funds that shard {source_shard} holds too, so no plan can keep its \
         receipts: back them up for the settlement, empty the directories of group {destination} on all nodes, and \
         start a new plan with --lost-group {destination}"
    )]
    UnbackedFinalState {
        source_group: GroupId,
        shard: ShardId,
        source_shard: ShardId,
        destination: GroupId,
    },
    #[error(
        "group {group} credited a transfer at height {height}, but its debit at height {source_height} of group \
         {source_group} is lost. Restore a newer backup of group {source_group}, or pass the debit's receipt \
         with --receipt. Otherwise group {group} counts as lost, even with intact disks, and loses its receipts \
         from that height on: back up each intact directory, restore group {group} on all nodes with \
         --below-height {height}, and start a new plan with --lost-group {group}"
    )]
    UnbackedCredit { group: GroupId, height: Height, source_group: GroupId, source_height: Height },
    #[error(
        "group {group} credited a transfer without a receipt at height {height}, and fewer than two operators \
         report its debit. On two operators' nodes, restore the newest backup of group {source_group}, and join \
         again. If no backup has that debit, group {group} counts as lost, even with intact disks, and loses its \
         receipts from that height on: back up each intact directory, restore group {group} on all nodes with \
         --below-height {height}, and start a new plan with --lost-group {group}"
    )]
    UnreportedDebit { group: GroupId, height: Height, source_group: GroupId },
    #[error(
        "group {group} credited a transfer whose debit fewer than two operators report, and its history lacks \
         the batch at height {missing_height}, so the credit cannot be checked. On two operators' nodes, restore \
         group {source_group} from its newest backup, and join again. If no backup has that debit, add the older \
         batches of group {group} with `qcx salvage --from`"
    )]
    UnconfirmedDebit { group: GroupId, source_group: GroupId, missing_height: Height },
    #[error(
        "the plan would abandon the archived batches of group {group} from height {height} on. On every node, \
         move that group's directory away, run `qcx restore {location} --group {group}`, and start a new plan. \
         To give up those batches, add --below-height {height}. If no checkpoint lets a restore reach them, \
         restore a backup with that option instead"
    )]
    NewerArchive { group: GroupId, height: Height, location: String },
    #[error(
        "the plan begins epoch {new_epoch}, but a moved shard may have used the sequence numbers of all epochs \
         up to {used_epoch}. Abandon this plan, which raises the epoch, and start a new one"
    )]
    UsedEpoch { new_epoch: Epoch, used_epoch: u64 },
    #[error("no node of group {0} has joined the plan")]
    AbsentGroup(GroupId),
    #[error(
        "this node holds height {own_height} of group {group}, but the plan continues from height {height} \
         without that block. Start a new plan that this node joins"
    )]
    OwnBlockOmitted { group: GroupId, own_height: Height, height: Height },
    #[error(
        "this node holds batches of group {0}, but the plan has none. Start a new plan that this node joins"
    )]
    OwnBatchesOmitted(GroupId),
    #[error(
        "the plan does not list the tip that this node's directory of group {0} holds now. Join again, or start \
         a new plan if this one has an approval"
    )]
    OutdatedEntry(GroupId),
    #[error(
        "the plan has an approval, so it cannot change; start this node on an empty data directory after the \
         others have applied the plan"
    )]
    ApprovedPlan,
    #[error(
        "the plan has an approval, so it takes no further lost group or receipt; abandon it, and start a new one"
    )]
    ApprovedOptions,
    #[error("this operator has not joined the plan")]
    NotJoined,
    #[error("the plan does not list this operator's new keys")]
    OtherKeys,
    #[error("this node has approved another version of the plan; apply or abandon that version")]
    OtherVersionApproved,
    #[error("too few approvals: {0}")]
    UncertifiedRotation(CertificateError),
    #[error("group {group} has too few approvals: {cause}")]
    UncertifiedAnchor { group: GroupId, cause: ConsensusError },
    #[error("this node has already applied the plan")]
    AlreadyApplied,
    #[error("this node has begun to apply the plan to group {0}; repeat `apply`")]
    InterruptedApplication(GroupId),
    #[error("group {group}: {cause}")]
    Disk { group: GroupId, cause: ReplicaError },
    #[error(transparent)]
    Signing(#[from] SigningError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Node(#[from] NodeFailure),
}

impl RecoveryError {
    /// Returns the conversion of a failure to read or write the disk of `group`.
    pub(super) fn from_disk<E: Into<ReplicaError>>(group: GroupId) -> impl Fn(E) -> Self {
        move |cause| Self::Disk { group, cause: cause.into() }
    }
}
