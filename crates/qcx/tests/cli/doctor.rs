//! `qcx doctor` asks one node, and names the causes at all four operators.

use crate::backup::{archive_first_segments, start_cluster};
use crate::harness::*;
use crate::history::{resume_backfill, start_cluster_with_suspended_backfill, wait_for_status};
use qcx_cluster::{Cluster, Node};
use serde_json::{Value, json};
use std::time::Instant;

/// Waits until `node` reports exactly the `expected` causes and operators, and `tolerance`: the
/// tolerated faults, and whether a restart and a disk replacement are safe.
#[track_caller]
fn wait_for_diagnosis(
    workspace: &Workspace,
    cluster: &Cluster,
    node: usize,
    expected: &[(&str, usize)],
    tolerance: Value,
) {
    let names = &cluster.genesis.operators;
    let expected =
        Vec::from_iter(expected.iter().map(|&(cause, index)| json!([cause, names[index].name])));
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let diagnosis = run_doctor(workspace, &cluster.nodes[node]);
        // The free space of the test's volume is not under its control.
        let problems = diagnosis["problems"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|problem| problem["cause"] != "disk_almost_full");
        let actual =
            Vec::from_iter(problems.map(|problem| json!([problem["cause"], problem["operator"]])));
        let keys = ["tolerated_fault_count", "is_restart_safe", "is_disk_replacement_safe"];
        if actual == expected && json!(keys.map(|key| &diagnosis[key])) == tolerance {
            return;
        }
        assert!(Instant::now() < deadline, "the diagnosis after {TIMEOUT:?} is {diagnosis:#}");
    }
}

fn run_doctor(workspace: &Workspace, node: &Node) -> Value {
    let arguments = format!("doctor --json --config {}", node.config_path().display());
    let output = workspace.create_command(&arguments).output().unwrap();
    let diagnosis: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(if diagnosis["problems"] == json!([]) { 0 } else { 6 }));
    diagnosis
}

#[test]
fn doctor_names_stopped_operators_and_full_disks() {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    wait_for_diagnosis(&workspace, &cluster, 0, &[], json!([1, true, true]));
    cluster.nodes[2].stop().unwrap();
    wait_for_diagnosis(&workspace, &cluster, 0, &[("unreachable", 2)], json!([0, false, false]));
    assert_eq!(run_doctor(&workspace, &cluster.nodes[2])["problems"][0]["cause"], "node_down");
    let text = workspace
        .capture_output(&format!("doctor --node {}", cluster.nodes[0].info.status_address), 6);
    assert!(text.contains("Safe to restart this node: no"), "{text}");

    cluster.nodes[3].stop().unwrap();
    let expected = [("unreachable", 2), ("unreachable", 3)];
    wait_for_diagnosis(&workspace, &cluster, 0, &expected, json!([null, false, false]));

    let full_disk = format!("replica.history.min_free_bytes = {}", i64::MAX);
    cluster.nodes[3].override_config(&full_disk.parse().unwrap()).unwrap();
    cluster.nodes[2..].iter_mut().for_each(|node| node.start().unwrap());
    wait_for_diagnosis(&workspace, &cluster, 0, &[("disk_full", 3)], json!([0, false, false]));
    wait_for_diagnosis(&workspace, &cluster, 3, &[("disk_full", 3)], json!([0, true, true]));
}

#[test]
fn doctor_names_a_broken_link_between_two_peers() {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let (mut topology, unused_port) =
        (cluster.topology.clone(), qcx_cluster::reserve_ports(1).unwrap().remove(0));
    topology.nodes[2].peer_address = unused_port.address.to_string().parse().unwrap();
    cluster.nodes[1].override_topology(&topology).unwrap();
    cluster.nodes[1].restart().unwrap();
    wait_for_diagnosis(&workspace, &cluster, 0, &[("broken_link", 1)], json!([0, false, false]));
}

#[test]
fn doctor_allows_a_restart_but_no_disk_replacement_during_a_backfill() {
    let (workspace, cluster) = start_cluster_with_suspended_backfill();
    let expected = [("history_incomplete", 0)];
    wait_for_diagnosis(&workspace, &cluster, 1, &expected, json!([1, true, false]));
    wait_for_diagnosis(&workspace, &cluster, 0, &expected, json!([1, true, true]));
    resume_backfill(&workspace);
    wait_for_diagnosis(&workspace, &cluster, 1, &[], json!([1, true, true]));
}

#[test]
fn doctor_allows_no_disk_replacement_until_a_restarted_peer_has_listed_its_archive() {
    let (workspace, mut cluster) = start_cluster();
    archive_first_segments(&workspace, &mut cluster);
    wait_for_diagnosis(&workspace, &cluster, 0, &[], json!([1, true, true]));
    cluster.nodes[1].stop().unwrap();
    std::fs::rename(workspace.get_path("archive"), workspace.get_path("unmounted")).unwrap();
    cluster.nodes[1].start().unwrap();
    wait_for_status(&cluster.nodes[1], |status| status["state"] == "verifying_history");
    let expected = [("history_incomplete", 1)];
    wait_for_diagnosis(&workspace, &cluster, 0, &expected, json!([1, true, false]));
    resume_backfill(&workspace);
    wait_for_diagnosis(&workspace, &cluster, 0, &[], json!([1, true, true]));
}

#[test]
fn doctor_does_not_count_a_replica_that_votes_without_its_shard() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    crate::shard_move::start_cell(&workspace, &mut cluster, &[0]);
    wait_for_diagnosis(&workspace, &cluster, 4, &[], json!([1, true, true]));
    cluster.nodes[1].stop().unwrap();
    workspace.run_command("admin move-shards");
    wait_for_diagnosis(&workspace, &cluster, 4, &[("lagging", 1)], json!([0, false, false]));
    wait_for_diagnosis(&workspace, &cluster, 5, &[("shard_missing", 1)], json!([0, true, true]));
}
