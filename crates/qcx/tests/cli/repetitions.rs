//! A command that is repeated with its `--id`, and commands while one shard is unavailable.

use crate::harness::*;
use qcx_cluster::Cluster;
use qcx_protocol::GroupId;
use serde_json::json;

fn assert_same_outcome(workspace: &Workspace, command: &str, change_venue: impl FnOnce()) {
    let sequence = workspace.run_command(command)["sequence"].as_u64().unwrap();
    change_venue();
    workspace.assert_result(command, json!({"is_resubmission": true, "sequence": sequence}));
}

/// Account 1 has 2 BTC and 100 USD in shard 0. Each shard has its own nodes.
pub fn start_separate_shards() -> Workspace {
    let workspace =
        Workspace::start_custom_cluster(|spec| (spec.group_count, spec.cell_count) = (2, 2));
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 100 USD --shard 0 -a 1");
    workspace
}

pub fn kill_second_shard(workspace: &mut Workspace) {
    let cluster = workspace.cluster.as_mut().unwrap();
    let group: GroupId = cluster.genesis.shard_groups[1];
    for node in cluster.nodes.iter_mut().filter(|node| node.info.groups.contains(&group)) {
        node.kill().unwrap();
    }
}

/// Nodes with wrong peer addresses accept clients, but form no quorum.
fn stall_cluster(cluster: &mut Cluster) {
    let mut broken = cluster.topology.clone();
    let wrong_address = broken.nodes[0].client_address.clone();
    broken.nodes.iter_mut().for_each(|node| node.peer_address = wrong_address.clone());
    for node in &mut cluster.nodes {
        node.override_topology(&broken).unwrap();
        node.kill().unwrap();
    }
    cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
}

#[test]
fn repetition_does_not_depend_on_the_clock() {
    let workspace = Workspace::start_funded_cluster();
    let order = "order sell 1 BTC-USD -p 100 -a 1 --id 5 --good-till";
    assert_same_outcome(&workspace, &format!("{order} 10m"), || {});
    workspace.run_expecting(&format!("{order} 2200-01-01T00:00:00Z"), 7);
}

#[test]
fn repetition_does_not_depend_on_the_tick_size() {
    let workspace = Workspace::start_funded_cluster();
    // The price is off the second grid.
    for tick_size in ["0.5", "7"] {
        assert_same_outcome(&workspace, "order sell 1 BTC-USD -p 100.5 -a 1 --id 5", || {
            workspace.run_command(&format!("admin set-tick-size BTC-USD {tick_size}"));
        });
    }
    workspace.run_expecting("order sell 1 BTC-USD -p 101.5 -a 1 --id 5", 7);
    workspace.assert_error("order sell 1 BTC-USD -p 100.5 -a 1 --id 6", 1, "multiple");
}

#[test]
fn repetition_does_not_depend_on_the_keys() {
    let workspace = Workspace::start_funded_cluster();
    let key = workspace.generate_key("bot.key");
    workspace.run_command(&format!("api-key add {key} --scopes read -a 1"));
    for is_resubmission in [false, true] {
        let expected = json!({"results": [{"is_resubmission": is_resubmission}]});
        workspace.assert_result(&format!("api-key revoke {key} -a 1 --id 5"), expected);
    }
}

#[test]
fn id_of_another_bot_is_a_conflict() {
    let workspace = Workspace::start_funded_cluster();
    let command = "dead-man-switch arm 1h --shard 0 -a 1 --id 7";
    assert_same_outcome(&workspace, &format!("{command} --bot 1"), || {});
    for suffix in ["--bot 2", ""] {
        workspace.run_expecting(&format!("{command} {suffix}"), 7);
    }
}

#[test]
fn status_finds_a_withdrawal() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("withdraw 1 BTC --to address -a 1 --id 5");
    workspace.assert_error("status 5 BTC-USD -a 1", 1, "but a withdrawal");
    workspace.assert_result("status 6 BTC-USD -a 1", json!({"state": "unused"}));
}

#[test]
fn unavailable_shard_does_not_deny_an_executed_id() {
    let mut workspace = start_separate_shards();
    let commands =
        ["transfer 5 USD --from 0 --to 1 -a 1 --id 5", "order buy 1 SOL-USD -p 1 -a 1 --id 5"];
    commands.iter().for_each(|command| drop(workspace.run_command(command)));
    kill_second_shard(&mut workspace);
    for command in commands {
        workspace.assert_error(&format!("{command} --timeout 1s"), 4, "--id 5");
    }
}

#[test]
fn unavailable_shard_does_not_deny_an_executed_refund() {
    let mut workspace = Workspace::start_funded_cluster();
    crate::funds::debit_transfer(&workspace);
    let command = "refund-transfer 5 --from 0 -a 2";
    workspace.run_command(command);
    workspace.cluster.as_mut().unwrap().stop().unwrap();
    workspace.assert_error(&format!("{command} --timeout 100ms"), 4, "may have executed");
}

#[test]
fn unavailable_shard_blocks_no_revocation_and_no_other_pair() {
    let mut workspace = start_separate_shards();
    let key = workspace.generate_key("bot.key");
    workspace.run_command(&format!("api-key add {key} --scopes read -a 1"));
    workspace.run_command("admin list-pair USD BTC --name NEW-USD --tick-size 1 --lot-size 1");
    kill_second_shard(&mut workspace);
    workspace.run_command("order buy 1 NEW-USD -p 1 -a 1");
    let revocation = format!("api-key revoke {key} -a 1 --timeout 10s");
    workspace.assert_error(&revocation, 4, "completed only in shards 0");
    workspace
        .assert_result("api-key list --shard 0 -a 1", json!({"keys": [{"scopes": ["owner"]}]}));
}

#[test]
fn command_during_a_stall_uses_the_current_listing() {
    let mut workspace = Workspace::start_funded_cluster();
    workspace.run_command("admin set-tick-size BTC-USD 0.5");
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    let mut cluster = workspace.cluster.take().unwrap();
    stall_cluster(&mut cluster);
    let output = workspace.start_stream("cancel-all BTC-USD -a 1");
    std::thread::sleep(std::time::Duration::from_secs(3));
    for node in &mut cluster.nodes {
        node.override_topology(&cluster.topology).unwrap();
        node.restart().unwrap();
    }
    output.assert_next(json!({"is_id_conflict": false}));
    workspace.assert_result("orders -a 1", json!({"open_orders": []}));
}

#[test]
fn lookup_in_a_stalled_shard_is_reported_as_unavailable() {
    let mut workspace = Workspace::start_funded_cluster();
    stall_cluster(workspace.cluster.as_mut().unwrap());
    let deadline = std::time::Instant::now() + TIMEOUT;
    let command = "refund-transfer 7 --from 0 -a 2 --timeout 1s";
    // Until the nodes listen, the command fails before its lookup, with the same exit code.
    loop {
        let result = workspace.run_expecting(&format!("{command} --save-return return.json"), 6);
        if result["error"]["message"].as_str().unwrap().starts_with("cannot read shard 0") {
            break;
        }
        assert!(std::time::Instant::now() < deadline, "{result}");
    }
}

#[test]
fn repeated_pair_change_does_not_depend_on_later_changes() {
    let workspace = Workspace::start_cluster();
    for (command, later_command) in [
        ("set-rules BTC-USD --status halted --id 1", "set-rules BTC-USD --taker-fee-ppm 5"),
        ("set-tick-size BTC-USD 0.5 --id 2", "set-tick-size BTC-USD 2"),
        ("set-rules BTC-USD --status open --id 3", "set-tick-size BTC-USD 4"),
    ] {
        assert_same_outcome(&workspace, &format!("admin {command}"), || {
            workspace.run_command(&format!("admin {later_command}"));
        });
    }
    workspace.run_expecting("admin set-rules BTC-USD --status halted --maker-fee-ppm 1 --id 1", 7);
    workspace.run_expecting("admin set-tick-size BTC-USD 8 --id 2", 7);
}

#[test]
fn executed_control_is_not_denied_while_a_shard_is_unavailable() {
    use crate::controls::{CUSTODIANS, approve_proposal};
    let mut workspace = start_separate_shards();
    let replacement = format!("account set-owner-key {} -a 1", workspace.generate_key("new.key"));
    let submissions = [(&replacement[..], "owner.json"), ("account freeze -a 1", "freeze.json")]
        .map(|(command, name)| approve_proposal(&workspace, command, name, &CUSTODIANS));
    for submission in &submissions {
        workspace.run_command(submission);
    }
    kill_second_shard(&mut workspace);
    for submission in submissions {
        workspace.run_expecting(&format!("{submission} --timeout 2s"), 4);
    }
}

#[test]
fn repeated_price_band_is_compared_in_prices_after_a_tick_change() {
    let workspace = Workspace::start_cluster();
    let command = "admin set-rules BTC-USD --price-band 10 20 --id 1";
    // The second grid lacks both prices.
    for tick_size in [2, 3] {
        assert_same_outcome(&workspace, command, || {
            workspace.run_command(&format!("admin set-tick-size BTC-USD {tick_size}"));
        });
    }
    // The first band has the original's numbers of ticks.
    for band in ["3000 6000", "10 22"] {
        workspace.run_expecting(&format!("admin set-rules BTC-USD --price-band {band} --id 1"), 7);
    }
    workspace.run_expecting("admin set-rules BTC-USD --price-band 10 20 --id 2", 1);
}

#[test]
fn transfer_with_a_key_that_cannot_read_the_source_is_not_sent() {
    let workspace = Workspace::start_cluster();
    let key = workspace.generate_key("api.key");
    for (shard, scopes) in [(0, "withdraw"), (1, "read,withdraw")] {
        workspace.run_command(&format!("deposit 5 USD -a 1 --shard {shard}"));
        workspace.run_command(&format!("api-key add {key} --scopes {scopes} -a 1 --shard {shard}"));
    }
    for (option, exit_code) in [("", 1), (" --id 1", 4)] {
        let command = format!("transfer 5 USD --from 0 --to 1 -a 1 --key api.key{option}");
        workspace.assert_error(&command, exit_code, "read scope in shard 0");
    }
}

#[test]
fn executed_transfer_is_not_denied_after_the_key_loses_the_read_scope() {
    let workspace = Workspace::start_cluster();
    let add_key = format!("api-key add {} -a 1 --scopes", workspace.generate_key("api.key"));
    for shard in 0..2 {
        workspace.run_command(&format!("deposit 5 USD -a 1 --shard {shard}"));
    }
    for (scopes, exit_code) in [("read,withdraw", 0), ("withdraw", 4)] {
        workspace.run_command(&format!("{add_key} {scopes}"));
        workspace
            .run_expecting("transfer 5 USD --from 0 --to 1 -a 1 --key api.key --id 1", exit_code);
    }
}
