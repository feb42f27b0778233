use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use crate::history::wait_for_status;
use crate::storage::has_archived_file;
use qcx_cluster::Cluster;
use serde_json::json;
use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const ORDER: &str = "order sell 0.01 BTC-USD -p 100 -a 1 --id";

pub fn start_cluster() -> (Workspace, Cluster) {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (1, 200);
        let settings = "threads.core_count = 1\nreplica.history.memtable_entry_count = 16";
        spec.config_overrides = settings.parse().unwrap();
    });
    workspace.run_command("deposit 2 BTC -a 1");
    let cluster = workspace.cluster.take().unwrap();
    (workspace, cluster)
}

fn format_command(cluster: &Cluster, command: &str) -> String {
    format!("{command} --config {}", cluster.nodes[0].config_path().display())
}

pub fn place_orders(workspace: &Workspace, numbers: std::ops::Range<u64>, is_resubmission: bool) {
    for number in numbers {
        workspace.assert_result(
            &format!("{ORDER} {number}"),
            json!({"is_resubmission": is_resubmission}),
        );
    }
}

/// Places the orders 2 to 19.
pub fn archive_first_segments(workspace: &Workspace, cluster: &mut Cluster) {
    cluster.stop().unwrap();
    std::fs::create_dir(workspace.get_path("archive")).unwrap();
    let archive = format!(
        "archive = {{location = {:?}, retained_local_bytes = 0}}",
        workspace.get_path("archive")
    );
    cluster.nodes.iter().for_each(|node| node.override_config(&archive.parse().unwrap()).unwrap());
    cluster.start().unwrap();
    place_orders(workspace, 2..20, false);
    let deadline = Instant::now() + TIMEOUT;
    while !cluster.nodes.iter().all(|node| has_archived_file(&node.data_directory(), "history")) {
        assert!(Instant::now() < deadline, "a node archived nothing within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn abandoned_chain_returns_from_no_archive_backup_or_index() {
    let (workspace, mut cluster) = start_cluster();
    let lost_height = workspace.run_command(&format!("{ORDER} 1"))["height"].take();
    archive_first_segments(&workspace, &mut cluster);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    let command = format!("restore backups --group 0 --below-height {lost_height}");
    run_on_nodes(&workspace, &cluster.nodes, &command);
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    place_orders(&workspace, 101..104, false);
    place_orders(&workspace, 101..104, true);

    // Node 0 restores the new chain, node 1 the abandoned one, and node 2 has only its archive.
    cluster.nodes[0].restart().unwrap();
    cluster.nodes[0].wait_until_ready(TIMEOUT).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..1], "backup backups");
    for index in 0..3 {
        cluster.nodes[index].wipe().unwrap();
        if index < 2 {
            run_on_nodes(&workspace, &cluster.nodes[index..=index], "restore backups");
            let audit = run_on_nodes(&workspace, &cluster.nodes[index..=index], "audit");
            let is_cut = audit["groups"][0]["height"].as_u64() < lost_height.as_u64();
            assert_eq!(is_cut, index == 1);
        }
        cluster.start().unwrap();
    }
    cluster.nodes[3].kill().unwrap();
    place_orders(&workspace, 101..104, true);
    place_orders(&workspace, 1..3, false);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn restore_needs_every_group_and_an_empty_directory() {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    cluster.stop().unwrap();
    workspace.run_command(&format_command(&cluster, "backup backups"));
    cluster.nodes[0].wipe().unwrap();
    let root = workspace.get_path("backups").read_dir().unwrap().next().unwrap().unwrap().path();
    let (path, moved_path) = (root.join("operator-0/group-1"), root.join("moved"));
    let restore = format_command(&cluster, "restore backups");
    std::fs::rename(&path, &moved_path).unwrap();
    workspace.assert_error(&restore, 1, "no backup of group 1");

    std::fs::create_dir(&path).unwrap();
    let manifest = "00000000000001.manifest";
    std::fs::copy(moved_path.join(manifest), path.join(manifest)).unwrap();
    workspace.assert_error(&restore, 1, "missing");
    for command in ["node", "audit", "backup other", "disaster-recovery join plan.json"] {
        workspace.assert_error(&format_command(&cluster, command), 1, "is incomplete");
    }

    std::fs::remove_dir_all(&path).unwrap();
    std::fs::rename(moved_path, path).unwrap();
    workspace.run_command(&restore);
    workspace.assert_error(&restore, 1, "is not empty");
}

#[test]
fn damaged_log_does_not_replace_the_saved_one() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..2, false);
    workspace.run_command(&format!("{ORDER} 2 --receipt last.json"));
    cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    for node in &mut cluster.nodes {
        let path = node.data_directory().join("group-0/write-ahead.log");
        let mut contents = std::fs::read(&path).unwrap();
        contents.chunks_mut(4096).for_each(|page| page[50] ^= 1);
        std::fs::write(path, contents).unwrap();
        let command = format!("backup backups --config {}", node.config_path().display());
        workspace.assert_error(&command, 1, "the write-ahead log is corrupt");
        node.wipe().unwrap();
    }
    run_on_nodes(&workspace, &cluster.nodes, "restore backups");
    run_on_nodes(
        &workspace,
        &cluster.nodes,
        "disaster-recovery join plan.json --receipt last.json",
    );
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    place_orders(&workspace, 1..3, true);
}

#[test]
fn node_starts_while_a_backup_waits_for_its_location() {
    let (workspace, mut cluster) = start_cluster();
    cluster.nodes[0].stop().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = workspace.create_command(&format_command(&cluster, "backup s3://bucket"));
    command.env("AWS_ENDPOINT", format!("http://{}", listener.local_addr().unwrap()));
    command.envs(
        ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ALLOW_HTTP"].map(|name| (name, "true")),
    );
    let _backup = ChildGuard(command.spawn().unwrap());
    let _connection = listener.accept().unwrap();
    cluster.start().unwrap();
}

#[test]
fn node_refuses_the_group_directory_of_another_operator() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    let [own, other] = [0, 1].map(|index| cluster.nodes[index].data_directory().join("group-0"));
    std::fs::remove_dir_all(&own).unwrap();
    std::fs::rename(other, own).unwrap();
    for command in ["backup backups", "disaster-recovery join plan.json", "node"] {
        workspace.assert_error(&format_command(&cluster, command), 1, "belongs to operator 1");
    }
}

#[test]
fn restore_refuses_a_backup_of_an_earlier_release_with_two_chains() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    let root = workspace.get_path("backups").read_dir().unwrap().next().unwrap().unwrap();
    let mixed = workspace.get_path("mixed").join(root.file_name()).join("operator-0/group-0");
    std::fs::create_dir_all(&mixed).unwrap();
    let extend_and_save_chain = |cluster: &mut Cluster, numbers| {
        cluster.start().unwrap();
        place_orders(&workspace, numbers, false);
        cluster.nodes[0].restart().unwrap();
        cluster.nodes[0].wait_until_ready(TIMEOUT).unwrap();
        cluster.stop().unwrap();
        for entry in cluster.nodes[0].data_directory().join("group-0").read_dir().unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|name| name == "history" || name == "committee") {
                std::fs::copy(&path, mixed.join(path.file_name().unwrap())).unwrap();
            }
        }
        cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    };
    extend_and_save_chain(&mut cluster, 1..30);
    run_on_nodes(&workspace, &cluster.nodes, "restore backups");
    recover_venue(&workspace, &cluster.nodes);
    extend_and_save_chain(&mut cluster, 1..3);
    // Those releases did not record a recovery.
    std::fs::remove_file(workspace.get_path("qcx-local/recoveries.toml")).unwrap();
    workspace.assert_error(&format_command(&cluster, "restore mixed"), 1, "has two chains");
}

#[test]
fn backup_of_a_killed_node_changes_no_file_of_the_node() {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.nodes[0].kill().unwrap();
    let list_files = || {
        let directory = cluster.nodes[0].data_directory();
        let entries = ["", "group-0"].map(|name| directory.join(name).read_dir().unwrap());
        Vec::from_iter(entries.into_iter().flatten().map(|entry| entry.unwrap().path()))
    };
    let expected = list_files();
    workspace.run_command(&format_command(&cluster, "backup backups"));
    assert_eq!(list_files(), expected);
}

/// A receipt needs only three nodes, so the fourth may not have stored its batch yet.
fn wait_until_stored(cluster: &Cluster, height: u64) {
    for node in &cluster.nodes {
        wait_for_status(node, |status| {
            status["history"]["archived_height"].as_u64() >= Some(height)
        });
    }
}

/// Restores all nodes below `lost_height`, and recovers the venue.
fn abandon_chain(workspace: &Workspace, cluster: &mut Cluster, lost_height: u64) {
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    let command = format!("restore backups --group 0 --below-height {lost_height}");
    run_on_nodes(workspace, &cluster.nodes, &command);
    recover_venue(workspace, &cluster.nodes);
}

#[test]
fn archive_that_is_mounted_after_a_recovery_adds_no_abandoned_batch() {
    let (workspace, mut cluster) = start_cluster();
    let lost_height = workspace.run_command(&format!("{ORDER} 1"))["height"].as_u64().unwrap();
    cluster.stop().unwrap();
    cluster.start().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    archive_first_segments(&workspace, &mut cluster);
    cluster.stop().unwrap();
    let [mount_point, volume] = ["archive", "volume"].map(|name| workspace.get_path(name));
    std::fs::rename(&mount_point, &volume).unwrap();
    std::fs::create_dir(&mount_point).unwrap();
    abandon_chain(&workspace, &mut cluster, lost_height);
    std::fs::rename(volume, mount_point).unwrap();
    cluster.start().unwrap();
    place_orders(&workspace, 101..104, false);
    place_orders(&workspace, 1..3, false);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn node_without_the_recovery_record_refuses_an_abandoned_directory_backup_or_archive() {
    let (workspace, mut cluster) = start_cluster();
    let lost_height = workspace.run_command(&format!("{ORDER} 1"))["height"].as_u64().unwrap();
    archive_first_segments(&workspace, &mut cluster);
    cluster.stop().unwrap();
    let old_height =
        run_on_nodes(&workspace, &cluster.nodes[..1], "audit")["groups"][0]["height"].as_u64();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    let [archive, old_archive] = ["archive", "old-archive"].map(|name| workspace.get_path(name));
    let copy_directory = |source, destination| {
        let mut command = std::process::Command::new("cp");
        assert!(command.arg("-a").args([source, destination]).status().unwrap().success());
    };
    copy_directory(&archive, &old_archive);
    let (directory, old_directory) = (cluster.nodes[0].data_directory(), workspace.get_path("old"));
    copy_directory(&directory, &old_directory);
    abandon_chain(&workspace, &mut cluster, lost_height);
    cluster.start().unwrap();
    while workspace.run_command("deposit 1 BTC -a 1")["height"].as_u64() < old_height {}
    place_orders(&workspace, 101..120, false);

    // Nodes that hold the current chain need no record, as in an upgrade from 0.2.0.
    cluster.stop().unwrap();
    let record = workspace.read_file("qcx-local/recoveries.toml");
    std::fs::remove_file(workspace.get_path("qcx-local/recoveries.toml")).unwrap();
    for seat in 0..4 {
        let path = format!("qcx-local/keys/operator-{seat}-signing.approvals.toml");
        std::fs::remove_file(workspace.get_path(&path)).unwrap();
    }
    cluster.start().unwrap();

    cluster.nodes[0].wipe().unwrap();
    let setting = format!("archive.location = {old_archive:?}");
    cluster.nodes[0].override_config(&setting.parse().unwrap()).unwrap();
    let format_cause = |source| format!("the {source} of group 0 may hold abandoned batches");
    workspace.assert_error(
        &format_command(&cluster, "restore backups"),
        1,
        &format_cause("backup"),
    );
    let node = &mut cluster.nodes[0];
    std::fs::rename(&old_directory, &directory).unwrap();
    for source in ["directory", "archive"] {
        let command =
            format!("disaster-recovery join next.json --config {}", node.config_path().display());
        workspace.assert_error(&command, 1, &format_cause(source));
        node.start().unwrap();
        let error = node.wait_until_ready(TIMEOUT).unwrap_err().to_string();
        assert!(error.contains(&format_cause(source)), "{error}");
        node.wipe().unwrap();
    }

    workspace.write_file("qcx-local/recoveries.toml", record);
    run_on_nodes(&workspace, &cluster.nodes[..1], "restore backups");
    cluster.start().unwrap();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..1], "audit");
}

/// Writes the entry of CHANGELOG.md for a first recovery by all four operators.
fn write_recovery_record(workspace: &Workspace, cluster: &Cluster, height: u64) {
    let record = format!(
        "[[recoveries]]\ncluster_id = \"{}\"\nepoch = 4\nsurviving_heights = [{{ group = 0, height = {height} }}]",
        cluster.genesis.compute_cluster_id()
    );
    workspace.write_file("qcx-local/recoveries.toml", record);
}

#[test]
fn record_does_not_truncate_a_later_backup_without_a_manifest() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    let height = recover_venue(&workspace, &cluster.nodes)["groups"][0]["surviving_height"].take();
    write_recovery_record(&workspace, &cluster, height.as_u64().unwrap());
    cluster.start().unwrap();
    place_orders(&workspace, 1..4, false);
    cluster.stop().unwrap();
    let read_height = |cluster: &Cluster| {
        run_on_nodes(&workspace, &cluster.nodes[..1], "audit")["groups"][0]["height"].take()
    };
    let (expected, cluster_id) = (read_height(&cluster), cluster.genesis.compute_cluster_id());
    let backup = workspace.get_path(&format!("backups/{cluster_id}/operator-0/group-0"));
    std::fs::create_dir_all(&backup).unwrap();
    std::fs::rename(cluster.nodes[0].data_directory().join("group-0"), backup).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..1], "restore backups");
    assert_eq!(read_height(&cluster), expected);
}

#[test]
fn backup_restores_after_rotations_that_resemble_a_recovery() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    let nodes = &mut cluster.nodes[3..];
    run_on_nodes(&workspace, nodes, "backup backups");
    let get_key_path = |seat| format!("qcx-local/keys/operator-{seat}-signing.key");
    for (seat, operator) in cluster.genesis.operators[..3].iter().enumerate() {
        let name = &operator.name;
        workspace.run_command(&format!("operator --name {name} --node localhost:1 -o {name}"));
        workspace.run_command(&format!(
            "committee propose {name}.json --seat {seat} --operator {name}/operator.toml"
        ));
        for path in (0..3).map(get_key_path) {
            workspace.run_command(&format!("committee sign {name}.json --key {path}"));
        }
        workspace.run_command(&format!("committee submit {name}.json"));
        let new_path = workspace.get_path(&format!("{name}/signing.key"));
        std::fs::rename(new_path, workspace.get_path(&get_key_path(seat))).unwrap();
    }
    nodes[0].wipe().unwrap();
    run_on_nodes(&workspace, nodes, "restore backups");

    // Earlier releases recorded no rotation.
    nodes[0].wipe().unwrap();
    std::fs::remove_file(workspace.get_path("qcx-local/recoveries.toml")).unwrap();
    let command = format!("restore backups --config {}", nodes[0].config_path().display());
    let message = workspace.create_command(&command).output().unwrap().stderr;
    let entry = Vec::from_iter(str::from_utf8(&message).unwrap().lines().skip(1).take(2));
    assert_eq!(entry[0], "[[rotations]]");
    workspace.write_file("qcx-local/recoveries.toml", entry.join("\n"));
    workspace.run_command(&command);
}

#[test]
fn restore_needs_the_record_of_a_later_recovery() {
    let (workspace, mut cluster) = start_cluster();
    let lost_height = workspace.run_command(&format!("{ORDER} 1"))["height"].as_u64().unwrap();
    cluster.stop().unwrap();
    cluster.start().unwrap();
    place_orders(&workspace, 2..4, false);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    abandon_chain(&workspace, &mut cluster, lost_height);
    std::fs::remove_file(workspace.get_path("qcx-local/recoveries.toml")).unwrap();
    cluster.nodes[0].wipe().unwrap();
    workspace.assert_error(&format_command(&cluster, "restore backups"), 1, "epochs 1 to 3");
    write_recovery_record(&workspace, &cluster, lost_height - 1);
    for nodes in cluster.nodes.chunks_mut(1) {
        nodes[0].wipe().unwrap();
        run_on_nodes(&workspace, nodes, "restore backups");
        let height = run_on_nodes(&workspace, nodes, "audit")["groups"][0]["height"].as_u64();
        assert!(height.unwrap() < lost_height, "the restored history has an abandoned batch");
    }
}

/// Gives node 0 the directory of node 1, as an earlier release wrote it.
fn move_directory_without_owner(cluster: &mut Cluster) -> std::path::PathBuf {
    cluster.stop().unwrap();
    let [own, other] = [0, 1].map(|index| cluster.nodes[index].data_directory().join("group-0"));
    std::fs::remove_file(other.join("owner.toml")).unwrap();
    std::fs::remove_dir_all(&own).unwrap();
    std::fs::rename(other, &own).unwrap();
    own
}

#[test]
fn moved_group_directory_needs_the_owner_file_of_its_origin() {
    let (workspace, mut cluster) = start_cluster();
    let directory = move_directory_without_owner(&mut cluster);
    for command in ["backup backups", "disaster-recovery join plan.json", "node"] {
        workspace.assert_error(&format_command(&cluster, command), 1, "has no owner.toml");
    }
    let origin = cluster.nodes[1].data_directory().join("owner.toml");
    std::fs::copy(origin, directory.join("owner.toml")).unwrap();
    workspace.assert_error(&format_command(&cluster, "node"), 1, "belongs to operator 1");
}

/// Releases 0.1.0 and 0.2.0 wrote no file in a group's directory that names its operator.
#[test]
fn group_directories_of_an_earlier_release_belong_to_the_owner_of_their_data_directory() {
    let (workspace, mut cluster) = start_cluster();
    let directory = move_directory_without_owner(&mut cluster);
    let node = &mut cluster.nodes[0];
    std::fs::remove_file(node.data_directory().join("groups.claimed")).unwrap();
    node.start().unwrap();
    crate::shard_move::wait_for_status(node, |_| true);
    let [group_owner, node_owner] = [directory, node.data_directory()]
        .map(|directory| std::fs::read_to_string(directory.join("owner.toml")).unwrap());
    assert_eq!(group_owner, node_owner);
    // The exception applies only to the first start after the upgrade.
    node.stop().unwrap();
    std::fs::remove_file(node.data_directory().join("group-0/owner.toml")).unwrap();
    workspace.assert_error(&format_command(&cluster, "node"), 1, "has no owner.toml");
}

#[test]
fn restored_group_directory_is_refused_by_another_operator() {
    let (workspace, mut cluster) = start_cluster();
    cluster.nodes[1].wait_until_ready(TIMEOUT).unwrap();
    place_orders(&workspace, 1..4, false);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[1..2], "backup backups");
    cluster.nodes[1].wipe().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[1..2], "restore backups");
    let [own, other] = [0, 1].map(|index| cluster.nodes[index].data_directory().join("group-0"));
    std::fs::remove_dir_all(&own).unwrap();
    std::fs::rename(other, own).unwrap();
    let command = format_command(&cluster, "disaster-recovery join plan.json");
    workspace.assert_error(&command, 1, "belongs to operator 1");
}

#[test]
fn recovery_without_a_backup_keeps_the_archived_batches() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..2, false);
    archive_first_segments(&workspace, &mut cluster);
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    run_on_nodes(&workspace, &cluster.nodes, "disaster-recovery join empty.json --lost-group 0");
    let restore = format!("restore {} --group 0", workspace.get_path("archive").display());
    let approve = format_command(&cluster, "disaster-recovery approve empty.json --lost-group 0");
    workspace.assert_error(&approve, 1, &restore);
    run_on_nodes(&workspace, &cluster.nodes, &restore);
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn audit_and_export_refuse_the_directory_of_an_abandoned_chain() {
    let (workspace, mut cluster) = start_cluster();
    wait_until_stored(&cluster, 1);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    let (directory, old_directory) = (cluster.nodes[0].data_directory(), workspace.get_path("old"));
    std::fs::rename(&directory, &old_directory).unwrap();
    std::fs::create_dir(&directory).unwrap();
    abandon_chain(&workspace, &mut cluster, 2);
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(old_directory, &directory).unwrap();
    for expected in ["batches from height 2 on", "may hold abandoned batches"] {
        for command in ["audit", "export balances --output reports"] {
            workspace.assert_error(&format_command(&cluster, command), 1, expected);
        }
        workspace.write_file("qcx-local/recoveries.toml", "");
    }
    let directory = directory.display();
    workspace.run_command(&format!(
        "audit --genesis qcx-local/genesis.toml --data-directory {directory}"
    ));
}

#[test]
fn later_committee_file_restores_no_abandoned_batch_of_a_backup_without_a_manifest() {
    let (workspace, mut cluster) = start_cluster();
    let lost_height = workspace.run_command(&format!("{ORDER} 1"))["height"].as_u64().unwrap();
    place_orders(&workspace, 2..4, false);
    wait_until_stored(&cluster, lost_height);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    let cluster_id = cluster.genesis.compute_cluster_id();
    let mixed = workspace.get_path(&format!("mixed/{cluster_id}/operator-0/group-0"));
    let directory = cluster.nodes[0].data_directory().join("group-0");
    std::fs::create_dir_all(&mixed).unwrap();
    std::fs::rename(&directory, &mixed).unwrap();
    abandon_chain(&workspace, &mut cluster, lost_height);
    cluster.start().unwrap();
    place_orders(&workspace, 1..4, false);
    cluster.stop().unwrap();
    std::fs::rename(directory, workspace.get_path("current")).unwrap();
    let add_current_files = |extension: &str| {
        for entry in workspace.get_path("current").read_dir().unwrap().map(Result::unwrap) {
            if entry.path().extension() == Some(extension.as_ref()) {
                std::fs::copy(entry.path(), mixed.join(entry.file_name())).unwrap();
            }
        }
    };
    add_current_files("committee");
    let restore = format_command(&cluster, "restore mixed");
    workspace.run_command(&restore);
    let audit = run_on_nodes(&workspace, &cluster.nodes[..1], "audit");
    assert_eq!(audit["groups"][0]["height"], lost_height - 1);

    ["history", "open"].into_iter().for_each(add_current_files);
    cluster.nodes[0].wipe().unwrap();
    workspace.assert_error(&restore, 1, &format!("two chains from height {lost_height} on"));
    workspace.run_command(&format!("{restore} --group 0 --below-height {lost_height}"));
}

fn list_files_by_extension(directory: &Path, extension: &str) -> BTreeSet<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some(extension.as_ref())).collect()
}

#[test]
fn approval_refuses_to_abandon_archived_batches_above_a_gap() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..2, false);
    let settings = "replica.history.segment_bytes = 32768".parse().unwrap();
    cluster.nodes[0].override_config(&settings).unwrap();
    archive_first_segments(&workspace, &mut cluster);
    let cluster_id = cluster.genesis.compute_cluster_id();
    let archive = workspace.get_path(&format!("archive/{cluster_id}/operator-0/group-0"));
    let deadline = Instant::now() + TIMEOUT;
    while list_files_by_extension(&archive, "history").len() < 2 {
        assert!(Instant::now() < deadline, "no second segment was archived within {TIMEOUT:?}");
        workspace.run_command("deposit 1 BTC -a 1");
    }
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    std::fs::remove_file(list_files_by_extension(&archive, "history").first().unwrap()).unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "disaster-recovery join empty.json --lost-group 0");
    let approve = format_command(&cluster, "disaster-recovery approve empty.json --lost-group 0");
    workspace.assert_error(&approve, 1, "would abandon the archived batches of group 0");
}

#[test]
fn restore_without_a_committee_file_keeps_the_batches_after_a_recovery() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    place_orders(&workspace, 1..4, false);
    cluster.stop().unwrap();
    let audit_height =
        || run_on_nodes(&workspace, &cluster.nodes[..1], "audit")["groups"][0]["height"].take();
    let expected = audit_height();
    let cluster_id = cluster.genesis.compute_cluster_id();
    let mirror = workspace.get_path(&format!("mirror/{cluster_id}/operator-0/group-0"));
    std::fs::create_dir_all(&mirror).unwrap();
    std::fs::rename(cluster.nodes[0].data_directory().join("group-0"), &mirror).unwrap();
    // An archive has no committee file.
    for path in list_files_by_extension(&mirror, "committee") {
        std::fs::remove_file(path).unwrap();
    }
    workspace.run_command(&format_command(&cluster, "restore mirror"));
    assert_eq!(audit_height(), expected);
}

/// Release 0.2.0 stored the committee file only with the next vote.
#[test]
fn audit_and_export_accept_batches_whose_epoch_only_the_committee_file_names() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    place_orders(&workspace, 1..4, false);
    cluster.stop().unwrap();
    let expected = run_on_nodes(&workspace, &cluster.nodes[..1], "audit");
    let directory = cluster.nodes[0].data_directory();
    for path in list_files_by_extension(&directory.join("group-0"), "committee") {
        std::fs::remove_file(path).unwrap();
    }
    let sources = [
        format_command(&cluster, ""),
        format!("--genesis qcx-local/genesis.toml --data-directory {}", directory.display()),
    ];
    for (index, source) in sources.iter().enumerate() {
        assert_eq!(workspace.run_command(&format!("audit {source}")), expected);
        workspace.run_command(&format!("export --output reports-{index} {source}"));
    }
}

#[test]
fn first_restore_from_an_archive_that_missed_a_recovery_succeeds() {
    let (workspace, mut cluster) = start_cluster();
    archive_first_segments(&workspace, &mut cluster);
    let status = wait_for_status(&cluster.nodes[0], |status| status["history"].is_object());
    wait_until_stored(&cluster, status["history"]["archived_height"].as_u64().unwrap());
    cluster.stop().unwrap();
    // The recovery abandons the last archived batch of node 0, and keeps the rest of its segment.
    let prefix = format!("archive/{}/operator-0/group-0", cluster.genesis.compute_cluster_id());
    let path = list_files_by_extension(&workspace.get_path(&prefix), "history").pop_last().unwrap();
    let (_, end_height) = path.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap();
    let lost_height = end_height.parse::<u64>().unwrap() - 1;
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    let [archive, old_archive] = ["archive", "old-archive"].map(|name| workspace.get_path(name));
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-a").args([&archive, &old_archive]).status().unwrap().success());
    abandon_chain(&workspace, &mut cluster, lost_height);
    std::fs::remove_dir_all(&archive).unwrap();
    std::fs::rename(old_archive, archive).unwrap();
    cluster.nodes[0].wipe().unwrap();
    workspace.run_command(&format_command(&cluster, "restore archive"));
    let audit = run_on_nodes(&workspace, &cluster.nodes[..1], "audit");
    assert_eq!(audit["groups"][0]["height"], lost_height - 1);
}

#[test]
fn recover_outlasts_a_restart_and_ends_with_the_first_vote() {
    let (workspace, mut cluster) = start_cluster();
    cluster.stop().unwrap();
    cluster.nodes[2..].iter_mut().for_each(|node| node.wipe().unwrap());
    run_on_nodes(&workspace, &cluster.nodes[2..3], "recover --group 0 --lost-operator 3");
    cluster.nodes[2].start().unwrap();
    wait_for_status(&cluster.nodes[2], |status| status["ordering"]["is_voting"] == false);
    cluster.nodes[2].stop().unwrap();
    cluster.nodes[..3].iter_mut().for_each(|node| node.start().unwrap());
    place_orders(&workspace, 1..2, false);
    let path = cluster.nodes[2].data_directory().join("group-0/recovery.toml");
    let deadline = Instant::now() + TIMEOUT;
    while path.exists() {
        assert!(Instant::now() < deadline, "the authorization remains");
        std::thread::sleep(Duration::from_millis(20));
    }
}
