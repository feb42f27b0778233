//! A source group continues from a backup that precedes a move. Shard 0 has moved to nodes 4 to 7.

use crate::committee::forge_receipt;
use crate::controls::{CUSTODIANS, approve_proposal};
use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use crate::shard_move::{start_cell, wait_for_status};
use qcx_cluster::{Cluster, Node};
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

/// Returns the stopped nodes. `lost_command` runs between the backup and the move.
fn move_after_backup(group_count: u16, lost_command: &str) -> (Workspace, Cluster) {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = group_count);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 1000 USD --pair SOL-USD -a 2");
    workspace.run_command("transfer 100 USD --from 1 --to 0 -a 2");
    store_order(&workspace, &cluster.nodes, ORDERS[0]);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    workspace.run_command(ORDERS[1]);
    workspace.run_command(lost_command);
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
fn final_state_keeps_no_credit_whose_debit_is_lost() {
    let (workspace, cluster) = move_after_backup(1, "transfer 30 USD --from 1 --to 0 -a 2");
    restore_source_group(&workspace, &cluster.nodes, "older");
    run_on_nodes(&workspace, &cluster.nodes, "disaster-recovery join plan.json --lost-group 0");
    let config_path = cluster.nodes[0].config_path();
    let options = format!("plan.json --lost-group 0 --config {}", config_path.display());
    let cause = "had credited a transfer from shard 1";
    workspace.assert_error(&format!("disaster-recovery approve {options}"), 1, cause);
}

/// Returns the running nodes after a recovery that has lost the batch of `lost_command`.
fn recover_without_batch(
    lost_command: &str,
    before_recovery: fn(&Workspace),
) -> (Workspace, Cluster) {
    let (workspace, mut cluster) = move_after_backup(1, lost_command);
    before_recovery(&workspace);
    restore_source_group(&workspace, &cluster.nodes, "older");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    assert_orders_are_kept(&workspace);
    (workspace, cluster)
}

#[test]
fn debit_of_a_final_state_is_credited_once_although_its_batch_and_credit_are_lost() {
    let (workspace, _cluster) = recover_without_batch(
        "transfer 30 USD --from 0 --to 1 -a 2 --receipt debit.json",
        |workspace| forge_receipt(workspace, "debit.json"),
    );
    let assert_totals = |available, in_transit| {
        let totals = json!([{"available": available, "in_transit": in_transit, "total": "1000"}]);
        workspace.assert_result("balance -a 2", json!({"totals": totals}));
    };
    assert_totals("970", "30");
    workspace.run_command("credit-transfer forged.json --propose forged-credit.json");
    let approve = format!("approve forged-credit.json --yes --key {}", CUSTODIANS[0]);
    workspace.assert_error(&approve, 1, "is forged");

    let [first, second] = ["first.json", "second.json"]
        .map(|name| approve_proposal(&workspace, "credit-transfer debit.json", name, &CUSTODIANS));
    workspace.run_command(&first);
    workspace.assert_rejection(&second, "transfer_already_credited");
    assert_totals("1000", "0");
}

#[test]
#[should_panic(expected = "the custodians cannot confirm the withdrawal")]
fn known_issue_withdrawal_of_a_final_state_cannot_be_confirmed_without_its_batch() {
    let command = "withdraw 30 USD --shard 0 --to bc1q -a 2 --receipt withdrawal.json";
    let (workspace, _cluster) = recover_without_batch(command, |_| ());
    workspace.assert_result("balance -a 2", json!({"totals": [{"total": "970"}]}));
    let verify = format!("verify --withdrawal withdrawal.json --key {}", CUSTODIANS[0]);
    let output = workspace.create_command(&verify).output().unwrap();
    let is_pruned = String::from_utf8_lossy(&output.stderr).contains("pruned");
    assert!(!is_pruned, "the custodians cannot confirm the withdrawal");
    assert!(output.status.success(), "{output:?}");
}
