//! A node reports its history as complete only if it is.

use crate::backup::{archive_first_segments, place_orders, start_cluster};
use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use crate::shard_move::start_dedicated_nodes;
use serde_json::Value;
use std::time::Instant;

pub fn wait_for_status(node: &qcx_cluster::Node, condition: impl Fn(&Value) -> bool) -> Value {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let response =
            qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/status");
        let status =
            response.map_or(Value::Null, |text| text.parse::<Value>().unwrap()["groups"][0].take());
        if condition(&status) {
            return status;
        }
        assert!(Instant::now() < deadline, "the status after {TIMEOUT:?} is {status}");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

#[test]
fn node_is_ready_only_with_the_batches_that_its_archive_has_lost() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 101..120, false);
    archive_first_segments(&workspace, &mut cluster);
    let node = &mut cluster.nodes[0];
    node.stop().unwrap();
    let root = workspace.get_path("archive").read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::remove_dir_all(root.join("operator-0")).unwrap();
    node.start().unwrap();
    let status = wait_for_status(node, |status| status["is_ready"] == true);
    assert_ne!(status["history"]["backfilled_batch_count"], 0);
}

fn replace_disk(node: &mut qcx_cluster::Node) {
    wait_for_status(node, |status| status["checkpoints"]["height"].as_u64() > Some(0));
    node.stop().unwrap();
    // It is the state of a new disk after the installation of a checkpoint.
    for entry in node.data_directory().join("group-0").read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_none_or(|extension| extension != "checkpoint") {
            std::fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn recovered_group_trades_only_after_the_backfill() {
    let (workspace, mut cluster) = start_cluster();
    archive_first_segments(&workspace, &mut cluster);
    replace_disk(&mut cluster.nodes[0]);
    cluster.nodes[3].stop().unwrap();
    let node = &mut cluster.nodes[0];
    let command =
        format!("recover --group 0 --lost-operator 3 --config {}", node.config_path().display());
    workspace.run_command(&command);
    // An archive outage suspends the backfill.
    let [mounted, unmounted] = ["archive", "unmounted"].map(|name| workspace.get_path(name));
    std::fs::rename(&mounted, &unmounted).unwrap();
    node.start().unwrap();
    wait_for_status(node, |status| status["connected_peers"] == serde_json::json!([1, 2]));
    let deadline = Instant::now() + std::time::Duration::from_secs(5);
    wait_for_status(node, |status| {
        assert_ne!(status["ordering"]["is_voting"], true, "it votes without its history");
        assert_eq!(status["is_ready"], false, "it is ready without its history");
        Instant::now() > deadline
    });
    std::fs::rename(unmounted, mounted).unwrap();
    node.wait_until_ready(TIMEOUT).unwrap();
    workspace.run_command("deposit 1 BTC -a 1");
}

/// Node 0 has a replaced disk and votes. An outage of the peers' archive suspends its backfill.
pub fn start_cluster_with_suspended_backfill() -> (Workspace, qcx_cluster::Cluster) {
    let (workspace, mut cluster) = start_cluster();
    archive_first_segments(&workspace, &mut cluster);
    cluster.nodes.iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
    replace_disk(&mut cluster.nodes[0]);
    std::fs::rename(workspace.get_path("archive"), workspace.get_path("unmounted")).unwrap();
    cluster.nodes[0].start().unwrap();
    wait_for_status(&cluster.nodes[0], |status| status["state"] == "backfilling");
    (workspace, cluster)
}

pub fn resume_backfill(workspace: &Workspace) {
    std::fs::rename(workspace.get_path("unmounted"), workspace.get_path("archive")).unwrap();
}

#[test]
fn replaced_disk_replaces_a_stopped_peer_in_the_quorum_during_its_backfill() {
    let (workspace, mut cluster) = start_cluster_with_suspended_backfill();
    cluster.nodes[3].stop().unwrap();
    workspace.run_command("deposit 1 BTC -a 1");
    let status = wait_for_status(&cluster.nodes[0], |status| status["is_serving"] == true);
    assert_eq!(status["state"], "backfilling");
    resume_backfill(&workspace);
    cluster.nodes[0].wait_until_ready(TIMEOUT).unwrap();
}

#[test]
fn second_replaced_disk_votes_only_after_a_backfill() {
    let (workspace, mut cluster) = start_cluster_with_suspended_backfill();
    replace_disk(&mut cluster.nodes[1]);
    cluster.nodes[1].start().unwrap();
    assert_follows_without_voting(&workspace, &cluster.nodes[1]);
    resume_backfill(&workspace);
    cluster.nodes.iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
}

#[test]
fn survivor_of_a_halted_group_is_not_ready() {
    let (_workspace, mut cluster) = start_cluster();
    cluster.nodes[2..].iter_mut().for_each(|node| node.wipe().unwrap());
    wait_for_status(&cluster.nodes[0], |status| status["is_serving"] == false);
    cluster.nodes[2..].iter_mut().for_each(|node| node.start().unwrap());
    wait_for_status(&cluster.nodes[0], |status| {
        status["is_serving"] == true && status["is_ready"] == false
    });
}

#[test]
fn audit_and_export_name_the_move_that_a_dedicated_group_awaits() {
    let (workspace, mut cluster) = start_cluster();
    start_dedicated_nodes(&workspace, &mut cluster);
    for command in ["audit", "export balances --output reports"] {
        let command = format!("{command} --config {}", cluster.nodes[4].config_path().display());
        workspace.assert_error(&command, 1, "once the shard has moved");
    }
}

fn assert_follows_without_voting(workspace: &Workspace, node: &qcx_cluster::Node) {
    wait_for_status(node, |status| status["connected_peers"].as_array().map(Vec::len) == Some(3));
    for _ in 0..10 {
        let height = workspace.run_command("deposit 1 BTC -a 1")["height"].as_u64().unwrap();
        let status = wait_for_status(node, |status| {
            status["ordering"]["committed_height"].as_u64() >= Some(height)
        });
        assert_eq!(status["ordering"]["is_voting"], false);
    }
}

#[test]
fn export_reaches_the_current_time_after_the_last_shard_of_a_group_has_moved() {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 5 SOL -a 1");
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    for _ in 0..2 {
        let options = format!("balances --to {}", format_current_time());
        let rows = export_rows(&workspace, &cluster.nodes[0], &options);
        assert_includes(&rows.into(), serde_json::json!([{"asset": "SOL"}]));
    }
}

#[test]
fn export_of_an_idle_group_needs_no_dedicated_group() {
    let (workspace, mut cluster) = start_cluster();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    cluster.nodes[4..].iter_mut().for_each(|node| node.stop().unwrap());
    // The group commits its last blocks and becomes idle.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let options = format!("balances --timeout 10s --to {}", format_current_time());
    assert!(export_rows(&workspace, &cluster.nodes[0], &options).is_empty());
}
