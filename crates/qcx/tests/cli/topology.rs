//! Gateways and nodes follow the topology file.

use crate::harness::*;
use qcx_cluster::reserve_ports;
use serde_json::{Value, json};
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

fn wait_for_health(workspace: &Workspace, address: &str, expected: &str) {
    let token = workspace.read_file("qcx-local/gateway/account-1.token");
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let request = agent.get(format!("http://{address}/v1/health"));
        let health = (request.header("Authorization", format!("Bearer {}", token.trim())).call())
            .and_then(|mut response| response.body_mut().read_to_string())
            .map(|body| body.parse::<Value>().unwrap());
        if health.as_ref().is_ok_and(|health| health["status"] == expected) {
            return;
        }
        assert!(Instant::now() < deadline, "health is {health:?}; expected {expected}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn gateway_follows_a_changed_topology() {
    let (workspace, ports) = (Workspace::start_funded_cluster(), reserve_ports(2).unwrap());
    let address = ports[0].address.to_string();
    workspace.run_command(&format!(
        "gateway init --account 1 --listen {address} --fix-listen 127.0.0.1:0"
    ));
    let path = workspace.get_path("qcx-local/topology.toml");
    let topology = qcx_config::load_topology(&path).unwrap();
    let mut outdated = topology.clone();
    outdated.nodes[0].client_address = ports[1].address.to_string();
    qcx_config::save_topology(&path, &outdated).unwrap();
    let gateway = workspace.start_stream("gateway");
    gateway.assert_next(json!({"http_address": address}));
    wait_for_health(&workspace, &address, "degraded");
    qcx_config::save_topology(&path, &topology).unwrap();
    wait_for_health(&workspace, &address, "healthy");
}

#[test]
fn node_survives_a_reload_signal_while_it_reads_its_configuration() {
    let mut workspace = Workspace::start_cluster();
    let node = &mut workspace.cluster.as_mut().unwrap().nodes[0];
    node.stop().unwrap();
    let (config, fifo_path) =
        (std::fs::read(node.config_path()).unwrap(), node.directory.join("fifo.toml"));
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    let mut command = workspace.create_command("node --config");
    let process = ChildGuard(command.arg(&fifo_path).stderr(Stdio::null()).spawn().unwrap());
    // This returns once the node has opened the FIFO.
    let mut fifo = std::fs::File::create(&fifo_path).unwrap();
    let kill_command = format!("kill -HUP {}", process.0.id());
    assert!(Command::new("sh").args(["-c", &kill_command]).status().unwrap().success());
    fifo.write_all(&config).unwrap();
    drop(fifo);
    workspace.cluster.as_mut().unwrap().nodes[1].stop().unwrap();
    workspace.run_command("deposit 1 BTC -a 1");
}
