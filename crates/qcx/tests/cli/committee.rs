//! Committee changes on a running cluster.

use crate::harness::*;
use qcx_config::KeyFile;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Leaf, Record};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::signature::Statement;
use qcx_protocol::{OperatorId, codec};
use serde_json::json;

pub fn propose_change(workspace: &Workspace, name: &str, seat: usize) {
    workspace.run_command(&format!("operator --name {name} --node localhost:1 -o {name}"));
    workspace.run_command(&format!(
        "committee propose {name}.json --seat {seat} --operator {name}/operator.toml"
    ));
}

pub fn format_genesis_key(seat: usize) -> String {
    format!("qcx-local/keys/operator-{seat}-signing.key")
}

pub fn rotate_keys(workspace: &mut Workspace, name: &str, seat: usize) {
    propose_change(workspace, name, seat);
    complete_change(workspace, name, seat, [1, 2, 3].map(format_genesis_key));
}

pub fn complete_change(workspace: &mut Workspace, name: &str, seat: usize, keys: [String; 3]) {
    for key in keys {
        workspace.run_command(&format!("committee sign {name}.json --key {key}"));
    }
    let address = workspace.cluster.as_ref().unwrap().nodes[if seat == 2 { 3 } else { 2 }]
        .info
        .status_address;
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

fn format_signer_command(step: &str, name: &str, seat: usize) -> String {
    format!("committee {step} {name}.json --key {}", format_genesis_key(seat))
}

/// Operator 3 gives operators 0 and 1 different rotations of its keys.
fn sign_conflicting_changes() -> Workspace {
    let workspace = Workspace::start_cluster();
    ["first", "second", "successor"].iter().for_each(|name| propose_change(&workspace, name, 3));
    workspace.run_command(&format_signer_command("sign", "first", 0));
    workspace.run_command(&format_signer_command("sign", "second", 1));
    workspace
}

#[test]
fn conflicting_rotations_do_not_block_the_replacement_of_their_author() {
    let workspace = sign_conflicting_changes();
    let sign = "sign --faulty-operator 3";
    workspace.assert_error(&format_signer_command(sign, "successor", 0), 1, "a different change");
    for seat in 0..3 {
        workspace.run_command(&format_signer_command("supersede", "first", seat));
    }
    for seat in 0..3 {
        workspace.run_command(&format_signer_command("supersede", "successor", seat));
    }
    // With that signature, operator 3 could certify both changes.
    workspace.assert_error(&format_signer_command(sign, "first", 2), 1, "on another file");
    workspace.assert_error(&format_signer_command("sign", "successor", 0), 1, "operator 3 has not");
    for seat in 0..3 {
        workspace.run_command(&format_signer_command(sign, "successor", seat));
    }
    workspace.run_command("committee submit successor.json");
    assert_eq!(workspace.run_command("committee show")["operators"][3]["name"], "successor");
}

#[test]
fn change_with_two_signatures_cannot_be_superseded() {
    let workspace = sign_conflicting_changes();
    let sign = "sign --faulty-operator 3";
    workspace.run_command(&format_signer_command("sign", "first", 2));
    for seat in 0..3 {
        workspace.run_command(&format_signer_command("supersede", "successor", seat));
    }
    for seat in 0..3 {
        workspace.assert_error(&format_signer_command(sign, "successor", seat), 1, "be certified");
    }
    let mut proposal: serde_json::Value = workspace.read_file("successor.json").parse().unwrap();
    proposal["round"]["reports"]["2"]["signed_changes"] = json!([]);
    workspace.write_file("successor.json", proposal.to_string());
    workspace.assert_error(&format_signer_command(sign, "successor", 1), 1, "2 is invalid");

    for step in ["supersede", sign] {
        for seat in 0..3 {
            workspace.run_command(&format_signer_command(step, "first", seat));
        }
    }
    workspace.run_command("committee submit first.json");
}

#[test]
fn even_split_of_signatures_names_a_remedy() {
    let workspace = sign_conflicting_changes();
    workspace.run_command(&format_signer_command("sign", "first", 2));
    workspace.run_command(&format_signer_command("sign", "second", 3));
    for seat in 0..4 {
        workspace.run_command(&format_signer_command("supersede", "first", seat));
    }
    workspace.assert_error(&format_signer_command("sign", "first", 1), 1, "pass --faulty-operator");
    workspace.run_command(&format_signer_command("sign --faulty-operator 3", "first", 1));
    workspace.run_command("committee submit first.json");
}

#[test]
fn signing_record_of_an_earlier_release_still_counts() {
    let workspace = Workspace::start_cluster();
    ["first", "second"].iter().for_each(|name| propose_change(&workspace, name, 3));
    let proposal: serde_json::Value = workspace.read_file("first.json").parse().unwrap();
    let record = toml::to_string(&proposal["change"]).unwrap();
    workspace.write_file("qcx-local/keys/operator-0-signing.epoch-1.toml", record);
    workspace.assert_error(&format_signer_command("sign", "second", 0), 1, "a different change");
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

pub fn sign_as_genesis_committee(
    workspace: &Workspace,
    statement: &impl Statement,
) -> Vec<OperatorSignature> {
    let genesis = qcx_config::load_genesis(&workspace.get_path("qcx-local/genesis.toml")).unwrap();
    let cluster_id = genesis.compute_cluster_id();
    let sign = |&operator: &OperatorId| {
        let key =
            KeyFile::load(&workspace.get_path(&format_genesis_key(operator.index()))).unwrap();
        OperatorSignature { operator, signature: key.to_secret_key().sign(&cluster_id, statement) }
    };
    OperatorId::ALL[..3].iter().map(sign).collect()
}

/// Writes forged.json: the receipt `name` with twice the amount, signed by the genesis keys.
pub fn forge_receipt(workspace: &Workspace, name: &str) {
    let mut receipt: Receipt = serde_json::from_str(&workspace.read_file(name)).unwrap();
    if let Record::Executed { event, .. } = &mut receipt.update.records[0]
        && let Action::Withdraw { amount, .. } | Action::TransferOut { amount, .. } =
            &mut event.action
    {
        amount.0 *= 2;
    }
    let leaf = codec::encode(&Leaf::Account(receipt.update.clone()));
    receipt.certificate.header.outcomes_root = receipt.proof.compute_root(&leaf).unwrap();
    receipt.certificate.signatures =
        sign_as_genesis_committee(workspace, &receipt.certificate.header);
    workspace.write_file("forged.json", serde_json::to_string(&receipt).unwrap());
}

#[test]
fn custodian_accepts_no_debit_that_retired_keys_forged() {
    let mut workspace = Workspace::start_funded_cluster();
    let key = "--key qcx-local/keys/custodian-0.key";
    workspace.run_command("withdraw 0.5 BTC --to bc1q -a 1 --receipt withdrawal.json");
    workspace.run_command("transfer 10 USD --from 0 --to 1 -a 2 --receipt debit.json");
    rotate_keys(&mut workspace, "first", 0);
    workspace.run_command("withdraw 0.5 BTC --to bc1q -a 1 --receipt fork.json");
    rotate_keys(&mut workspace, "second", 1);

    workspace.run_command(&format!("verify --withdrawal withdrawal.json {key}"));
    forge_receipt(&workspace, "withdrawal.json");
    workspace.assert_result("verify forged.json", json!({"has_current_signers": false}));
    workspace.assert_error("verify --withdrawal forged.json --offline", 5, "retired signers");
    let command = format!("verify --withdrawal forged.json {key}");
    workspace.assert_error(&command, 5, "not in the venue's history");

    std::fs::create_dir(workspace.get_path("outdated")).unwrap();
    for name in ["genesis.toml", "topology.toml"] {
        let contents = workspace.read_file(&format!("qcx-local/{name}"));
        workspace.write_file(&format!("outdated/{name}"), contents);
    }
    workspace.assert_error(&format!("{command} -C outdated"), 5, "not in the venue's history");
    for (options, epoch, has_current_signers) in [("", 0, None), ("--online", 2, Some(false))] {
        workspace.assert_result(
            &format!("verify forged.json -C outdated {options}"),
            json!({"latest_known_epoch": epoch, "has_current_signers": has_current_signers}),
        );
    }

    forge_receipt(&workspace, "debit.json");
    workspace.run_command("credit-transfer debit.json --propose credit.json");
    workspace.run_command(&format!("approve credit.json --yes {key}"));
    workspace.run_command("credit-transfer forged.json --propose forged-credit.json");
    workspace.assert_error(&format!("approve forged-credit.json --yes {key}"), 1, "is forged");

    let mut fork: Receipt = serde_json::from_str(&workspace.read_file("fork.json")).unwrap();
    let certified = &mut fork.committee_changes[0];
    certified.change.seat = OperatorId::ALL[3];
    certified.signatures = sign_as_genesis_committee(&workspace, &certified.change);
    fork.certificate.signatures = sign_as_genesis_committee(&workspace, &fork.certificate.header);
    workspace.write_file("fork.json", serde_json::to_string(&fork).unwrap());
    workspace.assert_error("verify fork.json", 5, "different change for epoch 1");
}

#[test]
fn only_the_committee_file_shows_an_offline_verifier_that_signers_have_retired() {
    let mut workspace = Workspace::start_funded_cluster();
    workspace.run_command("withdraw 0.5 BTC --to bc1q -a 1 --receipt withdrawal.json");
    rotate_keys(&mut workspace, "first", 0);
    rotate_keys(&mut workspace, "second", 1);
    forge_receipt(&workspace, "withdrawal.json");
    std::fs::create_dir(workspace.get_path("offline")).unwrap();
    workspace.write_file("offline/genesis.toml", workspace.read_file("qcx-local/genesis.toml"));
    let unknown = json!({"latest_known_epoch": 0, "has_current_signers": null});
    workspace.assert_result("verify forged.json -C offline", unknown);
    workspace.assert_error("verify --withdrawal forged.json -C offline", 2, "--offline");
    workspace.write_file("offline/committee.toml", workspace.read_file("qcx-local/committee.toml"));
    workspace.assert_result("verify forged.json -C offline", json!({"has_current_signers": false}));
    let payment = "verify --withdrawal --offline forged.json -C offline";
    workspace.assert_error(payment, 5, "retired signers");
}
