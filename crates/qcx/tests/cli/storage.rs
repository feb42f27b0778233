use crate::harness::*;
use serde_json::{Value, json};
use std::path::Path;
use std::time::{Duration, Instant};

pub fn has_archived_file(data_directory: &Path, extension: &str) -> bool {
    let infix = format!(".{extension}.archived-");
    let mut entries = data_directory.join("group-0").read_dir().unwrap();
    entries.any(|entry| entry.unwrap().file_name().to_string_lossy().contains(&infix))
}

#[test]
fn resubmission_and_audit_work_from_the_archive_and_after_a_restore() {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (1, 200);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 1000 USD --pair BTC-USD -a 2");
    let order = "order sell 1 BTC-USD -p 100 -a 1 --id 7";
    let expected =
        json!({"is_resubmission": true, "sequence": workspace.run_command(order)["sequence"]});
    // The restart seals the order's segment, and the trades cause two checkpoints above it.
    cluster.stop().unwrap();
    cluster.start().unwrap();
    for _ in 0..15 {
        workspace.run_command("order buy 0.01 BTC-USD -p 100 -a 2");
    }
    cluster.stop().unwrap();
    std::fs::create_dir(workspace.get_path("archive")).unwrap();
    let archive = format!(
        "archive = {{location = {:?}, retained_local_bytes = 0}}",
        workspace.get_path("archive")
    );
    cluster.nodes.iter().for_each(|node| node.override_config(&archive.parse().unwrap()).unwrap());
    cluster.start().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while !cluster.nodes.iter().all(|node| has_archived_file(&node.data_directory(), "history")) {
        assert!(Instant::now() < deadline, "a node archived nothing within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
    workspace.assert_result(order, expected.clone());

    let config = format!("--config {}", cluster.nodes[0].config_path().display());
    workspace.assert_error(&format!("restore . {config}"), 1, "holds no backup");
    workspace.run_command(&format!("backup backups {config}"));
    workspace.assert_error(&format!("restore backups {config}"), 1, "locked");
    cluster.nodes[0].wipe().unwrap();
    workspace.run_command(&format!("restore backups {config}"));
    workspace.assert_result(&format!("audit {config}"), json!({"groups": [{"fill_count": 15}]}));
    let data_directory = cluster.nodes[0].data_directory();
    let audit_without_archive = format!(
        "audit --genesis qcx-local/genesis.toml --data-directory {}",
        data_directory.display()
    );
    workspace.assert_error(&audit_without_archive, 1, "height 1 is missing or corrupt");

    cluster.start().unwrap();
    cluster.nodes[3].kill().unwrap();
    workspace.assert_result(order, expected);
}

#[test]
fn cluster_status_fails_while_a_replica_lacks_history() {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (1, 200);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    let directory = cluster.nodes[0].data_directory().join("group-0");
    let list_files = |extension: &str| -> Vec<_> {
        let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
    };
    let deadline = Instant::now() + TIMEOUT;
    while list_files("checkpoint").is_empty() {
        assert!(Instant::now() < deadline, "no checkpoint was written within {TIMEOUT:?}");
        workspace.run_command("deposit 2 BTC -a 1");
    }
    let node = &mut cluster.nodes[0];
    node.stop().unwrap();
    for path in ["open", "history", "index"].into_iter().flat_map(list_files) {
        std::fs::remove_file(path).unwrap();
    }
    // A full disk suspends the backfill.
    let full_disk = format!("replica.history.min_free_bytes = {}", i64::MAX);
    node.override_config(&full_disk.parse().unwrap()).unwrap();
    node.start().unwrap();
    let command = format!("cluster status --node {}", node.info.status_address);
    while workspace.run_expecting(&command, 6)["nodes"][0]["state"] != "backfilling" {
        assert!(Instant::now() < deadline, "the node does not serve after {TIMEOUT:?}");
    }
    assert_eq!(workspace.run_expecting("cluster status", 6)["unavailable_groups"], json!([]));
}

fn list_node_states(status: &Value) -> Vec<&str> {
    status["nodes"].as_array().unwrap().iter().map(|node| node["state"].as_str().unwrap()).collect()
}

#[test]
fn full_disks_fail_the_status_and_admit_the_halt() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    let full_disk = format!("replica.history.min_free_bytes = {}", i64::MAX).parse().unwrap();
    cluster.nodes.iter().try_for_each(|node| node.override_config(&full_disk)).unwrap();
    cluster.start().unwrap();
    assert!(!cluster.nodes.iter().any(qcx_cluster::Node::is_ready));
    assert_eq!(list_node_states(&workspace.run_expecting("cluster status", 6)), ["disk_full"; 4]);
    workspace.run_expecting(
        &format!("cluster status --node {}", cluster.nodes[0].info.status_address),
        6,
    );
    for command in ["admin halt", "account freeze -a 2", "admin resume"] {
        workspace.run_command(command);
    }
}

#[test]
fn cluster_status_does_not_blame_the_nodes_that_have_their_history() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.nodes[2].stop().unwrap();
    cluster.nodes[3].wipe().and_then(|()| cluster.nodes[3].start()).unwrap();
    let (deadline, expected) =
        (Instant::now() + TIMEOUT, ["no_quorum", "no_quorum", "stopped", "not_ready"]);
    loop {
        let status = workspace.run_expecting("cluster status", 6);
        let states = list_node_states(&status);
        assert!(!states.contains(&"backfilling") && Instant::now() < deadline, "{status}");
        if states == expected {
            break;
        }
    }
}
