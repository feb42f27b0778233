//! An account number has one owner, and a deposit reaches only the owner that it names.

use crate::approvals::{edit_proposal, write_table};
use crate::controls::{CUSTODIANS, approve_proposal};
use crate::harness::*;
use crate::repetitions::{kill_second_shard, start_separate_shards};
use qcx_client::{Client, Wait};
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::{AccountId, ShardId, Timestamp};
use serde_json::{Value, json};
use std::process::Stdio;

/// Returns the account's owner key in each shard, or null.
pub fn read_owner_keys(workspace: &Workspace, account: u64) -> Vec<Value> {
    let status =
        workspace.run_command(&format!("account status -a {account} --key {}", CUSTODIANS[0]));
    status["shards"].as_array().unwrap().iter().map(|shard| shard["owner_key"].clone()).collect()
}

/// Registers account 7 only in `shard`, as an earlier release did.
fn register_without_registry(workspace: &Workspace, shard: u16, owner_key: &str) {
    let cluster = workspace.cluster.as_ref().unwrap();
    let client = Client::new(&cluster.genesis, &cluster.topology, Default::default()).unwrap();
    let keys =
        CUSTODIANS.map(|path| KeyFile::load(&workspace.get_path(path)).unwrap().to_secret_key());
    let account = client.with_timeout(TIMEOUT).open_account(AccountId(7), keys[0].clone());
    let (shard, action) =
        (ShardId(shard), Action::Register { owner_key: owner_key.parse().unwrap() });
    let events = vec![Event::new(client.allocate_number(), action)];
    let sign_approval = |key| account.sign_approval(shard, &events, Timestamp::MAX, key);
    let approvals = keys.iter().map(sign_approval).collect();
    account.submit_approved(shard, events, approvals).remove(0).wait().unwrap();
}

#[test]
fn simultaneous_proposals_give_a_number_one_owner() {
    let workspace = Workspace::start_cluster_with_three_shards();
    let keys = ["0.key", "1.key", "2.key"].map(|name| workspace.generate_key(name));
    for account in 1..=8 {
        let first_verb = if account % 2 == 0 { "register" } else { "account set-owner-key" };
        let submissions =
            [(first_verb, 2), ("register", 1), ("register", 0)].map(|(verb, shard)| {
                let command = format!("{verb} {} -a {account} --shard {shard}", keys[shard]);
                approve_proposal(
                    &workspace,
                    &command,
                    &format!("{account}-{shard}.json"),
                    &CUSTODIANS,
                )
            });
        let processes = submissions.map(|command| {
            let mut command = workspace.create_command(&command);
            ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
        });
        let successes = processes.map(|mut process| process.0.wait().unwrap().success());
        let mut owners = read_owner_keys(&workspace, account);
        owners.retain(|owner| !owner.is_null());
        owners.dedup();
        assert_eq!(owners.len(), 1, "account {account} has the owners {owners:?}");
        let is_owner = [2, 1, 0].map(|shard| owners[0] == keys[shard]);
        assert_eq!(successes, is_owner, "account {account}");
    }
}

#[test]
fn registration_enters_shard_0_and_reports_only_its_own_shard() {
    let workspace = Workspace::start_cluster();
    let key = workspace.generate_key("owner.key");
    for is_resubmission in [false, true] {
        workspace.assert_result(
            &format!("register {key} -a 7 --shard 1 --id 1 --receipt receipt.json"),
            json!({"shard": 1, "id": 1, "is_resubmission": is_resubmission}),
        );
    }
    assert_eq!(read_owner_keys(&workspace, 7), [key.as_str(); 2]);
    let expected = json!({"status": "already_registered", "is_resubmission": false});
    workspace.assert_result(&format!("register {key} -a 7 --shard 0 --id 1"), expected);
    let other_key = workspace.generate_key("other.key");
    workspace
        .assert_rejection(&format!("register {other_key} -a 7 --shard 0"), "already_registered");
}

#[test]
fn revoked_registration_does_not_enter_shard_0() {
    let workspace = Workspace::start_cluster();
    let command = format!("register {} -a 7 --shard 1 --id 9", workspace.generate_key("owner.key"));
    let submission = approve_proposal(&workspace, &command, "file.json", &CUSTODIANS);
    workspace.run_expecting("deposit 0 USD -a 7 --shard 1 --id 9", 3);
    workspace.run_expecting(&submission, 7);
    assert_eq!(read_owner_keys(&workspace, 7), [Value::Null, Value::Null]);
}

#[test]
fn account_of_an_earlier_release_keeps_its_owner_and_can_enter_shard_0() {
    let workspace = Workspace::start_cluster();
    let [key, other_key] = ["owner.key", "other.key"].map(|name| workspace.generate_key(name));
    register_without_registry(&workspace, 1, &key);
    workspace.assert_error(&format!("register {other_key} -a 7 --shard 0"), 1, "in shard 1");
    workspace
        .assert_rejection(&format!("register {other_key} -a 7 --shard 1"), "already_registered");
    workspace.assert_result(
        "deposit 5 USD -a 7 --shard 1 --propose file.json",
        json!({"owner_key": key}),
    );
    assert_eq!(read_owner_keys(&workspace, 7), [Value::Null, json!(key)]);
    workspace
        .assert_result(&format!("register {key} -a 7 --shard 0"), json!({"status": "applied"}));
}

#[test]
fn taken_account_number_gets_no_deposit_and_no_second_owner() {
    let workspace = Workspace::start_funded_cluster();
    let key = workspace.generate_key("other.key");
    write_table(&workspace, &format!("2,{key},0,USD,5\n2,,1,USD,5"));
    let submission = approve_proposal(&workspace, "onboard accounts.csv", "file.json", &CUSTODIANS);
    assert_eq!(workspace.run_expecting(&submission, 3)["applied_count"], 0);
    workspace.assert_error(&format!("register {key} -a 2 --shard 1"), 1, "in shard 0");
    edit_proposal(&workspace, "file.json", |proposals| *proposals = proposals[1].take());
    workspace.assert_rejection(&submission, "wrong_owner");
}

#[test]
fn deposit_is_approved_for_the_owner_at_the_time_of_its_proposal() {
    let workspace = Workspace::start_funded_cluster();
    let key = read_owner_keys(&workspace, 1)[0].take();
    write_table(&workspace, "1,,0,USD,5");
    let submissions =
        [("deposit 5 USD -a 1 --shard 0", "1.json"), ("onboard accounts.csv", "2.json")].map(
            |(command, name)| {
                let submission = approve_proposal(&workspace, command, name, &CUSTODIANS);
                workspace.assert_result(&format!("approve {name}"), json!({"owner_key": key}));
                submission
            },
        );
    workspace
        .run_command(&format!("account set-owner-key {} -a 1", workspace.generate_key("new.key")));
    for submission in submissions {
        workspace.assert_rejection(&submission, "wrong_owner");
    }
    workspace.assert_error("deposit 5 USD -a 7 --shard 0 --propose 3.json", 1, "--owner-key");
}

#[test]
fn deposit_names_the_owner_in_shard_0_while_another_shard_is_unavailable() {
    let mut workspace = start_separate_shards();
    let key = read_owner_keys(&workspace, 1)[0].take();
    let other_key = workspace.generate_key("other.key");
    workspace.run_command(&format!("account set-owner-key {other_key} -a 1 --shard 1"));
    kill_second_shard(&mut workspace);
    workspace.run_command("deposit 5 USD -a 1 --shard 0");
    write_table(&workspace, "1,,0,USD,5\n1,,1,USD,5");
    let deposit = json!({"owner_key": key});
    let command = "onboard accounts.csv --propose file.json --timeout 5s";
    workspace.assert_result(command, json!({"events": [deposit]}));
    assert_eq!(workspace.run_command("approve file.json")["events"][0]["shards"], json!([0, 1]));
}

#[test]
fn number_with_two_owners_gets_no_transfer_and_no_deposit_for_the_second() {
    let workspace = Workspace::start_cluster();
    let [other_owner, api_key] = ["other.key", "api.key"].map(|name| workspace.generate_key(name));
    let earlier_deposit = "deposit 5 USD -a 1 --shard 1 --id 5";
    workspace.run_command(earlier_deposit);
    workspace.run_command("deposit 5 USD -a 1 --shard 0");
    workspace.run_command(&format!("account set-owner-key {other_owner} -a 1 --shard 1"));
    for options in ["--shard 0", "--shard 1 --key other.key"] {
        workspace
            .run_command(&format!("api-key add {api_key} --scopes read,withdraw -a 1 {options}"));
    }
    let transfer = "transfer 5 USD --from 0 --to 1 -a 1 --key api.key";
    workspace.assert_error(transfer, 1, "another owner key in shard 1");

    workspace.assert_error("deposit 5 USD -a 1 --shard 1", 1, "name the recipient");
    write_table(&workspace, "1,,1,USD,5\n1,,1,BTC,1");
    workspace.assert_error("onboard accounts.csv", 1, "gives it one owner");
    let named_deposit = format!("deposit 5 USD -a 1 --owner-key {other_owner}");
    workspace.assert_rejection(&format!("{named_deposit} --shard 0"), "wrong_owner");
    workspace.run_command(&format!("{named_deposit} --shard 1"));
    workspace.assert_result(earlier_deposit, json!({"is_resubmission": true}));
}

#[test]
fn funding_file_of_an_earlier_release_executes_once_and_only_for_one_owner() {
    let workspace = Workspace::start_cluster();
    workspace.run_command("deposit 1 USD -a 1 --shard 1");
    write_table(&workspace, "1,,1,USD,5\n1,,1,BTC,1");
    let [first, second] = ["1.json", "2.json"].map(|name| {
        workspace.run_command(&format!("onboard accounts.csv --propose {name}"));
        edit_proposal(&workspace, name, |file| {
            file[0]["is_range_start"] = json!(true);
            for proposal in file.as_array_mut().unwrap() {
                let action = &mut proposal["event"]["action"];
                *action = action["conditional"]["action"].take();
            }
        });
        for key in CUSTODIANS {
            workspace.run_command(&format!("approve {name} --yes --key {key}"));
        }
        format!("submit {name} --key {}", CUSTODIANS[0])
    });
    workspace.assert_result(&first, json!({"applied_count": 2, "resubmission_count": 0}));
    let other_key = workspace.generate_key("other.key");
    workspace.run_command(&format!("account set-owner-key {other_key} -a 1 --shard 1"));
    workspace.assert_result(&first, json!({"applied_count": 2, "resubmission_count": 2}));
    assert_eq!(workspace.run_expecting(&second, 1)["applied_count"], 0);
}

#[test]
fn deposit_returns_its_outcome_after_the_owner_key_is_replaced() {
    let workspace = Workspace::start_cluster();
    let [first_key, second_key] = ["1.key", "2.key"].map(|name| workspace.generate_key(name));
    workspace.run_command(&format!("register {first_key} -a 1 --shard 0"));
    let deposit = "deposit 5 USD -a 1 --shard 0 --id 5 --receipt receipt.json";
    let original = workspace.run_command(&format!("{deposit} --owner-key {first_key}"));
    workspace.run_command(&format!("account set-owner-key {second_key} -a 1"));
    for option in
        [format!("--owner-key {first_key}"), format!("--owner-key {second_key}"), String::new()]
    {
        std::fs::remove_file(workspace.get_path("receipt.json")).unwrap();
        let expected = json!({"is_resubmission": true, "sequence": original["sequence"]});
        workspace.assert_result(&format!("{deposit} {option}"), expected);
    }
    workspace.run_command("verify receipt.json");
    let balances = json!({"balances": [{"available": "5"}]});
    workspace.assert_result("balance -a 1 --shard 0 --key 2.key", balances);
}

#[test]
fn onboarding_takes_no_id_that_its_caller_did_not_name() {
    let workspace = Workspace::start_cluster();
    write_table(&workspace, &format!("1,{},0,USD,5", workspace.generate_key("owner.key")));
    workspace.assert_error("onboard accounts.csv --id 1", 1, "--id names one ID");
    workspace.run_command("onboard accounts.csv");
    workspace
        .assert_result("deposit 5 USD -a 1 --shard 0 --id 2", json!({"is_resubmission": false}));
    write_table(&workspace, "1,,0,USD,5");
    for is_resubmission in [false, true] {
        workspace.assert_result(
            "onboard accounts.csv --id 3",
            json!({"is_resubmission": is_resubmission}),
        );
    }
    workspace
        .assert_result("balance -a 1 --key owner.key", json!({"balances": [{"available": "15"}]}));
}

#[test]
fn onboarding_is_repeated_and_renewed_from_its_file() {
    let workspace = Workspace::start_cluster();
    let [first_key, second_key] = ["1.key", "2.key"].map(|name| workspace.generate_key(name));
    write_table(&workspace, &format!("1,{first_key},0,USD,5\n1,,1,USD,5\n2,{first_key},1,USD,5"));
    let result = workspace.run_command("onboard accounts.csv");
    assert_includes(&result, json!({"applied_count": 6, "resubmission_count": 0}));
    assert_eq!(workspace.run_expecting("onboard accounts.csv", 3)["applied_count"], 0);
    workspace.run_command(&format!("account set-owner-key {second_key} -a 1"));
    let path = result["proposal_file"].as_str().unwrap();
    let renewal = format!("onboard --renew {path}");
    let renewed = approve_proposal(&workspace, &renewal, "renewed.json", &CUSTODIANS);
    for command in [format!("submit {path} --key {}", CUSTODIANS[0]), renewed] {
        workspace.assert_result(&command, json!({"applied_count": 6, "resubmission_count": 6}));
    }
}

#[test]
fn interrupted_onboarding_deposits_once_in_a_shard_that_was_entered_meanwhile() {
    let workspace = Workspace::start_cluster();
    let key = workspace.generate_key("owner.key");
    write_table(&workspace, &format!("1,{key},0,USD,5\n1,,1,USD,7"));
    let submission = approve_proposal(&workspace, "onboard accounts.csv", "all.json", &CUSTODIANS);
    let mut events: Vec<Value> = serde_json::from_str(&workspace.read_file("all.json")).unwrap();
    events.retain(|event| event["shard"] == 0);
    workspace.write_file("part.json", json!(events).to_string());
    workspace.run_command(&submission.replace("all.json", "part.json"));
    workspace.run_command("transfer 1 USD --from 0 --to 1 -a 1 --key owner.key");
    assert_eq!(workspace.run_expecting("onboard accounts.csv", 3)["applied_count"], 0);
    workspace.assert_result(&submission, json!({"applied_count": 4, "resubmission_count": 2}));
    let balances = json!({"balances": [{"available": "8"}]});
    workspace.assert_result("balance -a 1 --shard 1 --key owner.key", balances);
}
