//! An approval takes effect only where, when and for whom it was given.

use crate::controls::{ADMINISTRATORS, CUSTODIANS, approve_proposal};
use crate::harness::*;
use serde_json::{Value, json};

pub fn write_table(workspace: &Workspace, rows: &str) {
    workspace.write_file("accounts.csv", format!("account,owner_key,shard,asset,amount\n{rows}\n"));
}

pub fn edit_proposal(workspace: &Workspace, name: &str, edit: impl FnOnce(&mut Value)) {
    let mut proposal = workspace.read_file(name).parse().unwrap();
    edit(&mut proposal);
    workspace.write_file(name, proposal.to_string());
}

#[test]
fn unused_approvals_do_not_undo_a_registration_or_a_halt_of_a_pair() {
    let workspace = Workspace::start_cluster();
    let [stale_key, owner_key] =
        ["stale.key", "owner.key"].map(|name| workspace.generate_key(name));
    let command = format!("account set-owner-key {stale_key} -a 7 --shard 0");
    let replacement = approve_proposal(&workspace, &command, "owner.json", &CUSTODIANS);
    workspace.run_command(&format!("register {owner_key} -a 7 --shard 0"));
    workspace.assert_rejection(&replacement, "superseded");

    let [halt, reopening] =
        ["halted", "open"].map(|name| format!("admin set-rules BTC-USD --status {name}"));
    workspace.run_command(&halt);
    let stale_reopening = approve_proposal(&workspace, &reopening, "open.json", &ADMINISTRATORS);
    workspace.run_command(&reopening);
    workspace.run_command(&halt);
    workspace.assert_rejection(&stale_reopening, "superseded");
}

#[test]
fn superseded_owner_key_does_not_register_the_account_in_other_shards() {
    let workspace = Workspace::start_cluster();
    let [stale_key, owner_key] =
        ["stale.key", "owner.key"].map(|name| workspace.generate_key(name));
    let command = format!("account set-owner-key {stale_key} -a 7");
    let replacement = approve_proposal(&workspace, &command, "owner.json", &CUSTODIANS);
    workspace.run_command(&format!("register {owner_key} -a 7 --shard 0"));
    workspace.run_expecting(&replacement, 3);
    let status = format!("account status -a 7 --key {}", CUSTODIANS[0]);
    workspace
        .assert_result(&status, json!({"shards": [{"owner_key": owner_key}, {"owner_key": null}]}));
    workspace.assert_result(&command, json!({"results": [{"shard": 0}, {"shard": 1}]}));
}

#[test]
fn owner_key_registers_no_account_while_another_shard_is_unavailable() {
    let mut workspace = crate::repetitions::start_separate_shards();
    let command = format!("account set-owner-key {} -a 7", workspace.generate_key("stale.key"));
    let replacement = approve_proposal(&workspace, &command, "owner.json", &CUSTODIANS);
    crate::repetitions::kill_second_shard(&mut workspace);
    workspace.run_expecting(&format!("{replacement} --timeout 2s"), 4);
    let status = format!("account status -a 7 --shard 0 --key {}", CUSTODIANS[0]);
    workspace.assert_result(&status, json!({"shards": [{"owner_key": null}]}));
}

#[test]
fn proposal_time_does_not_depend_on_the_proposers_clock() {
    let mut workspace = Workspace::start_cluster();
    workspace.run_command("account unfreeze -a 7 --shard 0 --propose unfreeze.json");
    edit_proposal(&workspace, "unfreeze.json", |proposal| {
        proposal["event"]["action"]["set_frozen"]["proposed_at"] = proposal["expires_at"].clone();
    });
    let approve = format!("approve -y --key {}", CUSTODIANS[0]);
    workspace.assert_error(&format!("{approve} unfreeze.json"), 1, "ahead of this machine's clock");

    workspace.cluster.as_mut().unwrap().stop().unwrap();
    let options = "-a 7 --shard 0 --timeout 100ms --propose offline.json";
    workspace.assert_error(&format!("account unfreeze {options}"), 6, "needs the consensus time");
    workspace.run_command(&format!("account freeze {options}"));
    workspace.run_command(&format!("{approve} offline.json"));
    let freeze: Value = workspace.read_file("offline.json").parse().unwrap();
    assert_eq!(freeze["event"]["action"]["set_frozen"]["proposed_at"], freeze["expires_at"]);
}

#[test]
fn summary_separates_earlier_executions() {
    let workspace = Workspace::start_cluster();
    let key = workspace.generate_key("owner.key");
    write_table(&workspace, &format!("1,{key},0,USD,5\n2,{key},0,USD,5"));
    let onboarding = approve_proposal(&workspace, "onboard accounts.csv", "file.json", &CUSTODIANS);
    workspace.run_command(&onboarding);
    let halt = approve_proposal(&workspace, "admin halt", "halt.json", &ADMINISTRATORS);
    assert!(workspace.capture_output(&halt, 0).contains("Applied 2 of 2 events"));
    for (command, count) in [(&onboarding, 4), (&halt, 2)] {
        let text = workspace.capture_output(command, 0);
        assert!(
            text.contains(&format!("Applied 0 of {count} events\n{count} had executed before")),
            "{text}"
        );
    }
}

#[test]
fn summary_advises_a_repetition_while_a_shard_is_unavailable() {
    let mut workspace = crate::repetitions::start_separate_shards();
    write_table(&workspace, "1,,0,USD,5\n1,,1,USD,5");
    let submission = approve_proposal(&workspace, "onboard accounts.csv", "file.json", &CUSTODIANS);
    crate::repetitions::kill_second_shard(&mut workspace);
    let text = workspace.capture_output(&format!("{submission} --timeout 5s"), 4);
    assert!(text.contains("Submit the file again"), "{text}");
}

#[test]
fn separate_commands_with_consecutive_ids_execute_once() {
    let workspace = Workspace::start_cluster();
    let key = workspace.generate_key("owner.key");
    workspace.run_command(&format!("register {key} -a 1 --shard 0 --id 1"));
    for is_resubmission in [false, true] {
        let expected = json!({"is_resubmission": is_resubmission});
        workspace.assert_result("deposit 5 USD -a 1 --shard 0 --id 2", expected);
    }
}

#[test]
fn owner_key_is_not_proposed_while_only_an_unavailable_shard_may_have_the_account() {
    let mut workspace = crate::repetitions::start_separate_shards();
    let key = workspace.generate_key("new.key");
    crate::repetitions::kill_second_shard(&mut workspace);
    let command = format!("account set-owner-key {key} --propose owner.json");
    workspace.assert_error(&format!("{command} -a 7 --timeout 2s"), 6, "whether account 7 exists");
    workspace.run_command(&format!("{command} -a 1"));
}

#[test]
fn unavailable_shard_delays_no_deposit_of_a_listed_asset_in_another_shard() {
    let mut workspace =
        Workspace::start_custom_cluster(|spec| (spec.group_count, spec.cell_count) = (2, 2));
    let mut cluster = workspace.cluster.take().unwrap();
    for shard in 0..2 {
        workspace.run_command(&format!("admin list-asset DOGE --shard {shard}"));
        workspace.run_command(&format!("deposit 1 USD -a 1 --shard {shard}"));
    }
    let key = workspace.generate_key("owner.key");
    write_table(&workspace, &format!("1,,0,DOGE,5\n1,,1,DOGE,5\n2,{key},0,,"));
    let submission = approve_proposal(&workspace, "onboard accounts.csv", "file.json", &CUSTODIANS);
    let group = cluster.genesis.shard_groups[1];
    for node in cluster.nodes.iter_mut().filter(|node| node.info.groups.contains(&group)) {
        node.kill().unwrap();
    }
    let output = workspace.create_command(&format!("{submission} --timeout 3s --json")).output();
    let results =
        json!([{"status": "applied", "asset": "DOGE"}, {"status": "failed"}, {"status": "failed"}]);
    assert_includes(
        &serde_json::from_slice(&output.unwrap().stdout).unwrap(),
        json!({"results": results}),
    );
}

#[test]
fn proposal_of_one_event_accepts_a_receipt_directory() {
    let workspace = Workspace::start_cluster();
    for (directory, receipt_count) in [("halt/", 1), ("halt", 2)] {
        workspace.run_command(&format!("admin halt --shard 0 --receipt {directory}"));
        assert_eq!(workspace.get_path("halt").read_dir().unwrap().count(), receipt_count);
    }
}

#[test]
fn proposal_may_exceed_the_size_limit_of_other_files() {
    let workspace = Workspace::start_cluster();
    workspace.run_command("admin halt --propose halt.json");
    workspace.write_file("halt.json", workspace.read_file("halt.json") + &" ".repeat(256 << 20));
    workspace.assert_result("approve halt.json", json!({"event_count": 2}));
}

#[test]
fn delisted_pair_is_listed_again_under_any_name() {
    let workspace = Workspace::start_funded_cluster();
    let listing = "admin list-pair BTC USD --name BTC/USD --shard 0 --tick-size 1 --lot-size 1";
    for command in [listing, "admin delist BTC/USD", listing] {
        workspace.run_command(command);
    }
    workspace.assert_result("order sell 1 BTC/USD -p 1 -a 1", json!({"pair": "BTC/USD"}));
}

#[test]
fn using_the_id_of_a_proposal_revokes_its_approvals() {
    let workspace = Workspace::start_funded_cluster();
    for (name, keys, command, revocation) in [
        ("halt.json", ADMINISTRATORS, "admin halt", "admin activate-rules"),
        ("deposit.json", CUSTODIANS, "deposit 5 BTC -a 1", "deposit 0 BTC -a 1"),
    ] {
        let submission = approve_proposal(&workspace, &format!("{command} --id 9"), name, &keys);
        workspace.run_expecting(&format!("{revocation} --id 9"), 3);
        workspace.run_expecting(&submission, 7);
    }
}

fn approve_offline_proposal(workspace: &mut Workspace, command: &str, keys: &[&str]) -> String {
    workspace.cluster.as_mut().unwrap().stop().unwrap();
    let command = format!("{command} --timeout 100ms");
    let submission = approve_proposal(workspace, &command, "offline.json", keys);
    workspace.cluster.as_mut().unwrap().start().unwrap();
    submission
}

#[test]
fn offline_registration_does_not_supersede_a_later_owner_key() {
    let mut workspace = Workspace::start_cluster();
    let [old_key, new_key] = ["old.key", "new.key"].map(|name| workspace.generate_key(name));
    workspace.run_command(&format!("register {old_key} -a 7 --shard 0"));
    let command = format!("register {old_key} -a 7 --shard 1");
    let registration = approve_offline_proposal(&mut workspace, &command, &CUSTODIANS);
    let command = format!("account set-owner-key {new_key} -a 7");
    let replacement = approve_proposal(&workspace, &command, "owner.json", &CUSTODIANS);
    workspace.run_command(&registration);
    workspace.assert_result(&replacement, json!({"applied_count": 2}));
}

#[test]
fn registration_without_a_time_supersedes_only_keys_for_an_unused_number() {
    let workspace = Workspace::start_cluster();
    let [stale_key, stolen_key, new_key] =
        ["stale.key", "stolen.key", "new.key"].map(|name| workspace.generate_key(name));
    let register_without_time = |shard| {
        let name = format!("register-{shard}.json");
        workspace
            .run_command(&format!("register {stolen_key} -a 7 --shard {shard} --propose {name}"));
        edit_proposal(&workspace, &name, |proposal| {
            if let Value::Array(proposals) = proposal {
                *proposal = proposals.remove(0);
            }
            let action = &mut proposal["event"]["action"];
            *action = action["conditional"]["action"].take();
        });
        for key in CUSTODIANS {
            workspace.run_command(&format!("approve {name} --yes --key {key}"));
        }
        workspace.run_command(&format!("submit {name} --key {}", CUSTODIANS[0]));
    };
    let approve_replacement = |key, name| {
        approve_proposal(
            &workspace,
            &format!("account set-owner-key {key} -a 7"),
            name,
            &CUSTODIANS,
        )
    };
    let stale_replacement = approve_replacement(stale_key, "stale.json");
    register_without_time(0);
    assert_includes(
        &workspace.run_expecting(&stale_replacement, 3),
        json!({"results": [{"reason": "superseded"}, {"status": "failed"}]}),
    );
    let replacement = approve_replacement(new_key, "owner.json");
    register_without_time(1);
    workspace.assert_result(&replacement, json!({"applied_count": 2}));
}

#[test]
fn offline_cancel_only_halt_does_not_weaken_a_later_halt() {
    let mut workspace = Workspace::start_cluster();
    let command = "admin halt --cancel-only";
    let submission = approve_offline_proposal(&mut workspace, command, &ADMINISTRATORS);
    workspace.run_command("admin halt --shard 0");
    assert_includes(
        &workspace.run_expecting(&submission, 3),
        json!({"results": [{"reason": "superseded"}, {"status": "applied"}]}),
    );
}

#[test]
fn fee_collection_is_revoked_in_its_receiving_account() {
    let workspace = Workspace::start_funded_cluster();
    let command = "admin collect-fees BTC -a 1 --id 9";
    let submission = approve_proposal(&workspace, command, "fees.json", &ADMINISTRATORS);
    workspace.run_command("admin activate-rules --shard 0 --id 9 --propose revoke.json");
    edit_proposal(&workspace, "revoke.json", |proposal| proposal["account"] = json!(1));
    for key in ADMINISTRATORS {
        workspace.run_command(&format!("approve revoke.json --yes --key {key}"));
    }
    workspace.run_expecting(&submission.replace("fees.json", "revoke.json"), 3);
    workspace.run_expecting(&submission, 7);
}

#[test]
fn executed_proposal_is_not_denied_during_an_outage() {
    let mut workspace = Workspace::start_funded_cluster();
    let submission =
        approve_proposal(&workspace, "deposit 5 BTC -a 1", "deposit.json", &CUSTODIANS);
    workspace.run_command(&submission);
    workspace.cluster.as_mut().unwrap().stop().unwrap();
    workspace.assert_error(&format!("{submission} --timeout 100ms"), 4, "may have executed");
}

#[test]
fn pending_proposals_do_not_list_one_name_in_two_shards() {
    let workspace = Workspace::start_cluster();
    let [first, second] = [0, 1].map(|shard| {
        let command = format!("admin list-pair SOL BTC --shard {shard} --tick-size 1 --lot-size 1");
        approve_proposal(&workspace, &command, &format!("{shard}.json"), &ADMINISTRATORS)
    });
    workspace.run_command(&second);
    workspace.assert_error(&first, 1, "shard 1 already lists SOL-BTC");
    workspace.assert_result(&second, json!({"is_resubmission": true}));
}

#[test]
fn revocation_reports_an_execution_in_any_shard() {
    let workspace = Workspace::start_cluster();
    workspace.run_command("admin halt --shard 1 --id 9");
    workspace.run_expecting("admin activate-rules --id 9", 7);
}

#[test]
fn later_administrators_approve_an_offline_halt() {
    let mut workspace = Workspace::start_cluster();
    let command =
        format!("admin set-administrators {} --threshold 1", workspace.generate_key("new.key"));
    let keys = [ADMINISTRATORS[0], ADMINISTRATORS[1], "new.key"];
    workspace.run_command(&approve_proposal(&workspace, &command, "keys.json", &keys));
    let submission = approve_offline_proposal(&mut workspace, "admin halt", &ADMINISTRATORS);
    workspace.assert_error(&submission, 4, "0 of the 1 required");
    workspace.assert_error("submit offline.json --key new.key", 1, "0 of the 1 required");
    workspace.run_command("approve offline.json --yes --key new.key");
    workspace.assert_result("submit offline.json --key new.key", json!({"applied_count": 2}));
}

#[test]
fn executed_offline_proposal_returns_its_outcome_after_the_custodians_change() {
    let mut workspace = Workspace::start_funded_cluster();
    let owner_key = crate::accounts::read_owner_keys(&workspace, 1)[0].take();
    let command =
        format!("deposit 5 USD -a 1 --shard 0 --owner-key {}", owner_key.as_str().unwrap());
    let submission = approve_offline_proposal(&mut workspace, &command, &CUSTODIANS);
    workspace.run_command(&submission);
    let command =
        format!("admin set-custodians {} --threshold 1", workspace.generate_key("new.key"));
    let keys = [CUSTODIANS[0], CUSTODIANS[1], "new.key"];
    workspace.run_command(&approve_proposal(&workspace, &command, "keys.json", &keys));
    workspace.assert_result("submit offline.json --key new.key", json!({"is_resubmission": true}));
    workspace.assert_error(&submission, 4, "whether it has already executed");
}
