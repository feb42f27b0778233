//! `tests/release_fixtures/VERSION` holds a venue that the programs of that release ran and then
//! killed, and the answers that they gave. Every later release must open it and give the same
//! answers. Never change these files. Their private keys belong to no real venue.
//! `qcx-gateway/tests/create_release_fixture.js` writes them, and shows what the venue contains.

use crate::harness::*;
use qcx_cluster::{Cluster, Node};
use serde_json::{Value, json};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

/// These members describe one invocation of a command, and not the outcome that it reports.
const INVOCATION_MEMBERS: [&str; 3] = ["credit", "receipt_file", "signers"];

struct Release {
    cluster: Cluster,
    workspace: Workspace,
    answers: Value,
}

impl Release {
    /// Replaces everything but the addresses of a new, stopped cluster.
    fn unpack(version: &str) -> Self {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release_fixtures");
        let get_fixture_path = |name| directory.join(version).join(name);
        let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
        let mut cluster = workspace.cluster.take().unwrap();
        cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
        let mut tar = Command::new("tar");
        tar.current_dir(workspace.get_path("")).arg("-xJf").arg(get_fixture_path("venue.tar.xz"));
        assert!(tar.status().unwrap().success());
        let archive = format!("archive.location = {:?}", workspace.get_path("archive"));
        cluster.nodes[0].override_config(&archive.parse().unwrap()).unwrap();
        let answers = std::fs::read_to_string(get_fixture_path("answers.json")).unwrap();
        Self { cluster, workspace, answers: answers.parse().unwrap() }
    }

    /// Repeats each command of `kind`, and requires at least the members of its stored output.
    fn assert_answers(&self, kind: &str) {
        let answers = self.answers[kind].as_array().unwrap();
        assert!(!answers.is_empty(), "the fixture has no {kind}");
        for answer in answers {
            let command = answer["command"].as_str().unwrap();
            let exit_code = answer["exit_code"].as_i64().unwrap() as i32;
            let mut expected = answer["output"].clone();
            let members = expected.as_object_mut().unwrap();
            if kind == "reads" {
                // The timers that fire after the kill advance the shard's market feed.
                members.remove("feed_index");
            } else if kind == "events" {
                members.retain(|name, _| !INVOCATION_MEMBERS.contains(&name.as_str()));
                members.insert("is_resubmission".to_owned(), json!(true));
            }
            println!("qcx {command}");
            assert_includes(&self.workspace.run_expecting(command, exit_code), expected);
        }
    }

    fn run_on_node(&self, command: &str, index: usize) -> Value {
        let config_path = self.cluster.nodes[index].config_path();
        self.workspace.run_command(&format!("{command} --config {}", config_path.display()))
    }

    fn count_audited_fills(&self, index: usize) -> u64 {
        count_fills(&self.run_on_node("audit", index))
    }

    /// Returns the number of fills that the release has made.
    fn count_stored_fills(&self) -> u64 {
        let audits = self.answers["audits"].as_array().unwrap();
        audits.iter().map(|audit| count_fills(&audit["output"])).max().unwrap()
    }

    /// The timers of account 3 became due after the kill. Only its order at 2000 has none that is.
    fn wait_for_timers(&self) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let orders = self.workspace.run_command("orders -a 3")["open_orders"].take();
            if orders.as_array().unwrap().len() <= 1 || Instant::now() > deadline {
                return assert_includes(&orders, json!([{"price": "2000"}]));
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Makes two fills against stored orders, with the stored API key, fee rate and listing.
    fn trade_with_stored_orders(&self) {
        let workspace = &self.workspace;
        let order = "order buy 0.1 BTC-USD -p 100 -a 2 --key qcx-local/keys";
        workspace.assert_error(&format!("{order}/revoked.key"), 1, "do not authorize");
        workspace.assert_result(
            &format!("{order}/trade.key"),
            json!({"fills": [{"price": "100", "quantity": "0.1", "fee": "0.005"}]}),
        );
        workspace.assert_result(
            "order buy 8 DOGE-USD -p 0.25 -a 2",
            json!({"fills": [{"price": "0.25", "quantity": "8"}]}),
        );
        workspace.assert_rejection("order buy 1 BTC-USD -p 0.5 -a 2", "outside_price_band");
        workspace.run_command("transfer 1 USD --from SOL-USD --to BTC-USD -a 2");
    }
}

fn count_fills(audit: &Value) -> u64 {
    let groups = audit["groups"].as_array().unwrap();
    groups.iter().map(|group| group["fill_count"].as_u64().unwrap()).sum()
}

fn check_data_directories(version: &str) {
    let mut release = Release::unpack(version);
    release.assert_answers("receipts");
    release.assert_answers("audits");

    release.cluster.start().unwrap();
    release.wait_for_timers();
    release.assert_answers("events");
    release.assert_answers("reads");
    release.trade_with_stored_orders();

    // A repeated activation is rejected, so the exit code depends on the release's rules version.
    release.workspace.create_command("admin activate-rules").output().unwrap();
    let reason = json!({"reason": "rules_already_active"});
    let repetition = release.workspace.run_expecting("admin activate-rules", 3);
    assert_includes(&repetition["results"], json!([reason, reason]));
    release.trade_with_stored_orders();

    release.cluster.nodes.iter_mut().try_for_each(Node::kill).unwrap();
    release.cluster.start().unwrap();
    release.assert_answers("events");
    release.assert_answers("receipts");
    release.trade_with_stored_orders();
    release.cluster.stop().unwrap();
    // A receipt proves that three nodes hold a fill, but the two groups may name different ones.
    let expected_count = release.count_stored_fills() + 6;
    let fill_counts = [0, 1, 2, 3].map(|index| release.count_audited_fills(index));
    let complete_count = fill_counts.iter().filter(|&&count| count == expected_count).count();
    assert!(complete_count >= 2, "expected {expected_count} fills, found {fill_counts:?}");
}

/// The backup is operator 0's, whose oldest segments are only in its archive.
fn check_backup_and_archive(version: &str) {
    let mut release = Release::unpack(version);
    // The second pass restores this build's backup, which extends the stored one if that has a manifest.
    let new_location = if matches!(version, "0.1.0" | "0.2.0") { "new" } else { "backups" };
    for location in ["backups", new_location] {
        release.cluster.nodes[0].wipe().unwrap();
        release.run_on_node(&format!("restore {location}"), 0);
        // The release made two fills after the backup.
        assert_eq!(release.count_audited_fills(0), release.count_stored_fills() - 2);
        release.run_on_node(&format!("backup {new_location}"), 0);
    }

    // Without node 1, every answer needs the restored node.
    release.cluster.start().unwrap();
    release.cluster.nodes[1].kill().unwrap();
    release.assert_answers("events");
    release.trade_with_stored_orders();
    release.cluster.stop().unwrap();
    assert_eq!(release.count_audited_fills(0), release.count_stored_fills() + 2);
}

macro_rules! test_release {
    ($module:ident, $version:literal) => {
        mod $module {
            #[test]
            fn data_directories_give_the_stored_answers_and_trade_on() {
                super::check_data_directories($version);
            }

            #[test]
            fn backup_and_archive_restore_a_node_that_trades_on() {
                super::check_backup_and_archive($version);
            }
        }
    };
}

test_release!(release_0_1_0, "0.1.0");
test_release!(release_0_2_0, "0.2.0");
test_release!(release_0_3_0, "0.3.0");
test_release!(release_0_4_0, "0.4.0");
