//! For any two orders of an account in a group, the operators receive the same before the commit.

use crate::harness::*;
use crate::relay::Relay;
use qcx_config::{KeyFile, save_topology};
use qcx_protocol::SignedRequest;
use qcx_protocol::message::ClientMessage;
use std::collections::BTreeSet;

/// The flags of a sealed request, and that for its key checks, which depend on the nodes' timing.
const FLAGS_INDEX: usize = 64;
const KEY_CHECKS_FLAG: u8 = 0x20;
const KEY_CHECKS_BYTES: usize = 64;

/// Account 1 can pay for small orders in both shards, which form one group. Its BTC is in shard 0.
fn start_venue() -> Workspace {
    let markets = format!("{MARKETS}ETH-USD,ETH,USD,0.01,0.01,0\nBTC-EUR,BTC,EUR,0.01,0.0001,1\n");
    let workspace = Workspace::start_with_markets(&markets, |spec| {
        (spec.is_sealed, spec.group_count) = (true, 1)
    });
    let deposits = [["100000 USD", "10 BTC"], ["100000 USD", "10 SOL"]];
    for (shard, amounts) in deposits.into_iter().enumerate() {
        for amount in amounts {
            workspace.run_command(&format!("deposit {amount} --shard {shard} -a 1"));
        }
    }
    workspace
}

/// Omits the expiry, the signature and the ciphertext.
fn describe_request(request: &SignedRequest) -> String {
    let flags = request.as_bytes()[FLAGS_INDEX];
    let check_bytes = if flags & KEY_CHECKS_FLAG == 0 { 0 } else { KEY_CHECKS_BYTES };
    let (flags, size) = (flags & !KEY_CHECKS_FLAG, request.as_bytes().len() - check_bytes);
    let (shard, event_count) = (request.first_shard(), request.event_count());
    format!("{event_count} events for shard {shard}, with flags {flags:#x} and {size} bytes")
}

/// Returns `None` for a message that every connection sends.
fn describe_message(message: &ClientMessage) -> Option<String> {
    use ClientMessage::*;
    match message {
        Hello { .. } | Ping { .. } | SetDelivery(_) => None,
        Login { key, .. } | SharedLogin { key, .. } | GetSubkeys { key } => Some(key.to_string()),
        Submit(request) if request.get_seal().is_some() => Some(describe_request(request)),
        Submit(request) => Some(format!("{:?}", request.decode_part(0).events[0].action)),
        Read { read, .. } => Some(format!("read of shard {}: {:?}", read.shard, read.query)),
        Lookup { lookup, .. } => Some(format!("{lookup:?}")),
        other => Some(format!("{other:?}")),
    }
}

/// Runs `qcx order`, and returns what any node has received up to its sealed request.
fn observe_order(workspace: &Workspace, arguments: &str) -> BTreeSet<String> {
    let mut topology = workspace.cluster.as_ref().unwrap().topology.clone();
    let relays = Vec::from_iter(topology.nodes.iter_mut().map(|node| {
        let path =
            workspace.get_path(&format!("qcx-local/keys/operator-{}-tls.key", node.operator));
        let relay =
            Relay::start(node.client_address.parse().unwrap(), &KeyFile::load(&path).unwrap());
        node.client_address = relay.address.to_string();
        relay
    }));
    std::fs::create_dir_all(workspace.get_path("relayed")).unwrap();
    save_topology(&workspace.get_path("relayed/topology.toml"), &topology).unwrap();
    workspace.write_file("relayed/genesis.toml", workspace.read_file("qcx-local/genesis.toml"));
    let command = format!("order {arguments} -a 1 -C relayed --key qcx-local/keys/account-1.key");
    let output = workspace.create_command(&command).output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "qcx {command}: {output:?}");
    let is_sealed = |message: &ClientMessage| matches!(message, ClientMessage::Submit(request) if request.get_seal().is_some());
    let mut observations = BTreeSet::new();
    for messages in relays.into_iter().flat_map(Relay::collect_messages) {
        let count = messages.iter().position(is_sealed).map_or(0, |index| index + 1);
        observations.extend(messages[..count].iter().filter_map(describe_message));
    }
    assert!(!observations.is_empty(), "qcx {command} sent no sealed request");
    observations
}

#[track_caller]
fn assert_indistinguishable(workspace: &Workspace, options: &str, orders: &[&str]) {
    let observe = |order| observe_order(workspace, &format!("{order} {options}"));
    let expected = observe(orders[0]);
    for &order in &orders[1..] {
        assert_eq!(observe(order), expected, "the operators can recognize `{order} {options}`");
    }
}

#[test]
fn operators_receive_the_same_for_any_two_orders() {
    let workspace = start_venue();
    let orders = [
        "buy 0.01 BTC-USD --price 50000",
        "sell 1.2345 BTC-USD --price 65432.1",
        "buy 0.01 ETH-USD --price 0.01",
        "buy 3 SOL-USD --price 100",
        "sell 2 SOL-USD --price 200",
        "sell 1 SOL-USD --market",
        "sell 1.2345 BTC-USD --price 39000.01 --stop-price 40000.01 --take-profit 70000.01",
    ];
    assert_indistinguishable(&workspace, "--auto-fund", &orders);
    let others = ["buy 1 SOL-USD --market", "sell 999 BTC-EUR --price 1"];
    assert_indistinguishable(&workspace, "", &[&orders[..], &others].concat());
}

#[test]
#[should_panic(expected = "the operators can recognize")]
fn known_issue_funding_transfer_reveals_its_order() {
    let orders = ["sell 7 BTC-USD --price 50000", "sell 2 BTC-EUR --price 50000"];
    assert_indistinguishable(&start_venue(), "--auto-fund", &orders);
}

#[test]
#[should_panic(expected = "the operators can recognize")]
fn known_issue_funded_market_buy_reveals_its_side_and_shard() {
    let orders = ["sell 1 SOL-USD --market", "buy 1 SOL-USD --market"];
    assert_indistinguishable(&start_venue(), "--auto-fund", &orders);
}
