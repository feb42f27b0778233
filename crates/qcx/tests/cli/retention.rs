//! History below an approved height can leave the nodes.

use crate::backup::{archive_first_segments, place_orders, start_cluster};
use crate::disaster_recovery::run_on_nodes;
use crate::harness::*;
use crate::history::wait_for_status;
use crate::reports::export_rows;
use qcx_cluster::{Cluster, Node};
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::Instant;

const OLD_ORDER: &str = "order sell 0.01 BTC-USD -p 100 -a 1 --id 1";
const UNKNOWN_OUTCOME_CODE: i32 = 4;

pub fn restart_nodes(nodes: &mut [Node]) {
    nodes.iter_mut().for_each(|node| node.restart().unwrap());
    nodes.iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
}

/// With only three nodes running, none becomes ready before all serve.
fn restart_serving_nodes(nodes: &mut [Node]) {
    nodes.iter_mut().for_each(|node| node.restart().unwrap());
    nodes.iter().for_each(|node| _ = wait_for_status(node, |status| status["is_serving"] == true));
}

/// Returns the height of a deposit, once both checkpoints of each of `nodes` are above it.
pub fn deposit_until_checkpoints_follow(workspace: &Workspace, nodes: &[Node]) -> u64 {
    let deposit_coin = || workspace.run_command("deposit 1 BTC -a 3")["height"].as_u64().unwrap();
    let (height, deadline) = (deposit_coin(), Instant::now() + TIMEOUT);
    let get_height =
        |node| wait_for_status(node, Value::is_object)["checkpoints"]["height"].as_u64().unwrap();
    let mut min_height = height;
    for _ in 0..2 {
        while nodes.iter().any(|node| get_height(node) <= min_height) {
            assert!(Instant::now() < deadline, "no checkpoint follows height {min_height}");
            deposit_coin();
        }
        min_height = nodes.iter().map(get_height).max().unwrap();
    }
    height
}

fn get_audit_start_height(workspace: &Workspace, node: &Node) -> u64 {
    let report = run_on_nodes(workspace, std::slice::from_ref(node), "audit");
    report["groups"][0]["start_height"].as_u64().unwrap()
}

fn has_archived_all(node: &Node) -> bool {
    let mut entries = node.data_directory().join("group-0").read_dir().unwrap();
    !entries.any(|entry| entry.unwrap().file_name().to_string_lossy().ends_with(".history"))
        && crate::storage::has_archived_file(&node.data_directory(), "retained")
}

/// Places the orders 1 to 19 below the returned height, and the order 20 above it.
pub fn approve_retention_height(workspace: &Workspace, cluster: &mut Cluster) -> u64 {
    place_orders(workspace, 1..2, false);
    archive_first_segments(workspace, cluster);
    // Each restart seals a segment.
    restart_nodes(&mut cluster.nodes);
    let height = workspace.run_command("deposit 1 BTC -a 3")["height"].as_u64().unwrap();
    place_orders(workspace, 20..21, false);
    restart_nodes(&mut cluster.nodes);
    let summary = run_on_nodes(workspace, &cluster.nodes, "prune --delete");
    assert_includes(&summary["groups"][0], json!({"retention_height": 1, "file_count": 0}));
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    workspace.run_command("admin prune-history 0 --below-height 2");
    let deadline = Instant::now() + TIMEOUT;
    let get_height =
        |node| wait_for_status(node, Value::is_object)["history"]["retention_height"].take();
    // The archive's last file is never pruned, so it must be the one above the height.
    while cluster.nodes.iter().any(|node| get_height(node) != height || !has_archived_all(node)) {
        assert!(Instant::now() < deadline, "no node has the retention height after {TIMEOUT:?}");
        workspace.run_command("deposit 1 BTC -a 3");
    }
    height
}

#[test]
fn pruned_id_gets_pruned_and_never_executes_again() {
    let (workspace, mut cluster) = start_cluster();
    workspace.assert_error("admin prune-history 0 --below-height 99999", 1, "exceeds");
    workspace.assert_error("admin prune-history 7 --below-height 1", 1, "no shard is in group 7");
    workspace.run_command("withdraw 0.1 BTC --to bc1q -a 1 --id 50");
    approve_retention_height(&workspace, &mut cluster);
    let config = format!("--config {}", cluster.nodes[0].config_path().display());
    workspace.assert_result(&format!("audit {config}"), json!({"groups": [{"start_height": 0}]}));
    workspace.run_command(&format!("backup backups {config}"));
    workspace.assert_error(&format!("prune --move-to archive {config}"), 1, "the node's archive");
    std::fs::create_dir(workspace.get_path("cold")).unwrap();
    let summary = run_on_nodes(&workspace, &cluster.nodes[..3], "prune --move-to cold");
    assert_ne!(summary["groups"][0]["file_count"], 0);
    restart_nodes(&mut cluster.nodes[..3]);
    // One node that keeps its files suffices.
    place_orders(&workspace, 1..2, true);

    run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    restart_nodes(&mut cluster.nodes);
    let balances = workspace.run_command("balance -a 1")["balances"].take();
    assert!(balances.is_array());
    workspace.assert_error(OLD_ORDER, UNKNOWN_OUTCOME_CODE, "its outcome is pruned. A repetition");
    assert_eq!(workspace.run_command("balance -a 1")["balances"], balances);
    place_orders(&workspace, 20..21, true);
    place_orders(&workspace, 21..22, false);
    workspace.assert_result("status 1 BTC-USD -a 1", json!({"state": "open"}));
    workspace.assert_error("status 50 BTC-USD -a 1", 1, "ambiguous");
    workspace.assert_error("watch changes BTC-USD --from 1", 1, "pruned");

    for command in ["audit", "backup backups", "backup other", "doctor"] {
        workspace.run_command(&format!("{command} {config}"));
    }
    let backup = format!("other/{}/operator-0", cluster.genesis.compute_cluster_id());
    for command in ["audit", "export -o empty"] {
        let options = format!("--genesis qcx-local/genesis.toml --data-directory {backup}");
        workspace.assert_error(&format!("{command} {options}"), 1, "holds a backup");
    }
    export_rows(&workspace, &cluster.nodes[0], "");
    workspace.assert_error(&format!("export -o old --from-height 1 {config}"), 1, "pruned");
}

#[test]
fn kept_batches_are_served_after_a_restart_without_their_index() {
    let (workspace, mut cluster) = start_cluster();
    approve_retention_height(&workspace, &mut cluster);
    cluster.stop().unwrap();
    for node in &cluster.nodes {
        let entries = node.data_directory().join("group-0").read_dir().unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        let mut index_paths = paths.filter(|path| path.extension() == Some("index".as_ref()));
        index_paths.try_for_each(std::fs::remove_file).unwrap();
    }
    cluster.start().unwrap();
    place_orders(&workspace, 1..2, true);
}

#[test]
fn running_nodes_answer_pruned_once_the_archived_index_is_deleted() {
    let (workspace, mut cluster) = start_cluster();
    let settings = "replica.history = {final_index_page_count = 1, segment_bytes = 8192}";
    cluster.nodes.iter().for_each(|node| node.override_config(&settings.parse().unwrap()).unwrap());
    place_orders(&workspace, 1..2, false);
    archive_first_segments(&workspace, &mut cluster);
    let height = deposit_until_checkpoints_follow(&workspace, &cluster.nodes);
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    for node in &cluster.nodes {
        wait_for_status(node, |status| status["history"]["retention_height"] == height);
        let deadline = Instant::now() + TIMEOUT;
        while !crate::storage::has_archived_file(&node.data_directory(), "index") {
            assert!(Instant::now() < deadline, "{} has archived no index file", node.name());
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }
    run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    workspace.assert_error(OLD_ORDER, UNKNOWN_OUTCOME_CODE, "its outcome is pruned. A repetition");
}

#[test]
fn first_order_of_an_account_above_the_retention_height_returns_its_outcome() {
    let (workspace, mut cluster) = start_cluster();
    workspace.run_command("deposit 100 USD -a 2 --shard 0");
    approve_retention_height(&workspace, &mut cluster);
    // Its leaf follows that of the maker, so the client asks for the account's previous update.
    let order = "order buy 0.01 BTC-USD -p 100 -a 2 --id 1";
    workspace.assert_result(order, json!({"status": "filled", "is_resubmission": false}));
    run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    restart_nodes(&mut cluster.nodes);
    workspace.assert_result(order, json!({"status": "filled", "is_resubmission": true}));
}

#[test]
fn replaced_disk_and_restored_backup_need_no_pruned_batch() {
    let (workspace, mut cluster) = start_cluster();
    let height = approve_retention_height(&workspace, &mut cluster);
    run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    restart_nodes(&mut cluster.nodes);
    run_on_nodes(&workspace, &cluster.nodes[1..2], "backup backups");
    for index in 0..2 {
        cluster.nodes[index].wipe().unwrap();
        if index == 1 {
            run_on_nodes(&workspace, &cluster.nodes[1..2], "restore backups");
        }
        cluster.start().unwrap();
        cluster.nodes[index].wait_until_ready(TIMEOUT).unwrap();
        wait_for_status(&cluster.nodes[index], |status| {
            status["history"]["retention_height"] == height
        });
    }
    cluster.nodes[3].kill().unwrap();
    place_orders(&workspace, 20..21, true);
    workspace.assert_error(OLD_ORDER, UNKNOWN_OUTCOME_CODE, "its outcome is pruned. A repetition");
}

#[test]
fn files_that_return_from_cold_storage_are_served_again() {
    let (workspace, mut cluster) = start_cluster();
    approve_retention_height(&workspace, &mut cluster);
    std::fs::create_dir(workspace.get_path("cold")).unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "prune --move-to cold");
    restart_nodes(&mut cluster.nodes);
    workspace.assert_error(OLD_ORDER, UNKNOWN_OUTCOME_CODE, "its outcome is pruned. A repetition");
    let mut copy = std::process::Command::new("cp");
    copy.arg("-r").args([workspace.get_path("cold/."), workspace.get_path("archive")]);
    assert!(copy.status().unwrap().success());
    std::fs::remove_file(cluster.nodes[0].data_directory().join("group-0/archive.imported"))
        .unwrap();
    restart_nodes(&mut cluster.nodes[..1]);
    place_orders(&workspace, 1..2, true);
    run_on_nodes(&workspace, &cluster.nodes[..1], "audit --from-height 1");
}

/// Leaves node 0 stopped, with an empty disk and an empty archive.
fn prune_and_replace_disk(workspace: &Workspace, cluster: &mut Cluster) {
    // A chain this short could otherwise be replayed from genesis.
    run_on_nodes(workspace, &cluster.nodes, "prune --delete");
    restart_nodes(&mut cluster.nodes);
    let node = &mut cluster.nodes[0];
    node.wipe().unwrap();
    std::fs::create_dir(workspace.get_path("new-archive")).unwrap();
    let archive = format!("archive.location = {:?}", workspace.get_path("new-archive"));
    node.override_config(&archive.parse().unwrap()).unwrap();
}

fn list_archived_bases(workspace: &Workspace, cluster: &Cluster, operator: u8) -> Vec<PathBuf> {
    let cluster_id = cluster.genesis.compute_cluster_id();
    let archive = workspace.get_path(&format!("archive/{cluster_id}/operator-{operator}/group-0"));
    let paths = archive.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_string_lossy().ends_with(".retained")).collect()
}

/// Replaces the disk and the archive of node 0, which then votes but is not ready, because only one
/// peer can read its retained checkpoint.
fn replace_disk_and_archive(workspace: &Workspace, cluster: &mut Cluster) -> String {
    prune_and_replace_disk(workspace, cluster);
    let has_local_base = |node: &Node| {
        let mut entries = node.data_directory().join("group-0").read_dir().unwrap();
        entries.any(|entry| entry.unwrap().file_name().to_string_lossy().ends_with(".retained"))
    };
    let deadline = Instant::now() + TIMEOUT;
    while cluster.nodes[1..].iter().any(has_local_base) {
        assert!(Instant::now() < deadline, "a retained checkpoint is not archived");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    // A running peer has read the intact file, and would repair the other one from its cache.
    cluster.nodes[2..].iter_mut().for_each(|node| node.stop().unwrap());
    for path in
        [2, 3].into_iter().flat_map(|operator| list_archived_bases(workspace, cluster, operator))
    {
        std::fs::write(&path, vec![1; path.metadata().unwrap().len() as usize]).unwrap();
    }
    restart_serving_nodes(&mut cluster.nodes[2..]);
    for node in &cluster.nodes[2..] {
        wait_for_status(node, |status| status["history"]["is_audit_base_missing"] == true);
    }
    let node = &mut cluster.nodes[0];
    for _ in 0..2 {
        node.stop().and_then(|()| node.start()).unwrap();
        wait_for_status(node, |status| {
            status["is_serving"] == true
                && status["history"]["is_audit_base_missing"] == true
                && status["history"]["missing_batch_count"] == 0
        });
        assert!(!node.is_ready());
    }
    format!("--config {}", node.config_path().display())
}

#[test]
fn replaced_disk_is_incomplete_until_it_has_a_verified_retained_checkpoint() {
    let (workspace, mut cluster) = start_cluster();
    let height = approve_retention_height(&workspace, &mut cluster);
    let config = replace_disk_and_archive(&workspace, &mut cluster);
    let diagnosis = workspace.run_expecting(&format!("doctor {config}"), 6).to_string();
    assert!(diagnosis.contains("run `qcx prune`"), "{diagnosis}");
    // Findings of one cause share a description, and other groups may only lack batches.
    assert!(diagnosis.contains("audit_base_missing"), "{diagnosis}");
    wait_for_status(&cluster.nodes[1], |status| {
        let operator = &status["ordering"]["operators"][0];
        operator["is_responsive"] == true && operator["has_complete_history"] == false
    });
    let expected = json!({"groups": [{"first_height": height}]});
    workspace.assert_result(&format!("export orders -o reports {config}"), expected);
    let output = workspace.create_command(&format!("audit {config}")).output().unwrap();
    let notice = String::from_utf8(output.stderr).unwrap();
    assert!(notice.contains(&format!("the heights {height} to")), "{notice}");

    let source_path = list_archived_bases(&workspace, &cluster, 1).into_iter().min().unwrap();
    let (name, mut bytes) =
        (source_path.file_name().unwrap(), std::fs::read(&source_path).unwrap());
    let node = &mut cluster.nodes[0];
    let path = node.data_directory().join("group-0").join(name);
    bytes[100] ^= 1;
    std::fs::write(&path, &bytes).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(!node.is_ready());
    bytes[100] ^= 1;
    std::fs::write(&path, &bytes).unwrap();
    node.wait_until_ready(TIMEOUT).unwrap();
    let base_height: u64 = name.to_string_lossy()[..14].parse().unwrap();
    let expected = json!({"groups": [{"start_height": base_height}]});
    workspace.assert_result(&format!("audit {config}"), expected);
}

#[test]
fn operator_accepts_the_loss_of_the_audit_base_by_deleting_the_marker() {
    let (workspace, mut cluster) = start_cluster();
    approve_retention_height(&workspace, &mut cluster);
    replace_disk_and_archive(&workspace, &mut cluster);
    let directory = cluster.nodes[0].data_directory().join("group-0");
    let mut paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let marker = paths.find(|path| path.to_string_lossy().ends_with(".audit-base-missing"));
    std::fs::remove_file(marker.unwrap()).unwrap();
    cluster.nodes[0].wait_until_ready(TIMEOUT).unwrap();
}

#[test]
fn audit_starts_above_a_gap_below_the_retention_height() {
    let (workspace, mut cluster) = start_cluster();
    let height = approve_retention_height(&workspace, &mut cluster);
    let cluster_id = cluster.genesis.compute_cluster_id();
    let archive = workspace.get_path(&format!("archive/{cluster_id}/operator-0/group-0"));
    let mut paths = Vec::from_iter(archive.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.to_string_lossy().ends_with(".history"));
    paths.sort();
    std::fs::remove_file(&paths[1]).unwrap();
    restart_nodes(&mut cluster.nodes[..1]);
    let report = run_on_nodes(&workspace, &cluster.nodes[..1], "audit");
    assert!(report["groups"][0]["start_height"].as_u64() >= Some(height));
}

#[test]
fn prune_deletes_nothing_while_damage_prevents_the_retained_checkpoint() {
    let (workspace, mut cluster) = start_cluster();
    let height = approve_retention_height(&workspace, &mut cluster);
    cluster.stop().unwrap();
    let cluster_id = cluster.genesis.compute_cluster_id();
    let [archive, peer_archive] = [0, 1].map(|operator| {
        workspace.get_path(&format!("archive/{cluster_id}/operator-{operator}/group-0"))
    });
    let list_paths = |directory: &std::path::Path, extension: &str| {
        let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some(extension.as_ref())))
    };
    // The replay then starts at genesis.
    for directory in [&archive, &cluster.nodes[0].data_directory().join("group-0")] {
        list_paths(directory, "retained").into_iter().try_for_each(std::fs::remove_file).unwrap();
    }
    let path = list_paths(&archive, "history").into_iter().min().unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    let command = format!("prune --delete --config {}", cluster.nodes[0].config_path().display());
    workspace.assert_error(&command, 1, "the batch at height 1 is unreadable");
    assert!(path.exists());

    let salvage = format!("salvage --from {}", peer_archive.display());
    run_on_nodes(&workspace, &cluster.nodes[..1], &salvage);
    workspace.run_command(&command);
    assert_eq!(get_audit_start_height(&workspace, &cluster.nodes[0]), height);
}

#[test]
fn full_disks_adopt_the_retention_height_without_a_checkpoint() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..4, false);
    restart_nodes(&mut cluster.nodes);
    let height = deposit_until_checkpoints_follow(&workspace, &cluster.nodes);
    cluster.stop().unwrap();
    for stage in ["history", "checkpoints"] {
        let full_disk = format!("replica.{stage}.min_free_bytes = {}", i64::MAX).parse().unwrap();
        cluster.nodes.iter().try_for_each(|node| node.override_config(&full_disk)).unwrap();
    }
    cluster.start().unwrap();
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    for node in &cluster.nodes {
        let status =
            wait_for_status(node, |status| status["history"]["retention_height"] == height);
        assert_includes(
            &status,
            json!({"state": "disk_full", "checkpoints": {"written_count": 0}}),
        );
    }
    let summary = run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    assert_ne!(summary["groups"][0]["file_count"], 0);
}

#[test]
fn node_that_is_paused_across_a_prune_fetches_a_retained_checkpoint() {
    let (workspace, mut cluster) = start_cluster();
    cluster.nodes[3].pause().unwrap();
    place_orders(&workspace, 1..20, false);
    restart_serving_nodes(&mut cluster.nodes[..3]);
    let height = deposit_until_checkpoints_follow(&workspace, &cluster.nodes[..3]);
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    deposit_until_checkpoints_follow(&workspace, &cluster.nodes[..3]);
    deposit_until_checkpoints_follow(&workspace, &cluster.nodes[..3]);
    run_on_nodes(&workspace, &cluster.nodes[..3], "prune --delete");
    restart_serving_nodes(&mut cluster.nodes[..3]);
    cluster.nodes[3].resume().unwrap();
    wait_for_status(&cluster.nodes[3], |status| {
        status["history"]["retention_height"] == height && status["is_ready"] == true
    });
    assert_eq!(get_audit_start_height(&workspace, &cluster.nodes[3]), height);
}

#[test]
fn replaced_disk_fetches_a_retained_checkpoint_from_the_archives_of_its_peers() {
    let (workspace, mut cluster) = start_cluster();
    let height = approve_retention_height(&workspace, &mut cluster);
    prune_and_replace_disk(&workspace, &mut cluster);
    cluster.nodes[0].start().unwrap();
    cluster.nodes[0].wait_until_ready(TIMEOUT).unwrap();
    assert_eq!(get_audit_start_height(&workspace, &cluster.nodes[0]), height);
}

#[test]
fn prune_writes_the_checkpoint_that_a_replica_takes_at_the_retention_height() {
    let (workspace, mut cluster) = start_cluster();
    let interval = "replica.checkpoints.retention_interval_ms = 1".parse().unwrap();
    cluster.nodes.iter().try_for_each(|node| node.override_config(&interval)).unwrap();
    restart_nodes(&mut cluster.nodes);
    place_orders(&workspace, 1..4, false);
    (0..3).for_each(|_| _ = deposit_until_checkpoints_follow(&workspace, &cluster.nodes));
    let list_retained = |node: &Node| {
        let entries = node.data_directory().join("group-0").read_dir().unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some("retained".as_ref())))
    };
    let path = list_retained(&cluster.nodes[0]).into_iter().max().unwrap();
    let (name, expected) = (path.file_name().unwrap(), std::fs::read(&path).unwrap());
    let height: u64 = name.to_string_lossy()[..14].parse().unwrap();
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    for node in &cluster.nodes {
        wait_for_status(node, |status| status["history"]["retention_height"] == height);
    }
    cluster.stop().unwrap();
    // The nodes replay from genesis, like a replaced disk, or from an earlier checkpoint.
    for (node, kept_count) in cluster.nodes.iter().zip([0, 0, 1, 2]) {
        let mut paths = list_retained(node);
        paths.sort();
        paths.iter().skip(kept_count).try_for_each(std::fs::remove_file).unwrap();
        run_on_nodes(&workspace, std::slice::from_ref(node), "prune --delete");
        let path = node.data_directory().join("group-0").join(name);
        assert!(std::fs::read(path).unwrap() == expected, "{}", node.name());
        assert_eq!(get_audit_start_height(&workspace, node), height);
    }

    // A damaged one is downloaded again.
    let mut damaged = expected.clone();
    damaged[100] ^= 1;
    std::fs::write(&path, damaged).unwrap();
    let record_path = path.with_file_name(format!("{height:014}.audit-base"));
    let wait_for_repair = || {
        let deadline = Instant::now() + TIMEOUT;
        while !(std::fs::read(&path).is_ok_and(|contents| contents == expected)
            && record_path.exists())
        {
            assert!(Instant::now() < deadline, "{name:?} is not repaired");
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    };
    cluster.start().unwrap();
    wait_for_repair();

    // So is a deleted one.
    cluster.nodes[0].stop().unwrap();
    std::fs::remove_file(&path).unwrap();
    cluster.nodes[0].start().unwrap();
    wait_for_repair();
}

#[test]
fn emptied_groups_are_pruned_through_the_group_that_has_their_shards() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..2, false);
    let mut heights = Vec::new();
    for first_index in [0, 4] {
        restart_nodes(&mut cluster.nodes[first_index..]);
        heights.push(deposit_until_checkpoints_follow(&workspace, &cluster.nodes[first_index..]));
        crate::shard_move::start_cell(&workspace, &mut cluster, &[0, 1]);
        workspace.run_command("admin move-shards");
        cluster.start().unwrap();
    }
    // This node misses the approval.
    cluster.nodes[3].kill().unwrap();
    for (group, height) in [0, 20_000].into_iter().zip(&heights) {
        workspace.run_command(&format!("admin prune-history {group} --below-height {height}"));
    }
    cluster.start().unwrap();
    for (index, node) in cluster.nodes.iter().enumerate() {
        let expected = heights.get(index / 4).unwrap_or(&1);
        wait_for_status(node, |status| status["history"]["retention_height"] == *expected);
    }
    run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    restart_nodes(&mut cluster.nodes[..4]);
    cluster.nodes[0].wipe().unwrap();
    cluster.nodes[0].start().unwrap();
    wait_for_status(&cluster.nodes[0], |status| {
        status["history"]["retention_height"] == heights[0] && status["is_ready"] == true
    });
    for node in &cluster.nodes[..4] {
        assert_eq!(get_audit_start_height(&workspace, node), heights[0]);
    }
    workspace.assert_error(OLD_ORDER, UNKNOWN_OUTCOME_CODE, "its outcome is pruned. A repetition");
}

#[test]
fn recovery_keeps_a_retention_height_only_with_its_approval() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..4, false);
    restart_nodes(&mut cluster.nodes);
    let height = deposit_until_checkpoints_follow(&workspace, &cluster.nodes);
    let interval = "replica.checkpoints.retention_interval_ms = 1".parse().unwrap();
    cluster.nodes.iter().try_for_each(|node| node.override_config(&interval)).unwrap();
    restart_nodes(&mut cluster.nodes);
    deposit_until_checkpoints_follow(&workspace, &cluster.nodes);
    let approval = workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    deposit_until_checkpoints_follow(&workspace, &cluster.nodes);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    let plan = run_on_nodes(&workspace, &cluster.nodes, "disaster-recovery join intact.json");
    assert_eq!(plan["groups"][0]["missing_heights"], Value::Null);

    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    let restore = format!("restore backups --group 0 --below-height {}", approval["height"]);
    run_on_nodes(&workspace, &cluster.nodes, &restore);
    let plan = run_on_nodes(&workspace, &cluster.nodes, "disaster-recovery join lost.json");
    assert_eq!(plan["groups"][0]["missing_heights"]["start"], 1);
    crate::disaster_recovery::recover_venue(&workspace, &cluster.nodes);
    let summary = run_on_nodes(&workspace, &cluster.nodes[..1], "prune");
    assert_eq!(summary["groups"][0]["retention_height"], 1);
    cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    cluster.nodes.iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
}
