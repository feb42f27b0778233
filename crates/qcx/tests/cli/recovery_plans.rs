//! Plans that a disaster recovery must refuse, and the remedies that its errors name.

use crate::committee::rotate_keys;
use crate::disaster_recovery::{format_approval, join_plan, recover_venue, run_on_nodes};
use crate::harness::*;
use crate::shard_move::{start_dedicated_nodes, wait_for_status};
use qcx_cluster::{Cluster, Node};
use qcx_operations::recovery::Plan;
use qcx_protocol::codec;
use qcx_replica::disaster_recovery::MAX_OUTCOME_DELAY;
use qcx_replica::ordering::CertifiedBlock;
use serde_json::{Value, from_value, json};
use std::fs;
use std::time::Instant;

pub const TRANSFER: &str = "transfer 100 USD --from 0 --to 1 -a 1";
pub const ORDER: &str = "order sell 1 BTC-USD -p 100 -a 1 --id 7";

/// An approval accepts the plan's lost groups.
fn format_step(workspace: &Workspace, arguments: &str) -> String {
    match Vec::from_iter(arguments.split(' '))[..] {
        ["approve", path, ref options @ ..] => {
            format!("{} {}", format_approval(workspace, path), options.join(" "))
        }
        _ => format!("disaster-recovery {arguments}"),
    }
}

#[track_caller]
pub fn assert_refusal(workspace: &Workspace, node: &Node, arguments: &str, expected_text: &str) {
    let command = format_step(workspace, arguments);
    let command = format!("{command} --config {}", node.config_path().display());
    workspace.assert_error(&command, 1, expected_text);
}

/// A `join` without options declares the groups lost that lack live logs.
pub fn run_step(workspace: &Workspace, nodes: &[Node], arguments: &str) -> Value {
    match Vec::from_iter(arguments.split(' '))[..] {
        ["join", path] => join_plan(workspace, nodes, path),
        _ => run_on_nodes(workspace, nodes, &format_step(workspace, arguments)),
    }
}

/// Writes `plan` as if each participant had reported its entries.
pub fn write_signed_plan(workspace: &Workspace, path: &str, plan: &Value) {
    let plan: Plan = from_value(plan.clone()).unwrap();
    let mut signed = plan.clone();
    for (&seat, participant) in &mut signed.participants {
        let key_path = workspace.get_path(&format!("qcx-local/keys/operator-{seat}-signing.key"));
        let key = qcx_config::KeyFile::load(&key_path).unwrap().to_secret_key();
        for &group in participant.tips.keys() {
            let signature = key.sign(&plan.cluster_id, &plan.create_tip_claim(seat, group));
            participant.tip_signatures.insert(group, signature);
        }
    }
    workspace.write_file(path, json!(signed).to_string());
}

pub fn back_up_stopped_nodes(workspace: &Workspace, cluster: &mut Cluster, location: &str) {
    cluster.stop().unwrap();
    run_on_nodes(workspace, &cluster.nodes, &format!("backup {location}"));
}

/// Account 1 has 100 USD in shard 0, also in the backup `older`. Shard N is in group N.
pub fn start_two_groups() -> (Workspace, Cluster) {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
    let mut cluster = workspace.cluster.take().unwrap();
    assert_eq!(cluster.genesis.shard_groups, cluster.genesis.list_groups());
    workspace.run_command("deposit 100 USD --pair BTC-USD -a 1");
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    (workspace, cluster)
}

pub fn restore_groups(workspace: &Workspace, nodes: &mut [Node], locations: &[&str]) {
    nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    for (group, location) in locations.iter().enumerate() {
        run_on_nodes(workspace, nodes, &format!("restore {location} --group {group}"));
    }
}

/// Checks that only an operator who declares `group` lost can give up the receipt in `last.json`.
fn assert_receipt_needs_lost_group(
    workspace: &Workspace,
    nodes: &[Node],
    group: u64,
    options: &str,
) {
    let height = workspace.read_file("last.json").parse::<Value>().unwrap()["certificate"]["header"]["height"].take();
    let join = format!("join plan.json --receipt last.json{options}");
    let result = run_step(workspace, nodes, &join);
    let expected = format!("receipt at height {height} of group {group}");
    assert_refusal(workspace, &nodes[0], "approve plan.json --receipt last.json", &expected);
    assert_includes(&result["groups"][0], json!({"may_lose_receipts": true}));
    run_step(workspace, nodes, &format!("{join} --lost-group {group}"));
    let result = run_step(workspace, nodes, "approve plan.json --receipt last.json");
    assert_eq!(result["lost_receipts"], json!([{"group": group, "height": height}]));
}

#[test]
fn receipt_above_snapshots_with_live_logs_needs_a_lost_group() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    let get_snapshot_path = |node: &Node| node.data_directory().with_extension("snapshot");
    for node in &cluster.nodes {
        let paths = [node.data_directory(), get_snapshot_path(node)];
        assert!(std::process::Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    cluster.start().unwrap();
    workspace.run_command(&format!("{ORDER} --receipt last.json"));
    cluster.stop().unwrap();
    for node in &cluster.nodes {
        std::fs::remove_dir_all(node.data_directory()).unwrap();
        std::fs::rename(get_snapshot_path(node), node.data_directory()).unwrap();
    }
    assert_receipt_needs_lost_group(&workspace, &cluster.nodes, 0, "");
}

#[test]
fn receipt_of_a_dedicated_group_that_no_plan_lists_needs_a_lost_group() {
    let (workspace, mut cluster) = start_two_groups();
    let topology = workspace.read_file("qcx-local/topology.toml");
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    workspace.run_command("order buy 1 BTC-USD -p 1 -a 1 --receipt last.json");
    cluster.stop().unwrap();
    workspace.write_file("qcx-local/topology.toml", topology);
    let nodes = &mut cluster.nodes[..4];
    restore_groups(&workspace, nodes, &["older", "older"]);
    assert_receipt_needs_lost_group(&workspace, nodes, 10_000, " --lost-group 0,1");
}

#[test]
fn credit_from_a_dedicated_group_that_no_plan_lists_is_refused() {
    let (workspace, mut cluster) = start_two_groups();
    let topology = workspace.read_file("qcx-local/topology.toml");
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    workspace.run_command(TRANSFER);
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    workspace.write_file("qcx-local/topology.toml", topology);
    let nodes = &mut cluster.nodes[..4];
    for (location, expected) in
        [("older", "of group 10000 is lost"), ("newer", "joined for group 10000")]
    {
        restore_groups(&workspace, nodes, &[location, "newer"]);
        run_step(&workspace, nodes, &format!("join {location}.json"));
        assert_refusal(&workspace, &nodes[0], &format!("approve {location}.json"), expected);
    }
}

#[test]
fn approver_finds_an_unbacked_credit_that_only_a_peer_holds() {
    let (workspace, mut cluster) = start_two_groups();
    workspace.run_command(TRANSFER);
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    restore_groups(&workspace, &mut cluster.nodes[..3], &["older", "older"]);
    restore_groups(&workspace, &mut cluster.nodes[3..], &["older", "newer"]);
    run_step(&workspace, &cluster.nodes, "join plan.json");
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "of group 0 is lost");

    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    let bytes = hex::decode(plan["blocks"]["1"].as_str().unwrap()).unwrap();
    let mut blocks: Vec<CertifiedBlock> = codec::decode(&bytes).unwrap();
    blocks.iter_mut().for_each(|block| block.requests.clear());
    plan["blocks"]["1"] = hex::encode(codec::encode(&blocks)).into();
    workspace.write_file("plan.json", plan.to_string());
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "Let operator 3 join again");

    restore_groups(&workspace, &mut cluster.nodes[2..3], &["newer", "older"]);
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.assert_rejection(TRANSFER, "insufficient_escrow");
    workspace.run_command("transfer 100 USD --from 1 --to 0 -a 1");
}

#[test]
fn refused_steps_sign_no_second_version_and_replace_no_key() {
    let (workspace, mut cluster) = start_two_groups();
    workspace.run_command("deposit 50 USD --pair BTC-USD -a 1");
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    restore_groups(&workspace, &mut cluster.nodes, &["older", "older"]);
    run_step(&workspace, &cluster.nodes, "join first.json");
    workspace.write_file("copy.json", workspace.read_file("first.json"));
    run_step(&workspace, &cluster.nodes, "approve first.json");
    restore_groups(&workspace, &mut cluster.nodes[3..], &["newer", "newer"]);
    run_step(&workspace, &cluster.nodes[3..], "join copy.json");
    assert_refusal(&workspace, &cluster.nodes[0], "approve copy.json", "another version");

    let key = workspace.read_file("qcx-local/keys/operator-3-signing.key");
    assert_refusal(&workspace, &cluster.nodes[3], "apply first.json", "this node holds height");
    assert!(workspace.read_file("qcx-local/keys/operator-3-signing.key") == key);
    workspace.assert_result("committee show", json!({"epoch": 0}));

    run_step(&workspace, &cluster.nodes, "abandon first.json");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.run_command("transfer 150 USD --from 0 --to 1 -a 1");
}

#[test]
fn plan_with_a_withheld_approval_cannot_split_the_committee() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command(ORDER);
    cluster.stop().unwrap();
    run_step(&workspace, &cluster.nodes[..3], "join first.json");
    run_step(&workspace, &cluster.nodes[1..3], "approve first.json");
    workspace.write_file("private.json", workspace.read_file("first.json"));
    run_step(&workspace, &cluster.nodes[..1], "approve private.json");

    let nodes = &mut cluster.nodes[1..];
    run_step(&workspace, nodes, "join second.json");
    assert_refusal(&workspace, &nodes[0], "approve second.json", "a different change");
    run_step(&workspace, nodes, "supersede second.json");
    for node in &*nodes {
        assert_refusal(&workspace, node, "approve second.json --faulty-operator 0", "be certified");
    }
    run_step(&workspace, nodes, "supersede first.json");
    assert_eq!(run_step(&workspace, &nodes[..2], "abandon first.json")["is_abandoned"], false);
    run_step(&workspace, &nodes[2..], "abandon first.json --faulty-operator 0");
    assert_eq!(run_step(&workspace, &nodes[..2], "abandon first.json")["is_abandoned"], true);
    recover_venue(&workspace, nodes);
    workspace.assert_result("committee show", json!({"epoch": 6}));
    nodes.iter_mut().try_for_each(Node::start).unwrap();
    workspace.assert_result(ORDER, json!({"is_resubmission": true}));
    workspace.run_command("order buy 1 BTC-USD -p 100 -a 2");
}

#[test]
fn tip_that_the_other_replicas_cannot_reach_must_be_copied_to_them() {
    let mut workspace = Workspace::start_funded_cluster();
    run_on_nodes(&workspace, &workspace.cluster.as_ref().unwrap().nodes, "backup older");
    rotate_keys(&mut workspace, "first", 0);
    rotate_keys(&mut workspace, "second", 1);
    workspace.run_command(ORDER);
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.nodes[3].restart().unwrap();
    cluster.nodes[3].wait_until_ready(TIMEOUT).unwrap();
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    restore_groups(&workspace, &mut cluster.nodes[..3], &["older"]);
    run_step(&workspace, &cluster.nodes, "join plan.json");
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "a backup of operator 3");

    let directory = workspace.get_path(&format!("newer/{}", cluster.genesis.compute_cluster_id()));
    for (source, seat) in [(3, 0), (0, 1)] {
        let [source, destination] =
            [source, seat].map(|seat| directory.join(format!("operator-{seat}")));
        fs::remove_dir_all(&destination).unwrap();
        fs::rename(source, destination).unwrap();
        restore_groups(&workspace, &mut cluster.nodes[seat..=seat], &["newer"]);
    }
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.assert_result(ORDER, json!({"is_resubmission": true}));
}

#[test]
fn recovery_by_a_user_that_does_not_own_the_key_is_refused() {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    let key_path = workspace.get_path("qcx-local/keys/operator-0-signing.key");
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::chown(key_path, Some(1), None).unwrap();
    } else {
        cluster.nodes[0].override_config(&toml::toml! { signing_key_file = "/" }).unwrap();
    }
    assert_refusal(
        &workspace,
        &cluster.nodes[0],
        "join plan.json",
        "run this command as that user",
    );
}

#[test]
fn disk_that_an_earlier_recovery_abandoned_cannot_join() {
    let (workspace, mut cluster) = start_two_groups();
    workspace.run_command("deposit 50 USD --pair BTC-USD -a 1");
    cluster.stop().unwrap();
    let (data_directory, original) =
        (cluster.nodes[3].data_directory(), workspace.get_path("original"));
    fs::rename(&data_directory, &original).unwrap();
    restore_groups(&workspace, &mut cluster.nodes[..3], &["older", "older"]);
    recover_venue(&workspace, &cluster.nodes[..3]);
    fs::rename(original, data_directory).unwrap();
    assert_refusal(
        &workspace,
        &cluster.nodes[3],
        "join second.json",
        "before the recovery of epoch 3",
    );
}

#[test]
fn abandon_saves_its_signature_before_it_replaces_keys() {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    let nodes = &cluster.nodes[..3];
    run_step(&workspace, nodes, "join plan.json");
    run_step(&workspace, &nodes[..2], "abandon plan.json");
    // No committee.toml can be saved beside this path, which ends the command between those two steps.
    nodes[2].override_config(&toml::toml! { genesis_file = "/dev/fd/0" }).unwrap();
    let genesis = fs::File::open(workspace.get_path("qcx-local/genesis.toml")).unwrap();
    let command = format!(
        "disaster-recovery abandon plan.json --config {}",
        nodes[2].config_path().display()
    );
    let output = workspace.create_command(&command).stdin(genesis).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("committee.toml"), "{output:?}");
    let plan: Value = workspace.read_file("plan.json").parse().unwrap();
    assert!(plan["change_signatures"]["2"].is_array());
}

#[test]
fn partly_applied_plan_does_not_outrank_an_intact_disk() {
    let (workspace, mut cluster) = start_two_groups();
    workspace.run_command("deposit 50 USD --pair BTC-USD -a 1");
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    restore_groups(&workspace, &mut cluster.nodes, &["older", "older"]);
    run_step(&workspace, &cluster.nodes, "join first.json");
    run_step(&workspace, &cluster.nodes, "approve first.json");
    run_step(&workspace, &cluster.nodes[..1], "apply first.json");
    // These nodes share one directory, but only operator 0 would have this file.
    fs::remove_file(workspace.get_path("qcx-local/recoveries.toml")).unwrap();
    run_step(&workspace, &cluster.nodes[1..], "abandon first.json");
    restore_groups(&workspace, &mut cluster.nodes[3..], &["newer", "newer"]);
    run_step(&workspace, &cluster.nodes, "join second.json");
    assert_refusal(&workspace, &cluster.nodes[3], "approve second.json", "without operator 0");

    recover_venue(&workspace, &cluster.nodes[1..]);
    cluster.nodes[0].wipe().unwrap();
    cluster.start().unwrap();
    workspace.run_command("transfer 150 USD --from 0 --to 1 -a 1");
}

#[test]
fn invalid_signatures_of_one_participant_do_not_block_a_plan() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    run_step(&workspace, &cluster.nodes, "approve plan.json");
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    let signature = plan["change_signatures"]["1"][0].clone();
    plan["change_signatures"]["0"][3] = signature.clone();
    plan["participants"]["0"]["anchor_votes"]["0"]["timeout"] = signature;
    workspace.write_file("plan.json", plan.to_string());
    let nodes = &mut cluster.nodes[1..];
    assert_eq!(run_step(&workspace, nodes, "apply plan.json")["groups"][0]["approvals"], 3);
    nodes.iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command(ORDER);
}

#[test]
fn plan_with_a_reused_key_gets_no_approval() {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    run_step(&workspace, &cluster.nodes[..3], "join plan.json");
    let plan: Value = workspace.read_file("plan.json").parse().unwrap();
    let key_path = workspace.get_path("qcx-local/keys/operator-3-signing.key");
    fs::copy(&key_path, key_path.with_extension(format!("recovery-{}.key", plan["id"]))).unwrap();
    run_step(&workspace, &cluster.nodes[3..], "join plan.json");
    assert_refusal(
        &workspace,
        &cluster.nodes[0],
        "approve plan.json",
        "keys of operator 3 are invalid",
    );
}

#[test]
fn recovery_with_a_refunded_transfer_creates_no_funds() {
    let (mut workspace, mut cluster) = start_two_groups();
    workspace.run_command("deposit 1000 USD --pair BTC-USD -a 2");
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    workspace.cluster = Some(cluster);
    crate::funds::debit_transfer(&workspace);
    let mut cluster = workspace.cluster.take().unwrap();
    let refund = "refund-transfer 5 --from 0 -a 2";
    workspace.assert_result(refund, json!({"status": "applied"}));
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");

    // Without its return, the destination could credit the refunded transfer.
    restore_groups(&workspace, &mut cluster.nodes, &["newer", "older"]);
    run_step(&workspace, &cluster.nodes, "join first.json");
    assert_refusal(&workspace, &cluster.nodes[0], "approve first.json", "of group 1 is lost");

    // The return survives without its debit, and a new debit takes the same ID and index.
    restore_groups(&workspace, &mut cluster.nodes, &["older", "newer"]);
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.assert_error(refund, 1, "no transfer with ID 5");
    workspace.run_command("transfer 900 USD --from 0 --to 1 -a 2 --id 5");
    workspace.assert_error(refund, 3, "already been credited");
    let balances = json!([{"shard": 0, "available": "100"}, {"shard": 1, "available": "900"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn move_survives_although_the_final_state_has_a_lost_header() {
    let (workspace, mut cluster) = start_two_groups();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    cluster.stop().unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    // A replica with a new disk fetches the final state with the source group's newest header.
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    for participant in plan["participants"].as_object_mut().unwrap().values_mut() {
        participant["tips"]["10000"]["source_heights"] = json!({"0": 1_000_000});
    }
    write_signed_plan(&workspace, "plan.json", &plan);
    for seat in ["1", "2", "3"] {
        plan["participants"][seat]["tips"]["0"]["moved_shards"] = json!({});
    }
    write_signed_plan(&workspace, "single.json", &plan);
    assert_refusal(&workspace, &cluster.nodes[4], "approve single.json", "may have lost the move");
    run_step(&workspace, &cluster.nodes, "approve plan.json");
}

#[test]
fn refund_whose_credit_is_lost_completes_exactly_once() {
    use crate::controls::{CUSTODIANS, approve_proposal};
    let (mut workspace, cluster) = start_two_groups();
    workspace.run_command("deposit 1000 USD --pair BTC-USD -a 2");
    workspace.run_command("transfer 100 USD --from 0 --to 1 -a 2");
    workspace.cluster = Some(cluster);
    crate::funds::debit_transfer(&workspace);
    let mut cluster = workspace.cluster.take().unwrap();
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    let refund = "refund-transfer 5 --from 0 -a 2";
    let save_return = format!("{refund} --save-return return.json");
    workspace.assert_error(&save_return, 1, "has not returned");
    workspace.run_command(refund);
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    restore_groups(&workspace, &mut cluster.nodes, &["older", "newer"]);
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();

    workspace.assert_error(refund, 1, "--save-return");
    workspace.run_command(&save_return);
    let [first, second] = ["first.json", "second.json"]
        .map(|name| approve_proposal(&workspace, "credit-transfer return.json", name, &CUSTODIANS));
    workspace.run_command(&first);
    workspace.assert_rejection(&second, "transfer_already_credited");
    let balances = json!([{"shard": 0, "available": "900"}, {"shard": 1, "available": "100"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
}

#[test]
fn approval_reads_no_old_history_for_a_prepared_dedicated_group() {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    crate::backup::archive_first_segments(&workspace, &mut cluster);
    workspace.run_command("deposit 1 BTC -a 1");
    start_dedicated_nodes(&workspace, &mut cluster);
    std::thread::sleep(MAX_OUTCOME_DELAY);
    workspace.run_command("deposit 1 BTC -a 1");
    cluster.stop().unwrap();
    let prefix = format!("archive/{}/operator-0/group-0", cluster.genesis.compute_cluster_id());
    let paths = workspace.get_path(&prefix).read_dir().unwrap().map(|entry| entry.unwrap().path());
    let segments = paths.filter(|path| path.extension() == Some("history".as_ref()));
    fs::remove_file(segments.min().unwrap()).unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    run_step(&workspace, &cluster.nodes, "approve plan.json");
}

/// The venue of 0.2.0 has rules version 2, under which a moved shard repeats each earlier anchor.
#[test]
fn recovery_that_loses_a_late_move_reuses_no_sequence_number() {
    let fixture = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.2.0");
    let (workspace, mut cluster) = crate::compatibility::unpack_fixture(&fixture);
    let run_steps = |cluster: &qcx_cluster::Cluster, plan_index: usize, steps: &[&str]| {
        for step in steps {
            run_step(&workspace, &cluster.nodes, &format!("{step} {plan_index}.json"));
        }
    };
    let start_nodes = |cluster: &mut qcx_cluster::Cluster| {
        cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        cluster.nodes[..4].iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
    };
    let create_sequence =
        || workspace.run_command("deposit 1 BTC -a 1 --shard 0")["sequence"].as_u64().unwrap();
    cluster.start().unwrap();
    let original_topology = workspace.read_file("qcx-local/topology.toml");
    crate::shard_move::start_dedicated_nodes(&workspace, &mut cluster);
    for plan_index in 0..4 {
        cluster.stop().unwrap();
        run_steps(&cluster, plan_index, &["join", "approve", "apply"]);
        start_nodes(&mut cluster);
        create_sequence();
    }
    run_on_nodes(&workspace, &cluster.nodes[..4], "backup backups");
    let action = qcx_protocol::event::Action::MoveShard;
    crate::upgrades::apply_administrator_action(&cluster, qcx_protocol::ShardId(0), action);
    cluster.start().unwrap();
    let lost_sequence = create_sequence();

    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    run_on_nodes(&workspace, &cluster.nodes[..4], "restore backups");
    run_steps(&cluster, 4, &["join"]);
    assert_eq!(qcx_protocol::compute_recovery_epoch(lost_sequence), 20);
    assert_refusal(&workspace, &cluster.nodes[0], "approve 4.json", "all epochs up to 20");
    let topology = workspace.read_file("qcx-local/topology.toml");
    workspace.write_file("qcx-local/topology.toml", original_topology);
    run_step(&workspace, &cluster.nodes[..4], "join partial.json");
    assert_refusal(&workspace, &cluster.nodes[0], "approve partial.json", "all epochs up to 20");
    workspace.write_file("qcx-local/topology.toml", topology);
    run_steps(&cluster, 4, &["abandon", "abandon"]);
    run_steps(&cluster, 5, &["join", "approve", "apply"]);
    start_nodes(&mut cluster);
    assert!(create_sequence() > lost_sequence + qcx_protocol::RECOVERY_SEQUENCE_STEP);
}

/// Deposits in both shards until every replica has a checkpoint above its current height.
fn wait_for_checkpoints(workspace: &Workspace, cluster: &Cluster) {
    for shard in 0..2 {
        let deposit = format!("deposit 1 USD -a 2 --shard {shard}");
        let (height, start_time) =
            (workspace.run_command(&deposit)["height"].as_u64(), Instant::now());
        let has_checkpoint = |node: &Node| {
            let text =
                qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/status");
            text.unwrap().parse::<Value>().unwrap()["groups"][shard]["checkpoints"]["height"]
                .as_u64()
                > height
        };
        while !cluster.nodes.iter().all(has_checkpoint) {
            assert!(start_time.elapsed() < TIMEOUT, "group {shard} has no new checkpoint");
            workspace.run_command(&deposit);
        }
    }
}

#[test]
fn search_for_credits_ends_only_where_two_signed_reports_cover_the_checkpoint() {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (2, 200);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 300 USD --shard 0 -a 1");
    let [_, first_lost_height, _] = ["older", "middle", "newer"].map(|location| {
        cluster.start().unwrap();
        let height = workspace.run_command(TRANSFER)["credit"]["height"].as_u64().unwrap();
        // A restart seals the credit's segment. An approval reads the batches of the last `MAX_OUTCOME_DELAY`.
        cluster.stop().unwrap();
        cluster.start().unwrap();
        wait_for_checkpoints(&workspace, &cluster);
        std::thread::sleep(MAX_OUTCOME_DELAY);
        wait_for_checkpoints(&workspace, &cluster);
        back_up_stopped_nodes(&workspace, &mut cluster, location);
        height
    });
    let join_plan = |cluster: &mut Cluster, location| {
        restore_groups(&workspace, &mut cluster.nodes, &[location, "newer"]);
        run_step(&workspace, &cluster.nodes, &format!("join {location}.json"));
        workspace.read_file(&format!("{location}.json")).parse::<Value>().unwrap()
    };
    let [newer, older] = ["newer", "older"].map(|location| join_plan(&mut cluster, location));
    let expected = format!("--below-height {first_lost_height},");
    for copied_fields in [&[][..], &["ranges"], &["ranges", "height", "signature"]] {
        let mut plan = older.clone();
        for (seat, field) in copied_fields.iter().flat_map(|field| [(2, field), (3, field)]) {
            let pointer = format!("/participants/{seat}/debits/0/{field}");
            *plan.pointer_mut(&pointer).unwrap() = newer.pointer(&pointer).unwrap().clone();
        }
        write_signed_plan(&workspace, "plan.json", &plan);
        assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", &expected);
    }
    let mut plan = join_plan(&mut cluster, "newer");
    for entry in cluster.nodes[0].data_directory().join("group-1").read_dir().unwrap() {
        let path = entry.unwrap().path();
        if path.extension() == Some("history".as_ref()) {
            fs::remove_file(path).unwrap();
        }
    }
    for seat in ["1", "2", "3"] {
        write_signed_plan(&workspace, "two.json", &plan);
        plan["participants"][seat]["debits"] = json!({});
    }
    write_signed_plan(&workspace, "one.json", &plan);
    assert_refusal(
        &workspace,
        &cluster.nodes[0],
        "approve one.json",
        "restore group 0 from its newest",
    );
    run_step(&workspace, &cluster.nodes[1..], "approve one.json");
    run_step(&workspace, &cluster.nodes, "approve two.json");
}

#[test]
fn audit_passes_after_a_restore_with_archived_batches_of_a_later_epoch() {
    let (mut workspace, cluster) = crate::backup::start_cluster();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    workspace.cluster = Some(cluster);
    rotate_keys(&mut workspace, "successor", 0);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 1 BTC -a 1");
    crate::backup::archive_first_segments(&workspace, &mut cluster);
    restore_groups(&workspace, &mut cluster.nodes, &["backups"]);
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn lost_move_leaves_no_final_state_although_earlier_blocks_survive() {
    let (workspace, mut cluster) = start_two_groups();
    start_dedicated_nodes(&workspace, &mut cluster);
    cluster.stop().unwrap();
    // The anchor is a block of the dedicated group from before the move.
    for step in ["join", "approve", "apply"] {
        run_step(&workspace, &cluster.nodes, &format!("{step} first.json"));
    }
    // A log shows a commit only from the next vote on.
    let start_time = Instant::now();
    while run_step(&workspace, &cluster.nodes, "join probe.json")["groups"][2]["surviving_height"]
        == 0
    {
        assert!(start_time.elapsed() < TIMEOUT, "no log of the dedicated group shows a commit");
        cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
        for node in &cluster.nodes[4..] {
            wait_for_status(node, |status| status.ordering.committed_height > 0);
        }
        cluster.stop().unwrap();
    }
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    cluster.nodes[..4].iter_mut().for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "restore older");
    assert!(
        recover_venue(&workspace, &cluster.nodes)["groups"][2]["surviving_height"].as_u64()
            >= Some(1)
    );

    cluster.nodes[7].wipe().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[7..], "restore newer");
    let path = cluster.nodes[7].data_directory().join("group-10000/00000000000000.state");
    assert!(!path.exists(), "the abandoned final state is restored");
}

#[test]
fn approval_reads_no_old_credit_whose_source_group_has_no_checkpoint() {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (2, 200);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 100 USD --shard 0 -a 1");
    workspace.run_command(TRANSFER);
    // A restart seals the credit's segment.
    cluster.stop().unwrap();
    cluster.start().unwrap();
    wait_for_checkpoints(&workspace, &cluster);
    std::thread::sleep(MAX_OUTCOME_DELAY);
    wait_for_checkpoints(&workspace, &cluster);
    cluster.stop().unwrap();
    for node in &cluster.nodes {
        for (group, extension) in [("group-0", "checkpoint"), ("group-1", "history")] {
            for entry in node.data_directory().join(group).read_dir().unwrap() {
                let path = entry.unwrap().path();
                if path.extension() == Some(extension.as_ref()) {
                    fs::remove_file(path).unwrap();
                }
            }
        }
    }
    recover_venue(&workspace, &cluster.nodes);
}

#[test]
fn surviving_height_omits_the_uncommitted_blocks_of_the_tip() {
    let (workspace, mut cluster) = create_uncommitted_tip();
    let height = recover_venue(&workspace, &cluster.nodes)["groups"][0]["surviving_height"].take();
    let plan: Value = workspace.read_file("plan.json").parse().unwrap();
    let tip_height = &plan["participants"]["0"]["tips"]["0"]["height"];
    assert!(height.as_u64().unwrap() < tip_height.as_u64().unwrap(), "{height} is uncommitted");
    let record: toml::Table = workspace.read_file("qcx-local/recoveries.toml").parse().unwrap();
    assert_eq!(json!(record["recoveries"][1]["surviving_heights"][0]["height"]), height);
    cluster.start().unwrap();
    workspace.assert_result(ORDER, json!({"is_resubmission": true}));
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn tip_above_a_gap_must_be_copied_to_a_second_node() {
    recover_from_tip_above_a_gap(&["older --below-height 2"]);
}

#[test]
fn tip_above_a_gap_must_be_copied_to_an_empty_node() {
    recover_from_tip_above_a_gap(&[]);
}

/// The first three nodes restore `locations`.
fn recover_from_tip_above_a_gap(locations: &[&str]) {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    crate::backup::archive_first_segments(&workspace, &mut cluster);
    back_up_stopped_nodes(&workspace, &mut cluster, "newer");
    fs::remove_dir_all(workspace.get_path("archive")).unwrap();
    fs::create_dir(workspace.get_path("archive")).unwrap();
    restore_groups(&workspace, &mut cluster.nodes[..3], locations);
    restore_groups(&workspace, &mut cluster.nodes[3..], &["newer"]);
    run_step(&workspace, &cluster.nodes, "join plan.json");
    let expected =
        "a gap in its history. On those nodes, restore group 0 from a backup of operator 3";
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", expected);

    let directory = workspace.get_path(&format!("newer/{}", cluster.genesis.compute_cluster_id()));
    fs::remove_dir_all(directory.join("operator-0")).unwrap();
    fs::rename(directory.join("operator-3"), directory.join("operator-0")).unwrap();
    restore_groups(&workspace, &mut cluster.nodes[..1], &["newer"]);
    let heights = recover_venue(&workspace, &cluster.nodes)["groups"][0]["missing_heights"].take();
    assert_eq!(heights["start"], 1 + locations.len(), "the output omits the gap");
    // No node becomes ready, because each lacks the archived batches.
    cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command(&format!("order sell 1 BTC-USD -p 100 -a 1 --timeout {TIMEOUT:?}"));
}

#[test]
fn only_surviving_disk_is_copied_despite_an_old_damaged_batch() {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    workspace.run_command(ORDER);
    // A restart seals the first segment.
    cluster.stop().unwrap();
    cluster.start().unwrap();
    let order = "order sell 0.01 BTC-USD -p 100 -a 1";
    let heights = [(); 20].map(|()| workspace.run_command(order)["height"].as_u64());
    wait_for_status(&cluster.nodes[0], |status| Some(status.history.stored_height) >= heights[19]);
    cluster.stop().unwrap();
    let directory = cluster.nodes[0].data_directory().join("group-0");
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let path = paths.filter(|path| path.extension() == Some("history".as_ref())).min().unwrap();
    let mut contents = fs::read(&path).unwrap();
    contents[100] ^= 1;
    fs::write(path, contents).unwrap();
    cluster.nodes[1..].iter_mut().try_for_each(Node::wipe).unwrap();
    let backup = format!("backup copy --config {}", cluster.nodes[0].config_path().display());
    workspace.assert_error(&backup, 1, "height 1 is missing or corrupt");

    run_step(&workspace, &cluster.nodes[1..], "join late.json");
    let command = format!(
        "disaster-recovery join late.json --config {}",
        cluster.nodes[0].config_path().display()
    );
    let output = workspace.create_command(&format!("{command} --json")).output().unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let height = result["groups"][0]["surviving_height"].as_u64();
    assert!(height >= heights[19], "{height:?} is below the last order: {output:?}");
    assert_refusal(&workspace, &cluster.nodes[1], "approve late.json", "a backup of operator 0");
    run_step(&workspace, &cluster.nodes, "join plan.json");
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "a backup of operator 0");
    workspace.run_command(&backup);
    let location = workspace.get_path(&format!("copy/{}", cluster.genesis.compute_cluster_id()));
    fs::rename(location.join("operator-0"), location.join("operator-1")).unwrap();
    restore_groups(&workspace, &mut cluster.nodes[1..2], &["copy"]);
    let height =
        recover_venue(&workspace, &cluster.nodes)["groups"][0]["surviving_height"].as_u64();
    assert!(height >= heights[19], "{height:?} is below the last order");
    // No node becomes ready, because each lacks the damaged batch.
    cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    let orders = workspace.run_command(&format!("orders -a 1 --timeout {TIMEOUT:?}"));
    assert_eq!(orders["open_orders"].as_array().unwrap().len(), 21);
    assert!(!directory.join(qcx_archive::JOIN_MARKER).exists());
}

/// Leaves a certified but uncommitted block, the anchor of a first plan, in each stopped node's log.
pub fn create_uncommitted_tip() -> (Workspace, Cluster) {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    let height = workspace.run_command(ORDER)["height"].as_u64();
    for node in &cluster.nodes {
        wait_for_status(node, |status| Some(status.history.stored_height) >= height);
    }
    cluster.stop().unwrap();
    for step in ["join", "approve", "apply"] {
        run_step(&workspace, &cluster.nodes, &format!("{step} first.json"));
    }
    (workspace, cluster)
}

#[test]
fn plan_with_an_altered_entry_of_another_operator_is_refused() {
    let (workspace, mut cluster) = create_uncommitted_tip();
    run_step(&workspace, &cluster.nodes, "join other.json");
    cluster.nodes[3].wipe().unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    let [plan, other] =
        ["plan.json", "other.json"].map(|path| workspace.read_file(path).parse::<Value>().unwrap());
    for (field, value) in [
        ("/tips/0", plan["participants"]["3"]["tips"]["0"].clone()),
        ("/tips/0/live_log_rank", json!(null)),
        ("/debits", json!({})),
        ("", other["participants"]["1"].clone()),
    ] {
        let mut altered = plan.clone();
        *altered.pointer_mut(&format!("/participants/1{field}")).unwrap() = value;
        workspace.write_file("altered.json", altered.to_string());
        for step in ["approve", "join", "apply"] {
            let arguments = format!("{step} altered.json");
            assert_refusal(&workspace, &cluster.nodes[2], &arguments, "operator 1 for group 0");
        }
    }
    run_step(&workspace, &cluster.nodes[..1], "abandon altered.json");
}

#[test]
fn signed_tip_whose_stored_certificate_lacks_its_header_is_refused() {
    let (workspace, cluster) = create_uncommitted_tip();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    let tip = &mut plan["participants"]["1"]["tips"]["0"];
    (tip["stored_certificate"], tip["log_blocks"]) = (tip["certificate"].clone(), json!([]));
    tip["height"] = tip["last_header"]["header"]["height"].clone();
    write_signed_plan(&workspace, "plan.json", &plan);
    assert_refusal(&workspace, &cluster.nodes[2], "approve plan.json", "do not prove that height");
}

#[test]
fn approver_refuses_a_plan_without_its_current_entry() {
    let (workspace, cluster) = create_uncommitted_tip();
    let directory = cluster.nodes[3].data_directory().join("group-0");
    fs::rename(&directory, workspace.get_path("saved")).unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(workspace.get_path("saved"), &directory).unwrap();
    assert_refusal(&workspace, &cluster.nodes[3], "approve plan.json", "does not list the tip");

    run_step(&workspace, &cluster.nodes[3..], "join plan.json");
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    plan["participants"]["3"]["tips"] = json!({});
    workspace.write_file("removed.json", plan.to_string());
    assert_refusal(&workspace, &cluster.nodes[3], "approve removed.json", "does not list the tip");
    run_step(&workspace, &cluster.nodes, "approve plan.json");
}

#[test]
fn move_at_an_uncommitted_height_counts_as_lost() {
    let (workspace, mut cluster) = create_uncommitted_tip();
    cluster.add_node(0, qcx_protocol::GroupId(10_000)).unwrap();
    run_step(&workspace, &cluster.nodes, "join plan.json");
    // A final state names the height of the source group's tip.
    let mut plan: Value = workspace.read_file("plan.json").parse().unwrap();
    let mut tip = plan["participants"]["0"]["tips"]["10000"].clone();
    plan["lost_groups"] = json!([10_000]);
    for participant in plan["participants"].as_object_mut().unwrap().values_mut() {
        tip["source_heights"] = json!({"0": participant["tips"]["0"]["height"]});
        participant["tips"]["10000"] = tip.clone();
    }
    write_signed_plan(&workspace, "plan.json", &plan);
    assert_refusal(&workspace, &cluster.nodes[4], "approve plan.json", "may have lost the move");
}

/// The first plan's anchor is an uncommitted block in the second one.
fn recover_twice(workspace: &Workspace, cluster: &mut Cluster) {
    cluster.stop().unwrap();
    for step in ["join", "approve", "apply"] {
        run_step(workspace, &cluster.nodes, &format!("{step} previous.json"));
    }
    let result = recover_venue(workspace, &cluster.nodes);
    assert!(result["groups"].as_array().unwrap().iter().all(|row| row["live_logs"] == 4));
}

/// Account 2 has 1,000 USD in shard 0 again. Each node has stored the refund.
pub fn start_with_refund() -> (Workspace, Cluster) {
    let (mut workspace, cluster) = start_two_groups();
    workspace.run_command("deposit 1000 USD --pair BTC-USD -a 2");
    workspace.cluster = Some(cluster);
    crate::funds::debit_transfer(&workspace);
    let cluster = workspace.cluster.take().unwrap();
    workspace.run_command("refund-transfer 5 --from 0 -a 2");
    wait_for_stored_batches(&workspace, &cluster);
    (workspace, cluster)
}

#[test]
fn earlier_refund_does_not_block_the_recovery_of_a_dedicated_group_before_its_move() {
    let (workspace, mut cluster) = start_with_refund();
    start_dedicated_nodes(&workspace, &mut cluster);
    recover_twice(&workspace, &mut cluster);
}

#[test]
fn earlier_refund_does_not_block_the_recovery_of_a_moved_shard_without_an_event() {
    let (workspace, mut cluster) = start_with_refund();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    cluster.stop().unwrap();
    let get_path = |node: &Node| node.data_directory().join("group-10000/00000000000000.state");
    let states = Vec::from_iter(cluster.nodes[4..].iter().map(|node| fs::read(get_path(node))));
    for step in ["join", "approve", "apply"] {
        run_step(&workspace, &cluster.nodes, &format!("{step} first.json"));
    }
    // As if each node had fetched the final state again, but had not committed the anchor.
    for (node, state) in cluster.nodes[4..].iter().zip(states) {
        fs::write(get_path(node), state.unwrap()).unwrap();
    }
    assert_eq!(recover_venue(&workspace, &cluster.nodes)["groups"][2]["live_logs"], 4);
}

#[test]
fn refund_of_a_surviving_transfer_survives_beside_an_uncommitted_block() {
    let (workspace, mut cluster) = start_with_refund();
    recover_twice(&workspace, &mut cluster);
    cluster.start().unwrap();
    let balances = json!([{"shard": 0, "available": "1000"}]);
    workspace.assert_result("balance -a 2 --shard 0", json!({"balances": balances}));
}

/// Waits until each node of two groups has stored every batch with a receipt.
fn wait_for_stored_batches(workspace: &Workspace, cluster: &Cluster) {
    let start_time = Instant::now();
    for shard in 0..2 {
        let deposit = format!("deposit 1 USD --shard {shard} -a 1");
        let height = workspace.run_command(&deposit)["height"].as_u64();
        let has_stored = |node: &Node| {
            let text =
                qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/status");
            let status: Value = text.unwrap().parse().unwrap();
            status["groups"][shard]["history"]["archived_height"].as_u64() >= height
        };
        while !cluster.nodes.iter().all(has_stored) {
            assert!(start_time.elapsed() < TIMEOUT, "group {shard} has not stored {height:?}");
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }
}

/// The block between the surviving height and the anchor keeps its former epoch.
#[test]
fn archive_with_a_segment_that_ends_before_the_anchor_is_restored() {
    let (workspace, mut cluster) = create_uncommitted_tip();
    cluster.nodes[0]
        .override_config(&"replica.history.segment_bytes = 1".parse().unwrap())
        .unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    crate::backup::place_orders(&workspace, 10..20, false);
    cluster.stop().unwrap();
    let expected = run_on_nodes(&workspace, &cluster.nodes[..1], "audit");
    let mirror =
        workspace.get_path(&format!("mirror/{}/operator-0", cluster.genesis.compute_cluster_id()));
    fs::create_dir_all(&mirror).unwrap();
    fs::rename(cluster.nodes[0].data_directory().join("group-0"), mirror.join("group-0")).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..1], "restore mirror");
    assert_eq!(run_on_nodes(&workspace, &cluster.nodes[..1], "audit"), expected);
}

#[test]
fn restore_removes_the_height_that_an_earlier_join_recorded() {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..1], "backup copy");
    cluster.nodes[0].wipe().unwrap();
    run_step(&workspace, &cluster.nodes[..1], "join plan.json");
    let marker = cluster.nodes[0].data_directory().join("group-0").join(qcx_archive::JOIN_MARKER);
    assert!(marker.exists());
    run_on_nodes(&workspace, &cluster.nodes[..1], "restore copy");
    assert!(!marker.exists(), "a backup would take later damage for a torn write");
}

#[test]
fn first_approval_needs_the_blocks_of_a_quorum() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    back_up_stopped_nodes(&workspace, &mut cluster, "older");
    cluster.start().unwrap();
    let height = workspace.run_command(ORDER)["height"].as_u64();
    wait_for_status(&cluster.nodes[4], |status| Some(status.history.stored_height) >= height);
    cluster.stop().unwrap();
    cluster.nodes[5..].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[5..], "restore older");
    // Node 4 joins before the nodes that lack its blocks, and node 0 does not host their group.
    let join = "join plan.json --lost-group 10000";
    run_step(&workspace, &cluster.nodes, join);
    assert_refusal(&workspace, &cluster.nodes[0], "approve plan.json", "Let operator 0 join again");
    run_step(&workspace, &cluster.nodes[4..5], join);
    run_step(&workspace, &cluster.nodes, "approve plan.json");
}
