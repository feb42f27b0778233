use crate::harness::*;
use qcx_client::Client;
use qcx_cluster::{Node, reserve_ports};
use serde_json::json;

/// Stops the detached nodes even if the test fails.
struct ClusterGuard<'a>(&'a Workspace);

impl Drop for ClusterGuard<'_> {
    fn drop(&mut self) {
        let _ = self.0.create_command("cluster down").output();
    }
}

#[test]
fn the_demo_trades_without_one_node_and_deletes_its_files() {
    let workspace = Workspace::new();
    let directory = tempfile::tempdir().unwrap();
    let output = workspace.create_command("demo").env("TMPDIR", directory.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let expected =
        "filled 0.5 at 64000\n  completely filled\nCertified by operator-1, operator-2, operator-3";
    assert!(text.contains(expected), "{text}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_loaded_cluster_keeps_its_state_from_down_to_up() {
    let workspace = Workspace::new();
    let _guard = ClusterGuard(&workspace);
    workspace.assert_result("cluster up --cells 2", json!({"node_count": 8}));
    let status = workspace.run_command("cluster status");
    assert_includes(&status["nodes"], json!(vec![json!({"state": "ready"}); 8]));
    assert!(status["operators"][3]["leader_delay_us"].is_u64());

    workspace.run_command("deposit 50 USD --pair SOL-USD -a 2");
    workspace.write_file("deposits.csv", "account,shard,asset,amount\n1,1,SOL,10\n2,1,USD,1000\n");
    let orders = "time_us,account,pair,action,order_id,side,price,quantity,time_in_force,target_id
-1,1,SOL-USD,place,1,sell,150,5,gtc,
0,2,SOL-USD,place,1,buy,151,2,ioc,
900,2,SOL-USD,cancel,2,,,,,1
";
    workspace.write_file("orders.csv", orders.replace("151", "151.001"));
    workspace.assert_error("load --workload .", 1, "orders.csv, line 3: price");
    workspace.write_file("orders.csv", orders);
    for resubmitted_count in [0, 2] {
        workspace.assert_result(
            "load --workload . --clients 2 --threads 1",
            json!({"events_certified": 2, "events_resubmitted": resubmitted_count}),
        );
    }

    workspace.run_command("cluster down");
    assert_eq!(workspace.run_expecting("cluster status", 6)["nodes"][0]["state"], "stopped");
    workspace.assert_error("book SOL-USD", 6, "qcx cluster up");
    workspace.assert_error("cluster up --groups 1", 1, "already holds a cluster");
    workspace.run_command("cluster up");
    let balances =
        json!([{"asset": "USD", "available": "750"}, {"asset": "SOL", "available": "2"}]);
    workspace.assert_result("balance -a 2", json!({"balances": balances}));
}

#[test]
fn a_shard_without_a_quorum_is_unavailable_and_a_wiped_node_restores_it() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.nodes[0].wipe().unwrap();
    cluster.nodes[1].pause().unwrap();
    workspace.assert_error(
        "order sell 2 BTC-USD -p 100 -a 1 --timeout 1s",
        6,
        "operator 1 at 127.0.0.1",
    );

    cluster.nodes[1].resume().unwrap();
    cluster.start().unwrap();
    cluster.nodes[3].kill().unwrap();
    workspace.assert_result(
        "order sell 2 BTC-USD -p 100 -a 1",
        json!({"status": "open", "signers": ["operator-0", "operator-1", "operator-2"]}),
    );
}

#[test]
fn an_order_in_a_partition_has_an_unknown_outcome_and_executes_once_when_repeated() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let changes = workspace.start_stream("watch book BTC-USD");
    changes.assert_next(json!({"asks": []}));
    let (mut partitioned, closed_ports) = (cluster.topology.clone(), reserve_ports(4).unwrap());
    for (node, port) in partitioned.nodes.iter_mut().zip(&closed_ports) {
        node.peer_address = port.address.to_string();
    }
    let restart_nodes = |nodes: &mut [Node], topology| {
        nodes.iter_mut().try_for_each(Node::kill).unwrap();
        nodes.iter().try_for_each(|node| node.override_topology(topology)).unwrap();
        nodes.iter_mut().try_for_each(Node::start).unwrap();
    };

    restart_nodes(&mut cluster.nodes, &partitioned);
    let client = Client::new(&cluster.genesis, &cluster.topology, Default::default()).unwrap();
    client.with_timeout(TIMEOUT).wait_until_ready().unwrap();
    let order = "order sell 1 BTC-USD -p 100 -a 1";
    // An order is not sent without its pair's current listing. A withdrawal needs no read.
    workspace.run_expecting(&format!("{order} --timeout 3s"), 6);
    let withdrawal = "withdraw 0.25 BTC --to address -a 1";
    let [id, withdrawal_id] = [&format!("{order} --id 5"), withdrawal].map(|command| {
        workspace.run_expecting(&format!("{command} --timeout 3s"), 4)["error"]["id"].take()
    });

    restart_nodes(&mut cluster.nodes, &cluster.topology);
    workspace.assert_result(&format!("{order} --id {id}"), json!({"status": "open"}));
    workspace.assert_result("orders -a 1", json!({"open_orders": [{"id": id}]}));
    changes.assert_next(json!({"asks": [{"quantity": "1"}]}));
    workspace.run_command(&format!("{withdrawal} --id {withdrawal_id}"));
    workspace.assert_result("balance -a 1", json!({"balances": [{"available": "0.75"}]}));
}

#[test]
fn order_that_was_sent_before_an_outage_has_an_unknown_outcome() {
    use std::io::{BufRead, BufReader};
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    let restart_cluster = |cluster: &mut qcx_cluster::Cluster, min_free_bytes: i64| {
        let setting = format!("replica.history.min_free_bytes = {min_free_bytes}").parse().unwrap();
        cluster.stop().unwrap();
        cluster.nodes.iter().try_for_each(|node| node.override_config(&setting)).unwrap();
        cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
    };
    // Nodes with a full disk answer the read of the listing, and refuse the order.
    restart_cluster(&mut cluster, i64::MAX);
    workspace.run_command("markets");
    let order = "order sell 1 BTC-USD -p 100 -a 1";
    let mut command = workspace.create_command(&format!("{order} --timeout 15s"));
    let mut process = ChildGuard(command.stderr(std::process::Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(process.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let notice = lines.next().unwrap();
    let id = notice.strip_prefix("Waiting for the receipt of ID ").expect(&notice);
    cluster.nodes.iter_mut().try_for_each(Node::kill).unwrap();
    let error = String::from_iter(lines);
    assert!(
        error.contains("no receipt arrived") && error.contains(&format!("--id {id}")),
        "{error}"
    );
    assert_eq!(process.0.wait().unwrap().code(), Some(4));

    restart_cluster(&mut cluster, 0);
    for _ in 0..2 {
        workspace.assert_result(&format!("{order} --id {id}"), json!({"status": "open"}));
    }
    workspace.assert_result("balance -a 1", json!({"balances": [{"available": "1"}]}));
}
