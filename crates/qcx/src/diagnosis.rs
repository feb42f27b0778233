//! Derives causes and the remaining fault tolerance from two samples of one node's status.

use qcx_node::{GroupStatus, NodeStatus, ReplicaState};
use qcx_protocol::{GroupId, OperatorId, QUORUM};
use qcx_replica::ordering::ClockStatus;
use serde::Serialize;
use std::time::Duration;

/// An operator whose views take this long is slow even if too few peers remain to exclude it.
const SLOW_LEADER_DELAY_US: u64 = 500_000;
/// An exclusion with shorter views is left from a restart, or costs the clients little.
const SLOW_EXCLUDED_LEADER_DELAY_US: u64 = 100_000;
/// The thresholds of the alerts `QcxConsensusTimeAhead` and `QcxDiskAlmostFull`.
const MAX_LOG_CLOCK_LEAD_MS: i64 = 5000;
const MIN_DISK_HEADROOM_BYTES: u64 = 4 << 30;

/// In descending order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    NodeDown,
    Diverged,
    Equivocation,
    Unreachable,
    BrokenLink,
    ClockUnconfirmed,
    DiskUnresponsive,
    NotVoting,
    ShardMissing,
    Stalled,
    Lagging,
    DiskFull,
    ConsensusTimeAhead,
    Slow,
    ClockSkew,
    DiskAlmostFull,
    AuditBaseMissing,
    HistoryIncomplete,
    VerifyingHistory,
}

#[derive(Serialize)]
pub struct Problem {
    pub cause: Cause,
    /// The name of the operator who must act, if it is one.
    pub operator: Option<String>,
    pub groups: Vec<GroupId>,
    /// Its figures are those of the first group.
    pub description: String,
}

#[derive(Serialize)]
pub struct Diagnosis {
    pub problems: Vec<Problem>,
    /// In the worst group. `None` if fewer than three of its replicas vote.
    pub tolerated_fault_count: Option<usize>,
    /// Every group keeps a quorum of sound replicas without this node.
    pub is_restart_safe: bool,
    /// Those replicas also hold all history.
    pub is_disk_replacement_safe: bool,
}

type Finding = (Cause, Option<OperatorId>, String);

pub fn diagnose_node(earlier: &NodeStatus, status: &NodeStatus) -> Diagnosis {
    let elapsed_seconds = status.uptime_seconds - earlier.uptime_seconds;
    let (own, mut problems) = (status.operator, Vec::<Problem>::new());
    let (mut tolerated_fault_counts, mut is_restart_safe) = (Vec::new(), true);
    for (earlier, group) in earlier.groups.iter().zip(&status.groups) {
        let is_active = group.ordering.view > earlier.ordering.view;
        let mut findings = diagnose_replica(status, group);
        findings.extend(diagnose_progress(own, earlier, group, elapsed_seconds));
        findings.extend(
            OperatorId::ALL.into_iter().flat_map(|id| diagnose_operator(own, group, id, is_active)),
        );
        // Heartbeats that wait in a queue look like clocks that are behind.
        if findings
            .iter()
            .any(|&(cause, operator, _)| (cause, operator) == (Cause::Lagging, Some(own)))
        {
            findings.retain(|(cause, ..)| {
                !matches!(cause, Cause::ClockSkew | Cause::ConsensusTimeAhead)
            });
        }
        let count_operators = |causes: &[Cause], ignored: Option<OperatorId>| {
            let is_affected = |id| {
                findings
                    .iter()
                    .any(|(cause, operator, _)| causes.contains(cause) && *operator == Some(id))
            };
            OperatorId::ALL
                .into_iter()
                .filter(|&id| Some(id) != ignored && !is_affected(id))
                .count()
        };
        let absent = [
            Cause::Diverged,
            Cause::Unreachable,
            Cause::ClockUnconfirmed,
            Cause::DiskUnresponsive,
            Cause::NotVoting,
            Cause::ShardMissing,
        ];
        let unsound = [
            &absent[..],
            &[Cause::Equivocation, Cause::BrokenLink, Cause::DiskFull, Cause::Slow, Cause::Lagging],
        ]
        .concat();
        let has_quorum = count_operators(&absent, None) >= QUORUM;
        tolerated_fault_counts
            .push(has_quorum.then(|| count_operators(&unsound, None).saturating_sub(QUORUM)));
        is_restart_safe &= count_operators(&unsound, Some(own)) >= QUORUM;
        for (cause, operator, description) in findings {
            let operator = operator.map(|id| {
                status.operator_names.get(id.index()).cloned().unwrap_or_else(|| id.to_string())
            });
            match problems
                .iter_mut()
                .find(|other| other.cause == cause && other.operator == operator)
            {
                Some(problem) => problem.groups.push(group.group),
                None => problems.push(Problem {
                    cause,
                    operator,
                    groups: vec![group.group],
                    description,
                }),
            }
        }
    }
    problems.sort_by_key(|problem| problem.cause);
    let have_peers_history = status.groups.iter().all(|group| {
        own.peers().iter().all(|peer| group.ordering.operators[peer.index()].has_complete_history)
    });
    Diagnosis {
        problems,
        tolerated_fault_count: tolerated_fault_counts.into_iter().min().flatten(),
        is_restart_safe,
        is_disk_replacement_safe: is_restart_safe && have_peers_history,
    }
}

/// Names the first condition of readiness that each of a follower's groups fails.
pub fn diagnose_follower(status: &NodeStatus) -> Vec<Problem> {
    let problems = status.groups.iter().filter_map(|group| {
        let (cause, description) = match group.state {
            ReplicaState::Ready => return None,
            _ if !status.is_disk_responsive => (Cause::DiskUnresponsive, "The disk has completed no write for 5 s."),
            _ if group.connected_peers.is_empty() => (Cause::Unreachable, "No source accepts a connection. Check topology.toml, the firewalls, and that the sources' followers.toml lists this node's TLS key."),
            ReplicaState::Backfilling => (Cause::HistoryIncomplete, "The follower is still copying history."),
            ReplicaState::VerifyingHistory => (Cause::VerifyingHistory, "The follower is still reading, listing or indexing its history. If that lasts, check its archive."),
            ReplicaState::DiskFull => (Cause::DiskFull, "The disk is nearly full. Enlarge the volume."),
            _ => (Cause::Stalled, "The follower is over 1 s behind its sources, or none of them is ready."),
        };
        Some(Problem { cause, operator: None, groups: vec![group.group], description: description.into() })
    });
    problems.collect()
}

/// Returns the findings whose condition holds.
fn select_findings<const N: usize>(
    operator: Option<OperatorId>,
    checks: [(bool, Cause, String); N],
) -> Vec<Finding> {
    let failed = checks.into_iter().filter(|(has_failed, ..)| *has_failed);
    failed.map(|(_, cause, description)| (cause, operator, description)).collect()
}

/// Checks what only the replica's own node knows.
fn diagnose_replica(status: &NodeStatus, group: &GroupStatus) -> Vec<Finding> {
    let GroupStatus { ordering, execution, history, checkpoints, .. } = group;
    let has_peers = group.connected_peers.len() + 1 >= QUORUM;
    let is_clock_unconfirmed = has_peers && !ordering.clock.is_synchronized;
    let voting_cause = if checkpoints.is_downloading {
        "It is downloading a checkpoint."
    } else if has_peers {
        "It is catching up. After a lost disk, it also needs all three peers and their history."
    } else {
        "It needs two peers."
    };
    let headroom_bytes = status.disk_headroom_bytes.unwrap_or(u64::MAX);
    select_findings(Some(status.operator), [
        (execution.has_diverged, Cause::Diverged, "Its results differ from two peers'. Follow the runbook of QcxReplicaDiverged.".into()),
        (is_clock_unconfirmed, Cause::ClockUnconfirmed, "It does not vote, because the clocks disagree. Correct them, or start the fourth node.".into()),
        (!status.is_disk_responsive, Cause::DiskUnresponsive, "Its disk has completed no write for 5 s.".into()),
        (!ordering.is_voting && !is_clock_unconfirmed, Cause::NotVoting, format!("It does not vote. {voting_cause}")),
        (group.is_shard_missing, Cause::ShardMissing, "It lacks its shards, which may be frozen in their source groups. Check its connection to this operator's nodes of those groups, and complete an approved move with `qcx submit`.".into()),
        (!history.is_disk_full && headroom_bytes < MIN_DISK_HEADROOM_BYTES, Cause::DiskAlmostFull, format!("It refuses orders after {} MiB more. Enlarge the volume.", headroom_bytes >> 20)),
        (execution.is_final_state_missing && history.missing_batch_count == 0, Cause::HistoryIncomplete, "It lacks the final state of a moved shard.".into()),
        (history.is_audit_base_missing, Cause::AuditBaseMissing, format!("Replace no other disk: {}.", qcx_replica::checkpoints::AUDIT_BASE_REMEDY)),
        (group.state == ReplicaState::VerifyingHistory, Cause::VerifyingHistory, "It is still reading, listing or indexing its history. If that lasts, check its archive.".into()),
    ])
}

fn diagnose_progress(
    own: OperatorId,
    earlier: &GroupStatus,
    group: &GroupStatus,
    elapsed_seconds: f64,
) -> Vec<Finding> {
    let GroupStatus { ordering, history, .. } = group;
    let is_stalled = ordering.committed_height == earlier.ordering.committed_height
        && ordering.pending_request_count.min(earlier.ordering.pending_request_count) > 0;
    let lead_ms = ordering.clock.log_clock_lead_ms.unwrap_or(0);
    let mut findings = select_findings(
        None,
        [
            (
                is_stalled,
                Cause::Stalled,
                format!("{} requests wait, and no block commits.", ordering.pending_request_count),
            ),
            (
                lead_ms > MAX_LOG_CLOCK_LEAD_MS,
                Cause::ConsensusTimeAhead,
                format!(
                    "Consensus time is {lead_ms} ms ahead of the wall clocks, so orders expire early."
                ),
            ),
        ],
    );
    let missing_count = history.missing_batch_count;
    if missing_count > 0 {
        let copied_count = earlier.history.missing_batch_count.saturating_sub(missing_count);
        let seconds = (missing_count as f64 / copied_count as f64 * elapsed_seconds).ceil();
        let estimate = Duration::try_from_secs_f64(seconds).map_or_else(
            |_| "None has just arrived: check its free space and the peers' archives.".to_owned(),
            |duration| {
                format!(
                    "At the current rate, the copy ends in {}.",
                    humantime::format_duration(duration)
                )
            },
        );
        let description =
            format!("It lacks {missing_count} batches. {estimate} Replace no other disk.");
        findings.push((Cause::HistoryIncomplete, Some(own), description));
    }
    findings
}

/// Checks what the replica of `own` observes of `operator`, which may be the same. Unless the group
/// `is_active`, the leader delays can be of any age.
fn diagnose_operator(
    own: OperatorId,
    group: &GroupStatus,
    operator: OperatorId,
    is_active: bool,
) -> Vec<Finding> {
    let GroupStatus { ordering, history, .. } = group;
    let (observed, is_peer) = (&ordering.operators[operator.index()], operator != own);
    let is_reachable = !is_peer || group.connected_peers.contains(&operator);
    let is_voting = is_reachable && observed.is_responsive;
    // Before its move, no replica of an added group executes.
    let is_lagging = observed.is_lagging && group.execution.is_ready;
    let is_excluded = ordering.excluded == Some(operator);
    let max_delay_us =
        if is_excluded { SLOW_EXCLUDED_LEADER_DELAY_US } else { SLOW_LEADER_DELAY_US };
    let is_slow = is_active && observed.leader_delay_us >= max_delay_us;
    let is_disk_full =
        if is_peer { history.full_disk_peers.contains(&operator) } else { history.is_disk_full };
    // A link counts once, for its lower seat, which opens the connection.
    let unlinked_peer = group.connected_peers.iter().find(|&&other| {
        let is_silent = observed.silent_peers[other.index()]
            || ordering.operators[other.index()].silent_peers[operator.index()];
        is_peer && is_reachable && other > operator && is_silent
    });
    let unlinked_seat = unlinked_peer.map_or(0, |peer| peer.index());
    let skew_description = describe_clock_skew(&ordering.clock, operator).filter(|_| is_reachable);
    select_findings(Some(operator), [
        (group.equivocators.contains(&operator), Cause::Equivocation, "It has signed conflicting statements. Save the proof with `qcx evidence export`.".into()),
        (!is_reachable, Cause::Unreachable, "This node has no connection to it. It is down, or a firewall or topology.toml is wrong.".into()),
        (is_peer && is_reachable && !is_voting, Cause::NotVoting, format!("It is connected but does not vote. It is at height {} of {}.", observed.committed_height, ordering.committed_height)),
        (is_voting && is_lagging, Cause::Lagging, "It signs results over 1 s late, or not at all. It should check its CPU, disk and network, and run `qcx doctor`.".into()),
        (is_disk_full, Cause::DiskFull, "Its disk is full, and two full disks make every node refuse orders. It must enlarge the volume.".into()),
        (is_voting && is_slow, Cause::Slow, format!("It is a slow leader, with views of {} ms. It should check its fsync time, CPU and network.", observed.leader_delay_us / 1000)),
        (unlinked_peer.is_some(), Cause::BrokenLink, format!("It has no connection to the operator of seat {unlinked_seat}. Both should check their firewall and topology.toml.")),
        (skew_description.is_some(), Cause::ClockSkew, skew_description.unwrap_or_default()),
        (is_peer && is_voting && !observed.has_complete_history, Cause::HistoryIncomplete, "It votes, and is still copying or verifying history. Replace no other disk.".into()),
    ])
}

/// If two clocks differ from the median, no majority shows which ones are right.
fn describe_clock_skew(clock: &ClockStatus, operator: OperatorId) -> Option<String> {
    let skews_ms = OperatorId::ALL.map(|other| clock.find_excessive_skew(other));
    let own_skew_ms = clock.skews_ms[operator.index()]?;
    if skews_ms.iter().flatten().count() < 2 {
        let skew_ms = skews_ms[operator.index()]?;
        return Some(format!("Its wall clock differs from the others' by {skew_ms:+} ms."));
    }
    let differences_ms = clock.skews_ms.iter().flatten().map(|skew_ms| own_skew_ms - skew_ms);
    Some(format!(
        "No three wall clocks agree, and this one is {:+} ms from the farthest. Compare it with a time server.",
        differences_ms.max_by_key(|difference_ms| difference_ms.abs())?
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_skewed_seats(skews_ms: [i64; 4]) -> Vec<usize> {
        let clock = ClockStatus { skews_ms: skews_ms.map(Some), ..ClockStatus::default() };
        let operators = OperatorId::ALL.into_iter();
        let skewed = operators.filter(|&operator| describe_clock_skew(&clock, operator).is_some());
        skewed.map(|operator| operator.index()).collect()
    }

    #[test]
    fn two_clocks_against_two_are_all_reported() {
        assert_eq!(list_skewed_seats([0, 0, 60_000, 60_000]), [0, 1, 2, 3]);
        assert_eq!(list_skewed_seats([0, 0, -60_000, 0]), [2]);
    }
}
