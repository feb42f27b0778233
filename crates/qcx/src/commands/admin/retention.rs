//! The proposal of a retention height.

use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Context, Result, ensure};
use qcx_client::Wait;
use qcx_protocol::event::{Action, HistoryPrefix};
use qcx_protocol::{GroupId, Height, ShardId};

/// The event executes in a shard of `group`. If all have moved away, it executes in one of them,
/// whose replicas pass it on to `group`.
pub fn propose_pruning(
    session: &Session,
    group: GroupId,
    end_height: Height,
    proposal: &ProposalArguments,
) -> Result<Report> {
    let (client, topology) = (&session.client, session.context.load_topology()?);
    let definitions =
        topology.define_groups(session.genesis()).context("topology.toml is invalid")?;
    let definition = definitions.iter().find(|definition| definition.group == group);
    let shards = match definition {
        Some(definition) => definition.iter_shards().collect(),
        None => session.genesis().list_shards(group),
    };
    // The file may predate an added group, so that `shards` are only the possible ones.
    let has_exact_shards = definition.is_some() || !group.is_added();
    let get_group =
        |shard: ShardId| anyhow::Ok(client.get_status().wait()?.shard_groups[usize::from(shard.0)]);
    let mut selected_shard = None;
    for shard in shards {
        // The client learns of a move when it first reads the shard.
        let height = session.read_shard(shard, || client.get_markets(shard))?.height;
        let current_group = get_group(shard)?;
        if current_group == group {
            ensure!(end_height <= height, "--below-height exceeds the group's height, {height}");
            selected_shard = Some(shard);
            break;
        } else if current_group > group && has_exact_shards {
            selected_shard.get_or_insert(shard);
        }
    }
    let shard = selected_shard.with_context(|| format!("no shard is in group {group}"))?;
    let action = Action::PruneHistory(HistoryPrefix { group, end_height });
    proposal.propose_action(session, shard, super::VENUE_ACCOUNT, action)
}
