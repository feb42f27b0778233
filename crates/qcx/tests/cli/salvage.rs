//! Node 0 has the only disk that is left, and its history is damaged.

use crate::backup::place_orders;
use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use crate::shard_move::wait_for_status;
use qcx_cluster::{Cluster, Node};
use qcx_storage::DirectoryDisk;
use qcx_storage::names::FileName;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};

const ORDER_COUNT: u64 = 20;

/// Returns the stopped cluster, with the height of the last order. Every node has stored that height.
fn place_orders_and_stop(workspace: &Workspace, cluster: &mut Cluster, first_id: u64) -> u64 {
    place_orders(workspace, first_id..first_id + ORDER_COUNT - 1, false);
    let height = workspace.run_command("order sell 0.01 BTC-USD -p 100 -a 1")["height"].as_u64();
    for node in &cluster.nodes {
        wait_for_status(node, |status| Some(status.history.stored_height) >= height);
    }
    cluster.stop().unwrap();
    height.unwrap()
}

fn start_cluster_without_checkpoints() -> (Workspace, Cluster) {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 1);
    workspace.run_command("deposit 2 BTC -a 1");
    let cluster = workspace.cluster.take().unwrap();
    (workspace, cluster)
}

fn get_group_directory(node: &Node) -> PathBuf {
    node.data_directory().join("group-0")
}

fn list_files(node: &Node, extension: &str) -> impl Iterator<Item = PathBuf> {
    let paths = get_group_directory(node).read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(move |path| path.extension() == Some(extension.as_ref()))
}

fn find_first_file(node: &Node, extension: &str) -> PathBuf {
    list_files(node, extension).min().unwrap()
}

/// Overwrites the first record of `path` whose height is at least `height`.
fn corrupt_record(path: &Path, height: u64) {
    let (mut contents, mut offsets) = (fs::read(path).unwrap(), Vec::new());
    let find_record = |record: &[u8]| {
        let Ok(batch) = qcx_replica::history::decode_batch(record) else { return Ok(false) };
        if batch.certificate.header.height >= height {
            offsets.push(record.as_ptr().addr() - contents.as_ptr().addr());
        }
        Ok(true)
    };
    qcx_storage::scan_payloads(&contents, find_record).unwrap();
    // The range includes the frame's size, so nothing locates the next record.
    contents[offsets[0] - 16..offsets[0] + 200].fill(0xff);
    fs::write(path, contents).unwrap();
}

/// Seals the open segment, as a start without any peer does.
fn start_and_stop_alone(node: &mut Node) {
    node.start().unwrap();
    wait_for_status(node, |_| true);
    node.stop().unwrap();
}

fn run_salvage(workspace: &Workspace, cluster: &Cluster, options: &str) -> Value {
    run_on_nodes(workspace, &cluster.nodes[..1], &format!("salvage {options}"))["groups"][0].take()
}

#[test]
fn only_disk_keeps_every_order_despite_damage_in_its_open_segment() {
    // `None` stands for the height of the newest checkpoint.
    let cases = [(Some(1), false), (Some(1), true), (Some(3), true), (None, false)];
    for (damaged_height, has_restarted) in cases {
        let (workspace, mut cluster) = crate::backup::start_cluster();
        let height = place_orders_and_stop(&workspace, &mut cluster, 1);
        let disk = DirectoryDisk::open_unlocked(get_group_directory(&cluster.nodes[0])).unwrap();
        let mut checkpoint_heights = FileName::list_checkpoint_heights(&disk).unwrap();
        let damaged_height = damaged_height.unwrap_or_else(|| {
            // The damaged batch must not be the last one.
            if checkpoint_heights.pop_if(|newest| *newest >= height).is_some() {
                fs::remove_file(list_files(&cluster.nodes[0], "checkpoint").max().unwrap())
                    .unwrap();
            }
            checkpoint_heights.pop().unwrap()
        });
        cluster.nodes[1..].iter_mut().try_for_each(Node::wipe).unwrap();
        corrupt_record(&find_first_file(&cluster.nodes[0], "open"), damaged_height);
        if has_restarted {
            start_and_stop_alone(&mut cluster.nodes[0]);
        }
        let summary = run_salvage(&workspace, &cluster, "");
        assert!(summary["height"].as_u64() >= Some(height), "{summary}");
        assert_includes(&summary, json!({"missing_batch_count": 1, "unusable_batch_count": 0}));
        let repeated = json!({"salvaged_batch_count": 0, "height": summary["height"]});
        assert_includes(&run_salvage(&workspace, &cluster, ""), repeated);

        // A node cannot catch up through the gap, so a second one needs a copy.
        run_on_nodes(&workspace, &cluster.nodes[..1], "disaster-recovery join first.json");
        run_on_nodes(&workspace, &cluster.nodes[..1], "backup copy");
        let location =
            workspace.get_path(&format!("copy/{}", cluster.genesis.compute_cluster_id()));
        fs::rename(location.join("operator-0"), location.join("operator-1")).unwrap();
        run_on_nodes(&workspace, &cluster.nodes[1..2], "restore copy");
        recover_venue(&workspace, &cluster.nodes);
        cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
        let orders = workspace.run_command("orders -a 1");
        assert_eq!(orders["open_orders"].as_array().unwrap().len() as u64, ORDER_COUNT);
    }
}

#[test]
fn older_copy_fills_a_gap_above_the_checkpoint() {
    for is_sealed in [false, true] {
        let (workspace, mut cluster) = start_cluster_without_checkpoints();
        place_orders(&workspace, 101..104, false);
        wait_for_status(&cluster.nodes[1], |status| status.history.stored_height >= 3);
        run_on_nodes(&workspace, &cluster.nodes[1..2], "backup older");
        let height = place_orders_and_stop(&workspace, &mut cluster, 1);
        cluster.nodes[1..].iter_mut().try_for_each(Node::wipe).unwrap();
        if is_sealed {
            start_and_stop_alone(&mut cluster.nodes[0]);
        }
        let extension = if is_sealed { "history" } else { "open" };
        corrupt_record(&find_first_file(&cluster.nodes[0], extension), 3);

        let summary = run_salvage(&workspace, &cluster, "");
        assert_eq!(summary["height"], 2);
        assert!(summary["unusable_batch_count"].as_u64() >= Some(height - 3), "{summary}");
        run_on_nodes(&workspace, &cluster.nodes[..1], "disaster-recovery join first.json");

        let config = cluster.nodes[0].config_path();
        let command = format!("salvage --from older --config {}", config.display());
        workspace.assert_error(&command, 1, "holds no history segment");
        let cluster_id = cluster.genesis.compute_cluster_id();
        let options = format!("--from older/{cluster_id}/operator-1/group-0");
        let summary = run_salvage(&workspace, &cluster, &options);
        assert!(summary["height"].as_u64() >= Some(height), "{summary}");
        assert_includes(&summary, json!({"missing_batch_count": 0, "unusable_batch_count": 0}));
        recover_venue(&workspace, &cluster.nodes);
        cluster.start().unwrap();
        place_orders(&workspace, 1..ORDER_COUNT, true);
        cluster.stop().unwrap();
        run_on_nodes(&workspace, &cluster.nodes, "audit");
    }
}

#[test]
fn salvage_stores_no_batch_of_an_abandoned_chain_or_another_venue() {
    let (workspace, mut cluster) = start_cluster_without_checkpoints();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    cluster.start().unwrap();
    place_orders_and_stop(&workspace, &mut cluster, 1);
    fs::rename(get_group_directory(&cluster.nodes[0]), workspace.get_path("lost")).unwrap();
    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "restore backups");
    recover_venue(&workspace, &cluster.nodes);
    let (other_workspace, mut other_cluster) = start_cluster_without_checkpoints();
    place_orders_and_stop(&other_workspace, &mut other_cluster, 1);
    let foreign_directory = get_group_directory(&other_cluster.nodes[0]);
    let options = format!("--from lost --from {}", foreign_directory.display());
    assert_eq!(run_salvage(&workspace, &cluster, &options)["salvaged_batch_count"], 0);

    cluster.start().unwrap();
    let command = format!("salvage --config {}", cluster.nodes[0].config_path().display());
    workspace.assert_error(&command, 1, "locked");
    place_orders(&workspace, 1..2, false);
}

#[test]
fn salvage_of_a_pruned_node_starts_from_an_archived_checkpoint_and_repairs_archived_batches() {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    let retention_height = crate::retention::approve_retention_height(&workspace, &mut cluster);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..1], "prune --delete");
    let expected = run_salvage(&workspace, &cluster, "");
    let cluster_id = cluster.genesis.compute_cluster_id();
    let list_archived_files = |extension: &str| {
        let archive = workspace.get_path(&format!("archive/{cluster_id}/operator-0/group-0"));
        let paths = archive.read_dir().unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some(extension.as_ref())))
    };
    let damage_file = |path: PathBuf| {
        let mut contents = fs::read(&path).unwrap();
        contents[100] ^= 1;
        fs::write(path, contents).unwrap();
    };

    corrupt_record(list_archived_files("history").iter().min().unwrap(), retention_height);
    let options = format!("--from archive/{cluster_id}/operator-1/group-0");
    run_salvage(&workspace, &cluster, &options);
    run_on_nodes(&workspace, &cluster.nodes[..1], "audit --from-height 1");

    // A plan also counts the certified blocks that only the write-ahead log has.
    let get_surviving_height = |plan_name: &str| {
        let command = format!("disaster-recovery join {plan_name}");
        let plan = run_on_nodes(&workspace, &cluster.nodes[..1], &command);
        plan["groups"][0]["surviving_height"].as_u64().unwrap()
    };
    let surviving_height = get_surviving_height("intact.json");
    assert!(surviving_height >= expected["height"].as_u64().unwrap());
    list_files(&cluster.nodes[0], "checkpoint").for_each(damage_file);
    run_on_nodes(&workspace, &cluster.nodes[..1], "prune --delete");
    assert_eq!(run_salvage(&workspace, &cluster, "")["height"], expected["height"]);
    assert_eq!(get_surviving_height("damaged.json"), surviving_height);

    let local_paths = ["checkpoint", "retained"].map(|it| list_files(&cluster.nodes[0], it));
    local_paths.into_iter().flatten().chain(list_archived_files("retained")).for_each(damage_file);
    let command = format!("salvage --config {}", cluster.nodes[0].config_path().display());
    workspace.assert_error(&command, 1, "no checkpoint is intact");
}
