//! Fee tiers and maker rebates, from the command line.

use crate::controls::{ADMINISTRATORS, approve_proposal};
use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use serde_json::json;

#[test]
fn tier_is_shown_paid_exported_and_removed() {
    let workspace = Workspace::start_funded_cluster();
    workspace.run_command("admin set-rules BTC-USD --maker-fee-ppm 100 --taker-fee-ppm 400");
    for (options, expected) in [
        ("--maker-fee-ppm 1", "--taker-fee-ppm"),
        ("--taker-fee-ppm 1", "--maker-fee-ppm"),
        ("--maker-fee-ppm 1 --maker-rebate-ppm 1 --taker-fee-ppm 1", "cannot be used"),
        ("--maker-rebate-ppm 100001 --taker-fee-ppm 1", "100000"),
    ] {
        workspace.assert_error(&format!("admin set-fee-tier -a 1 {options}"), 2, expected);
    }
    let assert_rates = |[maker, taker, rebate]: [u32; 3]| {
        let row =
            json!({"maker_fee_ppm": maker, "taker_fee_ppm": taker, "maker_rebate_ppm": rebate});
        workspace.assert_result("fee-rates --pair btc-usd -a 1", json!({"fee_rates": [row]}));
    };
    let command = "admin set-fee-tier -a 1 --maker-rebate-ppm 50 --taker-fee-ppm 900 --id 50";
    for is_resubmission in [false, true] {
        let result = json!({"status": "applied", "is_resubmission": is_resubmission});
        workspace.assert_result(command, json!({"results": [result, result]}));
    }
    workspace.run_expecting("admin set-fee-tier -a 1 --remove --id 50", 7);
    assert_rates([0, 400, 50]);
    workspace.run_command("order sell 0.1 BTC-USD -p 1000 -a 1");
    workspace.run_command("order buy 0.1 BTC-USD -p 1000 -a 2");
    workspace.run_command("admin set-fee-tier -a 1 --remove");
    let command = "admin set-fee-tier -a 1 --maker-rebate-ppm 9 --taker-fee-ppm 0 --id 51";
    let submission = approve_proposal(&workspace, command, "tier.json", &ADMINISTRATORS);
    let revocation = "admin activate-rules --rules-version 1 --id 51";
    workspace.assert_error(revocation, 2, "--account");
    workspace.run_expecting(&format!("{revocation} --account 1"), 3);
    workspace.run_expecting(&submission, 7);
    assert_rates([100, 400, 0]);

    let options = format!("trades --to {}", format_current_time());
    let rows = export_rows(&workspace, &workspace.cluster.as_ref().unwrap().nodes[0], &options);
    let row = json!({"buyer_fee": "0.04", "buyer_rebate": "0", "seller_fee": "0", "seller_rebate": "0.005"});
    assert_includes(&json!(rows), json!([row]));
}
