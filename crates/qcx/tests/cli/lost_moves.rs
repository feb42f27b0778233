//! A source group continues from a backup that precedes a move. Shard 0 has moved to nodes 4 to 7.

use crate::committee::{forge_receipt, sign_as_genesis_committee};
use crate::controls::{CUSTODIANS, approve_proposal};
use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::funds::submit_debit;
use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use crate::shard_move::{start_cell, wait_for_status};
use qcx_cluster::{Cluster, Node};
use qcx_protocol::ShardId;
use qcx_protocol::receipt::Receipt;
use serde_json::{Value, json};

/// Executed before the backup, between the backup and the move, and after the move.
const ORDERS: [&str; 3] = [
    "order sell 0.1 BTC-USD -p 100 -a 1 --id 7",
    "order sell 0.2 BTC-USD -p 100 -a 1 --id 8",
    "order sell 0.4 BTC-USD -p 100 -a 1 --id 9",
];

/// Returns once each of `nodes` has the batch of `order` in its first group.
pub fn store_order(workspace: &Workspace, nodes: &[Node], order: &str) {
    let height = workspace.run_command(order)["height"].as_u64().unwrap();
    for node in nodes {
        wait_for_status(node, |status| status.history.stored_height >= height);
    }
}

fn move_after_backup(group_count: u16, lost_command: &str) -> (Workspace, Cluster) {
    move_after_commands(group_count, |_, _| (), &[lost_command])
}

/// Returns the stopped nodes. `lost_commands` run between the backup and the move.
fn move_after_commands(
    group_count: u16,
    before_backup: fn(&Workspace, &Cluster),
    lost_commands: &[&str],
) -> (Workspace, Cluster) {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = group_count);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 1000 USD --pair SOL-USD -a 2");
    workspace.run_command("transfer 100 USD --from 1 --to 0 -a 2");
    before_backup(&workspace, &cluster);
    store_order(&workspace, &cluster.nodes, ORDERS[0]);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    workspace.run_command(ORDERS[1]);
    for command in lost_commands {
        workspace.run_command(command);
    }
    start_cell(&workspace, &mut cluster, &[0]);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    store_order(&workspace, &cluster.nodes[4..], ORDERS[2]);
    cluster.stop().unwrap();
    (workspace, cluster)
}

fn restore_source_group(workspace: &Workspace, nodes: &[Node], backup_name: &str) {
    for node in &nodes[..4] {
        std::fs::remove_dir_all(node.data_directory().join("group-0")).unwrap();
    }
    run_on_nodes(workspace, &nodes[..4], &format!("restore {backup_name} --group 0"));
    let _ = std::fs::remove_file(workspace.get_path("plan.json"));
}

fn assert_orders_are_kept(workspace: &Workspace) {
    workspace.assert_result(ORDERS[0], json!({"is_resubmission": true}));
    workspace.assert_error(ORDERS[1], 4, "pruned");
    workspace.assert_result(ORDERS[2], json!({"is_resubmission": true}));
    let balances = json!([{"asset": "BTC", "available": "1.3", "reserved": "0.7"}]);
    workspace.assert_result("balance -a 1", json!({"balances": balances}));
}

#[test]
fn added_group_outlasts_a_lost_move_new_disks_and_further_recoveries() {
    let (workspace, mut cluster) = move_after_backup(2, "transfer 30 USD --from 0 --to 1 -a 2");
    let time_after_move = format_current_time();
    restore_source_group(&workspace, &cluster.nodes, "older");
    let expected_row = json!({"group": 0, "lost_moves": {"0": 20_000}});
    assert_includes(&recover_venue(&workspace, &cluster.nodes)["groups"][0], expected_row.clone());

    // That anchor has not run, and is an uncommitted block in the next plan.
    std::fs::remove_file(workspace.get_path("plan.json")).unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    assert_orders_are_kept(&workspace);
    workspace.assert_error("admin move-shards", 1, "no added group");
    let feed =
        workspace.capture_output("watch account -a 1 --pair BTC-USD --from 1 --count 9 --json", 1);
    assert!(feed.contains("deposit") && feed.contains("is pruned"), "{feed}");
    let balances = json!([{"shard": 0, "available": "70"}, {"shard": 1, "available": "930"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
    for (index, expected) in [(0, json!([])), (4, json!([{"total": "2"}]))] {
        let options = format!("balances --to {time_after_move}");
        let mut rows = export_rows(&workspace, &cluster.nodes[index], &options);
        rows.retain(|row| row["asset"] == "BTC");
        assert_includes(&Value::from(rows), expected);
    }

    let export = |options: &str| {
        let config_path = cluster.nodes[0].config_path();
        format!("export orders --group 0 -o report {options} --config {}", config_path.display())
    };
    for range in [String::new(), format!("--to {time_after_move}")] {
        workspace.assert_error(&export(&range), 1, "lost the last batches of shard 0");
    }
    workspace.run_command(&export("--accept-lost-batches"));

    // Every replica in turn gets the final state from its peers.
    for index in 4..8 {
        cluster.nodes[index].wipe().unwrap();
        cluster.start().unwrap();
    }
    assert_orders_are_kept(&workspace);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
    run_on_nodes(&workspace, &cluster.nodes, "backup newer");

    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..4], "restore newer");
    let options = "empty.json --lost-group 0,1,20000";
    run_on_nodes(&workspace, &cluster.nodes, &format!("disaster-recovery join {options}"));
    let config_path = cluster.nodes[0].config_path();
    let approve = format!("disaster-recovery approve {options} --config {}", config_path.display());
    workspace.assert_error(&approve, 1, "no participant has the group to which it moved");

    cluster.nodes[4..].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[4..], "restore newer");
    std::fs::remove_file(workspace.get_path("plan.json")).unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    assert_orders_are_kept(&workspace);
}

#[test]
fn added_group_outlasts_the_lost_moves_of_two_sources() {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 1000 USD --pair SOL-USD -a 2");
    workspace.run_command("transfer 100 USD --from 1 --to 0 -a 2");
    store_order(&workspace, &cluster.nodes, ORDERS[0]);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    workspace.run_command(ORDERS[1]);
    workspace.run_command("transfer 30 USD --from 0 --to 1 -a 2");
    workspace.run_command("transfer 5 USD --from 1 --to 0 -a 2");
    start_cell(&workspace, &mut cluster, &[0, 1]);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    store_order(&workspace, &cluster.nodes[4..], ORDERS[2]);
    cluster.stop().unwrap();

    cluster.nodes[..4].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..4], "restore older");
    let rows = recover_venue(&workspace, &cluster.nodes)["groups"].take();
    assert_includes(&rows[0], json!({"group": 0, "lost_moves": {"0": 20_000}}));
    assert_includes(&rows[1], json!({"group": 1, "lost_moves": {"1": 20_000}}));
    cluster.start().unwrap();
    // The new disk has no source from which to copy a final state.
    cluster.nodes[4].wipe().unwrap();
    cluster.start().unwrap();
    assert_orders_are_kept(&workspace);
    let balances = json!([{"shard": 0, "available": "75"}, {"shard": 1, "available": "925"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
    workspace.run_command("transfer 1 USD --from 1 --to 0 -a 2");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn retention_height_of_the_lost_batches_releases_no_batch_of_the_new_chain() {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (1, 4);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    let deposit = || workspace.run_command("deposit 1 SOL -a 1")["height"].as_u64().unwrap();
    store_order(&workspace, &cluster.nodes, "deposit 1 SOL -a 1");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    let height = (0..10).map(|_| deposit()).max().unwrap();
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    start_cell(&workspace, &mut cluster, &[0]);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    store_order(&workspace, &cluster.nodes[4..], "deposit 1 BTC -a 1");
    cluster.stop().unwrap();
    restore_source_group(&workspace, &cluster.nodes, "older");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();

    let (lower_height, mut last_height) = (height - 1, 0);
    while last_height <= height {
        last_height = deposit();
    }
    workspace.run_command(&format!("admin prune-history 0 --below-height {lower_height}"));
    // A node adopts a height up to its older checkpoint.
    let (node, deadline) = (&cluster.nodes[0], std::time::Instant::now() + TIMEOUT);
    let get_retention_height = || {
        deposit();
        let body = qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/status");
        serde_json::from_str::<Value>(&body.unwrap()).unwrap()["groups"][0]["history"]["retention_height"].as_u64().unwrap()
    };
    while get_retention_height() < lower_height {
        assert!(std::time::Instant::now() < deadline, "no retention height within {TIMEOUT:?}");
    }
    (0..20).for_each(|_| assert_eq!(get_retention_height(), lower_height));
}

/// Moves shard 0 to nodes 4 to 7 and shard 1 to another group of nodes 0 to 3, and then releases group
/// 0 below the returned height. A recovery loses the second group, and continues group 0 from a backup.
fn recover_emptied_group() -> (Workspace, Cluster, u64) {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (1, 4);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    store_order(&workspace, &cluster.nodes, "deposit 1 SOL -a 1");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    let height = (0..10).map(|_| deposit_in_shard_1(&workspace)).max().unwrap();
    start_cell(&workspace, &mut cluster, &[0]);
    let group = cluster.define_group(vec![ShardId(1)]).unwrap();
    (0..4).for_each(|index| cluster.add_replica(index, group).unwrap());
    cluster.nodes[..4].iter_mut().try_for_each(Node::stop).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..4], "init --new-group");
    cluster.nodes[..4].iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    store_order(&workspace, &cluster.nodes[4..], "deposit 1 BTC -a 1");
    cluster.stop().unwrap();
    for node in &cluster.nodes[..4] {
        std::fs::remove_dir_all(node.data_directory().join(format!("group-{group}"))).unwrap();
    }
    restore_source_group(&workspace, &cluster.nodes, "older");
    run_on_nodes(
        &workspace,
        &cluster.nodes,
        &format!("disaster-recovery join plan.json --lost-group 0,{group}"),
    );
    recover_venue(&workspace, &cluster.nodes);
    cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    (workspace, cluster, height)
}

fn deposit_in_shard_1(workspace: &Workspace) -> u64 {
    workspace.run_command("deposit 1 SOL -a 1")["height"].as_u64().unwrap()
}

/// A node adopts a retention height only up to its older checkpoint.
fn deposit_until_checkpoints_exceed(workspace: &Workspace, node: &Node, mut height: u64) {
    let deadline = std::time::Instant::now() + TIMEOUT;
    for _ in 0..2 {
        let previous_height = height;
        while height <= previous_height {
            assert!(std::time::Instant::now() < deadline, "no checkpoint follows height {height}");
            deposit_in_shard_1(workspace);
            height = height.max(wait_for_status(node, |_| true).checkpoints.height);
        }
    }
}

fn wait_for_retention_height(node: &Node) -> u64 {
    wait_for_status(node, |status| status.history.retention_height > 1).history.retention_height
}

#[test]
fn retention_height_of_an_emptied_group_releases_no_batch_of_the_new_chain() {
    let (workspace, cluster, height) = recover_emptied_group();
    deposit_until_checkpoints_exceed(&workspace, &cluster.nodes[0], height);
    let retention_height = wait_for_retention_height(&cluster.nodes[0]);
    assert!(retention_height < height, "the lost approval releases {retention_height}");
}

#[test]
#[should_panic(expected = "the approval ends at the recovery")]
fn known_issue_emptied_group_keeps_the_batches_since_its_first_recovery() {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (1, 4);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    store_order(&workspace, &cluster.nodes, "deposit 1 SOL -a 1");
    cluster.stop().unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    let height = (0..10).map(|_| deposit_in_shard_1(&workspace)).max().unwrap();
    deposit_until_checkpoints_exceed(&workspace, &cluster.nodes[0], height);
    start_cell(&workspace, &mut cluster, &[0, 1]);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    let retention_height = wait_for_retention_height(&cluster.nodes[0]);
    assert_eq!(retention_height, height, "the approval ends at the recovery");
}

#[test]
fn final_state_keeps_no_credit_whose_debit_is_lost() {
    let (workspace, cluster) = move_after_backup(1, "transfer 30 USD --from 1 --to 0 -a 2");
    restore_source_group(&workspace, &cluster.nodes, "older");
    run_on_nodes(&workspace, &cluster.nodes, "disaster-recovery join plan.json --lost-group 0");
    let config_path = cluster.nodes[0].config_path();
    let options = format!("plan.json --lost-group 0 --config {}", config_path.display());
    let cause = "had credited a transfer from shard 1";
    workspace.assert_error(&format!("disaster-recovery approve {options}"), 1, cause);
}

/// Returns the running nodes after a recovery that has lost the batches of `lost_commands`.
fn recover_without_batch(
    lost_commands: &[&str],
    before_recovery: fn(&Workspace),
) -> (Workspace, Cluster) {
    let (workspace, mut cluster) = move_after_commands(1, |_, _| (), lost_commands);
    before_recovery(&workspace);
    restore_source_group(&workspace, &cluster.nodes, "older");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    assert_orders_are_kept(&workspace);
    (workspace, cluster)
}

/// Signs the unchanged debit at height 1, which the tip of every later recovery includes.
fn forge_height(workspace: &Workspace, name: &str) {
    let mut receipt: Receipt = serde_json::from_str(&workspace.read_file(name)).unwrap();
    let certificate = &mut receipt.certificate;
    certificate.header.height = 1;
    certificate.signatures = sign_as_genesis_committee(workspace, &certificate.header);
    workspace.write_file("forged.json", serde_json::to_string(&receipt).unwrap());
}

fn assert_totals(workspace: &Workspace, available: &str, in_transit: &str) {
    let totals = json!([{"available": available, "in_transit": in_transit, "total": "1000"}]);
    workspace.assert_result("balance -a 2", json!({"totals": totals}));
}

#[test]
fn debit_of_a_final_state_is_credited_once_without_its_batch_or_receipt() {
    let (workspace, _cluster) = recover_without_batch(
        &["transfer 30 USD --from 0 --to 1 -a 2 --receipt debit.json"],
        |workspace| forge_height(workspace, "debit.json"),
    );
    assert_totals(&workspace, "970", "30");
    let approve = |name: &str| format!("approve {name} --yes --key {}", CUSTODIANS[0]);
    workspace.run_command("credit-transfer forged.json --propose false-height.json");
    workspace.assert_error(&approve("false-height.json"), 1, "credit-transfer --from 0");

    let command = format!("credit-transfer --from 0 -a 2 --key {}", CUSTODIANS[0]);
    workspace.run_command(&format!("{command} --propose altered.json"));
    let proposal = workspace.read_file("altered.json");
    let altered = proposal.replace(r#""amount": "30""#, r#""amount": "60""#);
    assert_ne!(altered, proposal);
    workspace.write_file("altered.json", altered);
    workspace.assert_error(&approve("altered.json"), 1, "no such transfer in transit");

    let [first, second] = ["first.json", "second.json"]
        .map(|name| approve_proposal(&workspace, &command, name, &CUSTODIANS));
    workspace.run_command(&first);
    workspace.assert_rejection(&second, "transfer_already_credited");
    assert_totals(&workspace, "1000", "0");
    workspace.assert_error(&command, 1, "no transfer in transit");
}

/// The backup has the debit in shard 1, and neither its return by shard 0 nor its refund.
#[test]
fn return_of_a_final_state_is_refunded_without_its_batch() {
    let debit = |workspace: &Workspace, cluster: &Cluster| {
        submit_debit(workspace, cluster, ShardId(1), ShardId(0), 30);
    };
    let (workspace, mut cluster) =
        move_after_commands(1, debit, &["refund-transfer 5 --from 1 -a 2"]);
    restore_source_group(&workspace, &cluster.nodes, "older");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    assert_totals(&workspace, "970", "30");
    let command = format!("credit-transfer --from 1 -a 2 --key {}", CUSTODIANS[0]);
    workspace.assert_error(&format!("{command} --debit 6"), 1, "in transit with ID 6");
    workspace.run_command(&approve_proposal(&workspace, &command, "refund.json", &CUSTODIANS));
    assert_totals(&workspace, "1000", "0");
    let balances = json!([{"shard": 0, "available": "100"}, {"shard": 1, "available": "900"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
    workspace.assert_error(&command, 1, "no transfer in transit");
}

#[test]
fn withdrawal_of_a_final_state_is_confirmed_without_its_batch() {
    let command = "withdraw 30 USD --shard 0 --to bc1q -a 2 --receipt withdrawal.json";
    let (workspace, _cluster) =
        recover_without_batch(&[command], |workspace| forge_receipt(workspace, "withdrawal.json"));
    workspace.assert_result("balance -a 2", json!({"totals": [{"total": "970"}]}));
    let verify = |name: &str| format!("verify --withdrawal {name} --key {}", CUSTODIANS[0]);
    workspace.assert_result(&verify("withdrawal.json"), json!({"withdrawal": {"amount": "30"}}));
    workspace.assert_error(&verify("forged.json"), 1, "does not list it");
}
