use crate::harness::*;
use serde_json::json;

#[test]
fn rules_apply_to_orders_and_fees_are_collected() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("admin set-rules BTC-USD --taker-fee-ppm 1000 --price-band 500 2000");
    workspace.run_command("admin set-rules BTC-USD --min-notional 10 --max-open-orders 1");
    let rules = json!({"taker_fee_ppm": 1000, "price_band": ["500", "2000"], "min_notional": "10"});
    workspace.assert_result("markets --pair BTC-USD", json!({"markets": [rules]}));

    workspace.assert_rejection("order sell 1 BTC-USD -p 2001 -a 1", "outside_price_band");
    workspace.assert_rejection("order sell 0.001 BTC-USD -p 1000 -a 1", "below_min_notional");
    workspace.run_command("order sell 1 BTC-USD -p 1000 -a 1");
    workspace.assert_rejection("order sell 1 BTC-USD -p 1000 -a 1", "too_many_open_orders");
    workspace.assert_result("order buy 1 BTC-USD --market -a 2", json!({"fills": [{"fee": "1"}]}));
    workspace.run_command("admin set-rules BTC-USD --no-price-band");
    workspace.run_command("order sell 1 BTC-USD -p 2001 -a 1");

    let assets = json!([{}, {"asset": "USD", "accrued_fees": "1"}, {}]);
    workspace.assert_result("admin fees --shard 0", json!({"assets": assets}));
    workspace.assert_result("admin collect-fees USD --shard 0 -a 1", json!({"amount": "1"}));
}

#[test]
fn a_halt_needs_a_threshold_of_distinct_administrators() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("admin set-rules BTC-USD --status halted --propose halt.json");
    let format_approval =
        |key: &str| format!("approve halt.json --yes --key qcx-local/keys/{key}.key");
    let submission = "submit halt.json --key qcx-local/keys/administrator-1.key";
    workspace.assert_error(
        &format_approval("custodian-0"),
        1,
        "not one of the venue's administrators",
    );
    workspace.assert_error(
        &format_approval("administrator-1").replace("--yes", ""),
        1,
        "not approved",
    );
    for _ in 0..2 {
        workspace.assert_result(&format_approval("administrator-0"), json!({"approval_count": 1}));
    }
    workspace.assert_error(submission, 1, "1 of the 2 required");
    workspace.run_command(&format_approval("administrator-2"));
    workspace.run_command(submission);
    workspace.assert_rejection("order sell 1 BTC-USD -p 1000 -a 1", "market_halted");
}

#[test]
fn a_pair_listed_while_running_trades_by_name() {
    let workspace = Workspace::start_funded_cluster();
    let asset_id = workspace.run_command("admin list-asset doge --shard 0")["asset_id"].take();
    workspace.assert_result("admin list-asset DOGE --shard 1", json!({"asset_id": asset_id}));
    workspace.assert_error(
        &format!("admin list-asset XRP --shard 1 --asset-id {asset_id}"),
        1,
        "DOGE",
    );
    let listing = "admin list-pair DOGE USD --tick-size 0.001 --lot-size 10";
    workspace.run_command(&format!("{listing} --shard 0"));
    workspace.assert_error(&format!("{listing} --shard 1"), 1, "shard 0 already lists DOGE-USD");

    workspace.run_command("deposit 1000 DOGE --pair DOGE-USD -a 3");
    workspace.run_command("order sell 500 DOGE-USD -p 0.125 -a 3");
    workspace.assert_result(
        "orders -a 3",
        json!({"open_orders": [{"pair": "DOGE-USD", "price": "0.125"}]}),
    );
    workspace
        .assert_result("balance -a 3", json!({"balances": [{"asset": "DOGE", "reserved": "500"}]}));
    workspace.assert_result("order buy 100 DOGE-USD --market -a 2", json!({"status": "filled"}));
}

#[test]
fn an_expired_proposal_is_neither_signed_nor_merged() {
    let workspace = Workspace::start_funded_cluster();
    let key = "--key qcx-local/keys/custodian-0.key";
    workspace.run_command("deposit 1 BTC -a 1 --id 9 --propose old.json --valid-for 0s");
    workspace.assert_error(&format!("approve old.json --yes {key}"), 1, "again with --id 9");
    workspace.run_command("deposit 1 BTC -a 1 --id 9 --propose new.json");
    workspace.assert_error(&format!("submit new.json old.json {key}"), 1, "expires_at");
}

#[test]
fn a_delayed_rule_change_does_not_revert_a_later_one() {
    let workspace = Workspace::start_cluster();
    let format_key = |index| format!("--key qcx-local/keys/administrator-{index}.key");
    workspace.run_command("admin set-rules BTC-USD --taker-fee-ppm 7 --propose fee.json");
    for index in [0, 1] {
        workspace.run_command(&format!("approve fee.json --yes {}", format_key(index)));
    }
    for is_resubmission in [false, true] {
        let command = "admin set-rules BTC-USD --status halted --id 1";
        workspace.assert_result(command, json!({"is_resubmission": is_resubmission}));
    }
    workspace.assert_rejection(&format!("submit fee.json {}", format_key(0)), "rules_changed");
    workspace.assert_result("markets --pair BTC-USD", json!({"markets": [{"status": "halted"}]}));
}
