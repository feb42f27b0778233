//! `qcx admin move-shards`

use crate::failure::{Failure, FailureKind};
use crate::proposal_arguments::ProposalArguments;
use crate::report::{Report, join_values};
use crate::session::Session;
use anyhow::{Context, Result, bail, ensure};
use qcx_client::Wait;
use qcx_protocol::event::Action;
use qcx_protocol::shard_move::{GroupDefinition, MovePlan, ReadinessCertificate};
use qcx_protocol::{GroupId, OperatorId};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn propose_move(
    session: &Session,
    selected_groups: &[GroupId],
    proposal: &ProposalArguments,
) -> Result<Report> {
    let topology = session.context.load_topology()?;
    let mut definitions =
        topology.define_groups(session.genesis()).context("topology.toml is invalid")?;
    if let Some(group) = (selected_groups.iter())
        .find(|&&group| definitions.iter().all(|definition| definition.group != group))
    {
        bail!("added_groups of topology.toml lacks group {group}");
    }
    definitions
        .retain(|other| selected_groups.is_empty() || selected_groups.contains(&other.group));
    for GroupDefinition { group, .. } in &definitions {
        let is_unlisted = |&operator: &OperatorId| topology.find_node(*group, operator).is_none();
        if let Some(operator) = OperatorId::ALL.into_iter().find(is_unlisted) {
            bail!("topology.toml lists no node of operator {operator} for group {group}");
        }
    }
    let groups = collect_certificates(session, definitions)?;
    ensure!(!groups.is_empty(), "no added group of topology.toml is waiting for its shards");
    let shards =
        BTreeSet::from_iter(groups.iter().flat_map(|ready| ready.definition.iter_shards()));
    let action = Action::MoveShards(Box::new(MovePlan { groups }));
    proposal.propose_in_shards(session, &Vec::from_iter(shards), super::VENUE_ACCOUNT, action)
}

/// Waits until each group has started or is ready, and returns the certificates of the latter.
fn collect_certificates(
    session: &Session,
    mut definitions: Vec<GroupDefinition>,
) -> Result<Vec<ReadinessCertificate>> {
    let started_at = Instant::now();
    loop {
        let current_groups = session.client.get_status().wait()?.shard_groups;
        definitions.retain(|definition| {
            definition
                .iter_shards()
                .all(|shard| current_groups[usize::from(shard.0)] < definition.group)
        });
        let (mut certificates, mut causes) = (Vec::new(), String::new());
        for definition in &definitions {
            match session.client.poll_readiness(definition.clone()).wait()? {
                Ok(certificate) => certificates.push(certificate),
                Err(missing) => causes += &describe_missing_reports(definition.group, &missing),
            }
        }
        if causes.is_empty() {
            return Ok(certificates);
        }
        if started_at.elapsed() >= session.context.timeout {
            let message = format!(
                "three operators must report each group as ready:{causes}\nA node reports a group \
                 that is `awaiting_shard` and has the same entry in added_groups, if its shards \
                 are in the source group and have rules version 5, if it has the latest committee \
                 change, and if no removed or changed group has had that ID"
            );
            bail!(Failure::new(FailureKind::Unavailable, message));
        }
        std::thread::sleep(READINESS_POLL_INTERVAL);
    }
}

fn describe_missing_reports(group: GroupId, missing: &[(GroupId, OperatorId)]) -> String {
    let lines = missing.chunk_by(|left, right| left.0 == right.0).map(|reports| {
        let operators = Vec::from_iter(reports.iter().map(|&(_, operator)| operator));
        let (source, operators) = (reports[0].0, join_values(&operators));
        format!("\n  group {group}: no report from operators {operators} of source group {source}")
    });
    lines.collect()
}
