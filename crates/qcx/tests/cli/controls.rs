use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use qcx_client::{Client, Wait};
use qcx_config::KeyFile;
use qcx_protocol::event::Action;
use qcx_protocol::{AccountId, Amount, ShardId};
use serde_json::{Value, json};

pub const CUSTODIANS: [&str; 2] =
    ["qcx-local/keys/custodian-0.key", "qcx-local/keys/custodian-1.key"];
pub const ADMINISTRATORS: [&str; 2] =
    ["qcx-local/keys/administrator-0.key", "qcx-local/keys/administrator-1.key"];

fn start_two_groups() -> Workspace {
    Workspace::start_custom_cluster(|spec| spec.group_count = 2)
}

/// Returns the command that submits the approved file.
pub fn approve_proposal(workspace: &Workspace, command: &str, name: &str, keys: &[&str]) -> String {
    workspace.run_command(&format!("{command} --propose {name}"));
    for key in keys {
        workspace.run_command(&format!("approve {name} --yes --key {key}"));
    }
    format!("submit {name} --key {}", keys[0])
}

#[test]
fn a_halt_signed_in_advance_stops_every_group_once() {
    let workspace = start_two_groups();
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 2 SOL -a 1");
    let halt =
        approve_proposal(&workspace, "admin halt --valid-for 1year", "halt.json", &ADMINISTRATORS);
    let stale_resumption =
        approve_proposal(&workspace, "admin resume", "resume.json", &ADMINISTRATORS);
    workspace.run_command("admin halt --cancel-only");
    workspace.assert_rejection("order sell 1 BTC-USD -p 1 -a 1", "cancel_only");
    assert_eq!(workspace.run_expecting(&stale_resumption, 3)["results"][1]["reason"], "superseded");

    workspace.assert_result(&format!("{halt} --receipt receipts"), json!({"applied_count": 2}));
    for pair in ["BTC-USD", "SOL-USD"] {
        workspace.assert_rejection(&format!("order sell 1 {pair} -p 1 -a 1"), "market_halted");
    }
    let receipts = std::fs::read_dir(workspace.get_path("receipts")).unwrap();
    let receipts = Vec::from_iter(receipts.map(|entry| entry.unwrap().path()));
    assert_eq!(receipts.len(), 2);
    workspace.run_command(&format!("verify {}", receipts[0].display()));

    workspace.run_command("admin set-rules SOL-USD --status halted");
    workspace.run_command("admin set-rules BTC-USD --taker-fee-ppm 5");
    for is_resubmission in [false, true] {
        let result = json!({"is_resubmission": is_resubmission});
        workspace.assert_result("admin resume --id 1", json!({"results": [result, result]}));
    }
    workspace.run_command(&halt);
    workspace
        .assert_result("markets", json!({"markets": [{"status": "open"}, {"status": "halted"}]}));
}

#[test]
fn a_halt_takes_effect_beside_an_unavailable_group_and_completes_later() {
    let mut workspace =
        Workspace::start_custom_cluster(|spec| (spec.group_count, spec.cell_count) = (2, 2));
    let mut cluster = workspace.cluster.take().unwrap();
    let group = cluster.genesis.shard_groups[0];
    let mut nodes =
        Vec::from_iter(cluster.nodes.iter_mut().filter(|node| node.info.groups.contains(&group)));
    nodes.iter_mut().try_for_each(|node| node.kill()).unwrap();
    let halt = approve_proposal(&workspace, "admin halt", "halt.json", &ADMINISTRATORS);
    let output = workspace.create_command(&format!("{halt} --timeout 3s --json")).output().unwrap();
    assert!(matches!(output.status.code(), Some(4 | 6)), "{output:?}");
    let expected = json!({"results": [{"status": "failed"}, {"status": "applied"}]});
    assert_includes(&serde_json::from_slice(&output.stdout).unwrap(), expected);

    nodes.iter_mut().try_for_each(|node| node.start()).unwrap();
    workspace.assert_result(&halt, json!({"applied_count": 2}));
    let shard = json!({"status": "halted"});
    workspace.assert_result("admin status", json!({"shards": [shard, shard]}));
}

#[test]
fn custodians_recover_a_stolen_account_and_the_audit_agrees() {
    let mut workspace = Workspace::start_funded_cluster();
    let api_key = workspace.generate_key("api.key");
    workspace.run_command(&format!("api-key add {api_key} --scopes read,trade -a 1"));
    workspace.run_command("order sell 2 BTC-USD -p 1000 -a 1 --key api.key");
    let reversal = "account reverse-deposit 0.5 BTC -a 1";
    workspace.assert_rejection(reversal, "insufficient_escrow");
    workspace.run_command("account freeze -a 1");
    workspace.assert_rejection("order sell 1 BTC-USD -p 1000 -a 1", "account_frozen");
    workspace.assert_rejection("withdraw 1 BTC --to bc1q -a 1", "account_frozen");
    workspace.run_command(&format!("{reversal} --receipt reversal.json"));
    workspace.assert_error("verify --withdrawal --offline reversal.json", 5, "do not pay");

    let owner_key = workspace.generate_key("owner.key");
    workspace.assert_result(
        &format!("account set-owner-key {owner_key} -a 1"),
        json!({"applied_count": 2}),
    );
    workspace.assert_result(
        &format!("account status -a 1 --key {}", CUSTODIANS[0]),
        json!({"shards": [{"is_frozen": true, "owner_key": owner_key}, {"is_frozen": true}]}),
    );
    workspace.run_command("account unfreeze -a 1");
    for key in ["qcx-local/keys/account-1.key", "api.key"] {
        workspace.assert_error(&format!("cancel-all BTC-USD -a 1 --key {key}"), 1, "not authorize");
        workspace.assert_error(&format!("balance -a 1 --key {key}"), 1, "may not read");
    }
    workspace.run_command("order sell 1 BTC-USD -p 1000 -a 1 --key owner.key");
    workspace
        .assert_result("balance -a 1 --key owner.key", json!({"balances": [{"available": "0.5"}]}));

    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    for node in &cluster.nodes[..2] {
        workspace.run_command(&format!("audit --config {}", node.config_path().display()));
    }
}

#[test]
fn an_unused_registration_cannot_restore_a_replaced_owner_key() {
    let workspace = Workspace::start_cluster();
    let [old_key, new_key] = ["old.key", "new.key"].map(|name| workspace.generate_key(name));
    workspace.run_command(&format!("register {old_key} --shard 0 -a 7"));
    let registration = format!("register {old_key} --shard 1 -a 7");
    let submission = approve_proposal(&workspace, &registration, "register.json", &CUSTODIANS);
    workspace.run_command(&format!("account set-owner-key {new_key} -a 7"));
    workspace.assert_rejection(&submission, "already_registered");
    let shard = json!({"owner_key": new_key});
    workspace.assert_result("account status -a 7 --key new.key", json!({"shards": [shard, shard]}));
}

#[test]
fn a_debited_transfer_survives_a_freeze_and_an_owner_key_change() {
    let workspace = start_two_groups();
    for shard in [0, 1] {
        workspace.run_command(&format!("deposit 100 USD --shard {shard} -a 2"));
    }
    let cluster = workspace.cluster.as_ref().unwrap();
    let client = Client::new(&cluster.genesis, &cluster.topology, Default::default()).unwrap();
    let old_key = KeyFile::load(&workspace.get_path("qcx-local/keys/account-2.key")).unwrap();
    let account = client.open_account(AccountId(2), old_key.to_secret_key());
    let (asset, amount) = (cluster.genesis.find_asset("USD").unwrap(), Amount::from_integer(30));
    let action = Action::TransferOut { destination: ShardId(1), asset, amount };
    let debit = account.submit_action(ShardId(0), action).wait().unwrap();

    workspace.run_command("account freeze -a 2");
    let new_key = workspace.generate_key("new.key");
    workspace.run_command(&format!("account set-owner-key {new_key} -a 2"));
    assert!(account.credit_transfer(&debit.to_receipt()).wait().is_err());
    let id = debit.event().number;
    for status in ["applied", "already_credited"] {
        workspace.assert_result(
            &format!("transfer 30 USD --from 0 --to 1 -a 2 --id {id} --key new.key"),
            json!({"credit": {"status": status}}),
        );
    }
    for command in ["withdraw 1 USD --shard 1 --to x", "transfer 1 USD --from 1 --to 0"] {
        workspace.assert_rejection(&format!("{command} -a 2 --key new.key"), "account_frozen");
    }
    let options = format!("balances --to {}", format_current_time());
    let rows = export_rows(&workspace, &cluster.nodes[0], &options);
    assert_includes(&rows.into(), json!([{"total": "70"}, {"total": "130"}]));
}

#[test]
fn replaced_approvers_lose_their_unused_approvals() {
    let workspace = start_two_groups();
    workspace.run_command("deposit 2 BTC -a 1");
    let used = approve_proposal(&workspace, "deposit 1 BTC -a 1", "used.json", &CUSTODIANS);
    approve_proposal(&workspace, "deposit 10 BTC -a 1", "unused.json", &CUSTODIANS);
    workspace.run_command(&used);
    let key = workspace.generate_key("new.key");
    for (role, keys) in [("custodians", CUSTODIANS), ("administrators", ADMINISTRATORS)] {
        let command = format!("admin set-{role} {key} --threshold 1");
        let submission = approve_proposal(&workspace, &command, role, &keys);
        workspace.assert_error(&submission, 1, "0 of the 1 required approvals by the new keys");
        workspace.run_command(&format!("approve {role} --yes --key new.key"));
        workspace.assert_result(&submission, json!({"applied_count": 2}));
        workspace
            .assert_result(&format!("submit {role} --key new.key"), json!({"applied_count": 2}));
    }
    let shard = json!({"custodians": {"keys": [key]}, "administrators": {"keys": [key]}});
    workspace.assert_result("admin status", json!({"shards": [shard, shard]}));
    workspace.assert_error("submit unused.json --key new.key", 4, "do not authorize");
    workspace.assert_result("submit used.json --key new.key", json!({"is_resubmission": true}));
    workspace.assert_error(&used, 4, "current approver");

    for (command, name) in [("deposit 4 BTC -a 1", "deposit.json"), ("admin halt", "halt.json")] {
        workspace.run_command(&approve_proposal(&workspace, command, name, &["new.key"]));
    }
    workspace.assert_result("balance -a 1", json!({"balances": [{"available": "7"}]}));
}

#[test]
fn one_round_of_approvals_onboards_a_file() {
    let workspace = start_two_groups();
    workspace.run_command("admin list-asset DOGE --shard 1");
    workspace.run_command("deposit 2 BTC -a 1");
    let key = workspace.generate_key("owner.key");
    let header = "Account,Owner key,Pair,Asset,Amount\r\n";
    let rows =
        format!("7,{key},BTC-USD,usd,100\r\n7,,SOL-USD,DOGE,5\r\n1,{key},BTC-USD,USD,20\r\n");
    for (row, expected) in [
        ("7,,BTC-USD,USD,1", "line 5: asset \"USD\": an earlier row"),
        ("8,,BTC-USD,DOGE,1", "DOGE"),
        ("8,,,USD,1", "needs a shard or a pair"),
        ("8,,BTC-USD,USD,-1", "line 5: amount"),
        ("8,owner.key,BTC-USD,USD,1", "line 5: owner_key"),
    ] {
        workspace.write_file("invalid.csv", [header, &rows, row].concat());
        workspace.assert_error("onboard invalid.csv", 1, expected);
    }
    workspace.write_file("accounts.csv", [header, &rows].concat());
    let submission =
        approve_proposal(&workspace, "onboard accounts.csv", "onboard.json", &CUSTODIANS);
    let totals = json!({"event_count": 6, "deposit_totals": {"DOGE": "5", "USD": "120"}});
    workspace.assert_result("approve onboard.json", totals);
    workspace
        .write_file("renamed.json", workspace.read_file("onboard.json").replace("DOGE", "DUST"));
    assert!(workspace.capture_output("approve renamed.json", 0).contains("DUST (unverified"));

    // The totals would not show this event among thousands.
    let mut edited: Value = workspace.read_file("onboard.json").parse().unwrap();
    edited[2]["event"]["action"] = json!({"set_owner_key": {"owner_key": key, "proposed_at": 0}});
    edited[2]["approvals"] = json!([]);
    workspace.write_file("edited.json", edited.to_string());
    workspace.assert_error("approve edited.json", 1, "only registrations and deposits");

    // Account 1 has another owner.
    for _ in 0..2 {
        assert_eq!(workspace.run_expecting(&submission, 3)["applied_count"], 4);
        workspace.assert_result("balance -a 1", json!({"balances": [{"asset": "BTC"}]}));
        workspace.assert_result(
            "balance -a 7 --key owner.key",
            json!({"balances": [{"available": "100"}, {"asset": "DOGE", "available": "5"}]}),
        );
    }
}

#[test]
fn a_pair_trades_by_name_after_a_tick_change_and_a_relisting() {
    let workspace = Workspace::start_funded_cluster();
    let trades = workspace.start_stream("watch trades BTC-USD --from 1");
    let assert_trade = |price: &str| {
        workspace.run_command(&format!("order sell 0.2 BTC-USD -p {price} -a 1"));
        let fills = json!([{"price": price}]);
        workspace.assert_result("order buy 0.1 BTC-USD --market -a 2", json!({"fills": fills}));
        trades.assert_next(json!({"changes": fills}));
    };
    assert_trade("1000.01");
    for is_resubmission in [false, true] {
        workspace.assert_result(
            "admin set-tick-size BTC-USD 0.001 --id 1",
            json!({"is_resubmission": is_resubmission}),
        );
    }
    assert_trade("1000.011");
    workspace.run_command("admin set-tick-size BTC-USD 5");
    workspace.assert_error("order sell 0.2 BTC-USD -p 1001 -a 1", 1, "tick size");
    assert_trade("1005");

    workspace.run_command("admin delist BTC-USD");
    workspace.assert_result("markets --shard 0", json!({"markets": [{"status": "delisted"}]}));
    workspace.assert_result("orders -a 1", json!({"open_orders": []}));
    workspace.assert_rejection("order sell 0.2 BTC-USD -p 1005 -a 1", "pair_delisted");
    workspace.run_command("admin list-pair BTC USD --shard 0 --tick-size 0.5 --lot-size 0.1");
    assert_trade("1005.5");
}

#[test]
fn a_watched_book_follows_a_tick_change() {
    let workspace = Workspace::start_funded_cluster();
    let book = workspace.start_stream("watch book BTC-USD");
    book.assert_next(json!({"asks": []}));
    workspace.run_command("admin set-tick-size BTC-USD 0.5");
    for quantity in ["0.5", "1"] {
        workspace.run_command("order sell 0.5 BTC-USD -p 100.5 -a 1");
        book.assert_next(json!({"asks": [{"price": "100.5", "quantity": quantity}]}));
    }
}

#[test]
fn a_workload_needs_the_current_tick_size() {
    let workspace = Workspace::start_cluster();
    workspace.run_command("admin set-tick-size BTC-USD 0.5");
    workspace.write_file("deposits.csv", "account,shard,asset,amount\n1,0,BTC,1\n");
    let header = "time_us,account,pair,action,order_id,side,price,quantity,time_in_force,target_id";
    workspace.write_file("orders.csv", format!("{header}\n0,1,BTC-USD,place,1,sell,100.5,1,gtc,"));
    let load = "load --workload . --clients 1 --threads 1";
    workspace.assert_error(load, 1, "tick_size");
    workspace.write_file("markets.csv", MARKETS.replace("BTC,USD,0.01", "BTC,USD,0.5"));
    workspace.assert_result(load, json!({"events_rejected": 0}));
    workspace.assert_result("book BTC-USD", json!({"asks": [{"price": "100.5"}]}));
}

#[test]
fn each_bot_has_its_own_dead_man_switch() {
    let workspace = Workspace::start_funded_cluster();
    for bot in [1, 2] {
        workspace.run_command(&format!("order sell 1 BTC-USD -p 1000 -a 1 --id {bot} --bot {bot}"));
    }
    workspace.run_command("dead-man-switch arm 1ms --shard 0 -a 1 --bot 1");
    workspace.run_command("dead-man-switch arm 1h --shard 0 -a 1 --bot 2");
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"id": 2}]}));
    workspace.assert_result(
        "dead-man-switch status -a 1",
        json!({"switches": [{"deadline": null}, {"bot": 2}]}),
    );
}
