use crate::harness::*;
use qcx_client::{Client, Wait};
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::*;
use serde_json::json;

#[test]
fn only_an_executed_withdrawal_is_payable_and_it_has_one_id() {
    let mut workspace = Workspace::start_funded_cluster();
    workspace.run_command("withdraw 0.5 BTC --to bc1q -a 1 --id 1");
    workspace.run_command("withdraw 0.5 BTC --to bc1q -a 1 --id 1 --receipt again.json");
    workspace.assert_rejection("withdraw 2 BTC --to bc1q -a 1 --id 2", "insufficient_escrow");
    workspace.assert_result("balance -a 1", json!({"balances": [{"available": "1.5"}]}));

    workspace.cluster = None;
    let withdrawal =
        workspace.run_command("verify --withdrawal --offline withdrawal-1-0-1.json")["withdrawal"]
            .take();
    assert_includes(&withdrawal, json!({"amount": "0.5", "asset": "BTC", "address": "bc1q"}));
    workspace.assert_result(
        "verify --withdrawal --offline again.json",
        json!({"withdrawal": withdrawal}),
    );
    workspace.run_command("verify withdrawal-1-0-2.json");
    workspace.assert_error("verify --withdrawal --offline withdrawal-1-0-2.json", 5, "do not pay");
}

/// Debits 900 USD of account 2 for shard 1 under ID 5, without a check of the destination.
pub fn debit_transfer(workspace: &Workspace) {
    submit_debit(workspace, workspace.cluster.as_ref().unwrap(), ShardId(0), ShardId(1), 900);
}

/// Debits `usd_amount` from account 2 with ID 5, and credits nothing.
pub fn submit_debit(
    workspace: &Workspace,
    cluster: &qcx_cluster::Cluster,
    source: ShardId,
    destination: ShardId,
    usd_amount: u64,
) {
    let client = Client::new(&cluster.genesis, &cluster.topology, Default::default()).unwrap();
    let key = KeyFile::load(&workspace.get_path("qcx-local/keys/account-2.key")).unwrap();
    let (asset, amount) =
        (cluster.genesis.find_asset("USD").unwrap(), Amount::from_integer(usd_amount));
    let event = Event::new(OrderNumber(5), Action::TransferOut { destination, asset, amount });
    client
        .open_account(AccountId(2), key.to_secret_key())
        .submit_event(source, event)
        .wait()
        .unwrap();
}

#[test]
fn read_only_key_does_not_start_a_refund() {
    let workspace = Workspace::start_funded_cluster();
    debit_transfer(&workspace);
    let key = workspace.generate_key("reader.key");
    workspace.run_command(&format!("api-key add {key} --scopes read -a 2"));
    workspace.assert_error("refund-transfer 5 --from 0 -a 2 --key reader.key", 1, "withdraw scope");
    workspace.run_command("transfer 900 USD --from 0 --to 1 -a 2 --id 5");
}

#[test]
fn a_transfer_to_a_shard_without_the_account_is_refunded_exactly_once() {
    let mut workspace = Workspace::start_funded_cluster();
    debit_transfer(&workspace);
    for status in ["applied", "already_credited"] {
        workspace.assert_result("refund-transfer 5 --from 0 -a 2", json!({"status": status}));
    }
    workspace.assert_error("transfer 900 USD --from 0 --to 1 -a 2 --id 5", 3, "has been returned");
    workspace.run_command("transfer 100 USD --from 0 --to 1 -a 2 --id 6");
    workspace.assert_error("refund-transfer 6 --from 0 -a 2", 3, "already been credited");
    workspace.assert_error("refund-transfer 7 --from 0 -a 2", 1, "no transfer with ID 7");
    let balances = json!([{"shard": 0, "available": "99900"}, {"shard": 1, "available": "100"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    crate::disaster_recovery::run_on_nodes(&workspace, &cluster.nodes, "audit");
    let rows = Vec::from_iter(
        cluster.nodes[..2]
            .iter()
            .flat_map(|node| crate::reports::export_rows(&workspace, node, "operations")),
    );
    let [debit, refund] =
        ["debit", "credit"].map(|column| rows.iter().find(|row| row[column] == "900").unwrap());
    assert_eq!(refund["transfer_id"], format!("R0-{}", debit["sequence"].as_str().unwrap()));
}

#[test]
fn refund_that_the_source_rejects_is_incomplete() {
    let workspace = Workspace::start_funded_cluster();
    debit_transfer(&workspace);
    // With the remaining 99,100 USD, the refund would overflow the source's supply.
    let filler = format!("{} USD --shard 0 -a 1", 340_282_366_920_938_463_463_u128 - 99_100);
    workspace.run_command(&format!("deposit {filler}"));
    let command = "refund-transfer 5 --from 0 -a 2";
    workspace.assert_error(command, 4, "the destination has returned the transfer");
    workspace.run_command(&format!("account reverse-deposit {filler}"));
    workspace.assert_result(command, json!({"status": "applied"}));
}

#[test]
fn credit_that_was_approved_before_a_recovery_needs_new_approvals() {
    use crate::controls::{CUSTODIANS, approve_proposal};
    let mut workspace = Workspace::start_funded_cluster();
    workspace.run_command("transfer 900 USD --from 0 --to 1 -a 2 --receipt debit.json");
    let command = "credit-transfer debit.json";
    let old_submission = approve_proposal(&workspace, command, "old.json", &CUSTODIANS);
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    crate::disaster_recovery::recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    let approval = format!("approve old.json -y --key {}", CUSTODIANS[0]);
    workspace.assert_error(&approval, 1, "latest disaster recovery");
    workspace.assert_rejection(&old_submission, "superseded");
    let new_submission = approve_proposal(&workspace, command, "new.json", &CUSTODIANS);
    workspace.assert_rejection(&new_submission, "transfer_already_credited");
}

#[test]
fn a_transfer_interrupted_after_its_debit_completes_exactly_once() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("transfer 100 USD --from BTC-USD --to SOL-USD -a 2");
    debit_transfer(&workspace);

    for status in ["applied", "already_credited"] {
        workspace.assert_result(
            "transfer 900 USD --from 0 --to 1 -a 2 --id 5",
            json!({"is_resubmission": true, "credit": {"status": status}}),
        );
    }
    let balances = json!([{"shard": 0, "available": "99000"}, {"shard": 1, "available": "1000"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
}

#[test]
fn an_api_key_acts_within_its_scopes_until_it_is_revoked_in_every_shard() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("deposit 10 SOL -a 2");
    let key = workspace.generate_key("bot.key");
    workspace.assert_error("api-key add bot.key --scopes read -a 2", 2, "64 hexadecimal digits");
    let both_shards = json!({"results": [{"shard": 0}, {"shard": 1}]});
    workspace
        .assert_result(&format!("api-key add {key} --scopes read,trade -a 2"), both_shards.clone());
    let keys = json!([{"scopes": ["owner"]}, {"key": key, "scopes": ["read", "trade"]}]);
    workspace.assert_result("api-key list --shard 0 -a 2 --key bot.key", json!({"keys": keys}));
    let order = "order sell 1 SOL-USD -p 100 -a 2 --key bot.key";
    workspace.run_command(order);
    workspace.assert_error("withdraw 1 SOL --to address -a 2 --key bot.key", 1, "do not authorize");

    workspace.run_command(&format!("api-key add {key} --scopes read,withdraw --shard 0 -a 2"));
    workspace.assert_error(
        "transfer 1 USD --from 0 --to 1 -a 2 --key bot.key",
        1,
        "withdraw scope in shard 1",
    );
    workspace
        .assert_result("balance --shard 0 -a 2", json!({"balances": [{"available": "100000"}]}));

    workspace.assert_result(&format!("api-key revoke {key} -a 2"), both_shards);
    workspace.assert_error(order, 1, "do not authorize");
}

#[test]
fn return_before_the_registration_can_be_saved() {
    let workspace = Workspace::start_funded_cluster();
    let key_path = workspace.get_path("qcx-local/keys/account-7.key");
    let public_key = workspace.generate_key("qcx-local/keys/account-7.key");
    workspace.run_command(&format!("register {public_key} -a 7 --shard 0"));
    workspace.run_command("deposit 1 USD -a 7 --shard 0");
    let cluster = workspace.cluster.as_ref().unwrap();
    let client = Client::new(&cluster.genesis, &cluster.topology, Default::default()).unwrap();
    let account =
        client.open_account(AccountId(7), KeyFile::load(&key_path).unwrap().to_secret_key());
    let (asset, amount) = (cluster.genesis.find_asset("USD").unwrap(), Amount::from_integer(1));
    let action = Action::TransferOut { destination: ShardId(1), asset, amount };
    account.submit_event(ShardId(0), Event::new(OrderNumber(5), action)).wait().unwrap();
    workspace.run_command("refund-transfer 5 --from 0 -a 7");
    workspace.run_command(&format!("register {public_key} -a 7 --shard 1"));
    workspace.run_command("refund-transfer 5 --from 0 -a 7 --save-return return.json");
}

#[test]
fn search_for_a_return_ends_if_the_archive_is_unavailable() {
    let (workspace, mut cluster) = crate::backup::start_cluster();
    crate::backup::archive_first_segments(&workspace, &mut cluster);
    workspace.run_command("deposit 5 USD -a 1 --shard 1");
    workspace.run_command("transfer 5 USD --from 1 --to 0 -a 1 --id 7");
    std::fs::rename(workspace.get_path("archive"), workspace.get_path("unmounted")).unwrap();
    let command = "refund-transfer 7 --from 1 -a 1 --save-return return.json --timeout 3s";
    let mut process = ChildGuard(
        workspace.create_command(command).stderr(std::process::Stdio::piped()).spawn().unwrap(),
    );
    let deadline = std::time::Instant::now() + TIMEOUT;
    while process.0.try_wait().unwrap().is_none() {
        assert!(std::time::Instant::now() < deadline, "the command ignores --timeout");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    let error = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert_eq!(process.0.wait().unwrap().code(), Some(6), "{error}");
}

/// The reports of all shards once shared 65,536 ranges, which left 64 for each of these.
#[test]
fn report_has_every_refund_of_a_shard() {
    let markets = format!("{MARKETS}ETH-USD,ETH,USD,0.01,0.01,1023\n");
    let mut workspace = Workspace::start_with_markets(&markets, |spec| {
        (spec.group_count, spec.checkpoint_interval) = (1, 2000);
    });
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 100 USD --shard 0 -a 2");
    let client = Client::new(&cluster.genesis, &cluster.topology, Default::default()).unwrap();
    let key = KeyFile::load(&workspace.get_path("qcx-local/keys/account-2.key")).unwrap();
    let account = client.with_timeout(TIMEOUT).open_account(AccountId(2), key.to_secret_key());
    let (asset, amount) = (cluster.genesis.find_asset("USD").unwrap(), Amount::from_integer(1));
    let refunds = (1..=70).map(async |number| {
        let action = Action::TransferOut { destination: ShardId(1), asset, amount };
        let debit = account.submit_event(ShardId(0), Event::new(OrderNumber(number), action)).await;
        account.refund_transfer(&debit.unwrap().to_receipt()).await.unwrap();
    });
    futures_util::future::join_all(refunds).wait();
    crate::retention::deposit_until_checkpoints_follow(&workspace, &cluster.nodes[..1]);
    cluster.stop().unwrap();
    let directory = cluster.nodes[0].data_directory().join("group-0");
    let disk = std::sync::Arc::new(qcx_storage::DirectoryDisk::open(directory).unwrap()) as _;
    let chain =
        qcx_replica::disaster_recovery::StoredChain::read(&cluster.genesis, GroupId(0), &disk);
    let debits = chain.unwrap().transfers.debits;
    let ranges =
        debits.iter_ranges().filter(|range| *range.indexes.start() > transfer::REFUND_INDEX_OFFSET);
    assert_eq!(ranges.flat_map(|range| range.indexes).count(), 70);
}
