//! A pair's name belongs to one shard, whatever other shards list.

use crate::controls::{ADMINISTRATORS, approve_proposal};
use crate::harness::*;
use crate::repetitions::{kill_second_shard, start_separate_shards};
use qcx_client::{Client, ClientConfig, Wait};
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::genesis::Market;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::{AccountId, PairId, ShardId, Timestamp};
use serde_json::json;
use std::process::Stdio;

/// Of two shards, these names have the name shards 0 and 1.
const NAMES: [&str; 2] = ["NEW-USD", "NEW-BTC"];
const LISTING: &str = "admin list-pair BTC USD --tick-size 1 --lot-size 1";

/// Lists `name` without a reservation, as a program or an earlier release can.
fn list_name_directly(workspace: &Workspace, name: &str, shard: u16) {
    let cluster = workspace.cluster.as_ref().unwrap();
    let client = Client::new(&cluster.genesis, &cluster.topology, ClientConfig::default()).unwrap();
    let keys = ADMINISTRATORS
        .map(|path| KeyFile::load(&workspace.get_path(path)).unwrap().to_secret_key());
    let account = client.with_timeout(TIMEOUT).open_account(AccountId(0), keys[0].clone());
    let (pair, name, shard) = (PairId(50), name.into(), ShardId(shard));
    let market = Box::new(Market { pair, name, shard, ..cluster.genesis.markets[0].clone() });
    let action = Action::ListPair { market, rules: Box::default() };
    let events = vec![Event::new(client.allocate_number(), action)];
    let sign_approval = |key| account.sign_approval(shard, &events, Timestamp::MAX, key);
    let approvals = keys.iter().map(sign_approval).collect();
    let execution = account.submit_approved(shard, events, approvals).remove(0).wait().unwrap();
    assert_eq!(*execution.outcome(), Outcome::Applied);
}

#[test]
fn simultaneous_proposals_list_a_name_in_one_shard() {
    let workspace = Workspace::start_cluster_with_three_shards();
    for index in 0..6 {
        let submissions = [0, 1, 2].map(|shard| {
            let command = format!("{LISTING} --name NEW-{index} --shard {shard}");
            approve_proposal(
                &workspace,
                &command,
                &format!("{index}-{shard}.json"),
                &ADMINISTRATORS,
            )
        });
        let processes = submissions.each_ref().map(|command| {
            let mut command = workspace.create_command(command);
            ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
        });
        let successes = processes.map(|mut process| process.0.wait().unwrap().success());
        let markets = workspace.run_command("markets")["markets"].take();
        let is_named = |market: &&serde_json::Value| market["pair"] == format!("NEW-{index}");
        let listings = Vec::from_iter(markets.as_array().unwrap().iter().filter(is_named));
        assert_eq!(listings.len(), 1, "{markets}");
        let shard = &listings[0]["shard"];
        assert_eq!(successes, [0, 1, 2].map(|index| shard == index));
        workspace
            .assert_result(&format!("markets --pair new-{index}"), json!({"markets": listings}));
        let repetition = &submissions[shard.as_u64().unwrap() as usize];
        workspace.assert_result(repetition, json!({"shard": shard, "is_resubmission": true}));
    }
}

#[test]
fn second_listing_of_a_name_gets_no_order_and_blocks_no_cancellation() {
    let workspace = Workspace::start_funded_cluster();
    list_name_directly(&workspace, NAMES[0], 1);
    workspace.assert_error("order sell 1 NEW-USD -p 1 -a 1", 1, "is not listed");
    list_name_directly(&workspace, NAMES[0], 0);
    for id in [5, 6] {
        let order = format!("order sell 1 new-usd -p 1 -a 1 --id {id}");
        workspace.assert_result(&order, json!({"shard": 0}));
    }
    workspace.run_command("cancel 5 NEW-USD -a 1");
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"id": 6}]}));
    workspace.run_command("cancel-all NEW-USD -a 1");
    workspace.assert_result("orders -a 1", json!({"open_orders": []}));
    workspace.assert_result("admin delist NEW-USD --shard 1", json!({"shard": 1}));
}

#[test]
fn name_needs_only_its_name_shard_and_its_own_shard() {
    let mut workspace = start_separate_shards();
    workspace.assert_result(&format!("{LISTING} --name {}", NAMES[0]), json!({"shard": 0}));
    workspace.run_command(&format!("{LISTING} --name USD-BTC --shard 0"));
    workspace.assert_result("order sell 1 USD-BTC -p 1 -a 1", json!({"shard": 0}));
    for shard in [0, 1] {
        list_name_directly(&workspace, NAMES[1], shard);
    }
    kill_second_shard(&mut workspace);
    workspace.run_command(&format!("order sell 1 {} -p 1 -a 1", NAMES[0]));
    workspace.assert_error("order sell 1 OLD-USD -p 1 -a 1", 1, "is not listed");
    // Shard 1 is the name shard of a reserved name, of a second listing, and of an unused name.
    for name in ["USD-BTC", NAMES[1], "DOGE-USD"] {
        let order = format!("order sell 1 {name} -p 1 -a 1 --timeout 1s");
        workspace.assert_error(&order, 6, "cannot read which shard has the pair");
    }
}

#[test]
fn listing_of_an_earlier_release_keeps_its_name() {
    let workspace = Workspace::start_custom_cluster(|spec| {
        (spec.is_sealed, spec.genesis_format_version) = (false, 4);
    });
    workspace.run_command("deposit 2 BTC --shard 1 -a 1");
    list_name_directly(&workspace, NAMES[0], 1);
    let listing = format!("{LISTING} --name {} --shard 0", NAMES[1]);
    workspace.assert_error(&listing, 1, "before rules version 5");
    workspace.run_command("admin activate-rules");
    workspace.run_command(&listing);
    let order = "order sell 1 NEW-USD -p 1 -a 1 --id 5";
    workspace.assert_result(order, json!({"shard": 1}));
    workspace.assert_error(
        &format!("{LISTING} --name NEW-USD --shard 0"),
        1,
        "shard 1 already lists",
    );
    workspace.assert_result("admin reserve-name NEW-USD", json!({"shard": 0, "listing_shard": 1}));
    workspace.assert_result(order, json!({"shard": 1, "is_resubmission": true}));
}
