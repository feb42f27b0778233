//! Sends an activation of rules only if every node can execute them, because one that cannot stops.

use crate::failure::{Failure, FailureKind};
use crate::session::{CONNECT_POLL_INTERVAL, Session};
use crate::submission::Submission;
use anyhow::Result;
use qcx_client::Wait;
use qcx_protocol::event::Action;
use qcx_protocol::message::NodeVersions;
use qcx_protocol::rules::RulesNumber;
use qcx_protocol::topology::NodeAddress;
use qcx_protocol::{GroupId, OperatorId, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

type NodeReport = (NodeAddress, Option<NodeVersions>);

/// Succeeds if `submissions` are no activation, or if each of them may be sent or has executed.
/// `submissions` is not empty, and an activation is the same event in each.
pub fn check_activation(session: &Session, submissions: &[Submission]) -> Result<()> {
    let Action::ActivateRules { version } = submissions[0].event.action else { return Ok(()) };
    let genesis = session.genesis();
    // Every shard rejects such a version, so it revokes a proposal even while a node is down.
    if version <= genesis.get_initial_rules().into() {
        return Ok(());
    }
    let shards = submissions.iter().map(|submission| session.check_shard(submission.shard));
    let shards = shards.collect::<Result<Vec<_>>>()?;
    let topology = session.client.get_topology().wait()?;
    let reports = fetch_reports(session, &topology.list_shard_groups(genesis, &shards)?)?;
    let list_groups =
        |&shard: &ShardId| Ok((shard, topology.list_shard_groups(genesis, &[shard])?));
    let shard_groups: BTreeMap<_, _> = shards.iter().map(list_groups).collect::<Result<_>>()?;
    let list_causes = |shard| list_blocking_nodes(&shard_groups[&shard], &reports, shard, version);
    let causes = BTreeSet::from_iter(shards.iter().copied().flat_map(list_causes));
    let mut message = format!("not every node reports rules version {version}:");
    message.extend(causes.iter().map(|cause| format!("\n  {cause}")));
    let failure = Failure::new(FailureKind::Error, message);
    for submission in submissions {
        if !list_causes(submission.shard).is_empty() {
            submission.refuse_unless_executed(failure.clone()).wait()?;
        }
    }
    Ok(())
}

/// A node of an added group counts before the move too, because the move may come next.
fn hosts_any_group(node: &NodeAddress, groups: &BTreeSet<GroupId>) -> bool {
    node.groups.iter().any(|group| groups.contains(group))
}

/// Waits until every host of `groups` has reported its versions, or until the command's timeout.
fn fetch_reports(session: &Session, groups: &BTreeSet<GroupId>) -> Result<Vec<NodeReport>> {
    let started_at = Instant::now();
    let is_pending =
        |(node, versions): &NodeReport| versions.is_none() && hosts_any_group(node, groups);
    loop {
        let reports = session.client.list_node_versions().wait()?;
        if !reports.iter().any(is_pending) || started_at.elapsed() >= session.context.timeout {
            return Ok(reports);
        }
        std::thread::sleep(CONNECT_POLL_INTERVAL);
    }
}

/// Describes each host of `shard` that does not report `version`, and each operator without a host.
fn list_blocking_nodes(
    groups: &BTreeSet<GroupId>,
    reports: &[NodeReport],
    shard: ShardId,
    version: RulesNumber,
) -> Vec<String> {
    let hosts = reports.iter().filter(|(node, _)| hosts_any_group(node, groups));
    let unlisted = (OperatorId::ALL.into_iter())
        .filter(|&operator| hosts.clone().all(|(node, _)| node.operator != operator))
        .map(|operator| {
            format!("operator {operator} has no node of shard {shard} in topology.toml")
        });
    let outdated = hosts.clone().filter_map(|(node, versions)| {
        let cause = match versions.map(|versions| versions.latest_rules_version) {
            Some(latest) if latest >= version => return None,
            Some(latest) => format!("has rules versions up to {latest}"),
            None => "did not report its versions".to_owned(),
        };
        Some(format!("operator {} at {} {cause}", node.operator, node.client_address))
    });
    unlisted.chain(outdated).collect()
}
