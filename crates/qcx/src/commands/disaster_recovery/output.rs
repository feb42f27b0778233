//! Shows what a plan keeps and what it may lose.

use crate::commands::committee::append_round;
use crate::describe::format_time;
use crate::report::{Report, join_values};
use qcx_operations::recovery::{AnchorProposal, Plan};
use qcx_protocol::{Genesis, GroupId, Height, QUORUM};
use serde_json::json;
use std::ops::RangeInclusive;

/// `omitted_groups` are the hosted groups for which `approve` has cast no vote.
pub fn describe_plan(plan: &Plan, genesis: &Genesis, omitted_groups: &[GroupId]) -> Report {
    let (mut rows, mut lines, mut lost_receipts) = (Vec::new(), Vec::new(), Vec::new());
    for group in genesis.list_possible_groups() {
        let proposal = plan.propose_anchor(group);
        let lost_heights = list_lost_receipt_heights(plan, group, proposal.as_ref());
        lost_receipts
            .extend(lost_heights.iter().map(|height| json!({"group": group, "height": height})));
        let Some(proposal) = proposal else {
            if !lost_heights.is_empty() {
                lines.push(format!(
                    "Group {group}: no node has joined, so all its receipts are lost."
                ));
            }
            continue;
        };
        let can_be_approved = plan.check_expected_votes(group, &proposal).is_ok();
        let missing_heights = plan.find_missing_heights(group);
        let lost_moves = plan.list_lost_moves(group);
        rows.push(json!({
            "group": group,
            "is_lost": plan.lost_groups.contains(&group),
            "surviving_height": proposal.surviving_height,
            "may_lose_receipts": proposal.may_lose_receipts || !can_be_approved || !lost_heights.is_empty(),
            "last_header_time": format_time(proposal.parent.get_time()),
            "missing_heights": missing_heights,
            "lost_moves": lost_moves,
            "live_logs": plan.count_live_logs(group),
            "approvals": plan.count_votes(group),
        }));
        lines.push(format!("Group {group}: {}.", describe_loss(plan, group, &proposal)));
        for (shard, destination) in &lost_moves {
            lines.push(format!(
                "  Shard {shard} stays in group {destination}, with the effects of all its receipts. Lookups \
                 between that height and its move answer `pruned`."
            ));
        }
        if let Some((first, last)) = missing_heights.map(RangeInclusive::into_inner) {
            lines.push(format!(
                "  No participant has all batches from height {first} to {last}. Their effects survive, but \
                 lookups of the missing ones fail, and /ready fails, until `qcx salvage --from` adds a copy."
            ));
        }
        for height in lost_heights {
            lines.push(format!(
                "  No participant can execute the block of the receipt at height {height}."
            ));
        }
    }
    if !omitted_groups.is_empty() {
        lines.push(format!(
            "This node has no vote in the groups {}, because it has no live log or cannot confirm their \
             heights. It still applies the plan.",
            join_values(omitted_groups)
        ));
    }
    let seats = Vec::from_iter(plan.participants.keys());
    lines.push(format!(
        "Seats that joined: {}. Each group needs {QUORUM} approvals.",
        join_values(&seats)
    ));
    let columns = ["group", "surviving_height", "last_header_time", "live_logs", "approvals"];
    let fields =
        json!({"seats": seats, "lost_receipts": lost_receipts, "omitted_groups": omitted_groups});
    let report = Report::from_rows("groups", &columns, rows)
        .merge("\n", Report::new(lines.join("\n"), fields));
    append_round(report, &plan.round)
}

/// Returns the heights of the plan's receipts of `group` whose blocks `proposal` does not keep.
fn list_lost_receipt_heights(
    plan: &Plan,
    group: GroupId,
    proposal: Option<&AnchorProposal>,
) -> Vec<Height> {
    let headers = plan.receipt_headers.iter().map(|signed| signed.header);
    headers
        .filter(|header| header.group == group)
        .filter(|header| !proposal.is_some_and(|proposal| proposal.parent.includes_header(header)))
        .map(|header| header.height)
        .collect()
}

fn describe_loss(plan: &Plan, group: GroupId, proposal: &AnchorProposal) -> String {
    let loss = format!("receipts above height {} may be lost", proposal.surviving_height);
    if let Err(error) = plan.check_expected_votes(group, proposal) {
        format!("cannot be approved yet, because {error}")
    } else if plan.lost_groups.contains(&group) && plan.count_live_logs(group) >= QUORUM {
        format!(
            "{loss}. It has {QUORUM} live logs, so a plan without --lost-group {group} may lose none"
        )
    } else if plan.lost_groups.contains(&group)
        || !list_lost_receipt_heights(plan, group, Some(proposal)).is_empty()
    {
        loss
    } else if proposal.may_lose_receipts {
        format!("{loss} if an earlier plan, whose anchor follows that height, said so")
    } else if plan.count_votes(group) < QUORUM {
        format!("no receipt is lost once {QUORUM} operators approve")
    } else {
        "no receipt is lost".to_owned()
    }
}
