//! Shard 0 moves to its dedicated group, on nodes 4 to 7.

use crate::compatibility::unpack_fixture;
use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use qcx_cluster::{Cluster, Node, reserve_ports};
use qcx_protocol::GroupId;
use serde_json::{Value, json};
use std::path::Path;

const DEDICATED_GROUP: GroupId = GroupId(10_000);
const SELL_ORDER: &str = "order sell 1 BTC-USD -p 100 -a 1 --id 7";
const BUY_ORDER: &str = "order buy 0.01 BTC-USD -p 100 -a 2";

pub fn start_dedicated_nodes(workspace: &Workspace, cluster: &mut Cluster) {
    for source_index in 0..4 {
        cluster.add_node(source_index, DEDICATED_GROUP).unwrap();
    }
    run_on_nodes(workspace, &cluster.nodes[4..], "init --new-dedicated-group");
    cluster.nodes[4..].iter_mut().try_for_each(Node::start).unwrap();
}

fn get_receipt_group(workspace: &Workspace, command: &str) -> Value {
    let _ = std::fs::remove_file(workspace.get_path("receipt.json"));
    workspace.run_command(&format!("{command} --receipt receipt.json"));
    workspace.run_command("verify receipt.json");
    workspace.read_file("receipt.json").parse::<Value>().unwrap()["certificate"]["header"]["group"]
        .take()
}

#[test]
fn shard_of_the_first_release_moves_with_its_orders_receipts_feeds_and_transfers() {
    let (workspace, mut cluster) =
        unpack_fixture(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.1.0"));
    cluster.start().unwrap();
    workspace.assert_error("admin move-shard 0", 1, "lists 0 nodes of group 10000");
    let quotes = workspace.start_stream("watch book BTC-USD --levels 1");
    quotes.assert_next(json!({"asks": [{"quantity": "0.85"}]}));
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.assert_rejection("admin move-shard 0", "shard_not_movable");
    workspace.run_command("admin activate-rules");
    let time_before_move = format_current_time();
    workspace.run_command("admin move-shard 0");
    workspace.assert_rejection("admin move-shard 0", "shard_not_movable");

    for quantity in ["0.84", "0.83"] {
        assert_eq!(get_receipt_group(&workspace, SELL_ORDER), 0);
        assert_eq!(get_receipt_group(&workspace, BUY_ORDER), DEDICATED_GROUP.0);
        quotes.assert_next(json!({"asks": [{"quantity": quantity}]}));
        workspace.run_command("transfer 3 USD --from 0 --to 1 -a 2");
        workspace.run_command("transfer 2 USD --from 1 --to 0 -a 2");
        cluster.nodes.iter_mut().try_for_each(Node::kill).unwrap();
        cluster.start().unwrap();
    }
    let trades = workspace.capture_output("watch trades BTC-USD --from 1 --count 17 --json", 0);
    assert_eq!(trades.matches("resting_side").count(), 17);
    for (time, expected_counts, host_index, expected_total) in
        [(time_before_move, [15, 0], 0, "0.15"), (format_current_time(), [15, 2], 1, "0.17")]
    {
        let export_table = |table| {
            [0, 4].map(|index| {
                export_rows(&workspace, &cluster.nodes[index], &format!("{table} --to {time}"))
            })
        };
        assert_eq!(export_table("trades").map(|rows| rows.len()), expected_counts);
        for (index, mut rows) in export_table("balances").into_iter().enumerate() {
            rows.retain(|row| row["account"] == "2" && row["asset"] == "BTC");
            let expected = (index == host_index).then(|| json!({"total": expected_total}));
            assert_includes(&rows.into(), expected.into_iter().collect());
        }
    }
    cluster.stop().unwrap();
    assert_eq!(
        run_on_nodes(&workspace, &cluster.nodes[..4], "audit")["groups"][0]["fill_count"],
        15
    );
    assert_eq!(
        run_on_nodes(&workspace, &cluster.nodes[4..], "audit")["groups"][0]["fill_count"],
        2
    );
}

#[test]
fn current_keys_decide_who_reads_the_history_before_the_move() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let [old_key, new_key] = ["old.key", "new.key"].map(|name| workspace.generate_key(name));
    workspace.run_command(&format!("api-key add {old_key} --scopes read --shard 0 -a 1"));
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shard 0");
    workspace.run_command(&format!("api-key revoke {old_key} --shard 0 -a 1"));
    workspace.run_command(&format!("api-key add {new_key} --scopes read --shard 0 -a 1"));
    let watch = "watch account -a 1 --pair BTC-USD --from 2 --count 1 --key";
    workspace
        .assert_result(&format!("{watch} new.key"), json!({"records": [{"action": "deposit"}]}));
    workspace.assert_error(&format!("{watch} old.key"), 1, "the key may not read");
}

#[test]
fn controls_move_with_the_shard_and_change_in_its_dedicated_group() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("admin set-tick-size BTC-USD 5");
    workspace.run_command(&format!("{SELL_ORDER} --bot 1"));
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1 --id 8 --bot 2");
    workspace.run_command("account freeze -a 2");
    workspace.run_command("admin halt");
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shard 0");

    workspace.assert_rejection(BUY_ORDER, "market_halted");
    workspace.run_command("admin resume");
    workspace.assert_rejection(BUY_ORDER, "account_frozen");
    workspace.run_command("account unfreeze -a 2");
    workspace.assert_result(BUY_ORDER, json!({"fills": [{"price": "100"}]}));
    workspace.run_command("dead-man-switch arm 1ms --shard 0 -a 1 --bot 1");
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"id": 8}]}));
    let key = workspace.generate_key("new.key");
    workspace.run_command(&format!("account set-owner-key {key} -a 1"));
    let watch = "watch account -a 1 --shard 0 --from 2 --count 1";
    workspace.assert_error(watch, 1, "the key may not read");
    workspace.run_command(&format!("{watch} --key new.key"));
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[4..5], "audit");
}

#[test]
fn running_gateway_follows_the_move() {
    let (mut workspace, ports) = (Workspace::start_funded_cluster(), reserve_ports(1).unwrap());
    let (mut cluster, address) = (workspace.cluster.take().unwrap(), ports[0].address);
    workspace.run_command(&format!(
        "gateway init --account 1 --listen {address} --fix-listen 127.0.0.1:0"
    ));
    let gateway = workspace.start_stream("gateway");
    gateway.assert_next(json!({"http_address": address}));
    let authorization =
        format!("Bearer {}", workspace.read_file("qcx-local/gateway/account-1.token").trim());
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let get_resource = |path: &str| -> Value {
        let response = agent
            .get(format!("http://{address}/v1/{path}"))
            .header("Authorization", &authorization)
            .call();
        response.unwrap().body_mut().read_to_string().unwrap().parse().unwrap()
    };
    let place_order = |id: &str| {
        let order = json!({"client_order_id": id, "pair": "BTC-USD", "side": "sell", "price": "100", "quantity": "0.5"});
        let request = agent
            .post(format!("http://{address}/v1/orders"))
            .header("Authorization", &authorization);
        assert!(
            request
                .content_type("application/json")
                .send(order.to_string())
                .unwrap()
                .status()
                .as_u16()
                <= 201
        );
    };
    place_order("before");
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shard 0");
    place_order("after");
    place_order("before");
    assert_eq!(get_resource("health")["shards"][0]["group"], DEDICATED_GROUP.0);
    assert_eq!(workspace.run_command("orders -a 1")["open_orders"].as_array().unwrap().len(), 2);
}

#[test]
fn disaster_recovery_never_leaves_a_shard_in_two_groups() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shard 0");
    workspace.run_command(SELL_ORDER);
    cluster.stop().unwrap();
    cluster.nodes[..4].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..4], "restore older");
    run_on_nodes(&workspace, &cluster.nodes[..4], "disaster-recovery join first.json");
    let approve = format!(
        "disaster-recovery approve first.json --config {}",
        cluster.nodes[0].config_path().display()
    );
    workspace.assert_error(&approve, 1, "0 operators have joined for group 10000");
    run_on_nodes(&workspace, &cluster.nodes[4..], "disaster-recovery join first.json");
    workspace.assert_error(&approve, 1, "lost the move of shard 0");

    // The second move starts its dedicated group in a later epoch.
    cluster.nodes[4..].iter_mut().try_for_each(Node::wipe).unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command("admin move-shard 0");
    workspace.assert_result(SELL_ORDER, json!({"is_resubmission": false}));

    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup newer");
    cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "restore newer");
    std::fs::remove_file(workspace.get_path("plan.json")).unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.assert_result(SELL_ORDER, json!({"is_resubmission": true}));
    assert_eq!(get_receipt_group(&workspace, BUY_ORDER), DEDICATED_GROUP.0);
}
