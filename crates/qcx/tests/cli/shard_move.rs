//! Shards move to added groups. In most tests, shard 0 moves to its dedicated group on nodes 4 to 7.

use crate::committee::propose_change;
use crate::compatibility::unpack_fixture;
use crate::controls::{ADMINISTRATORS, approve_proposal};
use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::funds::debit_transfer;
use crate::harness::*;
use crate::reports::{export_rows, format_current_time};
use qcx_cluster::{Cluster, Node, reserve_ports};
use qcx_node::{GroupStatus, NodeStatus};
use qcx_protocol::{GroupId, ShardId};
use serde_json::{Value, json};
use std::path::Path;
use std::time::{Duration, Instant};

const DEDICATED_GROUP: GroupId = GroupId(10_000);
const SELL_ORDER: &str = "order sell 1 BTC-USD -p 100 -a 1 --id 7";
const BUY_ORDER: &str = "order buy 0.01 BTC-USD -p 100 -a 2";

pub fn start_dedicated_nodes(workspace: &Workspace, cluster: &mut Cluster) {
    start_group_nodes(workspace, cluster, DEDICATED_GROUP);
}

fn start_group_nodes(workspace: &Workspace, cluster: &mut Cluster, group: GroupId) {
    for source_index in 0..4 {
        cluster.add_node(source_index, group).unwrap();
    }
    run_on_nodes(workspace, &cluster.nodes[4..], "init --new-group");
    cluster.nodes[4..].iter_mut().try_for_each(Node::start).unwrap();
}

#[track_caller]
pub fn wait_for_status(node: &Node, condition: impl Fn(&GroupStatus) -> bool) -> GroupStatus {
    let started_at = Instant::now();
    loop {
        let text = qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/status");
        match text.map(|text| serde_json::from_str::<NodeStatus>(&text).unwrap().groups.remove(0)) {
            Ok(status) if condition(&status) => return status,
            status => assert!(started_at.elapsed() < TIMEOUT, "{}: {status:?}", node.name()),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
fn wait_until_voting(nodes: &[Node]) {
    for node in nodes {
        wait_for_status(node, |status| status.ordering.is_voting);
    }
}

fn replace_disk(node: &mut Node) {
    node.kill().and_then(|()| node.wipe()).and_then(|()| node.start()).unwrap();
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
    workspace.assert_error("admin move-shards", 1, "no added group of topology.toml");
    let quotes = workspace.start_stream("watch book BTC-USD --levels 1");
    quotes.assert_next(json!({"asks": [{"quantity": "0.85"}]}));
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.assert_error("admin move-shards", 1, "needs a later rules version");
    workspace.run_command("admin activate-rules");
    let time_before_move = format_current_time();
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    workspace.assert_error("admin move-shards", 1, "no added group of topology.toml");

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
    workspace.run_command("admin move-shards");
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
    workspace.run_command("admin move-shards");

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
    workspace.run_command("admin move-shards");
    place_order("after");
    place_order("before");
    assert_eq!(get_resource("health")["shards"][0]["group"], DEDICATED_GROUP.0);
    assert_eq!(workspace.run_command("orders -a 1")["open_orders"].as_array().unwrap().len(), 2);
}

fn remove_final_states(nodes: &[Node], group: GroupId) {
    let name = format!("group-{group}/{}", qcx_storage::names::FileName::FinalState);
    nodes.iter().for_each(|node| std::fs::remove_file(node.data_directory().join(&name)).unwrap());
}

#[test]
fn disaster_recovery_never_leaves_a_shard_in_two_groups() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    workspace.run_command(SELL_ORDER);
    cluster.start().unwrap();
    cluster.stop().unwrap();
    cluster.nodes[..4].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..4], "restore older");
    remove_final_states(&cluster.nodes[5..], DEDICATED_GROUP);
    run_on_nodes(
        &workspace,
        &cluster.nodes[..4],
        "disaster-recovery join first.json --lost-group 0",
    );
    let approve = format!(
        "disaster-recovery approve first.json --lost-group 0 --config {}",
        cluster.nodes[0].config_path().display()
    );
    workspace.assert_error(&approve, 1, "0 operators have joined for group 10000");
    run_on_nodes(
        &workspace,
        &cluster.nodes[4..],
        "disaster-recovery join first.json --lost-group 0",
    );
    workspace.assert_error(&approve, 1, "lost the move of shard 0");

    // The second move starts its dedicated group in a later epoch.
    cluster.nodes[4..].iter_mut().try_for_each(Node::wipe).unwrap();
    recover_venue(&workspace, &cluster.nodes);
    cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command("admin move-shards");
    workspace.assert_result(SELL_ORDER, json!({"is_resubmission": false}));

    // The fourth replica may still backfill, and a backup needs its whole history.
    cluster.start().unwrap();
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

#[test]
fn dedicated_group_survives_new_disks_and_a_restart_before_the_move() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    start_dedicated_nodes(&workspace, &mut cluster);
    wait_until_voting(&cluster.nodes);
    for index in 4..8 {
        replace_disk(&mut cluster.nodes[index]);
        wait_until_voting(&cluster.nodes);
    }
    cluster.nodes[4..].iter_mut().try_for_each(Node::stop).unwrap();
    cluster.nodes[4..].iter_mut().try_for_each(Node::start).unwrap();
    wait_until_voting(&cluster.nodes);
    workspace.run_command("admin move-shards");
    assert_eq!(get_receipt_group(&workspace, SELL_ORDER), DEDICATED_GROUP.0);
}

#[test]
fn successors_of_all_seats_join_the_dedicated_group_before_the_move() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    start_dedicated_nodes(&workspace, &mut cluster);
    wait_until_voting(&cluster.nodes);
    let mut keys = [0, 1, 2, 3].map(|seat| format!("qcx-local/keys/operator-{seat}-signing.key"));
    for seat in 0..4 {
        let name = format!("successor-{seat}");
        propose_change(&workspace, &name, seat);
        for key in &keys[..3] {
            workspace.run_command(&format!("committee sign {name}.json --key {key}"));
        }
        for index in [(seat + 1) % 4, 4 + (seat + 1) % 4] {
            let (node, epoch) = (&cluster.nodes[index], seat + 1);
            let address = node.info.status_address;
            workspace.run_command(&format!("committee submit {name}.json --node {address}"));
            wait_for_status(node, |status| status.ordering.epoch as usize == epoch);
        }
        keys[seat] = format!("{name}/signing.key");
        let [signing_key, tls_key] =
            ["signing", "tls"].map(|kind| format!("../../../{name}/{kind}.key"));
        let overrides = toml::toml! {
            signing_key_file = signing_key
            tls_key_file = tls_key
        };
        for index in [seat, 4 + seat] {
            cluster.nodes[index].override_config(&overrides).unwrap();
            replace_disk(&mut cluster.nodes[index]);
        }
        cluster.nodes[seat].wait_until_ready(TIMEOUT).unwrap();
        wait_until_voting(&cluster.nodes);
    }
    workspace.run_command("admin move-shards");
    assert_eq!(get_receipt_group(&workspace, SELL_ORDER), DEDICATED_GROUP.0);
    cluster.start().unwrap();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes[4..], "audit");
}

#[test]
fn dedicated_node_is_ready_only_with_the_final_state_of_its_idle_source_group() {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.checkpoint_interval = 100);
    workspace.run_command("deposit 100000 usd --pair btc-usd -a 2");
    let mut cluster = workspace.cluster.take().unwrap();
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    for node in &cluster.nodes[4..] {
        wait_for_status(node, |status| {
            workspace.run_command(BUY_ORDER);
            status.is_ready && status.checkpoints.height > 0
        });
    }
    cluster.nodes[0].stop().unwrap();
    replace_disk(&mut cluster.nodes[4]);
    let status = wait_for_status(
        &cluster.nodes[4],
        |GroupStatus { is_serving, history, execution, .. }| {
            *is_serving
                && history.missing_batch_count == 0
                && history.stored_height >= execution.executed_height
        },
    );
    assert!(status.execution.is_final_state_missing && !status.is_ready);
    cluster.start().unwrap();
    for node in &mut cluster.nodes[4..] {
        workspace.run_command("deposit 1 SOL -a 2");
        replace_disk(node);
        node.wait_until_ready(TIMEOUT).unwrap();
    }
}

#[test]
fn transfer_from_before_the_move_of_either_shard_is_refunded_exactly_once() {
    for moved_shard in 0..2 {
        let mut workspace = Workspace::start_funded_cluster();
        debit_transfer(&workspace);
        let mut cluster = workspace.cluster.take().unwrap();
        start_group_nodes(&workspace, &mut cluster, ShardId(moved_shard).to_dedicated_group());
        workspace.run_command("admin move-shards");
        for status in ["applied", "already_credited"] {
            workspace.assert_result("refund-transfer 5 --from 0 -a 2", json!({"status": status}));
        }
        workspace.assert_error(
            "transfer 900 USD --from 0 --to 1 -a 2 --id 5",
            3,
            "has been returned",
        );
        workspace.assert_result(
            "balance -a 2",
            json!({"balances": [{"shard": 0, "available": "100000"}]}),
        );
    }
}

#[test]
fn sequence_numbers_and_feed_indexes_of_another_shard_continue_after_its_move() {
    let mut workspace = Workspace::start_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 SOL -a 1");
    start_group_nodes(&workspace, &mut cluster, ShardId(1).to_dedicated_group());
    let order = "order sell 1 SOL-USD -p 100 -a 1";
    let first_sequence = workspace.run_command(order)["sequence"].as_u64().unwrap();
    workspace.assert_result("admin move-shards", json!({"sequence": first_sequence + 1}));
    workspace.assert_result(order, json!({"sequence": first_sequence + 2}));
    let feed = workspace.start_stream("watch account -a 1 --shard 1 --from 3");
    for index in [3, 4] {
        feed.assert_next(json!({"feed_index": index, "records": [{"action": "place"}]}));
    }
}

#[test]
fn shard_keeps_trading_until_its_dedicated_group_votes() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    (0..4).for_each(|index| _ = cluster.add_node(index, DEDICATED_GROUP).unwrap());
    // Two replicas start without `init`, so they may have forgotten votes, and no quorum forms.
    run_on_nodes(&workspace, &cluster.nodes[4..6], "init --new-group");
    cluster.nodes[4..].iter_mut().try_for_each(Node::start).unwrap();
    let cause = "group 10000: no report from operators 0, 1, 2, 3 of source group 0";
    workspace.assert_error("admin move-shards --timeout 2s", 6, cause);

    cluster.nodes[6..].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[6..], "init --new-group");
    cluster.nodes[6..].iter_mut().try_for_each(Node::start).unwrap();
    let submission =
        approve_proposal(&workspace, "admin move-shards", "move.json", &ADMINISTRATORS);
    // The certificate is valid, but its group has stopped since.
    cluster.nodes[4..].iter_mut().try_for_each(Node::stop).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    workspace.run_expecting(&format!("{submission} --timeout 2s"), 4);
    assert_eq!(get_receipt_group(&workspace, SELL_ORDER), 0);

    cluster.nodes[4..].iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command(&submission);
    assert_eq!(get_receipt_group(&workspace, BUY_ORDER), DEDICATED_GROUP.0);
}

/// Starts a new group for `shards` on four new nodes.
pub fn start_cell(workspace: &Workspace, cluster: &mut Cluster, shards: &[u16]) {
    let group = cluster.define_group(shards.iter().copied().map(ShardId).collect()).unwrap();
    let first_index = cluster.nodes.len();
    (0..4).for_each(|index| _ = cluster.add_node(index, group).unwrap());
    cluster.nodes[..first_index].iter_mut().try_for_each(Node::reload_topology).unwrap();
    run_on_nodes(workspace, &cluster.nodes[first_index..], "init --new-group");
    cluster.nodes[first_index..].iter_mut().try_for_each(Node::start).unwrap();
}

#[test]
fn one_plan_starts_two_cells_and_another_returns_their_shards_to_the_first_nodes() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let first_topology = workspace.read_file("qcx-local/topology.toml");
    workspace.run_command("deposit 9 SOL -a 1");
    let list_orders = |id: u64| {
        ["0.1 BTC-USD", "1 SOL-USD"].map(|size| format!("order sell {size} -p 100 -a 1 --id {id}"))
    };
    let list_groups = |id| list_orders(id).map(|order| get_receipt_group(&workspace, &order));
    assert_eq!(list_groups(1), [0, 0]);
    start_cell(&workspace, &mut cluster, &[0]);
    start_cell(&workspace, &mut cluster, &[1]);
    let submission =
        approve_proposal(&workspace, "admin move-shards", "move.json", &ADMINISTRATORS);
    let moves = json!([{"shards": [0], "source": 0, "group": 20_000}, {"group": 20_001}]);
    workspace.assert_result(&submission, json!({"results": [{"moves": moves}, {"moves": moves}]}));
    assert_eq!(list_groups(2), [20_000, 20_001]);
    workspace.run_command("transfer 3 USD --from 0 --to 1 -a 2");

    let group = cluster.define_group(vec![ShardId(0), ShardId(1)]).unwrap();
    (0..4).for_each(|index| cluster.add_replica(index, group).unwrap());
    cluster.nodes[..4].iter_mut().try_for_each(Node::stop).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..4], "init --new-group");
    cluster.nodes[..4].iter_mut().try_for_each(Node::start).unwrap();
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    cluster.nodes.iter_mut().try_for_each(Node::kill).unwrap();
    cluster.start().unwrap();

    // The nodes have read the file, and the command line follows them from the first version.
    workspace.write_file("qcx-local/topology.toml", first_topology);
    assert_eq!(list_groups(3), [20_002, 20_002]);
    assert_eq!(list_groups(2), [20_000, 20_001]);
    assert_eq!(list_groups(1), [0, 0]);
    workspace.run_command("transfer 2 USD --from 1 --to 0 -a 2");
    let feed =
        workspace.capture_output("watch account -a 1 --shard 1 --from 1 --count 5 --json", 0);
    assert_eq!(feed.matches("\"place\"").count(), 3);
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}

#[test]
fn node_that_gains_a_group_is_ready_until_the_move_and_then_needs_that_group() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let group = cluster.define_group(vec![ShardId(0)]).unwrap();
    (0..4).for_each(|index| cluster.add_replica(index, group).unwrap());
    cluster.nodes.iter_mut().try_for_each(Node::reload_topology).unwrap();
    for index in 0..4 {
        cluster.nodes[index].stop().unwrap();
        run_on_nodes(&workspace, &cluster.nodes[index..=index], "init --new-group");
        cluster.nodes[index].start().unwrap();
        cluster.nodes[index].wait_until_ready(TIMEOUT).unwrap();
    }
    workspace.run_command("admin move-shards");
    assert_eq!(get_receipt_group(&workspace, SELL_ORDER), 20_000);

    // Node 0 loses the group's directory, and needs all three peers to vote there again.
    cluster.nodes[0].stop().unwrap();
    std::fs::remove_dir_all(cluster.nodes[0].data_directory().join("group-20000")).unwrap();
    cluster.nodes[3].kill().unwrap();
    cluster.nodes[0].start().unwrap();
    wait_for_status(&cluster.nodes[0], |status| status.is_ready);
    for _ in 0..50 {
        assert!(!cluster.nodes[0].is_ready());
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn no_shard_moves_to_the_id_of_an_abandoned_group() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.define_group(vec![ShardId(1)]).unwrap();
    crate::retention::restart_nodes(&mut cluster.nodes);
    cluster.topology.added_groups.clear();
    start_cell(&workspace, &mut cluster, &[0, 1]);
    for node in &cluster.nodes[4..] {
        wait_for_status(node, |status| status.state == qcx_node::ReplicaState::AwaitingShard);
    }
    workspace.assert_error("admin move-shards --timeout 2s", 6, "has had that ID");
    assert_eq!(get_receipt_group(&workspace, SELL_ORDER), 0);
}

#[test]
fn node_refuses_a_topology_that_changes_a_started_group() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    start_cell(&workspace, &mut cluster, &[0, 1]);
    workspace.run_command("admin move-shards");
    cluster.start().unwrap();
    cluster.nodes[4].stop().unwrap();
    let command = format!("node --config {}", cluster.nodes[4].config_path().display());
    for (shards, cause) in [
        (Some(vec![0]), "as topology.toml defines it"),
        (Some(vec![0, 0]), "none twice"),
        (Some(vec![0, 9]), "has shard 9, which is not in the genesis"),
        (None, "added_groups lacks group 20000"),
    ] {
        let mut topology = cluster.topology.clone();
        match shards {
            Some(shards) => {
                topology.added_groups[0].shards = shards.into_iter().map(ShardId).collect()
            }
            None => topology.added_groups.clear(),
        }
        qcx_config::save_toml(&workspace.get_path("qcx-local/topology.toml"), &topology).unwrap();
        workspace.assert_error(&command, 1, cause);
    }
}

#[test]
fn disaster_recovery_keeps_both_moves_of_a_merged_group_or_refuses() {
    let mut workspace = Workspace::start_custom_cluster(|spec| spec.group_count = 2);
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    start_cell(&workspace, &mut cluster, &[0, 1]);
    workspace.run_command("admin move-shards");
    workspace.run_command(SELL_ORDER);
    cluster.start().unwrap();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup newer");
    let restore_nodes = |nodes: &mut [Node], name: &str| {
        nodes.iter_mut().try_for_each(Node::wipe).unwrap();
        run_on_nodes(&workspace, nodes, &format!("restore {name}"));
    };
    restore_nodes(&mut cluster.nodes[..4], "older");
    remove_final_states(&cluster.nodes[5..], GroupId(20_000));
    let options = "first.json --lost-group 0 --lost-group 1";
    run_on_nodes(&workspace, &cluster.nodes, &format!("disaster-recovery join {options}"));
    let config_path = cluster.nodes[0].config_path();
    let approve = format!("disaster-recovery approve {options} --config {}", config_path.display());
    workspace.assert_error(&approve, 1, "lost the move of shard 0 to group 20000");

    restore_nodes(&mut cluster.nodes, "newer");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.assert_result(SELL_ORDER, json!({"is_resubmission": true}));
    assert_eq!(get_receipt_group(&workspace, "deposit 1 SOL -a 1"), 20_000);
}

/// The source group loses its disks after a move, and its backup precedes the move. `settings` are
/// those of all nodes.
fn recover_source_group_from_earlier_backup(settings: &str, wait_for_move: impl Fn(&Node, u64)) {
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        spec.group_count = 1;
        spec.config_overrides = format!("threads.core_count = 1\n{settings}").parse().unwrap();
    });
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 BTC -a 1");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup older");
    cluster.start().unwrap();
    start_dedicated_nodes(&workspace, &mut cluster);
    let move_height = workspace.run_command("admin move-shards")["height"].as_u64();
    cluster.start().unwrap();
    crate::lost_moves::store_order(&workspace, &cluster.nodes[4..], SELL_ORDER);
    cluster.nodes[..4].iter().for_each(|node| wait_for_move(node, move_height.unwrap()));
    cluster.stop().unwrap();
    cluster.nodes[..4].iter_mut().try_for_each(Node::wipe).unwrap();
    run_on_nodes(&workspace, &cluster.nodes[..4], "restore older");
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.assert_result(SELL_ORDER, json!({"is_resubmission": true}));
}

#[test]
fn archive_keeps_the_move_of_an_idle_source_group() {
    let archive = tempfile::tempdir().unwrap();
    let settings = format!("archive.location = {:?}", archive.path());
    recover_source_group_from_earlier_backup(&settings, |node, height| {
        let disk = qcx_storage::DirectoryDisk::open_unlocked(node.data_directory().join("group-0"))
            .unwrap();
        let deadline = Instant::now() + TIMEOUT;
        while !qcx_archive::list_archived_heights(&disk).unwrap().contains(&height) {
            assert!(Instant::now() < deadline, "{} has not archived the move", node.name());
            std::thread::sleep(Duration::from_millis(20));
        }
    });
}

#[test]
fn lost_move_keeps_an_intact_added_group() {
    recover_source_group_from_earlier_backup("", |_, _| {});
}

#[test]
fn second_shard_moves_to_the_nodes_of_the_first() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("deposit 2 SOL -a 1");
    start_dedicated_nodes(&workspace, &mut cluster);
    workspace.run_command("admin move-shards");
    workspace.run_command(SELL_ORDER);

    let mut topology = cluster.topology.clone();
    topology.nodes[4..].iter_mut().for_each(|node| node.groups.push(GroupId(10_001)));
    qcx_config::save_toml(&workspace.get_path("qcx-local/topology.toml"), &topology).unwrap();
    for node in &mut cluster.nodes[4..] {
        node.stop().unwrap();
        node.override_config(&"groups = [10000, 10001]".parse().unwrap()).unwrap();
        let command = format!("init --new-group --config {}", node.config_path().display());
        workspace.run_command(&command);
        workspace.assert_error(&command, 1, "is not empty");
        node.start().unwrap();
    }
    workspace.run_command("admin move-shards");
    assert_eq!(get_receipt_group(&workspace, "order sell 1 SOL-USD -p 100 -a 1"), 10_001);
    workspace.assert_result(SELL_ORDER, json!({"is_resubmission": true}));
}

/// Release 0.3.0 took the venue of `fixtures/0.3.0-rules-4`, moved shard 0, filled `BUY_ORDER` with the
/// ID 9 and more until the dedicated group had a checkpoint, and was killed.
#[test]
fn shard_that_a_release_moved_passes_the_audit_trades_and_returns() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.3.0-rules-4/moved");
    let (workspace, mut cluster) = unpack_fixture(&fixture);
    (0..4).for_each(|index| _ = cluster.add_node(index, DEDICATED_GROUP).unwrap());
    run_on_nodes(&workspace, &cluster.nodes, "audit");
    cluster.start().unwrap();
    wait_for_status(&cluster.nodes[4], |status| status.checkpoints.height > 0);
    let check_old_receipts = || {
        for (command, group) in
            [(SELL_ORDER.to_owned(), 0), (format!("{BUY_ORDER} --id 9"), 10_000)]
        {
            workspace.assert_result(&command, json!({"is_resubmission": true}));
            assert_eq!(get_receipt_group(&workspace, &command), group);
        }
    };
    check_old_receipts();
    assert_eq!(get_receipt_group(&workspace, BUY_ORDER), DEDICATED_GROUP.0);

    workspace.run_command("admin activate-rules");
    start_cell(&workspace, &mut cluster, &[0, 1]);
    workspace.run_command("admin move-shards");
    assert_eq!(get_receipt_group(&workspace, BUY_ORDER), 20_000);
    check_old_receipts();
    cluster.start().unwrap();
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "audit");
}
