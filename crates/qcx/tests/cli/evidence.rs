//! One operator's node runs in the test process and equivocates.

use crate::committee::rotate_keys;
use crate::harness::{TIMEOUT, Workspace};
use qcx_adversary::{Adversary, Strategy};
use qcx_node::{Node, NodeConfig};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

const VERIFY_COMMAND: &str =
    "evidence verify evidence.json --genesis genesis.toml --cluster absent";

/// Makes seat 3 equivocate, writes `evidence.json` and `genesis.toml`, and stops the cluster.
fn export_evidence(workspace: &mut Workspace) {
    workspace.assert_result("evidence export evidence.json", json!({"proofs": []}));
    assert!(!workspace.get_path("evidence.json").exists());

    let cluster = workspace.cluster.as_mut().unwrap();
    cluster.nodes[3].kill().unwrap();
    let mut adversary = Adversary::new(Strategy::Equivocate);
    adversary.set_active(true);
    let config = NodeConfig::load(&cluster.nodes[3].config_path()).unwrap();
    let node = Node::start_with_wrapper(config, &mut adversary).unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while workspace.run_command("evidence export evidence.json")["proofs"] == json!([]) {
        assert!(Instant::now() < deadline, "no evidence of {:?}", adversary.get_action_counts());
        workspace.run_command("order buy 0.0001 BTC-USD --price 100 -a 2");
        std::thread::sleep(Duration::from_millis(50));
    }
    node.stop().unwrap();
    workspace.assert_result("evidence export evidence.json", json!({"failed_node_count": 1}));
    workspace.cluster.as_mut().unwrap().stop().unwrap();
    workspace.assert_error("evidence export evidence.json", 6, "Cannot use node");

    workspace.write_file("genesis.toml", workspace.read_file("qcx-local/genesis.toml"));
}

fn assert_accused(workspace: &Workspace, operator_name: &str) {
    let proofs = workspace.run_command(VERIFY_COMMAND)["proofs"].take();
    assert_eq!(proofs[0]["operator"], operator_name);
    assert!(proofs.as_array().unwrap().iter().all(|proof| proof["operator"] == operator_name));
}

#[test]
fn evidence_against_a_later_key_verifies_from_the_genesis_file_alone() {
    let mut workspace = Workspace::start_funded_cluster();
    rotate_keys(&mut workspace, "successor", 3);
    export_evidence(&mut workspace);
    assert_accused(&workspace, "successor");
    let altered = workspace.read_file("evidence.json").replace("successor", "other");
    workspace.write_file("evidence.json", altered);
    workspace.assert_error(VERIFY_COMMAND, 5, "committee_changes: the signature of operator");
}

#[test]
fn equivocation_is_exported_and_verified_offline() {
    let mut workspace = Workspace::start_funded_cluster();
    export_evidence(&mut workspace);
    assert_accused(&workspace, &workspace.cluster.as_ref().unwrap().genesis.operators[3].name);

    let original: Value = workspace.read_file("evidence.json").parse().unwrap();
    let (kind, pair) =
        original["proofs"][0]["conflict"].as_object().unwrap().iter().next().unwrap();
    for (pointer, value, expected_text) in [
        ("/proofs/0/operator", json!(0), "the signature of operator 0 is invalid"),
        (&format!("/proofs/0/conflict/{kind}/1"), pair[0].clone(), "do not conflict"),
        ("/proofs", json!([]), "proofs is empty"),
        ("/format_version", json!(2), "format_version is 2"),
    ] {
        let mut altered = original.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("evidence.json", altered.to_string());
        workspace.assert_error(VERIFY_COMMAND, 5, expected_text);
    }
}

#[test]
fn evidence_survives_a_restart_and_does_not_count_against_a_successor() {
    let count_proofs = |workspace: &Workspace| -> u64 {
        let counts = workspace.cluster.as_ref().unwrap().nodes[..3].iter().map(|node| {
            let text =
                qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/metrics")
                    .unwrap();
            let lines = text.lines().filter(|line| line.starts_with("qcx_operator_equivocations"));
            lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum::<u64>()
        });
        counts.sum()
    };
    let mut workspace = Workspace::start_funded_cluster();
    export_evidence(&mut workspace);
    workspace.cluster.as_mut().unwrap().start().unwrap();
    assert!(count_proofs(&workspace) > 0);
    rotate_keys(&mut workspace, "successor", 3);
    assert_eq!(count_proofs(&workspace), 0);
    assert_ne!(workspace.run_command("evidence export later.json")["proofs"], json!([]));
}
