//! Configuration errors, the data directory's guards, and failing stages.

use crate::fixture::{TestCluster, fetch_endpoint, wait_until};
use qcx_node::{Node, NodeConfig, StageWrapper, initialize};
use qcx_protocol::{GroupId, Timestamp};
use qcx_replica::wal_writer::WalInput;
use qcx_replica::{Effect, Outbox, Replica, ReplicaContext, Stage};
use signal_hook::consts::{SIGHUP, SIGTERM};
use signal_hook::low_level::raise;

#[track_caller]
fn assert_error<T>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    let message = result.err().expect("the call fails").to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn invalid_configuration_file_is_refused_with_its_cause() {
    let cluster = TestCluster::create();
    let path = cluster.directory.path().join("node.toml");
    let example = include_str!("../../../../deploy/node.toml");
    std::fs::write(&path, example).unwrap();
    assert_eq!(NodeConfig::load(&path).unwrap().genesis_file, path.with_file_name("genesis.toml"));
    assert!(NodeConfig::load(&path).unwrap().archive.is_some());
    for (text, expected) in [
        (format!("group = [0]\n{example}"), "line 1: unknown field `group`"),
        (example.replace("/var/lib/qcx", ""), "data_directory is empty"),
        (format!("{example}[replica.history]\nsize = 1"), "unknown field `size`"),
        (format!("{example}[threads]\nfrontend_count = 0"), "expected a nonzero"),
        (format!("{example}[network]\npeer_timeout_ms = 0"), "network.peer_timeout_ms is 0"),
    ] {
        std::fs::write(&path, text).unwrap();
        assert_error(NodeConfig::load(&path), expected);
    }
}

#[test]
fn keys_and_groups_must_match_the_genesis() {
    let cluster = TestCluster::create();
    let [config, other, ..] = cluster.configs.clone();
    let (signing_key_file, tls_key_file) = (config.tls_key_file.clone(), other.tls_key_file);
    assert_error(
        Node::start(NodeConfig { signing_key_file, ..config.clone() }),
        "no operator's signing_key",
    );
    assert_error(
        Node::start(NodeConfig { tls_key_file, ..config.clone() }),
        "not the tls_key of operator-0",
    );
    assert_error(Node::start(NodeConfig { groups: vec![GroupId(2)], ..config }), "group 2");
}

#[test]
fn operator_with_several_nodes_must_select_groups() {
    let cluster = TestCluster::create();
    let config = NodeConfig { groups: Vec::new(), ..cluster.configs[0].clone() };
    let mut topology = qcx_config::load_topology(&config.topology_file).unwrap();
    let mut second_node = topology.nodes[0].clone();
    second_node.groups = topology.nodes[0].groups.split_off(1);
    topology.nodes.push(second_node);
    qcx_config::save_topology(&config.topology_file, &topology).unwrap();
    assert_error(Node::start(config), "operator 0 has 2 nodes");
}

#[test]
fn data_directory_has_one_initialization_one_process_and_one_owner() {
    let mut cluster = TestCluster::create();
    let [config, other, ..] = cluster.configs.clone();
    initialize(&config).unwrap();
    assert_error(initialize(&config), "initialized only once");
    cluster.start_node(0);
    assert_error(Node::start(config.clone()), "locked by another process");
    let peer_listen_address = config.peer_listen_address;
    assert_error(Node::start(NodeConfig { peer_listen_address, ..other.clone() }), "cannot listen");
    cluster.stop_node(0);
    let data_directory = config.data_directory;
    assert_error(Node::start(NodeConfig { data_directory, ..other }), "belongs to operator 0");
}

/// Replaces the log stage. Its first `poll` calls the function.
#[derive(Clone, Copy)]
struct FailingLog(fn(&mut Outbox));

impl Stage for FailingLog {
    type Input = WalInput;

    fn handle(&mut self, _: WalInput, _: Timestamp, _: &mut Outbox) {}

    fn poll(&mut self, _: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.0(outbox);
        None
    }
}

impl StageWrapper for FailingLog {
    fn wrap_replica(&mut self, _: &ReplicaContext, replica: Replica) -> Replica {
        Replica { log: Box::new(*self), ..replica }
    }
}

#[test]
fn halt_or_panic_of_a_stage_stops_the_node() {
    for (mut stage, expected) in [
        (FailingLog(|outbox| outbox.push(Effect::Halt("fsync failed".into()))), "fsync failed"),
        (FailingLog(|_| panic!("broken invariant")), "panicked: broken invariant"),
    ] {
        let cluster = TestCluster::create();
        let node = Node::start_with_wrapper(cluster.configs[0].clone(), &mut stage).unwrap();
        wait_until("the node has failed", || node.has_failed());
        assert_error(node.stop(), expected);
    }
}

/// Signal handlers belong to the process, so no other test may call `run`.
#[test]
fn sighup_reloads_the_topology_and_sigterm_stops_the_node() {
    let mut cluster = TestCluster::start(|_| {});
    let port = qcx_cluster::reserve_ports(1).unwrap().remove(0);
    cluster.nodes[..2].fill_with(|| None);
    cluster.configs[1].peer_listen_address = port.address;
    cluster.start_node(1);
    let config = cluster.configs[0].clone();
    let status_address = config.status_listen_address;
    let thread = std::thread::spawn(|| qcx_node::run(config));
    wait_until("the node is ready", || fetch_endpoint(status_address, "/ready").is_ok());
    cluster.save_topology();
    raise(SIGHUP).unwrap();
    wait_until("the moved peer connects", || cluster.sum_metric(0, "qcx_peer_connected") == 12.0);
    raise(SIGTERM).unwrap();
    thread.join().unwrap().unwrap();
}
