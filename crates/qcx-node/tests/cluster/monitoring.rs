//! The HTTP endpoints, and the alert rules and the dashboard against a real Prometheus.

use crate::fixture::{TIMEOUT, TestCluster, Trader, fetch_endpoint, wait_until};
use qcx_cluster::reserve_ports;
use qcx_node::NodeStatus;
use std::fs;
use std::io::Read;
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};

const RULES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana-dashboard.json");

#[test]
fn endpoints_follow_trading_and_the_loss_of_quorum() {
    let mut cluster = TestCluster::start(|_| {});
    let address = cluster.configs[1].status_listen_address;
    Trader::register(&cluster, "A0-USD").execute_trade();
    wait_until("six events are counted", || cluster.sum_metric(1, "qcx_executed_events") == 6.0);
    let status: NodeStatus =
        serde_json::from_str(&fetch_endpoint(address, "/status").unwrap()).unwrap();
    assert_eq!((status.operator_name.as_str(), status.groups.len()), ("operator-1", 2));
    assert!(
        status.memory_bytes > 0 && status.threads.iter().any(|thread| thread.name == "ordering-1")
    );
    let min_free_bytes = cluster.configs[1].replica.history.min_free_bytes;
    assert_eq!(status.disk_free_bytes, Some(status.disk_headroom_bytes.unwrap() + min_free_bytes));
    for name in ["qcx_disk_free_bytes", "qcx_disk_headroom_bytes"] {
        assert!(cluster.sum_metric(1, name) > 0.0, "{name}");
    }
    assert!(fetch_endpoint(address, "/ready").is_ok());
    cluster.nodes[2..].fill_with(|| None);
    wait_until("the node is not ready", || fetch_endpoint(address, "/ready").is_err());
    assert!(fetch_endpoint(address, "/health").is_ok());
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Every query of the dashboard must return a series.
fn check_dashboard_queries(prometheus_address: SocketAddr) {
    let dashboard: serde_json::Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"]
            .as_str()
            .unwrap()
            .replace("$instance", ".*")
            .replace("$__rate_interval", "1m");
        wait_until(&format!("{query} returns a series"), || {
            let server = format!("http://{prometheus_address}");
            let output =
                Command::new("promtool").args(["query", "instant", &server, &query]).output();
            String::from_utf8(output.unwrap().stdout).unwrap().contains("=>")
        });
    }
}

#[test]
#[ignore = "needs prometheus and promtool; .ci/checks/deploy runs it"]
fn prometheus_accepts_the_metrics_and_raises_alerts() {
    let mut cluster = TestCluster::start(|_| {});
    let directory = cluster.directory.path().to_owned();
    let metrics = fetch_endpoint(cluster.configs[0].status_listen_address, "/metrics").unwrap();
    let rules = fs::read_to_string(RULES_PATH).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("qcx_")) {
        let is_exported = metrics.lines().any(|line| line.split(['{', ' ']).next() == Some(name));
        assert!(is_exported, "alerts.yml uses {name}, which the node does not export");
    }
    fs::write(directory.join("metrics.txt"), metrics).unwrap();
    let input = fs::File::open(directory.join("metrics.txt")).unwrap();
    assert!(
        Command::new("promtool")
            .args(["check", "metrics"])
            .stdin(input)
            .status()
            .unwrap()
            .success()
    );

    let targets = cluster.configs.each_ref().map(|config| config.status_listen_address);
    let config = serde_json::json!({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [RULES_PATH],
        "scrape_configs": [{"job_name": "qcx", "static_configs": [{"targets": targets}]}],
    });
    fs::write(directory.join("prometheus.yml"), config.to_string()).unwrap();
    let port = reserve_ports(1).unwrap().remove(0);
    let mut command = Command::new("prometheus");
    command.current_dir(&directory).stderr(Stdio::null());
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
    let _server =
        KillOnDrop(command.arg(format!("--web.listen-address={}", port.address)).spawn().unwrap());
    check_dashboard_queries(port.address);
    cluster.stop_node(3);
    wait_until("the alerts are active", || {
        fetch_endpoint(port.address, "/api/v1/alerts").is_ok_and(|alerts| {
            alerts.contains("QcxNodeDown") && alerts.contains("QcxPeerUnreachable")
        })
    });
    assert!(!fetch_endpoint(port.address, "/api/v1/rules").unwrap().contains("\"health\":\"err\""));
}

#[test]
fn idle_connections_are_closed_to_make_room_for_a_request() {
    let mut cluster = TestCluster::create();
    cluster.start_node(0);
    let address = cluster.configs[0].status_listen_address;
    let mut sockets = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    assert!(fetch_endpoint(address, "/health").is_ok());
    sockets[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(sockets[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn idle_node_is_ready_only_while_writes_to_its_data_directory_complete() {
    let cluster = TestCluster::start(|_| {});
    let (directory, node) = (&cluster.configs[0].data_directory, cluster.get_node(0));
    let renamed_directory = directory.with_extension("renamed");
    fs::rename(directory, &renamed_directory).unwrap();
    wait_until("the node is not ready", || !node.get_status().is_ready);
    assert!(!node.has_failed());
    fs::rename(&renamed_directory, directory).unwrap();
    cluster.wait_until_ready();
}

#[test]
fn report_reads_no_thread_of_another_node() {
    let cluster = TestCluster::start(|_| {});
    let threads = cluster.get_node(0).get_status().threads;
    assert_eq!(threads.iter().filter(|thread| thread.name == "accept-peers").count(), 1);
}
