//! A node refuses what a disaster recovery by release 0.2.0 has left, and each remedy works.

use crate::backup::{archive_first_segments, place_orders, start_cluster};
use crate::compatibility::unpack_fixture;
use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use crate::shard_move::wait_for_status;
use qcx_cluster::{Cluster, Node};
use serde_json::json;
use std::fs;
use std::path::{Path, PathBuf};

fn get_start_error(workspace: &Workspace, node: &Node) -> String {
    let command = format!("node --config {}", node.config_path().display());
    workspace.run_expecting(&command, 1)["error"]["message"].as_str().unwrap().to_owned()
}

#[track_caller]
fn assert_start_error(workspace: &Workspace, cluster: &Cluster, expected_text: &str) {
    let message = get_start_error(workspace, &cluster.nodes[0]);
    assert!(message.contains(expected_text), "{message}");
}

/// Release 0.2.0 recovered this venue from a backup with one sell order. It lost the sell orders
/// at 201 and 202, which were market updates 2 and 3. Three new sell orders followed.
#[test]
fn feed_detects_a_recovery_by_the_second_release_after_the_required_steps() {
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.2.0/recovered");
    let (workspace, mut cluster) = unpack_fixture(fixture.as_ref());
    let message = get_start_error(&workspace, &cluster.nodes[0]);
    let (_, values) = message.split_once("with epoch 4 and height ").expect(&message);
    let (height, _) = values.split_once('.').unwrap();
    let genesis = qcx_config::load_genesis(&cluster.directory.join("genesis.toml")).unwrap();
    let entry = format!(
        "[[recoveries]]\ncluster_id = \"{}\"\nepoch = 4\nsurviving_heights = [{{group = 0, height = {height}}}]",
        genesis.compute_cluster_id()
    );
    workspace.write_file("qcx-local/recoveries.toml", entry);
    assert_start_error(&workspace, &cluster, "Run `qcx disaster-recovery`");

    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    let expected = json!({"changes": [{"price": "301"}]});
    workspace.assert_result("watch changes BTC-USD -n 1 --from 2", expected);
    workspace.assert_error("watch changes BTC-USD -n 1 --from 4", 1, "resynchronize");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn unchecked_directory_does_not_start_without_its_imported_archive() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    recover_venue(&workspace, &cluster.nodes);
    archive_first_segments(&workspace, &mut cluster);
    // This start imports the archive.
    restart_and_stop(&mut cluster);
    let directory = cluster.nodes[0].data_directory().join("group-0");
    fs::remove_file(directory.join("recoveries.checked")).unwrap();
    let [archive, volume] = ["archive", "volume"].map(|name| workspace.get_path(name));
    fs::rename(&archive, &volume).unwrap();
    fs::create_dir(&archive).unwrap();
    assert_start_error(&workspace, &cluster, "must check the archive");
    fs::remove_dir_all(&archive).unwrap();
    fs::rename(volume, archive).unwrap();
    cluster.start().unwrap();
    assert!(directory.join("recoveries.checked").exists());
}

fn list_history_files(directory: &Path) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let is_history = |path: &PathBuf| {
        path.extension().is_some_and(|extension| extension == "history" || extension == "index")
    };
    paths.filter(is_history).collect()
}

/// A restart seals the open segments.
fn restart_and_stop(cluster: &mut Cluster) {
    cluster.stop().and_then(|()| cluster.start()).and_then(|()| cluster.stop()).unwrap();
}

/// That release stored no new batch at a height that its archive already had.
#[test]
fn abandoned_batches_between_current_ones_are_refused_and_then_fetched_again() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    cluster.start().unwrap();
    place_orders(&workspace, 1..4, false);
    restart_and_stop(&mut cluster);
    let (directory, lost) =
        (cluster.nodes[0].data_directory().join("group-0"), workspace.get_path("lost"));
    fs::rename(&directory, &lost).unwrap();
    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "restore backups");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    place_orders(&workspace, 101..130, false);
    restart_and_stop(&mut cluster);
    // The shorter of two overlapping segments is read, which is the abandoned one.
    for path in list_history_files(&lost) {
        fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap();
    }
    fs::remove_file(directory.join("recoveries.checked")).unwrap();
    assert_start_error(&workspace, &cluster, "Run `qcx disaster-recovery`");

    fs::remove_file(workspace.get_path("plan.json")).unwrap();
    recover_venue(&workspace, &cluster.nodes);
    let message = get_start_error(&workspace, &cluster.nodes[0]);
    let (_, names) = message.split_once("directory and archive: ").expect(&message);
    for name in names.split_once(". See").unwrap().0.split(' ') {
        fs::remove_file(directory.join(name)).unwrap();
    }
    cluster.start().unwrap();
    wait_for_status(&cluster.nodes[0], |status| status.is_ready);
    cluster.nodes[3].kill().unwrap();
    place_orders(&workspace, 101..104, true);
    place_orders(&workspace, 1..4, false);
    run_on_nodes(&workspace, &cluster.nodes[..1], "audit");
}
