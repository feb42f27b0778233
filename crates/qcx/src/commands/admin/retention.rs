//! The proposal of a retention height.

use crate::proposal_arguments::ProposalArguments;
use crate::report::Report;
use crate::session::Session;
use anyhow::{Result, bail, ensure};
use qcx_client::Wait;
use qcx_protocol::event::{Action, HistoryPrefix};
use qcx_protocol::{GroupId, Height};

/// The event must execute in a shard that is still in `group`.
pub fn propose_pruning(
    session: &Session,
    group: GroupId,
    end_height: Height,
    proposal: &ProposalArguments,
) -> Result<Report> {
    let client = &session.client;
    for shard in (0..client.genesis().shard_groups.len() as u16).map(qcx_protocol::ShardId) {
        let is_in_group = || {
            let groups = client.get_status().wait()?.shard_groups;
            anyhow::Ok(groups[usize::from(shard.0)] == group)
        };
        // The client learns of a move when it first reads the shard.
        if !client.genesis().list_groups().contains(&group) || is_in_group()? {
            let height = session.read_shard(shard, || client.get_markets(shard))?.height;
            if is_in_group()? {
                ensure!(
                    end_height <= height,
                    "--below-height exceeds the group's height, {height}"
                );
                let action = Action::PruneHistory(HistoryPrefix { group, end_height });
                return proposal.propose_action(session, shard, super::VENUE_ACCOUNT, action);
            }
        }
    }
    bail!("no shard is in group {group}")
}
