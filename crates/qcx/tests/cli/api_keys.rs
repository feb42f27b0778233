//! Repeated and interrupted changes of API keys.

use crate::harness::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

/// Returns the key's scopes in each of the two shards.
fn list_scopes(workspace: &Workspace, key: &str, account: u64) -> [Value; 2] {
    let list = workspace.run_command(&format!("api-key list -a {account}"));
    let rows = list["keys"].as_array().unwrap();
    [0, 1].map(|shard| {
        let row = rows.iter().find(|row| row["shard"] == shard && row["key"] == key);
        row.map_or(Value::Null, |row| row["scopes"].clone())
    })
}

#[test]
fn repeated_change_reaches_no_shard_that_was_entered_since() {
    let workspace = Workspace::start_cluster();
    let key = workspace.generate_key("bot.key");
    let (add, revoke) =
        (format!("api-key add {key} --scopes read"), format!("api-key revoke {key}"));
    for (account, commands) in [(1, [&revoke, &add, &revoke]), (2, [&add, &revoke, &add])] {
        workspace.run_command(&format!("deposit 5 USD --shard 0 -a {account}"));
        workspace.run_command(&format!("{add} -a {account}"));
        let repeated = format!("{} -a {account} --id 1", commands[0]);
        workspace.run_command(&repeated);
        workspace.run_command(&format!("transfer 1 USD --from 0 --to 1 -a {account}"));
        workspace.run_command(&format!("{} -a {account}", commands[1]));
        let expected = list_scopes(&workspace, &key, account);
        workspace.run_command(&repeated);
        assert_eq!(list_scopes(&workspace, &key, account), expected);
    }
}

#[test]
fn key_has_the_scopes_of_its_last_command_whatever_is_repeated() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("deposit 10 SOL -a 2");
    let (key, mut random) = (workspace.generate_key("bot.key"), SmallRng::seed_from_u64(1));
    let (mut expected, mut history) = ([Value::Null, Value::Null], Vec::new());
    for id in 1..=16 {
        let (option, shards) = if random.random() { ("", 0..2) } else { ("--shard 1", 1..2) };
        let is_revocation = !expected[1].is_null() && random.random();
        let scope = if random.random() { "read" } else { "trade" };
        let (verb, scopes) = match is_revocation {
            true => ("revoke".to_owned(), Value::Null),
            false => (format!("add --scopes {scope}"), json!([scope])),
        };
        history.push(format!("api-key {verb} {key} {option} -a 2 --id {id}"));
        workspace.run_command(&history[id - 1]);
        expected[shards].fill(scopes);
        let repetition = history.choose(&mut random).unwrap();
        workspace.run_command(repetition);
        assert_eq!(list_scopes(&workspace, &key, 2), expected, "{repetition} after {history:#?}");
    }
}

#[test]
fn repeated_revocation_spares_a_shard_that_lacked_the_key() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("deposit 10 SOL -a 2");
    let key = workspace.generate_key("bot.key");
    workspace.run_command(&format!("api-key add {key} --scopes read --shard 0 -a 2 --id 1"));
    let revocation = format!("api-key revoke {key} -a 2 --id 2");
    workspace.run_command(&revocation);
    workspace.run_command(&format!("api-key add {key} --scopes read --shard 1 -a 2 --id 3"));
    workspace.assert_result(&revocation, json!({"results": [{"is_resubmission": true}]}));
    assert_eq!(list_scopes(&workspace, &key, 2), [Value::Null, json!(["read"])]);
}

#[test]
fn repeated_revocation_spares_a_shard_that_the_account_has_joined_since() {
    let workspace = Workspace::start_cluster();
    workspace.run_command("deposit 10 USD --shard 0 -a 2");
    let key = workspace.generate_key("bot.key");
    workspace.run_command(&format!("api-key add {key} --scopes read -a 2"));
    let revocation = format!("api-key revoke {key} -a 2 --id 1");
    workspace.run_command(&revocation);
    workspace.run_command("deposit 10 USD --shard 1 -a 2");
    workspace.run_command(&format!("api-key add {key} --scopes read --shard 1 -a 2"));
    workspace.run_command(&revocation);
    assert_eq!(list_scopes(&workspace, &key, 2), [Value::Null, json!(["read"])]);
}
