//! Every release must read the files in `tests/fixtures/VERSION`, which that version wrote. Never
//! regenerate a released version's files. Their private keys belong to no real venue.
//! A new release adds its files to `tests/release_fixtures` instead.

use crate::harness::*;
use qcx_cluster::{Cluster, Node, fetch_endpoint};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

const SELL_ORDER: &str = "order sell 1 BTC-USD -p 100 -a 1 --id 7";
const BUY_ORDER: &str = "order buy 0.01 BTC-USD -p 100 -a 2";
const FILL_COUNT: usize = 15;

fn list_fixtures() -> Vec<PathBuf> {
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").read_dir().unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

pub fn unpack_fixture(fixture: &Path) -> (Workspace, Cluster) {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    let mut tar = Command::new("tar");
    tar.current_dir(&cluster.directory).arg("-xzf").arg(fixture.join("nodes.tar.gz"));
    assert!(tar.status().unwrap().success());
    std::fs::copy(fixture.join("genesis.toml"), cluster.directory.join("genesis.toml")).unwrap();
    cluster.genesis = qcx_config::load_genesis(&fixture.join("genesis.toml")).unwrap();
    (workspace, cluster)
}

fn wait_for_checkpoint(node: &Node) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let status = fetch_endpoint(&node.info.status_address.to_string(), "/status").unwrap();
        let status: Value = status.parse().unwrap();
        if status["groups"][0]["checkpoints"]["height"].as_u64() > Some(0) {
            return;
        }
        assert!(Instant::now() < deadline, "no checkpoint was loaded: {status}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn stored_receipts_verify_against_stored_genesis_files() {
    for fixture in list_fixtures() {
        let workspace = Workspace::new();
        for name in ["genesis.toml", "receipt.json"] {
            std::fs::copy(fixture.join(name), workspace.get_path(name)).unwrap();
        }
        workspace.run_command("verify receipt.json --genesis genesis.toml");
    }
}

#[test]
fn nodes_resume_from_stored_data_directories() {
    for fixture in list_fixtures() {
        let (workspace, mut cluster) = unpack_fixture(&fixture);
        let audit = format!("audit --config {}", cluster.nodes[0].config_path().display());
        workspace.assert_result(&audit, json!({"groups": [{"fill_count": FILL_COUNT}]}));

        // Replicas that cannot read their write-ahead logs would never become ready.
        cluster.start().unwrap();
        wait_for_checkpoint(&cluster.nodes[0]);
        workspace.assert_result(SELL_ORDER, json!({"is_resubmission": true}));
        workspace.run_command(BUY_ORDER);
        workspace.assert_result("orders -a 1", json!({"open_orders": [{"open_quantity": "0.84"}]}));
    }
}

/// `backup.tar.gz` holds operator 0's backup and archive after `FILL_COUNT` further fills.
#[test]
fn stored_backups_and_archives_restore() {
    for fixture in list_fixtures() {
        let (workspace, mut cluster) = unpack_fixture(&fixture);
        let mut tar = Command::new("tar");
        tar.current_dir(workspace.get_path("")).arg("-xzf").arg(fixture.join("backup.tar.gz"));
        assert!(tar.status().unwrap().success());
        let node = &mut cluster.nodes[0];
        node.wipe().unwrap();
        let archive = format!("archive.location = {:?}", workspace.get_path("archive"));
        node.override_config(&archive.parse().unwrap()).unwrap();
        let config = format!("--config {}", node.config_path().display());
        // The second pass restores a backup that this release has made of the stored one.
        for location in ["backups", "new"] {
            workspace.run_command(&format!("restore {location} {config}"));
            let expected = json!({"groups": [{"fill_count": 2 * FILL_COUNT}]});
            workspace.assert_result(&format!("audit {config}"), expected);
            workspace.run_command(&format!("backup new {config}"));
            node.wipe().unwrap();
        }
    }
}

#[test]
fn first_release_upgrades_to_the_latest_rules() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.1.0");
    let (workspace, mut cluster) = unpack_fixture(&fixture);
    cluster.start().unwrap();
    let original_sequence = workspace.run_command(SELL_ORDER)["sequence"].as_u64().unwrap();
    workspace.assert_result("admin activate-rules --propose rules.json", json!({"shards": [0, 1]}));

    let mut edited: Value = workspace.read_file("rules.json").parse().unwrap();
    edited[1]["event"]["action"] = json!({"collect_fees": {"asset": 1}});
    workspace.write_file("edited.json", edited.to_string());
    workspace.assert_error("approve edited.json", 1, "the same event");

    let submission = "submit rules.json --key qcx-local/keys/administrator-0.key";
    for index in 0..2 {
        workspace.assert_error(submission, 1, &format!("{index} of the 2 required"));
        workspace.run_command(&format!(
            "approve rules.json -y --key qcx-local/keys/administrator-{index}.key"
        ));
    }
    for is_resubmission in [false, true] {
        let result = json!({"rules_version": 6, "is_resubmission": is_resubmission});
        workspace.assert_result(submission, json!({"results": [result, result]}));
        workspace.assert_result(
            SELL_ORDER,
            json!({"is_resubmission": true, "sequence": original_sequence}),
        );
        workspace.run_command(BUY_ORDER);
        cluster.stop().unwrap();
        cluster.start().unwrap();
    }
    assert_includes(
        &workspace.run_expecting("admin activate-rules", 3)["results"],
        json!([{"reason": "rules_already_active"}, {"reason": "rules_already_active"}]),
    );
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"open_quantity": "0.83"}]}));
    std::fs::copy(fixture.join("receipt.json"), workspace.get_path("receipt.json")).unwrap();
    workspace.run_command("verify receipt.json");
    cluster.stop().unwrap();
    // A receipt proves that three nodes hold the last fill, but not which.
    let audits = cluster.nodes.iter().map(|node| {
        workspace.run_command(&format!("audit --config {}", node.config_path().display()))
    });
    assert!(audits.filter(|audit| audit["groups"][0]["fill_count"] == FILL_COUNT + 2).count() >= 3);
}
