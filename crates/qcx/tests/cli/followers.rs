//! Followers copy, verify and serve history without a seat.

use crate::backup::{archive_first_segments, place_orders, start_cluster};
use crate::committee::{propose_change, rotate_keys};
use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use crate::history::{resume_backfill, wait_for_status};
use crate::reports::export_rows;
use qcx_cluster::{Cluster, Node};
use qcx_protocol::topology::FollowerAddress;
use qcx_protocol::{GroupId, codec};
use qcx_replica::shard_move::FinalState;
use qcx_storage::DirectoryDisk;
use serde_json::{Value, json};
use std::time::{Duration, Instant};

const FOLLOWER_FILE: &str = "qcx-local/followers.toml";

fn authorize_follower(workspace: &Workspace, key_file: &str) {
    let key = workspace.run_command(&format!("keygen --show {key_file}"))["public_key"].take();
    workspace.write_file(FOLLOWER_FILE, format!("[[followers]]\nname = 'copy'\ntls_key = {key}"));
}

fn create_follower(workspace: &Workspace, cluster: &mut Cluster, settings: &str) -> Node {
    workspace.generate_key("follower.key");
    let key_path = workspace.get_path("follower.key");
    cluster.create_follower("follower", &key_path, settings.parse().unwrap()).unwrap()
}

fn start_follower(workspace: &Workspace, cluster: &mut Cluster, settings: &str) -> Node {
    let mut follower = create_follower(workspace, cluster, settings);
    authorize_follower(workspace, "follower.key");
    follower.start().unwrap();
    follower.wait_until_ready(TIMEOUT).unwrap();
    follower
}

/// Makes `follower` the only one in the clients' topology.
fn list_follower(workspace: &Workspace, cluster: &mut Cluster, follower: &Node) {
    let key = qcx_config::KeyFile::load(&workspace.get_path("follower.key")).unwrap();
    cluster.topology.followers = vec![FollowerAddress {
        groups: follower.info.groups.clone(),
        client_address: follower.info.client_address.to_string(),
        tls_key: key.public_key(),
    }];
    qcx_config::save_topology(&cluster.directory.join("topology.toml"), &cluster.topology).unwrap();
}

fn wait_for_height(node: &Node, height: &Value) -> Value {
    wait_for_status(node, |status| {
        status["is_ready"] == true
            && status["history"]["archived_height"].as_u64() >= height.as_u64()
    })
}

fn deposit_coin(workspace: &Workspace) -> Value {
    workspace.run_command("deposit 1 BTC -a 1")["height"].take()
}

fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "no {description} within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn count_delivered_leaves(node: &Node) -> u64 {
    let body = qcx_cluster::fetch_endpoint(&node.info.status_address.to_string(), "/status");
    let status: qcx_node::NodeStatus = serde_json::from_str(&body.unwrap()).unwrap();
    status.frontends.iter().map(|frontend| frontend.delivered_leaf_count).sum()
}

#[test]
fn follower_of_one_source_starts_from_a_checkpoint_and_survives_crashes() {
    let (workspace, mut cluster) = start_cluster();
    archive_first_segments(&workspace, &mut cluster);
    // The source cannot read its first batches, so the follower can only start from a checkpoint.
    std::fs::rename(workspace.get_path("archive"), workspace.get_path("unmounted")).unwrap();
    let mut follower = create_follower(&workspace, &mut cluster, "sources = [2]");
    authorize_follower(&workspace, "follower.key");
    follower.start().unwrap();
    wait_until("checkpoint", || {
        deposit_coin(&workspace);
        wait_for_status(&follower, Value::is_object)["state"] == "backfilling"
    });
    resume_backfill(&workspace);
    let status = wait_for_height(&follower, &deposit_coin(&workspace));
    assert_ne!(status["checkpoints"]["installed_count"], 0);
    assert_ne!(status["history"]["backfilled_batch_count"], 0);

    cluster.nodes[2].kill().unwrap();
    wait_for_status(&follower, |status| status["state"] == "not_ready");
    let config = format!("--config {}", follower.config_path().display());
    assert_eq!(
        workspace.run_expecting(&format!("doctor {config}"), 6)["problems"][0]["cause"],
        "unreachable"
    );
    follower.kill().unwrap();
    deposit_coin(&workspace);
    cluster.start().unwrap();
    follower.start().unwrap();
    let height = deposit_coin(&workspace);
    wait_for_height(&follower, &height);
    wait_for_height(&cluster.nodes[0], &height);
    workspace.run_command(&format!("audit {config}"));
    let [rows, expected] = [&follower, &cluster.nodes[0]]
        .map(|node| export_rows(&workspace, node, &format!("--to-height {height}")));
    assert_eq!(rows, expected);
    workspace.run_command(&format!("backup backups {config}"));
    workspace.assert_error(&format!("init {config}"), 1, "has no seat");
}

#[test]
fn follower_gets_history_only_while_followers_toml_lists_it() {
    let (workspace, mut cluster) = start_cluster();
    let mut follower = create_follower(&workspace, &mut cluster, "sources = [0, 3]");
    follower.start().unwrap();
    wait_until("refusal", || cluster.nodes[0].read_log_tail().contains("handshake failed"));
    assert_eq!(wait_for_status(&follower, Value::is_object)["ordering"]["committed_height"], 0);
    authorize_follower(&workspace, "follower.key");
    wait_for_height(&follower, &deposit_coin(&workspace));
    std::fs::remove_file(workspace.get_path(FOLLOWER_FILE)).unwrap();
    wait_for_status(&follower, |status| status["connected_peers"] == json!([]));
    let height = deposit_coin(&workspace);
    let status = wait_for_status(&follower, |status| status["state"] == "not_ready");
    assert!(status["ordering"]["committed_height"].as_u64() < height.as_u64());
}

#[test]
fn retired_key_is_refused_although_followers_toml_lists_it() {
    let (mut workspace, cluster) = start_cluster();
    workspace.cluster = Some(cluster);
    let key_file = "qcx-local/keys/operator-0-tls.key";
    let key_path = workspace.get_path(key_file);
    authorize_follower(&workspace, key_file);
    rotate_keys(&mut workspace, "next", 0);
    let cluster = workspace.cluster.as_mut().unwrap();
    let mut follower =
        cluster.create_follower("retired", &key_path, toml::toml!(sources = [0])).unwrap();
    follower.start().unwrap();
    // The source has restarted since the change, and its peers have only current keys.
    wait_until("refusal", || cluster.nodes[0].read_log_tail().contains("handshake failed"));
    assert_eq!(wait_for_status(&follower, Value::is_object)["connected_peers"], json!([]));
}

#[test]
fn follower_of_one_source_learns_the_new_keys_of_that_source() {
    let (mut workspace, mut cluster) = start_cluster();
    let mut follower = start_follower(&workspace, &mut cluster, "sources = [0]");
    // The follower must not see the operators' committee.toml.
    follower.stop().unwrap();
    std::fs::create_dir(workspace.get_path("own")).unwrap();
    let genesis_path = workspace.get_path("own/genesis.toml");
    std::fs::copy(workspace.get_path("qcx-local/genesis.toml"), &genesis_path).unwrap();
    follower.override_config(&format!("genesis_file = {genesis_path:?}").parse().unwrap()).unwrap();
    workspace.cluster = Some(cluster);
    rotate_keys(&mut workspace, "next", 0);
    follower.start().unwrap();
    let status = wait_for_height(&follower, &deposit_coin(&workspace));
    assert_eq!(status["ordering"]["epoch"], 1);
}

#[test]
fn follower_refuses_an_operator_key_a_voter_directory_and_invalid_sources() {
    let (workspace, mut cluster) = start_cluster();
    let follower = create_follower(&workspace, &mut cluster, "seat = 0");
    cluster.stop().unwrap();
    let original = std::fs::read(follower.config_path()).unwrap();
    for (setting, expected) in [
        ("follower.sources = [1]", "two or three of the other seats"),
        ("follower.sources = [0, 1]", "two or three of the other seats"),
        ("tls_key_file = '../../keys/operator-1-tls.key'", "remove [follower] to take that seat"),
        ("data_directory = '../node-0/data'", "holds a voter's write-ahead log"),
        ("data_directory = '../node-1/data'", "belongs to operator 1"),
    ] {
        std::fs::write(follower.config_path(), &original).unwrap();
        follower.override_config(&setting.parse().unwrap()).unwrap();
        let command = format!("node --config {}", follower.config_path().display());
        workspace.assert_error(&command, 1, expected);
    }
}

#[test]
fn clients_take_feeds_and_outcomes_from_a_follower_and_from_the_voters_while_it_is_paused() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..4, false);
    let mut follower = start_follower(&workspace, &mut cluster, "sources = [0, 1, 2]");
    list_follower(&workspace, &mut cluster, &follower);
    let changes = workspace.start_stream("watch changes BTC-USD --from 1");
    let mut number = 3;
    (1..=number).for_each(|index| changes.assert_next(json!({"feed_index": index})));
    let mut place_and_watch = || {
        number += 1;
        place_orders(&workspace, number..number + 1, false);
        changes.assert_next(json!({"feed_index": number}));
    };
    wait_until("delivery by the follower", || {
        place_and_watch();
        count_delivered_leaves(&follower) > 0
    });
    let count_lookups =
        || wait_for_status(&follower, Value::is_object)["history"]["lookup_count"].take();
    let initial_count = count_lookups();
    wait_until("lookup at the follower", || {
        place_orders(&workspace, 1..2, true);
        count_lookups() != initial_count
    });
    follower.pause().unwrap();
    (0..3).for_each(|_| place_and_watch());
    place_orders(&workspace, 1..4, true);
}

#[test]
fn successor_takes_its_seat_with_the_history_that_it_copied_as_a_follower() {
    let (workspace, mut cluster) = start_cluster();
    place_orders(&workspace, 1..20, false);
    propose_change(&workspace, "next", 0);
    authorize_follower(&workspace, "next/tls.key");
    let (key_path, settings) = (workspace.get_path("next/tls.key"), toml::toml!(seat = 0));
    let mut successor = cluster.create_follower("successor", &key_path, settings).unwrap();
    successor.start().unwrap();
    successor.wait_until_ready(TIMEOUT).unwrap();
    for seat in 1..4 {
        let key = format!("qcx-local/keys/operator-{seat}-signing.key");
        workspace.run_command(&format!("committee sign next.json --key {key}"));
    }
    let address = cluster.nodes[1].info.status_address;
    workspace.run_command(&format!("committee submit next.json --node {address}"));
    cluster.nodes[0].kill().unwrap();
    let status = wait_for_height(&successor, &deposit_coin(&workspace));
    assert_eq!(status["ordering"]["epoch"], 1);

    successor.stop().unwrap();
    let mut config: toml::Table = qcx_config::load_toml(&successor.config_path()).unwrap();
    config.remove("follower");
    config.insert("signing_key_file".into(), "../../../next/signing.key".into());
    qcx_config::save_toml(&successor.config_path(), &config).unwrap();
    cluster.topology.nodes[0] = successor.info.to_address();
    qcx_config::save_topology(&cluster.directory.join("topology.toml"), &cluster.topology).unwrap();
    successor.start().unwrap();
    let status = wait_for_status(&successor, |status| status["is_ready"] == true);
    assert_eq!(status["ordering"]["is_voting"], true);
    assert_eq!(status["history"]["backfilled_batch_count"], 0);
    cluster.nodes[3].kill().unwrap();
    place_orders(&workspace, 19..20, true);
    place_orders(&workspace, 20..22, false);
}

#[test]
fn follower_drops_the_batches_that_a_disaster_recovery_has_abandoned() {
    let (workspace, mut cluster) = start_cluster();
    let mut follower = start_follower(&workspace, &mut cluster, "sources = [0, 1]");
    let lost_height = deposit_coin(&workspace);
    place_orders(&workspace, 1..10, false);
    let height = deposit_coin(&workspace);
    cluster.nodes.iter().chain([&follower]).for_each(|node| drop(wait_for_height(node, &height)));
    let config = format!("--config {}", follower.config_path().display());
    let export = format!("export operations --follow --interval 100ms -o stream {config}");
    workspace.start_stream(&export).assert_next(json!({"row_count": 4}));
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    let command = format!("restore backups --group 0 --below-height {lost_height}");
    run_on_nodes(&workspace, &cluster.nodes, &command);
    recover_venue(&workspace, &cluster.nodes);
    cluster.start().unwrap();
    follower.restart().unwrap();
    place_orders(&workspace, 1..20, false);
    wait_for_height(&follower, &deposit_coin(&workspace));
    workspace.run_command(&format!("audit {config}"));
    workspace.assert_error(&export, 1, "as after a disaster recovery");
}

#[test]
fn continuous_export_never_resumes_across_a_recovery() {
    let (workspace, mut cluster) = start_cluster();
    let lost_height = deposit_coin(&workspace);
    place_orders(&workspace, 1..4, false);
    let height = deposit_coin(&workspace);
    cluster.nodes.iter().for_each(|node| drop(wait_for_height(node, &height)));
    let config = format!("--config {}", cluster.nodes[0].config_path().display());
    let commands = ["running", "paused"]
        .map(|name| format!("export operations --follow --interval 100ms -o {name} {config}"));
    let [mut running, mut paused] = commands.each_ref().map(|it| workspace.start_stream(it));
    [&running, &paused].iter().for_each(|stream| stream.assert_next(json!({"row_count": 4})));
    paused.send_signal("STOP");
    cluster.stop().unwrap();
    run_on_nodes(&workspace, &cluster.nodes, "backup backups");
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    let command = format!("restore backups --group 0 --below-height {lost_height}");
    run_on_nodes(&workspace, &cluster.nodes, &command);
    recover_venue(&workspace, &cluster.nodes);
    // The new chain is still shorter than the exported one.
    wait_until("exit", || running.poll_exit_code().is_some());
    workspace.assert_error(&commands[0], 1, "as after a disaster recovery");
    cluster.start().unwrap();
    while deposit_coin(&workspace).as_u64() < height.as_u64().map(|height| height + 50) {}
    paused.send_signal("CONT");
    wait_until("exit", || paused.poll_exit_code().is_some());
    workspace.assert_error(&commands[1], 1, "as after a disaster recovery");
}

#[test]
fn followed_export_resumes_and_writes_each_row_once() {
    let (workspace, mut cluster) = start_cluster();
    let follower = start_follower(&workspace, &mut cluster, "sources = [1]");
    let options =
        format!("--follow --interval 50ms -o stream --config {}", follower.config_path().display());
    let mut rows = std::collections::BTreeMap::new();
    for numbers in [1..4, 4..9, 9..11] {
        place_orders(&workspace, numbers.start..numbers.start + 1, false);
        let stream = workspace.start_stream(&format!("export orders {options}"));
        place_orders(&workspace, numbers.start + 1..numbers.end, false);
        while rows.values().sum::<u64>() < numbers.end - 1 {
            let file = stream.read_next();
            rows.insert(
                file["path"].as_str().unwrap().to_owned(),
                file["row_count"].as_u64().unwrap(),
            );
        }
        workspace.assert_error(&format!("export orders {options}"), 1, "another export");
    }
    let read_rows = |path: &String| {
        let reader = csv::Reader::from_path(workspace.get_path(path)).unwrap();
        reader
            .into_deserialize::<std::collections::BTreeMap<String, String>>()
            .map(|row| json!(row.unwrap()))
    };
    let expected = export_rows(&workspace, &follower, "orders");
    assert_eq!(Vec::from_iter(rows.keys().flat_map(read_rows)), expected);
    workspace.assert_error(&format!("export trades {options}"), 1, "is for orders, csv");
    workspace.assert_error(
        &format!("export balances {options}"),
        1,
        "cannot write the table balances",
    );
}

#[test]
fn follower_of_an_added_group_starts_from_a_copy_of_its_final_states() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    crate::shard_move::start_cell(&workspace, &mut cluster, &[0, 1]);
    workspace.run_command("admin move-shards");
    deposit_coin(&workspace);
    cluster.start().unwrap();
    let mut follower = create_follower(&workspace, &mut cluster, "sources = [0, 2]");
    authorize_follower(&workspace, "follower.key");
    follower.override_config(&"groups = [20000]".parse().unwrap()).unwrap();
    let config = format!("--config {}", follower.config_path().display());
    workspace.assert_error(
        &format!("node {config}"),
        1,
        "Copy 00000000000000.state and any *.recovered",
    );

    let get_path = |node: &Node| node.data_directory().join("group-20000/00000000000000.state");
    std::fs::copy(get_path(&cluster.nodes[4]), get_path(&follower)).unwrap();
    follower.start().unwrap();
    wait_for_height(&follower, &deposit_coin(&workspace));
    workspace.assert_result(&format!("audit {config}"), json!({"groups": [{"event_count": 2}]}));
}

#[test]
fn successor_starts_only_from_final_states_that_two_sources_confirm() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let (group, number) = (GroupId(20_000), 987_654_321_u64);
    workspace.run_command(&format!(
        "order sell 1 BTC-USD -p 100 -a 1 --id {number} --time-in-force ioc"
    ));
    crate::shard_move::start_cell(&workspace, &mut cluster, &[0]);
    workspace.run_command("admin move-shards");
    deposit_coin(&workspace);
    cluster.start().unwrap();
    let mut successor = create_follower(&workspace, &mut cluster, "seat = 3");
    authorize_follower(&workspace, "follower.key");
    successor.override_config(&"groups = [20000]".parse().unwrap()).unwrap();
    let get_directory = |node: &Node| node.data_directory().join("group-20000");
    let source_disk = DirectoryDisk::open_unlocked(get_directory(&cluster.nodes[4])).unwrap();
    let states = FinalState::read_all(&source_disk, group).unwrap();
    let directory = get_directory(&successor);
    let write_states = |states: &[FinalState]| {
        FinalState::write_all(&DirectoryDisk::open(&directory).unwrap(), group, states).unwrap();
    };

    // The state root does not cover the used numbers.
    let mut snapshot = states[0].snapshot.to_vec();
    let [from, to] = [number, number + 1000].map(|value| codec::encode(&value));
    for index in 0..snapshot.len() {
        if snapshot[index..].starts_with(&from) {
            snapshot[index..][..to.len()].copy_from_slice(&to);
        }
    }
    assert_ne!(snapshot, states[0].snapshot);
    write_states(&[FinalState { snapshot: snapshot.into(), ..states[0].clone() }]);
    let command = format!("node --config {}", successor.config_path().display());
    workspace.assert_error(&command, 1, "differs from the files of two sources");
    assert!(directory.join("final-state.unconfirmed").exists());

    write_states(&states);
    successor.start().unwrap();
    wait_for_height(&successor, &deposit_coin(&workspace));
    assert!(!directory.join("final-state.unconfirmed").exists());
}

#[test]
fn outcome_that_only_a_follower_keeps_is_found_after_a_move() {
    let (workspace, mut cluster) = start_cluster();
    let mut follower = start_follower(&workspace, &mut cluster, "sources = [0, 1, 2]");
    crate::retention::approve_retention_height(&workspace, &mut cluster);
    run_on_nodes(&workspace, &cluster.nodes, "prune --delete");
    crate::retention::restart_nodes(&mut cluster.nodes);
    list_follower(&workspace, &mut cluster, &follower);
    crate::shard_move::start_cell(&workspace, &mut cluster, &[0]);
    workspace.run_command("admin move-shards");
    deposit_coin(&workspace);
    // Without the added group, the follower cannot tell whether the key is still valid.
    let order = "order sell 0.01 BTC-USD -p 100 -a 1 --id 1";
    workspace.assert_error(order, 4, "its outcome is pruned. A repetition");

    cluster.start().unwrap();
    follower.stop().unwrap();
    follower.info.groups.push(GroupId(20_000));
    follower.override_config(&"groups = [0, 20000]".parse().unwrap()).unwrap();
    list_follower(&workspace, &mut cluster, &follower);
    let get_path = |node: &Node| node.data_directory().join("group-20000/00000000000000.state");
    std::fs::create_dir(get_path(&follower).parent().unwrap()).unwrap();
    std::fs::copy(get_path(&cluster.nodes[4]), get_path(&follower)).unwrap();
    follower.start().unwrap();
    follower.wait_until_ready(TIMEOUT).unwrap();
    place_orders(&workspace, 1..4, true);
    let changes = workspace.start_stream("watch changes BTC-USD --from 1");
    (1..=20).for_each(|index| changes.assert_next(json!({"feed_index": index})));
}

#[test]
fn followed_export_and_audit_fail_at_a_pruned_height() {
    let (workspace, mut cluster) = start_cluster();
    let config = format!("--config {}", cluster.nodes[0].config_path().display());
    let commands = ["export operations --follow --interval 100ms -o stream", "audit --follow"];
    let mut streams =
        commands.map(|command| workspace.start_stream(&format!("{command} {config}")));
    for stream in &streams {
        stream.read_next();
        stream.send_signal("STOP");
    }
    deposit_coin(&workspace);
    crate::retention::restart_nodes(&mut cluster.nodes);
    deposit_coin(&workspace);
    crate::retention::restart_nodes(&mut cluster.nodes);
    let height = crate::retention::deposit_until_checkpoints_follow(&workspace, &cluster.nodes);
    workspace.run_command(&format!("admin prune-history 0 --below-height {height}"));
    wait_for_status(&cluster.nodes[0], |status| status["history"]["retention_height"] == height);
    run_on_nodes(&workspace, &cluster.nodes[..1], "prune --delete");
    for stream in &mut streams {
        stream.send_signal("CONT");
        wait_until("exit", || stream.poll_exit_code().is_some());
        assert_eq!(stream.poll_exit_code(), Some(1));
    }
    workspace.assert_error(&format!("{} {config}", commands[0]), 1, "is pruned");
}
