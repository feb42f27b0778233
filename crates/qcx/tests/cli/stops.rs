//! Stop orders and brackets, from the command line.

use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use serde_json::json;

#[test]
fn bracket_is_listed_replaced_triggered_and_exported() {
    let workspace = Workspace::start_funded_cluster();
    let sale = "sell 0.2 BTC-USD --market --take-profit 120 -a 1";
    workspace.assert_error(&format!("order {sale}"), 2, "--stop-price");
    let placement = format!("order {sale} --stop-price 80 --good-till 1h --id 5");
    for _ in 0..2 {
        workspace.assert_result(&placement, json!({"status": "open", "stop_price": "80"}));
    }
    workspace.run_command(&format!("replace 5 {sale} --stop-price 90 --id 6"));
    let order = json!({"id": 6, "price": null, "stop_price": "90", "take_profit_price": "120"});
    workspace.assert_result("orders -a 1", json!({"open_orders": [order]}));
    workspace.assert_result("status 6 BTC-USD -a 1", json!({"state": "open", "order": order}));

    workspace.run_command("order buy 0.3 BTC-USD -p 90 -a 2");
    workspace.run_command("order sell 0.1 BTC-USD -p 90 -a 1");
    workspace.assert_result("status 6 BTC-USD -a 1", json!({"state": "closed"}));
    workspace.assert_rejection(&format!("order {sale} --stop-price 90"), "would_trigger");

    let (node, end_time) = (&workspace.cluster.as_ref().unwrap().nodes[0], format_current_time());
    let rows = export_rows(&workspace, node, &format!("orders --to {end_time}"));
    let rows = Vec::from_iter(rows.into_iter().filter(|row| row["order_id"] == "6"));
    let expected = json!([
        {"event": "replace", "replaced_order_id": "5", "stop_price": "90", "take_profit_price": "120"},
        {"event": "trigger", "quantity": "0.2", "open_quantity": "0"},
        {"event": "taker_fill", "price": "90", "quantity": "0.2"},
    ]);
    assert_includes(&json!(rows), expected);
    assert_eq!(export_rows(&workspace, node, &format!("trades --to {end_time}")).len(), 2);
}
