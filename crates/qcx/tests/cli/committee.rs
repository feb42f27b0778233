//! Committee changes on a running cluster.

use crate::harness::*;
use serde_json::json;

fn propose_change(workspace: &Workspace, name: &str, seat: usize) {
    workspace.run_command(&format!("operator --name {name} --node localhost:1 -o {name}"));
    workspace.run_command(&format!(
        "committee propose {name}.json --seat {seat} --operator {name}/operator.toml"
    ));
}

fn format_genesis_key(seat: usize) -> String {
    format!("qcx-local/keys/operator-{seat}-signing.key")
}

fn rotate_keys(workspace: &mut Workspace, name: &str, seat: usize) {
    propose_change(workspace, name, seat);
    for key in [1, 2, 3].map(format_genesis_key) {
        workspace.run_command(&format!("committee sign {name}.json --key {key}"));
    }
    let address = workspace.cluster.as_ref().unwrap().nodes[3].info.status_address;
    workspace.run_command(&format!("committee submit {name}.json --node {address}"));
    let [signing_key, tls_key] =
        ["signing", "tls"].map(|kind| format!("../../../{name}/{kind}.key"));
    let cluster = workspace.cluster.as_mut().unwrap();
    cluster.nodes[seat].stop().unwrap();
    let overrides = toml::toml! {
        signing_key_file = signing_key
        tls_key_file = tls_key
    };
    cluster.nodes[seat].override_config(&overrides).unwrap();
    cluster.start().unwrap();
}

#[test]
fn change_needs_three_current_keys_and_each_signs_once_per_epoch() {
    let workspace = Workspace::start_cluster();
    propose_change(&workspace, "first", 0);
    propose_change(&workspace, "second", 0);
    workspace.assert_error(
        "committee propose x.json --seat 4 --operator first/operator.toml",
        1,
        "0..=3",
    );
    workspace.assert_error("committee sign first.json --key first/signing.key", 1, "no operator's");
    workspace.write_file("copy.json", workspace.read_file("first.json"));
    for (file, seat) in [("first", 1), ("first", 1), ("first", 2), ("copy", 3)] {
        workspace
            .run_command(&format!("committee sign {file}.json --key {}", format_genesis_key(seat)));
    }
    let command = format!("committee sign second.json --key {}", format_genesis_key(1));
    workspace.assert_error(&command, 1, "has signed a different change for epoch 1");
    workspace.assert_error("committee submit first.json", 1, "2 signers");
    workspace.write_file("altered.json", workspace.read_file("first.json").replace("first", "x"));
    workspace.assert_error(
        "committee submit altered.json",
        1,
        "signature of operator 1 is invalid",
    );
    workspace.assert_result("committee show", json!({"epoch": 0}));
    workspace.run_command("committee submit first.json copy.json");
    workspace.assert_result("committee show", json!({"epoch": 1}));
    workspace.assert_error("committee submit second.json", 1, "different change for epoch 1");
}

#[test]
fn receipts_and_order_ids_survive_key_rotations() {
    let mut workspace = Workspace::start_funded_cluster();
    let transfer = "transfer 10 USD --from 0 --to 1 --account 2 --id 7";
    let original = workspace.run_command(&format!("{transfer} --receipt debit.json"));
    rotate_keys(&mut workspace, "first", 0);
    rotate_keys(&mut workspace, "second", 1);
    workspace.assert_result("verify debit.json", json!({"is_valid": true}));
    let repeated = workspace.run_command(transfer);
    assert!(original["sequence"].is_u64());
    assert_eq!(repeated["sequence"], original["sequence"]);
    assert_eq!(repeated["credit"]["status"], "already_credited");
    workspace.assert_rejection("credit-transfer debit.json", "transfer_already_credited");
    workspace.run_command("transfer 10 USD --from 0 --to 1 --account 2 --receipt new.json");
    workspace.assert_result("verify new.json", json!({"is_valid": true}));
}
