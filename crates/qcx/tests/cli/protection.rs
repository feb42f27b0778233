//! Trading modes and the dynamic band, from the command line.

use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use serde_json::json;

#[test]
fn band_and_mode_limit_orders_and_each_status_is_streamed() {
    let workspace = Workspace::start_funded_cluster();
    let set_band = "admin set-protection BTC-USD --band-percent 10 --band-window 24h --id 5";
    workspace.run_command(set_band);
    workspace.run_command(set_band);
    workspace.run_expecting(&set_band.replace("10", "20"), 7);
    for (options, expected) in [
        ("", "required"),
        ("--band-percent 100.1", "from 0 to 100"),
        ("--band-percent 0.00001", "4 decimal places"),
        ("--band-window 1500ms", "whole seconds"),
    ] {
        workspace.assert_error(&format!("admin set-protection BTC-USD {options}"), 2, expected);
    }

    for price in ["100", "0.01"] {
        workspace.run_command(&format!("order buy 0.1 BTC-USD -p {price} -a 2"));
    }
    let sale = "order sell 0.5 BTC-USD --market -a 1";
    let expected =
        json!({"fills": [{"price": "100"}], "cancelled_quantity": "0.4", "cause": "dynamic_band"});
    workspace.assert_result(sale, expected);
    workspace.assert_rejection(sale, "outside_dynamic_band");

    workspace.run_command("admin halt");
    workspace.run_command("admin set-protection BTC-USD --mode limit-only");
    workspace.run_command("admin resume");
    workspace.assert_rejection(sale, "limit_only_mode");
    let market = json!({"mode": "limit_only", "band_ppm": 100_000, "dynamic_band": ["90", "110"]});
    workspace.assert_result("markets --pair BTC-USD", json!({"markets": [market]}));
    let stream = workspace.start_stream("watch status BTC-USD --from 1");
    for (status, mode) in [("halted", "normal"), ("halted", "limit_only"), ("open", "limit_only")] {
        stream.assert_next(json!({"statuses": [{"status": status, "mode": mode}]}));
    }

    let options = format!("orders --to {}", format_current_time());
    let rows = export_rows(&workspace, &workspace.cluster.as_ref().unwrap().nodes[0], &options);
    let row = rows.iter().find(|row| row["removal_cause"] == "dynamic_band").unwrap();
    assert_includes(row, json!({"event": "place", "cancelled_quantity": "0.4"}));
}
