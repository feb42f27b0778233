use crate::harness::*;
use qcx_cluster::Node;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::time::{Instant, SystemTime};

const BUY_ORDER: &str = "order buy 0.0001 BTC-USD -p 100 -a 2";

pub fn format_current_time() -> String {
    humantime::format_rfc3339_nanos(SystemTime::now()).to_string()
}

/// Returns the rows of all files, with each field as a string.
#[track_caller]
pub fn export_rows(workspace: &Workspace, node: &Node, options: &str) -> Vec<Value> {
    let (name, config) = (rand::random::<u64>(), node.config_path());
    let result =
        workspace.run_command(&format!("export {options} -o {name} --config {}", config.display()));
    let rows = result["files"].as_array().unwrap().iter().flat_map(|file| {
        let reader = csv::Reader::from_path(workspace.get_path(file["path"].as_str().unwrap()));
        reader.unwrap().into_deserialize::<BTreeMap<String, String>>()
    });
    rows.map(|row| json!(row.unwrap())).collect()
}

#[test]
fn audits_and_exports_follow_history_into_the_archive() {
    let archive = tempfile::tempdir().unwrap();
    let mut workspace = Workspace::start_custom_cluster(|spec| {
        (spec.group_count, spec.checkpoint_interval) = (2, 200);
        let overrides = format!(
            "archive = {{location = {:?}, retained_local_bytes = 0}}
            replica = {{history.segment_bytes = 20000, checkpoints.retention_interval_ms = 1}}",
            archive.path()
        );
        spec.config_overrides.extend(overrides.parse::<toml::Table>().unwrap());
    });
    let mut cluster = workspace.cluster.take().unwrap();
    let audit = format!("audit --group 0 --config {}", cluster.nodes[0].config_path().display());
    let follower = workspace.start_stream(&format!("{audit} --from-checkpoint --follow"));
    follower.assert_next(json!({"fill_count": 0}));
    workspace.run_command("deposit 2 BTC -a 1");
    workspace.run_command("deposit 1000 USD --pair BTC-USD -a 2");
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    let mut buys = Vec::from_iter((0..25).map(|_| workspace.run_command(BUY_ORDER)));
    cluster.nodes[0].kill().unwrap();
    cluster.start().unwrap();
    let (node, deadline) = (&cluster.nodes[0], Instant::now() + TIMEOUT);
    while !crate::storage::has_archived_file(&node.data_directory(), "retained") {
        assert!(Instant::now() < deadline, "no checkpoint was archived within {TIMEOUT:?}");
        buys.push(workspace.run_command(BUY_ORDER));
    }
    buys.push(workspace.run_command(BUY_ORDER));
    while follower.read_next()["fill_count"] != buys.len() {}

    let [start, end] = [15, 18].map(|index| buys[index]["header_time"].as_str().unwrap());
    let range = format!("--from {start} --to {end}");
    let expected = buys[15..18].iter().map(|buy| {
        json!({"trade_id": buy["fills"][0]["trade_id"], "time": buy["time"], "header_time": buy["header_time"], "seller_account": "1"})
    });
    assert_includes(
        &export_rows(&workspace, node, &format!("trades {range}")).into(),
        expected.collect(),
    );
    let expected = json!([
        {"account": "1", "asset": "BTC", "available": "1", "reserved": "0.9982"},
        {"total": "0.18"}, {"total": "0.0018"}, {"total": "999.82"},
    ]);
    for options in [range.clone(), format!("--group 0 --to-height {}", buys[17]["height"])] {
        assert_includes(
            &export_rows(&workspace, node, &format!("balances {options}")).into(),
            expected.clone(),
        );
    }
    let report = workspace.run_command(&format!("{audit} {range}"))["groups"][0].take();
    assert!(
        (Some(1)..buys[15]["height"].as_u64()).contains(&report["start_height"].as_u64()),
        "{report}"
    );

    let config = node.config_path();
    let heights =
        workspace.run_command(&format!("prune --height-at {start} --config {}", config.display()));
    let options =
        format!("export trades --group 0 --from {start} -o range --config {}", config.display());
    let first_height =
        workspace.run_command(&options)["groups"][0]["first_height"].as_u64().unwrap();
    assert_eq!(heights["groups"][0]["height"], first_height - 1);

    let export = format!("export -o report --config {}", node.config_path().display());
    cluster.stop().unwrap();
    for (options, code, expected) in [
        ("--to 2200-01-01", 1, "in the future"),
        (&format!("--timeout 200ms --to {}", format_current_time()), 1, "the stored history ends"),
        ("--from 31.01.2030", 2, "expected a UTC date"),
        ("--from 2020-01-01 --to 2020-01-01", 1, "--from must be before --to"),
        ("--to-height 1", 1, "pass --group"),
        ("--group 0 --to-height 1000000", 1, "exceeds the last stored height"),
    ] {
        workspace.assert_error(&format!("{export} {options}"), code, expected);
    }
    workspace.assert_result(&export, json!({"uncredited_transfer_count": 0}));
    workspace.assert_error(&export, 1, "exists");
}

#[test]
fn controls_appear_in_the_exports_and_old_trades_keep_their_tick_size() {
    let workspace = Workspace::start_funded_cluster();
    let sell_order = "order sell 1 BTC-USD -p 100 -a 1";
    for command in [
        sell_order,
        BUY_ORDER,
        "admin set-tick-size BTC-USD 0.5",
        sell_order,
        BUY_ORDER,
        "account freeze -a 1",
        "account reverse-deposit 0.5 BTC -a 1",
        BUY_ORDER,
        "admin delist BTC-USD",
    ] {
        workspace.run_command(command);
    }
    let (node, end) = (&workspace.cluster.as_ref().unwrap().nodes[0], format_current_time());
    let export_table = |table| export_rows(&workspace, node, &format!("{table} --to {end}"));
    let trade = json!({"pair": "BTC-USD", "price": "100", "value": "0.01"});
    assert_includes(&export_table("trades").into(), json!([trade, trade]));
    let removals = export_table("orders").into_iter().filter(|row| row["event"] == "removal");
    let causes = Vec::from_iter(removals.map(|mut row| row["removal_cause"].take()));
    assert_eq!(causes, ["pair_delisted", "account_frozen", "pair_delisted"]);
    let operations = export_table("operations")
        .into_iter()
        .filter(|row| row["account"] == "1" && row["shard"] == "0");
    let expected = json!([
        {"event": "register"},
        {"event": "deposit", "credit": "2"},
        {"event": "set_frozen", "authorizer": "custodians"},
        {"event": "reverse_deposit", "asset": "BTC", "debit": "0.5"},
    ]);
    assert_includes(&operations.collect(), expected);
    assert_eq!(export_table("balances")[0]["available"], "1.4998");
    workspace.run_command(&format!("audit --config {}", node.config_path().display()));
}

#[test]
fn continuous_export_follows_a_move_and_its_start_time() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let config = format!("--config {}", cluster.nodes[0].config_path().display());
    let start_export = |options| {
        workspace
            .start_stream(&format!("export trades --follow --interval 50ms {options} {config}"))
    };
    let mut later_export = start_export("-o later --from 2200-01-01");
    let export = start_export("-o stream");
    let audit = workspace.start_stream(&format!("audit --follow {config}"));
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    workspace.run_command(BUY_ORDER);
    export.assert_next(json!({"group": 0, "row_count": 1}));

    let group = cluster.define_group(vec![qcx_protocol::ShardId(0)]).unwrap();
    (0..4).for_each(|index| cluster.add_replica(index, group).unwrap());
    cluster.stop().unwrap();
    crate::disaster_recovery::run_on_nodes(&workspace, &cluster.nodes, "init --new-group");
    cluster.start().unwrap();
    let node = &cluster.nodes[0];
    workspace.assert_result(&format!("audit {config}"), json!({"groups": [{"group": 0}]}));
    let rows = export_rows(&workspace, node, &format!("trades --to {}", format_current_time()));
    assert_eq!(rows.len(), 1);

    workspace.run_command("admin move-shards");
    workspace.run_command(BUY_ORDER);
    export.assert_next(json!({"group": group, "row_count": 1}));
    while audit.read_next()["group"] != group.0 {}
    assert_eq!(later_export.poll_exit_code(), None);
    assert_eq!(workspace.get_path("later").read_dir().unwrap().count(), 0);

    // Release 0.4.0 refuses any other key after a rollback.
    drop((export, later_export, audit));
    let position: toml::Table =
        workspace.read_file("stream/position-group-0.toml").parse().unwrap();
    let keys = std::collections::BTreeSet::from_iter(position.keys().map(String::as_str));
    assert_eq!(keys, ["first_height", "header_digest", "last_height", "outputs"].into());

    // A range is incomplete without the group that has the shard.
    let end_time = format_current_time();
    export_rows(&workspace, node, &format!("trades --to {end_time}"));
    cluster.stop().unwrap();
    let directory = cluster.nodes[0].data_directory().join(format!("group-{group}"));
    std::fs::remove_dir_all(directory).unwrap();
    let command = format!("export trades -o range --to {end_time} {config}");
    workspace.assert_error(&command, 1, "its shards may have moved there");
}
