//! Sealed orders on real processes, and the upgrade of a venue that did not seal.

use crate::committee::{complete_change, format_genesis_key};
use crate::harness::*;
use serde_json::json;

/// Stops node 0 for the audit.
fn count_opened_requests(workspace: &mut Workspace) -> u64 {
    workspace.cluster.as_mut().unwrap().nodes[0].stop().unwrap();
    let report = workspace.run_command("audit --config qcx-local/nodes/node-0/node.toml");
    workspace.cluster.as_mut().unwrap().start().unwrap();
    let groups = report["groups"].as_array().unwrap();
    assert!(groups.iter().all(|group| group["void_count"] == 0), "{report}");
    groups.iter().map(|group| group["opened_count"].as_u64().unwrap()).sum()
}

fn place_orders(workspace: &Workspace) {
    for _ in 0..2 {
        workspace.run_command("order sell 0.01 BTC-USD --price 50000 -a 1 --receipt order.json");
    }
}

#[test]
fn existing_venue_seals_after_four_rotations_and_cannot_stop() {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.is_sealed, spec.genesis_format_version) = (false, 4);
    });
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("operator --name early --node localhost:1 -o early");
    let command = "committee propose early.json --seat 0 --operator early/operator.toml --seal";
    workspace.assert_error(command, 1, "still serve clients of release 0.3.0");
    workspace.run_command("admin activate-rules");
    let mut keys = [0, 1, 2, 3].map(format_genesis_key);
    for (seat, option) in ["--seal", "", "", ""].into_iter().enumerate() {
        place_orders(&workspace);
        workspace.assert_result("committee show", json!({"is_sealing": false}));
        let name = format!("seat-{seat}");
        workspace.run_command(&format!("operator --name {name} --node localhost:1 -o {name}"));
        workspace.run_command(&format!(
            "committee propose {name}.json --seat {seat} --operator {name}/operator.toml {option}"
        ));
        if seat == 3 {
            assert_eq!(count_opened_requests(&mut workspace), 0);
        }
        complete_change(
            &mut workspace,
            &name,
            seat,
            [1, 2, 3].map(|step| keys[(seat + step) % 4].clone()),
        );
        keys[seat] = format!("{name}/signing.key");
    }
    workspace.assert_result("committee show", json!({"is_sealing": true}));
    place_orders(&workspace);
    workspace
        .assert_result("verify order.json", json!({"is_valid": true, "latest_known_epoch": 4}));
    // Node 0 may stop before it has stored the orders. It catches up before it is ready again.
    assert!((0..5).any(|_| count_opened_requests(&mut workspace) > 0));

    workspace.run_command("operator --name last --node localhost:1 -o last");
    let descriptor = workspace.read_file("last/operator.toml");
    let foreign_descriptor = workspace.read_file("seat-0/operator.toml");
    let find_key_line =
        |text: &str| text.lines().find(|line| line.starts_with("sealing_key")).unwrap().to_owned();
    for (line, expected_text) in [
        (String::new(), "sealing_key is absent"),
        (find_key_line(&foreign_descriptor), "is not valid"),
    ] {
        workspace
            .write_file("altered.toml", descriptor.replace(&find_key_line(&descriptor), &line));
        let command = "committee propose last.json --seat 1 --operator altered.toml";
        workspace.assert_error(command, 1, expected_text);
    }
}
