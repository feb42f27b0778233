//! The activation of rules. `.ci/checks/upgrade` runs the ignored tests with `QCX_NEXT_EXECUTABLE`,
//! a `qcx` that has the feature `next-rules`.

use crate::compatibility::unpack_fixture;
use crate::controls::{ADMINISTRATORS, approve_proposal};
use crate::harness::*;
use crate::shard_move::start_dedicated_nodes;
use qcx_client::{Client, ClientConfig, Wait};
use qcx_cluster::{AuthorityRole, Cluster, Node};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::Outcome;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::{AccountId, OrderNumber, ShardId, Timestamp};
use serde_json::json;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

const LATEST_VERSION: u32 = RulesVersion::LATEST.to_number();

fn start_first_release() -> (Workspace, Cluster) {
    let (workspace, mut cluster) =
        unpack_fixture(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.1.0"));
    cluster.start().unwrap();
    (workspace, cluster)
}

#[track_caller]
fn assert_refusal_names_node(workspace: &Workspace, command: &str, node: &Node) {
    let expected = format!(
        "not sent, because not every node reports rules version {LATEST_VERSION}:\n  \
         operator {} at {} did not report its versions",
        node.info.operator, node.info.client_address
    );
    let error = workspace.run_expecting(&format!("{command} --timeout 5s"), 1);
    assert_eq!(error["error"]["message"], expected);
}

#[test]
fn activation_is_refused_until_all_four_operators_report_its_version() {
    let (workspace, mut cluster) = start_first_release();
    let submission =
        approve_proposal(&workspace, "admin activate-rules", "rules.json", &ADMINISTRATORS);
    cluster.nodes[2].stop().unwrap();
    for command in ["admin activate-rules", &submission] {
        assert_refusal_names_node(&workspace, command, &cluster.nodes[2]);
    }

    cluster.start().unwrap();
    let node = json!({"latest_rules_version": LATEST_VERSION});
    workspace.assert_result("cluster status", json!({"nodes": [node, node, node, node]}));
    let result = json!({"status": "applied", "is_resubmission": false});
    workspace.assert_result(&submission, json!({"results": [result, result]}));

    cluster.nodes[2].stop().unwrap();
    let result = json!({"status": "applied", "is_resubmission": true});
    let repetition = format!("{submission} --timeout 5s");
    workspace.assert_result(&repetition, json!({"results": [result, result]}));
}

#[test]
fn node_of_a_dedicated_group_blocks_the_activation_of_its_shard_only() {
    let (workspace, mut cluster) = start_first_release();
    start_dedicated_nodes(&workspace, &mut cluster);
    cluster.nodes[5].kill().unwrap();
    assert_refusal_names_node(&workspace, "admin activate-rules", &cluster.nodes[5]);
    // The refusal also withheld the event of shard 1, which would otherwise be rejected now.
    workspace.assert_result("admin activate-rules --shard 1", json!({"status": "applied"}));
}

#[test]
fn proposal_is_revoked_with_rules_version_1_while_a_node_is_down() {
    let (workspace, mut cluster) = start_first_release();
    let submission =
        approve_proposal(&workspace, "admin activate-rules --id 9", "rules.json", &ADMINISTRATORS);
    cluster.nodes[2].stop().unwrap();
    let reason = json!({"reason": "rules_already_active"});
    let revocation =
        workspace.run_expecting("admin activate-rules --rules-version 1 -a 0 --id 9", 3);
    assert_includes(&revocation["results"], json!([reason, reason]));
    cluster.start().unwrap();
    workspace.run_expecting(&submission, 7);
    for version in [0, LATEST_VERSION + 1] {
        workspace.capture_output(&format!("admin activate-rules --rules-version {version}"), 2);
    }
}

/// The SDK sends an activation without the check of the nodes' versions.
fn activate_next_rules(cluster: &Cluster, shard: ShardId) {
    let version = RulesNumber(LATEST_VERSION + 1);
    apply_administrator_action(cluster, shard, Action::ActivateRules { version });
}

pub fn apply_administrator_action(cluster: &Cluster, shard: ShardId, action: Action) {
    let client = Client::new(&cluster.genesis, &cluster.topology, ClientConfig::default()).unwrap();
    let keys = cluster.load_authority_keys(AuthorityRole::Administrator).unwrap();
    let account = client.with_timeout(TIMEOUT).open_account(AccountId(0), keys[0].clone());
    let time = UNIX_EPOCH.elapsed().unwrap();
    let events = vec![Event::new(OrderNumber(time.as_micros() as u64), action)];
    let expires_at = Timestamp::ZERO + time + TIMEOUT;
    let approvals = keys.iter().map(|key| account.sign_approval(shard, &events, expires_at, key));
    let pending = account.submit_approved(shard, events.clone(), approvals.collect()).remove(0);
    assert_eq!(*pending.wait().unwrap().outcome(), Outcome::Applied);
}

#[track_caller]
fn assert_stops_for_missing_rules(node: &mut Node) {
    let started_at = Instant::now();
    while node.find_pid().unwrap().is_some() {
        assert!(started_at.elapsed() < TIMEOUT, "{} still runs", node.name());
        std::thread::sleep(Duration::from_millis(20));
    }
    let log = std::fs::read_to_string(node.log_path()).unwrap();
    assert!(log.contains(&format!("rules version {}", LATEST_VERSION + 1)), "{log}");
    std::fs::remove_file(node.log_path()).unwrap();
}

#[test]
#[ignore = "needs QCX_NEXT_EXECUTABLE"]
fn node_that_lacks_the_active_rules_stops_and_continues_once_upgraded() {
    let next_executable = std::env::var_os("QCX_NEXT_EXECUTABLE").unwrap();
    let install_executable = |node: &mut Node, executable: &Path| {
        node.command.executable = executable.into();
        node.restart().unwrap();
    };
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    for node in &mut cluster.nodes[..3] {
        install_executable(node, next_executable.as_ref());
        node.wait_until_ready(TIMEOUT).unwrap();
    }
    activate_next_rules(&cluster, ShardId(0));
    assert_stops_for_missing_rules(&mut cluster.nodes[3]);
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    cluster.nodes[3].start().unwrap();
    assert_stops_for_missing_rules(&mut cluster.nodes[3]);

    install_executable(&mut cluster.nodes[3], next_executable.as_ref());
    cluster.start().unwrap();
    // A rollback after the activation stops in the same way, so the next receipt needs node 3.
    install_executable(&mut cluster.nodes[0], EXECUTABLE.as_ref());
    assert_stops_for_missing_rules(&mut cluster.nodes[0]);
    workspace.run_command("order buy 0.25 BTC-USD -p 100 -a 2");
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"open_quantity": "0.75"}]}));
    install_executable(&mut cluster.nodes[0], next_executable.as_ref());
    cluster.start().unwrap();
}
