//! A pair name that two shards list.

use crate::controls::ADMINISTRATORS;
use crate::harness::*;
use crate::repetitions::{kill_second_shard, start_separate_shards};
use qcx_client::{Client, ClientConfig, ClientError, Wait};
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::genesis::Market;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::{AccountId, PairId, ShardId, Timestamp};
use serde_json::json;

/// Bypasses the check of `qcx submit`. The returned client has read no listing.
fn list_name(workspace: &Workspace, shards: &[u16]) -> Client {
    let cluster = workspace.cluster.as_ref().unwrap();
    let client = Client::new(&cluster.genesis, &cluster.topology, ClientConfig::default()).unwrap();
    let client = client.with_timeout(TIMEOUT);
    let keys = ADMINISTRATORS
        .map(|path| KeyFile::load(&workspace.get_path(path)).unwrap().to_secret_key());
    let account = client.open_account(AccountId(0), keys[0].clone());
    for shard in shards.iter().copied().map(ShardId) {
        let (pair, name) = (PairId(50), "NEW-USD".into());
        let market = Box::new(Market { pair, name, shard, ..cluster.genesis.markets[0].clone() });
        let action = Action::ListPair { market, rules: Box::default() };
        let events = vec![Event::new(client.allocate_number(), action)];
        let sign_approval = |key| account.sign_approval(shard, &events, Timestamp::MAX, key);
        let approvals = keys.iter().map(sign_approval).collect();
        let execution = account.submit_approved(shard, events, approvals).remove(0).wait().unwrap();
        assert_eq!(*execution.outcome(), Outcome::Applied);
    }
    client
}

#[test]
fn name_in_two_shards_is_refused_and_each_listing_can_be_delisted() {
    let workspace = Workspace::start_funded_cluster();
    let client = list_name(&workspace, &[0, 1]);
    client.get_markets(ShardId(0)).wait().unwrap();
    assert!(matches!(client.find_pair("new-usd").wait(), Err(ClientError::AmbiguousPair(_))));
    for command in ["order sell 1 NEW-USD -p 1 -a 1", "deposit 1 USD --pair NEW-USD -a 1"] {
        workspace.assert_error(command, 1, "listed in several shards");
    }
    for shard in 0..2 {
        let command = format!("admin delist NEW-USD --shard {shard}");
        workspace.assert_result(&command, json!({"shard": shard, "status": "applied"}));
    }
}

#[test]
#[should_panic(expected = "the name resolved to one of two listings")]
fn known_issue_name_in_two_shards_resolves_while_one_is_unavailable() {
    let mut workspace = start_separate_shards();
    let client = list_name(&workspace, &[0, 1]);
    kill_second_shard(&mut workspace);
    let result = client.find_pair("NEW-USD").wait();
    assert!(result.is_err(), "the name resolved to one of two listings");
}

#[test]
fn cancellation_by_a_name_in_two_shards_needs_an_id_that_only_one_has_used() {
    let workspace = Workspace::start_funded_cluster();
    list_name(&workspace, &[1]);
    workspace.run_command("deposit 2 BTC --pair NEW-USD -a 1");
    for id in [5, 6] {
        workspace.run_command(&format!("order sell 1 NEW-USD -p 1 -a 1 --id {id}"));
    }
    list_name(&workspace, &[0]);
    workspace.run_command("cancel-all BTC-USD -a 1 --id 6");
    workspace.assert_error("cancel 6 NEW-USD -a 1", 1, "ID 6 is used in 2 of them");
    workspace.assert_error("cancel 7 NEW-USD -a 1", 1, "ID 7 is used in 0 of them");
    for is_resubmission in [false, true] {
        let expected = json!({"shard": 1, "is_resubmission": is_resubmission});
        workspace.assert_result("cancel 5 new-usd -a 1 --id 8", expected);
    }
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"id": 6}]}));
}

/// Account 1 is registered only in shard 0.
fn assert_cancellation_succeeds(command: &str) {
    let workspace = Workspace::start_funded_cluster();
    list_name(&workspace, &[0]);
    workspace.run_command("order sell 1 NEW-USD -p 1 -a 1 --id 5");
    list_name(&workspace, &[1]);
    let status = workspace.create_command(command).output().unwrap().status;
    assert!(status.success(), "the order cannot be cancelled by its pair's name");
}

#[test]
#[should_panic(expected = "the order cannot be cancelled by its pair's name")]
fn known_issue_name_in_two_shards_blocks_cancellations() {
    assert_cancellation_succeeds("cancel-all NEW-USD -a 1");
}

#[test]
#[should_panic(expected = "the order cannot be cancelled by its pair's name")]
fn known_issue_name_in_a_shard_without_the_account_blocks_its_cancellation() {
    assert_cancellation_succeeds("cancel 5 NEW-USD -a 1");
}
