//! Which anchor the operators vote for, and what the output then promises.

use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use crate::recovery_plans::*;
use crate::shard_move::start_dedicated_nodes;
use qcx_cluster::{Cluster, Node};
use qcx_protocol::codec;
use qcx_replica::ordering::CertifiedBlock;
use serde_json::{Value, json};
use std::fs;

/// Returns the step with exactly these `arguments`.
fn format_command(node: &Node, arguments: &str) -> String {
    format!("disaster-recovery {arguments} --config {}", node.config_path().display())
}

/// Gives each seat of `destinations` a restored copy of the disk of operator 0.
fn copy_first_disk(workspace: &Workspace, cluster: &mut Cluster, destinations: &[usize]) {
    for &seat in destinations {
        let location = format!("copy-{seat}");
        run_on_nodes(workspace, &cluster.nodes[..1], &format!("backup {location}"));
        let path =
            workspace.get_path(&format!("{location}/{}", cluster.genesis.compute_cluster_id()));
        fs::rename(path.join("operator-0"), path.join(format!("operator-{seat}"))).unwrap();
        restore_groups(workspace, &mut cluster.nodes[seat..=seat], &[&location]);
    }
}

/// Completes `plan.json`, and returns the epoch of the first batch above its surviving height.
fn find_epoch_above_surviving_height(workspace: &Workspace, cluster: &mut Cluster) -> u64 {
    let height = recover_venue(workspace, &cluster.nodes)["groups"][0]["surviving_height"].as_u64();
    cluster.start().unwrap();
    workspace.assert_result(ORDER, json!({"is_resubmission": true}));
    cluster.stop().unwrap();
    run_on_nodes(workspace, &cluster.nodes, "audit");
    let directory = cluster.nodes[0].data_directory();
    let mut disks =
        qcx_node::maintenance::open_directory_read_only(&directory, &cluster.genesis).unwrap();
    let (group, disk) = disks.pop_first().unwrap();
    let mut history =
        qcx_replica::audit::CertifiedHistory::open(&cluster.genesis, group, disk).unwrap();
    history.read_header(height.unwrap() + 1).unwrap().unwrap().epoch.into()
}

#[test]
fn killed_nodes_with_intact_disks_lose_no_receipt() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let outcome = workspace.run_command(ORDER);
    cluster.nodes.iter_mut().try_for_each(Node::kill).unwrap();
    cluster.nodes[3].wipe().unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    let result = run_step(&workspace, &cluster.nodes, "approve plan.json");
    let row = json!({"is_lost": false, "may_lose_receipts": false, "live_logs": 3, "approvals": 3});
    assert_includes(&result, json!({"groups": [row], "omitted_groups": [0]}));
    assert_eq!(result["groups"][0]["missing_heights"], json!(null));
    assert!(result["groups"][0]["surviving_height"].as_u64() >= outcome["height"].as_u64());
    let text = workspace.capture_output(&format_command(&cluster.nodes[0], "apply plan.json"), 0);
    assert!(text.contains("Group 0: no receipt is lost."), "{text}");
    run_step(&workspace, &cluster.nodes[1..], "apply plan.json");
    cluster.start().unwrap();
    workspace
        .assert_result(ORDER, json!({"is_resubmission": true, "sequence": outcome["sequence"]}));
}

#[test]
fn backup_is_never_a_live_log() {
    let (workspace, mut cluster) = start_two_groups();
    cluster.stop().unwrap();
    for node in &cluster.nodes[2..] {
        fs::remove_dir_all(node.data_directory().join("group-0")).unwrap();
    }
    run_on_nodes(&workspace, &cluster.nodes[2..], "restore older --group 0");
    let result = run_on_nodes(&workspace, &cluster.nodes, "disaster-recovery join plan.json");
    let rows = json!([{"live_logs": 2, "may_lose_receipts": true}, {"live_logs": 4, "may_lose_receipts": false}]);
    assert_includes(&result["groups"], rows);
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "group 0 has 2 live logs");

    // A restored node does not vote even if a false report lets the plan proceed.
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    plan["participants"]["3"]["tips"]["0"]["live_log_rank"] = json!([0, 0]);
    write_signed_plan(&workspace, "plan.json", &plan);
    let result = run_step(&workspace, &cluster.nodes[..3], "approve plan.json");
    assert_includes(
        &result,
        json!({"groups": [{"approvals": 2}, {"approvals": 3}], "omitted_groups": [0]}),
    );
    assert_refusal(
        &workspace,
        &cluster.nodes[0],
        "apply plan.json",
        "group 0 has too few approvals",
    );
}

#[test]
fn operator_approves_only_the_loss_that_it_names() {
    let (workspace, mut cluster) = start_two_groups();
    cluster.stop().unwrap();
    let node = &cluster.nodes[0];
    workspace.assert_error(
        &format_command(node, "join plan.json --lost-group 7"),
        1,
        "group 7 is neither",
    );
    run_step(&workspace, &cluster.nodes, "join plan.json --lost-group 1");
    for options in ["", "--lost-group 0", "--lost-group 0,1"] {
        let command = format_command(node, &format!("approve plan.json {options}"));
        workspace.assert_error(&command, 1, "the plan has --lost-group 1, but");
    }
    let result = run_step(&workspace, &cluster.nodes, "approve plan.json");
    assert_includes(
        &result["groups"],
        json!([{"may_lose_receipts": false}, {"may_lose_receipts": true}]),
    );
    assert_refusal(&workspace, node, "join plan.json --lost-group 0", "no further lost group");
}

#[test]
fn votes_for_a_lost_group_do_not_count_for_an_intact_one() {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    assert_eq!(
        run_step(&workspace, &cluster.nodes, "approve plan.json")["groups"][0]["approvals"],
        4
    );
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    plan["lost_groups"] = json!([]);
    for participant in plan["participants"].as_object_mut().unwrap().values_mut() {
        participant["tips"]["0"]["live_log_rank"] = json!([0, 0]);
    }
    write_signed_plan(&workspace, "plan.json", &plan);
    assert_refusal(
        &workspace,
        &cluster.nodes[0],
        "apply plan.json",
        "group 0 has too few approvals",
    );
}

#[test]
fn node_that_has_approved_starts_only_after_it_has_applied_a_plan() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    run_step(&workspace, &cluster.nodes, "join first.json");
    cluster.start().unwrap();
    workspace.run_command(ORDER);
    cluster.stop().unwrap();
    run_step(&workspace, &cluster.nodes, "join first.json");
    run_step(&workspace, &cluster.nodes[..2], "approve first.json");
    let assert_start_is_refused = |node: &mut Node| {
        node.start().unwrap();
        let error = node.wait_until_ready(TIMEOUT).unwrap_err().to_string();
        assert!(error.contains("has approved the recovery plan"), "{error}");
    };
    assert_start_is_refused(&mut cluster.nodes[0]);
    run_step(&workspace, &cluster.nodes[2..], "abandon first.json");
    run_step(&workspace, &cluster.nodes[..2], "abandon first.json");
    assert_start_is_refused(&mut cluster.nodes[0]);
    cluster.nodes[1].wipe().unwrap();
    assert_start_is_refused(&mut cluster.nodes[1]);
    assert_eq!(recover_venue(&workspace, &cluster.nodes)["groups"][0]["may_lose_receipts"], false);
    cluster.start().unwrap();
    workspace.assert_result(ORDER, json!({"is_resubmission": true}));
}

#[test]
fn uncommitted_tip_of_three_live_logs_survives_although_one_lags() {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    workspace.run_command(ORDER);
    cluster.stop().unwrap();
    // Node 2 then has voted for the first anchor, but lacks its ancestors.
    cluster.nodes[2].wipe().unwrap();
    for step in ["join", "approve", "apply"] {
        run_step(&workspace, &cluster.nodes, &format!("{step} first.json"));
    }
    copy_first_disk(&workspace, &mut cluster, &[3]);
    let result = run_step(&workspace, &cluster.nodes, "join plan.json");
    assert_includes(&result["groups"][0], json!({"live_logs": 3, "is_lost": false}));
    let epoch = find_epoch_above_surviving_height(&workspace, &mut cluster);
    assert_eq!(epoch, 4, "the second anchor replaced the uncommitted block");
}

#[test]
fn uncommitted_tip_of_two_live_logs_does_not_execute() {
    let (workspace, mut cluster) = create_uncommitted_tip();
    copy_first_disk(&workspace, &mut cluster, &[2, 3]);
    let epoch = find_epoch_above_surviving_height(&workspace, &mut cluster);
    assert_eq!(epoch, 8, "an uncommitted block executed before the anchor");
}

#[test]
fn uncommitted_tip_of_backups_does_not_execute_after_their_nodes_ran_again() {
    let (workspace, mut cluster) = create_uncommitted_tip();
    back_up_stopped_nodes(&workspace, &mut cluster, "backups");
    cluster.start().unwrap();
    restore_groups(&workspace, &mut cluster.nodes, &["backups"]);
    let epoch = find_epoch_above_surviving_height(&workspace, &mut cluster);
    assert_eq!(epoch, 8, "an uncommitted block executed before the anchor");
}

#[test]
fn outdated_entry_of_an_absent_operator_hides_no_loss() {
    let (workspace, mut cluster) = create_uncommitted_tip();
    run_step(&workspace, &cluster.nodes[3..], "join plan.json");
    cluster.start().unwrap();
    workspace.run_command("deposit 1 BTC -a 1");
    cluster.stop().unwrap();
    cluster.nodes[..3].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..3], "disaster-recovery join plan.json");
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "group 0 has 1 live logs");
    run_step(&workspace, &cluster.nodes[..3], "join plan.json --lost-group 0");
    assert_refusal(&workspace, &cluster.nodes[3], "approve plan.json", "this node holds height");
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "Let operator 3 join again");
    let result = run_step(&workspace, &cluster.nodes[..1], "join plan.json");
    assert_eq!(result["groups"][0]["may_lose_receipts"], true);
}

/// The restored logs have an earlier epoch than the holder's history, but hold one of its blocks.
#[test]
fn surviving_height_outlasts_its_only_holder_after_a_key_rotation() {
    let (mut workspace, mut cluster) = create_uncommitted_tip();
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    workspace.cluster = Some(cluster);
    crate::committee::rotate_keys(&mut workspace, "successor", 3);
    let mut cluster = workspace.cluster.take().unwrap();
    let deposit = "deposit 1 BTC -a 1 --id 9";
    workspace.run_command(deposit);
    for _ in 0..3 {
        workspace.run_command("deposit 1 BTC -a 1");
    }
    cluster.stop().unwrap();
    restore_groups(&workspace, &mut cluster.nodes[..3], &["older"]);
    run_step(&workspace, &cluster.nodes, "join plan.json --lost-group 0");
    run_step(&workspace, &cluster.nodes, "approve plan.json");
    let nodes = &mut cluster.nodes[..3];
    run_step(&workspace, nodes, "apply plan.json");
    nodes.iter_mut().try_for_each(Node::start).unwrap();
    nodes.iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
    workspace.assert_result(deposit, json!({"is_resubmission": true}));
}

#[test]
fn surviving_height_outlasts_its_only_holder() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    let sequence =
        workspace.run_command(&format!("{ORDER} --receipt last.json"))["sequence"].take();
    cluster.stop().unwrap();
    restore_groups(&workspace, &mut cluster.nodes[..2], &["older"]);
    cluster.nodes[2].wipe().unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json --lost-group 0 --receipt last.json");
    run_step(&workspace, &cluster.nodes, "approve plan.json");

    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    let bytes = hex::decode(plan["blocks"]["0"].as_str().unwrap()).unwrap();
    let mut blocks: Vec<CertifiedBlock> = codec::decode(&bytes).unwrap();
    blocks[0].certificate.signatures.truncate(2);
    plan["blocks"]["0"] = hex::encode(codec::encode(&blocks)).into();
    workspace.write_file("altered.json", plan.to_string());
    assert_refusal(
        &workspace,
        &cluster.nodes[2],
        "apply altered.json",
        "the plan lacks the blocks",
    );

    let nodes = &mut cluster.nodes[..3];
    run_step(&workspace, nodes, "apply plan.json");
    nodes.iter_mut().try_for_each(Node::start).unwrap();
    nodes.iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
    workspace.assert_result(ORDER, json!({"is_resubmission": true, "sequence": sequence}));
}

#[test]
fn plan_without_the_entry_of_an_approver_or_with_a_forged_receipt_is_refused() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    let height = workspace.run_command(&format!("{ORDER} --receipt last.json"))["height"].take();
    cluster.stop().unwrap();
    restore_groups(&workspace, &mut cluster.nodes[..3], &["older"]);
    let join = "join plan.json --lost-group 0 --receipt last.json";
    let result = run_step(&workspace, &cluster.nodes[..3], join);
    assert_eq!(result["lost_receipts"], json!([{"group": 0, "height": height}]));
    workspace.write_file("removed.json", workspace.read_file("plan.json"));
    assert_eq!(run_step(&workspace, &cluster.nodes[3..], join)["lost_receipts"], json!([]));
    assert_refusal(&workspace, &cluster.nodes[3], "approve removed.json", "this node holds height");

    let mut receipt: Value = workspace.read_file("last.json").parse().unwrap();
    receipt["certificate"]["header"]["height"] = json!(1_000);
    workspace.write_file("last.json", receipt.to_string());
    assert_refusal(&workspace, &cluster.nodes[0], join, "last.json is not a valid receipt");
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    plan["receipt_headers"][0] = receipt["certificate"].take();
    workspace.write_file("plan.json", plan.to_string());
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "the plan is invalid");
}

#[test]
fn second_plan_keeps_the_receipt_that_a_half_applied_one_kept() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let outcome = workspace.run_command(ORDER);
    cluster.nodes.iter_mut().try_for_each(Node::kill).unwrap();
    run_step(&workspace, &cluster.nodes, "join first.json");
    run_step(&workspace, &cluster.nodes, "approve first.json");
    let first = run_step(&workspace, &cluster.nodes[..2], "apply first.json");
    run_step(&workspace, &cluster.nodes[2..], "abandon first.json");
    copy_first_disk(&workspace, &mut cluster, &[2, 3]);
    let second = recover_venue(&workspace, &cluster.nodes)["groups"][0].take();
    assert_eq!(second["is_lost"], true);
    assert!(first["groups"][0]["surviving_height"].as_u64() >= outcome["height"].as_u64());
    assert!(second["surviving_height"].as_u64() >= outcome["height"].as_u64());
    cluster.start().unwrap();
    workspace
        .assert_result(ORDER, json!({"is_resubmission": true, "sequence": outcome["sequence"]}));
}

#[test]
fn intact_group_whose_credit_has_lost_its_debit_counts_as_lost() {
    let (workspace, mut cluster) = start_two_groups();
    let height = workspace.run_command(TRANSFER)["credit"]["height"].take();
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    let restore_group = |group, arguments: &str| {
        for node in &cluster.nodes {
            fs::remove_dir_all(node.data_directory().join(format!("group-{group}"))).unwrap();
        }
        run_on_nodes(&workspace, &cluster.nodes, &format!("restore {arguments} --group {group}"));
    };
    restore_group(0, "older");
    run_step(&workspace, &cluster.nodes, "join first.json");
    let expected = "group 1 counts as lost, even with intact disks";
    assert_refusal(&workspace, &cluster.nodes[0], "approve first.json", expected);
    restore_group(1, &format!("newer --below-height {height}"));
    let row = recover_venue(&workspace, &cluster.nodes)["groups"][1].take();
    assert_includes(&row, json!({"is_lost": true, "may_lose_receipts": true}));
    assert!(row["surviving_height"].as_u64() < height.as_u64());
    cluster.start().unwrap();
    let balances = json!([{"shard": 0, "available": "100"}]);
    workspace.assert_result("balance -a 1 --shard 0", json!({"balances": balances}));
    workspace.assert_rejection("transfer 100 USD --from 1 --to 0 -a 1", "insufficient_escrow");
}

#[test]
fn refund_of_a_lost_transfer_creates_no_funds_beside_an_uncommitted_block() {
    let (mut workspace, mut cluster) = start_two_groups();
    workspace.run_command("deposit 1000 USD --pair BTC-USD -a 2");
    workspace.run_command("deposit 1 USD --shard 1 -a 2");
    cluster.stop().unwrap();
    for step in ["join", "approve", "apply"] {
        run_step(&workspace, &cluster.nodes, &format!("{step} first.json"));
    }
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    workspace.cluster = Some(cluster);
    crate::funds::debit_transfer(&workspace);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("refund-transfer 5 --from 0 -a 2");
    workspace.run_command("refund-transfer 5 --from 0 -a 2 --save-return return.json");
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    restore_groups(&workspace, &mut cluster.nodes, &["older", "newer"]);
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    let sequence = workspace.run_command("deposit 1 BTC -a 1 --shard 0")["sequence"].as_u64();
    assert_eq!(sequence.map(qcx_protocol::compute_recovery_epoch), Some(8));
    workspace.assert_rejection("credit-transfer return.json", "invalid_transfer_proof");
    let balances = json!([{"shard": 0, "available": "1000"}]);
    workspace.assert_result("balance -a 2 --shard 0", json!({"balances": balances}));
}

#[test]
fn earlier_refund_does_not_block_intact_disks_of_a_moved_shard_without_its_final_state() {
    let (workspace, mut cluster) = start_with_refund();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    cluster.stop().unwrap();
    for step in ["join", "approve", "apply"] {
        run_step(&workspace, &cluster.nodes, &format!("{step} first.json"));
    }
    for node in &cluster.nodes[4..] {
        let _ = fs::remove_file(node.data_directory().join("group-10000/00000000000000.state"));
    }
    assert_eq!(recover_venue(&workspace, &cluster.nodes)["groups"][2]["is_lost"], false);
}

#[test]
fn interrupted_application_is_repeated_and_cannot_be_abandoned() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command(ORDER);
    cluster.stop().unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    run_step(&workspace, &cluster.nodes, "approve plan.json");
    // The former log cannot be renamed onto a directory, which ends the command after the truncation.
    let obstacle = cluster.nodes[0].data_directory().join("group-0/write-ahead.saved");
    fs::create_dir(&obstacle).unwrap();
    assert_refusal(&workspace, &cluster.nodes[0], "apply plan.json", "group 0");
    fs::remove_dir(obstacle).unwrap();
    assert_refusal(&workspace, &cluster.nodes[0], "abandon plan.json", "repeat `apply`");
    run_step(&workspace, &cluster.nodes, "apply plan.json");
    cluster.start().unwrap();
    workspace.assert_result(ORDER, json!({"is_resubmission": true}));
}

#[test]
fn plan_of_an_earlier_release_is_refused_by_its_format() {
    let mut workspace = Workspace::start_cluster();
    let cluster = workspace.cluster.take().unwrap();
    workspace.write_file("plan.json", json!({"format_version": 2}).to_string());
    assert_refusal(
        &workspace,
        &cluster.nodes[0],
        "apply plan.json",
        "format_version is 2; expected 4",
    );
}

/// Moves the history of the stopped `node` back into its write-ahead log, without one request.
fn unstore_batches(node: &qcx_cluster::Node, omitted_index: usize) {
    use qcx_protocol::codec;
    use qcx_replica::wal_writer::WalRecord;
    use qcx_storage::{DirectoryDisk, Disk, HistoryStore, WriteAheadLog};
    let disk: std::sync::Arc<dyn Disk> =
        std::sync::Arc::new(DirectoryDisk::open(node.data_directory().join("group-0")).unwrap());
    let records = WriteAheadLog::read_records(&*disk, qcx_storage::wal::WAL_FILE_NAME).unwrap();
    let mut records =
        Vec::<WalRecord>::from_iter(records.iter().map(|(_, bytes)| codec::decode(bytes).unwrap()));
    let last = records.last().unwrap();
    let mut merged = WalRecord::new(last.voting, last.certificates.clone());
    let store = HistoryStore::open_read_only(disk.clone()).unwrap();
    for height in 1..=store.get_last_height() {
        let record = store.read_record(height).unwrap().unwrap();
        let certified = qcx_replica::history::decode_batch(&record).unwrap().block;
        merged.blocks.push(certified.block.clone());
        merged.parent_certificates.push(certified.certificate.clone());
        merged.requests.extend_from_slice(&certified.requests);
    }
    let omitted_digest = merged.requests[omitted_index].digest();
    for record in &mut records {
        merged.blocks.append(&mut record.blocks);
        merged.parent_certificates.append(&mut record.parent_certificates);
        merged.parent_certificates.push(record.certificates.high_qc.clone());
        merged.requests.append(&mut record.requests);
    }
    merged.requests.retain(|request| request.digest() != omitted_digest);
    qcx_storage::truncation::truncate_history(&*disk, 1, |name| disk.remove_file(name)).unwrap();
    WriteAheadLog::reset(disk).unwrap().write_group(&[(0, &codec::encode(&merged))]).unwrap();
}

#[test]
fn live_logs_that_each_lack_another_request_lose_no_receipt() {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    let orders = [1, 2, 3, 4].map(|id| format!("order sell 0.1 BTC-USD -p 100 -a 1 --id 10{id}"));
    for order in &orders {
        let height = workspace.run_command(order)["height"].as_u64();
        for node in &cluster.nodes {
            crate::shard_move::wait_for_status(node, |status| {
                Some(status.history.stored_height) >= height
            });
        }
    }
    cluster.stop().unwrap();
    cluster.nodes.iter().enumerate().for_each(|(index, node)| unstore_batches(node, index));
    let run_step = |nodes: &[qcx_cluster::Node], step| {
        let command = format!("disaster-recovery {step} plan.json");
        crate::disaster_recovery::run_on_nodes(&workspace, nodes, &command)
    };
    run_step(&cluster.nodes, "join");
    run_step(&cluster.nodes, "join");
    let plan: serde_json::Value = workspace.read_file("plan.json").parse().unwrap();
    assert!(plan["merged_logs"]["0"]["tip"].is_object());
    assert_eq!(run_step(&cluster.nodes, "approve")["groups"][0]["may_lose_receipts"], false);
    run_step(&cluster.nodes, "apply");
    cluster.start().unwrap();
    for order in &orders {
        workspace.assert_result(order, serde_json::json!({"is_resubmission": true}));
    }
}
