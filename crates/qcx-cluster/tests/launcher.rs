//! The directory layout and process control, with `sleep` in the role of the node.
//! `crates/qcx/tests` runs real nodes.

use qcx_cluster::*;
use qcx_protocol::OperatorId;
use qcx_protocol::testing::create_test_genesis;
use std::path::Path;

fn create_spec() -> ClusterSpec {
    let genesis = create_test_genesis(5, 1);
    ClusterSpec::new(genesis.assets, genesis.markets)
}

fn create_cluster(directory: &Path, spec: &ClusterSpec, mode: ProcessMode) -> Cluster {
    let mut cluster = Cluster::create(directory, spec, "true".as_ref(), mode).unwrap();
    let arguments = vec!["-c".into(), "exec sleep 120".into()];
    cluster.nodes[0].command =
        NodeCommand { executable: "sh".into(), arguments, environment: Vec::new() };
    cluster
}

fn open_first_node(directory: &Path) -> Node {
    Cluster::open(directory, "true".as_ref(), ProcessMode::Detached).unwrap().nodes.remove(0)
}

#[test]
fn every_layout_hosts_each_replica_once() {
    for (cell_count, node_count) in [(1, 4), (2, 8), (9, 12)] {
        let directory = tempfile::tempdir().unwrap();
        let spec = ClusterSpec { group_count: 3, cell_count, ..create_spec() };
        let cluster = create_cluster(directory.path(), &spec, ProcessMode::Attached);
        assert_eq!(cluster.nodes.len(), node_count);
        for operator in OperatorId::ALL {
            let nodes = cluster.topology.nodes.iter().filter(|node| node.operator == operator);
            let mut groups: Vec<_> = nodes.flat_map(|node| node.groups.clone()).collect();
            groups.sort();
            assert_eq!(groups, cluster.genesis.list_groups());
        }
    }
}

#[test]
fn overrides_keep_the_other_keys_of_a_table() {
    let directory = tempfile::tempdir().unwrap();
    let config_overrides = "threads.frontend_count = 3".parse().unwrap();
    let spec = ClusterSpec { config_overrides, ..create_spec() };
    let cluster = create_cluster(directory.path(), &spec, ProcessMode::Attached);
    let config: toml::Table = qcx_config::load_toml(&cluster.nodes[3].config_path()).unwrap();
    assert_eq!(config["threads"]["frontend_count"].as_integer(), Some(3));
    assert!(config["threads"]["core_count"].is_integer());
}

#[test]
fn refuses_a_directory_that_is_not_empty() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("genesis.toml"), "").unwrap();
    let result =
        Cluster::create(directory.path(), &create_spec(), "true".as_ref(), ProcessMode::Attached);
    assert!(matches!(result, Err(ClusterError::DirectoryNotEmpty(_))));
}

#[test]
fn an_attached_node_outlives_the_starting_thread_but_not_the_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = create_cluster(directory.path(), &create_spec(), ProcessMode::Attached);
    std::thread::scope(|scope| scope.spawn(|| cluster.nodes[0].start()).join()).unwrap().unwrap();
    assert!(open_first_node(directory.path()).find_pid().unwrap().is_some());
    drop(cluster);
    assert_eq!(open_first_node(directory.path()).find_pid().unwrap(), None);
}

#[test]
fn another_launcher_stops_a_paused_detached_node() {
    let directory = tempfile::tempdir().unwrap();
    create_cluster(directory.path(), &create_spec(), ProcessMode::Detached).nodes[0]
        .start()
        .unwrap();
    let mut node = open_first_node(directory.path());
    assert!(matches!(node.start(), Err(ClusterError::AlreadyRunning { .. })));
    node.pause().unwrap();
    node.stop().unwrap();
    assert!(matches!(node.resume(), Err(ClusterError::NotRunning { .. })));
}

#[test]
fn a_stale_pid_file_names_no_process() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = create_cluster(directory.path(), &create_spec(), ProcessMode::Detached);
    let node = &mut cluster.nodes[0];
    std::fs::write(node.directory.join("node.pid"), std::process::id().to_string()).unwrap();
    assert_eq!(node.find_pid().unwrap(), None);
}

#[test]
fn an_early_exit_is_reported_with_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let mut cluster = create_cluster(directory.path(), &create_spec(), ProcessMode::Attached);
    cluster.nodes[0].command.arguments[1] = "echo address in use >&2; exit 1".into();
    let message = cluster.start().unwrap_err().to_string();
    assert!(message.contains("node-0 exited") && message.contains("address in use"), "{message}");
}
