//! Trades through the SDK while nodes stop, restart, move and lose their disks.

use crate::fixture::{TestCluster, Trader, fetch_endpoint, wait_until};
use qcx_client::Wait;
use qcx_protocol::{GroupId, OPERATOR_COUNT};

#[test]
fn restart_of_all_nodes_keeps_fills_and_original_receipts() {
    let mut cluster = TestCluster::start(|_| {});
    let mut traders = ["A0-USD", "A1-USD"].map(|name| Trader::register(&cluster, name));
    let originals = traders.each_mut().map(Trader::execute_trade);
    cluster.nodes = Default::default();
    (0..OPERATOR_COUNT).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready();
    for (mut trader, original) in traders.into_iter().zip(originals) {
        let pending = trader.buyer.submit_event(trader.pair.shard, original.event().clone());
        let resubmitted = pending.wait().unwrap();
        assert_eq!(resubmitted.sequence(), original.sequence());
        assert_eq!(resubmitted.outcome(), original.outcome());
        trader.execute_trade();
        trader.assert_balance();
    }
}

#[test]
fn rolling_restart_fails_and_duplicates_no_order() {
    let mut cluster = TestCluster::start(|_| {});
    Trader::register(&cluster, "A0-USD").trade_during(|| {
        for index in 0..OPERATOR_COUNT {
            cluster.stop_node(index);
            cluster.start_node(index);
            cluster.wait_until_ready();
        }
    });
}

#[test]
fn node_on_an_empty_directory_rejoins_and_carries_the_quorum() {
    let mut cluster = TestCluster::start(|_| {});
    let mut trader = Trader::register(&cluster, "A0-USD");
    wait_until("a checkpoint exists", || {
        let pending: Vec<_> = (0..200).flat_map(|_| trader.submit_trade()).collect();
        pending.into_iter().for_each(|pending| drop(pending.wait().unwrap()));
        cluster.get_node(0).get_status().groups[0].checkpoints.height > 0
    });
    trader.trade_during(|| {
        cluster.nodes[2] = None;
        std::fs::remove_dir_all(&cluster.configs[2].data_directory).unwrap();
        cluster.start_node(2);
        cluster.wait_until_ready();
        cluster.nodes[0] = None;
    });
    assert_eq!(cluster.get_node(2).get_status().groups[0].history.missing_batch_count, 0);
}

#[test]
fn node_that_backfills_history_serves_but_is_not_ready() {
    let mut cluster = TestCluster::start(|_| {});
    let mut trader = Trader::register(&cluster, "A0-USD");
    wait_until("a checkpoint exists", || {
        let pending: Vec<_> = (0..200).flat_map(|_| trader.submit_trade()).collect();
        pending.into_iter().for_each(|pending| drop(pending.wait().unwrap()));
        cluster.get_node(2).get_status().groups[0].checkpoints.height > 0
    });
    cluster.stop_node(2);
    // The checkpoint stays, because a node on an empty disk may replay a short chain with no gap.
    for entry in cluster.configs[2].get_group_directory(GroupId(0)).read_dir().unwrap() {
        let path = entry.unwrap().path();
        let extension = path.extension().and_then(|extension| extension.to_str());
        if matches!(extension, Some("open" | "history" | "index")) {
            std::fs::remove_file(path).unwrap();
        }
    }
    let default_config = cluster.configs[2].clone();
    // A full disk suspends the backfill.
    cluster.configs[2].replica.history.min_free_bytes = u64::MAX;
    cluster.start_node(2);
    wait_until("the node serves with a gap in history", || {
        let status = cluster.get_node(2).get_status();
        assert!(!status.is_ready, "{:?}", status.groups[0]);
        status.is_serving() && status.groups[0].history.missing_batch_count > 0
    });
    assert!(fetch_endpoint(default_config.status_listen_address, "/ready").is_err());
    cluster.stop_node(2);
    cluster.configs[2] = default_config;
    cluster.start_node(2);
    cluster.wait_until_ready();
    let history = cluster.get_node(2).get_status().groups.remove(0).history;
    assert!(history.missing_batch_count == 0 && history.backfilled_batch_count > 0, "{history:?}");
}

#[test]
fn topology_reload_reaches_a_moved_peer_and_rejects_an_invalid_file() {
    let mut cluster = TestCluster::start(|_| {});
    let port = qcx_cluster::reserve_ports(1).unwrap().remove(0);
    cluster.stop_node(3);
    cluster.configs[3].peer_listen_address = port.address;
    cluster.start_node(3);
    std::fs::write(&cluster.configs[0].topology_file, "nodes = []").unwrap();
    let error = cluster.get_node(0).reload_topology().unwrap_err();
    assert!(error.to_string().contains("no node of operator 1 hosts group 0"), "{error}");
    assert!(!cluster.get_node(3).get_status().is_ready);
    cluster.save_topology();
    cluster.nodes.iter().flatten().for_each(|node| node.reload_topology().unwrap());
    cluster.wait_until_ready();
    Trader::register(&cluster, "A1-USD").trade_during(|| cluster.stop_node(1));
}

#[test]
fn two_lost_disks_halt_the_group_until_one_is_recovered() {
    let mut cluster = TestCluster::start(|_| {});
    let mut trader = Trader::register(&cluster, "A0-USD");
    trader.execute_trade();
    let original_directory = cluster.configs[3].data_directory.clone();
    cluster.nodes[2..].fill_with(|| None);
    for index in [2, 3] {
        cluster.configs[index].data_directory.set_file_name("empty");
        cluster.start_node(index);
    }
    let get_group = |index| cluster.get_node(index).get_status().groups.remove(0);
    let pending = trader.submit_trade();
    wait_until("a request is pending and all peers are connected", || {
        get_group(0).ordering.pending_request_count > 0
            && [2, 3].iter().all(|&index| cluster.sum_metric(index, "qcx_peer_connected") == 12.0)
    });
    // A halted group produces no event to wait for, so this observes 40 recovery heartbeats.
    for _ in 0..40 {
        std::thread::sleep(std::time::Duration::from_millis(50));
        assert!(!get_group(2).ordering.is_voting && !get_group(3).ordering.is_voting);
        assert!(get_group(0).execution.executed_event_count <= 6, "the second trade executed");
    }
    cluster.stop_node(3);
    cluster.configs[3].data_directory = original_directory;
    cluster.start_node(3);
    cluster.wait_until_ready();
    pending.into_iter().for_each(|pending| drop(pending.wait().unwrap()));
    trader.assert_balance();
}
