//! The set-up of a venue in which each party holds only its own private keys.

use crate::harness::*;
use qcx_cluster::{PortReservation, reserve_ports};
use serde_json::json;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Stdio;

const OPERATORS: [&str; 4] = ["alpha", "beta", "gamma", "delta"];

/// Returns the cluster ID. Each operator has three consecutive elements of `ports`.
fn create_venue(workspace: &Workspace, ports: &[PortReservation]) -> String {
    for (name, ports) in OPERATORS.iter().zip(ports.chunks(3)) {
        workspace.run_command(&format!("operator --name {name} --node localhost:1 -o {name}"));
        let descriptor = (workspace.read_file(&format!("{name}/operator.toml")))
            .replace("localhost:1", &ports[0].address.to_string())
            .replace("localhost:2", &ports[1].address.to_string());
        workspace.write_file(&format!("{name}.toml"), descriptor);
    }
    let custodians =
        [0, 1, 2].map(|index| workspace.generate_key(&format!("custodian-{index}.key"))).join(",");
    let administrator = workspace.generate_key("administrator.key");
    let command = format!(
        "genesis alpha.toml beta.toml gamma.toml delta.toml --name test --markets markets.csv \
         --groups 2 --custodians {custodians} --administrators {administrator}"
    );
    workspace.assert_error(&command.replace("beta", "alpha"), 1, "occurs more than once");
    for (name, expected) in [("", "is empty"), ("alpha", "occurs more than once")] {
        workspace
            .write_file("renamed.toml", workspace.read_file("beta.toml").replace("beta", name));
        workspace.assert_error(&command.replace("beta", "renamed"), 1, expected);
    }
    workspace.assert_error(&format!("{command} --custodian-threshold 4"), 1, "threshold 4");
    workspace.assert_error(&command.replace("--groups 2", ""), 2, "--groups");
    workspace.assert_error(&command.replace("--groups 2", "--groups 3"), 1, "the 2 shards");
    let cluster_id = workspace.run_command(&command)["cluster_id"].take();
    workspace.assert_error(&command, 1, "already exists");
    workspace.run_command(&format!("{command} -o qcx-local"));
    workspace.assert_result("venue", json!({"cluster_id": cluster_id, "shard_groups": [0, 1]}));
    assert_eq!(workspace.read_file("genesis.toml").matches("sealing_key").count(), 4);
    cluster_id.as_str().unwrap().to_owned()
}

#[test]
fn default_status_port_follows_the_other_ports() {
    let (workspace, ports) = (Workspace::new(), reserve_ports(12).unwrap());
    create_venue(&workspace, &ports);
    for file in ["genesis.toml", "topology.toml"] {
        workspace.write_file(&format!("alpha/{file}"), workspace.read_file(file));
    }
    workspace.run_command("init --config alpha/node.toml");
    let config = qcx_node::NodeConfig::load(&workspace.get_path("alpha/node.toml")).unwrap();
    let port = ports[0].address.port().max(ports[1].address.port()) + 1;
    assert_eq!(config.status_listen_address, ([127, 0, 0, 1], port).into());
}

#[test]
fn independent_operators_and_custodians_run_a_venue() {
    let (workspace, ports) = (Workspace::new(), reserve_ports(12).unwrap());
    let cluster_id = create_venue(&workspace, &ports);
    let mut nodes = Vec::new();
    for (name, ports) in OPERATORS.iter().zip(ports.chunks(3)) {
        for file in ["genesis.toml", "topology.toml"] {
            workspace.write_file(&format!("{name}/{file}"), workspace.read_file(file));
        }
        let init = format!("init --config {name}/node.toml --status-address {}", ports[2].address);
        workspace.assert_error(&format!("{init} --cluster-id {}", "0".repeat(64)), 1, &cluster_id);
        workspace.run_command(&format!("{init} --cluster-id {cluster_id}"));
        workspace.run_expecting(&init, 1);
        let mut command = workspace.create_command(&format!("node --config {name}/node.toml"));
        nodes
            .push(ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()));
    }

    workspace.assert_result("markets --shard 0", json!({"markets": [{"band_ppm": 100_000}]}));
    let owner_key = workspace.generate_key("trader.key");
    workspace.assert_error("deposit 5 BTC -a 7", 1, "pass --propose");
    workspace
        .run_command(&format!("register {owner_key} -a 7 --pair BTC-USD --propose register.json"));
    workspace
        .run_command(&format!("deposit 5 BTC -a 7 --owner-key {owner_key} --propose deposit.json"));
    for proposal in ["register.json", "deposit.json"] {
        workspace.write_file("copy.json", workspace.read_file(proposal));
        workspace.run_command(&format!("approve {proposal} --key custodian-0.key --yes"));
        workspace.run_command("approve copy.json --key custodian-2.key --yes");
        for is_resubmission in [false, true] {
            let command = format!("submit {proposal} copy.json --key custodian-0.key");
            workspace.assert_result(&command, json!({"is_resubmission": is_resubmission}));
        }
    }
    workspace
        .write_file("copy.json", workspace.read_file("deposit.json").replace("\"5\"", "\"50\""));
    workspace.assert_error(
        "approve copy.json --key custodian-1.key --yes",
        1,
        "changed after signing",
    );
    workspace
        .assert_result("balance -a 7 --key trader.key", json!({"balances": [{"available": "5"}]}));
}

#[test]
fn cluster_status_names_a_node_of_another_release() {
    let workspace = Workspace::new();
    let cluster_id = create_venue(&workspace, &reserve_ports(12).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        let body = json!({"cluster_id": cluster_id}).to_string();
        write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    });
    let output = workspace.capture_output(&format!("cluster status --node {address}"), 6);
    assert!(output.contains("other_release") && output.contains("Upgrade the nodes"), "{output}");
}
