use crate::context::Context;
use crate::failure::FailureKind;
use crate::report::{Report, join_values};
use anyhow::{Result, ensure};
use qcx_node::{GroupStatus, NodeStatus, ReplicaState};
use qcx_protocol::topology::Topology;
use qcx_protocol::{Committee, Digest, Genesis, GroupId, OperatorId, QUORUM};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// The state of a node of this venue whose status has another format.
const OTHER_RELEASE_STATE: &str = "other_release";

/// Show each node's health, and each operator's leader delay, complaints and exclusion
///
/// The figures come from the nodes' HTTP status endpoints and are not certified. For a local cluster,
/// the exit code is 6 if a group has fewer than 3 serving replicas or a replica lacks history
/// or disk space. With --node, it is 6 unless each node is ready.
#[derive(clap::Args)]
pub struct Arguments {
    /// Ask this status address instead of the local cluster's. Repeat for several nodes
    #[arg(long = "node", value_name = "HOST:PORT")]
    status_addresses: Vec<String>,
}

pub fn run(context: &Context, Arguments { status_addresses }: Arguments) -> Result<Report> {
    let genesis = context.load_genesis()?;
    let chain = context.load_committees(&genesis)?;
    let committee = chain.latest();
    let is_whole_cluster = status_addresses.is_empty();
    let mut rows: Vec<_> =
        status_addresses.iter().map(|address| json!({"status_address": address})).collect();
    if is_whole_cluster {
        ensure!(
            context.is_local_cluster(),
            "this is not a local cluster; pass status addresses as --node"
        );
        for node in &mut context.open_local_cluster()?.nodes {
            rows.push(json!({
                "status_address": node.info.status_address,
                "operator": committee.operators[node.info.operator.index()].name,
                "pid": node.find_pid()?,
                "log_file": node.log_path().display().to_string(),
            }));
        }
    }
    let cluster_id = committee.cluster_id;
    let statuses: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            rows.iter_mut().map(|row| scope.spawn(|| update_node_row(row, cluster_id))).collect();
        threads.into_iter().filter_map(|thread| thread.join().ok()?).collect()
    });

    let operators =
        OperatorId::ALL.map(|operator| describe_operator(committee, operator, &statuses));
    let node_columns = [
        "operator",
        "status_address",
        "state",
        "pid",
        "height",
        "clients",
        "memory_mib",
        "latest_rules_version",
    ];
    let operator_columns =
        ["operator", "responsive", "leader_delay_us", "complaints", "excluded_in_groups"];
    let has_other_release = rows.iter().any(|row| row["state"] == OTHER_RELEASE_STATE);
    let mut report = Report::from_rows("nodes", &node_columns, rows)
        .merge("\n\n", Report::from_rows("operators", &operator_columns, operators.into()));
    if has_other_release {
        report.text += "\n\nA node has another release than this `qcx`, and counts as not ready. \
                        Upgrade the nodes first, or use the `qcx` of their release.";
    }
    if is_whole_cluster {
        let topology = context.open_local_cluster()?.topology;
        return Ok(report.merge("\n\n", describe_availability(&genesis, &topology, &statuses)));
    }
    let ready_count = statuses.iter().filter(|status| status.is_ready).count();
    Ok(Report {
        failure: (ready_count < status_addresses.len()).then_some(FailureKind::Unavailable),
        ..report
    })
}

fn update_node_row(row: &mut Value, cluster_id: Digest) -> Option<NodeStatus> {
    let body = qcx_cluster::fetch_endpoint(row["status_address"].as_str()?, "/status");
    let is_own_node =
        (body.as_ref().ok().and_then(|body| serde_json::from_str::<Value>(body).ok()))
            .is_some_and(|status| status["cluster_id"] == json!(cluster_id));
    let result = body.and_then(|body| Ok(serde_json::from_str::<NodeStatus>(&body)?));
    row["error"] = json!(result.as_ref().err().map(ToString::to_string));
    row["state"] = match &result {
        Ok(status) if status.cluster_id != cluster_id => json!("wrong_cluster"),
        Ok(status) => json!(status.state),
        Err(_) if is_own_node => json!(OTHER_RELEASE_STATE),
        Err(_) if row.get("pid") == Some(&Value::Null) => json!("stopped"),
        Err(_) => json!("unreachable"),
    };
    let status = result.ok().filter(|status| status.cluster_id == cluster_id)?;
    row["operator"] = json!(status.operator_name);
    row["pid"] = json!(status.process_id);
    row["height"] = json!(status.groups.iter().map(|group| group.ordering.committed_height).max());
    row["clients"] = json!(status.client_count);
    row["memory_mib"] = json!(status.memory_bytes >> 20);
    row["latest_rules_version"] = json!(status.latest_rules_version);
    Some(status)
}

/// Reports the worst values that the other operators' replicas observe.
fn describe_operator(
    committee: &Committee,
    operator: OperatorId,
    statuses: &[NodeStatus],
) -> Value {
    let peers = statuses.iter().filter(|status| status.operator != operator);
    let observations = peers
        .flat_map(|status| &status.groups)
        .map(|group| group.ordering.operators[operator.index()]);
    let groups = statuses.iter().flat_map(|status| &status.groups);
    let is_excluded = |group: &&GroupStatus| group.ordering.excluded == Some(operator);
    let count_complaints =
        |group: &GroupStatus| group.ordering.operators[operator.index()].complaint_count;
    let excluded_groups: BTreeSet<_> =
        groups.clone().filter(is_excluded).map(|group| group.group).collect();
    json!({
        "operator": committee.operators[operator.index()].name,
        "responsive": observations.clone().map(|status| status.is_responsive).min(),
        "leader_delay_us": observations.map(|status| status.leader_delay_us).max(),
        "complaints": groups.map(count_complaints).max(),
        "excluded_in_groups": excluded_groups,
    })
}

/// Returns why an operator must act although every group has a quorum of serving replicas.
fn find_warning(statuses: &[NodeStatus]) -> Option<&'static str> {
    let has_replica = |is_match: fn(&GroupStatus) -> bool| {
        statuses.iter().flat_map(|status| &status.groups).any(is_match)
    };
    if has_replica(|replica| replica.history.is_refusing_orders()) {
        Some("a replica refuses orders because a disk is nearly full. Enlarge the volume.")
    } else if has_replica(|replica| {
        replica.history.missing_batch_count > 0 || replica.state == ReplicaState::Backfilling
    }) {
        Some("a replica lacks history. Replace no disk.")
    } else if has_replica(|replica| replica.state == ReplicaState::NoQuorum) {
        Some("a replica sees fewer than two peers vote.")
    } else if has_replica(|replica| replica.state == ReplicaState::VerifyingHistory) {
        Some("a replica has not verified its history yet. Replace no disk.")
    } else {
        None
    }
}

fn describe_availability(
    genesis: &Genesis,
    topology: &Topology,
    statuses: &[NodeStatus],
) -> Report {
    let count_serving = |group: GroupId| {
        let replicas = statuses.iter().flat_map(|status| &status.groups);
        replicas.filter(|replica| replica.group == group && replica.is_serving).count()
    };
    let mut groups = genesis.list_possible_groups();
    groups.retain(|group| topology.nodes.iter().any(|node| node.groups.contains(group)));
    groups.retain(|&group| count_serving(group) < QUORUM);
    let json = json!({"unavailable_groups": groups});
    if groups.is_empty() {
        if let Some(warning) = find_warning(statuses) {
            let text = format!("Every shard has a quorum, but {warning}");
            return Report { text, json, failure: Some(FailureKind::Unavailable) };
        }
        return Report::new("Every shard has a quorum.", json);
    }
    let text = format!("Groups without {QUORUM} ready replicas: {}", join_values(groups));
    Report { text, json, failure: Some(FailureKind::Unavailable) }
}
