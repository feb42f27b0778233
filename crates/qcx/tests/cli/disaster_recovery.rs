use crate::harness::*;
use qcx_cluster::Cluster;
use serde_json::{Value, json};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub fn run_on_nodes(workspace: &Workspace, nodes: &[qcx_cluster::Node], command: &str) -> Value {
    let results = nodes.iter().map(|node| {
        workspace.run_command(&format!("{command} --config {}", node.config_path().display()))
    });
    Vec::from_iter(results).pop().unwrap()
}

fn wipe_and_restore(workspace: &Workspace, cluster: &mut Cluster) {
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    run_on_nodes(workspace, &cluster.nodes, "restore backups");
}

/// Joins the plan at `path`, and declares each group lost that has three entries but not three live logs.
pub fn join_plan(workspace: &Workspace, nodes: &[qcx_cluster::Node], path: &str) -> Value {
    let command = format!("disaster-recovery join {path}");
    let mut result = run_on_nodes(workspace, nodes, &command);
    let plan: Value = workspace.read_file(path).parse().unwrap();
    for row in result["groups"].clone().as_array().unwrap() {
        let (group, participants) = (&row["group"], plan["participants"].as_object().unwrap());
        let entries =
            participants.values().filter(|own| own["tips"][group.to_string()].is_object());
        if entries.count() >= 3 && row["live_logs"].as_u64() < Some(3) {
            result = run_on_nodes(workspace, nodes, &format!("{command} --lost-group {group}"));
        }
    }
    result
}

/// Returns the command that approves the plan at `path` with its lost groups.
pub fn format_approval(workspace: &Workspace, path: &str) -> String {
    let plan: Value = workspace.read_file(path).parse().unwrap();
    let groups = plan["lost_groups"].as_array().unwrap().iter();
    let options = String::from_iter(groups.map(|group| format!(" --lost-group {group}")));
    format!("disaster-recovery approve {path}{options}")
}

pub fn recover_venue(workspace: &Workspace, nodes: &[qcx_cluster::Node]) -> Value {
    join_plan(workspace, nodes, "plan.json");
    run_on_nodes(workspace, nodes, &format_approval(workspace, "plan.json"));
    run_on_nodes(workspace, nodes, "disaster-recovery apply plan.json")
}

fn assert_private_files(path: &Path) {
    if path.is_dir() {
        path.read_dir().unwrap().for_each(|entry| assert_private_files(&entry.unwrap().path()));
    }
    if path.iter().any(|name| name.to_string_lossy().starts_with("group-")) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn backups_of_killed_nodes_are_private_and_restore_a_presented_receipt() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let order = "order sell 1 BTC-USD -p 100 -a 1 --id 7";
    let sequence =
        workspace.run_command(&format!("{order} --receipt last.json"))["sequence"].take();
    cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    assert_private_files(&workspace.get_path("backups"));
    assert_private_files(&cluster.nodes[0].data_directory());
    wipe_and_restore(&workspace, &mut cluster);

    let options = "plan.json --lost-group 0 --receipt last.json";
    let arguments = format!("{options} --config {}", cluster.nodes[0].config_path().display());
    let run_step = |nodes, step| {
        run_on_nodes(&workspace, nodes, &format!("disaster-recovery {step} {options}"))
    };
    run_step(&cluster.nodes[..2], "join");
    workspace.assert_error(&format!("disaster-recovery approve {arguments}"), 1, "3 are required");
    run_step(&cluster.nodes, "join");
    run_step(&cluster.nodes[..2], "approve");
    workspace.assert_error(&format!("disaster-recovery apply {arguments}"), 1, "3 are required");
    let result = recover_venue(&workspace, &cluster.nodes);
    assert_includes(&result, json!({"groups": [{"live_logs": 0}], "lost_receipts": []}));

    cluster.start().unwrap();
    workspace.assert_result(order, json!({"is_resubmission": true, "sequence": sequence}));
    workspace.run_command("order buy 1 BTC-USD -p 100 -a 2");
    cluster.stop().unwrap();
    assert_eq!(run_on_nodes(&workspace, &cluster.nodes, "audit")["groups"][0]["fill_count"], 1);
    workspace.assert_error(&format!("disaster-recovery apply {arguments}"), 1, "already applied");
}

#[test]
fn three_operators_continue_from_the_newest_of_their_backups() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    let order = "order sell 1 BTC-USD -p 100 -a 1 --id 7";
    workspace.run_command(order);
    cluster.nodes[1].restart().unwrap();
    cluster.nodes[1].wait_until_ready(TIMEOUT).unwrap();
    cluster.nodes[1].stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[1..2], "backup backups");
    workspace.run_command("order buy 1 BTC-USD -p 100 -a 2 --id 8");
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    run_on_nodes(&workspace, &cluster.nodes[1..2], "restore backups");

    let result = recover_venue(&workspace, &cluster.nodes[..3]);
    assert_eq!(result["groups"][0]["may_lose_receipts"], true);
    cluster.start().unwrap();
    cluster.nodes[1].kill().unwrap();
    workspace.assert_result(order, json!({"is_resubmission": true}));
    let lost_order = "order buy 1 BTC-USD -p 100 -a 2 --id 8";
    workspace.assert_result(lost_order, json!({"is_resubmission": false}));
}

#[test]
fn credit_does_not_survive_without_its_debit() {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 100 USD --pair BTC-USD -a 1");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    let transfer = "transfer 100 USD --from 0 --to 1 -a 1";
    workspace.run_command(transfer);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup newer");
    let [source, destination] = [0, 1].map(|shard| cluster.genesis.shard_groups[shard]);
    let restore_groups = |cluster: &mut Cluster, options| {
        cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
        run_on_nodes(&workspace, &cluster.nodes, &format!("restore older --group {source}"));
        let command = format!("restore newer --group {destination} {options}");
        run_on_nodes(&workspace, &cluster.nodes, &command);
    };
    restore_groups(&mut cluster, "");
    join_plan(&workspace, &cluster.nodes, "first.json");
    let config = cluster.nodes[0].config_path();
    let approve =
        format!("{} --config {}", format_approval(&workspace, "first.json"), config.display());
    workspace.assert_error(&approve, 1, "--below-height");
    let mut plan: Value = serde_json::from_str(&workspace.read_file("first.json")).unwrap();
    for participant in plan["participants"].as_object_mut().unwrap().values_mut() {
        participant["tips"][source.to_string()]["height"] = json!(1_000_000);
    }
    workspace.write_file("first.json", plan.to_string());
    workspace.assert_error(&approve, 1, "the plan continues from height 1000000");

    restore_groups(&mut cluster, "--below-height 1");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.run_command(transfer);
}
