use crate::harness::*;
use serde_json::json;

#[test]
fn an_order_fills_and_is_reduced_replaced_and_cancelled() {
    let workspace = Workspace::start_funded_cluster();
    workspace
        .assert_result("order sell 1 BTC-USD -p 64000.50 -a 1 --id 1", json!({"status": "open"}));
    workspace.assert_result(
        "order BUY 0.25 btc-usd --market -a 2",
        json!({"status": "filled", "fills": [{"price": "64000.5", "quantity": "0.25"}]}),
    );
    workspace.assert_result("reduce 1 BTC-USD --by 0.05 -a 1", json!({"open_quantity": "0.7"}));
    workspace.assert_result("status 1 BTC-USD -a 1", json!({"order": {"open_quantity": "0.7"}}));
    workspace.run_command("replace 1 sell 0.3 BTC-USD -p 64002 --tif post_only -a 1 --id 2");
    workspace.assert_result(
        "status 1 BTC-USD -a 1",
        json!({"state": "closed", "outcome": {"price": "64000.5"}}),
    );
    workspace.assert_result("status 9 BTC-USD -a 1", json!({"state": "unused"}));
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"id": 2, "price": "64002"}]}));
    workspace.assert_result("book BTC-USD", json!({"bids": [], "asks": [{"quantity": "0.3"}]}));
    let expected = "\
SHARD  ASSET  AVAILABLE  RESERVED
    0  BTC         1.45       0.3
    0  USD    16000.125         0
";
    assert_eq!(workspace.capture_output("balance -a 1 --shard 0", 0), expected);
    let totals = "\
ASSET  AVAILABLE  RESERVED  IN TRANSIT      TOTAL
BTC         1.45       0.3           0       1.75
USD    16000.125         0           0  16000.125
";
    assert_eq!(workspace.capture_output("balance -a 1", 0), format!("{expected}\n{totals}"));

    workspace
        .assert_rejection("order buy 1 BTC-USD -p 64002 --tif fok -a 2", "insufficient_liquidity");
    workspace.assert_result("cancel 2 BTC-USD -a 1", json!({"cancelled_quantity": "0.3"}));
    workspace.assert_rejection("cancel 2 BTC-USD -a 1", "unknown_target");
    workspace.run_command("order buy 1 BTC-USD -p 100 -a 2");
    workspace.assert_result("cancel-all BTC-USD -a 2", json!({"order_count": 1}));
}

#[test]
fn a_repeated_id_returns_the_original_outcome() {
    let workspace = Workspace::start_funded_cluster();
    let original = workspace.run_command("order sell 1 BTC-USD -p 42.50 -a 1 --id 7");
    workspace.assert_result(
        "order sell 1 BTC-USD -p 42.5 -a 1 --id 7",
        json!({"is_resubmission": true, "sequence": original["sequence"]}),
    );
    let conflict = workspace.run_expecting("order sell 0.5 BTC-USD -p 50 -a 1 --id 7", 7);
    assert_includes(&conflict, json!({"is_id_conflict": true, "price": "42.5"}));
    workspace.assert_result("book BTC-USD", json!({"asks": [{"quantity": "1"}]}));
}

#[test]
fn invalid_input_names_its_cause_and_changes_nothing() {
    let workspace = Workspace::start_funded_cluster();
    workspace.generate_key("other.key");
    for (arguments, code, cause) in [
        ("order sell 1 BTC-USD -p 1.005 -a 1", 1, "1.005 is not a positive multiple of 0.01"),
        ("order sell 0 BTC-USD -p 1 -a 1", 1, "lot size"),
        ("order sell 1,5 BTC-USD -p 1 -a 1", 2, "not a non-negative decimal"),
        ("order sell 1 BTC-USD -a 1", 2, "--market"),
        ("order sell 1 XBT-USD -p 1 -a 1", 1, "\"XBT-USD\" is not listed"),
        ("order sell 1 BTC-USD -p 1 -a 1 --key other.key", 1, "do not authorize"),
        ("order sell 1 BTC-USD -p 1 -a 1 --receipt other.key", 1, "is not a receipt"),
        ("order sell 1 BTC-USD -p 1 -a 1 --receipt missing/file", 1, "cannot write"),
        ("balance -a 1 --key other.key", 1, "may not read"),
        ("balance -a 1 --shard 2", 1, "shards 0 to 1"),
        ("balance -a 1 --cluster missing", 1, "missing/genesis.toml does not exist"),
        ("deposit 1 USD -a 1", 1, "USD trades in shards 0, 1"),
        ("keygen other.key", 1, "already exists"),
    ] {
        workspace.assert_error(arguments, code, cause);
    }
    workspace.assert_rejection("order sell 3 BTC-USD -p 1 -a 1", "insufficient_escrow");
    workspace
        .assert_result("balance -a 1", json!({"balances": [{"available": "2", "reserved": "0"}]}));
}

#[test]
fn a_receipt_verifies_offline_unless_it_or_the_genesis_changed() {
    let mut workspace = Workspace::start_funded_cluster();
    workspace.run_command("order sell 1 BTC-USD -p 64000 -a 1 --receipt receipt.json");
    workspace.cluster = None;
    workspace.assert_result("verify receipt.json", json!({"records": [{"price": "64000"}]}));

    let receipt = workspace.read_file("receipt.json");
    workspace.write_file("windows.json", format!("\u{feff}{}", receipt.replace('\n', "\r\n")));
    workspace.run_command("verify windows.json");
    workspace.write_file("changed.json", receipt.replace("6400000", "6400001"));
    workspace.assert_error("verify changed.json", 5, "Merkle proof");
    workspace.assert_error("verify markets.csv", 5, "is not a receipt");
    let genesis = workspace.read_file("qcx-local/genesis.toml");
    workspace.write_file("other.toml", genesis.replace("\"0.01\"", "\"0.02\""));
    workspace.assert_error("verify receipt.json --genesis other.toml", 5, "signature");
}
